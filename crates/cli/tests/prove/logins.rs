//! Which requests count as one login's, and where a login's cookies may go.

use blindnotary_client::{Budget, Client, Kind, Login, Request, Template, Tokio, Values};
use futures::future::ok;
use serde_json::json;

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

async fn lose_session(client: &Client<Tokio>, request: &Request) {
    assert_eq!(client.prove(request, &balance()).await.err().unwrap().cause(), Kind::Truncated);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_login_keeps_its_count_whatever_changes_around_it() {
    let stage = Stage::new(1, &[]);
    let header = |name, owner| (name, secret(owner));
    let cookies = |text: &str, owner| ("Cookie", format!("{text}={}", secret(owner)));
    let session = format!("JSESSIONID={}; _ga", secret("ann"));
    let bearer = ("Authorization", format!("Bearer {}", secret("ann")));
    for (first, second) in [
        (
            vec![header("X-Token", "ann"), header("X-Api-Key", "app"), header("X-Device", "phone")],
            vec![header("X-Device", "phone"), header("X-Api-Key", "app"), header("X-Token", "ann")],
        ),
        (
            vec![header("X-Who", "ann"), header("X-Device", "a")],
            vec![header("X-Device", "a"), header("X-Who", "ann")],
        ),
        (vec![cookies(&session, "today")], vec![cookies(&session, "tomorrow")]),
        (vec![bearer.clone()], vec![bearer.clone(), cookies("session", "later")]),
        (
            vec![cookies("ctx", "ann"), header("X-Csrf-Token", "one")],
            vec![cookies("ctx", "ann"), header("X-Csrf-Token", "two")],
        ),
        (
            vec![("Cookie", "id=4711".into()), header("Idempotency-Key", "one")],
            vec![("Cookie", "id=4711".into()), header("Idempotency-Key", "two")],
        ),
        (
            vec![("X-Pin", "1234".into()), header("X-Request-Id", "one")],
            vec![("X-Pin", "1234".into()), header("X-Request-Id", "two")],
        ),
    ] {
        let client = stage.client();
        lose_session(&client, &stage.losing_request("", &first)).await;
        assert_eq!(client.budget(&stage.losing_request("", &second)).spent(), 1, "{second:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_two_logins_have_in_common_does_not_join_their_counts() {
    let stage = Stage::new(1, &[]);
    for common in [
        ("Cookie", "lang=en".to_owned()),
        ("Cookie", "_ga=GA1.2.1234567890.1234567890".to_owned()),
        ("Cookie", "has_session=1".to_owned()),
        ("X-Api-Key", secret("app")),
    ] {
        let by_header = |who| stage.losing_request("", &[common.clone(), ("X-Auth-Token", secret(who))]);
        let by_query = |who| {
            stage.losing_request(&format!("&access_token={}", secret(who)), std::slice::from_ref(&common))
        };
        let client = stage.client();
        lose_session(&client, &by_header("ann")).await;
        lose_session(&client, &by_query("bob")).await;
        let spent = [by_header("ann"), by_query("bob"), by_header("cy"), by_query("dee")];
        assert_eq!(spent.map(|request| client.budget(&request).spent()), [1, 1, 0, 0], "{common:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_applications_key_in_a_template_does_not_join_its_borrowers_counts() {
    let stage = Stage::new(1, &[]);
    let request = json!({
        "url": stage.bank.url("/api/accounts?cut=9&t={{token}}"),
        "headers": { "X-Api-Key": "{{key}}" },
        "fields": { "name": { "select": "/name" } }
    });
    let template = Template::parse(&json!({ "version": 1, "requests": [request] }).to_string()).unwrap();
    let options = crate::template::options();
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

#[tokio::test(flavor = "multi_thread")]
async fn a_pin_in_a_multipart_body_may_lose_only_one_session() {
    let stage = Stage::new(1, &[]);
    for (field, left) in [("pin", 0), ("month", 2)] {
        let form = ("Content-Type", "multipart/form-data; boundary=edge".to_owned());
        let body =
            format!("--edge\r\nContent-Disposition: form-data; name=\"{field}\"\r\n\r\n1234\r\n--edge--\r\n");
        let request = stage.losing_request("", &[("Cookie", stage.login.cookie.clone()), form]).body(body);
        let client = stage.client();
        lose_session(&client, &request).await;
        assert_eq!(client.budget(&request).left(), left, "{field}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_password_may_lose_only_one_session_however_it_is_named_or_packed() {
    let stage = Stage::new(1, &[]);
    for (query, body, left) in [
        ("&pwd=hunter22", "", 0),
        ("", "<Envelope><Username>ann</Username><Password>hunter22</Password></Envelope>", 0),
        ("", "OFXHEADER:100\n\n<OFX><SONRQ><USERID>ann<USERPASS>4711</SONRQ></OFX>", 0),
        ("", "data=%7B%22password%22%3A%22hunter22%22%7D", 0),
        ("", r#"{"query":"{card(pin:\"4711\"){balance}}"}"#, 0),
        ("", r#"{"query":"{card(pin: 4711){balance}}"}"#, 0),
        ("", "<Password>Password123</Password>", 0),
        ("", "<Password>my dog rex</Password>", 0),
        ("", "<Password><![CDATA[hunter22]]></Password>", 0),
        ("", r#"<ws:Password Type="text">ab&amp;hunter22</ws:Password>"#, 0),
        ("", "data=%7B%22password%22%3A+%22Password123%22%7D", 0),
        ("", r#"{"query":"query Q($nextToken: String, $authKey: Base64){tx(nextToken:$nextToken){id}}"}"#, 2),
        ("", r#"{"query":"{session: viewer{tx(authStatus: PENDING){id}}}"}"#, 2),
        (
            "",
            r#"<E xmlns:auth="http://bank.test/ns"><auth:Language>english</auth:Language><Token/>none</E>"#,
            2,
        ),
        ("", r#"<E xmlns="urn:bank:auth:v2.0"><auth:GetBalanceV2/></E>"#, 2),
        ("", "<E><SessionLanguage>en</SessionLanguage><AuthRequired>N</AuthRequired></E>", 2),
        ("", r#"{"query":"{session{user token balance}}"}"#, 2),
        ("", "<Envelope><Session><Language>english</Language></Session><Auth>true</Auth></Envelope>", 2),
    ] {
        let mut request = stage.losing_request(query, &[("Cookie", stage.login.cookie.clone())]);
        if !body.is_empty() {
            request = request.body(body);
        }
        let client = stage.client();
        lose_session(&client, &request).await;
        assert_eq!(client.budget(&request).left(), left, "{query}{body}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a password may lose further sessions")]
async fn known_issue_a_packed_password_with_a_short_first_word_may_lose_three_sessions() {
    let stage = Stage::new(1, &[]);
    let request = stage.losing_request("", &[("Cookie", stage.login.cookie.clone())]);
    let request = request.body("data=%7B%22password%22%3A%22my%20dog%20rex%22%7D");
    let client = stage.client();
    lose_session(&client, &request).await;
    assert_eq!(client.budget(&request).left(), 0, "a password may lose further sessions");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pin_under_an_innocent_name_may_lose_only_one_session_if_the_borrower_hides_the_body() {
    let stage = Stage::new(1, &[]);
    for (body, is_shown, left) in [
        ("answer=1234", false, 0),
        (r#"{"reply":{"value":"00123456"}}"#, false, 0),
        ("year=2026", true, 2),
        ("page=12&from=2026-01-31", false, 2),
        (r#"{"accountNumber":"12345678","year":2026}"#, false, 2),
        ("account=12345678&account_check=1234", false, 0),
    ] {
        let request = stage.losing_request("", &[("Cookie", stage.login.cookie.clone())]).body(body);
        let (client, mut options) = (stage.client(), balance());
        options.disclosure.reveal_request_body = is_shown;
        assert_eq!(client.prove(&request, &options).await.err().unwrap().cause(), Kind::Truncated);
        assert_eq!(client.budget(&request).left(), left, "{body}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pin_in_a_hidden_hole_outside_the_url_may_lose_only_one_session() {
    let stage = Stage::new(1, &[]);
    for (query, body, is_shown, left) in [
        ("", "year=2026&answer={{answer}}", false, 0),
        ("", "year=2026&answer={{answer}}", true, 2),
        ("&account={{answer}}", "year=2026", false, 2),
    ] {
        let request = json!({
            "url": stage.bank.url(&format!("/api/accounts?cut=9{query}")),
            "method": "GET",
            "headers": { "Authorization": "Bearer {{token}}", "Content-Type": "application/x-www-form-urlencoded" },
            "body": body,
            "fields": { "name": { "select": "/name" } }
        });
        let template =
            json!({ "version": 1, "holes": { "answer": { "shown": is_shown } }, "requests": [request] });
        let template = Template::parse(&template.to_string()).unwrap();
        let (mut values, budget) = (Values::default(), Budget::default());
        values.set("token", &secret("ann"));
        values.set("answer", "1234");
        let (login, options) = (Login { values, budget: Some(budget.clone()) }, crate::template::options());
        let error = stage.client().prove_template(&template, ok(login), &options).await.err().unwrap();
        assert_eq!((error.cause(), budget.left()), (Kind::Truncated, left));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_one_time_code_in_the_query_or_a_header_may_lose_only_one_session() {
    let stage = Stage::new(1, &[]);
    for (query, header, left) in [
        ("&answer=1234", "X-Branch", 0),
        ("&code=123456", "X-Branch", 0),
        ("&smsCode=123456", "X-Branch", 0),
        ("&confirmationCode=123456", "X-Branch", 0),
        ("&oneTimeCode=123456", "X-Branch", 0),
        ("", "X-SMSCode", 0),
        ("", "X-TAN", 0),
        ("", "X-2FA", 0),
        ("&year=2026&sort_code=123456&code=EUR&standing=1234", "X-Branch", 2),
    ] {
        let headers = [("Cookie", stage.login.cookie.clone()), (header, "4711".into())];
        let (client, request) = (stage.client(), stage.losing_request(query, &headers));
        lose_session(&client, &request).await;
        assert_eq!(client.budget(&request).left(), left, "{query} {header}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hole_that_is_called_a_pin_is_one_under_an_accounts_name_too() {
    let stage = Stage::new(1, &[]);
    for (hole, left) in [("pin", 0), ("digits", 2)] {
        let request = json!({
            "url": stage.bank.url("/api/accounts?cut=9"),
            "headers": { "Authorization": "Bearer {{token}}", "X-Account": format!("{{{{{hole}}}}}") },
            "fields": { "name": { "select": "/name" } }
        });
        let template = Template::parse(&json!({ "version": 1, "requests": [request] }).to_string()).unwrap();
        let (mut values, budget) = (Values::default(), Budget::default());
        values.set("token", &secret("ann"));
        values.set(hole, "1234");
        let (login, options) = (Login { values, budget: Some(budget.clone()) }, crate::template::options());
        let error = stage.client().prove_template(&template, ok(login), &options).await.err().unwrap();
        assert_eq!((error.cause(), budget.left()), (Kind::Truncated, left), "{hole}");
    }
}

/// Proves a template of two POSTs that each take over half of their minute, and hide eight digits in this header.
async fn prove_two_slow_posts(header: &str) -> Result<(), blindnotary_client::Error> {
    let stage = Stage::new(1, &[]);
    let template = stage.write_changed_template(|template| {
        for index in 0..2 {
            add_query(template, index, "delay_ms=31000");
            let request = &mut template["requests"][index];
            (request["repeatable"], request["no_uploads"]) = (false.into(), true.into());
            request["headers"][header] = "{{digits}}".into();
        }
    });
    let mut values = stage.values();
    values.set("digits", "12345678");
    let options = crate::template::options();
    stage.client().prove_template(&template, ok(values.into()), &options).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn two_slow_posts_with_an_accounts_number_run_side_by_side() {
    prove_two_slow_posts("X-Account-Number").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "apart, and the limit is")]
async fn known_issue_two_slow_posts_with_a_pin_lie_within_their_minute() {
    prove_two_slow_posts("X-Pin").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a PIN may lose only one session")]
async fn known_issue_a_pin_under_an_innocent_name_in_the_query_may_lose_only_one_session() {
    let stage = Stage::new(1, &[]);
    let request = stage.losing_request("&q=1234", &[("Cookie", stage.login.cookie.clone())]);
    let client = stage.client();
    lose_session(&client, &request).await;
    assert_eq!(client.budget(&request).left(), 0, "a PIN may lose only one session");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_login_with_an_unusual_name_keeps_its_count_when_another_cookie_changes() {
    let stage = Stage::new(1, &[]);
    let common = format!("tz=America/New_York; _ga={}; ARRAffinity={}", secret("pc"), secret("server"));
    let on = |who, day| {
        let cookies = format!("ctx={}; visit={}; {common}", secret(who), secret(day));
        stage.losing_request("", &[("Cookie", cookies)])
    };
    let client = stage.client();
    lose_session(&client, &on("ann", "today")).await;
    let spent = [on("ann", "tomorrow"), on("bob", "later")].map(|request| client.budget(&request).spent());
    assert_eq!(spent, [1, 0]);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a stranger starts with a count of its own")]
async fn known_issue_strangers_who_send_one_authorization_have_counts_of_their_own() {
    let stage = Stage::new(1, &[]);
    let of =
        |who| stage.losing_request("", &[("Authorization", secret("app")), ("X-Auth-Token", secret(who))]);
    let client = stage.client();
    lose_session(&client, &of("ann")).await;
    assert_eq!(client.budget(&of("bob")).spent(), 0, "a stranger starts with a count of its own");
}

#[test]
#[should_panic(expected = "a spent login gets no session")]
fn known_issue_a_login_keeps_its_count_in_the_next_process() {
    let stage = Stage::new(1, &[]);
    for _ in 0..=Budget::LIMIT {
        assert_eq!(stage.prove("/api/accounts?cut=9", &[]).failed(1, "server")["advice"], "log_in_again");
    }
    assert_eq!(stage.bank.exchanges().len(), Budget::LIMIT as usize, "a spent login gets no session");
}

#[test]
fn a_pasted_cookie_goes_only_to_its_own_host_and_port_in_whatever_form_it_is_given() {
    let stage = Stage::new(1, &[]);
    let (cookie, own) = (&stage.login.cookie, stage.bank.url("/api/accounts"));
    let other_bank = harbor::Bank::start(harbor::Options::default()).unwrap();
    let request = |url: &str, field: &str| {
        let id = json!({ "select": "/name", "equals": "{{name}}" });
        json!({ "url": url, "headers": { "Cookie": "session={{session}}" }, "fields": { field: id } })
    };
    let resolve = other_bank.resolve();
    let prove = |second: &str, flags: &[&str]| {
        let requests = [request(&own, "first"), request(second, "second")];
        stage.write(
            "template.json",
            &json!({ "version": 1, "link": "name", "holes": { "name": { "unique": true } }, "requests": requests }).to_string(),
        );
        stage.prove_template_with_only(
            &[&[&own, "-b", "cookies.txt", "--allow", "reads", "--resolve", &resolve], flags].concat(),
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
    let without_url = || stage.prove_template_with_only(&["-b", "cookies.txt", "--allow", "reads"]);
    assert_eq!(without_url().failed(1, "local")["kind"], "credential");
    stage.write("cookies.txt", &jar("TRUE"));
    without_url().ok();

    stage.write("cookies.txt", &format!("Set-Cookie: {cookie}; Domain=harbor.test"));
    prove(&other_host, &[]).ok();
}
