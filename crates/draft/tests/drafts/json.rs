//! Drafts of JSON.

use serde_json::{Value, json};

use crate::{JSON, draft};

const FUNDS: &str = "name holder=Ann; amount funds=6000.5; set funds.at_least=5000";
/// The samples' savings account has no number, so it could be a heading.
const REST: &str = "free funds.headings; free rest";

fn account(kind: &str, sum: f64) -> Value {
    json!({"kind": kind, "sum": sum, "unit": {"code": "USD", "rate": sum / 7.0}, "branch": "Pier"})
}

fn page(name: &str, accounts: impl Into<Value>) -> String {
    json!({"name": name, "accounts": accounts.into()}).to_string()
}

fn samples() -> [String; 2] {
    [
        page("Ann", [account("SAVINGS", 3.0), account("CHECKING", 6000.5)]),
        page("Bob", [account("CHECKING", 70.0)]),
    ]
}

#[test]
fn every_value_beside_a_field_is_asked_about_whether_or_not_it_varies() {
    let [ann, bob] = &samples();
    assert_eq!(
        draft(JSON, &[ann, bob], FUNDS).asked(),
        ["accounts.branch", "accounts.kind", "accounts.unit"]
    );
    draft(JSON, &[ann, bob], &format!("{FUNDS}; hold accounts.unit; free rest")).fails("don't share");
    draft(JSON, &[ann, &ann.replace("3.0", "4.0")], &format!("{FUNDS}; hold accounts.kind; {REST}"))
        .fails("different customers");
}

#[test]
fn what_two_samples_cannot_show_refuses_no_honest_customer() {
    let [ann, bob] = &samples();
    let said = format!("{FUNDS}; hold accounts.kind=CHECKING|MONEY*; hold accounts.unit.code; {REST}");
    let rich = account("CHECKING", 987_654_321.123_456_7);
    draft(JSON, &[ann, bob], &said).judge(
        &[
            &page("Seán \"Bo\" O'Neil 3rd", [json!({"kind": "LOAN", "apr": 9}), rich.clone(), Value::Null]),
            &page("李明", [account("CHECKING", -20.0), account("MONEY_MARKET", 5000.0)])
                .replace("Pier", "Quay"),
        ],
        &[
            bob,
            &page("Cy", json!([])),
            &page("Cy", [account("LOAN", 9000.0), account("CHECKING", -9000.0)]),
            &page("Cy", [rich]).replace("USD", "MXN"),
        ],
    );
}

#[test]
fn rows_may_stand_under_identifiers_in_a_string_or_behind_a_guard() {
    let keyed = |name: &str, sum| page(name, json!({format!("id-{name}"): account("CHECKING", sum)}));
    let quoted = |name: &str, sum| json!({"d": page(name, [account("CHECKING", sum)])}).to_string();
    let guarded = |name: &str, sum| format!(")]}}',\n{}", page(name, [account("CHECKING", sum)]));
    for of in [&keyed as &dyn Fn(&str, f64) -> String, &quoted, &guarded] {
        draft(
            JSON,
            &[&of("Ann", 6000.5), &of("Bob", 1.0)],
            &format!(
                "{FUNDS}; hold {}accounts.kind; free rest",
                if of("", 0.0).starts_with("{\"d\"") { "d." } else { "" }
            ),
        )
        .judge(&[&of("Cy", 5000.0)], &[&of("Cy", 4999.0), &of("Cy", 5000.0).replace("CHECKING", "LOAN")]);
    }
}

