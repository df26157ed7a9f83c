//! Habits of real banks' exports, each of which gives the true figures or a refusal that names its cause.

use serde_json::Value;

use super::*;

const PLAIN: &str = "partial=true; no_payments=none; free rest";

/// A file whose lines are parted by `/`. A line that starts with a number is a row on that day of November.
fn csv(lines: &str) -> String {
    let line = |line: &str| match line.starts_with(|c: char| c.is_ascii_digit()) {
        true => format!("2026-11-{line}\r\n"),
        false => format!("{line}\r\n"),
    };
    lines.split(" / ").map(line).collect()
}

/// Two customers' pages, which differ in the digit that stands for `#`.
fn samples(page: &str) -> [String; 2] {
    ["0", "1"].map(|digit| page.replace('#', digit))
}

#[track_caller]
fn totals(template: &Template, body: &str) -> String {
    let table = report(template, &body.replace('#', "0")).unwrap();
    format!("{} in, {} out", table.money_in, table.money_out)
}

fn rows(rows: &[(&str, &str, Value)]) -> Value {
    rows.iter().map(|(date, text, amount)| json!({"Date": date, "Text": text, "Amount": amount})).collect()
}

#[test]
fn money_out_must_keep_the_sign_that_the_samples_have() {
    for (sign, other) in [("", "-"), ("-", "")] {
        let file = |sign| csv(&format!("Date,Text,Out,In / 02,Pay,,90#.00 / 14,Rent,{sign}700.00,"));
        let template = draft(&samples(&file(sign)), &format!("{PLAIN}; amount=In; debit=Out")).unwrap();
        assert_eq!(totals(&template, &file(sign)), "900.00 in, 700.00 out");
        assert_refused(report(&template, &samples(&file(other))[0]), "row 2 has money out with another sign");
    }
}

#[test]
fn amounts_without_a_sign_need_the_column_that_tells_it() {
    let file = csv("Date,Text,Way,Amount / 02,Pay,In,90#.00 / 14,Rent,Out,700.00");
    let drafted = |said: &str| draft(&samples(&file), &format!("{PLAIN}; status=none; {said}"));
    assert_refused(drafted(""), "?Way?");
    assert_refused(drafted("free Way"), "table.direction");
    assert_refused(drafted("direction=Way"), "?table.debits?");
    assert_refused(drafted("direction=Way; debits=In; credits=Out"), "lack a payment");
    assert_eq!(
        totals(&drafted("direction=Way; debits=Out; credits=In").unwrap(), &file),
        "900.00 in, 700.00 out"
    );
}

#[test]
fn payments_that_fit_two_meanings_settle_none() {
    let file = csv("Date,Text,Amount / 02,Shop,700.00 / 03,Refund,-700.00 / 04,Fuel,5#.00");
    assert_refused(draft(&samples(&file), &format!("{PLAIN}; in=700")), "leave a sign or the unit open");
    let template = draft(&samples(&file), &format!("{PLAIN}; in=700; out=50")).unwrap();
    assert_eq!(totals(&template, &file), "700.00 in, 750.00 out");
}

#[test]
fn an_amount_with_a_word_for_its_sign_is_asked_about() {
    let debits = csv("Date,Text,Amount / 14,Rent,700.00 DR / 20,Casino,400#.00 DR");
    assert_eq!(
        totals(&draft(&samples(&debits), &format!("{PLAIN}; in=none")).unwrap(), &debits),
        "0.00 in, 4700.00 out"
    );
    let both = debits + &csv("21,Pay,900.00 CR");
    assert_refused(draft(&samples(&both), PLAIN), "?table.negative?");
    let template = draft(&samples(&both), &format!("{PLAIN}; negative=1,234.56 CR")).unwrap();
    assert_eq!(totals(&template, &both), "900.00 in, 4700.00 out");
}

#[test]
fn a_status_is_sorted_word_by_word() {
    let file =
        csv("Date,Text,Amount,State / 02,Pay,90#.00,DONE / 14,Rent,-700.00,DONE / 15,Top-up,20.00,REVERTED");
    let drafted = |said: &str| draft(&samples(&file), &format!("{PLAIN}; {said}"));
    assert_refused(drafted(""), "?table.status?");
    assert_refused(drafted("hold State=DONE|REVERTED"), "table.status");
    assert_refused(drafted("hold State=DONE"), "table.status");
    assert_refused(drafted("status=State; counted=DONE; uncounted=PENDING"), "State has \"REVERTED\"");
    let template = drafted("status=State; counted=DONE; uncounted=REVERTED|PENDING").unwrap();
    let pending = file.replace('#', "0") + ",Fuel,,PENDING\r\n";
    assert_eq!(totals(&template, &pending), "900.00 in, 700.00 out");
    assert_eq!(report(&template, &pending).unwrap().uncounted[1]["State"], "PENDING");
    assert_refused(report(&template, &pending.replace("PENDING", "HELD")), "row 4 has a status");
}

