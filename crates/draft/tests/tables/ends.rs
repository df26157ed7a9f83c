//! A sign of a list's end counts only if the samples have shown it to work.

use blindnotary_draft::{Kind, Pointer};
use blindnotary_shape::whole::Tally;
use serde_json::Value;

use super::*;

/// A page with so many payments, of which the bank counts `count`.
fn payments(rows: usize, count: usize) -> String {
    let row = |it| json!({"Date": "2026-11-02", "Text": "Item", "Amount": if it == 0 { "-700.00" } else { "900.00" }});
    json!({"count": count, "rows": Vec::from_iter((0..rows).map(row))}).to_string()
}

#[test]
fn a_table_is_whole_only_by_a_count_or_by_balances() {
    let (samples, said) = ([payments(2, 2), payments(5, 5)], "no_payments=none; free count; fewer_than=50");
    assert_refused(draft(&samples, said), "?table.partial?");
    assert_refused(draft(&samples, &format!("{said}; partial=false")), "can prove the list whole");
    let table = report(&draft(&samples, &format!("{said}; partial=true")).unwrap(), &samples[0]).unwrap();
    assert!(!table.whole && table.summary.starts_with("The list may be partial"), "{}", table.summary);
}

#[test]
fn a_tables_count_that_never_passed_its_page_proves_only_shorter_lists() {
    let said = "no_payments=none; count=count";
    let unproved = [payments(2, 2), payments(5, 5)];
    assert_refused(draft(&unproved, said), "?table.unpaged?");
    let template = draft(&unproved, &format!("{said}; free table.unpaged")).unwrap();
    assert!(report(&template, &payments(4, 4)).unwrap().whole);
    assert_refused(report(&template, &payments(5, 5)), "there may be more");

    let template = draft(&[payments(2, 2), payments(5, 8)], said).unwrap();
    assert!(report(&template, &payments(5, 5)).unwrap().whole);
    assert_refused(report(&template, &payments(3, 12)), "counts 12 rows");
}

/// A page with so many debts, and these further `keys`.
fn debts(rows: usize, mut keys: Value) -> String {
    keys["name"] = format!("Ann {}", "a".repeat(rows)).into();
    keys["loans"] = (0..rows).map(|it| json!({"owed": format!("{}.50", it + 1)})).collect();
    keys.to_string()
}

/// Drafts a limit on all debts, whose list has this `end`, at a bank that keeps no filter.
fn limit(samples: &[String], end: &str) -> Result<Template, Refusal> {
    limit_with(samples, end, "free loans.filtered; free debt.moved")
}

fn limit_with(samples: &[String], end: &str, said: &str) -> Result<Template, Refusal> {
    let first: Value = samples[0].parse().unwrap();
    let pointer = |name: &str, kind, text: &Value| Pointer {
        name: name.into(),
        kind,
        text: text.as_str().unwrap().into(),
    };
    let mut pointers =
        vec![pointer("debt", Kind::Amount, &"1.50".into()), pointer("holder", Kind::Name, &first["name"])];
    let mut file = json!({"version": 4, "requests": [{"url": "https://bank.example/debts"}]});
    if end == "cursor" {
        pointers.push(pointer("next", Kind::Id, &first["next"]));
        file["requests"][0]["pages"] =
            json!({"most": 3, "cursor": "next", "url": "https://bank.example/debts?at={{next}}"});
        (file["requests"][0]["headers"], file["link_by_login"]) =
            (json!({"Cookie": "sid={{sid}}"}), true.into());
    }
    let draft = Draft::new(&file.to_string(), pointers, None, NOW_MS).unwrap();
    finish(
        draft,
        samples,
        &answers(&format!(
            "set debt.sum_at_most=1000; set debt.end={end}; set debt.list2=2; free rest; {said}"
        )),
    )
}

const COUNT: &str = "count:/count";

#[test]
fn a_hidden_list_is_whole_only_below_a_length_that_a_sample_had() {
    let page = |rows| debts(rows, json!({}));
    let template = limit(&[page(2), page(4)], "fewer_than:50").unwrap();
    judge(&template, &page(3)).unwrap();
    assert_refused(judge(&template, &page(4)), "that its list ends");
    assert_refused(
        limit(&[page(2), page(2).replace("Ann", "Bob")], "fewer_than:50"),
        "Add a customer with a long list",
    );
}

#[test]
fn a_hidden_lists_count_must_have_passed_its_page() {
    let page = |rows, count: usize| debts(rows, json!({"count": count}));
    let of_one_page = limit(&[page(2, 2), page(4, 4)], COUNT).unwrap();
    judge(&of_one_page, &page(3, 3)).unwrap();
    assert_refused(judge(&of_one_page, &page(4, 4)), "more rows");
    judge(&limit(&[page(2, 2), page(4, 6)], COUNT).unwrap(), &page(4, 4)).unwrap();
}

