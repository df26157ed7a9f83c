//! Reads the frames between a borrower and a notary, by ending the borrower's TLS with that notary's own key.
//!
//! So the record holds what crossed the wire, a crash can be aimed between any two messages, and an honest
//! client becomes one that withholds a message, all without a hook in the product.

use std::io;
use std::sync::{Arc, OnceLock};

use blindnotary_net::{ClientStream, tls::Clients};
use blindnotary_trust::Attestation;
use blindnotary_wire::{Frame, FrameError, HEADER_LEN, Header, Message};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::oneshot;

use super::trip::{Held, Point, Trip};
use crate::record::{Attested, Call, Kind, Line, Ms, Refusal};

/// The length of an uncompressed P-256 point.
const POINT_LEN: usize = 65;

struct Tap {
    trip: Arc<Trip>,
    notary: String,
    is_far: bool,
    /// Its place among the job's calls, from the borrower's first message on.
    call: OnceLock<usize>,
}

pub(super) async fn run(
    trip: Arc<Trip>,
    near: TcpStream,
    far: ClientStream,
    notary: String,
    is_far: bool,
) -> io::Result<()> {
    let credentials = trip.shared.notaries.get(&notary).ok_or(io::ErrorKind::NotFound)?;
    let (near, _) = credentials.acceptor(Clients::Anonymous).accept(near).await?;
    let (near_in, near_out) = tokio::io::split(near);
    let (far_in, far_out) = tokio::io::split(far);
    let tap = Tap { trip, notary, is_far, call: OnceLock::new() };
    tokio::join!(
        carry(near_in, far_out, |frame| tap.upward(frame)),
        carry(far_in, near_out, |frame| tap.downward(frame)),
    );
    Ok(())
}

/// What becomes of a frame.
enum Fate {
    Pass(Frame),
    Drop,
    /// It is lost, and the connection with it.
    Cut,
}

/// Carries one direction to its end. It reads on after a failed write, so that the other direction loses nothing.
async fn carry<F: Future<Output = Fate>>(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    decide: impl Fn(Frame) -> F,
) {
    while let Ok((frame, bytes)) = read_frame(&mut from).await {
        let bytes = match frame {
            Some(frame) => match decide(frame).await {
                Fate::Pass(frame) => frame.encode(),
                Fate::Drop => continue,
                Fate::Cut => break,
            },
            None => bytes,
        };
        drop(to.write_all(&bytes).await.and(to.flush().await));
    }
    to.shutdown().await.ok();
}

/// The next frame, unless it is of another release, and its bytes.
async fn read_frame(from: &mut (impl AsyncRead + Unpin)) -> io::Result<(Option<Frame>, Vec<u8>)> {
    let mut start = [0; HEADER_LEN];
    from.read_exact(&mut start).await?;
    let header = Header::parse(start).map_err(io::Error::other)?;
    let mut payload = vec![0; header.payload_len()];
    from.read_exact(&mut payload).await?;
    let bytes = [&start[..], &payload].concat();
    match Frame::decode(header, payload) {
        Err(FrameError::Version { .. }) => Ok((None, bytes)),
        frame => Ok((Some(frame.map_err(io::Error::other)?), bytes)),
    }
}

impl Tap {
    async fn upward(&self, frame: Frame) -> Fate {
        match frame {
            Frame::Message(Message::Hello(ref hello)) => {
                self.open(Some(blake3::hash(&hello.offer).to_string()))
            }
            Frame::Message(Message::Lookup(_)) => self.open(None),
            Frame::Protocol(bytes) => return self.upward_protocol(bytes).await,
            _ => {}
        }
        Fate::Pass(frame)
    }

