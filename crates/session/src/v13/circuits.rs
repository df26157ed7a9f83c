//! The circuits of TLS 1.3's key schedule, each built at its first use. Where a garbled one finishes an
//! HMAC, the input is its inner hash's addends.

use std::sync::OnceLock;

use blindnotary_engine::circuit::{Builder, Circuit, Value};
use blindnotary_tls::v13::{Info, handshake_salt};
use blindnotary_tls::{Group, Mode, Suite};

use crate::hmac::hash_of;
use crate::key_share::add_shares;

/// One circuit for each hash.
type Circuits = [OnceLock<Circuit>; 2];

/// The suite's one of `circuits`. `outputs` builds it.
fn built(
    circuits: &'static Circuits,
    suite: Suite,
    outputs: impl FnOnce(&mut Builder) -> Vec<Value>,
) -> &'static Circuit {
    circuits[hash_of(suite) as usize].get_or_init(|| {
        let mut builder = Builder::default();
        let outputs = outputs(&mut builder);
        builder.finish_big_endian(&outputs)
    })
}

/// Takes an outer state and an inner hash as the next inputs, and gives the HMAC.
fn finished_mac(builder: &mut Builder, suite: Suite) -> Vec<Value> {
    let outer = builder.big_endian_inputs(hash_of(suite).state_len());
    hash_of(suite).finish_mac(builder, &outer)
}

/// From the shares of the shared secret: the handshake secret's inner and outer states. If `is_chained`, those of
/// the next salt follow.
pub(super) fn handshake_secret(Mode { suite, group }: Mode, is_chained: bool) -> &'static Circuit {
    static CIRCUITS: [[Circuits; 2]; Group::ALL.len()] =
        [const { [const { [const { OnceLock::new() }; _] }; _] }; _];
    built(&CIRCUITS[group as usize][usize::from(is_chained)], suite, |builder| {
        let hash = hash_of(suite);
        let shared = add_shares(builder, group);
        let secret = hash.mac(builder, &Value::constants(&handshake_salt(suite)), &shared);
        let states = hash.keyed_states(builder, &secret);
        let mut outputs = states.concat();
        if is_chained {
            let salt = hash.mac_of_known(builder, &states, &Info(suite).derived());
            outputs.extend(hash.keyed_states(builder, &salt).concat());
        }
        outputs
    })
}

/// From a secret's outer state and an inner hash under it: the next secret's inner and outer states.
pub(super) fn next_secret(suite: Suite) -> &'static Circuit {
    static CIRCUITS: Circuits = [const { OnceLock::new() }; _];
    built(&CIRCUITS, suite, |builder| {
        let secret = finished_mac(builder, suite);
        hash_of(suite).keyed_states(builder, &secret).concat()
    })
}

/// From the outer state of the client's traffic secret and an inner hash: the client's key.
pub(super) fn client_key(suite: Suite) -> &'static Circuit {
    static CIRCUITS: Circuits = [const { OnceLock::new() }; _];
    built(&CIRCUITS, suite, |builder| finished_mac(builder, suite)[..suite.key_len() / 4].to_vec())
}

/// From the master secret's outer state and an inner hash: the states of the client's traffic secret, and its key.
pub(super) fn client_traffic_and_key(suite: Suite) -> &'static Circuit {
    static CIRCUITS: Circuits = [const { OnceLock::new() }; _];
    built(&CIRCUITS, suite, |builder| {
        let secret = finished_mac(builder, suite);
        let states = hash_of(suite).keyed_states(builder, &secret);
        let key = hash_of(suite).mac_of_known(builder, &states, &Info(suite).key());
        [&states.concat(), &key[..suite.key_len() / 4]].concat()
    })
}

/// From the master secret's outer state, an inner hash and the fingerprint's block: the server's fingerprint and
/// IV. This one is never garbled.
pub(super) fn server_key(suite: Suite) -> &'static Circuit {
    static CIRCUITS: Circuits = [const { OnceLock::new() }; _];
    built(&CIRCUITS, suite, |builder| {
        let (hash, info) = (hash_of(suite), Info(suite));
        let [outer, inner_hash, block] =
            [hash.state_len(), hash.digest_len(), 16].map(|len| builder.big_endian_inputs(len));
        let secret = hash.digest(builder, &outer, &inner_hash);
        let states = hash.keyed_states(builder, &secret);
        let [key, iv] = [info.key(), info.iv()].map(|info| hash.mac_of_known(builder, &states, &info));
        [&builder.aes(&key[..suite.key_len() / 4], &block), &iv[..3]].concat()
    })
}
