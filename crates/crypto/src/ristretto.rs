//! Many multiples of one point of the Ristretto group.

use curve25519_dalek::constants::{RISTRETTO_BASEPOINT_POINT, RISTRETTO_BASEPOINT_TABLE};
use curve25519_dalek::ristretto::RistrettoBasepointTable;
use curve25519_dalek::{RistrettoPoint, Scalar};
use subtle::{Choice, ConditionallySelectable};
use zeroize::Zeroizing;

use crate::kernel::Level;

/// The encodings of `2 * (scalars[i] * base + addend)` where bit i of `choices` is set, and of
/// `2 * scalars[i] * base` elsewhere. The two points are public. Panics unless there is a bit for each scalar.
pub fn doubled_multiples(
    base: &RistrettoPoint,
    addend: &RistrettoPoint,
    scalars: &[Scalar],
    choices: &[u8],
) -> Zeroizing<Vec<[u8; 32]>> {
    at(Level::best(), base, addend, scalars, choices)
}

fn at(
    level: Level,
    base: &RistrettoPoint,
    addend: &RistrettoPoint,
    scalars: &[Scalar],
    choices: &[u8],
) -> Zeroizing<Vec<[u8; 32]>> {
    assert_eq!(scalars.len(), 8 * choices.len());
    if let Level::Hardware(hardware) = level
        && let Some(encodings) = hardware.doubled_multiples(base, addend, scalars, choices)
    {
        return encodings;
    }
    let own_table =
        (*base != RISTRETTO_BASEPOINT_POINT).then(|| Box::new(RistrettoBasepointTable::create(base)));
    let table = own_table.as_deref().unwrap_or(RISTRETTO_BASEPOINT_TABLE);
    let halves = scalars.iter().enumerate().map(|(i, scalar)| {
        let multiple = table * scalar;
        RistrettoPoint::conditional_select(
            &multiple,
            &(multiple + addend),
            Choice::from(choices[i / 8] >> (i % 8) & 1),
        )
    });
    // Doubling lets all points be encoded with one shared inversion.
    let halves = Zeroizing::new(halves.collect::<Vec<_>>());
    let encodings = Zeroizing::new(RistrettoPoint::double_and_compress_batch(&*halves));
    Zeroizing::new(encodings.iter().map(|encoding| encoding.0).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Gf128, Prg};

    #[test]
    fn every_level_agrees_with_single_multiplications() {
        let mut prg = Prg::new(Gf128(1));
        let mut random =
            || Scalar::from_bytes_mod_order_wide(bytemuck::cast_slice(&prg.blocks(4)).try_into().unwrap());
        let mut points =
            vec![RISTRETTO_BASEPOINT_POINT, -RISTRETTO_BASEPOINT_POINT, RistrettoPoint::default()];
        points.extend((0..5).map(|_| RistrettoPoint::mul_base(&random())));
        for (base, addend) in
            points.iter().flat_map(|base| points[..4].iter().map(move |addend| (base, addend)))
        {
            // The first scalars meet the identity, equal points and opposite ones.
            let mut scalars = [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, Scalar::from(u128::MAX)].repeat(2);
            scalars.extend((0..24).map(|_| random()));
            let choices = [0x0f, 0, 0xff, random().as_bytes()[0]];
            let expected: Vec<_> = (scalars.iter().enumerate())
                .map(|(i, scalar)| base * scalar + addend * Scalar::from(choices[i / 8] >> (i % 8) & 1))
                .map(|half| (half + half).compress().0)
                .collect();
            for level in Level::all() {
                assert_eq!(*at(level, base, addend, &scalars, &choices), expected, "{level:?}");
            }
        }
    }
}
