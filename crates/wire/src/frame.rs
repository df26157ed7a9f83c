//! Frames: a kind byte, a 24-bit big-endian length, and that many bytes.
//!
//! The header, and the version byte that opens a message, are the same in every version, so two
//! versions that share nothing else can still tell each other why they part.

use crate::{FrameError, MAX_FRAME, Message};

/// The length of a frame's header.
pub const HEADER_LEN: usize = 4;
/// The longest encoded [`Message`].
pub const MAX_MESSAGE: usize = 16 * 1024;

/// The length of [`Frame::Padding`]. With the message before it, that fills TCP's first window of ten packets.
const PADDING_LEN: usize = 12 * 1024;

const MESSAGE: u8 = 1;
const PROTOCOL: u8 = 2;
const HEARTBEAT: u8 = 3;
const ACK: u8 = 4;
const NO_LOG: u8 = 5;
const PADDING: u8 = 6;
const STAY: u8 = 7;

/// One unit of the stream.
pub enum Frame {
    /// A message about the session.
    Message(Message),
    /// Between 1 and [`MAX_FRAME`] bytes of the two-party protocol.
    Protocol(Vec<u8>),
    /// The sender is alive, and has nothing to say.
    Heartbeat,
    /// The heartbeat of a session that couldn't end in a proof just now, mostly because its notary can't reach the log.
    NoLog,
    /// The borrower has read another [`ACK_STEP`](crate::ACK_STEP) bytes of protocol frames.
    Ack,
    /// Zeros, which a party may send once, in a round trip that is otherwise idle. TCP doubles a window only if it was
    /// used, so the bulk that follows leaves slow start a round trip sooner.
    Padding,
    /// From a borrower, once at most: its prepared session is about to begin its key exchange. From the notary: the session
    /// won't be evicted meanwhile.
    Stay,
}

/// A header whose kind is known and whose length is within that kind's limits.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    kind: u8,
    len: usize,
}

impl Header {
    /// Checks a header, before anything is allocated for its payload.
    pub fn parse([kind, a, b, c]: [u8; HEADER_LEN]) -> Result<Self, FrameError> {
        let len = u32::from_be_bytes([0, a, b, c]) as usize;
        let allowed = match kind {
            MESSAGE => 1..=MAX_MESSAGE,
            PROTOCOL => 1..=MAX_FRAME,
            HEARTBEAT | ACK | NO_LOG | STAY => 0..=0,
            PADDING => PADDING_LEN..=PADDING_LEN,
            _ => return Err(FrameError::Malformed("a frame of an unknown kind")),
        };
        if allowed.contains(&len) {
            Ok(Self { kind, len })
        } else {
            Err(FrameError::Malformed("a frame of a forbidden length"))
        }
    }

    /// How many bytes follow the header.
    pub fn payload_len(self) -> usize {
        self.len
    }
}

fn header(kind: u8, len: usize) -> [u8; HEADER_LEN] {
    let [_, a, b, c] = (len as u32).to_be_bytes();
    [kind, a, b, c]
}

impl Frame {
    /// The header and the payload.
    pub fn encode(self) -> Vec<u8> {
        let (kind, bytes) = match self {
            Self::Message(message) => (MESSAGE, message.encode()),
            Self::Protocol(bytes) => (PROTOCOL, bytes),
            Self::Heartbeat => (HEARTBEAT, Vec::new()),
            Self::NoLog => (NO_LOG, Vec::new()),
            Self::Stay => (STAY, Vec::new()),
            Self::Ack => (ACK, Vec::new()),
            Self::Padding => (PADDING, vec![0; PADDING_LEN]),
        };
        [&header(kind, bytes.len())[..], &bytes].concat()
    }

    /// Encodes the protocol frame that has these `parts`, at the end of `out`.
    pub(crate) fn append_protocol(parts: [&[u8]; 2], out: &mut Vec<u8>) {
        let len = parts[0].len() + parts[1].len();
        out.reserve_exact(HEADER_LEN + len);
        for part in [&header(PROTOCOL, len), parts[0], parts[1]] {
            out.extend_from_slice(part);
        }
    }

    /// The frame that `header` and the `header.payload_len()` bytes after it spell.
    pub fn decode(header: Header, payload: Vec<u8>) -> Result<Self, FrameError> {
        match header.kind {
            MESSAGE => Message::decode(&payload).map(Self::Message),
            PROTOCOL => Ok(Self::Protocol(payload)),
            STAY => Ok(Self::Stay),
            ACK => Ok(Self::Ack),
            NO_LOG => Ok(Self::NoLog),
            PADDING => Ok(Self::Padding),
            _ => Ok(Self::Heartbeat),
        }
    }
}
