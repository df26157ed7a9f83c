//! A lying prover for each claim that format 5 adds to the shape's own. Each would succeed without that claim.

use blindnotary_template::shape::{Header, NewName};
use blindnotary_tls::{Mode, Version, record::ContentType};

use super::*;
use crate::{
    evidence::Excerpt,
    evidence::{Decryption, Evidence},
    shaped::claim::VersionedEvidence,
};

/// The parts of a plan's first session that a liar alters.
pub(super) trait Parts {
    fn evidence(&mut self) -> &mut Evidence;
    fn headers(&mut self) -> &mut Vec<Header>;
}

impl Parts for Plan {
    fn evidence(&mut self) -> &mut Evidence {
        let VersionedEvidence::V1(evidence) = &mut self.claim.sessions[0].evidence;
        evidence
    }

    fn headers(&mut self) -> &mut Vec<Header> {
        &mut self.claim.sessions[0].heads[0].headers
    }
}

impl Loan {
    /// Has a session that gets the `real` response, and claims of it all that would be true of the `pretended` one.
    pub(super) fn pretend(&mut self, real: &str, pretended: &str) -> Result<Verified> {
        assert_eq!(real.len(), pretended.len());
        let mut plan = self.only(pretended).plan();
        let Decryption::Part { text, .. } = plan.evidence().response.clone() else {
            panic!("it hides nothing")
        };
        let recording = &self.only(real).sessions[0].1.recording;
        let in_request = plan.evidence().sent().unwrap().hidden;
        *plan.evidence() =
            recording.evidence(&recording.decrypt()?, &in_request, std::slice::from_ref(&(0..1)))?;
        let Decryption::Part { text: own, .. } = &mut plan.evidence().response else {
            panic!("it hides nothing")
        };
        *own = text;
        self.submit(&plan)
    }
}

#[test]
fn the_liars_harness_proves_what_is_true() {
    let mut loan = Loan::new(&funds());
    assert!(loan.only(&page(FUNDED)).lie(|_| {}).unwrap().is_valid());
    assert!(loan.pretend(&page(&FUNDED.replace("8200", "9100")), &page(FUNDED)).unwrap().is_valid());
}

#[test]
fn the_head_and_the_body_that_are_read_are_the_servers() {
    let mut loan = Loan::new(&funds());
    let honest = page(FUNDED);
    for (from, to) in [("8200", "4999"), ("Ann", "Bob"), ("200 OK", "500 OK"), ("/json", "/yaml")] {
        refused(loan.pretend(&honest.replace(from, to), &honest), Kind::Disclosure, UNPROVED);
    }
}

#[test]
fn a_header_for_age_can_be_neither_left_out_nor_changed() {
    let mut loan = Loan::new(&funds());
    loan.only(&page_with("Age: 90000\r\n", FUNDED));
    assert_eq!(reason(loan.lie(|_| {})), "age");
    refused(loan.lie(|plan| plan.headers().retain(|it| it.name != "age")), Kind::Disclosure, UNPROVED);
    let rejuvenate = |plan: &mut Plan| {
        plan.headers().iter_mut().for_each(|it| it.value = it.value.replace("90000", "00001"))
    };
    refused(loan.lie(rejuvenate), Kind::Disclosure, UNPROVED);
}

#[test]
fn a_false_length_cannot_cut_an_error_off_the_page() {
    let mut loan = Loan::new(&funds());
    let pretended = page(FUNDED) + "\r\n\r\n";
    refused(loan.pretend(&page(&format!("{FUNDED}oops")), &pretended), Kind::Disclosure, UNPROVED);
    refused(loan.pretend(&(page(FUNDED) + "oops"), &pretended), Kind::Disclosure, UNPROVED);
    loan.has_marker = true;
    refused(
        loan.pretend(&(page(FUNDED) + "An error"), &(page(FUNDED) + "HTTP/1.1")),
        Kind::Disclosure,
        UNPROVED,
    );
}

/// A hidden extension or trailer could otherwise swallow whole chunks, such as a minus sign's.
#[test]
fn a_chunks_extension_hides_no_line_break() {
    let mut loan = Loan::new(&funds());
    let (start, end) = FUNDED.split_at(FUNDED.find("8200").unwrap());
    let chunked = |middle: &str| {
        let head = format!("HTTP/1.1 200 OK\r\n{JSON}Transfer-Encoding: chunked\r\n\r\n");
        format!("{head}{:x}\r\n{start}\r\n{middle}\r\n{:x}\r\n{end}\r\n0\r\n\r\n", start.len(), end.len())
    };
    refused(
        loan.pretend(&chunked("1;a\r\n-\r\n1\r\n "), &chunked("1;aaaaaaa\r\n ")),
        Kind::Disclosure,
        UNPROVED,
    );
}

