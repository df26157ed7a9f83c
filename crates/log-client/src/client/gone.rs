//! The operator's side of a log that waits: finding out for whom, and giving the word that a seat is gone.

use std::{collections::BTreeSet, time::Duration};

use blindnotary_trust::{GoneSeats, GoneWord};
use futures::future::join_all;
use tokio::time::timeout;

use super::reader::Reader;
use crate::{
    epochs::EpochMemory,
    protocol::{
        counters,
        needs::{Needs, name_seats},
    },
};

/// How far a word's term leaps if the clock gives none that is new.
const LEAP: u64 = 1 << 16;
/// How far the clock that dates a word may be from the replicas' before one of them counts as wrong.
const MAX_SKEW_MS: u64 = 60_000;

/// What each replica that answers needs from the operator.
pub struct Survey {
    replicas: Vec<(Reader, Needs)>,
    unheard: Vec<String>,
    patience: Duration,
    epochs: EpochMemory,
    abandoned: Option<u32>,
}

/// Why the word can't be given.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GoneError {
    /// No replica that answers is waiting for a seat.
    #[error("no replica that answers waits for a seat")]
    NobodyWaits,
    /// The seats that the log waits for are not the ones named.
    #[error("the log waits for {}; name exactly those that it waits for", name_seats(.0))]
    OtherSeats(Vec<u8>),
    /// The seat runs on its own folder, and only the other replicas can't hear it.
    #[error("seat {0} answers here with its data folder; let the other replicas reach it, or stop it first")]
    Answers(u8),
    /// The other seats are too few to go on.
    #[error("without {} there is no quorum; bring a seat back, or restore the log", name_seats(.0))]
    NoQuorum(Vec<u8>),
    /// A restore has been signed, and would drop whatever the log confirmed on the word.
    #[error(
        "epoch {0} has been signed, and would drop all that the log confirms from now on. Finish that restore: adopt \
         its file on the seats that you described. To give it up instead, empty every data folder that has adopted it, \
         and pass --abandon {0}"
    )]
    Signed(u32),
    /// A seat runs on a folder that has adopted a later epoch.
    #[error(
        "seat {seat} has adopted epoch {epoch}, which would drop all that the log confirms from now on. Finish that \
         restore. To give it up instead, empty every data folder that has adopted it, and pass --abandon {epoch}"
    )]
    Pledged {
        /// The seat.
        seat: u8,
        /// The epoch's number.
        epoch: u32,
    },
    /// A restore has ended the history that waits.
    #[error("a restore has begun epoch {0}, and no word revives an earlier one; start the restored folders")]
    Ended(u32),
    /// No replica has taken the word, for these reasons.
    #[error("no replica has taken the word{0}")]
    Unheeded(String),
}

/// Checks that the root has signed no epoch after `epoch`, or that the operator has `abandoned` the highest.
pub fn check_abandoned(epoch: u32, seen: &EpochMemory, abandoned: Option<u32>) -> Result<(), GoneError> {
    let (latest, highest) = (seen.latest_number(), seen.highest_number());
    if latest > epoch {
        Err(GoneError::Ended(latest))
    } else if highest > epoch && abandoned != Some(highest) {
        Err(GoneError::Signed(highest))
    } else {
        Ok(())
    }
}

impl Survey {
    /// Asks the replicas at `addresses`. Those that don't answer within `patience` are [unheard](Self::unheard).
    pub async fn take(addresses: &[String], fleet: impl Into<EpochMemory>, patience: Duration) -> Self {
        crate::platform::await_names(addresses).await;
        let (replicas, unheard, epochs) = (Vec::new(), addresses.to_vec(), fleet.into());
        Self { replicas, unheard, patience, epochs, abandoned: None }.ask_again(&[], patience).await
    }

    /// Asks the [unheard](Self::unheard) addresses again, and these `others` too.
    pub async fn ask_again(mut self, others: &[String], patience: Duration) -> Self {
        let mut addresses = std::mem::take(&mut self.unheard);
        addresses.extend(Vec::from_iter(others.iter().filter(|it| !addresses.contains(it)).cloned()));
        let ask = async |address: &String| {
            let reader = Reader::new(address, &self.epochs);
            let needs = self.epochs.within(patience, reader.needs()).await?.ok()?;
            Some((reader, needs))
        };
        let answers = join_all(addresses.iter().map(ask)).await;
        for (address, answer) in addresses.into_iter().zip(answers) {
            match answer {
                Some(answer) => self.replicas.push(answer),
                None => self.unheard.push(address),
            }
        }
        self
    }

    /// The addresses that didn't answer. What their replicas need or keep is unknown.
    pub fn unheard(&self) -> &[String] {
        &self.unheard
    }

    /// Notes that the operator has given up the restore with this number, and will never let it begin.
    pub fn abandoning(self, abandoned: Option<u32>) -> Self {
        Self { abandoned, ..self }
    }

