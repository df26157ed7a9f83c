//! The engine of the joint computation: committed wires, the ways to compute on them, and the checks.
//!
//! Both parties run one program, and each step finishes its receiving before the next one starts.
//! That is what keeps the ordering rule: when a party opens a share, it already has the other's
//! commitments and announcements for every earlier step. Shares are private to this crate, and
//! [`Engine::check_notary`] consumes the engine, so callers can't get round it.

/// Marks a value that a test can make a party falsify. In any other build it is nothing.
macro_rules! deviate {
    ($role:expr, $kind:ident, $bytes:expr) => {
        #[cfg(feature = "testing")]
        crate::testing::cheat::offset($role, crate::testing::cheat::Kind::$kind, $bytes);
    };
}

mod aes;
mod bundles;
mod channel;
#[cfg(test)]
mod cheaters;
mod check;
pub mod circuit;
mod connect;
mod deferred;
mod extension;
mod garbled;
mod gates;
mod local;
mod packing;
mod party;
mod passes;
mod powers;
mod product;
mod quicksilver;
mod release;
mod role;
mod seed;
mod supply;
#[cfg(feature = "testing")]
pub mod testing;
#[cfg(test)]
mod tests;
mod transfer;
mod weights;
mod wires;

use std::mem::take;
use std::ops::Range;

use blindnotary_crypto::Gf128;
use blindnotary_mpc::{Error, Link};
use zeroize::Zeroizing;

pub use self::aes::{Cipher, KeySize, Stream, Towers};
pub use self::channel::{Channel, Incoming, Outgoing, Pace};
pub use self::connect::{Choices, Connecting};
use self::extension::Extension;
pub use self::extension::Start;
pub use self::garbled::Garbled;
pub use self::party::Party;
pub use self::powers::{Element, PendingPowers, Powers};
pub use self::release::{Frozen, Opened, Revealed, Sealed};
pub use self::role::Role;
pub use self::supply::Demand;
use self::supply::Supply;
use self::wires::{Held, shift_keys};
pub use self::wires::{Owned, Secret, Wires, xor_bytes};

/// One party's side of a joint computation.
pub struct Engine {
    /// What outlives the computation.
    pub party: Party,
    extension: Option<Box<Extension>>,
    supply: Supply,
    /// For each [`Role`], a hash of all that fixes the bits that it has committed so far: its base OTs and its
    /// announcements. A hashed challenge must cover both. An announcement alone binds nothing, because a
    /// cheater could choose the "random" bits under it afterwards.
    history: Box<[blake3::Hasher; 2]>,
    /// Of the blocks that show that the borrower committed the outputs whose labels it has.
    output_blocks: Box<Zeroizing<blake3::Hasher>>,
    list: check::List,
    deferred: Option<Box<deferred::Deferred>>,
}

impl Engine {
    /// Wires for a value that both parties know. The notary's share is the value.
    pub fn public(&self, value: &[u8]) -> Wires {
        let mut wires = self.alone(value, vec![Gf128::ZERO; 8 * value.len()]);
        if self.party.role == Role::Borrower {
            wires.shares.fill(0);
        }
        wires
    }

    /// Commits a value that `owner` chooses. The other party's `value` gives only the length.
    pub async fn input(&mut self, link: &mut impl Link, owner: Role, value: &[u8]) -> Result<Owned, Error> {
        if self.party.role == owner {
            let mut held = self.announce(link, value).await?;
            let macs = take(&mut held.macs);
            Ok(Owned { owner, wires: self.alone(&held.bits, macs), value: take(&mut held.bits).into() })
        } else {
            let wires = Self::unknown(take(&mut *self.hear(link, value.len()).await?));
            Ok(Owned { owner, wires, value: Secret::default() })
        }
    }

    /// Passes on a value that nothing vouches for. The other party's `value` gives only the length.
    pub async fn tell(&mut self, link: &mut impl Link, teller: Role, value: &[u8]) -> Result<Vec<u8>, Error> {
        if self.party.role != teller {
            if teller == Role::Notary {
                self.look_ahead(link).await?;
            }
            return self.recv_binding(link, value.len()).await;
        }
        #[cfg_attr(not(feature = "testing"), expect(unused_mut, reason = "only a test changes it"))]
        let mut value = value.to_vec();
        deviate!(teller, Told, &mut value);
        self.send_binding(&value);
        Ok(value)
    }

    /// For the borrower: ends its flight, and behind it does arithmetic that its next steps would do with the notary
    /// waiting.
    pub async fn look_ahead(&mut self, link: &mut impl Link) -> Result<(), Error> {
        if self.party.role == Role::Borrower {
            self.party.channel.end_flight(link).await?;
            self.fold_challenged();
            self.supply.fill_free();
        }
        Ok(())
    }

    /// Sends a message that every later hashed challenge covers.
    fn send_binding(&mut self, message: &[u8]) {
        self.history[self.party.role as usize].update(message);
        self.party.channel.send(message);
    }

    /// Receives what the other party's [`send_binding`](Self::send_binding) sent.
    async fn recv_binding(&mut self, link: &mut impl Link, len: usize) -> Result<Vec<u8>, Error> {
        let message = self.party.channel.recv(link, len).await?;
        self.history[self.party.role.other() as usize].update(&message);
        Ok(message)
    }

