//! What a verdict says of a list, what a filter shows of it, and how earlier formats are judged.

use blindnotary_page::Edition;

use super::*;
use crate::file::Parsed;

const LOANS: &str = r#"{"loans":[{"owed":8000},{"owed":9000}]}"#;

pub(super) fn fetched(fields: Value, body: &str) -> Loan {
    let mut loan = of_fields(fields);
    let content_type = if body.starts_with('<') { "text/html" } else { "application/json" };
    loan.fetch((get("/", "", "").0, page(content_type, body)));
    loan
}

#[test]
fn a_verdict_says_which_matches_it_is_about() {
    let mut loan = fetched(
        json!({
            "each": {"select": "$.loans[*].owed", "all": true, "at_most": "10000"},
            "one": {"select": "$.loans[*].owed", "any": true, "at_least": "8500"},
            "only": {"select": "/loans/0/owed"}
        }),
        LOANS,
    );
    let verified = loan.prove().unwrap();
    let findings = verified.report().unwrap().findings;
    assert_eq!(
        Vec::from_iter(findings.iter().map(|it| &it.text)),
        [
            "each is at most 10000 (each of 2 on this page)",
            "one is at least 8500 (1 of 2, picked by the borrower)",
            "only is \"8000\""
        ]
    );
    assert!(
        verified.to_string().contains("\nAt most   each <= 10000 (each of 2 on this page)\n"),
        "{verified}"
    );
}

