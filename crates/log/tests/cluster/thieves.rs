//! What the key of one replica can't do to the log, whether it passes requests on or leads.

use blindnotary_log::roster_key_file;
use blindnotary_log_client::WallClock;
use blindnotary_net::Credentials;
use blindnotary_trust::{
    Checkpoint, Entry, RequestSignature, Revocation, Role, Roster, Scope, SigningKey, canonical,
};
use serde::Serialize;
use testbed::{BatchId, Call, Thief};

use crate::harness::{Cluster, Notary, a_while, deadline, try_to_ask_raw, until};
use crate::peers::stand_in;

/// The seat whose key is stolen, which is also its Raft id.
const THIEF: usize = 2;
/// The reply that the caller may not make a request.
const NOT_YOURS: [u8; 2] = [0, 6];

/// The kind of a request to append that bears its caller's signature.
const APPEND_SIGNED: u8 = 40;

/// The sets of voters, and each member with its address.
type Membership = (Vec<Vec<u64>>, Vec<(u64, Option<String>)>);

fn membership(voters: [u64; 3]) -> Membership {
    (vec![voters.into()], voters.map(|id| (id, None)).into())
}

/// Sends `request` to the leader with a follower's key, as if that were passing on a request of `origin`.
async fn forward(cluster: &Cluster, origin: &Credentials, request: impl Serialize) -> Vec<u8> {
    let forwarded = (10u8, Some(origin.certificate()), canonical::encode(&request));
    until("the leader answers", async || {
        let [leader, follower, _] = cluster.seats().await[..] else { unreachable!() };
        let thief = &cluster.nodes[follower].credentials;
        let reply = try_to_ask_raw(&cluster.addresses[leader], thief, &forwarded).await.ok()??;
        // Anything but the advice to retry.
        (reply[0] != 1).then_some(reply)
    })
    .await
}

/// A commitment and a retirement that `notary` never asked for.
fn forgeries(notary: &Notary) -> [Entry; 2] {
    [
        Entry::Commitment { session: notary.session(0), digest: [1; 32] },
        Entry::KeyRetired { key_id: notary.key.id() },
    ]
}

async fn register(notary: &Notary, key: &SigningKey) {
    notary.log.append(&Entry::KeyRegistered(key.certificate().clone().into()), deadline()).await.unwrap();
}

/// The stolen key as the leader of a log of three, whose other seats can hold no election meanwhile.
struct Usurper<'a> {
    cluster: &'a Cluster,
    thief: Thief,
    /// The end of the longer of the two logs, and the seat that has it.
    last: BatchId,
    seat: usize,
}

impl<'a> Usurper<'a> {
    async fn begin(cluster: &'a mut Cluster) -> Self {
        cluster.await_leader().await;
        cluster.crash(THIEF);
        cluster.await_leader().await;
        for (from, to) in [(0, 1), (1, 0)] {
            cluster.guard(from, to, |call| ![Call::Hello, Call::Root].contains(&call));
        }
        let mut thief = Thief::new(&cluster.nodes[THIEF].credentials);
        let mut longest = Default::default();
        for (seat, address) in cluster.addresses[..THIEF].iter().enumerate() {
            let last = until("it follows", async || thief.take_over((seat, address)).await).await;
            longest = (last, seat).max(longest);
        }
        Self { cluster, thief, last: longest.0, seat: longest.1 }
    }

    fn replica(&self) -> (usize, &'a str) {
        (self.seat, &self.cluster.addresses[self.seat])
    }

    /// Sends the seat with the longer log a message of Raft's, and gives the words in its answer.
    async fn send(&self, message: impl Serialize) -> String {
        let reply = until("it answers", async || self.thief.send(self.replica(), &message).await).await;
        String::from_utf8_lossy(&reply).into()
    }

    /// Has that seat take `payload` as committed.
    async fn commit(&mut self, payload: impl Serialize) {
        self.last =
            until("it is taken", async || self.thief.commit(self.replica(), self.last, &payload).await).await;
    }

