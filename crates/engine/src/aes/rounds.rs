//! The rounds of AES on shares. Each starts with a flight, both ways at once, that announces the S-boxes'
//! inputs and so commits them. A table needs no other.

mod tower;

use std::mem::take;
use std::ops::Range;

use blindnotary_crypto::Gf128;
use blindnotary_mpc::{Error, Link};

use super::constraints::{SharedBlocks, Stages};
use super::fold::Fold;
use super::linear::mix_column;
use super::masks::{Masks, Sboxes};
use super::wiring::{Bytes, KEYS, KeySize, ROUND_KEYS, Sbox, Use, Wiring};
use crate::role::Role;
use crate::wires::{Held, Secret, Wires, shift_keys, xor_bytes};
use crate::{Demand, Engine};

/// An encryption under way.
pub(super) struct Rounds {
    size: KeySize,
    masks: Masks,
    /// This party's shares, in the order of [`Bytes`].
    shares: [Secret<u8>; 3],
    /// Its shares of the S-boxes' outputs.
    results: Secret<u8>,
    /// The other party's announcements.
    announced: Vec<u8>,
    /// The wires that exist so far. The inputs' have their MACs and keys before their shares.
    blocks: SharedBlocks,
    /// How many inputs' wires are complete.
    joined: usize,
}

impl Rounds {
    pub fn new(size: KeySize, masks: Masks, wiring: Wiring, keys: &Wires) -> Self {
        let starts =
            (0..size.span()).flat_map(|round| (0..KEYS).map(move |key| 16 * (key * size.span() + round)));
        let given: Vec<Wires> = starts.map(|start| keys.slice(start..start + 16)).collect();
        let given = Wires::concat(&given.iter().collect::<Vec<_>>());
        let mut shares = wiring.sizes().map(|len| Secret::new(vec![0; len]));
        shares[1][..given.len()].copy_from_slice(&given.shares);
        Self {
            size,
            masks,
            shares,
            results: Secret::new(Vec::with_capacity(wiring.sboxes.len())),
            announced: Vec::with_capacity(wiring.sboxes.len()),
            blocks: SharedBlocks { wiring, wires: [Wires::default(), given, Wires::default()] },
            joined: 0,
        }
    }

