//! The revocations of replicas that a restore carries into its epoch.
//!
//! The copy may be from before them. The log would then let those keys sign, and lenders would refuse the proofs.

use std::path::Path;

use blindnotary_net::disk::FileError;
use blindnotary_trust::{Revocation, canonical};

const COMMENT: &str = "# revocation: ";

/// Those revocations. An epoch's file has each in a comment, so that hosts of the release before can still adopt it.
pub struct Carried(pub Vec<Revocation>);

impl Carried {
    /// One comment for each.
    pub fn to_comments(&self) -> String {
        self.0.iter().map(|it| format!("{COMMENT}{}\n", hex::encode(canonical::encode(it)))).collect()
    }

    /// Reads those in `text`, which is from the file at `path`.
    pub fn from_comments(path: &Path, text: &str) -> Result<Self, FileError> {
        let decode = |digits: &str| canonical::decode(&hex::decode(digits.trim()).ok()?).ok();
        let all: Option<_> = text.lines().filter_map(|line| line.strip_prefix(COMMENT)).map(decode).collect();
        all.map(Self).ok_or_else(|| FileError::at(path)("a revocation in it is damaged"))
    }
}
