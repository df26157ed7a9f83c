//! Requests that follow others: what they take from earlier pages, and what those leave behind.

use serde_json::{Value, json};

use crate::{
    flow::site::Site,
    requests::{LOGIN, Scene, page, with},
    rig::{Ran, Stage},
};

const RENEWED: &str = "4b227777d4dd1fc61c6f884f48641d02";
const RENEWAL: &str = "Set-Cookie: S=4b227777d4dd1fc61c6f884f48641d02\r\n";
/// It ends the head, and the body that it announces never ends.
const CUT_RENEWAL: &str = "Set-Cookie: S=4b227777d4dd1fc61c6f884f48641d02\r\nContent-Length: 999\r\n\r\n";

/// Proves the page of a checking account, whose id is in a list with these pages of `rows`.
fn prove_account(scene: &Scene, rows: Value, flags: &[&str]) -> Ran {
    let skeleton = json!({"id": "{owner}", "rows": [{"type": "checking", "id": "{account}"}]});
    let list = match rows.as_array().unwrap().len() {
        1 => scene.request("/list?p=1", json!({"json": skeleton, "lists": {"/rows": {"take": "one"}}})),
        pages => scene.request(
            "/list?p={{page}}",
            json!({"json": skeleton, "pages": pages, "lists": {"/rows": {"take": "some", "most": 1}}}),
        ),
    };
    let requests = json!([list, scene.request("/account/{{account}}", json!({}))]);
    scene.write(requests, json!({"account": {"type": "id"}}), json!({}));
    scene.site.serve(move |visit| {
        let number = visit.line.strip_prefix("GET /list?p=").map(|it| it.parse::<usize>().unwrap());
        Some((
            200,
            number.map_or_else(page, |it| json!({"id": "48210937", "rows": rows[it - 1]})).to_string(),
        ))
    });
    scene.prove("/list?p=1", flags)
}

fn checking(id: &str) -> Value {
    json!({"type": "checking", "id": id})
}

#[test]
fn the_row_that_is_proved_is_the_one_whose_page_was_fetched() {
    let scene = Scene::new();
    let joint = with(checking("a177"), json!({"joint": true}));
    prove_account(&scene, json!([[joint, checking("a277")]]), &[]).ok();
    assert_eq!(scene.site.provers_requests().last().unwrap(), "GET /account/a277");
}

#[test]
fn a_borrower_can_name_the_row_on_any_page_but_not_one_that_the_list_lacks() {
    let scene = Scene::new();
    let naming = |id| ["--var", id, "--allow", harbor::HOST];
    let [first, second] = ["a177", "a277"].map(checking);
    for rows in [json!([[first, second]]), json!([[first], [second]])] {
        prove_account(&scene, rows.clone(), &naming("account=a277")).ok();
        prove_account(&scene, rows, &naming("account=a377")).refused(1, "isn't the one");
    }
}

#[test]
#[should_panic(expected = "--var account=ID")]
fn known_issue_only_a_lists_first_page_fills_a_later_request() {
    let ran =
        prove_account(&Scene::new(), json!([[{"type": "loan", "id": "a177"}], [checking("a277")]]), &[]);
    assert_eq!(ran.code, 0, "{}", ran.stdout);
}

#[test]
fn a_login_that_is_renewed_outside_the_proved_sessions_is_not_shown() {
    let scene = Scene::new();
    let skeleton = json!({"id": "{owner}", "name": "{holder}", "memo": "{memo}"});
    let memo = json!({"memo": {"type": "text", "show": true}});
    let after_a_lookup = json!([
        scene.request("/me", json!({"json": {"id": "{owner}", "account": "{account}"}})),
        scene.request("/account/{{account}}", json!({"json": skeleton}))
    ]);
    let fetched_again = json!([scene.request("/list?p={{page}}", json!({"json": skeleton, "pages": 2}))]);
    let with_account = with(memo.clone(), json!({"account": {"type": "id"}}));
    for (requests, fields, renewal) in [
        (after_a_lookup.clone(), with_account.clone(), RENEWAL),
        (after_a_lookup, with_account, CUT_RENEWAL),
        (fetched_again, memo, RENEWAL),
    ] {
        scene.write(requests, fields, json!({}));
        let prove = |memo: &'static str| {
            let (headers, mut renewal) = (scene.site.headers.clone(), renewal);
            scene.site.serve(move |visit| {
                *headers.lock().unwrap() = std::mem::take(&mut renewal);
                Some(match visit.line.as_str() {
                    "GET /me" => (200, json!({"id": "48210937", "account": "a77"}).to_string()),
                    "GET /list?p=2" => (404, "{}".into()),
                    _ => (200, with(page(), json!({"memo": memo})).to_string()),
                })
            });
            _ = std::fs::remove_file(scene.stage.cluster.path("page.capture"));
            scene.prove("/me", &["--keep", "page.capture"])
        };
        prove("rent").ok();
        prove(RENEWED).refused(1, "the cookie S");
        scene
            .stage
            .run(&["disclose", "page.capture", "-o", "again.proof", "--will-review"])
            .refused(1, "the cookie S");
    }
}

