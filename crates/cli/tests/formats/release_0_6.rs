//! What the programs of release 0.6.0 wrote: proofs of format 7, their captures and templates of version 4, and their
//! fleet's files.

use blindnotary_log_tools::Description;

use super::*;

const SAMPLE: &str = "v7-release";
const LENDER: &str = "--trust trust.json --cacert ca.pem --bind loan-1 --max-age any";
const TEMPLATE_KEY: &str = "5cc50cbbcff7404289eb1a17d633501097b9c534a2cb29a183474082f74f5c30";
/// The size and the root of the log's tree, as `log backup` printed them.
const TREE: (u64, &str) = (11, "f7161bdee40588dc74c67f24d587875b98b91f02b63304fa36695ae4e86325d6");
const REPLICA: &str = "replica --config fleet/nodes/replica-2/node.toml";

/// The reports on a template's stored proof, and on a new one from its capture. Both must be valid.
fn reports(name: &str) -> [Value; 2] {
    let dir = copy(SAMPLE);
    succeed(&dir, &format!("disclose {name}.capture --will-review -o new.proof"));
    let lender = format!("{LENDER} --template {name}.json --template-key {TEMPLATE_KEY}");
    let reports = [name, "new"].map(|proof| succeed(&dir, &format!("verify {proof}.proof {lender}")));
    assert!(reports.iter().all(|report| report["valid"] == true), "{name}");
    reports
}

#[test]
fn drafted_templates_of_json_and_html_pass_their_proofs_and_captures() {
    for report in ["json", "html"].into_iter().flat_map(reports) {
        assert_eq!(report["fields"], json!({"holder": "Ann Archer"}));
        assert_eq!(report["at_least"], json!({"funds": "5000.00"}));
    }
}

#[test]
fn a_table_of_several_pages_keeps_its_rows_and_totals() {
    for report in reports("table") {
        let table = &report["tables"][0];
        assert_eq!((table["rows"].as_array().unwrap().len(), &table["whole"]), (600, &json!(true)));
        assert_eq!([&table["money_in"], &table["money_out"]], ["19610.72", "19607.43"]);
    }
}

#[test]
fn a_page_without_a_template_shows_what_it_did_whole_or_in_part() {
    let dir = copy(SAMPLE);
    succeed(&dir, "disclose page.capture --reveal body -o new.proof");
    let page = format!("{LENDER} --url https://harbor.test:27443/api/accounts --get /accounts/0/balance");
    for proof in ["whole", "new"] {
        let report = succeed(&dir, &format!("verify {proof}.proof {page}"));
        assert!(report["valid"] == true && report["fields"]["/accounts/0/balance"] == "12345.67", "{report}");
    }
    let part = succeed(&dir, &format!("verify part.proof {LENDER} --server harbor.test --inspect"));
    assert_eq!([&part["fields"]["/name"], &part["at_least"]["/accounts/0/balance"]], ["Ann Archer", "5000"]);
}

#[test]
fn the_operators_folder_keeps_its_revocation_and_takes_another() {
    let dir = copy(&format!("{SAMPLE}/fleet"));
    assert_eq!(trust(&dir).to_json(), read(&dir, "trust.json"));
    Client::new(&Config::from_toml(&read(&dir, "client.toml")).unwrap()).unwrap();
    NotaryConfig::load(&dir.path().join("nodes/notary-0/node.toml")).unwrap();
    succeed(&dir, "revoke --dir . --name notary-0 --retired --offline");
    assert_eq!(Vec::from_iter(trust(&dir).revocations().iter().map(|it| &it.name)), ["notary-1", "notary-0"]);
}

#[test]
fn a_data_folder_an_archive_and_a_backup_each_give_the_whole_log() {
    for fetch in ["", " --fetch archive", " --fetch backup"] {
        let dir = copy(SAMPLE);
        if !fetch.is_empty() {
            fs::remove_dir_all(dir.path().join("fleet/data/replica-2")).unwrap();
        }
        succeed(&dir, &format!("{REPLICA}{fetch} --describe seat.json"));
        let Description { checkpoint, is_cut_short, .. } =
            serde_json::from_str(&read(&dir, "seat.json")).unwrap();
        assert_eq!(
            ((checkpoint.size, &*hex::encode(checkpoint.root)), is_cut_short),
            (TREE, false),
            "{fetch}"
        );
    }
}

#[test]
fn an_audit_goes_on_from_its_folder() {
    let line = "log audit --config fleet/client.toml --archive archive --archive-only --state audit";
    let audit = succeed(&copy(SAMPLE), line);
    assert_eq!([&audit["entries"], &audit["resumed_at"]], [TREE.0; 2]);
    assert_eq!(audit["root"], TREE.1);
}
