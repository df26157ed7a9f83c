//! `verify --template` as a lender runs it, with the template of docs/templates.md.

#[path = "../../proof/tests/fixture/mod.rs"]
mod fixture;
#[path = "templates/new.rs"]
mod new;
mod rig;

use std::fs;

use blindnotary_proof::{Template, Values};
use fixture::{World, guides_template};
use serde_json::json;

const LENDER: &str = "verify proof --trust trust.json --cacert ca.pem --template template.json";

/// A folder with the template, a capture of a customer with this balance, and what a lender has.
fn desk(balance: &str) -> tempfile::TempDir {
    let text = guides_template();
    let template = Template::parse(&text).unwrap();
    let account = json!({"type": "CHECKING", "currency": "USD", "balance": balance});
    let pages = [
        json!({"id": "c-0047511080", "name": "Ann Lee"}),
        json!({"customer": "c-0047511080", "accounts": [account]}),
    ];
    let world = World::new();
    let mut values = Values::default();
    values.set("token", "e.y.J");
    let capture = world.follow(template, values, &pages.map(|page| page.to_string()));
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("capture"), capture.to_bytes()).unwrap();
    fs::write(dir.path().join("template.json"), format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    fs::write(dir.path().join("stricter.json"), text.replace("5000", "9000")).unwrap();
    fs::write(dir.path().join("trust.json"), world.trust.to_json()).unwrap();
    fs::write(dir.path().join("ca.pem"), world.bank.ca_pem()).unwrap();
    dir
}

