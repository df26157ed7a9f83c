//! Joint ECDH: from one point each to additive shares of the x of their sum.
//!
//! With the borrower's point (xP, yP) and the notary's (xN, yN), that x is
//! `((yN - yP) / (xN - xP))^2 - A - xP - xN`. The borrower learns the two differences, hidden by the notary's
//! factors r1 and r2, and a third product removes the factors from the squared slope. The notary's side of all
//! three products is known at set-up, so only five field elements depend on the server. docs/spec/primitives.md is the
//! specification.

mod curve;
mod field;
mod nist;
mod ole;
#[cfg(test)]
mod tests;
mod x25519;

use blindnotary_crypto::Gf128;
use p256::elliptic_curve::{Field, Group};
use zeroize::Zeroizing;

pub use self::curve::Curve;
use self::curve::Scalar;
pub use self::nist::{P256, P384};
use self::ole::{Half, Oracle};
pub use self::x25519::X25519;
use crate::Error;

/// The random OTs that a conversion uses up, with the borrower choosing. A multiple of 8.
pub const fn ots<C: Curve>() -> usize {
    3 * ole::ots::<C::Element>()
}

/// Bytes in a scalar, in the shared secret and in a share of it. The first two online messages have twice as many.
pub const fn secret_len<C: Curve>() -> usize {
    field::len::<C::Element>()
}

/// A scalar, a share, the shared secret or an online message.
pub type Bytes = Zeroizing<Vec<u8>>;

/// The length of the notary's set-up message.
pub const fn setup_len<C: Curve>() -> usize {
    3 * ole::message_len::<C::Element>()
}

/// The length of the notary's point.
pub const fn point_len<C: Curve>() -> usize {
    C::ENCODED_LEN
}

/// Draws the notary's scalar, and returns it with its point.
pub fn notary_key<C: Curve>() -> (Bytes, Vec<u8>) {
    let secret = curve::random_scalar::<C>();
    (field::encode(std::slice::from_ref(&*secret)), C::encode(C::Point::mul_by_generator(&secret)))
}

/// Draws the borrower's scalar, and returns it with the joint public key as TLS sends it. The notary's point is
/// fixed by now, so that key is uniform whatever the point is.
pub fn joint_key<C: Curve>(notary_point: &[u8]) -> Result<(Bytes, Vec<u8>), Error> {
    let point = C::decode(notary_point).ok_or(Error::Malformed("key share"))?;
    let secret = curve::random_scalar::<C>();
    let client_point = C::key_share(point + C::Point::mul_by_generator(&secret));
    Ok((field::encode(std::slice::from_ref(&*secret)), client_point))
}

/// The notary, before it knows the server's point.
pub struct Notary<C: Curve> {
    products: [Half<C::Element>; 3],
}

impl<C: Curve> Notary<C> {
    /// Draws the notary's factors, and returns the set-up message. `context` is unique to the session.
    ///
    /// Panics unless `pads` holds both pads of [`ots`] random OTs.
    pub fn new(context: &[u8; 32], pads: &[[Gf128; 2]]) -> (Self, Vec<u8>) {
        assert_eq!(pads.len(), ots::<C>());
        let each = ole::ots::<C::Element>();
        let mut message = Vec::with_capacity(setup_len::<C>());
        // Drawing the ratio in place of r1 saves an inversion.
        let [ratio, r2]: [C::Element; 2] = [(); 2].map(|()| field::sample(field::fill_randomly));
        let factors = Zeroizing::new([ratio * r2, r2, ratio.square()]);
        let products = std::array::from_fn(|i| {
            let oracle = Oracle::new(context, i);
            let pads = &pads[i * each..][..each];
            let (half, part) = ole::Sender::new(&oracle, factors[i], pads).finish(&oracle);
            message.extend(part);
            half
        });
        (Self { products }, message)
    }

    /// Answers the message of [`Question::ask`]. `secret` is the scalar from [`notary_key`].
    pub fn answer(
        self,
        secret: &[u8],
        server_point: &[u8],
        message: &[u8],
    ) -> Result<(NotaryWaiting<C>, Bytes), Error> {
        let own = curve::multiply::<C>(secret, server_point)?;
        let masked = field::decode_pair::<C::Element>(message)?;
        let answer = [0, 1].map(|i| self.products[i].factor * (own[i] - masked[i]) - self.products[i].share);
        let [_, _, mut last] = self.products;
        last.share -= own[0] + C::Element::from(C::A);
        Ok((NotaryWaiting(last), field::encode(&answer)))
    }
}

