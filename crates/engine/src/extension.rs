//! Makes supplies of committed bits: base OTs, an OT extension each way, and silent OT on top of each.

use blindnotary_crypto::Gf128;
use blindnotary_mpc::ot::{self, Batch, Direction, Holder, HolderSetup, Keeper, KeeperSetup, silent};
use blindnotary_mpc::{Error, Link};

use crate::channel::Channel;
use crate::role::Role;
use crate::supply::{Base, Demand, OwnBits, Shelf, Supply, TheirBits, Unanswered};

/// The most batches whose MACs a borrower keeps from the check's pass over their trees. That spares a second pass.
/// With AES instructions the memory is worth more, but the key exchange is waiting for the first batch.
const KEPT_BATCHES: usize = if cfg!(target_family = "wasm") { 12 } else { 1 };

/// Each party's view of the borrower's first message, which travels in its hello.
pub enum Start<'a> {
    /// The secrets behind the message.
    Borrower(HolderSetup),
    /// The message.
    Notary(&'a [u8]),
}

/// Extensions that have had one flight each way.
///
/// Public-key OTs start the one for the borrower's bits. 128 of those bits are then the base OTs of the
/// one for the notary's, and become the borrower's Δ.
pub(super) enum Starting {
    Borrower { holder: Box<Holder>, keeper: KeeperSetup, base: Base },
    Notary(KeeperSetup),
}

fn send_base(holder: &Holder, channel: &mut Channel, number: u64, batches: usize) -> Base {
    let Batch { bits, macs, message, hash } = holder.extend(number, silent::base_count(batches));
    channel.send(&message);
    Base { bits: bits.into(), macs: macs.into(), hash }
}

impl Starting {
    pub async fn new(
        channel: &mut Channel,
        link: &mut impl Link,
        context: &[u8; 32],
        start: Start<'_>,
        demand: Demand,
    ) -> Result<Self, Error> {
        let starting = match start {
            Start::Borrower(setup) => {
                let (holder, trees) = setup.finish(context, &channel.recv(link, ot::REPLY_LEN).await?)?;
                let (keeper, reverse) = holder.reverse();
                channel.send(&[trees, reverse].concat());
                // The notary can answer these while the longer batch is still on its way.
                channel.flush(link).await?;
                let base = send_base(&holder, channel, 0, demand.batches(Role::Borrower));
                Self::Borrower { holder: holder.into(), keeper, base }
            }
            Start::Notary(first) => {
                let (keeper, reply) = KeeperSetup::new(context, first)?;
                channel.send(&reply);
                Self::Notary(keeper)
            }
        };
        channel.flush(link).await?;
        Ok(starting)
    }

    pub fn role_and_delta(&self) -> (Role, Gf128) {
        match self {
            Self::Borrower { keeper, .. } => (Role::Borrower, keeper.delta()),
            Self::Notary(keeper) => (Role::Notary, keeper.delta()),
        }
    }

    /// Makes the first supply, for the same demand. Also returns, for each [`Role`], a hash of all that fixes its bits.
    pub async fn finish(
        self,
        channel: &mut Channel,
        link: &mut impl Link,
        demand: Demand,
    ) -> Result<(Extension, Supply, [[u8; 32]; 2]), Error> {
        let (mut extension, base) = match self {
            Self::Borrower { holder, keeper, base } => {
                let keeper = keeper.finish(&channel.recv(link, Direction::Reversed.trees_len()).await?)?;
                (Extension { role: Role::Borrower, holder: *holder, keeper, supplies: 0 }, Some(base))
            }
            Self::Notary(keeper) => {
                let keeper = keeper.finish(&channel.recv(link, Direction::Forward.trees_len()).await?)?;
                let (holder, trees) = keeper.reverse(&channel.recv(link, ot::REVERSE_LEN).await?)?;
                channel.send(&trees);
                (Extension { role: Role::Notary, holder, keeper, supplies: 0 }, None)
            }
        };
        let (supply, hashes) = extension.stretch(channel, link, demand, base).await?;
        Ok((extension, supply, hashes))
    }
}

