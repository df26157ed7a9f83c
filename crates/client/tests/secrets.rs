//! How many sessions a request without a template may lose. `journal/declared-secrets.md` counts these cases.

use blindnotary_client::{
    Disclosure, Request,
    Secrets::{self, Guessable, Random},
    Template, Values, login_parts,
};
use serde_json::json;

const TOKEN: &str = "9f86d081884c7d65a0c55ad015";
const COOKIES: &str = "Cookie: lang=en; S=TOKEN; _ga=GA1.2.1234567890.1234567890; seen=1";
const CHROMIUM: &str = r#"accept: text/html,application/xhtml+xml,*/*;q=0.8
accept-language: de
authority: b.example
cache-control: max-age=0
if-none-match: W/"5e-1a"
priority: u=0, i
referer: https://b.example/
sec-ch-ua: "Chromium";v="141"
sec-ch-ua-mobile: ?0
sec-ch-ua-platform: "Linux"
sec-fetch-dest: document
sec-fetch-user: ?1
service-worker-navigation-preload: true
upgrade-insecure-requests: 1
user-agent: Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36"#;
const FIREFOX: &str = "User-Agent: Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0
Accept-Language: en-US,en;q=0.5
Accept-Encoding: gzip, deflate, br, zstd
Alt-Used: b.example
Connection: keep-alive
DNT: 1
Origin: https://b.example
Pragma: no-cache
Sec-Fetch-Mode: cors
Sec-GPC: 1
TE: trailers";

/// A request for `target` with these lines as its headers. `TOKEN` stands for a long random value.
fn request(target: &str, headers: &[&str]) -> Request {
    let request = Request::new(&format!("https://b.example{target}").replace("TOKEN", TOKEN)).unwrap();
    let lines = headers.iter().flat_map(|text| text.lines()).map(|line| line.split_once(": ").unwrap());
    lines.fold(request, |request, (name, value)| request.header(name, value.replace("TOKEN", TOKEN)).unwrap())
}

fn secrets(target: &str, headers: &[&str]) -> Secrets {
    request(target, headers).secrets_under(&Disclosure::body())
}

#[test]
fn a_browsers_get_keeps_its_failover() {
    for browser in [CHROMIUM, FIREFOX] {
        for (target, more) in [
            ("/accounts", COOKIES),
            ("/v2/my%20new%20accounts/1;jsessionid=TOKEN?", COOKIES),
            ("/accounts?cursor=TOKEN&filter=", COOKIES),
            ("/api/me", "Authorization: Bearer TOKEN\nContent-Type: application/json"),
            (
                "/api/me",
                "Cookie: S=TOKEN\nX-Requested-With: XMLHttpRequest\nX-CSRF-Token: TOKEN\nx-dtpc: 3$1h2",
            ),
        ] {
            assert_eq!(secrets(target, &[browser, more]), Random, "{target} {more}");
        }
    }
}

#[test]
fn a_short_hidden_value_allows_one_session_whatever_its_name() {
    for (target, header) in [
        ("/?q=4821", ""),
        ("/?4821", ""),
        ("/?a=TOKEN&a=4821", ""),
        ("/?p=%68%75%6e%74%65%72%32%32", ""),
        ("/?p=ééééééééééé", ""),
        ("/?p=correct-horse-battery-staple", ""),
        ("/unlock/4821", ""),
        ("/me;password=hunter", ""),
        ("/", "Cookie: pin=4821"),
        ("/", "Cookie: sid=k3x9v7m2"),
        ("/", "Cookie: p=correct-horse-battery-staple"),
        ("/", "X-Ref: 4821"),
        ("/", "X-Requested-With: 4821"),
        ("/", "Authorization: Bearer 9f86d081884c7d6"),
        ("/", "Authorization: Token 9f86d081884c7d6"),
        ("/", "Authorization: basic YW5uLmFyY2hlckBleGFtcGxlLmNvbTo0NzEx"),
        ("/", "Proxy-Authorization: Basic YW5uLmFyY2hlckBleGFtcGxlLmNvbTo0NzEx"),
    ] {
        assert_eq!(secrets(target, &[FIREFOX, COOKIES, header]), Guessable, "{target} {header}");
    }
}

