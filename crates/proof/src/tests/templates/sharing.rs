//! Banks with a fault that a borrower could use in a shared session: a length in characters, answers out of order, or a
//! login that lasts for the connection.

use super::{pipelines::*, *};

const COOKIE: &str = "Cookie: S=«sid»\r\n";

/// A template of two requests with these fields, which share a session.
fn two(fields: [Value; 2]) -> Loan {
    let request = |index: usize| json!({"url": format!("https://harbor.test/{index}"), "headers": {"Cookie": "S={{sid}}"}, "fields": fields[index]});
    let template =
        json!({"version": 1, "link": "sid", "link_by_login": true, "requests": [request(0), request(1)]});
    grouped(Loan::new(template), &[&[0, 1]])
}

fn answered(first: &str, second: &str) -> Exchange {
    joined(vec![(get("/0", COOKIE, "").0, first.to_owned()), (get("/1", COOKIE, "").0, second.to_owned())])
}

/// The response of a server that counts characters, where the accents in place of `*` push `surplus` past the length.
fn miscounted(content_type: &str, page: &str, surplus: &str) -> String {
    page_of(content_type, &page.replace('*', &"é".repeat(surplus.len()))) + surplus
}

fn page_of(content_type: &str, body: &str) -> String {
    page(content_type, body).replacen("OK\r\n", "OK\r\nState: on\r\n", 1)
}

fn funds() -> Value {
    json!({"funds": {"select": "/funds", "at_least": "5000"}})
}

/// Asserts that no format gets the shared session past a lender.
#[track_caller]
fn cannot_share(fields: [Value; 2], exchange: &Exchange, formats: &[u8], words: &str) {
    let mut loan = two(fields);
    for &format in formats {
        let kind = if format == 4 { Kind::Response } else { Kind::Policy };
        refused(loan.fetch(exchange.clone()).verdict_in_format(format), kind, words);
    }
}

