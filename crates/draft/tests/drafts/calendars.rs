//! A draft assumes no calendar, and asks about dates that lie ahead.

use crate::{JSON, Outcome, draft};

fn drafted(year: u16, said: &str) -> Outcome {
    let [own, other] = ["03-21", "04-22"].map(|day| format!(r#"{{"on":"{year}-{day}"}}"#));
    draft(JSON, &[&own, &other], &format!("date day={year}-03-21; {said}"))
}

#[test]
fn years_far_from_today_are_put_to_the_author() {
    for (year, test) in [(2569, "from=2026-01-01"), (1405, "to=2020-01-01"), (2019, "to=2025-01-01")] {
        assert_eq!(drafted(year, &format!("set day.{test}; free rest")).asked(), ["day.calendar"]);
    }
    drafted(1990, "set day.to=2008-01-01; free day.calendar").judge(&[r#"{"on":"1985-01-01"}"#], &[]);
    assert_eq!(drafted(2026, "set day.from=2026-01-01").asked(), ["day.utc_offset"]);
    drafted(2026, "set day.from=2026-01-01; set day.utc_offset=-05:00")
        .judge(&[r#"{"on":"2026-05-01"}"#], &[]);
}

#[test]
fn days_ahead_count_only_if_the_author_says_so() {
    assert_eq!(drafted(2028, "set day.from=2027-06-01").asked(), ["day.future"]);
    let answered = drafted(2028, "set day.from=2027-06-01; set day.future=true");
    assert!(matches!(&answered, Outcome::Wrote(text) if text.contains(r#""future": true"#)), "{answered:?}");
}
