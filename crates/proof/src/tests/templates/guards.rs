//! Checks of a template's proof that no other test would miss if they were left out.

use std::io::Write;

use flate2::write::GzEncoder;

use super::*;
use crate::MAX_BODY;

fn of_a() -> Loan {
    of_fields(json!({"a": {"select": "/a"}}))
}

fn exchange() -> Exchange {
    get("/", "", r#"{"a":1}"#)
}

/// Adds a session whose server compresses `body`. Only an honest prover can use it.
fn fetch_compressed(loan: &mut Loan, request: &str, body: &[u8]) {
    let mut zipped = GzEncoder::new(Vec::new(), flate2::Compression::fast());
    zipped.write_all(body).unwrap();
    let response = ok("Content-Type: text/json\r\nContent-Encoding: gzip\r\n", &zipped.finish().unwrap());
    let mut recording = loan.world.exchange(request, response).recording;
    recording.binding = Binding::for_template(LOAN, loan.template.hash());
    recording.statement.binding = recording.binding.digest();
    loan.sessions.push((loan.world.attest(recording), Exchange::default()));
}

#[test]
fn every_session_and_every_field_has_a_pick() {
    let mut loan = of_a();
    let proof = loan.fetch(exchange()).lying_proof();
    for (picks, words) in [(vec![], "needs picks for 1 pages"), (vec![vec![]], "a pick for each field")] {
        let Claim::Template(claim) = Claim::parse(&proof).unwrap().claim else { panic!("another claim") };
        refused(TemplateClaim { picks, ..claim }.read(None, &Default::default()), Kind::Format, words);
    }
}

#[test]
fn a_shown_hole_has_one_value_of_its_stated_length() {
    let mut loan =
        Loan::new(json!({"version": 1, "holes": {"id": {"shown": true, "length": 2}}, "requests": [{
            "url": "https://harbor.test/{{id}}",
            "fields": {"id": {"select": "/id", "equals": "{{id}}"}}
        }]}));
    let mut fetch = |target| loan.fetch(get(target, "", r#"{"id":"12"}"#)).lie();
    assert!(fetch("/12").is_ok());
    refused(fetch("/13"), Kind::Selector, "is both");
    refused(fetch("/123"), Kind::Request, "3 characters");
}

/// The field's place is one in the inflated body, where the relation would read the compressed one.
#[test]
fn a_compressed_field_cannot_equal_a_hidden_hole() {
    let mut loan = Loan::new(json!({"version": 1, "requests": [{
        "url": "https://harbor.test/{{id}}",
        "fields": {"id": {"select": "/id", "equals": "{{id}}"}, "page": {"select": "body"}}
    }]}));
    fetch_compressed(&mut loan, &get("/12", "", "").0, br#"{"id":"12"}"#);
    refused(loan.prove(), Kind::Selector, "can equal a hidden hole");
}

#[test]
fn pages_that_inflate_beyond_the_limit_together_are_refused() {
    let request = |number: usize| {
        let fields = json!({number.to_string(): {"select": "body"}});
        json!({"url": format!("https://harbor.test/{number}"), "headers": {"Cookie": "S={{login}}"}, "fields": fields})
    };
    let prove = |lens: &[usize]| {
        let requests = Vec::from_iter((0..lens.len()).map(request));
        let mut loan =
            Loan::new(json!({"version": 1, "link": "login", "link_by_login": true, "requests": requests}));
        for (number, &len) in lens.iter().enumerate() {
            fetch_compressed(
                &mut loan,
                &get(&format!("/{number}"), "Cookie: S=ann\r\n", "").0,
                &vec![b'1'; len],
            );
        }
        let proof = loan.honest_proof(&reviewed())?;
        verify(&proof, &loan.policy(), loan.world.now_ms)
    };
    assert!(prove(&[9, MAX_BODY]).is_ok());
    refused(prove(&[2, MAX_BODY, MAX_BODY, MAX_BODY, MAX_BODY]), Kind::TooLarge, "the pages together");
}

#[test]
fn a_proof_of_another_server_is_named_as_that() {
    let mut loan = of_a();
    let proof = loan.fetch(exchange()).lying_proof();
    loan.template = Template::parse(&loan.template.to_json().replace("harbor.test", "bank.test")).unwrap();
    refused(verify(&proof, &loan.policy(), loan.world.now_ms), Kind::Policy, "not of bank.test");
}

#[test]
fn the_borrower_learns_why_a_template_is_not_met() {
    let mut loan = of_a();
    let (request, response) = get("/", "", "{}");
    refused(loan.fetch((request, response.replace("200", "401"))).prove(), Kind::Response, "status 401");
    let choices = Choices { picks: [("a".to_owned(), 1)].into(), ..Choices::default() };
    refused(loan.fetch(exchange()).honest_proof(&choices), Kind::Usage, "no field a with any");

    let fields = json!({"a": {"select": "/a"}});
    let mut loan = Loan::new(
        json!({"version": 1, "notaries": 2, "requests": [{"url": "https://harbor.test/", "fields": fields}]}),
    );
    loan.fetch(exchange()).fetch(exchange());
    let capture = loan.capture();
    let draft = |capture: &TemplateCapture| capture.draft(Default::default(), &Choices::default());
    let short = TemplateCapture { captures: capture.captures[..1].to_vec(), ..capture.clone() };
    refused(draft(&short), Kind::Usage, "needs 2 sessions");
    let checked = draft(&capture).unwrap().check(&loan.world.roots).unwrap();
    refused(
        checked.attach(&capture.attestations(), &loan.policy().trust),
        Kind::Policy,
        "2 different notaries",
    );
}

/// With one request there is no link for a certificate to get around.
#[test]
fn a_lone_request_may_go_to_a_server_that_asks_for_a_certificate() {
    let world = World::in_mode(blindnotary_tls::Mode::ALL[4], "--only tls13 --client-certificate optional");
    assert!(Loan { world, ..of_a() }.fetch(exchange()).lie().unwrap().is_valid());
}
