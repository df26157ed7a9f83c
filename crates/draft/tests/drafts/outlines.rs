//! Drafts of HTML and XML.

use std::sync::Arc;

use blindnotary_draft::{Answers, Draft, Kind, Pointer, Sample, Step};
use blindnotary_shape::{Page, Secrets, Unmet, Veiled};
use blindnotary_template::Template;

use crate::{HTML, Outcome, draft, head};

pub const FUNDS: &str = "amount funds=$6,000.50; set funds.at_least=5000";
pub const DEBT: &str =
    "amount debt=$300.50; set debt.sum_at_most=1000; set debt.end=fewer_than:9; set debt.least=0";

pub fn page(body: &str) -> String {
    format!(
        "<!DOCTYPE html><html><head><title>Bank</title></head><body>{body}<footer>In US dollars</footer></body></html>"
    )
}

/// A table's rows, with `;` between them and `|` between their cells. One cell alone spans the table.
pub fn rows(rows: &str) -> String {
    let row = |cells: &str| match cells.contains('|') {
        true => format!("<tr><td>{}</td></tr>", cells.replace('|', "</td><td>")),
        false => format!("<tr><th colspan=3>{cells}</th></tr>"),
    };
    rows.split(';').filter(|it| !it.is_empty()).map(row).collect()
}

pub fn table(cells: &str) -> String {
    page(&format!("<h2>Accounts</h2><table>{}</table>", rows(cells)))
}

pub fn drafted(pages: &[String], said: &str) -> Outcome {
    draft(HTML, &Vec::from_iter(pages.iter().map(String::as_str)), said)
}

impl Outcome {
    #[track_caller]
    pub fn text(&self) -> &str {
        let Self::Wrote(text) = self else { panic!("{self:#?}") };
        text
    }

    /// Checks that each of these pages has a proof, with the verdict `changed`.
    #[track_caller]
    pub fn changes(&self, bodies: &[&str]) {
        let (template, head) = (Template::parse(self.text()).unwrap(), head(HTML));
        for body in bodies {
            let picked = template.shape().unwrap().pick(&[vec![Page {
                head: &head,
                body: body.as_bytes(),
                cursor: b"",
            }]]);
            assert!(matches!(picked, Err(Unmet::NewNames(_))), "{picked:?}\n{body}\n{}", self.text());
        }
    }
}

fn accounts() -> [String; 3] {
    [
        table("4417|Checking|Main|$6,000.50;5120|Loan|Car|$900.00"),
        table("7733|Savings|Rainy day|$12.00;8102|Checking|Home|-$3.10;9916|Loan|Roof|$70.00"),
        table("2250|Checking|Kids|$41.00"),
    ]
}

const KINDS: &str = "personal Main; harmless Savings; uncounted Loan";

#[test]
fn each_word_in_which_rows_differ_is_asked_about() {
    assert_eq!(
        drafted(&accounts(), FUNDS).asked(),
        ["Loan", "Savings", "Main", "Car", "Kids", "Rainy day", "Home", "Roof"]
    );
    let outcome = drafted(&accounts(), &format!("{FUNDS}; {KINDS}"));
    outcome.judge(
        &[&table("1|Loan|x|$1.00;123456789|Savings|Loan|$1,234,567.89")],
        &[&table("1|Loan|Checking|$9,000.00;2|Checking|x|$4,999.99"), &table("1|Checking|x|-$9,000.00")],
    );
    outcome.changes(&[&table("1|Brokerage|x|$9,000.00")]);
    assert!(
        ["Main", "Car", "Rainy", "4417", "900"].iter().all(|it| !outcome.text().contains(it)),
        "{}",
        outcome.text()
    );
}

#[test]
fn whatever_no_sample_has_is_changed() {
    let outcome = drafted(&accounts(), &format!("{FUNDS}; {KINDS}"));
    let honest = table("1|Checking|x|$9,000.00");
    outcome.judge(&[&honest], &[]);
    for (old, new) in [
        ("</table>", "</table><p>These are amounts that you owe</p>"),
        ("<h2>", "<p>Loans</p><h2>"),
        ("US dollars", "pesos"),
        ("<title>Bank", "<title>Loans"),
        ("Accounts", "Accounts <span hidden>in collection</span>"),
        ("<table>", "<table><tr><th colspan=3>Closed</th></tr>"),
        ("<tr>", "<tr class=closed>"),
        ("<td>$", "<td><i class=minus></i>$"),
    ] {
        outcome.changes(&[&honest.replace(old, new)]);
    }
}

