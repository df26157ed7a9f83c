//! Where the response starts among the server's records. Tickets and alerts are under the same key, and look like data.

use std::sync::{Arc, Mutex, MutexGuard};

use crate::keys::Keys;
use crate::record::{ALERT_LEN, ContentType, Records};

/// The response is taken to have started by the record after this many.
const MAX_LEADING: usize = 8;

/// The lengths of a server's tickets, as far as an ordinary handshake has shown them. Clones share them.
#[derive(Clone, Default)]
pub struct TicketLengths(Arc<Mutex<Shown>>);

#[derive(Default)]
struct Shown {
    lengths: Option<Vec<usize>>,
    /// The most tickets that one connection had.
    count: usize,
}

impl TicketLengths {
    /// Notes those that have come so far.
    pub fn set(&self, lengths: Vec<usize>) {
        self.note_count(&lengths);
        self.shown().lengths = Some(lengths);
    }

    /// Notes how many came on some ordinary connection. A server's count is steadier than its lengths.
    pub fn note_count(&self, lengths: &[usize]) {
        let mut shown = self.shown();
        shown.count = shown.count.max(lengths.iter().filter(|&&len| len != ALERT_LEN).count());
    }

    /// None until that handshake has ended.
    pub fn get(&self) -> Option<Vec<usize>> {
        self.shown().lengths.clone()
    }

    fn shown(&self) -> MutexGuard<'_, Shown> {
        self.0.lock().expect("no holder panics")
    }
}

/// The server's first records.
#[derive(Default)]
pub(crate) struct Leading {
    /// Of each one's content and padding.
    lengths: Vec<usize>,
    /// With the keys, `lengths` ends before the first record that is data or fails its tag.
    keys: Option<Keys>,
    has_ended: bool,
    /// Once the request has left: how many records came before it, and what later ones are compared with.
    request: Option<(usize, TicketLengths)>,
}

impl Leading {
    pub fn new(keys: Option<Keys>) -> Self {
        Self { keys, ..Self::default() }
    }

    /// Takes the next record, which ends `wire` and holds `len` bytes besides its type.
    pub fn push(&mut self, wire: &[u8], len: usize) {
        self.has_ended = self.has_ended || self.lengths.len() == MAX_LEADING || self.is_known_to_count(wire);
        if !self.has_ended {
            self.lengths.push(len);
        }
    }

    fn is_known_to_count(&self, wire: &[u8]) -> bool {
        let Some(keys) = &self.keys else { return false };
        let record = Records::new(wire, keys.server_iv).last().and_then(Result::ok);
        let ty = record.and_then(|record| keys.server_cipher().open(&record, &mut Vec::new()).ok());
        !matches!(ty, Some(ContentType::Handshake | ContentType::Alert))
    }

    pub fn request_leaves(&mut self, tickets: TicketLengths) {
        self.request = Some((self.lengths.len(), tickets));
    }

    /// The lengths of the records that seem to come before the response.
    pub fn skipped(&self) -> impl Iterator<Item = usize> {
        self.skipped_after(0)
    }

    /// The lengths of the first `count` records, and of later ones that seem to come before the response.
    fn skipped_after(&self, count: usize) -> impl Iterator<Item = usize> {
        let early = self.request.as_ref().map_or(usize::MAX, |(early, _)| count.max(*early));
        let numbered = self.lengths.iter().copied().enumerate();
        // A page may be as long as a ticket, by chance or because the server pads its records.
        let mut tickets_left = self.request.as_ref().map_or(0, |(_, tickets)| tickets.shown().count);
        let is_skipped = move |&(number, len): &(usize, usize)| {
            let may_lead = len == ALERT_LEN || tickets_left > 0;
            tickets_left = tickets_left.saturating_sub(usize::from(len != ALERT_LEN));
            number < early || (may_lead && self.is_expected(len))
        };
        numbered.take_while(is_skipped).map(|(_, len)| len)
    }

    pub fn skipped_len(&self) -> usize {
        self.skipped().sum()
    }