#[test]
fn three_sessions_need_a_cookie_or_a_bearer_token_of_16_random_characters() {
    for (header, expected) in [
        ("Cookie: S=9f86d081884c7d65", Random),
        ("Authorization: bearer 9f86d081884c7d65", Random),
        ("Cookie: a_very_long_name_of_a_cookie=9f86d081884c7d6; b=1", Guessable),
        ("Cookie: S=\"9f86d081884c7d6\"", Guessable),
        ("X-Auth-Token: TOKEN", Guessable),
        ("", Guessable),
    ] {
        assert_eq!(secrets("/", &[CHROMIUM, header]), expected, "{header}");
    }
}

#[test]
fn a_hidden_body_allows_one_session_and_what_the_proof_shows_is_no_secret() {
    let shown =
        Disclosure { reveal_request_body: true, reveal_query: vec!["month".into()], ..Disclosure::body() };
    for body in
        ["data=user:ann:password:hunter22", r#"<a><param name="password">hunter22</param></a>"#, TOKEN]
    {
        let request = request("/", &[COOKIES]).body(body);
        assert_eq!([&Disclosure::body(), &shown].map(|it| request.secrets_under(it)), [Guessable, Random]);
    }
    assert_eq!(request("/", &[COOKIES]).body("").secrets_under(&Disclosure::body()), Random);
    assert_eq!(request("/?month=3", &[COOKIES]).secrets_under(&shown), Random);
    assert_eq!(request("/?month=3&q=4821", &[COOKIES]).secrets_under(&shown), Guessable);
}

#[test]
fn the_borrower_may_declare_either() {
    for target in ["/", "/?month=3"] {
        for declared in [Guessable, Random] {
            assert_eq!(
                request(target, &[COOKIES]).secrets(declared).secrets_under(&Disclosure::body()),
                declared
            );
        }
    }
}

#[test]
fn a_login_outside_the_headers_is_recognised_beside_a_header_that_changes() {
    let (other, number) = ("5d1f83b72c944a6e9b30c4", "X-Request-Id: 77");
    for (own_query, own_cookie, optional, expected) in [
        ("?t={{t}}&month={{m}}", "", json!([]), vec![TOKEN, "77"]),
        ("", "", json!(["S", "lang"]), vec!["77", other]),
        // Beside a login in a hole, a value that rolls or never changes would only blur it.
        ("?t={{t}}", "S={{s}}", json!(["_ga"]), vec!["77", other]),
    ] {
        let own = json!({
            "url": format!("https://b.example/{own_query}"),
            "headers": { "X-Request-Id": "{{number}}", "Cookie": own_cookie },
            "optional_cookies": optional,
            "content_type": "application/json",
            "json": { "name": "{name}" }
        });
        let template = json!({ "version": 4, "requests": [own], "fields": { "name": { "type": "name" } } });
        let template = Template::parse(&template.to_string()).unwrap();
        let (mut values, cookies) = (Values::default(), COOKIES.replace("TOKEN", other));
        request("/?t=TOKEN&month=3", &[number, &cookies]).give_values(&template, &mut values).unwrap();
        let parts = Vec::from_iter(login_parts(&template, &values).iter().filter_map(|part| part.value));
        assert_eq!(parts, expected, "{own_query}");
    }
}

#[test]
#[should_panic(expected = "it has no failover")]
fn known_issue_a_harmless_short_cookie_allows_only_one_session() {
    assert_eq!(secrets("/accounts", &["Cookie: S=TOKEN"]), Random);
    assert_eq!(secrets("/accounts", &["Cookie: S=TOKEN; theme=dark"]), Random, "it has no failover");
}
