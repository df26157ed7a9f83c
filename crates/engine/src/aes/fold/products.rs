//! Shares of a·b and a·b′ in GF(2⁸), by Gilboa's method on the borrower's random choices. The notary
//! commits its shares. Nothing here checks them.

use blindnotary_crypto::{Gf128, dot, gf8};
use blindnotary_mpc::{Error, Link};

use crate::aes::constraints::apply_form;
use crate::party::Party;
use crate::role::Role;
use crate::supply::{Demand, Supply};
use crate::wires::{Secret, xor_bytes};

pub(super) fn demand(points: usize) -> Demand {
    Demand::of(Role::Borrower, 24 * points) + Demand::of(Role::Notary, 16 * points)
}

/// The notary's strings at one point: against each bit of the borrower's a, its b and b′; and against
/// each bit of the borrower's b, and then of its b′, its a.
type Strings = [[u8; 8]; 4];
/// Which of the borrower's factors chooses each row of strings, and which of the notary's is in it.
const CHOSEN_BY: [usize; 4] = [0, 0, 1, 2];
const OFFERED: [usize; 4] = [1, 2, 0, 0];

/// One point's pads, in the places of its strings.
fn place(pads: &[u16; 24]) -> Strings {
    let row = |factor: usize, shift: u32| std::array::from_fn(|bit| (pads[8 * factor + bit] >> shift) as u8);
    [row(0, 0), row(0, 8), row(1, 0), row(2, 0)]
}

/// Both products' shares from the shares of each bit's product with a factor.
fn total(strings: Strings) -> [u8; 2] {
    let horner =
        |rows: [[u8; 8]; 2]| (0..8).rev().fold(0, |sum, bit| gf8::mul(sum, 2) ^ rows[0][bit] ^ rows[1][bit]);
    [horner([strings[0], strings[2]]), horner([strings[1], strings[3]])]
}

/// From this party's shares of a, b and b′ at each point: the notary's MACs of its shares of both
/// products, or the borrower's keys of the products themselves.
pub(super) async fn commit(
    party: &mut Party,
    link: &mut impl Link,
    supply: &mut Supply,
    factors: &[[u8; 3]],
) -> Result<Secret<[Gf128; 2]>, Error> {
    let mut tags = Secret::new(Vec::with_capacity(factors.len()));
    let mut lift = |bits: &[Gf128]| {
        let bytes = bits.as_chunks::<8>().0.as_chunks::<2>().0;
        tags.extend(bytes.iter().map(|pair| pair.each_ref().map(|bits| dot(bits, &gf8::BASIS))));
    };
    if party.role == Role::Notary {
        #[cfg_attr(not(feature = "testing"), expect(unused_mut, reason = "only a test changes it"))]
        let mut shares = offer(party, link, supply, factors).await?;
        deviate!(Role::Notary, Products, shares.as_flattened_mut());
        let lot = supply.own.shelf.take(2 * factors.len());
        let mut masked = supply.own.bits(&lot).to_vec();
        xor_bytes(&mut masked, shares.as_flattened());
        supply.own.read(&mut party.channel, link, lot, &mut lift).await?;
        party.channel.send(&masked);
        return Ok(tags);
    }
    let shares = choose(party, link, supply, factors).await?;
    let mut values = Secret::new(party.channel.recv(link, 2 * factors.len()).await?);
    xor_bytes(&mut values, shares.as_flattened());
    let lot = supply.theirs.shelf.take(values.len());
    supply.theirs.read(lot, &mut lift);
    let ones = Secret::new(gf8::BASIS.map(|element| element * *party.delta).to_vec());
    let ones = ones.first_chunk().expect("a byte has eight bits");
    for (key, &value) in tags.as_flattened_mut().iter_mut().zip(values.iter()) {
        *key ^= apply_form(ones, value);
    }
    Ok(tags)
}

