//! The versions of the readers' questions.

pub(crate) mod v1;

use crate::tape::Tape;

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

    /// Lets `ask` put questions that are new in [`Edition::V3`]. A proof of an earlier edition doesn't
    /// answer them, so there they see its disclosed bytes, and zeros for the others.
    pub(crate) fn ask_new<'a, T>(self, tape: &mut Tape<'a>, ask: impl FnOnce(&mut Tape<'a>) -> T) -> T {
        if self >= Self::V3 { ask(tape) } else { ask(&mut tape.as_known()) }
    }
}
