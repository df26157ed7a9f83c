//! Tables of transactions. Each cheating borrower gets the bank's true answers, and proves all of them that is true.

use std::io::Write;

use blindnotary_template::shape::NewName;
use blindnotary_trust::SecretKey;

use super::*;
use crate::{Amendment, TableReport};

const FEE: &str = "NSF RETURNED ITEM FEE";

fn table() -> Value {
    let row =
        json!({"ref": "{id}", "on": "{date}", "status": "POSTED", "memo": "{memo}", "amount": "{amount}"});
    json!({"json": {"account": "{account}", "count": "{count}", "currency": "USD", "rows": [row]},
        "from": "2025-01-01", "to": "2025-03-31", "dates": {"like": "2026-12-31"}, "amounts": {"like": "1234.56"}})
}

fn template(url: &str, keys: Value) -> Value {
    let mut request = json!({"url": format!("https://harbor.test{url}"), "headers": {"Authorization": "Bearer {{token}}"},
        "content_type": "application/json", "document": "Transactions", "table": table(), "no_missing_rows": true});
    request.as_object_mut().unwrap().extend(keys.as_object().cloned().unwrap());
    json!({"version": 4, "requests": [request]})
}

fn numbered() -> Value {
    template("/tx?from=2025-01-01&to=2025-03-31&page={{page}}", json!({"pages": 4}))
}

fn by_cursor() -> Value {
    let pages = json!({"most": 4, "cursor": "next", "url": "https://harbor.test/tx?after={{next}}"});
    let mut template = template("/tx?from=2025-01-01&to=2025-03-31", json!({"pages": pages}));
    let skeleton = &mut template["requests"][0]["table"]["json"];
    (skeleton["count"], skeleton["next"]) = ("{value}".into(), "{next}".into());
    (skeleton["start"], skeleton["end"]) = ("{opening}".into(), "{closing}".into());
    template
}

fn with(mut template: Value, pointer: &str, key: &str, value: Value) -> Value {
    let object = template.pointer_mut(&format!("/requests/0{pointer}")).unwrap().as_object_mut().unwrap();
    match value {
        Value::Null => object.remove(key),
        value => object.insert(key.to_owned(), value),
    };
    template
}

/// A page of account A with these of its six rows, of which the fourth is a fee.
fn rows(ids: &[u8]) -> Value {
    let row = |&id: &u8| {
        let (memo, amount) = if id == 4 { (FEE, "-35.00") } else { ("PAYROLL", "100.00") };
        json!({"ref": id, "on": format!("2025-02-0{id}"), "status": "POSTED", "memo": memo, "amount": amount})
    };
    json!({"account": "A", "count": 6, "currency": "USD", "rows": Vec::from_iter(ids.iter().map(row))})
}

fn and(mut page: Value, key: &str, value: impl Into<Value>) -> Value {
    page[key] = value.into();
    page
}

/// A page by cursor, between balances that all six rows lead from and to.
fn bounded(ids: &[u8]) -> Value {
    and(and(rows(ids), "start", "0.00"), "end", "465.00")
}

fn response(body: &Value) -> String {
    page_with("Cache-Control: no-store\r\n", &body.to_string())
}

/// A borrower with a session for each page.
fn fetched(template: &Value, pages: &[Value]) -> Loan {
    let mut loan = Loan::new(template);
    for (index, body) in pages.iter().enumerate() {
        loan.fetch(&[index], &response(body));
        body["next"].as_str().into_iter().for_each(|next| loan.values.set("next", next));
    }
    loan
}

fn report(verified: Result<Verified>) -> TableReport {
    let verified = verified.unwrap();
    assert!(verified.is_valid());
    verified.report().unwrap().tables.remove(0)
}

/// An honest prover makes no proof, a lender refuses a cheater's, and an inspection says that it isn't whole.
#[track_caller]
fn assert_not_whole(loan: &Loan, words: &str) {
    assert!(loan.proof().is_err());
    let proof = loan.forge(&loan.blind_plan());
    assert_eq!(reason(loan.verify(&proof)), "partial");
    let seen = verify(&proof, &Policy { inspect: true, ..loan.policy() }, loan.world.now_ms).unwrap();
    let table = &seen.tables()[0];
    assert!(!table.whole && table.summary.contains(words), "{}", table.summary);
}

fn mistakes(template: &Value) -> String {
    let checked = Template::parse(&template.to_string()).and_then(|it| it.check_rules());
    checked.err().map(|it| it.to_string()).unwrap_or_default()
}

