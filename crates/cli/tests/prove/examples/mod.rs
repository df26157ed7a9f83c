//! The examples in docs/borrower.md and docs/lender.md.

mod borrower;
mod lender;

use crate::rig::Stage;

#[test]
fn the_page_shows_the_code_that_is_tested() {
    assert!(include_str!("../../../../../docs/borrower.md").contains(include_str!("borrower.rs")));
    assert!(include_str!("../../../../../docs/lender.md").contains(include_str!("lender.rs")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_borrower_proves_a_balance() {
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --host localhost");
    let read = |name| std::fs::read_to_string(stage.cluster.path(name)).unwrap();
    let login = &stage.login;
    let roots = stage.roots();
    let url = stage.bank.url("/api/accounts");
    let cookie = async { login.cookie.clone() };
    let proof = borrower::prove_balance(&read("client.toml"), roots, &url, cookie).await.unwrap();
    std::fs::write(stage.cluster.path("page.proof"), proof).unwrap();
    stage.assert_balance_proved();
}

#[test]
fn a_lender_reads_the_holder() {
    let stage = Stage::new(1, &[]);
    let template = stage.write_template(serde_json::json!({})).to_json();
    stage.prove_template(&["--var", &stage.token_flag()]).ok();
    let proof = std::fs::read(stage.cluster.path("page.proof")).unwrap();
    let trust = std::fs::read_to_string(stage.cluster.path("trust.json")).unwrap();
    assert_eq!(
        lender::read_holder(&proof, &trust, stage.roots(), &template, "loan 7").unwrap(),
        stage.login.name
    );
}
