use blindnotary_crypto::Prg;
use curve25519_dalek::MontgomeryPoint;
use curve25519_dalek::constants::EIGHT_TORSION;
use p256::elliptic_curve::point::AffineCoordinates;
use p256::{ProjectivePoint, Scalar};

use super::*;

/// Makes a test on each curve from each of these generic functions.
macro_rules! on_each_curve {
    ($($test:ident),*) => {$(
        mod $test {
            #[test]
            fn p256() {
                super::$test::<super::P256>();
            }

            #[test]
            fn p384() {
                super::$test::<super::P384>();
            }

            #[test]
            fn x25519() {
                super::$test::<super::X25519>();
            }
        }
    )*};
}

on_each_curve!(
    a_sender_that_changes_its_factor_in_one_ot_is_caught_unless_that_has_no_effect,
    an_altered_set_up_is_refused,
    numbers_above_the_prime_are_refused,
    a_notary_that_forces_a_division_by_zero_is_caught
);

const CONTEXT: [u8; 32] = [5; 32];
const SCALARS: [[u8; 32]; 2] = [[1; 32], [2; 32]];

struct Ots {
    pairs: Vec<[Gf128; 2]>,
    choices: Vec<u8>,
    chosen: Vec<Gf128>,
}

impl Ots {
    fn of(count: usize, seed: u128) -> Self {
        let mut prg = Prg::new(Gf128(seed));
        let pairs: Vec<_> = (0..count).map(|_| [prg.block(), prg.block()]).collect();
        let mut choices = vec![0; count / 8];
        prg.fill_bytes(&mut choices);
        let chosen = (0..count).map(|j| pairs[j][usize::from((choices[j / 8] >> (j % 8)) & 1)]).collect();
        Self { pairs, choices, chosen }
    }

    fn borrower<C: Curve>(&self, message: &[u8]) -> Result<Borrower<C>, Error> {
        Borrower::new(&CONTEXT, &self.choices, &self.chosen, message)
    }
}

fn parties<C: Curve>(seed: u128) -> (Borrower<C>, Notary<C>) {
    let ots = Ots::of(ots::<C>(), seed);
    let (notary, message) = Notary::new(&CONTEXT, &ots.pairs);
    (ots.borrower(&message).unwrap(), notary)
}

/// The question of the borrower of [`parties`].
fn question<C: Curve>(seed: u128) -> Question<C> {
    Question::new(&CONTEXT, &Ots::of(ots::<C>(), seed).choices)
}

fn server(secret: u64) -> [u8; 65] {
    P256::encode(ProjectivePoint::GENERATOR * Scalar::from(secret)).try_into().unwrap()
}

/// The client's point and the sum of the shares, which the parties' scalars must give too.
fn convert<C: Curve>(seed: u128, server: &[u8]) -> (Vec<u8>, Vec<u8>) {
    let (borrower, notary) = parties::<C>(seed);
    let (theirs, point) = notary_key::<C>();
    let (ours, client) = joint_key::<C>(&point).unwrap();
    let (asked, first) = question::<C>(seed).ask(&ours, server).unwrap();
    let (notary, answer) = notary.answer(&theirs, server, &first).unwrap();
    let (share, last) = borrower.finish(asked, &answer).unwrap();
    let shares =
        [share, notary.finish(&last).unwrap()].map(|share| field::decode::<C::Element>(&share).unwrap());
    let sum = field::encode::<C::Element>(&[shares.into_iter().sum()]).to_vec();
    assert_eq!(*shared_secret::<C>([&ours, &theirs], &client, server).unwrap(), sum);
    assert!(shared_secret::<C>([&ours, &ours], &client, server).is_none());
    (client, sum)
}

#[test]
fn the_shares_sum_to_what_a_server_on_p256_derives() {
    for secret in [1, 2, 77, u64::MAX] {
        let (client, sum) = convert::<P256>(secret.into(), &server(secret));
        let expected = P256::decode(&client).unwrap() * Scalar::from(secret);
        assert_eq!(sum, expected.to_affine().x()[..]);
    }
}

#[test]
fn the_shares_sum_to_what_a_server_on_p384_derives() {
    for secret in [1, 2, 77, u64::MAX].map(p384::Scalar::from) {
        let server = P384::encode(p384::ProjectivePoint::GENERATOR * secret);
        let (client, sum) = convert::<P384>(5, &server);
        assert_eq!(sum, (P384::decode(&client).unwrap() * secret).to_affine().x()[..]);
    }
    assert_eq!(ole::ots::<<P384 as Curve>::Element>(), 384 + 160);
    assert!(matches!(question::<P384>(3).ask(&[1; 48], &server(3)), Err(Error::Malformed(_))));
}

/// A wrong sign rule would fail half of these. RFC 7748 ignores the top bit, and clears a point's small part.
#[test]
fn the_shares_sum_to_what_a_server_on_x25519_derives() {
    for seed in 0..32 {
        let secret = [seed; 32];
        let point = MontgomeryPoint::mul_base_clamped(secret).to_edwards(seed % 2).unwrap();
        let mut point = (point + EIGHT_TORSION[usize::from(seed) % 8]).to_montgomery().0;
        point[31] |= seed / 16 * 0x80;
        let (client, mut sum) = convert::<X25519>(seed.into(), &point);
        sum.reverse();
        assert_eq!(sum, MontgomeryPoint(client.try_into().unwrap()).mul_clamped(secret).0);
    }
}