    /// Offers that seat a snapshot of its own entries and `more`, and gives its answer. The other seat `is_heard` by then, or isn't.
    async fn install(&mut self, more: &[Entry], revocations: &[Revocation], is_heard: bool) -> String {
        let (seat, now_ms) = (self.seat, WallClock::default().now_ms());
        // Once this is applied, the tree grows no more.
        let last = Entry::TimeReset { from_ms: self.last.2, to_ms: now_ms };
        self.commit((1u8, now_ms, vec![&last])).await;
        let reader = self.cluster.reader(seat);
        let own = until("it has applied all", async || {
            reader.entries(0, u64::MAX).await.ok().filter(|own| own.last() == Some(&last))
        })
        .await;
        let thief = &self.cluster.nodes[THIEF].credentials;
        try_to_ask_raw(&self.cluster.addresses[seat], thief, ([8u8, 2], own.len(), more)).await.unwrap();
        let hashes = Vec::from_iter(own.iter().chain(more).map(|entry| tlog_tiles::Hash(entry.leaf_hash())));
        let head =
            (Checkpoint { size: hashes.len() as u64, root: tree_hash(&hashes).0 }, now_ms, revocations);
        let hears = async || reader.status().await.ok().filter(|it| it.members[1 - seat].alive == is_heard);
        until("it knows whether the other seat answers", hears).await;
        let id = Some(self.thief.next(self.last));
        self.send((3u8, self.thief.vote, id, (id, membership([0, 1, 2])), head)).await
    }
}

fn tree_hash(leaves: &[tlog_tiles::Hash]) -> tlog_tiles::Hash {
    if let [only] = leaves {
        return *only;
    }
    let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
    tlog_tiles::node_hash(tree_hash(left), tree_hash(right))
}