#[test]
fn a_key_of_one_customer_is_asked_about_and_so_is_a_value_in_two_places() {
    let pages =
        [r#"{"name":"Ann","sum":6000.5,"limit":6000.5}"#, r#"{"name":"Bob","sum":1,"limit":2,"vip":true}"#];
    assert_eq!(draft(JSON, &pages, &format!("{FUNDS}; free rest")).asked(), ["funds.where"]);
    let said = format!("{FUNDS}; free rest; set funds.where=2");
    assert_eq!(draft(JSON, &pages, &said).asked(), ["vip"]);
    let [vip, limit] = [r#"{"name":"Cy","sum":5000,"vip":true}"#, r#"{"name":"Cy","sum":0,"limit":5000}"#];
    draft(JSON, &pages, &format!("{said}; keep vip")).judge(&[vip], &[limit]);
    draft(JSON, &pages, &format!("{said}; omit vip")).judge(&[pages[0]], &[vip]);
    assert_eq!(draft(JSON, &pages[..1], &said).asked(), ["limit", "name", "sum", JSON]);
}

fn statement(rows: &[(u32, &str, &str)]) -> String {
    let rows = rows.iter().map(|(id, code, sum)| json!({"id": id, "code": code, "sum": sum}));
    json!({"more": false, "rows": Vec::from_iter(rows)}).to_string()
}

#[test]
fn income_takes_different_rows_of_the_kind_that_was_pointed_at() {
    let pages = [
        &*statement(&[(1, "PAY", "400.00"), (2, "CARD", "400.00"), (3, "PAY", "400.00")]),
        &statement(&[(4, "CARD", "1.00")]),
    ];
    let said = "word kind=PAY; amount pay=400; set pay.sum_at_least=9000; free rest; keep PAY";
    assert_eq!(draft(JSON, &pages, said).asked(), ["kind.where"]);
    draft(JSON, &pages, &format!("{said}; set kind.where=1")).fails("count twice");
    let weekly = Vec::from_iter((0..26).map(|id| (id, "PAY", "350.00")));
    draft(JSON, &pages, &format!("{said}; id tx=3; free pay.headings")).judge(
        &[&statement(&weekly)],
        &[
            &statement(&weekly[1..]),
            &statement(&[(1, "PAY", "5000.00"); 2]),
            &statement(&[(1, "GIFT", "9000.00")]),
        ],
    );
}

#[test]
fn a_limit_on_debts_takes_every_row_of_a_whole_list() {
    let pages = [&*statement(&[(1, "LOAN", "400.00")]), &statement(&[(4, "CARD", "1.00")])];
    let said = "amount debt=400.00; set debt.sum_at_most=500; free rest";
    assert_eq!(draft(JSON, &pages, said).asked(), ["debt.end"]);
    draft(JSON, &pages, &format!("{said}; set debt.end=flag:/more; hold more=false; free debt.unread"))
        .judge(
            &[pages[1]],
            &[
                &statement(&[]),
                &statement(&[(1, "LOAN", "400.00"), (2, "CARD", "100.01")]),
                &pages[1].replace("false", "true"),
            ],
        );
}

#[test]
fn a_broken_page_or_a_missing_value_is_named() {
    let [ann, bob] = &samples();
    draft(JSON, &[ann, &bob[..bob.len() - 1]], FUNDS).fails("customer 2's page isn't JSON");
    draft(JSON, &[&"[".repeat(100_000)], FUNDS).fails("isn't JSON");
    draft(JSON, &[ann, bob], "name holder=Zed").fails("none of the values");
    draft(JSON, &[ann, bob], &format!("{FUNDS}; id owner=77; hold accounts.kind; {REST}"))
        .fails("\"77\", for owner");
}

#[test]
fn an_id_that_every_row_repeats_is_not_taken_for_the_rows_own() {
    let of = |owner| statement(&[(1, owner, "1.00"), (2, owner, "400.00"), (3, owner, "2.00")]);
    let said =
        "id owner=a7; id tx=2; amount pay=400.00; set pay.sum_at_least=403; free pay.headings; free rest";
    draft(JSON, &[&of("a7"), &of("b8")], said).judge(&[&of("c9")], &[&statement(&[(1, "c9", "400.00"); 2])]);
}

#[test]
fn a_key_of_later_pages_is_put_to_the_author() {
    use blindnotary_draft::{Answers, Draft, Kind, Pointer};
    use blindnotary_shape::{NewName, Page};

    let head = crate::head(JSON);
    let pages = [r#"{"name":"Ann"}"#, r#"{"name":"Bob"}"#].map(|body| Page {
        head: &head[..],
        body: body.as_bytes(),
        cursor: b"",
    });
    let holder = Pointer { name: "holder".into(), kind: Kind::Name, text: "Ann".into() };
    let mut draft = Draft::new(crate::ONE_REQUEST, vec![holder], None, crate::NOW_MS).unwrap();
    let mut answers = Answers::default();
    draft.shape(0, &pages.map(Into::into), &answers).unwrap();
    draft.close(&answers).unwrap().unwrap();
    let names: Vec<std::collections::BTreeSet<NewName>> =
        vec![[NewName { place: "/requests/0/json".into(), name: "prev:{value}".into() }].into(); 2];
    assert_eq!(
        crate::Outcome::Asks(draft.add_keys((&names, &names[0]), &answers).unwrap()).asked(),
        ["prev"]
    );
    answers.free.insert("prev".into());
    assert_eq!(draft.add_keys((&names, &names[0]), &answers).unwrap(), []);
    crate::Outcome::Wrote(draft.finish(&answers).unwrap()).judge(&[r#"{"name":"Cy","prev":1}"#], &[]);
}

#[test]
fn a_sort_of_value_that_only_a_later_page_has_is_put_to_the_author() {
    use blindnotary_draft::{Answers, Draft, Kind, Pointer};
    use blindnotary_shape::{NewName, Page};

    let head = crate::head(JSON);
    let pages = [r#"{"name":"Ann","lien":null}"#, r#"{"name":"Bob","lien":null}"#].map(|body| Page {
        head: &head[..],
        body: body.as_bytes(),
        cursor: b"",
    });
    for (place, change, question, body) in [
        ("/lien", "{value}", "lien.later", r#"{"name":"Cy","lien":9000}"#),
        ("/lien", "{absent}", "lien.later", r#"{"name":"Cy"}"#),
        ("", "loans:{skip}", "loans.later", r#"{"name":"Cy","lien":null,"loans":[9000]}"#),
    ] {
        let holder = Pointer { name: "holder".into(), kind: Kind::Name, text: "Ann".into() };
        let mut draft = Draft::new(crate::ONE_REQUEST, vec![holder], None, crate::NOW_MS).unwrap();
        let mut answers = Answers { free: ["rest".into()].into(), ..Answers::default() };
        draft.shape(0, &pages.map(Into::into), &answers).unwrap();
        draft.close(&answers).unwrap().unwrap();
        let names =
            vec![[NewName { place: format!("/requests/0/json{place}"), name: change.into() }].into(); 2];
        let asked = draft.add_keys((&names, &names[0]), &answers).unwrap();
        assert_eq!(crate::Outcome::Asks(asked).asked(), [question]);
        answers.free.insert(question.into());
        assert_eq!(draft.add_keys((&names, &names[0]), &answers).unwrap(), []);
        crate::Outcome::Wrote(draft.finish(&answers).unwrap()).judge(&[body], &[]);
    }
}

#[test]
fn a_name_after_a_held_text_is_not_taken_for_a_part_of_it() {
    let of = |sum: &str| format!(r#"{{"kind":"checking","unit":"USD","sum":"{sum}"}}"#);
    let holding = |text: &str| {
        let said = format!("amount funds=6000.50; set funds.at_least=5000; hold kind={text}; free rest");
        draft(JSON, &[&of("6000.50"), &of("7.50")], &said)
    };
    holding("checking|savings,unit").fails("hold unit by itself");
    holding("checking|savings, unit=USD").fails("hold unit by itself");
    holding("checking|savings, joint").judge(&[&of("9000.00").replace("checking", "savings, joint")], &[]);
}

#[test]
fn a_limit_on_debts_below_zero_takes_every_row_and_needs_no_id() {
    let of = |name: &str, sums: &[&str]| {
        let loans = Vec::from_iter(sums.iter().map(|sum| json!({"due": "2027-02-21", "sum": sum})));
        json!({"name": name, "loans": loans}).to_string()
    };
    for test in
        ["at_least=-1000", "sum_at_least=-1000", "sum_at_least=-1000; date due=2027-02-21; set due.show=true"]
    {
        let said = format!(
            "name holder=Ann; amount debt=-300.50; set debt.end=fewer_than:9; free rest; set debt.{test}"
        );
        draft(JSON, &[&of("Ann", &["-300.50"]), &of("Bob", &["-7.50"])], &said)
            .judge(&[&of("Cy", &["-1.00", "-2.00"]), &of("Cy", &[])], &[&of("Eve", &["-1.00", "-50000.00"])]);
    }
}

#[test]
fn a_total_takes_payments_from_several_groups() {
    let of = |name: &str, ids: &[&str]| {
        let day =
            |id: &&str| json!({"note": "", "items": [{"id": id, "sum": format!("350{}.00", id.len())}]});
        json!({"name": name, "days": Vec::from_iter(ids.iter().map(day))}).to_string()
    };
    let said = "name holder=Ann; id tx=t1; amount pay=3502.00; set pay.sum_at_least=9000; free rest";
    let drafted = |answer: u8| {
        draft(
            JSON,
            &[&of("Ann", &["t1", "t22"]), &of("Bob", &["t3"])],
            &format!("{said}; set tx.list4={answer}{}", if answer == 2 { "; set pay.adds=2" } else { "" }),
        )
    };
    drafted(2).judge(&[], &[&of("Cy", &["t1", "t2", "t3"])]);
    drafted(3).judge(
        &[&of("Cy", &["t1", "t2", "t3"])],
        &[&of("Eve", &["t1", "t2"]), &of("Eve", &["t1", "t2", "t1"])],
    );
}

#[test]
fn a_limit_can_be_drafted_at_a_bank_with_long_cursors() {
    let cursor = "a1".repeat(80);
    let of =
        |id: &str, sum: &str| json!({"id": id, "next": cursor, "loans": [{"no": 1, "sum": sum}]}).to_string();
    let pages = [of("10203", "300.50"), of("40506", "7.50")];
    let said = format!(
        "id owner=10203; link owner; set owner.pattern=[0-9]{{5}}; id next={cursor}; amount debt=300.50; \
         set debt.sum_at_most=1000; set debt.end=cursor; free rest; free debt.unread; free debt.moved"
    );
    for mut paging in [json!({}), json!({"longest": 200})] {
        paging["cursor"] = "next".into();
        paging["most"] = 3.into();
        paging["url"] = "https://bank.example/?after={{next}}".into();
        let request = json!({"url": "https://bank.example/", "pages": paging, "no_uploads": true});
        let file = json!({"version": 3, "requests": [request]}).to_string();
        let last = of("70809", "9.00").replace(&cursor, "");
        crate::draft_file(&file, JSON, &[&pages.each_ref().map(String::as_bytes)], &said)
            .judge(&[&last], &[]);
    }
}

const DEBT: &str = "name holder=Ann; amount debt=300.50; set debt.sum_at_most=1000; free rest";

#[test]
fn amounts_that_a_limit_leaves_out_are_put_to_the_author() {
    let drafted = |rest: &str, said: &str| {
        let pages = ["Ann", "Bob"].map(|name| {
            format!(r#"{{"name":"{name}","loans":[{{"sum":"300.50","opened":"2026-01-09"}}]{rest}}}"#)
        });
        draft(JSON, &[&pages[0], &pages[1]], &format!("{DEBT}; set debt.end=fewer_than:9; {said}"))
    };
    let cards = r#","cards":[{"no":"a1","sum":"450.00"}]"#;
    for rest in [cards, r#","cards":{"7":{"owed":"450.00"}}"#, r#","mortgage":"450.00""#, r#","cents":450"#] {
        drafted(rest, "").doubts("debt.unread", "450");
    }
    let both = "amount card=450.00; set card.sum_at_most=1000; set card.end=fewer_than:9";
    for (rest, said) in [(r#","branch":"Ely""#, ""), (cards, "free debt.unread"), (cards, both)] {
        drafted(rest, said).judge(&[&format!(r#"{{"name":"Cy","loans":[]{rest}}}"#)], &[]);
    }
}

#[test]
fn the_author_says_what_flag_a_whole_list_has() {
    for (key, unfinished, whole) in
        [("last", "false", "true"), ("has_more", "1", "0"), ("more", r#""Y""#, r#""N""#)]
    {
        let of = |name: &str, flag: &str| {
            format!(r#"{{"name":"{name}","{key}":{flag},"loans":[{{"no":1,"sum":"300.50"}}]}}"#)
        };
        let holding = |flag: &str, text: &str| {
            let said = format!("{DEBT}; set debt.end=flag:/{key}; hold {key}{text}; free debt.unread");
            draft(JSON, &[&of("Ann", flag), &of("Bob", flag)], &said)
        };
        holding(unfinished, "").fails("Say what a whole list has");
        holding(whole, &format!("={}", whole.trim_matches('"')))
            .judge(&[&of("Cy", whole)], &[&of("Eve", unfinished)]);
    }
}

#[test]
fn ten_digits_are_not_taken_for_seconds_if_they_may_be_a_date_and_a_time() {
    let drafted = |day: &str| {
        let pages = ["Ann", "Bob"].map(|name| json!({"name": name, "day": day}).to_string());
        draft(JSON, &[&pages[0], &pages[1]], &format!("date day={day}; set day.from=2026-10-01; free rest"))
    };
    assert_eq!(drafted("2612191030").asked(), ["day.like"]);
    drafted("1797676200").judge(&[r#"{"day":"1797676201"}"#], &[r#"{"day":"1697676201"}"#]);
}

#[test]
fn a_least_of_zero_is_a_limit_if_the_debts_are_below_zero() {
    let of = |name: &str, sums: &[&str]| {
        json!({"name": name, "loans": Vec::from_iter(sums.iter().map(|sum| json!({"no": sum.len(), "sum": sum})))})
            .to_string()
    };
    for test in ["at_least", "sum_at_least"] {
        let said = format!(
            "name holder=Ann; amount debt=-300.50; set debt.end=fewer_than:9; set debt.{test}=0; id no=7; free rest"
        );
        draft(JSON, &[&of("Ann", &["-300.50"]), &of("Bob", &["-7.50"])], &said)
            .judge(&[&of("Cy", &["0.00"])], &[&of("Eve", &["0.00", "-50000.00"])]);
    }
}
