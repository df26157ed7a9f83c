//! Templates that were written by hand, and leave open what could contradict their claim.

use std::time::{Duration, UNIX_EPOCH};

use super::*;

/// `valid`, or the reason why the proof is only genuine. `template check` must agree.
#[track_caller]
fn verdict(loan: &Loan) -> &'static str {
    let verdict = loan.prove().map_or_else(|error| error.reason.unwrap(), |_| "valid");
    assert_eq!(loan.template.check_faults().is_ok(), verdict == "valid");
    verdict
}

#[test]
fn a_limit_beside_a_part_that_is_skipped_needs_its_authors_word() {
    let judged = |content_type: &str, mut request: Value, body: &str, is_said: bool| {
        (request["url"], request["content_type"]) = ("https://harbor.test/".into(), content_type.into());
        (request["no_skipped_debts"], request["no_missing_rows"]) = (is_said.into(), true.into());
        let fields = json!({"debt": {"type": "amount", "like": "1234.56", "sum_at_most": "1000"}});
        let mut loan = Loan::new(&json!({"version": 4, "requests": [request], "fields": fields}));
        let response = ok(&format!("Content-Type: {content_type}\r\n"), body.as_bytes());
        verdict(loan.fetch_with(&[0], &response, |_| {}))
    };
    let all = json!({"take": "all", "most": 4, "end": {"fewer_than": 50}});
    let skeleton =
        json!({"json": {"loans": [{"owed": "{debt}"}], "other": "{skip}"}, "lists": {"/loans": all}});
    let body = r#"{"loans":[{"owed":12.00}],"other":{"mortgage":90000.00}}"#;
    assert_eq!(judged("application/json", skeleton.clone(), body, false), "partial");
    assert_eq!(judged("application/json", skeleton, body, true), "valid");

    let outline = |skip: &str| {
        let outline =
            format!("<html><nav>{skip}</nav><ul>{{rows debts}}<li>{{debt}}</li>{{end}}</ul></html>");
        json!({"outline": [outline], "lists": {"debts": all}})
    };
    let body = |menu: &str| format!("<html><nav>{menu}</nav><ul><li>12.00</li></ul></html>");
    assert_eq!(judged("text/html", outline("{skip}"), &body("Mortgage 90000.00"), false), "partial");
    assert_eq!(judged("text/html", outline("{skip}"), &body("3 messages"), true), "valid");
    assert_eq!(judged("text/html", outline("{skip but digits}"), &body("Help"), false), "valid");
}

