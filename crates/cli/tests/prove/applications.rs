//! Templates that vary by application or complete a bank's chain, through the real command.

use serde_json::{Value, json};

use crate::rig::Stage;

/// Writes the demo's template to `name`, after `change`.
fn write(stage: &Stage, name: &str, change: impl FnOnce(&mut Value)) {
    let mut template = serde_json::from_str(&stage.write_template(json!({})).to_json()).unwrap();
    change(&mut template);
    stage.write(name, &template.to_string());
}

#[test]
fn a_lender_fills_in_the_bound_on_a_total() {
    let stage = Stage::new(1, &[]);
    let with_input = |template: &mut Value| {
        template["inputs"] = json!({"least": {"type": "integer", "range": [100, 9000]}});
        let accounts = &mut template["requests"][1];
        accounts["json"]["accounts"][0]["number"] = json!("{number}");
        accounts["lists"]["/accounts"] = json!({"take": "some", "most": 2, "distinct": "number"});
        template["fields"]["number"] = json!({"type": "id"});
        template["fields"]["checking"] =
            json!({"type": "amount", "like": "$1,234.56", "sum_at_least": "{{least}}"});
    };
    write(&stage, "blank.json", with_input);
    let fill =
        |value| stage.run(&["template", "fill", "blank.json", "--value", value, "-o", "template.json"]);
    let prove = || stage.prove_template(&["--var", &stage.token_flag()]);

    write(&stage, "template.json", with_input);
    prove().refused(2, "must give {{least}} a value");
    write(&stage, "template.json", |template| template["expires"] = json!("2020-01-01"));
    prove().refused(2, "expired");
    assert!(stage.bank.exchanges().is_empty());

    fill("least=9001").refused(1, "from 100 to 9000");
    fill("least=4000").ok();
    prove().ok();
    let report = stage.verify_template(&[]).ok();
    assert!(report["findings"].to_string().contains("checking totals at least 4000"), "{report}");
    fill("least=4001").ok();
    stage.verify_template(&[]).refused(1, "another template");
}

#[test]
fn a_borrower_or_a_template_supplies_the_certificate_that_a_bank_leaves_out() {
    let mut stage = Stage::new(1, &[]);
    for version in ["", "--only tls13"] {
        stage.change_bank(&format!("--key p256 --chain incomplete {version}"));
        let prove = || stage.prove_template(&["--var", &stage.token_flag()]);
        stage.write_template(json!({}));
        prove().refused(1, "does not lead to a trusted root");

        let chain = &stage.bank.identity().chain_pem;
        let issuer = &chain[chain.rfind("-----BEGIN").unwrap()..];
        stage.write("issuer.pem", issuer);
        stage.prove_template(&["--var", &stage.token_flag(), "--intermediate", "issuer.pem"]).ok();
        stage.verify_template(&[]).ok();
        let without_root = ["verify", "page.proof", "--trust", "trust.json", "--template", "template.json"];
        let without_root = || stage.run(&[&without_root[..], &["--bind", "loan 7"]].concat());
        without_root().refused(1, "trusted root");

        write(&stage, "template.json", |template| {
            for request in template["requests"].as_array_mut().unwrap() {
                request["certificate"] = json!({"intermediates": [issuer]});
            }
        });
        prove().ok();
        stage.verify_template(&[]).ok();
        without_root().refused(1, "trusted root");
    }
}
