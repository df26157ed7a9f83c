//! The garbled circuits of TLS 1.3's key schedule, each built at its first use. Where an HMAC is finished,
//! the input is its inner hash's addends.

use std::sync::{LazyLock, OnceLock};

use blindnotary_engine::circuit::{Builder, Circuit, Hash, Value};
use blindnotary_tls::Group;
use blindnotary_tls::v13::handshake_salt;

use crate::key_share::add_shares;

pub(super) const HASH: Hash = Hash::Sha256;
/// Bytes in a state, a digest or a secret.
pub(super) const LEN: usize = 32;

/// From the shares of the shared secret: the handshake secret's inner and outer states.
pub(super) fn handshake_secret(group: Group) -> &'static Circuit {
    static CIRCUITS: [OnceLock<Circuit>; Group::ALL.len()] = [const { OnceLock::new() }; _];
    CIRCUITS[group as usize].get_or_init(|| {
        let mut builder = Builder::default();
        let shared = add_shares(&mut builder, group);
        let secret = HASH.mac(&mut builder, &Value::constants(&handshake_salt()), &shared);
        let states = HASH.keyed_states(&mut builder, &secret);
        builder.finish_big_endian(&states.concat())
    })
}

/// From that outer state and three inner hashes: the client's and the server's handshake traffic secrets,
/// then the inner and outer states of the second salt.
pub(super) static HANDSHAKE_TRAFFIC: LazyLock<Circuit> = LazyLock::new(|| {
    let mut builder = Builder::default();
    let outer = builder.big_endian_inputs(LEN);
    let [client, server, salt] = [(); 3].map(|()| HASH.finish_mac(&mut builder, &outer));
    let states = HASH.keyed_states(&mut builder, &salt).concat();
    builder.finish_big_endian(&[client, server, states].concat())
});

/// From that outer state and one inner hash: the master secret's states.
pub(super) static MASTER_SECRET: LazyLock<Circuit> = LazyLock::new(|| next_states(1));

/// From that outer state and two inner hashes: both application secrets' inner states, then their outer ones.
pub(super) static APPLICATION_TRAFFIC: LazyLock<Circuit> = LazyLock::new(|| next_states(2));

/// From those two outer states and an inner hash for each: the client's key and the server's.
pub(super) static WRITE_KEYS: LazyLock<Circuit> = LazyLock::new(|| {
    let mut builder = Builder::default();
    let outers = [(); 2].map(|()| builder.big_endian_inputs(LEN));
    let keys = outers.map(|outer| HASH.finish_mac(&mut builder, &outer)[..4].to_vec());
    builder.finish_big_endian(&keys.concat())
});

fn next_states(count: usize) -> Circuit {
    let mut builder = Builder::default();
    let outer = builder.big_endian_inputs(LEN);
    let mut inners = Vec::new();
    let mut outers = Vec::new();
    for _ in 0..count {
        let secret = HASH.finish_mac(&mut builder, &outer);
        let [inner, outer] = HASH.keyed_states(&mut builder, &secret);
        inners.extend(inner);
        outers.extend(outer);
    }
    builder.finish_big_endian(&[inners, outers].concat())
}