    /// Returns the output blocks, and adds the constraints to the list.
    ///
    /// A round's constraints have all their wires once the next round has been announced. Without a fold,
    /// the borrower then challenges them, so that most of the linear test travels during the rounds. Each
    /// party does a stage's arithmetic behind its next flight.
    pub async fn run(
        mut self,
        engine: &mut Engine,
        link: &mut impl Link,
        sboxes: Sboxes,
        fold: Option<Fold>,
    ) -> Result<Wires, Error> {
        let role = engine.party.role;
        engine.start_checks(link).await?;
        let mut stages = Stages::default();
        let mut seeds = Vec::new();
        let is_table = matches!(sboxes, Sboxes::Table(_));
        let channel = &engine.party.channel;
        let for_round = self.bulk_for_round(channel.unsent(), fold.is_none() && role == Role::Notary);
        let pace = for_round.div_ceil(if is_table { 1 } else { tower::FLIGHTS });
        let mut queued = 0;
        for round in 0..self.size.rounds() {
            let mut offsets = self.offsets(role, round);
            engine.party.channel.send(&offsets);
            let key = engine.announce(link, &self.first_columns(round)).await?;
            let is_staged = is_table && fold.is_none() && round >= 2;
            let next_seed = if is_staged { engine.send_seed() } else { None };
            // A party that already has the other's message can send its next round too, so no bulk may come between.
            queued += 1;
            if !(is_table && engine.party.channel.has_message()) {
                engine.party.channel.set_pace(pace * take(&mut queued));
                self.catch_up(engine, link, &mut stages, &mut seeds).await?;
            }

            let theirs = engine.party.channel.recv(link, offsets.len()).await?;
            self.add_round_key(engine, link, key).await?;
            if is_staged {
                seeds.push(engine.recv_seed(link, next_seed).await?);
            }
            xor_bytes(&mut offsets, &theirs);
            self.announced.extend(theirs);
            match &sboxes {
                Sboxes::Table(table) => table.substitute(&offsets, &mut self.results),
                Sboxes::Tower(tower) => {
                    let stages = (fold.is_none() && round >= 1).then_some(&mut stages);
                    Box::pin(self.invert(engine, link, tower, &offsets, stages)).await?;
                }
            }
            self.advance(role, round);
        }
        drop(sboxes);

        let key = engine.announce(link, &self.first_columns(self.size.rounds())).await?;
        let outputs = engine.announce(link, &self.shares[2]).await?;
        #[cfg_attr(not(feature = "testing"), expect(unused_mut, reason = "only a test changes it"))]
        let mut masked =
            fold.as_ref().map(|fold| fold.masked(&self.shares[1], &self.shares[2])).unwrap_or_default();
        deviate!(role, Offsets, &mut masked);
        engine.party.channel.send(&masked);
        let is_staged = is_table && fold.is_none();
        let next_seed = if is_staged { engine.send_seed() } else { None };
        self.catch_up(engine, link, &mut stages, &mut seeds).await?;
        self.add_round_key(engine, link, key).await?;
        let keys = engine.hear(link, outputs.bits.len()).await?;
        let outputs = engine.join(outputs, keys);
        self.blocks.wires[2] = outputs.clone();
        if is_staged {
            seeds.push(engine.recv_seed(link, next_seed).await?);
            self.catch_up(engine, link, &mut stages, &mut seeds).await?;
        }

        if let Some(fold) = fold {
            let mut offsets = self.shares[0].to_vec();
            xor_bytes(&mut offsets, &self.masks.own_bits);
            self.announced.extend(engine.party.channel.recv(link, masked.len()).await?);
            offsets.extend(masked);
            xor_bytes(&mut offsets, &self.announced);
            let folded = fold.with_offsets(self.blocks.wiring.clone(), &offsets, *engine.party.delta);
            engine.list.push_with(self.blocks, folded);
        } else {
            let wiring = self.blocks.wiring.clone();
            engine.list.push_with(self.blocks, stages.rest(wiring));
        }
        Ok(outputs)
    }

    /// An even share of the `unsent` bulk, and of the stages' tests if they are this party's to send. A round's
    /// messages wait behind any bulk that went before them.
    fn bulk_for_round(&self, unsent: usize, sends_stages: bool) -> usize {
        let rounds = &self.blocks.wiring.rounds;
        let stages = rounds
            .iter()
            .filter(|_| sends_stages)
            .map(|round| Demand::tested(8 * round.sboxes.len()).download());
        let evenly = (unsent + stages.clone().sum::<usize>()) / rounds.len();
        stages.fold(evenly, usize::max)
    }

    /// This party's shares of a round's S-boxes' inputs, under their masks.
    fn offsets(&mut self, role: Role, round: usize) -> Vec<u8> {
        let wiring = &self.blocks.wiring;
        let sboxes = wiring.rounds[round].sboxes.clone();
        let shares: Bytes<&mut [u8]> = self.shares.each_mut().map(|shares| &mut shares[..]).into();
        for sbox in sboxes.clone() {
            let Sbox(input, constant) = wiring.sboxes[sbox];
            shares.inputs[sbox] = shares[input] ^ constant & constants(role);
        }
        deviate!(role, Announcement, &mut shares.inputs[sboxes.clone()]);
        let mut offsets = shares.inputs[sboxes.clone()].to_vec();
        xor_bytes(&mut offsets, &self.masks.own_bits[sboxes]);
        offsets
    }

    /// From this party's shares of a round's S-boxes' outputs to those of the next round key and state.
    fn advance(&mut self, role: Role, round: usize) {
        let Wiring { uses, rounds, .. } = &self.blocks.wiring;
        let mut shares = self.shares.each_mut().map(|shares| &mut shares[..]).into();
        apply(&uses[rounds[round].key_uses.clone()], &self.results, constants(role), &mut shares);
        let given = ROUND_KEYS * self.size.span();
        for byte in derived_bytes(self.size, round + 1).filter(|byte| byte % 16 >= 4) {
            shares.round_keys[byte] = shares.round_keys[byte - 4] ^ shares.round_keys[byte - given];
        }
        apply(&uses[rounds[round].state_uses.clone()], &self.results, constants(role), &mut shares);
    }