#[test]
fn a_total_counts_for_nothing_and_no_memo_can_pass_for_it() {
    let file = csv("Date,Text,Amount / 02,Pay,90#.00 / 14,Rent,-700.00 / 30,Total for 2026,20#.00");
    assert_refused(draft(&samples(&file), "partial=true"), "?table.no_payments?");
    assert_refused(draft(&samples(&file), PLAIN), "?table.totals?");
    let template = draft(&samples(&file), "partial=true; no_payments=Total for").unwrap();
    assert_eq!(totals(&template, &file.replace("for 2026", "for 2027")), "900.00 in, 700.00 out");
    let file = &samples(&file)[0];
    assert_refused(report(&template, &file.replace("Rent", "Total for 1")), "either may be a payment");
    assert_refused(report(&template, &file.replace("Total for", "Sum of")), "lacks a line");
}

#[test]
fn a_second_list_is_asked_about_and_one_that_appears_later_is_a_change() {
    let home = rows(&[("2026-11-02", "Pay", "90#.00".into()), ("2026-11-14", "Rent", "-700.00".into())]);
    let page =
        |abroad: Value| json!({"start": "0.00", "end": "20#.00", "home": home, "abroad": abroad}).to_string();
    let both = page(rows(&[("2026-11-05", "Casino", "-4000.00".into())]));
    let said = "opening=start; closing=end; no_payments=none; free rest";
    assert_refused(draft(&samples(&both), said), "?abroad?");
    let template = draft(&samples(&page(json!([]))), said).unwrap();
    assert!(report(&template, &samples(&page(json!([])))[0]).unwrap().whole);
    assert_refused(report(&template, &samples(&both)[0]), "changed");
}

#[test]
fn no_blanket_answer_frees_a_figure_a_flag_or_what_the_samples_share() {
    let row = |day: &str, amount: &str, fee: &str, is_void: bool| {
        json!({"Date": format!("2026-11-{day}"), "Text": "Item", "Amount": amount, "fee": fee, "void": is_void,
            "unit": "EUR", "ref": format!("reference-#{day}"), "parts": [fee]})
    };
    let page = json!([row("02", "90#.00", "1.1#", false), row("14", "-700.00", "2.2#", true)]).to_string();
    let asked = draft(&samples(&page), &format!("{PLAIN}; status=none")).unwrap_err();
    assert_eq!(asked, "?fee? ?parts? ?unit? ?void? ");
}

#[test]
fn real_decimals_are_never_cut() {
    let page = |rent: f64| {
        rows(&[("2026-11-02", "Pay #", 900.0.into()), ("2026-11-14", "Rent", rent.into())]).to_string()
    };
    let template = draft(&samples(&page(-700.0)), PLAIN).unwrap();
    for noisy in [-(0.1 + 0.2), -0.299_999_999_999_999_93, f64::from(-0.3_f32)] {
        assert_eq!(totals(&template, &page(noisy)), "900.00 in, 0.30 out");
    }
    for real in [-0.301, -0.300_000_01, -1.0 / 3.0] {
        assert_refused(report(&template, &page(real)), "more decimals");
    }
}

#[test]
fn a_time_in_utc_needs_the_banks_zone() {
    let page = |time: &str| {
        rows(&[
            (time, "Pay #", "900.00".into()),
            (&time.replacen("1101", "1114", 1).replace("-01", "-14"), "Rent", "-700.00".into()),
        ])
    };
    let day = |time: &str, said: &str| {
        let pages = samples(&page(time).to_string());
        draft(&pages, &format!("{PLAIN}; {said}"))
            .map(|it| report(&it, &pages[0]).unwrap().rows[0].date.clone())
    };
    assert_refused(day("2026-11-01T22:40:00Z", ""), "?table.utc_offset?");
    assert_refused(day("2026-11-01 22:40", ""), "?table.times?");
    assert_refused(day("2026-11-01T00:00:00Z", "utc_offset=-05:00"), "?table.midnight?");
    for (time, said, expected) in [
        ("20261101224000[0:GMT]", "utc_offset=+10:00", "2026-11-02"),
        ("20261101224000[-5:EST]", "utc_offset=-05:00", "2026-11-01"),
        ("2026-11-01T22:40:00.5+00:00", "utc_offset=+10:00", "2026-11-02"),
        ("2026-11-01 10:40 PM", "times=utc; utc_offset=+02:00", "2026-11-02"),
        ("2026-11-01 22:40", "times=local; utc_offset=+10:00", "2026-11-01"),
        ("2026-11-01T00:00:00-04:00", "utc_offset=-05:00", "2026-11-01"),
    ] {
        assert_eq!(day(time, said).unwrap(), expected, "{time}");
    }
}

