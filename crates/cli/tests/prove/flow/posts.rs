//! A bank that reads by POST, looks at the browser's headers, and refuses an id or a token that it has seen.

use std::{collections::BTreeSet, fs};

use blindnotary_flow::{
    Counts,
    ScreenKind::{self, Review},
    Trouble,
};
use serde_json::{Value, json};

use super::{Scene, ok};
use crate::rig::Ran;

const BROWSER: [(&str, &str); 3] =
    [("User-Agent", "Mozilla/5.0 (X11; Rare, 7)"), ("Accept-Language", "en-US,en;q=0.9"), ("Accept", "*/*")];
const JSON: (&str, &str) = ("Content-Type", "application/json");
const FIRST_ID: &str = "3f2b8c1e-9d4a-4e7b-8a6c-5b1d0e9f7a23";

fn token(number: usize) -> String {
    format!("u8Jd2Lq7Zx5Vb1Nm3Kc9Pw{number:04}")
}

impl Scene {
    /// `home` gives the body of `/home` for the next token.
    fn serve_strictly(&self, home: fn(String) -> String) {
        let (mut number, mut ids) = (0, BTreeSet::new());
        self.site.serve(move |visit| {
            let Some(cookie) = visit.header("cookie") else { return Some((403, "{}".into())) };
            if visit.line == "GET /home" {
                return Some((200, home(token(number))));
            }
            let names = visit.headers.iter().map(|it| it.0.as_str());
            let is_browser =
                names.filter(|name| BROWSER.iter().any(|it| it.0 == *name)).eq(BROWSER.map(|it| it.0));
            let is_new = visit.header("x-id").is_some_and(|id| ids.insert(id.to_owned()));
            if !(is_browser && is_new && visit.header("x-csrf-token") == Some(&token(number))) {
                return Some((403, "{}".into()));
            }
            number += 1;
            ok(json!({ "name": if cookie.ends_with('4') { "Ann" } else { "Bob" } }))
        });
    }

    /// The template that the command drafts from two customers' requests, whose id and token are spent.
    fn drafted(&self) -> Value {
        let (home, url) = (self.site.url("/home"), self.site.url("/me"));
        let pasted = |login: &str| {
            let (token, referer) = (token(9999), home.clone());
            let own = [
                JSON,
                ("X-Id", FIRST_ID),
                ("X-Csrf-Token", &token),
                ("Referer", &referer),
                ("Cookie", login),
            ];
            let headers = BROWSER.iter().chain(&own).map(|(name, value)| format!("-H{name}: {value}"));
            Vec::from_iter(headers.chain([url.clone(), "-d{}".to_owned()]))
        };
        let customers =
            [pasted(super::LOGIN), vec!["--next".to_owned()], pasted("id=Qm7rT2xW9bN4kV8cZ3yH6pL5")];
        let resolve = format!("{}:{}:127.0.0.1", harbor::HOST, self.site.port);
        let run = |line: String| {
            let line = format!("template {line} --json --cacert ca.pem --resolve {resolve}");
            let customers = customers.iter().flatten().map(String::as_str);
            Ran::new(self.stage.cluster.dir(), &Vec::from_iter(line.split(' ').chain(customers)), "")
        };
        let csrf = format!("--csrf X-Csrf-Token --csrf-url {home} --csrf-after token:");
        run(format!("new -o request.json --hole cookies --constant path --new-id X-Id {csrf} --repeatable --no-uploads")).ok();
        let draft = "draft request.json -o drafted.json --name name=Ann";
        run(draft.to_owned()).refused(1, "--allow 'GET harbor.test/home'");
        run(format!("{draft} --allow reads")).refused(1, "--allow renewals");
        assert_eq!(self.site.provers_requests(), [""; 0]);
        run(format!("{draft} --allow reads --allow renewals")).ok();
        run("try drafted.json --allow reads --allow renewals --allow repeats".to_owned()).ok();
        assert_eq!(self.site.provers_requests(), ["GET /home", "POST /me"].repeat(4));
        let text = fs::read_to_string(self.stage.cluster.path("drafted.json")).unwrap();
        assert!(!text.contains("Rare") && text.find("User-Agent") < text.find("Accept"), "{text}");
        serde_json::from_str(&text).unwrap()
    }
}