#[test]
fn an_answer_that_names_nothing_or_refuses_the_row_pointed_at_is_an_error() {
    drafted(&accounts(), &format!("{FUNDS}; {KINDS}; skip nav")).fails("nothing is called nav");
    drafted(&accounts(), &format!("{FUNDS}; {KINDS}; uncounted Checking"))
        .fails("first customer's page is refused");
    drafted(&accounts()[..1], FUNDS).fails("a second customer");
}

#[test]
fn what_goes_with_an_uncounted_text_needs_no_answer_and_makes_another_row_changed() {
    let samples = [
        table("4417|Checking|Open|$6,000.50;5120|Loan|Due|€900.00"),
        table("7733|Checking|Open|$12.00;8102|Checking|Open|$1.00;9916|Loan|Due|€70.00"),
    ];
    assert_eq!(drafted(&samples, FUNDS).asked(), ["Loan", "Due", "€900.00"]);
    let outcome = drafted(&samples, &format!("{FUNDS}; uncounted Loan"));
    outcome
        .judge(&[&table("1|Loan|Due|€1.00;2|Checking|Open|$9,000.00")], &[&table("1|Loan|Open|$9,000.00")]);
    outcome.changes(&[&table("1|Checking|Due|$9,000.00")]);

    // Only some loans have this word, so it says nothing of the kind.
    let samples = [0, 1].map(|it| {
        samples[it].replace("</table>", &format!("{}</table>", rows(&format!("123{it}|Loan|Joint|€5.00"))))
    });
    assert_eq!(drafted(&samples, &format!("{FUNDS}; uncounted Loan")).asked(), ["Due", "Joint"]);
}

#[test]
fn a_code_that_one_customer_has_is_allowed_as_it_is() {
    let samples = [table("1|$6,000.50;1|$2.00"), table("1|$12.00;7|$1.00;1|$3.00")];
    drafted(&samples, &format!("{FUNDS}; harmless 7"))
        .judge(&[&table("7|$9,000.00")], &[&table("8|$9,000.00")]);
    drafted(&samples, &format!("{FUNDS}; personal 7"))
        .judge(&[&table("88|$9,000.00")], &[&table("Total|$9,000.00")]);
}

#[test]
fn a_link_may_have_the_cursor_of_the_next_page() {
    let of = |id: &str, cells: &str, link: &str| {
        page(&format!("<h1>{id}</h1><table>{}</table>{link}", rows(cells)))
    };
    let pages = [
        of("10203", "1101|$6,000.50;1202|$1.00", "<a href='?after=k77'>More</a>"),
        of("40506", "1303|$2.00", ""),
    ];
    let paging = r#"{"cursor": "next", "most": 3, "url": "https://bank.example/?after={{next}}"}"#;
    let file = format!(
        r#"{{"version": 4, "requests": [{{"url": "https://bank.example/", "no_uploads": true, "pages": {paging}}}]}}"#
    );
    let said = format!(
        "{FUNDS}; id owner=10203; link owner; set owner.pattern=[0-9]{{5}}; id next=k77; harmless (nothing); harmless after; harmless More"
    );
    let outcome = crate::draft_file(&file, HTML, &[&pages.each_ref().map(String::as_bytes)], &said);
    assert!(outcome.text().contains("{maybe}<a href='?after={next}'>More</a>{end}"), "{}", outcome.text());
}

#[test]
fn a_variants_name_stays_the_same_if_samples_are_added() {
    let name_of_loan = |pages: &[String]| {
        let asked = format!("{:?}", drafted(pages, FUNDS));
        asked[asked.find("loan-").unwrap()..][.."loan-0000".len()].to_owned()
    };
    assert_eq!(name_of_loan(&accounts()[..2]), name_of_loan(&accounts()));
}

