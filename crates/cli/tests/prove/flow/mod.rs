//! A borrower's flow with the real prover and a real fleet: what it makes of each kind of page and of refusal.
//! Its rules and deadlines are tested in `crates/flow`, on a simulated clock.

mod accounts;
mod canaries;
mod host;
mod posts;
pub mod site;

use blindnotary_flow::{
    Counts,
    ScreenKind::{self, LoggingIn, Review},
    Trouble::{self, *},
};
use serde_json::{Value, json};

use self::{
    host::{BIND, Host},
    site::{Answer, Site},
};
use crate::rig::Stage;

const LOGIN: &str = "id=Zk3qP9vX1bT7mW5cR2yH8nL4";
const FORM: (&str, &str) = ("Content-Type", "application/x-www-form-urlencoded");

fn ok(body: Value) -> Answer {
    Some((200, body.to_string()))
}

fn ann() -> Answer {
    ok(json!({ "name": "Ann" }))
}

fn with(mut base: Value, changes: Value) -> Value {
    base.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    base
}

struct Scene {
    stage: Stage,
    site: Site,
}

impl Scene {
    fn new() -> Self {
        Self::on(Stage::new(1, &[]))
    }

    fn on(stage: Stage) -> Self {
        Self { site: Site::start(&stage), stage }
    }

    fn serve(&self, page: Value) {
        self.site.serve(move |_| ok(page.clone()));
    }

    /// A request for a name at `/me` with the cookie `id`, but for these changes.
    fn me(&self, changes: Value) -> Value {
        let request = json!({ "url": self.site.url("/me"), "headers": { "Cookie": "id={{id}}" }, "no_uploads": true,
            "content_type": "application/json", "json": { "name": "{name}" } });
        with(request, changes)
    }

    fn template(&self, request: Value) -> Value {
        self.of_requests(json!([self.me(request)]))
    }

    /// A template that declares the fields which its `requests` have.
    fn of_requests(&self, requests: Value) -> Value {
        let mut fields = json!({
            "name": { "type": "text", "show": true },
            "sum": { "type": "amount", "like": "1234", "show": true },
            "balance": { "type": "amount", "like": "1234", "at_least": "5000" },
            "trap": { "type": "amount", "like": "1234", "at_least": "1" },
            "pay": { "type": "amount", "like": "1234", "sum_at_least": "9000" },
            "customer": { "type": "id", "pattern": "customer-[1-9]" },
            "tx": { "type": "id" }, "once": { "type": "id" }, "deed": { "type": "id" }, "token": { "type": "id" }
        });
        let skeletons =
            String::from_iter(requests.as_array().unwrap().iter().map(|it| it["json"].to_string()));
        fields.as_object_mut().unwrap().retain(|name, _| skeletons.contains(&format!("{{{name}}}")));
        json!({ "version": 4, "login": self.site.url("/"), "requests": requests, "fields": fields })
    }

    /// A template of two requests, whose pages both have the same `id`.
    fn linked(&self, requests: [Value; 2]) -> Value {
        let mut requests = requests.map(|changes| self.me(changes));
        requests.iter_mut().for_each(|request| request["json"]["id"] = "{customer}".into());
        with(self.of_requests(json!(requests)), json!({ "link": "customer" }))
    }

    /// A borrower who has agreed and has got the bank's cookie.
    async fn logged_in(&self, template: &Value, counts: Counts) -> Host {
        let mut host = Host::agreed(&self.stage, &self.site, template, counts).await;
        host.jar = LOGIN.into();
        host
    }

    /// The same, once the bank's page has asked for `/me`.
    async fn apply(&self, template: &Value) -> Host {
        let mut host = self.logged_in(template, Counts::default()).await;
        host.script("GET /me", &[], None);
        host
    }

    async fn fails(&self, template: &Value, trouble: Trouble) -> Host {
        let mut host = self.apply(template).await;
        host.reach(ScreenKind::Trouble(trouble)).await;
        host
    }

