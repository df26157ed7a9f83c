//! The request that leaves is the one that the real curl sends.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt, process::Command};

use blindnotary_client::{CookieJar, Request};
use harbor::Bank;
use rand_chacha::{
    ChaCha8Rng,
    rand_core::{Rng, SeedableRng},
};

use crate::{
    curl::BODY,
    rig::{BINARY, Stage},
};

/// The request line and the cookies.
fn gist(request: &[u8]) -> Vec<String> {
    let lines = String::from_utf8_lossy(request).lines().map(str::to_owned).collect::<Vec<_>>();
    lines.into_iter().filter(|line| line.ends_with(" HTTP/1.1") || line.starts_with("Cookie: ")).collect()
}

fn last_request(bank: &Bank) -> Vec<u8> {
    bank.exchanges().pop().unwrap().request
}

/// What the real curl sends to the bank.
fn curls(bank: &Bank, url: &str, flags: &[&str]) -> Vec<String> {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("ca.pem"), bank.ca_pem()).unwrap();
    let resolve = format!("*:{}:127.0.0.1", bank.addr().port());
    let mut curl = Command::new("curl");
    curl.args(["-q", "-sS", "--noproxy", "*", "--cacert", "ca.pem", "--resolve", &resolve, url]).args(flags);
    let output = curl.current_dir(&folder).output().expect("curl is installed");
    assert!(output.status.success(), "{url}: {}", String::from_utf8_lossy(&output.stderr));
    gist(&last_request(bank))
}

fn pick<'a>(random: &mut ChaCha8Rng, choices: &[&'a str]) -> &'a str {
    choices[random.next_u32() as usize % choices.len()]
}

#[test]
#[ignore = "needs curl; .ci/interop runs it"]
fn random_urls_are_sent_as_curl_sends_them() {
    let bank = Bank::start("--key p256".parse().unwrap()).unwrap();
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let parts = [
        "/", "/", "/", "/.", "/..", "a", "b.", "?", "#", "&", "=", "'", "\"", "<", ">", "`", "\\", "^", "|",
        "{", "}", "[", "]", "%41", "%zz", "+", ";", "@", ":",
    ];
    for _ in 0..150 {
        let url = bank.url(&format!("/{}", [(); 8].map(|()| pick(random, &parts)).concat()));
        assert_eq!(
            gist(&Request::new(&url).unwrap().to_bytes().unwrap()),
            curls(&bank, &url, &["-g"]),
            "{url}"
        );
    }
}

#[test]
#[ignore = "needs curl; .ci/interop runs it"]
fn random_cookie_files_give_the_cookies_that_curl_sends_in_its_order() {
    let bank = Bank::start("--key p256".parse().unwrap()).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    let random = &mut ChaCha8Rng::seed_from_u64(2);
    // Whether one cookie replaces another that differs only in case, or in its flag for subdomains, depends
    // on curl's version. There are no such pairs here.
    let domains = [
        "api.harbor.test\tFALSE",
        "#HttpOnly_API.harbor.test\tFALSE",
        ".api.harbor.test\tFALSE",
        ".harbor.test\tTRUE",
        "harbor.test\tTRUE",
        "www.harbor.test\tTRUE",
        ".arbor.test\tTRUE",
        ".test\tTRUE",
    ];
    let paths = ["/", "/", "/v2", "/v2/me/", "/v", "/v2/me/more"];
    let mut sent = 0;
    for _ in 0..100 {
        let lines = (0..8).map(|value| {
            let [domain, path, secure, name] = [&domains[..], &paths, &["TRUE", "FALSE"], &["a", "b", "sid"]]
                .map(|choices| pick(random, choices));
            let (name, expiry) = match pick(random, &["0", "0", "4000000000", "1600000000"]) {
                expiry @ "1600000000" => ("old", expiry),
                expiry => (name, expiry),
            };
            format!("{domain}\t{path}\t{secure}\t{expiry}\t{name}\t\"{value}\"\n")
        });
        let text: String = lines.collect();
        std::fs::write(&file, &text).unwrap();
        let url = bank.api_url("/v2/me?x=/");
        let expected = curls(&bank, &url, &["-b", file.path().to_str().unwrap()]);
        let jar = CookieJar::parse(text.as_bytes(), 1_800_000_000).unwrap();
        match Request::new(&url).unwrap().cookie_jar(jar).to_bytes() {
            Ok(bytes) => assert_eq!(gist(&bytes), expected, "{text}"),
            Err(error) => assert!(expected.len() == 1 && error.to_string().contains("no cookie"), "{text}"),
        }
        sent += expected.len() - 1;
    }
    assert!(sent > 50);
}

#[test]
#[ignore = "needs curl; .ci/interop runs it"]
fn a_browsers_copy_arrives_as_it_was_meant() {
    let stage = Stage::new(1, &[]);
    let url = stage.bank.url(r"/./api/accounts?filter\[kind\]=savings&q=\{x\}'\n");
    for flags in [&[][..], &["-g"], &["--path-as-is"]] {
        let expected = curls(&stage.bank, &url, flags);
        // The hidden `savings` may be a secret, and the page for an unknown path has the bank's name.
        let mut flags = [&BODY, flags].concat();
        if flags.contains(&"--path-as-is") {
            stage.prove_url(&url, &flags, "").refused(1, "the query value filter[kind]");
            flags.extend(["--show-credential", "filter[kind]"]);
        }
        stage.prove_url(&url, &flags, "").ok();
        assert_eq!(gist(&last_request(&stage.bank)), expected);
    }

    let pasted = ":authority: harbor.test\n:method: GET\ncookie: session=Abc123\n";
    for (flag, text) in [("-H", pasted), ("-b", "session=Abc123\n")] {
        stage.write("login.txt", text);
        stage.prove_url(&stage.bank.url("/login"), &[&BODY[..], &[flag, "@login.txt"]].concat(), "").ok();
        assert_eq!(gist(&last_request(&stage.bank)), ["GET /login HTTP/1.1", "Cookie: session=Abc123"]);
    }

    let latin1 = b"{\"name\":\"Zo\xeb\"}";
    let mut prove = Command::new(BINARY);
    prove
        .env("XDG_STATE_HOME", stage.cluster.dir())
        .args(["prove", &stage.bank.url("/api/accounts"), "-o", "page.proof", "--cacert", "ca.pem"])
        .args(BODY);
    prove.args(["--resolve", &stage.bank.resolve(), "--data-raw"]).arg(OsStr::from_bytes(latin1));
    assert!(prove.current_dir(stage.cluster.dir()).output().unwrap().status.success());
    assert!(last_request(&stage.bank).ends_with(latin1));
}
