//! CSV, read as a table.

use std::sync::Arc;

use blindnotary_shape::outline::{Change, Csv};
use blindnotary_shape::{Fault, Unmet};
use serde_json::{Value, json};

use super::secrets::{Cookie, is_secret};
use super::{Rig, parse, refuses, spelled};
use crate::support::Rng;

const ACCOUNTS: &str = "<tr><td>Holder</td><td>{holder}</td></tr>
<tr><td>Account</td><td>Lien</td><td>Balance</td></tr>
{rows accounts}<tr><td>{text}</td><td></td><td>{funds}</td></tr>{end}";

const FILE: &str = "Holder,\"Smith & Sons, Ltd\"\r\nAccount,Lien,Balance\r\n\
                    \"Rent, \"\"old\"\" <3\",,$12.00\r\nTrip,\"\",\"$6,000.00\"\r\n";

const DEBTS: &str = "<tr><td>Owed</td><td>Kind</td></tr>
{rows debts}<tr><td>{debt}</td><td>loan</td></tr>{or}<tr><td>{like debt}</td><td>savings</td></tr>{end}
<tr><td>End of list</td></tr>";

fn csv(mut request: Value) -> Value {
    request["content_type"] = "text/csv".into();
    request
}

fn debts() -> Rig {
    let mut request = csv(super::all());
    request["lists"]["debts"]["least"] = 0.into();
    Rig::new(DEBTS, request)
}

#[test]
fn a_file_reads_alike_however_it_quotes_and_breaks_its_lines() {
    let rig = Rig::new(ACCOUNTS, csv(super::one()));
    let others = [
        FILE.replace("\r\n", "\n\n"),
        format!("\u{feff}{}", FILE.trim_end()),
        FILE.replace("Trip", " Trip "),
    ];
    for file in others.iter().map(String::as_str).chain([FILE]) {
        let fields = rig.accepts(file);
        assert_eq!(
            [spelled(&fields, "holder"), spelled(&fields, "funds")],
            [["Smith & Sons, Ltd"], ["$6,000.00"]]
        );
    }
    rig.proves(FILE, &FILE.replace("$6,", "$4,"));
}

#[test]
fn a_separator_outside_quotes_is_never_a_part_of_a_value() {
    let rig = Rig::new(ACCOUNTS, csv(super::one()));
    rig.refuses(FILE.replace("\"$6,000.00\"", "$6,000.00"));
    let semicolons = Rig::new(ACCOUNTS, csv(json!({"separator": ";", "lists": super::one()["lists"]})));
    semicolons.accepts("Holder;Ada\nAccount;Lien;Balance\nTrip;;$6,000.00");
}

#[test]
fn any_other_line_or_a_filled_column_is_an_edit() {
    let rig = Rig::new(ACCOUNTS, csv(super::one()));
    // A line of one cell may be an account's name.
    for (old, new, edit) in [
        ("Trip", "Loans\r\nTrip", "<tr><td>{any text}</td></tr>"),
        ("Trip,\"\"", "Trip,frozen", "frozen"),
        ("00\"\r\n", "00\"\r\nAmounts in JPY\r\n", "<tr><td>{any text}</td></tr>"),
    ] {
        let edited = rig.mended(&FILE.replace(old, new));
        let changes = Vec::from_iter(edited.shape.edits().map(|it| it.edit.change.clone()));
        assert_eq!(changes, [Change::Add(edit.into())]);
    }
}

#[test]
fn quotes_take_a_line_break_only_if_the_author_says_that_the_bank_quotes() {
    let file = FILE.replace("Rent, ", "Rent,\n");
    let rig = |quotes: Option<bool>| {
        let mut request = csv(super::one());
        quotes.into_iter().for_each(|quotes| request["quotes"] = quotes.into());
        Rig::new(ACCOUNTS, request)
    };
    let refused = rig(None).verdict(&file);
    let offset = file.find(",\n").unwrap() + 1;
    assert!(
        matches!(refused, Err(Unmet::At { fault: Fault::Quotes, spot: Some(it), .. }) if it.offset == offset)
    );
    rig(Some(true)).accepts(&file);
    assert_eq!(rig(Some(true)).refuses(format!("{FILE}\"open")), Fault::Quotes);
    rig(Some(false)).accepts("Holder,Ada\nAccount,Lien,Balance\n\"Trip,,$6000.00");
}

#[test]
fn a_list_of_all_takes_every_debt_and_counts_every_row() {
    let file = |rows: &str| format!("Owed,Kind\n{rows}End of list");
    let fields = debts().accepts(file("$400.00,loan\n\"$9,000.00\",savings\n$500.00,loan\n"));
    assert_eq!(spelled(&fields, "debt"), ["$400.00", "$500.00"]);
    debts().refuses(file("$400.00,loan\n$700.00,loan\n"));
    debts().accepts(file(&"$1.00,savings\n".repeat(5)));
    debts().refuses(file(&"$1.00,savings\n".repeat(6)));
    refuses("{rows debts}<tr><td>{debt}</td></tr>{end}", csv(super::all()), "some cell must have no field");
    refuses(DEBTS.split_once('\n').unwrap().1, csv(super::all()), "needs one before it");
}