/// The notary, awaiting the borrower's last message.
pub struct NotaryWaiting<C: Curve>(Half<C::Element>);

impl<C: Curve> NotaryWaiting<C> {
    /// The notary's share of x, big-endian and below the prime.
    pub fn finish(self, message: &[u8]) -> Result<Bytes, Error> {
        Ok(field::encode(&[self.0.share + self.0.factor * field::decode::<C::Element>(message)?]))
    }
}

/// The borrower's one question. It depends on the borrower's choices and on no pad, so it can precede their checks.
pub struct Question<C: Curve>(Zeroizing<[C::Element; 2]>);

impl<C: Curve> Question<C> {
    /// From the `choices` of [`Borrower::new`].
    pub fn new(context: &[u8; 32], choices: &[u8]) -> Self {
        let each = ole::ots::<C::Element>() / 8;
        Self([0, 1].map(|i| ole::factor(&Oracle::new(context, i), &choices[i * each..])).into())
    }

    /// Multiplies the server's point by the scalar from [`joint_key`], and returns the message for [`Notary::answer`].
    /// Two questions under the same factors would give the notary both points.
    pub fn ask(self, secret: &[u8], server_point: &[u8]) -> Result<(Asked<C>, Bytes), Error> {
        let own = curve::multiply::<C>(secret, server_point)?;
        Ok((Asked(own[0].into()), field::encode(&[0, 1].map(|i| own[i] - self.0[i]))))
    }
}

/// The x of the point that the borrower has asked about.
pub struct Asked<C: Curve>(Zeroizing<C::Element>);

/// The borrower's side of the products.
pub struct Borrower<C: Curve> {
    products: [Half<C::Element>; 3],
}

impl<C: Curve> Borrower<C> {
    /// Checks the notary's set-up message.
    ///
    /// Panics unless `choices` (packed, lowest bit first) and `pads` are those of [`ots`] random OTs.
    pub fn new(context: &[u8; 32], choices: &[u8], pads: &[Gf128], message: &[u8]) -> Result<Self, Error> {
        assert!(pads.len() == ots::<C>() && choices.len() == ots::<C>() / 8);
        let each = ole::ots::<C::Element>();
        if message.len() != setup_len::<C>() {
            return Err(Error::Malformed("key share"));
        }
        let product = |i: usize| {
            let pads = &pads[i * each..][..each];
            ole::receive(
                &Oracle::new(context, i),
                &choices[i * each / 8..],
                pads,
                &message[i * message.len() / 3..(i + 1) * message.len() / 3],
            )
        };
        Ok(Self { products: [product(0)?, product(1)?, product(2)?] })
    }

    /// The borrower's share of x, big-endian and below the prime, and the message for [`NotaryWaiting::finish`].
    pub fn finish(self, asked: Asked<C>, answer: &[u8]) -> Result<(Bytes, Bytes), Error> {
        let answer = field::decode_pair::<C::Element>(answer)?;
        let [run, rise] = [0, 1].map(|i| answer[i] - self.products[i].share);
        let inverse = run.invert().into_option().ok_or(Error::CheckFailed("key share"))?;
        Ok((
            field::encode(&[self.products[2].share - *asked.0]),
            field::encode(&[(rise * inverse).square() - self.products[2].factor]),
        ))
    }
}

/// The big-endian x that the server derived, from both parties' scalars. There is none unless they are the
/// ones behind `client_point`.
pub fn shared_secret<C: Curve>(
    secrets: [&[u8]; 2],
    client_point: &[u8],
    server_point: &[u8],
) -> Option<Bytes> {
    let sum = Zeroizing::new(field::parse::<Scalar<C>>(secrets[0])? + field::parse::<Scalar<C>>(secrets[1])?);
    if bool::from(sum.is_zero()) || C::key_share(C::Point::mul_by_generator(&sum)) != client_point {
        return None;
    }
    Some(field::encode(&[
        curve::multiply::<C>(&field::encode(std::slice::from_ref(&*sum)), server_point).ok()?[0]
    ]))
}