#[test]
fn a_hole_keeps_to_its_alphabet() {
    let mut loan = Loan::new(&funds());
    let mut plan = loan.only(&page(FUNDED)).plan();
    let hidden = plan.evidence().sent().unwrap().hidden;
    let mut request = loan.template.fill(0, &loan.values).unwrap();
    request[hidden[0].clone()].copy_from_slice(b"Zk3xQ\r\nX-Demo: true0");
    let mut smuggling = loan.world.exchange(&*request, page(FUNDED)).recording;
    smuggling.binding = Binding::for_template(LOAN, loan.template.hash());
    loan.sessions.clear();
    let recording = &loan.fetch_with(&[0], "", |recording| *recording = smuggling).sessions[0].1.recording;
    let texts = recording.decrypt().unwrap();
    *plan.evidence() =
        recording.evidence(&texts, &hidden, std::slice::from_ref(&(0..texts.data_len))).unwrap();
    refused(loan.submit(&plan), Kind::Disclosure, UNPROVED);
}

#[test]
fn a_request_for_another_page_cannot_pass_for_the_templates() {
    let mut loan = Loan::new(&income());
    let mut plan = loan.fetch(&[0], &page(&statement("c-17", &[(1, 9000)]))).plan();
    let first_page = plan.evidence().request.clone();
    let hidden = plan.evidence().sent().unwrap().hidden;
    loan.sessions.clear();
    let recording = &loan.fetch(&[1], &page(&statement("c-17", &[(1, 9000)]))).sessions[0].1.recording;
    let texts = recording.decrypt().unwrap();
    *plan.evidence() =
        recording.evidence(&texts, &hidden, std::slice::from_ref(&(0..texts.data_len))).unwrap();
    refused(loan.submit(&plan), Kind::Request, "isn't the template's");
    plan.evidence().request = first_page;
    refused(loan.submit(&plan), Kind::Disclosure, UNPROVED);
}

/// The borrower commits to records of its own making, under a key of its own.
#[test]
fn the_key_is_the_one_that_the_notary_shared() {
    let mut loan = Loan::new(&funds());
    loan.fetch_with(&[0], &page(FUNDED), |recording| recording.statement.server_fingerprint[0] ^= 1);
    refused(loan.lie(|_| {}), Kind::Disclosure, UNPROVED);
    loan.sessions.clear();
    loan.fetch_with(&[0], &page(FUNDED), |recording| recording.statement.client_fingerprint[0] ^= 1);
    refused(loan.lie(|_| {}), Kind::Disclosure, UNPROVED);
}

/// The borrower changes a record before committing to it, and states a mask or a hash key under which its tag holds.
#[test]
fn the_means_of_checking_tags_come_from_the_key() {
    let mut loan = Loan::new(&funds());
    let mut plan = loan.only(&page(FUNDED)).plan();
    let (recording, honest) = (loan.sessions[0].1.recording.clone(), plan.evidence().clone());
    let Decryption::Part { hash_key, masks, .. } = &mut plan.evidence().response else {
        panic!("it hides nothing")
    };
    // Under a hash key of zero, each tag is its own mask, whatever the ciphertext.
    let records = blindnotary_tls::record::Records::new(&recording.records, recording.statement.server_iv);
    (*hash_key, *masks) = ([0; 16], records.flat_map(|record| record.unwrap().tag.to_vec()).collect());
    refused(loan.submit(&plan), Kind::Disclosure, UNPROVED);

    let mut altered = recording;
    *altered.records.last_mut().unwrap() ^= 1;
    loan.sessions[0].1 = loan.world.attest(altered);
    let Recording { records, statement, .. } = loan.sessions[0].1.recording.clone();
    let evidence = plan.evidence();
    *evidence = honest;
    (evidence.transcript.records, evidence.transcript.statement) = (records, statement);
    refused(loan.submit(&plan), Kind::Tag, "wrong tag");
    let Decryption::Part { masks, .. } = &mut plan.evidence().response else { panic!("it hides nothing") };
    *masks.last_mut().unwrap() ^= 1;
    refused(loan.submit(&plan), Kind::Disclosure, UNPROVED);
}