#[test]
fn numbered_pages_are_whole_and_give_their_rows_as_data() {
    let pages = [rows(&[1, 2]), rows(&[3, 4]), rows(&[5, 6]), rows(&[])];
    let table = report(fetched(&numbered(), &pages[..3]).prove());
    assert_eq!(table.summary, "6 transactions from 2025-01-01 to 2025-03-31. The list is proved whole.");
    assert_eq!((table.whole, &*table.money_in, &*table.money_out), (true, "500.00", "35.00"));
    let cells = json!({"ref": "4", "on": "2025-02-04", "status": "POSTED", "memo": FEE, "amount": "-35.00"});
    assert_eq!(
        json!(table.rows[3]),
        json!({"id": "4", "date": "2025-02-04", "amount": "-35.00", "memo": FEE, "balance": null, "cells": cells})
    );
    let mut shared = Loan::new(&numbered());
    assert_eq!(report(shared.fetch(&[0, 1, 2, 3], &pages.each_ref().map(response).concat()).prove()), table);
}

#[test]
fn pages_that_are_dropped_repeated_or_mixed_are_not_whole() {
    let (first, last) = (rows(&[1, 2]), rows(&[5, 6]));
    let mut late = rows(&[3, 7]);
    late["rows"][1]["on"] = "2025-04-01".into();
    for (pages, words) in [
        (vec![first.clone()], "counts 6 rows, and the pages have 2"),
        // A setting changed the pages' size, or their order.
        (vec![first.clone(), last.clone()], "counts 6 rows, and the pages have 4"),
        (vec![first.clone(), rows(&[2, 3]), last.clone()], "two rows have one id"),
        // The login was switched to another account, to a filter, or to another period.
        (vec![first.clone(), and(rows(&[3, 7]), "account", "B"), last.clone()], "different accounts"),
        (vec![first.clone(), and(rows(&[3, 5]), "count", 5), and(rows(&[6]), "count", 5)], "disagree"),
        (vec![first.clone(), late, last.clone()], "outside the period"),
    ] {
        assert_not_whole(&fetched(&numbered(), &pages), words);
    }
}

#[test]
fn no_page_can_be_skipped_or_come_from_another_login() {
    let mut loan = fetched(&numbered(), &[rows(&[1, 2]), rows(&[3, 4]), rows(&[5, 6])]);
    let mut plan = loan.blind_plan();
    plan.claim.sessions.remove(1);
    loan.sessions.remove(1);
    refused(loan.submit(&plan), Kind::Format, "no page may be left out");

    loan.values.set("token", &TOKEN.to_lowercase());
    refused(loan.fetch(&[1], &response(&rows(&[3, 7]))).lie(|_| {}), Kind::Disclosure, UNPROVED);
}

#[test]
fn only_one_page_can_be_whole_in_a_period_that_is_still_open() {
    let day = |days_ago: u64| {
        let time = std::time::SystemTime::now() - std::time::Duration::from_secs(days_ago * 86_400);
        json!(humantime::format_rfc3339(time).to_string()[..10])
    };
    let until =
        |to: Value| numbered().to_string().replace("2025-03-31", to.as_str().unwrap()).parse().unwrap();
    let pages = [rows(&[1, 2, 3]), rows(&[5, 6, 7])];
    assert_not_whole(&fetched(&until(day(1)), &pages), "less than 3 days ago");
    assert!(report(fetched(&until(day(3)), &pages).prove()).whole);
    let all = [rows(&[1, 2, 3, 4, 5, 6])];
    assert!(report(fetched(&until(day(2)), &all).prove()).whole);
    assert_not_whole(&fetched(&until(day(0)), &all), "hasn't ended");
    assert_not_whole(&fetched(&until("2999-01-01".into()), &all), "hasn't ended");
}

#[test]
fn pages_by_cursor_are_whole_only_if_each_follows_the_last_up_to_the_end() {
    let pages = [and(bounded(&[1, 2]), "next", "c2"), and(bounded(&[3, 4]), "next", "c4"), bounded(&[5, 6])];
    assert_eq!(report(fetched(&by_cursor(), &pages).prove()).rows.len(), 6);
    assert_not_whole(&fetched(&by_cursor(), &pages[..2]), "goes on");

    let mut leaping = fetched(&by_cursor(), &pages[..1]);
    leaping.values.set("next", "c4");
    refused(leaping.fetch(&[1], &response(&pages[2])).lie(|_| {}), Kind::Disclosure, UNPROVED);

    let mut beyond = fetched(&by_cursor(), &pages);
    refused(
        beyond.fetch(&[3], &response(&bounded(&[7]))).lie(|_| {}),
        Kind::Format,
        "follows a table's last",
    );

    assert_not_whole(
        &fetched(&by_cursor(), &[and(bounded(&[1, 2]), "next", "2"), bounded(&[5, 6])]),
        "page's number",
    );
}

