use super::*;
use crate::aes::wiring::{KeySize, Stream};

fn evaluate(coefficients: &[u8], point: Gf128) -> Gf128 {
    coefficients.iter().fold(Gf128::ZERO, |sum, &term| (sum * point) ^ gf8::embed(term))
}

#[test]
fn further_values_lie_on_the_same_polynomials() {
    let mut coefficients = [[0; POINTS]; 6];
    Prg::new(Gf128(1)).fill_bytes(coefficients.as_flattened_mut());
    let values = |first: usize| {
        let at = |i: usize, which: usize| {
            let point = (first + i % POINTS) as u8;
            coefficients[3 * (i / POINTS) + which].iter().fold(0, |sum, term| gf8::mul(sum, point) ^ term)
        };
        (0..2 * POINTS).map(|i| from_fn(|which| at(i, which))).collect::<Vec<[u8; 3]>>()
    };
    assert_eq!(*extend(&values(0)), values(POINTS));
}

/// A point in a smaller field would pass every honest session.
#[test]
fn points_fill_the_subfield_and_their_weights_interpolate() {
    let mut coefficients = [0; 2 * POINTS];
    Prg::new(Gf128(2)).fill_bytes(&mut coefficients);
    let mut seen = [0; 2];
    for seed in 0..40 {
        let Point { factors, products, lambda } = Point::new(FreshSeed::pretend(Gf128(seed)));
        let bytes: Vec<Gf128> = (0..=u8::MAX).map(gf8::embed).collect();
        let point = dot(&products, &bytes);
        for weights in [factors, products] {
            let coefficients = &coefficients[..weights.len()];
            let values: Vec<Gf128> =
                bytes[..weights.len()].iter().map(|&at| evaluate(coefficients, at)).collect();
            assert_eq!(dot(&weights, &values), evaluate(coefficients, point));
        }
        // Stream 0 gives the groups' coefficients, which must be unrelated.
        let stream = Prg::stream(Gf128(seed), 1).blocks(2).into_iter();
        let trace = |block: Gf128| block ^ (0..64).fold(block, |power, _| power.square());
        assert!([point, lambda].into_iter().eq(stream.map(trace)));
        for (seen, element) in seen.iter_mut().zip([point, lambda]) {
            let coordinates = u64::from_le_bytes(SUBFIELD.coordinates(element));
            let spelled =
                (0..64).fold(Gf128::ZERO, |sum, i| sum ^ SUBFIELD.basis[i].mask(coordinates >> i & 1 == 1));
            assert_eq!(spelled, element);
            assert_ne!((0..32).fold(element, |power, _| power.square()), element);
            *seen |= coordinates;
        }
    }
    assert_eq!(seen, [u64::MAX; 2]);
}

#[test]
fn only_the_inverse_meets_both_constraints() {
    for (x, y) in (0..=u8::MAX).flat_map(|x| (0..=u8::MAX).map(move |y| (x, y))) {
        let [a, b, fourth] = factors([x, y]);
        let holds = gf8::mul(a, b) == x && gf8::mul(a, fourth) == gf8::mul(y, y);
        assert_eq!(holds, y == gf8::inverse(x));
    }
}

/// A constraint that both parties drop fails no honest session. So take random bytes, which violate
/// nearly all, and true products at the further points: each group's error must then be that of every
/// constraint in it, under its own weight. With MACs of zero, a key is its value times Δ.
#[test]
fn a_groups_error_has_both_constraints_of_every_use() {
    for (size, blocks) in [(KeySize::Aes128, 1), (KeySize::Aes128, 4), (KeySize::Aes256, 3)] {
        let mut prg = Prg::new(Gf128(blocks.into()));
        let [delta, seed] = [(); 2].map(|()| prg.block());
        let stream = |key, counters| Stream { key, prefix: *b"twelve bytes", counters };
        let wiring = Wiring::new(size, &[stream(1, 0..1), stream(0, 1..1 + blocks)]);
        let [values, masks] = [(); 2].map(|()| {
            wiring.sizes().map(|len| {
                let mut bytes = vec![0; len];
                prg.fill_bytes(&mut bytes);
                bytes
            })
        });
        let pairs = |bytes: &[Vec<u8>; 3], constants| {
            let mut pairs = Vec::new();
            operands(
                &wiring,
                &wiring.uses,
                &bytes.each_ref().map(|bytes| &bytes[..]).into(),
                constants,
                |pair| pairs.push(pair),
            );
            pairs.resize(pairs.len().next_multiple_of(POINTS), [0; 2]);
            pairs
        };
        let further = extend(&pairs(&masks, false).into_iter().map(factors).collect::<Vec<_>>());
        let products = further.iter().map(|&[a, b, c]| [b, c].map(|b| gf8::embed(gf8::mul(a, b)) * delta));
        let fold = Fold {
            role: Role::Borrower,
            masks: Secret::default(),
            operands: pairs(&masks, false).into(),
            products: Secret::new(products.collect()),
            choices: vec![0; CHOICES * further.len() / POINTS].into(),
            tags: Secret::default(),
        };
        let mut offsets = values.concat();
        xor_bytes(&mut offsets, &masks.concat());
        let wires = values.each_ref().map(|bytes| {
            let mut keys = vec![Gf128::ZERO; 8 * bytes.len()];
            shift_keys(&mut keys, bytes, delta);
            Wires { shares: bytes.clone(), macs: Vec::new(), keys }
        });
        let fresh = FreshSeed::pretend(seed);
        let point = Point::new(fresh);
        let folded = fold.with_offsets(wiring.clone().into(), &offsets, delta);
        // The choices spell this party's shares at the seed's own point.
        let message = folded.message(fresh);
        assert_eq!(message, *folded.choices(&point));
        assert_ne!(message, folded.message(FreshSeed::pretend(seed ^ Gf128::ONE)));
        let [a, b, c] = folded.tags(&point, &wires.each_ref());
        let [mut direct, mut tested] = [(); 2].map(|()| Verifier::new(&[Gf128::ZERO; 128], delta, seed));
        direct.fold([&a, &b, &c]);
        Box::new(folded).challenged(fresh, message).tested(&wires.each_ref()).fold_keys(&mut tested);
        assert_eq!(direct.finish().linear_term(Gf128::ZERO), tested.finish().linear_term(Gf128::ZERO));

        let pairs = pairs(&values, true);
        assert_eq!(a.len(), pairs.len() / POINTS);
        for (group, pairs) in pairs.chunks(POINTS).enumerate() {
            let errors = pairs.iter().map(|pair| {
                let [x, y] = pair.map(gf8::embed);
                (x * x * y) ^ x ^ (point.lambda * ((x * y * y) ^ y).square())
            });
            let error = dot(&point.products[..POINTS], &errors.collect::<Vec<_>>());
            assert_eq!((a[group] * b[group]) ^ (c[group] * delta), error * delta * delta);
        }
    }
}