/// A list that a filter has shortened has the bytes of a short one.
#[test]
fn a_limit_is_drafted_only_if_the_bank_keeps_no_filter_whatever_ends_its_list() {
    for (end, keys) in [
        (COUNT, [json!({"count": 2}), json!({"count": 6})]),
        ("fewer_than:50", [json!({}), json!({})]),
        ("cursor", [json!({"next": "loan-8812"}), json!({"next": "loan-4471"})]),
    ] {
        let samples = [debts(2, keys[0].clone()), debts(4, keys[1].clone())];
        assert_refused(limit_with(&samples, end, "free debt.moved"), "?loans.filtered?");
        limit(&samples, end).unwrap();
    }
}

#[test]
fn a_cursor_that_counts_pages_or_rows_is_none() {
    let drafted = |cursors: [Value; 2]| {
        let [ann, bob] = cursors.map(|next| debts(4, json!({"next": next})));
        limit(&[ann, bob.replace("Ann", "Bob")], "cursor")
    };
    for (position, other) in [("2", Value::Null), ("4", Value::Null), ("b2Zmc2V0PTQ", "b2Zmc2V0PTQ".into())] {
        assert_refused(drafted([position.into(), other]), "only the number of a page or a row");
    }
    assert_refused(drafted(["b2Zmc2V0PTQ".into(), Value::Null]), "?loans.cursor?");
    drafted(["loan-8812".into(), "loan-4471".into()]).unwrap();
}

#[test]
fn ids_that_may_be_positions_are_asked_about() {
    let drafted = |id: fn(usize, usize) -> String| {
        let responses = [0, 1].map(|customer| {
            let mut page: Value = payments(3, 5).parse().unwrap();
            (0..3).for_each(|row| page["rows"][row]["ref"] = id(customer, row).into());
            page["of"] = customer.into();
            page.to_string()
        });
        let url = "https://bank.example/tx?from=2026-11-01&to=2026-11-30&page={{page}}";
        let file = json!({"version": 4, "requests": [{"url": url, "pages": 3, "document": "Transactions"}]});
        let said = format!("{USUAL}; id=ref; count=count; account=of; no_payments=none");
        finish(Draft::new(&file.to_string(), Vec::new(), None, NOW_MS).unwrap(), &responses, &answers(&said))
    };
    assert_refused(drafted(|_, row| format!("{}", 10 * row + 10)), "?table.positions?");
    assert_refused(drafted(|customer, row| format!("c{customer}-{row}")), "?table.positions?");
    // These ids pass, and only the lack of a second page is left.
    assert_refused(drafted(|customer, row| format!("{}", 7000 + 3 * customer + row)), "has a second page");
}

#[test]
fn a_hidden_total_over_pages_is_asked_about_ids_that_may_be_positions() {
    let drafted = |ids: [[&str; 2]; 2]| {
        let rows = |ids: [&str; 2]| json!([{"no": ids[0], "sum": "900.50"}, {"no": ids[1], "sum": "20.25"}]);
        let samples =
            [("Ann", ids[0]), ("Bob", ids[1])].map(|it| json!({"name": it.0, "pay": rows(it.1)}).to_string());
        let pointers =
            [("holder", Kind::Name, "Ann"), ("income", Kind::Amount, "900.50"), ("no", Kind::Id, ids[0][0])];
        let pointers =
            pointers.map(|(name, kind, text)| Pointer { name: name.into(), kind, text: text.into() });
        let request = json!({"url": "https://bank.example/pay?page={{page}}", "pages": 3, "headers": {"Cookie": "sid={{sid}}"}});
        let file = json!({"version": 4, "link_by_login": true, "requests": [request]}).to_string();
        let said = answers(
            "set income.sum_at_least=500; set income.list2=2; set no.list2=2; free rest; free income.moved; free income.headings",
        );
        finish(Draft::new(&file, pointers.into(), None, NOW_MS).unwrap(), &samples, &said)
    };
    assert_refused(drafted([["row-1", "row-2"]; 2]), "?pay.positions?");
    drafted([["t-4471", "t-8812"], ["t-1130", "t-9027"]]).unwrap();
}

#[test]
fn a_limit_that_was_written_without_a_draft_needs_its_authors_word_on_its_end() {
    let page = |rows| debts(rows, json!({}));
    let mut file: Value = limit(&[page(2), page(4)], "fewer_than:50").unwrap().to_json().parse().unwrap();
    file["requests"][0].as_object_mut().unwrap().remove("no_missing_rows").unwrap();
    let faults = Template::parse(&file.to_string()).unwrap().check_faults().unwrap_err();
    assert!(faults.to_string().contains("no_missing_rows"), "{faults}");
}

#[test]
fn a_list_of_statements_can_be_drafted_to_end_their_series() {
    let list = |name: &str, rows: usize| {
        let rows = Vec::from_iter((0..rows).map(|it| json!({"id": format!("{name}-{}", 4711 + 13 * it)})));
        json!({"name": name, "files": rows}).to_string()
    };
    let login = json!({"Cookie": "sid={{sid}}"});
    let file = json!({"version": 4, "link_by_login": true, "requests": [
        {"url": "https://bank.example/files", "headers": login},
        {"url": "https://bank.example/files/{{file}}", "headers": login, "no_uploads": true, "document": "Statement",
            "content_type": "application/pdf", "pages": {"most": 12, "each": "file"}}]});
    let pointers = [("holder", Kind::Name, "Ann"), ("file", Kind::Id, "Ann-4711")];
    let pointers = pointers.map(|(name, kind, text)| Pointer { name: name.into(), kind, text: text.into() });
    let draft = Draft::new(&file.to_string(), pointers.into(), None, NOW_MS).unwrap();
    let said = answers("set file.end=fewer_than:50; set file.list2=2; free rest; free files.filtered");
    let template = finish(draft, &[list("Ann", 2), list("Bob", 9)], &said).unwrap();
    assert!(template.shape().unwrap().fields().any(|it| it.name == "file" && !it.is_picked));
}

