//! True pages that could be read wrongly, in each format that a borrower can choose. No prover's check stands between
//! them and the verifier.

use blindnotary_page::Edition;

use super::{lists::fetched, *};
use crate::{Statement, file::Parsed};

impl Loan {
    /// The proof that hides what the exchanges mark, as if their sessions were of the release with this format.
    pub fn proof_in_format(&mut self, version: u8) -> Vec<u8> {
        for (capture, _) in &mut self.sessions {
            let Statement::V6(timed) = capture.recording.statement.clone() else {
                panic!("an old statement")
            };
            let mut recording = capture.recording.clone();
            recording.statement =
                [Statement::V2, Statement::V3, Statement::V4][usize::from(version) - 2](timed);
            *capture = self.world.attest(recording);
        }
        let recordings = Vec::from_iter(self.sessions.iter().map(|(capture, _)| capture.recording.clone()));
        let Parsed { claim, attestations, .. } = Claim::parse(&self.lying_proof()).unwrap();
        let claim = claim.of_edition([Edition::V2, Edition::V3, Edition::V4][usize::from(version) - 2]);
        let unsigned = claim.unsigned().in_version(version);
        let keys = Vec::from_iter(&recordings);
        let proved =
            claim.read().and_then(|it| it.relations.prove(Default::default(), &keys, &unsigned.context()));
        unsigned.complete(&proved.unwrap_or_default(), &attestations)
    }

    /// The lender's verdict on [`Loan::proof_in_format`]. An auditor must be able to open one of an earlier format.
    pub fn verdict_in_format(&mut self, version: u8) -> Result<Verified> {
        let proof = self.proof_in_format(version);
        if let (..4, Err(error)) = (version, self.world.verify(&proof)) {
            panic!("a proof of format {version} doesn't open: {error}");
        }
        verify(&proof, &self.policy(), self.world.now_ms)
    }
}

fn html(body: &str) -> String {
    format!("<html><body>{body}</body></html>")
}

/// Asserts that in each of `formats` the `honest` page meets `field`, and the `misleading` one is refused with `words`.
#[track_caller]
fn tells_apart(formats: &[u8], field: Value, (honest, misleading): (&str, &str), words: &str) {
    for &format in formats {
        let verdict = |body| fetched(json!({"it": field}), body).verdict_in_format(format);
        assert_eq!(verdict(honest).err(), None, "format {format}");
        refused(verdict(misleading), if format == 4 { Kind::Selector } else { Kind::Policy }, words);
    }
}

#[test]
fn a_repeated_id_counts_no_money_twice() {
    let table = "<table id=accounts><tr><td class=sum>«3000»</td></tr></table>";
    let script = r#"<script id=accounts>{"sums":[«3000»]}</script>"#;
    for (select, part) in [
        ("#accounts >> css:td.sum", table),
        ("css:#accounts td.sum", table),
        ("#accounts >> $.sums[*]", script),
    ] {
        let field = json!({"select": select, "sum": true, "at_least": "2000"});
        tells_apart(&[3, 4], field, (&html(part), &html(&part.repeat(2))), "its id");
    }
    let field = json!({"select": "css:[id=accounts] td.sum", "sum": true, "at_least": "6000"});
    assert!(fetched(json!({"it": field}), &html(&table.repeat(2))).lie().is_ok());
}

#[test]
fn every_row_that_a_selector_names_needs_a_match_however_deep_that_lies() {
    let rows = |class| {
        let row = |class, sum| format!("<tr class=loan><td class={class}><span>«{sum}»</span></td></tr>");
        html(&format!("<table>{}{}</table>", row("sum", 500), row(class, 400)))
    };
    for select in
        ["css:tr.loan td.sum span", "css:tr.loan >> css:td.sum >> css:span", "css:tr.loan >> css:td.sum span"]
    {
        let field = json!({"select": select, "all": true, "at_most": "1000"});
        tells_apart(&[2, 3, 4], field, (&rows("sum"), &rows("overdue")), "has no match in it");
    }
}

#[test]
fn no_position_is_counted_from_the_end_of_a_page_that_is_cut() {
    let cut = "<html><body><table><tr><td><b>«9000»</b></td></tr>";
    for select in ["css:tr:last-child b", "css:tr:only-of-type b", "css:tr:nth-last-child(1) b"] {
        let field = json!({"select": select, "at_least": "5000"});
        tells_apart(&[2, 3, 4], field, (&format!("{cut}</table>"), cut), "cut short");
    }
}

