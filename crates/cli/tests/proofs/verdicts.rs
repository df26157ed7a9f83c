//! What the command tells an author and a lender of a template whose proofs are only genuine.

use std::fs;

use blindnotary_proof::{Template, Values};
use blindnotary_trust::SecretKey;
use serde_json::{Value, json};

use crate::{fixture::World, rig};

fn template(mut request: Value) -> String {
    request["url"] = json!("https://harbor.test/");
    json!({"version": 2, "requests": [request]}).to_string()
}

#[test]
fn an_author_is_told_of_each_fault_and_cannot_sign_it() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("key"), SecretKey::generate().to_pem()).unwrap();
    let run = |request: &Value| {
        fs::write(dir.path().join("t.json"), template(request.clone())).unwrap();
        ["template check t.json --json", "template sign t.json --key key --json"]
            .map(|line| rig::blindnotary(&dir, line))
    };
    let funds = json!({"funds": {"select": "$.rows[?@.kind=='OWN'].sum", "at_least": "5000"}});
    let decided = |neighbours: Value| json!({"fields": funds, "neighbours": neighbours});
    let pinned = |certificate: Value| json!({"fields": funds, "certificate": certificate});
    let field = |field: Value| json!({"fields": {"a": field}});
    for (faulty, at, mended) in [
        (
            decided(json!({"/sources/*": ["live"], "/sources/1": "any"})),
            "neighbours./sources/1",
            decided(json!({"/sources/*": ["live"]})),
        ),
        (
            decided(json!({"/rows/*/kind": ["Own"]})),
            "fields.funds",
            decided(json!({"/rows/*/kind": ["OWN"]})),
        ),
        (field(json!({"select": "/name"})), "fields.a", field(json!({"select": "/name", "form": "name"}))),
        (
            field(json!({"select": "#a", "equals": "employed"})),
            "fields.a",
            field(json!({"select": "#a", "equals": "employed", "surroundings": "<p id='a'>{value}</p>"})),
        ),
        (
            pinned(json!({"names": ["*.test"]})),
            "certificate",
            pinned(json!({"names": ["*.test"], "keys": ["00".repeat(32)]})),
        ),
    ] {
        for ran in run(&faulty) {
            assert_eq!(ran.json(1)["mistakes"][0]["at"], format!("requests[0].{at}"), "{faulty}");
        }
        for ran in run(&mended) {
            let left = ran.json(0)["only_genuine"].take();
            assert!(
                left[0].as_str().unwrap().contains("its selectors") && left[1].is_null(),
                "{mended}: {left}"
            );
        }
    }
}

#[test]
fn a_total_is_genuine_and_valid_only_at_the_lenders_risk() {
    let text =
        template(json!({"fields": {"bets": {"select": "$.rows[*].sum", "sum": true, "at_most": "100"}}}));
    let world = World::new();
    let page = json!({"rows": [{"sum": 20}]}).to_string();
    let capture = world.follow(Template::parse(&text).unwrap(), Values::default(), &[page]);
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("capture"), capture.to_bytes()).unwrap();
    fs::write(dir.path().join("t.json"), text).unwrap();
    fs::write(dir.path().join("trust.json"), world.trust.to_json()).unwrap();
    fs::write(dir.path().join("ca.pem"), world.bank.ca_pem()).unwrap();
    let run = |line: &str| rig::blindnotary(&dir, line);
    let checked = run("template check t.json");
    assert!(checked.code == 0 && checked.stdout.contains("bets rests on a sum"), "{}", checked.stdout);
    run("disclose capture -o proof --will-review --json").json(0);

    let verify = |flags| {
        run(&format!(
            "verify proof --trust trust.json --cacert ca.pem --template t.json --allow-open-template --json {flags}"
        ))
    };
    let verdict = |report: &Value| json!([report["genuine"], report["valid"], report["reason"]]);
    assert_eq!(verdict(&verify("--bind loan-7").json(1)), json!([true, false, "v2_template"]));
    for (flags, valid) in
        [("--bind loan-7 --inspect", json!(null)), ("--bind loan-7 --allow-v2-template", json!(true))]
    {
        let report = verify(flags).json(0);
        assert_eq!(verdict(&report), json!([true, valid, null]));
        assert!(report["cautions"][0].as_str().unwrap().contains("bets rests on a sum"), "{report}");
    }
    assert_eq!(verify("--bind loan-8 --inspect").json(1)["reason"], "bind");
}
