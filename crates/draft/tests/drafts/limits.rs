//! Limits on debts that share a page with other rows.

use crate::{JSON, draft};

const DEBT: &str =
    "name holder=Ann; amount debt=300.50; set debt.sum_at_most=1000; set debt.end=fewer_than:9; free rest";

#[test]
fn a_borrower_whose_only_group_is_skipped_has_no_debts() {
    let group = |kind: &str, sum: &str| format!(r#"{{"kind":"{kind}","items":[{{"no":1,"sum":"{sum}"}}]}}"#);
    let page =
        |name: &str, groups: &[String]| format!(r#"{{"name":"{name}","groups":[{}]}}"#, groups.join(","));
    let of = |name: &str, owed: &str| page(name, &[group("saved", "7.00"), group("owed", owed)]);
    let said = format!(
        "{DEBT}; word kind=owed; set kind.skip=saved; set debt.end2=fewer_than:9; free debt.unread; free debt.missing"
    );
    draft(JSON, &[&of("Ann", "300.50"), &of("Bob", "1.25")], &said)
        .judge(&[&page("Cy", &[group("saved", "9000.00")])], &[&page("Cy", &[]), &of("Cy", "9000.00")]);
}
