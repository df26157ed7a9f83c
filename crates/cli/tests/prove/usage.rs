//! A pasted request that can't be read: the error says what to do, and never repeats the login.

use crate::rig::{Ran, Stage};

const LOGIN: &str = "9f86d081884c7d659a2feaa0c55ad015";

#[test]
fn a_usage_error_gives_advice_and_never_repeats_a_pasted_login() {
    let dir = tempfile::tempdir().unwrap();
    for (pasted, advice) in [
        ("URL -H Cookie: S=LOGIN", "in quotes"),
        ("URL -H Authorization: Bearer LOGIN", "in quotes"),
        ("-H Cookie: S=LOGIN", "in quotes"),
        ("-H Cookie: S=LOGIN;next=https://b.example", "https://"),
        ("URL --LOGIN", "in quotes"),
        ("URL -b LOGIN", "'NAME=VALUE'"),
        ("URL --path-as-is=LOGIN", "--path-as-is"),
        ("URL --resolve S=LOGIN", "--resolve"),
        ("URL --form a=LOGIN", "--data-binary @FILE"),
        ("URL -Fa=LOGIN", "--data-binary @FILE"),
        ("URL -b S=LOGIN --http2", "no flag --http2"),
        ("URL -b S=LOGIN -i", "leave it out"),
        ("URL -b S=LOGIN -k", "--cacert"),
        ("URL --cookies=S=LOGIN", "Did you mean --cookie?"),
        ("^URL^ -b ^S=LOGIN^", "for Bash"),
        ("‘URL’ -b ‘S=LOGIN’", "curly quote"),
        ("curl URL -b S=LOGIN", "leave out the word `curl`"),
    ] {
        let pasted = pasted.replace("URL", "https://127.0.0.1:9/").replace("LOGIN", LOGIN);
        for command in ["prove --reveal body -o p", "--json prove --reveal body -o p", "template new -o t"] {
            let ran = crate::rig::blindnotary(&dir, &format!("{command} {pasted}"));
            let said = ran.stdout + &ran.stderr;
            assert!(
                ran.code != 0 && said.contains(advice) && !said.contains(LOGIN),
                "{command} {pasted}: {said}"
            );
        }
    }
    let whole = format!("curl https://127.0.0.1:9/ -b S={LOGIN}");
    for words in
        [&["prove", "--reveal", "body", "-o", "p", &whole][..], &Vec::from_iter(whole.split(' ')), &[&whole]]
    {
        let ran = Ran::new(&dir, words, "");
        assert!(ran.code == 2 && !ran.stderr.contains(LOGIN), "{}", ran.stderr);
    }
}

#[test]
fn a_space_or_a_carriage_return_after_a_lines_backslash_is_named() {
    let dir = tempfile::tempdir().unwrap();
    for blank in [" ", "\r"] {
        let ran = Ran::new(&dir, &["prove", "-o", "p", "https://127.0.0.1:9/", blank], "");
        assert!(ran.code == 2 && ran.stderr.contains("backslash"), "{}", ran.stderr);
    }
}

#[test]
fn a_login_that_is_taken_for_a_templates_url_or_file_is_not_repeated() {
    let stage = Stage::new(1, &[]);
    stage.write_template(serde_json::json!({}));
    for (pasted, advice) in [
        (&["-H", "X-Key:", LOGIN][..], "in quotes"),
        (&["--var", &format!("token=@{LOGIN}")], "starts with @"),
    ] {
        let ran = stage.prove_template(pasted);
        let said = ran.stdout + &ran.stderr;
        assert!(ran.code != 0 && said.contains(advice) && !said.contains(LOGIN), "{said}");
    }
    stage.write("token", &stage.login.token);
    stage.prove_template(&["--var", "token=@token"]).ok();
}

#[test]
fn the_word_curl_and_a_cookie_file_still_serve_as_values() {
    let stage = Stage::new(1, &[]);
    stage.write("cookies", &format!("Cookie: {}", stage.login.cookie));
    stage.prove_url(&stage.bank.url("/api/accounts"), &["-A", "curl", "-b", "cookies", "--fail"], "").ok();
}
