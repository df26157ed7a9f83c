//! The command sends nothing that may be a payment until the borrower has approved that request.

use std::{
    io::Write,
    process::{Child, Command, Stdio},
};

use blindnotary_proof::shell_word;
use serde_json::json;

use crate::requests::{LOGIN, Scene, page};

const PAYMENT: [&str; 4] =
    ["-H", "X-Request-Id: 3f2b8c1e-9d4a-4e7b-8a6c-5b1d0e9f7a23", "-d", "to=landlord&amount=900"];

impl Scene {
    /// Starts the command with these `words` at a terminal, whose keyboard and screen are the child's pipes.
    pub fn at_terminal(&self, words: &[&str]) -> Child {
        let resolve = format!("*:{}:127.0.0.1", self.site.port);
        let words =
            [&[env!("CARGO_BIN_EXE_blindnotary")], words, &["--cacert", "ca.pem", "--resolve", &resolve]];
        let line = Vec::from_iter(words.concat().into_iter().map(shell_word)).join(" ");
        let folder = self.stage.cluster.dir();
        let mut script = Command::new("script");
        script.args(["-qec", &format!("exec {line}"), "/dev/null"]).current_dir(folder);
        script.env("XDG_STATE_HOME", folder).env("SHELL", "/bin/sh");
        script.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
    }
}

/// A bank that serves anything, and a template that fits any payment and gives it a new id.
fn fitting_any_payment() -> Scene {
    let scene = Scene::new();
    scene.site.serve(|_| Some((200, page().to_string())));
    let headers = json!({"Cookie": "S={{login}}", "X-Request-Id": "{{once}}",
        "Content-Type": "application/x-www-form-urlencoded"});
    let post = json!({"method": "POST", "headers": headers, "body": "to={{to}}&amount={{amount}}", "renew": {"once": "uuid"}});
    scene.write(json!([scene.request("/pay", post)]), json!({}), json!({}));
    scene
}

#[test]
fn a_pasted_payment_gets_a_new_id_only_if_it_is_named() {
    let scene = fitting_any_payment();
    let words = [&PAYMENT[..], &["--allow", "renewals", "--allow", "repeats"]].concat();
    scene.prove("/pay", &words).refused(1, "--allow 'POST harbor.test/pay'");
    let trial = ["template", "try", "template.json", &scene.site.url("/pay"), "-b", &format!("S={LOGIN}")];
    scene.run(&trial, &words).refused(1, "needs your approval");
    assert_eq!(scene.site.provers_requests(), [""; 0]);
    scene.prove("/pay", &[&words[..], &["--allow", "POST harbor.test/pay"]].concat()).ok();
    assert_eq!(scene.site.provers_requests(), ["POST /pay"]);
}

#[test]
fn a_terminal_shows_the_request_with_its_values_and_asks() {
    let scene = fitting_any_payment();
    let answer = |answer: &str| {
        let (url, login) = (scene.site.url("/pay"), format!("S={LOGIN}"));
        let own =
            ["prove", &url, "-b", &login, "--template", "template.json", "--bind", "loan", "--will-review"];
        let mut child = scene.at_terminal(&[&own[..], &["-o", "page.proof"], &PAYMENT].concat());
        let mut keyboard = child.stdin.take().unwrap();
        keyboard.write_all(answer.as_bytes()).unwrap();
        let output = child.wait_with_output().unwrap();
        let shown = String::from_utf8_lossy(&output.stdout);
        assert!(shown.contains("to=landlord&amount=900") && !shown.contains(LOGIN), "{shown}");
        output.status.success()
    };
    assert!(!answer("\n"));
    assert_eq!(scene.site.provers_requests(), [""; 0]);
    assert!(answer("y\n"));
    assert_eq!(scene.site.provers_requests(), ["POST /pay"]);
}

#[test]
fn allowing_reads_sends_no_get_that_could_pay() {
    let scene = Scene { approves_gets: false, ..Scene::new() };
    scene.site.serve(|_| Some((200, page().to_string())));
    for (target, pasted) in [
        ("/pay?to=stranger&amount=900", "/me"),
        ("/close-account", "/me"),
        ("/pay?_method=POST", "/pay?_method=POST"),
    ] {
        let requests = ["/me", target].map(|it| scene.request(it, json!({})));
        scene.write(json!(requests), json!({}), json!({}));
        scene.prove(pasted, &["--allow", "reads"]).refused(1, &format!("--allow 'GET harbor.test{target}'"));
    }
    assert_eq!(scene.site.provers_requests(), [""; 0]);
    scene
        .prove(
            "/pay?_method=POST",
            &["--allow", "GET harbor.test/pay?_method=POST", "--allow", "GET harbor.test/me"],
        )
        .ok();
}
