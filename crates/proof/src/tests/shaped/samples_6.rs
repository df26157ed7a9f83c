//! Stored proofs and captures of format 6. The readers that a shape compiles to are a part of its proof's relation, so any
//! change to them needs a new format.

use super::*;
use crate::{
    MaxAge,
    tests::stored::{sample, stored_policy},
};

const FOLDER: &str = "v6-shapes";

/// Each sample, and one thing that it says.
const SAMPLES: [(&str, &str); 7] = [
    ("json", "funds is at least 5000.00"),
    ("linked", "pay totals at least 5000.00"),
    ("html", "funds is at least 5000.00"),
    ("html-all", "debt totals at most 1000.00"),
    ("xml", "funds is at least 5000.00"),
    ("xml-all", "debt totals at most 1000.00"),
    ("csv", "pay totals at least 5000.00"),
];

#[track_caller]
fn assert_says(name: &str, (format, proof): (u8, &[u8]), claim: &str) {
    assert_eq!(proof[b"BNPROOF".len()], format, "{name}");
    let lender = Policy { inspect: false, max_age: MaxAge::Any, ..stored_policy(FOLDER, name, "loan-1") };
    let by_default = verify(proof, &Policy { allow_open_template: false, ..lender.clone() }, 0);
    let doubt = match name {
        "json" => None,
        "linked" => Some("link"),
        _ => Some("open_template"),
    };
    assert_eq!(by_default.err().map(|error| error.reason.unwrap()), doubt, "{name}");
    // Its two logins are linked by a value that its author doesn't call unique.
    let inspect = name == "linked";
    let verified =
        verify(proof, &Policy { inspect, ..lender }, 0).unwrap_or_else(|error| panic!("{name}: {error}"));
    assert_eq!(verified.is_valid(), !inspect, "{name}");
    assert_eq!(verified.field("holder").unwrap(), ["Ann Archer"], "{name}");
    assert!(verified.report().unwrap().findings.iter().any(|it| it.text.starts_with(claim)), "{name}");
}

#[test]
fn each_stored_proof_of_format_6_opens() {
    for (name, claim) in SAMPLES {
        assert_says(name, (6, &sample(&format!("{FOLDER}/{name}.proof"))), claim);
    }
}

#[test]
fn each_stored_capture_with_statements_of_version_6_gives_such_a_proof() {
    for (name, claim) in SAMPLES {
        let Kept::Template(kept) = Kept::from_bytes(&sample(&format!("{FOLDER}/{name}.capture"))).unwrap()
        else {
            panic!("another kind")
        };
        assert!(kept.recordings().iter().all(|it| it.statement.version() == 6), "{name}");
        assert_says(name, (7, &kept.disclose(&reviewed()).unwrap().0), claim);
    }
}
