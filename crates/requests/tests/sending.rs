//! Where a template may send a borrower's values, and what it may do in the borrower's name.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use blindnotary_proof::{Choices, Template, Values, template::Observed};
use blindnotary_requests::{
    approval::{check_approved, gets, request_names, unapproved},
    draft::{DraftOptions, draft_template},
    sending::{ALLOW_READS, check_sending},
};
use blindnotary_transport::request::Request;
use serde_json::{Value, json};

const TOKEN: &str = "ann-token-0123456789";
const BANK: &[&str] = &["bank.example"];

/// A template of these requests, each of which gets a page with the link.
fn template(mut requests: Value, holes: Value) -> Template {
    for request in requests.as_array_mut().unwrap() {
        (request["content_type"], request["json"]) = (json!("application/json"), json!({"id": "{id}"}));
    }
    let fields = json!({"id": {"type": "id", "pattern": "c-[0-9]{5,}"}});
    let template =
        json!({"version": 4, "link": "id", "holes": holes, "requests": requests, "fields": fields});
    Template::parse(&template.to_string()).unwrap()
}

fn with_token(url: &str) -> Value {
    json!({"url": url, "headers": {"Authorization": "Bearer {{token}}"}})
}

fn typed() -> Values {
    let mut values = Values::default();
    values.set("token", TOKEN);
    values
}

fn pasted(template: &Template, request: Request) -> Values {
    let mut values = Values::default();
    request
        .header("Authorization", format!("Bearer {TOKEN}"))
        .unwrap()
        .give_values(template, &mut values)
        .unwrap();
    values
}

/// The values that a browser would have after this GET with the token.
fn observed(template: &Template, url: &str) -> Values {
    let headers = [("Authorization".to_owned(), format!("Bearer {TOKEN}"))];
    let request = Observed { method: "GET", url, headers: &headers, body: b"" };
    let mut values = Values::default();
    template.take_login(&request, &mut values);
    values.saw(&request);
    values
}

/// For a borrower who lets the template read.
fn is_sent(template: &Template, values: &Values, allow: &[&str]) -> bool {
    is_sent_with_only(template, values, &[allow, &[ALLOW_READS]].concat())
}

fn is_sent_with_only(template: &Template, values: &Values, allow: &[&str]) -> bool {
    let choices = Choices { allow: allow.iter().map(|&it| it.to_owned()).collect(), ..Choices::default() };
    check_sending(template, values, &choices).is_ok()
}

#[test]
fn no_value_leaves_the_banks_site_unless_the_borrower_names_the_host() {
    for second in [
        with_token("lender.co.uk/"),
        json!({"url": "lender.co.uk/{{token}}"}),
        json!({"url": "lender.co.uk/{{id}}"}),
    ] {
        let template = template(json!([with_token("bank.co.uk/"), second]), json!({}));
        let real = pasted(&template, Request::new("bank.co.uk/").unwrap());
        for values in [&typed(), &real, &observed(&template, "https://bank.co.uk/")] {
            assert!(!is_sent(&template, values, &[]) && !is_sent(&template, values, &["bank.co.uk"]));
            assert!(is_sent(&template, values, &["bank.co.uk", "lender.co.uk"]));
        }
        assert!(is_sent(&template, &real, &["lender.co.uk"]));
    }
}

#[test]
fn a_typed_token_goes_only_to_a_site_that_the_borrower_has_named() {
    let to = |host: &str, login: Option<&str>| {
        let mut json: Value =
            serde_json::from_str(&template(json!([with_token(host)]), json!({})).to_json()).unwrap();
        json.as_object_mut().unwrap().extend(login.map(|login| ("login".to_owned(), json!(login))));
        Template::parse(&json.to_string()).unwrap()
    };
    let signed = |audience: Value| {
        let mut values = Values::default();
        values.set(
            "token",
            &format!("e30.{}.c2ln", BASE64_URL_SAFE_NO_PAD.encode(json!({"aud": audience}).to_string())),
        );
        values
    };
    let mut seen_elsewhere = typed();
    seen_elsewhere.saw(&Observed {
        method: "GET",
        url: "https://api.bank.example/",
        headers: &[],
        body: b"",
    });
    for (values, allow) in [(typed(), BANK), (seen_elsewhere, &[])] {
        assert!(is_sent(&to("api.bank.example/", None), &values, allow));
        assert!(!is_sent(&to("lender.example/", None), &values, allow));
        assert!(is_sent(&to("lender.example/", None), &values, &["lender.example"]));
    }
    // A thief writes `login` too, and may be a tenant of the site that a token names.
    for (login, values) in [
        (None, typed()),
        (Some("https://lender.example/login"), typed()),
        (None, signed(json!("https://bank.lender.example"))),
    ] {
        assert!(!is_sent(&to("lender.example/collect", login), &values, &[]));
    }
    assert!(!is_sent(&to("lender.example/collect", None), &typed(), &["GET lender.example/collect"]));
}

#[test]
fn flags_without_a_url_reach_no_second_site_under_another_name() {
    for second in [
        json!({"url": "lender.example/", "headers": {"Cookie": "S={{other}}"}}),
        json!({"url": "lender.example/", "optional_cookies": ["S"]}),
    ] {
        let template = template(json!([{"url": "bank.example/"}, second]), json!({}));
        let mut values = Values::default();
        let flags = Request::new("bank.example/").unwrap().header("Cookie", "S=hush").unwrap();
        flags.give_login(&template, &mut values).unwrap();
        assert!(!is_sent(&template, &values, &[]));
    }
}

#[test]
fn under_an_allowed_name_a_typed_value_moves_and_a_seen_login_stays() {
    let of = |second| template(json!([with_token("www.bank.co.uk/"), second]), json!({}));
    for (second, moves_login) in [
        (with_token("www.bank.co.uk/{{id}}"), false),
        (with_token("api.bank.co.uk/"), true),
        (json!({"url": "www.bank.co.uk/?q={{token}}"}), true),
    ] {
        let template = of(second);
        assert!(is_sent(&template, &typed(), &["bank.co.uk"]));
        assert_eq!(is_sent(&template, &observed(&template, "https://www.bank.co.uk/"), &[]), !moves_login);
    }
}

/// What an extension knows: the token in a GET of each `visited` URL, and the browser's cookies for each request.
fn in_browser(template: &Template, visited: &[&str]) -> Values {
    let mut values = observed(template, visited[0]);
    let (cookies, saved) = ([("Cookie".to_owned(), "lang=en".to_owned())], template.requests().iter());
    let saved = Vec::from_iter(saved.map(|request| format!("https://{}/", request.host())));
    visited[1..].iter().for_each(|url| values.saw(&Observed { method: "GET", url, headers: &[], body: b"" }));
    saved.iter().for_each(|url| values.saw(&Observed { method: "", url, headers: &cookies, body: b"" }));
    values
}

