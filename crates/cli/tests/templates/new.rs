//! `template new`, which keeps no text of its author's request unasked.

use std::fs;

use rand::{RngExt, SeedableRng, distr::Alphanumeric, rngs::StdRng, seq::IndexedRandom};
use serde_json::Value;

use crate::rig;

const JSON: &str = "-H Content-Type:application/json -d";

/// Runs `template new` for `https://bank.example` and this rest of a command line, in which `␣` is a space that
/// parts no words. Gives the outcome, and the file if there is one.
fn new(rest: &str) -> (rig::Ran, Option<String>) {
    let dir = tempfile::tempdir().unwrap();
    let line = format!("template new --json --offline -o t.json https://bank.example{rest}");
    let words = Vec::from_iter(line.split_whitespace().map(|word| word.replace('␣', " ")));
    let ran = rig::Ran::new(&dir, &Vec::from_iter(words.iter().map(String::as_str)), "");
    (ran, fs::read_to_string(dir.path().join("t.json")).ok())
}

/// The request of the draft, which must be written.
fn drafted(rest: &str) -> Value {
    let (ran, text) = new(rest);
    ran.ok();
    serde_json::from_str::<Value>(&text.unwrap()).unwrap()["requests"][0].take()
}

/// The names of the undecided values, of which there must be some.
fn undecided(rest: &str) -> Vec<String> {
    let (ran, text) = new(rest);
    assert_eq!(text, None, "{rest}");
    let mut names = Vec::from_iter(ran.json(2)["undecided"].as_object().unwrap().keys().cloned());
    names.sort();
    names
}

