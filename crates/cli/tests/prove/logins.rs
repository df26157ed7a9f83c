//! Which requests share a count of lost sessions, what a template's limit is, and where a login's cookies may go.

use blindnotary_client::{
    Budget, Client, Kind, Login, Platform, Request, Secrets, Template, TemplateOptions, Values,
};
use futures::future::ok;
use serde_json::{Value, json};

use crate::{library::balance, rig::Stage, sharing::add_query};

/// A long value that differs for each `owner`.
fn secret(owner: &str) -> String {
    format!("{owner}-Zq81kd0Pw7Lm3Xv9Tb5Rc2")
}

impl Stage {
    /// A request whose page is cut short, which costs its login a session.
    fn losing_request(&self, query: &str, headers: &[(&str, String)]) -> Request {
        let request = Request::new(&self.bank.url(&format!("/api/accounts?cut=9{query}"))).unwrap();
        headers.iter().fold(request, |request, (name, value)| request.header(name, value).unwrap())
    }
}

async fn lose_session(client: &Client<impl Platform>, request: &Request) {
    assert_eq!(client.prove(request, &balance()).await.err().unwrap().cause(), Kind::Truncated);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_callers_budget_counts_at_every_server_whatever_changes_around_the_login() {
    let stage = Stage::simulated(1, &[]);
    let budget = Budget::default();
    let on = |url: String, day: &str| {
        let cookies = format!("{}; visit={}", stage.login.cookie, secret(day));
        Request::new(&url)
            .unwrap()
            .header("Cookie", cookies)
            .unwrap()
            .secrets(Secrets::Random)
            .budget(budget.clone())
    };
    let [here, there] = [stage.bank.url("/api/accounts?cut=9"), stage.bank.api_url("/api/accounts?cut=9")];
    for (url, day) in [(&here, "monday"), (&there, "tuesday"), (&here, "friday")] {
        lose_session(&stage.client(), &on(url.clone(), day)).await;
    }
    let error = stage.client().prove(&on(there, "sunday"), &balance()).await.err().unwrap();
    assert_eq!((error.cause(), stage.bank.exchanges().len()), (Kind::LoginSpent, 3));
    stage.client().prove(&stage.request().budget(Budget::default()), &balance()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn without_a_budget_the_same_values_share_a_count_and_strangers_never_do() {
    let stage = Stage::simulated(1, &[]);
    for common in [
        ("Authorization", secret("app")),
        ("Cookie", "_ga=GA1.2.1234567890.1234567890".to_owned()),
        ("X-Api-Key", secret("app")),
    ] {
        let by_header = |who| stage.losing_request("", &[common.clone(), ("X-Who", secret(who))]);
        let by_query =
            |who| stage.losing_request(&format!("&t={}", secret(who)), std::slice::from_ref(&common));
        let client = stage.client();
        lose_session(&client, &by_header("ann")).await;
        lose_session(&client, &by_query("bob")).await;
        let reordered = stage.losing_request("", &[("X-Who", secret("ann")), common.clone()]);
        let spent = [reordered, by_query("bob"), by_header("cy"), by_query("dee")];
        assert_eq!(spent.map(|request| client.budget(&request).spent()), [1, 1, 0, 0], "{common:?}");
    }
    let (client, cookie) = (stage.client(), [("Cookie", stage.login.cookie.clone())]);
    lose_session(&client, &stage.losing_request("&month=3", &cookie)).await;
    assert_eq!(client.budget(&stage.request()).spent(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_applications_key_in_a_template_does_not_join_its_borrowers_counts() {
    let stage = Stage::simulated(1, &[]);
    let request = json!({
        "url": stage.bank.url("/api/accounts?cut=9&t={{token}}"),
        "headers": { "X-Api-Key": "{{key}}" }
    });
    let template = Template::parse(&crate::template::showing_name(request).to_string()).unwrap();
    let options = crate::template::options_for(&template);
    let client = stage.client();
    let lost = Kind::Truncated;
    for (who, kind) in [("ann", lost), ("ann", lost), ("ann", lost), ("ann", Kind::LoginSpent), ("bob", lost)]
    {
        let mut values = Values::default();
        values.set("key", &secret("app"));
        values.set("token", &secret(who));
        let error = client.prove_template(&template, ok(values.into()), &options).await.err().unwrap();
        assert_eq!(error.cause(), kind, "{who}: {error}");
    }
}

/// How many sessions a login loses in calls of this template before it is refused.
async fn limit_of(stage: &Stage, template: Value, values: Values, secrets: Option<Secrets>) -> u32 {
    let template = Template::parse(&template.to_string()).unwrap();
    let (budget, options) =
        (Budget::default(), TemplateOptions { secrets, ..crate::template::options_for(&template) });
    loop {
        let login = Login { values: values.clone(), budget: Some(budget.clone()) };
        let error = stage.client().prove_template(&template, ok(login), &options).await.err().unwrap();
        if error.cause() == Kind::LoginSpent {
            return budget.spent();
        }
        assert_eq!(error.cause(), Kind::Truncated, "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_templates_limit_goes_by_its_hidden_values_and_the_template_can_only_lower_it() {
    let stage = Stage::simulated(1, &[]);
    let (random, guessable, long) = (Some(Secrets::Random), Some(Secrets::Guessable), &*secret("code"));
    for (query, header, value, hole, declared, limit) in [
        ("&year={{v}}", "X-Other: 1", "2026", json!({}), None, 1),
        ("", "X-Account: {{v}}", "1234", json!({}), None, 1),
        ("", "X-Proxy: Basic {{v}}", "YW5uLmFyY2hlckBleGFtcGxlOjQ3MTE", json!({}), None, 1),
        ("&year={{v}}", "X-Other: 1", "2026", json!({}), random, 3),
        ("&year={{v}}", "authMethod: OAUTH2", "2026", json!({ "shown": true }), None, 1),
        ("&year={{v}}", "authMethod: OAUTH2", "2026", json!({ "shown": true }), random, 3),
        ("", "X-Code: {{v}}", long, json!({}), None, 3),
        ("", "X-Code: {{v}}", long, json!({}), guessable, 1),
        ("", "X-Code: {{v}}", long, json!("guessable"), None, 1),
        ("", "X-Code: {{v}}", long, json!("guessable"), random, 1),
    ] {
        let (name, text) = header.split_once(": ").unwrap();
        let request = json!({
            "url": stage.bank.url(&format!("/api/accounts?cut=9{query}")),
            "headers": { "Authorization": "Bearer {{token}}", name: text }
        });
        let mut values = stage.values();
        values.set("v", value);
        let mut template = crate::template::showing_name(request);
        template["holes"] = json!({ "v": hole });
        assert_eq!(
            limit_of(&stage, template, values, declared).await,
            limit,
            "{query} {header} {declared:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_short_value_is_a_cookie_or_a_browsers_header_only_if_the_borrower_gave_it_as_one() {
    let stage = Stage::simulated(1, &[]);
    for (name, own, value, limit_if_given) in [
        ("Cookie", "lang={{v}}", "en", 3),
        ("Cookie", "lang={{v}}", "4821", 1),
        ("User-Agent", "{{v}}", "4821", 3),
    ] {
        let url = stage.bank.url("/api/accounts?cut=9");
        let request = json!({
            "url": url,
            "headers": { "Authorization": "Bearer {{token}}", name: own }
        });
        let template = crate::template::showing_name(request);
        let [mut typed, mut placed] = [stage.values(), stage.values()];
        typed.set("v", value);
        let flags = Request::new(&url).unwrap().header(name, own.replace("{{v}}", value)).unwrap();
        flags.give_login(&Template::parse(&template.to_string()).unwrap(), &mut placed).unwrap();
        for (values, limit) in [(typed, 1), (placed, limit_if_given)] {
            assert_eq!(limit_of(&stage, template.clone(), values, None).await, limit, "{name}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_short_value_is_handed_out_only_if_it_is_read_from_a_response() {
    let stage = Stage::simulated(1, &[]);
    let template = stage.write_changed_template(|template| add_query(template, 1, "cut=9"));
    let template: Value = serde_json::from_str(&template.to_json()).unwrap();
    let typed = stage.values();
    let mut from_response = typed.clone();
    from_response.remove("customer");
    let mut visited = Values::default();
    let page = Request::new(&stage.bank.api_url(&format!("/v2/customers/{}/accounts", stage.login.customer)))
        .unwrap();
    let page = page.header("Authorization", format!("Bearer {}", stage.login.token)).unwrap();
    page.give_values(&Template::parse(&template.to_string()).unwrap(), &mut visited).unwrap();
    for (values, limit) in [(from_response, 3), (visited, 3), (typed, 1)] {
        assert_eq!(limit_of(&stage, template.clone(), values, None).await, limit);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pin_in_a_visited_path_gets_one_session_whatever_a_response_is_said_to_repeat() {
    let stage = Stage::simulated(1, &[]);
    let request = json!({"url": stage.bank.api_url("/v2/customers/{{pin}}/accounts?cut=9"), "no_uploads": true,
        "headers": {"Authorization": "Bearer {{token}}"}, "content_type": "application/json", "json": {"pin": "{pin}"}});
    let template = json!({"version": 4, "requests": [request], "fields": {"pin": {"type": "id"}}});
    let page = Request::new(&stage.bank.api_url(&format!("/v2/customers/{}/accounts", stage.login.customer)))
        .unwrap();
    let page = page.header("Authorization", format!("Bearer {}", stage.login.token)).unwrap();
    let mut visited = Values::default();
    page.give_values(&Template::parse(&template.to_string()).unwrap(), &mut visited).unwrap();
    assert_eq!(limit_of(&stage, template, visited, None).await, 1);
}

/// Proves a template of two POSTs that each take over half of their minute, and hide eight digits in a header.
async fn prove_two_slow_posts(secrets: Option<Secrets>) -> Result<(), blindnotary_client::Error> {
    let stage = Stage::new(1, &[]);
    let template = stage.write_changed_template(|template| {
        for index in 0..2 {
            add_query(template, index, "delay_ms=31000");
            let request = &mut template["requests"][index];
            (request["repeatable"], request["no_uploads"]) = (false.into(), true.into());
            request["headers"]["X-Number"] = "{{digits}}".into();
        }
    });
    let mut values = stage.values();
    values.set("digits", "12345678");
    let options = TemplateOptions { secrets, ..crate::template::options_for(&template) };
    stage.client().prove_template(&template, ok(values.into()), &options).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn two_slow_posts_with_an_accounts_number_run_side_by_side() {
    prove_two_slow_posts(Some(Secrets::Random)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "apart, and the limit is")]
async fn known_issue_two_slow_posts_with_a_pin_lie_within_their_minute() {
    prove_two_slow_posts(None).await.unwrap();
}

#[test]
fn a_pasted_cookie_goes_only_to_its_own_host_and_port_in_whatever_form_it_is_given() {
    let stage = Stage::simulated(1, &[]);
    let (cookie, own) = (&stage.login.cookie, stage.bank.url("/api/accounts"));
    let other_bank = harbor::Bank::start(harbor::Options::default()).unwrap();
    let account =
        json!({ "number": "{number}", "type": "{skip}", "currency": "{skip}", "balance": "{skip}" });
    let request = |url: &str| {
        json!({ "url": url, "headers": { "Cookie": "session={{session}}" }, "content_type": "application/json",
            "json": { "name": "{skip}", "branch": "{skip}", "accounts": [account, "{skip}"], "transactions": "{skip}" } })
    };
    let fields = json!({ "number": { "type": "id", "pattern": "HS-[0-9]{5,}" } });
    let resolve = other_bank.resolve();
    let prove = |second: &str, flags: &[&str]| {
        let requests = [request(&own), request(second)];
        stage.write(
            "template.json",
            &json!({ "version": 4, "link": "number", "fields": fields, "requests": requests }).to_string(),
        );
        stage.prove_template_reading(
            &[&[&own, "-b", "cookies.txt", "--will-review", "--resolve", &resolve], flags].concat(),
        )
    };
    let other_host = own.replace("harbor.test", "www.harbor.test");
    for file in [format!("Cookie: {cookie}"), format!("Set-Cookie: {cookie}; Path=/")] {
        stage.write("cookies.txt", &file);
        for second in [&other_host, &other_bank.url("/api/accounts")] {
            assert_eq!(prove(second, &[]).failed(1, "local")["kind"], "credential", "{second}");
        }
    }
    assert!(stage.bank.client_randoms().is_empty() && other_bank.client_randoms().is_empty());

    prove(&other_host, &["--allow", "www.harbor.test"]).ok();

    // With no URL, only the file says where a cookie belongs.
    let jar = |subdomains| format!("harbor.test\t{subdomains}\t/\tTRUE\t0\t{}\n", cookie.replace('=', "\t"));
    stage.write("cookies.txt", &jar("FALSE"));
    let without_url = || stage.prove_template_reading(&["-b", "cookies.txt", "--will-review"]);
    assert_eq!(without_url().failed(1, "local")["kind"], "credential");
    stage.write("cookies.txt", &jar("TRUE"));
    without_url().ok();

    stage.write("cookies.txt", &format!("Set-Cookie: {cookie}; Domain=harbor.test"));
    prove(&other_host, &[]).ok();
}
