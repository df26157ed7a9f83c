//! Several requests in one session, and borrowers who try to move the boundaries between them.

use blindnotary_template::Values;

use super::{links::*, *};
use crate::marker;

const MARKERS_ANSWER: &str = "HTTP/1.1 404 Not Found\r\nSet-Cookie: «visit=1»\r\nContent-Length: 9\r\n\r\n";
const CANNOT_SHARE: &str = "can't share a session";

fn kept_alive((request, response): Exchange) -> Exchange {
    (request.replace("Connection: close\r\n", ""), response)
}

/// The exchanges as one session has them.
pub(super) fn joined(mut exchanges: Vec<Exchange>) -> Exchange {
    let last = exchanges.pop();
    exchanges.into_iter().map(kept_alive).chain(last).unzip()
}

pub(super) fn with_marker(exchange: Exchange) -> Exchange {
    joined(vec![exchange, (marker("harbor.test"), MARKERS_ANSWER.to_owned())])
}

pub(super) fn grouped(loan: Loan, groups: &[&[usize]]) -> Loan {
    Loan { groups: Some(groups.iter().map(|group| group.to_vec()).collect()), ..loan }
}

fn shared() -> Loan {
    grouped(by_field(), &[&[0, 1]])
}

fn ann() -> Exchange {
    joined(vec![me("«7»"), money("«7»")])
}

/// Ann's two requests, answered with this stream.
fn answered(stream: &[&str]) -> Exchange {
    (ann().0, stream.concat())
}

/// `by_field`, with some keys of one request replaced.
fn changed(index: usize, keys: Value) -> Loan {
    let mut template: Value = serde_json::from_str(&by_field().template.to_json()).unwrap();
    template["requests"][index].as_object_mut().unwrap().extend(keys.as_object().unwrap().clone());
    Loan::new(template)
}

#[test]
fn one_session_proves_a_templates_requests_in_any_order() {
    let reversed = joined(vec![money("«7»"), me("«7»")]);
    for (group, exchange) in [([0, 1], ann()), ([1, 0], reversed), ([0, 1], with_marker(ann()))] {
        let mut loan = grouped(by_field(), &[&group]);
        assert!(loan.fetch(exchange.clone()).lie().unwrap().is_valid());

        let mut values = Values::default();
        loan.fetch(exchange.clone());
        crate::learn_from_session(&loan.sessions[0].0.recording, &loan.template, &group, &mut values)
            .unwrap();
        assert_eq!(values.get("customer"), Some("7"));
        [("token", "ann"), ("session", "sid")].iter().for_each(|(name, value)| values.set(name, value));
        let has_marker = exchange.0.contains("HEAD");
        let record = loan.template.fill_group(&group, &values, has_marker).unwrap();
        assert_eq!(*record, marked(&exchange.0).0);
        assert!(record.len() <= loan.template.group_len(&group, has_marker));
        assert_eq!(loan.capture().candidates("balance").unwrap(), ["9000"]);

        let proof = loan.honest_proof(&reviewed()).unwrap();
        assert!(!contains(&proof, "9000") && !contains(&proof, "visit=1"));
        let verified = verify(&proof, &loan.policy(), loan.world.now_ms).unwrap();
        assert_eq!(verified.attested().count(), 1);
        let report = report(Ok(verified));
        assert_eq!([&report["fields"]["name"], &report["at_least"]["balance"]], ["Ann", "5000"]);
        for (index, target) in ["/me", "/money"].iter().enumerate() {
            let page = &report["sessions"][index];
            assert_eq!([&page["session"], &page["notary"]], [&report["session"], &report["notary"]]);
            assert_eq!([&page["request_index"], &page["position"]], [index, group[index]]);
            assert_eq!(page["request"]["target"], *target);
        }
    }
}

#[test]
fn a_hole_that_was_looked_up_is_checked_against_the_attested_page() {
    let mut loan = grouped(changed(1, json!({"url": "https://harbor.test/money/{{customer}}"})), &[&[0, 1]]);
    let of = |customer: &str| {
        let (request, response) = money(customer);
        joined(vec![me("«7»"), (request.replace("/money", &format!("/money/{customer}")), response)])
    };
    assert!(loan.fetch(of("«7»")).lie().is_ok());
    refused(loan.fetch(of("«8»")).lie(), Kind::Disclosure, UNPROVED);
}

