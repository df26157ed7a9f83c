//! Giving the marketplace what the borrower has chosen to, now or later.

use std::time::Duration;

use base64::{Engine, prelude::BASE64_STANDARD};
use blindnotary_template::MaxAge;
use serde_json::json;

use super::{Machine, Phase};
use crate::{Action, Delivery, HostKind, Parcel, ScreenKind, ask::Accepted, counts::hash};

/// The pause after a delivery has failed. It doubles each time, up to the longest.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// No proof stays on a device for longer, however old a proof its template accepts.
const LONGEST_KEPT: Duration = Duration::from_secs(24 * 3600);
/// How far a device may set its clock back without losing a proof that it has just stored.
const CLOCKS_STEP: Duration = Duration::from_secs(300);

pub(super) struct Delivering {
    delivery: Delivery,
    /// The timer of the pause, unless the host is trying now.
    timer: Option<u32>,
    next_pause: Duration,
}

impl Machine {
    /// `made_ms` is the time, by this device's clock, from which a lender counts the proof's age.
    pub(super) fn share(&mut self, accepted: &Accepted, proof: &[u8], made_ms: u64) {
        let proof = BASE64_STANDARD.encode(proof);
        if self.start.host != HostKind::Extension {
            let lifetime = match accepted.template.max_age() {
                MaxAge::Limit(limit) => {
                    limit.saturating_sub(Duration::from_millis(self.now_ms - made_ms)).min(LONGEST_KEPT)
                }
                MaxAge::Any => LONGEST_KEPT,
            };
            let expires_ms = self.now_ms + lifetime.as_millis() as u64;
            self.start.parcels.push(Parcel { ask: self.name_of(accepted), proof: proof.clone(), expires_ms });
            self.act(Action::StoreParcels { parcels: self.start.parcels.clone() });
        }
        self.deliver(Delivery::Proof(proof));
    }

    /// Deletes the stored proofs whose time is up, and those that a wrong clock dated far ahead.
    pub(super) fn drop_expired_parcels(&mut self) {
        let lifetime = self.now_ms + 1..=self.now_ms + (LONGEST_KEPT + CLOCKS_STEP).as_millis() as u64;
        self.keep_parcels(|parcel| lifetime.contains(&parcel.expires_ms));
    }

    /// Delivers the proof that the borrower shared for this very application in an earlier flow, if there is one.
    pub(super) fn deliver_kept(&mut self, accepted: &Accepted) -> bool {
        let name = self.name_of(accepted);
        let Some(parcel) = self.start.parcels.iter().find(|parcel| parcel.ask == name).cloned() else {
            return false;
        };
        self.show(self.names.undelivered());
        self.deliver(Delivery::Proof(parcel.proof));
        true
    }

    pub(super) fn delivered(&mut self, has_arrived: bool) {
        let Phase::Delivering(Delivering { delivery, timer, next_pause }) = &self.phase else { return };
        // A try may yet succeed during a pause that some other failure of the host's began.
        if timer.is_some() && !has_arrived {
            return;
        }
        let (delivery, pause) = (delivery.clone(), *next_pause);
        match &delivery {
            Delivery::Proof(proof) if has_arrived => self.keep_parcels(|parcel| parcel.proof != *proof),
            Delivery::Proof(_) => return self.pause(delivery, pause),
            Delivery::Report(_) => {}
        }
        self.close(false);
    }

    pub(super) fn pause_is_over(&mut self, id: u32) {
        if matches!(&self.phase, Phase::Delivering(delivering) if delivering.timer == Some(id)) {
            self.deliver_again();
        }
    }

    /// Cuts a pause short. A try that is under way is left alone.
    pub(super) fn deliver_again(&mut self) {
        if let Phase::Delivering(delivering) = &mut self.phase
            && delivering.timer.take().is_some()
        {
            let delivery = delivering.delivery.clone();
            self.act(Action::Deliver { delivery });
        }
    }

    pub(super) fn deliver(&mut self, delivery: Delivery) {
        self.wipe();
        self.act(Action::Deliver { delivery: delivery.clone() });
        self.phase = Phase::Delivering(Delivering { delivery, timer: None, next_pause: FIRST_PAUSE });
    }

    fn pause(&mut self, delivery: Delivery, pause: Duration) {
        if self.screen.as_ref().is_none_or(|screen| screen.kind != ScreenKind::Undelivered) {
            self.show(self.names.undelivered());
        }
        let timer = Some(self.set_timer(pause));
        self.phase =
            Phase::Delivering(Delivering { delivery, timer, next_pause: LONGEST_PAUSE.min(pause * 2) });
    }

    fn keep_parcels(&mut self, is_kept: impl Fn(&Parcel) -> bool) {
        if !self.start.parcels.iter().all(&is_kept) {
            self.start.parcels.retain(is_kept);
            self.act(Action::StoreParcels { parcels: self.start.parcels.clone() });
        }
    }

    fn name_of(&self, accepted: &Accepted) -> String {
        hash(json!([accepted.origin, accepted.ask.bind, accepted.template.to_json()]).to_string())
    }
}