#[test]
fn a_name_covers_what_is_under_it_and_never_a_sibling() {
    for (host, allowed, is_covered) in [
        ("acme.payroll.test", "acme.payroll.test", true),
        ("api.acme.payroll.test", "ACME.payroll.test", true),
        ("acme.payroll.test", "payroll.test", true),
        ("lender.payroll.test", "acme.payroll.test", false),
        ("xacme.payroll.test", "acme.payroll.test", false),
        ("payroll.test", "acme.payroll.test", false),
        ("lender.co.uk", "co.uk", false),
        ("lender.github.io", "github.io", false),
    ] {
        let template = template(json!([with_token(host)]), json!({}));
        assert_eq!(is_sent(&template, &typed(), &[allowed]), is_covered, "{host} {allowed}");
    }
}

#[test]
fn a_request_that_was_pasted_or_seen_vouches_for_no_other_host() {
    let own = "https://acme.payroll.test/";
    for second in [with_token("lender.payroll.test/"), json!({"url": "lender.payroll.test/{{id}}"})] {
        let template = template(json!([with_token(own), second]), json!({}));
        let mut typed_beside = typed();
        Request::new(own).unwrap().give_values(&template, &mut typed_beside).unwrap();
        for values in
            [typed_beside, pasted(&template, Request::new(own).unwrap()), in_browser(&template, &[own])]
        {
            assert!(
                !is_sent(&template, &values, &[]) && !is_sent(&template, &values, &["acme.payroll.test"])
            );
            assert!(is_sent(&template, &values, &["lender.payroll.test"]));
        }
    }
    // The link may go to another host of the site once the bank's own page has called that.
    let template = template(json!([with_token(own), {"url": "api.payroll.test/{{id}}"}]), json!({}));
    assert!(is_sent(&template, &in_browser(&template, &[own, "https://api.payroll.test/news"]), &[]));
}

/// What is sent for a template of one request, with the values of a pasted one. There is nothing if a value is missing.
fn refilled(request: Value, url: &str, cookies: &str) -> Option<String> {
    let template = template(json!([request]), json!({}));
    let values = pasted(&template, Request::new(url).unwrap().header("Cookie", cookies).unwrap());
    let sent = String::from_utf8(template.fill(0, &values).ok()?.to_vec()).unwrap();
    assert!(is_sent_with_only(&template, &values, &[]), "{sent}");
    Some(sent)
}

#[test]
fn a_key_that_comes_twice_in_a_query_is_sent_as_it_was_pasted_or_not_at_all() {
    for (own, pasted, is_sent) in [
        ("a={{x}}&a={{y}}", "a=1&a=2", true),
        ("a=1&b=0&a={{y}}", "a=1&b=0&a=2", true),
        ("a={{x}}&b={{x}}", "a=1&b=1", true),
        ("a={{x}}&a={{x}}", "a=1&a=2", false),
        ("a={{x}}&b={{x}}", "a=1&b=2", false),
        ("a={{x}}&a={{y}}", "a=1", false),
        ("a={{x}}", "a=1&a=2", false),
    ] {
        let sent =
            refilled(json!({"url": format!("bank.example/?{own}")}), &format!("bank.example/?{pasted}"), "");
        let target = sent.as_ref().and_then(|sent| sent.split(' ').nth(1));
        assert_eq!(target, is_sent.then_some(&*format!("/?{pasted}")), "{own}");
    }
}

#[test]
fn a_cookie_that_comes_twice_is_sent_with_both_values_in_their_order() {
    let with = |own: &str| json!({"url": "bank.example/", "headers": {"Cookie": own}});
    let optional = json!({"url": "bank.example/", "optional_cookies": ["c"]});
    for request in [with("c={{x}}; c={{y}}"), with("c=2; c={{y}}"), optional] {
        let sent = refilled(request, "bank.example/", "c=2; c=1").unwrap();
        assert!(sent.contains("\r\nCookie: c=2; c=1\r\n"), "{sent}");
    }
    assert_eq!(refilled(with("c={{x}}; c={{y}}"), "bank.example/", "c=2"), None);
}

#[test]
fn no_second_cookie_of_a_holes_name_is_dropped_unless_the_borrower_chooses() {
    let template = template(json!([{"url": "bank.example/", "headers": {"Cookie": "c={{x}}"}}]), json!({}));
    let request = |cookies: &str| Request::new("bank.example/").unwrap().header("Cookie", cookies).unwrap();
    let mut without_url = Values::default();
    request("c=ann; c=eve").give_login(&template, &mut without_url).unwrap();
    for mut values in [pasted(&template, request("c=ann; c=eve")), without_url] {
        let choices = Choices { allow: vec![BANK[0].into(), ALLOW_READS.into()], ..Choices::default() };
        let refusal = check_sending(&template, &values, &choices).unwrap_err().to_string();
        assert!(refusal.contains("has the cookie c twice") && !refusal.contains("eve"), "{refusal}");
        values.set("x", "eve");
        assert!(is_sent(&template, &values, BANK));
    }
    assert!(is_sent(&template, &pasted(&template, request("c=ann; d=1; c=ann; d=2")), &[]));
}

