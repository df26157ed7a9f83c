//! `template new`, `draft` and `try`, against a live bank.

use std::{fs, path::Path, process::Command};

use serde_json::{Value, json};

use crate::rig::{BINARY, Ran, Stage};

impl Stage {
    /// Runs `template` with the words of `line`, the flags that reach the bank, and then `last`.
    fn author(&self, line: &str, last: &[&str]) -> Ran {
        let line = format!(
            "template {line} --json --cacert ca.pem --resolve *:{}:127.0.0.1",
            self.bank.addr().port()
        );
        Ran::new(self.cluster.dir(), &[&Vec::from_iter(line.split(' ')), last].concat(), "")
    }

    /// Like [`Stage::author`], with the logged-in customer's request for their accounts.
    fn author_accounts(&self, line: &str, last: &[&str]) -> Ran {
        let cookies = format!("theme=midnight; {}", self.login.cookie);
        self.author(line, &[&[&*self.bank.url("/api/accounts"), "-b", &cookies], last].concat())
    }

    /// Drafts `t.json`, which shows the customer's name, with these flags for `template new`.
    fn draft_name(&self, flags: &str) -> Value {
        self.author_accounts(&format!("new -o r.json {flags}"), &[]).ok();
        let holder = format!("holder={}", self.login.name);
        self.author_accounts("draft r.json -o t.json --free rest --keep rest", &["--name", &holder]).ok();
        serde_json::from_slice(&fs::read(self.cluster.path("t.json")).unwrap()).unwrap()
    }
}

