//! A stolen replica key that acts as the leader of a log which was never restored, and whose founders hold its seats.

use std::{
    collections::HashMap,
    time::{SystemTime, UNIX_EPOCH},
};

use blindnotary_net::{Credentials, read_frame, write_frame};
use blindnotary_trust::{Role, canonical};
use serde::Serialize;

/// A batch's term, its leader and its index.
pub type BatchId = (u64, u64, u64);

/// Speaks Raft with a replica's key. Messages are given as the values that encode them.
pub struct Thief {
    credentials: Credentials,
    /// Its term, its Raft id, and its word that a quorum has elected it.
    pub vote: (u64, u64, bool),
    /// Each Raft id with the number and the token of its latest claim.
    claims: Vec<(u64, u64, u64)>,
    /// Each seat's pass, without which one that has never followed a leader hears none.
    passes: HashMap<usize, u64>,
}

impl Thief {
    /// Takes a term beyond every honest one, and beyond an earlier thief's.
    pub fn new(credentials: &Credentials) -> Self {
        let term = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let seat = credentials.certificate().seat().unwrap_or_default();
        Self {
            credentials: credentials.clone(),
            vote: (term, seat.into(), true),
            claims: Vec::new(),
            passes: HashMap::new(),
        }
    }

    /// Sends a message of Raft's to the holder of `seat` at `address`, and gives the reply.
    pub async fn send(&self, (seat, address): (usize, &str), message: impl Serialize) -> Option<Vec<u8>> {
        let frame =
            canonical::encode(&([1u8, 0, 20, 0], &self.claims, 1u8, seat, self.passes.get(&seat), message));
        let (mut stream, _) = self.credentials.connector(Role::Replica).connect(address).await.ok()?;
        write_frame(&mut stream, &frame).await.ok()?;
        Some(read_frame(&mut stream, usize::MAX).await.ok()??.split_off(2))
    }

    /// Has that replica follow it, and finds out where its log ends.
    pub async fn take_over(&mut self, replica: (usize, &str)) -> Option<BatchId> {
        self.poll(replica).await?;
        self.send(replica, (0u8, self.vote, [0u8; 3])).await.filter(|reply| reply.starts_with(&[9, 3]))?;
        self.poll(replica).await
    }

    /// Learns that replica's pass and claims, and gives the end of its log.
    async fn poll(&mut self, replica: (usize, &str)) -> Option<BatchId> {
        // The poll ahead of an election changes nothing.
        let poll = (1u8, (0u64, self.vote.1, false), Some(self.next(BatchId::default())), 0u8);
        loop {
            match &self.send(replica, poll).await?[..] {
                [9, 15, missed @ ..] => self.claims = canonical::decode(missed).ok()?,
                [9, 6, voted @ ..] => {
                    let (.., last, pass) =
                        postcard::from_bytes::<((u64, u64, bool), bool, Option<BatchId>, u64)>(voted).ok()?;
                    self.passes.insert(replica.0, pass);
                    return last;
                }
                _ => return None,
            }
        }
    }

    /// The id of its own batch after `last`.
    pub fn next(&self, last: BatchId) -> BatchId {
        (self.vote.0, self.vote.1, last.2 + 1)
    }

    /// Has that replica store `payload` after `last` and take it as committed. Gives its id, if that worked.
    pub async fn commit(
        &self,
        replica: (usize, &str),
        last: BatchId,
        payload: impl Serialize,
    ) -> Option<BatchId> {
        let id = self.next(last);
        let appended =
            self.send(replica, (0u8, self.vote, Some(last), vec![(id, payload)], Some(id))).await?;
        self.send(replica, (0u8, self.vote, Some(id), 0u8, Some(id))).await?;
        appended.starts_with(&[9, 3]).then_some(id)
    }
}
