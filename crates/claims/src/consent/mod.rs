//! The one check of what a proof discloses, with or without a template.
//!
//! A proof never shows or tests a secret that the borrower sent. Whatever else may surprise the borrower
//! is a [`ConsentItem`], and there is no proof until they have agreed to each. Only a prover makes this check.

mod class;
pub(crate) mod codes;
pub(crate) mod files;
pub(crate) mod locate;
mod multipart;
mod objects;
pub(crate) mod packed;
mod printed;
mod redact;
pub(crate) mod search;
pub(crate) mod sent;

use std::{collections::BTreeSet, fmt};

pub use class::{Class, decoded};
pub use codes::CODE_LEN;
pub(crate) use codes::has_code_in_source;
pub use redact::without_secrets;
pub use sent::{SentValues, Settings};
use serde::Serialize;

use crate::{
    Contents,
    error::{Kind, Result},
    escape,
    view::in_quotes,
};

/// The most items that an error lists.
const MOST_LISTED: usize = 20;
/// The most characters of an item's text. A longer one ends in its digest, so that consent still covers all of it.
const MOST_CHARACTERS: usize = 500;

/// Something that a proof shows only if the borrower agrees.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct ConsentItem {
    /// Why it needs consent.
    pub kind: ConsentKind,
    /// What it is, in words for the borrower. It may quote the template, and isn't escaped.
    pub about: String,
    /// What the lender learns. It isn't escaped.
    pub text: String,
}

/// Why a [`ConsentItem`] needs consent, from the most dangerous.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub enum ConsentKind {
    /// The request sent it, and it may be a password or only a setting.
    Sent,
    /// It looks random, so it may be a login or only a reference.
    Code,
    /// It is a whole file.
    Document,
    /// It is markup that the page has or lacks, unlike its template.
    Edit,
    /// It is a field's text, and no name, date or number.
    Text,
    /// It is the value of a hole that the template shows.
    Hole,
    /// It is the outcome of a test that the page needn't pass.
    Test,
    /// Nobody asked for it, but the proof's format can't hide it.
    Extra,
    /// It is how a page is laid out or a value is written, which the proof confirms.
    Layout,
}

/// What the borrower has said before seeing the proof.
#[derive(Clone, Copy)]
pub struct Given<'a> {
    /// The names of sent values that are no secrets.
    pub no_secrets: &'a [String],
    /// See [`Contents::check_consent`].
    pub agree: &'a [String],
    /// Whether the caller will ask the borrower about each item.
    pub will_review: bool,
}

impl Contents {
    /// Notes that these `items` need consent, and fails unless it is `given` or will be asked for.
    pub(crate) fn ask(
        &mut self,
        mut items: BTreeSet<ConsentItem>,
        sent: &SentValues,
        given: Given,
    ) -> Result<()> {
        // Having called a value no secret, the borrower isn't asked about it again.
        items.retain(|item| !sent.is_released(item, given.no_secrets));
        let is_shaped = self.established.is_some();
        self.needs_consent = items.into_iter().map(|item| item.shortened(is_shaped)).collect();
        if given.will_review { Ok(()) } else { self.check_consent(given.agree) }
    }

    /// What this proof shows only with the borrower's consent. A lender's reading of the proof has none.
    pub fn needs_consent(&self) -> &[ConsentItem] {
        &self.needs_consent
    }

    /// The items that `agree` doesn't cover. Each entry is an item's text, or the digest that an error has given.
    pub fn unagreed(&self, agree: &[String]) -> Vec<&ConsentItem> {
        let is_all = agree.contains(&self.consent_digest());
        self.needs_consent.iter().filter(|item| !is_all && !agree.contains(&item.text)).collect()
    }

    /// Fails unless `agree` covers every item. The error lists the others, and says how to agree to them.
    pub fn check_consent(&self, agree: &[String]) -> Result<()> {
        let open = self.unagreed(agree);
        if open.is_empty() {
            return Ok(());
        }
        let mut listed = Vec::from_iter(open.iter().take(MOST_LISTED).map(ToString::to_string));
        listed.extend((open.len() > MOST_LISTED).then(|| format!("{} more", open.len() - MOST_LISTED)));
        let problem = format!(
            "the proof needs your consent to show {}. To agree to exactly this, add --agree {}",
            listed.join("; "),
            self.consent_digest()
        );
        Err(Kind::Credential.error(problem).because("consent"))
    }

    fn consent_digest(&self) -> String {
        digest(&serde_json::to_vec(&self.needs_consent).expect("items are plain data"))
    }
}

pub(crate) fn digest(bytes: &[u8]) -> String {
    hex::encode(&blindnotary_statement::hash("blindnotary consent v1", &[bytes])[..8])
}

impl ConsentItem {
    pub(crate) fn new(kind: ConsentKind, about: impl Into<String>, text: impl Into<String>) -> Self {
        Self { kind, about: about.into(), text: text.into() }
    }

    fn shortened(self, is_shaped: bool) -> Self {
        // A template could put its guess in the part that is cut, and nothing else shows a borrower all of an edit,
        // or of what lies beside a shape's document.
        let is_whole = matches!(self.kind, ConsentKind::Layout | ConsentKind::Test | ConsentKind::Edit)
            || (is_shaped && matches!(self.kind, ConsentKind::Extra | ConsentKind::Document));
        let end = self.text.char_indices().nth(MOST_CHARACTERS).filter(|_| !is_whole);
        let Some((end, _)) = end else { return self };
        let (start, rest) = self.text.split_at(end);
        let text =
            format!("{start}… and {} more bytes, with the digest {}", rest.len(), digest(rest.as_bytes()));
        Self { text, ..self }
    }
}

/// One line for a terminal. It leaves out a value that was sent, since errors end up in logs.
impl fmt::Display for ConsentItem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.kind {
            ConsentKind::Sent => f.write_str(&escape(&self.about)),
            _ => write!(f, "{}: {}", escape(&self.about), in_quotes(&self.text)),
        }
    }
}
