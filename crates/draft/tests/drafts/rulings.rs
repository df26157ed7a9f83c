//! Every answer takes effect, or the draft fails.

use blindnotary_shape::{NewName, Page, Unmet};
use blindnotary_template::Template;
use serde_json::json;

use crate::{
    JSON, draft, draft_file, head,
    outlines::{FUNDS, drafted, page, rows, table},
};

#[test]
fn no_row_counts_after_a_later_heading_though_others_follow_it() {
    let among_rows = |line: &str| rows(line);
    let among_cards = |line: &str| match line.split_once('|') {
        Some((number, sum)) => format!("<div class=card><i>{number}</i><b>{sum}</b></div>"),
        None if line == "Managed" => format!("<h2>{line}</h2>"),
        None => format!("<h3>{line}</h3>"),
    };
    for (line, around) in [(&among_rows as &dyn Fn(&str) -> String, "table"), (&among_cards, "main")] {
        let of = |lines: &str| {
            page(&format!("<{around}>{}</{around}>", String::from_iter(lines.split(';').map(line))))
        };
        let samples = [
            of("Checking;1101|$6,000.50;1202|$4.00;Savings;1303|$9.00"),
            of("Checking;2101|$8.00;Savings;2202|$1.00;Managed;Savings;2303|$700.00"),
            of("Savings;3101|$7.00;Managed;Checking;3202|$70.00"),
        ];
        drafted(&samples, &format!("{FUNDS}; later Managed; harmless ")).judge(
            &[&of("Checking;1|$9,000.00"), &of("Savings;1|$9,000.00;Managed;Savings;2|$1.00")],
            &[
                &of("Checking;1|$1.00;Managed;Savings;2|$9,000.00"),
                &of("Checking;1|$1.00;Managed;Savings;2|$1.00;Checking;3|$9,000.00"),
            ],
        );
    }
}

#[test]
fn a_later_text_that_no_outline_can_tell_from_a_nickname_fails_the_draft() {
    let samples = [table("Main|$6,000.50;Kids|$3.00"), table("Home|$5.00;Managed|$1.00;Roof|$16.00")];
    drafted(&samples, &format!("{FUNDS}; personal Main; later Managed; set funds.total=none"))
        .fails("<td>Managed</td>");
}

#[test]
fn a_note_between_rows_bars_the_one_that_the_author_says() {
    let of =
        |lines: &str| table(lines).replace("<th colspan=3>Overdrawn</th>", "<td colspan=2>Overdrawn</td>");
    let flat = [
        of("1101|$6,000.50;1202|$4.00"),
        of("2101|$8.00;Overdrawn;2202|$1.00"),
        of("3101|$7.00;3202|$9.00;Overdrawn;3303|$5.00"),
    ];
    for heading in ["", "<tr><th colspan=3>Yours</th></tr>"] {
        let headed = |page: &str| page.replace("<table>", &format!("<table>{heading}"));
        let (samples, said) = (flat.each_ref().map(|it| headed(it)), format!("{FUNDS}; uncounted Overdrawn"));
        assert!(drafted(&samples, &said).asked().iter().any(|it| it.ends_with(".of")));
        let [noted, after] = ["1|$1.00;2|$9,000.00;Overdrawn;3|$2.00", "1|$1.00;Overdrawn;2|$9,000.00"]
            .map(|it| headed(&of(it)));
        drafted(&samples, &format!("{said}; of above"))
            .judge(&[&after], &[&noted, &headed(&of("2|$9,000.00;Overdrawn"))]);
        drafted(&samples, &format!("{said}; of below")).judge(&[&noted], &[&after]);
    }
}

#[test]
fn typed_words_are_freed_and_the_rest_of_their_text_is_not() {
    let of = |title: &str, sum: &str| page(&format!("<div><h2>{title} branch</h2><p>{sum}</p></div>"));
    for second in ["Main Street", "Old Quay"] {
        let samples = [
            of("Savings in dollars, Main Street", "$6,000.50"),
            of(&format!("Savings in dollars, {second}"), "$1.00"),
        ];
        drafted(&samples, &format!("{FUNDS}; typed Main Street")).judge(
            &[&of("Savings in dollars, Elm Road", "$9,000.00")],
            &[&of("Mortgage in pesos, Elm Road", "$9,000.00")],
        );
    }
}

#[test]
fn the_words_of_a_total_join_those_of_an_uncounted_text() {
    let samples = [table("Main|$6,000.50;Kids|$40.00"), table("Home|$812.25;Auto Loan|$3.10;Spare|$95.00")];
    let said = format!("{FUNDS}; personal Main; uncounted Auto Loan");
    assert_eq!(drafted(&samples, &said).asked(), ["funds.total"]);
    drafted(&samples, &format!("{said}; set funds.total=Total|Sum"))
        .judge(&[&table("Roof|$9,000.00")], &[&table("Total|$9,000.00"), &table("Loan|$9,000.00")]);
}

