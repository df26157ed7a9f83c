//! A stored proof of each kind of shape. The readers that a shape compiles to are a part of its proof's relation, so
//! any change to them needs a new format.

use super::*;
use crate::tests::stored::{sample, stored_policy};

const FOLDER: &str = "v5-shapes";

#[test]
fn a_stored_proof_of_each_kind_of_shape_still_meets_its_template() {
    for (name, findings, first) in [
        ("json", 5, "debt totals at most 1000.00, in all rows"),
        ("html", 3, "funds is at least 5000.00"),
        ("xml", 1, "debt totals at most 1000.00, in all rows"),
        ("csv", 2, "day is on or after 2026-10-01"),
        ("document", 1, "PDF"),
    ] {
        let policy =
            Policy { inspect: false, max_age: crate::MaxAge::Any, ..stored_policy(FOLDER, name, LOAN) };
        let verified = verify(&sample(&format!("{FOLDER}/{name}.proof")), &policy, 0).unwrap();
        assert!(verified.is_valid(), "{name}");
        let report = verified.report().unwrap();
        let documents = report.documents.iter().map(|it| &it.summary);
        let said = Vec::from_iter(report.findings.iter().map(|it| &it.text).chain(documents));
        assert!(said.len() == findings && said[0].starts_with(first), "{name}: {said:?}");
    }
}
