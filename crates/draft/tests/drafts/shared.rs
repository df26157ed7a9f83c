//! What a finished shape would allow is put to the author.

use crate::{JSON, Outcome, draft, draft_file};

const FUNDS: &str = "amount funds=$6,000.50; set funds.at_least=5000; free rest";

#[test]
fn a_limit_on_one_picked_account_is_refused() {
    let file = r#"{"version": 3, "requests": [{"url": "https://bank.example/"},
        {"url": "https://bank.example/{{card}}", "no_uploads": true}]}"#;
    let drafted = |cards: &str, said: &str| {
        let pages = [cards, r#""plans":[{"no":1,"sum":"300.50"}]"#]
            .map(|rest| ["10203", "40506"].map(|id| format!(r#"{{"id":"{id}",{rest}}}"#)));
        let [first, second] = &pages.each_ref().map(|it| it.each_ref().map(String::as_bytes));
        let said = format!(
            "id owner=10203; link owner; set owner.pattern=[0-9]{{5}}; id card=c7; amount debt=300.50; \
             set debt.sum_at_most=1000; set debt.end=fewer_than:9; free rest; {said}"
        );
        draft_file(file, JSON, &[first, second], &said)
    };
    let several = r#""cards":[{"no":"c7","kind":"credit"}]"#;
    drafted(several, "").fails("Use a page that lists all debts");
    drafted(several, "free 2:debt.picked").fails("Use a page that lists all debts");
    assert!(matches!(drafted(r#""card":"c7""#, "free 2:debt.unread"), Outcome::Wrote(_)));
}

#[test]
fn a_row_that_sums_up_others_is_put_to_the_author() {
    let of = |rows: &[(&str, &str)]| {
        let rows = rows.iter().map(|(name, sum)| format!(r#"{{"name":"{name}","sum":"{sum}"}},"#));
        format!(r#"{{"rows":[{}{{}}]}}"#, String::from_iter(rows))
    };
    let said = &format!("{FUNDS}; set funds.list2=2; free funds.headings");
    let drafted = |own: &[_], other: &[_]| draft(JSON, &[&of(own), &of(other)], said);
    let [main, spare, total] = [("Main", "$6,000.50"), ("Spare", "$3,000.00"), ("In all", "$9,000.50")];
    let [small, its_total] = [("Kids", "$1.25"), ("In all", "$1.25")];
    drafted(&[main, spare, total], &[small]).doubts("funds.place", "In all");
    drafted(&[total, main, spare], &[small]).doubts("funds.place", "In all");
    drafted(&[spare, ("In all", "$3,000.00"), main], &[small, its_total]).doubts("funds.place", "In all");
    // One customer's two accounts may be equal by chance.
    drafted(&[main, spare], &[small, its_total]).judge(&[&of(&[main])], &[]);
}

#[test]
fn a_links_pattern_that_fits_a_mask_is_put_to_the_author() {
    let file = r#"{"version": 3, "requests": [{"url": "https://bank.example/a"}, {"url": "https://bank.example/b"}]}"#;
    let drafted = |ids: [&str; 2], said: &str| {
        let pages = ids.map(|id| format!(r#"{{"id":"{id}"}}"#));
        let pages = pages.each_ref().map(String::as_bytes);
        let said = format!("id owner={}; link owner; set owner.pattern={said}", ids[0]);
        draft_file(file, JSON, &[&pages, &pages], &said)
    };
    for (ids, pattern, shown) in [
        (["c-91319552", "c-48200173"], "c-[a-z0-9]+", "c-xxxx"),
        (["411182732222", "411190213333"], "[0-9X]{12}", "XXXX2222"),
    ] {
        drafted(ids, pattern).doubts("owner.placeholder", shown);
        assert!(matches!(drafted(ids, &format!("{pattern}; free owner.placeholder")), Outcome::Wrote(_)));
    }
    for (ids, pattern) in [
        (["ann1984", "carla77"], "[a-z0-9]{5,}"),
        (["c-9131955227", "c-4820017365"], "c-[0-9]{10}"),
        (["5f3a9c01", "77e0b2d4"], "[0-9a-f]{8}"),
        (["cus_Nff8Fe2UfNV2Hi", "cus_Q1w2E3r4T5y6U7"], "cus_[A-Za-z0-9]{14}"),
    ] {
        let outcome = drafted(ids, pattern);
        assert!(matches!(outcome, Outcome::Wrote(_)), "{outcome:?}");
    }
}