#[test]
fn a_page_that_the_close_cuts_before_a_sign_meets_no_bound() {
    for format in [3, 4] {
        let verdict = |rest: &str| {
            let response =
                format!("HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<body><p><b id=b>6000</b>{rest}");
            let mut loan = of_fields(json!({"it": {"select": "#b", "at_least": "5000"}}));
            loan.fetch_closed((get("/", "", "").0, response)).verdict_in_format(format)
        };
        assert!(verdict("</p></body></html>").is_ok());
        refused(verdict(""), if format == 4 { Kind::Selector } else { Kind::Policy }, "cut short");
    }
}

#[test]
fn no_format_reads_a_footnote_as_a_digit() {
    let field = json!({"select": "#b", "amount": "1 234,56 €", "at_least": "5000"});
    let amount = |first: &str| html(&format!("<p id=b>{first} «300,00 €»</p>"));
    for raised in ["<sup>«5»</sup>", "<span style='vertical-align: super'>«5»</span>"] {
        tells_apart(&[2], field.clone(), (&amount("5"), &amount(raised)), "footnote");
    }
    let shown = |first: &str| html(&format!("<p id=b>{first} 300,00 €</p><p>«Ann»</p>"));
    tells_apart(&[2, 3, 4], field, (&shown("5"), &shown("<small>5</small>")), "footnote");
}

