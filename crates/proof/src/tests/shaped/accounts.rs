//! The borrower chooses among the rows that fit.

use super::*;

#[test]
fn a_pick_takes_the_same_row_in_any_order_and_the_lender_learns_of_no_other() {
    let mut request = request("/", json!({"rows": [{"holder": "{holder}", "balance": "{funds}"}]}));
    request["lists"] = json!({"/rows": {"take": "one"}});
    let mut loan = Loan::new(&json!({"version": 4, "requests": [request], "fields": {
        "holder": {"type": "name", "show": true},
        "funds": {"type": "amount", "like": "1234", "at_least": "5000"}}}));
    let picking = |index| Choices { picks: [("holder".into(), index)].into(), ..reviewed() };
    let mut rows = [("Ann and Bob", 9000), ("Poor", 10), ("Ann", 6000)]
        .map(|it| json!({"holder": it.0, "balance": it.1}));
    for _ in 0..2 {
        rows.reverse();
        loan.only(&page(&json!({"rows": rows}).to_string()));
        for (index, holder) in ["Ann", "Ann and Bob"].into_iter().enumerate() {
            let (proof, own) = loan.disclose(&picking(index)).unwrap();
            let offered = Vec::from_iter(own.accounts().iter().map(|it| (&*it.text, it.is_taken)));
            assert_eq!(
                offered,
                [("funds: 6000, holder: Ann", index == 0), ("funds: 9000, holder: Ann and Bob", index == 1)]
            );
            assert!(!json!(own.report().unwrap()).to_string().contains("funds: "));
            let verified = loan.verify(&proof).unwrap();
            assert!(verified.field("holder").unwrap() == [holder] && verified.accounts().is_empty());
        }
        refused(loan.disclose(&picking(2)), Kind::Usage, "can't be picked");
    }
}
