//! Each word that the lender's report has of a page must have been on the borrower's screens.

use std::collections::BTreeSet;

use base64::{Engine, prelude::BASE64_STANDARD};

use super::*;

/// The canaries of a text: `Canary` and one letter.
fn canaries_in(text: &str) -> BTreeSet<&str> {
    text.match_indices("Canary").map(|(at, name)| &text[at..=at + name.len()]).collect()
}

/// Gives each `@` a canary of its own.
fn marked(text: &str) -> String {
    let mut letters = 'a'..='z';
    text.chars()
        .map(|it| if it == '@' { format!("Canary{}", letters.next().unwrap()) } else { it.into() })
        .collect()
}

/// What every host draws of a screen. A phone saves no file, and draws only a report's requests and responses.
fn drawn(screen: &str) -> String {
    let mut screen: Value = serde_json::from_str(screen).unwrap();
    for block in screen["details"].as_array_mut().unwrap().iter_mut().filter(|it| it["type"] == "report") {
        *block = block["report"]["sessions"].take();
    }
    screen.to_string()
}

impl Scene {
    /// Shares a proof, and gives the consent, the review without its details, and all that the lender can read.
    async fn shares_no_unseen_canary(&self, template: &Value) -> [String; 3] {
        let mut host = self.apply(template).await;
        let review = host.reach(Review).await.text();
        host.share(&self.stage).await;
        let report = self.inspect();
        let mut lenders = report.to_string();
        for document in report["documents"].as_array().into_iter().flatten() {
            let bytes = BASE64_STANDARD.decode(document["base64"].as_str().unwrap()).unwrap();
            lenders += &String::from_utf8_lossy(&bytes);
        }
        let seen = drawn(&review);
        let unseen = &canaries_in(&lenders) - &canaries_in(&seen);
        assert!(unseen.is_empty(), "{unseen:?} are not in {seen}");
        [host.consent, serde_json::from_str::<Value>(&review).unwrap()["blocks"].to_string(), lenders]
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_review_has_each_word_of_a_hidden_page_that_the_lender_gets() {
    let scene = Scene::new();
    let json = json!({ "json": { "name": "{name}", "sum": "{balance}", "memo": "{value}" } });
    let mut outlined = scene.template(json.clone());
    let request = outlined["requests"][0].as_object_mut().unwrap();
    request.remove("json");
    request.insert("content_type".into(), "text/html".into());
    request.insert("outline".into(), json!(["<html><h1>{name}</h1><p>{balance}</p><p>{text}</p></html>"]));
    for (template, page, changes) in [
        (scene.template(json), r#"{"name":"@","sum":6000,"memo":"@"+}"#, ["", r#","@":"@","@":true"#]),
        (
            outlined,
            "<html><h1>@</h1><p>6000</p><p>@</p>+</html>",
            ["", r#"<Canaryz></Canaryz><p @ title="@">@</p>"#],
        ),
    ] {
        for change in changes {
            let body = marked(&page.replace('+', change));
            scene.site.serve(move |_| Some((200, body.clone())));
            let [consent, review, lenders] = scene.shares_no_unseen_canary(&template).await;
            assert!(consent.contains("not the amount") && !lenders.contains("Canaryb"));
            assert_eq!(canaries_in(&review), canaries_in(&lenders));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_review_has_each_word_of_a_table_and_the_consent_denies_none() {
    let scene = Scene::new();
    let row = json!({ "on": "{date}", "text": "{memo}", "sum": "{amount}", "left": "{balance}", "card": "{value}" });
    let table = json!({ "json": { "account": "{account}", "city": "{value}", "rows": [row] }, "partial": true,
        "dates": { "like": "2026-12-31" }, "amounts": { "like": "1234" } });
    let mut list =
        scene.me(json!({ "url": scene.site.url("/rows"), "document": "Payments", "table": table }));
    list.as_object_mut().unwrap().remove("json");
    let me = scene.me(json!({ "json": { "name": "{name}", "sum": "{balance}" } }));
    let template = with(scene.of_requests(json!([me, list])), json!({ "link_by_login": true }));
    for change in ["", r#","@":"@""#] {
        let row = |day| format!(r#"{{"on":"2025-02-0{day}","text":"@","sum":1,"left":600{day},"card":"@"}}"#);
        let rows = Vec::from_iter((1..=7).map(row)).join(",");
        let body = marked(&format!(r#"{{"account":"@","city":"@","rows":[{rows}]{change}}}"#));
        let all = body.clone();
        scene.site.serve(move |visit| match &*visit.line {
            "GET /me" => ok(json!({ "name": "Ann", "sum": 6007 })),
            _ => Some((200, body.clone())),
        });
        let [consent, review, lenders] = scene.shares_no_unseen_canary(&template).await;
        assert_eq!(canaries_in(&lenders), canaries_in(&all));
        assert_eq!(scene.inspect()["sessions"][1]["request_index"], 1);
        assert!(!consent.contains("not the amount") && consent.contains("may show the value itself"));
        let blocks: Vec<Value> = serde_json::from_str(&review).unwrap();
        let copy =
            BASE64_STANDARD.decode(blocks.iter().find_map(|it| it["base64"].as_str()).unwrap()).unwrap();
        assert_eq!(canaries_in(str::from_utf8(&copy).unwrap()).len(), 14, "each row has two");
        for words in ["Canarya", "card: Canaryd", "left: 6001"] {
            assert!(review.contains(words), "no {words} in {review}");
        }
    }
}
