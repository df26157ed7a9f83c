//! The examples in docs/borrower.md and docs/lender.md.

mod borrower;
mod lender;

use serde_json::{Value, json};

use crate::{rig::Stage, template::showing_name};

#[test]
fn the_page_shows_the_code_that_is_tested() {
    assert!(include_str!("../../../../../docs/borrower.md").contains(include_str!("borrower.rs")));
    assert!(include_str!("../../../../../docs/lender.md").contains(include_str!("lender.rs")));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_borrowers_example_makes_a_proof_that_the_lenders_accepts() {
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --host localhost");
    let read = |name| std::fs::read_to_string(stage.cluster.path(name)).unwrap();
    let request = json!({"url": stage.bank.url("/api/accounts"), "headers": {"Cookie": "session={{token}}"}});
    let template = showing_name(request).to_string().replace("{name}", "{holder}");
    let mut template: Value = serde_json::from_str(&template).unwrap();
    template["fields"] = json!({"holder": template["fields"]["name"]});
    let template = template.to_string();

    let token = async { stage.login.cookie.strip_prefix("session=").unwrap().to_owned() };
    let config = read("client.toml");
    let proving = borrower::prove_for_review(&config, stage.roots(), &template, "localhost", token);
    let (proof, reviewed) = proving.await.unwrap();
    let holder = lender::read_holder(&proof, &read("trust.json"), stage.roots(), &template, "loan-4711");
    assert_eq!(holder.unwrap(), stage.login.name);
    assert_eq!(reviewed.field("holder").unwrap().concat(), stage.login.name);
}

#[test]
fn a_lender_reads_the_holder() {
    let stage = Stage::new(1, &[]);
    let template = stage.write_template(json!({})).to_json();
    stage.prove_template(&["--var", &stage.token_flag()]).ok();
    let proof = std::fs::read(stage.cluster.path("page.proof")).unwrap();
    let trust = std::fs::read_to_string(stage.cluster.path("trust.json")).unwrap();
    assert_eq!(
        lender::read_holder(&proof, &trust, stage.roots(), &template, "loan 7").unwrap(),
        stage.login.name
    );
}