#[test]
fn an_elements_own_number_is_not_read_as_json_past_its_sign() {
    for format in [2, 3, 4] {
        let verdict = |select, body| {
            fetched(json!({"it": {"select": select, "at_least": "5000"}}), &html(body))
                .verdict_in_format(format)
        };
        assert!(verdict("#b >> /n", r#"<p id=b>{"n":«6000»}</p>"#).is_ok());
        let kind = if format == 4 { Kind::Selector } else { Kind::Policy };
        refused(verdict("#b >> $", "<p>-<b id=b>«6000»</b></p>"), kind, "bare value");
    }
}

#[test]
fn json_that_is_all_shown_must_be_whole() {
    let field = json!({"select": "/balance", "at_least": "5000"});
    for misleading in [r#"{"balance":6000,"status":"fro"#, r#"{"balance":6000,"tags":[1,],"balance":5}"#] {
        tells_apart(&[2, 3, 4], field.clone(), (r#"{"balance":6000,"tags":[1]}"#, misleading), "isn't JSON");
    }
}

#[test]
fn what_the_second_release_proved_still_opens() {
    let list = json!({"select": "$.loans[*].owed", "all": true, "optional": true, "at_most": "1000"});
    let fields = json!({"debt": list, "note": {"select": "/note", "optional": true}});
    let verdict = fetched(fields, r#"{"loans":[{"owed":500}],"note":"good"}"#).verdict_in_format(2);
    refused(verdict, Kind::Policy, "would prove this absent");

    let mut loan = of_fields(json!({"name": {"select": "#n"}}));
    let response = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<body><p id=n>Ann</p><table><tr><td>x";
    assert!(loan.fetch_closed((get("/", "", "").0, response.to_owned())).verdict_in_format(2).is_ok());

    // The page has a style that can't be decoded, which that release didn't read.
    let response = b"<html><p><i style='font:M\xe9tro'>Balance:</i> <b id=n>$6.00</b></p></html>";
    let (page, selector) = (blindnotary_page::body::Page::new("text/html"), "#n".parse().unwrap());
    let tape = &mut crate::tape::Tape::open(response);
    let mut reader = page.reader(tape, Edition::V2);
    assert_eq!(reader.get(&selector).unwrap().text, "$6.00");
    assert!(!reader.objections().is_empty());
}

fn two_pages(fields: [Value; 2]) -> Loan {
    let request = |index: usize| {
        let url = format!("https://harbor.test/{index}");
        json!({"url": url, "fields": fields[index]})
    };
    Loan::new(json!({"version": 1, "link": "id", "requests": [request(0), request(1)]}))
}

#[test]
fn a_hidden_hole_has_the_same_padding_in_every_place() {
    let run = |ends: [&str; 2]| {
        let request = |index: usize| {
            let fields = json!({format!("owner{index}"): {"select": "/owner", "equals": "{{id}}"}});
            json!({"url": format!("https://harbor.test/{index}?account={{{{account}}}}"), "fields": fields})
        };
        let mut loan = Loan::new(json!({"version": 1, "link": "id", "requests": [request(0), request(1)]}));
        for (index, end) in ends.into_iter().enumerate() {
            loan.fetch(get(&format!("/{index}?account=«40071234»{end}"), "", r#"{"owner":"«47110»"}"#));
        }
        loan.lie()
    };
    assert!(run(["", ""]).is_ok() && run(["=", "="]).is_ok());
    refused(run(["", "="]), Kind::Request, "different values");
    refused(run(["==", "="]), Kind::Request, "different values");
}

#[test]
fn an_indented_page_is_shown_compared_and_linked_as_any_other() {
    let owner = |select| json!({"select": select, "equals": "{{id}}"});
    let fields = json!({
        "customer": owner("#c"),
        "balance": {"select": "#b", "amount": "$1,234.56"},
        "kind": {"select": "#k", "equals": "Checking"},
    });
    let mut loan = two_pages([fields, json!({"owner": owner("/owner")})]);
    let body = html("<p id=c>\n  47110\n  </p><p id=b>\n  $6,000.00\n  </p><p id=k>\n  Checking\n</p>");
    loan.fetch((get("/0", "", "").0, page("text/html", &body))).fetch(get("/1", "", r#"{"owner":"47110"}"#));
    assert_eq!(loan.prove().err(), None);
}

#[test]
fn the_body_is_that_of_the_request_whose_field_it_is() {
    let owner = json!({"select": "/owner", "equals": "{{id}}"});
    let body_of = |second: Value| {
        let mut loan = two_pages([json!({"owner": owner}), second]);
        loan.fetch(get("/0", "", r#"{"owner":"47110"}"#)).fetch(get("/1", "", r#"{"owner":"47110","n":2}"#));
        loan.lie().unwrap().body().map(<[u8]>::to_vec)
    };
    let statement = body_of(json!({"whose": owner, "statement": {"select": "body"}}));
    assert_eq!(statement.unwrap(), br#"{"owner":"47110","n":2}"#);
    assert_eq!(body_of(json!({"whose": owner})), None);
}

#[test]
fn two_fetches_must_agree_on_bytes_that_are_not_text() {
    let run = |select: &str, bytes: [u8; 2]| {
        let requests = json!([{"url": "https://harbor.test/", "fields": {"file": {"select": select}}}]);
        let template =
            Template::parse(&json!({"version": 1, "notaries": 2, "requests": requests}).to_string()).unwrap();
        let world = World::new();
        let captures = bytes.map(|byte| {
            let head =
                [&b"HTTP/1.1 200 OK\r\nX-Name: M"[..], &[byte], b"\r\nContent-Length: 2\r\n\r\nM", &[byte]];
            let mut recording = world.exchange(get("/", "", "").0, head.concat()).recording;
            recording.binding = Binding::for_template(LOAN, template.hash());
            recording.statement.binding = recording.binding.digest();
            world.attest(recording)
        });
        let capture =
            TemplateCapture { captures: captures.into(), groups: template.separate_groups(), template };
        let choices = reviewed();
        world.verify(&capture.disclose(&choices).unwrap().0).unwrap()
    };
    for select in ["body", "bytes:0-2", "header:x-name"] {
        let verdict = |bytes| {
            let verified = run(select, bytes);
            crate::old::check_sessions(verified.template().unwrap(), &verified)
        };
        refused(verdict([0xfc, 0xf6]), Kind::Policy, "disagree on the bytes");
        // One notary attested both.
        refused(verdict([0xfc, 0xfc]), Kind::Policy, "different notaries");
    }
    let verified = run("body", [0xfc, 0xfc]);
    let report = verified.report().unwrap();
    assert!(report.fields.is_empty() && report.findings.is_empty() && verified.field("file").is_err());
    assert_eq!(verified.body(), Some(&b"M\xfc"[..]));
}

#[test]
fn the_findings_come_in_the_lenders_order() {
    let template = |names: [&str; 2]| {
        let fields = names.map(|name| format!(r#""{name}": {{"select": "/{name}"}}"#)).join(",");
        Template::parse(&format!(
            r#"{{"version": 1, "requests": [{{"url": "https://harbor.test/", "fields": {{{fields}}}}}]}}"#
        ))
    };
    let mut loan = of_fields(json!({"a": {"select": "/a"}}));
    loan.template = template(["a", "b"]).unwrap();
    let proof = loan.fetch(get("/", "", r#"{"a":1,"b":2}"#)).lying_proof();
    loan.template = template(["b", "a"]).unwrap();
    let findings = verify(&proof, &loan.policy(), loan.world.now_ms).unwrap().report().unwrap().findings;
    assert_eq!(Vec::from_iter(findings.iter().map(|it| &it.name)), ["b", "a"]);
}
