//! `template draft`, `try`, `amend` and `upgrade`, on saved pages.

use std::fs;

use blindnotary_proof::{Amendment, Template};
use blindnotary_trust::SecretKey;
use serde_json::{Value, json};

use crate::{fixture::guides_template, rig};

const ANN: &str = r#"{"name": "Ann", "accounts": [{"kind": "CHECKING", "sum": "6000.00", "no": 1}]}"#;
const DRAFT: &str = "draft request.json --name holder=Ann --amount funds=6000.00 --set funds.at_least=5000";
const CUSTOMERS: &str = "--response ann.json --next --response bob.json";

struct Desk(tempfile::TempDir);

impl Desk {
    /// A folder with a request, two customers' pages and a key.
    fn new() -> Self {
        let desk = Self(tempfile::tempdir().unwrap());
        desk.run("new https://bank.test/ -b S=hush --hole S --offline -o request.json").ok();
        desk.write("ann.json", ANN);
        desk.write("bob.json", &ANN.replace("Ann", "Bob").replace("6000", "70"));
        desk.write("key", &SecretKey::generate().to_pem());
        desk
    }

    /// One that also has `t.json`.
    fn drafted() -> Self {
        let desk = Self::new();
        desk.run(&format!("{DRAFT} -o t.json --hold accounts.kind --free rest {CUSTOMERS}")).ok();
        desk
    }

    fn run(&self, line: &str) -> rig::Ran {
        rig::blindnotary(&self.0, &format!("template --json {line}"))
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.0.path().join(name), text).unwrap();
    }

    fn read(&self, name: &str) -> Option<String> {
        fs::read_to_string(self.0.path().join(name)).ok()
    }

    /// What `try` says of this page, with the given exit code.
    fn tried(&self, page: &str, code: i32) -> Value {
        self.write("page", page);
        self.run("try t.json --response page").json(code)["customers"][0].take()
    }
}

#[test]
fn an_unanswered_draft_is_neither_written_nor_signed_nor_proved() {
    let desk = Desk::new();
    let asked =
        desk.run(&format!("{DRAFT} -o t.json --free accounts.no {CUSTOMERS}")).json(2)["questions"].take();
    let kind = "\"CHECKING\"";
    assert_eq!(
        asked,
        json!([{"kind": "beside", "name": "accounts.kind", "values": [kind, kind], "other_rows": [], "held": kind}])
    );
    desk.run(&format!("{DRAFT} -o t.json --hold acounts.kind --free rest {CUSTOMERS}"))
        .refused(1, "acounts.kind");
    assert_eq!(desk.read("t.json"), None);
    desk.run("sign request.json --key key").refused(1, "is a draft");
    rig::blindnotary(&desk.0, "prove --json --template request.json -b S=hush --bind b -o p")
        .refused(1, "is a draft");
}

#[test]
fn a_trial_tells_a_short_balance_from_a_changed_page_and_a_broken_one() {
    let desk = Desk::drafted();
    let pretty = format!("\u{feff}{}\r\n", ANN.replace(", ", ",\r\n"));
    assert_eq!(desk.tried(&pretty, 0)["fields"], json!({"funds": ["6000.00"], "holder": ["Ann"]}));
    assert_eq!(desk.tried(&ANN.replace("6000", "-6000"), 1)["reason"], "unmet");
    let changed = desk.tried(&ANN.replace("\"no\"", "\"tier\""), 1);
    assert_eq!(
        changed["new_names"],
        json!([{"place": "/requests/0/json/accounts/0", "name": "tier:{value}"}])
    );
    let broken = desk.tried(&ANN.replace("6000.00", "6.000,00"), 1);
    assert!(
        broken["reason"] == "changed" && broken["near"].as_str().unwrap().contains("▶\"6.000,00"),
        "{broken}"
    );
    let head =
        format!("HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: {}\r\n", ANN.len());
    desk.tried(&format!("{head}Cache-Control: private, max-age=900000\r\n\r\n{ANN}"), 0);
    assert_eq!(desk.tried(&format!("{head}Cache-Control: max-age=900000\r\n\r\n{ANN}"), 1)["reason"], "age");
}

