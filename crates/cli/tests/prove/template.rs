//! `prove --template`, `template`, and the library behind them.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use blindnotary_client::{Advice, Budget, Choices, Login, Secrets, Template, TemplateOptions, Values};
use futures::{FutureExt, channel::oneshot};
use serde_json::{Value, json};

use crate::{
    cheater::refuse,
    rig::{Ran, Stage},
    tap::Fate,
};

pub const BIND: [&str; 4] = ["--template", "template.json", "--bind", "loan 7"];

impl Stage {
    /// A stage on which each request of a template needs a session of its own.
    pub fn without_pipelining(notaries: usize) -> Self {
        let mut stage = Self::new(notaries, &[]);
        stage.change_bank("--key p256 --pipelined close");
        stage
    }

    /// A name and a balance, linked by the customer's id. With `top` among its keys.
    pub fn write_template(&self, top: Value) -> Template {
        let text = include_str!("template.json");
        let text = text.replace("api.harbor.test", &format!("api.harbor.test:{}", self.bank.addr().port()));
        let mut json: Value = serde_json::from_str(&text).unwrap();
        json.as_object_mut().unwrap().extend(top.as_object().unwrap().clone());
        self.write("template.json", &json.to_string());
        Template::parse(&json.to_string()).unwrap()
    }

    /// For a borrower who has named the bank, lets the template read there, and will review the proof.
    pub fn prove_template(&self, flags: &[&str]) -> Ran {
        let review = ["--will-review"].into_iter().filter(|flag| !flags.contains(flag));
        self.prove_template_unagreed(&Vec::from_iter(review.chain(flags.iter().copied())))
    }

    /// For a borrower who has consented to nothing that the proof shows.
    pub fn prove_template_unagreed(&self, flags: &[&str]) -> Ran {
        self.prove_template_reading(&[&["--allow", harbor::HOST], flags].concat())
    }

    /// For a borrower who has approved each GET.
    pub fn prove_template_reading(&self, flags: &[&str]) -> Ran {
        let gets = self.approving_gets("template.json");
        self.prove_template_with_only(&Vec::from_iter(
            gets.iter().map(String::as_str).chain(flags.iter().copied()),
        ))
    }

    /// The flags that approve each GET of the template in this `file`.
    pub fn approving_gets(&self, file: &str) -> Vec<String> {
        let text = std::fs::read_to_string(self.cluster.path(file)).unwrap_or_default();
        Template::parse(&text).iter().flat_map(gets_of).map(|name| format!("--allow={name}")).collect()
    }

    pub fn prove_template_with_only(&self, flags: &[&str]) -> Ran {
        let resolve = format!("*:{}:127.0.0.1", self.bank.addr().port());
        let own = ["prove", "-o", "page.proof", "--cacert", "ca.pem", "--resolve", &resolve];
        self.run(&[&own[..], &BIND, flags].concat())
    }

    pub fn verify_template(&self, flags: &[&str]) -> Ran {
        self.run(
            &[&["verify", "page.proof", "--trust", "trust.json", "--cacert", "ca.pem"][..], &BIND, flags]
                .concat(),
        )
    }

    pub fn token_flag(&self) -> String {
        format!("token={}", self.login.token)
    }

    pub fn values(&self) -> Values {
        let mut values = Values::default();
        values.set("token", &self.login.token);
        values.set("customer", &self.login.customer);
        values
    }
}

/// A template of one `request`, which shows the name on its page unless it has a skeleton of its own.
pub fn showing_name(mut request: Value) -> Value {
    let free = ["id", "email", "visit", "branch", "accounts", "transactions"].map(|key| (key, "{skip}"));
    if request["json"].is_null() {
        request["json"] = free.into_iter().chain([("name", "{name}")]).collect();
    }
    (request["content_type"], request["no_uploads"]) = ("application/json".into(), true.into());
    json!({"version": 4, "requests": [request], "fields": {"name": {"type": "name", "show": true}}})
}

