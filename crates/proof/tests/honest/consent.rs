//! Without a template, too, nothing surprising reaches a proof before the borrower has agreed to its very text.

use blindnotary_proof::*;

use crate::fixture::*;

const LOGIN: &str = "9f86d081884c7d659a2feaa0c55ad015";
const TOKEN: &str = "4be0643f1d98573b97cdca98a65347dd";
const NAME: &str = r#"{"name":"Ann Lee"}"#;

fn request(target: &str, header: &str) -> String {
    format!("GET {target} HTTP/1.1\r\nHost: harbor.test\r\n{header}\r\n\r\n")
}

fn typed(content_type: &str, body: &str) -> Vec<u8> {
    ok(&format!("Content-Type: {content_type}\r\n"), body.as_bytes())
}

fn html(body: &str) -> Vec<u8> {
    typed(
        "text/html; charset=utf-8",
        &format!("<!DOCTYPE html><html><head><title>A</title></head><body>{body}</body></html>"),
    )
}

fn unasked(selector: &str) -> Disclosure {
    Disclosure { will_review: false, ..reveal(&[selector]) }
}

/// The text of each item that needs consent, but for the plain layout. No proof is made without it, and one is made with it.
#[track_caller]
fn asked(capture: &Capture, disclosure: Disclosure) -> Vec<String> {
    let (_, shown) = capture.disclose(&Disclosure { will_review: true, ..disclosure.clone() }).unwrap();
    let agree = Vec::from_iter(shown.needs_consent().iter().map(|item| item.text.clone()));
    assert_eq!(
        capture.disclose(&disclosure).err().map(|it| it.reason),
        agree.first().map(|_| Some("consent"))
    );
    capture.disclose(&Disclosure { agree: agree.clone(), ..disclosure }).unwrap();
    agree.into_iter().filter(|text| text != "layout").collect()
}

#[test]
fn a_login_in_the_path_is_refused_whatever_else_the_request_has() {
    let world = World::new();
    for header in [
        "Cookie: _ga=GA1.2.1234567890.1700000000",
        "Cookie: theme=midnight",
        "X-Requested-With: XMLHttpRequest",
    ] {
        let fetch = |path: &str| world.exchange(request(path, header), typed("application/json", NAME));
        for login in [LOGIN, "123e4567-e89b-12d3-a456-426614174000"] {
            let capture = fetch(&format!("/s/{login}/accounts"));
            refused(capture.disclose(&reveal(&["/name"])), Kind::Credential, "--show-credential path");
            capture
                .disclose(&Disclosure { show_credentials: vec!["path".into()], ..unasked("/name") })
                .unwrap();
        }
        assert_eq!(asked(&fetch("/v2/accounts/4711/annual-statement-2026"), unasked("/name")), [""; 0]);
    }
}

