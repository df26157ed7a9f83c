//! The connection between the two parties, as protocol code sees it.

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

    /// Sends a frame that those of [`send`](Self::send) may overtake. Such frames keep their own order.
    async fn send_behind(&mut self, frame: Vec<u8>) -> Result<(), LinkError> {
        self.send(frame).await
    }

    /// Says that the caller can do nothing until frames of this many more bytes have arrived, so the link
    /// needn't wake it sooner. It never claims more than an honest peer will send unasked.
    fn awaits(&mut self, _bytes: usize) {}
}

/// The connection failed. The link's owner keeps any richer cause.
#[derive(Debug, Clone, thiserror::Error)]
#[error("{0}")]
pub struct LinkError(pub String);
