//! A socket that sleeps until its bytes are of use.
//!
//! A borrower's upload arrives a packet at a time, and a wake-up costs far more than the packet's
//! bytes do. Nothing can be done with part of a TLS record or a WebSocket frame. So this follows
//! their headers as they pass, and asks the kernel for no wake-up until the present one is whole.
//! Nor is part of what a session awaits of use, so [`Frames`] passes down how much of that is still due.

use std::io::{self, Cursor, IoSlice};
use std::mem::{replace, take};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker, ready};

use blindnotary_net::web::Carrier;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;
use tokio_util::io::poll_read_buf;

/// The most bytes waited for, whatever a header claims.
const MAX_WAIT: u64 = 128 * 1024;
/// Fewer bytes than this arrive together anyway, and an abort may come in their place.
const MIN_AWAITED: usize = 1024;
/// The most bytes read at once. The TLS library asks for as few as 4,096.
const READ: usize = 64 * 1024;
/// A write of this many bytes shows a session, which ends each flight with a flush.
const BULK: usize = 48 * 1024;

/// The outermost framing of the bytes that arrive.
#[derive(Clone, Copy, Debug)]
pub(super) enum Envelope {
    Tls,
    WebSocket,
}

impl Envelope {
    /// The length of the payload, if `header` is a whole header. A header has at most 14 bytes.
    fn payload_len(self, header: &[u8]) -> Option<u64> {
        let number = |bytes: &[u8]| bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
        match self {
            Self::Tls => header.get(3..5).map(number),
            Self::WebSocket => {
                // RFC 6455, section 5.2. A client's frames always have a four-byte mask.
                let short = header.get(1)? & 0x7f;
                let extension = [0, 2, 8][usize::from(short.saturating_sub(125))];
                let long = &header.get(..6 + extension)?[2..2 + extension];
                Some(if long.is_empty() { short.into() } else { number(long) })
            }
        }
    }
}

/// Where the stream stands in its present envelope.
struct Position {
    envelope: Envelope,
    header: Vec<u8>,
    /// The length of the payload, and how much of it is yet to come.
    len: u64,
    missing: u64,
}

impl Position {
    fn new(envelope: Envelope) -> Self {
        Self { envelope, header: Vec::new(), len: 0, missing: 0 }
    }

    /// The fewest bytes that must arrive before the reader can have `due` more bytes of plaintext.
    fn least(&self, due: u64) -> u64 {
        match self.envelope {
            Envelope::Tls if self.missing == 0 => due,
            Envelope::Tls => self.missing + due.saturating_sub(self.len),
            // An earlier frame may have brought most of a TLS record.
            Envelope::WebSocket => self.missing,
        }
    }

    fn advance(&mut self, mut bytes: &[u8]) {
        loop {
            let skipped = self.missing.min(bytes.len() as u64);
            self.missing -= skipped;
            let Some((&byte, rest)) = bytes[skipped as usize..].split_first() else { return };
            bytes = rest;
            self.header.push(byte);
            if let Some(len) = self.envelope.payload_len(&self.header) {
                self.len = len;
                self.missing = len;
                self.header.clear();
            }
        }
    }
}

/// How many bytes of plaintext the reader of a socket's own TLS needs before it can go on.
pub(super) type Due = Arc<AtomicU64>;

pub(crate) struct Socket {
    stream: TcpStream,
    /// Freed whenever the socket is empty, so a waiting session has no buffer.
    unread: Cursor<Vec<u8>>,
    position: Option<Position>,
    due: Due,
    /// How many bytes the kernel collects before a wake-up.
    low_water: u64,
    /// From its first bulk on, it keeps a packet that isn't full until the next write or flush.
    has_sent_bulk: bool,
    is_corked: bool,
}

impl Socket {
    pub(super) fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        options::limit_unsent(&stream);
        Ok(Self {
            stream,
            unread: Cursor::default(),
            position: None,
            due: Due::default(),
            low_water: 1,
            has_sent_bulk: false,
            is_corked: false,
        })
    }

    fn cork(&mut self, is_corked: bool) {
        if replace(&mut self.is_corked, is_corked) != is_corked {
            options::cork(&self.stream, is_corked);
        }
    }

    pub(super) fn due(&self) -> Due {
        self.due.clone()
    }

    /// Says that the next byte to be read begins an `envelope`, and that only such follow.
    pub(super) fn expect(&mut self, envelope: Envelope) {
        self.position = Some(Position::new(envelope));
    }
}

