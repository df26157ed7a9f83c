//! What a borrower keeps of a session, to make other proofs from later.

use blindnotary_statement::hash;
use blindnotary_template::Template;
use blindnotary_trust::Attestation;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    Choices, Contents, Disclosure, Draft, HeadStart, Recording,
    claim::stored_template,
    error::{Kind, Result},
    evidence::v1,
    format::{Format, Versioned},
};

const CAPTURE: Format = Format { name: "capture", magic: b"BNCAPTR", version: 2 };

/// An attested session, from which any number of proofs can be made offline.
#[derive(Clone, Serialize, Deserialize)]
pub struct Capture {
    /// The session, with its keys.
    pub recording: Recording,
    /// The notary's word on it.
    pub attestation: Attestation,
}

/// The attested sessions of a template.
#[derive(Clone)]
pub struct TemplateCapture {
    /// What they were made for.
    pub template: Template,
    /// All fetches of the first request, then those of the second, and so on.
    pub captures: Vec<Capture>,
}

/// A capture of either kind.
pub enum Kept {
    /// Of one page.
    Page(Box<Capture>),
    /// Of a template's requests.
    Template(Box<TemplateCapture>),
}

/// What a capture's file holds.
#[derive(Serialize, Deserialize)]
enum Stored<Session> {
    Page(Session),
    /// The template's JSON, and its sessions.
    Template(String, Vec<Session>),
}

impl Capture {
    /// Makes a proof, and tells what a lender will see in it.
    pub fn disclose(&self, disclosure: &Disclosure) -> Result<(Vec<u8>, Contents)> {
        if !disclosure.reveal_query.is_empty() {
            disclosure.check_query_names(&self.recording.decrypt()?.request)?;
        }
        self.recording.disclose(disclosure)?.complete(std::slice::from_ref(&self.attestation))
    }

    /// The capture as a file, which is as secret as the login.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        encode(&Stored::Page(self))
    }

    /// The inverse of [`Capture::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        match Kept::from_bytes(bytes)? {
            Kept::Page(capture) => Ok(*capture),
            Kept::Template(_) => {
                Err(Kind::Usage.error("this capture is of a template, which says what is shown"))
            }
        }
    }
}

impl TemplateCapture {
    /// Makes a proof, and tells what a lender will see in it.
    pub fn disclose(&self, choices: &Choices) -> Result<(Vec<u8>, Contents)> {
        let recordings: Vec<_> = self.captures.iter().map(|capture| &capture.recording).collect();
        let attestations: Vec<_> = self.captures.iter().map(|capture| capture.attestation.clone()).collect();
        Draft::of_template(HeadStart::default(), &self.template, &recordings, choices)?
            .complete(&attestations)
    }

    /// The capture as a file, which is as secret as the login. [`Kept::from_bytes`] reads it.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        encode(&Stored::Template(self.template.to_json(), self.captures.iter().collect()))
    }
}

impl Kept {
    /// Reads a capture's file.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let (contents, sum) = bytes.split_last_chunk().unwrap_or((bytes, &[0; 32]));
        let decoded = CAPTURE.decode::<(v1::Recording, Attestation), Stored<Capture>>(contents)?;
        Kind::Format.unless(checksum(contents) == *sum, "the capture is damaged")?;
        Ok(match decoded {
            Versioned::V1((recording, attestation)) => {
                Self::Page(Box::new(Capture { recording: recording.into(), attestation }))
            }
            Versioned::Later(_, Stored::Page(capture)) => Self::Page(Box::new(capture)),
            Versioned::Later(_, Stored::Template(text, captures)) => {
                Self::Template(Box::new(TemplateCapture { template: stored_template(&text)?, captures }))
            }
        })
    }
}

fn encode(stored: &Stored<&Capture>) -> Zeroizing<Vec<u8>> {
    let contents = Zeroizing::new(CAPTURE.encode(stored));
    Zeroizing::new([contents.as_slice(), &checksum(&contents)].concat())
}

fn checksum(contents: &[u8]) -> [u8; 32] {
    hash("blindnotary capture checksum v1", &[contents])
}
