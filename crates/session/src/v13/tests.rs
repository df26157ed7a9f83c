//! The circuits against the trace in section 3 of RFC 8448, and against the schedule in the clear. That one is checked
//! against the same trace, and against real servers.

use blindnotary_tls::v13::Exchange;
use blindnotary_tls::{Group, Scalar};

use super::*;

fn bytes(text: &str) -> Vec<u8> {
    hex::decode(text).unwrap()
}

/// The trace's shared secret, 8bd4…492d little-endian, as 20 more than itself plus the prime less 20.
const SHARES: &str = "2d49890f907262d4ef6375533fd6e6350d9f4bf0f9acfbfd639d5bb54f05d49f\
                      7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffd9";
const SECRET: &str = "8bd4054fb55b9d63fdfbacf9f04b9f0d35e6d63f537563efd46272900f89492d";
const BLOCK: [u8; 16] = [7; 16];

/// What a mode's circuits give: both handshake secrets, the client's key, and the server's fingerprint with its IV.
fn computed(mode: Mode, inputs: &[u8], hello_hash: &[u8], handshake_hash: &[u8]) -> [Vec<u8>; 4] {
    let (hash, info) = (hash_of(mode.suite), Info(mode.suite));
    let len = hash.state_len();
    // The inputs of a circuit that finishes a message under the secret with these states.
    let hidden = |states: &[u8], message: &[u8]| {
        let digest =
            hash.rounds().compute(&[&states[..len], &hash.public_addends(message).concat()].concat());
        [&states[len..], &hash.digest_addends().compute(&digest[..hash.digest_len()])].concat()
    };
    let [handshake_secret, second_salt, master_secret, client_traffic, client_key] =
        circuits(mode, false)[..]
    else {
        unreachable!()
    };
    let states = handshake_secret.compute(inputs);
    let [client_secret, server_secret] = info
        .handshake_traffic(hello_hash)
        .map(|message| hash.resume(&states[len..], &hash.resume(&states[..len], &message)).to_vec());
    let salt = second_salt.compute(&hidden(&states, &info.derived()));
    let master = master_secret.compute(&hidden(&salt, &info.master()));
    let [client, server] = info.application_traffic(handshake_hash);
    let traffic = client_traffic.compute(&hidden(&master, &client));
    let key = client_key.compute(&hidden(&traffic, &info.key()));

    let [first, _, last] = circuits(mode, true)[..] else { unreachable!() };
    assert_eq!(first.compute(inputs), [states, salt].concat());
    assert_eq!(last.compute(&hidden(&master, &client)), [&traffic[..], &key].concat());

    let inputs = [&master[len..], &hash.resume(&master[..len], &server), &BLOCK].concat();
    [client_secret, server_secret, key, circuits::server_key(mode.suite).compute(&inputs)]
}

#[test]
fn the_circuits_follow_the_trace() {
    let [client, server, key, pinned] = computed(
        Mode { suite: Suite::Tls13Aes128, group: Group::X25519 },
        &bytes(SHARES),
        &bytes("860c06edc07858ee8e78f0e7428c58edd6b43f2ca3e6e95f02ed063cf0e1cad8"),
        &bytes("9608102a0f1ccc6db6250b7b7e417b1a000eaada3daae4777a7686c9ff83df13"),
    );
    assert_eq!(hex::encode(client), "b3eddb126e067f35a780b3abf45e2d8f3b1a950738f52e9600746a0e27a55a21");
    assert_eq!(hex::encode(server), "b67b7d690cc16c4e75e54213cb2d37b4e9c912bcded9105d42befd59d391ad38");
    assert_eq!(hex::encode(key), "17422dda596ed5d9acd890e3c63f5051");
    let server_key = blindnotary_tls::WriteKey::new(&bytes("9f02283b6c9c07efc26bb9f2ac92e356"));
    assert_eq!(pinned[..16], server_key.encrypt(BLOCK));
    assert_eq!(hex::encode(&pinned[16..]), "cf782b88dd83549aadf1e984");
}

#[test]
fn with_either_hash_and_with_ml_kem_the_circuits_agree_with_the_standard_libraries() {
    for suite in [Suite::Tls13Aes128, Suite::Tls13Aes256] {
        for group in [Group::X25519, Group::X25519MlKem768] {
            let kem_secret = Vec::from_iter(0..group.kem_secret_len() as u8);
            let [hello_hash, handshake_hash] = [1, 2].map(|byte| vec![byte; suite.hash_len()]);
            let inputs = [&bytes(SHARES)[..], &kem_secret].concat();
            let computed = computed(Mode { suite, group }, &inputs, &hello_hash, &handshake_hash);

            let shared = [kem_secret, bytes(SECRET)].concat();
            let secrets = HandshakeSecrets::derive(suite, &shared, &hello_hash);
            let server_point = Scalar::new(group, [1; 32]).point();
            let keys = Exchange { suite, server_point, hello_hash, handshake_hash }.keys(&shared);
            let pinned = [&keys.server_key.encrypt(BLOCK)[..], &keys.server_iv.nonce(0)].concat();
            assert_eq!(computed, [&secrets.client[..], &secrets.server, keys.client_key.as_bytes(), &pinned]);
        }
    }
}

#[test]
fn the_suites_have_their_documented_sizes() {
    let ands = |circuits: &[&Circuit]| circuits.iter().map(|circuit| circuit.ands()).sum::<usize>();
    let [aes128, aes256] = [0, 2].map(|mode| ands(&crate::v12::circuits(Mode::ALL[mode])));
    assert_eq!([aes128, aes256], [121_212, 351_264]);
    let sizes =
        [4, 9, 12].map(|mode| [false, true].map(|is_chained| ands(&circuits(Mode::ALL[mode], is_chained))));
    assert_eq!(sizes, [[283_412, 327_130], [732_000, 845_408], [300_497, 344_215]]);
}

/// docs/spec/argument.md bounds the search for an offset by 2^20.6 pads under one key, and a gate has three.
#[test]
fn no_circuit_has_more_pads_than_the_bounds_count() {
    for mode in Mode::ALL.into_iter().filter(|mode| mode.suite.version() == Version::Tls13) {
        assert!(circuits(mode, true).iter().all(|circuit| 3 * circuit.ands() < 1_589_000), "{mode}");
    }
}