#[test]
fn a_list_by_cursor_stops_at_a_page_that_no_proof_can_have() {
    let scene = Scene::new();
    let skeleton = json!({"id": "{owner}", "name": "{holder}", "next": "{next}", "notes": "{skip}",
        "rows": [{"id": "{tx}", "pay": "{pay}"}]});
    let pages = json!({"most": 3, "cursor": "next", "url": scene.site.url("/tx?c={{next}}")});
    let body = |next, notes: usize| {
        with(page(), json!({"next": next, "notes": "x".repeat(notes), "rows": [{"id": next, "pay": 100}]}))
            .to_string()
    };
    for second in [(200, body("c3", 2 << 20)), (204, String::new())] {
        let first = (200, body("c2", 1));
        scene.site.serve(move |visit| Some(if visit.line == "GET /tx" { &first } else { &second }.clone()));
        let prove = |list: Value, bound: &str| {
            let changes = json!({"json": skeleton, "pages": pages, "lists": {"/rows": list}});
            let fields =
                json!({"tx": {"type": "id"}, "pay": {"type": "amount", "like": "1234", bound: "100"}});
            scene.write(json!([scene.request("/tx", changes)]), fields, json!({}));
            scene.prove("/tx", &[])
        };
        prove(json!({"take": "some", "most": 2, "distinct": "tx"}), "sum_at_least").ok();
        let capped = prove(json!({"take": "all", "most": 4, "end": {"cursor": true}}), "sum_at_most");
        assert_eq!(capped.code, 1, "{}", capped.stdout);
    }
}

#[test]
fn a_cursor_that_no_proof_ties_is_named_as_the_borrowers_choice() {
    let scene = Scene::new();
    let chosen = |list: Value| {
        let changes = json!({"json": {"id": "{owner}", "name": "{holder}", "next": "{next}", "rows": [{"id": "{tx}"}]},
            "pages": {"most": 3, "cursor": "next", "url": scene.site.url("/tx?c={{next}}")}, "lists": {"/rows": list}});
        scene.write(json!([scene.request("/tx", changes)]), json!({"tx": {"type": "id"}}), json!({}));
        scene.stage.run(&["template", "check", "template.json"]).ok()["chosen"]["next"].take()
    };
    assert!(chosen(json!({"take": "some", "most": 2, "distinct": "tx"})).is_string());
    assert!(chosen(json!({"take": "all", "most": 4, "end": {"cursor": true}})).is_null());
}

#[test]
fn a_trial_takes_a_pasted_address_that_also_fits_a_later_request_as_a_proof_does() {
    let scene = Scene::new();
    let summary =
        scene.request("/accounts/summary", json!({"json": {"id": "{owner}", "account": "{account}"}}));
    let requests = json!([summary, scene.request("/accounts/{{account}}", json!({}))]);
    scene.write(requests, json!({"account": {"type": "id"}}), json!({}));
    scene.site.serve(|visit| {
        Some(match visit.line.as_str() {
            "GET /accounts/summary" => (200, json!({"id": "48210937", "account": "a177"}).to_string()),
            "GET /accounts/a177" => (200, page().to_string()),
            _ => (404, "{}".into()),
        })
    });
    scene.prove("/accounts/summary", &[]).ok();
    let (url, cookie) = (scene.site.url("/accounts/summary"), format!("S={LOGIN}"));
    scene.run(&["template", "try", "template.json", &url], &["-b", &cookie, "--allow", "reads"]).ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_login_that_may_have_been_renewed_in_a_failed_session_is_not_shown() {
    let error = after_a_failed_session(RENEWED).await.unwrap_err();
    assert!(error.to_string().contains("the cookie that may have been renewed"), "{error}");
    after_a_failed_session("Rent for May").await.unwrap();
}

/// Proves a page that shows `memo`, at a bank that renews the login in a first session which is never read.
async fn after_a_failed_session(memo: &'static str) -> Result<(), blindnotary_client::Error> {
    let stage = Stage::new(2, &[]);
    let scene = Scene { site: Site::start(&stage), stage, approves_gets: true };
    let skeleton = json!({"id": "{owner}", "name": "{holder}", "memo": "{memo}", "key": "{skip}"});
    scene.write(
        json!([scene.request("/me", json!({"json": skeleton}))]),
        json!({"memo": {"type": "text", "show": true}}),
        json!({}),
    );
    let (headers, mut renewal) = (scene.site.headers.clone(), RENEWAL);
    scene.site.serve(move |_| {
        *headers.lock().unwrap() = std::mem::take(&mut renewal);
        Some((200, with(page(), json!({"memo": memo, "key": RENEWED})).to_string()))
    });
    let (proving, puppet) =
        scene.prove_by_puppet("attesting", |world| world.lines.iter_mut().for_each(|line| line.cut = true));
    puppet.show(proving).finish().await.map(drop)
}