#[test]
fn a_shown_text_cannot_start_a_line_of_the_verdict() {
    let body = json!({"name": format!("Bo\"{}At least  pay >= 9", " ".repeat(60))}).to_string();
    let shown = fetched(json!({"name": {"select": "/name"}}), &body).prove().unwrap().to_string();
    assert!(shown.contains(r#"name = "Bo\"⟦60 spaces⟧At least⟦2 spaces⟧pay >= 9""#), "{shown}");
}

#[test]
fn a_list_with_a_next_page_is_whole_only_on_the_authors_word() {
    let with_link = |partial: bool, link: &str| {
        let mut loan =
            of_fields(json!({"a": {"select": "$.loans[*].owed", "all": true, "partial": partial}}));
        let (request, response) = get("/", "", LOANS);
        loan.fetch((request, response.replacen("\r\n", &format!("\r\nLink: {link}\r\n"), 1)));
        loan
    };
    refused(with_link(false, "</2>; rel=next").prove(), Kind::Selector, "next one");
    refused(with_link(false, "«</2>; rel=next»").lie(), Kind::Disclosure, UNPROVED);
    assert!(with_link(false, "</_next/a.js>; rel=preload").prove().is_ok());
    let partial = with_link(true, "</2>; rel=next").prove().unwrap();
    assert!(partial.to_string().contains("(item 2 of 2, in a list that may go on)"), "{partial}");

    let listed = |rest| {
        let fields = json!({"a": {"select": "$.all[*]", "all": true}});
        fetched(fields, &format!(r#"{{"all":[1],{rest}}}"#))
    };
    refused(listed(r#""links":{"next":"/2"}"#).prove(), Kind::Selector, "next one");
    refused(listed(r#""«next»":"«/2»""#).lie(), Kind::Disclosure, UNPROVED);
    assert!(listed(r#""next":null,"links":{"self":"/1","next":""},"nextDue":"May""#).prove().is_ok());

    let rows = |rel| {
        fetched(
            json!({"a": {"select": "css:#l li", "all": true}}),
            &format!("<ul id=l><li>1</ul><a rel={rel}></a>"),
        )
    };
    refused(rows("next").prove(), Kind::Selector, "next one");
    refused(rows("«next»").lie(), Kind::Disclosure, UNPROVED);
    assert!(rows("help").prove().is_ok());
}

#[test]
fn two_picks_from_one_list_are_one_row_however_they_are_spelled() {
    let html = "<table id=t><tr><td class=k>LOAN<td class=n>9<tr><td class=k>CASH<td class=n>1</table>";
    let json = r#"[[{"k":"LOAN","n":9},{"k":"CASH","n":1}]]"#;
    for (body, kind, sum) in [(html, "#t >> css:.k", "css:#t .n"), (json, "$[0][*].k", "$[-1][*].n")] {
        let fields = |wanted| {
            json!({
                "kind": {"select": kind, "any": true, "equals": wanted},
                "sum": {"select": sum, "any": true, "at_least": "5"}
            })
        };
        refused(fetched(fields("CASH"), body).prove(), Kind::Selector, "from another");
        assert!(fetched(fields("LOAN"), body).prove().is_ok());
    }
    let two_lists = json!({
        "a": {"select": "$.a[*]", "any": true, "equals": "y"},
        "b": {"select": "$.b[*]", "any": true, "equals": "x"}
    });
    assert!(fetched(two_lists, r#"{"a":["x","y"],"b":["x","y"]}"#).prove().is_ok());
}

#[test]
fn an_absence_from_the_layout_needs_a_field_that_is_there() {
    let loans = json!({"select": "css:.box .loan", "all": true});
    let page = "<div class=box><h1 id=who>Ann</h1></div>";
    refused(fetched(json!({"loans": loans}), page).lie(), Kind::Selector, "only the real page has");
    assert!(fetched(json!({"loans": loans, "who": {"select": "#who"}}), page).prove().is_ok());
}

#[test]
fn an_author_can_vouch_for_an_amounts_sign() {
    let fields = |word| json!({"a": {"select": "#a", "at_least": "5", "sign_inside": word}});
    refused(fetched(fields(false), "<p><b id=a>«6»</b>« DR»</p>").lie(), Kind::Disclosure, UNPROVED);
    refused(fetched(fields(false), "<p><b id=a>6</b> available</p>").prove(), Kind::Selector, "sign_inside");
    assert!(fetched(fields(true), "<p><b id=a>6</b> available</p>").prove().is_ok());
}

#[test]
fn a_lenders_bound_on_a_shown_number_minds_its_sign() {
    let world = World::new();
    let bounded = |page: &str, shown| {
        let verified = world.prove(&world.page("text/html", page), &reveal(&[shown])).unwrap();
        verified.at_least(&"#a=5".parse().unwrap())
    };
    for shown in ["#a", "body"] {
        refused(bounded("<p>-<b id=a>6</b></p>", shown), Kind::Selector, "sign");
        refused(bounded("<p id=a>6.00<img alt=DR></p>", shown), Kind::Selector, "sign");
        assert!(bounded("<p>Now: <b id=a>6.00</b></p>", shown).is_ok());
    }
}

#[test]
fn a_filter_shows_the_rows_that_it_skips_only_if_the_template_says_so() {
    let fields = |word| json!({"a": {"select": "$[?@.m!='BET'].n", "at_least": "5", "shows_skipped": word}});
    let rows = r#"[{"m":"BET","n":1},{"m":"PAY","n":9},{"m":"BET","n":2}]"#;
    refused(fetched(fields(false), rows).prove(), Kind::Disclosure, "shows_skipped");
    assert_eq!(
        report(fetched(fields(true), rows).prove())["also_shown"],
        json!([{"text": "\"BET\"", "count": 2}])
    );
    assert_eq!(report(fetched(fields(false), r#"[{"m":"PAY","n":9}]"#).prove())["also_shown"], json!([]));
}

/// A proof in format 2 of a session that has a statement of version 2, or with `is_new` of version 3.
fn in_format_2(fields: Value, body: &str, is_new: bool) -> (Loan, Vec<u8>) {
    let mut loan = of_fields(fields);
    loan.fetch_with(get("/", "", body), if is_new { |_: &mut Recording| {} } else { as_version_2 });
    let recording = loan.sessions[0].0.recording.clone();
    let Parsed { claim, attestations, .. } = Claim::parse(&loan.lying_proof()).unwrap();
    let claim = claim.of_edition(Edition::V2);
    let unsigned = claim.unsigned().in_version(2);
    let prove = |reading: crate::selection::Reading| {
        reading.relations.prove(Default::default(), &[&recording], &unsigned.context())
    };
    let zero_knowledge = claim.read().and_then(prove).unwrap_or_default();
    (loan, unsigned.complete(&zero_knowledge, &attestations))
}

#[test]
fn an_earlier_format_meets_the_new_checks_or_only_opens() {
    let fields =
        |partial| json!({"a": {"select": "$[*].n", "all": true, "at_most": "5", "partial": partial}});
    let judged = |(loan, proof): (Loan, Vec<u8>)| verify(&proof, &loan.policy(), loan.world.now_ms);
    assert!(judged(in_format_2(fields(false), r#"[{"n":«1»}]"#, false)).unwrap().is_valid());
    refused(
        judged(in_format_2(fields(false), r#"[{"n":«1»}]"#, true)),
        Kind::Format,
        "older than its sessions",
    );
    refused(
        judged(in_format_2(fields(true), r#"[{"n":«1»}]"#, false)),
        Kind::Format,
        "older than its template",
    );

    let (loan, proof) = in_format_2(fields(false), r#"[{"n":«1»},{"«x»":«9»}]"#, false);
    let opened = loan.world.verify(&proof).unwrap();
    assert!(!opened.is_valid() && opened.cautions().concat().contains("has no"));
    refused(judged((loan, proof)), Kind::Policy, "fails a check");
}
