//! What a borrower keeps of a session, to make other proofs from later.
//!
//! The file has `BNCAPTR`, a version byte, a tag, one of these variants, and a checksum:
//!
//! ```text
//! 3   one session, and the requests that redirected to it, each with the cookies that its redirect set
//! 2   a template's JSON, its sessions and their groups
//! 4   the same, and the cookies that responses outside those sessions set, if any did
//! 0   in place of 3, before version 4: only the session
//! 1   in place of 2, in version 2: no groups, and a session for each fetch
//! ```
//!
//! A session is the statement, both salts, the binding, the handshake messages, the client's two records, the server's
//! records, both write keys, and the attestation. Version 1 has no tag, and one session of TLS 1.2 with AES-128.
//! The file isn't encrypted, and opens the login and the page.

use blindnotary_claims::stored::stored_template;
use blindnotary_error::{Kind, Result};
use blindnotary_evidence::file::{
    Format, Versioned,
    bounds::{Item, few, few_of_few, several},
};
use blindnotary_old::{self as old, v1};
use blindnotary_statement::hash;
use blindnotary_template::Template;
use blindnotary_trust::Attestation;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use crate::{Choices, Contents, Disclosure, Draft, HeadStart, Recording, Redirected};

const CAPTURE: Format = Format { name: "capture", magic: b"BNCAPTR", version: 4 };

/// An attested session, from which any number of proofs can be made offline.
#[derive(Clone, Serialize, Deserialize)]
pub struct Capture {
    /// The session, with its keys.
    pub recording: Recording,
    /// The notary's word on it.
    pub attestation: Attestation,
    /// The requests that redirected to its own, in order. A template's first session has all that are in none. No proof shows their logins either.
    #[serde(skip)]
    pub earlier: Vec<Redirected>,
}

/// The attested sessions of a template.
#[derive(Clone)]
pub struct TemplateCapture {
    /// What they were made for.
    pub template: Template,
    /// Each session.
    pub captures: Vec<Capture>,
    /// For each session, the indexes of the requests that it carries. See [`Template::check_group`].
    pub groups: Vec<Vec<usize>>,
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
#[serde(bound(deserialize = "Session: Deserialize<'de> + Item"))]
enum Stored<Session> {
    Page(Session),
    /// Version 2: the template's JSON, and a session for each fetch of each request.
    Template(String, #[serde(deserialize_with = "few")] Vec<Session>),
    /// Since version 3: the template's JSON, its sessions, and their groups.
    Grouped(
        String,
        #[serde(deserialize_with = "few")] Vec<Session>,
        #[serde(deserialize_with = "few_of_few")] Vec<Vec<usize>>,
    ),
    /// Since version 4: a page's session, and the requests that redirected to it.
    Redirected(Session, #[serde(deserialize_with = "several")] Vec<Redirected>),
    /// Like `Grouped`, with the requests that are in none of its sessions.
    Preceded(
        String,
        #[serde(deserialize_with = "few")] Vec<Session>,
        #[serde(deserialize_with = "few_of_few")] Vec<Vec<usize>>,
        #[serde(deserialize_with = "several")] Vec<Redirected>,
    ),
}

impl Item for Capture {
    fn is_bounded(&self) -> bool {
        self.attestation.is_bounded()
    }
}

impl Capture {
    /// That of a session to which no redirect led.
    pub fn new(recording: Recording, attestation: Attestation) -> Self {
        Self { recording, attestation, earlier: Vec::new() }
    }

    /// Makes a proof, and tells what a lender will see in it.
    pub fn disclose(&self, disclosure: &Disclosure) -> Result<(Vec<u8>, Contents)> {
        if !disclosure.reveal_query.is_empty() {
            disclosure.check_query_names(&self.recording.decrypt()?.request)?;
        }
        let disclosure =
            Disclosure { earlier: [&self.earlier[..], &disclosure.earlier].concat(), ..disclosure.clone() };
        Draft::of_page(HeadStart::default(), &self.recording, &disclosure)?
            .complete(std::slice::from_ref(&self.attestation))
    }

    /// The capture as a file, which is as secret as the login.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        encode(&CAPTURE, &Stored::Redirected(self, self.earlier.clone()))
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
        self.draft(HeadStart::default(), choices)?.complete(&self.attestations())
    }

    /// Makes all of the proof but its attestations.
    pub fn draft(&self, head_start: HeadStart, choices: &Choices) -> Result<Draft> {
        old::draft(head_start, &self.template, (&self.recordings(), &self.groups), (self.earlier(), choices))
    }

    /// Under a template of version 1 or 2, the text of every match of a field, for the borrower to pick from.
    pub fn candidates(&self, field: &str) -> Result<Vec<String>> {
        old::candidates(&self.template, (&self.recordings(), &self.groups), field)
    }

    /// Each session's attestation.
    pub fn attestations(&self) -> Vec<Attestation> {
        self.captures.iter().map(|capture| capture.attestation.clone()).collect()
    }

    /// Each session, without its attestation.
    pub fn recordings(&self) -> Vec<&Recording> {
        self.captures.iter().map(|capture| &capture.recording).collect()
    }

    /// The capture as a file, which is as secret as the login. [`Kept::from_bytes`] reads it.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        let (text, captures, groups) =
            (self.template.to_json(), self.captures.iter().collect(), self.groups.clone());
        encode(
            &CAPTURE,
            &match self.earlier() {
                [] => Stored::Grouped(text, captures, groups),
                earlier => Stored::Preceded(text, captures, groups, earlier.to_vec()),
            },
        )
    }

