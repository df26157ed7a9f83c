//! Proofs that are known to be lost or late. Each test fails on its last line.

use std::time::Duration;

use blindnotary_client::Budget;
use serde_json::json;
use testbed::clock;

use crate::{
    library::balance,
    requests::{Scene, page, with},
    rig::{Stage, until},
};

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it still waits, though the page is whole")]
async fn known_issue_a_post_waits_at_a_server_that_stays_open_and_drops_the_marker() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --ignore-close --pipelined drop");
    let (request, options) = (stage.request().body("a=1"), balance());
    let (client, steps) = stage.client_of_any_port(&request);
    let silence = async {
        until("the page", async || steps.lock().unwrap().contains(&"receiving")).await;
        clock::sleep(Duration::from_secs(3)).await;
        assert_eq!(steps.lock().unwrap().last(), Some(&"receiving"));
    };
    tokio::select! {
        proved = client.prove(&request, &options) => drop(proved.unwrap()),
        () = silence => panic!("it still waits, though the page is whole"),
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the download began again after the login")]
async fn known_issue_a_login_far_above_its_usual_length_needs_a_second_download() {
    let stage = Stage::simulated(1, &[]);
    let template = stage.write_changed_template(|template| {
        template["requests"][0]["headers"]["Cookie"] = "sso={{sso}}".into();
        template["holes"]["sso"] = json!({"usual_length": 64});
        template["holes"]["token"] = json!({"usual_length": 256});
    });
    let downloads_again = async |length: usize| {
        let (client, steps) = stage.watched_client();
        let login = async {
            until("a session", async || steps.lock().unwrap().contains(&"prepared")).await;
            steps.lock().unwrap().clear();
            let mut values = stage.values();
            values.set("sso", &"a".repeat(length));
            Ok(values.into())
        };
        client.prove_template(&template, login, &crate::template::options_for(&template)).await.unwrap();
        steps.lock().unwrap().contains(&"preparing")
    };
    assert!(!downloads_again(100).await);
    assert!(!downloads_again(2000).await, "the download began again after the login");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "kind: Timeout, party: Notary")]
async fn known_issue_a_third_of_a_megabit_is_too_slow_for_the_handshake() {
    let stage = Stage::new(1, &[]);
    let (client, puppet) = stage.puppet(vec![stage.notary(0).to_string()], "", |_| {});
    let prepared = client.prepare(2500).await.unwrap();
    puppet.change(|world| world.byte_time = Duration::from_micros(24));
    let request = stage.request().header("X-Padding", "x".repeat(2000)).unwrap().budget(Budget::resume(2));
    puppet.show(client.prove_prepared(prepared, &request, &balance())).finish().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the pages missed their minute")]
async fn known_issue_on_a_weak_link_pages_by_cursor_are_set_up_within_their_minute() {
    let scene = Scene::new();
    let skeleton = json!({"id": "{owner}", "name": "{holder}", "next": "{next}", "rows": [{"id": "{tx}", "pay": "{pay}"}]});
    let pages = json!({"most": 6, "cursor": "next", "url": scene.site.url("/tx?c={{next}}")});
    let lists = json!({"/rows": {"take": "all", "most": 6, "distinct": "tx", "end": {"cursor": true}}});
    let fields =
        json!({"tx": {"type": "id"}, "pay": {"type": "amount", "like": "1234.56", "sum_at_least": "401"}});
    let request = scene.request("/tx?c=page-1", json!({"json": skeleton, "pages": pages, "lists": lists}));
    scene.write(json!([request]), fields, json!({}));
    let (proving, puppet) = scene.prove_by_puppet("", |_| {});
    puppet.change(|world| world.byte_time = Duration::from_micros(4));
    let (tell, told) = std::sync::mpsc::channel();
    let watcher = puppet.clone();
    scene.site.serve(move |visit| {
        tell.send(watcher.world().now).unwrap();
        let number: u32 = visit.line.rsplit('-').next()?.parse().ok()?;
        let next = (number < 6).then(|| format!("page-{}", number + 1));
        let list = json!({"next": next, "rows": [{"id": format!("t{number}"), "pay": 100.25}]});
        Some((200, with(page(), list).to_string()))
    });
    puppet.show(proving).finish().await.unwrap();
    let times = Vec::from_iter(told.try_iter());
    assert!(times[times.len() - 1] - times[0] < Duration::from_secs(60), "the pages missed their minute");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the list names a notary that has stopped")]
async fn known_issue_a_borrowers_list_names_a_notary_that_has_just_stopped() {
    let stage = Stage::new(2, &[]);
    let listed = || {
        let line = "ticket --dir . --tenant acme -o fresh.toml --json";
        crate::rig::blindnotary(stage.cluster.dir(), line).ok()["notaries"].as_array().unwrap().len()
    };
    // On a busy machine, the log may miss the notary before the command has asked.
    for _ in 0..10 {
        until("both notaries", async || listed() == 2).await;
        stage.cluster.pause_together(&["notary-1"]).unwrap();
        let count = listed();
        stage.cluster.resume("notary-1").unwrap();
        assert_eq!(count, 1, "the list names a notary that has stopped");
    }
}