#[test]
fn rows_under_a_heading_count_only_if_that_heading_does() {
    let wrapped = |title: &str, cells: &str| {
        format!("<section><h2>{title}</h2><table>{}</table></section>", rows(cells))
    };
    let bare = |title: &str, cells: &str| {
        format!("<h2>{title}</h2><p>Updated daily</p><table>{}</table>", rows(cells))
    };
    let in_one_table = |title: &str, cells: &str| rows(&format!("{title};{cells}"));
    for (section, around) in
        [(&wrapped as &dyn Fn(&str, &str) -> String, "main"), (&bare, "main"), (&in_one_table, "table")]
    {
        let of = |sections: &[(&str, &str)]| {
            page(&format!(
                "<{around}>{}</{around}>",
                String::from_iter(sections.iter().map(|it| section(it.0, it.1)))
            ))
        };
        let samples = [
            of(&[("Deposits", "1101|$6,000.50;1202|$3.00"), ("Loans", "1303|$70.00")]),
            of(&[("Loans", "2101|$5.00;2202|$6.00")]),
            of(&[("Deposits", "3101|$1.00"), ("Savings", "3202|$2.00"), ("Loans", "3303|$4.00")]),
        ];
        assert_eq!(drafted(&samples, FUNDS).asked(), ["Loans", "Savings"]);
        let outcome = drafted(&samples, &format!("{FUNDS}; uncounted Loans; harmless Savings"));
        outcome.judge(
            &[&of(&[("Loans", "1|$1.00"), ("Savings", "2|$1.00;3|$9,000.00")])],
            &[&of(&[("Deposits", "1|$1.00"), ("Loans", "2|$9,000.00")]), &of(&[("Cards", "2|$9,000.00")])],
        );
    }
}

#[test]
fn an_empty_section_may_come_first_or_last() {
    let of = |deposits: &str, loans: &str| {
        let section = |cells: &str| {
            if cells.is_empty() { "<tr><td colspan=2>None</td></tr>".to_owned() } else { rows(cells) }
        };
        page(&format!(
            "<table>{}{}{}{}</table>",
            rows("Deposits"),
            section(deposits),
            rows("Loans"),
            section(loans)
        ))
    };
    let samples = [of("1101|$6,000.50;1202|$3.00", "1303|$7.00"), of("", "2101|$5.00"), of("3101|$1.00", "")];
    drafted(&samples, &format!("{FUNDS}; uncounted Loans; harmless None"))
        .judge(&[&of("1|$9,000.00", ""), &of("1|$9,000.00", "2|$1.00")], &[&of("", "2|$9,000.00")]);
}

#[test]
fn a_subheading_that_only_some_lists_have_keeps_later_rows_out() {
    let samples = [table("1101|$6,000.50;1202|$3.00"), table("2101|$5.00;Closed;2202|$6.00;2303|$8.00")];
    drafted(&samples, &format!("{FUNDS}; uncounted Closed; of below")).judge(
        &[&table("1|$9,000.00;Closed;2|$1.00")],
        &[&table("1|$1.00;Closed;2|$1.00;3|$9,000.00"), &table("Closed;3|$9,000.00")],
    );
}

#[test]
fn a_subheading_with_a_rows_markup_is_asked_about_though_its_cell_is_personal() {
    let samples =
        [table("Main|$6,000.50;Kids|$3.00"), table("Home|$5.00;Loans|31 Dec 2026;Roof|$6.00;Car|$8.00")];
    let said = format!("{FUNDS}; personal Main; set funds.total=none");
    assert_eq!(drafted(&samples, &said).asked(), ["31 Dec 2026"]);
    drafted(&samples, &format!("{said}; harmless Dec")).fails("can only be uncounted");
    drafted(&samples, &format!("{said}; later 31 Dec; harmless Loans")).judge(
        &[&table("Loans|$9,000.00;Loans|1 Jan 2027;x|$1.00")],
        &[&table("x|$1.00;Loans|1 Jan 2027;y|$9,000.00")],
    );
}

#[test]
fn csv_has_its_titles_its_blank_columns_and_its_sections_held() {
    let of = |sections: &[(&str, &str)]| {
        String::from_iter(
            sections.iter().map(|(title, rows)| format!("{title}\r\nName;Lien;Sum\r\n{rows}\r\n\r\n")),
        )
    };
    let samples = [
        of(&[("Deposits", "Main;;$6,000.50\nKids;;$1.00"), ("Loans", "Car;;$9.00")]),
        of(&[("Deposits", "\"A;B\";;$7.00")]),
    ];
    let said = format!("{FUNDS}; personal Main; uncounted Loans; of below; set funds.total=Total");
    draft("text/csv", &[&samples[0], &samples[1]], &said).judge(
        &[&of(&[("Loans", "x;;$1.00"), ("Deposits", "Tom & <Ida>;;$9,000.00")])],
        &[
            &of(&[("Loans", "x;;$9,000.00")]),
            &of(&[("Deposits", "x;Court;$9,000.00")]),
            &of(&[("Deposits", "Total;;$9,000.00")]),
        ],
    );
}