    /// Opens wires to one party, which checks the other's shares against its commitments at once.
    pub async fn open(&mut self, link: &mut impl Link, to: Role, wires: Wires) -> Result<Owned, Error> {
        let value = self.open_part(link, to, &wires, 0..wires.len()).await?;
        Ok(Owned { owner: to, wires, value })
    }

    /// Like [`open`](Self::open), for some `bytes` of the wires. It returns only the value, which is empty for the other party.
    pub async fn open_part(
        &mut self,
        link: &mut impl Link,
        to: Role,
        wires: &Wires,
        bytes: Range<usize>,
    ) -> Result<Secret<u8>, Error> {
        let mut opening = self.party.opening();
        if self.party.role == to {
            return self.party.recv_opening(link, opening, &[wires.view_of(bytes)]).await;
        }
        opening.add(wires.view_of(bytes));
        self.party.send_opening(opening);
        Ok(Secret::default())
    }

    /// Opens one party's wires to the other, so that both know the value.
    pub async fn publish(&mut self, link: &mut impl Link, owned: Owned) -> Result<Vec<u8>, Error> {
        let opened = self.open(link, owned.owner.other(), owned.wires).await?;
        Ok(if self.party.role == owned.owner { owned.value.to_vec() } else { opened.value.to_vec() })
    }

    /// Commits chosen bits, by sending their XOR with random committed ones.
    async fn announce(&mut self, link: &mut impl Link, bits: &[u8]) -> Result<Held, Error> {
        let random = self.draw_own(link, bits.len()).await?;
        Ok(self.announce_with(random, bits))
    }

    /// Like [`announce`](Self::announce), with `random` bits that were drawn ahead.
    fn announce_with(&mut self, random: Held, bits: &[u8]) -> Held {
        let (held, masked) = self.mask_with(random, bits);
        self.send_binding(&masked);
        held
    }

    /// Like [`announce`](Self::announce), for the caller to send as bulk. That may arrive late, so the caller adds
    /// it to the history at the step where it is collected.
    async fn mask(&mut self, link: &mut impl Link, bits: &[u8]) -> Result<(Held, Vec<u8>), Error> {
        let random = self.draw_own(link, bits.len()).await?;
        Ok(self.mask_with(random, bits))
    }

    fn mask_with(&self, mut held: Held, bits: &[u8]) -> (Held, Vec<u8>) {
        assert_eq!(held.bits.len(), bits.len(), "each bit has its mask");
        let mut masked = std::mem::replace(&mut held.bits, bits.to_vec());
        deviate!(self.party.role, Commitment, &mut held.bits);
        xor_bytes(&mut masked, &held.bits);
        (held, masked)
    }

    /// The keys of the bits that the other party [announces](Self::announce).
    async fn hear(&mut self, link: &mut impl Link, len: usize) -> Result<Secret<Gf128>, Error> {
        self.answer(link).await?;
        let keys = self.supply.theirs.draw(len);
        self.hear_with(link, keys).await
    }

    /// Like [`hear`](Self::hear), with `keys` that were drawn ahead.
    async fn hear_with(
        &mut self,
        link: &mut impl Link,
        mut keys: Secret<Gf128>,
    ) -> Result<Secret<Gf128>, Error> {
        let masked = self.recv_binding(link, keys.len() / 8).await?;
        shift_keys(&mut keys, &masked, *self.party.delta);
        Ok(keys)
    }

    async fn draw_own(&mut self, link: &mut impl Link, len: usize) -> Result<Held, Error> {
        self.answer(link).await?;
        self.supply.own.draw(&mut self.party.channel, link, len).await
    }

    /// For the notary: responds to the borrower's check of its trees, unless it has. Every step here does that before
    /// it waits for a message, and so must a caller that reads the channel itself.
    pub async fn respond(&mut self, link: &mut impl Link) -> Result<(), Error> {
        self.supply.respond(&mut self.party.channel, link).await
    }

    /// Ends the checks of both parties' trees, unless that has been done. Both do so before any commitment.
    pub async fn answer(&mut self, link: &mut impl Link) -> Result<(), Error> {
        self.supply.answer(&mut self.party.channel, link).await
    }

    /// Wires from this party's shares and the keys of the other's.
    fn join(&self, mut held: Held, mut keys: Secret<Gf128>) -> Wires {
        shift_keys(&mut keys, &held.bits, *self.party.delta);
        Wires { shares: take(&mut held.bits), macs: take(&mut held.macs), keys: take(&mut *keys) }
    }

    /// Wires of which this party has the only share.
    fn alone(&self, value: &[u8], macs: Vec<Gf128>) -> Wires {
        let keys = Secret::new(vec![Gf128::ZERO; macs.len()]);
        self.join(Held { bits: value.to_vec(), macs }, keys)
    }

    /// Wires of which the other party has the only share.
    fn unknown(keys: Vec<Gf128>) -> Wires {
        Wires { shares: vec![0; keys.len() / 8], macs: vec![Gf128::ZERO; keys.len()], keys }
    }
}
