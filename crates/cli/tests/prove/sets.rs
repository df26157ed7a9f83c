//! A template's pages and sets of pages, when one of them is left with no notary.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use blindnotary_client::{Client, Error, Progress, Proved, Template, Tokio, Values};
use blindnotary_proof::TemplateCapture;
use futures::future::ok;
use serde_json::json;
use tokio::net::{TcpListener, TcpStream};

use crate::{
    cheater::refuse,
    flow::site::Site,
    requests::{LOGIN, Scene, page, with},
    rig::Stage,
    tap::{Fate, tap},
    template::options_for,
};

#[test]
fn a_further_set_of_pages_moves_from_a_fleet_that_has_lost_its_notary() {
    let (mut first, mut second) = (Stage::new(2, &[]), Stage::new(2, &[]));
    first.write_template(json!({ "fleets": 2, "notaries": 3 }));
    let [config, trust] =
        ["client.toml", "trust.json"].map(|name| second.cluster.path(name).display().to_string());
    let token = first.token_flag();
    let flags = ["--var", &token, "--config", "client.toml", "--config", &config];
    first.prove_template(&flags).ok();
    first.cluster.kill("notary-1").unwrap();
    first.prove_template(&flags).ok();
    first.verify_template(&["--trust", &trust]).ok();

    second.cluster.kill("notary-1").unwrap();
    let ran = first.prove_template(&flags);
    assert!(ran.code != 0 && ran.stdout.contains(r#""retry""#), "{}", ran.stdout);
}

/// The second page follows a cursor, so its session is sought only once the first has ended.
fn list_of_two_pages(scene: &Scene, repeatable: bool, notaries: usize) {
    let skeleton = json!({"id": "{owner}", "name": "{holder}", "next": "{next}", "rows": [{"id": "{tx}", "pay": "{pay}"}]});
    let pages = json!({"most": 2, "cursor": "next", "url": scene.site.url("/tx?c={{next}}")});
    let lists = json!({"/rows": {"take": "all", "most": 2, "distinct": "tx", "end": {"cursor": true}}});
    let fields =
        json!({"tx": {"type": "id"}, "pay": {"type": "amount", "like": "1234.56", "sum_at_least": "200"}});
    let request = scene.request(
        "/tx?c=page-1",
        json!({"json": skeleton, "pages": pages, "lists": lists, "repeatable": repeatable}),
    );
    scene.write(json!([request]), fields, json!({"notaries": notaries}));
    scene.site.serve(|visit| {
        let is_first = visit.line.ends_with('1');
        let row = json!({"id": if is_first { "t1" } else { "t2" }, "pay": 100.25});
        Some((200, with(page(), json!({"next": is_first.then_some("page-2"), "rows": [row]})).to_string()))
    });
}

fn client_of(Scene { stage, site, .. }: &Scene, notaries: Vec<String>) -> Client<Tokio> {
    let platform = stage.platform().resolve("*", site.port, vec![[127, 0, 0, 1].into()]);
    Client::on(platform, &stage.config).unwrap().roots(stage.roots()).only_notaries(notaries)
}

async fn prove(scene: &Scene, client: &Client<Tokio>) -> Result<Proved<TemplateCapture>, Error> {
    let text = std::fs::read_to_string(scene.stage.cluster.path("template.json")).unwrap();
    let (template, mut values) = (Template::parse(&text).unwrap(), Values::default());
    values.set("login", LOGIN);
    client.prove_template(&template, ok(values.into()), &options_for(&template)).await
}

/// The notaries of both sets' first pages go down, so one set takes the third. The other's comes back too late for it.
#[tokio::test(flavor = "multi_thread")]
async fn a_set_gets_a_notary_though_another_set_has_kept_two_of_the_three() {
    let stage = Stage::new(3, &[]);
    let scene = Scene { site: Site::start(&stage), stage, approves_gets: true };
    list_of_two_pages(&scene, true, 2);
    let Scene { stage, site, .. } = &scene;
    let down = Arc::new(Mutex::new(Vec::<String>::new()));
    let ways = (0..3).map(|index| {
        let (down, name) = (down.clone(), format!("notary-{index}"));
        tap(
            stage.notary(index),
            move |_| if down.lock().unwrap().contains(&name) { Fate::Cut } else { Fate::Pass },
        )
    });
    let ways = ways.collect();
    let seen = Mutex::new((HashMap::new(), Vec::new(), false));
    let client = client_of(&scene, ways).on_progress_by_session(move |session, progress| {
        let (notaries, served, has_struck) = &mut *seen.lock().unwrap();
        match progress {
            Progress::Preparing { notary } => drop(notaries.insert(session, notary.to_string())),
            Progress::Proving => served.extend(notaries.get(&session).cloned()),
            Progress::Connecting if served.len() == 2 && !std::mem::replace(has_struck, true) => {
                down.lock().unwrap().clone_from(served);
            }
            Progress::Retrying { cause } if ["unreachable", "too_few_notaries"].contains(&cause.kind()) => {
                down.lock().unwrap().truncate(1);
            }
            _ => {}
        }
    });
    let proved = prove(&scene, &client).await.unwrap();
    assert_eq!(proved.capture.captures.len(), 4);
    assert!(site.provers_requests().len() > 4 && proved.stats.attempts > 1, "no set was stranded");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_waits_for_room_beyond_the_callers_patience_only_once_a_post_is_spent() {
    for repeatable in [false, true] {
        let scene = Scene::new();
        list_of_two_pages(&scene, repeatable, 1);
        let refusals = Arc::new(AtomicUsize::new(0));
        let counted = refusals.clone();
        let serve = move |link, _| {
            counted.fetch_add(1, Relaxed);
            refuse(link, 100)
        };
        let (full, real) =
            (scene.stage.impostor(|_| Vec::new(), serve).await, scene.stage.notary(0).to_string());
        let (listener, site) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), scene.site.clone());
        let client = client_of(&scene, vec![listener.local_addr().unwrap().to_string()]);
        tokio::spawn(async move {
            while let Ok((mut near, _)) = listener.accept().await {
                let is_full = !site.provers_requests().is_empty() && refusals.load(Relaxed) < 3;
                let mut far = TcpStream::connect(if is_full { &full } else { &real }).await.unwrap();
                tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
            }
        });
        let outcome = prove(&scene, &client.retry_for(Duration::ZERO)).await;
        assert_eq!(outcome.err().map(|error| error.kind()), repeatable.then_some("busy"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_session_is_begun_for_a_proof_that_has_lost_a_page() {
    let scene = Scene::new();
    let mut requests =
        Vec::from_iter((0..4).map(|number| scene.request(&format!("/page/{number}"), json!({}))));
    requests[1..].iter_mut().for_each(|request| request["json"]["name"] = "{value}".into());
    scene.write(requests.into(), json!({}), json!({}));
    scene.site.closes_each.store(true, Relaxed);
    scene.site.serve(|_| None);
    let error = scene.prove_by_puppet("", |_| {}).0.await.err().unwrap();
    assert!(error.kind() == "truncated" && scene.site.provers_requests().len() <= 2, "{error}");
}
