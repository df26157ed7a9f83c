//! Files of CSV, as banks export them.

use blindnotary_shape::Fault;
use serde_json::json;

use super::Rig;

#[test]
fn the_title_line_is_held_and_no_row_hides_in_a_cell() {
    let rig = Rig::new(
        json!({"csv": {"columns": ["Id", "Memo", "Credit", "Debit"], "row": ["{tx}", "{any}", "{pay}", ""],
                                      "take": "some", "most": 2, "distinct": "tx"}}),
    );
    let file = "\u{feff}Id,Memo,\"Credit\",Debit\r\n1,\"Pay, \"\"May\"\"\",\"1,000.50\",\r\n2,Rent,,700";
    assert_eq!(rig.accepts(file), "pay=100050 tx=1");
    assert!(!rig.shape.shows_end(0));
    rig.refuses(&file.replace("\"Credit\",Debit", "Debit,Credit"), "csv/columns/2", Fault::Differs);
    rig.refuses(&file.replace("Debit", "Debit,Reversed"), "csv/columns", Fault::Differs);
    rig.refuses("Id,Memo,Credit,Debit\n1,\"\n2,,5000,\n\",,1\n", "csv", Fault::Quotes);
    rig.refuses("Id,Memo,Credit,Debit\n1,,5000,\n2,\"cut", "csv", Fault::Cut);
}

#[test]
fn all_rows_are_read_up_to_the_last_line() {
    let rig = Rig::new(
        json!({"csv": {"separator": "\t", "columns": ["State", "Owed"], "row": ["{state}", "{debt}"],
        "take": "all", "most": 2, "end": {"fewer_than": 3}, "last_line": ["End"]}}),
    );
    let file = "State\tOwed\nOpen\t$5\nPaid off\t\nEnd";
    assert_eq!(rig.accepts(file), "debt=500 state=Open");
    assert!(rig.shape.shows_end(0));
    (0..file.len()).for_each(|len| rig.refuses(&file[..len], "csv", Fault::Cut));
    rig.refuses(&file.replace("End", "Open\t$1\nEnd"), "csv", Fault::NoEnd);
    rig.refuses(&file.replace("Paid off\t", "Open;$900,000"), "csv/row", Fault::Differs);
    rig.refuses(&file.replace("Paid off", "Late"), "csv/row/1", Fault::Differs);
}

#[test]
fn a_single_row_gives_fields_of_the_page() {
    let rig =
        Rig::new(json!({"csv": {"columns": ["Key", "Value"], "row": ["Holder", "{named}"], "take": "one"}}));
    assert_eq!(rig.accepts("Key,Value\nPayee,Eve\nHolder,\"A \"\"B\"\" &amp; C\""), "named=A \"B\" &amp; C");
    rig.refuses("Key,Value\nPayee,Eve\n", "csv/row/0", Fault::Differs);
}

#[test]
fn a_row_counts_only_under_the_nearest_titles() {
    let mut csv = json!({"columns": ["Savings", "Kind", "Balance"], "row": ["{any}", "{any}", "{funds}"], "take": "one"});
    let file = |between: &str| format!("Savings,Kind,Balance\na,b,$3\n{between}\nc,d,$90000\n");
    let rig = Rig::new(json!({"csv": csv}));
    for titles in ["\nLoan,Kind,Amount owed", "Loans", "Loans,,", "Loan,Kind,Owed 2026", "Loan,Kind,$"] {
        rig.newly_refuses(&file(titles));
    }
    for row in ["", "e,f,", "e,f,-", "e,f,($4.00)", ",,$4"] {
        assert_eq!(rig.accepts(&file(row)), "funds=9000000");
    }
    csv["skip"] = json!([["Opened in {any}"]]);
    let rig = Rig::new(json!({"csv": csv}));
    rig.accepts(&file("Opened in May"));
    assert!(rig.verdict(file("Loans").as_bytes()).is_err());
}

