//! A report says just what was proved.

use blindnotary_trust::testing::Fleet;

use super::*;
use crate::Finding;

/// A request for a page of this type, whose `shape` has the keys that describe its body.
fn asking(path: &str, kind: &str, mut shape: Value) -> Value {
    shape["url"] = format!("https://harbor.test{path}").into();
    shape["content_type"] = kind.into();
    shape
}

fn response(kind: &str, body: &str) -> String {
    String::from_utf8(ok(&format!("Content-Type: {kind}\r\n"), body.as_bytes())).unwrap()
}

fn fetched(kind: &str, shape: Value, fields: Value, body: &str) -> Loan {
    let mut loan =
        Loan::new(&json!({"version": 3, "requests": [asking("/", kind, shape)], "fields": fields}));
    loan.only(&response(kind, body));
    loan
}

fn findings(loan: &Loan) -> Vec<Finding> {
    loan.prove().unwrap().report().unwrap().findings
}

fn said(loan: &Loan) -> Vec<String> {
    findings(loan).into_iter().map(|finding| finding.text).collect()
}

fn capped() -> Value {
    json!({"type": "amount", "like": "1234", "at_most": "500"})
}

fn shown(kind: &str, like: &str) -> Value {
    json!({"it": {"type": kind, "like": like, "show": true}})
}