#[test]
fn a_draft_of_json_is_closed_and_holds_what_its_samples_share() {
    let desk = Desk::new();
    let page = |name: &str, more: Value| {
        let mut page = json!({"name": name, "actingFor": null, "notices": [], "beta": false, "seen": name.len(),
            "accounts": [{"kind": "CHECKING", "sum": "6000.00", "lien": null, "tags": [name]},
                {"kind": "LOAN", "sum": "7.00", "lien": {"owed": 7}}],
            "home": {"city": name, "abroad": false}, "byId": {name: 1}});
        page.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
        page.to_string()
    };
    desk.write(
        "ann.json",
        &page("Ann", json!({}))
            .replace(r#"{"Ann":1}"#, r#"{"a1":1}"#)
            .replace(r#"["Ann"]"#, "[]")
            .replace(r#""city":"Ann""#, r#""city":"Ely""#),
    );
    desk.write("bob.json", &page("Bob", json!({"home": null})));
    desk.run(&format!(
        "{DRAFT} -o t.json --hold accounts.kind --free beta,rest,funds.headings --keep rest {CUSTOMERS}"
    ))
    .ok();
    let template: Value = desk.read("t.json").unwrap().parse().unwrap();
    assert_eq!(template["version"], 4);
    assert_eq!(
        template["requests"][0]["json"],
        json!({"name": "{holder}", "actingFor": null, "notices": [], "beta": "{value}", "seen": "{value}",
            "accounts": [{"kind": "CHECKING", "sum": "{funds}", "lien": null, "tags": ["{value}", "{more}"]}],
            "home": {"{or}": [null, {"city": "{value}", "abroad": false}]}, "byId": {"{value}": "{value}"}})
    );
    desk.tried(&page("Cyril", json!({"beta": true})), 0);
    for (more, place, name) in [
        (json!({"actingFor": "Eve"}), "/actingFor", "{value}"),
        (json!({"notices": ["These are debts"]}), "/notices", "{skip}"),
        (json!({"seen": {"owed": 9}}), "/seen", "{skip}"),
        (
            json!({"accounts": [{"kind": "CHECKING", "sum": "6000.00", "lien": {"owed": 9}, "tags": []}]}),
            "/accounts/0/lien",
            "{skip}",
        ),
    ] {
        let new_names = json!([{"place": format!("/requests/0/json{place}"), "name": name}]);
        assert_eq!(desk.tried(&page("Cy", more), 1)["new_names"], new_names);
    }
    let again = DRAFT.replace("request.json", "t.json");
    desk.run(&format!(
        "{again} -o u.json --hold accounts.kind --free beta,rest,funds.headings --keep rest {CUSTOMERS}"
    ))
    .ok();
    assert_eq!(desk.read("u.json"), desk.read("t.json"), "drafting anew changes nothing");
}

/// Ann's page, with `more` under a further key.
fn with_more(more: &Value) -> String {
    ANN.replacen('{', &format!(r#"{{"more": {more}, "#), 1)
}

/// A desk whose two samples have these further values, and the command that drafts from them with `answers`.
fn drafting_with([ann, bob]: [Value; 2], answers: &str) -> (Desk, rig::Ran) {
    let desk = Desk::new();
    desk.write("ann.json", &with_more(&ann));
    desk.write("bob.json", &with_more(&bob).replace("Ann", "Bob").replace("6000", "70"));
    let ran = desk.run(&format!("{DRAFT} -o t.json --hold accounts.kind --free rest {answers} {CUSTOMERS}"));
    (desk, ran)
}

#[test]
fn a_value_that_is_null_or_false_in_the_samples_may_be_nothing_else() {
    let (desk, ran) = drafting_with([json!(null), json!(false)], "");
    ran.ok();
    for (more, code) in [(json!(null), 0), (json!(false), 0), (json!(true), 1), (json!(9000), 1)] {
        desk.tried(&with_more(&more), code);
    }
}

#[test]
fn words_that_differ_between_the_samples_are_not_taken_for_ids() {
    let samples = || [json!({"paperless": true}), json!({"student": true})];
    drafting_with(samples(), "").1.json(2);
    let (desk, ran) = drafting_with(samples(), "--keep rest");
    ran.ok();
    desk.tried(&with_more(&json!({"student": true})), 0);
    assert_eq!(desk.tried(&with_more(&json!({"frozen": true})), 1)["new_names"][0]["name"], "frozen:true");
}

#[test]
fn a_draft_asks_before_it_frees_keys_that_the_samples_share() {
    let wide = Value::from_iter((0..140).map(|it| (format!("key{it}"), Value::Null)));
    let own = [json!({"lien": null, "holiday": 1}), json!({"lien": null})];
    for (samples, answers) in [([wide.clone(), wide], ""), (own, "--omit rest")] {
        assert_eq!(drafting_with(samples.clone(), answers).1.json(2)["questions"][0]["name"], "more.keys");
        let (desk, ran) = drafting_with(samples, &format!("{answers} --free more.keys"));
        ran.ok();
        desk.tried(&with_more(&json!({"other": null})), 0);
    }
}

#[test]
fn a_draft_asks_before_it_lets_a_key_be_missing_or_leaves_json_in_a_string_unread() {
    let nulls = |count: usize| String::from_iter((0..count).map(|number| format!(r#""k{number}": null, "#)));
    for (members, question) in [
        (nulls(100), None),
        (nulls(101), Some("required")),
        (r#""more": "{\"holds\":[]}", "#.into(), Some("more.inside")),
    ] {
        let desk = Desk::new();
        for name in ["ann.json", "bob.json"] {
            desk.write(name, &desk.read(name).unwrap().replacen('{', &format!("{{{members}"), 1));
        }
        let draft = |free: &str| {
            desk.run(&format!("{DRAFT} -o t.json --hold accounts.kind --free {free} {CUSTOMERS}"))
        };
        match question {
            None => _ = draft("rest").ok(),
            Some(name) => {
                assert_eq!(draft("rest").json(2)["questions"][0]["name"], name);
                draft(&format!("rest,{name}")).ok();
            }
        }
    }
}

#[test]
fn no_command_overwrites_one_of_its_inputs() {
    let desk = Desk::drafted();
    desk.write("token", "hush");
    let names = ["request.json", "bob.json", "token", "key", "t.json"];
    let before = names.map(|name| desk.read(name));
    for line in [
        &format!("{DRAFT} -o request.json --free rest {CUSTOMERS}"),
        &format!("{DRAFT} -o bob.json --free rest {CUSTOMERS}"),
        &format!("{DRAFT} -o token --var S=@token --resolve bank.test:443:127.0.0.1"),
        "new https://bank.test/ --offline --cacert token -o token",
        "amend t.json --ignore /requests/0/json=tier --key key -o key",
        "upgrade t.json -o t.json",
    ] {
        desk.run(line).refused(2, "overwritten");
    }
    assert_eq!(names.map(|name| desk.read(name)), before);
}

#[test]
fn an_amendment_needs_a_name_that_is_new() {
    let desk = Desk::drafted();
    let amend = |ignore: &str| {
        desk.run(&format!("amend t.json --ignore /requests/0/json{ignore} --key key -o a.json"))
    };
    desk.run("sign t.json --key key").ok();
    amend("/accounts/0=kind:null").refused(1, "can't be a new name");
    amend("/nowhere=tier:null").refused(1, "can't be a new name");
    amend("=tier").refused(1, "as in tier:null");
    assert_eq!(desk.read("a.json"), None);
    amend("=tier:null").ok();
    let amendment = Amendment::parse(&desk.read("a.json").unwrap()).unwrap();
    amendment.check(&Template::parse(&desk.read("t.json").unwrap()).unwrap(), &[]).unwrap();
    assert_eq!(json!(amendment.names()), json!([{"place": "/requests/0/json", "name": "tier:null"}]));
}

#[test]
fn a_check_says_that_older_proofs_need_an_end_for_a_hidden_date() {
    let desk = Desk::new();
    for (version, key, value, warns) in [
        (3, "label", json!("Day"), true),
        (3, "to", json!("2026-02-01"), false),
        (3, "show", json!(true), false),
        (4, "utc_offset", json!("+00:00"), false),
    ] {
        let request =
            json!({"url": "https://bank.test/", "content_type": "application/json", "json": {"on": "{day}"}});
        let day = json!({"type": "date", "like": "2026-12-31", "from": "2026-01-01", key: value});
        desk.write(
            "old.json",
            &json!({"version": version, "requests": [request], "fields": {"day": day}}).to_string(),
        );
        let ran = rig::blindnotary(&desk.0, "template check old.json");
        assert_eq!(
            (ran.code, ran.stdout.contains("may lie after the session")),
            (0, warns),
            "{key}: {}",
            ran.stderr
        );
    }
}

#[test]
fn an_upgraded_template_keeps_its_requests_its_link_and_its_tests() {
    let desk = Desk::new();
    desk.write("old.json", &guides_template());
    desk.run("sign old.json --key key").ok();
    desk.run("try old.json --response ann.json").refused(1, "template upgrade");
    desk.run("upgrade old.json -o request.json").ok();
    desk.run("sign request.json --key key").refused(1, "is a draft");
    for (name, balance) in [("Ann", "$6,000.00"), ("Bob", "$4,999.99"), ("Cy", "$5,000.00")] {
        desk.write(name, &json!({"id": format!("c-40017{name}"), "name": name}).to_string());
        desk.write(
            &format!("{name}2"),
            &json!({"customer": format!("c-40017{name}"), "accounts": [{"balance": balance}]}).to_string(),
        );
    }
    let pages = |name: &str| format!("--response {name} --response {name}2");
    let draft = |more: &str| {
        desk.run(&format!(
            "draft request.json -o t.json --name holder=Ann --id customer=c-40017Ann {more} {} --next {}",
            pages("Ann"),
            pages("Bob")
        ))
    };
    draft("").refused(1, "--amount balance=VALUE");
    assert_eq!(draft("--amount balance=$6,000.00").json(2)["questions"][0]["name"], "balance.undecided");
    let balance = "--amount balance=$6,000.00 --set balance.undecided=done";
    assert_eq!(draft(balance).json(2)["questions"][0]["name"], "customer.pattern");
    assert!(draft(&format!("{balance} --set customer.pattern=c-[0-9]{{5}}[A-Za-z]+")).ok()["key"].is_null());
    desk.run(&format!("try t.json {}", pages("Cy"))).ok();
    assert_eq!(desk.run(&format!("try t.json {}", pages("Bob"))).json(1)["customers"][0]["reason"], "unmet");
    assert_eq!(
        desk.run("try t.json --response Bob --response Cy2").json(1)["customers"][0]["reason"],
        "link"
    );
}

#[test]
fn a_draft_judges_its_samples_with_their_own_framing_and_heads() {
    let desk = Desk::new();
    let drafted = |head: &str, body: &str| {
        for (name, sum) in [("ann", "6000.00"), ("bob", "70.00")] {
            let body = body.replace('#', sum);
            let chunks = format!("{:x}\r\n{body}\r\n0\r\n\r\n", body.len());
            desk.write(
                name,
                &format!("HTTP/1.1 200 OK\r\n{head}\r\nTransfer-Encoding: chunked\r\n\r\n{chunks}"),
            );
        }
        let funds = "--amount funds=6000.00 --set funds.at_least=5000 --free rest";
        desk.run(&format!("draft request.json -o t.json {funds} --response ann --next --response bob"))
    };
    let xml = "<doc><sum>#</sum></doc>";
    drafted("Content-Type: text/html", "<p>#</p>").refused(1, "would refuse this sample");
    drafted("Content-Type: text/xml\r\nX-Cache: HIT", xml).refused(1, "cache");
    assert_eq!(desk.read("t.json"), None);
    drafted("Content-Type: text/xml\r\nX-Cache: MISS", xml).ok();
}

#[test]
fn a_draft_trusts_a_length_only_if_its_author_says_that_it_counts_bytes() {
    let desk = Desk::new();
    let response = |rows: &str| {
        let body = format!("Sum,Memo\r\n{rows}");
        format!("HTTP/1.1 200 OK\r\nContent-Type: text/csv\r\nContent-Length: {}\r\n\r\n{body}", body.len())
    };
    let drafted = |anns: &str, more: &str| {
        desk.write("ann", &response(anns));
        desk.write("bob", &response("70.00,car\r\n80.00,boat\r\n"));
        let debt = "--amount debt=60.00 --set debt.sum_at_most=1000 --set debt.end=fewer_than:50 --set debt.list0=2 --set debt.least=0";
        let debt = format!(
            "{debt} --free texts,debt.filtered --personal {}",
            &anns[6..10 + usize::from(anns.contains('é'))]
        );
        desk.run(&format!("draft request.json -o t.json {debt} {more} --response ann --next --response bob"))
    };
    let accented = response("20.00,crêpes\r\n");
    drafted("60.00,cafe\r\n", "").ok();
    assert_eq!(desk.tried(&accented, 1)["reason"], "end");
    // A bank that counts characters may have lost a whole row of this one.
    assert_eq!(drafted("60.00,café\r\n", "").json(2)["questions"][0]["name"], "length_counts_bytes");
    drafted("60.00,café", "--set length_counts_bytes=true").ok();
    desk.tried(&accented, 0);
}

#[test]
fn a_draft_holds_or_asks_about_each_header_that_may_be_a_caches_report() {
    let desk = Desk::new();
    let response = |source: &str, body: &str| {
        let head =
            format!("Content-Type: application/json\r\nX-Served-From: {source}\r\nX-Trace: {}", body.len());
        format!("HTTP/1.1 200 OK\r\n{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len())
    };
    for name in ["ann.json", "bob.json"] {
        desk.write(name, &response("origin", &desk.read(name).unwrap()));
    }
    let draft = format!("{DRAFT} -o t.json --hold accounts.kind --free accounts.no");
    let asked = desk.run(&format!("{draft} {CUSTOMERS}")).json(2)["questions"].take();
    assert_eq!([&asked[0]["name"], &asked[1]], [&json!("X-Trace"), &Value::Null]);
    desk.run(&format!("{draft} --free X-Trace {CUSTOMERS}")).ok();
    desk.tried(&response("origin", ANN), 0);
    desk.tried(&response("cache", ANN), 1);
}

#[test]
fn a_trial_refuses_a_page_that_a_cache_says_it_held() {
    let desk = Desk::drafted();
    let head = format!("HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: {}", ANN.len());
    desk.tried(&format!("{head}\r\nX-Cache: MISS\r\n\r\n{ANN}"), 0);
    assert_eq!(desk.tried(&format!("{head}\r\nX-Cache: HIT\r\n\r\n{ANN}"), 1)["reason"], "age");
}

#[test]
fn a_check_and_a_trial_name_the_documents_that_a_proof_shows() {
    let desk = Desk::new();
    let mut template: Value = desk.read("request.json").unwrap().parse().unwrap();
    template["requests"][0]["content_type"] = "application/pdf".into();
    template["requests"][0]["document"] = "Statement".into();
    template["fields"] = json!({});
    desk.write("t.json", &template.to_string());
    assert_eq!(desk.run("check t.json").ok()["documents"], json!(["Statement"]));
    assert_eq!(desk.tried("%PDF-1.4\n%%EOF\n", 0)["documents"][0][0], "Statement");
}

#[test]
fn an_amendment_is_checked_against_a_page() {
    let desk = Desk::drafted();
    desk.run("sign t.json --key key").ok();
    let amend = |page: String, flags: &str| {
        desk.write("page", &page);
        desk.run(&format!(
            "amend t.json --key key -o a.json --response page --ignore /requests/0/json/accounts/0={flags}"
        ))
    };
    let tiered = || ANN.replace(r#""no""#, r#""tier": null, "no""#).replace("6000", "60");
    let closed = || ANN.replace("}]", r#"}, {"kind": "CHECKING", "sum": "9000.00", "closed": null}]"#);
    amend(tiered(), "teir:null").refused(1, "the pages lack");
    amend(closed(), "closed:null").refused(1, "only some rows have");
    amend(closed().replace("null", "true"), "closed:true --free closed:true").refused(1, "new template");
    assert_eq!(desk.read("a.json"), None);
    amend(tiered(), "tier:null").ok();
    amend(closed(), "closed:null --free closed:null").ok();
}

const DRAFT_OF_TWO_PAGES: &str = "draft request.json -o t.json --id owner=10203 --link owner --set owner.pattern=[0-9]{5} --id tx=t1 \
    --amount pay=3001.00 --set pay.sum_at_least=6000 --free rest,rows.positions,pay.moved,pay.headings \
    --response ann1.json --response ann2.json --next --response bob1.json --response bob2.json";

/// A desk with `t.json` for a total over two pages. `member` is in each row of the samples' second pages.
fn drafted_from_two_pages(member: &str) -> Desk {
    let desk = Desk::new();
    desk.run(
        "new https://bank.test/?page=1 -b S=hush --hole S --hole page --pages 2 --offline -o request.json",
    )
    .ok();
    for (name, id) in [("ann", "10203"), ("bob", "40506")] {
        for (page, member) in [(1, ""), (2, member)] {
            let row = format!(r#"{{{member}"no": "t{page}", "sum": "300{page}.00"}}"#);
            desk.write(&format!("{name}{page}.json"), &format!(r#"{{"id": "{id}", "rows": [{row}]}}"#));
        }
    }
    desk.run(DRAFT_OF_TWO_PAGES).ok();
    desk
}

#[test]
fn a_draft_frees_a_key_that_only_the_rows_of_later_pages_have() {
    drafted_from_two_pages(r#""statement": 7, "#)
        .run("try t.json --response bob1.json --response bob2.json")
        .ok();
}

#[test]
fn a_draft_allows_the_sorts_of_value_that_later_pages_have() {
    let desk = drafted_from_two_pages(r#""note": null, "#);
    desk.run("try t.json --response bob1.json --response bob2.json").ok();
    desk.write("bob2.json", &desk.read("bob2.json").unwrap().replace("null", "[1]"));
    let tried = desk.run("try t.json --response bob1.json --response bob2.json").json(1);
    assert_eq!(tried["customers"][0]["new_names"][0]["name"], "{skip}");
}

#[test]
fn a_row_of_a_later_page_does_not_undo_what_a_draft_says_it_holds() {
    let desk = drafted_from_two_pages("");
    let mark = |name: &str, value: &str| {
        desk.write(
            name,
            &desk.read(name).unwrap().replace(r#""no""#, &format!(r#""reversed": {value}, "no""#)),
        );
    };
    ["ann1.json", "ann2.json", "bob1.json"].into_iter().for_each(|name| mark(name, "null"));
    mark("bob2.json", "true");
    desk.run(DRAFT_OF_TWO_PAGES).ok();
    desk.run("try t.json --response ann1.json --response ann2.json").ok();
    let tried = desk.run("try t.json --response bob1.json --response bob2.json").json(1);
    assert_eq!(tried["customers"][0]["new_names"][0]["name"], "true");
}

#[test]
fn an_amendment_is_checked_against_all_pages_together() {
    let desk = drafted_from_two_pages("");
    desk.run("sign t.json --key key").ok();
    let amend = |marked: &str| {
        desk.write(marked, &desk.read(marked).unwrap().replace(r#""no""#, r#""reversed": null, "no""#));
        desk.run("amend t.json --key key -o a.json --response ann1.json --response ann2.json --ignore /requests/0/json/rows/0=reversed:null")
    };
    amend("ann2.json").refused(1, "only some rows have");
    amend("ann1.json").ok();
}

#[test]
fn a_key_that_is_held_to_be_missing_stays_so_though_a_sample_has_only_rows_with_it() {
    let desk = Desk::new();
    desk.write("bob.json", &desk.read("bob.json").unwrap().replace(r#""no""#, r#""void": true, "no""#));
    desk.run(&format!(
        "{DRAFT} -o t.json --hold accounts.void --free rest,funds.headings --keep void {CUSTOMERS}"
    ))
    .ok();
    let request = desk.read("t.json").unwrap().parse::<Value>().unwrap()["requests"][0].take();
    assert!(!request["json"].to_string().contains("void"));
    assert_eq!(request["held"], json!(["/accounts/0/void"]));
}

#[test]
fn a_script_answers_about_an_outline_by_the_names_in_its_questions() {
    let desk = Desk::new();
    desk.write("ann.csv", "Name,Kind,Sum\nAnn,Savings,6000.00\nAnn,Loan,5.00\n");
    desk.write("bob.csv", "Name,Kind,Sum\nBob,Savings,70.00\n");
    let draft = |answers: &str| {
        desk.run(&format!(
            "{DRAFT} -o t.json --set holder.where=2 --free texts {answers} {}",
            CUSTOMERS.replace("json", "csv")
        ))
    };
    let asked = draft("--free rest").json(2);
    let loan = &asked["questions"][0]["variants"][1];
    assert_eq!((&loan["text"], &loan["is_open"]), (&json!("Loan"), &json!(true)));
    let name = loan["name"].as_str().unwrap();
    draft(&format!("--uncounted {name} --harmless {name}")).refused(2, "can't be both");
    draft(&format!("--uncounted {name} --harmless lone")).refused(1, "nothing is called lone");
    assert_eq!(draft(&format!("--uncounted {name}")).ok()["only_genuine"], json!([]));
    assert_eq!(
        desk.run("check t.json").ok()["freedoms"],
        json!(["\"{text}\" in tr 2 > td > text", "\"{like funds}\" in tr 2 > td 3 > text"])
    );
    desk.run("try t.json --response ann.csv").ok();
    desk.write("bob.csv", "Name,Kind,Sum\nBob,Loan,9000.00\n");
    assert_eq!(desk.run("try t.json --response bob.csv").json(1)["customers"][0]["reason"], "unmet");
}

#[test]
fn an_outline_is_drafted_from_later_pages_too() {
    let desk = Desk::new();
    desk.run(
        "new https://bank.test/?page=1 -b S=hush --hole S --hole page --pages 2 --offline -o request.json",
    )
    .ok();
    for (name, id) in [("ann", "10203"), ("bob", "40506")] {
        for (page, link) in [(1, "<a>Next</a>"), (2, "<a>Back</a>")] {
            let rows =
                format!("<tr><td>t{page}</td><td>300{page}.00</td></tr><tr><td>t{id}</td><td>1.50</td></tr>");
            desk.write(
                &format!("{name}{page}.html"),
                &format!("<html><h1>{id}</h1><table>{rows}</table>{link}</html>"),
            );
        }
    }
    let draft = |answers: &str| {
        let line = DRAFT_OF_TWO_PAGES.replace("1.json", "1.html").replace("2.json", "2.html");
        let line = line.replace("rows.positions", "pay.positions,texts").replace(",pay.headings", "");
        desk.run(&line.replacen("--response", &format!("--set pay.list2=2 {answers} --response"), 1))
    };
    let asked = draft("").json(2);
    let names = [0, 1].map(|it| asked["questions"][0]["variants"][it]["name"].as_str().unwrap());
    draft(&format!("--harmless {}", names.join(","))).ok();
    desk.run("try t.json --response bob1.html --response bob2.html").ok();
}

#[test]
fn an_upgraded_template_of_markup_keeps_its_tests_and_its_rows_and_needs_samples() {
    let desk = Desk::new();
    let unit = json!({"row": "<tr><td>{tx}</td><td>{pay}</td></tr>", "take": "some", "least": 2, "most": 3, "distinct": "tx"});
    let fields =
        json!({"tx": {"type": "id"}, "pay": {"type": "amount", "like": "1234.56", "at_least": "2000"}});
    let request = json!({"url": "https://bank.test/", "content_type": "text/html", "markup": [unit]});
    desk.write("old.json", &json!({"version": 3, "requests": [request], "fields": fields}).to_string());
    assert_eq!(desk.run("upgrade old.json -o request.json").ok()["fields"][0][1], "pay");
    desk.run("check request.json").refused(1, "is a draft");
    for (name, sums) in [("ann", &["2500.00", "2600.00"][..]), ("bob", &["2100.00", "1.00", "2.00"])] {
        let rows = (1001..).zip(sums).map(|(id, sum)| format!("<tr><td>{id}</td><td>{sum}</td></tr>"));
        desk.write(
            &format!("{name}.html"),
            &format!("<html><table>{}</table></html>", String::from_iter(rows)),
        );
    }
    desk.run(&format!(
        "draft request.json -o t.json --id tx=1001 --amount pay=2500.00 {}",
        CUSTOMERS.replace("json", "html")
    ))
    .ok();
    desk.run("try t.json --response ann.html").ok();
    assert_eq!(desk.run("try t.json --response bob.html").json(1)["customers"][0]["reason"], "unmet");
}

#[test]
fn a_link_between_two_logins_is_drafted_only_with_the_authors_word_that_it_is_unique() {
    let desk = Desk::new();
    desk.run("new https://bank.test/ -b T=hush --hole T --offline --add -o request.json").ok();
    for (name, id, sum) in [("Ann", "24681357", "6000.00"), ("Bob", "13572468", "70.00")] {
        desk.write(&format!("{name}1.json"), &json!({"name": name, "id": id}).to_string());
        desk.write(&format!("{name}2.json"), &json!({"of": id, "sum": sum}).to_string());
    }
    let line = format!("{DRAFT} -o t.json --id owner=24681357 --link owner --set owner.pattern=[0-9]{{8}}");
    let pages = "--response Ann1.json --response Ann2.json --next --response Bob1.json --response Bob2.json";
    desk.run(&format!("{line} {pages}")).refused(1, "\"unique\": true on owner");
    assert_eq!(desk.read("t.json"), None);
    assert_eq!(desk.run(&format!("{line} --set owner.unique=true {pages}")).ok()["only_genuine"], json!([]));

    desk.write("t.json", &desk.read("t.json").unwrap().replace("\"unique\": true", "\"unique\": false"));
    for step in
        ["check t.json", "sign t.json --key key", "try t.json --response Ann1.json --response Ann2.json"]
    {
        desk.run(step).refused(1, "two logins");
    }
}

#[test]
fn a_limit_on_tables_under_headings_is_met_by_its_own_sample() {
    let desk = Desk::new();
    for (name, deposits, loans) in [
        ("Ann", &["6000.50", "40.00"][..], &["700.00"][..]),
        ("Bob", &["812.25", "3.10", "95.00"], &["9300.00", "410.00"]),
    ] {
        let rows = |sums: &[&str]| String::from_iter(sums.iter().map(|it| format!("<tr><td>{it}</td></tr>")));
        let tables = [("Deposits", deposits), ("Loans", loans)]
            .map(|(title, sums)| format!("<h2>{title}</h2><table>{}</table>", rows(sums)));
        desk.write(
            &format!("{name}.html"),
            &format!("<html><h1>{name}</h1><main>{}</main></html>", tables.concat()),
        );
    }
    let mut line =
        "draft request.json -o t.json --name holder=Ann --amount debt=700.00 --set debt.sum_at_most=100000"
            .to_owned();
    for _ in 0..9 {
        let said = desk.run(&format!("{line} --response Ann.html --next --response Bob.html"));
        if desk.read("t.json").is_some() {
            break;
        }
        for question in said.json(2)["questions"].as_array().unwrap() {
            let name = question["name"].as_str().unwrap_or_default();
            let variants = question["variants"].as_array().into_iter().flatten();
            line.extend(variants.filter(|it| it["is_open"] == true).map(|it| {
                let is_deposit = it["text"].as_str().unwrap().contains("Deposits");
                let answer = if is_deposit { "uncounted" } else { "harmless" };
                format!(" --{answer} {}", it["name"].as_str().unwrap())
            }));
            line += &match name {
                "" => String::new(),
                "debt.end" => " --set debt.end=fewer_than:50".to_owned(),
                _ if name.contains(".list") => format!(" --set {name}=2"),
                _ => format!(" --free {name}"),
            };
        }
    }
    // Bob has the longest list, which may be where the bank cuts it.
    assert_eq!(desk.run("try t.json --response Ann.html").ok()["customers"][0]["new_names"], json!([]));
    desk.write("Eve.html", &desk.read("Ann.html").unwrap().replace("700.00", "700000.00"));
    desk.run("try t.json --response Eve.html").refused(1, "debt");
}