#[test]
fn a_memo_that_looks_like_the_end_of_a_page_cannot_spell_the_next() {
    let forged = json_page(r#"{"funds":9000}"#) + "\n" + &json_page(r#"{"funds":12}"#).replace("HTTP", "x");
    let [body, name, state] =
        ["body", "#name", "header:State"].map(|select| json!({"it": {"select": select}}));
    for (content_type, start, fields) in [
        ("text/csv", "memo\n*\n</html>", &body),
        ("text/plain", "[memos]\n*\n", &body),
        ("text/html", "<html><p id=name>Ann</p>*<a title=\"</html>", &name),
        ("text/html", "<html><p id=name>Ann</p>*<!--</html>", &name),
        ("text/html", "<html><p id=name>Ann</p>*</html><script>memo=`</html>", &name),
        ("text/html", "<html>*<a title=\"</html>", &body),
        ("text/html", "<html>*<a title=\"</html>", &state),
    ] {
        let exchange = answered(&miscounted(content_type, start, &forged), "");
        cannot_share([fields.clone(), funds()], &exchange, &[3, 4], "no field reads this page to the end");
    }
    let rich = json_page(r#"{"funds":9000}"#);
    for (content_type, whole, fields) in [
        ("text/html", "<html><p id=name>Ann</p><a title=\"</html>\"></a></html>\n", &name),
        ("text/html", "<html><p id=name>Ann</p></html>", &name),
        ("text/plain", r#"{"name":"Ann"}"#, &json!({"it": {"select": "/name"}})),
    ] {
        assert!(
            two([fields.clone(), funds()])
                .fetch(answered(&page_of(content_type, whole), &rich))
                .prove()
                .is_ok()
        );
    }
    // Release 0.3.0 made such proofs.
    let exchange = answered(&page_of("text/plain", r#"{"name":"Ann"}"#), &rich);
    assert!(two([body, funds()]).fetch(exchange).verdict_in_format(3).is_ok());
}

#[test]
fn a_memo_cannot_pass_for_the_markers_answer() {
    let template = |version| {
        let field = if version == 2 {
            json!({"select": "body", "members": "any"})
        } else {
            json!({"select": "body"})
        };
        let fields = json!({"statement": field});
        let request = json!({"url": "https://harbor.test/", "content_type": "text/csv", "fields": fields});
        Loan::new(json!({"version": version, "requests": [request]}))
    };
    let answered = |response: String| with_marker((get("/", "", "").0, response));
    let csv = |surplus: &str| miscounted("text/csv", "memo,sum\n*,1\n", surplus).replace("State: on\r\n", "");
    for surplus in [
        "HTTP/1.1 200 OK,1\nfee,-9000\n",
        "HTTP/1.1 200 OK,1;fee,-9000",
        "HTTP/1.1 200 OK\nfee: «-9000HTTP/1.1 200 OK»\nfee: ",
        "HTTP/1.1 200 OK\n\n«fee,-9000\n»",
    ] {
        refused(template(2).fetch(answered(csv(surplus))).lie(), Kind::Selector, "cut short");
        refused(template(1).fetch(answered(csv(surplus))).verdict_in_format(3), Kind::Policy, "cut short");
    }
    assert_eq!(template(2).fetch(answered(csv(""))).lie().err(), None);
}

#[test]
fn pages_that_a_server_could_have_swapped_cannot_share_a_session() {
    let fields = || [funds(), json!({"debt": {"select": "/debt", "at_most": "100"}})];
    let [checking, card] = [r#"{"funds":12,"debt":0}"#, r#"{"funds":9000,"debt":8000}"#].map(json_page);
    cannot_share(fields(), &answered(&card, &checking), &[4], "may have swapped them");
    let hiding = checking.replace("funds", "«funds»");
    refused(two(fields()).fetch(answered(&card, &hiding)).lie(), Kind::Disclosure, UNPROVED);
    assert!(two(fields()).fetch(answered(&card, &json_page(r#"{"debt":0}"#))).prove().is_ok());

    // Which rows a list has is the borrower's to arrange, so that tells no page from another.
    let rows = |kind: &str| json!({kind: {"select": format!("$.rows[?@.kind=='{kind}'].sum")}});
    let [one, other] =
        ["a", "b"].map(|kind| json_page(&format!(r#"{{"rows":[{{"kind":"{kind}","sum":1}}]}}"#)));
    cannot_share([rows("a"), rows("b")], &answered(&one, &other), &[4], "may have swapped them");
    assert!(
        !two([rows("a"), rows("b")]).template.may_precede(0, 1) && two(fields()).template.may_precede(0, 1)
    );
}

#[test]
fn no_request_follows_one_that_may_log_in_the_connection() {
    let run = |first: &str, format| {
        let mut template: Value = serde_json::from_str(&links::by_field().template.to_json()).unwrap();
        template["requests"][0]["headers"]["Authorization"] = json!(format!("{first} {{{{token}}}}"));
        let mut loan = grouped(Loan::new(template), &[&[0, 1]]);
        assert_eq!(loan.template.may_precede(0, 1), first == "Bearer");
        let (request, response) = joined(vec![links::me("47110"), links::money("47110")]);
        loan.fetch((request.replace("Bearer", first), response)).verdict_in_format(format)
    };
    assert!(run("Bearer", 3).is_ok() && run("Bearer", 4).is_ok());
    refused(run("Negotiate", 3), Kind::Policy, "log in the whole connection");
    refused(run("Negotiate", 4), Kind::Response, "log in the whole connection");
}

#[test]
fn pages_that_share_a_session_of_format_3_are_only_genuine_by_default() {
    let mut loan = two(["funds", "debts"].map(|name| json!({name: {"select": "body"}})));
    let proof = loan.fetch(answered(&json_page("[1]"), &json_page("[2]"))).proof_in_format(3);
    let verdict =
        |allow_v1_template| verify(&proof, &Policy { allow_v1_template, ..loan.policy() }, loan.world.now_ms);
    refused(verdict(false), Kind::Policy, "--allow-v1-template");
    assert!(verdict(true).unwrap().is_valid());
}

/// Nothing in such a proof tells which request a page answers, and this lender has accepted that risk.
#[test]
#[should_panic(expected = "swapped pages were valid")]
fn known_issue_a_proof_of_format_3_relies_on_answers_in_order() {
    let mut loan = two([funds(), json!({"debt": {"select": "/debt", "at_most": "100"}})]);
    let [checking, card] = [r#"{"«funds»":«12»,"debt":0}"#, r#"{"funds":9000,"debt":8000}"#].map(json_page);
    assert!(loan.fetch(answered(&card, &checking)).verdict_in_format(3).is_err(), "swapped pages were valid");
}