#[test]
fn each_text_of_an_optional_element_has_its_own_answer() {
    let row = |number: &str, badge: &str, sum: &str| {
        format!("<b>{number}</b><span class=badge>{badge}</span>|{sum};")
    };
    let samples = [
        table("<b>1101</b>|$6,000.50;<b>1202</b>|$4.00"),
        table(&(row("2101", "Frozen", "$1.00") + "<b>2202</b>|$2.00")),
        table(&row("3101", "Joint", "$3.00")),
    ];
    assert_eq!(drafted(&samples, FUNDS).asked(), ["Frozen", "Joint", "<span class=badge>…</span>"]);
    let said = format!("{FUNDS}; uncounted Frozen; harmless Joint");
    drafted(&samples, &format!("{said}; harmless badge"))
        .judge(&[&table(&row("1", "Joint", "$9,000.00"))], &[&table(&row("1", "Frozen", "$9,000.00"))]);
    drafted(&samples, &format!("{said}; uncounted badge")).fails("can't be harmless");
}

#[test]
fn one_customers_note_in_an_uncounted_row_is_asked_about() {
    let of = |number: &str, note: &str| {
        table(&format!("{number}1|<b>Open</b>|$1.00;{number}2|<b>Frozen</b><small>{note}</small>|$2.00"))
    };
    let samples = [
        table("1101|<b>Open</b>|$6,000.50"),
        of("210", "Dunn v. Keller"),
        of("310", "Under review"),
        of("410", "Under review"),
    ];
    let said = format!("{FUNDS}; set funds.list3=2; uncounted Frozen; uncounted Under");
    assert!(drafted(&samples, &said).asked().contains(&"Dunn v. Keller"));
}

