//! Honest files whose text doesn't show where it ends, at banks that send no close_notify.

use serde_json::json;

use crate::rig::Stage;

#[test]
fn a_csv_is_fetched_once_however_its_server_ends() {
    let mut stage = Stage::simulated(1, &[]);
    for (flags, is_repeatable) in [
        ("--ignore-close", true),
        ("--no-close-notify --only tls13", true),
        ("--ignore-close", false),
        ("--no-close-notify --pipelined close", false),
    ] {
        stage.change_bank(&format!("--key p256 {flags}"));
        let request = json!({"url": stage.bank.url("/rates.csv"), "repeatable": is_repeatable, "content_type": "text/csv",
            "outline": ["<tr><td>Account</td><td>Rate</td></tr><tr><td>Savings</td><td>{rate}</td></tr>"]});
        let fields = json!({"rate": {"type": "amount", "like": "1234.56", "at_least": "2"}});
        stage.write(
            "template.json",
            &json!({"version": 4, "requests": [request], "fields": fields}).to_string(),
        );
        let once = format!("GET {}", stage.bank.url("/rates.csv"));
        stage.prove_template(&["--allow", &once]).ok();
        stage.verify_template(&[]).ok();
        assert_eq!(stage.bank.exchanges().len(), 1, "{flags}");
    }
}

#[test]
fn a_whole_csv_or_pdf_is_valid_by_its_url_at_a_bank_that_stays_open_or_hangs_up() {
    let mut stage = Stage::simulated(1, &[]);
    for flags in ["--ignore-close", "--no-close-notify"] {
        stage.change_bank(&format!("--key p256 {flags}"));
        for path in ["/rates.csv", "/terms.pdf"] {
            let url = stage.bank.url(path);
            assert_eq!(stage.prove_url(&url, &[], "").ok()["attempts"], 1, "{path} {flags}");
            stage
                .run(&["verify", "page.proof", "--trust", "trust.json", "--cacert", "ca.pem", "--url", &url])
                .ok();
        }
    }
}