    async fn upward_protocol(&self, mut bytes: Vec<u8>) -> Fate {
        let point = self.note(|call, _| match call {
            Call { released: Some(_), .. } => Some(Point::Proof),
            Call { commitment_due: true, .. } => Some(Point::Commit),
            _ => call.bank_dialled.map(|_| Point::Handshake),
        });
        match (point.flatten(), self.trip.kind) {
            (Some(Point::Commit), Kind::WithholdsCommitment) | (Some(Point::Proof), Kind::WithholdsProof) => {
                self.trip.withheld.notify_one();
                return Fate::Drop;
            }
            (Some(Point::Commit), Kind::WithholdsLastByte) => {
                self.trip.withheld.notify_one();
                bytes.pop();
            }
            (Some(point), _) => {
                self.hold(point).await;
                self.note(|call, now| match point {
                    Point::Commit => call.committed = call.committed.or(Some(now)),
                    Point::Proof => call.proved = call.proved.or(Some(now)),
                    _ => {}
                });
            }
            (None, _) => {}
        }
        Fate::Pass(Frame::Protocol(bytes))
    }

    async fn downward(&self, frame: Frame) -> Fate {
        match &frame {
            Frame::Protocol(bytes) => {
                if self.note(|call, _| call.notary_share.is_none()) == Some(true) {
                    let share = find_point(bytes);
                    self.note(|call, _| call.notary_share = share);
                }
                let is_release = |call: &mut Call, now| {
                    call.released = call.released.or(call.commitment_due.then_some(now));
                    call.commitment_due
                };
                if self.note(is_release) == Some(true) {
                    self.hold(Point::Release).await;
                }
            }
            Frame::Message(message) => {
                self.note(|call, now| note_message(call, now, message));
                if matches!(message, Message::Attestation(_)) && self.hold(Point::Reply).await {
                    self.note(|call, _| call.reply_lost = true);
                    return Fate::Cut;
                }
            }
            Frame::Heartbeat | Frame::NoLog | Frame::Ack | Frame::Padding | Frame::Stay => {}
        }
        Fate::Pass(frame)
    }

    fn open(&self, offer: Option<String>) {
        let calls = &mut self.trip.job.lock().calls;
        self.call.get_or_init(|| {
            calls.push(Call {
                notary: self.notary.clone(),
                asked: self.trip.shared.now(),
                offer,
                far: self.is_far,
                ..Call::default()
            });
            calls.len() - 1
        });
    }

    fn note<T>(&self, change: impl FnOnce(&mut Call, Ms) -> T) -> Option<T> {
        Some(change(&mut self.trip.job.lock().calls[*self.call.get()?], self.trip.shared.now()))
    }

    /// Waits here if the job's trap is set for `point`, and says whether it was.
    async fn hold(&self, point: Point) -> bool {
        let Some((_, tell)) = self.trip.trap.lock().take_if(|trap| trap.0 == point) else { return false };
        let (_go, gone) = oneshot::channel();
        drop(tell.send(Held { notary: self.notary.clone(), _go }));
        gone.await.ok();
        true
    }
}

fn note_message(call: &mut Call, at: Ms, message: &Message) {
    match message {
        Message::Admitted(session, _) => (call.admitted, call.spare) = (Some((at, *session)), true),
        Message::Refused(refusal) => {
            let reason = refusal.reason.label().to_owned();
            let retry_after_ms = refusal.retry_after_ms;
            call.refusal = Some(Refusal { at, reason, retry_after_ms });
        }
        Message::Abort(why) => call.abort = Some(why.label().to_owned()),
        Message::Attestation(attestation) => {
            let Attestation { session, digest, signature, key, receipt } = &**attestation;
            let entry = Line {
                index: receipt.index,
                kind: Line::ATTESTATION.to_owned(),
                session: Some(*session),
                digest: Some(hex::encode(digest)),
                key_digest: signature.key_digest.map(hex::encode),
                key_id: Some(key.id().to_string()),
            };
            call.attested = Some(Attested { at, entry, head: (&receipt.checkpoint).into() });
        }
        _ => {}
    }
}

/// The first P-256 point in `bytes`. A notary sends one in a session, and other bytes are never on the curve.
fn find_point(bytes: &[u8]) -> Option<String> {
    let is_point = |window: &&[u8]| window[0] == 4 && p256::PublicKey::from_sec1_bytes(window).is_ok();
    bytes.windows(POINT_LEN).find(is_point).map(hex::encode)
}
