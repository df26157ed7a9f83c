//! Files that each release wrote, which every later release must open unchanged. No test here reads the clock.

#[path = "formats/fleets.rs"]
mod fleets;
#[path = "formats/last_release.rs"]
mod last_release;
#[path = "formats/release_0_6.rs"]
mod release_0_6;
mod rig;

use std::fs;

use blindnotary_client::{Client, Config};
use blindnotary_log::ReplicaConfig;
use blindnotary_net::{Credentials, FleetDir};
use blindnotary_notary::NotaryConfig;
use blindnotary_relay::RelayConfig;
use blindnotary_trust::{Role, Scope, Ticket, Trust};
use serde_json::{Value, json};
use tempfile::TempDir;

const SESSION: &str = "000001a2e33ffe85ca3fba408e4a8ffc52a4e78b8efe893daad72e2943b83726";
const TIME_MS: u64 = 1_799_108_951_685;
const NAME: &str = "Hiro Lindqvist";
const LENDER: &str = "--trust trust.json --cacert ca.pem --server harbor.test --inspect --bind loan-1042";

fn copy(sample: &str) -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    testbed::copy_sample(sample, dir.path()).unwrap();
    dir
}

fn succeed(dir: &TempDir, line: &str) -> Value {
    rig::blindnotary(dir, &format!("{line} --json")).ok()
}

fn read(dir: &TempDir, name: &str) -> String {
    fs::read_to_string(dir.path().join(name)).unwrap()
}

fn trust(dir: &TempDir) -> Trust {
    Trust::from_json(&read(dir, "trust.json")).unwrap()
}

#[test]
fn the_proof_verifies_and_shows_what_it_did() {
    let report = succeed(&copy("v1"), &format!("verify page.proof {LENDER}"));
    let expected = json!({
        "genuine": true,
        "fresh_handshake": false,
        "server": "harbor.test",
        "session": SESSION,
        "time_ms": TIME_MS,
        "log_index": 3,
        "notary": "notary-0",
        "status": 200,
        "fields": {"/name": NAME},
        "at_least": {"/accounts/0/balance": "100"},
    });
    for (name, value) in expected.as_object().unwrap() {
        assert_eq!(&report[name], value, "{name}");
    }
    let request = &report["request"];
    assert_eq!([&request["method"], &request["target"]], ["GET", "/api/accounts"]);
    let cookie = json!({"name": "Cookie", "value": [{"hidden": 56}]});
    assert!(request["headers"].as_array().unwrap().contains(&cookie), "{request}");
}

#[test]
fn the_capture_gives_new_proofs() {
    let dir = copy("v1");
    for reveal in ["/accounts/0/balance", "body", "response --show-credential visit"] {
        succeed(&dir, &format!("disclose page.capture --reveal {reveal} -o new.proof"));
        let report = succeed(&dir, &format!("verify new.proof {LENDER} --get /accounts/0/balance"));
        assert_eq!(report["session"], SESSION);
        assert_eq!(report["fields"], json!({"/accounts/0/balance": "66165.17"}), "{reveal}");
    }
}

#[test]
fn the_trust_file_and_the_borrowers_settings_load() {
    let dir = copy("v1");
    let trust = trust(&dir);
    let revoked: Vec<_> = trust.revocations().iter().map(|it| (it.name.as_str(), it.scope)).collect();
    assert_eq!(revoked, [("notary-1", Scope::FromIndex(0))]);

    let config = Config::from_toml(&read(&dir, "client.toml")).unwrap();
    assert_eq!((config.notaries.len(), config.replicas.len()), (2, 3));
    assert_eq!(Ticket::verify(&config.ticket, &trust.root(), TIME_MS).unwrap().tenant, "local");
    Client::new(&config).unwrap();
}

#[test]
fn the_nodes_settings_and_credentials_load() {
    let dir = copy("v1");
    let root = trust(&dir).root();
    let fleet = FleetDir::load(dir.path()).unwrap();
    let notary = NotaryConfig::load(&dir.path().join("notary/node.toml")).unwrap();
    let replica = ReplicaConfig::load(&dir.path().join("replica/node.toml")).unwrap();
    assert_eq!((fleet.root, &notary.advertise), (root, &fleet.notaries[0]));
    assert_eq!([&notary.replicas, &replica.replicas], [&fleet.replicas; 2]);

    for (folder, role, name, seat) in [
        (&notary.credentials, Role::Notary, "notary-0", None),
        (&replica.credentials, Role::Replica, "replica-0", Some(0)),
    ] {
        let credentials = Credentials::load(folder, role).unwrap();
        let certificate = credentials.certificate();
        assert_eq!((credentials.root(), certificate.name(), certificate.seat()), (root, name, seat));
    }
}

#[test]
fn the_root_key_still_enrolls_members() {
    let dir = copy("v1");
    succeed(&dir, "enroll --dir . --role operator --name bo");
    let operator = Credentials::load(&dir.path().join("nodes/bo"), Role::Operator).unwrap();
    assert_eq!(operator.root(), trust(&dir).root());
}

