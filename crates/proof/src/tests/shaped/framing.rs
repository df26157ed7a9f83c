//! Every way in which a server may frame a page, and those that leave its end in doubt.

use blindnotary_tls::{Mode, Suite};

use super::*;
use crate::shaped::{
    claim::VersionedEvidence,
    framing::{Asked, Head, Stream},
};
use crate::tests::liar::page as typed_page;

const MARKERS_ANSWER: &str =
    "HTTP/1.1 200 OK\r\nSet-Cookie: visit=8f2a6c1e9b7d4035\r\nContent-Length: 9\r\n\r\n";

pub(super) fn chunked(extension: &str, trailers: &str) -> String {
    let chunks = FUNDED
        .as_bytes()
        .chunks(13)
        .map(|it| format!("{:X}{extension}\r\n{}\r\n", it.len(), str::from_utf8(it).unwrap()));
    format!(
        "HTTP/1.1 200 OK\r\n{JSON}Transfer-Encoding: chunked\r\n\r\n{}0\r\n{trailers}\r\n",
        String::from_iter(chunks)
    )
}

#[test]
fn a_whole_page_proves_however_it_is_framed() {
    let mut loan = Loan::new(&funds());
    for response in [
        page(FUNDED) + "\r\n",
        format!("HTTP/1.1 103 Early Hints\r\nLink: </a.css>\r\n\r\n{}", page(FUNDED)),
        page_with("Content-Encoding: identity\r\nConnection: close\r\n", FUNDED),
        chunked("", ""),
        chunked(";signature=private", "Content-Digest: private\r\n"),
    ] {
        let proof = loan.only(&response).proof().unwrap();
        assert!(loan.verify(&proof).unwrap().is_valid() && !contains(&proof, "private"), "{response}");
    }
}

#[test]
fn every_suite_proves() {
    let mut loan = Loan::new(&funds());
    for (suite, flags) in [(Suite::Tls12Aes256, "--only aes256"), (Suite::Tls13Aes128, "--only tls13")] {
        loan.world = World::in_mode(Mode::ALL.into_iter().find(|mode| mode.suite == suite).unwrap(), flags);
        loan.only(&page(FUNDED)).assert_valid();
    }
}

#[test]
fn a_body_that_only_the_close_ends_needs_close_notify() {
    let mut loan = Loan::new(&funds());
    let response = format!("HTTP/1.0 200 OK\r\n{JSON}\r\n{FUNDED}");
    loan.closes = false;
    assert_eq!(reason(loan.only(&response).proof()), "end");
    loan.closes = true;
    loan.only(&response).assert_valid();
}

/// A server that takes each read for a request answers the cut head, and then the rest in the marker's place.
#[test]
fn a_padded_request_is_valid_only_if_its_first_record_has_all_that_chooses_the_page() {
    for (header, value, rest, expected) in [
        ("X-Currency", "USD", "C\r\nX-Currency", Some("request")),
        ("X-Currency", "USD", "X-Currency", Some("request")),
        ("X-Currency", "USD", "SD\r\n", Some("request")),
        ("Cookie", "s={{sid}}; in=USD", "; in=", Some("request")),
        ("X-Currency", "USD", "Accept-Encoding", None),
        ("Cookie", "in=USD; s={{sid}}", "; s=", None),
        ("Cache-Control", "no-cache", "C\r\nCache-Control", None),
    ] {
        let mut template = funds();
        template["requests"][0]["headers"]["B-Pad"] = "{{token}}".into();
        template["requests"][0]["headers"][header] = value.into();
        template["requests"][0]["no_uploads"] = true.into();
        let mut loan = Loan { has_marker: true, ..Loan::new(&template) };
        loan.values.set("token", &TOKEN.repeat(406));
        loan.values.set("sid", "Hs7dK2mQ9xW4vB6nT3pZ");
        let request = loan.template.fill_group(&[0], &loan.values, true).unwrap();
        let cut = String::from_utf8_lossy(&request).find(rest).unwrap();
        loan.fetch_with(&[0], &(page(FUNDED) + MARKERS_ANSWER), |it| {
            crate::tests::liar::cut_request(it, cut)
        });
        let verdict = loan.prove();
        assert_eq!(
            verdict.as_ref().err().map(|it| it.reason),
            expected.map(Some),
            "{rest}: {:?}",
            verdict.err()
        );
    }
}