#[test]
fn points_of_the_twist_and_of_low_order_are_refused() {
    let twist = std::array::from_fn(|i| if i == 0 { 2 } else { 0 });
    for point in EIGHT_TORSION.map(|point| point.to_montgomery().0).into_iter().chain([twist]) {
        let (_, notary) = parties::<X25519>(3);
        assert!(matches!(question::<X25519>(3).ask(&SCALARS[0], &point), Err(Error::Malformed(_))));
        assert!(matches!(notary.answer(&SCALARS[1], &point, &[0; 64]), Err(Error::Malformed(_))));
    }
}

/// A scalar, and the key share of a server.
fn scalar_and_server<C: Curve>() -> (Bytes, Vec<u8>) {
    joint_key::<C>(&notary_key::<C>().1).unwrap()
}

fn is_malformed<T>(result: Result<T, Error>) -> bool {
    matches!(result, Err(Error::Malformed(_)))
}

fn a_sender_that_changes_its_factor_in_one_ot_is_caught_unless_that_has_no_effect<C: Curve>() {
    let len = secret_len::<C>();
    let ots = Ots::of(ole::ots::<C::Element>(), 1);
    let oracle = Oracle::new(&CONTEXT, 0);
    let factor = C::Element::from(9);
    for j in (0..ots.pairs.len()).step_by(19) {
        let mut sender = ole::Sender::new(&oracle, factor, &ots.pairs);
        sender.corrections[2 * len * j + len - 1] ^= 1;
        let (sent, message) = sender.finish(&oracle);
        let received = ole::receive::<C::Element>(&oracle, &ots.choices, &ots.chosen, &message);
        assert_eq!(received.is_err(), ots.chosen[j] == ots.pairs[j][1]);
        if let Ok(received) = received {
            assert_eq!(sent.share + received.share, factor * received.factor);
        }
    }
}

fn an_altered_set_up_is_refused<C: Curve>() {
    let ots = Ots::of(ots::<C>(), 2);
    let (_, message) = Notary::<C>::new(&CONTEXT, &ots.pairs);
    assert!(ots.borrower::<C>(&message).is_ok());
    let ends = (1..=3).flat_map(|i| [1, 33].map(|back| i * ole::message_len::<C::Element>() - back));
    for byte in (0..message.len()).step_by(4099).chain([1, 64]).chain(ends) {
        let mut altered = message.clone();
        altered[byte] ^= 1;
        assert!(ots.borrower::<C>(&altered).is_err(), "byte {byte}");
    }
    for len in [0, 65, message.len() - 1] {
        assert!(is_malformed(ots.borrower::<C>(&message[..len])));
    }
    assert!(matches!(
        Borrower::<C>::new(&[6; 32], &ots.choices, &ots.chosen, &message),
        Err(Error::CheckFailed(_))
    ));
}

#[test]
fn points_off_p256_and_p384_are_refused() {
    fn on<C: Curve>() {
        let (scalar, server) = scalar_and_server::<C>();
        let altered = |byte: usize, change: u8| {
            let mut point = server.clone();
            point[byte] ^= change;
            point
        };
        let zeros = vec![0; server.len()];
        for point in [zeros, altered(server.len() - 1, 1), altered(0, 2), altered(0, 3), altered(0, 6)] {
            let (_, notary) = parties::<C>(3);
            assert!(is_malformed(joint_key::<C>(&point)));
            assert!(is_malformed(question::<C>(3).ask(&scalar, &point)));
            assert!(is_malformed(notary.answer(&scalar, &point, &vec![0; 2 * secret_len::<C>()])));
        }
    }
    on::<P256>();
    on::<P384>();
}

fn numbers_above_the_prime_are_refused<C: Curve>() {
    let (scalar, server) = scalar_and_server::<C>();
    let large = vec![0xff; secret_len::<C>()];
    assert!(is_malformed(parties::<C>(3).1.answer(&scalar, &server, &large.repeat(2))));
    let (borrower, notary) = parties::<C>(3);
    let (asked, first) = question::<C>(3).ask(&scalar, &server).unwrap();
    assert!(is_malformed(borrower.finish(asked, &large.repeat(2))));
    assert!(is_malformed(notary.answer(&scalar, &server, &first).unwrap().0.finish(&large)));
}

fn a_notary_that_forces_a_division_by_zero_is_caught<C: Curve>() {
    let (scalar, server) = scalar_and_server::<C>();
    let (borrower, notary) = parties::<C>(4);
    let (asked, first) = question::<C>(4).ask(&scalar, &server).unwrap();
    let (_, answer) = notary.answer(&scalar, &server, &first).unwrap();
    assert!(matches!(borrower.finish(asked, &answer), Err(Error::CheckFailed(_))));
}
