//! A template's requests as browsers send them, at a bank that insists on each detail.

use std::{collections::HashSet, sync::atomic::Ordering::Relaxed};

use blindnotary_client::{Error, Proved};
use blindnotary_proof::{Template, TemplateCapture, Values};
use futures::future::ok;
use serde_json::{Value, json};

use crate::{
    flow::site::{Site, Visit},
    puppet::{Puppet, World},
    rig::{Ran, Stage},
};

pub const LOGIN: &str = "9f86d081884c7d659a2feaa0c55ad015";
const JSON: &str = "Content-Type: application/json";

pub struct Scene {
    pub stage: Stage,
    pub site: Site,
    /// Whether the borrower approves each of the template's GETs.
    pub approves_gets: bool,
}

pub fn with(mut base: Value, changes: Value) -> Value {
    base.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    base
}

pub fn page() -> Value {
    json!({"id": "48210937", "name": "Ann Lee"})
}

impl Scene {
    pub fn new() -> Self {
        let stage = Stage::new(1, &[]);
        Self { site: Site::start(&stage), stage, approves_gets: true }
    }

    fn serve_if(&self, accepts: impl Fn(&Visit) -> bool + Send + 'static) {
        self.site.serve(move |visit| {
            Some(if accepts(visit) { (200, page().to_string()) } else { (401, "{}".into()) })
        });
    }

    pub fn request(&self, target: &str, changes: Value) -> Value {
        let usual = json!({"url": self.site.url(target), "headers": {"Cookie": "S={{login}}"}, "no_uploads": true,
            "allow_moved_funds": true, "no_skipped_debts": true, "no_missing_rows": true,
            "content_type": "application/json", "json": {"id": "{owner}", "name": "{holder}"}});
        with(usual, changes)
    }

    pub fn write(&self, requests: Value, fields: Value, top: Value) {
        let usual =
            json!({"owner": {"type": "id", "pattern": "[0-9]{8}"}, "holder": {"type": "name", "show": true}});
        let template =
            json!({"version": 4, "link": "owner", "requests": requests, "fields": with(usual, fields)});
        self.stage.write("template.json", &with(template, top).to_string());
    }

    fn write_one(&self, target: &str, changes: Value) {
        self.write(json!([self.request(target, changes)]), json!({}), json!({}));
    }

    pub fn run(&self, command: &[&str], flags: &[&str]) -> Ran {
        let resolve = format!("*:{}:127.0.0.1", self.site.port);
        self.stage.run(&[command, &["--cacert", "ca.pem", "--resolve", &resolve], flags].concat())
    }

    /// Proves with a pasted request for `url`, and verifies any proof.
    fn prove_at(&self, url: &str, flags: &[&str]) -> Ran {
        let own = [
            "prove",
            url,
            "--template",
            "template.json",
            "--bind",
            "loan 7",
            "-o",
            "page.proof",
            "--will-review",
        ];
        let gets = if self.approves_gets { self.stage.approving_gets("template.json") } else { Vec::new() };
        let gets = Vec::from_iter(gets.iter().map(String::as_str));
        let ran = self.run(&own, &[&gets[..], &["-b", &format!("S={LOGIN}")], flags].concat());
        if ran.code == 0 {
            assert_eq!(self.stage.verify_template(&[]).ok()["fields"]["holder"], "Ann Lee");
            assert!(!self.stage.proof_holds(LOGIN));
        }
        ran
    }

    pub fn prove(&self, target: &str, flags: &[&str]) -> Ran {
        self.prove_at(&self.site.url(target), flags)
    }

    /// A proof by the library, on a [puppet](Stage::puppet).
    pub fn prove_by_puppet(
        &self,
        step: &'static str,
        cue: fn(&mut World),
    ) -> (impl Future<Output = Result<Proved<TemplateCapture>, Error>>, Puppet) {
        let Self { stage, site, .. } = self;
        let text = std::fs::read_to_string(stage.cluster.path("template.json")).unwrap();
        let template = Template::parse(&text).unwrap();
        let native = stage.platform().resolve("*", site.port, vec![[127, 0, 0, 1].into()]);
        let (client, puppet) = stage.puppet_on(native, stage.config.notaries.clone(), step, cue);
        let (mut values, options) = (Values::default(), crate::template::options_for(&template));
        values.set("login", LOGIN);
        (async move { client.prove_template(&template, ok(values.into()), &options).await }, puppet)
    }

