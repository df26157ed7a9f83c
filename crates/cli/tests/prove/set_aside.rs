//! A capture that `prove` sets aside is on the disk only if it may be, and not for ever.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    time::{Duration, SystemTime},
};

use serde_json::json;

use crate::requests::{LOGIN, Scene};

const POST: [&str; 5] = ["-d", "a=1", "--reveal-request-body", "-o", "page.proof"];

#[test]
fn an_interrupted_review_leaves_a_capture_unless_none_may_be_kept() {
    let scene = Scene::new();
    scene.site.serve(|_| Some((200, json!({"name": "Ann", "balance": 7200}).to_string())));
    for (keep, captures) in [(&["--keep", "/dev/null"][..], 0), (&[], 1)] {
        let (url, login) = (scene.site.url("/me"), format!("S={LOGIN}"));
        let mut child = scene
            .at_terminal(&[&["prove", &url, "-b", &login, "--reveal", "/name"], &POST[..], keep].concat());
        let mut screen = BufReader::new(child.stdout.take().unwrap()).lines().map_while(Result::ok);
        assert!(screen.any(|line| line.contains("[y/N]")), "no question came");
        let mut keyboard = child.stdin.take().unwrap();
        keyboard.write_all(b"\x03").unwrap();
        let last_words = String::from_iter(screen);
        assert!(!child.wait().unwrap().success() && last_words.contains("interrupted"), "{last_words}");
        assert_eq!(scene.stage.captures().len(), captures, "{last_words}");
    }
}

#[test]
fn a_forgotten_capture_becomes_its_page_without_the_login_after_a_week() {
    let scene = Scene::new();
    scene.site.serve(|_| Some((200, json!({"paid": "landlord", "echo": LOGIN}).to_string())));
    let (url, login) = (scene.site.url("/me"), format!("S={LOGIN}"));
    let prove = |flags: &[&str]| scene.run(&["prove", &url, "-b", &login, "--will-review"], flags);
    let [forgotten, recent, renamed] = [8, 6, 8].map(|days: u64| {
        let ran = prove(&[&POST[..], &["--reveal", "/missing"]].concat());
        ran.refused(1, "after 7 days leaves only its pages, which give no proof");
        (std::path::PathBuf::from(ran.json(1)["capture"].as_str().unwrap()), days)
    });
    for (capture, days) in [&forgotten, &recent, &renamed] {
        let note = fs::File::open(capture.with_extension("expires")).unwrap();
        note.set_modified(SystemTime::now() - Duration::from_hours(24 * days)).unwrap();
    }
    let own = renamed.0.with_file_name("own.capture");
    fs::rename(&renamed.0, &own).unwrap();

    prove(&["--reveal", "/paid", "-o", "page.proof"]).ok();
    let page = fs::read_to_string(forgotten.0.with_extension("page")).unwrap();
    assert!(page.contains("landlord") && !page.contains(&LOGIN[..8]) && !forgotten.0.exists(), "{page}");
    for capture in [recent.0, own] {
        let flags = ["--reveal", "/paid", "-o", "page.proof", "--will-review"];
        scene.stage.run(&[&["disclose", capture.to_str().unwrap()], &flags[..]].concat()).ok();
    }
}
