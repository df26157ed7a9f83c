//! Several requests in one session, and the marker that ends a POST.

use std::time::Duration;

use blindnotary_client::{Budget, Login, Progress, Template, Tokio, Values, try_template};
use serde_json::{Value, json};
use tokio::sync::mpsc;

use crate::{
    rig::Stage,
    tap::{Fate, rewriting_tap},
};

const POST: [&str; 3] = ["-d", "month=12", "--reveal-request-body"];

impl Stage {
    /// The demo's template, after `change`.
    pub fn write_changed_template(&self, change: impl FnOnce(&mut Value)) -> Template {
        let mut template = serde_json::from_str(&self.write_template(json!({})).to_json()).unwrap();
        change(&mut template);
        self.write("template.json", &template.to_string());
        Template::parse(&template.to_string()).unwrap()
    }

    /// Proves and verifies the template, and returns the sessions in its proof and the attempts made.
    #[track_caller]
    fn prove_name(&self) -> (usize, u64) {
        let proved = self.prove_template(&["--var", &self.token_flag()]).ok();
        assert_eq!(self.verify_template(&[]).ok()["fields"]["holder"], self.login.name);
        assert!(!self.proof_holds(&self.login.token) && !self.proof_holds(&self.login.customer));
        assert!(proved["advice"].is_null(), "a session was lost: {proved}");
        (proved["sessions"].as_array().unwrap().len(), proved["attempts"].as_u64().unwrap())
    }

    /// How many markers the bank got behind a request with a login.
    pub fn markers(&self) -> usize {
        let exchanges = self.bank.exchanges();
        let follows =
            |head: &&harbor::Exchange| exchanges.iter().any(|it| it.client_random == head.client_random);
        self.bank.heads().iter().filter(follows).count()
    }
}

pub fn add_query(template: &mut Value, index: usize, query: &str) {
    let url = &mut template["requests"][index]["url"];
    *url = format!("{}?{query}", url.as_str().unwrap()).into();
}

#[test]
fn a_dependent_request_shares_the_session_in_every_mode_and_ending() {
    let mut stage = Stage::simulated(1, &[]);
    for (flags, markers) in [
        ("", 0),
        ("--only tls13 --tickets", 0),
        ("--only aes256", 0),
        ("--ignore-close", 1),
        ("--ignore-close --only tls13", 1),
    ] {
        stage.change_bank(&format!("--key p256 {flags}"));
        // Longer than the silence that ends a lone request.
        stage.write_changed_template(|template| add_query(template, 1, "delay_ms=700"));
        assert_eq!(stage.prove_name(), (1, 1));
        let [lookup, first, second] = &stage.bank.exchanges()[..] else { panic!("{flags}") };
        assert!(lookup.client_random != first.client_random && first.client_random == second.client_random);
        assert_eq!(stage.markers(), markers, "{flags}");
        assert!(stage.bank.heads().iter().all(|head| head.request.len() < 80), "a rehearsal has no login");
    }
}

#[test]
fn a_slow_lookup_runs_beside_the_one_set_up() {
    let stage = Stage::simulated(1, &[]);
    stage.write_changed_template(|template| add_query(template, 0, "delay_ms=1500"));
    assert_eq!((stage.prove_name(), stage.metric("admitted")), ((1, 1), 1.0));
}

#[test]
fn a_server_that_will_not_pipeline_costs_no_session() {
    let mut stage = Stage::simulated(1, &[]);
    for flags in ["--pipelined drop", "--pipelined close", "--pipelined drop --ignore-close"] {
        stage.change_bank(&format!("--key p256 {flags}"));
        stage.write_template(json!({}));
        assert_eq!(stage.prove_name(), (2, 1), "{flags}");
        assert_eq!(stage.markers(), 0);
    }
}

#[test]
fn a_page_that_cannot_be_followed_gets_its_own_session_at_no_cost_to_the_login() {
    let stage = Stage::simulated(1, &[]);
    for query in ["end=notify", "end=reset", "framing=close", "drop_next=true"] {
        stage.write_changed_template(|template| add_query(template, 0, query));
        assert_eq!(stage.prove_name(), (2, 2), "{query}");
    }
}

#[test]
fn a_template_that_needs_several_notaries_shares_no_session() {
    let stage = Stage::simulated(2, &[]);
    stage.write_changed_template(|template| {
        template["notaries"] = 2.into();
    });
    assert_eq!(stage.prove_name(), (4, 1));
}