/// The extensions, from which each supply takes its base OTs.
pub(super) struct Extension {
    role: Role,
    holder: Holder,
    keeper: Keeper,
    /// How many supplies have been made, and so the number of the next batch of base OTs each way.
    supplies: u64,
}

impl Extension {
    /// Makes another supply, in two round trips.
    pub async fn supply(
        &mut self,
        channel: &mut Channel,
        link: &mut impl Link,
        demand: Demand,
    ) -> Result<Supply, Error> {
        let (mut supply, _) = self.stretch(channel, link, demand, None).await?;
        if self.role == Role::Borrower {
            supply.answer(channel, link).await?;
        }
        Ok(supply)
    }

    /// The borrower ends once it has sent its challenge and its trees, and the notary once it has sent its trees. Both have yet to
    /// [answer](Supply::answer).
    async fn stretch(
        &mut self,
        channel: &mut Channel,
        link: &mut impl Link,
        demand: Demand,
        sent: Option<Base>,
    ) -> Result<(Supply, [[u8; 32]; 2]), Error> {
        let role = self.role;
        let number = self.supplies;
        self.supplies += 1;
        let [own_batches, their_batches] = [role, role.other()].map(|owner| demand.batches(owner));
        let base = sent.unwrap_or_else(|| send_base(&self.holder, channel, number, own_batches));
        channel.end_brief_flight(link).await?;
        let count = silent::base_count(their_batches);
        let message = channel.recv(link, self.keeper.message_len(count)).await?;
        let (base_keys, their_hash) = self.keeper.extend(number, count, &message)?;
        #[cfg_attr(not(feature = "testing"), expect(unused_mut, reason = "only a test changes it"))]
        let (keeper, responder, mut trees) =
            silent::Keeper::new(&their_hash, self.keeper.delta(), base_keys.into());
        deviate!(role, Trees, &mut trees);
        let [own_len, their_len] = [role, role.other()].map(|owner| demand.bits(owner));
        let mut theirs = TheirBits::new(Shelf::new(their_len, Vec::new()), keeper);
        let due = silent::trees_len(own_batches);

        if role == Role::Notary {
            channel.send(&trees);
            channel.flush(link).await?;
            let trees = channel.expect(due);
            let own = OwnBits::unplanted(Shelf::new(own_len, Vec::new()), silent::bits(&base.bits));
            let hashes = [their_hash, base.hash];
            let unanswered = Unanswered::Notary {
                responder: Some((responder, channel.reserve())),
                base,
                trees,
                challenge: channel.reserve(),
                response: channel.expect(silent::RESPONSE_LEN),
            };
            return Ok((Supply { own, theirs, unanswered: Some(unanswered.into()) }, hashes));
        }

        // The uplink is idle now, and no commitment can come before the notary has these.
        let parcel = channel.reserve();
        channel.send_parcel(link, parcel, &trees).await?;
        let bits = silent::bits(&base.bits);
        let trees = channel.recv(link, due).await?;
        let challenger = silent::Challenger::new(&base.hash, &base.bits, base.macs, &trees)?;
        drop(trees);
        channel.send(&challenger.challenge());
        channel.flush(link).await?;
        let mut macs = vec![Vec::new(); own_batches.min(KEPT_BATCHES)];
        let (holder, expected) = challenger.expect(&mut macs);
        theirs.fill_if_shared();
        let response = (channel.expect(silent::RESPONSE_LEN), expected);
        let own = OwnBits::challenged(Shelf::new(own_len, macs), bits, holder, response);
        let challenge = channel.expect(silent::CHALLENGE_LEN);
        let unanswered = Unanswered::Borrower { responder, challenge, response: channel.reserve() };
        Ok((Supply { own, theirs, unanswered: Some(unanswered.into()) }, [base.hash, their_hash]))
    }
}