#[test]
#[should_panic(expected = r#"left: ["32768"]"#)]
fn known_issue_a_number_of_the_query_that_a_page_has_by_chance_needs_consent() {
    let page = typed("application/json", r#"{"cents":32768}"#);
    let capture = World::new().exchange(request("/?size=32768", "Accept: */*"), page);
    assert!(
        asked(&capture, Disclosure { reveal_query: vec!["size".into()], ..Disclosure::body() }).is_empty()
    );
    assert_eq!(asked(&capture, Disclosure::body()), [""; 0]);
}

#[test]
fn a_shown_request_body_keeps_its_secrets() {
    let world = World::new();
    let post = |body: &str| {
        let head = request("/", &format!("Content-Length: {}", body.len())).replace("GET", "POST");
        world.exchange(head + body, typed("application/json", NAME))
    };
    let with_body = || Disclosure { reveal_request_body: true, ..unasked("/name") };
    assert_eq!(asked(&post("view=all&page=2"), with_body()), [""; 0]);
    for (body, secret) in [
        ("user=ann&password=hunter22", "hunter22"),
        ("kennwort=sesame", "sesame"),
        ("cvv=482", "482"),
        (r#"{"a":[{"b":"open sesame"}]}"#, "open sesame"),
    ] {
        assert_eq!(asked(&post(body), with_body()), [secret]);
        assert!(!post(body).disclose(&with_body()).err().unwrap().to_string().contains(secret));
    }
    let reviewed = Disclosure { will_review: true, ..with_body() };
    refused(
        post(&format!(r#"{{"x":"{LOGIN}"}}"#)).disclose(&reviewed),
        Kind::Credential,
        "--show-credential x",
    );
}

#[test]
fn a_token_in_a_whole_page_needs_consent_and_one_that_was_sent_is_refused() {
    let world = World::new();
    let page = html(&format!("<p>Ann Lee</p><a href='/sso?t={TOKEN}'>Go to your cards</a>"));
    let cookie = request("/", &format!("Cookie: S={LOGIN}"));
    assert_eq!(asked(&world.exchange(&cookie, html("<p>Ann Lee</p>")), Disclosure::body()), [""; 0]);
    assert!(asked(&world.exchange(&cookie, &page), Disclosure::body()).concat().contains(TOKEN));
    for (name, value) in
        [("Referer", format!("https://harbor.test/start?t={TOKEN}")), ("Sec-Token", TOKEN.into())]
    {
        let capture = world.exchange(request("/", &format!("{name}: {value}")), &page);
        refused(capture.disclose(&reveal(&["body"])), Kind::Credential, &format!("--show-credential {name}"));
    }
}

#[test]
fn a_token_in_a_header_stays_hidden_or_needs_consent_whatever_its_name() {
    let world = World::new();
    for name in ["ETag", "Server", "X-Next"] {
        let capture = world.exchange(GET, ok(&format!("{name}: \"{TOKEN}\"\r\n"), b"1"));
        assert!(!contains(&capture.disclose(&Disclosure::body()).unwrap().0, TOKEN));
        assert_eq!(asked(&capture, unasked("response")), [TOKEN]);
    }
}

#[test]
fn a_file_needs_consent_only_for_a_token_in_it() {
    let world = World::new();
    let noise = Vec::from_iter(
        (0..100_000_u64).map(|at| (at.pow(3).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8),
    );
    assert_eq!(asked(&world.page("application/pdf", &noise), Disclosure::body()), [""; 0]);
    let with_token = [&noise, format!("({TOKEN})").as_bytes()].concat();
    assert_eq!(asked(&world.page("application/pdf", with_token), Disclosure::body()), [TOKEN]);
}

#[test]
fn consent_is_to_the_very_text() {
    let world = World::new();
    let (first, second) = (world.page("text/plain", TOKEN), world.page("text/plain", LOGIN));
    let refusal = first.disclose(&Disclosure::body()).err().unwrap().to_string();
    assert!(refusal.contains(TOKEN), "{refusal}");
    for given in [refusal.rsplit_once("--agree ").unwrap().1, TOKEN] {
        let agreed = Disclosure { agree: vec![given.to_owned()], ..Disclosure::body() };
        let (proof, _) = first.disclose(&agreed).unwrap();
        assert!(world.verify(&proof).unwrap().needs_consent().is_empty());
        refused(second.disclose(&agreed), Kind::Credential, LOGIN);
    }
}

#[test]
fn what_a_failed_row_shows_needs_consent() {
    let world = World::new();
    let by = |selector: &str, body: &str| asked(&world.exchange(GET, html(body)), unasked(selector));
    let label = |other: &str| {
        by("css:p:text-is('Loan due') + p", &format!("<p>{other}</p><p>Loan due</p><p>Monday</p>"))
    };
    assert!(matches!(&label("Loan &amp; card")[..], [text] if text.starts_with("Loan &")));
    assert_eq!(label("Loan and card"), [""; 0]);
    let kind =
        |other: &str| by("css:[t=CHECKING]", &format!("<a t='{other}'>one</a><a t='CHECKING'>two</a>"));
    assert!(matches!(&kind("CH&#65;RITY")[..], [text] if text.contains('&')));
    assert_eq!(kind("CHARITY"), [""; 0]);
}

#[test]
fn the_markup_and_the_headers_around_a_name_need_consent() {
    let world = World::new();
    let of = |response: Vec<u8>| asked(&world.exchange(GET, response), unasked("#n")).join(" ");
    let around = |attributes: &str| of(html(&format!("<div {attributes}><p id=n>Ann Lee</p></div>")));
    assert_eq!(around("class='wide' title='ann.lee@example.com'"), "");
    assert!(
        around("style='background:url(/photos/ann.lee@example.com.jpg)'").contains("ann.lee@example.com")
    );
    assert_eq!(around("data-in-collections"), "data-in-collections");
    assert_eq!(around("overdrawn"), "overdrawn");
    let named =
        typed("text/html; charset=utf-8; name=\"48151623.html\"", "<!DOCTYPE html><p id=n>Ann Lee</p>");
    assert_eq!(of(named), "name=\"48151623.html\"");
}

#[test]
fn a_key_that_is_the_customers_own_needs_consent() {
    let world = World::new();
    let by_key = |key: &str| {
        let capture = world.page("application/json", format!(r#"{{"a":{{"{key}":{{"n":"Ann"}}}}}}"#));
        asked(&capture, unasked("$.a.*.n"))
    };
    assert_eq!(by_key("48151623"), ["48151623"]);
    assert_eq!(by_key("address_line2"), [""; 0]);
}