#[test]
fn no_change_loosens_a_held_literal_or_a_key_that_is_held_to_be_missing() {
    let of = |name: &str, rows: &str| format!(r#"{{"name":"{name}","accounts":[{rows}]}}"#);
    let own = r#"{"sum":"6000.50","isDebt":false,"liens":[]}"#;
    let rows = format!(r#"{own},{{"sum":"7.00","isDebt":true,"liens":[],"frozen":true}}"#);
    let said = "name holder=Ann; amount funds=6000.50; set funds.at_least=5000; hold accounts.isDebt; hold accounts.liens; \
                hold accounts.frozen; free funds.headings";
    let outcome = draft(JSON, &[&of("Ann", &rows), &of("Bob", &rows)], said);
    outcome.judge(&[&of("Cy", own)], &[]);
    let (template, head) = (Template::parse(outcome.text()).unwrap(), head(JSON));
    let shape = template.shape().unwrap();
    for (old, new, place, name) in [
        ("false", "true", "/isDebt", "true"),
        ("[]", "[1]", "/liens", "{skip}"),
        ("[]", r#"[],"frozen":true"#, "", "frozen:true"),
    ] {
        let body = of("Eve", &own.replace(old, new));
        let picked = shape.pick(&[vec![Page { head: &head, body: body.as_bytes(), cursor: b"" }]]);
        assert!(picked.as_ref().is_err_and(|it| !matches!(it, Unmet::NewNames(_))), "{picked:?}");
        let change = NewName { place: format!("/requests/0/json/accounts/0{place}"), name: name.to_owned() };
        assert!(shape.ignoring(&[change].into()).is_err());
    }
}

#[test]
fn a_word_may_have_an_input_with_or_without_its_value() {
    let of = |name: &str, memo: &str| {
        format!(r#"{{"name":"{name}","rows":[{{"id":"t1","memo":"{memo}","sum":"2500.00"}}]}}"#)
    };
    let pages = ["Ann", "Bob"].map(|name| of(name, "ACME PAYROLL 1"));
    let said = "name holder=Ann; id tx=t1; word kind=ACME PAYROLL 1; amount pay=2500.00; set pay.sum_at_least=2000; \
                set kind.take={{employer}} PAYROLL*";
    let inputs = json!({"employer": {"type": "text", "label": "Employer"}});
    let mut file = json!({"version": 4, "inputs": inputs, "requests": [{"url": "https://bank.example/"}]});
    let outcome = |file: &str| draft_file(file, JSON, &[&pages.each_ref().map(String::as_bytes)], said);
    assert!(outcome(&file.to_string()).text().contains("{{employer}} PAYROLL*"));
    file["values"] = json!({"employer": "ACME"});
    outcome(&file.to_string()).judge(&[&of("Cy", "ACME PAYROLL 7")], &[&of("Cy", "OTHER PAYROLL 7")]);
}

/// The pages of this many colleagues.
fn colleagues(count: usize) -> Vec<String> {
    let of = |sum: &&str| page(&format!("<p>Payroll account at Acme</p><p>{sum}</p>"));
    ["$6,000.50", "$1.00", "$2.00"][..count].iter().map(of).collect()
}

#[test]
fn the_author_confirms_the_texts_that_samples_share() {
    drafted(&colleagues(2), &format!("{FUNDS}; confirms nothing")).doubts("texts", "Acme");
    drafted(&colleagues(3), &format!("{FUNDS}; confirms nothing")).doubts("texts", "Acme");
    let outcome = drafted(&colleagues(2), &format!("{FUNDS}; typed Acme"));
    assert!(outcome.text().contains("Payroll account at {text}"), "{}", outcome.text());
}

/// A draft whose author knows some of the words that mark a total.
fn with_totals() -> crate::Outcome {
    let samples = [table("Main|$6,000.50;Kids|$40.00"), table("Home|$812.25;Trip|$3.10;Spare|$95.00")];
    drafted(&samples, &format!("{FUNDS}; personal Main; set funds.total=Total|Sum"))
}

#[test]
fn a_prover_picks_no_row_that_adds_up_its_neighbours_whatever_its_words() {
    let honest = [
        "A|$9,000.00;B|$9,000.00",
        "A|$0.00;B|$9,000.00;C|$9,000.00",
        "A|$4,500.00;B|$4,500.00;C|$9,000.01",
        "A|$5,000.00;B|$4,500.00;All accounts|$9,500.00",
    ];
    let misleading = [
        "A|$4,500.00;B|$4,500.00;All accounts|$9,000.00",
        "Together|$9,000.00;A|$4,500.00;B|$0.00;C|$4,500.00",
        "A|$1.00;B|$4,500.00;C|$4,500.00;Savings|$9,000.00;D|$2.00",
    ];
    honest.iter().for_each(|rows| with_totals().judge(&[&table(rows)], &[]));
    misleading.iter().for_each(|rows| with_totals().judge(&[], &[&table(rows)]));
}

#[test]
#[should_panic(expected = "Roof")]
fn known_issue_an_account_that_adds_up_its_neighbours_by_chance_is_not_picked() {
    with_totals().judge(&[&table("A|$2,000.00;B|$3,000.00;Roof|$5,000.00")], &[]);
}

/// The readers pass over the rows that aren't picked.
#[test]
#[should_panic(expected = "a total passes")]
fn known_issue_a_changed_prover_can_pick_a_total_in_words_that_the_author_did_not_name() {
    let template = Template::parse(with_totals().text()).unwrap();
    let (shape, head) = (template.shape().unwrap(), head(crate::HTML));
    let [unlike, total] =
        ["$9,000.01", "$9,000.00"].map(|it| table(&format!("A|$4,500.00;B|$4,500.00;All|{it}")));
    let [unlike, total] =
        [&unlike, &total].map(|it| [vec![Page { head: &head[..], body: it.as_bytes(), cursor: b"" }]]);
    assert!(shape.read(&total, &shape.pick(&unlike).unwrap()).is_err(), "a total passes");
}

#[test]
fn an_uncounted_heading_above_other_headings_bars_the_rows_under_them() {
    let line = |line: &str| match line.split_once('|') {
        Some((number, sum)) => format!("<div class=card><i>{number}</i><b>{sum}</b></div>"),
        None if line == "Managed" => format!("<h2>{line}</h2>"),
        None => format!("<h3>{line}</h3>"),
    };
    let of = |lines: &str| page(&format!("<main>{}</main>", String::from_iter(lines.split(';').map(line))));
    let samples = [
        of("Checking;1101|$6,000.50;1202|$4.00;Savings;1303|$9.00"),
        of("Checking;2101|$8.00;Managed;Savings;2303|$700.00"),
    ];
    drafted(&samples, &format!("{FUNDS}; uncounted Managed; harmless ; of below")).judge(
        &[&of("Checking;1|$9,000.00;Managed;Savings;2|$1.00")],
        &[&of("Checking;1|$1.00;Managed;Savings;2|$9,000.00")],
    );
}

#[test]
fn no_section_counts_after_one_whose_title_says_so() {
    let section =
        |it: &(&str, &str)| format!("<section><h2>{}</h2><table>{}</table></section>", it.0, rows(it.1));
    let of = |sections: &[(&str, &str)]| {
        page(&format!("<main>{}</main>", String::from_iter(sections.iter().map(section))))
    };
    let samples = [
        of(&[("Checking", "1101|$6,000.50;1202|$4.00"), ("Savings", "1303|$9.00")]),
        of(&[
            ("Checking", "2101|$8.00"),
            ("Managed", "2202|$1.00;2303|$2.00;2404|$7.00"),
            ("Savings", "2505|$700.00"),
        ]),
    ];
    let own = ("Checking", "1|$1.00");
    drafted(&samples, &format!("{FUNDS}; set funds.list3=2; later Managed; harmless ")).judge(
        &[&of(&[("Savings", "2|$9,000.00"), ("Managed", "3|$1.00"), own])],
        &[
            &of(&[own, ("Managed", "3|$9,000.00")]),
            &of(&[own, ("Managed", "3|$1.00"), ("Savings", "2|$9,000.00")]),
        ],
    );
}