#[test]
fn a_token_under_an_expiring_template_waits_for_the_fleet_and_never_blames_the_bank() {
    let mut scene = Scene::new();
    let with_token = |token| format!("<p>token:{token}</p>");
    scene.serve_strictly(with_token);
    let mut template = scene.drafted();
    template["expires"] = "2099-12-31".into();
    scene.stage.write("template.json", &template.to_string());
    scene.site.serve(move |visit| match &*visit.line {
        "GET /home" => Some((200, with_token(token(0)))),
        _ => ok(json!({ "name": "Ann" })),
    });
    let (url, resolve) = (scene.site.url("/me"), format!("*:{}:127.0.0.1", scene.site.port));
    let (token, referer) = (token(9999), scene.site.url("/home"));
    let own =
        [JSON, ("X-Id", FIRST_ID), ("X-Csrf-Token", &token), ("Referer", &referer), ("Cookie", super::LOGIN)];
    let headers =
        Vec::from_iter(BROWSER.iter().chain(&own).map(|(name, value)| format!("-H{name}: {value}")));
    let mut flags =
        vec![&url, "-d{}", "--resolve", &resolve, "--allow", "renewals", "--retry-max-time", "12"];
    flags.extend(headers.iter().map(String::as_str));
    scene.stage.cluster.kill("notary-0").unwrap();
    let error = scene.stage.prove_template(&flags).failed(1, "notary");
    assert!(error["advice"] == "retry" && error["message"].as_str().unwrap().contains("12 s"), "{error}");
    assert_eq!(scene.site.provers_requests(), [""; 0]);
    scene.stage.cluster.restart("notary-0").unwrap();
    scene.stage.prove_template(&flags).ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drafted_post_gets_a_new_id_and_token_and_is_sent_once() {
    let scene = Scene::new();
    let with_token = |token| format!("<p>token:{token}</p>");
    scene.serve_strictly(with_token);
    let template = scene.drafted();
    assert_eq!(template["requests"][0]["visit"]["url"], scene.site.url("/home"));
    let text = fs::read_to_string(scene.stage.cluster.path("drafted.json")).unwrap();
    let apply = async || {
        let mut host = super::Host::agreed_to(&scene.stage, &scene.site, &text, Counts::default()).await;
        host.jar = super::LOGIN.into();
        let (token, referer) = (token(0), scene.site.url("/home"));
        let own = [JSON, ("X-Id", FIRST_ID), ("X-Csrf-Token", &token), ("Referer", &referer)];
        host.script("POST /me", &[&BROWSER[..], &own].concat(), Some("{}"));
        host.approve("/me\\n{}").await;
        host
    };

    scene.serve_strictly(with_token);
    let mut host = apply().await;
    assert_eq!(host.reach(Review).await.values(), ["Ann"]);
    host.says(&format!("token: at {}", scene.site.url("/home")));
    assert_eq!(scene.site.provers_requests(), ["GET /home", "POST /me"]);
    host.share(&scene.stage).await;
    assert_eq!(scene.inspect()["fields"]["name"], "Ann");
    let proof = fs::read(scene.stage.cluster.path("page.proof")).unwrap();
    assert!(["Rare", &token(1)].iter().all(|it| !String::from_utf8_lossy(&proof).contains(it)));

    // The length of a short text would tell the lender of it.
    scene.serve_strictly(|_| "<p>token:9000.00</p>".to_owned());
    apply().await.reach(ScreenKind::Trouble(Trouble::Unreadable)).await.says("no POST was sent");
    assert_eq!(scene.site.provers_requests(), ["GET /home"]);

    for (status, trouble) in [(403, Trouble::Refused), (503, Trouble::BankUnavailable)] {
        scene.site.serve(move |visit| match &*visit.line {
            "GET /home" => Some((200, with_token(token(0)))),
            _ if visit.is_provers => Some((status, "{}".into())),
            _ => ok(json!({ "name": "Ann" })),
        });
        apply().await.reach(ScreenKind::Trouble(trouble)).await;
        assert_eq!(scene.site.provers_requests(), ["GET /home", "POST /me"]);
    }
}