#[test]
fn a_lender_gets_a_name_and_a_bound_and_nothing_else() {
    let dir = desk("$12,345.67");
    let run = |line: &str| rig::blindnotary(&dir, line);
    let made = run("disclose capture -o proof");
    let checked = run(&format!("{LENDER} --bind loan-7"));
    assert_eq!((made.code, checked.code), (0, 0), "{}{}", made.stderr, checked.stderr);
    let (shown, verdict) = checked.stdout.rsplit_once("\n\n").unwrap();
    assert!(made.stderr.contains(shown) && verdict.starts_with("The proof is valid."), "{}", checked.stdout);
    assert!(
        shown.contains(r#"Field     holder = "Ann Lee""#)
            && !shown.contains("47511")
            && !shown.contains("12,345")
    );

    let report = run(&format!("{LENDER} --bind loan-7 --json")).json(0);
    let found = ["valid", "fields", "at_least", "at_most"].map(|key| report[key].clone());
    assert_eq!(found, [json!(true), json!({"holder": "Ann Lee"}), json!({"balance": "5000"}), json!({})]);

    let stricter = format!("{} --bind loan-7", LENDER.replace("template.json", "stricter.json"));
    for (line, reason) in [(format!("{LENDER} --bind loan-8"), "bind"), (stricter, "template")] {
        let refusal = run(&format!("{line} --json")).json(1);
        assert_eq!([&refusal["error"]["kind"], &refusal["reason"]], ["policy", reason]);
    }
    for flags in ["", "--bind loan-7 --get /name", "--bind loan-7 --url https://harbor.test/"] {
        assert_eq!(run(&format!("{LENDER} {flags}")).code, 2, "{flags}");
    }
    assert_eq!(run("disclose capture -o proof --reveal body").code, 2);
}

#[test]
fn too_little_money_gives_no_proof() {
    let dir = desk("$312.40");
    rig::blindnotary(&dir, "disclose capture -o proof --json")
        .refused(1, "balance: the amount is less than 5000");
    assert!(!dir.path().join("proof").exists());
}

#[test]
fn trying_a_saved_page_shows_what_stands_beside_each_field() {
    let dir = tempfile::tempdir().unwrap();
    let attempt = |select: &str, page: &str| {
        let fields = json!({"balance": {"select": select, "at_least": "5000"}});
        let template =
            json!({"version": 1, "requests": [{"url": "https://bank.example/", "fields": fields}]});
        fs::write(dir.path().join("t.json"), template.to_string()).unwrap();
        fs::write(dir.path().join("page"), page).unwrap();
        rig::blindnotary(&dir, "template try t.json --response page")
    };
    let page = r#"{"rows":[{"Side":"Debit","Sum":{"Value":"6000.00","Currency":"GBP"}},{"Side":"Other"}]}"#;
    let tried = attempt("/rows/0/Sum/Value", page);
    for words in ["balance = 6000.00", r#"Side = "Debit""#, r#"Sum.Currency = "GBP""#, "is met"] {
        assert!(tried.stdout.contains(words) && !tried.stdout.contains("Other"), "{}", tried.stdout);
    }
    let tried = attempt("#sum", "<!doctype html><p><img alt=overdrawn><p id=sum>300</p>");
    assert!(tried.code == 1 && tried.stderr.contains("less than 5000"), "{}", tried.stderr);
    assert!(tried.stdout.contains("alt=overdrawn"), "{}", tried.stdout);
}

#[test]
fn a_trial_takes_a_template_to_version_2_and_writes_none_of_the_authors_values() {
    let dir = tempfile::tempdir().unwrap();
    let run = |line: &str| rig::blindnotary(&dir, line);
    let write = |name: &str, text: &str| fs::write(dir.path().join(name), text).unwrap();
    let fields = json!({"debt": {"select": "$.loans[?@.state=='OPEN'].owed", "sum": true, "at_most": "100"}});
    write(
        "t.json",
        &json!({"version": 1, "requests": [{"url": "https://harbor.test/", "fields": fields}]}).to_string(),
    );
    let page =
        r#"{"who":"Ann","loans":[{"state":"OPEN","owed":5},{"state":"PAID"}],"p":{"more":false,"n":2}}"#;
    write("page", page);
    assert!(run("template check t.json").stdout.contains("template try t.json -o"));

    write("other", &page.replace("Ann", "Bo"));
    let tried = run("template try t.json --response page -o t.json --next --response other");
    assert!(
        tried.code == 0 && tried.stdout.contains(r#"/loans/*/state = "OPEN", "PAID""#),
        "{}",
        tried.stdout
    );
    let text = fs::read_to_string(dir.path().join("t.json")).unwrap();
    assert_eq!(
        serde_json::from_str::<serde_json::Value>(&text).unwrap()["requests"][0]["neighbours"],
        json!({"/who": "?", "/loans/*/state": "?", "/loans/~others": "?", "/p/more": [false], "/p/n": "?"})
    );
    run("template check t.json --json").refused(1, "neighbours./who: this is undecided");
    run("template try t.json --response page --json")
        .refused(1, "/loans/*/state, /loans/~others, /p/n, /who");

    write("t.json", &text.replacen(r#""?""#, r#"["OPEN", "PAID"]"#, 1).replace(r#""?""#, r#""any""#));
    assert_eq!(run("template try t.json --response page").code, 0);
    assert!(run("template try t.json --response page -o t.json").stdout.contains("The template is met"));
    write("page", &page.replace("OPEN", "ACTIVE"));
    run("template try t.json --response page --json").refused(1, "/loans/*/state is none of");
    run("template try t.json --response page -o t.json --json").refused(1, "/loans/*/state is none of");
}

#[test]
fn a_trial_overwrites_neither_earlier_decisions_nor_an_input() {
    let dir = tempfile::tempdir().unwrap();
    let run = |line: &str| rig::blindnotary(&dir, &format!("template --json {line}"));
    let request = json!({"url": "https://bank.test/", "headers": {"Cookie": "S={{s}}"}, "fields": {"a": {"select": "/a"}}});
    let template = json!({"version": 1, "requests": [request]}).to_string();
    for (name, text) in
        [("old.json", &*template), ("page", r#"{"a":1,"b":2}"#), ("token", "hush"), ("ca.pem", "x")]
    {
        fs::write(dir.path().join(name), text).unwrap();
    }
    fs::write(dir.path().join("other"), r#"{"a":3,"b":4}"#).unwrap();
    run("try old.json --response page -o new.json --next --response other").ok();
    run("try old.json --response page -o other --next --response other").refused(2, "overwritten");
    run("try old.json --response page --next --response page").refused(2, "different customer");
    let read = |name: &str| fs::read_to_string(dir.path().join(name)).unwrap();
    let decided = read("new.json").replace(r#""?""#, r#""any""#);
    fs::write(dir.path().join("new.json"), &decided).unwrap();
    run("try old.json --response page -o new.json").refused(2, "template try new.json -o new.json");
    assert_eq!(read("new.json"), decided);
    assert_eq!(run("try new.json --response page -o new.json").ok()["met"], true);
    run("try old.json --var s=@token -o token --resolve bank.test:443:127.0.0.1").refused(2, "overwritten");
    run("new https://bank.test/ --reveal /a --offline --cacert ca.pem -o ca.pem").refused(2, "overwritten");
    assert_eq!([read("token"), read("ca.pem")], ["hush", "x"]);
}

#[test]
fn a_trial_tests_a_header_that_must_equal_a_constant() {
    let dir = tempfile::tempdir().unwrap();
    let fields = json!({"mode": {"select": "header:x-mode", "equals": "live"}});
    let template = json!({"version": 1, "requests": [{"url": "https://bank.test/", "fields": fields}]});
    fs::write(dir.path().join("t.json"), template.to_string()).unwrap();
    for (header, code) in [("X-Mode: live", 0), ("X-Mode: demo", 1), ("X-Other: live", 1)] {
        fs::write(
            dir.path().join("page"),
            format!("HTTP/1.1 200 OK\r\n{header}\r\nContent-Length: 0\r\n\r\n"),
        )
        .unwrap();
        assert_eq!(rig::blindnotary(&dir, "template try t.json --response page").code, code, "{header}");
    }
}

#[test]
fn a_template_that_would_show_a_login_is_not_signed() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("key"), blindnotary_trust::SecretKey::generate().to_pem()).unwrap();
    for (query, header, value, is_login) in [
        ("", "Authorization", "Bearer {{v}}", true),
        ("", "X-Api", "{{v}}", true),
        ("", "Cookie", "S={{v}}", true),
        ("?since={{v}}", "A", "b", false),
    ] {
        let template = json!({"version": 1, "holes": {"v": {"shown": true}}, "requests": [{
            "url": format!("https://harbor.test/{query}"), "headers": {header: value}, "fields": {"a": {"select": "/a"}}
        }]});
        fs::write(dir.path().join("t.json"), template.to_string()).unwrap();
        let signing = rig::blindnotary(&dir, "template sign t.json --key key -o signed.json --json");
        assert_eq!(dir.path().join("signed.json").exists(), !is_login, "{query}{header}");
        assert_eq!(rig::blindnotary(&dir, "template check t.json").stderr.contains("a login"), is_login);
        if is_login {
            signing.refused(1, "holes.v.shown");
        }
    }
}
