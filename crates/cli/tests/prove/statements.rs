//! Transactions, statements, and pages with no common id: from `template new` to the lender's report.

use std::time::{Duration, SystemTime};

use base64::{Engine, prelude::BASE64_STANDARD};
use harbor::Login;
use serde_json::{Value, json};

use crate::rig::{Ran, Stage};

const FREE: &str = " --hold currency --free next";
const COLUMNS: &str =
    "date=posted amount=amount memo=memo id=ref balance=balance account=account status=status counted=POSTED";

fn day(days_ago: u64) -> String {
    let time = SystemTime::now() - Duration::from_secs(days_ago * 86_400);
    humantime::format_rfc3339(time).to_string()[..10].to_owned()
}

/// An author and their borrowers.
struct Desk {
    stage: Stage,
    /// 100 days, in which Ann has 2,000 transactions and others 300.
    period: [String; 2],
}

impl Desk {
    fn new() -> Self {
        Self { stage: Stage::new(2, &[]), period: [day(104), day(5)] }
    }

    fn path(&self, start: &str) -> String {
        format!("{start}from={}&to={}", self.period[0], self.period[1])
    }

    /// Runs `line`, and then has each of the `users` ask for `path`. A tilde stands for a space.
    fn run(&self, line: &str, path: &str, users: &[&str]) -> Ran {
        let bank = &self.stage.bank;
        let users = users.iter().map(|user| format!("{} -b {}", bank.url(path), Login::of(user).cookie));
        let users = Vec::from_iter(users).join(" --next ");
        let line = format!("{line} --json --cacert ca.pem --resolve {} {users}", bank.resolve());
        let words = Vec::from_iter(line.split_whitespace().map(|word| word.replace('~', " ")));
        Ran::new(self.stage.cluster.dir(), &Vec::from_iter(words.iter().map(String::as_str)), "")
    }

    fn add(&self, path: &str, flags: &str) {
        let line = format!("template new -o r.json --constant path,query-string --hole session {flags}");
        self.run(&line, path, &["ann"]).ok();
    }

    fn draft(&self, path: &str, flags: &str, users: &[&str]) -> Ran {
        self.run(&format!("template draft r.json -o t.json --allow reads {flags}"), path, users)
    }

    fn answers(&self, columns: &str) -> String {
        let all = format!(
            "{columns} out=25 in=4.25 no_payments=none from={} to={}",
            self.period[0], self.period[1]
        );
        all.split(' ').map(|answer| format!(" --set table.{answer}")).collect()
    }

    fn prove(&self, path: &str, user: &str, flags: &str) -> Ran {
        let gets = String::from_iter(
            self.stage.approving_gets("t.json").iter().map(|it| it.replace(' ', "~") + " "),
        );
        let line = format!("prove --template t.json {gets} --will-review --bind loan -o p.proof {flags}");
        self.run(&line, path, &[user])
    }

    /// The lender's report.
    fn report(&self, path: &str, user: &str, flags: &str) -> Value {
        self.prove(path, user, flags).ok();
        let line = "verify p.proof --template t.json --bind loan --trust trust.json --cacert ca.pem";
        let report = self.stage.run(&Vec::from_iter(line.split(' '))).ok();
        assert_eq!(report["valid"], true);
        report
    }

    #[track_caller]
    fn assert_whole(&self, path: &str, user: &str, count: usize) -> Value {
        let report = self.report(path, user, "");
        let (table, rows) = (&report["tables"][0], report["tables"][0]["rows"].as_array().unwrap());
        assert_eq!((&table["whole"], rows.len()), (&json!(true), count));
        assert!(rows.iter().any(|row| row["memo"] == "NSF RETURNED ITEM FEE" && row["amount"] == "-35.00"));
        report
    }
}

fn sessions(report: &Value) -> usize {
    let pages = report["sessions"].as_array().unwrap().iter();
    std::collections::BTreeSet::from_iter(pages.map(|page| page["session"].as_str())).len()
}