#[test]
fn one_connection_is_not_one_login() {
    refused(shared().fetch(joined(vec![me("«7»"), money("«8»")])).lie(), Kind::Disclosure, UNPROVED);
}

#[test]
fn every_kind_of_framing_ends_where_the_next_response_starts() {
    let body = r#"{"name":"Ann","id":«7»}"#;
    let head = "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n";
    let chunked =
        format!("{head}Transfer-Encoding: chunked\r\n\r\n15;«a=b»\r\n{body}\r\n0\r\nTiming: «1»\r\n\r\n");
    let hints = "HTTP/1.1 103 Early Hints\r\nLink: «</a>»\r\n\r\n";
    let (first, second) = (&me("«7»").1, &money("«7»").1);
    for stream in [&[&chunked[..], second][..], &[hints, first, hints, second], &[first, "\r\n", second]] {
        assert!(shared().fetch(answered(stream)).lie().is_ok(), "{stream:?}");
        assert!(shared().fetch(answered(stream)).prove().is_ok(), "{stream:?}");
    }
    // Such a response ends with its head, whatever length it declares.
    for status in [204, 304] {
        let empty = format!("HTTP/1.1 {status} X\r\nState: on\r\nContent-Length: 30\r\n\r\n");
        assert!(after_ping(status, empty, money("7").1).is_ok());
    }
}

/// Proves a session whose first page has a field only in its head, so that no reader looks at its body.
fn after_ping(status: u16, first: String, second: String) -> Result<Verified> {
    let loan = Loan::new(json!({"version": 1, "link": "sid", "link_by_login": true, "requests": [
        {"url": "https://harbor.test/ping", "headers": {"Cookie": "S={{sid}}"}, "status": status,
         "fields": {"state": {"select": "header:State"}}},
        {"url": "https://harbor.test/money", "headers": {"Cookie": "S={{sid}}"},
         "fields": {"balance": {"select": "/balance", "at_least": "5000"}}}]}));
    let ping = get("/ping", "Cookie: S=«sid»\r\n", "").0;
    grouped(loan, &[&[0, 1]]).fetch(joined(vec![(ping, first), (money("").0, second)])).lie()
}

#[test]
fn a_memo_that_spells_a_response_is_none() {
    let memo = unmarked(&money("7").1);
    let first = json_page(&format!("{{\"name\":\"Ann\",\"id\":«7»}}«\r\n{memo}»"));
    let poor = money("«7»").1.replace("9000", "1000");
    refused(shared().fetch(answered(&[&first])).lie(), Kind::Incomplete, "not every request has its answer");
    assert!(shared().fetch(answered(&[&first, &poor])).lie().is_err());
    // A hidden header can't swallow the first response, so that a later one would take its place.
    let swallowed = "HTTP/1.1 200 OK\r\nX: «a\r\nContent-Length: 0\r\n\r\nHTTP/1.1 200 OK»\r\n";
    let first = me("«7»").1.replace("HTTP/1.1 200 OK\r\n", swallowed);
    refused(shared().fetch(answered(&[&first, &money("«7»").1])).lie(), Kind::Disclosure, UNPROVED);
}

#[test]
fn a_field_lies_inside_its_own_response() {
    let both = r#"{"name":"Ann","id":«7»,"balance":«9000»,"owner":«7»}"#;
    let neither = json_page("{}");
    for stream in [[&json_page(both)[..], &neither], [&neither, &json_page(both)]] {
        refused(shared().fetch(answered(&stream)).lie(), Kind::Selector, "matches nothing");
    }
    let swapped = answered(&[&money("«7»").1, &me("«7»").1]);
    refused(shared().fetch(swapped).lie(), Kind::Selector, "matches nothing");
}

