//! The key schedule against the traces of RFC 8448.

use super::keys::finished;
use super::*;
use crate::{Group, Iv, Point, Scalar, Suite, Version};

const SUITE: Suite = Suite::Tls13Aes128;

fn bytes<const N: usize>(text: &str) -> [u8; N] {
    hex::decode(text).unwrap().try_into().unwrap()
}

fn point(group: Group, text: &str) -> Point {
    Point::parse(group, &hex::decode(text).unwrap()).unwrap()
}

/// Section 3, the simple handshake.
#[test]
fn the_trace_on_x25519() {
    let client = Scalar::new(
        Group::X25519,
        bytes::<32>("49af42ba7f7994852d713ef2784bcbcaa7911de26adc5642cb634540e7ea5005"),
    );
    let exchange = Exchange {
        suite: SUITE,
        server_point: point(
            Group::X25519,
            "c9828876112095fe66762bdbf7c672e156d6cc253b833df1dd69b1b04e751f0f",
        ),
        hello_hash: bytes::<32>("860c06edc07858ee8e78f0e7428c58edd6b43f2ca3e6e95f02ed063cf0e1cad8").into(),
        handshake_hash: bytes::<32>("9608102a0f1ccc6db6250b7b7e417b1a000eaada3daae4777a7686c9ff83df13")
            .into(),
    };
    let shared = client.shared_secret(&exchange.server_point);
    assert_eq!(*shared, bytes::<32>("8bd4054fb55b9d63fdfbacf9f04b9f0d35e6d63f537563efd46272900f89492d"));
    let secrets = HandshakeSecrets::derive(SUITE, &shared, &exchange.hello_hash);
    assert_eq!(
        *secrets.client,
        bytes::<32>("b3eddb126e067f35a780b3abf45e2d8f3b1a950738f52e9600746a0e27a55a21")
    );
    assert_eq!(
        *secrets.server,
        bytes::<32>("b67b7d690cc16c4e75e54213cb2d37b4e9c912bcded9105d42befd59d391ad38")
    );
    assert_eq!(
        hex::encode(finished(SUITE, &secrets.client, &exchange.handshake_hash)),
        "14000020a8ec436d677634ae525ac1fcebe11a039ec17694fac6e98527b642f2edd5ce61"
    );
    let keys = exchange.keys(&shared);
    assert_eq!(hex::encode(keys.client_key.as_bytes()), "17422dda596ed5d9acd890e3c63f5051");
    assert_eq!(hex::encode(keys.server_key.as_bytes()), "9f02283b6c9c07efc26bb9f2ac92e356");
    assert_eq!(keys.client_iv, Iv::new(Version::Tls13, &bytes::<12>("5b78923dee08579033e523d9")));
    assert_eq!(keys.server_iv, Iv::new(Version::Tls13, &bytes::<12>("cf782b88dd83549aadf1e984")));
    // The client's close_notify, which is its second record.
    let alert = keys.client_cipher().seal(crate::record::ContentType::Alert, 1, &[1, 0]);
    assert_eq!(hex::encode(alert), "1703030013c9872760655666b74d7ff1153efd6db6d0b0e3");
}

/// Section 5, which has a HelloRetryRequest.
#[test]
fn the_trace_on_p256() {
    let shared = bytes::<32>("c142ce13ca11b5c2233652e63ad3d97844f1621fbfb9de69d547dc8fedeabeb4");
    let hello_hash = bytes::<32>("8aa8e828ec2f8a884fec95a3139de01c15a3daa7ff5bfc3f4bfcc21b438d7bf8");
    let secrets = HandshakeSecrets::derive(SUITE, &shared, &hello_hash);
    assert_eq!(
        *secrets.client,
        bytes::<32>("158aa7ab8855073582b41d674b4055cabcc534728f659314861b4e08e2011566")
    );
    assert_eq!(
        *secrets.server,
        bytes::<32>("3403e781e2af7b6508da28574f6e95a1abf162de83a97927c37672a4a0cef8a1")
    );
}