#[test]
fn two_thousand_transactions_on_twenty_pages_are_drafted_and_proved_whole() {
    let desk = Desk::new();
    let path = &desk.path("/api/transactions?page=1&");
    desk.add(path, "--hole page --pages 20 --document Transactions");
    let asked = desk.draft(path, "", &["ann", "carla"]).json(2);
    assert_eq!(asked["questions"][0]["name"], "table.date", "{asked}");
    let answers = desk.answers(&format!("{COLUMNS} count=count filtered=never capped=never")) + FREE;
    desk.draft(path, &answers, &["ann", "carla"]).ok();
    assert_eq!(sessions(&desk.assert_whole(path, "ann", 2000)), 1);
    desk.assert_whole(path, "eve", 300);

    let period = format!("--value since={} --value until={}", day(105), day(5));
    desk.stage.run(&Vec::from_iter(format!("template fill t.json -o f.json {period}").split(' '))).ok();
    std::fs::rename(desk.stage.cluster.path("f.json"), desk.stage.cluster.path("t.json")).unwrap();
    desk.prove(path, "ann", "").refused(1, "counts 2020 rows, and the pages have 2000");
}

#[test]
fn a_list_is_whole_however_the_bank_answers_beyond_its_end_or_compresses_it() {
    let desk = Desk::new();
    for habit in ["beyond=404", "beyond=last", "gzip=true&framing=chunked"] {
        let path = &desk.path(&format!("/api/transactions?page=1&{habit}&"));
        desk.add(path, "--hole page --pages 5 --document Transactions");
        desk.draft(
            path,
            &(desk.answers(&format!("{COLUMNS} count=count filtered=never capped=never")) + FREE),
            &["bob", "carla"],
        )
        .ok();
        desk.assert_whole(path, "eve", 300);
    }
}

#[test]
fn no_count_is_drafted_from_customers_with_one_page() {
    let desk = Desk { period: [day(9), day(5)], ..Desk::new() };
    let path = &desk.path("/api/transactions?page=1&");
    desk.add(path, "--hole page --pages 5 --document Transactions");
    let answers = desk.answers(&format!("{COLUMNS} count=count filtered=never capped=never")) + FREE;
    desk.draft(path, &answers, &["bob", "carla"]).refused(1, "may be that of one page");
}

#[test]
fn pages_by_cursor_are_drafted_and_proved_whole() {
    let desk = Desk::new();
    let path = &desk.path("/api/transactions?");
    for (flags, words) in [
        ("--pages 5 --cursor from", "the first page's request"),
        ("--pages 5 --cursor a=b", "a name in the query"),
        ("--pages 1 --cursor after", "from 2 to"),
    ] {
        let line = format!("template new -o r.json --constant path,query-string --hole session {flags}");
        desk.run(&line, path, &["ann"]).refused(1, words);
    }
    for (stable, count) in [("", 3), ("--stable-cursor", 2)] {
        desk.add(path, &format!("--document Transactions --pages 5 --cursor after {stable}"));
        let answers = desk.answers(&format!("{COLUMNS} count=count filtered=never capped=never cursor=next"))
            + " --hold currency";
        desk.draft(path, &answers, &["bob", "carla"]).ok();
        assert_eq!(sessions(&desk.assert_whole(path, "eve", 300)), count);
    }
}

#[test]
fn an_export_in_csv_with_no_count_is_drafted_and_proved_as_partial() {
    let desk = Desk::new();
    let [from, to] =
        desk.period.each_ref().map(|day| format!("{}%2F{}%2F{}", &day[5..7], &day[8..], &day[..4]));
    let path = &format!("/api/transactions.csv?from={from}&to={to}");
    desk.add(path, "--document Transactions");
    let columns = "date=Date amount=Credit debit=Debit memo=Description balance=Balance id=none account=none count=none";
    desk.draft(path, &desk.answers(&format!("{columns} partial=true")), &["bob", "carla"]).ok();
    let table = &desk.report(path, "ann", "")["tables"][0];
    assert_eq!((&table["whole"], table["rows"].as_array().unwrap().len()), (&json!(false), 2000));
}

#[test]
fn no_table_is_whole_for_a_day_that_the_bank_ignores() {
    let desk = Desk::new();
    // The bank heeds the first `from`, and the author takes `start` for it.
    let path =
        &format!("/api/transactions?page=1&from={}&start={}&to={}", day(60), desk.period[0], desk.period[1]);
    desk.add(path, "--hole page --pages 5 --document Transactions");
    let answers = desk.answers(&format!("{COLUMNS} count=count filtered=never capped=never")) + FREE;
    desk.draft(path, &answers, &["bob", "carla"]).refused(1, "doesn't take the request's two days");
}