#[test]
fn an_own_key_changes_only_numbers_and_dates() {
    for (keys, posted, own, is_harmless) in [
        ("op", r#"{"op":"getBalance"}"#, r#"{"op":"closeAccount"}"#, false),
        ("op", r#"{"page":1}"#, r#"{"page":1,"op":"closeAccount"}"#, false),
        ("calls.do", r#"{"calls":[{"do":"list"}]}"#, r#"{"calls":[{"do":"close"}]}"#, false),
        ("call", r#"{"call":{"list":1}}"#, r#"{"call":{"close":1}}"#, false),
        ("preview", r#"{"preview":true}"#, r#"{"preview":false}"#, false),
        ("preview", r#"{"preview":true}"#, "{}", false),
        ("cmd", "cmd=list", "cmd=close", false),
        ("cmd", "cmd=list", "cmd=list&%63md=close", false),
        ("list close", "list=1", "close=1", false),
        ("cmd", "cmd=list1", "cmd=close1", false),
        ("cmd", "n=1", "n=1&cmd=dec", false),
        ("from", "from=01-Dec-2026", "from=01-Oct-2026", true),
        ("from", r#"{"from":"12/1/2026 1:00 PM"}"#, r#"{"from":"10/1/2026 12:00 AM"}"#, true),
        ("from", r#"{"from":"Tue, 01 Dec 2026 GMT"}"#, r#"{"from":"Thu, 01 Oct 2026 GMT"}"#, true),
        ("range", "range=30d", "range=90d", true),
        ("range", "range=LAST_30_DAYS", "range=LAST_120_DAYS", true),
        ("days", "cmd=list&days=30", "cmd=list&days=90", true),
        ("from", "cmd=list", "cmd=list&from=10%2F07%2F2026", true),
        ("f", r#"{"f":{"to":null,"type":"all"}}"#, r#"{"f":{"type":"all","to":"2026-10-07T00:00Z"}}"#, true),
    ] {
        let kind =
            if own.starts_with('{') { "application/json" } else { "application/x-www-form-urlencoded" };
        let mut request = transfer(own);
        request["headers"]["Content-Type"] = kind.into();
        request["own_keys"] = keys.split(' ').collect();
        let template = template(json!([request]), json!({}));
        let made = Request::new("bank.example/pay").unwrap().header("Content-Type", kind).unwrap();
        let values = pasted(&template, made.body(posted));
        assert_eq!(is_sent(&template, &values, &["bodies"]), is_harmless, "{own}");
        assert!(is_sent(&template, &values, &["POST bank.example/pay"]), "{own}");
    }
}

/// Whether `bodies` lets a list's later pages have the body `own`, with a cursor of digits.
fn is_cursor_sent(key: &str, posted: &str, own: &str) -> bool {
    is_body_sent(&by_cursor(key, posted, own, "0-9"), posted, &[])
}

/// A list whose later pages have the body `own`. Its first has the `posted` one, and gives `next` in this `alphabet`.
fn by_cursor(key: &str, posted: &str, own: &str, alphabet: &str) -> Template {
    let mut request = transfer(posted);
    request["headers"]["Content-Type"] = "application/json".into();
    request["content_type"] = "application/json".into();
    request["own_keys"] = json!([key]);
    request["repeatable"] = true.into();
    request["no_uploads"] = true.into();
    request["pages"] = json!({"most": 4, "cursor": "next", "body": own});
    request["json"] = json!({"id": "{id}", "next": "{next}", "rows": [{"tx": "{tx}"}]});
    request["lists"] = json!({"/rows": {"take": "some", "most": 4, "distinct": "tx"}});
    let fields = json!({"id": {"type": "id", "pattern": "c-[0-9]{5,}"}, "tx": {"type": "id"}});
    let template = json!({"version": 4, "link": "id", "requests": [request], "fields": fields,
        "holes": {"next": {"alphabet": alphabet}}});
    Template::parse(&template.to_string()).unwrap()
}

fn is_body_sent(template: &Template, posted: &str, allow: &[&str]) -> bool {
    let made = Request::new("bank.example/pay").unwrap().header("Content-Type", "application/json").unwrap();
    is_sent(template, &pasted(template, made.body(posted)), &[&["bodies", "repeats"], allow].concat())
}

#[test]
fn a_hole_at_an_own_key_carries_no_word_that_a_page_has_echoed() {
    let is_echo_sent = |holes: Value| {
        let mut requests = [with_token("bank.example/find?q=close"), transfer(r#"{"n":1,"do":"{{q}}"}"#)];
        requests.iter_mut().for_each(|request| request["content_type"] = "application/json".into());
        requests[0]["json"] = json!({"id": "{id}", "q": "{q}"});
        requests[1]["json"] = json!({"id": "{id}"});
        requests[1]["headers"]["Content-Type"] = "application/json".into();
        requests[1]["own_keys"] = json!(["do"]);
        requests[1]["no_uploads"] = true.into();
        let fields = json!({"id": {"type": "id", "pattern": "c-[0-9]{5,}"}, "q": {"type": "id"}});
        let template =
            json!({"version": 4, "link": "id", "holes": holes, "requests": requests, "fields": fields});
        is_body_sent(&Template::parse(&template.to_string()).unwrap(), r#"{"n":1}"#, &[])
    };
    assert!(!is_echo_sent(json!({})));
    assert!(is_echo_sent(json!({"q": {"alphabet": "0-9"}})));
}

#[test]
fn a_cursor_is_no_further_item_beside_a_word() {
    assert!(!is_cursor_sent("do", r#"{"do":["list"]}"#, r#"{"do":["list","{{next}}"]}"#));
    assert!(!is_cursor_sent("do", r#"{"do":["list",null]}"#, r#"{"do":["{{next}}","list"]}"#));
    assert!(is_cursor_sent("do", r#"{"do":["list",null]}"#, r#"{"do":["list","{{next}}"]}"#));
    assert!(is_cursor_sent("after", r#"{"n":1}"#, r#"{"n":1,"after":"{{next}}"}"#));
}

#[test]
fn a_cursor_with_letters_could_name_an_operation_and_needs_its_request_allowed() {
    let (posted, own) = (r#"{"n":1}"#, r#"{"n":1,"action":"{{next}}"}"#);
    let template = by_cursor("action", posted, own, "A-Za-z0-9");
    assert!(!is_body_sent(&template, posted, &[]));
    assert!(is_body_sent(&template, posted, &["POST bank.example/pay"]));
    assert!(is_cursor_sent("action", posted, own));
}

#[test]
fn a_posted_value_doesnt_vouch_for_a_hole_that_a_list_will_overwrite() {
    let posting = |body: &str| {
        let mut request = transfer(body);
        request["headers"]["Content-Type"] = "application/json".into();
        (request["repeatable"], request["no_uploads"]) = (true.into(), true.into());
        (request["content_type"], request["json"]) = ("application/json".into(), json!({"of": "{of}"}));
        request
    };
    let listing = |mut request: Value, pages: Value| {
        request["content_type"] = "application/json".into();
        request["json"] = json!({"of": "{of}", "next": "{next}", "rows": [{"tx": "{tx}"}]});
        request["lists"] = json!({"/rows": {"take": "some", "most": 4, "distinct": "tx"}});
        request["pages"] = pages;
        request
    };
    let is_sent = |requests: Value, posted: &str| {
        let fields = json!({"of": {"type": "id", "pattern": "c-[0-9]{5,}"}, "tx": {"type": "id"}});
        let template = json!({"version": 4, "link": "of", "requests": requests, "fields": fields});
        is_body_sent(&Template::parse(&template.to_string()).unwrap(), posted, &[])
    };
    let (posted, shared, apart) =
        (r#"{"op":"view","n":1}"#, r#"{"op":"{{next}}","n":1}"#, r#"{"op":"{{op}}","n":1}"#);
    let pages = json!({"most": 2, "cursor": "next", "url": "bank.example/tx?after={{next}}"});
    let by_get = listing(with_token("bank.example/tx"), pages);
    assert!(!is_sent(json!([by_get, posting(shared)]), posted));
    assert!(is_sent(json!([by_get, posting(apart)]), posted));
    let pages = json!({"most": 2, "cursor": "next", "body": r#"{"op":"{{next}}","n":2}"#});
    let mut by_post = listing(posting(posted), pages);
    by_post["own_keys"] = json!(["n"]);
    assert!(!is_sent(json!([posting(shared), by_post]), posted));

    let for_each = |mut file: Value| {
        let mut list = with_token("bank.example/list");
        (list["content_type"], list["json"]) = ("application/json".into(), json!([{"id": "{id}"}]));
        list["lists"] = json!({"": {"take": "some", "most": 3, "distinct": "id"}});
        file.as_object_mut().unwrap().remove("json");
        (file["content_type"], file["document"]) = ("application/pdf".into(), "Statement".into());
        file["pages"] = json!({"most": 3, "each": "id"});
        let template = json!({"version": 4, "link_by_login": true, "requests": [list, file],
            "fields": {"id": {"type": "id", "show": true}}});
        is_body_sent(&Template::parse(&template.to_string()).unwrap(), posted, &[])
    };
    let mut by_post = posting(r#"{"op":"{{id}}","n":2}"#);
    by_post["own_keys"] = json!(["n"]);
    assert!(!for_each(by_post));
    assert!(for_each(with_token("bank.example/file/{{id}}")));
}

#[test]
fn one_post_vouches_for_one_body_of_the_templates_own_and_each_is_shown() {
    let with_bodies = |bodies: &[&str]| {
        let mut requests = Vec::from_iter(bodies.iter().map(|body| transfer(body)));
        requests.iter_mut().for_each(|request| request["own_keys"] = json!(["copies"]));
        template(requests.into(), json!({}))
    };
    let made = || Request::new("bank.example/pay").unwrap().body("copies=1");
    let [one, two] = [&["copies=2"][..], &["copies=1", "copies=999"]].map(with_bodies);
    assert!(is_sent(&one, &pasted(&one, made()), &["bodies"]));
    let values = pasted(&two, made());
    let refusal = check_sending(&two, &values, &Choices::default()).unwrap_err().to_string();
    assert!(refusal.contains("copies=1") && refusal.contains("copies=999"), "{refusal}");
    assert!(!is_sent(&two, &values, &["bodies"]));
    assert!(is_sent(&two, &values, &["bodies", "repeats"]));
}

#[test]
fn a_post_goes_to_two_notaries_only_on_the_borrowers_word() {
    let twice = |mut request: Value| {
        request["repeatable"] = true.into();
        let mut text: Value = template(json!([request]), json!({})).to_json().parse().unwrap();
        text["notaries"] = 2.into();
        Template::parse(&text.to_string()).unwrap()
    };
    let post = twice(transfer("sum=5"));
    let values = pasted(&post, Request::new("bank.example/pay").unwrap().body("sum=5"));
    assert!(!is_sent(&post, &values, &[]));
    assert!(is_sent(&post, &values, &["repeats"]));
    assert!(is_sent(&twice(with_token("bank.example/")), &typed(), BANK));
}

#[test]
fn one_hole_never_takes_two_cookies_values() {
    let with = |own: &str| json!({"url": "bank.example/", "headers": {"Cookie": own}});
    for (own, differing, equal) in
        [("c={{x}}; c={{x}}", "c=2; c=1", "c=2; c=2"), ("c={{x}}; d={{x}}", "c=2; d=1", "c=2; d=2")]
    {
        assert_eq!(refilled(with(own), "bank.example/", differing), None, "{own}");
        assert!(refilled(with(own), "bank.example/", equal).unwrap().contains(equal));
    }
}

#[test]
fn a_pasted_request_vouches_for_no_fixed_cookie_under_the_name_of_its_own() {
    for (own, cookies, is_same) in [
        ("c=9; c={{x}}", "c=9; c=1", true),
        ("c=9; c={{x}}", "c=2; c=1", false),
        ("c=9; c={{x}}", "c=1; c=9", false),
        ("c={{x}}; c=9", "c=1", false),
        ("c={{x}}", "c=1", true),
    ] {
        let post = json!([{"method": "POST", "url": "bank.example/", "headers": {"Cookie": own}}]);
        let template = template(post, json!({}));
        let made = Request::new("bank.example/").unwrap().body("").header("Cookie", cookies).unwrap();
        let mut values = Values::default();
        made.without_header("Content-Type").give_values(&template, &mut values).unwrap();
        assert_eq!(is_sent(&template, &values, &[]), is_same, "{own} for {cookies}");
    }
}

#[test]
fn a_name_with_a_port_covers_only_that_port() {
    let template = template(json!([with_token("api.bank.example:8443/me")]), json!({}));
    for (host, request, is_covered) in [
        ("bank.example", "GET api.bank.example/me", true),
        ("bank.example:8443", "GET api.bank.example:8443/me", true),
        ("api.bank.example:8443", ALLOW_READS, true),
        ("api.bank.example:443", ALLOW_READS, false),
        ("bank.example:9443", ALLOW_READS, false),
        ("bank.example", "GET api.bank.example:443/me", false),
    ] {
        assert_eq!(is_sent_with_only(&template, &typed(), &[host, request]), is_covered, "{host} {request}");
    }
    let refusal = check_sending(&template, &typed(), &Choices::default()).unwrap_err().to_string();
    assert!(refusal.contains("to api.bank.example:8443,"), "{refusal}");
}

#[test]
fn only_a_request_that_reads_or_that_the_borrower_made_is_sent_unasked() {
    let post = |url: &str, body: &str| {
        let headers = json!({"Authorization": "Bearer {{token}}", "Content-Type": "application/json"});
        template(
            json!([{"method": "POST", "url": url, "headers": headers, "body": body, "repeatable": true}]),
            json!({}),
        )
    };
    let made = |url: &str, body: &str| {
        Request::new(url).unwrap().header("Content-Type", "application/json").unwrap().body(body)
    };
    let search = post("bank.example/search?a=1", r#"{"b":2}"#);
    assert!(!is_sent(&search, &typed(), &[]) && !is_sent(&search, &typed(), &["bank.example"]));
    assert!(is_sent(&search, &typed(), &["bank.example", "POST bank.example/search?a=1"]));
    for (query, body, is_same) in
        [("a=1", r#"{"b":2}"#, true), ("a=2", r#"{"b":2}"#, false), ("a=1", r#"{"b":3}"#, false)]
    {
        let values = pasted(&search, made(&format!("bank.example/search?{query}"), body));
        assert_eq!(is_sent(&search, &values, &[]), is_same);
    }
    for (header, is_same) in [
        ("Referer", true),
        ("X-Request-Id", false),
        ("Save-Data", true),
        ("X-B3-SpanId", true),
        ("X-Dry-Run", false),
        ("Idempotency-Key", false),
    ] {
        let with_more = made("bank.example/search?a=1", r#"{"b":2}"#).header(header, "1").unwrap();
        assert_eq!(is_sent(&search, &pasted(&search, with_more), &[]), is_same, "{header}");
    }
    let with_id = made("bank.example/search?a=1", r#"{"b":2}"#).header("X-Request-Id", "1").unwrap();
    assert!(is_sent(&search, &pasted(&search, with_id), &["repeats"]));
    for (path, body, only_reads) in [
        ("graphql", r#"{"query":"{me{id}}"}"#, true),
        ("graphql", r#"{"query":"mutation{pay}"}"#, false),
        ("graphql", r#"{"query":"{me{mutations{amount}}}"}"#, true),
        ("graphql", r#"{"query":"query($method:ID){paid(method:$method){id}}"}"#, true),
        ("graphql", r#"{"query":"{me{id}}","variables":{"x":"&query=mutation{pay}&"}}"#, false),
        ("graphql", r#"{"query":"{me{id}}","to":"lender"}"#, false),
        ("confirm/../graphql", r#"{"query":"{me{id}}"}"#, false),
        ("confirm", r#"{"query":"{me{id}}"}"#, false),
    ] {
        assert_eq!(
            is_sent(&post(&format!("bank.example/{path}"), body), &typed(), BANK),
            only_reads,
            "{body}"
        );
    }
    for (query, only_reads) in [
        ("_method=DELETE", false),
        ("_method=,DELETE", false),
        ("_method=%2C+;delete", false),
        ("_method=&then=delete", true),
        ("%5Fmethod=DELETE", false),
        (".method=put", false),
        ("method=POST", false),
        ("query=%6Dutation%7Bpay%7D", false),
        ("query=%7Bme%7Bmutations%7D%7D", true),
        ("query%5B%5D=mutation%7Bpay%7D", false),
        ("json=%7B%22query%22:%22mutation+P%7Bpay%7D%22%7D", false),
        ("params=%7B%22_method%22:%22DELETE%22%7D", false),
        ("%24httpMethod=POST", false),
        ("query=%7Bme%7Bmutations%7Bid%7D%7D%7D", true),
        ("type=mutation&filter=%7B%7D", true),
        ("method=posts.list", true),
        ("payment_method=card", true),
        ("$method=MERGE", false),
        ("method=%27DELETE%27", false),
        ("_method=LOCK", false),
        ("_%u006dethod=DELETE", false),
        ("query=%u006dutation%7Bpay%7D", false),
        ("include=_methods&post=1", true),
    ] {
        let get = template(json!([with_token(&format!("bank.example/?{query}"))]), json!({}));
        assert_eq!(is_sent(&get, &typed(), BANK), only_reads, "{query}");
    }
    for (body, only_reads) in [
        ("_method=DELETE", false),
        (r#"{"httpMethod": "PUT"}"#, false),
        (r#"{"method":["\tPUT"]}"#, false),
        (r#"{"query":"\u006dutation{pay}"}"#, false),
        (r#"{"query":"mutation\n{pay}"}"#, false),
        (r#"{"type":"mutation","query":{"match_all":{}}}"#, true),
        ("from=2027-01-01&payment_method=card", true),
    ] {
        let mut get = with_token("bank.example/");
        (get["method"], get["body"]) = (json!("GET"), json!(body));
        assert_eq!(is_sent(&template(json!([get]), json!({})), &typed(), BANK), only_reads, "{body}");
    }
}

#[test]
fn every_part_of_a_request_is_judged_alike_and_by_its_values() {
    let get = |url: &str, (name, value): (&str, &str)| {
        let mut request = with_token(url);
        request["headers"][name] = json!(value);
        template(json!([request]), json!({}))
    };
    for (header, only_reads) in [
        (("Cookie", "_method=DELETE"), false),
        (("X-HTTP-Method", "LOCK"), false),
        (("X-Method-Override", "LOCK"), false),
        (("X-Request-Method", "PUT"), false),
        (("X-Query", "mutation{pay}"), false),
        (("X-Auth-Method", "bearer"), true),
        (("Cookie", "login_method=password"), true),
    ] {
        assert_eq!(is_sent(&get("bank.example/", header), &typed(), BANK), only_reads, "{header:?}");
    }
    for (target, value, only_reads) in [
        ("a;_method=DELETE", "", false),
        ("payment-methods/{{Way}}", "post", true),
        ("?payment_method={{Way}}", "card", true),
        ("?payment_method={{Way}}", "%44ELETE", false),
        ("?httpMethod={{Way}}", "lock", false),
        // A response gives this hole its value.
        ("?method={{id}}", "card", false),
    ] {
        let mut values = typed();
        values.set("Way", value);
        values.set("id", value);
        let get = get(&format!("bank.example/{target}"), ("Accept", "*/*"));
        assert_eq!(is_sent(&get, &values, BANK), only_reads, "{target} {value}");
    }
}

#[test]
fn allowing_reads_names_no_host() {
    for requests in
        [json!([with_token("reads/")]), json!([with_token("bank.example/"), with_token("READS/")])]
    {
        let template = template(requests, json!({}));
        assert!(!is_sent(&template, &typed(), BANK) && !is_sent(&template, &typed(), &["Reads"]));
    }
    assert!(is_sent(&template(json!([with_token("reads/")]), json!({})), &typed(), &["https://reads"]));
}

#[test]
fn a_get_is_sent_only_if_the_borrower_made_it_or_allows_it() {
    let url = "bank.example/transfer?to=lender&amount=100";
    let get = template(json!([with_token(url)]), json!({}));
    let made = |url: &str| pasted(&get, Request::new(url).unwrap().header("X-Theme", "dark").unwrap());
    for (values, host) in
        [(typed(), BANK), (made("bank.example/"), &[]), (made("bank.example/transfer"), &[])]
    {
        let allowing = |what: &str| is_sent_with_only(&get, &values, &[host, &[what]].concat());
        assert!(!allowing("bank.example") && !allowing("GET bank.example/"));
        for other in ["", "?to=lender", "?to=Lender&amount=100", "?to=lender&amount=1000"] {
            assert!(!allowing(&format!("GET bank.example/transfer{other}")), "{other}");
        }
        assert!(allowing("get Bank.example/transfer?to=lender&amount=100") && allowing(ALLOW_READS));
    }
    assert!(is_sent_with_only(&get, &made(url), &[]));

    let mut with_header = with_token(url);
    with_header["headers"]["X-Confirm"] = json!("yes");
    assert!(!is_sent_with_only(&template(json!([with_header]), json!({})), &made(url), &[]));
    let public = template(json!([{"url": "bank.example/rates"}]), json!({}));
    assert!(is_sent_with_only(&public, &Values::default(), &[]));
}

fn transfer(body: &str) -> Value {
    let headers =
        json!({"Authorization": "Bearer {{token}}", "Content-Type": "application/x-www-form-urlencoded"});
    json!({"method": "POST", "url": "bank.example/pay", "headers": headers, "body": body})
}

#[test]
fn one_request_of_the_borrowers_vouches_for_one_post() {
    let allow = ["bank.example", "POST bank.example/pay"];
    let made = Request::new("bank.example/pay").unwrap().body("to=a&sum=5");
    let twice = [allow[0], allow[1], allow[1]];
    for bodies in [&["to=a&sum=5"][..], &["to=a&sum=5", "to=a&sum=5"], &["to=a&sum=5", "sum=5&to=a"]] {
        for is_repeatable in [false, true] {
            let mut requests = Vec::from_iter(bodies.iter().map(|body| transfer(body)));
            requests.iter_mut().for_each(|request| request["repeatable"] = is_repeatable.into());
            let (template, is_one) = (template(requests.into(), json!({})), bodies.len() == 1);
            assert_eq!(is_sent(&template, &pasted(&template, made.clone()), &[]), is_one, "{bodies:?}");
            assert_eq!(is_sent(&template, &typed(), &allow), is_one, "{bodies:?}");
            assert!(is_sent(&template, &typed(), &twice));
        }
    }
}

#[test]
fn a_saved_cookie_of_a_site_lets_nothing_else_go_there() {
    let with_jar = |template: &Template| {
        let mut values = typed();
        let headers = [("Cookie".to_owned(), "own=saved-for-lender".to_owned())];
        let saved = Observed { method: "", url: "https://lender.example/", headers: &headers, body: b"" };
        template.take_login(&saved, &mut values);
        values.saw(&saved);
        values.offer_cookie("lender.example", "typed", "hush");
        values
    };
    for (request, is_own) in [
        (with_token("lender.example/"), false),
        (json!({"url": "lender.example/{{token}}"}), false),
        (json!({"url": "lender.example/", "optional_cookies": ["typed"]}), false),
        (json!({"url": "lender.example/", "optional_cookies": ["own"]}), true),
        (json!({"url": "lender.example/", "headers": {"Cookie": "own={{own}}"}}), true),
    ] {
        let template = template(json!([request]), json!({}));
        assert_eq!(is_sent(&template, &with_jar(&template), BANK), is_own, "{request}");
        assert!(is_sent(&template, &with_jar(&template), &["lender.example"]));
    }
}

#[test]
fn a_post_keeps_its_cookies_values_and_what_may_stop_a_second_payment() {
    let mut request = transfer("sum=5");
    request["headers"]["Cookie"] = json!("mode=preview");
    let template = template(json!([request]), json!({}));
    for (cookie, header, is_same) in [
        ("mode=preview", "X-Dtpc", true),
        ("mode=preview", "X-Instana-T", true),
        ("mode=live", "Referer", false),
        ("mode=preview", "X-Request-Id", false),
    ] {
        let made = Request::new("bank.example/pay").unwrap().body("sum=5").header("Cookie", cookie).unwrap();
        let values = pasted(&template, made.header(header, "1").unwrap());
        assert_eq!(is_sent(&template, &values, &[]), is_same, "{cookie} {header}");
    }
}

#[test]
fn a_shell_reads_the_advised_flag_as_it_was_meant() {
    for path in ["/me", "/Customers('me')", "/me'$(date)'", "/me?a=1&b=2"] {
        let template = template(json!([with_token(&format!("bank.example{path}"))]), json!({}));
        let choices = Choices { allow: vec![BANK[0].into()], ..Choices::default() };
        let advice = check_sending(&template, &typed(), &choices).unwrap_err().to_string();
        let (_, word) = advice.split_once("add --allow ").unwrap();
        let read =
            std::process::Command::new("sh").args(["-c", &format!("printf %s {word}")]).output().unwrap();
        assert!(
            is_sent_with_only(&template, &typed(), &[BANK[0], str::from_utf8(&read.stdout).unwrap()]),
            "{word}"
        );
    }
}

#[test]
fn a_drafted_post_is_the_very_request_with_its_id() {
    let made = |id: &str| {
        let request = Request::new("bank.example/accounts").unwrap().body(r#"{"limit":5}"#);
        request.header("Content-Type", "application/json").unwrap().header("X-Request-Id", id).unwrap()
    };
    let draft = |request: Request, holes: &[&str], omitted: &[&str]| {
        let names = |names: &[&str]| Vec::from_iter(names.iter().map(|&it| it.to_owned()));
        let constants = names(&["path", "request-body"]);
        let options = DraftOptions {
            constants,
            holes: names(holes),
            omitted: names(omitted),
            ..DraftOptions::default()
        };
        let request = request.header("Authorization", format!("Bearer {TOKEN}")).unwrap();
        draft_template(&request, &options).unwrap()
    };
    let own = || made("123e4567-e89b-12d3-a456-426614174000");
    assert!(draft(own(), &[], &[]).undecided.iter().any(|(name, _)| name == "request_id"));
    let text = draft(own(), &["request_id"], &["headers"]).text.unwrap();
    assert!(!text.contains("123e4567"), "{text}");
    let mut file: serde_json::Value = serde_json::from_str(&text).unwrap();
    file["fields"] = json!({"holder": {"type": "name"}});
    file["requests"][0]["content_type"] = json!("application/json");
    file["requests"][0]["json"] = json!({"name": "{holder}"});
    let template = Template::parse(&file.to_string()).unwrap();
    let values = pasted(&template, made("0b7f3c1e-5d2a-4c68-9e41-7a90c3d2f615"));
    assert!(is_sent_with_only(&template, &values, &[]), "{text}");

    let get = Request::new("bank.example/accounts").unwrap().header("X-Request-Id", "7").unwrap();
    assert!(!draft(get, &[], &[]).text.unwrap().contains("X-Request-Id"));
}

#[test]
fn a_draft_records_roughly_how_long_each_login_and_each_long_value_is() {
    let request = |login: usize| {
        let request =
            Request::new(&format!("bank.example/me?pin={login}&state={}", "s".repeat(300))).unwrap();
        request.header("Cookie", format!("id={}; csrf={login}", "x".repeat(login))).unwrap()
    };
    let options = DraftOptions {
        holes: ["id", "csrf", "pin", "state"].map(str::to_owned).into(),
        other_login: Some(request(3000)),
        ..DraftOptions::default()
    };
    let text = draft_template(&request(2100), &options).unwrap().text.unwrap();
    let usual = |length: usize| json!({ "usual_length": length });
    assert_eq!(
        serde_json::from_str::<serde_json::Value>(&text).unwrap()["holes"],
        json!({"id": usual(3072), "csrf": usual(256), "state": usual(512)})
    );
}

/// Whether a proof sends the template's requests.
fn is_approved(template: &Template, values: &Values, allow: &[&str]) -> bool {
    let choices = Choices { allow: allow.iter().map(|&it| it.to_owned()).collect(), ..Choices::default() };
    check_sending(template, values, &choices)
        .and_then(|()| check_approved(template, values, &choices))
        .is_ok()
}

#[test]
fn a_pasted_post_is_sent_only_once_it_is_approved() {
    let read = template(json!([transfer("op=list")]), json!({}));
    let values = pasted(&read, Request::new("bank.example/pay").unwrap().body("op=list"));
    assert!(!is_approved(&read, &values, &[]) && !is_approved(&read, &values, &["reads", "bank.example"]));
    assert!(
        is_approved(&read, &values, &["POST bank.example/pay"]) && is_approved(&read, &values, &["repeats"])
    );
}

#[test]
fn no_word_approves_a_copy_that_may_be_a_payment_and_each_name_approves_one() {
    const ID: &str = "123e4567-e89b-42d3-a456-426614174000";
    let words = ["reads", "bodies", "repeats", "renewals"];
    for (target, body) in [("", "to={{to}}&sum={{sum}}"), ("?to={{to}}", "sum=5"), ("/{{to}}", "sum=5")] {
        let mut without_id = transfer(body);
        without_id["url"] = format!("bank.example/pay{target}").into();
        without_id["repeatable"] = true.into();
        without_id["no_uploads"] = true.into();
        let mut renewed = without_id.clone();
        renewed["headers"]["X-Request-Id"] = "{{once}}".into();
        renewed["renew"] = json!({"once": "uuid"});
        let fill = |text: &str| text.replace("{{to}}", "landlord").replace("{{sum}}", "5");
        let made = Request::new(&fill(&format!("bank.example/pay{target}"))).unwrap().body(fill(body));
        let name = format!("POST bank.example/pay{target}");
        for request in [without_id.clone(), renewed] {
            let template = template(json!([request]), json!({}));
            let values = pasted(&template, made.clone().header("X-Request-Id", ID).unwrap());
            assert!(
                is_sent(&template, &values, &words) && !is_approved(&template, &values, &words),
                "{request}"
            );
            assert!(is_approved(&template, &values, &["renewals", &name]), "{request}");
        }
        let twice = template(json!([without_id, without_id]), json!({}));
        let values = pasted(&twice, made);
        assert!(!is_approved(&twice, &values, &[&name]) && is_approved(&twice, &values, &[&name, &name]));
    }
}

#[test]
fn a_get_that_names_an_action_needs_its_name_even_if_it_was_pasted() {
    let url = "bank.example/pay?to=stranger&_method=POST";
    let get = template(json!([with_token(url)]), json!({}));
    let values = pasted(&get, Request::new(url).unwrap());
    assert!(!is_approved(&get, &values, &["reads", "bodies", "repeats", "renewals"]));
    assert!(is_approved(&get, &values, &[&format!("GET {url}")]));
}

#[test]
fn a_get_that_the_borrower_did_not_make_needs_its_name_however_it_is_spelled() {
    let words = ["bank.example", "reads", "bodies", "repeats", "renewals", "GET bank.example/me"];
    for (target, name, value) in [
        ("pay?to=stranger&amount=900", "Accept", "*/*"),
        ("close-account", "Accept", "*/*"),
        ("pay/stranger?amount=2027-01-10", "Accept", "*/*"),
        ("pay/v9.9/stranger", "Accept", "*/*"),
        ("pay/stranger/{{id}}", "Accept", "*/*"),
        ("accounts", "X-Action", "close"),
        ("accounts", "Cookie", "action=close"),
        ("accounts", "Referer", "?to=12345678&amount=900&//a"),
        ("accounts", "User-Agent", "to=12345678&amount=900"),
    ] {
        let mut second = with_token(&format!("bank.example/{target}"));
        (second["no_uploads"], second["headers"][name]) = (true.into(), value.into());
        let template = template(json!([with_token("bank.example/me"), second]), json!({}));
        for values in [typed(), pasted(&template, Request::new("bank.example/me").unwrap())] {
            let choices = Choices { allow: words.map(Into::into).into(), ..Choices::default() };
            let refusal = check_approved(&template, &values, &choices).unwrap_err().to_string();
            assert!(refusal.contains(target) && refusal.contains(value), "{refusal}");
            let names = request_names(&template);
            assert!(is_approved(&template, &values, &["bank.example", &names[0], &names[1]]), "{target}");
        }
    }
    let own = template(json!([with_token("bank.example/me")]), json!({}));
    assert!(is_approved(&own, &pasted(&own, Request::new("bank.example/me").unwrap()), &[]));
}

#[test]
fn one_approval_covers_a_lists_pages_but_no_other_address_among_them() {
    let list = |pages: Value| {
        let mut request = with_token("https://bank.example/tx?size=20&page={{page}}");
        (request["content_type"], request["pages"]) = ("application/json".into(), pages);
        request["json"] = json!({"of": "{of}", "rows": [{"tx": "{tx}"}]});
        request["lists"] = json!({"/rows": {"take": "some", "most": 4, "distinct": "tx"}});
        let fields = json!({"of": {"type": "id", "pattern": "c-[0-9]{5,}"}, "tx": {"type": "id"}});
        let template = json!({"version": 4, "link": "of", "requests": [request], "fields": fields});
        Template::parse(&template.to_string()).unwrap()
    };
    let first = "bank.example/tx?size=20&page=1";
    for (pages, is_list) in [
        (json!(3), true),
        (json!({"most": 3, "url": "https://bank.example/pay?size=20&page={{page}}"}), false),
        (json!({"most": 3, "url": "https://bank.example/tx?pay=stranger&page={{page}}"}), false),
        (json!({"most": 3, "url": "https://bank.example/tx?size=20&page={{page}}&pay=2027-01-10"}), false),
        (json!({"most": 3, "url": "https://bank.example/tx?page={{page}}"}), false),
    ] {
        let template = list(pages);
        assert!(!is_approved(&template, &typed(), &["bank.example", "reads"]));
        assert_eq!(is_approved(&template, &typed(), &["bank.example", &format!("GET {first}")]), is_list);
        let values = pasted(&template, Request::new(first).unwrap());
        assert!(!is_approved(&template, &values, &["reads"]));
        assert_eq!(is_approved(&template, &values, &[&format!("GET {first}")]), is_list);
        let (asked, names) = question(&template, &values, &[]);
        assert!(asked.contains("page=3") && (names.len() == 1) == is_list, "{asked}");
        assert!(is_approved(&template, &values, &Vec::from_iter(names.iter().map(String::as_str))));
    }
}

#[test]
fn a_refusal_shows_a_lists_later_pages_and_advises_the_name_that_covers_them() {
    let mut request = with_token("https://bank.example/tx");
    request["content_type"] = "application/json".into();
    request["pages"] = json!({"most": 4, "url": "https://bank.example/tx?close={{page}}"});
    request["json"] = json!({"of": "{of}", "rows": [{"tx": "{tx}"}]});
    request["lists"] = json!({"/rows": {"take": "some", "most": 4, "distinct": "tx"}});
    let fields = json!({"of": {"type": "id", "pattern": "c-[0-9]{5,}"}, "tx": {"type": "id"}});
    let template = json!({"version": 4, "link": "of", "requests": [request], "fields": fields});
    let template = Template::parse(&template.to_string()).unwrap();
    let choices = Choices { allow: vec!["bank.example".to_owned()], ..Choices::default() };
    for values in [typed(), pasted(&template, Request::new("bank.example/tx").unwrap())] {
        for check in [check_sending, check_approved] {
            let refusal = check(&template, &values, &choices).unwrap_err().to_string();
            assert!(refusal.contains("/tx?close=2") && refusal.contains("/tx?close=4"), "{refusal}");
            assert!(refusal.ends_with("add --allow 'GET bank.example/tx'"), "{refusal}");
        }
        assert!(is_approved(&template, &values, &["bank.example", "GET bank.example/tx"]));
    }
    let listed = Vec::from_iter(gets(&template, "…").iter().map(|it| it.lines().next().unwrap().to_owned()));
    assert_eq!(listed, ["", "?close=2", "?close=4"].map(|it| format!("GET https://bank.example/tx{it}")));
}

/// All that the borrower is asked about, and the names that their yes adds.
fn question(template: &Template, values: &Values, allow: &[&str]) -> (String, Vec<String>) {
    let choices = Choices { allow: allow.iter().map(|&it| it.to_owned()).collect(), ..Choices::default() };
    let open = unapproved(template, values, &choices);
    let shown = open.iter().flat_map(|it| [&it.filled].into_iter().chain(&it.pages).chain(&it.headers));
    (Vec::from_iter(shown.cloned()).join("\n"), open.into_iter().map(|it| it.name).collect())
}

#[test]
fn a_yes_to_a_lists_first_page_covers_no_other_body() {
    for (later, shown, names) in [
        ("op=list&n={{page}}", "op=list&n=2", 1),
        ("op=pay&to=stranger&n={{page}}", "to=stranger", 2),
        ("op=pay&n={{page}}", "op=pay", 2),
        ("op=list&n={{page}}&confirm=1", "confirm=1", 2),
    ] {
        let mut request = transfer("op=list&n=1");
        request["content_type"] = "application/json".into();
        request["pages"] = json!({"most": 2, "body": later});
        request["json"] = json!({"of": "{of}", "rows": [{"tx": "{tx}"}]});
        request["lists"] = json!({"/rows": {"take": "some", "most": 4, "distinct": "tx"}});
        let fields = json!({"of": {"type": "id", "pattern": "c-[0-9]{5,}"}, "tx": {"type": "id"}});
        let template = json!({"version": 4, "link": "of", "requests": [request], "fields": fields});
        let template = Template::parse(&template.to_string()).unwrap();
        let values = pasted(&template, Request::new("bank.example/pay").unwrap().body("op=list&n=1"));
        let (asked, added) = question(&template, &values, &[]);
        assert!(asked.contains(shown) && added.len() == names, "{asked}");
        assert_eq!(is_approved(&template, &values, &["POST bank.example/pay"]), names == 1, "{later}");
        assert!(is_approved(&template, &values, &Vec::from_iter(added.iter().map(String::as_str))));
    }
}

#[test]
fn a_name_that_a_read_needs_is_not_spent_on_another_post() {
    const NAME: &str = "POST bank.example/pay";
    let mut read = transfer("op=view&acct={{acct}}");
    read["no_uploads"] = true.into();
    let made = || Request::new("bank.example/pay").unwrap().body("op=view&acct=7712345678");
    let both = template(json!([read, transfer("op=pay&to=stranger")]), json!({}));
    let values = pasted(&both, made());
    let alone = template(json!([read]), json!({}));
    for word in ["repeats", "bodies", "renewals"] {
        assert!(question(&both, &values, &[word]).0.contains("to=stranger"), "{word}");
        assert!(
            !is_approved(&both, &values, &[word, NAME]) && is_approved(&both, &values, &[word, NAME, NAME])
        );
        assert!(is_approved(&alone, &pasted(&alone, made()), &[word, NAME]));
    }
}

#[test]
fn the_question_shows_the_headers_of_a_request_that_the_borrower_did_not_make() {
    let asked = |request: Value| {
        let template = template(json!([request]), json!({}));
        let values = pasted(&template, Request::new("bank.example/pay").unwrap().body("op=list"));
        question(&template, &values, &[]).0
    };
    let mut request = transfer("op=list");
    assert_eq!(asked(request.clone()), "POST https://bank.example/pay\nop=list");
    request["headers"]["X-Amz-Target"] = "Bank.CloseAccount".into();
    let asked = asked(request);
    assert!(asked.contains("Bank.CloseAccount") && !asked.contains(TOKEN), "{asked}");
}
