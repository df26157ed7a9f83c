//! The connection between the two parties, as protocol code sees it.

use std::ops::Range;
use std::sync::Arc;

/// The largest frame that a session sends or accepts. Frames are never empty.
pub const MAX_FRAME: usize = 64 * 1024;

/// An ordered, private, authenticated stream of frames. Its owner supplies sockets and deadlines.
#[allow(async_fn_in_trait, reason = "futures are Send exactly when the link's are; a browser's are not")]
pub trait Link {
    /// Starts a frame on its way. Both parties send bulk at once, so this must queue what the
    /// socket won't take rather than wait for the peer to read.
    async fn send(&mut self, frame: Vec<u8>) -> Result<(), LinkError>;

    /// Waits for the next frame.
    async fn recv(&mut self) -> Result<Vec<u8>, LinkError>;

    /// Sends the frames of some runs. A link that queues them needn't copy any before it leaves, and may fill its
    /// packets with them all.
    async fn send_runs(&mut self, runs: Vec<Run>) -> Result<(), LinkError> {
        for mut run in runs {
            while let Some(frame) = run.next_frame() {
                self.send(frame.concat()).await?;
            }
        }
        Ok(())
    }

    /// Marks a break in long arithmetic, at which the link's owner may let more urgent work run.
    async fn pause(&mut self) {}

    /// Says that the caller can do nothing until frames of this many more bytes have arrived, so the link
    /// needn't wake it sooner. It never claims more than an honest peer will send unasked.
    fn awaits(&mut self, _bytes: usize) {}
}

/// Bytes to be sent in as many frames as they need.
pub struct Run {
    /// What each frame begins with.
    pub head: [u8; 2],
    /// A buffer, which the sender may keep too.
    pub bytes: Arc<Vec<u8>>,
    /// The part of it that is still to be sent.
    pub range: Range<usize>,
    /// Whether later frames may overtake these. Such runs keep their own order.
    pub gives_way: bool,
}

impl Run {
    /// With its head and a link's header of four bytes, a frame fills four TLS records and no fifth.
    const PAYLOAD: usize = MAX_FRAME - 6;

    /// How many frames are left.
    pub fn frames(&self) -> usize {
        self.range.len().div_ceil(Self::PAYLOAD)
    }

    /// Takes the next frame, as its head and the rest.
    pub fn next_frame(&mut self) -> Option<[&[u8]; 2]> {
        let payload = self.bytes[self.range.clone()].chunks(Self::PAYLOAD).next()?;
        self.range.start += payload.len();
        Some([&self.head, payload])
    }
}

/// The connection failed. The link's owner keeps any richer cause.
#[derive(Debug, Clone, thiserror::Error)]
#[error("{0}")]
pub struct LinkError(pub String);
