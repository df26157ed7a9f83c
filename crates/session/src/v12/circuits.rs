//! The garbled circuits of TLS 1.2's key schedule, each built at its first use.

use std::sync::OnceLock;

use blindnotary_engine::circuit::{Builder, Circuit, Hash};
use blindnotary_tls::Group;

use crate::key_share::add_shares;

pub(super) const MASTER_LEN: usize = 48;

/// From the shares of the pre-master secret: its inner state and its outer state.
pub(super) fn pre_master(hash: Hash, group: Group) -> &'static Circuit {
    static CIRCUITS: [[OnceLock<Circuit>; Group::ALL.len()]; 2] =
        [const { [const { OnceLock::new() }; _] }; _];
    CIRCUITS[hash as usize][group as usize].get_or_init(|| {
        let mut builder = Builder::default();
        let secret = add_shares(&mut builder, group);
        let states = hash.keyed_states(&mut builder, &secret);
        builder.finish_big_endian(&states.concat())
    })
}

/// From an outer state, the addends for the inner hash of the master secret's first block, and whatever
/// of the master secret follows that block: the master secret's inner and outer states.
pub(super) fn master(hash: Hash) -> &'static Circuit {
    static CIRCUITS: [OnceLock<Circuit>; 2] = [const { OnceLock::new() }; 2];
    CIRCUITS[hash as usize].get_or_init(|| {
        let mut builder = Builder::default();
        let outer = builder.big_endian_inputs(hash.state_len());
        let mut secret = hash.finish_mac(&mut builder, &outer);
        secret.extend(builder.big_endian_inputs(MASTER_LEN - hash.digest_len()));
        let states = hash.keyed_states(&mut builder, &secret);
        builder.finish_big_endian(&states.concat())
    })
}

/// How many blocks of the key block hold a part of the write keys.
pub(super) fn key_blocks(hash: Hash) -> usize {
    match hash {
        Hash::Sha256 => 1,
        Hash::Sha384 => 2,
    }
}

/// From an outer state and the addends for each of those blocks' inner hashes: the blocks.
pub(super) fn write_keys(hash: Hash) -> &'static Circuit {
    static CIRCUITS: [OnceLock<Circuit>; 2] = [const { OnceLock::new() }; 2];
    CIRCUITS[hash as usize].get_or_init(|| {
        let mut builder = Builder::default();
        let outer = builder.big_endian_inputs(hash.state_len());
        let blocks: Vec<_> =
            (0..key_blocks(hash)).flat_map(|_| hash.finish_mac(&mut builder, &outer)).collect();
        builder.finish_big_endian(&blocks)
    })
}
