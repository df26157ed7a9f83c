//! How long a server's TLS 1.3 tickets are. A session can't decrypt them, and must not take one for its response.
//!
//! An ordinary handshake shows them. It sends no request, so nothing in the outcome depends on a login or a page.

use std::time::Duration;

use blindnotary_tls::{Mode, Version, v13::TicketLengths};
use blindnotary_transport::{Platform, server::Target};

use crate::context::Context;

/// How long the lengths can be trusted not to have changed.
const REMEMBERED: Duration = Duration::from_secs(600);

impl<P: Platform> Context<P> {
    /// The lengths of the server's tickets, which [`learn_tickets`](Self::learn_tickets) fills in.
    pub fn ticket_lengths(&self, target: Target<'_>) -> TicketLengths {
        let now = self.platform.now();
        let notes = self.surveys.notes(target);
        let mut lengths = notes.tickets.lock();
        if now >= lengths.1 {
            *lengths = (TicketLengths::default(), now + REMEMBERED);
        }
        lengths.0.clone()
    }

    /// Finds the `lengths`, if a session of this mode needs them and they aren't known. Nothing waits for this. If
    /// it fails, only the tickets that come ahead of the request are recognised. The next session then tries again, if
    /// its request `is_once` only.
    pub async fn learn_tickets(
        &self,
        target: Target<'_>,
        mode: Mode,
        lengths: &TicketLengths,
        is_once: bool,
    ) -> Option<()> {
        let notes = self.surveys.notes(target);
        let mut learned_until = notes.learning_tickets.lock().await;
        let is_good_enough = !is_once || self.platform.now() < *learned_until;
        if mode.suite.version() != Version::Tls13 || (lengths.get().is_some() && is_good_enough) {
            return None;
        }
        let terms = self.surveys.for_mode(target, mode);
        let time_ms = self.platform.wall_clock().as_millis() as u64;
        let direct = target.shake_hands(&*self.platform, &self.surveys, terms, time_ms).await.ok()?.ok()?;
        let heard = direct.take_leave(|collector| lengths.set(collector.ticket_lengths())).await.ok()?;
        // A connection that broke or fell silent doesn't show that the server has no tickets.
        if !heard.records().is_empty() {
            *learned_until = notes.tickets.lock().1;
        }
        Some(())
    }
}
