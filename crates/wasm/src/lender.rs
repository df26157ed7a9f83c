//! Verifying proofs.

use blindnotary_proof::{Amendment, Policy, describe_amended, template::shape::NewName};
use blindnotary_trust::{SecretKey, Trust};
use serde_json::json;
use wasm_bindgen::prelude::*;

use crate::{
    outcome::{Failure, Outcome, usage},
    platform::now_ms,
    settings::{self, parse},
    shapes, templates,
};

/// Checks a proof. The outcome's fields are those of `verify --json`.
#[wasm_bindgen]
pub fn verify(proof: &[u8], settings: &str) -> Result<Outcome, Failure> {
    let policy = Policy::from_options(&parse(settings)?).map_err(usage)?;
    let verified = blindnotary_proof::verify(proof, &policy, now_ms()).map_err(Failure::refusal)?;
    let report = verified.report().map_err(Failure::refusal)?;
    Ok(Outcome::new(json!(report), Vec::new(), Vec::new()).with_body(verified.body()))
}

/// The file of an amendment that accepts one change. `key` is in PEM.
#[wasm_bindgen]
pub fn amend(template: &str, place: String, name: String, key: &str) -> Result<String, Failure> {
    let key = SecretKey::from_pem(key).map_err(usage)?;
    let amendment = blindnotary_proof::amend(&templates::parse(template)?, &[NewName { place, name }], &key);
    Ok(amendment.map_err(usage)?.to_json())
}

/// The changes that an amendment accepts, as JSON. It fails on one that `verify` would refuse.
#[wasm_bindgen]
pub fn read_amendment(template: &str, amendment: &str, amend_keys: Vec<String>) -> Result<String, Failure> {
    let (template, amendment) = (templates::parse(template)?, Amendment::parse(amendment).map_err(usage)?);
    let keys = amend_keys.iter().map(|key| key.parse().map_err(usage)).collect::<Result<Vec<_>, _>>()?;
    amendment.check(&template, &keys).map_err(usage)?;
    let changes = amendment
        .names()
        .into_iter()
        .map(|name| describe_amended(&template, name))
        .collect::<Result<Vec<_>, _>>();
    Ok(json!(changes.map_err(usage)?).to_string())
}

/// The host that a proof names, which is yet to be verified.
#[wasm_bindgen]
pub fn named_server(proof: &[u8], trust: Vec<String>) -> Result<String, Failure> {
    blindnotary_proof::named_server(proof, &settings::fleets(&trust)?).map_err(Failure::refusal)
}

/// The root of the fleet whose `trust.json` this is, and when the file was issued, as JSON.
#[wasm_bindgen]
pub fn read_trust(text: &str) -> Result<String, Failure> {
    let trust = Trust::from_json(text).map_err(usage)?;
    Ok(json!(shapes::TrustFile { root: trust.root().to_string(), issued_ms: trust.issued_ms() }).to_string())
}

/// One `trust.json` with everything that can refuse a proof in either of two files of one fleet.
#[wasm_bindgen]
pub fn merge_trust(one: &str, other: &str) -> Result<String, Failure> {
    let mut trust = Trust::from_json(one).map_err(usage)?;
    trust.merge(&Trust::from_json(other).map_err(usage)?).map_err(usage)?;
    Ok(trust.to_json())
}
