//! The rounds of AES on shares. Each starts with a flight, both ways at once, that announces the S-boxes'
//! inputs and so commits them. A table needs no other.

mod tower;

use std::collections::VecDeque;
use std::mem::take;
use std::sync::Arc;

use blindnotary_mpc::{Error, Link};

use super::constraints::SharedBlocks;
use super::fold::Fold;
use super::masks::{Masks, Method, Sboxes};
use super::stages::Stages;
use super::steps::State;
use super::wiring::{KEYS, KeySize, Stream, Wiring};
use crate::check::Challenge;
use crate::role::Role;
use crate::wires::{Held, Secret, Wires, shift_keys, xor_bytes};
use crate::{Demand, Engine};

/// An encryption under way.
pub(super) struct Rounds {
    size: KeySize,
    masks: Masks,
    /// This party's shares.
    shares: State,
    /// Its shares of the S-boxes' outputs.
    results: Secret<u8>,
    /// The other party's announcements.
    announced: Vec<u8>,
    /// The wires that exist so far. The inputs' have their MACs and keys before their shares.
    blocks: SharedBlocks,
    /// How many inputs' wires are complete.
    joined: usize,
    /// The linear test so far, and the challenges of its next stages.
    stages: Stages,
    challenges: Vec<Challenge>,
    /// How many more of this party's flights have a round trip to fill, and the bulk that stages will add to those.
    flights: usize,
    coming: VecDeque<usize>,
}

impl Rounds {
    pub fn new(size: KeySize, masks: Masks, wiring: Wiring, keys: &Wires) -> Self {
        let starts =
            (0..size.span()).flat_map(|round| (0..KEYS).map(move |key| 16 * (key * size.span() + round)));
        let given: Vec<Wires> = starts.map(|start| keys.slice(start..start + 16)).collect();
        let given = Wires::concat(&given.iter().collect::<Vec<_>>());
        Self {
            size,
            masks,
            shares: wiring.start(&given.shares),
            results: Secret::new(Vec::with_capacity(wiring.sboxes)),
            announced: Vec::with_capacity(wiring.sboxes),
            blocks: SharedBlocks {
                wiring: wiring.into(),
                inputs: Wires::default(),
                round_keys: given,
                outputs: Arc::default(),
            },
            joined: 0,
            stages: Stages::default(),
            challenges: Vec::new(),
            flights: 0,
            coming: VecDeque::new(),
        }
    }

    /// Returns the output blocks, and adds the constraints to the list. The notary tells the prefixes of `told`.
    ///
    /// A round's constraints have all their wires once the next round has been announced. Without a fold, both
    /// parties then hash their challenge, so that most of the linear test travels during the rounds. Each party
    /// does a stage's arithmetic behind its next flight.
    pub async fn run(
        mut self,
        engine: &mut Engine,
        link: &mut impl Link,
        mut sboxes: VecDeque<Sboxes>,
        fold: Option<Box<Fold>>,
        mut told: Option<&mut [Stream]>,
    ) -> Result<Arc<Wires>, Error> {
        let role = engine.party.role;
        engine.start_checks(link).await?;
        self.plan_flights(&sboxes, fold.is_none() && role == Role::Notary);
        for round in 0..self.size.rounds() {
            let mut current = sboxes.pop_front().expect("each round has its S-boxes");
            // The other party may announce the next round before this one does.
            if let Some(next) = sboxes.front_mut() {
                next.deliver(&mut engine.party, link).await?;
            }
            current.complete(&mut engine.party, link).await?;
            // Constants are in the notary's shares alone, so the borrower announces first, without the prefix.
            if role == Role::Notary && told.is_some() {
                engine.party.channel.await_messages(link, self.blocks.wiring.rounds[0].sboxes.len()).await?;
                self.tell(engine, link, told.take()).await?;
            }
            let mut offsets = self.offsets(role, round);
            engine.send_binding(&offsets);
            let key = engine.announce(link, &self.first_columns(round)).await?;
            self.end_flight(engine, link).await?;

            self.tell(engine, link, told.take()).await?;
            let theirs = engine.recv_binding(link, offsets.len()).await?;
            self.add_round_key(engine, link, key).await?;
            if fold.is_none() && round >= 1 {
                self.challenges.push(engine.hashed_stage(&self.blocks.wiring.constants()));
            }
            xor_bytes(&mut offsets, &theirs);
            let first = self.blocks.wiring.rounds[round].sboxes.start;
            self.announced.resize(first, 0);
            self.announced.extend(theirs);
            self.results.resize(first, 0);
            match &current.method {
                Method::Table(table) => table.substitute(&offsets, &mut self.results),
                Method::Tower(tower) => Box::pin(self.invert(engine, link, tower, &offsets)).await?,
            }
            self.blocks.wiring.advance(round, &self.results, constants(role), &mut self.shares);
        }
        Box::pin(self.commit_outputs(engine, link, fold)).await
    }

