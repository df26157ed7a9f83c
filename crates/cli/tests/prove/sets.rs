//! A template's several sets of pages, when one of them is left with no notary.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};

use blindnotary_client::{Client, Progress, Template, Values};
use futures::future::ok;
use serde_json::json;

use crate::{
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

/// The notaries of both sets' first pages go down, so one set takes the third. The other's comes back too late for it.
#[tokio::test(flavor = "multi_thread")]
async fn a_set_gets_a_notary_though_another_set_has_kept_two_of_the_three() {
    let stage = Stage::new(3, &[]);
    let scene = Scene { site: Site::start(&stage), stage, approves_gets: true };
    let skeleton = json!({"id": "{owner}", "name": "{holder}", "next": "{next}", "rows": [{"id": "{tx}", "pay": "{pay}"}]});
    let pages = json!({"most": 2, "cursor": "next", "url": scene.site.url("/tx?c={{next}}")});
    let lists = json!({"/rows": {"take": "all", "most": 2, "distinct": "tx", "end": {"cursor": true}}});
    let fields =
        json!({"tx": {"type": "id"}, "pay": {"type": "amount", "like": "1234.56", "sum_at_least": "200"}});
    let request = scene.request("/tx?c=page-1", json!({"json": skeleton, "pages": pages, "lists": lists}));
    scene.write(json!([request]), fields, json!({"notaries": 2}));
    scene.site.serve(|visit| {
        let is_first = visit.line.ends_with('1');
        let row = json!({"id": if is_first { "t1" } else { "t2" }, "pay": 100.25});
        Some((200, with(page(), json!({"next": is_first.then_some("page-2"), "rows": [row]})).to_string()))
    });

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
    let platform = stage.platform().resolve("*", site.port, vec![[127, 0, 0, 1].into()]);
    let client = Client::on(platform, &stage.config).unwrap().roots(stage.roots()).only_notaries(ways);
    let client = client.on_progress_by_session(move |session, progress| {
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
    let text = std::fs::read_to_string(stage.cluster.path("template.json")).unwrap();
    let (template, mut values) = (Template::parse(&text).unwrap(), Values::default());
    values.set("login", LOGIN);
    let proved = client.prove_template(&template, ok(values.into()), &options_for(&template)).await.unwrap();
    assert_eq!(proved.capture.captures.len(), 4);
    assert!(site.provers_requests().len() > 4 && proved.stats.attempts > 1, "no set was stranded");
}