#[test]
fn what_follows_every_row_belongs_to_that_row() {
    let samples = [
        table("1101|$6,000.50;Open;1202|$3.00;Closed"),
        table("2101|$5.00;Open;2202|$6.00;Open;2303|$8.00;Closed"),
    ];
    drafted(&samples, &format!("{FUNDS}; uncounted Closed"))
        .judge(&[&table("1|$1.00;Closed;2|$9,000.00;Open")], &[&table("1|$1.00;Open;2|$9,000.00;Closed")]);
}

#[test]
fn a_row_with_only_free_text_needs_a_word_that_marks_a_total() {
    let samples = [table("Main|$6,000.50;Kids|$40.00"), table("Home|$812.25;Trip|$3.10;Spare|$95.00")];
    let said = format!("{FUNDS}; personal Main");
    assert_eq!(drafted(&samples, &said).asked(), ["funds.total"]);
    drafted(&samples, &format!("{said}; set funds.total=Total")).judge(
        &[&table("Roof|$7,100.00;Total|$7,100.00")],
        &[&table("A|$2,600.00;B|$2,600.00;TOTAL:|$5,200.00")],
    );
}

#[test]
fn a_total_that_the_samples_have_never_counts() {
    let last = [table("Main|$6,000.50;Kids|$40.00;In all|$6,040.50"), table("Home|$1.25;In all|$1.25")];
    drafted(&last, &format!("{FUNDS}; personal Main; set funds.total=none")).judge(
        &[&table("In all|$9,000.00;In all|$9,000.00")],
        &[&table("A|$2,600.00;B|$2,600.00;In all|$5,200.00")],
    );
    let first = [table("In all|$6,040.50;Main|$6,000.50;Kids|$40.00"), table("In all|$1.25;Home|$1.25")];
    drafted(&first, &format!("{FUNDS}; personal Main; set funds.total=none")).doubts("funds.place", "In all");
    drafted(&first, &format!("{FUNDS}; personal Main; uncounted In all; set funds.total=none")).judge(
        &[&table("In all|$9,000.00;A|$9,000.00")],
        &[&table("In all|$5,200.00;A|$2,600.00;B|$2,600.00")],
    );
}

#[test]
fn a_last_row_with_blank_cells_is_a_total_whatever_its_sum() {
    let samples =
        [table("1101|Open|$6,000.50;1202|Open|$4.00;Net||$1.00"), table("1303|Open|$1.25;Net||$7.00")];
    drafted(&samples, FUNDS)
        .judge(&[&table("1|Open|$9,000.00;Net||$1.00")], &[&table("1|Open|$1.00;Net||$9,000.00")]);
}

#[test]
fn the_labelled_values_of_a_card_are_no_rows_though_one_varies() {
    let card = |sum: &str, limit: &str| {
        format!("<div><dl><dt>Balance</dt><dd>{sum}</dd></dl><dl><dt>Limit</dt><dd>{limit}</dd></dl></div>")
    };
    let of = |cards: &[(&str, &str)]| page(&String::from_iter(cards.iter().map(|it| card(it.0, it.1))));
    let samples = [
        of(&[("$6,000.50", "$1.00"), ("$2.00", "$3.00")]),
        of(&[("$4.00", "$5.00"), ("$6.00", "None"), ("$7.00", "$8.00")]),
    ];
    drafted(&samples, &format!("{FUNDS}; harmless None"))
        .judge(&[&of(&[("$9,000.00", "None")])], &[&of(&[("$1.00", "$9,000.00")])]);
}

#[test]
fn a_badge_an_attribute_or_a_short_code_may_keep_a_row_out() {
    for (plain, marked, text) in [
        ("<li>1234 @</li>", "<li>1234 @ <em>Frozen</em></li>", "Frozen"),
        ("<li>1234 @</li>", "<li hidden>1234 @</li>", "hidden"),
        ("<li data-kind='1'>1234 @</li>", "<li data-kind='7'>1234 @</li>", "7"),
        ("<li>1234 @</li>", "<li>1234 <del>@</del></li>", "<del>"),
    ] {
        let of = |rows: &[(&str, &str)]| {
            page(&format!(
                "<ul>{}</ul>",
                String::from_iter(rows.iter().map(|it| it.0.replace('@', &format!("<b>{}</b>", it.1))))
            ))
        };
        let samples =
            [of(&[(plain, "$6,000.50")]), of(&[(plain, "$1.00"), (plain, "$3.00"), (marked, "$2.00")])];
        drafted(&samples, &format!("{FUNDS}; uncounted {text}")).judge(
            &[&of(&[(marked, "$1.00"), (plain, "$9,000.00")])],
            &[&of(&[(plain, "$1.00"), (marked, "$9,000.00")])],
        );
    }
}