#[test]
fn every_request_has_one_answer() {
    let (first, second) = (&me("«7»").1, &money("«7»").1);
    let closing = &first.replace("OK\r\n", "OK\r\nConnection: close\r\n");
    let old = &first.replace("HTTP/1.1", "HTTP/1.0");
    for (stream, kind, words) in [
        (&[&first[..]][..], Kind::Incomplete, "not every request"),
        (&[first, second.trim_end_matches('}')], Kind::Incomplete, "cut short"),
        (&[first, second, second], Kind::Response, "followed by another response"),
        (&[first, second, "«HTTP/1.1 200 OK»"], Kind::Disclosure, UNPROVED),
        (&[first, "«x»", second], Kind::Response, CANNOT_SHARE),
        (&[first, &format!("«{}»", unmarked(second)), second], Kind::Response, CANNOT_SHARE),
        (&[closing], Kind::Response, "closed the connection"),
        (&[closing, second], Kind::Response, "called its last"),
        (&[old, second], Kind::Response, "called its last"),
    ] {
        refused(shared().fetch(answered(stream)).lie(), kind, words);
    }
    let (request, response) = with_marker(ann());
    let unanswered = (request, response.replace(MARKERS_ANSWER, ""));
    refused(shared().fetch(unanswered).lie(), Kind::Incomplete, "not every request");
}

fn unmarked(text: &str) -> String {
    text.replace(['«', '»'], "")
}