    /// Like [`Self::skipped_len`], but skips at least as many records as the server is known to send tickets.
    pub fn doubtful_len(&self) -> usize {
        self.skipped_after(self.request.as_ref().map_or(0, |(_, tickets)| tickets.shown().count)).sum()
    }

    /// Whether the tickets' lengths are known, and a record was skipped that has none of them.
    pub fn has_stranger(&self) -> bool {
        self.tickets().is_some() && self.skipped().any(|len| !self.is_expected(len))
    }

    /// Whether all the records that count as data have one length, as tickets do that no handshake has shown.
    pub fn may_all_be_tickets(&self) -> bool {
        let counted = &self.lengths[self.skipped().count()..];
        // A record of a known ticket's length counts only once all the tickets have come.
        let are_alike = |first: &usize| counted.iter().all(|len| len == first);
        !self.has_ended && counted.first().filter(|&&first| !self.is_expected(first)).is_some_and(are_alike)
    }

    /// Whether all the records that count as data are as long as tickets, and count only since enough of those have come.
    pub fn may_be_surplus_tickets(&self) -> bool {
        let counted = &self.lengths[self.skipped().count()..];
        !self.has_ended && !counted.is_empty() && counted.iter().all(|&len| self.is_expected(len))
    }

    fn is_expected(&self, len: usize) -> bool {
        len == ALERT_LEN || self.tickets().is_some_and(|tickets| tickets.contains(&len))
    }

    fn tickets(&self) -> Option<Vec<usize>> {
        self.request.as_ref()?.1.get()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn around_a_request(before: &[usize], after: &[usize], tickets: &TicketLengths) -> Leading {
        let mut leading = Leading::default();
        before.iter().for_each(|&len| leading.push(&[], len));
        leading.request_leaves(tickets.clone());
        after.iter().for_each(|&len| leading.push(&[], len));
        leading
    }

    #[test]
    fn the_response_starts_at_the_first_later_record_that_is_as_long_as_no_ticket_or_alert() {
        let tickets = TicketLengths::default();
        tickets.set(vec![200, 200]);
        let skipped = |before, after| around_a_request(before, after, &tickets).skipped_len();
        assert_eq!(skipped(&[200, 70], &[500, 200, ALERT_LEN]), 270);
        assert_eq!(skipped(&[], &[200, 200, 70, 200]), 400);
        assert_eq!(skipped(&[], &[200, ALERT_LEN]), 202);
        assert_eq!(skipped(&[], &[200; 20]), 400, "the server sends only two");
        assert_eq!(skipped(&[200, 200], &[200]), 400, "both came before the request");
        assert!(!around_a_request(&[], &[200; 4], &tickets).may_all_be_tickets(), "a padded page");
        assert!(around_a_request(&[], &[70, 70], &tickets).may_all_be_tickets());
        assert_eq!(skipped(&[1; 20], &[]), MAX_LEADING);
    }

    #[test]
    fn as_many_records_as_the_server_sends_tickets_are_doubtful_whatever_their_lengths() {
        let tickets = TicketLengths::default();
        tickets.set(vec![200, ALERT_LEN]);
        let doubtful = |before, after| around_a_request(before, after, &tickets).doubtful_len();
        assert_eq!(doubtful(&[], &[201, 202, 500]), 201);
        tickets.note_count(&[190, 210]);
        assert_eq!(doubtful(&[], &[201, 202, 500]), 403);
        assert_eq!(doubtful(&[201], &[202, 200, 500]), 403);
        assert_eq!(doubtful(&[201, 202], &[203]), 403);
    }

    #[test]
    fn lengths_that_become_known_late_apply_to_the_records_so_far() {
        let tickets = TicketLengths::default();
        let [usual, odd] = [200, 70].map(|early| around_a_request(&[early], &[200], &tickets));
        assert_eq!((usual.skipped_len(), odd.has_stranger()), (200, false));
        tickets.set(vec![200, 200]);
        assert_eq!((usual.skipped_len(), usual.has_stranger(), odd.has_stranger()), (400, false, true));
    }
}
