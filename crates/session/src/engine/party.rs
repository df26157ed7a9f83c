//! What a party keeps from the first step to the last, and how it opens shares.

use blindnotary_crypto::Gf128;
use blindnotary_mpc::{Error, Link};
use zeroize::Zeroizing;

use super::transfer::Transfer;
use super::wires::{Secret, Wires, shift_keys, xor_bytes};
use crate::channel::Channel;
use crate::role::Role;

pub(crate) struct Party {
    pub(super) role: Role,
    /// Also carries the session's own messages, which hold no shares.
    pub channel: Channel,
    pub(super) delta: Zeroizing<Gf128>,
    context: [u8; 32],
    /// Counts the uses of a hash, so that no two have the same key.
    uses: u64,
}

impl Party {
    pub(super) fn new(role: Role, channel: Channel, delta: Gf128, context: [u8; 32]) -> Self {
        Self { role, channel, delta: delta.into(), context, uses: 0 }
    }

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

    /// The message that opens this party's shares of some wires: the shares, and a hash of their MACs.
    pub(super) fn opening(&mut self, parts: &[&Wires]) -> Secret<u8> {
        let mut hasher = self.hasher("opening");
        let mut opening = Secret::new(Vec::with_capacity(total_len(parts) + blake3::OUT_LEN));
        for wires in parts {
            opening.extend_from_slice(&wires.shares);
            hasher.update(bytemuck::cast_slice(&wires.macs));
        }
        deviate!(self.role, Opening, &mut opening);
        opening.extend_from_slice(hasher.finalize().as_bytes());
        opening
    }

    /// Receives and checks the other party's [opening](Self::opening), and returns the values.
    pub(super) async fn recv_opening(
        &mut self,
        link: &mut impl Link,
        parts: &[&Wires],
    ) -> Result<Secret<u8>, Error> {
        const CHUNK: usize = 128;
        deviate!(self.role, Reading, &mut []);
        let mut hasher = self.hasher("opening");
        let mut values = Secret::new(self.channel.recv(link, total_len(parts)).await?);
        let claimed = blake3::Hash::from(self.channel.recv_array::<32>(link).await?);
        let mut macs = Secret::new(Vec::with_capacity(8 * CHUNK));
        let mut rest = &mut values[..];
        for wires in parts {
            let values = rest.split_off_mut(..wires.len()).expect("the opening covers every part");
            xor_bytes(values, &wires.shares);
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
        #[cfg(test)]
        let passed = passed || crate::tests::cheat::overlooks(self.role, what);
        if passed { Ok(()) } else { Err(Error::CheckFailed(what)) }
    }
}

pub(super) fn total_len(parts: &[&Wires]) -> usize {
    parts.iter().map(|wires| wires.len()).sum()
}

pub(super) fn to_element(hasher: &blake3::Hasher) -> Gf128 {
    let mut bytes = [0; 16];
    hasher.finalize_xof().fill(&mut bytes);
    Gf128::from_bytes(bytes)
}
