//! The relations that a proof's zero-knowledge part proves.

mod direction;
#[cfg(test)]
mod limits;
mod sealed;

use std::collections::HashMap;

use blindnotary_trust::SessionId;
use blindnotary_zk::relation::{Byte, Cipher, HeadStart, Key, MAX_BLOCKS, MAX_BLOCKS_V1, Plain, Relation};

pub use self::{direction::Direction, sealed::Sealed};
use crate::{
    Recording, Statement,
    error::{Kind, Result},
    evidence::{MOST_BLOCKS, check_size, cipher_of},
    fingerprint_block,
};

/// A relation of this many blocks takes no more, except to finish a run.
const FULL: usize = MAX_BLOCKS_V1 / 4 * 3;
const MAX_RELATIONS: usize = 16;
const _: () = assert!(MAX_RELATIONS * FULL == MOST_BLOCKS);

/// Whose write key.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Side {
    Client,
    Server,
}

/// Whoever holds a session's write keys.
pub trait Secrets {
    /// The key of `side`, if `session` is this one.
    fn key(&self, session: SessionId, side: Side) -> Option<&[u8]>;
}

/// A write key, as the notary attested it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Pin {
    session: SessionId,
    side: Side,
    cipher: Cipher,
    /// The key's encryption of the session's fingerprint block.
    fingerprint: [u8; 16],
}

impl Pin {
    fn new(statement: &Statement, side: Side) -> Self {
        let fingerprint = match side {
            Side::Client => statement.client_fingerprint,
            Side::Server => statement.server_fingerprint,
        };
        Self { session: statement.session, side, cipher: cipher_of(statement), fingerprint }
    }
}

/// One relation, and its keys in order. It states the fingerprint of each.
struct Part {
    relation: Relation,
    keys: Vec<(Pin, Key)>,
    /// The blocks that [`Sealed`] has added, by their key and their place in its text.
    decrypted: HashMap<(Key, usize), [Plain; 16]>,
    /// How many bytes [`Sealed`] has asked of this relation. They may be the same ones again and again.
    required: usize,
}

/// What is claimed about the keys of all of a proof's sessions. A long text takes several relations,
/// proved one after another, so that memory stays bounded.
pub struct Relations {
    /// Whether these are a stored proof's of format 1.
    version_1: bool,
    full: Vec<Part>,
    last: Part,
    /// How many bytes [`Sealed`] has been asked for.
    required: usize,
}

impl Part {
    fn new(version_1: bool) -> Self {
        let relation = if version_1 { Relation::version_1() } else { Relation::new() };
        Self { relation, keys: Vec::new(), decrypted: HashMap::new(), required: 0 }
    }
}

impl Relations {
    pub fn new(version_1: bool) -> Self {
        Self { version_1, full: Vec::new(), last: Part::new(version_1), required: 0 }
    }

    /// Whether there are several relations. Each has its own copy of a key, tied to the others only by the
    /// fingerprint.
    pub fn are_several(&self) -> bool {
        !self.full.is_empty()
    }

    fn parts(&self) -> impl Iterator<Item = &Part> {
        self.full.iter().chain([&self.last])
    }

    /// The last relation's key for `pin`, which is added and pinned if it is new there.
    fn key(&mut self, pin: Pin) -> Key {
        let Part { relation, keys, .. } = &mut self.last;
        if let Some(&(_, key)) = keys.iter().find(|(other, _)| *other == pin) {
            return key;
        }
        let key = match (self.version_1, pin.side) {
            (true, Side::Client) => Key::CLIENT,
            (true, Side::Server) => Key::SERVER,
            (false, _) => relation.key(pin.cipher),
        };
        relation.block(key, fingerprint_block(&pin.session), pin.fingerprint.map(Byte::Stated));
        keys.push((pin, key));
        key
    }

    /// The most blocks that one relation can take.
    fn max_blocks(&self) -> usize {
        if self.version_1 { MAX_BLOCKS_V1 } else { MAX_BLOCKS }
    }

    fn start_next(&mut self) -> Result<()> {
        self.full.push(std::mem::replace(&mut self.last, Part::new(self.version_1)));
        check_size(self.full.len() * FULL + 1)
    }

    pub fn proof_len(&self) -> usize {
        self.parts().map(|part| part.relation.proof_len()).sum()
    }

    /// `recordings` are the proof's sessions, in any order.
    pub fn prove(
        &self,
        mut head_start: HeadStart,
        recordings: &[&impl Secrets],
        context: &[u8; 32],
    ) -> Result<Vec<u8>> {
        let mut proofs = Vec::new();
        for part in self.parts() {
            let keys: Vec<&[u8]> = part
                .keys
                .iter()
                .filter_map(|(pin, _)| recordings.iter().find_map(|it| it.key(pin.session, pin.side)))
                .collect();
            let proof = part.relation.prove_from(&mut head_start, &keys, context);
            proofs.extend(
                proof.map_err(|error| Kind::Disclosure.error(error).about("the proof can't be made"))?,
            );
        }
        Ok(proofs)
    }

    pub fn verify(&self, context: &[u8; 32], mut proofs: &[u8]) -> Result<()> {
        let subject = "the proof doesn't establish what it shows and hides";
        let problem = format_args!("{subject}: its zero-knowledge part has the wrong length");
        let lens: Vec<usize> = self.parts().map(|part| part.relation.proof_len()).collect();
        Kind::Disclosure.unless(proofs.len() == lens.iter().sum::<usize>(), problem)?;
        self.parts().zip(lens).try_for_each(|(part, len)| {
            let proof;
            (proof, proofs) = proofs.split_at(len);
            part.relation.verify(context, proof).map_err(|error| Kind::Disclosure.error(error).about(subject))
        })
    }
}

impl Secrets for Recording {
    fn key(&self, session: SessionId, side: Side) -> Option<&[u8]> {
        let key = match side {
            Side::Client => &self.keys.client,
            Side::Server => &self.keys.server,
        };
        (self.statement.session == session).then(|| key.as_bytes())
    }
}
