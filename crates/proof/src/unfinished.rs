//! The capture of a proof that is still being fetched, whose last attestations may be only in the log.
//!
//! Once it lacks none, its file is an ordinary capture. Until then it has `BNUNFIN`, a version byte, a template's JSON if
//! there is one, the requests that are in no session, the sessions, and a checksum. It is as secret as the login.

use blindnotary_claims::stored::stored_template;
use blindnotary_error::{Kind, Result};
use blindnotary_evidence::file::{
    Format, Versioned,
    bounds::{Item, few, several},
};
use blindnotary_template::Template;
use blindnotary_trust::Attestation;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{Capture, Kept, Recording, Redirected, TemplateCapture, capture};

const UNFINISHED: Format = Format { name: "capture", magic: b"BNUNFIN", version: 1 };

/// The sessions of a proof so far.
#[derive(Clone)]
pub struct Unfinished {
    /// What they are for, unless that is a single page.
    pub template: Option<Template>,
    /// The requests that are in none of them.
    pub earlier: Vec<Redirected>,
    /// In the order of a [`TemplateCapture`].
    pub sessions: Vec<Recorded>,
}

/// A session whose keys the borrower has.
#[derive(Clone, Serialize, Deserialize)]
pub struct Recorded {
    /// The indexes of the requests that it carries.
    #[serde(deserialize_with = "few")]
    pub group: Vec<usize>,
    /// All that is kept of it.
    pub recording: Recording,
    /// The notary's word on it, once that has come.
    pub attestation: Option<Attestation>,
}

impl Item for Recorded {
    fn is_bounded(&self) -> bool {
        self.attestation.iter().all(Attestation::is_bounded)
    }
}

#[derive(Serialize, Deserialize)]
struct Stored {
    template: Option<String>,
    #[serde(deserialize_with = "several")]
    earlier: Vec<Redirected>,
    #[serde(deserialize_with = "few")]
    sessions: Vec<Recorded>,
}

impl Unfinished {
    /// Whether it lacks no attestation.
    pub fn is_attested(&self) -> bool {
        self.sessions.iter().all(|session| session.attestation.is_some())
    }

    /// The capture of the sessions that are attested, if any is. No proof from it shows the others' logins.
    pub fn attested(&self) -> Option<Kept> {
        let capture = |Recorded { group, recording, attestation }: &Recorded| {
            Some((group.clone(), Capture::new(recording.clone(), attestation.clone()?)))
        };
        let (groups, mut captures): (_, Vec<_>) = self.sessions.iter().filter_map(capture).unzip();
        let left_out = self.sessions.iter().filter(|it| it.attestation.is_none());
        let left_out = left_out.flat_map(|it| Redirected::of_session(&it.recording));
        captures.first_mut()?.earlier = self.earlier.iter().cloned().chain(left_out).collect();
        Some(match self.template.clone() {
            Some(template) => Kept::Template(TemplateCapture { template, captures, groups }.into()),
            None => Kept::Page(captures.remove(0).into()),
        })
    }

    /// As a file, which is as secret as the login. That is an ordinary capture if no attestation is missing.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        if let Some(kept) = self.is_attested().then(|| self.attested()).flatten() {
            return kept.to_bytes();
        }
        let Self { template, earlier, sessions } = self.clone();
        capture::encode(&UNFINISHED, &Stored { template: template.map(|it| it.to_json()), earlier, sessions })
    }

    /// Reads a file that lacks an attestation. There is no result for any other file: see [`Kept::from_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Option<Self>> {
        if !bytes.starts_with(UNFINISHED.magic) {
            return Ok(None);
        }
        let (Versioned::V1(stored) | Versioned::Later(_, stored)) = capture::decode(&UNFINISHED, bytes)?;
        let Stored { template, earlier, sessions } = stored;
        Kind::Format.unless(!sessions.is_empty(), "the capture has no session")?;
        let template = template.as_deref().map(stored_template).transpose()?;
        Ok(Some(Self { template, earlier, sessions }))
    }
}
