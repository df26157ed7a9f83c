//! The lender's proof takes longer if a hidden bound holds, so nothing that a notary or a relay sees may wait for it.

use std::time::Duration;

use serde_json::json;

use crate::{puppet::Puppet, requests::Scene, rig::Stage};

fn assert_all_had_ended_before_the_proof(puppet: &Puppet) {
    let world = puppet.world();
    assert_eq!(world.open_at_arithmetic, [[0, 0]], "a connection was open, or the proof was begun twice");
    assert!(world.has_closed_spares);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_is_proved_only_after_the_hang_up() {
    let stage = Stage::new(1, &[]);
    let (client, puppet) = stage.puppet(stage.only_notary(), "", |_| {});
    stage.assert_shows_balance(&stage.prove_with(&client, stage.request()).await.unwrap());
    assert_all_had_ended_before_the_proof(&puppet);
}

/// Such a bank closes none of the connections of the survey, the rehearsal or the session, so the client must. In a
/// browser each of them is one to a relay.
#[tokio::test(flavor = "multi_thread")]
async fn no_connection_to_a_bank_that_stays_open_lasts_into_the_proof() {
    let mut stage = Stage::new(1, &[]);
    for (version, is_post) in [("", false), ("", true), ("--only tls13", false), ("--only tls13", true)] {
        stage.change_bank(&format!("--key p256 --ignore-close {version}"));
        let (client, puppet) = stage.puppet(stage.only_notary(), "", |world| world.drops_half_close = true);
        let request = if is_post { stage.request().body("a=1") } else { stage.request() };
        // Only silence ends a page here. The clock is slow, so that a busy machine costs no session.
        let clock = async {
            loop {
                tokio::time::sleep(Duration::from_millis(10)).await;
                puppet.change(|world| world.now += Duration::from_millis(1));
            }
        };
        tokio::select! {
            proved = stage.prove_with(&client, request) => drop(proved.unwrap()),
            () = clock => {}
        }
        assert_all_had_ended_before_the_proof(&puppet);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_withheld_attestation_is_looked_up_with_no_proof_begun() {
    let stage = Stage::new(2, &[]);
    let (client, puppet) = stage.puppet(stage.both_notaries(), "proving", |world| world.lines[0].held = true);
    let mut show = puppet.show(stage.prove_with(&client, stage.request()));
    show.until("the attestation", |_| stage.entries().iter().any(|entry| entry["kind"] == "attestation"))
        .await;
    puppet.change(|world| world.lines[0].cut = true);
    stage.assert_shows_balance(&show.finish().await.unwrap());
    assert_all_had_ended_before_the_proof(&puppet);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_templates_bound_is_judged_only_after_the_hang_up() {
    let scene = Scene::new();
    let request =
        scene.request("/me", json!({"json": {"id": "{owner}", "name": "{holder}", "sum": "{sum}"}}));
    scene.write(
        json!([request]),
        json!({"sum": {"type": "amount", "like": "1234.56", "at_least": "5000"}}),
        json!({}),
    );
    for (sum, reason) in [("9000.00", None), ("1000.00", Some("unmet"))] {
        scene
            .site
            .serve(move |_| Some((200, format!(r#"{{"id":"48210937","name":"Ann Lee","sum":{sum}}}"#))));
        let (proving, puppet) = scene.prove_by_puppet("", |_| {});
        assert_eq!(proving.await.err().map(|error| error.reason().unwrap()), reason);
        assert_all_had_ended_before_the_proof(&puppet);
    }
}
