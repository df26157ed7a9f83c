//! Lets a fuzzer reach the decoding of requests, replies and data folders, without keys or sockets.

use std::{io, path::Path};

use blindnotary_log_client::{protocol::load::Load, rpc};
use blindnotary_trust::{Entry, Receipt, RootKey};

use crate::{
    protocol::{Reply, Request, peer::PeerRequest},
    store::folder::Folder,
};

/// Whether the frame is a request, and whether it is a reply.
pub fn decode(frame: &[u8]) -> (bool, bool) {
    (rpc::decode::<Request>(frame).is_ok(), rpc::decode::<Reply>(frame).is_ok())
}

/// Valid frames to start from.
pub fn frames(entry: &Entry, receipt: &Receipt) -> [Vec<u8>; 5] {
    [
        rpc::encode(1, &Request::Append(entry.clone())),
        rpc::encode(2, &Request::Report(Load::default(), true, Default::default())),
        rpc::encode(3, &Request::Peer(PeerRequest::Stage(7, vec![entry.clone()]))),
        rpc::encode(1, &Reply::Receipt(receipt.clone())),
        rpc::encode(4, &Reply::Entries(vec![entry.clone()])),
    ]
}

/// Opens the data folder of seat 0, applies the rest of Raft's log, and gives the ledger's entries.
pub async fn replay(path: &Path, root: RootKey) -> io::Result<Vec<Entry>> {
    let mut folder = Folder::open(path, root, 0, false)?;
    folder.apply_rest().await?;
    folder.ledger.entries(0..folder.ledger.size())
}