#[test]
fn labelled_values_are_rows_only_on_the_authors_word() {
    let of = |balance: &str, limit: &str| table(&format!("Balance|{balance};Limit|{limit}"));
    let samples = [of("$6,000.50", "$100.00"), of("$7.00", "$900.00")];
    assert_eq!(drafted(&samples, FUNDS).asked(), ["funds.list3"]);
    drafted(&samples, &format!("{FUNDS}; set funds.list3=1"))
        .judge(&[&of("$9,000.00", "$1.00")], &[&of("$1.00", "$9,000.00")]);
}

#[test]
fn a_notice_outside_the_rows_is_optional_or_stays_out() {
    let of = |notice: &str, sum: &str| page(&format!("{notice}<p>Balance: <b>{sum}</b></p>"));
    let (offer, frozen) = ("<aside>Try our app</aside>", "<div role=alert>Frozen since 3 May</div>");
    let samples = [of("", "$6,000.50"), of(offer, "$1.00"), of(frozen, "$2.00"), of(frozen, "$3.00")];
    assert_eq!(drafted(&samples, FUNDS).asked(), [frozen, offer]);
    let outcome = drafted(&samples, &format!("{FUNDS}; harmless app; uncounted Frozen"));
    outcome.judge(&[&of(offer, "$9,000.00"), &of("", "$9,000.00")], &[]);
    outcome.changes(&[&of(frozen, "$9,000.00")]);
    assert!(!outcome.text().contains("Frozen"));
}

#[test]
fn a_name_a_greeting_the_time_and_a_list_of_payments_may_vary() {
    let of = |greeting: &str, name: &str, time: &str, sum: &str, payments: &str| {
        page(&format!(
            "<h1>{greeting}, {name}!</h1><p title='For {name}'>As of {time}</p><a href='/x?{name}'>Balance {sum}</a><table>{}</table>",
            rows(payments)
        ))
    };
    let time = "Jan 10, 2027 9:41 AM";
    let samples = [
        of(
            "Good morning",
            "Ann Archer",
            time,
            "$6,000.50",
            "3 May 2026|Grocer|-$5.00;4 May 2026|Acme|$1,200.00",
        ),
        of("Welcome back", "Bob", time, "$7.00", "9 June 2026|Rent|-$700.00"),
        of("Hi", "Cy Day", time, "$8.00", ""),
    ];
    let said = "name holder=Ann Archer; set funds.where=1; set holder.where=1; harmless Good; harmless Welcome; harmless Hi; personal Grocer; harmless <tr>";
    let outcome = drafted(&samples, &format!("{FUNDS}; {said}"));
    let payments = "31 December 2026|Zoë|$3;1 March 2027|x|-$1,000,000.00;2 March 2027|y|$1.00";
    outcome.judge(&[&of("Hi", "Eve O&#39;Neil", "Feb 2, 2027 11:05 PM", "$9,000.00", payments)], &[]);
    assert!(["Ann", "Bob", "Acme"].iter().all(|it| !outcome.text().contains(it)), "{}", outcome.text());
}

#[test]
fn the_words_beside_a_repeated_name_are_not_freed_with_it() {
    let of = |name: &str, kind: &str, sum: &str| {
        page(&format!("<h1>{name}</h1><h2>The {kind} of {name}</h2><p>{sum}</p>"))
    };
    let samples =
        [of("Ann", "savings", "$6,000.50"), of("Bob", "loans", "$1.00"), of("Cy", "savings", "$2.00")];
    let said = format!("{FUNDS}; name holder=Ann; set holder.where=1");
    assert_eq!(drafted(&samples, &said).asked(), ["The savings of …", "The loans of …"]);
    drafted(&samples, &format!("{said}; harmless savings; harmless loans")).changes(&[&of(
        "Eve",
        "debts",
        "$9,000.00",
    )]);
}

