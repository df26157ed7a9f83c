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

/// Drafts a template of `https://bank.example` and this rest of a command line. Gives its request, what
/// `template new` reports as undecided, and whether `template check` takes it, but for the author's word on uploads.
fn draft(rest: &str) -> (serde_json::Value, Vec<String>, bool) {
    let dir = tempfile::tempdir().unwrap();
    let line = format!("template new --json --offline --reveal /name -o t.json https://bank.example{rest}");
    let words = Vec::from_iter(line.split(' ').map(|word| word.replace('␣', " ")));
    let report = rig::Ran::new(&dir, &Vec::from_iter(words.iter().map(String::as_str)), "").ok();
    let undecided = report["undecided"].as_object().into_iter().flatten().map(|(name, _)| name.clone());
    let text: serde_json::Value =
        serde_json::from_slice(&fs::read(dir.path().join("t.json")).unwrap()).unwrap();
    let check = rig::blindnotary(&dir, "template check t.json");
    assert_eq!(
        (&text["version"], &report["valid"]),
        (&json!(2), &json!(check.code == 0)),
        "{}",
        check.stderr
    );
    let is_decided = check.code == 0 || check.stderr.contains("add \"no_uploads\": true");
    assert_eq!(check.stderr.contains("is undecided"), !is_decided, "{}", check.stderr);
    (text["requests"][0].clone(), undecided.collect(), is_decided)
}