#[test]
fn a_value_that_changes_after_its_lookup_falls_back_to_a_session_each() {
    let stage = Stage::simulated(1, &[]);
    stage.write_changed_template(|template| {
        template["requests"][0]["json"]["visit"] = "{visit}".into();
        template["fields"]["visit"] = json!({"type": "id"});
        add_query(template, 1, "visit={{visit}}");
        template["requests"][1]["no_uploads"] = true.into();
    });
    assert_eq!(stage.prove_name().0, 2);
    assert_eq!(stage.bank.exchanges().len(), 1 + 2 + 2);
}

#[test]
fn a_lookup_sends_no_login_to_a_server_that_the_template_would_refuse() {
    let mut stage = Stage::simulated(1, &[]);
    let lookups = |stage: &Stage| {
        let attested = stage.entries().iter().filter(|entry| entry["kind"] == "attestation").count();
        stage.bank.exchanges().len() - attested
    };
    stage.write_changed_template(|template| {
        template["requests"][0]["certificate"] = json!({"keys": ["00".repeat(32)]});
    });
    stage.prove_template(&["--var", &stage.token_flag()]).ok();
    assert_eq!(lookups(&stage), 0);

    stage.change_bank("--key p256 --chain wrong-name");
    stage.write_template(json!({}));
    stage.prove_template(&["--var", &stage.token_flag()]).refused(1, "certificate");
    assert_eq!(stage.bank.request_bytes(), 0);
}

/// If the borrower waited on, as for a ticket, whoever is on the link could test a guess at the next record's first byte.
#[tokio::test(flavor = "multi_thread")]
async fn an_ordinary_connection_ends_at_a_changed_record_whatever_its_first_byte() {
    const ENCRYPTED_RECORD: u8 = 23;
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --only tls13 --ignore-close");
    for (change, outcome) in [(0, Ok(())), (1, Err("tag"))] {
        let mut change = Some(change);
        let bank = rewriting_tap(stage.bank.addr(), move |chunk, bytes| {
            if !chunk.from_client && chunk.turn == 1 && bytes[0] == ENCRYPTED_RECORD {
                bytes[5] ^= change.take().unwrap_or(0);
            }
            Fate::Pass
        });
        let port = bank.rsplit_once(':').unwrap().1.parse().unwrap();
        let template = json!({ "version": 4, "fields": { "holder": { "type": "name" } }, "requests": [{
            "url": format!("https://api.harbor.test:{port}/v2/me"),
            "headers": { "Authorization": "Bearer {{token}}" },
            "repeatable": false,
            "content_type": "application/json",
            "json": { "name": "{holder}" }
        }] });
        let template = Template::parse(&template.to_string()).unwrap();
        let platform = Tokio::default().resolve("*", port, vec![stage.bank.addr().ip()]);
        let (roots, choices) = (stage.roots(), crate::template::options_for(&template).choices);
        let mut values = Values::default();
        values.set("token", &stage.login.token);
        let fetch = try_template(&platform, &roots, &template, values, &choices);
        let fetched = tokio::time::timeout(Duration::from_secs(20), fetch).await.expect("it waited on");
        assert_eq!(fetched.as_ref().map(drop).map_err(|error| error.kind()), outcome);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ready_template_needs_no_new_connection_after_the_login() {
    let stage = Stage::simulated(1, &[]);
    let template = stage.write_template(json!({}));
    let (tell, mut steps) = mpsc::unbounded_channel();
    let client = stage.client().on_progress(move |step: &Progress| tell.send(step.step()).unwrap());
    let options = crate::template::options_for(&template);
    let budget = Budget::default();
    let mut connections = 0;
    let login = async {
        while steps.recv().await != Some("prepared") {}
        options.signal.submitted();
        while steps.recv().await != Some("ready") {}
        // The rehearsal's, the session's and the lookup's.
        crate::rig::until("three hellos", async || stage.bank.client_randoms().len() == 3).await;
        testbed::clock::sleep(Duration::from_secs(1)).await;
        connections = stage.bank.client_randoms().len();
        assert!(stage.bank.exchanges().is_empty());
        let mut values = Values::default();
        values.set("token", &stage.login.token);
        Ok(Login { values, budget: Some(budget.clone()) })
    };
    let proved = client.prove_template(&template, login, &options).await.unwrap();
    assert_eq!((proved.capture.groups, budget.spent()), (vec![vec![0, 1]], 0));
    assert_eq!(stage.bank.client_randoms().len(), connections);
}

#[test]
fn a_shared_session_whose_notary_dies_starts_afresh_at_another() {
    let stage = Stage::simulated(2, &[]);
    stage.write_template(json!({}));
    let [dying, other] = [stage.failing_after_request(0, Fate::Cut), stage.notary(1).to_string()];
    let proved =
        stage.prove_template(&["--var", &stage.token_flag(), "--notary", &dying, "--notary", &other]).ok();
    assert_eq!((proved["sessions"].as_array().unwrap().len(), &proved["attempts"]), (1, &json!(2)));
    stage.verify_template(&[]).ok();
}

#[test]
fn a_post_gets_the_marker_only_where_the_server_stays_open_and_pipelines() {
    let mut stage = Stage::simulated(1, &[]);
    for (flags, markers) in [("", 0), ("--ignore-close", 1), ("--ignore-close --only tls13 --tickets", 1)] {
        stage.change_bank(&format!("--key p256 {flags}"));
        // The pause is far longer than the silence that follows the marker's answer.
        assert_eq!(stage.assert_proves("/api/accounts?pause_ms=1500&size=40000", &POST), 1);
        assert_eq!((stage.bank.exchanges().len(), stage.markers()), (1, markers), "{flags}");
    }
}

#[test]
fn one_slow_answer_to_a_rehearsal_costs_no_shared_session_and_no_marker() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --first-head-ms 200000");
    stage.write_template(json!({}));
    assert_eq!(stage.prove_name(), (1, 1));

    stage.change_bank("--key p256 --first-head-ms 200000 --ignore-close");
    assert_eq!(stage.assert_proves("/api/accounts", &POST), 1);
    assert_eq!(stage.markers(), 1);
}

#[test]
fn requests_go_apart_at_a_slow_server_that_turns_out_not_to_pipeline() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --first-head-ms 200000 --pipelined close");
    stage.write_template(json!({}));
    assert_eq!(stage.prove_name().0, 2);
}

