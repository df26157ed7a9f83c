//! `session-cost ROUNDS [REQUEST_BYTES...]`: each party's processor time for a cold session of TLS 1.3.
//!
//! Each party has one thread, named after it for `perf`. A round's sessions, one for each length, take turns on those
//! threads, and so spoil each other's caches as they do in a busy notary. To keep freed memory as that does, set
//! `GLIBC_TUNABLES=glibc.malloc.mmap_threshold=33554432:glibc.malloc.trim_threshold=2147483647:glibc.malloc.hugetlb=1:glibc.malloc.arena_max=1`.

use blindnotary_session::{Link, LinkError, Mode, Plan, borrower, notary};
use blindnotary_tls::{Group, Scalar, Suite};
use blindnotary_trust::SessionId;
use blindnotary_trust::testing::Fleet;
use futures::StreamExt;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::executor::block_on;
use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};

const MODE: Mode = Mode { suite: Suite::Tls13Aes128, group: Group::X25519 };
const LENGTHS: [usize; 4] = [2048, 2048, 4096, 8192];

struct End {
    to: UnboundedSender<Vec<u8>>,
    from: UnboundedReceiver<Vec<u8>>,
    sent: usize,
}

impl Link for End {
    async fn send(&mut self, frame: Vec<u8>) -> Result<(), LinkError> {
        self.sent += frame.len();
        self.to.unbounded_send(frame).map_err(|_| LinkError("closed".into()))
    }

    async fn recv(&mut self) -> Result<Vec<u8>, LinkError> {
        self.from.next().await.ok_or(LinkError("closed".into()))
    }
}

/// Returns the bytes that the borrower sent.
async fn borrow(mut end: End, session: SessionId, proposal: borrower::Proposal) -> usize {
    let (link, len) = (&mut end, proposal.plan().request_capacity());
    let preparing = proposal.prepare(link, session).await.unwrap();
    let client = preparing.notary_point().client_values();
    let prepared = preparing.finish(link).await.unwrap();
    let server = Scalar::new(MODE.group, [7; 32]).point();
    let (_, reading) = prepared.handshake_secrets(link, client, &server, &[1; 32]).await.unwrap();
    let checking = reading.handshake(link, &[2; 32], len).await.unwrap();
    let (_, sent) = checking.seal(link, &vec![3; len]).await.unwrap();
    sent.commit(link, b"records", [4; 32]).await.unwrap().prove(link).await.unwrap();
    end.sent
}

/// Returns the bytes that the notary sent.
async fn serve(mut end: End, session: SessionId, offer: notary::Offer, fleet: &Fleet) -> usize {
    let (link, now) = (&mut end, || session.time_ms());
    let started = offer.prepare(link, session).await.unwrap().start(link).await.unwrap();
    let waiting = started.handshake(link, async { now() }).await.unwrap();
    let committed = waiting.commitment(link, now).await.unwrap();
    let logged = fleet.log_commitment(session, committed.digest());
    committed.release(link, logged).await.unwrap().check(link).await.unwrap();
    end.sent
}

/// Runs one party's sessions on this thread, which must be new. Returns the mean of their milliseconds and bytes.
fn mean_cost(sessions: impl Iterator<Item: Future<Output = usize>>) -> (f64, usize) {
    let sent = block_on(join_all(sessions));
    let time = clock_gettime(ClockId::ThreadCPUTime);
    let ms = time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6;
    (ms / sent.len() as f64, sent.iter().sum::<usize>() / sent.len())
}

/// The notary's cost, and the borrower's.
fn round(fleet: &Fleet, lengths: &[usize]) -> [(f64, usize); 2] {
    let (mut nears, mut fars) = (Vec::new(), Vec::new());
    for &len in lengths {
        let ((up, upward), (down, downward)) = (unbounded(), unbounded());
        let session = fleet.session(1_800_000_000_000);
        let proposal = borrower::Proposal::new(Plan::cold(MODE, len).unwrap());
        let offer = notary::Offer::parse(proposal.offer()).unwrap();
        nears.push((End { to: up, from: downward, sent: 0 }, session, proposal));
        fars.push((End { to: down, from: upward, sent: 0 }, session, offer));
    }
    std::thread::scope(|scope| {
        let named = |name: &str| std::thread::Builder::new().name(name.into()).stack_size(16 << 20);
        let far = || mean_cost(fars.into_iter().map(|(end, id, offer)| serve(end, id, offer, fleet)));
        let near = || mean_cost(nears.into_iter().map(|(end, id, proposal)| borrow(end, id, proposal)));
        [named("notary").spawn_scoped(scope, far), named("borrower").spawn_scoped(scope, near)]
            .map(|thread| thread.unwrap().join().unwrap())
    })
}

fn main() {
    let numbers: Vec<usize> = std::env::args().skip(1).map(|arg| arg.parse().expect("a number")).collect();
    let (&rounds, lengths) = numbers.split_first().expect("usage: session-cost ROUNDS [REQUEST_BYTES...]");
    let lengths = if lengths.is_empty() { &LENGTHS } else { lengths };
    let fleet = Fleet::new();
    // The first round builds the circuits, and grows the heap.
    let costs: Vec<_> = (0..=rounds).map(|_| round(&fleet, lengths)).skip(1).collect();
    for (party, name) in ["notary", "borrower"].into_iter().enumerate() {
        let mut times: Vec<f64> = costs.iter().map(|costs| costs[party].0).collect();
        times.sort_by(f64::total_cmp);
        let (median, least, sent) = (times[rounds / 2], times[0], costs[0][party].1);
        println!("{name}: {median:.2} ms a session, at least {least:.2}, and {sent} bytes sent");
    }
}