#[test]
fn ordinary_files_get_a_template_or_a_cause() {
    for (lines, said) in [
        (
            "Date,Text,Amount,Unit,Sum,Unit / 02,Pay,90#.00,EUR,,EUR / 14,Rent,-700.00,EUR,,EUR",
            "hold Unit; hold Unit (2); hold Sum",
        ),
        ("Date,Text,Amount / 02,Pay,90#.00 / 14,Rent,-700.00 / Total,,20#.00", "no_payments=Total"),
        ("Date,Text,Out,In / 02,Pay,-,90#.00 / 14,Rent,700.00,-", "amount=In; debit=Out"),
        ("Date,Text,Amount,Mark / 02,Pay,90#.00,CR / 14,Rent,700.00,", "direction=Mark; credits=CR; debits="),
        ("Date,Text,Amount (+/-) / 02,Pay,90#.00 / 14,Rent,-700.00", "amount=Amount (+/-)"),
        ("Date , Text , Amount / 02 , Pay , 90#.00 / 14 , Rent , -700.00", ""),
        ("Date,Text,Amount / 02,\"Pay\r\nMay\",90#.00 / 14,Rent,-700.00", "set quotes=true"),
        ("\u{feff}Date,Text,Amount / 02,Café,90#.00 / 14,Rent,-700.00", "set length_counts_bytes=true"),
    ] {
        let template = draft(&samples(&csv(lines)), &format!("{PLAIN}; {said}")).expect(lines);
        assert_eq!(totals(&template, &csv(lines)), "900.00 in, 700.00 out");
    }
    let file = csv("Date,Text,Amount / 02,Pay,90#.00 / 14,Rent,-700.00");
    assert_refused(draft(&samples(&file.replace("Pay", "\"P\nay\"")), PLAIN), "quotes=true");
    assert_refused(draft(&samples(&file.replace("Pay", "Café")), PLAIN), "?length_counts_bytes?");
    assert_refused(draft(&samples("%PDF-1.4 #"), PLAIN), "the bank sends it as text/csv");
    let (template, file) = (draft(&samples(&file), PLAIN).unwrap(), file.replace('#', "0"));
    for other in [file.replace(',', ";"), file.replace("Amount", "Sum")] {
        assert_refused(report(&template, &other), "other titles, or another separator");
    }
}

#[test]
fn titles_cannot_make_a_page_cost_many_times_its_size() {
    let file = csv("Date,Text,Amount / 02,Pay,90#.00 / 14,Rent,-700.00");
    let template = draft(&samples(&file), PLAIN).unwrap();
    let with = |titles: &str, cells: &str| {
        format!("Date,Text,Amount{titles}\r\n{}", format!("2026-11-02,Pay,1.00{cells}\r\n").repeat(1000))
    };
    assert_eq!(totals(&template, &with(&",".repeat(100_000), "")), "1000.00 in, 0.00 out");
    assert_refused(report(&template, &with(&format!(",{}", "x".repeat(50_000)), ",")), "too long");
    let titles = String::from_iter((0..30).map(|it| format!(",{it:0>120}")));
    assert_refused(report(&template, &with(&titles, &",".repeat(30))), "many times as long");
}

#[test]
fn a_tables_new_column_is_folded_into_its_template() {
    let template =
        draft(&samples(&csv("Date,Text,Amount / 02,Pay,90#.00 / 14,Rent,-700.00")), PLAIN).unwrap();
    let wider = csv("Date,Text,Amount,Kind / 02,Pay,900.00,Work");
    assert_refused(report(&template, &wider), "changed: Kind:{value}");
    let mut file: Value = template.to_json().parse().unwrap();
    let (place, name) = ("/requests/0/table/csv/rows/0".to_owned(), "Kind:{value}".to_owned());
    assert!(blindnotary_draft::fold_change(&mut file, &blindnotary_shape::NewName { place, name }));
    assert_eq!(totals(&Template::parse(&file.to_string()).unwrap(), &wider), "900.00 in, 0.00 out");
}

/// New York is five hours behind in November, and four in summer.
#[test]
#[should_panic(expected = "half past eleven at night")]
fn known_issue_a_fixed_offset_misdates_one_hour_of_winter() {
    let page = rows(&[
        ("2026-11-10T04:30:00Z", "Pay #", "900.00".into()),
        ("2026-11-14T12:00:00Z", "Rent", "-700.00".into()),
    ]);
    let pages = samples(&page.to_string());
    let template = draft(&pages, &format!("{PLAIN}; utc_offset=-04:00")).unwrap();
    assert_eq!(report(&template, &pages[0]).unwrap().rows[0].date, "2026-11-09", "half past eleven at night");
}

