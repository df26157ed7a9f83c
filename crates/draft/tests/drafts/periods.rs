//! The period of a drafted table.

use serde_json::{Value, json};

use super::*;

/// Drafts the table of a request with this `query`, whose author says that it asks for these days.
fn table(query: &str, [from, to]: [&str; 2]) -> Outcome {
    let request = json!({"url": format!("https://bank.example/tx?{query}"), "document": "Transactions"});
    let page = |id: u8| {
        json!({"count": 1, "rows": [{"ref": id, "on": "2026-12-31", "sum": format!("123{id}.50")}]})
            .to_string()
    };
    let answers = format!(
        "date=on amount=sum id=ref partial=true out=none in=1231.50 count=count memo=none balance=none account=none from={from} to={to}"
    );
    let said = Vec::from_iter(answers.split(' ').map(|it| format!("set table.{it}"))).join("; ");
    let file = json!({"version": 4, "requests": [request]}).to_string();
    draft_file(&file, JSON, &[&[page(1).as_bytes(), page(2).as_bytes()]], &said)
}

#[test]
fn no_table_is_drafted_for_days_that_its_request_lacks() {
    let query = "from=2026-11-01&to=2026-12-31";
    table(query, ["2026-10-01", "2026-12-31"]).fails("table.from: each page's request must ask for this day");
    table(query, ["2026-11-01", "2027-01-05"]).fails("table.to: each page's request must ask for this day");
    table("from=11/01/2026&to=12/31/2026", ["2026-01-11", "2026-12-31"]).fails("must ask for this day");
}

#[test]
fn the_days_that_a_request_has_become_inputs_and_nothing_else_does() {
    for (query, [from, to], like) in [
        ("from=2026-10-01&to=2026-12-31", ["2026-10-01", "2026-12-31"], Value::Null),
        ("from=2026-12-31&to=2027-01-05", ["2026-12-31", "2027-01-05"], Value::Null),
        // The last day tells which comes first in the tenth of October.
        ("from=10/10/2026&to=31/12/2026", ["2026-10-10", "2026-12-31"], "31/12/2026".into()),
    ] {
        let outcome = table(query, [from, to]);
        let Outcome::Wrote(text) = &outcome else { panic!("{outcome:#?}") };
        let file: Value = text.parse().unwrap();
        let request = &file["requests"][0];
        assert_eq!(request["url"], "https://bank.example/tx?from={{since}}&to={{until}}");
        assert_eq!([&request["table"]["from"], &request["table"]["to"]], ["{{since}}", "{{until}}"]);
        assert_eq!(request["table"]["dates"]["like"], "2026-12-31");
        assert_eq!(file["values"], json!({"since": from, "until": to}));
        assert_eq!(["since", "until"].map(|it| &file["inputs"][it]["like"]), [&like, &like]);
    }
}
