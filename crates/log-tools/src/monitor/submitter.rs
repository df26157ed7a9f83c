//! Has outside witnesses sign checkpoints, as C2SP tlog-witness describes.
//!
//! A witness takes any one key that it trusts, and knows nothing of quorums. So it is given the monitor's key and no
//! replica's: one stolen seat can't then make it follow a false tree.

use std::{sync::Arc, time::Duration};

use blindnotary_log_client::Signed;
use blindnotary_trust::{Checkpoint, Origin, SecretKey, WitnessKey};
use futures::future::join_all;
use reqwest::{Client, StatusCode, Url};
use tokio::time::Instant;

use super::{Board, unusable};
use crate::{
    AuditError, Witnesses,
    audit::{mirror::Mirror, sources::Sources},
    witnesses::{client, send},
};

/// The least time between two submissions.
const SOONEST: Duration = Duration::from_secs(2);
/// How often an idle log's checkpoint is submitted again, so that its signatures are recent.
const REFRESH: Duration = Duration::from_secs(60);

pub(super) struct Submitter {
    key: SecretKey,
    peers: Vec<Peer>,
    quorum: usize,
    /// The last submission, and when it began.
    last: Option<(Origin, Checkpoint, Instant)>,
    board: Arc<Board>,
}

/// A witness, and what is known of it.
struct Peer {
    key: WitnessKey,
    url: Url,
    client: Client,
    /// The size of the last tree that it is known to have signed.
    size: u64,
    /// Why it didn't sign the last submission.
    trouble: Option<String>,
}

impl Submitter {
    pub fn new(key: SecretKey, witnesses: Witnesses, board: Arc<Board>) -> Result<Self, AuditError> {
        let mut peers = Vec::new();
        for witness in witnesses.all {
            let name = witness.key.name();
            let url = witness.url.ok_or_else(|| unusable(format!("the witness {name} needs a url")))?;
            board.show_witness(name, false);
            peers.push(Peer {
                key: witness.key,
                url,
                client: client().map_err(unusable)?,
                size: 0,
                trouble: None,
            });
        }
        Ok(Self { key, peers, quorum: witnesses.quorum, last: None, board })
    }

    /// Signs and submits a checkpoint that `mirror` begins with, unless that isn't due yet.
    pub async fn submit(&mut self, signed: &Signed, mirror: &Mirror, sources: &Sources<'_>) {
        let (tree, origin) = (signed.checkpoint, signed.cosignatures.origin);
        match self.last {
            Some((last_origin, last, at)) if last_origin == origin => {
                let is_done = last == tree && self.peers.iter().all(|peer| peer.trouble.is_none());
                if at.elapsed() < if is_done { REFRESH } else { SOONEST } {
                    return;
                }
            }
            _ => {
                let key = self.key.public().note_verifier_key(&signed.origin_line());
                tracing::info!(key, "witnesses need this key");
                self.board.show_key(key);
                self.peers.iter_mut().for_each(|peer| peer.size = 0);
            }
        }
        self.last = Some((origin, tree, Instant::now()));
        let text = tree.text(signed.cluster(), origin);
        let own = self.key.sign_note(&tree, signed.cluster(), origin);
        let note = format!("{text}\n{own}");
        let asked = self.peers.iter_mut().map(|peer| peer.ask(tree.size, &text, &note, mirror, sources));
        let outcomes = join_all(asked).await;
        let mut lines = Vec::new();
        for (peer, outcome) in self.peers.iter_mut().zip(outcomes) {
            let trouble = outcome.map(|line| lines.push(line)).err();
            if let Some(why) = trouble.as_ref().filter(|_| peer.trouble.is_none()) {
                tracing::warn!(witness = peer.key.name(), why, "a witness doesn't sign");
            }
            self.board.show_witness(peer.key.name(), trouble.is_some());
            peer.trouble = trouble;
        }
        if lines.len() >= self.quorum {
            self.board.show_note(tree.size, signed.to_note() + &own + &lines.concat());
        }
    }
}

impl Peer {
    /// Its signature on the tree of `size` entries, as a line. `note` is the checkpoint's `text` with the monitor's.
    async fn ask(
        &mut self,
        size: u64,
        text: &str,
        note: &str,
        mirror: &Mirror,
        sources: &Sources<'_>,
    ) -> Result<String, String> {
        // If it has signed another size than is known here, it says which.
        for _ in 0..2 {
            let proof =
                mirror.consistency(self.size, size, sources).await.map_err(|error| error.to_string())?;
            let proof = String::from_iter(proof.into_iter().map(|hash| format!("{hash}\n")));
            let body = format!("old {}\n{proof}\n{note}", self.size);
            match send(self.client.post(self.url.clone()).body(body)).await? {
                (StatusCode::OK, lines) => {
                    let line =
                        self.key.find_cosignature(text, &lines).ok_or("its signature doesn't verify")?;
                    self.size = size;
                    return Ok(format!("{line}\n"));
                }
                (StatusCode::CONFLICT, known) => match known.trim_end().parse() {
                    Ok(known) if known <= size => self.size = known,
                    Ok(known) => {
                        return Err(format!("it has signed {known} entries, and the log has {size}"));
                    }
                    Err(_) => break,
                },
                (StatusCode::NOT_FOUND | StatusCode::FORBIDDEN, _) => {
                    return Err("it doesn't know this origin, or the key that /key shows for it".into());
                }
                (StatusCode::UNPROCESSABLE_ENTITY, _) => break,
                (status, _) => return Err(format!("it answers {status}")),
            }
        }
        Err("it has signed another history under the monitor's key".into())
    }
}