/// Reads as much as has come, once `unread` is used up.
fn poll_fill(
    stream: &mut TcpStream,
    unread: &mut Cursor<Vec<u8>>,
    cx: &mut Context<'_>,
) -> Poll<io::Result<()>> {
    if unread.position() == unread.get_ref().len() as u64 {
        let mut bytes = take(unread).into_inner();
        ready!(stream.poll_read_ready(cx))?;
        bytes.clear();
        bytes.reserve_exact(READ);
        ready!(poll_read_buf(Pin::new(stream), cx, &mut bytes))?;
        *unread = Cursor::new(bytes);
    }
    Poll::Ready(Ok(()))
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Self { stream, unread, position, due, low_water, .. } = self.get_mut();
        let before = buf.filled().len();
        let poll = poll_fill(stream, unread, cx).map_ok(|()| drop(Pin::new(unread).poll_read(cx, buf)));
        if let Some(position) = position {
            position.advance(&buf.filled()[before..]);
            let wanted = position.least(due.load(Ordering::Relaxed)).clamp(1, MAX_WAIT);
            if poll.is_pending() && wanted != *low_water {
                *low_water = wanted;
                options::wake_after(stream, wanted as usize);
            }
        }
        poll
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(buf)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.has_sent_bulk |= bufs.iter().map(|buf| buf.len()).sum::<usize>() >= BULK;
        if self.has_sent_bulk {
            self.cork(true);
        }
        Pin::new(&mut self.stream).poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.cork(false);
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

/// A borrower's stream, for a reader that can't go on until its buffer is full.
pub(crate) struct Frames {
    stream: TlsStream<Carrier>,
    /// Connected to the socket only where nothing lies between it and `stream`.
    due: Due,
    /// How many more bytes the session needs, beyond doubt, before it can go on.
    awaited: usize,
    /// A reader that sleeps on the strength of that, and whether it already did at the last nudge.
    sleeper: Option<(Waker, bool)>,
    /// How many more bytes may be written, if that is limited, and the writer that waits for more.
    allowance: Option<usize>,
    writer: Option<Waker>,
}

impl Frames {
    pub(super) fn new(stream: TlsStream<Carrier>, due: Due) -> Self {
        Self { stream, due, awaited: 0, sleeper: None, allowance: None, writer: None }
    }

    /// Sets how many more bytes may be written, if that is limited. Returns any writer that has been waiting for this.
    pub(super) fn allow(&mut self, bytes: Option<usize>) -> Option<Waker> {
        self.allowance = bytes;
        self.writer.take()
    }

    pub(super) fn awaits(&mut self, bytes: usize) {
        self.awaited = if bytes < MIN_AWAITED { 0 } else { bytes };
    }

    /// The reader, if it has slept since the last call. It may have been sent less than it awaits,
    /// so from now on any whole record wakes it.
    pub(super) fn oversleeper(&mut self) -> Option<Waker> {
        let (reader, _) = self.sleeper.take_if(|(_, noticed)| replace(noticed, true))?;
        self.awaited = 0;
        Some(reader)
    }
}

impl AsyncRead for Frames {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = buf.remaining();
        self.due.store(room.max(self.awaited) as u64, Ordering::Relaxed);
        let poll = Pin::new(&mut self.stream).poll_read(cx, buf);
        self.awaited = self.awaited.saturating_sub(room - buf.remaining());
        self.sleeper = (poll.is_pending() && self.awaited > room).then(|| (cx.waker().clone(), false));
        poll
    }
}

impl AsyncWrite for Frames {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        let Some(allowance) = self.allowance else { return Pin::new(&mut self.stream).poll_write(cx, buf) };
        if allowance == 0 {
            // The cork would hold back what was allowed.
            self.writer = Some(cx.waker().clone());
            ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
            return Poll::Pending;
        }
        let written = ready!(Pin::new(&mut self.stream).poll_write(cx, &buf[..buf.len().min(allowance)]))?;
        self.allowance = Some(allowance - written);
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

/// A kernel that lacks one of these options only wakes more often, or hides a slow reader for longer.
#[cfg(target_os = "linux")]
mod options {
    use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};

    use super::TcpStream;

    /// How many unsent bytes the kernel may hold for one connection. Beyond that they stay in the
    /// session's queue, where they count as its memory and show whether the borrower is reading.
    const UNSENT: usize = 256 * 1024;