/// In TLS 1.3 a record's type is encrypted. One with a minus sign must not pass for a ticket.
#[test]
fn a_record_of_data_is_no_ticket() {
    let mut loan = Loan::new(&funds());
    let mode = Mode::ALL.into_iter().find(|mode| mode.suite.version() == Version::Tls13).unwrap();
    loan.world = World::in_mode(mode, "--only tls13");
    let response = format!("HTTP/1.1 200 OK\r\n{JSON}\r\n{FUNDED}");
    let (start, end) = response.as_bytes().split_at(response.find("8200").unwrap());
    let request = loan.template.fill(0, &loan.values).unwrap();
    let mut fetch = |ty| {
        let recording =
            loan.world.script(&request, [data(start), (ty, &b"-"[..]), data(end), CLOSE_NOTIFY]).recording;
        loan.sessions.clear();
        let mut plan = loan
            .fetch_with(&[0], "", |it| *it = Recording { binding: it.binding.clone(), ..recording })
            .blind_plan();
        let Decryption::Part { endings, text, .. } = &mut plan.evidence().response else {
            panic!("it hides nothing")
        };
        endings[1].ty = ContentType::Handshake as u8;
        *text = Excerpt { runs: vec![(0, response.len() as u32)], bytes: CLOSE_NOTIFY.1.to_vec() };
        loan.submit(&plan)
    };
    assert!(fetch(ContentType::Handshake).unwrap().is_valid());
    refused(fetch(ContentType::ApplicationData), Kind::Disclosure, UNPROVED);
}

#[test]
fn a_proof_has_one_encoding() {
    let mut loan = Loan::new(&funds());
    let response = page(FUNDED);
    let recording = loan.only(&response).sessions[0].1.recording.clone();
    let disclosing = |hidden: Vec<std::ops::Range<usize>>| {
        loan.lie(|plan| {
            let in_request = plan.evidence().sent().unwrap().hidden;
            *plan.evidence() =
                recording.evidence(&recording.decrypt().unwrap(), &in_request, &hidden).unwrap();
        })
    };
    refused(disclosing(vec![0..5, 6..response.len()]), Kind::Format, "more of a response than its framing");
    refused(disclosing(Vec::new()), Kind::Format, "more of a response than its framing");
    refused(loan.lie(|plan| plan.claim.shown.extend_from_within(..)), Kind::Format, "out of order");
    let name = |name: &str| NewName { place: "/requests/0/json".to_owned(), name: name.to_owned() };
    refused(loan.lie(|plan| plan.claim.ignored = vec![name("b"), name("a")]), Kind::Format, "out of order");
    refused(loan.lie(|plan| plan.claim.ignored = vec![name("balance")]), Kind::Format, "balance");
    refused(
        loan.lie(|plan| plan.claim.sessions[0].heads.extend_from_within(..)),
        Kind::Format,
        "a head for each",
    );
    refused(
        loan.lie(|plan| plan.claim.sessions[0].requests = vec![7]),
        Kind::Format,
        "that the template has",
    );

    let proof = loan.proof().unwrap();
    for at in (0..proof.len()).step_by(proof.len() / 40).chain([7, proof.len() - 1]) {
        let mut altered = proof.clone();
        altered[at] ^= 1;
        assert!(loan.verify(&altered).is_err() && loan.verify(&proof[..at]).is_err(), "byte {at}");
    }
    assert!(loan.verify(&[&proof[..], &[0]].concat()).is_err());
}

/// Format 4 knows no shape, so it would find nothing to check.
#[test]
fn a_template_of_version_3_has_no_proof_in_an_older_format() {
    let mut loan = Loan::new(&funds());
    let capture = loan.only(&page("{}")).capture();
    let (claim, _) =
        crate::old::plan(&loan.template, &capture.recordings(), &capture.groups, &reviewed()).unwrap();
    let proof = crate::tests::liar::proof(&capture.captures[0], &claim);
    refused(loan.verify(&proof), Kind::Format, "older than its template");
}

/// A forger can seal whatever it likes, so the reader of claims gets any bytes.
#[test]
fn no_change_to_what_is_stated_of_a_page_leaves_a_claim_true() {
    let mut loan = Loan::new(&funds());
    let plan = loan.only(&page_with("Age: 7\r\n", FUNDED)).plan();
    let bytes = blindnotary_trust::canonical::encode(&plan.claim);
    let Claim { sessions, shown, ignored, .. } = &plan.claim;
    let stated =
        blindnotary_trust::canonical::encode(&(&sessions[0].requests, &sessions[0].heads, shown, ignored));
    for (at, flip) in
        (bytes.len() - stated.len()..bytes.len()).flat_map(|at| [1, 0x20, 0x80].map(|it| (at, it)))
    {
        let mut changed = bytes.clone();
        changed[at] ^= flip;
        let Ok(claim) = blindnotary_trust::canonical::decode(&changed) else { continue };
        assert!(loan.lie(|plan| plan.claim = claim).is_err(), "byte {at} with {flip}");
    }
}

