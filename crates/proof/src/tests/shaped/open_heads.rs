//! Documents that are proved by the server's key: when it is disclosed, and that it lets nobody lie.

use blindnotary_tls::{Mode, WriteKey};

use super::{
    documents::{PDF, template},
    *,
};
use crate::{ConsentKind, evidence::Decryption, shaped::claim::VersionedEvidence};

const TYPE: &str = "Content-Type: application/pdf\r\n";
const ANSWER: &str = "HTTP/1.1 200 OK\r\nServer: harbor\r\nContent-Length: 77\r\n\r\n";
const MORE_THAN_FRAMING: &str = "discloses more of a response";

fn file(headers: &str) -> String {
    String::from_utf8(ok(&format!("{TYPE}{headers}"), PDF.as_bytes())).unwrap()
}

/// A template that takes a download under any name.
fn download() -> Value {
    let mut template = template();
    template["requests"][0]["head"] = json!({"Content-Disposition": "{any}"});
    template
}

impl Loan {
    /// Whether the honest proof, which must be valid, has the server's key of its last session.
    fn gives_key(&self) -> bool {
        let proof = self.proof().unwrap();
        assert!(self.verify(&proof).unwrap().is_valid());
        let keys = &self.sessions.last().unwrap().1.recording.keys;
        assert!(!contains(&proof, keys.client.as_bytes()) && !contains(&proof, TOKEN));
        contains(&proof, keys.server.as_bytes())
    }

    /// Submits the blind plan with each server's key, after `change`.
    fn lie_by_key(&self, change: impl FnOnce(&mut Plan)) -> Result<Verified> {
        self.lie(|plan| {
            for (session, (_, capture)) in plan.claim.sessions.iter_mut().zip(&self.sessions) {
                let VersionedEvidence::V1(evidence) = &mut session.evidence;
                evidence.response = Decryption::Key(capture.recording.keys.server.clone());
            }
            change(plan);
        })
    }

    #[track_caller]
    fn assert_key_stays_hidden(&self) {
        assert!(!self.gives_key());
        refused(self.lie_by_key(|_| {}), Kind::Format, MORE_THAN_FRAMING);
    }
}

#[test]
fn a_document_with_only_listed_headers_is_proved_by_its_key() {
    for (mode, flags) in [(0, ""), (2, "--only aes256"), (4, "--only tls13")] {
        let mut loan = Loan::new(&template());
        loan.world = World::in_mode(Mode::ALL[mode], flags);
        for (has_marker, answer, closes) in
            [(false, "", false), (false, "", true), (true, ANSWER, false), (true, "", true)]
        {
            (loan.has_marker, loan.closes) = (has_marker, closes);
            assert!(loan.only(&(file("Cache-Control: no-store\r\n") + answer)).gives_key());
            assert_eq!(loan.prove().unwrap().body(), Some(PDF.as_bytes()));
        }
    }
}

#[test]
fn the_borrower_is_shown_and_asked_about_each_header_that_the_key_opens() {
    let mut loan = Loan::new(&download());
    loan.has_marker = true;
    loan.only(&(file("Content-Disposition: attachment; filename=may.pdf\r\nETag: \"7\"\r\n") + ANSWER));
    let (proof, contents) = loan.disclose(&reviewed()).unwrap();
    let extra = contents.needs_consent().iter().filter(|item| item.kind == ConsentKind::Extra);
    assert_eq!(
        Vec::from_iter(extra.map(|item| &item.text)),
        [
            "Content-Disposition: attachment; filename=may.pdf | ETag: \"7\"",
            "Server: harbor",
            "HTTP/1.1 200 OK | Content-Type: application/pdf | Content-Length: 77"
        ]
    );
    let response = loan.verify(&proof).unwrap().report().unwrap().first.response;
    assert_eq!(response.status_line, "HTTP/1.1 200 OK");
    assert!(response.headers.iter().any(|header| header.name == "ETag"));
}

#[test]
fn any_other_line_of_a_head_keeps_the_key_hidden() {
    let mut freeing = template();
    freeing["requests"][0]["head"] = json!({"X-Trace": "{any}"});
    let mut loan = Loan::new(&freeing);
    for line in [
        "Set-Cookie: renewed=Hq4Lr8Zt2Vn6Bw1X",
        "X-Trace: 7",
        "Link: </out?sid=7>",
        "Http: 7",
        "Server : harbor",
        "Server: harbor\r\n Etag: 7",
        "Server: harbor\nSet-Cookie: a=b",
        "no header",
    ] {
        loan.only(&file(&format!("Cache-Control: no-store\r\n{line}\r\n"))).assert_key_stays_hidden();
    }
    for interim in ["103 Early Hints\r\nSet-Cookie: a=b", "100 Continue"] {
        loan.only(&format!("HTTP/1.1 {interim}\r\n\r\n{}", file(""))).assert_key_stays_hidden();
    }
}

#[test]
fn the_markers_answer_must_be_as_plain_and_all_there() {
    let mut loan = Loan::new(&template());
    loan.has_marker = true;
    loan.only(&(file("") + &ANSWER.replace("Server", "Set-Cookie"))).assert_key_stays_hidden();
    loan.only(&(file("") + &ANSWER.replace("Server", "Location"))).assert_key_stays_hidden();
    // A relay may have kept an answer that the borrower never took.
    loan.closes = false;
    loan.only(&file("Connection: close\r\n")).assert_key_stays_hidden();
}

