//! Each name, value, attribute and header of a page has a canary of its own. Whichever a lender can get out of the
//! proof must be in the borrower's items of consent.

use std::io::Write;

use base64::{Engine, prelude::BASE64_STANDARD};

use super::*;
use crate::{ConsentItem, ConsentKind};

/// What each canary starts with. It reads as a word, so that no search for codes hides it.
const CANARY: &str = "Canary";

/// Gives each `@` of a text a canary of its own, which a `~` repeats.
#[derive(Default)]
struct Flock(usize);

impl Flock {
    fn mark(&mut self, text: &str) -> String {
        let mut pieces = text.split('@');
        let mut marked = pieces.next().unwrap().to_owned();
        for piece in pieces {
            let [first, second] = [self.0 / 20, self.0 % 20].map(|it| b"bcdfghjklmnprstvwxyz"[it] as char);
            let canary = format!("{CANARY}{first}a{second}o");
            marked += &format!("{canary}{}", piece.replace('~', &canary));
            self.0 += 1;
        }
        marked
    }
}

fn canaries_in(bytes: &[u8]) -> BTreeSet<String> {
    let text = String::from_utf8_lossy(bytes).to_ascii_lowercase();
    let starts = text.match_indices(&CANARY.to_ascii_lowercase()).map(|it| it.0).collect::<Vec<_>>();
    starts.into_iter().filter_map(|at| text.get(at..at + CANARY.len() + 4).map(str::to_owned)).collect()
}

/// Proves one response, and gives the canaries that the lender can read.
#[track_caller]
fn leaked(template: &Value, response: &[u8], has_marker: bool) -> BTreeSet<String> {
    let (mut loan, text) = (Loan::new(template), String::from_utf8_lossy(response));
    loan.has_marker = has_marker;
    let (proof, preview) = loan.fetch_with(&[0], response, |_| {}).disclose(&reviewed()).expect(&text);
    let policy = Policy { inspect: true, ..loan.policy() };
    let report = verify(&proof, &policy, loan.world.now_ms).unwrap().report().unwrap();
    let mut lenders = [proof, json!(report).to_string().into()].concat();
    for session in &loan.plan().claim.sessions {
        let opened = session.evidence().open().unwrap();
        lenders.extend([&opened.sent.bytes[..], &opened.received.bytes].concat());
    }
    lenders.extend(report.documents.iter().flat_map(|it| BASE64_STANDARD.decode(&it.base64).unwrap()));

    // A document's item has its digest, and the borrower gets the document and its stated headers beside that.
    let own = preview.report().unwrap();
    let mut borrowers = Vec::from_iter(own.needs_consent.iter().flat_map(|it| it.text.bytes().chain([b' '])));
    let digests = own.needs_consent.iter().filter(|it| it.text.contains("with the digest")).count();
    assert_eq!(digests, own.documents.len());
    borrowers.extend(own.documents.iter().flat_map(|it| BASE64_STANDARD.decode(&it.base64).unwrap()));
    borrowers.extend(json!(own.first.response.headers).to_string().bytes());

    let leaked = canaries_in(&lenders);
    let unseen = Vec::from_iter(leaked.difference(&canaries_in(&borrowers)).cloned());
    assert!(unseen.is_empty(), "{unseen:?} of {text}");
    leaked
}

fn response(flock: &mut Flock, (kind, headers): (&str, &str), body: &[u8]) -> Vec<u8> {
    let head = format!(
        "HTTP/1.1 200 @\r\nContent-Type: {kind}\r\nCache-Control: no-store\r\nServer: @\r\n{headers}\
         Content-Length: {}\r\n\r\n",
        body.len()
    );
    [flock.mark(&head).as_bytes(), body].concat()
}

fn template_of(kind: &str, keys: Value, fields: Value) -> Value {
    let mut request = json!({"url": "https://harbor.test/me", "headers": {"Authorization": "Bearer {{token}}"},
        "content_type": kind, "length_counts_bytes": true});
    request.as_object_mut().unwrap().extend(keys.as_object().cloned().unwrap());
    json!({"version": 4, "holes": {"token": "random"}, "requests": [request], "fields": fields})
}

