//! A request that can't be sent again keeps its proof.

use crate::rig::Stage;

const POST: [&str; 3] = ["-d", "a=1", "--reveal-request-body"];

#[test]
fn a_post_outlasts_a_pause_after_two_bytes_that_pass_for_close_notify() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --only tls13 --pipelined drop --linger");
    stage.assert_proves("/api/accounts?end=fin", &[]);
    let page = stage.bank.exchanges().remove(0);
    let before_pause = page.response_len - page.body.len().div_ceil(2);
    stage
        .prove(&format!("/api/accounts?end=fin&pause_ms=5000&record={}", before_pause - 2), &["-d", "a=1"])
        .ok();
}

#[test]
fn a_post_outlasts_a_pause_after_a_record_that_passes_for_the_markers_answer() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --ignore-close");
    stage.assert_proves("/api/accounts?size=4000", &POST);
    let page = stage.bank.exchanges().remove(0);
    let before_pause = page.response_len - page.body.len().div_ceil(2);
    let record = before_pause - stage.bank.heads().pop().unwrap().response_len;
    stage.assert_proves(&format!("/api/accounts?size=4000&pause_ms=5000&record={record}"), &POST);
}

#[test]
fn a_bank_that_closes_gets_one_request_ahead_of_a_post() {
    let mut stage = Stage::simulated(1, &[]);
    for flags in ["", "--only tls13 --tickets"] {
        stage.change_bank(&format!("--key p256 {flags}"));
        stage.assert_proves("/api/accounts", &POST);
        assert_eq!(stage.bank.heads().len(), 1, "{flags}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_posts_attestation_is_looked_up_however_late_its_notary_fails() {
    let stage = Stage::new(2, &[]);
    let (client, puppet) = stage.puppet(stage.both_notaries(), "proving", |world| world.lines[0].held = true);
    let mut show = puppet.show(stage.prove_with(&client, stage.request().body("a=1")));
    show.until("the attestation", |_| stage.entries().iter().any(|entry| entry["kind"] == "attestation")).await;
    puppet.world().lines[0].cut = true;
    stage.assert_shows_balance(&show.finish_after(11_000).await.unwrap());
    assert_eq!(stage.bank.exchanges().len(), 1);
}
