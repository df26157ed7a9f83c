//! A draft frees nothing unasked.

use crate::{
    ASKED, JSON, Outcome, draft,
    outlines::{DEBT, FUNDS, drafted, page, rows, table},
};

/// The tables of three customers, whose rows `row` makes of an account's number and its amount.
fn tables(row: impl Fn(&str, &str) -> String) -> [String; 3] {
    let all: [&[(&str, &str)]; 3] = [
        &[("48211", "$6,000.50"), ("48377", "$40.00")],
        &[("51902", "$812.25"), ("66410", "$9,300.00"), ("51999", "$3.10")],
        &[("70345", "$1,412.00")],
    ];
    all.map(|rows| {
        page(&format!("<table>{}</table>", String::from_iter(rows.iter().map(|it| row(it.0, it.1)))))
    })
}

/// The freedoms that a draft asks about, once all else has been `said`.
fn freedoms(samples: &[String], said: &str) -> String {
    drafted(samples, &format!("{said}; harmless {ASKED}")).asked().join("\n")
}

#[test]
fn a_slot_is_shown_with_the_samples_values_before_it_is_written() {
    let samples = tables(|number, sum| rows(&format!("{number}|{sum}")));
    let asked = freedoms(&samples, FUNDS);
    assert!(["{digits}", "48211", "66410", "70345"].iter().all(|it| asked.contains(it)), "{asked}");
    drafted(&samples, FUNDS).judge(&[&table("7|$9,000.00").replace("<h2>Accounts</h2>", "")], &[]);
}

#[test]
fn figures_that_all_samples_share_stay_constant() {
    for (cell, usual, odd) in [
        ("<b style='color: rgb(@)'>Open</b>", "0, 128, 0", "128, 0, 0"),
        ("<a onclick='show(@)'>Open</a>", "1, 840, 12", "7, 360, 12"),
        ("Your share: @%", "100.00", "0.00"),
        ("Ledger @", "10-840-4821", "70-840-4821"),
        ("<svg><path d='@'/></svg>", "M12 4v16m8-8H4", "M20 12H4"),
    ] {
        let row = |value: &str, number: &str, sum: &str| {
            rows(&format!("{number}|{}|{sum}", cell.replace('@', value)))
        };
        let of = |value: &str| page(&format!("<table>{}</table>", row(value, "1", "$9,000.00")));
        drafted(&tables(|number, sum| row(usual, number, sum)), FUNDS).judge(&[&of(usual)], &[&of(odd)]);
    }
}

#[test]
fn a_pages_own_date_is_free_only_on_the_authors_word() {
    let of = |day: &str, sum: &str| page(&format!("<h2>Balances on {day}</h2><p>{sum}</p>"));
    let samples = [of("Jan 10, 2027", "$6,000.50"), of("Jan 10, 2027", "$1.00")];
    assert!(freedoms(&samples, FUNDS).contains("Balances on Jan 10, 2027"));
    let (today, old) = (of("Jan 10, 2027", "$9,000.00"), of("Mar 3, 2019", "$9,000.00"));
    drafted(&samples, FUNDS).judge(&[&today, &old], &[]);
    drafted(&samples, &format!("{FUNDS}; uncounted freedom Balances")).judge(&[&today], &[&old]);
}

#[test]
fn a_code_beside_another_figure_is_asked_about_by_itself() {
    for (cell, deposit, loan) in [
        ("<a href='d?type=%&amp;acct=@'>View</a>", "1", "7"),
        ("@0-%", "01", "50"),
        ("<a onclick='show(%, @)'>View</a>", "1", "7"),
        ("@|%", "1010", "6100"),
        ("%6M@D1", "SA", "LN"),
    ] {
        let row = |code: &str, number: &str, sum: &str| {
            rows(&format!("{}|{sum}", cell.replace('%', code).replace('@', number)))
        };
        let samples = tables(|number, sum| row(if number == "66410" { loan } else { deposit }, number, sum));
        let of = |code: &str| page(&format!("<table>{}</table>", row(code, "34343", "$9,000.00")));
        let new = loan.replace(['7', '5', '6'], "9").replace("LN", "CC");
        drafted(&samples, &format!("{FUNDS}; uncounted {loan}"))
            .judge(&[&of(deposit)], &[&of(loan), &of(&new)]);
    }
}