/// No ordinary handshake shows these tickets, and the page comes long after the silence that follows a marker.
#[test]
fn tickets_as_long_as_the_markers_answer_do_not_end_a_post() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --ignore-close --only tls13");
    stage.assert_proves("/api/accounts", &POST);
    let answer = stage.bank.heads().pop().unwrap().response_len;
    let path = format!("/api/accounts?tickets=2&ticket_len={answer}&delay_ms=2500");
    assert_eq!(stage.assert_proves(&path, &POST), 1);
}

#[test]
fn tickets_of_unequal_lengths_do_not_pass_for_a_page_and_the_markers_answer() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --ignore-close --only tls13 --late-tickets");
    stage.assert_proves("/api/accounts", &POST);
    let answer = stage.bank.heads().pop().unwrap().response_len;
    assert_eq!(stage.assert_proves(&format!("/api/accounts?ticket_len={answer}&delay_ms=2500"), &POST), 1);
}

#[test]
fn a_post_that_is_cut_before_the_markers_answer_is_no_proof_and_is_not_sent_again() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --ignore-close");
    stage.assert_proves("/api/accounts", &POST);
    let answer = stage.bank.heads().pop().unwrap().response_len;
    for (sent, cut) in [1, answer - 1, answer, answer + 1].into_iter().enumerate() {
        let error = stage.prove(&format!("/api/accounts?cut={cut}&end=open"), &POST).failed(1, "server");
        assert_eq!(error["advice"], "check_outcome", "{error}");
        assert_eq!(stage.bank.exchanges().len(), sent + 2);
    }
}

/// The last two bytes look like close_notify, which alone would show that an unframed page is whole.
#[test]
fn a_post_that_stalls_after_two_bytes_is_no_proof_and_is_not_sent_again() {
    let mut stage = Stage::simulated(1, &[]);
    for framing in ["length", "close"] {
        stage.change_bank("--key p256 --only tls13");
        let path = format!("/api/accounts?framing={framing}");
        stage.assert_proves(&path, &POST);
        let record = stage.bank.exchanges()[0].response_len - 3;
        let error = stage.prove(&format!("{path}&end=open&cut=1&record={record}"), &POST).failed(1, "server");
        assert_eq!([&error["kind"], &error["advice"]], ["truncated", "check_outcome"], "{error}");
        let [_, cut] = &stage.bank.exchanges()[..] else { panic!("it was sent again") };
        assert_eq!(cut.response_len, record + 2);
    }
}

#[test]
fn a_repeatable_post_is_treated_as_a_get_is() {
    let stage = Stage::simulated(1, &[]);
    let flags = [&POST[..], &["--repeatable"]].concat();
    assert_eq!(stage.assert_proves("/api/accounts?pause_ms=3000", &flags), 2);
    assert!(stage.bank.heads().is_empty());
}

#[test]
fn a_cold_start_surveys_a_hardened_server_once() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --only aes256");
    stage.assert_proves("/api/accounts", &[]);
    // A survey's four hellos, at most one session in the wrong mode, and the right one.
    assert!(stage.bank.client_randoms().len() <= 6);
}
