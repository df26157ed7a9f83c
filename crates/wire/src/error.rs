//! The version of the messages, and why bytes may not be one.

/// The first byte of every message. The session's protocol has its own version, in the greeting and the offer.
///
/// The log sorts notaries by that version alone, so a release that changes this one changes that one too.
pub const VERSION: u8 = 3;

/// Why a peer's bytes aren't a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    /// The peer speaks another version.
    #[error("it speaks version {theirs} of the protocol, and this program version {VERSION}")]
    Version {
        /// The peer's version.
        theirs: u8,
    },
    /// The peer sent this.
    #[error("it sent {0}")]
    Malformed(&'static str),
}