/// Those of a borrower who has named the bank, and approved the usual template's requests.
pub fn options() -> TemplateOptions {
    let choices = Choices {
        allow: [
            harbor::HOST,
            "GET api.harbor.test/v2/me",
            "GET api.harbor.test/v2/customers/{{customer}}/accounts",
        ]
        .map(Into::into)
        .into(),
        will_review: true,
        ..Choices::default()
    };
    // The customer's number, which the tests type, is no secret.
    TemplateOptions { bind: "loan 7".into(), choices, secrets: Some(Secrets::Random), ..Default::default() }
}

/// [`options`] for a `template` whose queries tell the test bank how to behave, so that each GET needs its name.
pub fn options_for(template: &Template) -> TemplateOptions {
    let mut options = options();
    options.choices.allow.extend(gets_of(template));
    options
}

fn gets_of(template: &Template) -> Vec<String> {
    blindnotary_client::request_names(template).into_iter().filter(|name| name.starts_with("GET ")).collect()
}

#[test]
fn nothing_is_sent_until_the_borrower_has_named_the_host_and_allowed_each_request() {
    let stage = Stage::new(1, &[]);
    stage.write_template(json!({}));
    let token = stage.token_flag();
    let mut flags = vec!["--var", &token, "--will-review"];
    for allowed in [
        "api.harbor.test",
        "GET api.harbor.test/v2/me",
        "GET api.harbor.test/v2/customers/{{customer}}/accounts",
    ] {
        stage.prove_template_with_only(&flags).refused(1, allowed);
        assert!(stage.bank.exchanges().is_empty());
        flags.extend(["--allow", allowed]);
    }
    stage.prove_template_with_only(&flags).ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_template_of_version_1_or_2_is_refused_before_any_login_or_session() {
    let stage = Stage::new(1, &[]);
    for version in [1, 2] {
        let text = json!({"version": version, "requests": [{"url": stage.bank.api_url("/v2/me"),
            "headers": {"Authorization": "Bearer {{token}}"}, "fields": {"name": {"select": "/name"}}}]});
        stage.write("template.json", &text.to_string());
        stage.prove_template(&[]).refused(2, "`blindnotary template upgrade`");
        let template = Template::parse(&text.to_string()).unwrap();
        let outcome = stage.client().prove_template(&template, std::future::pending(), &options()).await;
        assert!(outcome.err().unwrap().to_string().contains("`blindnotary template upgrade`"));
    }
    assert!(stage.bank.client_randoms().is_empty());
}

#[test]
fn values_come_from_flags_files_a_real_request_or_an_earlier_response() {
    let stage = Stage::new(2, &[]);
    stage.write_template(json!({}));
    stage.write("token.txt", &format!("\u{feff}{}\r\n", stage.login.token));
    let bearer = format!("authorization: Bearer {}", stage.login.token);
    let url = stage.bank.api_url(&format!("/v2/customers/{}/accounts", stage.login.customer));
    // More than a request may have.
    let tracking = [(); 3].map(|()| harbor::tracking_cookies().join("; ")).join("; ");
    for flags in [
        &["--var", &stage.token_flag()][..],
        &["--var", "token=@token.txt"],
        &["-H", &bearer],
        &[&url, "-H", &bearer, "-b", &tracking, "-H", "X-Other: 1"],
    ] {
        let ran = stage.prove_template(flags);
        assert_eq!(ran.ok()["sessions"].as_array().unwrap().len(), 1);
        let report = stage.verify_template(&[]).ok();
        assert!(
            report["fields"]["holder"] == stage.login.name && report["at_least"]["checking"] == "5000.00",
            "{report}"
        );
        for secret in [&stage.login.token, &stage.login.customer] {
            assert!(!stage.proof_holds(secret) && !ran.stderr.contains(secret));
        }
    }
    assert!(stage.bank.exchanges().iter().all(|exchange| exchange.request.len() < 600));
}

#[test]
fn a_value_that_is_missing_or_unfit_is_named_before_anything_is_sent() {
    let stage = Stage::new(1, &[]);
    stage.write_template(json!({}));
    let token = stage.token_flag();
    for (flags, cause) in [
        (&[][..], "{{token}} (the header Authorization)"),
        (&["--var", &stage.login.token], "one of: "),
        (&["--var", &token, "--var", "customer=1/../2"], "{{customer}}"),
        (&[&stage.bank.url("/"), "--var", &token], "no request to the URL's host"),
        (&["--var", &token, "--reveal", "body"], "--reveal"),
        (&["--var", &token, "--keep", "template.json"], "overwritten"),
    ] {
        let ran = stage.prove_template(flags);
        ran.refused(2, cause);
        assert!(!ran.stderr.contains(&stage.login.token));
    }
    assert!(stage.bank.client_randoms().is_empty());
}

/// The marketplace runs the notaries and the relay, and must not learn of a balance that isn't shared.
#[test]
fn too_low_a_balance_fails_only_after_the_same_traffic() {
    let stage = Stage::new(1, &[]);
    let mut template: Value = serde_json::from_str(&stage.write_template(json!({})).to_json()).unwrap();
    template["requests"][0]["json"]["email"] = "{email}".into();
    template["fields"]["email"] = json!({ "type": "word", "take": ["nobody@example.test"] });
    stage.write("template.json", &template.to_string());
    let bob = format!("token={}", harbor::Login::of("bob").token);
    stage.prove_template(&["--var", &bob]).failed(1, "local");
    stage.write_template(json!({}));
    let error = stage.prove_template(&["--var", &bob, "--keep", "page.capture"]).refused(1, "at least 5000");
    assert_eq!(error["advice"], "fix_input");
    assert!(stage.cluster.path("page.capture").exists() && !stage.cluster.path("page.proof").exists());
    // Each proof has a lookup, and a session with both requests.
    assert_eq!(stage.bank.exchanges().len(), 6);
    assert_eq!(stage.entries().iter().filter(|entry| entry["kind"] == "attestation").count(), 2);
}

#[test]
fn a_lapsed_login_stops_the_requests_that_wait_for_it() {
    let stage = Stage::new(1, &[]);
    stage.write_template(json!({}));
    let error = stage.prove_template(&["--var", "token=lapsed"]).refused(1, "401");
    assert!(error["advice"] == "log_in_again" && error["party"] == "server", "{error}");
    assert_eq!(stage.bank.exchanges().len(), 1);
}

#[test]
fn each_request_goes_through_different_notaries_or_fails() {
    let stage = Stage::new(2, &[]);
    stage.write_template(json!({ "notaries": 2 }));
    stage.prove_template(&["--var", &stage.token_flag()]).ok();
    assert_eq!(stage.verify_template(&[]).ok()["sessions"].as_array().unwrap().len(), 4);

    let one = stage.notary(0).to_string();
    let error = stage.prove_template(&["--var", &stage.token_flag(), "--notary", &one]).failed(1, "notary");
    assert_eq!(error["kind"], "too_few_notaries");
}

#[test]
fn each_request_goes_through_different_fleets() {
    let stage = Stage::new(1, &[]);
    let other = Stage::new(1, &[]);
    let [config, trust] =
        ["client.toml", "trust.json"].map(|name| other.cluster.path(name).display().to_string());
    stage.write_template(json!({ "fleets": 2 }));
    let token = stage.token_flag();
    let prove =
        |second| stage.prove_template(&["--var", &token, "--config", "client.toml", "--config", second]);
    stage.prove_template(&["--var", &token]).refused(2, "2 fleets");
    prove("client.toml").refused(2, "one fleet");
    prove(&config).ok();
    stage.verify_template(&["--trust", &trust]).ok();
    assert_eq!(stage.verify_template(&[]).code, 1);

    // Each fleet's tools judge its own sessions, and a source that is no proof holds up no other.
    let count = |list: &serde_json::Value| list.as_array().unwrap().len();
    for config in ["client.toml", &config] {
        let checked = stage.run(&["log", "check", "page.proof", "--config", config]).ok();
        assert!(count(&checked["sessions"]) > 0 && count(&checked["unchecked"]) > 0, "{checked}");
    }
    let held = stage.run(&["log", "recover", "--dir", ".", "page.proof"]).ok()["already_logged"].take();
    let report = stage.run(&["log", "recover", "--dir", ".", "ca.pem", "gone.proof", "page.proof"]).json(1);
    assert!(held.as_u64() > Some(0) && report["already_logged"] == held, "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn independent_requests_are_under_way_together() {
    let stage = Stage::without_pipelining(1);
    let template = stage.write_template(json!({}));
    let (client, puppet) = stage.puppet(vec![stage.notary(0).to_string()], "", |_| {});
    let options = options();
    puppet
        .show(client.prove_template(&template, async { Ok(stage.values().into()) }, &options))
        .finish()
        .await
        .unwrap();
    let steps = &puppet.world().steps;
    assert!(
        steps.iter().rposition(|&step| step == "preparing")
            < steps.iter().position(|&step| step == "waiting")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn sessions_are_prepared_during_the_login_and_a_lost_one_is_replaced_unnoticed() {
    let stage = Stage::without_pipelining(1);
    let template = stage.write_template(json!({}));
    let (client, puppet) = stage.puppet(vec![stage.notary(0).to_string()], "", |_| {});
    let (log_in, login) = oneshot::channel::<Login>();
    let options = options();
    let mut show =
        puppet.show(client.prove_template(&template, login.map(|login| Ok(login.unwrap())), &options));
    show.until("two set-ups", |world| world.steps.iter().filter(|&&step| step == "prepared").count() == 2)
        .await;
    puppet.change(|world| world.lines[0].cut = true);
    show.until("the loss", |world| world.lines[0].dropped).await;
    show.advance_until(200, |world| world.lines.len() == 3).await;
    show.until("the replacement", |world| {
        world.steps.iter().filter(|&&step| step == "prepared").count() == 3
    })
    .await;
    assert!(stage.bank.exchanges().is_empty());

    let before = puppet.world().steps.len();
    assert!(log_in.send(stage.values().into()).is_ok());
    let proved = show.finish().await.unwrap();
    assert_eq!(proved.verified.field("holder").unwrap(), std::slice::from_ref(&stage.login.name));
    assert!(proved.stats.setbacks.is_empty() && !puppet.world().has("retrying"));
    assert!(!puppet.world().steps[before..].contains(&"connecting"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_ticket_fails_before_the_login() {
    let mut stage = Stage::new(1, &[]);
    let template = stage.write_template(json!({}));
    stage.config.ticket = "none".into();
    let outcome = stage.client().prove_template(&template, std::future::pending(), &options()).await;
    assert_eq!(outcome.err().unwrap().kind(), "ticket_invalid");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_sessions_hint_binds_the_others() {
    let stage = Stage::without_pipelining(1);
    let template = stage.write_template(json!({}));
    let hellos = Arc::new(AtomicUsize::new(0));
    let counter = hellos.clone();
    let serve = move |link, _| {
        counter.fetch_add(1, Relaxed);
        refuse(link, 3_600_000)
    };
    let client = stage.client().only_notaries(vec![stage.impostor(|_| Vec::new(), serve).await]);
    let outcome = client.prove_template(&template, async { Ok(stage.values().into()) }, &options()).await;
    assert_eq!((outcome.err().unwrap().kind(), hellos.load(Relaxed)), ("busy", 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn all_sessions_of_a_template_share_one_budget() {
    let stage = Stage::without_pipelining(2);
    let template = stage.write_template(json!({ "notaries": 2 }));
    let cutting = |notary| stage.failing_after_request(notary, Fate::Cut);
    let budget = Budget::default();
    let login = async { Ok(Login { values: stage.values(), budget: Some(budget.clone()) }) };
    let client = stage.client().only_notaries(vec![cutting(0), cutting(1)]);
    let error = client.prove_template(&template, login, &options()).await.err().unwrap();
    assert_eq!((error.advice(), budget.left(Secrets::Random)), (Advice::LogInAgain, 0), "{error}");
    assert!(stage.bank.exchanges().len() <= 3);
}

#[test]
fn further_notaries_come_from_the_fleet_that_has_them() {
    let (small, large) = (Stage::new(1, &[]), Stage::new(2, &[]));
    let [config, trust] =
        ["client.toml", "trust.json"].map(|name| large.cluster.path(name).display().to_string());
    small.write_template(json!({ "fleets": 2, "notaries": 3 }));
    small
        .prove_template(&["--var", &small.token_flag(), "--config", "client.toml", "--config", &config])
        .ok();
    small.verify_template(&["--trust", &trust]).ok();
}

#[test]
fn a_check_names_each_mistake_and_a_signature_lasts_until_a_change() {
    let stage = Stage::new(1, &[]);
    stage.write(
        "bad.json",
        r#"{"version": 1, "titel": "", "requests": [{"url": "https://a.test/x{{id}}", "fields": {}}]}"#,
    );
    let mistakes = stage.run(&["template", "check", "bad.json"]).json(1)["mistakes"].take();
    let places: Vec<_> =
        mistakes.as_array().unwrap().iter().map(|mistake| mistake["at"].as_str().unwrap()).collect();
    assert_eq!(places, ["titel", "requests[0].url", "requests[0].fields"]);

    stage.write_template(json!({}));
    let key = blindnotary_trust::SecretKey::generate();
    stage.write("key.pem", &key.to_pem());
    stage.run(&["template", "sign", "template.json", "--key", "key.pem"]).ok();
    let check = || stage.run(&["template", "check", "template.json"]).ok();
    assert!(check()["key"] == key.public().to_string() && check()["holes"] == json!(["token"]));
    let text = fs::read_to_string(stage.cluster.path("template.json")).unwrap();
    Template::parse(&text).unwrap().check_signature(&[key.public()]).unwrap();
    stage.prove_template(&["--var", &stage.token_flag()]).ok();
    let [own, other] = [&key, &blindnotary_trust::SecretKey::generate()].map(|it| it.public().to_string());
    stage.verify_template(&["--template-key", &other, "--template-key", &own]).ok();
    stage.verify_template(&["--template-key", &other]).refused(2, "signed");
    stage.write("template.json", &text.replace("5000", "50"));
    assert!(check()["key"].is_null());
    stage.verify_template(&["--template-key", &own]).refused(2, "changed since it was signed");
}

#[test]
fn a_post_is_sent_only_if_the_borrower_allows_it() {
    let stage = Stage::new(1, &[]);
    let query = json!({ "query": harbor::GRAPHQL_QUERY, "variables": { "customer": stage.login.customer } });
    let request = json!({
        "method": "POST", "url": stage.bank.api_url("/graphql?a=b"), "body": query.to_string(), "repeatable": true,
        "headers": {"Authorization": "Bearer {{token}}", "Content-Type": "application/json"},
        "json": {"data": {"customer": {"name": "{name}", "id": "{skip}", "email": "{skip}", "accounts": "{skip}"}}}
    });
    stage.write("template.json", &showing_name(request).to_string());
    stage
        .prove_template(&["--var", &stage.token_flag()])
        .refused(1, "--allow 'POST api.harbor.test/graphql?a=b'");
    assert_eq!(stage.bank.request_bytes(), 0);
    stage.prove_template(&["--var", &stage.token_flag(), "--allow", "POST api.harbor.test/graphql?a=b"]).ok();
}
