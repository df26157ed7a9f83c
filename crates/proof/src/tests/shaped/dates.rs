//! A date with a `from` doesn't lie after the session, unless its field says so.

use std::time::{Duration, UNIX_EPOCH};

use blindnotary_template::shape::Edition;

use super::*;

/// A loan for one payment, whose date's field also has these `keys`.
fn payment(keys: Value, edition: Edition) -> Loan {
    let mut day = json!({"type": "date", "like": "2026-12-31", "from": "2020-01-01"});
    day.as_object_mut().unwrap().extend(keys.as_object().unwrap().clone());
    let mut request = request("/tx", json!([{"on": "{day}"}]));
    request["lists"] = json!({"": {"take": "one"}});
    let mut loan = Loan::new(&json!({"version": 3, "requests": [request], "fields": {"day": day}}));
    loan.template = loan.template.in_edition(edition).unwrap();
    loan
}

/// Has a session whose page lists, for each of `hours`, the day that it is in UTC so much later.
fn list(loan: &mut Loan, hours: &[i64]) -> Result<Verified> {
    let day = |hours: &i64| {
        let time =
            UNIX_EPOCH + Duration::from_millis(loan.world.now_ms.saturating_add_signed(3_600_000 * hours));
        json!({"on": humantime::format_rfc3339(time).to_string()[..10]})
    };
    let body = Value::from_iter(hours.iter().map(day)).to_string();
    loan.only(&page(&body));
    let capture = loan.capture();
    loan.submit(&Plan::new(&loan.template, (&capture.recordings(), &capture.groups), &[], &[])?)
}

const AUCKLAND: i64 = 13;
const NOWHERE_YET: i64 = 14 + 24;

#[test]
fn tomorrows_payment_counts_in_no_zone_and_todays_counts_in_the_banks() {
    for hour in (0..24).step_by(5) {
        // The bank is 5 hours behind UTC, so its tomorrow is UTC's day 19 hours on.
        for keys in [json!({}), json!({"utc_offset": "-05:00"})] {
            let loan = &mut payment(keys.clone(), Edition::V7);
            loan.world.now_ms += 3_600_000 * hour;
            assert_eq!(reason(list(loan, &[19])), "unmet", "{keys} {hour}");
            let hours = if keys == json!({}) { -12 } else { -5 };
            assert!(list(loan, &[hours]).unwrap().is_valid(), "{keys} {hour}");
        }
    }
}

#[test]
fn a_test_with_only_an_end_takes_no_iranian_year() {
    let request = request("/me", json!({"born": "{day}"}));
    let day = json!({"type": "date", "like": "2026/12/31", "to": "2008-12-31"});
    let mut loan = Loan::new(&json!({"version": 4, "requests": [request], "fields": {"day": day}}));
    assert_eq!(reason(loan.only(&page(r#"{"born":"1399/05/05"}"#)).prove()), "unmet");
    loan.only(&page(r#"{"born":"1931/05/05"}"#)).assert_valid();
}

#[test]
fn a_date_that_every_page_must_pass_needs_its_zone_in_version_4() {
    for (zone, fault) in [(None, "utc_offset"), (Some("+15:00"), "-12:00 to +14:00"), (Some("+05:30"), "")] {
        let mut day = json!({"type": "date", "like": "2026-12-31", "from": "2020-01-01"});
        zone.into_iter().for_each(|zone| day["utc_offset"] = zone.into());
        let request = json!({"content_type": "application/json", "json": {"on": "{day}"}});
        let shape = json!({"version": 4, "requests": [request], "fields": {"day": day}});
        let cause = blindnotary_template::shape::Shape::parse(&shape.to_string()).err().map(|it| it.cause);
        assert!(
            cause.as_ref().map_or(fault.is_empty(), |it| !fault.is_empty() && it.contains(fault)),
            "{cause:?}"
        );
    }
}

#[test]
fn a_payment_of_today_in_auckland_counts_and_a_scheduled_one_does_not() {
    let loan = &mut payment(json!({"utc_offset": "+13:00"}), Edition::V7);
    assert!(list(loan, &[NOWHERE_YET, AUCKLAND]).unwrap().is_valid());
    assert_eq!(reason(list(loan, &[NOWHERE_YET])), "unmet");
    let pick = blindnotary_template::shape::Pick { page: 0, offset: 1 };
    refused(loan.lie(|plan| plan.picks[0].push(pick)), Kind::Disclosure, UNPROVED);
    list(loan, &[0]).unwrap();
    assert!(loan.lie(|plan| plan.picks[0].push(pick)).unwrap().is_valid());
}

#[test]
fn only_the_key_future_lets_later_days_count() {
    assert!(list(&mut payment(json!({"future": true}), Edition::V7), &[4800]).unwrap().is_valid());
    assert_eq!(reason(list(&mut payment(json!({"to": "2999-12-31"}), Edition::V7), &[4800])), "unmet");
}

#[test]
fn a_proof_of_format_6_is_only_genuine_unless_it_shows_that_its_date_had_come() {
    let verdict = |keys: Value, hours: i64| list(&mut payment(keys, Edition::V6), &[hours]);
    assert_eq!(reason(verdict(json!({}), 0)), "future");
    assert_eq!(reason(verdict(json!({"show": true}), NOWHERE_YET)), "future");
    assert!(verdict(json!({"show": true}), AUCKLAND).unwrap().is_valid());

    let loan = &mut payment(json!({"to": "2020-12-31"}), Edition::V6);
    loan.only(&page(r#"[{"on":"2020-05-05"}]"#));
    assert!(loan.submit(&loan.plan()).unwrap().is_valid());
}

#[test]
fn a_proof_of_format_6_is_only_genuine_if_an_iranian_year_could_have_met_its_to() {
    let verdict = |edition, show: bool, day: &str| {
        let field = json!({"type": "date", "like": "2026-12-31", "to": "2020-12-31", "show": show});
        let request = request("/tx", json!({"on": "{day}"}));
        let mut loan = Loan::new(&json!({"version": 3, "requests": [request], "fields": {"day": field}}));
        loan.template = loan.template.in_edition(edition).unwrap();
        loan.only(&page(&json!({"on": day}).to_string()));
        loan.submit(&loan.plan()).map(|it| it.is_valid()).map_err(|it| it.reason)
    };
    assert_eq!([false, true].map(|show| verdict(Edition::V6, show, "1405-05-05")), [Err(Some("field")); 2]);
    assert_eq!(
        [verdict(Edition::V6, true, "2019-05-05"), verdict(Edition::V7, false, "2019-05-05")],
        [Ok(true); 2]
    );
}
