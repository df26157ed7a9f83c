//! What the programs of release 0.5.0 wrote: proofs of every kind, their captures and templates, and their fleet's files.

use super::*;

const SAMPLE: &str = "v6-release";
const LENDER: &str = "--trust trust.json --cacert ca.pem --bind loan-1 --max-age any";
/// The root of the log's tree, as `log backup` printed it.
const TREE: &str = "553bc627ee6963e76d4a894a9f12a5fcc59badb194c6bd410ac2e9c929d00d94";

/// The reports on a template's stored proof, and on a new one from its capture. Both must be valid.
fn reports(name: &str, flags: &str) -> [Value; 2] {
    let dir = copy(SAMPLE);
    let key =
        succeed(&dir, &format!("template sign {name}.json --key template.key -o again.json"))["key"].take();
    succeed(&dir, &format!("disclose {name}.capture --will-review -o new.proof"));
    [name, "new"].map(|proof| {
        let template = format!("--template {name}.json --template-key {}", key.as_str().unwrap());
        let report = succeed(&dir, &format!("verify {proof}.proof {LENDER} {template} {flags}"));
        assert_eq!(report["valid"], true, "{name}");
        report
    })
}

#[test]
fn each_templates_proof_and_capture_say_what_they_did() {
    for (name, flags, key, bound) in [
        ("paging", "", "at_most", json!({"debt": "1000.00"})),
        ("unique", "", "at_least", json!({"pay": "5000.00"})),
        ("drafted", "--allow-open-template", "at_least", json!({"funds": "5000.00"})),
        (
            "amended",
            "--amendment amendment.json --allow-open-template",
            "at_least",
            json!({"funds": "5000.00"}),
        ),
    ] {
        for report in reports(name, flags) {
            assert_eq!(
                [&report["fields"], &report[key]],
                [&json!({"holder": "Ann Archer"}), &bound],
                "{name}"
            );
        }
    }
}

#[test]
fn a_document_keeps_its_bytes() {
    let [stored, new] = reports("document", "").map(|mut report| report["documents"][0]["base64"].take());
    assert_eq!(stored, new);
    assert!(stored.as_str().unwrap().starts_with("JVBERi0xLjQK") && stored.as_str().unwrap().len() == 112);
}

#[test]
fn proofs_without_a_template_show_what_they_did() {
    let dir = copy(SAMPLE);
    succeed(&dir, "disclose page.capture --reveal body -o new.proof");
    for proof in ["whole", "new"] {
        let page = "--url https://bank.test:38403/any --get /balance";
        let report = succeed(&dir, &format!("verify {proof}.proof {LENDER} {page}"));
        assert_eq!([&report["valid"], &report["fields"]], [&json!(true), &json!({"/balance": "8200.50"})]);
    }
    let part = succeed(&dir, &format!("verify part.proof {LENDER} --server bank.test --inspect"));
    assert_eq!(part["fields"], json!({"/name": "Ann Archer"}));
    assert_eq!(part["at_least"], json!({"/balance": "5000"}));
}

#[test]
fn the_fleets_keys_and_settings_still_serve() {
    let dir = copy(&format!("{SAMPLE}/fleet"));
    FleetDir::load(dir.path()).unwrap().check_certificates().unwrap();
    Client::new(&Config::from_toml(&read(&dir, "client.toml")).unwrap()).unwrap();
    let notary = NotaryConfig::load(&dir.path().join("nodes/notary-0/node.toml")).unwrap();
    assert_eq!(Credentials::load(&notary.credentials, Role::Notary).unwrap().root(), trust(&dir).root());

    succeed(&dir, "ticket --dir . --tenant acme --valid-for 1h --offline -o new.toml");
    succeed(&dir, "revoke --dir . --name notary-0 --retired --offline");
    assert_eq!(trust(&dir).revocations().len(), 1);
}

#[test]
fn a_data_folder_and_its_backup_have_every_entry() {
    for folder in ["fleet/data/replica-2", "backup"] {
        let dir = copy(SAMPLE);
        let data = dir.path().join("fleet/data/replica-2");
        fs::remove_dir_all(&data).unwrap();
        testbed::copy_sample(&format!("{SAMPLE}/{folder}"), &data).unwrap();
        succeed(&dir, "replica --config fleet/nodes/replica-2/node.toml --describe seat.json");
        let copy: blindnotary_log_tools::Description =
            serde_json::from_str(&read(&dir, "seat.json")).unwrap();
        assert_eq!((copy.checkpoint.size, &*hex::encode(copy.checkpoint.root)), (15, TREE), "{folder}");
    }
}