    /// The request that `template new` makes of a pasted one.
    fn drafted(&self, target: &str, flags: &[&str]) -> Value {
        _ = std::fs::remove_file(self.stage.cluster.path("new.json"));
        self.run(&["template", "new", &self.site.url(target), "-o", "new.json"], flags).ok();
        let text = std::fs::read(self.stage.cluster.path("new.json")).unwrap();
        serde_json::from_slice::<Value>(&text).unwrap()["requests"][0].take()
    }
}

#[test]
fn a_cookie_may_have_accents_and_with_its_authors_word_spaces_commas_and_json() {
    let scene = Scene::new();
    let request = json!([scene.request("/me", json!({"headers": {"Cookie": "CTX={{ctx}}; S={{login}}"}}))]);
    let wide = json!({"holes": {"ctx": {"alphabet": "A-Za-z0-9 ,=&{}:\"…"}}});
    for (value, is_usual) in
        [("Zoé", true), ("user=Zoé Ek&branch=042,7731", false), (r#"{"branch":"042"}"#, false)]
    {
        let cookie = format!("CTX={value}");
        let header = format!("{cookie}; S={LOGIN}");
        scene.serve_if(move |visit| visit.header("cookie") == Some(&header));
        scene.write(request.clone(), json!({}), json!({}));
        if !is_usual {
            scene.prove("/me", &["-b", &cookie]).refused(2, "holes.ctx.alphabet");
            scene.write(request.clone(), json!({}), wide.clone());
        }
        scene.prove("/me", &["-b", &cookie]).ok();
    }
}

#[test]
fn a_bot_checks_cookie_and_the_borrowers_user_agent_go_with_linked_requests() {
    let scene = Scene::new();
    let (agent, check) =
        ("Mozilla/5.0 (X11; Linux) AppleWebKit/537.36 (KHTML, like Gecko)", "_abck=A7~0~YAAQ/x+9w==~-1~-1");
    scene.serve_if(move |it| {
        it.header("user-agent") == Some(agent) && it.header("cookie").unwrap().ends_with(check)
    });
    let prove = |entry: Value| {
        let changes = json!({"headers": {"Cookie": "S={{login}}", "User-Agent": "{{agent}}"}, "optional_cookies": [entry]});
        scene.write(
            json!(["/me", "/more"].map(|it| scene.request(it, changes.clone()))),
            json!({}),
            json!({}),
        );
        scene.prove("/me", &["-b", check, "-A", agent])
    };
    prove(json!("_ab*")).refused(1, r#"["_abck"] were left out"#);
    prove(json!({"name": "_ab*", "alphabet": "A-Za-z0-9~/+=-"})).ok();
    prove(json!({"name": "_ab*", "alphabet": "A-Za-z0-8~/+=-"})).refused(1, "which letters or digits");
    prove(json!({"name": "_ab*", "alphabet": "A-Za-z0-9~/+=;-"})).refused(1, "could leave its cookie");

    scene.serve_if(|_| true);
    let ran = prove(json!("_ab*"));
    assert!(ran.code == 0 && ran.stderr.contains("Leaving out the cookie"), "{}", ran.stderr);
}

#[test]
fn a_login_may_stand_after_a_semicolon_in_the_path() {
    let scene = Scene::new();
    let target = format!("/overview;jsessionid={LOGIN}.node1");
    let line = format!("GET {target}");
    scene.serve_if(move |visit| visit.line == line);
    let drafted = scene.drafted(&target, &["--hole", "jsessionid", "--constant", "path"]);
    assert_eq!(drafted["url"], scene.site.url("/overview;jsessionid={{jsessionid}}"));
    scene.write_one("", json!({"url": drafted["url"], "headers": {}}));
    scene.prove(&target, &[]).ok();
    for leaving in ["a;mode=demo", "a/../b", "a%2f", "a?b"] {
        scene.prove(&target, &["--var", &format!("jsessionid={leaving}")]).refused(2, "alphabet");
    }
}

#[test]
fn a_login_may_stand_in_json_inside_a_string() {
    let scene = Scene::new();
    let body = |session: &str| {
        json!({"request": json!({"header": {"sessionId": session}, "index": 1}).to_string()}).to_string()
    };
    scene.serve_if(move |visit| visit.body == body(LOGIN));
    let pasted = ["-H", JSON, "--data-raw", &body(LOGIN)];
    let drafted = scene.drafted(
        "/broker",
        &[&pasted[..], &["--hole", "sessionId", "--constant", "path,index", "--omit", "headers"]].concat(),
    );
    assert_eq!(drafted["body"], body("{{sessionId}}"));
    let post = |body: String| json!({"method": "POST", "headers": {"Content-Type": "application/json"}, "body": body});
    scene.write_one("/broker", post(body("{{sessionId}}")));
    scene.prove("/broker", &[&pasted[..], &["--allow", "POST harbor.test/broker"]].concat()).ok();
    for (own, words) in [
        (body("x{{id}}"), "whole JSON string"),
        (body("{{id}}").replace("sessionId", "query"), "choose what is asked"),
        (body("x").replace("sessionId", "{{id}}"), "no key"),
    ] {
        scene.write_one("/broker", post(own));
        scene.prove("/broker", &pasted).refused(1, words);
    }
}

#[test]
fn a_bank_that_allows_one_call_a_minute_is_asked_no_further() {
    let scene = Scene::new();
    let serve_each_once = || {
        let mut called = HashSet::new();
        scene.site.serve(move |visit| {
            let page = if visit.line == "GET /me" { page() } else { json!({"owner": "48210937"}) };
            Some(if called.insert(visit.line.clone()) { (200, page.to_string()) } else { (429, "{}".into()) })
        });
    };
    serve_each_once();
    scene.write_one("/me", json!({}));
    let pasted = [&scene.site.url("/me"), "-b", &format!("S={LOGIN}")];
    let trial = scene.run(&["template", "try", "template.json"], &pasted);
    let alone = scene.run(&["prove", "--fail", "--reveal", "body", "-o", "page.proof"], &pasted);
    for ran in [trial, alone, scene.prove("/me", &[])] {
        assert_eq!(ran.refused(1, "429")["retry_after_ms"], 60_000);
    }
    assert_eq!(scene.site.provers_requests().len(), 4);

    let second = scene.request("/c/{{owner}}", json!({"json": {"owner": "{owner}"}, "refuses_others": true}));
    let prove = |repeatable: bool| {
        serve_each_once();
        scene.write(
            json!([scene.request("/me", json!({"repeatable": repeatable})), second]),
            json!({}),
            json!({}),
        );
        scene.prove("/me", &[])
    };
    prove(true).refused(1, "\"repeatable\": false");
    prove(false).ok();
}

#[test]
fn a_post_with_keys_of_its_own_needs_the_pasted_one_and_approval() {
    let scene = Scene::new();
    let own = r#"{"op":"list","filter":{"days":90},"csrf":"{{csrf}}"}"#;
    scene.serve_if(|visit| visit.body == own.replace("{{csrf}}", LOGIN));
    let headers = json!({"Cookie": "S={{login}}", "Content-Type": "application/json"});
    scene.write_one(
        "/rpc",
        json!({"method": "POST", "headers": headers, "body": own, "own_keys": ["filter.days"]}),
    );
    let prove = |target: &str, op: &str, allow: &str| {
        let body = own.replace("90", "30").replace("list", op).replace("{{csrf}}", LOGIN);
        scene.prove(
            target,
            &["-H", JSON, "--data-raw", &body, "--allow", allow, "--var", &format!("csrf={LOGIN}")],
        )
    };
    prove("/rpc", "list", "reads").refused(1, "--allow bodies");
    prove("/rpc", "count", "bodies").refused(1, "haven't made that request");
    prove("/other", "list", "bodies").refused(1, "haven't made that request");
    assert!(scene.site.provers_requests().is_empty());
    prove("/rpc", "list", "bodies").refused(1, "--allow 'POST harbor.test/rpc'");
    prove("/rpc", "list", "POST harbor.test/rpc").ok();
}

#[test]
fn a_repeatable_post_loses_its_request_id_and_is_repeated_only_if_allowed() {
    let scene = Scene::new();
    scene.serve_if(|visit| visit.header("cookie").is_some());
    let headers = json!({"Cookie": "S={{login}}", "Content-Type": "application/json"});
    scene.write_one("/rpc", json!({"method": "POST", "repeatable": true, "headers": headers, "body": "{}"}));
    let posted = ["-H", JSON, "-H", "X-Request-Id: 41", "--data-raw", "{}"];
    let trial = ["template", "try", "template.json", &scene.site.url("/rpc"), "-b", &format!("S={LOGIN}")];
    scene.prove("/rpc", &posted).refused(1, "without its x-request-id header");
    scene.run(&trial, &["-H", JSON, "--data-raw", "{}"]).ok();
    assert_eq!(scene.site.provers_requests().len(), 1);
    scene.run(&trial, &[&posted[..], &["--allow", "repeats"]].concat()).ok();
    assert!(scene.site.provers_requests().len() > 2);
    scene.prove("/rpc", &[&posted[..], &["--allow", "repeats"]].concat()).ok();
}

#[test]
fn a_lookup_does_not_wait_forever_for_the_date_of_a_notary_that_is_down() {
    let scene = Scene::new();
    scene.serve_if(|_| true);
    let second = scene.request("/c/{{owner}}", json!({"json": {"owner": "{owner}"}, "refuses_others": true}));
    scene.write(
        json!([scene.request("/me", json!({})), second]),
        json!({}),
        json!({"expires": "9999-12-31"}),
    );
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let ran = scene.prove("/me", &["--notary", &closed.local_addr().unwrap().to_string()]);
    assert_ne!(ran.code, 0);
    ran.refused(ran.code, "can't reach the notary");
    assert!(scene.site.provers_requests().iter().all(|line| line != "GET /me"));
}

#[test]
fn a_page_with_a_sent_value_for_a_key_is_kept_for_a_borrower_who_calls_that_no_secret() {
    let scene = Scene::new();
    scene.site.serve(|_| Some((200, with(page(), json!({LOGIN: 1})).to_string())));
    scene.write_one("/me", json!({}));
    scene.prove("/me", &["--keep", "page.capture"]).refused(1, "--show-credential login");
    let disclose = ["disclose", "page.capture", "-o", "page.proof", "--will-review"];
    scene.stage.run(&disclose).refused(1, "--show-credential login");
    scene.stage.run(&[&disclose[..], &["--show-credential", "login"]].concat()).ok();
}

#[test]
fn a_lender_names_the_employers_host_and_the_login_goes_to_no_other() {
    let scene = Scene::new();
    scene.serve_if(|visit| visit.header("host").unwrap().starts_with("api."));
    let at = |label: &str| scene.site.url("/me").replace("://", &format!("://{label}."));
    let write = |employer: &str| {
        let top = json!({"inputs": {"employer": {"type": "subdomain"}}, "values": {"employer": employer}});
        scene.write(json!([scene.request("", json!({"url": at("{{employer}}")}))]), json!({}), top);
    };
    write("www");
    scene.prove_at(&at("api"), &[]).refused(2, "no request to the URL's host");
    let typed = [
        "--var",
        &format!("login={LOGIN}"),
        "--allow",
        "reads",
        "--allow",
        "api.harbor.test",
        "--allow",
        "harbor.test",
    ];
    scene
        .run(&["prove", "--template", "template.json", "--bind", "loan 7", "-o", "page.proof"], &typed)
        .refused(1, "belongs there");
    for leaving in ["a.b", "a/", "a:1", "a@", "", "-a"] {
        write(leaving);
        scene.prove_at(&at("api"), &[]).refused(1, "values.employer");
    }
    assert!(scene.site.provers_requests().is_empty());

    write("api");
    scene.prove_at(&at("api"), &[]).ok();
    write("www");
    assert_eq!(scene.stage.verify_template(&[]).json(1)["valid"], false);
}

#[test]
fn nobody_signs_or_runs_a_template_whose_lender_chooses_the_site_or_whose_alphabet_is_a_guess() {
    let scene = Scene::new();
    let check = || scene.stage.run(&["template", "check", "template.json"]);
    let write = |[url, login]: [&str; 2], mut top: Value| {
        top["inputs"] = json!({"x": {"type": "subdomain"}});
        (top["values"], top["login"]) = (json!({"x": "api"}), format!("https://{login}/").into());
        scene.write(json!([scene.request("", json!({"url": url}))]), json!({}), top);
    };
    let own = scene.site.url("/me").replace("://", "://{{x}}.");
    for suffix in ["co.uk", "CO.UK.", "github.io", "anything.ck"] {
        write([&format!("https://my-{{{{x}}}}.{suffix}/me"), "harbor.test"], json!({}));
        check().refused(1, "lets the lender choose the site");
        write([&format!("https://{{{{x}}}}.payroll.{suffix}/me"), "harbor.test"], json!({}));
        check().ok();
    }
    for (login, top, words) in [
        ("{{x}}.co.uk", json!({}), "lets the lender choose the site"),
        (
            "harbor.test",
            json!({"login_posts": ["https://{{x}}.co.uk/in"]}),
            "lets the lender choose the site",
        ),
        ("harbor.test", json!({"holes": {"login": {"alphabet": "A-Za-y0-9_-"}}}), "which letters or digits"),
    ] {
        write([&own, login], top);
        check().refused(1, words);
        scene.prove_at(&own.replace("{{x}}", "api"), &[]).refused(1, words);
    }
    assert!(scene.site.provers_requests().is_empty());
    write([&own, "{{x}}.harbor.test"], json!({"holes": {"login": {"alphabet": "a-f0-9-"}}}));
    check().ok();
}

#[test]
fn the_pages_that_are_fetched_dont_depend_on_the_tests() {
    let scene = Scene::new();
    let request = |target: &str, changes: Value| {
        let skeleton = json!({"id": "{owner}", "name": "{holder}", "funds": "{funds}", "rows": [{"id": "{tx}", "pay": "{pay}"}],
            "next": if changes["pages"].is_object() { "{next}" } else { "{skip}" }});
        let lists = json!({"/rows": {"take": "some", "most": 4, "distinct": "tx"}});
        json!([scene.request(target, with(json!({"json": skeleton, "lists": lists}), changes))])
    };
    let numbered = request("/tx?p={{page}}", json!({"pages": 5}));
    let by_cursor = request(
        "/tx",
        json!({"method": "POST", "repeatable": true, "body": "p=1", "own_keys": ["p"],
        "headers": {"Cookie": "S={{login}}", "Content-Type": "application/x-www-form-urlencoded"},
        "pages": {"most": 5, "cursor": "next", "body": "p={{next}}"}}),
    );
    for (request, asked) in [(numbered, 5), (by_cursor, 3)] {
        for (funds, pay, code) in [("1", "1", 0), ("1", "300", 0), ("1", "301", 1), ("51", "1", 1)] {
            let (sender, numbers) = std::sync::mpsc::channel();
            scene.site.serve(move |visit| {
                let number: u32 = (visit.line.clone() + &visit.body).rsplit('=').next()?.parse().ok()?;
                sender.send(number).ok()?;
                let next = (number < 3).then(|| (number + 1).to_string());
                let list = json!({"funds": 50.25, "next": next, "rows": [{"id": format!("t{number}"), "pay": 100.25}]});
                Some((200, if number <= 3 { with(page(), list) } else { json!({"error": "no more"}) }.to_string()))
            });
            let fields = json!({"tx": {"type": "id"}, "funds": {"type": "amount", "like": "1234.56", "at_least": funds},
                "pay": {"type": "amount", "like": "1234.56", "sum_at_least": pay}});
            let holes = if asked == 3 { json!({"holes": {"next": {"alphabet": "0-9"}}}) } else { json!({}) };
            scene.write(request.clone(), fields, holes);
            scene
                .prove(
                    "/tx",
                    &["-d", "p=1", "--allow", "bodies", "--allow", "repeats", "--secrets", "random"],
                )
                .json(code);
            assert_eq!(HashSet::<u32>::from_iter(numbers.try_iter()), (1..=asked).collect(), "{funds} {pay}");
        }
    }
}

/// Proves a total of `least` from a list of 100 a page. `status_of` gives each page's, and 0 for one without rows.
fn prove_total(scene: &Scene, least: &str, mut status_of: impl FnMut(u32) -> u16 + Send + 'static) -> Ran {
    scene.site.serve(move |visit| {
        let number: u32 = visit.line.rsplit('=').next()?.parse().ok()?;
        let list = |rows| with(page(), json!({ "rows": rows })).to_string();
        Some(match status_of(number) {
            0 => (200, list(json!([]))),
            200 => (200, list(json!([{"id": format!("t{number}"), "pay": 100.25}]))),
            status => (status, "{}".into()),
        })
    });
    let skeleton = json!({"id": "{owner}", "name": "{holder}", "rows": [{"id": "{tx}", "pay": "{pay}"}]});
    let lists = json!({"/rows": {"take": "some", "most": 4, "distinct": "tx"}});
    let request = scene.request("/tx?p={{page}}", json!({"json": skeleton, "lists": lists, "pages": 6}));
    let fields =
        json!({"tx": {"type": "id"}, "pay": {"type": "amount", "like": "1234.56", "sum_at_least": least}});
    scene.write(json!([request]), fields, json!({}));
    scene.prove("/tx", &["--secrets", "random"])
}

#[test]
fn a_rate_limit_on_pages_beyond_a_lists_end_costs_no_proof() {
    let scene = Scene::new();
    prove_total(&scene, "100", |page| [200, 0, 0, 503, 503, 503][page as usize - 1]).ok();
    prove_total(&scene, "400", |page| if page < 4 { 200 } else { 503 }).refused(1, "status 503");
    *scene.site.headers.lock().unwrap() = "Retry-After: 1\r\n";
    prove_total(&scene, "100", |page| [200, 0, 0, 503, 503, 503][page as usize - 1]).ok();
}

/// The statuses of a list of so many `pages`, at a bank that is busy at every fourth request.
fn rate_limited(pages: u32) -> impl FnMut(u32) -> u16 {
    let mut requests = 0;
    move |page| {
        requests += 1;
        match requests % 4 {
            0 => 503,
            _ if page <= pages => 200,
            _ => 0,
        }
    }
}

#[test]
fn the_look_ahead_waits_out_a_rate_limit() {
    prove_total(&Scene::new(), "100", rate_limited(1)).ok();
}

#[test]
#[should_panic(expected = "status 503")]
fn known_issue_a_list_that_is_longer_than_a_rate_limits_burst_is_proved() {
    let ran = prove_total(&Scene::new(), "100", rate_limited(6));
    assert_eq!(ran.code, 0, "{}", ran.stdout);
}

#[test]
fn a_bank_that_was_slow_to_rehearse_is_asked_for_no_page_beyond_an_empty_one() {
    let scene = Scene::new();
    scene.site.stalls_once.store(true, Relaxed);
    prove_total(&scene, "100", |page| if page == 1 { 200 } else { 0 }).ok();
    assert!(!scene.site.provers_requests().contains(&"GET /tx?p=3".to_owned()));
}

#[test]
fn a_login_that_expires_at_a_later_page_is_not_called_too_little() {
    let scene = Scene::new();
    let expiring = |page| if page == 1 { 200 } else { 401 };
    let ran = prove_total(&scene, "200", expiring);
    assert!(ran.stdout.contains("status 401") && ran.stdout.contains("log_in_again"), "{}", ran.stdout);
    prove_total(&scene, "100", expiring).ok();
    assert!(
        prove_total(&scene, "200", |page| if page == 1 { 200 } else { 404 }).stdout.contains("fix_input")
    );
}

/// The sessions of a proof of four pages by a cursor, which changes by `step` with each request.
fn sessions_of_four_pages(scene: &Scene, is_stable: bool, step: u32, shows_rows: bool) -> usize {
    let skeleton = json!({"id": "{owner}", "name": "{holder}", "next": "{next}", "rows": [{"id": "{tx}", "pay": "{pay}"}]});
    let pages =
        json!({"most": 6, "cursor": "next", "stable": is_stable, "url": scene.site.url("/tx?c={{next}}")});
    let lists = json!({"/rows": {"take": "all", "most": 4, "distinct": "tx", "end": {"cursor": true}}});
    let fields = json!({"tx": {"type": "id"},
        "pay": {"type": "amount", "like": "1234.56", "sum_at_least": "401", "show": shows_rows}});
    scene.write(
        json!([scene.request("/tx?c=0-1", json!({"json": skeleton, "pages": pages, "lists": lists}))]),
        fields,
        json!({}),
    );
    let mut salt = 0;
    scene.site.serve(move |visit| {
        salt += step;
        let number: u32 = visit.line.rsplit('-').next()?.parse().ok()?;
        let next = (number < 4).then(|| format!("{salt}-{}", number + 1));
        let list = json!({"next": next, "rows": [{"id": format!("t{number}"), "pay": 100.25}]});
        Some((200, with(page(), list).to_string()))
    });
    scene.prove("/tx", &[]).ok()["sessions"].as_array().unwrap().len()
}

#[test]
fn a_cursor_that_isnt_as_stable_as_declared_costs_only_a_session() {
    let scene = Scene::new();
    assert_eq!([0, 1].map(|step| sessions_of_four_pages(&scene, true, step, false)), [2, 4]);
}

#[test]
#[should_panic(expected = "each page took a session")]
fn known_issue_pages_by_a_cursor_that_isnt_stable_take_a_session_each() {
    testbed::clock::simulate();
    assert!(sessions_of_four_pages(&Scene::new(), false, 1, false) < 4, "each page took a session");
}

#[test]
#[should_panic(expected = "each page took a session")]
fn known_issue_pages_with_shown_rows_take_a_session_each() {
    testbed::clock::simulate();
    assert!(sessions_of_four_pages(&Scene::new(), true, 0, true) < 4, "each page took a session");
}

#[test]
fn a_redirect_is_answered_with_advice_that_a_template_can_follow() {
    let scene = Scene::new();
    scene.site.serve(|visit| Some((if visit.line == "GET /old" { 302 } else { 200 }, page().to_string())));
    scene.write_one("/old", json!({}));
    scene.prove("/old", &[]).refused(1, "ask for the address that it redirects to");
    scene.write_one("/new", json!({}));
    scene.prove("/new", &[]).ok();
}

#[test]
fn an_empty_page_ends_a_list_whose_link_is_only_in_rows_of_markup() {
    testbed::clock::simulate();
    let scene = Scene::new();
    let rows =
        "{rows pay}<tr><td>{owner}</td><td>{tx}</td><td>{pay}</td></tr>{or}<tr><td>No items</td></tr>{end}";
    let mut list = scene.request(
        "/tx?p={{page}}",
        json!({"pages": 3, "content_type": "text/html",
        "outline": ["<html><table>", rows, "</table></html>"],
        "lists": {"pay": {"take": "some", "most": 3, "distinct": "tx"}}}),
    );
    list.as_object_mut().unwrap().remove("json");
    let fields =
        json!({"tx": {"type": "id"}, "pay": {"type": "amount", "like": "1234", "sum_at_least": "401"}});
    scene.write(json!([scene.request("/me", json!({})), list]), fields, json!({}));
    scene.site.serve(|visit| {
        let rows = match visit.line.as_str() {
            "GET /me" => return Some((200, page().to_string())),
            "GET /tx?p=1" => "<tr><td>48210937</td><td>1</td><td>100</td></tr>",
            _ => "<tr><td>No items</td></tr>",
        };
        Some((200, format!("<html><table>{rows}</table></html>")))
    });
    let error = scene.prove("/me", &[]).refused(1, "at least 401");
    assert!(!error.to_string().contains("may go on"), "an empty page ends the list");
}
