//! The two parties.

/// A party to the computation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Talks to the server, evaluates garbled circuits, and ends up with the keys.
    Borrower,
    /// Garbles, and never learns the keys.
    Notary,
}

impl Role {
    /// The other party.
    pub fn other(self) -> Self {
        match self {
            Self::Borrower => Self::Notary,
            Self::Notary => Self::Borrower,
        }
    }
}

/// Starts a long step that only a notary takes. None runs in WebAssembly, so the step is left out of those modules.
#[inline(always)]
pub(super) fn notary_only() {
    if cfg!(target_family = "wasm") {
        unreachable!("no notary runs in WebAssembly");
    }
}
