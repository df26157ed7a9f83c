//! The circuits of TLS 1.3's key schedule, each built at its first use. Where a garbled one finishes an
//! HMAC, the input is its inner hash's addends.

use std::sync::{LazyLock, OnceLock};

use blindnotary_engine::circuit::{Builder, Circuit, Hash, Value};
use blindnotary_tls::Group;
use blindnotary_tls::v13::{Info, handshake_salt};

use crate::key_share::add_shares;

pub(super) const HASH: Hash = Hash::Sha256;
/// Bytes in a state, a digest or a secret.
pub(super) const LEN: usize = 32;

/// From the shares of the shared secret: the handshake secret's inner and outer states. If `is_chained`, those of
/// the next salt follow.
pub(super) fn handshake_secret(group: Group, is_chained: bool) -> &'static Circuit {
    static CIRCUITS: [[OnceLock<Circuit>; 2]; Group::ALL.len()] =
        [const { [const { OnceLock::new() }; 2] }; _];
    CIRCUITS[group as usize][usize::from(is_chained)].get_or_init(|| {
        let mut builder = Builder::default();
        let shared = add_shares(&mut builder, group);
        let secret = HASH.mac(&mut builder, &Value::constants(&handshake_salt()), &shared);
        let states = HASH.keyed_states(&mut builder, &secret);
        let mut outputs = states.concat();
        if is_chained {
            let salt = HASH.mac_of_known(&mut builder, &states, &Info::derived());
            outputs.extend(HASH.keyed_states(&mut builder, &salt).concat());
        }
        builder.finish_big_endian(&outputs)
    })
}

/// From a secret's outer state and an inner hash under it: the next secret's inner and outer states.
pub(super) static NEXT_SECRET: LazyLock<Circuit> = LazyLock::new(|| {
    let mut builder = Builder::default();
    let outer = builder.big_endian_inputs(LEN);
    let secret = HASH.finish_mac(&mut builder, &outer);
    let states = HASH.keyed_states(&mut builder, &secret);
    builder.finish_big_endian(&states.concat())
});

/// From the outer state of the client's traffic secret and an inner hash: the client's key.
pub(super) static CLIENT_KEY: LazyLock<Circuit> = LazyLock::new(|| {
    let mut builder = Builder::default();
    let outer = builder.big_endian_inputs(LEN);
    let key = HASH.finish_mac(&mut builder, &outer);
    builder.finish_big_endian(&key[..4])
});

/// From the master secret's outer state and an inner hash: the states of the client's traffic secret, and its key.
pub(super) static CLIENT_TRAFFIC_AND_KEY: LazyLock<Circuit> = LazyLock::new(|| {
    let mut builder = Builder::default();
    let outer = builder.big_endian_inputs(LEN);
    let secret = HASH.finish_mac(&mut builder, &outer);
    let states = HASH.keyed_states(&mut builder, &secret);
    let key = HASH.mac_of_known(&mut builder, &states, &Info::key());
    builder.finish_big_endian(&[&states.concat(), &key[..4]].concat())
});

/// From the master secret's outer state, an inner hash and the fingerprint's block: the server's fingerprint and
/// IV. This one is never garbled.
pub(super) static SERVER_KEY: LazyLock<Circuit> = LazyLock::new(|| {
    let mut builder = Builder::default();
    let [outer, inner_hash, block] = [LEN, LEN, 16].map(|len| builder.big_endian_inputs(len));
    let secret = HASH.digest(&mut builder, &outer, &inner_hash);
    let states = HASH.keyed_states(&mut builder, &secret);
    let [key, iv] = [Info::key(), Info::iv()].map(|info| HASH.mac_of_known(&mut builder, &states, &info));
    let fingerprint = builder.aes128(&key[..4], &block);
    builder.finish_big_endian(&[&fingerprint, &iv[..3]].concat())
});
