//! The limit on the work that one proof can ask of a verifier.

use super::*;
use crate::tape::Effort;

/// A proof of `count` fetches of one page, with these fields.
fn fetched(count: usize, fields: Value, response: &str) -> (Loan, Vec<u8>) {
    let requests = json!([{"url": "https://harbor.test/", "fields": fields}]);
    let mut loan = Loan::new(json!({"version": 1, "notaries": count, "requests": requests}));
    (0..count).for_each(|_| _ = loan.fetch((get("/", "", "").0, response.to_owned())));
    let proof = loan.lying_proof();
    (loan, proof)
}

fn spent(proof: &[u8]) -> u64 {
    let effort = Effort::default();
    Claim::parse(proof).unwrap().claim.read_within(&effort).unwrap();
    Effort::MAX - effort.left()
}

#[test]
fn all_pages_of_a_proof_share_one_limit_and_make_each_shape_once() {
    let cost = |count, field: Value, page: &str| spent(&fetched(count, json!({"it": field}), page).1);
    let html = page("text/html", &format!("<p id=a>Ann</p>{}", "<div>".repeat(400)));
    let [one, three] = [1, 3].map(|count| cost(count, json!({"select": "#a"}), &html));
    assert!(one > 8 * 400 * 400 / 2 && three == 3 * one, "{one}, {three}");
    let bound = json!({"select": "/a", "at_least": "5"});
    let [one, three] = [1, 3].map(|count| cost(count, bound.clone(), &json_page(r#"{"a":«6»}"#)));
    assert!(three < one + one / 10, "{one}, {three}");
}

#[test]
fn a_costly_proof_of_another_template_is_refused_before_it_is_read_through() {
    let bound = |digit| {
        (format!("f{digit}"), json!({"select": "/a", "at_least": format!("0.{}{digit}", "1".repeat(21))}))
    };
    let (loan, proof) = fetched(1, Value::from_iter([1, 2].map(bound)), &json_page(r#"{"a":«6»}"#));
    assert!(verify(&proof, &loan.policy(), loan.world.now_ms).is_ok());
    let other = crate::Form::Template(of_fields(json!({"a": {"select": "/a"}})).template.into());
    let policy = Policy { form: other, ..loan.policy() };
    refused(verify(&proof, &policy, loan.world.now_ms), Kind::TooLarge, "isn't of the template");
}

/// Any borrower can have a session with a server of their own attested, and choose its page.
#[test]
fn a_proof_from_another_server_is_refused_before_a_large_page_is_read() {
    use std::io::Write;
    let mut zipping = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
    write!(zipping, "<p id=a>Ann</p>{}</html>", " ".repeat(2 << 20)).unwrap();
    let world = World::new();
    let response = ok("Content-Type: text/html\r\nContent-Encoding: gzip\r\n", &zipping.finish().unwrap());
    let mut disclosure = reveal(&["#a"]);
    disclosure.reveal.extend(crate::Disclosure::body().reveal);
    let (proof, _) = world.exchange(GET, response).disclose(&disclosure).unwrap();
    let at = |url, roots: &crate::Roots| {
        let policy = Policy { roots: roots.clone(), ..Policy::url(world.trust.clone(), url).unwrap() };
        verify(&proof, &policy, world.now_ms)
    };
    assert!(at("https://harbor.test/page", &world.roots).is_ok());
    refused(at("https://other.test/page", &world.roots), Kind::TooLarge, "isn't of the template");
    refused(at("https://harbor.test/page", &Default::default()), Kind::TooLarge, "isn't of the template");
}

/// Release 0.3.0 didn't count the building of a tree.
#[test]
fn a_stored_proof_is_read_though_it_costs_more_than_a_new_one_may() {
    let world = World::new();
    let html = format!("<p id=a>Ann</p>{}{}</html>", "<div>".repeat(500), "<!>".repeat(1_100_000));
    let response = page("text/html", &html);
    let mut recording = world.exchange(GET, &response).recording;
    as_version_2(&mut recording);
    let claim = crate::tests::liar::claim(&world.attest(recording), GET, &response, &reveal(&["#a"]));
    let claim = claim.of_edition(blindnotary_page::Edition::V3);
    let effort = claim.effort();
    let limit = effort.left();
    assert_eq!(claim.read_within(&effort).err(), None);
    assert!(limit - effort.left() > Effort::MAX);
}

#[test]
#[should_panic(expected = "a small proof takes much of the limit")]
fn known_issue_a_small_proof_of_the_lenders_own_bank_is_costly() {
    use std::io::Write;
    let mut zipping = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
    write!(zipping, "<p id=a>Ann</p>{}{}</html>", "<div>".repeat(500), "<!>".repeat(500_000)).unwrap();
    let world = World::new();
    let response = ok("Content-Type: text/html\r\nContent-Encoding: gzip\r\n", &zipping.finish().unwrap());
    let mut disclosure = reveal(&["#a"]);
    disclosure.reveal.extend(crate::Disclosure::body().reveal);
    let (proof, _) = world.exchange(GET, response).disclose(&disclosure).unwrap();
    let url = Policy::url(world.trust.clone(), "https://harbor.test/page").unwrap();
    verify(&proof, &Policy { roots: world.roots.clone(), ..url }, world.now_ms).unwrap();
    assert!(proof.len() < 1 << 20);
    assert!(spent(&proof) < Effort::MAX / 4, "a small proof takes much of the limit");
}
