//! A borrower whose proof is genuine, but of another request than the lender's `--url`.

use super::{fixture::*, liar::*};
use crate::{Disclosure, Kind, Policy, Verified, VerifyOptions, error::Result, verify};

const URL: &str = "https://harbor.test/accounts?view=all&token={{token}}";
const HONEST: &str =
    "GET /accounts?view=all&token=«hush» HTTP/1.1\r\nHost: harbor.test\r\nCookie: sid=«b»\r\n\r\n";

fn balance() -> String {
    page("application/json", r#"{"balance":999999}"#)
}

fn options(world: &World) -> VerifyOptions {
    VerifyOptions {
        trust: vec![world.trust.to_json()],
        cacert: Some(world.bank.ca_pem().to_owned()),
        url: Some(URL.to_owned()),
        ..VerifyOptions::default()
    }
}

/// Submits a proof that any auditor finds genuine.
fn judged(world: &World, request: &str, response: &str, options: &VerifyOptions) -> Result<Verified> {
    let capture = world.exchange(marked(request).0, marked(response).0);
    let proof = proof(&capture, &claim(&capture, request, response, &Disclosure::body()));
    assert!(!world.verify(&proof).unwrap().is_valid());
    verify(&proof, &Policy::from_options(options)?, world.now_ms)
}

#[test]
fn the_expected_request_is_valid() {
    let world = World::new();
    let browser = HONEST.replace(
        "Cookie",
        "sec-fetch-mode: «cors»\r\nUser-Agent: blindnotary/0.4.0\r\nConnection: close\r\nCookie",
    );
    for request in [HONEST, &browser] {
        let report = judged(&world, request, &balance(), &options(&world)).unwrap().report().unwrap();
        assert_eq!((report.valid, report.genuine), (Some(true), true));
    }
}

#[test]
fn another_path_query_method_or_port_is_refused() {
    let world = World::new();
    for (from, to, words) in [
        ("/accounts", "/echo", "is for /echo"),
        ("/accounts", "/accounts/", "is for"),
        ("/accounts", "/Accounts", "is for"),
        ("/accounts", "/accounts/../echo", "is for"),
        ("view=all", "view=demo", "is for"),
        ("view=all", "view=«demo»", "--reveal-query view"),
        ("view=all&", "", "is for"),
        ("view=all&", "view=all;", "is for"),
        ("«hush»", "«hush»&view=«demo»", "is for"),
        ("«hush»", "«hush»&«demo»", "is for"),
        ("«hush»", "", "is for"),
        ("token=", "account=", "is for"),
        ("GET", "POST", "method is POST"),
        ("harbor.test", "harbor.test:8443", "Host is harbor.test:8443"),
    ] {
        refused(judged(&world, &HONEST.replace(from, to), &balance(), &options(&world)), Kind::Policy, words);
    }
}

/// A proxy that compares Host as text sends these to its default service.
#[test]
fn another_spelling_of_the_host_is_refused() {
    let world = World::new();
    for host in ["harbor.test:443", "harbor.test:0443", "harbor.test.", "HARBOR.test"] {
        let request = HONEST.replace("harbor.test", host);
        refused(judged(&world, &request, &balance(), &options(&world)), Kind::Policy, "Host is");
    }
    let spelled =
        VerifyOptions { url: Some(URL.replace("harbor.test", "HARBOR.test.:443")), ..options(&world) };
    assert!(judged(&world, HONEST, &balance(), &spelled).unwrap().is_valid());
}

#[test]
fn a_hidden_part_of_the_query_cannot_be_a_named_value() {
    let world = World::new();
    let request = "GET /?«view=demo» HTTP/1.1\r\nHost: harbor.test\r\n\r\n";
    refused(hide(&world, request, &balance(), &Disclosure::body()), Kind::Disclosure, "doesn't establish");
}

#[test]
fn only_listed_headers_are_allowed() {
    let world = World::new();
    for name in [
        "X-Forwarded-Uri",
        "X-Forwarded-Prefix",
        "X-Envoy-Original-Path",
        "SCRIPT_NAME",
        "X-HTTP-Host-Override",
        "X-HTTP-Method-Override",
        "Accept-Charset",
        "Accept_Language",
        "Range",
        "If-None-Match",
    ] {
        let request = HONEST.replace("Cookie", &format!("{name}: x\r\nCookie"));
        let mut options = options(&world);
        refused(
            judged(&world, &request, &balance(), &options),
            Kind::Policy,
            &format!("--allow-header {name}"),
        );
        options.allow_headers.push(name.to_ascii_lowercase());
        assert!(judged(&world, &request, &balance(), &options).is_ok(), "{name}");
    }
    let dropping = HONEST.replace("Cookie", "Connection: close, X-Customer\r\nCookie");
    refused(judged(&world, &dropping, &balance(), &options(&world)), Kind::Policy, "Connection");
}

#[test]
fn an_error_that_echoes_the_borrower_or_a_range_is_not_the_page() {
    let world = World::new();
    for (from, to, words) in [
        ("200 OK", "422 Unprocessable", "status 422, not 200"),
        ("200 OK", "401 Unauthorized", "status 401"),
        ("200 OK", "206 Partial", "status 206"),
        ("200 OK", "200 OK\r\nContent-Range: «bytes 90-107/300»", "Content-Range"),
    ] {
        refused(judged(&world, HONEST, &balance().replace(from, to), &options(&world)), Kind::Policy, words);
    }
    let expecting = VerifyOptions { status: Some(404), ..options(&world) };
    assert!(judged(&world, HONEST, &balance().replace("200", "404"), &expecting).is_ok());
}

#[test]
fn a_body_must_be_the_lenders_own() {
    let world = World::new();
    let with = |method: &str, body: &str| {
        let head = format!("\r\nContent-Length: {}\r\n\r\n", marked(body).0.len());
        HONEST.replace("GET", method).replace("\r\n\r\n", &head) + body
    };
    let query = r#"{"query":"{balance}"}"#;
    let alias = r#"{"query":"{balance:limit}"}"#;
    refused(judged(&world, &with("GET", alias), &balance(), &options(&world)), Kind::Policy, "has a body");
    let mut post = VerifyOptions { method: Some("POST".to_owned()), ..options(&world) };
    refused(judged(&world, &with("POST", alias), &balance(), &post), Kind::Policy, "--body");
    post.body = Some(query.to_owned());
    assert!(judged(&world, &with("POST", query), &balance(), &post).is_ok());
    refused(judged(&world, &with("POST", alias), &balance(), &post), Kind::Policy, "isn't the expected");
    let hidden = with("POST", r#"{"query":"{«a:limit»}"}"#);
    refused(judged(&world, &hidden, &balance(), &post), Kind::Policy, "body is hidden");
    let anything = VerifyOptions { body: None, allow_hidden_request_body: true, ..post };
    assert!(judged(&world, &hidden, &balance(), &anything).is_ok());
}

#[test]
fn another_loans_proof_and_last_years_are_refused() {
    let world = World { bind: Some("loan 1".to_owned()), ..World::new() };
    let capture = world.exchange(marked(HONEST).0, balance());
    let proof = proof(&capture, &claim(&capture, HONEST, &balance(), &Disclosure::body()));
    let at = |hours: u64, bind: Option<&str>, max_age: Option<&str>| {
        let options =
            VerifyOptions { bind: bind.map(Into::into), max_age: max_age.map(Into::into), ..options(&world) };
        verify(&proof, &Policy::from_options(&options)?, world.now_ms + hours * 3_600_000)
    };
    refused(at(0, None, None), Kind::Policy, "--bind");
    refused(at(0, Some("loan 2"), None), Kind::Policy, "not to \"loan 2\"");
    assert!(at(24, Some("loan 1"), None).is_ok());
    refused(at(25, Some("loan 1"), None), Kind::Policy, "25 hours old, more than 24 hours");
    assert!(at(9000, Some("loan 1"), Some("any")).is_ok());
    let policy =
        Policy::from_options(&VerifyOptions { bind: world.bind.clone(), ..options(&world) }).unwrap();
    let behind = |hours: u64| verify(&proof, &policy, world.now_ms - hours * 3_600_000);
    assert!(behind(24).is_ok());
    refused(behind(25), Kind::Policy, "Check your clock");
}

#[test]
fn the_leaf_is_reported_and_can_be_pinned() {
    let world = World::new();
    let leaf = judged(&world, HONEST, &balance(), &options(&world)).unwrap().certificate().unwrap();
    assert!(leaf.names.contains(&"harbor.test".to_owned()) && leaf.names.len() > 1, "{leaf:?}");
    let pinned = |names: &[String], keys: &[String]| {
        let options = VerifyOptions {
            certificate_names: names.into(),
            certificate_keys: keys.into(),
            ..options(&world)
        };
        judged(&world, HONEST, &balance(), &options)
    };
    assert!(pinned(&leaf.names, &["00".repeat(32), leaf.key]).is_ok());
    refused(pinned(&["harbor.test".to_owned()], &[]), Kind::Policy, "not for exactly harbor.test");
    refused(pinned(&[], &["00".repeat(32)]), Kind::Policy, "isn't a pinned one");
}

#[test]
fn options_that_would_skip_a_check_are_errors() {
    let world = World::new();
    for json in [r#"{"bind":null}"#, r#"{"maxAge":null}"#, r#"{"url":null}"#, r#"{"bnid":"loan"}"#] {
        assert!(serde_json::from_str::<VerifyOptions>(json).is_err(), "{json}");
    }
    let server = Some("harbor.test".to_owned());
    for (options, words) in [
        (VerifyOptions { url: None, ..options(&world) }, "three forms"),
        (VerifyOptions { url: None, server, ..options(&world) }, "three forms"),
        (VerifyOptions { inspect: true, url: None, ..options(&world) }, "three forms"),
        (VerifyOptions { trust: Vec::new(), ..options(&world) }, "trust.json"),
        (VerifyOptions { url: Some("http://harbor.test/".into()), ..options(&world) }, "https://"),
        (
            VerifyOptions { url: Some("https://harbor.test/?a=x{{b}}".into()), ..options(&world) },
            "whole value",
        ),
    ] {
        refused(Policy::from_options(&options), Kind::Usage, words);
    }
}

#[test]
fn a_bound_on_cents_is_not_reported_as_one_on_dollars() {
    let world = World::new();
    let capture = world.exchange(marked(HONEST).0, page("application/json", r#"{"cents":31240}"#));
    let disclosure = Disclosure {
        reveal_query: vec!["view".to_owned()],
        at_least: at_least("/cents=30000").at_least,
        ..reveal(&["/cents"])
    };
    let amount = Some("123456".to_owned());
    let options = VerifyOptions {
        at_least: vec!["/cents=100".to_owned()],
        amount,
        allow_v1_template: true,
        ..options(&world)
    };
    let policy = Policy::from_options(&options).unwrap();
    let verified = verify(&capture.disclose(&disclosure).unwrap().0, &policy, world.now_ms).unwrap();
    assert_eq!(verified.report().unwrap().at_least["/cents"], "100");
    assert!(!verified.summary(&[]).under(&policy.at_least).to_string().contains(">= 30000"));
}

#[test]
fn a_bound_is_valid_only_under_a_template() {
    let world = World::new();
    let pesos = page("application/json", r#"{"name":"Ann","balance":6000,"currency":"MXN"}"#);
    let capture = world.exchange(marked(HONEST).0, pesos);
    let judge = |disclosure: &Disclosure, options: &VerifyOptions| {
        let disclosure = Disclosure { reveal_query: vec!["view".to_owned()], ..disclosure.clone() };
        verify(&capture.disclose(&disclosure)?.0, &Policy::from_options(options)?, world.now_ms)
    };
    let asking = VerifyOptions { at_least: vec!["/balance=5000".to_owned()], ..options(&world) };
    // The report would have the borrower's own bound too.
    for (disclosure, options) in [
        (at_least("/balance=5000"), &asking),
        (at_least("/balance=5000"), &options(&world)),
        (reveal(&["/balance"]), &asking),
    ] {
        refused(judge(&disclosure, options), Kind::Policy, "a bound needs a template");
        let allowed =
            judge(&disclosure, &VerifyOptions { allow_v1_template: true, ..options.clone() }).unwrap();
        assert!(allowed.is_valid() && allowed.cautions().concat().contains("The bound has no template"));
    }
    let shown = judge(&reveal(&["body", "/balance"]), &options(&world)).unwrap();
    assert!(shown.is_valid() && !shown.cautions().concat().contains("bound"));
}

#[test]
fn a_header_that_may_choose_another_page_or_an_older_one_is_shown_and_usual() {
    let world = World::new();
    let with = |header: &str, options: &VerifyOptions| {
        judged(&world, &HONEST.replace("Cookie", &format!("{header}\r\nCookie")), &balance(), options)
    };
    for header in [
        "Accept: «application/json»",
        "Accept: application/vnd.bank.sandbox+json",
        "Accept: application/json; currency=MXN",
        "Cache-Control: «no-cache»",
        "Cache-Control: no-cache, max-stale",
        "Cache-Control: only-if-cached",
        "Pragma: «x»",
    ] {
        let name = header.split(':').next().unwrap();
        refused(with(header, &options(&world)), Kind::Policy, &format!("--allow-header {name}"));
        assert!(
            with(header, &VerifyOptions { allow_headers: vec![name.to_owned()], ..options(&world) }).is_ok()
        );
    }
    let browser = "Accept: text/html,application/xml;q=0.9,image/avif,*/*;q=0.8,application/signed-exchange;v=b3;q=0.7\r\n\
                   Cache-Control: max-age=0\r\nPragma: no-cache\r\nCookie";
    let capture = world.exchange(marked(&HONEST.replace("Cookie", browser)).0, balance());
    let (proof, _) = capture
        .disclose(&Disclosure { reveal_query: vec!["view".to_owned()], ..Disclosure::body() })
        .unwrap();
    assert!(verify(&proof, &Policy::from_options(&options(&world)).unwrap(), world.now_ms).is_ok());
}

#[test]
fn no_cookie_but_the_login_and_no_language_goes_along_unless_the_lender_allows_it() {
    let world = World::new();
    for (headers, names) in [
        ("Cookie: «sid=b; mode=demo»", &["Cookie"][..]),
        ("Cookie: «sid=b»", &["Cookie"]),
        ("Cookie: mode=«demo»", &["Cookie"]),
        ("Cookie: sid=b; mode=demo", &["Cookie"]),
        ("Cookie: sid=«b»\r\nCookie: token=«demo»", &["Cookie"]),
        ("Accept-Language: es-MX\r\nUser-Agent: «blindnotary/0.4.0»", &["Accept-Language", "User-Agent"]),
        ("User-Agent: blindnotary/0.4.0 Mobile", &["User-Agent"]),
        ("Origin: «a»\r\nReferer: «b»\r\nSec-Roles: «c»", &["Origin", "Referer", "Sec-Roles"]),
    ] {
        let request = HONEST.replace("Cookie: sid=«b»", headers);
        let flags = Vec::from_iter(names.iter().map(|name| format!("--allow-header {name}")));
        refused(judged(&world, &request, &balance(), &options(&world)), Kind::Policy, &flags.join(" "));
        let allow_headers = Vec::from_iter(names.iter().map(|&name| name.to_owned()));
        let allowing = VerifyOptions { allow_headers, ..options(&world) };
        assert!(judged(&world, &request, &balance(), &allowing).unwrap().is_valid(), "{headers}");
    }
}

#[test]
fn the_logins_of_django_laravel_and_rails_need_no_flag() {
    let world = World::new();
    for name in ["sessionid", "laravel_session", "_session_id"] {
        let request = HONEST.replace("sid=", &format!("{name}="));
        assert!(judged(&world, &request, &balance(), &options(&world)).unwrap().is_valid(), "{name}");
    }
}

#[test]
fn a_second_cookie_cannot_hide_in_the_logins_value() {
    let world = World::new();
    for value in ["«b; mode=demo»", "«b,mode=demo»", "«b mode=demo»", "«b.mode=demo»"] {
        let request = HONEST.replace("«b»", value);
        refused(
            hide(&world, &request, &balance(), &Disclosure::body()),
            Kind::Disclosure,
            "doesn't establish",
        );
    }
    // An earlier format proves nothing about that value.
    let request = HONEST.replace("«b»", "«b; mode=demo»");
    let mut recording = world.exchange(marked(&request).0, balance()).recording;
    as_version_2(&mut recording);
    let capture = world.attest(recording);
    let mut claim = claim(&capture, &request, &balance(), &Disclosure::body());
    claim.fields().edition = blindnotary_page::Edition::V2;
    assert!(!claim.read().unwrap().contents.has_lone_login);
}

#[test]
fn a_prover_shows_only_a_lone_logins_common_name_and_its_own_user_agent() {
    let world = World::new();
    for (header, shown) in [
        ("Cookie: JSESSIONID=9f86d081", "JSESSIONID=⟦8 hidden⟧"),
        ("Cookie: JSESSIONID=9f86d0==", "JSESSIONID=⟦8 hidden⟧"),
        ("Cookie: JSESSIONID=9f86d081; a=b", "⟦24 hidden⟧"),
        ("Cookie: ann.session=9f86d081", "⟦20 hidden⟧"),
        ("User-Agent: blindnotary/0.4.0", "blindnotary/0.4.0"),
        ("User-Agent: Mozilla/5.0", "⟦11 hidden⟧"),
    ] {
        let capture =
            world.exchange(format!("GET / HTTP/1.1\r\nHost: harbor.test\r\n{header}\r\n\r\n"), balance());
        let (proof, _) = capture.disclose(&Disclosure::body()).unwrap();
        let text = world.verify(&proof).unwrap().to_string();
        assert!(text.contains(&format!("{}: {shown}\n", header.split(':').next().unwrap())), "{text}");
    }
}