    /// The session with this index as the capture of its page. No proof from that shows another session's login either.
    pub fn only_session(&self, index: usize) -> Option<Capture> {
        let others = self.captures.iter().enumerate().filter(|it| it.0 != index);
        let others = others.flat_map(|(_, capture)| Redirected::of_session(&capture.recording));
        let earlier = self.earlier().iter().cloned().chain(others).collect();
        Some(Capture { earlier, ..self.captures.get(index)?.clone() })
    }

    /// What is kept of the requests that are in none of its sessions.
    pub fn earlier(&self) -> &[Redirected] {
        self.captures.first().map_or(&[], |first| &first.earlier)
    }
}

impl Kept {
    /// The capture as a file, which is as secret as the login.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        match self {
            Self::Page(capture) => capture.to_bytes(),
            Self::Template(capture) => capture.to_bytes(),
        }
    }

    /// Reads a capture's file.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        Ok(match decode::<v1::Capture, Stored<Capture>>(&CAPTURE, bytes)? {
            Versioned::V1(capture) => {
                let (recording, attestation) = capture.into();
                Self::Page(Box::new(Capture::new(recording, attestation)))
            }
            Versioned::Later(_, Stored::Page(capture)) => Self::Page(Box::new(capture)),
            Versioned::Later(_, Stored::Redirected(capture, earlier)) => {
                Self::Page(Box::new(Capture { earlier, ..capture }))
            }
            Versioned::Later(_, Stored::Template(text, captures)) => {
                let template = stored_template(&text)?;
                Self::Template(Box::new(TemplateCapture {
                    groups: template.separate_groups(),
                    template,
                    captures,
                }))
            }
            Versioned::Later(_, Stored::Preceded(text, mut captures, groups, earlier)) => {
                if let Some(first) = captures.first_mut() {
                    first.earlier = earlier;
                }
                Self::Template(Box::new(TemplateCapture {
                    template: stored_template(&text)?,
                    captures,
                    groups,
                }))
            }
            Versioned::Later(_, Stored::Grouped(text, captures, groups)) => {
                Self::Template(Box::new(TemplateCapture {
                    template: stored_template(&text)?,
                    captures,
                    groups,
                }))
            }
        })
    }
}

/// Reads a file that ends in its checksum.
pub(crate) fn decode<V1, Later>(format: &Format, bytes: &[u8]) -> Result<Versioned<V1, Later>>
where
    V1: Serialize + DeserializeOwned,
    Later: Serialize + DeserializeOwned,
{
    let (contents, sum) = bytes.split_last_chunk().unwrap_or((bytes, &[0; 32]));
    let decoded = format.decode(contents)?;
    Kind::Format.unless(checksum(contents) == *sum, "the capture is damaged")?;
    Ok(decoded)
}

/// Writes a file that ends in its checksum.
pub(crate) fn encode(format: &Format, stored: &impl Serialize) -> Zeroizing<Vec<u8>> {
    let contents = Zeroizing::new(format.encode(stored));
    Zeroizing::new([contents.as_slice(), &checksum(&contents)].concat())
}

fn checksum(contents: &[u8]) -> [u8; 32] {
    hash("blindnotary capture checksum v1", &[contents])
}
