//! An older template's tests carry over, or the draft asks about them.

use blindnotary_draft::upgrade;
use blindnotary_template::Template;
use serde_json::{Value, json};

use crate::{JSON, Outcome, draft_file};

fn page(value: &str) -> String {
    json!({"it": value}).to_string()
}

/// Upgrades a template with this one `field`, drafts it from pages that have `own` and `other`, and fills its inputs.
fn upgraded(field: Value, [own, other]: [&str; 2], said: &str) -> Outcome {
    let request = json!({"url": "https://bank.example/?y={{year}}&d={{day}}", "neighbours": {}, "fields": {"it": field}});
    let inputs = json!({"year": {"type": "integer", "range": [2000, 2030]}, "day": {"type": "date", "days_ago": [0, 9]}});
    let new = upgrade(&json!({"version": 2, "inputs": inputs, "requests": [request]}).to_string()).unwrap();
    let [kind, name, _] = &new.fields[0];
    let zone = if kind == "date" { "; set it.utc_offset=+14:00" } else { "" };
    let said = format!("{kind} {name}={own}{said}{zone}");
    match draft_file(&new.text, JSON, &[&[page(own).as_bytes(), page(other).as_bytes()]], &said) {
        Outcome::Wrote(text) => {
            let values =
                [("year", "2026"), ("day", "2026-12-30")].map(|it| (it.0.to_owned(), it.1.to_owned()));
            Outcome::Wrote(Template::parse(&text).unwrap().with_values(&values).unwrap().to_json())
        }
        outcome => outcome,
    }
}

#[test]
fn every_kind_of_equals_carries_over() {
    for (equals, own, other) in [
        (json!("yes"), "yes", "no"),
        (json!(1), "1", "0"),
        (json!("{{year}}"), "2026", "2019"),
        (json!("{{day}}"), "2026-12-30", "2026-12-31"),
    ] {
        upgraded(json!({"select": "/it", "equals": equals}), [own, other], "")
            .judge(&[&page(own)], &[&page(other)]);
    }
}

#[test]
fn what_cannot_carry_over_stops_the_draft_until_its_author_decides() {
    for (field, own) in [
        (json!({"select": "/it", "equals": "VISA *"}), "VISA *"),
        (json!({"select": "/it", "equals": "FY{{year}}"}), "FY2026"),
        (json!({"select": "$.rows[*].it", "all": true, "at_least": "5"}), "7.50"),
        (json!({"select": "$.rows[?@.kind=='checking'].it", "at_least": "5"}), "7.50"),
    ] {
        assert_eq!(upgraded(field.clone(), [own, "1.50"], "; free rest").asked(), ["it.undecided"]);
        upgraded(field, [own, "1.50"], "; set it.undecided=done").judge(&[&page(own)], &[]);
    }
}