fn in_json(fields: Value, spelling: &str) -> Loan {
    fetched("application/json", json!({"json": {"it": "{it}"}}), fields, &format!(r#"{{"it":"{spelling}"}}"#))
}

fn in_html(fields: Value, spelling: &str) -> Loan {
    let shape = json!({"markup": [{"row": "<p class='it'>{it}</p>"}]});
    fetched("text/html", shape, fields, &format!("<html><p class=it>{spelling}</p></html>"))
}

#[test]
fn a_picked_row_is_reported_as_one_in_every_format() {
    let debt = json!({"debt": capped()});
    let csv = json!({"csv": {"take": "one", "columns": ["Status", "Debt"], "row": ["{any}", "{debt}"]}});
    let script = json!({"markup": [{"take": "one", "row": "<script>loan({json})</script>", "json": {"debt": "{debt}"}}]});
    let scripts = r#"<html><script>loan({"debt":90000})</script><script>loan({"debt":10})</script></html>"#;
    let status = json!({"it": {"type": "text", "show": true}});
    for (loan, text) in [
        (
            fetched("text/csv", csv, debt.clone(), "Status,Debt\nLate,90000\nCurrent,10\n"),
            "debt is at most 500, in one row",
        ),
        (fetched("text/html", script, debt.clone(), scripts), "debt is at most 500, in one row"),
        (
            in_html(status, "Current</p><p class=it>Late"),
            r#"it is "Current" (in one row that the borrower picked)"#,
        ),
    ] {
        let finding = findings(&loan).remove(0);
        assert_eq!((finding.text.as_str(), finding.picked), (text, true));
    }
    let only = fetched("application/json", json!({"json": {"debt": "{debt}"}}), debt, r#"{"debt":10}"#);
    let finding = findings(&only).remove(0);
    assert_eq!((finding.text.as_str(), finding.picked), ("debt is at most 500", false));
}

#[test]
fn a_report_says_which_tests_share_a_row() {
    let fields = json!({"debt": capped(), "kind": {"type": "word", "take": ["car"]}});
    let one = json!({"take": "one"});
    let of = |skeleton: Value, lists: Value, body: &str| {
        said(&fetched("application/json", json!({"json": skeleton, "lists": lists}), fields.clone(), body))
    };
    assert_eq!(
        of(json!([{"k": "{kind}", "d": "{debt}"}]), json!({"": one}), r#"[{"k":"car","d":10}]"#),
        [
            "debt is at most 500, in one row, shared with kind",
            r#"kind is "car", in one row, shared with debt"#
        ]
    );
    let (skeleton, body) =
        (json!({"a": [{"k": "{kind}"}], "b": [{"d": "{debt}"}]}), r#"{"a":[{"k":"car"}],"b":[{"d":10}]}"#);
    assert_eq!(
        of(skeleton, json!({"/a": one, "/b": one}), body),
        [
            "debt is at most 500, in one row, picked apart from kind",
            r#"kind is "car", in one row, picked apart from debt"#
        ]
    );
    let (skeleton, body) =
        (json!([{"k": "{kind}", "b": [{"d": "{debt}"}]}]), r#"[{"k":"car","b":[{"d":10}]}]"#);
    assert_eq!(
        of(skeleton, json!({"": one, "/0/b": one}), body),
        ["debt is at most 500, in one row, within that of kind", r#"kind is "car", in one row"#]
    );
}

#[test]
fn shown_amounts_and_dates_are_decoded_for_the_borrower_and_the_lender() {
    let pounds = || shown("amount", "£1,234.56");
    for (loan, text) in [
        (in_json(pounds(), r"\u00a312.50"), "£12.50"),
        (in_json(pounds(), "£-1,23,456.5"), "£-1,23,456.5"),
        (in_json(pounds(), "-£1234"), "-£1234"),
        (in_html(pounds(), "&#8722;&#163;900.00"), "−£900.00"),
        (in_html(pounds(), "£<!-- -->12.50"), "£12.50"),
        (in_json(shown("date", "12/31/2026"), r"03\/01\/2027"), "03/01/2027"),
        (in_json(shown("date", "31 Dec 2026 *"), "4 Sep 2027 10:30"), "04 Sep 2027 10:30"),
    ] {
        let (proof, contents) = loan.disclose(&reviewed()).unwrap();
        assert!(contents.needs_consent().iter().any(|item| item.text == text), "{text}");
        let report = loan.verify(&proof).unwrap().report().unwrap();
        assert_eq!(report.fields["it"], text);
        assert!(report.findings[0].text.contains(text), "{text}");
    }
}

#[test]
fn another_spelling_that_fills_the_same_slot_gives_the_same_report() {
    let pounds = || in_html(shown("amount", "£1,234.56"), "&pound;1,234.56");
    for (loan, stated) in [
        (in_html(shown("amount", "1\u{a0}234,56"), "9&nbsp;999,00"), "9&#160;999,00"),
        (pounds(), "+&#163;1,234.56"),
        (pounds(), "\0&#163;1,234.56"),
        (in_json(shown("date", "2026/12/31"), "2027/03/01"), r"2027\/3\/1"),
    ] {
        let mut plan = loan.plan();
        plan.claim.shown[0].values = vec![stated.to_owned()];
        let restated = loan.submit(&plan).expect(stated);
        assert_eq!(restated.field("it"), loan.prove().unwrap().field("it"));
    }
}

#[test]
fn a_shown_text_must_mean_the_same_in_each_format_that_has_it() {
    let requests = [
        asking("/a", "text/html", json!({"markup": [{"row": "<h1 id='{owner}'>{holder}</h1>"}]})),
        asking("/b", "application/json", json!({"json": {"id": "{owner}", "name": "{holder}"}})),
    ];
    let fields =
        json!({"owner": {"type": "id", "pattern": "c-[0-9]+"}, "holder": {"type": "name", "show": true}});
    let named = |name: &str| {
        let mut loan =
            Loan::new(&json!({"version": 3, "link": "owner", "requests": requests, "fields": fields}));
        loan.fetch(&[0], &response("text/html", &format!("<html><h1 id='c-17'>{name}</h1></html>")));
        loan.fetch(&[1], &response("application/json", &format!(r#"{{"id":"c-17","name":"{name}"}}"#)));
        loan
    };
    let honest = named("A and B");
    assert_eq!(honest.prove().unwrap().field("holder").unwrap(), ["A and B"]);
    let differing = named("A&amp;B");
    assert_eq!(reason(differing.proof()), "link");
    let insisting = differing.lie(|plan| {
        plan.picks = honest.plan().picks;
        plan.claim.shown[0].values = vec!["A&amp;B".to_owned()];
    });
    refused(insisting, Kind::Format, "don't fit that field");
}

#[test]
fn a_date_far_ahead_of_its_session_comes_with_a_caution() {
    let mut loan = Loan::new(&funds());
    let now = std::time::UNIX_EPOCH + std::time::Duration::from_millis(loan.world.now_ms);
    for (date, is_ahead) in
        [(httpdate::fmt_http_date(now), false), ("Fri, 01 Jan 2100 00:00:00 GMT".to_owned(), true)]
    {
        let cautions =
            loan.only(&page_with(&format!("Date: {date}\r\n"), FUNDED)).prove().unwrap().cautions();
        assert_eq!(cautions.iter().any(|caution| caution.contains("ahead")), is_ahead, "{cautions:?}");
    }
}

#[test]
fn no_one_notarys_head_decides_the_verdict() {
    let mut template = funds();
    template["notaries"] = 2.into();
    for (ages, is_valid) in [([1, 2], true), ([1, 900_000], false), ([900_000, 1], false)] {
        let mut loan = Loan::new(&template);
        let mut trust = Vec::new();
        for age in ages {
            loan.world.fleet = Fleet::new();
            trust.push(loan.world.fleet.trust());
            loan.fetch(&[0], &page_with(&format!("Age: {age}\r\n"), FUNDED));
        }
        let verdict = verify(&loan.proof().unwrap(), &Policy { trust, ..loan.policy() }, loan.world.now_ms);
        assert_eq!(verdict.err().and_then(|error| error.reason), (!is_valid).then_some("age"));
    }
}

#[test]
fn no_reference_inside_cdata_is_decoded() {
    let named = |name: &str| {
        let shape = json!({"markup": [{"row": "<name>{it}</name>"}], "last_tag": "</owner>"});
        let fields = json!({"it": {"type": "name", "show": true}});
        fetched("application/xml", shape, fields, &format!("<owner><name><![CDATA[{name}]]></name></owner>"))
    };
    assert_eq!(reason(named("A&amp;B").proof()), "changed");
    assert_eq!(named("Ada & Bo").prove().unwrap().field("it").unwrap(), ["Ada & Bo"]);
}

#[test]
fn markup_that_lacks_its_lists_flag_is_no_changed_page() {
    let list =
        json!({"inside": ["<ul>"], "row": "<li>{it}</li>", "take": "all", "most": 2, "end": {"flag": "/1"}});
    let proof = |pager: &str| {
        let shape = json!({"markup": [list, {"row": "<p>No more loans</p>"}]});
        let fields = json!({"it": {"type": "amount", "like": "1234", "at_most": "100"}});
        fetched("text/html", shape, fields, &format!("<html><ul><li>5</li></ul>{pager}</html>")).proof()
    };
    proof("<p>No more loans</p>").unwrap();
    assert_eq!(reason(proof("<a href=?page=2>Next</a>")), "next_page");
}