#[test]
fn a_fee_goes_out_whichever_way_its_payment_went() {
    let file = csv(
        "Date,Text,Amount,Fee,Side / 02,Pay #,900.00,,C / 14,Rent,700.00,,D / 15,Wire,10.00,1.50,D / 16,Gift,1.00,3.00,C",
    );
    let said = format!("{PLAIN}; direction=Side; debits=D; credits=C");
    assert_eq!(
        totals(&draft(&samples(&file), &format!("{said}; debit=Fee")).unwrap(), &file),
        "900.00 in, 713.50 out"
    );
    assert_refused(draft(&samples(&file), &format!("{said}; amount=Amount+Fee")), "leave a sign");
}

#[test]
fn a_payment_from_a_balance_of_zero_cannot_pass_for_that_balance() {
    let file = csv(
        "Date,Text,Amount,Balance / 01,Forward,1#.00,1#.00 / 02,Pay,900.00,91#.00 / 14,Rent,-700.00,21#.00",
    );
    let template = draft(&samples(&file), "partial=true; balance=Balance; no_payments=Forward").unwrap();
    let from_zero = |memo: &str| {
        csv(&format!(
            "Date,Text,Amount,Balance / 01,Forward,0.00,0.00 / 02,{memo},-3000.00,-3000.00 / 03,Pay,900.00,-2100.00"
        ))
    };
    assert_eq!(totals(&template, &from_zero("Casino")), "900.00 in, 3000.00 out");
    assert_refused(report(&template, &from_zero("Forward")), "either may be a payment");
}

#[test]
fn only_a_balance_before_it_confirms_a_refund_among_the_debits() {
    let file = |rows: &str| csv(&format!("Date,Text,Out,In,Balance / {rows}"));
    let sample = file("02,Pay,,900.00,91#.00 / 14,Rent,700.00,,21#.00");
    let template =
        draft(&samples(&sample), &format!("{PLAIN}; amount=In; debit=Out; balance=Balance")).unwrap();
    assert_eq!(
        totals(&template, &file("02,Pay,,900.00,910.00 / 03,Refund,-5.00,,915.00")),
        "905.00 in, 0.00 out"
    );
    assert_refused(report(&template, &file("02,Fee,-500.00,,10.00 / 03,Pay,,900.00,910.00")), "another sign");
}

#[test]
fn a_fee_that_was_zero_in_every_sample_is_in_no_false_total() {
    let file = |fee: &str| {
        csv(&format!(
            "Date,Text,Amount,Fee / 02,Pay #,900.00,0.00 / 14,Rent,-700.00,0.00 / 15,Wire,-10.00,{fee}"
        ))
    };
    let drafted =
        |fee: &str, said: &str| draft(&samples(&file(fee)), &format!("{PLAIN}; status=none; {said}"));
    for said in ["amount=Amount+Fee", "debit=Fee", "free Fee"] {
        assert_refused(drafted("0.00", said), "zero in every sample");
    }
    assert_refused(drafted("", "free Fee"), "zero in every sample");
    let held = drafted("0.00", "").unwrap();
    assert_eq!(totals(&held, &file("0.00")), "900.00 in, 710.00 out");
    assert!(report(&held, &file("1.50")).is_err());
    assert_eq!(
        totals(&drafted("1.50", "debit=Fee; out=700|11.50").unwrap(), &file("2.00")),
        "900.00 in, 712.00 out"
    );
}

#[test]
fn neither_a_running_balance_nor_a_word_lets_an_unseen_fee_be_guessed() {
    let file = |fee: &str| {
        csv(&format!(
            "Date,Text,Amount,Fee,Balance / 02,Wire #,-700.00,{fee},300.00 / 14,Pay,900.00,0.00,1200.00"
        ))
    };
    let drafted =
        |fee: &str, said: &str| draft(&samples(&file(fee)), &format!("{PLAIN}; status=none; {said}"));
    for said in ["debit=Fee", "free Fee"] {
        assert_refused(drafted("0.00", &format!("balance=Balance; {said}")), "zero in every sample");
        assert_refused(drafted("n/a", &format!("free Balance; {said}")), "zero in every sample");
    }
    let held = drafted("0.00", "balance=Balance").unwrap();
    assert_eq!(totals(&held, &file("0.00")), "900.00 in, 700.00 out");
    assert!(report(&held, &file("35.00")).is_err());
}
