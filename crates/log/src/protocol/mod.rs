//! The messages that hold Raft's types. The client's crate has the others, and the enums that number them all.

pub mod backup;
pub(crate) mod peer;
#[cfg(test)]
mod samples;

use blindnotary_log_client::protocol::message::{self, Peering};

use self::{
    backup::RestorePoint,
    peer::{PeerReply, PeerRequest},
};
use crate::consensus::{lineage::Lineage, reach::Reach, starts::Starts};

/// The payloads of a program that can read every message.
#[derive(Clone, Debug)]
pub enum Replicas {}

impl Peering for Replicas {
    type Request = PeerRequest;
    type Introduced = (Lineage, Starts, PeerRequest);
    type Reseated = (Reach, Lineage, Starts, PeerRequest);
    type Reply = PeerReply;
    type RestorePoint = RestorePoint;
}

pub(crate) type Request = message::Request<Replicas>;
pub(crate) type Reply = message::Reply<Replicas>;