#[test]
fn a_code_that_no_two_customers_share_is_asked_about_once_its_slot_is_refused() {
    let of = |code: &str, sum: &str| page(&format!("<p>Currency <i>{code}</i></p><p>{sum}</p>"));
    let samples = [of("840", "$6,000.50"), of("360", "$1.00")];
    assert!(freedoms(&samples, FUNDS).contains(r#""360", "840""#));
    let refused = format!("{FUNDS}; uncounted freedom 360");
    assert_eq!(drafted(&samples, &refused).asked(), ["840", "360"]);
    drafted(&samples, &format!("{refused}; harmless 840; uncounted 360"))
        .judge(&[&of("840", "$9,000.00")], &[&of("360", "$9,000.00"), &of("978", "$9,000.00")]);
}

#[test]
fn a_link_or_a_hidden_value_is_held_or_asked_about_wherever_it_stands() {
    let near = |kind: &str, sum: &str| {
        page(&format!("<div><h2><a href='/{kind}'>Details</a></h2><p>{sum}</p></div>"))
    };
    let far = |kind: &str, sum: &str| {
        page(&format!("<input type='hidden' value='{kind}'><div><h2>Balance</h2><p>{sum}</p></div>"))
    };
    for of in [&near as &dyn Fn(&str, &str) -> String, &far] {
        drafted(&[of("savings", "$6,000.50"), of("savings", "$1.00")], FUNDS)
            .judge(&[&of("savings", "$9,000.00")], &[&of("loans", "$9,000.00")]);
        let samples = [of("savings", "$6,000.50"), of("savings", "$1.00"), of("loans", "$2.00")];
        assert!(freedoms(&samples, FUNDS).contains("loans"));
        drafted(&samples, &format!("{FUNDS}; uncounted freedom loans; uncounted loans; harmless savings"))
            .judge(&[&of("savings", "$9,000.00")], &[&of("loans", "$9,000.00")]);
    }
}

#[test]
fn the_choices_of_a_row_without_fields_are_not_recombined() {
    let of = |tabs: &str, sum: &str| {
        let tab = |name: &str| match name.strip_prefix('*') {
            Some(name) => format!("<li><a class='tab active'>{name}</a></li>"),
            None => format!("<li><a class='tab'>{name}</a></li>"),
        };
        page(&format!(
            "<ul>{}</ul><div><h3>Balance</h3><p>{sum}</p></div>",
            String::from_iter(tabs.split(' ').map(tab))
        ))
    };
    let samples =
        [of("*Checking Savings Card", "$6,000.50"), of("*Savings Card", "$1.00"), of("*Checking", "$2.00")];
    drafted(&samples, &format!("{FUNDS}; harmless ")).judge(
        &[&of("Checking *Savings Card", "$9,000.00").replace("<li><a class='tab'>Checking</a></li>", "")],
        &[&of("*Card Savings", "$9,000.00")],
    );
}

#[test]
fn choices_that_vary_together_stay_together_and_another_mix_is_asked_about() {
    let together = [
        table("1101|Checking|CR|$6,000.50;1202|Card|DR|$4.00"),
        table("2101|Checking|CR|$1.00;2202|Card|DR|$2.00;2303|Checking|CR|$7.00"),
    ];
    let said = format!("{FUNDS}; harmless Card; harmless DR");
    let (card, overdraft) = (table("1|Card|DR|$9,000.00"), table("1|Checking|DR|$9,000.00"));
    drafted(&together, &said).judge(&[&card, &table("1|Checking|CR|$9,000.00")], &[&overdraft]);

    let apart = [together[0].clone(), together[1].replace("2303</td><td>Checking", "2303</td><td>Card")];
    assert!(freedoms(&apart, &said).contains("Any mix"));
    drafted(&apart, &said).judge(&[&card, &overdraft], &[]);
    drafted(&apart, &format!("{said}; uncounted freedom mix")).judge(&[&card], &[&overdraft]);
}

#[test]
fn a_list_that_every_sample_has_may_be_empty_only_on_the_authors_word() {
    let of = |facts: &str, sum: &str| page(&format!("<table>{}</table><p>{sum}</p>", rows(facts)));
    let samples = [of("Lien|None;Lien|None", "$6,000.50"), of("Lien|None", "$1.00")];
    assert!(freedoms(&samples, FUNDS).contains("Any number of rows"));
    drafted(&samples, &format!("{FUNDS}; uncounted freedom Any number; harmless "))
        .judge(&[&of("Lien|None", "$9,000.00")], &[&of("", "$9,000.00")]);
}

#[test]
fn a_subtotal_cannot_pass_for_an_id() {
    let samples = [
        table("48211|$6,000.50;48212|$40.00"),
        table("51901|$812.25;51902|$3.00;Subtotal|$815.25;51907|$9.00"),
    ];
    let said = "amount funds=$6,000.50; id acct=48211; set funds.sum_at_least=5000";
    assert_eq!(drafted(&samples, said).asked(), ["Subtotal"]);
    let (honest, twice) =
        (table("1|$3,000.00;2|$3,000.00"), table("1|$1,500.00;2|$1,500.00;Subtotal|$3,000.00"));
    drafted(&samples, &format!("{said}; uncounted Subtotal; free funds.groups")).judge(&[&honest], &[&twice]);
    drafted(&[samples[0].clone(), table("51901|$1.00")], said).judge(&[&honest], &[&twice]);
}

#[test]
fn a_limit_needs_each_section_that_every_sample_has() {
    let bare = |title: &str, cells: &str| match cells {
        "" => format!("<h2>{title}</h2><p>You have none.</p>"),
        _ => format!("<h2>{title}</h2><table>{}</table>", rows(cells)),
    };
    let wrapped = |title: &str, cells: &str| {
        format!("<section><h2>{title}</h2><table>{}</table></section>", rows(cells))
    };
    for section in [&bare as &dyn Fn(&str, &str) -> String, &wrapped] {
        let of = |sections: &[(&str, &str)]| {
            page(&format!(
                "<main>{}</main>",
                String::from_iter(sections.iter().map(|it| section(it.0, it.1)))
            ))
        };
        let samples = [
            of(&[("Deposits", "1101|$9.00"), ("Loans", "1202|$300.50;1303|$7.00"), ("Cards", "1404|$2.00")]),
            of(&[("Deposits", "2101|$5.00;2202|$6.00"), ("Loans", "2303|$4.00"), ("Cards", "2404|$1.00")]),
            of(&[("Deposits", "3101|$8.00"), ("Loans", ""), ("Cards", "3202|$3.00")]),
        ];
        let said = format!("{DEBT}; uncounted Deposits; free debt.unread; harmless ");
        let saved = ("Deposits", "1|$9,000.00");
        drafted(&samples, &said).judge(
            &[
                &of(&[saved, ("Loans", ""), ("Cards", "2|$1.00")]),
                &of(&[saved, ("Loans", "3|$9.00"), ("Cards", "2|$1.00")]),
            ],
            &[
                &of(&[]),
                &of(&[saved]),
                &of(&[saved, ("Cards", "2|$1.00")]),
                &of(&[saved, ("Loans", "2|$1.00")]),
            ],
        );
    }
}

/// A draft of income from two customers' `rows` of JSON.
fn income(rows: &str, said: &str) -> Outcome {
    let pages = ["Ann", "Bob"].map(|name| format!(r#"{{"name":"{name}","rows":[{rows}]}}"#));
    let fields =
        "name holder=Ann; id tx=t1; word kind=ACME PAYROLL 1; amount pay=2500.00; set pay.sum_at_least=2000";
    draft(JSON, &[&pages[0], &pages[1]], &format!("{fields}; free rest; {said}"))
}

#[test]
fn the_rows_that_a_pattern_takes_keep_their_flags_and_gain_no_key_of_other_rows() {
    let pay = r#"{"id":"t1","memo":"ACME PAYROLL 1","sum":"2500.00","pending":false}"#;
    let rows = format!(r#"{pay},{{"id":"t2","memo":"SHOP","sum":"-4.00","pending":true,"frozen":true}}"#);
    let of = |row: &str| format!(r#"{{"name":"Cy","rows":[{row}]}}"#);
    for take in ["*PAYROLL*", "ACME*"] {
        income(&rows, &format!("set kind.take={take}; free pay.headings")).judge(
            &[&of(pay)],
            &[&of(&pay.replace("false", "true")), &of(&pay.replace("false", r#"false,"frozen":true"#))],
        );
    }
}

#[test]
fn a_value_that_a_question_has_cut_off_is_asked_about_and_can_be_held() {
    let of = |name: &str, role: &str| {
        format!(
            r#"{{"name":"{name}","sum":"6000.50","people":[{{"about":"{}","role":"{role}"}}]}}"#,
            name.repeat(40)
        )
    };
    let drafted = |said: &str| {
        let fields = "name holder=Ann; amount funds=6000.50; set funds.at_least=5000; free people";
        draft(JSON, &[&of("Ann", "owner"), &of("Bob", "owner")], &format!("{fields}; {said}"))
    };
    assert_eq!(drafted("").asked(), ["people.item.about", "people.item.role"]);
    drafted("free people.item.about; hold people.item.role")
        .judge(&[&of("Cy", "owner")], &[&of("Cy", "agent")]);
}

#[test]
fn free_keys_keep_the_letters_that_all_samples_share() {
    let of = |name: &str, key: &str| {
        format!(r#"{{"name":"{name}","byId":{{"{key}":{{"no":1,"sum":"6000.50"}}}}}}"#)
    };
    let said = "name holder=Ann; amount funds=6000.50; set funds.at_least=5000; free rest";
    draft(JSON, &[&of("Ann", "SAV-1234"), &of("Bob", "SAV-77")], said)
        .judge(&[&of("Cy", "SAV-5")], &[&of("Cy", "LOAN-5512")]);
}

#[test]
fn labels_and_values_side_by_side_change_places_only_on_the_authors_word() {
    let of = |facts: &str, sum: &str| {
        let facts = facts
            .split(';')
            .filter_map(|it| it.split_once('|'))
            .map(|it| format!("<dt>{}</dt><dd>{}</dd>", it.0, it.1));
        page(&format!("<dl>{}</dl><p>{sum}</p>", String::from_iter(facts)))
    };
    let samples = [
        of("Paperless|Yes;Pledged|No", "$6,000.50"),
        of("Alerts|Yes;Cheques|No;Pledged|No", "$1.00"),
        of("Paperless|No", "$2.00"),
    ];
    let said = format!("{FUNDS}; harmless ");
    assert!(freedoms(&samples, &said).contains("another's value"));
    drafted(&samples, &format!("{said}; uncounted freedom Any")).judge(
        &[&of("Paperless|Yes;Pledged|No", "$9,000.00")],
        &[&of("Pledged|Yes", "$9,000.00"), &of("Paperless|Yes;Pledged|Yes", "$9,000.00")],
    );
}

#[test]
fn a_code_after_an_id_is_no_part_of_it() {
    let samples = [
        table("48211-01|$6,000.50;48212-50|$40.00"),
        table("51901-01|$812.25;51902-01|$3.00;51907-50|$9.00"),
    ];
    let said = "amount funds=$6,000.50; id acct=48211; set funds.sum_at_least=5000";
    assert_eq!(drafted(&samples, said).asked(), ["{acct}-50"]);
    drafted(&samples, &format!("{said}; uncounted -50"))
        .judge(&[&table("1-01|$9,000.00")], &[&table("1-50|$9,000.00")]);
}

#[test]
fn groups_that_only_their_position_tells_apart_all_count_only_on_the_authors_word() {
    let tables = |cells: &&str| format!("<div><table>{}</table></div>", rows(cells));
    let cards = |cells: &&str| {
        let cards = cells
            .split(';')
            .filter_map(|it| it.split_once('|'))
            .map(|it| format!("<p><i>{}</i><b>{}</b></p>", it.0, it.1));
        format!("<div>{}</div>", String::from_iter(cards))
    };
    for (panel, said) in [
        (&tables as &dyn Fn(&&str) -> String, "set funds.list2=1"),
        (&cards, "set funds.list2=2; uncounted freedom groups"),
    ] {
        let of = |panels: [&str; 2]| {
            page(&format!("<nav>Deposits, Loans</nav>{}", String::from_iter(panels.iter().map(panel))))
        };
        let samples =
            [of(["1101|$6,000.50;1202|$4.00", "1303|$9.00"]), of(["2101|$8.00", "2202|$1.00;2303|$2.00"])];
        assert!(["funds.list", "groups"].iter().any(|it| freedoms(&samples, FUNDS).contains(it)));
        drafted(&samples, &format!("{FUNDS}; {said}; harmless "))
            .judge(&[&of(["1|$9,000.00", "2|$1.00"])], &[&of(["1|$1.00", "2|$9,000.00"])]);
    }
}

#[test]
fn a_limit_needs_as_many_panels_as_every_sample_has() {
    let of = |panels: &[&str]| {
        page(&String::from_iter(panels.iter().map(|it| format!("<div><table>{}</table></div>", rows(it)))))
    };
    let samples =
        [of(&["1101|$300.50;1202|$4.00", "1303|$9.00"]), of(&["2101|$8.00", "2202|$1.00;2303|$2.00"])];
    drafted(&samples, &format!("{DEBT}; set debt.list2=2; free debt.unread"))
        .judge(&[&of(&["1|$1.00", "2|$1.00"])], &[&of(&["1|$1.00"])]);
}

#[test]
fn groups_that_end_with_their_totals_are_doubted() {
    let samples = [
        table("1101|$6,000.50;1202|$4.00;All deposits|$6,004.50;1303|$9.00;All loans|$9.00;1404|$3.00"),
        table("2101|$8.00;All deposits|$8.00;2202|$1.00;2303|$2.00;All loans|$3.00;2404|$5.00;2505|$6.00"),
    ];
    drafted(&samples, &format!("{FUNDS}; uncounted All")).doubts("funds.groups", "All deposits");
    drafted(&samples, &format!("{FUNDS}; later All; harmless ")).judge(
        &[&table("1|$9,000.00;All deposits|$9,000.00")],
        &[&table("1|$1.00;All deposits|$1.00;2|$9,000.00")],
    );
}
