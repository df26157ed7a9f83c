//! The form that each of openraft's types takes on the wire and on disk.
//!
//! openraft is built without serde, so a new version of it can change no byte. Samples pin these forms.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use blindnotary_trust::canonical;
use openraft::{
    EntryPayload,
    raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest, VoteResponse},
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::types::{Batch, LeaderId, LogId, Member, Members, Membership, RaftEntry, RaftId, Types, Vote};
use crate::signatures::Requests;

/// A type of openraft's, with a form of ours. Use this module in `#[serde(with)]`, or wrap the value in [`Written`].
pub(crate) trait Format: Sized {
    type Form: Serialize + de::DeserializeOwned;

    fn to_form(&self) -> Self::Form;

    fn from_form(form: Self::Form) -> Result<Self, String>;
}

pub(crate) fn serialize<T: Format, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
    value.to_form().serialize(to)
}

pub(crate) fn deserialize<'de, T: Format, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    T::from_form(Deserialize::deserialize(from)?).map_err(de::Error::custom)
}

pub(crate) fn encode(value: &impl Format) -> Vec<u8> {
    canonical::encode(&value.to_form())
}

/// A value that serde can read and write.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Written<T: Format>(#[serde(with = "self")] pub T);

impl<T: Format> Format for Option<T> {
    type Form = Option<T::Form>;

    fn to_form(&self) -> Self::Form {
        self.as_ref().map(T::to_form)
    }

    fn from_form(form: Self::Form) -> Result<Self, String> {
        form.map(T::from_form).transpose()
    }
}

impl<T: Format> Format for Vec<T> {
    type Form = Vec<T::Form>;

    fn to_form(&self) -> Self::Form {
        self.iter().map(T::to_form).collect()
    }

    fn from_form(form: Self::Form) -> Result<Self, String> {
        form.into_iter().map(T::from_form).collect()
    }
}

/// The term, its candidate, and whether a quorum has elected that.
impl Format for Vote {
    type Form = (u64, RaftId, bool);

    fn to_form(&self) -> Self::Form {
        (self.leader_id.term, self.leader_id.node_id, self.committed)
    }

    fn from_form((term, node_id, committed): Self::Form) -> Result<Self, String> {
        Ok(Self { leader_id: LeaderId { term, node_id }, committed })
    }
}

/// The term, its leader, and the index.
impl Format for LogId {
    type Form = (u64, RaftId, u64);

    fn to_form(&self) -> Self::Form {
        (self.leader_id.term, self.leader_id.node_id, self.index)
    }

    fn from_form((term, node_id, index): Self::Form) -> Result<Self, String> {
        Ok(Self::new(LeaderId { term, node_id }, index))
    }
}

/// The one or two sets of voters, and every member.
impl Format for Membership {
    type Form = (Vec<BTreeSet<RaftId>>, BTreeMap<RaftId, Member>);

    fn to_form(&self) -> Self::Form {
        (self.get_joint_config().clone(), self.nodes().map(|(id, member)| (*id, member.clone())).collect())
    }

    fn from_form((voters, members): Self::Form) -> Result<Self, String> {
        Self::new(voters, members).map_err(|error| error.to_string())
    }
}

impl Format for Members {
    type Form = (Written<Option<LogId>>, Written<Membership>);

    fn to_form(&self) -> Self::Form {
        (Written(*self.log_id()), Written(self.membership().clone()))
    }

    fn from_form((Written(log_id), Written(membership)): Self::Form) -> Result<Self, String> {
        Ok(Self::new(log_id, membership))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Payload {
    Blank,
    Batch(Batch),
    Membership(Written<Membership>),
    /// A batch with signed requests. A release that would judge it otherwise can't read it.
    Signed(Batch, Requests),
}

impl Format for RaftEntry {
    type Form = (Written<LogId>, Payload);

    fn to_form(&self) -> Self::Form {
        let payload = match &self.payload {
            EntryPayload::Blank => Payload::Blank,
            EntryPayload::Normal(batch) if batch.requests.is_empty() => Payload::Batch(batch.clone()),
            EntryPayload::Normal(batch) => Payload::Signed(batch.clone(), batch.requests.clone()),
            EntryPayload::Membership(membership) => Payload::Membership(Written(membership.clone())),
        };
        (Written(self.log_id), payload)
    }

    fn from_form((Written(log_id), payload): Self::Form) -> Result<Self, String> {
        let payload = match payload {
            Payload::Blank => EntryPayload::Blank,
            Payload::Batch(batch) => EntryPayload::Normal(batch),
            Payload::Signed(batch, requests) => {
                EntryPayload::Normal(batch.signed(Arc::unwrap_or_clone(requests)))
            }
            Payload::Membership(Written(membership)) => EntryPayload::Membership(membership),
        };
        Ok(Self { log_id, payload })
    }
}

/// The leader, the id before the entries, the entries, and the last committed id.
impl Format for AppendEntriesRequest<Types> {
    type Form = (Written<Vote>, Written<Option<LogId>>, Written<Vec<RaftEntry>>, Written<Option<LogId>>);

    fn to_form(&self) -> Self::Form {
        (
            Written(self.vote),
            Written(self.prev_log_id),
            Written(self.entries.clone()),
            Written(self.leader_commit),
        )
    }

    fn from_form((vote, previous, entries, committed): Self::Form) -> Result<Self, String> {
        Ok(Self { vote: vote.0, prev_log_id: previous.0, entries: entries.0, leader_commit: committed.0 })
    }
}

/// The candidate, the end of its log, and the leader that is handing over to it.
impl Format for VoteRequest<Types> {
    type Form = (Written<Vote>, Written<Option<LogId>>, Written<Option<Vote>>);

    fn to_form(&self) -> Self::Form {
        (Written(self.vote), Written(self.last_log_id), Written(self.leadership_transfer_from))
    }

    fn from_form((vote, last, sponsor): Self::Form) -> Result<Self, String> {
        Ok(Self { vote: vote.0, last_log_id: last.0, leadership_transfer_from: sponsor.0 })
    }
}

/// The voter's vote, whether that is for the candidate, and the end of its log.
impl Format for VoteResponse<Types> {
    type Form = (Written<Vote>, bool, Written<Option<LogId>>);

    fn to_form(&self) -> Self::Form {
        (Written(self.vote), self.vote_granted, Written(self.last_log_id))
    }

    fn from_form((vote, granted, last): Self::Form) -> Result<Self, String> {
        Ok(Self::new(vote.0, last.0, granted))
    }
}

/// The leader, its successor, and the end of the leader's log.
impl Format for TransferLeaderRequest<Types> {
    type Form = (Written<Vote>, RaftId, Written<Option<LogId>>);

    fn to_form(&self) -> Self::Form {
        (Written(*self.from_leader()), *self.to_node_id(), Written(self.last_log_id().copied()))
    }

    fn from_form((leader, successor, last): Self::Form) -> Result<Self, String> {
        Ok(Self::new(leader.0, successor, last.0))
    }
}
