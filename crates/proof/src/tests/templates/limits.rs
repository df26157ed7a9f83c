//! Which server and which page answered, and where no verifier can tell.

use super::*;

fn asking(version: u8, host: &str, more: Value) -> Value {
    let mut request = json!({"url": format!("https://{host}/"), "fields": {"a": {"select": "/a"}}});
    request.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    json!({"version": version, "requests": [request]})
}

#[test]
fn version_2_takes_a_wildcard_certificate_only_if_it_is_pinned() {
    let check = |more: Value, names: &[&str]| {
        let template = Template::parse(&asking(2, "www.harbor.test", more).to_string()).unwrap();
        template
            .check_wildcard(&template.requests()[0], &Vec::from_iter(names.iter().map(|&it| it.to_owned())))
    };
    assert!(check(json!({}), &["*.harbor.test"]).is_err());
    assert!(check(json!({}), &["*.harbor.test", "www.harbor.test"]).is_ok());
    assert!(check(json!({"certificate": {"names": ["*.harbor.test"]}}), &["*.harbor.test"]).is_ok());
}

/// A bank's page is the same whether the money has been there for a year or came from the first page's account a
/// second ago, and whether the bank or a sandbox with its certificate sent it. Only the time can be held against it.
#[test]
fn money_that_moves_within_the_window_gives_the_same_pages_as_money_that_stays() {
    let pages = |moves: bool| {
        let (mut checking, mut savings) = (6000, if moves { 0 } else { 6000 });
        let first = format!(r#"{{"owner":47110,"balance":«{checking}»}}"#);
        if moves {
            std::mem::swap(&mut checking, &mut savings);
        }
        [
            get("/checking", "", &first),
            get("/savings", "", &format!(r#"{{"owner":47110,"balance":«{savings}»}}"#)),
        ]
    };
    assert_eq!(pages(true), pages(false));
    let requests = ["checking", "savings"].map(|name| {
        let fields = json!({name: {"select": "/balance", "at_least": "5000"}, name.to_uppercase(): {"select": "/owner", "equals": "{{id}}"}});
        json!({"url": format!("https://harbor.test/{name}"), "fields": fields})
    });
    let holes = json!({"id": {"alphabet": "0-9", "length": 5}});
    let mut loan = Loan::new(json!({"version": 2, "link": "id", "holes": holes, "requests": requests}));
    let mut apart = |ms: u64| {
        let [first, second] = pages(true);
        loan.fetch_with(first, links::at(0, 0)).fetch_with(second, links::at(ms, ms)).prove()
    };
    assert!(apart(60_000).is_ok());
    refused(apart(60_001), Kind::Policy, "apart");
}

fn upload(version: u8) -> Result<Verified> {
    let mut loan =
        Loan::new(asking(version, "harbor.test", json!({"url": "https://harbor.test/files/{{id}}"})));
    loan.fetch(get("/files/«7»", "", r#"{"a":"Written by the borrower"}"#));
    let policy = Policy { allow_v1_template: false, ..loan.policy() };
    verify(&loan.lying_proof(), &policy, loan.world.now_ms)
}

#[test]
fn in_version_2_a_hole_names_no_upload_unless_the_author_has_ruled_that_out() {
    refused(upload(2), Kind::Policy, "no_uploads");
}

#[test]
fn version_1_cannot_rule_out_an_upload_and_is_valid_only_where_no_hole_can_name_one() {
    refused(upload(1), Kind::Policy, "{{id}} needs \"no_uploads\"");
    let mut loan = Loan::new(asking(1, "harbor.test", json!({"headers": {"Cookie": "sid={{sid}}"}})));
    loan.fetch(get("/", "Cookie: sid=«7»\r\n", r#"{"a":"Ann"}"#));
    let policy = Policy { allow_v1_template: false, ..loan.policy() };
    assert!(verify(&loan.lying_proof(), &policy, loan.world.now_ms).unwrap().is_valid());
}
