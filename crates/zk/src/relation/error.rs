//! Why a proof was not made, or not accepted.

use super::Run;
use super::reading::Mismatch;

/// Why no proof was made. Retrying does not help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProveError {
    /// A stated byte is not what the key gives.
    #[error("block {block} does not encrypt to its stated bytes under the given key")]
    WrongOutput {
        /// The block's place among those that the relation has.
        block: usize,
    },
    /// The keys are not as many, or not as long, as the relation's.
    #[error("the keys don't match the ciphers of the sessions")]
    WrongKeys,
    /// Texts that must be equal are not.
    #[error("two hidden values that must be proved equal are different")]
    Unequal,
    /// A run's plaintext does not obey its shape.
    #[error("hidden run {} does not have the shape that it must be proved to have", run.index())]
    BrokenShape {
        /// The first such run.
        run: Run,
    },
    /// The pages fail the relation's reading.
    #[error(transparent)]
    Mismatch(#[from] Mismatch),
    /// The relation holds, but the proof failed the prover's own check. That is a bug, or faulty hardware.
    #[error("the zero-knowledge proof that was made does not hold")]
    Faulty,
    /// The relation has more blocks than its version allows.
    #[error("the proof would cover {blocks} AES blocks, and the limit is {limit}")]
    TooLarge {
        /// How many it has.
        blocks: usize,
        /// How many it may have.
        limit: usize,
    },
}

/// Why a proof was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    /// The relation has more blocks than its version allows.
    #[error("the zero-knowledge proof covers {blocks} AES blocks, and the limit is {limit}")]
    TooLarge {
        /// How many it has.
        blocks: usize,
        /// How many it may have.
        limit: usize,
    },
    /// The proof's first byte names another format.
    #[error("the zero-knowledge proof has version {0}, which this verifier does not know")]
    Version(u8),
    /// The proof is not as long as the relation implies.
    #[error("the zero-knowledge proof has the wrong length for what it claims")]
    Length,
    /// The proof is false, altered, or about something else.
    #[error("the zero-knowledge proof does not hold")]
    Invalid,
}