#[test]
fn amounts_without_a_date_count_over_several_fetches_only_if_their_author_allows_it() {
    let mut paged = income();
    paged["version"] = 4.into();
    let mut apart = paged.clone();
    apart["requests"] = json!([
        request("/checking", json!({"customer": "{owner}", "balance": "{checking}"})),
        request("/savings", json!({"customer": "{owner}", "saved": "{savings}"})),
    ]);
    let floor = json!({"type": "amount", "like": "1234", "at_least": "5000"});
    apart["fields"] = json!({"owner": paged["fields"]["owner"], "checking": floor, "savings": floor});
    let balances = [r#"{"customer":"c-17","balance":5000}"#, r#"{"customer":"c-17","saved":5000}"#];
    for (mut template, last, pages) in [
        (paged.clone(), 0, [1, 2].map(|id| statement("c-17", &[(id, 5000)]))),
        (apart, 1, balances.map(str::to_owned)),
    ] {
        for (is_allowed, expected) in [(false, "window"), (true, "valid")] {
            template["requests"][last]["allow_moved_funds"] = is_allowed.into();
            let mut loan = Loan::new(&template);
            assert_eq!(verdict(loan.fetch(&[0], &page(&pages[0])).fetch(&[1], &page(&pages[1]))), expected);
        }
    }
    paged["requests"][0]["json"]["rows"][0]["on"] = "{day}".into();
    paged["fields"]["day"] = json!({"type": "date", "like": "2026-12-31", "from": "2026-01-01"});
    Loan::new(&paged).template.check_faults().unwrap();
}

#[test]
fn a_picked_row_can_be_moved_to_another_page_only_beside_an_amount_of_another_row() {
    let floor = json!({"type": "amount", "like": "1234", "at_least": "5000"});
    let movable = |json: Value, lists: &[&str], amounts: &[&str]| {
        let mut template = income();
        template["version"] = 4.into();
        template["fields"] = json!({"owner": template["fields"]["owner"]});
        amounts.iter().for_each(|name| template["fields"][name] = floor.clone());
        template["requests"][0]["json"] = json;
        template["requests"][0]["lists"] =
            lists.iter().map(|&it| (it, json!({"take": "some", "most": 1}))).collect();
        Loan::new(&template).template.movable_funds(false).len()
    };
    let (one, two) = (json!([{"sum": "{one}"}]), json!([{"sum": "{two}"}]));
    let both = ["one", "two"];
    assert_eq!(movable(json!({"of": "{owner}", "a": one, "b": two}), &["/a", "/b"], &both), 2);
    assert_eq!(movable(json!({"of": "{owner}", "a": one, "b": "{two}"}), &["/a"], &both), 1);
    assert_eq!(movable(json!({"of": "{owner}", "a": [{"x": "{one}", "y": "{two}"}]}), &["/a"], &both), 0);
    assert_eq!(movable(json!({"of": "{owner}", "a": one}), &["/a"], &["one"]), 0);
}

#[test]
fn an_amendment_outlasts_an_assurance_that_a_further_request_gets() {
    let requests = ["/a", "/b"].map(|path| request(path, json!({"of": "{owner}"})));
    let mut template = json!({"version": 4, "link": "owner", "holes": {"token": "random"}, "requests": requests,
        "fields": {"owner": income()["fields"]["owner"]}});
    let author = blindnotary_trust::SecretKey::generate();
    let mut amendments = Vec::new();
    for (request, key) in [(0, "allow_moved_funds"), (1, "allow_moved_funds"), (1, "no_missing_rows")] {
        amendments.push(blindnotary_template::Amendment::sign(&Loan::new(&template).template, [], &author));
        template["requests"][request][key] = true.into();
        let signed = Loan::new(&template).template.signed(&author);
        amendments.iter().for_each(|it| it.check(&signed, &[]).unwrap());
    }
}

#[test]
fn an_amount_can_be_moved_whatever_a_proof_says_of_it() {
    for (bounds, is_movable) in [
        (json!({"at_least": "5000", "at_most": "10000000"}), true),
        (json!({"at_least": "{{least}}"}), true),
        (json!({"at_most": "5000"}), true),
        (json!({"at_least": "-5000"}), true),
        (json!({"show": true}), true),
        (json!({}), false),
    ] {
        let mut field = bounds.clone();
        (field["type"], field["like"]) = ("amount".into(), "1234".into());
        let mut template = json!({"version": 4, "link": "owner", "requests": [
            request("/checking", json!({"customer": "{owner}", "balance": "{checking}"})),
            request("/savings", json!({"customer": "{owner}", "saved": "{savings}"})),
        ], "fields": {"owner": income()["fields"]["owner"], "checking": field, "savings": field}});
        if bounds["at_least"] == "{{least}}" {
            template["inputs"] = json!({"least": {"type": "integer", "range": [0, 9000], "label": "Least"}});
        }
        assert_eq!(Loan::new(&template).template.check_fetches().is_err(), is_movable, "{bounds}");
    }
}

#[test]
fn an_assurance_counts_only_in_the_lenders_copy_and_needs_no_new_proof() {
    let mut limit = request("/loans", json!({"loans": [{"owed": "{debt}"}], "messages": "{skip}"}));
    limit["lists"] = json!({"/loans": {"take": "all", "most": 4, "end": {"fewer_than": 50}}});
    let limit = json!({"version": 4, "holes": {"token": "random"}, "requests": [limit],
        "fields": {"debt": {"type": "amount", "like": "1234", "sum_at_most": "1000"}}});
    let assuring = |key: &str| {
        let mut limit = limit.clone();
        limit["requests"][0][key] = true.into();
        limit
    };
    let debts = vec![r#"{"loans":[{"owed":12}],"messages":[]}"#.to_owned()];
    let mut paged = income();
    paged["version"] = 4.into();
    for (plain, key, reason, pages) in [
        (assuring("no_missing_rows"), "no_skipped_debts", "partial", debts.clone()),
        (assuring("no_skipped_debts"), "no_missing_rows", "partial", debts),
        (paged, "allow_moved_funds", "window", [1, 2].map(|id| statement("c-17", &[(id, 5000)])).into()),
    ] {
        let mut assured = plain.clone();
        assured["requests"][0][key] = true.into();
        let mut retitled = assured.clone();
        retitled["title"] = "Another".into();
        let [plain, assured, retitled] = [plain, assured, retitled].map(|it| Loan::new(&it).template);
        let author = blindnotary_trust::SecretKey::generate();
        let amendment = blindnotary_template::Amendment::sign(&plain, [], &author);
        amendment.check(&assured.signed(&author), &[]).unwrap();
        amendment.check(&retitled.signed(&author), &[]).unwrap_err();

        for borrowers in [&plain, &assured] {
            let mut loan = Loan::new(&serde_json::from_str(&borrowers.to_json()).unwrap());
            pages.iter().enumerate().for_each(|(index, body)| _ = loan.fetch(&[index], &page(body)));
            let proof = loan.proof().unwrap();
            for (lenders, expected) in [(&assured, "valid"), (&plain, reason), (&retitled, "template")] {
                loan.template = lenders.clone();
                let verdict = loan.verify(&proof).map_or_else(|error| error.reason.unwrap(), |_| "valid");
                assert_eq!(verdict, expected, "{key}");
            }
        }
    }
}

#[test]
fn a_limit_goes_on_to_no_page_by_a_cursor_that_can_only_be_a_position() {
    let mut limit =
        request("/loans", json!({"of": "{owner}", "loans": [{"owed": "{debt}"}], "next": "{next}"}));
    limit["lists"] = json!({"/loans": {"take": "all", "most": 4, "end": {"cursor": true}}});
    limit["pages"] = json!({"most": 2, "cursor": "next", "url": "https://harbor.test/loans?after={{next}}"});
    ["no_missing_rows", "no_uploads", "allow_moved_funds"].iter().for_each(|key| limit[key] = true.into());
    let limit = json!({"version": 4, "link": "owner", "holes": {"token": "random"}, "requests": [limit], "fields": {
        "owner": income()["fields"]["owner"], "debt": {"type": "amount", "like": "1234", "sum_at_most": "1000"}}});
    let of = |next: Value| page(&json!({"of": "c-17", "loans": [{"owed": 12}], "next": next}).to_string());
    for (cursor, expected) in [("2", Some("partial")), ("100", Some("partial")), ("l-4471", None)] {
        let (mut loan, responses) = (Loan::new(&limit), [of(cursor.into()), of(Value::Null)]);
        loan.fetch(&[0], &responses[0]).values.set("next", cursor);
        assert_eq!(loan.fetch(&[1], &responses[1]).prove().err().map(|it| it.reason.unwrap()), expected);
        let mut pages = crate::Pages::new(&loan.template).unwrap();
        (0..2).for_each(|index| pages.add_saved(index, responses[index].as_bytes()).unwrap());
        assert_eq!(pages.trial(None).reason, expected);
    }
}

#[test]
fn no_placeholder_pairs_two_logins_under_a_link_that_is_called_unique() {
    let mut template = json!({"version": 4, "link": "owner", "requests": [
        request("/me", json!({"id": "{owner}", "name": "{holder}"})),
        request("/funds", json!({"of": "{owner}", "balance": "{funds}"})),
    ], "fields": funds()["fields"]});
    template["fields"]["owner"] = json!({"type": "id", "pattern": "c-[0-9]{4}-[0-9]{4}", "unique": true});
    template["requests"][1]["headers"]["Authorization"] = "Bearer {{other}}".into();
    for (owner, is_own) in [("c-9999-9999", false), ("c-9999-9998", true)] {
        let mut loan = Loan::new(&template);
        loan.values.set("other", "Hs7dK2mQ9xW4vB6nT3pZ");
        loan.fetch(&[0], &page(&json!({"id": owner, "name": "Ann Archer"}).to_string()));
        loan.fetch(&[1], &page(&json!({"of": owner, "balance": 70000}).to_string()));
        assert_eq!([loan.prove().is_ok(), loan.lie(|_| {}).is_ok()], [is_own; 2]);

        // A proof with the readers of release 0.6.0 opens, whoever made it.
        let lenders = loan.template.clone();
        loan.template = lenders.sparing_link().unwrap();
        let stored = loan.forge(&loan.blind_plan());
        loan.template = lenders;
        assert_eq!(reason(loan.verify(&stored)), "link");
        verify(&stored, &Policy { inspect: true, ..loan.policy() }, loan.world.now_ms).unwrap();
    }
}

/// Two servers of the bank's have clocks that differ.
#[test]
fn a_trial_refuses_pages_whose_dates_no_proof_may_have() {
    for (apart_ms, expected) in [(120_000, Some("window")), (2000, None)] {
        let mut loan = Loan::new(&income());
        let responses = [(1, apart_ms), (2, 0)].map(|(id, ago_ms)| {
            let date =
                httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_millis(loan.world.now_ms - ago_ms));
            page_with(&format!("Date: {date}\r\n"), &statement("c-17", &[(id, 5000)]))
        });
        let proved = loan.fetch(&[0], &responses[0]).fetch(&[1], &responses[1]).prove();
        let mut pages = crate::Pages::new(&loan.template).unwrap();
        (0..2).for_each(|index| pages.add_saved(index, responses[index].as_bytes()).unwrap());
        assert_eq!([proved.err(), pages.check_dates().err()].map(|it| it?.reason), [expected; 2]);
    }
}