    /// Checks that no restore is under way which would end `epoch`.
    fn check_no_restore(&self, epoch: u32) -> Result<(), GoneError> {
        for (reader, needs) in &self.replicas {
            if let Some(pledged) = reader.pledged_epoch()
                && pledged.number > epoch
                && pledged.verify(&self.epochs.root()).is_ok()
            {
                return Err(GoneError::Pledged { seat: needs.seat, epoch: pledged.number });
            }
        }
        check_abandoned(epoch, &self.epochs, self.abandoned)
    }

    /// What each replica has said.
    pub fn needs(&self) -> impl Iterator<Item = &Needs> {
        self.replicas.iter().map(|(_, needs)| needs)
    }

    /// Those of the latest epoch. No word helps the rest.
    fn current(&self) -> impl Iterator<Item = &Needs> {
        let epoch = self.needs().map(|needs| needs.epoch).max();
        self.needs().filter(move |needs| Some(needs.epoch) == epoch)
    }

    /// The replica that waits for the fewest seats. One that waits for more is cut off from some that answer.
    fn least_needy(&self) -> Option<&Needs> {
        self.current().filter(|needs| !needs.missing.is_empty()).min_by_key(|needs| needs.missing.len())
    }

    /// The seats that the log waits for.
    pub fn missing(&self) -> &[u8] {
        self.least_needy().map_or(&[], |needs| &needs.missing)
    }

    /// Says which seats the log waits for and what to do, if it waits.
    pub fn waiting_advice(&self) -> Option<String> {
        self.least_needy().into_iter().chain(self.current()).find_map(Needs::waiting_advice)
    }

    /// What the root must sign for the log to go on without `seats`. `now_ms` is this machine's clock.
    pub fn propose(&self, seats: &[u8], now_ms: u64) -> Result<GoneSeats, GoneError> {
        let waiter = self.least_needy().ok_or(GoneError::NobodyWaits)?;
        self.check_no_restore(waiter.epoch)?;
        let seats = Vec::from_iter(BTreeSet::from_iter(seats.iter().copied()));
        if seats != waiter.missing {
            return Err(GoneError::OtherSeats(waiter.missing.clone()));
        }
        if !waiter.hears_quorum {
            return Err(GoneError::NoQuorum(seats));
        }
        // One that the waiting replicas hear, and still wait for, has a folder that can't answer for its seat.
        let is_cut_off = |needs: &&Needs| needs.holds_seat && !needs.missing.contains(&needs.seat);
        if let Some(needs) = self.current().filter(is_cut_off).find(|needs| seats.contains(&needs.seat)) {
            return Err(GoneError::Answers(needs.seat));
        }
        let highest = self.current().map(|needs| needs.term).fold(0, u64::max);
        let by_clock = counters::by_clock(now_ms);
        Ok(GoneSeats {
            epoch: waiter.epoch,
            seats,
            nonces: self.current().filter_map(|needs| needs.nonce).collect(),
            term: if by_clock > highest { by_clock } else { highest.saturating_add(LEAP) },
        })
    }

    /// A replica's clock, if a word dated `now_ms` would break a tie among those clocks and is far from that one.
    ///
    /// The word may be dated on a replica's host, whose clock would then count twice. Only the operator can tell.
    pub async fn disputed_time(&self, now_ms: u64) -> Option<u64> {
        let ask = async |(reader, _): &(Reader, Needs)| {
            self.epochs.within(self.patience, reader.status()).await?.ok()
        };
        let waiting =
            self.replicas.iter().filter(|(_, needs)| !needs.missing.is_empty() && needs.hears_quorum);
        let statuses = join_all(waiting.map(ask)).await.into_iter().flatten();
        statuses
            .filter(|status| status.members.iter().filter(|seat| seat.alive).count().is_multiple_of(2))
            .map(|status| status.clock_ms)
            .find(|clock_ms| clock_ms.abs_diff(now_ms) > MAX_SKEW_MS)
    }

    /// Hands `word` to every replica, and gives the seats that have taken it.
    pub async fn deliver(&self, word: &GoneWord) -> Result<Vec<u8>, GoneError> {
        self.check_no_restore(word.gone.epoch)?;
        let hand = async |(reader, needs): &(Reader, Needs)| {
            let answer = timeout(self.patience, reader.declare_gone(word)).await;
            (needs.seat, answer.unwrap_or_else(|_| Err("it didn't answer".into())))
        };
        let (mut taken, mut reasons) = (Vec::new(), String::new());
        for (seat, answer) in join_all(self.replicas.iter().map(hand)).await {
            match answer {
                Ok(()) => taken.push(seat),
                Err(why) => reasons += &format!("; seat {seat}: {why}"),
            }
        }
        if taken.is_empty() { Err(GoneError::Unheeded(reasons)) } else { Ok(taken) }
    }
}
