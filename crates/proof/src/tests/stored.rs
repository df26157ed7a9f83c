//! What stored proofs rest on: the samples that releases wrote, and the blocks that a notary encrypts.

use blindnotary_trust::SessionId;

use super::fixture::*;
use crate::*;

pub fn sample(name: &str) -> Vec<u8> {
    std::fs::read(format!("../cli/tests/fixtures/{name}")).unwrap()
}

/// That of a lender who stored the proofs in `folder`, for the template with this `name` there.
pub fn stored_policy(folder: &str, name: &str, bind: &str) -> Policy {
    let text = |name: &str| String::from_utf8(sample(&format!("{folder}/{name}"))).unwrap();
    let template = Template::parse(&text(&format!("{name}.json"))).unwrap();
    // The samples of version 2 declare no forms, so they are only genuine.
    let is_strict = template.is_strict();
    let policy = Policy::template(Trust::from_json(&text("trust.json")).unwrap(), template, bind);
    Policy {
        roots: Roots::from_pem(text("ca.pem").as_bytes()).unwrap(),
        allow_v1_template: true,
        allow_open_template: true,
        inspect: is_strict,
        ..policy
    }
}

#[test]
fn a_proof_of_format_1_verifies_and_is_marked_as_one() {
    let trust = Trust::from_json(str::from_utf8(&sample("v1/trust.json")).unwrap()).unwrap();
    let roots = Roots::from_pem(&sample("v1/ca.pem")).unwrap();
    let policy = Policy { roots, ..Policy::inspect(trust, "harbor.test").unwrap() };
    let verified = verify(&sample("v1/page.proof"), &policy, 0).unwrap();
    assert_eq!(get(&verified, "/name").unwrap(), "Hiro Lindqvist");
    assert_eq!((verified.log_index(), verified.notary()), (3, "notary-0"));
    assert_eq!(verified.time(), "2027-01-05T00:29:11Z");
    assert!(verified.cautions().concat().contains("session is of release 0.1.0"));
}

/// These samples have filters, labels, substrings, absences and text beside an amount.
#[test]
fn proofs_of_formats_2_and_3_still_meet_their_templates() {
    for (folder, version) in [("v2-selectors", 2), ("v3-selectors", 3)] {
        for (name, shown) in [("html", "link is \"Card\""), ("json", "name is \"Ann\"")] {
            let proof = sample(&format!("{folder}/{name}.proof"));
            assert_eq!(proof[b"BNPROOF".len()], version);
            let verified = verify(&proof, &stored_policy(folder, name, "l"), 0).unwrap();
            assert!(verified.is_valid());
            assert_eq!(verified.report().unwrap().findings.last().unwrap().text, shown);
        }
    }
}

/// This sample has totals, an input, a direction mark, groups of two and a supplied intermediate.
#[test]
fn a_stored_proof_of_totals_still_meets_its_template() {
    let policy = stored_policy("v3-totals", "template", "l");
    let findings = verify(&sample("v3-totals/page.proof"), &policy, 0).unwrap().report().unwrap().findings;
    assert_eq!(
        Vec::from_iter(findings.iter().map(|it| &it.text)),
        [
            "savings is at least 5000 (the total of 3 on this page)",
            "debt is at most 200000 (the total of 2 on this page)"
        ]
    );
}

/// These samples have each kind of decision on a neighbour.
#[test]
fn stored_proofs_of_neighbours_still_meet_their_templates() {
    for (name, finding) in [("list", "debt is at most 1000 (the total of 2)"), ("funds", "id is \"1\"")] {
        let policy = stored_policy("v4-neighbours", name, "loan 7");
        let verified = verify(&sample(&format!("v4-neighbours/{name}.proof")), &policy, 0).unwrap();
        assert_eq!(verified.report().unwrap().findings.last().unwrap().text, finding);
    }
}

/// A hidden link's form is a part of the relation, so any change to it needs a new format.
#[test]
fn stored_proofs_of_hidden_links_still_meet_their_templates() {
    let verdict = |name: &str, inspect| {
        let policy = Policy { inspect, ..stored_policy("v4-links", name, "loan 7") };
        verify(&sample(&format!("v4-links/{name}.proof")), &policy, 0)
    };
    assert!(verdict("link-1", false).unwrap().is_valid());
    refused(verdict("link-2", false), Kind::Policy, "genuine, but not valid");
    let cautions = verdict("link-2", true).unwrap().cautions().concat();
    assert!(cautions.contains("fields.name: a placeholder"), "{cautions}");
}

/// The notary learns this block's encryption. That of zero or of a counter block would let it forge or read.
#[test]
fn the_fingerprints_block_is_none_that_gcm_encrypts() {
    let node = blindnotary_trust::testing::Fleet::new().notary.certificate().node_id();
    for block in (0..64).map(|time_ms| fingerprint_block(&SessionId::mint(time_ms, node))) {
        assert!(block[0] >= 0x80 && block[12..] == [0; 4], "{block:?}");
    }
}

#[test]
fn a_statement_is_for_no_keys_that_differ_in_any_part() {
    let world = World::new();
    let connection = world.connect();
    let statement = world.record(&connection, GET.as_bytes(), Vec::new()).recording.statement;
    let own = connection.keys;
    let other = world.connect().keys;
    assert!(statement.is_for(&own));
    for keys in [
        blindnotary_tls::Keys { client_key: other.client_key, ..own.clone() },
        blindnotary_tls::Keys { server_key: other.server_key, ..own.clone() },
        blindnotary_tls::Keys { client_iv: other.client_iv, ..own.clone() },
        blindnotary_tls::Keys { server_iv: other.server_iv, ..own.clone() },
    ] {
        assert!(!statement.is_for(&keys));
    }
}