    /// This party's shares of the bytes of a round's keys that take an S-box's output, if there are any.
    fn first_columns(&self, round: usize) -> Secret<u8> {
        let bytes = derived_bytes(self.size, round).filter(|byte| byte % 16 < 4);
        Secret::new(bytes.map(|byte| self.shares[1][byte]).collect())
    }

    /// Hears the other party's commitment to those columns. Each other column is the sum of two earlier ones.
    async fn add_round_key(
        &mut self,
        engine: &mut Engine,
        link: &mut impl Link,
        own: Held,
    ) -> Result<(), Error> {
        let keys = engine.hear(link, own.bits.len()).await?;
        let firsts = engine.join(own, keys);
        let so_far = &self.blocks.wires[1];
        let earlier = so_far.len() - ROUND_KEYS * self.size.span();
        let mut columns: Vec<Wires> = Vec::new();
        for i in 0..firsts.len() {
            columns.push(match i % 4 {
                0 => firsts.slice(i..i + 4),
                _ => so_far.slice(earlier + 4 * i..earlier + 4 * i + 4).xor(&columns[i - 1]),
            });
        }
        self.blocks.wires[1] = Wires::concat(&[so_far].into_iter().chain(&columns).collect::<Vec<_>>());
        Ok(())
    }

    /// Sends this party's flight, and behind it tests the next round for each seed.
    async fn catch_up(
        &mut self,
        engine: &mut Engine,
        link: &mut impl Link,
        stages: &mut Stages,
        seeds: &mut Vec<Gf128>,
    ) -> Result<(), Error> {
        self.join_inputs(engine, link).await?;
        for seed in seeds.drain(..) {
            engine.test_early(link, seed, &mut stages.next(&self.blocks)).await?;
        }
        Ok(())
    }

    /// Sends this party's flight. Behind it, completes the wires of the inputs that both parties have announced.
    async fn join_inputs(&mut self, engine: &mut Engine, link: &mut impl Link) -> Result<(), Error> {
        engine.party.channel.flush(link).await?;
        engine.fold_challenged();
        let inputs = &mut self.blocks.wires[0];
        if inputs.is_empty() {
            let len = self.shares[0].len();
            let [mut macs, mut keys] = self.masks.take_tags(engine, link).await?;
            macs.truncate(8 * len);
            keys.truncate(8 * len);
            *inputs = Wires { shares: vec![0; len], macs: take(&mut macs), keys: take(&mut keys) };
        }
        let new = self.joined..self.announced.len();
        self.joined = new.end;
        inputs.shares[new.clone()].copy_from_slice(&self.shares[0][new.clone()]);
        let mut shifts = Secret::new(self.announced[new.clone()].to_vec());
        xor_bytes(&mut shifts, &inputs.shares[new.clone()]);
        shift_keys(&mut inputs.keys[8 * new.start..], &shifts, *engine.party.delta);
        Ok(())
    }
}

/// A mask that keeps constants in the notary's shares alone.
fn constants(role: Role) -> u8 {
    if role == Role::Notary { u8::MAX } else { 0 }
}

/// The bytes of a round's keys, unless they are the given keys themselves.
fn derived_bytes(size: KeySize, round: usize) -> Range<usize> {
    ROUND_KEYS * round.max(size.span())..ROUND_KEYS * (round + 1)
}

/// Computes the shares that follow from shares of S-boxes' outputs.
fn apply(uses: &[Use], results: &[u8], constants: u8, shares: &mut Bytes<&mut [u8]>) {
    for used in uses {
        match *used {
            Use::Column { sources, key, next } => {
                let column = &mut shares.inputs[next..next + 4];
                column.copy_from_slice(&mix_column(sources.map(|source| results[source])));
                xor_bytes(column, &shares.round_keys[key..]);
            }
            Use::Single { source, key, constant, result } => {
                shares[result] = results[source] ^ shares.round_keys[key] ^ constant & constants;
            }
        }
    }
}