/// The reports on the stored proof of the template, and on a new one from its capture. Both must meet it.
fn template_reports(dir: &TempDir, lender: &str) -> [Value; 2] {
    succeed(dir, "disclose template.capture -o new.proof");
    ["template.proof", "new.proof"].map(|proof| {
        let line = format!("verify {proof} {lender} --template template.json --max-age any");
        rig::blindnotary(dir, &format!("{line} --json")).refused(1, "the template is of version 1");
        let report = succeed(dir, &format!("{line} --allow-v1-template"));
        assert!(report["cautions"].to_string().contains("version 1"));
        assert_eq!(report["valid"], true);
        assert_eq!(report["fields"], json!({"holder": "Ann Archer"}));
        assert_eq!(report["at_least"], json!({"checking": "5000"}));
        report
    })
}

#[test]
fn the_proofs_of_version_2_verify_and_their_captures_give_new_ones() {
    let dir = copy("v2");
    let lender = "--trust trust.json --cacert ca.pem --bind loan-1042";
    template_reports(&dir, lender);
    for (suite, name) in [("tls13", "Farid Moreno"), ("aes256", "Hiro Brandt")] {
        succeed(&dir, &format!("disclose {suite}.capture --reveal /name -o new.proof"));
        for proof in [suite, "new"] {
            let report =
                succeed(&dir, &format!("verify {proof}.proof {lender} --server api.harbor.test --inspect"));
            assert_eq!(report["fields"], json!({"/name": name}));
        }
    }
}

/// Its hidden link was compared with the first fetch alone.
#[test]
fn a_proof_of_version_2_from_two_notaries_still_meets_its_template() {
    let lender = "--trust trust.json --cacert ca.pem --bind loan-1042 --template template.json --max-age any";
    let report =
        succeed(&copy("v2-two-notaries"), &format!("verify template.proof {lender} --allow-v1-template"));
    assert_eq!([&report["valid"], &report["fields"]["holder"]], [&json!(true), &json!("Ann Archer")]);
}

#[test]
fn the_settings_of_version_2_load() {
    let dir = copy("v2");
    let trust = trust(&dir);
    let scopes: Vec<_> = trust.revocations().iter().map(|it| it.scope).collect();
    assert_eq!(scopes, [Scope::Retired, Scope::CompromisedSince(1_798_761_600_000)]);
    assert!(trust.issued_ms().is_some());

    let relay = RelayConfig::load(&dir.path().join("relay.toml")).unwrap();
    assert_eq!(relay.allow, ["bank.example:443"]);
    let borrower = Config::from_toml(&read(&dir, "client.toml")).unwrap();
    assert_eq!([&borrower.relays, &FleetDir::load(dir.path()).unwrap().relays], [&[relay.advertise]; 2]);
    let signer = "42feee1750d07b4934f58e8dbc8af1c3d81c024f2a484ab41192f5f31811ef9b";
    assert!(succeed(&dir, "template check template.json").to_string().contains(signer));
}

/// The template's two requests share a session, through each of two notaries. The POST has the marker behind it.
/// All are on P-384.
#[test]
fn the_proofs_of_version_3_verify_and_their_captures_give_new_ones() {
    let dir = copy("v3");
    let lender = "--trust trust.json --cacert ca.pem --bind loan-1042";
    for report in template_reports(&dir, lender) {
        let sessions = report["sessions"].as_array().unwrap();
        assert_eq!(Vec::from_iter(sessions.iter().map(|it| &it["position"])), [0, 0, 1, 1]);
    }
    succeed(&dir, "disclose marker.capture --reveal /name --reveal-request-body -o new.proof");
    for proof in ["marker.proof", "new.proof"] {
        let report = succeed(&dir, &format!("verify {proof} {lender} --server harbor.test --inspect"));
        assert_eq!([&report["request"]["method"], &report["fields"]["/name"]], ["POST", "Bennett Lindqvist"]);
    }
}

#[test]
fn settings_with_regions_load() {
    let dir = copy("v3");
    let notary = NotaryConfig::load(&dir.path().join("notary.toml")).unwrap();
    let borrower = Config::from_toml(&read(&dir, "client.toml")).unwrap();
    assert_eq!(borrower.notaries[0], format!("eu={}", notary.advertise));
    let fleet = FleetDir::load(dir.path()).unwrap();
    assert_eq!(fleet.listed(&fleet.notaries), borrower.notaries);
    Client::new(&borrower).unwrap();
}

#[test]
fn a_capture_of_a_template_of_version_2_gives_new_proofs_with_any_pick() {
    let dir = copy("v4-template");
    succeed(&dir, "disclose template.capture --will-review -o first.proof");
    succeed(&dir, "disclose template.capture --will-review --pick cents=2 -o second.proof");
    let lender = "--trust trust.json --cacert ca.pem --template template.json --bind loan-7 --max-age any \
                  --allow-open-template";
    let [stored, first, second] =
        ["template", "first", "second"].map(|name| succeed(&dir, &format!("verify {name}.proof {lender}")));
    assert!([&stored, &first, &second].iter().all(|report| report["valid"] == true));
    assert_eq!(stored["fields"], first["fields"]);
    assert_ne!(stored["fields"]["cents"], second["fields"]["cents"]);
}