    /// The report of the shared proof.
    fn inspect(&self) -> Value {
        let files = ["--trust", "trust.json", "--cacert", "ca.pem", "--template", "template.json"];
        self.stage.run(&[&["verify", "page.proof", "--bind", BIND, "--inspect"], &files[..]].concat()).ok()
    }

    /// Applies at a bank whose page spends a one-time token by `spend`, as the template's request `taking` would.
    async fn apply_with_spent_token(&self, taking: Value, spend: fn(&mut Host, &str) -> String) -> Host {
        let (mut unspent, mut numbers) = (Vec::new(), 1000..);
        self.site.serve(move |visit| {
            if visit.line == "GET /me" {
                unspent.push(format!("u8Jd2Lq7Zx5Vb1Nm3Kc9Pw{}", numbers.next().unwrap()));
                return ok(json!({ "id": "customer-7", "name": "Ann", "once": unspent.last() }));
            }
            let token = visit.header("x-once").or(visit.line.split('=').nth(1));
            match unspent.extract_if(.., |it| Some(it.as_str()) == token).count() {
                0 => Some((403, "{}".into())),
                _ => ok(json!({ "id": "customer-7", "sum": 7 })),
            }
        });
        let giving = json!({ "json": { "name": "{skip}", "once": "{once}" } });
        let template = self.linked([giving, with(taking, json!({ "json": { "sum": "{sum}" } }))]);
        let mut host = self.logged_in(&template, Counts::default()).await;
        let me: Value = serde_json::from_str(&host.script("GET /me", &[], None)).unwrap();
        spend(&mut host, me["once"].as_str().unwrap());
        host
    }