/// The server counts characters for its Content-Length, so accents in one memo move the declared end onto another.
#[test]
fn a_page_that_is_longer_than_it_declares_cannot_spell_the_next() {
    let miscounted = |content_type: &str, before: &str, rest: &str| {
        let page = format!("{}{rest}", before.replace('*', &"é".repeat(rest.len())));
        let len = unmarked(&page).chars().count();
        format!(
            "HTTP/1.1 200 OK\r\nState: on\r\nContent-Type: {content_type}\r\nContent-Length: {len}\r\n\r\n{page}"
        )
    };
    let fields = json!({"name": {"select": "#name"}, "id": {"select": "#id", "equals": "{{customer}}"}});
    let mut loan = grouped(changed(0, json!({"fields": fields})), &[&[0, 1]]);
    let html = "<!doctype html><meta charset=utf-8><p id=name>Ann</p><p id=id>«7»</p><p>*</p><p>";
    let forged = unmarked(&money("7").1);
    let stream = miscounted("text/html", html, &format!("{forged}</p></html>"));
    refused(loan.fetch(answered(&[&stream])).lie(), Kind::Response, "doesn't end in </html>");
    let hiding_its_end = stream.replace("</p><p>HTTP", "«</p><p>»HTTP");
    refused(loan.fetch(answered(&[&hiding_its_end])).lie(), Kind::Response, "doesn't end in </html>");
    let honest = page("text/html", &format!("{html}</p></HTML>\n"));
    assert!(loan.fetch(answered(&[&honest, &money("«7»").1])).prove().is_ok());

    // In JSON the memo has no line break, but it could lend its status to the real response.
    let stream = miscounted("application/json", r#"{"a":"*","b":""#, r#"HTTP/1.1 200 OK"}"#);
    let denied = money("7").1.replace("200 OK", "403 Forbidden");
    refused(after_ping(200, stream, denied), Kind::Response, "a part of the page before it");

    // Plain text keeps its line breaks, whatever it starts with.
    let stream = miscounted("text/plain", "[statement] *", &forged);
    refused(after_ping(200, stream, String::new()), Kind::Response, CANNOT_SHARE);
    let json_as_text = me("«7»").1.replace("application/json", "text/plain");
    assert!(shared().fetch(answered(&[&json_as_text, &money("«7»").1])).prove().is_ok());
}

#[test]
fn a_hole_cannot_hold_a_request() {
    let (request, response) = ann();
    let smuggled = request.replace("«ann»", "«ann\r\n\r\nGET /friend HTTP/1.1\r\nX: y»");
    refused(shared().fetch((smuggled, response.clone())).lie(), Kind::Disclosure, UNPROVED);
    let extra = kept_alive(get("/friend", "", "")).0;
    for request in [
        request.replace("GET /money", &format!("{extra}GET /money")),
        request.replace("GET /money", &format!("«{extra}»GET /money")),
        request.replace("identity\r\n\r\n", "identity\r\nConnection: close\r\n\r\n"),
        request.replace("Connection: close\r\n", ""),
        request.replace("Connection: close", "Connection: keep-alive"),
        request.clone() + &marker("harbor.test"),
        with_marker(ann()).0.replace("HEAD /", "HEAD /friend"),
        with_marker(ann()).0.replace("HEAD /", "HEAD «/»"),
    ] {
        refused(shared().fetch((request, response.clone())).lie(), Kind::Request, NOT_THE_TEMPLATES);
    }
}

#[test]
fn a_body_is_as_long_as_it_says_and_cannot_spell_a_request_line() {
    let form = json!({
        "method": "POST", "repeatable": true, "body": "q={{q}}",
        "headers": {"Authorization": "Bearer {{token}}", "Content-Type": "application/x-www-form-urlencoded"}
    });
    let mut loan = grouped(changed(0, form.clone()), &[&[0, 1]]);
    let posting = |len: usize| {
        let headers = "Content-Type: application/x-www-form-urlencoded\r\n";
        let head =
            me("").0.replace("GET", "POST").replace(END, &format!("{headers}Content-Length: {len}\r\n{END}"));
        joined(vec![(head + "q=«abc»", me("«7»").1), money("«7»")])
    };
    assert!(loan.fetch(posting(5)).lie().is_ok() && loan.fetch(posting(5)).prove().is_ok());
    for len in [0, 4, 6, 9999] {
        refused(loan.fetch(posting(len)).lie(), Kind::Request, NOT_THE_TEMPLATES);
    }

    let json = json!({
        "method": "POST", "repeatable": true, "body": r#"{"q":"{{q}}"}"#,
        "headers": {"Authorization": "Bearer {{token}}", "Content-Type": "application/json"}
    });
    assert!(changed(0, json.clone()).template.may_be_followed(0));
    let mut spaced: Value = serde_json::from_str(&changed(0, json).template.to_json()).unwrap();
    spaced["holes"] = json!({"q": {"alphabet": "A-Z /"}});
    let mut deleting = form;
    deleting["method"] = json!("DELETE");
    for loan in [Loan::new(spaced), changed(0, deleting)] {
        assert!(loan.template.check_group(&[1, 0]).is_ok());
        refused(grouped(loan, &[&[0, 1]]).fetch(ann()).lie(), Kind::Format, "must be the last");
    }
}

#[test]
fn only_repeatable_requests_to_one_server_share_a_session() {
    for (keys, words) in [
        (json!({"repeatable": false}), "isn't repeatable"),
        (json!({"url": "https://other.test/me"}), "different servers"),
        (json!({"url": "https://harbor.test:8443/me"}), "different servers"),
    ] {
        refused(grouped(changed(0, keys), &[&[0, 1]]).fetch(ann()).lie(), Kind::Format, words);
    }
    let head = json!({"version": 1, "requests": [
        {"method": "HEAD", "url": "https://harbor.test/", "fields": {"state": {"select": "header:State"}}}]});
    assert!(!Loan::new(head).template.may_be_followed(0));
}

#[test]
fn the_groups_fetch_each_request_as_often_as_the_template_asks() {
    for (groups, words) in [
        (&[&[0][..]][..], "to carry each request"),
        (&[&[0, 0]], "twice"),
        (&[&[0, 1, 0]], "twice"),
        (&[&[0, 2]], "that the template has"),
        (&[&[]], "that the template has"),
        (&[&[0; 65]], "damaged"),
        (&[&[0], &[1]], "needs 2 sessions"),
    ] {
        refused(grouped(by_field(), groups).fetch(ann()).lie(), Kind::Format, words);
    }
    refused(grouped(by_field(), &[&[1, 0]]).fetch(ann()).lie(), Kind::Request, NOT_THE_TEMPLATES);
    let mut loan = grouped(by_field(), &[&[0, 1], &[1]]);
    refused(loan.fetch(ann()).fetch(money("«7»")).lie(), Kind::Format, "to carry each request");
    // Nor can a shared session pass for one of its pages.
    refused(by_field().fetch(ann()).fetch(money("«7»")).lie(), Kind::Request, NOT_THE_TEMPLATES);
    let capture = shared().fetch(ann()).sessions.remove(0).0;
    refused(capture.disclose(&reveal(&["/name"])), Kind::Request, "more bytes");
}

#[test]
fn a_shared_session_lasts_a_minute_at_most() {
    let mut loan = shared();
    let now_ms = loan.world.now_ms;
    assert!(loan.fetch_with(ann(), at(now_ms, now_ms + 60_000)).lie().is_ok());
    refused(
        loan.fetch_with(ann(), at(now_ms, now_ms + 60_001)).lie(),
        Kind::Policy,
        "the limit is 60 seconds",
    );
}

#[test]
fn each_request_of_a_session_meets_its_own_rules() {
    for (keys, words) in [
        (json!({"require_tls13": true}), "TLS 1.3 is required"),
        (json!({"certificate": {"keys": ["00".repeat(32)]}}), "isn't a pinned one"),
        (json!({"content_type": "text/csv"}), "Content-Type"),
    ] {
        for index in 0..2 {
            refused(
                grouped(changed(index, keys.clone()), &[&[0, 1]]).fetch(ann()).lie(),
                Kind::Policy,
                words,
            );
        }
    }
    let second = |old, new| answered(&[&me("«7»").1, &money("«7»").1.replace(old, new)]);
    refused(shared().fetch(second("OK\r\n", "OK\r\nAge: 61\r\n")).lie(), Kind::Policy, "by its Age header");
    refused(shared().fetch(second("200 OK", "403 No")).lie(), Kind::Response, "status 403");
}

#[test]
fn each_request_has_its_own_count_of_notaries() {
    let mut template: Value = serde_json::from_str(&by_field().template.to_json()).unwrap();
    template["notaries"] = json!(2);
    let loan = |groups| grouped(Loan::new(template.clone()), groups);
    let both: &[&[usize]] = &[&[0, 1], &[0, 1]];
    assert!(change_notary(loan(both).fetch(ann())).fetch(ann()).prove().is_ok());
    refused(loan(both).fetch(ann()).fetch(ann()).lie(), Kind::Policy, "2 different notaries");
    let friends_money = joined(vec![me("«7»"), money("«8»")]);
    refused(change_notary(loan(both).fetch(ann())).fetch(friends_money).lie(), Kind::Disclosure, UNPROVED);

    let mixed: &[&[usize]] = &[&[0, 1], &[1], &[0]];
    assert!(change_notary(loan(mixed).fetch(ann())).fetch(money("«7»")).fetch(me("«7»")).prove().is_ok());
    let mut loan = loan(mixed);
    change_notary(loan.fetch(ann()).fetch(money("«7»"))).fetch(me("«7»"));
    refused(loan.lie(), Kind::Policy, "2 different notaries");
}

#[test]
fn an_earlier_release_has_no_shared_session() {
    refused(shared().fetch_with(ann(), as_version_2).lie(), Kind::Request, "before 0.3.0");
    let proof = shared().fetch_with(ann(), as_version_2).lying_proof();
    let claim = Claim::parse(&proof).unwrap().claim.of_edition(blindnotary_page::Edition::V2);
    refused(claim.read(), Kind::Format, "older than its shared sessions");
}

#[test]
fn a_request_that_cannot_be_repeated_may_have_the_marker() {
    let mut loan = changed(1, json!({"repeatable": false}));
    assert!(loan.fetch(me("«7»")).fetch(with_marker(money("«7»"))).prove().is_ok());
    let (request, _) = with_marker(money("«7»"));
    assert!(loan.fetch(me("«7»")).fetch((request.clone(), money("«7»").1)).prove().is_ok());
    refused(
        loan.fetch(me("«7»")).fetch((request, money("«7»").1 + "HTT")).lie(),
        Kind::Incomplete,
        "not every request",
    );
}