/// A borrower can withhold the second record, and some servers take a head without its end for a whole one.
#[test]
fn a_request_in_two_records_needs_the_markers_answer_unless_only_its_last_line_was_held_back() {
    for (has_marker, answer, from_end, is_valid) in [
        (true, MARKERS_ANSWER, 900, true),
        (true, "", 900, false),
        (false, "", 900, false),
        (true, "", 2, true),
    ] {
        let mut template = funds();
        template["requests"][0]["no_uploads"] = true.into();
        for index in (0..5).filter(|_| from_end > 2) {
            template["requests"][0]["headers"][format!("X-Long-{index}")] =
                if index < 4 { "x".repeat(3300) } else { "{{long}}".into() }.into();
        }
        let mut loan = Loan { has_marker, ..Loan::new(&template) };
        loan.values.set("long", &TOKEN.repeat(165));
        let cut = loan.template.fill_group(&[0], &loan.values, has_marker).unwrap().len() - from_end;
        loan.fetch_with(&[0], &(page(FUNDED) + answer), |it| crate::tests::liar::cut_request(it, cut));
        if is_valid {
            loan.assert_valid();
        } else {
            refused(loan.proof(), Kind::Response, "that the server got the second");
        }
    }
    let mut loan = Loan { has_marker: true, ..Loan::new(&funds()) };
    let head = loan.template.fill_group(&[0], &loan.values, true).unwrap().len()
        - crate::marker("harbor.test").len();
    loan.fetch_with(&[0], &(page(FUNDED) + MARKERS_ANSWER), |it| crate::tests::liar::cut_request(it, head));
    refused(loan.proof(), Kind::Request, "only a part of a body");
    loan.sessions.clear();
    loan.fetch_with(&[0], &(page(FUNDED) + MARKERS_ANSWER), |it| {
        crate::tests::liar::cut_request(it, head - 9)
    });
    refused(loan.proof(), Kind::Request, "fits one record");
}

#[test]
fn the_markers_answer_stays_hidden_and_nothing_else_may_follow() {
    let mut loan = Loan::new(&funds());
    assert_eq!(reason(loan.only(&(page(FUNDED) + MARKERS_ANSWER)).proof()), "end");
    loan.has_marker = true;
    let proof = loan.only(&(page(FUNDED) + MARKERS_ANSWER)).proof().unwrap();
    assert!(loan.verify(&proof).unwrap().is_valid() && !contains(&proof, "visit"));
    loan.only(&page(FUNDED)).assert_valid();
}

#[test]
fn a_response_that_is_cut_compressed_or_framed_two_ways_is_refused() {
    let mut loan = Loan::new(&funds());
    for whole in [page(FUNDED), chunked("", "")] {
        for lacking in [1, 2, 5, FUNDED.len() + 3] {
            assert!(loan.only(&whole[..whole.len() - lacking]).proof().is_err(), "{lacking} of {whole}");
        }
    }
    assert_eq!(reason(loan.only(&page_with("Content-Encoding: gzip\r\n", FUNDED)).proof()), "compressed");
    refused(loan.only(&page_with("Content-Length: 2\r\n", FUNDED)).proof(), Kind::Response, "Content-Length");
    refused(loan.only(&chunked("", "").replace("1.1", "1.0")).proof(), Kind::Response, "HTTP/1.0");
}

