//! What a party keeps from the first step to the last, and how it opens shares.

use blindnotary_crypto::Gf128;
use blindnotary_mpc::{Error, Link};
use zeroize::Zeroizing;

use super::transfer::Transfer;
use super::wires::{Secret, View, shift_keys, viewed_len, xor_bytes};
use crate::channel::Channel;
use crate::role::Role;

/// A party's channel and secret offset.
pub struct Party {
    pub(super) role: Role,
    /// Also carries the session's own messages, which hold no shares.
    pub channel: Channel,
    pub(super) delta: Zeroizing<Gf128>,
    context: [u8; 32],
    /// Counts the uses of a hash, so that no two have the same key.
    uses: u64,
}

/// All that a party must keep of some wires to open its shares of them.
pub(super) struct Opening {
    hasher: Zeroizing<blake3::Hasher>,
    shares: Vec<Secret<u8>>,
}

impl Opening {
    pub fn add(&mut self, wires: View) {
        self.shares.push(wires.shares.to_vec().into());
        self.hasher.update(bytemuck::cast_slice(wires.macs));
    }
}

impl Party {
    pub(super) fn new(role: Role, channel: Channel, delta: Gf128, context: [u8; 32]) -> Self {
        Self { role, channel, delta: delta.into(), context, uses: 0 }
    }

    /// Which party this is.
    pub fn role(&self) -> Role {
        self.role
    }

    /// A hash for one use, unique to the session. Both parties ask for these in the same order.
    pub(super) fn hasher(&mut self, purpose: &str) -> blake3::Hasher {
        self.uses += 1;
        let mut hasher = blake3::Hasher::new_keyed(&self.context);
        hasher.update(&self.uses.to_be_bytes()).update(purpose.as_bytes());
        hasher
    }

    pub(super) fn transfer(&mut self, purpose: &str) -> Transfer {
        Transfer::new(to_element(&self.hasher(purpose)))
    }

    /// Starts an opening. Both parties do so at the same step.
    pub(super) fn opening(&mut self) -> Opening {
        Opening { hasher: self.hasher("opening").into(), shares: Vec::new() }
    }

    /// Sends the shares that were added to an opening, and the hash of their MACs.
    pub(super) fn send_opening(&mut self, opening: Opening) {
        let parts: Vec<&[u8]> = opening.shares.iter().map(|shares| &shares[..]).collect();
        #[cfg_attr(not(feature = "testing"), expect(unused_mut, reason = "only a test changes it"))]
        let mut shares = Secret::new(parts.concat());
        deviate!(self.role, Opening, &mut shares);
        self.channel.send(&shares);
        self.channel.send(opening.hasher.finalize().as_bytes());
    }

    /// Receives and checks the other party's shares of some wires, and returns the values.
    pub(super) async fn recv_opening(
        &mut self,
        link: &mut impl Link,
        Opening { mut hasher, .. }: Opening,
        parts: &[View<'_>],
    ) -> Result<Secret<u8>, Error> {
        // The hash is slow at both ends of each part that it is given.
        const CHUNK: usize = 1024;
        deviate!(self.role, Reading, &mut []);
        let mut values = Secret::new(self.channel.recv(link, viewed_len(parts)).await?);
        let claimed = blake3::Hash::from(self.channel.recv_array::<32>(link).await?);
        let mut macs = Secret::new(Vec::with_capacity(8 * CHUNK));
        let mut rest = &mut values[..];
        for wires in parts {
            let values = rest.split_off_mut(..wires.shares.len()).expect("the opening covers every part");
            xor_bytes(values, wires.shares);
            for (keys, values) in wires.keys.chunks(8 * CHUNK).zip(values.chunks(CHUNK)) {
                keys.clone_into(&mut macs);
                shift_keys(&mut macs, values, *self.delta);
                hasher.update(bytemuck::cast_slice(&macs));
            }
        }
        self.require(hasher.finalize() == claimed, "opened shares")?;
        Ok(values)
    }

    /// Fails the session unless a check of the other party passed.
    pub fn require(&self, passed: bool, what: &'static str) -> Result<(), Error> {
        #[cfg(feature = "testing")]
        let passed = passed || crate::testing::cheat::overlooks(self.role, what);
        if passed { Ok(()) } else { Err(Error::CheckFailed(what)) }
    }
}

pub(super) fn to_element(hasher: &blake3::Hasher) -> Gf128 {
    let mut bytes = [0; 16];
    hasher.finalize_xof().fill(&mut bytes);
    Gf128::from_bytes(bytes)
}
