//! `verify --template` as a lender runs it, with the template of docs/spec/old-templates.md.

#[path = "../../proof/tests/fixture/mod.rs"]
mod fixture;
#[path = "templates/new.rs"]
mod new;
#[path = "templates/probe.rs"]
mod probe;
mod rig;
#[path = "templates/saved.rs"]
mod saved;

use std::fs;

use blindnotary_proof::{Template, Values};
use fixture::{World, guides_template};
use serde_json::json;

const LENDER: &str =
    "verify proof --trust trust.json --cacert ca.pem --template template.json --allow-open-template";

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
    let (shown, _) =
        checked.stdout.strip_prefix("The proof is valid.\n\n").unwrap().rsplit_once("\n\n").unwrap();
    assert!(made.stderr.contains(shown) && !shown.contains("  | "), "{}", checked.stdout);
    // Without being asked, the borrower is shown every byte that the lender can look at.
    let all = run(&format!("{LENDER} --bind loan-7 --verbose")).stdout;
    let mut bytes = all.lines().filter(|line| line.starts_with("  | ")).peekable();
    assert!(bytes.peek().is_some() && bytes.all(|line| made.stderr.contains(line)), "{all}");
    assert!(all.contains("Attested by") && !checked.stdout.contains("Attested by"), "{all}");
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