#[test]
fn two_quotation_marks_hide_no_rows() {
    let request = |content_type: &str| {
        json!({"content_type": content_type, "csv": {"separator": "\t", "columns": ["Memo", "Sum"],
            "row": ["{any}", "{debt}"], "take": "all", "most": 3, "end": {"fewer_than": 9}}})
    };
    let file = |sum: &str| format!("Memo\tSum\n\"Tea\t$3\nCasino\t{sum}\nPizza 12\"\t$9\n");
    let unquoted = Rig::new(request("text/tab-separated-values"));
    assert_eq!(unquoted.newly_refuses(&file("$90,000")).kind(), "total");
    assert_eq!(unquoted.accepts(&file("$1")), "debt=300 debt=100 debt=900");

    let mut request = request("text/csv");
    let unknown = Rig::new(request.clone());
    assert_eq!(unknown.newly_refuses(&file("$90,000")).kind(), "quotes");
    assert_eq!(unknown.accepts("Memo\tSum\n\"a\nb\"\t$1\n\"a\tb\"\t$2"), "debt=100 debt=200");
    request["csv"]["quotes"] = true.into();
    assert_eq!(Rig::new(request).accepts(&file("$90,000")), "debt=900");
}

#[test]
fn the_first_sections_name_can_be_held() {
    let rig =
        Rig::new(json!({"csv": {"preamble": [["As of", "{any}"], ["Savings"]], "columns": ["No", "Balance"],
        "row": ["{any}", "{funds}"], "take": "one"}}));
    let file = "\u{feff}As of,May\nSavings\nNo,Balance\n1,$9000\n";
    assert_eq!(rig.accepts(file), "funds=900000");
    rig.refuses(&file.replace("Savings", "Loans"), "csv/preamble/1/0", Fault::Differs);
}

/// A shape whose dates are spelled `like` this.
fn dated(like: &str) -> Rig {
    let Rig { text, head, .. } = Rig::new(
        json!({"csv": {"columns": ["Time", "Account", "Balance"], "row": ["{time}", "{any}", "{funds}"], "take": "one"}}),
    );
    let text = text.replace("2026-12-31 *", like);
    let shape = blindnotary_markup::parse(&text).unwrap();
    Rig::of(text, head, shape)
}

fn dated_file(time: &str, between: &str) -> String {
    format!("Time,Account,Balance\n{time},Checking,$6\n{between}\n{time},Car,$9000\n")
}

#[test]
fn a_title_with_a_digit_is_no_date() {
    for (like, time) in [("2026-12-31 *", "2027-01-05 10:00 PM"), ("* 2026-12-31", "Tue 2027-01-05")] {
        let rig = dated(like);
        rig.newly_refuses(&dated_file(time, "Time (UTC+1),Loan,Owed"));
        for rest in [",Shop,$4", ",Shop,", ",,"] {
            rig.accepts(&dated_file(time, &format!("{time}{rest}")));
        }
        rig.accepts(&dated_file(time, "Pending,Shop,$4"));
    }
    dated("2026-12-31 *").accepts(&dated_file("2027-01-05 10:00", "2027-01-05 9:00 PM,Shop,pending"));
}

#[test]
fn a_title_that_starts_with_a_digit_is_no_value() {
    let rig = dated("2026-12-31 *");
    for titles in ["24h time,Loan,Owed", "2026,Loan,Owed", "2026-12,Loan,Owed", "Time,Loan,2026"] {
        rig.newly_refuses(&dated_file("2027-01-05 10:00", titles));
    }
    for sum in ["$4.125", "$4-", "\"-$1,000 \"", "$ 4"] {
        rig.accepts(&dated_file("2027-01-05 10:00", &format!("Pending,Shop,{sum}")));
    }
}

#[test]
fn an_amount_in_another_spelling_ends_no_section() {
    let rig = dated("2026-12-31 *");
    let file = |cell: &str| dated_file("2027-01-05 10:00", &format!("Pending,Card,\"{cell}\""));
    for amount in [".00", "$.50", "0", "0.00", "1,200", "1.200,00\u{a0}€", "12.00 CR", "CA$5.00", "USD 12.00"]
    {
        rig.accepts(&file(amount));
    }
    for title in ["2026", "USD", "USD 2026", "Q1", "31.12.26", "31.12.2026", "Owed at 12.00"] {
        rig.newly_refuses(&file(title));
    }
}
