//! A log that waits for a seat after a power cut, and `log declare-gone`, as real processes.

mod rig;

use std::{fs, time::Duration};

use blindnotary_client::Secrets;
use rig::{Ran, Stage, until};

const REPLICAS: [&str; 3] = ["replica-0", "replica-1", "replica-2"];

fn declare_gone(stage: &Stage, flags: &[&str]) -> Ran {
    stage.run(&[&["log", "declare-gone", "--dir", "."], flags].concat())
}

fn status(stage: &Stage) -> Ran {
    stage.run(&["status", "--dir", "."])
}

/// Cuts the power, does `meanwhile`, and starts all but seat 2, until the others say that they wait for that one.
async fn lose_a_host(stage: &mut Stage, meanwhile: impl FnOnce(&Stage)) {
    for name in REPLICAS {
        if stage.cluster.is_running(name) {
            stage.cluster.kill(name).unwrap();
        }
    }
    meanwhile(stage);
    for name in &REPLICAS[..2] {
        stage.cluster.restart(name).unwrap();
    }
    for name in &REPLICAS[..2] {
        until("it names the seat", async || stage.get(name, "/readyz").contains("waits for seat 2,")).await;
    }
}

#[tokio::test]
async fn the_log_waits_for_the_word_and_the_seat_that_returns_keeps_what_was_lost() {
    let mut stage = Stage::new(1, &[]);
    let data = |stage: &Stage, name: &str| stage.cluster.node(name).data_dir.clone();
    declare_gone(&stage, &["--seat", "2"]).refused(1, "no replica that answers waits");
    stage.proved().await;
    let back_up =
        |name: &&str| testbed::copy_folder(&data(&stage, name), &data(&stage, name).with_extension("old"));
    stage.cluster.pause_together(&REPLICAS.map(String::from)).unwrap();
    REPLICAS[..2].iter().try_for_each(back_up).unwrap();
    REPLICAS.iter().for_each(|name| stage.cluster.resume(name).unwrap());
    until("the log serves", async || status(&stage).code == 0).await;
    let proved = stage.proved().await;
    fs::write(stage.cluster.path("lost.proof"), &proved.proof).unwrap();
    let dump = ["log", "dump", "--config", "client.toml", "--replica", &stage.config.replicas[2].clone()];
    let has_it = |dump: Ran| dump.code == 0 && dump.lines().len() as u64 > proved.verified.log_index();
    until("seat 2 has it", async || has_it(stage.run(&dump))).await;

    lose_a_host(&mut stage, |stage| {
        for folder in REPLICAS[..2].iter().map(|name| data(stage, name)) {
            testbed::roll_back_disk(&folder.with_extension("old"), &folder).unwrap();
        }
    })
    .await;
    status(&stage).refused(75, "log declare-gone --dir FLEET --root-key FILE --seat 2");
    declare_gone(&stage, &["--seat", "1"]).refused(1, "the log waits for seat 2");
    assert_eq!(declare_gone(&stage, &["--seat", "2"]).ok()["gone"][0], 2);
    stage.run(&["log", "check", "lost.proof", "--config", "client.toml"]).refused(1, "doesn't hold");

    stage.cluster.restart("replica-2").unwrap();
    until("the alarm is raised", async || status(&stage).stdout.contains("seat 2 keeps entries")).await;
    let is_logged = async || stage.log_of("replica-2").contains("blindnotary log recover");
    until("it has written a line about it", is_logged).await;
}

#[tokio::test]
async fn the_word_can_be_signed_on_another_machine_and_works_once() {
    let mut stage = Stage::new(1, &[]);
    fs::rename(stage.cluster.path("root.key"), stage.cluster.path("vault.key")).unwrap();
    lose_a_host(&mut stage, |_| ()).await;
    declare_gone(&stage, &["--seat", "2"]).refused(1, "the root key is not here");
    stage.write("gone.json", &declare_gone(&stage, &["--seat", "2", "--describe"]).ok().to_string());
    let word = declare_gone(&stage, &["--sign", "gone.json", "--root-key", "vault.key"]).ok();
    stage.write("word.json", &word.to_string());
    declare_gone(&stage, &["--deliver", "gone.json"]).refused(1, "gone.json");
    declare_gone(&stage, &["--deliver", "word.json"]).ok();

    lose_a_host(&mut stage, |_| ()).await;
    declare_gone(&stage, &["--deliver", "word.json"]).refused(1, "not given for this start");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_hears_far_replicas_and_says_which_it_has_not_heard() {
    let mut stage = Stage::new(1, &[]);
    lose_a_host(&mut stage, |_| ()).await;
    let mut fleet = fs::read_to_string(stage.cluster.path("fleet.toml")).unwrap();
    let routes = REPLICAS.map(|name| {
        let address = stage.cluster.node(name).addr;
        let route = testbed::Route::new(address).unwrap();
        route.reroute(std::time::Duration::from_millis(500)).unwrap();
        fleet = fleet.replace(&address.to_string(), &route.addr().to_string());
        route
    });
    stage.write("fleet.toml", &fleet);
    until("it names the seat", async || status(&stage).stdout.contains("--seat 2")).await;
    routes.iter().for_each(|route| route.reroute(Default::default()).unwrap());

    declare_gone(&stage, &["--seat", "2"]).ok();
    let only_the_dead = |ran: Ran| ran.code == 0 && ran.ok()["unheard_seats"] == serde_json::json!([2]);
    until("the dead seat is unknown", async || only_the_dead(status(&stage))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_is_not_sent_through_a_session_that_was_prepared_before_the_word() {
    let mut stage = Stage::new(1, &[]);
    stage.proved().await;
    let client = stage.client();
    let prepared = client.prepare(1024).await.unwrap();
    lose_a_host(&mut stage, |_| ()).await;
    declare_gone(&stage, &["--seat", "2"]).ok();
    stage.proved().await;
    stage.until_a_session_ends_for_the_log().await;
    let request = stage.request().body("a=1");
    let proved = client.prove_prepared(prepared, &request, &rig::whole_body()).await.unwrap();
    assert_eq!((proved.stats.setbacks[0].kind(), proved.stats.sessions_lost), ("log_unavailable", 0));
}

/// The notary is far from the log, so several heartbeats pass before it hears of the loss. Only they hold the gate.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_login_that_ends_just_as_the_log_goes_on_is_not_spent_on_its_prepared_session() {
    let mut stage = Stage::new(1, &[]);
    let network = stage.insert_network();
    stage.proved().await;
    let client = stage.client();
    let prepared = client.prepare(1024).await.unwrap();
    lose_a_host(&mut stage, |_| ()).await;
    until("the notary to close", async || stage.get(rig::NOTARY, "/readyz").contains(" 503 ")).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    network.move_away(rig::NOTARY, Duration::from_millis(600)).unwrap();
    let (request, shown) = (stage.request().body("a=1").secrets(Secrets::Guessable), rig::whole_body());
    let (proved, _) = std::thread::scope(|scope| {
        let word = scope.spawn(|| declare_gone(&stage, &["--seat", "2"]).ok());
        let proving = client.prove_prepared(prepared, &request, &shown);
        let runtime = tokio::runtime::Handle::current();
        (tokio::task::block_in_place(|| runtime.block_on(proving)).unwrap(), word.join().unwrap())
    });
    assert_eq!((proved.stats.setbacks[0].kind(), proved.stats.sessions_lost), ("log_unavailable", 0));
    tokio::task::block_in_place(|| drop(network));
}
