//! Pins the bytes that replicas exchange and store. Each sample is in `tests/fixtures`, in the file of the level
//! that last changed it.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_log_client::{
    epochs::{Greeting, Known},
    protocol::{
        load::{Load, NotaryLoad, Sender},
        status::{Seat, State, Status},
    },
    rpc,
};
use blindnotary_trust::{Entry, SessionId};
use openraft::{
    EntryPayload,
    raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest, VoteResponse},
};

use super::peer::{Health, Hello, PeerReply, PeerRequest, RaftRequest, Sighting, Standing, Testimony};
use crate::{
    consensus::{
        lineage::{Lineage, Outsider},
        starts::{Claim, Starts},
    },
    protocol::{Reply, Request},
    raft::types::{Batch, LogId, Member, Members, Membership, RaftEntry, RaftId, Vote},
    store::{leaves::Leaves, ledger::Head, machine::Saved},
};

type Named<T> = Vec<(&'static str, T)>;

fn messages() -> (Named<Request>, Named<Reply>) {
    let [a, b, c] = [1, 2, 3].map(RaftId::founder);
    let leader = Vote::new_committed(300, a);
    let candidate = Vote::new(301, b);
    let id = |index| LogId::new(leader.leader_id, index);
    let members = BTreeMap::from([
        (a, Member::default()),
        (b, Member::default()),
        (c, Member { address: Some("c:7".into()), ..Member::default() }),
    ]);
    let membership = Membership::new(vec![BTreeSet::from([a, b]), BTreeSet::from([a, c])], members).unwrap();
    let members = Members::new(Some(id(9)), membership.clone());
    let entry = Entry::Commitment { session: SessionId::from_bytes([5; 32]), digest: [6; 32] };
    let batch = Batch::new(1 << 40, vec![entry.clone()]);
    let payloads = [EntryPayload::Blank, EntryPayload::Normal(batch), EntryPayload::Membership(membership)];
    let entries =
        (11..).zip(payloads).map(|(index, payload)| RaftEntry { log_id: id(index), payload }).collect();
    let append =
        AppendEntriesRequest { vote: leader, prev_log_id: Some(id(10)), entries, leader_commit: Some(id(8)) };
    let sponsored =
        VoteRequest { vote: candidate, last_log_id: Some(id(13)), leadership_transfer_from: Some(leader) };
    let saved = Saved {
        applied: Some(id(12)),
        members: members.clone(),
        head: Head { time_ms: 77, ..Head::default() },
    };
    let load = Load { address: "n:7".into(), sessions: 1, capacity: 2, accepting: true, detail: vec![3] };
    let health = Health {
        level: 2,
        version: "0.2.0".into(),
        state: State::Lagging,
        applied: Some(id(12)),
        lag_ms: 6,
        fit: true,
        quorum_ms: Some(7),
    };
    let raft =
        |message| Request::Peer(PeerRequest::Raft { to: c, pass: Some(4), message: Box::new(message) });
    let peer = |reply| Reply::Peer(Box::new(reply));
    let status = Status {
        name: "r".into(),
        seat: 1,
        state: State::Lagging,
        size: 2,
        time_ms: 3,
        term: 4,
        members: vec![Seat { address: "r:7".into(), alive: true, ..Seat::default() }],
        revocations: Vec::new(),
        clock_ms: 3,
        level: 2,
        taking_over: false,
    };
    let notary = NotaryLoad {
        name: "n".into(),
        load: load.clone(),
        age_ms: 9,
        role: blindnotary_trust::Role::Notary,
        twin: Some("m:7".into()),
    };
    let lineage = Lineage::Restored { copy: 7, tokens: vec![(0, 5), (2, 6)] };
    let outsider = |lineage| {
        peer(PeerReply::Outsider(Outsider { lineage, serves: true, is_empty: false, has_set_aside: false }))
    };
    let testimony = Testimony { id: c, vote: leader, last: Some(id(13)), members: members.clone() };
    let starts = Starts([(c, Claim { number: 2, token: 8 })].into());
    let sightings = vec![Sighting { id: a, reached: Some(id(13)) }];
    let requests = vec![
        ("ask-leaves", Request::Peer(PeerRequest::Leaves(9))),
        (
            "restored-testify",
            Request::Introduced((lineage.clone(), starts.clone(), PeerRequest::Testify { start: 8 })),
        ),
        ("append", raft(RaftRequest::Append(append))),
        ("pre-vote", raft(RaftRequest::PreVote(VoteRequest::new(candidate, None)))),
        ("vote", raft(RaftRequest::Vote(sponsored))),
        ("install", raft(RaftRequest::Install(leader, saved))),
        ("transfer", raft(RaftRequest::Transfer(TransferLeaderRequest::new(leader, b, Some(id(13)))))),
        ("report", Request::Report(load, true, Sender { process: 8, round_trips_ms: vec![(1, 40)] })),
    ];
    let replies = vec![
        ("appended", peer(PeerReply::Appended(Some(id(13))))),
        ("conflict", peer(PeerReply::Conflict(id(10), Some(vec![id(3), id(7)])))),
        ("own-vote", peer(PeerReply::OwnVote(candidate))),
        (
            "voted",
            peer(PeerReply::Voted { response: VoteResponse::new(candidate, Some(id(12)), true), pass: 4 }),
        ),
        ("committed", peer(PeerReply::Committed(id(13)))),
        ("testified", peer(PeerReply::Testified(testimony, Standing::Original, sightings, starts.clone()))),
        ("behind", peer(PeerReply::Behind(starts))),
        ("outsider-adopted", outsider(Lineage::Adopted { copy: 7, token: 5 })),
        ("outsider-restored", outsider(lineage)),
        ("leaves", peer(PeerReply::Leaves(Leaves::of(&[entry]).unwrap()))),
        (
            "hello",
            peer(PeerReply::Hello(Hello {
                id: c,
                pass: 4,
                clock_ms: 5,
                members,
                signed: None,
                spacer: true,
                health: health.clone(),
            })),
        ),
        (
            "hello-empty",
            peer(PeerReply::Hello(Hello {
                id: c,
                pass: 4,
                clock_ms: 5,
                members: Members::default(),
                signed: None,
                spacer: true,
                health,
            })),
        ),
        ("status", Reply::Status(status)),
        ("notaries", Reply::Notaries(vec![notary])),
    ];
    (requests, replies)
}

/// The sample reads as `message`, and `message` is written as the sample.
fn check<T: serde::Serialize + serde::de::DeserializeOwned>(name: &str, message: &T) {
    let newest = include_str!("../../tests/fixtures/messages-v5.txt").lines();
    let newest = newest.chain(include_str!("../../tests/fixtures/messages-v4.txt").lines());
    let newer = newest.chain(include_str!("../../tests/fixtures/messages-v2.txt").lines());
    let mut samples = newer.chain(include_str!("../../tests/fixtures/messages-v1.txt").lines());
    let sample =
        hex::decode(samples.find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')).unwrap()).unwrap();
    let written = rpc::encode(1, message);
    assert_eq!(written, sample, "{name}");
    let (_, read): (_, T) = rpc::decode(&sample).unwrap();
    assert_eq!(rpc::encode(1, &read), written, "{name}");
}

#[test]
fn messages_keep_the_bytes_of_the_last_release() {
    let (requests, replies) = messages();
    requests.iter().for_each(|(name, request)| check(name, request));
    replies.iter().for_each(|(name, reply)| check(name, reply));
}

/// The signatures are genuine, so these also pin what the root and a replica sign.
#[test]
fn messages_about_epochs_keep_their_bytes() {
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/epoch-v1.toml");
    let record = blindnotary_log_client::epochs::files::read(file.as_ref()).unwrap();
    let root = "e8d7fb41e913bb0d427d2261a79eb5d7584e4dfb66a9531d2b304aa850c17530".parse().unwrap();
    let mut known = Known::default();
    assert!(known.learn(&record, &root));
    let lineage = Lineage::of(&record);
    check("epochs", &Request::Epochs(known.clone().into()));
    check("greeting", &Reply::Greeting(Greeting { own: Some(record), known }.into()));
    check("epoch-hello", &Request::Introduced((lineage, Starts::default(), PeerRequest::Hello)));
    check("pending-hello", &Request::Introduced((Lineage::Pending, Starts::default(), PeerRequest::Hello)));
}