#[test]
fn an_empty_page_of_another_account_ends_no_list() {
    let in_rows = with(by_cursor(), "/table/json", "account", "{value}".into());
    let in_rows = with(in_rows, "/table/json/rows/0", "status", "{account}".into());
    let first = and(bounded(&[1, 2]), "next", "c2");
    assert_not_whole(&fetched(&in_rows, &[first.clone(), bounded(&[])]), "which account");
    assert!(report(fetched(&in_rows, &[first, bounded(&[3, 4, 5, 6])]).prove()).whole);
}

#[test]
fn a_flag_can_end_a_list_whose_every_page_has_a_cursor() {
    let flagged = with(by_cursor(), "/table/json", "more", "{has_more}".into());
    let page = |ids, next: &str, more: bool| and(and(bounded(ids), "next", next), "more", more);
    let pages = [page(&[1, 2], "c2", true), page(&[3, 4, 5, 6], "c4", false)];
    assert!(report(fetched(&flagged, &pages).prove()).whole);
    assert_not_whole(&fetched(&flagged, &pages[..1]), "goes on");
    assert!(fetched(&flagged, &[page(&[1, 2], "", true)]).lie(|_| {}).is_err());
}

#[test]
fn a_table_that_is_declared_partial_says_so_and_counts_no_row_twice() {
    let partial = with(numbered(), "/table", "partial", true.into());
    let verified = fetched(&partial, &[rows(&[1, 2]), rows(&[2, 3])]).prove().unwrap();
    assert_eq!(verified.cautions(), ["Transactions may leave out transactions."]);
    let table = report(Ok(verified));
    assert_eq!((table.whole, table.rows.len(), &*table.money_in), (false, 3, "300.00"));
    assert_not_whole(
        &fetched(&partial, &[rows(&[1]), and(rows(&[2]), "account", "B")]),
        "different accounts",
    );
}

