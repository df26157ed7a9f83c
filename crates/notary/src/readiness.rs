//! Whether sessions can start, and the load that borrowers are told.

use std::sync::Arc;

use blindnotary_log_client::LogClient;
use blindnotary_trust::Standing;
use blindnotary_wire::{Load, Reason};
use tokio_util::sync::CancellationToken;

use crate::clock::Clock;
use crate::good_standing::GoodStanding;
use crate::keys::Keys;
use crate::room::Room;

#[derive(Clone)]
pub(crate) struct Readiness {
    pub log: LogClient,
    pub clock: Arc<Clock>,
    pub keys: Arc<Keys>,
    pub standing: Arc<GoodStanding>,
    pub room: Room,
    /// No more sessions are admitted.
    pub draining: CancellationToken,
}

impl Readiness {
    /// Why no session can start now, however much room there is.
    pub fn check(&self) -> Result<(), Reason> {
        if self.draining.is_cancelled() {
            Err(Reason::Draining)
        } else if self.log.is_reachable()
            && !self.log.lacks_signers()
            && self.keys.current().is_some()
            && self.is_certified()
        {
            Ok(())
        } else {
            Err(Reason::LogUnavailable)
        }
    }

    /// Why borrowers should not be sent here, as a label. One who comes despite a slow link is still admitted.
    pub fn ready(&self) -> Result<(), &'static str> {
        self.check().map_err(|why| match why {
            Reason::LogUnavailable if self.doubts_time() => "clock",
            Reason::LogUnavailable if self.log.now_ms().is_some_and(|now| self.keys.has_lapsed(now)) => {
                "lease"
            }
            why => why.label(),
        })?;
        if self.room.lock().is_link_sick() { Err("slow_link") } else { Ok(()) }
    }

    /// Whether the time is known, and lies within any lease and near the log's word that this notary stands.
    fn is_certified(&self) -> bool {
        self.clock.now_ms().is_some_and(|now_ms| {
            !self.keys.has_lapsed(now_ms) && self.standing.is_within(Standing::LIFETIME, now_ms)
        })
    }

    pub fn doubts_time(&self) -> bool {
        self.log.is_reachable() && self.clock.now_ms().is_none()
    }

    pub fn load(&self) -> Load {
        self.check().map_or(Load::CLOSED, |()| self.room.lock().load())
    }
}