#[test]
fn records_beyond_the_limit_are_refused_before_any_relation_is_built() {
    let mut loan = Loan::new(&funds());
    loan.has_marker = true;
    let request = loan.template.fill_group(&[0], &loan.values, true).unwrap();
    let large =
        loan.world.exchange(&*request, page(FUNDED) + MARKERS_ANSWER + &"x".repeat(4 << 20)).recording;
    loan.fetch_with(&[0], "", |it| *it = Recording { binding: it.binding.clone(), ..large });
    refused(loan.lie(|_| {}), Kind::TooLarge, "limit of 4 MiB");
}

/// A debt of 500,000 that is cut short is one of 5.
#[test]
fn a_page_that_does_not_show_its_end_needs_a_length() {
    let mut template = json!({"version": 3, "fields": {"debt": {"type": "amount", "like": "1234", "at_most": "1000"}},
        "requests": [{"url": "https://harbor.test/", "content_type": "text/csv", "csv": {"columns": ["Debt"], "row": ["{debt}"], "take": "some", "most": 1}}]});
    let response = |rest: &str| format!("HTTP/1.1 200 OK\r\nContent-Type: text/csv\r\n{rest}");
    let in_chunks = response("Transfer-Encoding: chunked\r\n\r\n7\r\nDebt\n5\n\r\n0\r\n\r\n");
    let with_length = response("Content-Length: 7\r\n\r\nDebt\n5\n");
    let mut loan = Loan::new(&template);
    loan.only(&with_length).assert_valid();
    assert_eq!(reason(loan.only(&in_chunks).proof()), "end");
    (loan.has_marker, loan.closes) = (true, false);
    refused(loan.only(&with_length).proof(), Kind::Incomplete, "cut short");
    loan.only(&(with_length + MARKERS_ANSWER)).assert_valid();
    loan.closes = true;
    assert_eq!(reason(loan.only(&response("\r\nDebt\n5\n")).proof()), "end");
    template["requests"][0]["fragment"] = true.into();
    let mistakes = Template::parse(&template.to_string()).err().unwrap();
    assert!(mistakes.to_string().contains("up to its end"));
}

/// All debts in a list total at most 1,000. Nothing shows where the page ends.
fn debts() -> Loan {
    let unit = json!({"inside": ["<ul>"], "take": "all", "most": 2, "end": {"fewer_than": 9}, "row": "<li>{debt}</li>"});
    let loan = Loan::new(&json!({"version": 3,
        "fields": {"debt": {"type": "amount", "like": "1234", "sum_at_most": "1000"}},
        "requests": [{"url": "https://harbor.test/", "content_type": "text/html", "last_tag": null, "markup": [unit]}]}));
    Loan { has_marker: true, closes: true, ..loan }
}

impl Loan {
    /// Submits its one session with the picks of another plan, and doesn't ask where the page truly ends.
    fn submit_as(&self, other: &Plan) -> Result<Verified> {
        let capture = self.capture();
        let recording = capture.recordings()[0];
        let texts = recording.decrypt()?;
        let stream = Stream { data: texts.data(), is_closed: texts.closed, has_marker: self.has_marker };
        let asked = Asked {
            request: self.template.request(0),
            shows_end: false,
            shows_very_end: false,
            cut: blindnotary_template::shape::Cut::Shows,
            document: None,
        };
        let layout = stream.walk(&[asked], |_, _| Head::of(stream.data))?;
        let mut claim = other.claim.clone();
        claim.sessions[0].evidence =
            VersionedEvidence::V1(recording.evidence(&texts, &[], &layout.hidden(texts.data_len))?);
        claim.sessions[0].heads = vec![Head::of(stream.data)?];
        self.submit(&Plan {
            uncovered: Vec::new(),
            of_outlines: Vec::new(),
            open_heads: Vec::new(),
            claim,
            picks: other.picks.clone(),
            fields: Vec::new(),
            secrets: Default::default(),
        })
    }
}