async fn offer(
    party: &mut Party,
    link: &mut impl Link,
    supply: &mut Supply,
    factors: &[[u8; 3]],
) -> Result<Secret<[u8; 2]>, Error> {
    let mut transfer = party.transfer("fold");
    let mut pads = [(); 2].map(|()| Secret::new(Vec::with_capacity(24 * factors.len())));
    let lot = supply.theirs.shelf.take(3 * factors.len());
    supply.theirs.read(lot, |keys| {
        transfer.offer_runs(keys, *party.delta, |_, runs| {
            pads.iter_mut().zip(runs).for_each(|(pads, run)| pads.extend(run.iter().map(|pad| pad.0 as u16)));
        });
    });
    let mut message = Vec::with_capacity(size_of::<Strings>() * factors.len());
    let mut shares = Secret::new(Vec::with_capacity(factors.len()));
    for ((zeros, ones), factors) in pads[0].as_chunks().0.iter().zip(pads[1].as_chunks().0).zip(factors) {
        let [zeros, ones] = [zeros, ones].map(place);
        for row in 0..4 {
            message.extend((0..8).map(|bit| zeros[row][bit] ^ ones[row][bit] ^ factors[OFFERED[row]]));
        }
        shares.push(total(zeros));
    }
    drop(pads);
    deviate!(Role::Notary, Products, &mut message);
    party.channel.send(&message);
    drop(message);
    supply.answer(&mut party.channel, link).await?;

    let differences = party.channel.recv(link, 3 * factors.len()).await?;
    for ((shares, own), sent) in shares.iter_mut().zip(factors).zip(differences.as_chunks::<3>().0) {
        for (share, b) in shares.iter_mut().zip([1, 2]) {
            *share ^= gf8::mul(own[0] ^ sent[0], own[b]) ^ gf8::mul(own[0], sent[b]);
        }
    }
    Ok(shares)
}

async fn choose(
    party: &mut Party,
    link: &mut impl Link,
    supply: &mut Supply,
    factors: &[[u8; 3]],
) -> Result<Secret<[u8; 2]>, Error> {
    let mut transfer = party.transfer("fold");
    let lot = supply.own.shelf.take(3 * factors.len());
    let choices = supply.own.bits(&lot);
    let mut differences = choices.to_vec();
    xor_bytes(&mut differences, factors.as_flattened());
    deviate!(Role::Borrower, Products, &mut differences);
    party.channel.send(&differences);
    party.channel.flush(link).await?;

    let mut pads = Secret::new(Vec::with_capacity(24 * factors.len()));
    let hash =
        |macs: &[Gf128]| transfer.choose_runs(macs, |_, run| pads.extend(run.iter().map(|pad| pad.0 as u16)));
    supply.own.read(&mut party.channel, link, lot, hash).await?;
    let message = party.channel.recv(link, size_of::<Strings>() * factors.len()).await?;
    let points = pads.as_chunks().0.iter().zip(bytemuck::cast_slice::<_, Strings>(&message));
    let shares = points.zip(choices.as_chunks::<3>().0).zip(factors).map(|(((pads, sent), choices), own)| {
        let mut strings = place(pads);
        for row in 0..4 {
            for bit in 0..8 {
                let chosen = choices[CHOSEN_BY[row]] >> bit & 1 == 1;
                strings[row][bit] ^= std::hint::select_unpredictable(chosen, sent[row][bit], 0);
            }
        }
        let [first, second] = total(strings);
        [first ^ gf8::mul(own[0], own[1]), second ^ gf8::mul(own[0], own[2])]
    });
    Ok(Secret::new(shares.collect()))
}

#[cfg(test)]
mod tests {
    /// Both parties would agree on a pad that hid two strings.
    #[test]
    fn each_string_has_a_byte_of_pad_to_itself() {
        let pads = std::array::from_fn(|i| u16::from_le_bytes([i as u8, 24 + i as u8]));
        let mut bytes = super::place(&pads).as_flattened().to_vec();
        bytes.sort_unstable();
        assert!(bytes.into_iter().eq(0..32));
    }
}
