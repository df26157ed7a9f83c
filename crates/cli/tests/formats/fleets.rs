//! The files of one real fleet under release 0.4.0, and under 0.5.0 after a restore, a lost seat and a change of seats.

use blindnotary_log_client::read_epoch;
use blindnotary_net::lease::RegistrarConfig;
use blindnotary_trust::{GoneSeats, GoneWord};

use super::*;

#[test]
fn the_operators_folder_of_each_release_enrolls_revokes_and_signs_tickets() {
    for (sample, revoked, next_roster) in [("v4-fleet", 1, 1), ("v5-fleet", 4, 2)] {
        let dir = copy(&format!("{sample}/fleet"));
        let fleet = FleetDir::load(dir.path()).unwrap();
        fleet.check_certificates().unwrap();
        assert_eq!(fleet.operator().unwrap().root(), trust(&dir).root());

        succeed(&dir, "revoke --dir . --name notary0 --retired --offline");
        assert_eq!(trust(&dir).revocations().len(), revoked + 1);
        succeed(&dir, "ticket --dir . --tenant acme --valid-for 1h --offline -o client.toml");
        Client::new(&Config::from_toml(&read(&dir, "client.toml")).unwrap()).unwrap();
        succeed(&dir, "enroll --dir . --role operator --name bo");
        assert_eq!(succeed(&dir, "log seats 7 --dir . --offline")["roster"], next_roster);
    }
}

#[test]
fn the_settings_and_credentials_of_release_0_4_0_load() {
    let dir = copy("v4-fleet");
    let settings = |node: &str| dir.path().join(node).join("node.toml");
    let borrower = Config::from_toml(&read(&dir, "client.toml")).unwrap();
    Client::new(&borrower).unwrap();
    for (folder, role) in [
        (NotaryConfig::load(&settings("notary0")).unwrap().credentials, Role::Notary),
        (RelayConfig::load(&settings("relay0")).unwrap().credentials, Role::Relay),
        (ReplicaConfig::load(&settings("log1")).unwrap().credentials, Role::Replica),
    ] {
        assert_eq!(Credentials::load(&folder, role).unwrap().root().to_string(), borrower.root);
    }
}

#[test]
fn a_registrar_still_gives_leases_to_its_workloads() {
    let dir = copy("v5-fleet");
    let settings = |node: &str| dir.path().join(node).join("node.toml");
    let config = RegistrarConfig::load(&settings("east")).unwrap();
    let registrar = Credentials::load(&config.credentials, Role::Registrar).unwrap();
    let notary = NotaryConfig::load(&settings("notaries")).unwrap();
    let relay = RelayConfig::load(&settings("relays")).unwrap();
    let address = FleetDir::load(&dir.path().join("fleet")).unwrap().registrars.remove("east").unwrap();
    assert_eq!([notary.registrar.unwrap(), relay.registrar.unwrap()], [&*address; 2]);

    for (folder, role) in [(notary.credentials, Role::Notary), (relay.credentials, Role::Relay)] {
        let workload = Credentials::read_certificate(&folder.join("identity.cert")).unwrap();
        let key = blindnotary_trust::SecretKey::generate().public();
        let lease = registrar.identity().grant_lease(&workload, "pod", key, TIME_MS, config.term()).unwrap();
        assert_eq!((lease.name(), lease.role()), ("pod@east", role));
    }
}

#[test]
fn a_trust_file_of_version_4_keeps_its_rosters_and_passes_a_leased_notarys_proof() {
    let dir = copy("v5-fleet");
    let stored = read(&dir, "fleet/trust.json");
    let file: Value = serde_json::from_str(&stored).unwrap();
    assert_eq!([&file["version"], &file["rosters"][0]["roster"]["number"]], [4, 1]);
    assert_eq!(Trust::from_json(&stored).unwrap().to_json(), stored);

    succeed(&dir, "disclose leased.capture --reveal /name -o new.proof");
    for trust in [&stored, include_str!("../fixtures/v4-fleet/fleet/trust.json")] {
        fs::write(dir.path().join("trust.json"), trust).unwrap();
        let report = succeed(&dir, &format!("verify new.proof {LENDER}"));
        assert_eq!([&report["notary"], &report["fields"]["/name"]], ["pod-7@east", "Ann Archer"]);
    }
}

/// The replica has only its key of the later roster.
#[test]
fn a_log_is_restored_from_a_stored_backup() {
    let dir = copy("v5-fleet");
    for seat in 0..3 {
        testbed::copy_sample("v5-fleet/backup", &dir.path().join("log2/data")).unwrap();
        succeed(&dir, &format!("replica --config log2/node.toml --describe {seat}.json"));
    }
    // The sample has only one host, and the others must be no quorum.
    for name in ["log3", "log4"] {
        succeed(&dir, &format!("revoke --dir fleet --name {name} --retired --offline"));
    }
    let signed = succeed(&dir, "restore --dir fleet --offline 0.json 1.json 2.json");
    assert_eq!([&signed["epoch"], &signed["entries"]], [2, 93]);
    succeed(&dir, "replica --config log2/node.toml --adopt fleet/epochs/2.toml");
}

#[test]
fn what_is_carried_to_the_root_key_and_back_is_still_read() {
    let dir = copy("v5-fleet");
    let root = FleetDir::load(&dir.path().join("fleet")).unwrap().root;
    let word: GoneWord = serde_json::from_str(&read(&dir, "word.json")).unwrap();
    word.verify(&root).unwrap();
    assert_eq!(word.gone, serde_json::from_str::<GoneSeats>(&read(&dir, "gone.json")).unwrap());

    let epoch = read_epoch(&dir.path().join("fleet/epochs/1.toml")).unwrap();
    epoch.verify(&root).unwrap();
    let copy: blindnotary_log_tools::Description = serde_json::from_str(&read(&dir, "seat0.json")).unwrap();
    assert!(epoch.folders().contains(&copy.folder) && epoch.restore().unwrap().checkpoint == copy.checkpoint);

    // Without the key, the change can't be signed anew.
    fs::remove_file(dir.path().join("fleet/root.key")).unwrap();
    assert_eq!(succeed(&dir, "log seats 5 --dir fleet --offline")["roster"], 1);
}