#[test]
fn the_guides_commands_work_as_they_are_written() {
    let stage = Stage::new(1, &[]);
    let dir = tempfile::tempdir().unwrap();
    for (folder, name) in [("bank", "ca.pem"), ("fleet", "client.toml"), ("fleet", "trust.json")] {
        fs::create_dir_all(dir.path().join(folder)).unwrap();
        fs::copy(stage.cluster.path(name), dir.path().join(folder).join(name)).unwrap();
    }
    let guide = include_str!("../../../../docs/templates.md");
    let blocks = |language| guide.split("```").filter_map(move |block| block.strip_prefix(language));
    let of_tables =
        include_str!("../../../../docs/spec/tables.md").split("```").filter_map(|it| it.strip_prefix("bash"));
    let script = String::from_iter(blocks("bash").chain(of_tables))
        .replace("8443", &stage.bank.addr().port().to_string());
    let path =
        format!("{}:{}", Path::new(BINARY).parent().unwrap().display(), std::env::var("PATH").unwrap());
    let mut bash = Command::new("bash");
    bash.args(["-ec", &script]).current_dir(&dir).env("XDG_STATE_HOME", dir.path());
    let ran = bash.env("PATH", path).env("no_proxy", "*").output().unwrap();
    let [stdout, stderr] = [&ran.stdout, &ran.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(ran.status.success() && !stderr.contains("warning"), "{stdout}{stderr}");
    assert!(stdout.contains("The proof is valid.") && stdout.contains(r#"holder = "Eve Evans""#), "{stdout}");
    let table = fs::read_to_string(dir.path().join("loan-4711/table-1.csv")).unwrap();
    assert!(table.lines().count() == 2001 && table.contains(r#","Driftwood Boats, Inc. PAYROLL","T"#));

    let shown: Value = serde_json::from_str(&format!("{{{}}}", blocks("json").next().unwrap())).unwrap();
    let drafted: Value = serde_json::from_slice(&fs::read(dir.path().join("harbor.json")).unwrap()).unwrap();
    assert_eq!(
        ["json", "lists"].map(|key| &shown[key]),
        ["json", "lists"].map(|key| &drafted["requests"][0][key])
    );
}

#[test]
fn a_draft_holds_no_secret_and_proves_another_customers_page() {
    let stage = Stage::new(1, &[]);
    let tracking = harbor::tracking_cookies().join("; ");
    let curls = |login: &harbor::Login| {
        let bearer = format!("-HAuthorization: Bearer {}", login.token);
        let accounts = stage.bank.api_url(&format!("/v2/customers/{}/accounts?view=all", login.customer));
        let query = json!({ "query": harbor::GRAPHQL_QUERY, "variables": { "customer": login.customer } });
        let json = "-Hcontent-type: application/json";
        [
            vec![stage.bank.url("/account"), format!("-b{tracking}; {}", login.cookie)],
            vec![accounts, bearer.clone(), "-Hsec-fetch-mode: cors".into()],
            vec![stage.bank.api_url("/graphql"), bearer, json.into(), format!("-d{query}")],
            vec![stage.bank.url("/summary"), format!("-b{}", login.cookie)],
        ]
    };
    let [holder, funds] = ["--name=holder=Carla Núñez", "--amount=funds=$5,000.00"];
    let kinds = "--uncounted=checking-eur-1675,checking-usd-b844";
    let rows = "--set=funds.list4=2";
    let flags = [
        ("--hole=session", &[holder, "--personal=Ferry Pass", "--free=texts"][..]),
        (
            "--hole=segment3 --constant=view",
            &[funds, "--set=funds.at_least=500", "--hold=accounts.type", "--free=funds.headings"],
        ),
        ("--hole=customer --constant=query --omit=headers", &[holder]),
        ("--hole=session", &[holder, funds, "--set=funds.at_least=500", rows, kinds, "--free=texts"]),
    ];
    let author = harbor::Login::of("carla");
    let customers = [&author, &harbor::Login::of("bob"), &stage.login].map(curls);
    for (at, (new, draft)) in flags.into_iter().enumerate() {
        let [authors, seconds, borrowers] =
            customers.each_ref().map(|curls| Vec::from_iter(curls[at].iter().map(String::as_str)));
        stage.author(&format!("new -o r.json --constant=path --no-uploads {new}"), &authors).ok();
        let draft = |answers: &str| {
            let line = format!("draft r.json -o template.json --free=rest{answers}");
            stage.author(&line, &[draft, &authors, &["--next"], &seconds].concat())
        };
        let asked = draft("").lines().remove(0)["questions"].take();
        let freedoms = asked.as_array().into_iter().flatten().filter(|it| it["scope"] == "freedom");
        let freedoms = freedoms.flat_map(|it| it["variants"].as_array().unwrap());
        draft(&String::from_iter(freedoms.map(|it| format!(" --harmless={}", it["name"].as_str().unwrap()))))
            .ok();
        let text = fs::read_to_string(stage.cluster.path("template.json")).unwrap();
        let cookie = author.cookie.split_once('=').unwrap().1;
        let own = [cookie, &author.token, &author.customer, &author.number, "Carla", "_ga"];
        assert!(
            own.iter().all(|part| !text.contains(part)) && text.contains("\"www.harbor.test\""),
            "{text}"
        );
        assert_eq!(text.contains("repeatable"), text.contains("graphql"));
        stage.prove_template(&[&["--will-review"], &borrowers[..]].concat()).ok();
        assert_eq!(stage.verify_template(&[]).ok()["valid"], true);
    }
}

#[test]
fn a_draft_pins_the_key_of_a_certificate_that_has_only_a_wildcard() {
    const WILDCARD: &str = "--key p256 --chain wildcard --host www.harbor.test";
    let mut stage = Stage::new(1, &[]);
    stage.change_bank(WILDCARD);
    let mut template = stage.draft_name("--constant path --hole session");
    assert_eq!(stage.author_accounts("try t.json", &[]).ok()["met"], true);

    // A sandbox has the same names, and a key of its own.
    stage.change_bank(WILDCARD);
    template["requests"][0]["url"] = json!(stage.bank.url("/api/accounts"));
    stage.write("t.json", &template.to_string());
    stage.author_accounts("try t.json", &[]).refused(1, "isn't a pinned one");
    template["requests"][0]["certificate"] = json!({"names": ["*.harbor.test"]});
    stage.write("t.json", &template.to_string());
    stage.author_accounts("try t.json", &[]).refused(1, "only by a wildcard");
    let holder = format!("holder={}", stage.login.name);
    let draft = "draft t.json -o again.json --free rest --keep rest";
    stage.author_accounts(draft, &["--name", &holder]).refused(2, "only by a wildcard");
}

#[test]
fn a_trial_takes_no_login_for_two_customers_and_warns_of_one_in_the_file() {
    let stage = Stage::new(1, &[]);
    let (url, cookie) = (stage.bank.url("/api/accounts"), &stage.login.cookie);
    let mut template = stage.draft_name("--constant path --hole session=s");
    let sent = stage.bank.request_bytes();
    let mut run = |title: &str, next: &str| {
        template["title"] = title.into();
        stage.write("t.json", &template.to_string());
        stage.author_accounts("try t.json", &["--next", &url, "-b", next])
    };
    run("Harbor", cookie).refused(2, "different customer");
    assert_eq!(stage.bank.request_bytes(), sent);
    for (title, is_warned) in [("Harbor", false), (cookie, true)] {
        let ran = run(title, &harbor::Login::of("carla").cookie);
        assert_eq!(
            (ran.code, ran.stderr.contains("your own value of {{s}}")),
            (0, is_warned),
            "{}",
            ran.stdout
        );
    }
}

#[test]
fn a_draft_does_not_accept_a_server_without_alpn_by_itself() {
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --no-alpn");
    let ran = stage.author_accounts("new -o t.json --constant=path --hole=session", &[]);
    assert!(ran.code == 0 && ran.stderr.contains("allow_no_alpn"), "{}", ran.stderr);
    assert!(!stage.draft_name("--constant=path --hole=session").to_string().contains("alpn"));
    stage.author_accounts("try t.json", &[]).refused(1, "allow_no_alpn");
}

#[test]
fn a_trial_finds_what_the_bank_needs_and_repeats_only_what_is_repeatable() {
    let stage = Stage::new(1, &[]);
    let mut template = stage.draft_name("--constant=path,headers --hole=session,theme");
    let attempt =
        || stage.author_accounts("try t.json", &[]).ok()["customers"][0]["requests"][0]["needs"].take();
    let needs = attempt();
    assert_eq!(needs["needed"], json!(["the cookie session"]));
    let mut needless: Vec<String> = serde_json::from_value(needs["needless"].clone()).unwrap();
    needless.sort();
    assert_eq!(needless, ["the cookie theme", "the header Accept", "the header User-Agent"]);

    template["requests"][0]["repeatable"] = false.into();
    stage.write("t.json", &template.to_string());
    let before = stage.bank.exchanges().len();
    assert!(attempt().is_null());
    assert_eq!(stage.bank.exchanges().len(), before + 1);
}

#[test]
fn a_draft_follows_a_cursor_and_leaves_a_bound_to_the_lender() {
    let stage = Stage::new(1, &[]);
    let url = stage.bank.api_url("/v2/statement");
    let pages = json!({"most": 6, "cursor": "next", "url": format!("{url}?after={{{{next}}}}")});
    let request = json!({"url": url, "headers": {"Authorization": "Bearer {{token}}"}, "pages": pages, "no_uploads": true});
    let inputs = json!({"least": {"type": "integer", "range": [1, 30000], "label": "Least pay"}});
    stage.write("r.json", &json!({"version": 3, "inputs": inputs, "requests": [request]}).to_string());
    let [own, other] =
        [&stage.login, &harbor::Login::of("bob")].map(|it| format!("--var=token={}", it.token));
    let allow = "--allow harbor.test --allow reads";
    let fields = "--id tx=t0009 --id next=row+/20 --word kind=SALARY --amount pay=2500.00 --set pay.sum_at_least={{least}} --free rows.positions,pay.moved,pay.headings";
    let link = format!("--id owner={} --link owner --set owner.pattern=c-[0-9]+", stage.login.customer);
    stage
        .author(
            &format!("draft r.json -o t.json {allow} {fields} {link} --free rest"),
            &[&own, "--next", &other],
        )
        .ok();
    for (least, code) in [("least=25000", 0), ("least=25001", 1)] {
        stage.run(&["template", "fill", "t.json", "--value", least, "-o", "filled.json"]).ok();
        let tried = stage.author(&format!("try filled.json {allow}"), &[&other]).json(code);
        assert_eq!(tried["customers"][0]["requests"].as_array().unwrap().len(), 5);
    }
}