fn html_of_length(length: usize, body: &str) -> String {
    format!("HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Length: {length}\r\n\r\n{body}")
}

/// A bank counts characters for its length, so accents in a nickname move the declared end onto a memo.
#[test]
fn a_memo_cannot_pass_for_the_markers_answer() {
    let mut loan = debts();
    let start = html_of_length(19, "<ul><li>5</li></ul>");
    loan.only(&format!("{start}{MARKERS_ANSWER}")).assert_valid();
    let honest = loan.plan();
    for rest in [
        "HTTP/1.<ul><li>9000</li></ul>#",
        "HTTP/1.1 200 OK\nfee: <ul><li>9000</li></ul>#",
        "HTTP/1.\n\n<ul><li>9000</li></ul>#",
        "HTTP/1.",
    ] {
        loan.only(&(start.clone() + &rest.replace('#', MARKERS_ANSWER)));
        assert_eq!(reason(loan.proof()), "end", "{rest}");
        refused(loan.submit_as(&honest), Kind::Disclosure, UNPROVED);
    }
}

#[test]
fn the_markers_answer_cannot_fill_up_a_page_that_was_cut() {
    let mut loan = debts();
    loan.only(&html_of_length(19, "<ul><li>5</li></ul>")).assert_valid();
    let honest = loan.plan();
    let filled = format!("<ul><li>5</li></ul>{MARKERS_ANSWER}");
    assert_eq!(reason(loan.only(&html_of_length(filled.len(), &filled)).proof()), "end");
    refused(loan.submit_as(&honest), Kind::Disclosure, UNPROVED);
}

/// Any text may follow such a tag, and so may a memo that spells the next response.
#[test]
fn no_page_follows_one_that_is_read_only_up_to_an_inner_tag() {
    let share = |last_tag: &str| {
        let first = json!({"url": "https://harbor.test/", "headers": {"Authorization": "Bearer {{token}}"},
            "content_type": "text/html", "last_tag": last_tag, "markup": [{"row": "<b>{owner}</b>"}]});
        let mut template = funds();
        template["requests"].as_array_mut().unwrap().insert(0, first);
        template["link"] = "owner".into();
        template["fields"]["owner"]["pattern"] = "c-[0-9]+".into();
        let body = format!("<b>c-17</b>{last_tag}");
        Loan::new(&template).fetch(&[0, 1], &(html_of_length(body.len(), &body) + &page(FUNDED))).prove()
    };
    assert!(share("</html>").unwrap().is_valid());
    assert_eq!(reason(share("</header>")), "pipelining");
}

#[test]
fn a_page_that_stops_after_a_document_that_it_includes_is_not_whole() {
    let mut template: Value = serde_json::from_str(&debts().template.to_json()).unwrap();
    template["requests"][0]["last_tag"] = "</html>".into();
    let mut loan = Loan::new(&template);
    let page = |body: &str| html_of_length(body.len(), body);
    loan.only(&page("<html><ul><li>5</li></ul><p>Offers</p></html>")).assert_valid();
    assert!(
        loan.only(&page("<html><ul><li>5</li></ul><html>Offers</html>")).proof().is_err(),
        "the cut page is proved"
    );
}

/// What a proxy passes on of `text`, from a bank that counts characters.
fn cut_to_characters(kind: &str, text: &str) -> String {
    typed_page(kind, &text[..text.chars().count()])
}

#[test]
fn accents_cannot_push_a_debt_beyond_a_length_that_counts_characters() {
    let debt = "<ul><li>9000</li></ul>";
    for (has_marker, closes) in [(false, true), (false, false), (true, true), (true, false)] {
        let mut loan = Loan { has_marker, closes, ..debts() };
        let answer = if has_marker { MARKERS_ANSWER } else { "" };
        let plain = format!("<ul><li>5</li></ul>{}", "ee".repeat(debt.len()));
        loan.only(&(cut_to_characters("text/html", &plain) + answer)).assert_valid();
        let honest = loan.plan();
        let cheating = format!("<ul><li>5</li></ul>{}{debt}", "é".repeat(debt.len()));
        loan.only(&(cut_to_characters("text/html", &cheating) + answer));
        assert_eq!(reason(loan.proof()), "end");
        refused(loan.submit_as(&honest), Kind::Disclosure, UNPROVED);
    }
}