#[test]
fn a_counted_row_starts_a_file_only_if_no_other_line_could() {
    let (row, rows) = ("$4.00,loan\n", "{rows debts}<tr><td>{debt}</td><td>loan</td></tr>{end}");
    let rig = |outline: &str| Rig::new(outline, csv(super::all()));
    rig(rows).accepts(row);
    rig(rows).mended(&format!("Owed\n{row}"));

    let or_none = rig(&format!("{{either}}{rows}{{or}}<tr><td>None</td></tr>{{end}}"));
    assert_eq!(or_none.refuses(row), Fault::Differs);
    or_none.accepts(format!("\n{row}"));

    let file = format!("{row}End of list");
    let untitled = debts().mended(&format!("\n{file}"));
    assert_eq!(untitled.refuses(&file), Fault::Differs);
    assert_eq!(debts().refuses(&file), Fault::Differs);
}

#[test]
fn no_edit_omits_the_last_cell_on_which_a_row_is_counted() {
    let outline = "<tr><td>Owed</td></tr>{rows debts}<tr><td>{debt}</td><td>loan</td><td>USD</td></tr>{end}";
    let rig = Rig::new(outline, csv(super::all()));
    rig.mended("Owed\n$4.00,loan\n$5.00,loan\n");
    assert!(rig.shape.find_edits(&rig.pages(b"Owed\n$4.00\n$5.00\n")).is_err());
}

#[test]
fn a_row_that_ends_with_its_value_is_counted_after_any_line_break() {
    let outline =
        "<tr><td>No.</td><td>Owed</td></tr>{rows debts}<tr><td>{digits}</td><td>{debt}</td></tr>{end}
        <tr><td>Total</td><td>{like debt}</td></tr>";
    let rig = Rig::new(outline, csv(super::all()));
    for end in ["\r\n", "\n", "\r", "\r\n\r\n"] {
        let fields = rig.accepts(["No.,Owed", "1,$4.00", "2,\"$5.00\"", "3,$6.00", "Total,$15.00"].join(end));
        assert_eq!(spelled(&fields, "debt"), ["$4.00", "$5.00", "$6.00"]);
    }
}

#[test]
fn only_a_last_line_that_no_row_can_start_like_shows_the_end() {
    assert!(debts().shape.shows_end(0));
    assert!(debts().shape.find_edits(&debts().pages(b"Owed,Kind\n$400.00,loan\n")).is_err());
    let last = "<tr><td>End</td></tr>";
    for outline in [ACCOUNTS.to_owned(), format!("{ACCOUNTS}{last}")] {
        assert!(!parse(&outline, csv(super::one())).unwrap().shows_end(0));
    }
    assert!(
        parse(&format!("{ACCOUNTS}{last}").replace("{text}", "{digits}"), csv(super::one()))
            .unwrap()
            .shows_end(0)
    );
}

#[test]
fn a_cell_cannot_guess_a_secret() {
    let find = |outline: &str, secret: &'static str| {
        let rig = Rig::new(outline, csv(json!({})));
        rig.shape
            .veiling(Arc::new(Cookie(secret)))
            .find_edits(&rig.pages(format!("a\n{secret},b").as_bytes()))
    };
    let outline = "<tr><td>a</td></tr><tr><td>k7f3</td><td>b</td></tr>";
    assert!(is_secret(find(outline, "k7f3")) && is_secret(find(outline, "q2w8")));
    assert_eq!(find(&outline.replace("k7f3", "{text}"), "k7f3"), Ok([].into()));
}

#[test]
fn the_reader_agrees_with_the_interpreter_and_the_table_with_a_library() {
    let rng = &mut Rng::new(7);
    let owed = "Owed,Kind\r\n\"$400.00\",loan\n$9.00,\"savings\"\r\nEnd of list\n";
    let mut accepted = 0;
    for (rig, file) in [(Rig::new(ACCOUNTS, csv(super::one())), FILE), (debts(), owed)] {
        for _ in 0..400 {
            let mut file = file.as_bytes().to_vec();
            for _ in 0..=rng.below(2) {
                let at = rng.below(file.len());
                let end = at + rng.below(2);
                file.splice(at..end, rng.choose(&["", "\"", ",", "\n", "\r", " ", "<", "\"\"", "1"]).bytes());
            }
            accepted += usize::from(rig.verdict(&file).is_ok());

            let Ok(sheet) = Csv { separator: b',', quotes: Some(true), is_utf8: true }.sheet(&file) else {
                continue;
            };
            let mut library = csv::ReaderBuilder::new();
            let lines = library.has_headers(false).flexible(true).from_reader(&file[..]).into_records();
            let cell = |text: &str| format!("<td>{}</td>", text.replace('<', "\u{1a}"));
            let lines =
                lines.map(|it| format!("<tr>{}</tr>", String::from_iter(it.unwrap().iter().map(cell))));
            let table = String::from_utf8(sheet.markup).unwrap();
            assert_eq!(table.replace(' ', ""), String::from_iter(lines).replace(' ', ""));
        }
    }
    assert!(accepted > 100, "{accepted}");
}