#[test]
fn an_export_that_the_bank_may_cap_is_whole_only_below_the_longest_sample() {
    let counted = |rows: usize| {
        format!(
            "Date,Text,Amount\n2026-11-02,Rent,-700.00\n{}Rows,{rows}\n",
            "2026-11-03,Pay,900.00\n".repeat(rows - 1)
        )
    };
    let bounded = |rows: usize| {
        let mut page: Value = payments(rows, 0).parse().unwrap();
        (page["count"], page["end"]) = ("0.00".into(), format!("{}.00", 900 * rows - 1600).into());
        page.to_string()
    };
    for (page, roles) in
        [(&counted as &dyn Fn(usize) -> String, "count=below.1.2"), (&bounded, "opening=count; closing=end")]
    {
        let drafted = |said: &str| draft(&[page(2), page(5)], &format!("no_payments=none; {roles}; {said}"));
        let template = drafted("capped=maybe").unwrap();
        assert!(report(&template, &page(4)).unwrap().whole);
        assert_refused(report(&template, &page(10)), "there may be more");
        assert!(report(&drafted("capped=never").unwrap(), &page(10)).unwrap().whole);
    }
}

#[test]
fn a_search_on_several_pages_that_the_bank_may_cap_is_whole_only_below_the_longest_sample() {
    let tally = |&rows: &usize| Tally {
        request: 0,
        place: "/requests/0/table".to_owned(),
        rows,
        count: Some(12),
        cursor: None,
        is_outer: false,
        skips: false,
        ids: Vec::new(),
    };
    let tallies = [&[5, 5, 2][..], &[3]].map(|pages| Vec::from_iter(pages.iter().map(tally)));
    let url = "https://bank.example/tx?from=2026-11-01&to=2026-11-30&page={{page}}";
    let file = json!({"version": 4, "requests": [{"url": url, "pages": 3, "document": "Transactions"}]});
    let settled = |said: &str| {
        let responses = [7000, 8000].map(|first| {
            let mut page: Value = payments(3, 5).parse().unwrap();
            (0..3).for_each(|row| page["rows"][row]["ref"] = (first + row).to_string().into());
            page["of"] = first.into();
            response(&page.to_string())
        });
        let mut draft = Draft::new(&file.to_string(), Vec::new(), None, NOW_MS).unwrap();
        let usual = answers(&format!("{USUAL}; id=ref; count=count; account=of; no_payments=none"));
        draft.shape(0, &responses.each_ref().map(|it| Sample::from(page(it))), &usual).unwrap();
        draft.settle_ends(&tallies, &answers(said)).unwrap().map_err(|it| names(&it))?;
        Ok(draft.unbounded().unwrap().to_json().parse::<Value>().unwrap()["requests"][0]["table"]["fewer_than"].take())
    };
    assert_refused(settled(""), "?table.capped?");
    assert_eq!([settled("capped=maybe"), settled("capped=never")], [Ok(12.into()), Ok(Value::Null)]);
}

/// A filter can hide a loan and the bet that it paid for, and leave every balance true.
#[test]
fn balances_make_a_table_whole_only_if_the_bank_keeps_no_filter() {
    let page = |rows: usize| {
        let mut page: Value = payments(rows, 0).parse().unwrap();
        (page["count"], page["end"]) = ("0.00".into(), format!("{}.00", 900 * rows - 1600).into());
        page.to_string()
    };
    for (answer, is_whole) in [("maybe", false), ("never", true)] {
        let said = format!("no_payments=none; opening=count; closing=end; filtered={answer}");
        assert_eq!(report(&draft(&[page(2), page(5)], &said).unwrap(), &page(3)).unwrap().whole, is_whole);
    }
}

#[test]
fn a_count_alone_makes_a_table_whole_only_if_the_bank_keeps_no_filter() {
    let page = |rows: usize| {
        format!(
            "Date,Text,Amount\n2026-11-02,Rent,-700.00\n{}Rows,{rows}\n",
            "2026-11-03,Pay,900.00\n".repeat(rows - 1)
        )
    };
    let only_credits = "Date,Text,Amount\n2026-11-03,Pay,900.00\nRows,1\n";
    for (answer, is_whole) in [("maybe", false), ("never", true)] {
        let template =
            draft(&[page(2), page(5)], &format!("no_payments=none; count=below.1.2; filtered={answer}"));
        assert_eq!(report(&template.unwrap(), only_credits).unwrap().whole, is_whole);
    }
}
