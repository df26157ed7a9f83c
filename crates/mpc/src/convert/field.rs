//! Elements of a curve's field, and their bytes.

use p256::elliptic_curve::PrimeField;
use zeroize::{Zeroize, Zeroizing};

use crate::Error;

/// The most bytes that an element or a scalar has.
pub(super) const MAX_LEN: usize = 48;

/// An element of a prime field of at most 384 bits, whose representation is big-endian.
pub trait Element: PrimeField + Zeroize {}

impl<F: PrimeField + Zeroize> Element for F {}

/// Bytes in an element.
pub(super) const fn len<F: PrimeField>() -> usize {
    F::NUM_BITS.div_ceil(8) as usize
}

/// Adds the elements' bytes to `message`.
pub(super) fn append<F: PrimeField>(elements: &[F], message: &mut Vec<u8>) {
    elements.iter().for_each(|element| message.extend_from_slice(element.to_repr().as_ref()));
}

pub(super) fn encode<F: PrimeField>(elements: &[F]) -> Zeroizing<Vec<u8>> {
    let mut bytes = Zeroizing::new(Vec::with_capacity(elements.len() * len::<F>()));
    append(elements, &mut bytes);
    bytes
}

/// Reads a number below the prime.
pub(super) fn parse<F: PrimeField>(bytes: &[u8]) -> Option<F> {
    let mut repr = F::Repr::default();
    repr.as_mut().copy_from_slice(Some(bytes).filter(|bytes| bytes.len() == len::<F>())?);
    F::from_repr(repr).into_option()
}

pub(super) fn decode<F: Element>(bytes: &[u8]) -> Result<F, Error> {
    parse(bytes).ok_or(Error::Malformed("field element"))
}

pub(super) fn decode_pair<F: Element>(bytes: &[u8]) -> Result<[F; 2], Error> {
    let (first, second) = bytes.split_at(bytes.len() / 2);
    Ok([decode(first)?, decode(second)?])
}

/// A uniform non-zero element, by rejection. Reducing 256 bits instead would be biased by 2^-32 on P-256.
pub(super) fn sample<F: Element>(mut fill: impl FnMut(&mut [u8])) -> F {
    let bytes = &mut Zeroizing::new([0; MAX_LEN])[..len::<F>()];
    loop {
        fill(bytes);
        bytes[0] &= u8::MAX >> (8 * bytes.len() - F::NUM_BITS as usize);
        if let Some(element) = parse::<F>(bytes)
            && !bool::from(element.is_zero())
        {
            return element;
        }
    }
}

/// Fills at most [`MAX_LEN`] bytes from the operating system.
pub(super) fn fill_randomly(bytes: &mut [u8]) {
    bytes.copy_from_slice(&Zeroizing::new(blindnotary_crypto::random::<MAX_LEN>())[..bytes.len()]);
}