#[test]
fn a_hidden_page_or_field_keeps_the_key_hidden() {
    let mut linked = download();
    linked["requests"][0]["head"]["Content-Disposition"] = "{owner}".into();
    linked["fields"] = json!({"owner": {"type": "id", "pattern": "[a-z]+"}});
    Loan::new(&linked).only(&file("Content-Disposition: private\r\n")).assert_key_stays_hidden();

    let mut both = template();
    both["requests"].as_array_mut().unwrap().insert(0, request("/me", json!({"of": "{any}"})));
    both["requests"][0]["head"] = json!({"ETag": "{owner}"});
    both["requests"][1]["head"] = json!({"ETag": "{owner}"});
    (both["link"], both["fields"]) = ("owner".into(), linked["fields"].clone());
    let responses = page_with("ETag: ann\r\n", r#"{"of":1}"#) + &file("ETag: ann\r\n");
    Loan::new(&both).fetch(&[0, 1], &responses).assert_key_stays_hidden();

    Loan::new(&funds()).only(&page(FUNDED)).assert_key_stays_hidden();
}

#[test]
fn a_login_in_an_opened_header_refuses_the_proof_and_never_changes_its_kind() {
    let mut loan = Loan::new(&download());
    let named = |name: &str| file(&format!("Content-Disposition: attachment; filename=\"{name}.pdf\"\r\n"));
    assert!(loan.only(&named("Qw8Er2Ty6Ui4Op0As3Df")).gives_key());
    for response in [named(TOKEN), file("").replace("200 OK", &format!("200 {TOKEN}"))] {
        refused(loan.only(&response).proof(), Kind::Credential, "the hole token");
    }
    loan.has_marker = true;
    refused(
        loan.only(&(file("") + &ANSWER.replace("harbor", TOKEN))).proof(),
        Kind::Credential,
        "the hole token",
    );

    loan.has_marker = false;
    loan.values.set("token", "4821");
    refused(loan.only(&named("4821")).proof(), Kind::Credential, "the hole token");
    assert!(loan.only(&named("4822")).gives_key());
}

#[test]
fn an_opened_head_is_held_to_the_shape_and_to_what_is_stated() {
    let mut loan = Loan::new(&template());
    loan.only(&file("Age: 900\r\nCache-Control: no-store\r\n"));
    assert!(loan.lie_by_key(|_| {}).is_ok());
    let without_age = |plan: &mut Plan| plan.claim.sessions[0].heads[0].headers.retain(|it| it.name != "age");
    refused(loan.lie_by_key(without_age), Kind::Disclosure, UNPROVED);

    for response in
        [file("").replace("application/pdf", "text/html"), file("Content-Disposition: attachment\r\n")]
    {
        refused(loan.only(&response).lie_by_key(|_| {}), Kind::Disclosure, UNPROVED);
    }
}

#[test]
fn only_the_attested_key_and_records_open() {
    let mut loan = Loan::new(&template());
    let other_key = |plan: &mut Plan| {
        let VersionedEvidence::V1(evidence) = &mut plan.claim.sessions[0].evidence;
        evidence.response = Decryption::Key(WriteKey::new(&[7; 16]));
    };
    refused(loan.only(&file("")).lie(other_key), Kind::Statement, "isn't the one that the notary shared");

    // The borrower flips a bit of the document before committing to it.
    let mut plan = loan.plan();
    let mut recording = loan.sessions[0].1.recording.clone();
    let at = recording.records.len() - 60;
    recording.records[at] ^= 1;
    recording.statement.received_hash = crate::received_hash(&recording.received_salt, &recording.records);
    loan.sessions[0].1 = loan.world.attest(recording.clone());
    let VersionedEvidence::V1(evidence) = &mut plan.claim.sessions[0].evidence;
    (evidence.transcript.statement, evidence.transcript.records) = (recording.statement, recording.records);
    refused(loan.submit(&plan), Kind::Tag, "wrong tag");
}

#[test]
fn the_markers_answer_cannot_fill_up_a_cut_document() {
    let mut loan = Loan::new(&template());
    loan.has_marker = true;
    let whole = String::from_utf8(ok(TYPE, format!("{PDF}{:80}", "").as_bytes())).unwrap();
    let mut plan = loan.only(&(whole.clone() + ANSWER)).plan();
    assert!(loan.submit(&plan).unwrap().is_valid());

    loan.only(&(whole[..whole.len() - ANSWER.len()].to_owned() + ANSWER));
    let recording = &loan.sessions[0].1.recording;
    let texts = recording.decrypt().unwrap();
    let token = memchr::memmem::find(&texts.request, TOKEN.as_bytes()).unwrap();
    let in_request = std::slice::from_ref(&(token..token + TOKEN.len())).to_vec();
    plan.claim.sessions[0].evidence =
        VersionedEvidence::V1(recording.evidence(&texts, &in_request, &[]).unwrap());
    refused(loan.submit(&plan), Kind::Disclosure, "that a document is whole");
}

#[test]
fn opened_documents_have_a_limit_of_their_own() {
    let problems = |notaries: usize| {
        let mut template = template();
        template["notaries"] = notaries.into();
        let loan = Loan::new(&template);
        let mut pages = crate::Pages::new(&loan.template).unwrap();
        pages.add_saved(0, &ok(TYPE, format!("%PDF-1.4\n{}%%EOF", " ".repeat(7 << 20)).as_bytes())).unwrap();
        pages.trial(None).problems.concat()
    };
    assert_eq!(problems(2), "");
    assert!(problems(3).contains("limit of 20 MiB"));
}