#[test]
fn income_takes_different_rows_of_the_kind_that_was_pointed_at() {
    let samples = [
        table("t01|12/19/2026 9:30|Salary|$2,500.00;t02|12/20/2026 11:02|Grocer|-$4.00"),
        table("t03|11/19/2026 9:30|Salary|$1,000.00"),
    ];
    let said = "id tx=t01; date day=12/19/2026 9:30; set day.from=2026-10-01; word kind=Salary; amount pay=$2,500.00; \
                set pay.sum_at_least=4000";
    let of = |second: &str| {
        table(&format!(
            "t1|10/02/2026 8:00|Salary|$2,000.00;t9|10/03/2026 8:00|Fee|-$1.00;{second}|$2,000.00"
        ))
    };
    drafted(&samples, said).judge(
        &[&of("t2|11/02/2026 17:00|Salary")],
        &[&of("t1|11/02/2026 8:00|Salary"), &of("t2|09/02/2026 8:00|Salary"), &of("t2|11/02/2026 8:00|Gift")],
    );
}

#[test]
fn a_limit_takes_every_row_that_counts_and_names_the_amounts_that_it_leaves_out() {
    let of = |cells: &str, card: &str| page(&format!("<table>{}</table><p>Card: {card}</p>", rows(cells)));
    let samples = [
        of("Loan|Car|$300.50;Savings|Main|$9.00", "$1.00"),
        of("Loan|Roof|$1.00;Loan|Boat|$2.00;Savings|Kids|$3.50", "$2.00"),
    ];
    let said = format!("{DEBT}; personal Car; uncounted Savings");
    assert_eq!(drafted(&samples, &said.replace("; set debt.least=0", "")).asked(), ["debt.least"]);
    drafted(&samples, &said).doubts("debt.unread", "Card");
    drafted(&samples, &format!("{said}; free debt.unread")).judge(
        &[&of("Savings|Loan|$9,000.00;Loan|x|$1,000.00", "$1.00")],
        &[
            &of("Loan|Savings|$999.00;Loan|x|$2.00", "$1.00"),
            &of("Loan|x|$1.00;Mortgage|x|$9,000.00", "$1.00"),
        ],
    );
    let second = "amount saved=$9.00; set saved.at_least=1";
    drafted(&samples, &format!("{said}; {second}")).fails("rows of one list");
    drafted(&samples, &format!("{said}; uncounted Boat")).fails("a customer could write it");
}

#[test]
fn xml_has_its_values_in_attributes_or_in_cdata() {
    let of = |rows: &[(&str, &str, &str)]| {
        let rows = rows.iter().map(|(kind, memo, sum)| {
            format!("<a kind='{kind}' sum='{sum}'><memo><![CDATA[{memo}]]></memo></a>")
        });
        format!("<?xml version='1.0'?><all>{}</all>", String::from_iter(rows))
    };
    let samples =
        [of(&[("DDA", "Main 1", "$6,000.50"), ("LOAN", "Car", "$9.00")]), of(&[("DDA", "Home", "$1.00")])];
    draft(
        "text/xml",
        &[&samples[0], &samples[1]],
        &format!("{FUNDS}; personal Main; uncounted LOAN; set funds.total=none"),
    )
    .judge(&[&of(&[("DDA", "<b> & c", "$9,000.00")])], &[&of(&[("LOAN", "DDA", "$9,000.00")])]);
}