fn fields() -> Value {
    json!({"holder": {"type": "name", "show": true}, "owner": {"type": "id"},
        "funds": {"type": "amount", "like": "1234", "at_least": "5000"}})
}

#[test]
fn a_hidden_page_gives_away_only_what_its_items_say() {
    let skeleton =
        json!({"name": "{holder}", "id": "{owner}", "sum": "{funds}", "memo": "{value}", "rest": "{skip}"});
    let json = r#"{"name":"@","id":"@","sum":6000,"memo":"@","rest":{"@":["@"]}+}"#;
    let html = r#"<html><h1>{holder}</h1><p id="{owner}">{funds}</p><p>{text}</p></html>"#;
    let xml = "<Inquiry><Name>{holder}</Name><Id>{owner}</Id><Sum>{funds}</Sum><Memo>{text}</Memo></Inquiry>";
    let in_markup = ["", "<p>@</p>", "<@></~>", r#"<p @="@"></p>"#, "<@>true</~>", "<!--@-->"];
    let sorts = [
        (
            "application/json",
            json!({"json": skeleton}),
            json,
            &["", r#","@":"@""#, r#","@":true"#, r#","@":{"@":"@"}"#][..],
        ),
        (
            "text/html",
            json!({"outline": [html]}),
            r#"<html><h1>@</h1><p id="@">6000</p><p>@</p>+</html>"#,
            &in_markup,
        ),
        (
            "application/xml",
            json!({"outline": [xml]}),
            "<Inquiry><Name>@</Name><Id>@</Id><Sum>6000</Sum><Memo>@</Memo>+</Inquiry>",
            &in_markup[..5],
        ),
    ];
    for (kind, keys, page, changes) in sorts {
        let template = template_of(kind, keys, fields());
        for change in changes {
            let flock = &mut Flock::default();
            let body = flock.mark(&page.replace('+', change));
            let response = response(flock, (kind, "X-@: @\r\nSet-Cookie: @=@\r\n"), body.as_bytes());
            let leaked = leaked(&template, &response, false);
            assert!(!leaked.is_empty() && (leaked.len() == 1 || !change.is_empty()), "{leaked:?} of {body}");
        }
    }
}

#[test]
fn a_document_gives_away_only_itself_and_what_its_items_say() {
    let read = json!({"partial": true, "dates": {"like": "2026-12-31"}, "amounts": {"like": "1234.56"}});
    let table = |key: &str, skeleton: Value| {
        let mut table = read.clone();
        table[key] = skeleton;
        json!({"document": "Transactions", "table": table})
    };
    let row = json!({"On": "{date}", "Text": "{memo}", "Sum": "{amount}", "Card": "{value}"});
    let in_json = table("json", json!({"account": "{account}", "city": "{value}", "rows": [row]}));
    let sorts = [
        ("application/pdf", json!({"document": "Statement"}), "%PDF-1.4\n%@\ntrailer << >>\n%%EOF\n"),
        (
            "application/json",
            in_json.clone(),
            r#"{"account":"@","city":"@","rows":[{"On":"2025-02-01","Text":"@","Sum":"1.00","Card":"@"}]}"#,
        ),
        (
            "application/json",
            in_json,
            r#"{"account":"@","city":"@","@":"@","rows":[{"On":"2025-02-01","Text":"@","Sum":"1.00","Card":"@","@":"@"}]}"#,
        ),
        (
            "text/csv",
            table("csv", json!({"above": [["Account", "{account}"]], "rows": [row]})),
            "Account,@\r\nOn,Text,Sum,Card\r\n2025-02-01,@,1.00,@\r\n",
        ),
    ];
    let long = format!("Server: {}@\r\n", "harbor ".repeat(80));
    for (kind, keys, page) in sorts {
        let template = template_of(kind, keys, json!({}));
        // An unlisted header keeps the server's key hidden.
        for (headers, has_marker) in
            [("ETag: \"@\"\r\n", true), ("X-@: @\r\n", false), ("Content-Encoding: gzip\r\n", false)]
        {
            let flock = &mut Flock::default();
            let mut body = flock.mark(page).into_bytes();
            let own = canaries_in(&body);
            if headers.contains("gzip") {
                let members = body.chunks(body.len().div_ceil(2)).flat_map(|half| {
                    let labelled =
                        flate2::GzBuilder::new().filename(flock.mark("@")).comment(flock.mark("@"));
                    let mut zipping = labelled.write(Vec::new(), Default::default());
                    zipping.write_all(half).unwrap();
                    zipping.finish().unwrap()
                });
                body = members.collect();
            }
            let mut response = response(flock, (kind, headers), &body);
            let answer = format!(
                "HTTP/1.1 200 @\r\nContent-Type: text/@\r\nCache-Control: @\r\n{long}Content-Length: 7\r\n\r\n"
            );
            response.extend(flock.mark(&answer).bytes().filter(|_| has_marker));
            let leaked = leaked(&template, &response, has_marker);
            assert!(
                leaked.is_superset(&own) && (leaked == own) == headers.starts_with("X-"),
                "{leaked:?} of {page}"
            );
        }
    }
}

#[test]
fn consent_to_one_page_is_none_to_another_that_has_the_same_texts_elsewhere() {
    let flags = json!({"name": "{holder}", "id": "{owner}", "sum": "{funds}", "paperless": false, "collections": false});
    let flags = template_of("application/json", json!({"json": flags}), fields());
    let of_flags =
        |a, b| json!({"name": "Ann", "id": "c7", "sum": 6000, "paperless": a, "collections": b}).to_string();
    let shown = json!({"type": "text", "show": true});
    let answers = json!({"json": {"paperless": "{paperless}", "collections": "{collections}"}});
    let answers = template_of("application/json", answers, json!({"paperless": shown, "collections": shown}));
    let of_answers = |a, b| json!({"paperless": a, "collections": b}).to_string();
    let outline =
        "<html><h1>{holder}</h1><p id=\"{owner}\">{funds}</p><h2>Paperless</h2><h3>Collections</h3></html>";
    let marks = template_of("text/html", json!({"outline": [outline]}), fields());
    let of_marks = |a, b| {
        format!("<html><h1>Ann</h1><p id=\"c7\">6000</p><h2>Paperless</h2>{a}<h3>Collections</h3>{b}</html>")
    };
    for (template, agreed, other) in [
        (flags, of_flags(true, false), of_flags(false, true)),
        (answers, of_answers("Yes", "No"), of_answers("No", "Yes")),
        (marks, of_marks("<b>Yes</b>", ""), of_marks("", "<b>Yes</b>")),
    ] {
        let head = format!("Content-Type: {}\r\n", template["requests"][0]["content_type"].as_str().unwrap());
        let mut loan = Loan::new(&template);
        let mut disclose = |body: &str, choices: &Choices| {
            loan.only(str::from_utf8(&ok(&head, body.as_bytes())).unwrap()).disclose(choices)
        };
        let preview = disclose(&agreed, &reviewed()).unwrap().1;
        let agree = preview.needs_consent().iter().map(|it| it.text.clone()).collect();
        let choices = Choices { agree, ..Choices::default() };
        assert!(disclose(&agreed, &choices).is_ok());
        assert_eq!(reason(disclose(&other, &choices)), "consent", "{other}");
    }
}

#[test]
fn a_tables_item_names_its_account_and_each_column() {
    let row = json!({"on": "{date}", "sum": "{amount}", "text": "{memo}", "card": "{value}"});
    let table = json!({"json": {"account": "{account}", "rows": [row]}, "partial": true,
        "dates": {"like": "2026-12-31"}, "amounts": {"like": "1234.56"}});
    let mut loan = Loan::new(&template_of(
        "application/json",
        json!({"document": "Payments", "table": table}),
        json!({}),
    ));
    let body = r#"{"account":"4711","rows":[{"on":"2025-02-01","sum":"1.00","text":"Rent","card":"9"}]}"#;
    let preview = loan.only(&page_with("Cache-Control: no-store\r\n", body)).disclose(&reviewed()).unwrap().1;
    let text = "the account 4711; each row's card, on, sum, text; all else on its pages".to_owned();
    let item = ConsentItem { kind: ConsentKind::Document, about: "what Payments holds".into(), text };
    assert!(preview.needs_consent().contains(&item));
}