    /// The last flight, and the last challenge.
    async fn commit_outputs(
        mut self,
        engine: &mut Engine,
        link: &mut impl Link,
        fold: Option<Box<Fold>>,
    ) -> Result<Arc<Wires>, Error> {
        let key = engine.announce(link, &self.first_columns(self.size.rounds())).await?;
        let outputs = engine.announce(link, &self.shares[2]).await?;
        #[cfg_attr(not(feature = "testing"), expect(unused_mut, reason = "only a test changes it"))]
        let mut masked =
            fold.as_ref().map(|fold| fold.masked(&self.shares[1], &self.shares[2])).unwrap_or_default();
        deviate!(engine.party.role, Offsets, &mut masked);
        engine.party.channel.send(&masked);
        self.catch_up(engine, link).await?;
        self.add_round_key(engine, link, key).await?;
        let keys = engine.hear(link, outputs.bits.len()).await?;
        let outputs = Arc::new(engine.join(outputs, keys));
        self.blocks.outputs = Arc::clone(&outputs);

        let wiring = Arc::clone(&self.blocks.wiring);
        if let Some(fold) = fold {
            let mut offsets = self.shares[0].to_vec();
            xor_bytes(&mut offsets, &self.masks.own_bits);
            self.announced.resize(wiring.sboxes, 0);
            self.announced.extend(engine.party.channel.recv(link, masked.len()).await?);
            offsets.extend(masked);
            xor_bytes(&mut offsets, &self.announced);
            engine.list.push_shortened(self.blocks, fold.with_offsets(wiring, &offsets, *engine.party.delta));
            engine.challenge(link).await?;
        } else {
            let challenge = engine.hashed_stage(&wiring.constants());
            engine.push_challenged(challenge, self.blocks, self.stages.rest(wiring));
        }
        Ok(outputs)
    }

    /// Has the notary tell the first prefix of the last `streams`, if it is to. The others keep their differences from it.
    async fn tell(
        &mut self,
        engine: &mut Engine,
        link: &mut impl Link,
        streams: Option<&mut [Stream]>,
    ) -> Result<(), Error> {
        if let Some(streams) = streams {
            let mut change = engine.tell(link, Role::Notary, &streams[0].prefix).await?;
            xor_bytes(&mut change, &streams[0].prefix);
            streams.iter_mut().for_each(|stream| xor_bytes(&mut stream.prefix, &change));
            Arc::make_mut(&mut self.blocks.wiring).set_last_prefixes(streams);
        }
        Ok(())
    }

    /// Counts the flights, and the stages' tests if they are this party's to send. The last stage comes too late
    /// to fill a round trip, and so does the one before unless the last round has a second flight.
    fn plan_flights(&mut self, sboxes: &VecDeque<Sboxes>, sends_stages: bool) {
        let flights = |round: &Sboxes| if let Method::Tower(_) = round.method { tower::FLIGHTS } else { 1 };
        self.flights = sboxes.iter().map(flights).sum();
        let rounds = &self.blocks.wiring.rounds;
        let late = if sboxes.back().map(flights) == Some(1) { 2 } else { 1 };
        let early = rounds[..rounds.len() - late].iter().filter(|_| sends_stages);
        self.coming = early.map(|round| Demand::tested(8 * round.sboxes.len()).download()).collect();
    }

    /// Gives this flight an even share of the bulk that is left, and sends it. A party that already has the other's
    /// message can send its next flight too, so it puts both the bulk and the arithmetic behind that one.
    async fn end_flight(&mut self, engine: &mut Engine, link: &mut impl Link) -> Result<(), Error> {
        let channel = &mut engine.party.channel;
        channel.grant((channel.ungranted() + self.coming.iter().sum::<usize>()) / self.flights);
        self.flights -= 1;
        if channel.has_message() { Ok(()) } else { self.catch_up(engine, link).await }
    }

    /// This party's shares of a round's S-boxes' inputs, under their masks.
    fn offsets(&mut self, role: Role, round: usize) -> Vec<u8> {
        let wiring = &self.blocks.wiring;
        let shares = wiring.inputs(round, constants(role), &mut self.shares);
        deviate!(role, Announcement, shares);
        let mut offsets = shares.to_vec();
        xor_bytes(&mut offsets, &self.masks.own_bits[wiring.rounds[round].sboxes.clone()]);
        offsets
    }

    /// This party's shares of the bytes of a round's keys that take an S-box's output, if there are any.
    fn first_columns(&self, round: usize) -> Secret<u8> {
        let bytes = self.blocks.wiring.derived_bytes(round).filter(|byte| byte % 16 < 4);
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
        let so_far = &self.blocks.round_keys;
        let earlier = so_far.len() - self.blocks.wiring.given;
        let mut columns: Vec<Wires> = Vec::new();
        for i in 0..firsts.len() {
            columns.push(match i % 4 {
                0 => firsts.slice(i..i + 4),
                _ => so_far.slice(earlier + 4 * i..earlier + 4 * i + 4).xor(&columns[i - 1]),
            });
        }
        self.blocks.round_keys = Wires::concat(&[so_far].into_iter().chain(&columns).collect::<Vec<_>>());
        Ok(())
    }

    /// Sends this party's messages, and behind them tests the next round for each challenge.
    async fn catch_up(&mut self, engine: &mut Engine, link: &mut impl Link) -> Result<(), Error> {
        engine.party.channel.spend(link).await?;
        engine.fold_challenged();
        self.join_inputs(engine, link).await?;
        for challenge in self.challenges.drain(..) {
            engine.test_part(challenge, &mut self.stages.next(&self.blocks));
            self.coming.pop_front();
            engine.party.channel.spend(link).await?;
        }
        Ok(())
    }

    /// Completes the wires of the inputs that both parties have announced.
    async fn join_inputs(&mut self, engine: &mut Engine, link: &mut impl Link) -> Result<(), Error> {
        let SharedBlocks { wiring, inputs, .. } = &mut self.blocks;
        if inputs.is_empty() {
            let [mut macs, mut keys] = self.masks.take_tags(engine, link).await?;
            *inputs = Wires { shares: vec![0; wiring.sboxes], macs: take(&mut macs), keys: take(&mut keys) };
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
