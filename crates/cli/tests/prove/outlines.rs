//! Pages of HTML under a template of version 4, from `prove` to `verify` with no flag.

use blindnotary_client::Template;
use blindnotary_proof::{Amendment, template::shape::NewName};
use blindnotary_trust::SecretKey;
use serde_json::{Value, json};

use crate::rig::{Ran, Stage};

/// The test bank's page of accounts.
const ACCOUNT: &str = r#"<!doctype html><html lang="en">
<head><meta name="viewport" content="{any}"><title>Your accounts | Harbor Savings</title><style>{any}</style></head>
<body><header>{skip}</header><main>
 <h1 id="name">{holder}</h1>
 <p>Account HS-{digits} at <span id="branch">{text}</span></p>
 <p>Checking, USD<br><b id="balance">{funds}</b></p>
 <p>Savings, USD<br><b id="savings">{like funds}</b></p>
 <h2>Recent activity</h2>
 <table>{rows}<tr><td>{date 2026-12-31}</td><td>{text}</td><td>{like funds}</td></tr>{end}</table>
</main></body></html>"#;

impl Stage {
    fn outlined(&self, query: &str, outline: &str, least: &str) -> Template {
        let request = json!({"url": format!("https://harbor.test:{}/account?{query}", self.bank.addr().port()),
            "headers": {"Cookie": "session={{session}}"}, "content_type": "text/html",
            "outline": Vec::from_iter(outline.lines())});
        let template = json!({"version": 4, "holes": {"session": "random"}, "requests": [request], "fields": {
            "holder": {"type": "name", "show": true},
            "funds": {"type": "amount", "like": "1234.56", "at_least": least}}});
        Template::parse(&template.to_string()).unwrap()
    }

    fn prove_outlined(&self, template: &Template, flags: &[&str]) -> Ran {
        self.write("template.json", &template.to_json());
        self.prove_template_unagreed(&[&["--var", &self.login.cookie], flags].concat())
    }

    fn verify_plainly(&self, flags: &[&str]) -> Ran {
        let own = ["verify", "page.proof", "--trust", "trust.json", "--cacert", "ca.pem"];
        self.run(&[&own[..], &crate::template::BIND, flags].concat())
    }
}

#[test]
fn a_page_that_its_outline_describes_is_valid_and_hidden() {
    let stage = Stage::simulated(1, &[]);
    for query in ["", "size=30000&framing=chunked"] {
        stage.prove_outlined(&stage.outlined(query, ACCOUNT, "5000"), &["--will-review"]).ok();
        let report = stage.verify_plainly(&[]).ok();
        assert_eq!((&report["valid"], &report["fields"]["holder"]), (&json!(true), &json!(stage.login.name)));
        assert!(
            report["cautions"].to_string().contains("skips whatever the page has in <header>"),
            "{report}"
        );
        assert!(!stage.proof_holds(&stage.login.number) && !stage.proof_holds(&stage.login.balance));
    }
    let refusal = stage.prove_outlined(&stage.outlined("", ACCOUNT, "100000"), &["--will-review"]);
    refusal.refused(1, "funds is at least 100000");
}

#[test]
fn a_page_with_more_is_proved_with_consent_and_is_changed_until_it_is_amended() {
    let stage = Stage::simulated(1, &[]);
    let author = SecretKey::generate();
    let without_savings =
        Vec::from_iter(ACCOUNT.lines().filter(|it| !it.contains("Savings, USD"))).join("\n");
    let template = stage.outlined("", &without_savings, "5000").signed(&author);
    let refusal =
        stage.prove_outlined(&template, &["--keep", "kept"]).refused(1, "Savings, USD {digits}.{digits}");
    let digest = &refusal["message"].as_str().unwrap().split("--agree ").nth(1).unwrap()[..16];
    stage.run(&["disclose", "kept", "-o", "page.proof", "--agree", digest]).ok();
    assert!(!stage.proof_holds(&stage.login.savings));

    assert_eq!(stage.verify_plainly(&[]).json(1)["reason"], "changed");
    let Value::Array(ignored) = stage.verify_plainly(&["--inspect"]).ok()["changes"].take() else {
        panic!("no edit")
    };
    assert_eq!([&ignored[0]["before"], &ignored[0]["after"]], ["Checking, USD {funds}", "Recent activity"]);
    let [place, name] = ["place", "name"].map(|key| ignored[0][key].as_str().unwrap().to_owned());
    stage.write("amendment.json", &Amendment::sign(&template, [NewName { place, name }], &author).to_json());
    assert_eq!(stage.verify_plainly(&["--amendment", "amendment.json"]).ok()["valid"], true);
}

#[test]
fn a_file_of_csv_is_valid_under_the_outline_of_its_table() {
    let stage = Stage::simulated(1, &[]);
    let request = json!({"url": format!("https://harbor.test:{}/rates.csv", stage.bank.addr().port()),
        "headers": {"Cookie": "session={{session}}"}, "content_type": "text/csv", "outline": [
            "<tr><td>Account</td><td>Rate</td></tr>", "{rows}<tr><td>{text}</td><td>{like rate}</td></tr>{end}",
            "<tr><td>Savings</td><td>{rate}</td></tr>"]});
    let template = json!({"version": 4, "holes": {"session": "random"}, "requests": [request],
        "fields": {"rate": {"type": "amount", "like": "1234.56", "show": true}}});
    stage.prove_outlined(&Template::parse(&template.to_string()).unwrap(), &["--will-review"]).ok();
    let report = stage.verify_plainly(&[]).ok();
    assert_eq!((&report["valid"], &report["fields"]["rate"]), (&json!(true), &json!("2.50")));
}
