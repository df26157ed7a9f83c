//! What the conversion needs of a curve.

use p256::elliptic_curve::{Field, Group};
use zeroize::{Zeroize, Zeroizing};

use super::field::{self, Element};
use crate::Error;

/// A curve y² = x³ + A·x² + …, as a TLS group spells it.
pub trait Curve: 'static {
    /// The field of the coordinates.
    type Element: Element;
    /// A point. It need not be in the curve's own coordinates.
    type Point: Group<Scalar: Zeroize> + Zeroize;

    /// The coefficient of x².
    const A: u64;
    /// The length of [`Self::encode`].
    const ENCODED_LEN: usize;

    /// A whole point, with its sign.
    fn encode(point: Self::Point) -> Vec<u8>;

    /// The inverse of [`Self::encode`].
    fn decode(bytes: &[u8]) -> Option<Self::Point>;

    /// The cofactor times a point, as a TLS key share.
    fn key_share(point: Self::Point) -> Vec<u8>;

    /// The cofactor times a point with this TLS key share, by one rule for its sign.
    fn lift(key_share: &[u8]) -> Option<Self::Point>;

    /// x and y of a point of the group of prime order that is not the identity, in constant time.
    fn coordinates(point: &Self::Point) -> [Self::Element; 2];
}

pub(super) type Scalar<C> = <<C as Curve>::Point as Group>::Scalar;

/// A uniform non-zero scalar.
pub(super) fn random_scalar<C: Curve>() -> Zeroizing<Scalar<C>> {
    let bytes = &mut Zeroizing::new([0; field::MAX_LEN])[..field::len::<Scalar<C>>()];
    loop {
        field::fill_randomly(bytes);
        if let Some(scalar) = field::parse::<Scalar<C>>(bytes)
            && !scalar.is_zero_vartime()
        {
            return Zeroizing::new(scalar);
        }
    }
}

/// The coordinates of a non-zero `secret` times the server's point.
pub(super) fn multiply<C: Curve>(
    secret: &[u8],
    server_point: &[u8],
) -> Result<Zeroizing<[C::Element; 2]>, Error> {
    let secret = Zeroizing::new(field::parse::<Scalar<C>>(secret).expect("this party drew the scalar"));
    let point = C::lift(server_point).filter(|point| !bool::from(point.is_identity()));
    let product = Zeroizing::new(point.ok_or(Error::Malformed("server point"))? * *secret);
    Ok(Zeroizing::new(C::coordinates(&product)))
}