#[test]
fn a_capture_of_version_4_keeps_back_the_login_of_a_redirected_request() {
    let dir = copy("v4-redirect");
    succeed(&dir, "disclose page.capture --reveal /name -o new.proof");
    let whole = rig::blindnotary(&dir, "disclose page.capture --reveal body -o new.proof --json");
    whole.refused(1, "--show-credential ticket");
}

#[test]
fn a_trust_file_of_version_3_keeps_its_dates() {
    let stored = include_str!("fixtures/v4-trust/trust.json");
    let file: Value = serde_json::from_str(stored).unwrap();
    assert_eq!((&file["version"], file["shut_out"].as_object().unwrap().len()), (&json!(3), 2));
    assert_eq!(Trust::from_json(stored).unwrap().to_json(), stored);
}

#[test]
fn a_restored_logs_proof_and_capture_verify_under_the_first_days_trust_file() {
    let dir = copy("v4-restored");
    succeed(&dir, "disclose page.capture --reveal /name -o new.proof");
    for proof in ["page.proof", "new.proof"] {
        let lender = "--trust trust.json --cacert ca.pem --server bank.test --inspect";
        assert_eq!(
            succeed(&dir, &format!("verify {proof} {lender}"))["fields"],
            json!({"/name": "Ann Archer"})
        );
        let attestations =
            blindnotary_proof::attestations(&fs::read(dir.path().join(proof)).unwrap(), &[trust(&dir)]);
        assert_eq!(attestations.unwrap()[0].receipt.cosignatures.origin.epoch(), 1);
    }
}

#[test]
fn a_template_of_version_3_and_its_amendment_open_a_stored_proof_and_pass_one_from_its_capture() {
    let dir = copy("v5");
    succeed(&dir, "disclose template.capture --will-review -o new.proof");
    let lender =
        "--trust trust.json --cacert ca.pem --template template.json --max-age any --allow-open-template";
    // The stored proof doesn't show that its hidden dates had come.
    let stored = format!("verify page.proof {lender} --amendment amendment.json --json --bind");
    let refusal = rig::Ran::new(&dir, &Vec::from_iter(stored.split(' ').chain(["loan 7"])), "");
    assert!(refusal.stderr.contains("`day` may lie after the session"), "{}", refusal.stderr);
    for (proof, is_valid) in [("page.proof --inspect", false), ("new.proof", true)] {
        let flags = format!("verify {proof} {lender} --amendment amendment.json --json --bind");
        let report = rig::Ran::new(&dir, &Vec::from_iter(flags.split(' ').chain(["loan 7"])), "").ok();
        assert_eq!((report["valid"] == true, &report["at_least"]), (is_valid, &json!({"pay": "15000.00"})));
        assert_eq!(report["ignored"], json!([{"place": "/requests/0/json", "name": "next"}]));
    }
}

#[test]
fn sessions_with_a_key_digest_verify_and_give_new_proofs() {
    let dir = copy("statement-5");
    succeed(&dir, "disclose page.capture --reveal body -o new.proof");
    for proof in ["page.proof", "new.proof"] {
        let report = succeed(&dir, &format!("verify {proof} {LENDER} --get /name"));
        assert_eq!([&report["fields"]["/name"], &report["tls"]["version"]], ["Amara Petrov", "TLS 1.3"]);
    }
    let bytes = fs::read(dir.path().join("page.proof")).unwrap();
    let attestations = blindnotary_proof::attestations(&bytes, &[trust(&dir)]).unwrap();
    assert!(attestations[0].signature.key_digest.is_some());
}

/// It is a POST that held its marker's last line back.
#[test]
fn a_session_of_two_records_in_tls13_with_aes256_verifies_and_gives_new_proofs() {
    let dir = copy("statement-7");
    succeed(&dir, "disclose page.capture --reveal body -o new.proof");
    for proof in ["page.proof", "new.proof"] {
        let report = succeed(&dir, &format!("verify {proof} {LENDER} --body-out body"));
        assert_eq!([&report["request"]["method"], &report["tls"]["version"]], ["POST", "TLS 1.3"]);
        assert!(read(&dir, "body").contains("Savings,2.50"));
    }
}

#[test]
fn writing_a_body_out_leaves_the_templates_findings_in_the_report() {
    let dir = copy("v5-shapes");
    let flags = "verify document.proof --trust trust.json --cacert ca.pem --template document.json --max-age any \
                 --body-out file.pdf --bind loan-1";
    let ran = rig::blindnotary(&dir, flags);
    assert!(ran.stdout.contains("\nDocument  Statement: PDF"), "{}{}", ran.stdout, ran.stderr);
    assert!(
        !ran.stdout.contains("%PDF-") && fs::read(dir.path().join("file.pdf")).unwrap().starts_with(b"%PDF-")
    );
}
