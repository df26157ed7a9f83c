//! The versions of the readers' questions.

pub(crate) mod v1;

/// Which questions are put to hidden bytes. A proof's zero-knowledge part answers exactly those of
/// its edition, which is the version of the proof's format. The default is that of new proofs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Edition {
    /// Of release 0.1.0, which has only JSON Pointers and ids.
    V1,
    /// Of release 0.2.0.
    V2,
    /// Of release 0.3.0.
    V3,
    /// Of every new proof.
    #[default]
    V4,
}

impl Edition {
    /// The edition of every new proof.
    pub const LATEST: Self = Self::V4;
}