#[test]
fn a_page_with_anything_new_is_changed_and_one_that_lacks_a_constant_is_refused() {
    let all = rows(&[1, 2, 3, 4, 5, 6]);
    let in_row = |key: &str, value: Value| {
        let mut page = all.clone();
        page["rows"][5][key] = value;
        page
    };
    for (page, place, name, is_covered) in [
        (and(all.clone(), "filter", "credits"), "", "filter:{value}", false),
        (in_row("reversed", true.into()), "/rows/0", "reversed:true", false),
        (in_row("state", "BOOKED".into()), "/rows/0", "state:{value}", false),
        (in_row("more", json!({"state": "BOOKED"})), "/rows/0", "more:{skip}", false),
        (in_row("tags", json!([])), "/rows/0", "tags:[]", true),
    ] {
        let loan = fetched(&numbered(), &[page]);
        refused(loan.lie(|_| {}), Kind::Disclosure, "doesn't know");
        let proof = loan.proof().unwrap();
        assert_eq!(reason(loan.verify(&proof)), "changed");
        let key = SecretKey::generate();
        let name = NewName { place: format!("/requests/0/table/json{place}"), name: name.to_owned() };
        let amendments = vec![Amendment::sign(&loan.template, [name], &key)];
        let policy = Policy { amendments, amend_keys: vec![key.public()], ..loan.policy() };
        let verdict = verify(&proof, &policy, loan.world.now_ms);
        // A new key beside the rows may tell of missing ones, and one in a row that its money never moved.
        if is_covered {
            assert!(report(verdict).whole);
        } else {
            refused(verdict, Kind::Policy, "needs a new template");
        }
    }
    let amount = NewName { place: "/requests/0/table/json/rows/0/amount".into(), name: "{skip}".into() };
    refused(
        crate::amend(&Loan::new(&numbered()).template, &[amount], &SecretKey::generate()),
        Kind::Usage,
        "new template",
    );
    let text = all.to_string();
    for (old, new) in [
        ("USD", "JPY"),
        ("POSTED", "PENDING"),
        (r#""status":"POSTED""#, r#""x":1"#),
        ("-35.00", "35.00-"),
        (r#""-35.00""#, "null"),
        (r#""-35.00""#, r#""-35.00","amount":"35.00""#),
        (r#""count":6"#, r#""count":7,"count":6"#),
        ("2025-02-04", "2025-02-30"),
    ] {
        let mut loan = Loan::new(&numbered());
        let expected = if ["JPY", "PENDING"].contains(&new) { "unmet" } else { "changed" };
        assert_eq!(reason(loan.only(&page(&text.replacen(old, new, 1))).proof()), expected, "{new}");
        refused(loan.lie(|_| {}), Kind::Disclosure, "doesn't meet the template");
    }
}

#[test]
fn both_fetches_must_have_every_page() {
    let mut twice = numbered();
    twice["notaries"] = 2.into();
    let mut loan = fetched(&twice, &[rows(&[1, 2, 3]), rows(&[4, 5, 6])]);
    refused(loan.fetch(&[0], &response(&rows(&[1, 2, 3]))).lie(|_| {}), Kind::Selector, "different pages");
    assert!(loan.fetch(&[1], &response(&rows(&[4, 5, 6]))).proof().is_ok());
}

const CSV: &str = "Account;A;100,00;1.053,00\r\n\r\nDay;Text;Out;In;Balance;\r\n01.02.2025;\"Boats; \"\"Inc\"\" <1>\";;1.000,00;1.100,00;\r\n\
    02.02.2025;Fee;35,00;;1.065,00;\r\n02.02.2025;;5,00;;1.060,00;\r\n03.02.2025;Café;7,00;;1.053,00;\r\n";

fn csv() -> Value {
    let row = json!({"Day": "{date}", "Text": "{memo}", "Out": "{debit}", "In": "{amount}", "Balance": "{balance}"});
    let table = json!({"csv": {"above": [["Account", "{account}", "{opening}", "{closing}"]], "rows": [row]}, "separator": ";", "fewer_than": 5,
        "dates": {"like": "31.12.2026"}, "amounts": {"like": "1.234,56"}});
    template("/tx.csv", json!({"content_type": "text/csv", "table": table, "length_counts_bytes": true}))
}

fn of_csv(template: &Value, file: &str) -> Loan {
    let mut loan = Loan::new(template);
    loan.fetch_with(&[0], &ok("Content-Type: text/csv\r\n", file.as_bytes()), |_| {});
    loan
}

#[test]
fn csv_gives_the_same_rows_and_must_add_up_to_its_balances() {
    let table = report(of_csv(&csv(), CSV).prove());
    let read = Vec::from_iter(table.rows.iter().map(|it| (&*it.memo, &*it.amount)));
    assert_eq!(
        read,
        [("Boats; \"Inc\" <1>", "1000.00"), ("Fee", "-35.00"), ("", "-5.00"), ("Café", "-7.00")]
    );
    assert_eq!((table.whole, table.account.as_deref()), (true, Some("A")));

    assert_not_whole(&of_csv(&csv(), &CSV.replace("02.02.2025;Fee;35,00;;1.065,00;\r\n", "")), "add up");
    assert_not_whole(&of_csv(&csv(), &format!("{CSV}04.02.2025;;1,00;;1.052,00;\r\n")), "may be more");
    assert_eq!(reason(of_csv(&csv(), &CSV.replace("Balance;", "Balance;Currency")).prove()), "changed");
    // An error with no rows, a memo that wasn't quoted, and one that would swallow a row.
    for file in
        ["Account;A\r\nPlease log in\r\n", &CSV.replace("Fee", "F;1,00"), &CSV.replace("Fee", "\"Fee")]
    {
        refused(of_csv(&csv(), file).lie(|_| {}), Kind::Disclosure, "doesn't meet the template");
    }
}

fn chunked(headers: &str, body: &[u8]) -> Vec<u8> {
    let mut response = format!("HTTP/1.1 200 OK\r\n{headers}Transfer-Encoding: chunked\r\n\r\n").into_bytes();
    for chunk in body.chunks(61).chain([&[][..]]) {
        response.extend([format!("{:x}\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat());
    }
    response
}

#[test]
fn csv_in_chunks_needs_a_last_line_or_else_is_partial() {
    let proved = |template: &Value, file: &str| {
        Loan::new(template)
            .fetch_with(&[0], &chunked("Content-Type: text/csv\r\n", file.as_bytes()), |_| {})
            .prove()
    };
    assert_eq!(reason(proved(&csv(), CSV)), "end");
    let partial = with(csv(), "/table", "partial", true.into());
    assert!(!report(proved(&partial, CSV)).whole);
    assert_eq!(reason(proved(&partial, CSV.strip_suffix("3,00;\r\n").unwrap())), "end");
    let ended = with(csv(), "/table/csv", "below", json!([["End"]]));
    assert!(report(proved(&ended, &format!("{CSV}End\r\n"))).whole);
    assert_eq!(reason(proved(&ended, CSV)), "changed");
}

fn compressed(coding: &str, text: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    match coding {
        "gzip" => flate2::write::GzEncoder::new(&mut bytes, Default::default()).write_all(text).unwrap(),
        "br" => brotli::CompressorWriter::new(&mut bytes, 4096, 1, 22).write_all(text).unwrap(),
        _ => ruzstd::encoding::compress(text, &mut bytes, ruzstd::encoding::CompressionLevel::Fastest),
    }
    bytes
}

#[test]
fn a_document_may_be_compressed_and_is_searched_and_limited_as_inflated() {
    let text = rows(&[1, 2, 3, 4, 5, 6]).to_string();
    for coding in ["gzip", "br", "zstd"] {
        let headers = format!("{JSON}Content-Encoding: {coding}\r\n");
        let prove = |template: &Value, response: Vec<u8>| {
            Loan::new(template).fetch_with(&[0], &response, |_| {}).prove()
        };
        let body = compressed(coding, text.as_bytes());
        for response in [ok(&headers, &body), chunked(&headers, &body)] {
            let verified = prove(&numbered(), response).unwrap();
            assert_eq!((verified.body(), verified.tables()[0].whole), (Some(text.as_bytes()), true));
        }
        assert_eq!(
            reason(prove(&numbered(), ok(&headers, &body[..body.len() - 6]))),
            "compressed",
            "{coding}"
        );
        // A decoder may pass over bytes, which the proof shows all the same.
        assert!(
            prove(&numbered(), ok(&headers, &[&body[..], TOKEN.as_bytes()].concat())).is_err(),
            "{coding}"
        );
        let leaking = compressed(coding, text.replace(FEE, TOKEN).as_bytes());
        refused(prove(&numbered(), ok(&headers, &leaking)), Kind::Credential, "token");
        let bomb = compressed(coding, &[text.as_bytes(), &vec![b' '; 16 << 20]].concat());
        refused(prove(&numbered(), ok(&headers, &bomb)), Kind::TooLarge, "limit");
        let hidden = ok(&headers, &compressed(coding, FUNDED.as_bytes()));
        refused(prove(&funds(), hidden), Kind::Response, "No part of a compressed page can be hidden");
    }
}

#[test]
fn a_template_that_could_call_a_partial_list_whole_is_refused() {
    assert_eq!([numbered(), by_cursor(), csv()].map(|it| mistakes(&it)), ["", "", ""]);
    let url = |query: &str| {
        json!(format!("https://harbor.test/tx?span=2025-01-01_2025-03-31&page={{{{page}}}}&{query}"))
    };
    let sending = |query: &str| with(with(numbered(), "", "url", url(query)), "", "no_uploads", true.into());
    let unnamed = with(sending("of={{of}}"), "/table/json", "account", Value::Null);
    let chosen = with(unnamed.clone(), "/table", "account", "{{of}}".into());
    let since = |template: Value| {
        let template = with(template, "/table", "from", "{{since}}".into());
        and(template, "inputs", json!({"since": {"type": "date", "days_ago": [3, 90]}}))
    };
    for (template, words) in [
        (with(numbered(), "/table/json", "count", "{value}".into()), "nothing would show"),
        (with(numbered(), "/table/json/rows/0", "ref", "{value}".into()), "needs an {id}"),
        (
            with(with(numbered(), "/table", "from", Value::Null), "/table", "to", Value::Null),
            "that has ended",
        ),
        (with(numbered(), "/table/json", "more", "{has_more}".into()), "needs a cursor"),
        (with(csv(), "/table/csv", "below", json!([["{value}"]])), "needs a constant"),
        (sending("kind={{kind}}"), "could leave rows out"),
        (with(numbered(), "/headers", "Cookie", "kind={{kind}}".into()), "could leave rows out"),
        (and(numbered(), "holes", json!({"token": {"fresh": true}})), "could leave rows out"),
        (unnamed, "different accounts"),
        (chosen.clone(), "link_by_login"),
        (since(numbered()), "must ask for this day"),
        (and(and(numbered(), "version", 3), "fields", json!({})), "needs \"version\": 4"),
    ] {
        assert!(mistakes(&template).contains(words), "{words}: {}", mistakes(&template));
    }
    assert_eq!(mistakes(&since(sending("from={{since}}"))), "");
    assert_eq!(mistakes(&and(with(chosen, "", "refuses_others", true.into()), "link_by_login", true)), "");
}

#[test]
fn a_whole_list_says_that_it_rests_on_the_banks_settings() {
    let verified = fetched(&numbered(), &[rows(&[1, 2, 3, 4, 5, 6])]).prove().unwrap();
    assert!(verified.cautions().iter().any(|it| it.contains("filters both its rows and their count")));
}

#[test]
fn the_empty_list_of_an_account_that_no_page_names_is_not_whole() {
    let chosen = with(
        template("/tx?from=2025-01-01&to=2025-03-31&of={{of}}", json!({"no_uploads": true})),
        "/table",
        "account",
        "{{of}}".into(),
    );
    let unnamed = with(chosen, "/table/json", "account", "{value}".into());
    assert_eq!(mistakes(&unnamed), "");
    let mut loan = Loan::new(&unnamed);
    loan.values.set("of", "nosuch");
    assert_not_whole(loan.fetch(&[0], &response(&and(rows(&[]), "count", 0))), "which account");
}

#[test]
fn the_empty_list_of_an_account_that_the_bank_lists_is_whole() {
    let chosen = template("/tx?from=2025-01-01&to=2025-03-31&of={{of}}", json!({"no_uploads": true}));
    let chosen = with(chosen, "/table", "account", "{{of}}".into());
    let mut template = with(chosen, "/table/json", "account", "{value}".into());
    let accounts = json!({"url": "https://harbor.test/accounts", "headers": {"Authorization": "Bearer {{token}}"},
        "content_type": "application/json", "json": {"accounts": [{"number": "{of}"}]},
        "lists": {"/accounts": {"take": "one"}}});
    template["requests"].as_array_mut().unwrap().insert(0, accounts);
    let template = and(and(template, "fields", json!({"of": {"type": "id"}})), "link_by_login", true);
    assert_eq!(mistakes(&template), "");
    let asking_for = |account: &str| {
        let mut loan = Loan::new(&template);
        loan.fetch(&[0], &response(&json!({"accounts": [{"number": "4711"}, {"number": "4712"}]})));
        loan.values.set("of", account);
        loan.fetch(&[1], &response(&and(rows(&[]), "count", 0)));
        loan
    };
    let table = report(asking_for("4712").prove());
    assert_eq!((table.whole, table.rows.len()), (true, 0));
    assert!(asking_for("4713").proof().is_err());
    refused(asking_for("4713").lie(|_| {}), Kind::Disclosure, UNPROVED);
}

#[test]
fn an_echoed_filter_is_not_the_banks_id() {
    let after = |url: &str| {
        let mut template =
            template("/tx?from=2025-01-01&to=2025-03-31&q={{q}}", json!({"refuses_others": true}));
        let first = json!({"url": format!("https://harbor.test{url}"), "headers": {"Authorization": "Bearer {{token}}"},
            "content_type": "application/json", "json": {"q": "{q}"}, "refuses_others": true});
        template["requests"].as_array_mut().unwrap().insert(0, first);
        mistakes(&and(and(template, "fields", json!({"q": {"type": "id"}})), "link_by_login", true))
    };
    assert!(!after("/me").contains("could leave rows out"));
    for url in ["/search?q={{q}}", "/search?q={{other}}"] {
        assert!(after(url).contains("could leave rows out"), "{}", after(url));
    }
}

#[test]
fn a_table_with_neither_a_count_nor_balances_opens_but_is_not_whole() {
    let uncounted = with(
        template("/tx?from=2025-01-01&to=2025-03-31", json!({})),
        "/table/json",
        "count",
        "{value}".into(),
    );
    let by_length = with(uncounted, "/table", "fewer_than", 50.into());
    assert_not_whole(&fetched(&by_length, &[rows(&[1, 2, 3])]), "neither a count");
    assert!(Loan::new(&by_length).template.check_faults().is_err());
    let partial = with(by_length, "/table", "partial", true.into());
    assert!(
        report(fetched(&partial, &[rows(&[1, 2, 3])]).prove()).summary.starts_with("The list may be partial")
    );
}

#[test]
fn a_table_beside_another_list_is_whole_only_on_its_authors_word() {
    let beside = with(numbered(), "/table/json", "later", json!([{"amount": "{value}"}, "{more}"]));
    let pages = [and(rows(&[1, 2, 3, 4, 5, 6]), "later", json!([{"amount": "-4000.00"}]))];
    assert_not_whole(&fetched(&beside, &pages), "another list");
    assert!(report(fetched(&with(beside, "/table", "no_other_payments", true.into()), &pages).prove()).whole);
}

#[test]
fn partial_waives_only_that_rows_may_be_missing() {
    let partial = with(numbered(), "/table", "partial", true.into());
    let mut old = rows(&[1, 2]);
    old["rows"][0]["on"] = "2023-02-01".into();
    assert_not_whole(&fetched(&partial, &[old.clone()]), "outside the period");
    assert_not_whole(
        &fetched(&partial, &[and(old, "count", 1)]),
        "the pages have 2; and a row is dated outside",
    );
    let ahead = partial.to_string().replace("2025-03-31", "2999-01-01").parse().unwrap();
    assert_not_whole(&fetched(&ahead, &[rows(&[1])]), "lies ahead");
}

#[test]
fn a_row_counts_once_only_if_another_page_has_all_of_it() {
    let with_row = |mut page: Value, key: &str, value: &str| {
        page["rows"][1][key] = value.into();
        page
    };
    let reversed = with_row(rows(&[1, 1]), "amount", "-100.00");
    let table = report(fetched(&numbered(), &[reversed.clone(), rows(&[2, 2, 3, 5])]).prove());
    assert_eq!((table.whole, &*table.money_in, &*table.money_out), (true, "500.00", "100.00"));
    let table = report(
        fetched(&numbered(), &[rows(&[1, 2, 3, 5]), with_row(rows(&[6, 1]), "amount", "-100.00")]).prove(),
    );
    assert_eq!((table.whole, &*table.money_out), (true, "100.00"));
    let partial = with(numbered(), "/table", "partial", true.into());
    assert_not_whole(
        &fetched(&partial, &[rows(&[1]), with_row(rows(&[2, 1]), "memo", "PAY")]),
        "rows that differ",
    );
}

#[test]
fn no_optional_cookie_or_referer_may_go_with_a_whole_table() {
    let all = [rows(&[1, 2, 3, 4, 5, 6])];
    let with_cookie = with(numbered(), "", "optional_cookies", json!(["ui_*"]));
    assert_not_whole(&fetched(&with_cookie, &all), "the borrower's choice");
    let with_referer = with(numbered(), "/headers", "Referer", "{{from}}".into());
    assert!(Loan::new(&with_referer).template.check_whole_lists().is_err());
    assert!(!report(fetched(&with(with_cookie, "/table", "partial", true.into()), &all).prove()).whole);
}

#[test]
fn a_limit_is_only_genuine_if_a_choice_of_the_borrowers_leads_to_its_list() {
    let chain = |first: Value, query: &str| {
        let mut requests = [
            request("/cards", first),
            request("/cards/{{card}}", json!({"ref": "{reference}"})),
            request(&format!("/debts/{{{{reference}}}}{query}"), json!([{"owed": "{debt}"}])),
        ];
        if requests[0]["json"].is_array() {
            requests[0]["lists"] = json!({"": {"take": "one"}});
        }
        requests[2]["lists"] = json!({"": {"take": "all", "most": 4, "end": {"fewer_than": 5}}});
        requests[2]["no_missing_rows"] = true.into();
        (requests[1]["no_uploads"], requests[2]["no_uploads"], requests[2]["refuses_others"]) =
            (true.into(), true.into(), true.into());
        let mut loan =
            Loan::new(&json!({"version": 4, "link_by_login": true, "requests": requests, "fields": {
            "card": {"type": "id"}, "reference": {"type": "id"},
            "debt": {"type": "amount", "like": "1234.56", "sum_at_most": "1000"}}}));
        let cards = if requests[0]["json"].is_array() {
            r#"[{"id":"4711"},{"id":"4712"}]"#
        } else {
            r#"{"id":"4711"}"#
        };
        [("card", "4711"), ("reference", "8811")]
            .iter()
            .for_each(|(name, value)| loan.values.set(name, value));
        loan.values.set("skip", "1");
        loan.fetch(&[0], &page(cards))
            .fetch(&[1], &page(r#"{"ref":"8811"}"#))
            .fetch(&[2], &page(r#"[{"owed":"10.00"}]"#));
        loan.verify(&loan.forge(&loan.plan()))
    };
    assert!(chain(json!({"id": "{card}"}), "").unwrap().is_valid());
    assert_eq!(reason(chain(json!([{"id": "{card}"}]), "")), "partial");
    assert_eq!(reason(chain(json!({"id": "{card}"}), "?offset={{skip}}")), "partial");
}

#[test]
fn a_closing_line_that_a_payment_can_spell_needs_a_length() {
    let table = json!({"dates": {"like": "2026-12-31"}, "amounts": {"like": "1234.56"}, "csv": {
        "rows": [{"Day": "{date}", "Text": "{memo}", "Sum": "{amount}"}], "below": [["{value}", "Rows", "{count}"]]}});
    let template = template("/tx.csv", json!({"content_type": "text/csv", "table": table}));
    let file = |day: &str| format!("Day,Text,Sum\n2025-02-01,Pay,900.00\n{day},Rows,1\n");
    let in_chunks = |day: &str| {
        let mut loan = Loan::new(&template);
        loan.fetch_with(&[0], &chunked("Content-Type: text/csv\r\n", file(day).as_bytes()), |_| {});
        loan
    };
    assert_not_whole(&in_chunks("2025-02-02"), "could spell its last line");
    assert!(report(in_chunks("").prove()).whole);
    assert!(report(of_csv(&template, &file("2025-02-02")).prove()).whole);
}

#[test]
fn no_amendment_loosens_a_role_and_a_change_is_shown_with_its_value_and_row() {
    let template = with(numbered(), "/table/json/rows/0", "out", "{debit}".into());
    let with_key = |key: &str, value: Value| {
        let mut page = rows(&[1, 2, 3, 4, 5, 6]);
        page["rows"][3][key] = value;
        fetched(&template, &[page])
    };
    assert_eq!(reason(with_key("out", json!({"value": "2900.00"})).proof()), "partial");
    let loan = with_key("reversed", true.into());
    let policy = Policy { inspect: true, ..loan.policy() };
    let seen = verify(&loan.proof().unwrap(), &policy, loan.world.now_ms).unwrap().report().unwrap();
    let caution = &seen.changes[0].cautions[0];
    assert!(["-35.00", "2025-02-04", FEE, "true"].iter().all(|it| caution.contains(it)), "{caution}");
    let name = NewName { place: "/requests/0/table/json/rows/0/out".to_owned(), name: "{skip}".to_owned() };
    assert!(crate::amend(&loan.template, &[name], &SecretKey::generate()).is_err());
    let held = Loan::new(&with(numbered(), "/table/json/rows/0", "pending", false.into())).template;
    let name = NewName { place: "/requests/0/table/json/rows/0/pending".to_owned(), name: "true".to_owned() };
    refused(crate::amend(&held, &[name], &SecretKey::generate()), Kind::Usage, "new template");
}

#[test]
fn a_saved_memo_stays_text_wherever_a_spreadsheet_cuts_it() {
    let mut page = rows(&[1, 2, 3, 4, 5, 6]);
    page["rows"][0]["memo"] = "=1;=2,+3\t\"@4".into();
    let saved = report(fetched(&numbered(), &[page]).prove()).to_csv();
    assert!(saved.contains("\"'=1;'=2,'+3\t'\"\"@4\""), "{saved}");
}

#[test]
fn pages_by_cursor_with_no_ids_and_no_balances_may_not_overlap() {
    let mut template = with(
        with(by_cursor(), "/table", "partial", true.into()),
        "/table/json/rows/0",
        "ref",
        "{value}".into(),
    );
    for key in ["start", "end"] {
        template = with(template, "/table/json", key, Value::Null);
    }
    let first = and(rows(&[1, 2]), "next", "c2");
    assert_not_whole(&fetched(&template, &[first.clone(), rows(&[2, 3])]), "may count twice");
    assert_eq!(report(fetched(&template, &[first, rows(&[3, 3])]).prove()).money_in, "400.00");
}

/// The bank counts only the rows that pass a filter which it keeps with the login.
#[test]
fn a_count_makes_a_table_whole_only_with_its_authors_word_or_a_balance() {
    let unchecked = |template| with(template, "", "no_missing_rows", Value::Null);
    let credits = and(rows(&[1, 2, 3, 5, 6]), "count", 5);
    assert_eq!(reason(fetched(&unchecked(numbered()), &[credits]).prove()), "partial");
    assert!(report(fetched(&unchecked(by_cursor()), &[bounded(&[1, 2, 3, 4, 5, 6])]).prove()).whole);
}

/// The bank's filter hides only the newest row, so the running balance has no gap.
#[test]
#[should_panic(expected = "a filtered list is called whole")]
fn known_issue_a_running_balance_misses_a_filter_that_hides_only_the_end_of_a_list() {
    let template = with(numbered(), "/table/json/rows/0", "after", "{balance}".into());
    let mut page = and(rows(&[1, 2, 3]), "count", 3);
    (0..3).for_each(|row| page["rows"][row]["after"] = format!("{}00.00", row + 1).into());
    let verdict = fetched(&with(template, "", "no_missing_rows", Value::Null), &[page]).prove();
    assert!(verdict.is_err(), "a filtered list is called whole");
}

#[test]
fn a_count_ends_no_table_whose_flag_says_that_it_goes_on() {
    let mut template = with(by_cursor(), "/table/json", "more", "{has_more}".into());
    for (key, role) in [("count", "{count}".into()), ("start", Value::Null), ("end", Value::Null)] {
        template = with(template, "/table/json", key, role);
    }
    let page = |more: bool| and(and(and(rows(&[1, 2]), "count", 2), "next", "c2"), "more", more);
    assert_not_whole(&fetched(&template, &[page(true)]), "goes on");
    assert!(report(fetched(&template, &[page(false)]).prove()).whole);
}