/// Lets the honest seats meet again, and gives the log once it has taken a session.
async fn go_on(cluster: &Cluster, notary: &Notary) -> Vec<Entry> {
    for (from, to) in [(0, 1), (1, 0)] {
        cluster.guard(from, to, |_| false);
    }
    cluster.verify(&notary.in_touch().await.issue(1).await).await;
    cluster.reader(0).entries(0, u64::MAX).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_followers_key_logs_nothing_in_the_name_of_a_notary_or_an_operator() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let (operator, log) = cluster.node("operator", Role::Operator);
    let [commitment, retirement] = &forgeries(&notary);
    let reset = &Entry::TimeReset { from_ms: 2, to_ms: 1 };
    let own = &notary.credentials;
    for (origin, entry) in [(own, commitment), (own, retirement), (&operator, retirement), (&operator, reset)]
    {
        assert_eq!(forward(&cluster, origin, (1u8, entry)).await, NOT_YOURS);
        let overheard = origin.identity().sign_request(&forgeries(&notary)[0]);
        for signature in [overheard, cluster.nodes[0].credentials.identity().sign_request(entry)] {
            assert_eq!(forward(&cluster, origin, (APPEND_SIGNED, entry, signature)).await, NOT_YOURS);
        }
    }
    let honest = (APPEND_SIGNED, commitment, own.identity().sign_request(commitment));
    assert_eq!(forward(&cluster, own, honest).await[0], 3, "a receipt");
    cluster.verify(&notary.issue(1).await).await;
    log.append(retirement, deadline()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leaders_key_logs_in_a_notarys_name_only_what_that_has_signed() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let forged = forgeries(&notary);
    let [asked, _] = forgeries(&notary);
    let overheard = Some(notary.credentials.identity().sign_request(&asked));
    let own = Some(cluster.nodes[THIEF].credentials.identity().sign_request(&forged[1]));
    let signatures: Vec<Option<RequestSignature>> = vec![overheard.clone(), own, overheard];
    let mut usurper = Usurper::begin(&mut cluster).await;
    let now_ms = WallClock::default().now_ms();
    usurper.commit((1u8, now_ms, &forged[..])).await;
    usurper.commit((3u8, now_ms, vec![&forged[0], &forged[1], &asked], signatures)).await;
    let entries = go_on(&cluster, &notary).await;
    assert!(entries.contains(&asked) && !forged.iter().any(|entry| entries.contains(entry)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_snapshot_brings_no_entry_that_most_seats_lack_and_changes_no_revocation() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let signed = cluster.root.revoke(cluster.node("relay", Role::Relay).0.certificate(), Scope::Retired);
    notary.log.append(&Entry::Revocation(signed.clone().into()), deadline()).await.unwrap();
    let listed = [signed.clone(), Revocation { key: notary.credentials.certificate().key(), ..signed }];
    let forged = forgeries(&notary);
    let mut usurper = Usurper::begin(&mut cluster).await;
    for (more, count, why) in [(&[][..], 0, "drops"), (&[], 2, "didn't sign"), (&forged, 1, "majority")] {
        let answer = usurper.install(more, &listed[..count], true).await;
        assert!(answer.contains(why), "{answer}");
    }
    let entries = go_on(&cluster, &notary).await;
    assert!(!forged.iter().any(|entry| entries.contains(entry)));
}

/// A notary that goes back to an earlier release registers a lax key, which nobody else can do.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_notary_is_taken_unsigned_only_while_its_own_latest_key_allows_that() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    for is_strict in [false, true] {
        let generate = if is_strict { SigningKey::generate_strict } else { SigningKey::generate };
        register(&notary, &generate(notary.credentials.identity())).await;
        (0..3).for_each(|seat| cluster.crash(seat));
        (0..3).for_each(|seat| cluster.boot(seat));
        // Replays change nothing.
        let reader = cluster.reader(cluster.await_leader().await);
        for entry in reader.entries(0, 2).await.unwrap().iter().rev() {
            forward(&cluster, &notary.credentials, (1u8, entry)).await;
        }
        let reply =
            forward(&cluster, &notary.credentials, (1u8, &forgeries(notary.in_touch().await)[0])).await;
        assert_eq!(reply[0], if is_strict { NOT_YOURS[0] } else { 3 }, "{reply:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_batch_id_of_a_thiefs_keeps_later_leaders_from_following_it() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let usurper = Usurper::begin(&mut cluster).await;
    let (vote, last) = (usurper.thief.vote, usurper.last);
    let (term, own, index) = usurper.thief.next(last);
    let other = 1 - usurper.seat as u64;
    let mut answers = Vec::new();
    for (vote, id) in [
        (vote, (u64::MAX, own, index)),
        (vote, (0, own, index)),
        (vote, (term, own, u64::MAX)),
        ((term + 1, other, true), (term + 1, other, index)),
    ] {
        answers.push(usurper.send((0u8, vote, Some(last), vec![(id, 0u8)], Some(id))).await);
    }
    let head = (Checkpoint { size: 0, root: tlog_tiles::EMPTY_HASH.0 }, [0u8; 2]);
    for (applied, changed) in
        [((term, own, u64::MAX), last), ((u64::MAX, own, index), last), (last, (u64::MAX, own, 1))]
    {
        answers.push(
            usurper.send((3u8, vote, Some(applied), (Some(changed), membership([0, 1, 2])), head)).await,
        );
    }
    go_on(&cluster, &notary).await;
    assert!(answers.iter().all(|answer| answer.contains("no honest")), "{answers:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_completes_a_quorum_only_for_a_batch_that_it_holds_from_the_leader_who_says_so() {
    const COMPLETE: u8 = 5;
    let mut cluster = Cluster::start(3).await;
    let usurper = Usurper::begin(&mut cluster).await;
    let (vote @ (term, own, _), last) = (usurper.thief.vote, usurper.last);
    let (id @ (.., index), other) = (usurper.thief.next(last), 1 - usurper.seat as u64);
    let now_ms = WallClock::default().now_ms();
    let entry = Entry::TimeReset { from_ms: index, to_ms: now_ms };
    usurper.send((0u8, vote, Some(last), vec![(id, (1u8, now_ms, vec![&entry]))], 0u8)).await;
    for (vote, batch, why) in [
        (vote, (term, own, index + 1), "doesn't hold"),
        ((term - 1, own, true), (term - 1, own, index), "doesn't hold"),
        (vote, last, "no honest"),
        ((term, own, false), id, "no honest"),
        ((term, other, true), (term, other, index), "no honest"),
    ] {
        let answer = usurper.send((COMPLETE, vote, batch)).await;
        assert!(answer.contains(why) || answer.contains("too early"), "{answer}");
    }
    let reader = usurper.cluster.reader(usurper.seat);
    let is_applied = async || reader.entries(0, u64::MAX).await.ok()?.contains(&entry).then_some(());
    assert_eq!(is_applied().await, None);
    usurper.send((COMPLETE, vote, id)).await;
    until("it has applied the batch", is_applied).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_that_a_thiefs_greeting_made_up_do_not_outlast_it() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let seat = cluster.seats().await[1];
    cluster.crash(seat);
    let members = Box::leak(Box::new((Some((u64::MAX, 0u64, 1u64)), membership([256, 257, 258]))));
    let (follower, none) = (3u8, 0u8);
    let health = (u8::MAX, "", follower, none, none, true, none);
    let hello = (seat, none, WallClock::default().now_ms(), &*members, none, true, health);
    let (thief, mut greeted) = stand_in(&cluster, seat, (9u8, 2u8, hello));
    for _ in 0..8 {
        greeted.recv().await;
    }
    drop(thief);
    until("both honest seats count as alive", async || {
        let status = notary.log.census(deadline()).await.unwrap();
        (status.members.iter().filter(|seat| seat.alive).count() == 2).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "two honest seats of three serve once the thief has gone")]
async fn known_issue_a_thief_that_leads_gives_the_honest_seats_votes_away() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    Usurper::begin(&mut cluster).await.commit((2u8, membership([256, 257, THIEF as u64]))).await;
    for (from, to) in [(0, 1), (1, 0)] {
        cluster.guard(from, to, |_| false);
    }
    assert!(
        notary.try_issue(a_while()).await.is_ok(),
        "two honest seats of three serve once the thief has gone"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "only a notary commits its sessions")]
async fn known_issue_a_thiefs_snapshot_is_taken_while_too_few_seats_can_contradict_it() {
    let mut cluster = Cluster::start(3).await;
    let forged = forgeries(&cluster.notary().await);
    let mut usurper = Usurper::begin(&mut cluster).await;
    let seat = usurper.seat;
    usurper.cluster.isolate(1 - seat);
    usurper.install(&forged, &[], false).await;
    let entries = cluster.reader(seat).entries(0, u64::MAX).await.unwrap();
    assert!(!entries.contains(&forged[0]), "only a notary commits its sessions");
}

/// The other seat answers and lacks the entries. But for all that this one knows, the added seats have committed them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "only a notary commits its sessions")]
async fn known_issue_a_thiefs_snapshot_is_taken_during_a_change_of_seats() {
    let mut cluster = Cluster::enroll(3).await;
    let roster = Roster::draw(1);
    let root = cluster.root.for_roster(roster, 5).unwrap();
    for seat in 0..3 {
        let config = &cluster.nodes[seat].config;
        blindnotary_log::create(config).unwrap();
        if seat != THIEF {
            let folder = cluster.path(&format!("next-{seat}"));
            Credentials::from(root.enroll("next", Role::Replica, Some(seat as u8)).unwrap())
                .save(&folder)
                .unwrap();
            let (from, to) =
                (folder.join(Credentials::KEY_FILE), roster_key_file(&config.credentials, roster));
            for part in ["key", "cert"] {
                std::fs::rename(from.with_extension(part), to.with_extension(part)).unwrap();
            }
        }
        cluster.boot(seat);
    }
    cluster.await_leader().await;
    let forged = forgeries(&cluster.notary().await);
    let mut usurper = Usurper::begin(&mut cluster).await;
    let seat = usurper.seat;
    usurper.install(&forged, &[], true).await;
    let entries = cluster.reader(seat).entries(0, u64::MAX).await.unwrap();
    assert!(!entries.contains(&forged[0]), "only a notary commits its sessions");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_that_the_log_never_took_halts_it_only_for_a_while() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    cluster.crash(0);
    let theft =
        [cluster.root.revoke(cluster.nodes[THIEF].credentials.certificate(), Scope::CompromisedSince(0))];
    let (operator, _) = cluster.node("operator", Role::Operator);
    let log = blindnotary_log_client::LogClient::connect(&cluster.addresses[1..2], &operator);
    until("it is shunned", async || log.have_shunned(&theft).await.then_some(())).await;
    cluster.verify(&notary.issue(1).await).await;
}
