//! What a borrower and a notary say to each other, inside TLS 1.3.
//!
//! ```text
//! notary   Greeting                  with its TLS flight, so it costs no round trip
//! borrower Hello | Lookup            may be sent without waiting for the greeting
//! notary   Admitted | Refused        or, for a lookup, Attestation | NotLogged | Refused
//! both     protocol frames           and heartbeats: the notary's when it is quiet, the borrower's in answer
//! borrower acks                      one for every 128 KiB that it has read, gathered into four writes a second
//! notary   Attestation | Abort
//! ```
//!
//! [`Message`] and [`Frame`] are the format. [`Connection`] carries them over any byte stream and is
//! the session's [`Link`]. Nothing here opens a socket, reads a clock or needs a runtime.

mod attempt;
mod connection;
mod error;
mod frame;
mod message;
mod outbox;

pub use attempt::{AttemptId, NotAnId, Tag};
pub use blindnotary_mpc::{Link, LinkError, MAX_FRAME, Run};
pub use connection::{ACK_STEP, Connection, Fault, MAX_READ_AHEAD, Pump, Side, Traffic};
pub use error::{FrameError, VERSION};
pub use frame::{Frame, HEADER_LEN, Header, MAX_MESSAGE};
pub use message::{
    Abort, Greeting, Hello, Load, Lookup, MAX_OFFER, MAX_PEERS, Message, Peer, Phase, Priority, Reason,
    Refusal, is_plain,
};

/// How often a notary sends a heartbeat. After a hello or a lookup, it is never silent for longer.
pub const HEARTBEAT: std::time::Duration = std::time::Duration::from_millis(250);
