//! `verify --template` as a lender runs it, with the template of docs/templates.md.

#[path = "../../proof/tests/fixture/mod.rs"]
mod fixture;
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
    let pages =
        [json!({"id": "c-4711", "name": "Ann Lee"}), json!({"customer": "c-4711", "accounts": [account]})];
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
            && !shown.contains("4711")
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

/// Drafts a template of `https://bank.example` and this rest of a command line. Gives its request, what
/// `template new` reports as undecided, and whether `template check` takes it.
fn draft(rest: &str) -> (serde_json::Value, Vec<String>, bool) {
    let dir = tempfile::tempdir().unwrap();
    let line = format!("template new --json --offline --reveal /name -o t.json https://bank.example{rest}");
    let words = Vec::from_iter(line.split(' ').map(|word| word.replace('␣', " ")));
    let report = rig::Ran::new(&dir, &Vec::from_iter(words.iter().map(String::as_str)), "").ok();
    let undecided = report["undecided"].as_object().into_iter().flatten().map(|(name, _)| name.clone());
    let text: serde_json::Value =
        serde_json::from_slice(&fs::read(dir.path().join("t.json")).unwrap()).unwrap();
    let check = rig::blindnotary(&dir, "template check t.json");
    assert_eq!(check.stderr.contains("is undecided"), check.code != 0, "{}", check.stderr);
    (text["requests"][0].clone(), undecided.collect(), check.code == 0)
}

#[test]
fn a_draft_leaves_undecided_what_may_be_a_secret_or_choose_the_answer() {
    let json = "-H Content-Type:application/json -d";
    for (rest, name, text) in [
        ("/statements/2026-12", "statement", "2026"),
        ("/accounts/10001001", "account", "10001001"),
        ("/s/AbCdEfGhIjKlMnOpQrSt-Uv", "value", "AbCd"),
        ("/a?at=1799107200", "at", "1799"),
        ("/a?limit=1000", "limit", "1000"),
        ("/a?currencyKey=USD", "currencyKey", "USD"),
        ("/a?extensions=%7B%22persistedQuery%22:1%7D", "extensions", "persisted"),
        ("/a -b AWSALB=abc123", "AWSALB", "abc123"),
        ("/a -b sessionPrefs=currency-is-the-dollar", "sessionPrefs", "dollar"),
        ("/a -b token=USDC", "token2", "USDC"),
        ("/a?query=%7Baccount(id:47110815)%7Bb%7D%7D", "query", "4711"),
        ("/a -H X-View:practice", "view", "practice"),
        ("/a -d pwd=CorrectHorse", "pwd", "Horse"),
        (&format!(r#"/a {json} {{"auth":{{"code":["abcdefgh"]}}}}"#), "code", "abcdefgh"),
        (&format!(r#"/a {json} {{"pin":1234}}"#), "pin", "1234"),
        (&format!(r#"/a {json} {{"query":"{{a(key:\"hush\")}}"}}"#), "query", "hush"),
    ] {
        let (request, undecided, is_valid) = draft(&format!("{rest} -H Authorization:Bearer␣ann-token"));
        assert!(
            undecided == [name] && !is_valid && !request.to_string().contains(text),
            "{undecided:?} {request}"
        );
        let (request, _, is_valid) =
            draft(&format!("{rest} -H Authorization:Bearer␣ann-token --constant {name}"));
        assert!(is_valid && request.to_string().contains(text), "{request}");
    }
}

#[test]
fn a_draft_of_a_plain_request_is_ready_and_has_only_the_login_as_a_hole() {
    let target = "/retail-v2/psd2-api/getBalancesV2?includeAuthorizations=true&view=all";
    for (login, header, drafted) in [
        (
            "-b SESSION=0123456789abcdef;currency=USD;_ga=GA1.2.345",
            "Cookie",
            "SESSION={{SESSION}}; currency=USD",
        ),
        ("-b hb=0123456789abcdef", "Cookie", "hb={{hb}}"),
        ("-u ann:hush", "Authorization", "Basic {{token}}"),
        ("-H X-Identity:Bearer␣e.y.J", "X-Identity", "Bearer {{identity}}"),
    ] {
        let (request, _, is_valid) = draft(&format!("{target} {login} -H sec-ch-ua:Chromium"));
        assert!(is_valid && request["url"].as_str().unwrap().ends_with(target), "{request}");
        let headers = [header, "sec-ch-ua", "Cache-Control"].map(|name| request["headers"][name].clone());
        assert_eq!(headers, [drafted, "Chromium", "no-cache"]);
        assert_eq!(request["content_type"], "application/json");
    }
}

#[test]
fn neither_a_name_nor_an_equal_text_makes_a_setting_a_hole() {
    let (_, undecided, _) = draft("/a -b u=ab12cd34;sortkey=currency-USD-descending");
    assert_eq!(undecided.len(), 2, "{undecided:?}");
    let (_, undecided, _) = draft("/a?account=1000&limit=1000 -u ann:hush --hole account");
    assert_eq!(undecided, ["limit"]);
    let (request, _, is_valid) = draft("/a?t=0123456789abcdef -b SID=0123456789abcdef");
    assert!(is_valid && request["url"] == "https://bank.example/a?t={{SID}}", "{request}");
}

#[test]
fn a_failed_handshake_gives_no_draft() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    std::thread::spawn(move || listener.incoming().for_each(drop));
    let dir = tempfile::tempdir().unwrap();
    let line = format!(
        "template new --json --reveal /a -o t.json https://bank.test:{port}/ --resolve bank.test:{port}:127.0.0.1"
    );
    let failed = rig::blindnotary(&dir, &line);
    assert!(failed.code != 0 && failed.stdout.contains("--offline"), "{}", failed.stdout);
    assert!(!dir.path().join("t.json").exists());
    rig::blindnotary(&dir, &format!("{line} --offline")).ok();
}

#[test]
fn what_is_equal_in_two_logins_is_a_constant_and_what_differs_is_still_the_authors_to_decide() {
    let other = "--next https://bank.example/accounts/2002?limit=1000 -b SID=bob-0123456789abcdef;mode=live";
    let (request, undecided, _) =
        draft(&format!("/accounts/1001?limit=1000 -b SID=ann-0123456789abcdef;mode=live;own=annlee {other}"));
    assert_eq!(request["url"], "https://bank.example/accounts/{{?account}}?limit=1000");
    assert!(
        request["headers"]["Cookie"] == "SID={{SID}}; mode=live" && undecided == ["account"],
        "{request}"
    );

    let same = "https://bank.example/?k=hush-hush -b SID=ann-0123456789abcdef";
    let line = format!("template new --json --offline --reveal /a -o t.json {same} --next {same}");
    let dir = tempfile::tempdir().unwrap();
    rig::blindnotary(&dir, &line).refused(2, "different customers");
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
fn a_template_that_would_show_a_login_is_not_signed() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("key"), blindnotary_trust::SecretKey::generate().to_pem()).unwrap();
    for (query, header, value, is_login) in [
        ("", "Authorization", "Bearer {{v}}", true),
        ("", "X-Api", "{{v}}", true),
        ("", "Cookie", "S={{v}}", true),
        ("?access_token={{v}}", "A", "b", true),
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
