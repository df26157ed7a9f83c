//! A prover that hides whatever it likes, and proves as much of the result as is true.

use std::ops::Range;

use super::fixture::World;
use crate::{
    Capture, Disclosure, Verified,
    error::Result,
    evidence::{Evidence, Texts},
    file::{PROOF, SEALED, Unsigned},
    old::claim::Claim,
    selection::Fields,
    selection::relation::{Direction, Relations, Side},
    tape::Tape,
};

/// Splits a text in which `«` and `»` enclose what is to be hidden.
pub fn marked(text: &str) -> (Vec<u8>, Vec<Range<usize>>) {
    let mut bytes = Vec::new();
    let mut hidden = Vec::new();
    for (index, part) in text.split(['«', '»']).enumerate() {
        hidden.extend((index % 2 == 1).then_some(bytes.len()..bytes.len() + part.len()));
        bytes.extend(part.as_bytes());
    }
    (bytes, hidden)
}

/// The claim that a session's texts are these marked ones, whatever they really were.
pub fn claim(capture: &Capture, request: &str, response: &str, disclosure: &Disclosure) -> Claim {
    let (request, in_request) = marked(request);
    let (response, in_response) = marked(response);
    let texts = Texts { request: request.into(), data_len: response.len(), response, closed: false };
    let evidence = Box::new(capture.recording.evidence(&texts, &in_request, &in_response).unwrap());
    Claim::Page { evidence, fields: disclosure.fields().unwrap() }
}

/// Makes a recording that of a session whose request had two records, with `cut` bytes in the first.
pub fn cut_request(recording: &mut crate::Recording, cut: usize) {
    use blindnotary_statement::{Statement, sent_hash};
    use blindnotary_tls::record::{Cipher, Records};

    let (iv, request) = (recording.statement.client_iv, recording.decrypt().unwrap().request);
    recording.request_record = Cipher::new(&recording.keys.client, iv).seal_request(&request, Some(cut));
    let ciphertext =
        |wire| Vec::from_iter(Records::new(wire, iv).flat_map(|it| it.unwrap().ciphertext).copied());
    recording.statement.sent_hash =
        sent_hash(&ciphertext(&recording.finished_record), &ciphertext(&recording.request_record));
    let (Statement::V6(timed) | Statement::V7(timed, _)) = recording.statement.clone() else {
        panic!("another version")
    };
    recording.statement = Statement::V7(timed, cut as u16);
}

/// The parts of a claim that a liar alters.
pub trait Parts {
    fn evidence(&mut self) -> &mut Evidence;
    fn fields(&mut self) -> &mut Fields;
}

impl Parts for Claim {
    fn evidence(&mut self) -> &mut Evidence {
        &mut self.sessions_mut()[0]
    }

    fn fields(&mut self) -> &mut Fields {
        let Self::Page { fields, .. } = self else { panic!("a template has no fields of the borrower's") };
        fields
    }
}

/// What only a proof's maker can do to it.
pub trait Remake {
    /// The same bytes under another version of the format.
    fn in_version(self, version: u8) -> Self;
    /// Another claim under the same seal.
    fn with_claim(self, claim: &Claim) -> Self;
}

impl Remake for Unsigned {
    fn in_version(mut self, version: u8) -> Self {
        self.bytes[PROOF.magic.len()] = version;
        Self { seal: self.seal.filter(|_| version >= SEALED), ..self }
    }

    fn with_claim(self, claim: &Claim) -> Self {
        Self { seal: self.seal, ..claim.unsigned() }
    }
}

/// The best proof of `claim`: a true one if there is any, or else one that proves less.
pub fn proof(capture: &Capture, claim: &Claim) -> Vec<u8> {
    proof_of_all(&[capture], claim)
}

pub fn proof_of_all(captures: &[&Capture], claim: &Claim) -> Vec<u8> {
    let (unsigned, zero_knowledge) = proved(captures, claim);
    let attestations = Vec::from_iter(captures.iter().map(|capture| capture.attestation.clone()));
    unsigned.complete(&zero_knowledge, &attestations)
}

/// The best proof of `claim` before it is sealed, and its zero-knowledge part.
pub fn proved(captures: &[&Capture], claim: &Claim) -> (Unsigned, Vec<u8>) {
    let unsigned = claim.unsigned();
    let keys = &Vec::from_iter(captures.iter().map(|capture| &capture.recording));
    let context = unsigned.context();
    let zero_knowledge = claim
        .read()
        .and_then(|reading| reading.relations.prove(Default::default(), keys, &context))
        .or_else(|_| {
            let mut less = Relations::new(false);
            Direction::new(&mut less, Side::Client, &keys[0].statement, &Tape::open(&[]), &[]);
            less.prove(Default::default(), keys, &context)
        });
    (unsigned, zero_knowledge.unwrap())
}

pub fn submit(world: &World, capture: &Capture, claim: &Claim) -> Result<Verified> {
    world.verify(&proof(capture, claim))
}

/// Has a session with these marked texts, and submits a proof that hides what they mark.
pub fn hide(world: &World, request: &str, response: &str, disclosure: &Disclosure) -> Result<Verified> {
    let capture = world.exchange(marked(request).0, marked(response).0);
    submit(world, &capture, &claim(&capture, request, response, disclosure))
}

/// A marked response around a marked body.
pub fn page(content_type: &str, body: &str) -> String {
    let len = marked(body).0.len();
    format!("HTTP/1.1 200 OK\r\nContent-Type: {content_type}\r\nContent-Length: {len}\r\n\r\n{body}")
}