#[test]
fn a_value_and_its_name_enter_a_draft_only_on_the_authors_word() {
    for (rest, name, text) in [
        ("/annlee", "segment1", "annlee"),
        ("/accounts/", "segment1", "accounts/"),
        ("/?p=MyBank24", "p", "MyBank24"),
        ("/?limit=20", "limit", "limit=20"),
        ("/?ann%40x.example=1", "ann_40x_example", "ann%40"),
        (r#"/?{"pw":"hunter22","filter":"kind=all"} -g"#, "pw___hunter22___filter___kind", "hunter22"),
        ("/ -H Authorization:s3cretpw␣1234567890abcdef", "scheme", "s3cretpw"),
        ("/ --omit headers -d pin2=1", "pin2", "pin2=1"),
        ("/ --omit headers -d <Pw>hunter22</Pw><View␣id='1'/>", "Pw_hunter22__Pw__View_id", "hunter22"),
        (&format!(r#"/ --omit headers {JSON} {{"sessions":{{"k9f86d08":[]}}}}"#), "k9f86d08", "k9f86d08"),
        (&format!(r#"/ --omit headers {JSON} {{"operationName":"ann@x.example"}}"#), "operationName", "ann@"),
        (&format!(r#"/ --omit headers {JSON} {{"query":"{{me{{name}}}}"}}"#), "query", "me{name}"),
        (&format!(r#"/ --omit headers {JSON} {{"pin":[7]}}"#), "pin", "[7]"),
    ] {
        assert_eq!(undecided(rest), [name], "{rest}");
        let (ran, kept) = new(&format!("{rest} --constant {name}"));
        assert!(kept.is_some_and(|it| it.contains(text)), "{rest}: {}", ran.stdout);
    }
}

#[test]
fn a_cookie_or_a_header_is_left_out_unless_the_author_names_it() {
    let rest = "/ -b SESSION=0123456789abcdef;currency=USD -H X-Access:Secure.Bank99 -A App/1.0";
    let (ran, text) = new(rest);
    assert!(["SESSION", "currency", "access"].iter().all(|it| ran.stderr.contains(it)));
    assert!(["SESSION", "USD", "Access", "App/"].iter().all(|it| !text.as_ref().unwrap().contains(it)));

    let request = drafted(&format!("{rest} --hole SESSION --constant cookies,X-Access"));
    assert_eq!(request["headers"]["Cookie"], "SESSION={{SESSION}}; currency=USD");
    assert!(
        request["headers"]["X-Access"] == "Secure.Bank99"
            && request["headers"]["User-Agent"] == "{{user_agent}}"
    );
    assert_eq!(request["headers"]["Cache-Control"], "no-cache");
}

#[test]
fn a_list_is_paged_from_the_number_of_its_first_page() {
    let request = drafted("/?from=0&n=50 --constant n --hole from=page --pages 4 --page-step 50");
    assert_eq!(request["url"], "https://bank.example/?from={{page}}&n=50");
    assert_eq!(request["pages"], serde_json::json!({"most": 4, "first": 0, "step": 50}));
    assert_eq!(drafted("/?page=1 --hole page --pages 4")["pages"], 4);
    new("/?page=3 --hole page --pages 4").0.refused(2, "first page");
    new("/?p=1 --hole p --pages 4").0.refused(2, "NAME=page");
}

#[test]
fn each_header_of_a_request_that_may_act_is_the_authors_to_decide() {
    let rest = "/ -d a=1 --constant a -H X-Dry-Run:yes";
    assert_eq!(undecided(rest), ["dry_run"]);
    let request = drafted(&format!("{rest} --constant dry_run --omit headers"));
    assert_eq!(request["headers"]["X-Dry-Run"], "yes");
    assert_eq!(request["headers"]["Content-Type"], "application/x-www-form-urlencoded");
}

#[test]
fn only_authorization_is_a_hole_unasked() {
    for (login, header, value) in [
        ("-u ann:hush", "Authorization", "Basic {{token}}"),
        ("-H Authorization:Bearer␣e.y.J --constant headers", "Authorization", "Bearer {{token}}"),
        ("-H Authorization:Token␣9f86d081 --constant scheme", "Authorization", "Token {{token}}"),
        ("-H Authorization:s3cretpw␣9f86d081 --omit scheme", "Authorization", "{{token}}"),
        ("-H X-Identity:Bearer␣e.y.J --hole identity", "X-Identity", "Bearer {{identity}}"),
    ] {
        assert_eq!(drafted(&format!("/ {login}"))["headers"][header], value);
    }
}

#[test]
fn equal_values_share_a_hole_only_if_they_are_long() {
    let request = drafted("/?t=0123456789abcdef&a=7&b=7 -b SID=0123456789abcdef --hole t,SID,a,b");
    assert_eq!(request["url"], "https://bank.example/?t={{SID}}&a={{a}}&b={{b}}");
    assert_eq!(undecided("/?account=1000&limit=1000 --hole account"), ["limit"]);
}

#[test]
fn a_flag_that_means_nothing_or_would_publish_the_login_gives_no_draft() {
    for (rest, words) in [
        ("/ --constant nothing", "no value called nothing"),
        ("/?a=1 --constant a --hole a", "only one of"),
        ("/?a=1 --omit a", "only a cookie or a header"),
        ("/a --omit path", "only a cookie or a header"),
        (
            "/ -b S=0123456789abcdef -H X-From:/in;S=0123456789abcdef --hole S --constant headers",
            "your own value",
        ),
    ] {
        let (ran, text) = new(rest);
        ran.refused(2, words);
        assert_eq!(text, None);
    }
}

#[test]
fn a_name_decides_one_value_even_if_another_has_it_as_its_key() {
    assert_eq!(undecided("/?id=hush&path=hush -b id=1 --constant id,path"), ["id2", "path2"]);
}

#[test]
fn the_marks_of_a_login_reach_the_screen_and_not_the_file() {
    let (ran, text) = new("/ -b S=id=9f86&cur=USD --hole S");
    assert!(ran.stderr.contains("alphabet") && !text.unwrap().contains("alphabet"), "{}", ran.stderr);
}

#[test]
fn a_draft_keeps_a_body_as_it_was_spelled() {
    let body =
        r#"{"__type":"all","product":100200300400500600700800,␣"rate":10.50,"a":[{␣},[true]],"pin":"@"}"#;
    let sent = format!("/ -u ann:hush {JSON} {}", body.replace('@', "hush"));
    let request = drafted(&format!("{sent} --omit headers --constant request-body --hole pin"));
    assert_eq!(request["body"], body.replace('␣', " ").replace('@', "{{pin}}"));
}

#[test]
fn a_draft_requires_tls_13_if_its_request_does() {
    assert_eq!(drafted("/ -u ann:hush --tlsv1.3")["require_tls13"], true);
    assert!(drafted("/ -u ann:hush")["require_tls13"].is_null());
}

#[test]
fn a_failed_handshake_gives_no_draft() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    std::thread::spawn(move || listener.incoming().for_each(drop));
    let dir = tempfile::tempdir().unwrap();
    let line = format!(
        "template new --json -o t.json https://bank.test:{port}/ --resolve bank.test:{port}:127.0.0.1"
    );
    let failed = rig::blindnotary(&dir, &line);
    assert!(failed.code != 0 && failed.stdout.contains("--offline"), "{}", failed.stdout);
    assert!(!dir.path().join("t.json").exists());
    rig::blindnotary(&dir, &format!("{line} --offline")).ok();
}

#[test]
fn what_is_equal_in_two_logins_is_a_constant_and_what_differs_is_still_the_authors_to_decide() {
    let own = "/accounts/1001?limit=1000 -b SID=ann-0123456789abcdef;mode=live;own=annlee";
    let other = "--next https://bank.example/accounts/2002?limit=1000 -b SID=bob-0123456789abcdef;mode=live";
    assert_eq!(undecided(&format!("{own} --hole SID {other}")), ["segment2"]);
    let request = drafted(&format!("{own} --hole SID,segment2 {other}"));
    assert_eq!(request["url"], "https://bank.example/accounts/{{segment2}}?limit=1000");
    assert_eq!(request["headers"]["Cookie"], "SID={{SID}}; mode=live");

    for (same, flags) in [("-b SID=ann", "--hole SID"), ("-b SID=ann", ""), ("-u ann:hush", "--hole X-Id")] {
        let (ran, text) =
            new(&format!("/ {same} -H X-Id:1 {flags} --next https://bank.example/ {same} -H X-Id:2"));
        ran.refused(2, "different customers");
        assert_eq!(text, None);
    }
}

#[test]
fn a_text_planted_in_one_request_never_reaches_the_file_unasked() {
    let request = r#"/api/@?@=@&@ -b SID=#;@=@;a@=1 -H X-@:@ -H Authorization:@␣#@ -A @ -H Content-Type:application/json
                     -d {"@":"@","a":{"@":[],"b":["@",{"@":{}}]}}"#;
    let places = request.matches('@').count();
    let mut random = StdRng::seed_from_u64(42);
    for planted_at in (0..places).cycle().take(3 * places) {
        let usual = ["MyBank24", "CreditCard", "SecureBank99", "balances"].choose(&mut random).unwrap();
        let unusual = String::from_iter((&mut random).sample_iter(Alphanumeric).take(9).map(char::from));
        let planted = if random.random() { usual.to_string() } else { format!("k{unusual}") };
        let of = |login: &str, planted: &str| {
            let pieces = request.split('@').enumerate().map(|(at, piece)| match at {
                _ if at == places => piece.to_owned(),
                _ if at == planted_at => format!("{piece}{planted}"),
                _ => format!("{piece}w{at}"),
            });
            String::from_iter(pieces).replace('#', login)
        };
        let own = format!("{} --hole SID", of("ann", &planted));
        let next = format!("--next https://bank.example{}", of("bob", "other"));
        for next in ["", &next] {
            for flags in ["", "--omit headers,auth-scheme"] {
                let (ran, text) = new(&format!("{own} {flags} {next}"));
                assert!(text.is_some() || ran.json(2)["undecided"].is_object(), "{}", ran.stdout);
                let text = text.unwrap_or_default().to_lowercase();
                assert!(!text.contains(&planted.to_lowercase()), "{planted} in {text}");
            }
        }
        let (ran, shared) = new(&format!("{own} --next https://bank.example{}", of("bob", &planted)));
        let before = request.split('@').nth(planted_at).unwrap();
        let is_in_a_hole = before.ends_with('#') || before.ends_with("-A ");
        assert_eq!(shared.expect(&ran.stdout).contains(&planted), !is_in_a_hole, "{own}");
    }
}

#[test]
fn making_holes_of_a_whole_part_keeps_no_name_that_only_the_author_has() {
    let holes = "--omit headers --hole query-string,request-body,cookies";
    for (rest, name) in [
        ("/ -d <Pw>hunter22</Pw><View␣id='1'/>", "Pw_hunter22__Pw__View_id"),
        (r#"/?{"pw":"hush","filter":"kind=all"} -g"#, "pw___hush___filter___kind"),
        (&format!(r#"/ {JSON} {{"accounts":{{"48151623":{{"from":"today"}}}}}}"#), "from"),
        ("/ -b Auth.ann.token=0123456789abcdef", "Auth_ann_token"),
        ("/ -b token_annlee=0123456789abcdef", "token_annlee"),
        ("/?annlee=1", "annlee"),
    ] {
        assert_eq!(undecided(&format!("{rest} {holes}")), [name], "{rest}");
    }
    assert_eq!(
        drafted(&format!(r#"/ {JSON} {{"ids":[{{"pin":"7"}}]}} {holes},pin"#))["body"],
        r#"{"ids":[{"pin":"{{pin}}"}]}"#
    );
    for rest in ["--hole S1", "--hole cookies --next https://bank.example/ -b S1=b"] {
        assert_eq!(drafted(&format!("/ -b S1=a {rest}"))["headers"]["Cookie"], "S1={{S1}}");
    }
}

#[test]
fn a_single_pages_number_is_no_hole() {
    let of = |pages: u8| drafted(&format!("/?page=1 -b S=a --hole S,page --pages {pages}"));
    assert_eq!(
        (&of(1)["url"], of(1).get("pages")),
        (&serde_json::json!("https://bank.example/?page=1"), None)
    );
    assert_eq!(of(2)["url"], "https://bank.example/?page={{page}}");
}