/// Under a hash key of zero, a tag that is its record's true mask holds for any ciphertext.
#[test]
fn the_hash_key_is_proved_even_where_every_mask_is_true() {
    let mut loan = Loan::new(&funds());
    let mut plan = loan.only(&page(FUNDED)).plan();
    let mut altered = loan.sessions[0].1.recording.clone();
    let Decryption::Part { hash_key, masks, .. } = &mut plan.evidence().response else {
        panic!("it hides nothing")
    };
    *hash_key = [0; 16];
    let mut end = 0;
    for mask in masks.chunks(16) {
        end += 5 + usize::from(u16::from_be_bytes([altered.records[end + 3], altered.records[end + 4]]));
        altered.records[end - 16..end].copy_from_slice(mask);
    }
    loan.sessions[0].1 = loan.world.attest(altered);
    let Recording { records, statement, .. } = loan.sessions[0].1.recording.clone();
    let transcript = &mut plan.evidence().transcript;
    (transcript.records, transcript.statement) = (records, statement);
    refused(loan.submit(&plan), Kind::Disclosure, UNPROVED);
}

#[test]
fn a_records_text_is_no_padding() {
    let mut loan = Loan::new(&funds());
    let mode = Mode::ALL.into_iter().find(|mode| mode.suite.version() == Version::Tls13).unwrap();
    loan.world = World::in_mode(mode, "--only tls13");
    loan.closes = true;
    let response = format!("HTTP/1.1 200 OK\r\n{JSON}\r\n{FUNDED}");
    let mut followed_by = |rest: &str| {
        loan.only(&(response.clone() + rest)).lie(|plan| {
            let Decryption::Part { endings, text, .. } = &mut plan.evidence().response else {
                panic!("it hides nothing")
            };
            let last = endings.iter_mut().rfind(|it| it.ty == ContentType::ApplicationData as u8).unwrap();
            last.padding += rest.len() as u16;
            *text = Excerpt { runs: vec![(0, response.len() as u32)], bytes: CLOSE_NOTIFY.1.to_vec() };
        })
    };
    assert!(followed_by("").unwrap().is_valid());
    refused(followed_by("\x17 An error"), Kind::Disclosure, UNPROVED);
}

#[test]
fn a_hole_has_the_same_padding_in_every_place() {
    let mut template = income();
    template["requests"][0]["headers"] = json!({"Cookie": "session={{token}}"});
    let mut loan = Loan::new(&template);
    let [first, second] = [1, 2].map(|id| page(&statement("c-17", &[(id, 5000)])));
    loan.fetch(&[0], &first).fetch(&[1], &second).assert_valid();
    loan.sessions.pop();
    loan.values.set("token", &format!("{TOKEN}="));
    let plan = loan.fetch(&[1], &second).plan();
    refused(loan.submit(&plan), Kind::Disclosure, UNPROVED);
}

/// A template of two pages that only their keys tell apart.
fn funds_and_debt() -> Loan {
    let requests = [
        request("/checking", json!({"of": "{owner}", "funds": "{funds}"})),
        request("/card", json!({"of": "{owner}", "debt": 0})),
    ];
    Loan::new(&json!({"version": 3, "link": "owner", "requests": requests, "fields": {
        "owner": {"type": "id", "pattern": "[c0-9-]+"}, "funds": {"type": "amount", "like": "1234", "at_least": "5000"}}}))
}

#[test]
fn pages_that_ignored_names_make_alike_share_no_session() {
    let mut loan = funds_and_debt();
    let honest = page(r#"{"of":40017,"funds":9000}"#) + &page(r#"{"of":40017,"debt":0}"#);
    loan.fetch(&[0, 1], &honest).assert_valid();
    loan.sessions.clear();
    let swapped =
        page(r#"{"of":40017,"funds":9000,"debt":8000}"#) + &page(r#"{"of":40017,"funds":1,"debt":0}"#);
    let names = [(0, "debt"), (1, "funds")]
        .map(|(at, name)| NewName { place: format!("/requests/{at}/json"), name: name.to_owned() });
    assert_eq!(
        reason(loan.fetch(&[0, 1], &swapped).lie(|plan| plan.claim.ignored = names.into())),
        "pipelining"
    );
}

#[test]
fn no_request_is_left_out() {
    let mut loan = funds_and_debt();
    loan.fetch(&[0], &page(r#"{"of":40017,"funds":9000}"#)).fetch(&[1], &page(r#"{"of":40017,"debt":0}"#));
    let mut claim = loan.plan().claim;
    assert!(claim.read(&loan.template).is_ok());
    claim.sessions.pop();
    refused(claim.read(&loan.template).map(drop), Kind::Format, "needs its first page");
}
