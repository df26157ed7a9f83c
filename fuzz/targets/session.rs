//! Both parties of a whole session, with the frames between them changed as the input says, in the mode of its last byte. The session's own
//! randomness is fresh each time, so replay a finding several times.
#![no_main]

use blindnotary_fuzz::FIXTURE;
use blindnotary_session::{Error, Link, LinkError, MAX_FRAME, Plan, borrower, notary};
use blindnotary_tls::{Mode, Scalar, Version, v12};
use blindnotary_trust::{SessionId, testing::Fleet};
use futures::{
    StreamExt,
    channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded},
    executor::LocalPool,
    task::LocalSpawnExt,
};

const REQUEST: &[u8] = b"GET / HTTP/1.1\r\n\r\n";

/// Which party sends the frame, its number, what to do to it, where, and with what value.
type Edit = [u8; 6];

struct Meddler {
    to: UnboundedSender<Vec<u8>>,
    from: UnboundedReceiver<Vec<u8>>,
    edits: Vec<Edit>,
    /// Frames sent so far. Full ones are bulk, and count only every eighth time.
    eighths: usize,
}

impl Link for Meddler {
    async fn send(&mut self, mut frame: Vec<u8>) -> Result<(), LinkError> {
        let number = self.eighths / 8;
        self.eighths += if frame.len() == MAX_FRAME { 1 } else { 8 };
        for [_, _, action, high, low, value] in
            self.edits.extract_if(.., |edit| usize::from(edit[1] % 64) == number)
        {
            let at = usize::from(u16::from_be_bytes([high, low])) % frame.len();
            match action % 5 {
                0 => frame[at] ^= value,
                1 => frame[at..].iter_mut().take(66).for_each(|byte| *byte = value),
                2 => frame.truncate(at + 1),
                3 => frame.resize((frame.len() + at).min(MAX_FRAME), value),
                _ => drop(self.to.unbounded_send(frame.clone())),
            }
        }
        self.to.unbounded_send(frame).map_err(|error| LinkError(error.to_string()))
    }

    async fn recv(&mut self) -> Result<Vec<u8>, LinkError> {
        self.from.next().await.ok_or_else(|| LinkError("closed".into()))
    }
}

async fn borrow(
    proposal: borrower::Proposal,
    link: &mut Meddler,
    id: SessionId,
) -> Result<(), borrower::Failure> {
    let Mode { suite, group } = proposal.plan().mode();
    let prepared = proposal.prepare(link, id).await?.finish(link).await?;
    let client = prepared.notary_point().client_values();
    let server_point = Scalar::new(group, [1; 32]).point();
    let checking = if suite.version() == Version::Tls13 {
        let client = client.with_kem_secret(&vec![4; group.kem_secret_len()]);
        let (_, reading) =
            prepared.handshake_secrets(link, client, &server_point, &vec![2; suite.hash_len()]).await?;
        reading.handshake(link, &vec![3; suite.hash_len()], REQUEST.len()).await?
    } else {
        let exchange = v12::Exchange {
            suite,
            server_point,
            client_random: client.random(),
            server_random: [2; 32],
            handshake_hash: vec![3; suite.hash_len()],
            extended_master: true,
        };
        prepared.handshake(link, client, &exchange, REQUEST.len()).await?.1
    };
    let (_, sent) = checking.seal(link, REQUEST).await?;
    sent.commit(link, b"records", [0; 32]).await?.prove(link).await
}

async fn notarize(offer: &[u8], link: &mut Meddler, id: SessionId) -> Result<(), Error> {
    let prepared = notary::Offer::parse(offer)?.prepare(link, id).await?;
    let committed = prepared
        .start(link)
        .await?
        .handshake(link, async { id.time_ms() })
        .await?
        .commitment(link, || id.time_ms())
        .await?;
    let logged = Fleet::new().log_commitment(id, committed.digest());
    committed.release(link, logged).await?.check(link).await.map(drop)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = notary::Offer::parse(input);
    let edits: Vec<Edit> = input.as_chunks().0.iter().copied().take(2).collect();
    let meddler = |party, to, from| {
        let edits = edits.iter().copied().filter(|edit| edit[0] % 2 == party).collect();
        Meddler { to, from, edits, eighths: 0 }
    };
    let (up, from_borrower) = unbounded();
    let (down, from_notary) = unbounded();
    let mut borrowers = meddler(0, up, from_notary);
    let mut notarys = meddler(1, down, from_borrower);
    let mode = Mode::ALL[usize::from(input.last().copied().unwrap_or(0)) % Mode::ALL.len()];
    let proposal = borrower::Proposal::new(Plan::new(mode, REQUEST.len()).unwrap());
    let offer = proposal.offer().to_vec();
    let id = FIXTURE.recording.statement.session;
    let meddled = !edits.is_empty();

    let mut pool = LocalPool::new();
    let spawner = pool.spawner();
    spawner
        .spawn_local(async move { assert!(borrow(proposal, &mut borrowers, id).await.is_ok() || meddled) })
        .unwrap();
    spawner
        .spawn_local(async move { assert!(notarize(&offer, &mut notarys, id).await.is_ok() || meddled) })
        .unwrap();
    // A shortened frame leaves both waiting, which in the product a deadline ends.
    pool.run_until_stalled();
});