/// A loan on a CSV file, whose request has `more` keys.
fn on_csv(take: &str, more: Value) -> Loan {
    let mut csv = json!({"columns": ["Memo", "Sum"], "row": ["{any}", "{sum}"], "take": take});
    let mut field = json!({"type": "amount", "like": "1234", "negative": "1234 DR", "at_least": "5"});
    if take == "all" {
        csv["most"] = 4.into();
        csv["end"] = json!({"fewer_than": 9});
        field = json!({"type": "amount", "like": "1234", "sum_at_most": "1000"});
    }
    let mut request = json!({"url": "https://harbor.test/", "content_type": "text/csv", "csv": csv});
    request.as_object_mut().unwrap().extend(more.as_object().cloned().unwrap_or_default());
    Loan::new(&json!({"version": 3, "fields": {"sum": field}, "requests": [request]}))
}

#[test]
fn all_rows_of_a_csv_with_accents_are_proved_only_at_a_bank_that_counts_bytes() {
    let honest = typed_page("text/csv", "Memo,Sum\ncafé,20\n");
    assert_eq!(reason(on_csv("all", Value::Null).only(&honest).proof()), "end");
    for closes in [true, false] {
        Loan { closes, ..on_csv("all", json!({"length_counts_bytes": true})) }.only(&honest).assert_valid();
    }
}

#[test]
fn a_label_of_one_byte_for_each_character_does_not_excuse_utf_8() {
    let kind = "text/csv; charset=windows-1252";
    let mut loan = on_csv("all", json!({"content_type": kind}));
    let cheating = cut_to_characters(kind, "Memo,Sum\nééééééé,20\nx,9000\n");
    assert_eq!(reason(loan.only(&cheating).proof()), "end");
    let is_sure =
        |kind: &str| blindnotary_page::body::Page::new(kind).sure_of_length(None).admits(b"caf\xe9,\xa320\n");
    assert!(is_sure(kind) && !is_sure("text/csv; charset=shift_jis"));
}

#[test]
fn a_picked_row_with_accents_counts_only_if_its_line_ends() {
    let mut loan = on_csv("one", Value::Null);
    loan.only(&typed_page("text/csv", "Memo,Sum\néééé,900\n")).assert_valid();
    let honest = loan.plan();
    loan.only(&cut_to_characters("text/csv", "Memo,Sum\néééé,9000 DR\n"));
    assert_eq!(reason(loan.proof()), "end");
    refused(loan.submit_as(&honest), Kind::Disclosure, UNPROVED);
}

#[test]
fn xml_with_accents_shows_its_end_by_its_root() {
    let unit = json!({"inside": ["<debts>"], "take": "all", "most": 2, "end": {"fewer_than": 9}, "row": "<d>{debt}</d>"});
    let request = json!({"url": "https://harbor.test/", "content_type": "text/xml", "last_tag": "</all>", "markup": [unit]});
    let fields = json!({"debt": {"type": "amount", "like": "1234", "sum_at_most": "1000"}});
    let mut loan =
        Loan { closes: false, ..Loan::new(&json!({"version": 3, "fields": fields, "requests": [request]})) };
    let rest = "<debts><d>9000</d></debts></all>";
    let start = format!("<all><memo>{}</memo><debts><d>5</d></debts>", "é".repeat(rest.len()));
    loan.only(&typed_page("text/xml", &format!("{start}</all>"))).assert_valid();
    assert!(loan.only(&cut_to_characters("text/xml", &(start + rest))).proof().is_err());
}