#[test]
fn the_borrower_chooses_the_account_whose_balance_and_transactions_are_shown() {
    let desk = Desk::new();
    desk.add("/api/accounts", "");
    let number = Login::of("bob").number;
    desk.add(
        &desk.path(&format!("/api/transactions?page=1&account={number}&")),
        "--add --hole account,page --pages 4 --document Transactions --no-uploads",
    );
    let table = desk
        .answers(&format!("{COLUMNS} count=count filtered=never capped=never chosen_by=account"))
        .replace("table.", "2:table.");
    let fields = format!(
        "--link-by-login --name holder=Bob~Barnes --id account={number} --amount funds=312.40 --set funds.at_least=10 \
         --set funds.show=true --hold accounts.type,accounts.currency,2:currency --free rest,funds.headings,2:next {table}"
    );
    desk.draft("/api/accounts", &fields, &["bob", "carla"]).ok();

    let number = Login::of("eve").number;
    for (flags, account, funds) in
        [("", number.clone(), "9000.00"), ("--pick funds=2", number + "-2", "15.00")]
    {
        let report = desk.report("/api/accounts", "eve", flags);
        assert_eq!(
            (&report["tables"][0]["account"], &report["fields"]["funds"]),
            (&json!(account), &json!(funds))
        );
    }
    let told = desk.prove("/api/accounts", "eve", "").stderr;
    assert!(
        told.contains("--pick account=2 takes the account with") && told.contains("funds: 15.00"),
        "{told}"
    );
    desk.prove("/api/accounts", "bob", "--pick funds=2").refused(2, "can't be picked");
}

#[test]
fn the_statements_that_a_page_lists_are_fetched_by_their_ids() {
    let desk = Desk::new();
    let id = harbor::statement_id(&Login::of("bob"), 1);
    for extension in ["", ".pdf"] {
        desk.add("/api/statements", "");
        let flags =
            "--add --hole segment3=statement --each statement --pages 12 --document Statement --no-uploads";
        desk.add(&format!("/api/statements/{id}{extension}"), flags);
        let fields =
            format!("--link-by-login --name holder=Bob~Barnes --id statement={id} --hold statements.kind");
        desk.draft("/api/statements", &fields, &["bob", "carla"]).ok();

        let report = desk.report("/api/statements", "eve", "");
        let counts =
            [&report["documents"], &report["fields"]["statement"]].map(|it| it.as_array().unwrap().len());
        assert_eq!((counts, sessions(&report)), ([12, 12], 3));
        let asked = desk.stage.bank.exchanges().pop().unwrap().request;
        assert_eq!(String::from_utf8_lossy(&asked).contains(".pdf HTTP/1.1"), !extension.is_empty());
    }
    desk.prove("/api/statements", "dev", "").refused(1, "your bank lists no document");

    let text = std::fs::read_to_string(desk.stage.cluster.path("t.json")).unwrap();
    let mut dotted: Value = text.parse().unwrap();
    dotted["holes"]["statement"] = json!({"alphabet": "a-z0-9.-", "length": [3, 40]});
    for text in [dotted.to_string(), text.replace("}}.pdf", "}}.%2e")] {
        desk.stage.write("bad.json", &text);
        let checked = desk.stage.run(&["template", "check", "bad.json"]);
        assert!(checked.code != 0 && checked.stdout.contains("whole path segment"), "{}", checked.stdout);
    }
}

#[test]
fn twelve_statements_a_name_and_a_balance_take_one_login() {
    let desk = Desk::new();
    desk.add("/api/me", "");
    desk.add("/api/accounts", "--add");
    desk.add(
        "/api/statement.pdf?months_ago=1",
        "--add --hole months_ago=page --pages 12 --document Statement",
    );
    let fields = "--name holder=Bob~Barnes --amount funds=312.40 --set funds.at_least=5000 --set holder.request=1 \
                  --hold 2:accounts.type,2:accounts.currency --free rest,2:funds.headings";
    desk.draft("/api/me", fields, &["bob", "carla"]).refused(1, "--link-by-login");
    desk.draft("/api/me", &format!("{fields} --link-by-login"), &["bob", "carla"]).ok();

    let report = desk.report("/api/me", "ann", "");
    assert_eq!(
        (&report["fields"]["holder"], &report["at_least"]["funds"]),
        (&json!("Ann Archer"), &json!("5000.00"))
    );
    let files = report["documents"].as_array().unwrap();
    assert_eq!((files.len(), &files[11]["label"], sessions(&report)), (12, &json!("Statement, page 12"), 2));
    for file in files {
        let pdf = BASE64_STANDARD.decode(file["base64"].as_str().unwrap()).unwrap();
        assert!(String::from_utf8(pdf).unwrap().contains("(Ann Archer, account"));
    }
}
