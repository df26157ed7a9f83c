//! Sending a bank nothing for as long as its Retry-After asks.

use std::time::Duration;

use super::{Machine, Phase};
use crate::{BankResponse, Block, Screen, ask::Accepted};

/// A pause that the bank has asked for.
#[derive(Clone, Copy)]
pub(super) struct Rest {
    pub timer: u32,
    until_ms: u64,
}

impl Machine {
    pub(super) fn rest_for(&mut self, wait: Duration) {
        let until_ms = self.now_ms + wait.as_millis() as u64;
        self.attempts.rest = Some(Rest { timer: self.set_timer(wait), until_ms });
    }

    /// Begins a pause if the bank's answer to this device asks for one.
    pub(super) fn heed(&mut self, response: &BankResponse) {
        let header = |name: &str| {
            let named = response.headers.iter().find(|(other, _)| other.eq_ignore_ascii_case(name));
            named.map(|(_, value)| value.as_str())
        };
        if let (429 | 500.., Some(wait)) = (response.status, blindnotary_proof::retry_after(header)) {
            self.rest_for(wait.max(Duration::from_secs(1)));
            self.show_logging_in();
        }
    }

    /// The seconds that are left of a pause. Its timer can be late, since that may stand still while a device sleeps.
    pub(super) fn rest_left(&self) -> Option<u64> {
        Some(self.attempts.rest?.until_ms.saturating_sub(self.now_ms).div_ceil(1000)).filter(|&left| left > 0)
    }

    /// Puts a proof off until the pause is over.
    pub(super) fn sit_out(&mut self) {
        self.phase = Phase::Resting;
        self.show_waiting(self.names.proving());
    }

    /// Shows a screen whose first block says what is awaited. During a pause, that is the pause's end.
    pub(super) fn show_waiting(&mut self, mut screen: Screen) {
        if let Some(seconds) = self.rest_left() {
            let time = match seconds {
                ..=60 => "up to a minute".to_owned(),
                _ => format!("{} minutes", seconds.div_ceil(60)),
            };
            screen.blocks[0] = Block::busy(&format!("Your bank has asked us to wait {time}"));
        }
        self.show(screen);
    }

    pub(super) fn rest_is_over(&mut self, accepted: &Accepted) {
        self.attempts.rest = None;
        match self.phase {
            Phase::Resting => {
                self.phase = Phase::Interrupted;
                self.resume();
            }
            _ => {
                self.show_logging_in();
                self.resume_watching(accepted);
            }
        }
    }
}