    /// Applies at a bank whose page posts the template's own form.
    async fn apply_with_form(&self, body: &str) -> Host {
        self.site.serve(|_| ann());
        let headers = json!({ "Cookie": "id={{id}}", FORM.0: FORM.1 });
        let template =
            self.template(json!({ "method": "POST", "repeatable": true, "headers": headers, "body": body }));
        let mut host = self.logged_in(&template, Counts::default()).await;
        // A browser hands its extension a form's fields, and not their spelling.
        host.script("POST /me", &[FORM], Some(body.trim_end_matches('&')));
        host
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_code_that_may_be_a_token_needs_the_borrowers_tick() {
    let (scene, code) = (Scene::new(), "123e4567-e89b-12d3-a456-426614174000");
    scene.serve(json!({ "name": code }));
    let mut host = scene.apply(&scene.template(json!({}))).await;
    host.reach(Review).await.says("Check these codes").says(r#""needsCheck":true"#);
    assert!(!host.text().contains("had to be repeated"), "the proof shows what its preview did");
    host.share(&scene.stage).await;
    assert_eq!(scene.inspect()["fields"], json!({ "name": code }));
}

#[tokio::test(flavor = "multi_thread")]
async fn ordinary_cookies_beside_the_login_cost_no_proof_and_only_a_shown_one_needs_a_tick() {
    let scene = Scene::new();
    scene.serve(json!({ "name": "Alexandra", "theme": "dark", "lang": "en" }));
    let skeleton = json!({ "name": "{name}", "theme": "{skip}", "lang": "en" });
    let template = scene.template(json!({ "optional_cookies": ["lang", "theme", "who"], "json": skeleton }));
    for (who, needs_tick) in [("guest", false), ("Alexandra", true)] {
        let mut host = scene.logged_in(&template, Counts::default()).await;
        host.jar = format!("lang=en; {LOGIN}; theme=dark; who={who}");
        host.script("GET /me", &[], None);
        assert_eq!(host.reach(Review).await.text().contains("Check these codes"), needs_tick);
        host.share(&scene.stage).await;
        assert_eq!(scene.inspect()["fields"], json!({ "name": "Alexandra" }));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_answer_in_place_of_the_page_has_its_trouble_and_passes() {
    let scene = Scene::new();
    for (status, body, is_for_all, trouble) in [
        (503, "", false, BankUnavailable),
        (429, "", false, BankUnavailable),
        (404, "", false, Unreadable),
        (200, "{}", false, Unreadable),
        (401, "", true, LoginLapsed),
        (200, "<h1>Back soon</h1>", false, TurnedAway),
        (200, "<h1>Back soon</h1>", true, OtherPage),
    ] {
        let mut has_begun = false;
        scene.site.serve(move |visit| {
            has_begun |= visit.is_provers;
            if visit.is_provers || (has_begun && is_for_all) { Some((status, body.into())) } else { ann() }
        });
        let mut host = scene.fails(&scene.template(json!({})), trouble).await;
        assert_eq!(host.text().contains("Tell Ledgerlight"), trouble != LoginLapsed);
        scene.site.serve(|_| ann());
        host.press(if trouble == LoginLapsed { "Log in again" } else { "Try again" });
        if matches!(trouble, LoginLapsed | TurnedAway) {
            host.reach(LoggingIn).await.script("GET /me", &[], None);
        }
        assert_eq!(host.reach(Review).await.values(), ["Ann"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bank_that_accepts_the_login_only_from_the_device_is_named_at_the_second_try() {
    let scene = Scene::new();
    scene.site.serve(|visit| if visit.is_provers { Some((401, "{}".into())) } else { ann() });
    let mut host = scene.fails(&scene.template(json!({})), TurnedAway).await;
    host.press("Try again").reach(LoggingIn).await.script("GET /me", &[], None);
    host.reach(ScreenKind::Trouble(TiedToAddress)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_that_goes_on_isnt_called_too_little_money() {
    let scene = Scene::new();
    let list = json!({ "take": "all", "most": 4, "distinct": "tx", "end": { "flag": "/more" } });
    let skeleton = json!({ "rows": [{ "id": "{tx}", "amount": "{pay}" }], "more": false });
    let template = scene.template(json!({ "json": skeleton, "lists": { "/rows": list } }));
    let row = |id| json!({ "id": id, "amount": 4500 });
    for (more, trouble) in [(true, ListGoesOn), (false, Unmet)] {
        scene.serve(json!({ "rows": [row(1)], "more": more }));
        scene.fails(&template, trouble).await;
    }
    scene.serve(json!({ "rows": [row(1), row(2)], "more": false }));
    scene.apply(&template).await.reach(Review).await.says("Totals at least 9,000");
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_accounts_the_one_that_meets_the_condition_is_taken() {
    let scene = Scene::new();
    let account = |balance| json!({ "type": "CHECKING", "balance": balance });
    scene.serve(json!({ "accounts": [account(15), account(9000)] }));
    let skeleton = json!({ "accounts": [{ "type": "CHECKING", "balance": "{balance}" }] });
    let request = json!({ "json": skeleton, "lists": { "/accounts": { "take": "one" } } });
    let mut host = scene.apply(&scene.template(request)).await;
    host.reach(Review).await.says("Is at least 5,000");
    host.share(&scene.stage).await;
    assert_eq!(scene.inspect()["at_least"], json!({ "balance": "5000" }));
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_a_report_nor_the_traffic_depends_on_a_bound() {
    let scene = Scene::on(Stage::simulated(1, &[]));
    for ((key, trap), outcomes, is_offered) in [
        (("name", "{name}"), [Review, ScreenKind::Trouble(Unmet)], false),
        (("name", "{trap}"), [Unreadable, Unreadable].map(ScreenKind::Trouble), true),
        (("gone", "{name}"), [Unreadable, Unreadable].map(ScreenKind::Trouble), true),
    ] {
        for (balance, outcome) in [9000, 1000].into_iter().zip(outcomes) {
            scene.serve(json!({ "balance": balance, "name": "Ann" }));
            let mut host =
                scene.apply(&scene.template(json!({ "json": { "balance": "{balance}", key: trap } }))).await;
            assert_eq!(host.reach(outcome).await.text().contains("Tell Ledgerlight"), is_offered);
            assert_eq!(scene.site.provers_requests(), ["GET /me"]);
            // A relay would see these. Earlier ones can't depend on the page.
            assert_eq!(scene.site.later_connections.load(std::sync::atomic::Ordering::Relaxed), 0);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cached_page_that_no_lender_would_take_is_not_offered_for_sharing() {
    let scene = Scene::new();
    scene.site.serve(|_| ann());
    let template = scene.template(json!({}));
    for stale in ["Age: 900000\r\n", "X-Cache: HIT\r\n"] {
        *scene.site.headers.lock().unwrap() = stale;
        let text = scene.fails(&template, Unreadable).await.text();
        assert!(text.contains("cache") && !text.contains("Tell Ledgerlight"), "{text}");
    }
    *scene.site.headers.lock().unwrap() = "Age: 5\r\nX-Cache: HIT\r\n";
    scene.apply(&template).await.reach(Review).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_template_can_show_an_echoed_login() {
    let scene = Scene::new();
    scene.serve(json!({ "name": LOGIN[3..] }));
    scene.fails(&scene.template(json!({})), Unreadable).await.says("would show the value of the");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_one_time_token_that_the_banks_page_has_spent_is_fetched_anew() {
    let scene = Scene::new();
    let in_header =
        json!({ "url": scene.site.url("/sum"), "headers": { "Cookie": "id={{id}}", "X-Once": "{{once}}" } });
    let spend = |host: &mut Host, once: &str| host.script("GET /sum", &[("X-Once", once)], None);
    assert_eq!(scene.apply_with_spent_token(in_header, spend).await.reach(Review).await.values(), ["7"]);
    let in_query = json!({ "url": scene.site.url("/sum?once={{once}}") });
    let spend = |host: &mut Host, once: &str| host.script(&format!("GET /sum?once={once}"), &[], None);
    assert_eq!(scene.apply_with_spent_token(in_query, spend).await.reach(Review).await.values(), ["7"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_banks_own_form_is_known_as_the_templates() {
    let scene = Scene::new();
    let mut host = scene.apply_with_form("a=1").await;
    assert_eq!(host.approve("/me\\na=1").await.reach(Review).await.values(), ["Ann"]);
    assert_eq!(scene.site.provers_requests(), ["POST /me"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_banks_own_form_is_known_though_it_ends_in_an_ampersand() {
    let scene = Scene::new();
    let mut host = scene.apply_with_form("a=1&").await;
    host.press("I've logged in").approve("/me\\na=1&").await.reach(Review).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_response_cant_change_a_value_in_the_post_that_the_banks_page_made() {
    for deed in ["preview", "send"] {
        let scene = Scene::new();
        scene.serve(json!({ "id": "customer-7", "name": deed }));
        let giving = json!({ "json": { "name": "{deed}" } });
        let paying =
            json!({ "url": scene.site.url("/pay?do={{deed}}"), "method": "POST", "repeatable": true });
        let mut host = scene.logged_in(&scene.linked([giving, paying]), Counts::default()).await;
        host.script("POST /pay?do=preview", &[], None);
        host.approve("/pay?do=preview").await;
        if deed == "preview" {
            host.reach(Review).await;
        } else {
            host.reach(ScreenKind::Trouble(Unreadable)).await.says("isn't what {{deed}} is elsewhere");
        }
        let mut posts = scene.site.provers_requests();
        posts.retain(|line| line.starts_with("POST"));
        // Either request may go first, and no POST leaves once a page has been refused.
        assert!(
            posts == ["POST /pay?do=preview"] || (deed == "send" && posts.is_empty()),
            "{deed}: {posts:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_the_bank_hands_out_with_the_name_is_tied_to_it() {
    let (scene, bearer) = (Scene::new(), "Bearer h4Tn8Qw2Ez6Ry0Ui3Op7As5D");
    scene.site.serve(move |visit| match (&*visit.line, visit.header("authorization")) {
        ("GET /me", _) => ok(json!({ "id": "customer-7", "name": "Ann", "token": bearer[7..] })),
        (_, sent) if sent == Some(bearer) => ok(json!({ "id": "customer-7", "balance": 9000 })),
        _ => Some((401, "{}".into())),
    });
    let giving = json!({ "json": { "name": "{name}", "token": "{token}" } });
    let balance = json!({
        "url": scene.site.url("/balance"),
        "headers": { "Cookie": "id={{id}}", "Authorization": "Bearer {{token}}" },
        "json": { "balance": "{balance}" }
    });
    let mut host = scene.apply(&scene.linked([giving, balance])).await;
    host.script("GET /balance", &[("Authorization", bearer)], None);
    assert_eq!(host.reach(Review).await.values(), ["Ann", "Is at least 5,000"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_login_loses_at_most_three_sessions_across_asks_though_a_cookie_beside_it_changes() {
    let scene = Scene::on(Stage::simulated(1, &[]));
    scene.site.serve(|visit| if visit.is_provers { None } else { ann() });
    let template = scene.template(json!({ "url": scene.site.url("/me?s={{s}}") }));
    let mut counts = Counts::default();
    let mut ask = async |roll: u32, login: &str| {
        let mut host = scene.logged_in(&template, counts.clone()).await;
        host.jar = format!("{LOGIN}{roll}");
        host.script(&format!("GET /me?s={login}b7Gy1Hu5Ji9Ko3Lp6Mz2Nx"), &[], None);
        let outcome = host.settle(Review).await;
        counts = host.counts;
        outcome
    };
    for (roll, trouble) in (0..).zip([BankSilent, BankSilent, LoginSpent, LoginSpent]) {
        assert_eq!(ask(roll, "old").await, ScreenKind::Trouble(trouble), "{roll}");
    }
    assert_eq!(scene.site.provers_requests().len(), 3);
    scene.site.serve(|_| ann());
    assert_eq!(ask(4, "new").await, Review);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shape_is_asked_recognised_reviewed_and_reported() {
    let scene = Scene::new();
    let request = json!({
        "url": scene.site.url("/me"), "headers": { "Cookie": "id={{id}}" }, "content_type": "application/json",
        "json": { "name": "{holder}", "currency": "USD", "balance": "{funds}" }
    });
    let fields = json!({
        "holder": { "type": "name", "show": true },
        "funds": { "type": "amount", "like": "1234.56", "at_least": "5000", "label": "Balance" }
    });
    let template =
        json!({ "version": 4, "login": scene.site.url("/"), "requests": [request], "fields": fields });
    // The bank's own page never asks for `/me`, so the flow must, to tell a login from a form.
    let apply = async |page: &'static str| {
        scene.site.serve(move |_| Some((200, page.into())));
        let mut host = scene.logged_in(&template, Counts::default()).await;
        host.script("GET /", &[], None);
        host
    };

    let mut host = apply(r#"{"name":"Ann Archer","currency":"USD","balance":9000.25,"offer":1}"#).await;
    for words in ["As your bank shows it", "Only that it is at least 5,000.00", "USD"] {
        assert!(host.consent.contains(words), "{}", host.consent);
    }
    assert_eq!(host.reach(Review).await.values(), ["Ann Archer", "Is at least 5,000.00"]);
    host.says("isn't quite as").share(&scene.stage).await;
    assert_eq!(scene.inspect()["ignored"][0]["name"], "offer:{value}");

    let mut host = apply(r#"{"name":"Bob Barnes","currency":"USD","balance":10.25}"#).await;
    host.reach(ScreenKind::Trouble(Unmet)).await.says("“Balance” is at least 5,000.00.");
    assert!(!host.text().contains("Tell Ledgerlight"));

    let mut host = apply(r#"{"currency":"USD","balance":9000.25}"#).await;
    host.press("I've logged in").reach(ScreenKind::Trouble(Unreadable)).await.says("no text of your page");
    let mismatch = json!({ "place": "/requests/0/json/name", "kind": "missing" });
    assert_eq!(json!(host.press("Tell Ledgerlight").end().await)["report"]["mismatch"], mismatch);
}