#[test]
fn a_draft_leaves_undecided_what_may_be_a_secret_or_choose_the_answer() {
    let json = "-H Content-Type:application/json -d";
    for (rest, name, text) in [
        ("/statements/2026-12", "statement", "2026"),
        ("/accounts/10001001", "account", "10001001"),
        ("/users/AbCdEfGhIjKlMnOpQrSt-Uv", "user", "AbCd"),
        ("/users/annlee/accounts", "segment2", "annlee"),
        ("/api/hunter", "segment2", "hunter"),
        ("/api?u=ann", "u", "ann"),
        ("/api?cvv=100", "cvv", "100"),
        ("/api -H Accept:application/x-annlee", "accept", "annlee"),
        ("/api?at=1799107200", "at", "1799"),
        ("/api?limit=1000", "limit", "1000"),
        ("/api?currencyKey=USD", "currencyKey", "USD"),
        ("/api?extensions=%7B%22persistedQuery%22:1%7D", "extensions", "persisted"),
        ("/api -b AWSALB=abc123", "AWSALB", "abc123"),
        ("/api -b sessionPrefs=currency-is-the-dollar", "sessionPrefs", "dollar"),
        ("/api -b token=USDC", "token2", "USDC"),
        ("/api?query=%7Baccount(id:47110815)%7Bb%7D%7D", "query", "4711"),
        ("/api -H X-View:practice", "view", "practice"),
        ("/api -d pin2=1", "pin2", "pin2=1"),
        (&format!(r#"/api {json} {{"pin":[7]}}"#), "pin", "[7]"),
        ("/api?query=%7Bme(pw:%27hush%27)%7D", "query", "hush"),
        ("/api?operationName=k7Qx9Lm2ZpVw4Rt8aB3d", "operationName", "k7Qx"),
        ("/api -b operationName=hush", "operationName", "hush"),
        ("/api -d pwd=CorrectHorse", "pwd", "Horse"),
        ("/api -d pwd=MyBank24", "pwd", "MyBank24"),
        ("/api -d pw=MyBank24", "pw", "MyBank24"),
        (&format!(r#"/api {json} {{"auth":{{"code":["abcdefgh"]}}}}"#), "code", "abcdefgh"),
        (&format!(r#"/api {json} {{"pin":1234}}"#), "pin", "1234"),
        (&format!(r#"/api {json} {{"query":"{{a(key:\"hush\")}}"}}"#), "query", "hush"),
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
fn a_draft_keeps_nothing_that_the_request_shows_may_be_its_authors() {
    // The claims are {"sub":"ann"}.
    let login = "-H Authorization:Bearer␣e30.eyJzdWIiOiJhbm4ifQ.c2ln";
    for (rest, open) in [
        ("/users/ann/accounts", &["segment2"][..]),
        ("/users/bob/accounts -b user=bob", &["segment2", "user"]),
        ("/api?cvv=737&limit=100&page=12", &["cvv"]),
        ("/api -H X-App:Bearer␣0123456789abcdef", &["app"]),
        ("/api -A App/1.0␣(device␣9f86d081884c7d659a2f)", &["user_agent"]),
        ("/api -A Mozilla/5.0␣(Android␣13;␣SM-S918B␣Build/TP1A.220624.014)␣Chrome/141.0.7390.122", &[]),
        ("/users/me", &[]),
    ] {
        assert_eq!(draft(&format!("{rest} {login}")).1, open, "{rest}");
    }
    for (accept, is_kept) in [
        ("application/json;client=9f86d081884c", false),
        ("text/html,application/xml;q=0.9,image/avif,*/*;q=0.8", true),
    ] {
        assert_eq!(
            draft(&format!("/api -H Accept:{accept} {login}")).0["headers"]["Accept"] == accept,
            is_kept
        );
    }
}

#[test]
fn neither_a_name_nor_an_equal_text_makes_a_setting_a_hole() {
    let (_, undecided, _) = draft("/api -b u=ab12cd34;sortkey=currency-USD-descending");
    assert_eq!(undecided.len(), 2, "{undecided:?}");
    let (_, undecided, _) = draft("/api?account=1000&limit=1000 -u ann:hush --hole account");
    assert_eq!(undecided, ["limit"]);
    let (request, _, is_valid) = draft("/api?t=0123456789abcdef -b SID=0123456789abcdef");
    assert!(is_valid && request["url"] == "https://bank.example/api?t={{SID}}", "{request}");
}

#[test]
fn only_the_author_can_make_holes_of_several_logins() {
    let both = "/api -b SESSION=0123456789abcdef;sid=currency-JPY-descending";
    for (rest, open) in [
        (both.to_owned(), &["SESSION", "sid"][..]),
        (format!("{both} --hole SESSION"), &["sid"]),
        (format!("{both} --omit sid"), &[]),
        ("/api -b sid=currency-JPY-descending -u ann:hush".to_owned(), &["sid"]),
        ("/api -b sid=0123456789abcdef -H Authorization:Bearer␣0123456789abcdef".to_owned(), &[]),
    ] {
        assert_eq!(draft(&rest).1, open, "{rest}");
    }
}

#[test]
fn a_draft_keeps_a_name_that_is_a_code_only_on_its_authors_word() {
    const CODE: &str = "q7Hx2LmZ9vKp4RtW8nYc3BdF";
    let (request, _, is_valid) = draft(&format!("/api -u ann:hush -b {CODE}=1 -H X-{CODE}:1"));
    assert!(is_valid && !request.to_string().contains("Hx2"), "{request}");
    let dir = tempfile::tempdir().unwrap();
    for rest in [
        format!("/api?{CODE}=1 -u ann:hush"),
        format!(r#"/api -u ann:hush -H Content-Type:application/json -d {{"{CODE}":true}}"#),
        format!("/api -b {CODE}=0123456789abcdef"),
    ] {
        let line = format!("template new https://bank.example{rest} --reveal /a --offline -o t.json --json");
        rig::blindnotary(&dir, &line).refused(2, "may be a secret of yours");
        assert!(draft(&format!("{rest} --constant {CODE}")).0.to_string().contains(CODE));
    }
}

#[test]
fn a_login_that_packs_other_values_is_a_hole_only_on_its_authors_word() {
    for (login, name) in [
        ("-b auth=token=9f86d081884c7d65&currency=USD", "auth"),
        ("-b session=%7B%22id%22%3A%229f86d081884c%22%2C%22cur%22%3A%22USD%22%7D", "session"),
        ("-H X-Context:user=9f86d081884c7d65;currency=USD", "context"),
        ("-H Authorization:Bank␣token=9f86d081884c7d65,currency=USD", "token"),
    ] {
        assert_eq!(draft(&format!("/api {login}")).1, [name]);
        assert!(draft(&format!("/api {login} --hole {name}")).2, "{login}");
    }
    for login in [
        "-b session=MTc5OTEwNzIwMHxE|YWJjZA==|c2lnbg=",
        "-b session=YWJjZGVmZ2hpamts%3D%3D--9f86d081",
        "-b auth=token=9f86d081884c7d65 -H Alt-Used:bank.example -H X-Requested-With:XMLHttpRequest",
    ] {
        assert!(draft(&format!("/api?pinned=true&mapping=all {login}")).2, "{login}");
    }
}

#[test]
fn a_draft_keeps_no_identifier_as_a_name_and_no_secret_as_a_scheme() {
    let dir = tempfile::tempdir().unwrap();
    let new = "template new --reveal /a --offline -o t.json --json https://bank.example/api";
    for rest in ["?acct%5B47110815%5D=1 -u ann:hush", "?ann%40x.example=1 -u ann:hush"] {
        rig::blindnotary(&dir, &format!("{new}{rest}")).refused(2, "may be a secret of yours");
    }
    rig::blindnotary(&dir, &format!("{new} -u ann:hush -H Content-Type:text/plain;token=hush")).ok();
    assert!(!fs::read_to_string(dir.path().join("t.json")).unwrap().contains("hush"));
    let (request, _, is_valid) = draft("/api?iso4217=USD&@type=1 -u ann:hush -b seen_47110815=1");
    assert!(is_valid && !request.to_string().contains("4711"), "{request}");
    let header =
        |value| draft(&format!("/api -H Authorization:{value}")).0["headers"]["Authorization"].clone();
    assert_eq!(header("q7Hx2LmZ9vKp4RtW8nYc␣1799107200"), "{{token}}");
    assert_eq!(header("HMAC-SHA256␣1799107200"), "HMAC-SHA256 {{token}}");
}

#[test]
fn a_draft_keeps_a_graphql_query_only_if_no_word_of_it_may_be_a_login() {
    for (query, is_kept) in [
        ("{me(token:k7Qx9Lm2ZpVw4Rt8aB3d){name}}", false),
        ("{me(login:{user:ann}){name}}", false),
        ("{me(ids:[1,␣ann]){name}}", false),
        ("{me(pin:␣123){name}}", false),
        ("query($password:String=hunter){me(password:$password){name}}", false),
        ("{q7Hx2LmZ9vKp4RtW8nYc3BdF:me{name}}", false),
        ("{me(pin:{first:4,last:7}){name}}", false),
        ("{me(password:{value:MyBank12}){name}}", false),
        ("{me(cvv:123){name}}", false),
        ("query($p:Int=471){me(id:$p){name}}", false),
        ("query($a:Int␣@d(x:true),$b:Pw=hunter){me{name}}", false),
        ("{user:ann,password:hunter}", false),
        ("{user:ann,pw:hunter}", false),
        ("{card{cvv:123}}", false),
        ("query($first:Int=10){me{accounts(first:$first)␣@include(if:true){iban}}}", true),
        ("query␣Overview($token:␣ID!,␣$kinds:[Kind!]){me(token:␣$token,␣kinds:$kinds){name}}", true),
        ("{me{own:accounts(first:␣10,␣type:CHECKING,␣where:{open:true}){iban␣...on␣Loan{rate}}}}", true),
    ] {
        let escaped = query.replace('␣', "%20").replace(':', "%3A").replace('$', "%24").replace('=', "%3D");
        let escaped = escaped.replace('{', "%7B").replace('}', "%7D").replace('[', "%5B").replace(']', "%5D");
        for rest in [
            format!("?query={escaped}"),
            format!(r#" -H Content-Type:application/json -d {{"query":"{query}"}}"#),
        ] {
            let (request, undecided, _) = draft(&format!("/graphql{rest} -u ann:hush"));
            assert_eq!(
                (undecided.is_empty(), !request.to_string().contains("{{?query}}")),
                (is_kept, is_kept),
                "{rest}"
            );
        }
    }
}

#[test]
fn a_draft_keeps_a_body_as_it_was_spelled() {
    let body =
        r#"{"__type":"all","product":100200300400500600700800,␣"rate":10.50,"a":[{},[true]],"pin":"@"}"#;
    let sent = format!("/api -u ann:hush -H Content-Type:application/json -d {}", body.replace('@', "hush"));
    let (request, _, _) = draft(&format!("{sent} --constant product --constant rate --hole pin"));
    assert_eq!(request["body"], body.replace('␣', " ").replace('@', "{{pin}}"));
}

#[test]
fn a_draft_requires_tls_13_if_its_request_does() {
    assert_eq!(draft("/api -u ann:hush --tlsv1.3").0["require_tls13"], true);
    assert!(draft("/api -u ann:hush").0["require_tls13"].is_null());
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

    let tried = run("template try t.json --response page -o t.json");
    assert!(
        tried.code == 0 && tried.stdout.contains(r#"/loans/*/state = "OPEN", "PAID""#),
        "{}",
        tried.stdout
    );
    let text = fs::read_to_string(dir.path().join("t.json")).unwrap();
    assert_eq!(
        serde_json::from_str::<serde_json::Value>(&text).unwrap()["requests"][0]["neighbours"],
        json!({"/who": "?", "/loans/*/state": "?", "/loans/~others": "?", "/p/more": [false], "/p/n": {"count": "/loans"}})
    );
    run("template check t.json --json").refused(1, "neighbours./who: this is undecided");
    run("template try t.json --response page --json").refused(1, "/loans/*/state, /loans/~others, /who");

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
    let run = |line: &str| rig::blindnotary(&dir, &format!("template {line} --json"));
    let request = json!({"url": "https://bank.test/", "headers": {"Cookie": "S={{s}}"}, "fields": {"a": {"select": "/a"}}});
    let template = json!({"version": 1, "requests": [request]}).to_string();
    for (name, text) in
        [("old.json", &*template), ("page", r#"{"a":1,"b":2}"#), ("token", "hush"), ("ca.pem", "x")]
    {
        fs::write(dir.path().join(name), text).unwrap();
    }
    run("try old.json --response page -o new.json").ok();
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
