use blindnotary_proof::{Policy, Roots, Template, Trust, verify};

pub fn read_holder(
    proof: &[u8],
    trust_json: &str,
    roots: Roots,
    template_json: &str,
    reference: &str,
) -> Result<String, Box<dyn std::error::Error>> {
    let defaults =
        Policy::template(Trust::from_json(trust_json)?, Template::parse(template_json)?, reference);
    let now_ms = std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let verified = verify(proof, &Policy { roots, ..defaults }, now_ms)?;
    Ok(verified.field("holder")?.concat())
}