    sockopt_impl!(ReceiveLowWater, Both, libc::SOL_SOCKET, libc::SO_RCVLOWAT, usize);
    sockopt_impl!(UnsentLowWater, Both, libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, usize);
    sockopt_impl!(Cork, Both, libc::IPPROTO_TCP, libc::TCP_CORK, bool);

    pub fn limit_unsent(stream: &TcpStream) {
        let _ = nix::sys::socket::setsockopt(stream, UnsentLowWater, &UNSENT);
    }

    pub fn cork(stream: &TcpStream, is_corked: bool) {
        let _ = nix::sys::socket::setsockopt(stream, Cork, &is_corked);
    }

    /// If that many bytes have arrived since the last read, Linux 4.18 and later signal it at once.
    pub fn wake_after(stream: &TcpStream, bytes: usize) {
        let _ = nix::sys::socket::setsockopt(stream, ReceiveLowWater, &bytes);
    }
}

#[cfg(not(target_os = "linux"))]
mod options {
    use super::TcpStream;

    pub fn limit_unsent(_: &TcpStream) {}

    pub fn cork(_: &TcpStream, _: bool) {}

    pub fn wake_after(_: &TcpStream, _: usize) {}
}

#[cfg(test)]
mod tests {
    use tokio_tungstenite::tungstenite::protocol::frame::Frame;
    use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};

    use super::*;

    fn wrap(envelope: Envelope, len: usize) -> Vec<u8> {
        let payload = vec![0xff; len];
        match envelope {
            Envelope::Tls => [&[23, 3, 3], &(len as u16).to_be_bytes()[..], &payload].concat(),
            Envelope::WebSocket => {
                let mut frame = Frame::message(payload, OpCode::Data(Data::Binary), true);
                let mut bytes = Vec::new();
                frame.header_mut().mask = Some([0xff; 4]);
                frame.format(&mut bytes).unwrap();
                bytes
            }
        }
    }

    /// A cork that stayed would hold each flight's end back for 200 ms.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_socket_that_has_sent_bulk_is_corked_from_each_write_to_the_next_flush() {
        use tokio::io::AsyncWriteExt;

        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut reader = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut socket = Socket::new(listener.accept().await.unwrap().0).unwrap();
        let read = tokio::spawn(async move { tokio::io::copy(&mut reader, &mut tokio::io::sink()).await });
        let is_corked =
            |socket: &Socket| nix::sys::socket::getsockopt(&socket.stream, options::Cork).unwrap();
        for (len, expected) in [(100, false), (BULK, true), (100, true)] {
            socket.write_all(&vec![0; len]).await.unwrap();
            assert_eq!(is_corked(&socket), expected);
            socket.flush().await.unwrap();
            assert!(!is_corked(&socket));
        }
        drop(socket);
        assert_eq!(read.await.unwrap().unwrap(), BULK as u64 + 200);
    }

    #[test]
    fn a_wait_for_a_whole_frame_never_outlasts_its_records() {
        for lens in [&[16_384, 16_384, 5][..], &[1, 1, 300], &[9]] {
            let mut position = Position::new(Envelope::Tls);
            let mut due = lens.iter().sum::<usize>();
            // Records with no overhead at all are the tightest case.
            let mut left = due + 5 * lens.len();
            for &len in lens {
                for byte in wrap(Envelope::Tls, len) {
                    assert!(
                        (due.saturating_sub(len)..=left).contains(&(position.least(due as u64) as usize))
                    );
                    position.advance(&[byte]);
                    left -= 1;
                }
                due -= len;
            }
        }
    }

    /// Waiting for a byte more than is due would hang the session.
    #[test]
    fn the_missing_bytes_are_exact_wherever_reads_end() {
        for (envelope, longest) in [(Envelope::Tls, 16_401), (Envelope::WebSocket, 65_536)] {
            let mut stream = Vec::new();
            let mut missing_after = Vec::new();
            for len in [0, 1, 125, 126, 127, longest, 0, 2] {
                let bytes = wrap(envelope, len);
                missing_after
                    .extend((0..bytes.len()).rev().map(|left| if left > len { 0 } else { left as u64 }));
                stream.extend(bytes);
            }
            for step in [1, 2, 3, 7, 1448, 1 << 20] {
                let mut position = Position::new(envelope);
                for (read, expected) in stream.chunks(step).zip(missing_after.chunks(step)) {
                    position.advance(read);
                    assert_eq!(Some(&position.missing), expected.last(), "{envelope:?} by {step}");
                }
            }
        }
    }
}