#[test]
fn a_field_may_stand_in_a_scripts_json() {
    let of = |name: &str, kind: &str, sum: &str, lien: &str| {
        let json = format!(r#"{{"lien":{lien},"accounts":[{{"kind":"{kind}","sum":"{sum}"}}]}}"#);
        page(&format!(
            "<h1>{name}</h1><script>var a = [1];</script><div id='app'><script id='data'>window.state = {json};</script></div>"
        ))
    };
    let samples = [of("Ann", "DDA", "$6,000.50", "null"), of("Bob", "DDA", "$1.00", "null")];
    let outcome = drafted(&samples, &format!("{FUNDS}; name holder=Ann; hold accounts.kind; free rest"));
    outcome.judge(&[&of("Eve", "DDA", "$9,000.00", "null")], &[&of("Eve", "LOAN", "$9,000.00", "null")]);
    outcome.changes(&[&of("Eve", "DDA", "$9,000.00", "9000")]);
}

#[test]
fn a_skipped_element_may_have_anything() {
    let of = |menu: &str, sum: &str| page(&format!("<nav class='top menu'>{menu}</nav><p>{sum}</p>"));
    let samples = [of("<a>Ann's cards</a>", "$6,000.50"), of("<ul><li>Bob</li></ul>", "$1.00")];
    for selector in ["nav", ".menu", "nav.top"] {
        drafted(&samples, &format!("{FUNDS}; skip {selector}")).judge(&[&of("<b>Eve</b>", "$9,000.00")], &[]);
    }
}

#[test]
fn a_text_of_one_sample_never_reaches_the_template_unasked() {
    let samples = accounts();
    let said = format!("{FUNDS}; {KINDS}");
    for (sample, page) in samples.iter().enumerate() {
        for (at, _) in page.match_indices('>').skip(1) {
            for planted in ["Qzx", "<i>Qzx</i>", "<i title=Qzx></i>", " class='qzx'"] {
                let mut samples = samples.clone();
                samples[sample].insert_str(at + usize::from(!planted.starts_with(' ')), planted);
                if let Outcome::Wrote(text) = drafted(&samples, &said) {
                    assert!(!text.to_lowercase().contains("qzx"), "{}\n{text}", samples[sample]);
                }
            }
        }
    }
}

#[test]
fn a_secret_is_in_no_question_and_no_template_and_later_pages_are_samples_too() {
    struct Token;
    impl Secrets for Token {
        fn locate(&self, text: &[u8], _: bool) -> Vec<Veiled> {
            let start = str::from_utf8(text).unwrap().find("hunter");
            Vec::from_iter(start.map(|start| Veiled { range: start..start + "hunter".len(), secret: 0 }))
        }
    }
    let of = |name: &str, more: &str| page(&format!("<h1>{name}</h1><p>Session hunter</p>{more}"));
    let (head, bodies, later) = (head(HTML), [of("Ann", ""), of("Bob", "")], of("Bob", "<a>Back</a>"));
    let mut samples = bodies.each_ref().map(|it| Sample {
        secrets: Some(Arc::new(Token)),
        ..Page { head: &head[..], body: it.as_bytes(), cursor: b"" }.into()
    });
    let holder = Pointer { name: "holder".into(), kind: Kind::Name, text: "Ann".into() };
    let start = || Draft::new(crate::ONE_REQUEST, vec![holder.clone()], None, crate::NOW_MS).unwrap();
    let (mut draft, answers) = (start(), Answers { free: ["texts".to_owned()].into(), ..Answers::default() });
    assert!(matches!(draft.shape(0, &samples, &answers), Ok(Step::Done(_))));
    assert!(draft.finish(&answers).unwrap().contains("Session {text}"));
    samples[1].later.push(later.as_bytes());
    let Ok(Step::Asks(questions)) = start().shape(0, &samples, &answers) else { panic!("no question") };
    assert_eq!(Outcome::Asks(questions).asked(), ["<a>Back</a>"]);
}

#[test]
fn an_uncounted_text_among_personal_ones_is_barred_by_each_of_its_words() {
    let samples = [
        table("Bills (Checking)|$6,000.50;Car (Loan)|$900.00"),
        table("Rainy day (Savings)|$12.00;Home (Checking)|$3.10;Roof (Loan)|$70.00"),
        table("Kids (Checking)|$41.00"),
    ];
    let said = format!(
        "{FUNDS}; personal Bills (Checking); uncounted Car (Loan); uncounted Roof (Loan); set funds.total=none"
    );
    let loans =
        ["Car (Loan)", "Boat (Loan)", "y (Checking) (LOAN)"].map(|it| table(&format!("{it}|$70,000.00")));
    drafted(&samples, &said)
        .judge(&[&table("Mine (Checking)|$9,000.00")], &loans.each_ref().map(String::as_str));
}

#[test]
fn a_rows_link_may_be_all_that_tells_a_loan_and_is_asked_about() {
    let row = |link: &str, sum: &str| format!("<a href='/{link}'>View</a>|{sum};");
    let samples = [
        table(&(row("deposit/1185", "$6,000.50") + &row("loan/1111", "$900.00"))),
        table(&(row("deposit/2746", "$12.00") + &row("deposit/9021", "$3.10") + &row("loan/5530", "$70.00"))),
        table(&row("deposit/7364", "$41.00")),
    ];
    assert_eq!(drafted(&samples, FUNDS).asked(), ["/loan/1111"]);
    let outcome = drafted(&samples, &format!("{FUNDS}; uncounted /loan/1111"));
    let others = ["loan/1", "card/1"].map(|it| table(&row(it, "$70,000.00")));
    outcome.judge(&[&table(&row("deposit/1", "$9,000.00"))], &others.each_ref().map(String::as_str));
}

#[test]
fn the_owner_of_a_row_is_asked_about_though_it_is_always_the_customer() {
    let of = |name: &str, sums: [&str; 2]| {
        let cells = sums.map(|sum| format!("{name}|{sum}")).join(";");
        page(&format!("<h1>{name}</h1><table>{}</table>", rows(&cells)))
    };
    let samples = [of("Ann", ["$6,000.50", "$1.00"]), of("Bob", ["$12.00", "$3.10"])];
    assert_eq!(
        drafted(&samples, &format!("{FUNDS}; name holder=Ann; set holder.where=3")).asked(),
        ["Ann", "Bob"]
    );
}

#[test]
fn a_last_row_is_no_total_because_it_has_the_year_of_the_one_above() {
    let samples = [
        table("Card|2026-10-01|$300.50;Loan|2026-11-12|$1.00"),
        table("Card|2026-09-14|$2.00;Card|2026-10-15|$7.00;Loan|2026-12-16|$4.00"),
    ];
    let over = table("Card|2026-10-01|$1.00;Loan|2026-11-12|$5,000.00");
    drafted(&samples, &format!("{DEBT}; harmless Loan")).judge(&[&samples[1]], &[&over]);
}

#[test]
fn a_signed_code_in_a_rows_form_is_one_slot() {
    let of = |code: &str, sums: [&str; 2]| {
        table(&sums.map(|sum| format!("<input type='hidden' value='{code}'>Checking|{sum}")).join(";"))
    };
    let samples = [
        of("IjY3ZmQ1YjE0.a0MIog.sPvTVEha_Kq-xxRmwe", ["$6,000.50", "$1.00"]),
        of("ImE5NGQwYzc2.a0MIow.MoPydYZpl9_GflnAhs", ["$12.00", "$3.10"]),
    ];
    drafted(&samples, FUNDS)
        .judge(&[&of("IjAwMWJmZTk4.b7QQxw.-_zzLkeRt4UuvWbbNc", ["$9,000.00", "$1.00"])], &[]);
}

#[test]
fn a_row_whose_other_cells_may_be_blank_needs_a_word_that_marks_a_total() {
    for (blank, name) in [("", "(nothing)"), ("—", "—")] {
        let samples = [
            table(&format!("Main|1101|$6,000.50;Total|{blank}|$7.00;Kids|1202|$40.00")),
            table(&format!("Home|2101|$812.25;Total|{blank}|$9.00;Trip|2202|$3.10;Spare|2303|$95.00")),
        ];
        let said = format!("{FUNDS}; personal Main; harmless {name}");
        assert_eq!(drafted(&samples, &said).asked(), ["funds.total"]);
        drafted(&samples, &format!("{said}; set funds.total=Total")).judge(
            &[&table(&format!("Roof|{blank}|$9,000.00")), &table("Roof|7|$9,000.00")],
            &[&table(&format!("A|1|$2,600.00;Total|{blank}|$5,200.00;B|2|$2,600.00"))],
        );
    }
}

#[test]
fn account_numbers_merge_into_a_pattern_though_two_customers_share_one() {
    let row = |number: &str, sum: &str| format!("<a href='/deposit/{number}'>View</a>|{sum};");
    let samples = [
        table(&(row("1185", "$6,000.50") + &row("2746", "$900.00"))),
        table(&(row("1185", "$12.00") + &row("9021", "$3.10"))),
    ];
    let outcome = drafted(&samples, &format!("{FUNDS}; harmless 2746; harmless 9021"));
    assert!(outcome.text().contains("'/deposit/{digits}'"), "{}", outcome.text());
    assert!(["1185", "2746", "9021"].iter().all(|it| !outcome.text().contains(it)));
    outcome.judge(&[&table(&row("7", "$9,000.00"))], &[]);
    // Numbers that the author tells apart are codes.
    drafted(&samples, &format!("{FUNDS}; harmless 2746; uncounted 9021"))
        .judge(&[&table(&row("2746", "$9,000.00"))], &[&table(&row("9021", "$9,000.00"))]);
}
