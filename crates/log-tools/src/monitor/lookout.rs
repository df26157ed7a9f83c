//! Measures how far the archive is behind the log, by reading it as a restore would. The archiver isn't asked.

use std::{collections::VecDeque, convert::Infallible, time::Duration};

use blindnotary_log_client::Signed;
use blindnotary_trust::Origin;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Board, PAUSE};
use crate::{Archive, Share, TURN};

/// An archive that is further behind has stalled.
const STALL: Duration = Duration::from_secs(5);
/// How often the lag is worked out.
const TICK: Duration = Duration::from_millis(250);
/// How soon the archive is read again after that has found damage, or has failed.
const AFTER_DAMAGE: Duration = Duration::from_secs(20);
/// The most checkpoints that are waited for. Leaving later ones out only overstates the lag.
const AWAITED: usize = 4096;

/// The checkpoints that the archive has yet to reach, and when each was seen in the log.
#[derive(Default)]
struct Awaited {
    origin: Origin,
    sizes: VecDeque<(u64, Instant)>,
}

impl Awaited {
    /// For how long `archived` has been short of what `log` and its predecessors hold. Each is an origin and a size.
    fn lag(&mut self, log: (Origin, u64), archived: Option<(Origin, u64)>) -> Duration {
        if std::mem::replace(&mut self.origin, log.0) != log.0 {
            // Only the new tree can still be archived, but the wait goes on.
            self.sizes.iter_mut().for_each(|(size, _)| *size = 0);
        }
        if self.sizes.back().is_none_or(|(size, _)| *size < log.1) && self.sizes.len() < AWAITED {
            self.sizes.push_back((log.1, Instant::now()));
        }
        let is_archived = |size: u64| archived.is_some_and(|(origin, held)| origin == log.0 && size <= held);
        while self.sizes.pop_front_if(|(size, _)| is_archived(*size)).is_some() {}
        self.sizes.front().map_or(Duration::ZERO, |(_, seen)| seen.elapsed())
    }
}

pub(super) async fn watch(archive: &Archive, board: &Board) -> Infallible {
    // When the archive was last read, and why it hasn't been since. A read may hang, so the lag is worked out beside it.
    let last = Mutex::new((Instant::now(), None));
    let read = async {
        loop {
            // What is left of a damaged archive can still show a rollback.
            let read = archive.latest().await.map(|signed| board.show_archived(signed));
            match read.and_then(|()| archive.check_whole()) {
                Ok(()) => *last.lock() = (Instant::now(), None),
                Err(error) => last.lock().1 = Some(error.to_string()),
            }
            sleep(PAUSE).await;
        }
    };
    let reread = async {
        let mut turns = Share::turns();
        let mut share = turns.next();
        while let Some(due) = share {
            let next = Instant::now() + TURN;
            // A turn that fails is repeated, so that none is skipped.
            if let Err(error) = archive.reread(due).await {
                tracing::warn!(%error, "can't read the archive again");
                sleep(AFTER_DAMAGE).await;
                continue;
            }
            while archive.check_whole().is_err() && Instant::now() + AFTER_DAMAGE < next {
                sleep(AFTER_DAMAGE).await;
                archive.reread(Share::Sample(0)).await.ok();
            }
            sleep_until(next).await;
            share = turns.next();
        }
        std::future::pending().await
    };
    let judge = async {
        let (mut awaited, mut has_stalled) = (Awaited::default(), false);
        let place = |signed: Signed| (signed.cosignatures.origin, signed.checkpoint.size);
        loop {
            let (read_at, error) = last.lock().clone();
            let behind = board.log().map(|log| awaited.lag(place(log), board.archived().map(place)));
            let lag = behind.unwrap_or_default().max(read_at.elapsed().saturating_sub(PAUSE));
            board.show_archive_lag(lag);
            match (std::mem::replace(&mut has_stalled, lag > STALL), has_stalled) {
                (false, true) => tracing::error!(error, "the archive has stalled, or can't be read"),
                (true, false) => tracing::info!("the archive has caught up"),
                _ => {}
            }
            sleep(TICK).await;
        }
    };
    tokio::select! {
        never = read => never,
        never = reread => never,
        never = judge => never,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_lag_is_the_age_of_the_oldest_checkpoint_that_is_missing() {
        let (old, new) = (Origin::Founded, Origin::Resumed { epoch: 1, id: [0; 8] });
        let mut awaited = Awaited::default();
        let steps = [
            ((old, 5), None, 0),
            ((old, 6), Some((old, 4)), 1),
            ((old, 7), Some((old, 5)), 1),
            ((old, 7), Some((old, 7)), 0),
            ((old, 7), Some((old, 7)), 0),
            ((old, 9), Some((old, 7)), 0),
            // A longer archive of an earlier history covers nothing of this one.
            ((new, 3), Some((old, 9)), 1),
            ((new, 3), Some((old, 9)), 2),
            ((new, 3), Some((new, 3)), 0),
        ];
        for (step, (log, archived, seconds)) in steps.into_iter().enumerate() {
            assert_eq!(awaited.lag(log, archived).as_secs(), seconds, "step {step}");
            tokio::time::advance(Duration::from_secs(1)).await;
        }
    }
}
