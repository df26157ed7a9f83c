//! Sending the request and collecting its response, through a relay or a server that may fail meanwhile.
//!
//! A notary can make a failed guess look like either one's failure. So such a session still runs to the release of its
//! keys, which shows whose doing it was.

use blindnotary_decisions::{
    Error, Kind, Party,
    ending::expectation::End,
    login::{budget::Exposure, passed::Passed},
};
use blindnotary_proof::Binding;
use blindnotary_session::borrower;
use blindnotary_tls::{Collector, v13::TicketLengths};
use blindnotary_transport::{
    Platform,
    platform::{on_heap, random},
    server::response::Response,
};

use super::{
    Sending, Session,
    handshake::{Keyed, SentRecords},
    ready,
};
use crate::context::keeping::InFlight;

/// How a response ended, in a session that goes on to commit to it.
pub enum Ending {
    Sound(End),
    /// The server seemed to fail before any of it came.
    Unanswered(Error),
    /// The relay failed, or the stream stalled or went on with bytes that are no record. The page may have come whole
    /// before that, and its framing will tell, as after any close.
    Broken(Error),
}

impl Ending {
    pub fn end(&self) -> End {
        if let Self::Sound(end) = *self { end } else { End::Closed }
    }

    /// Puts a page that was cut short down to whatever broke its stream.
    pub fn blame(self, error: Error) -> Error {
        match self {
            Self::Broken(failure) if error.cause() == Kind::Truncated => failure,
            _ => error,
        }
    }
}

/// Whether the records that came before this failure of the response's stream could be proved.
fn leaves_sound_records(error: &Error) -> bool {
    matches!(error.party(), Party::Relay | Party::Server) && error.kind() != "too_large"
}

/// A failure that leaves no page to prove.
pub struct Breakdown {
    error: Error,
    /// What had come by then, if the session goes on to its release. It does so if the server left before the request, and
    /// if the relay was lost or the caller's time was up, and it may yet be excused.
    heard: Option<Box<Collector>>,
}

impl<'a, P: Platform> Session<'a, P> {
    /// Sends the request once the [gate](super::gate) lets it, and collects the response until it seems to have ended.
    pub(super) async fn exchange(
        &self,
        mut keyed: Keyed<'a, P>,
        (sending, records): (&Sending<'_>, &SentRecords),
        tickets: TicketLengths,
        (exposure, in_flight): (&mut Exposure, &mut Option<InFlight<'a>>),
    ) -> Result<(Response<'a, P>, Ending), Breakdown> {
        let admitted = on_heap(|| self.admit_request(&mut keyed)).await.map(|leave| *in_flight = leave);
        if let Err(error) = admitted {
            let is_excusable = error.cause() == Kind::RelayLost || error.party() == Party::Local;
            let goes_on = error.party() == Party::Server || (is_excusable && self.may_be_excused);
            return Err(Breakdown { error, heard: goes_on.then(|| keyed.collector.into()) });
        }
        keyed.collector.request_leaves(tickets);
        let response = on_heap(|| self.send_request(keyed, (sending, records), exposure)).await;
        let mut response = response.map_err(|error| Breakdown { error, heard: None })?;
        let received = on_heap(|| self.receive(&mut response, sending.expectation)).await;
        let has_begun = response.collector.data_len() > 0;
        let ending = match received {
            Ok(end) => Ending::Sound(end),
            Err(error) if error.party() == Party::Server && !has_begun => Ending::Unanswered(error),
            Err(error) if error.cause() == Kind::RelayLost && self.may_repeat() => {
                return Err(Breakdown { error, heard: Some(response.collector.into()) });
            }
            Err(error) if has_begun && leaves_sound_records(&error) => Ending::Broken(error),
            Err(error) => return Err(Breakdown { error, heard: None }),
        };
        Ok((response, ending))
    }

    /// Ends a session that broke down, at no cost to the login if it can be excused.
    pub(super) async fn abandon(
        &self,
        Breakdown { error, heard }: Breakdown,
        (sent, has_waited, waits_long): (borrower::Sent, bool, bool),
        request: (&Sending<'_>, &SentRecords),
        exposure: Exposure,
    ) -> Error {
        let Some(heard) = heard else { return error };
        // Such a server has had nothing under the session's keys, and the long wait was this client's own choice.
        let was_overtaxed = waits_long && error.cause() == Kind::HungUp && self.may_be_excused;
        if error.party() == Party::Server && !was_overtaxed {
            let (binding, ending) = ((self.order.binding)(), Ending::Unanswered(error.clone()));
            // Whatever the server has said, it answers no request.
            let released = on_heap(|| self.release(sent, &heard, &binding, (&ending, has_waited))).await;
            return released.inspect(|_| self.admitted.notary.leave()).err().unwrap_or(error);
        }
        match self.excuse(sent, request, &heard, &error).await {
            Ok(passed) => exposure.clear(passed),
            Err(graver) => return graver,
        }
        error
    }

    /// Commits to the response, however it ended, and gets the keys. `has_waited` says whether the server was kept
    /// waiting long for the request.
    pub(super) async fn release(
        &self,
        sent: borrower::Sent,
        collector: &Collector,
        binding: &Binding,
        (ending, has_waited): (&Ending, bool),
    ) -> Result<borrower::Released, Error> {
        let released = match ending {
            Ending::Unanswered(failure) => {
                on_heap(|| self.find_fault(sent, collector, binding, failure.clone())).await.map_err(
                    |error| {
                        let hung_up =
                            has_waited && matches!(error.cause(), Kind::KeysRefused | Kind::Truncated);
                        if hung_up { ready::hung_up() } else { error }
                    },
                )?
            }
            _ => on_heap(|| self.commit(sent, collector, binding.digest())).await?,
        };
        // Another notary can do better only if another session may follow.
        if self.order.repeatable && !self.is_last {
            self.admitted.check_times(self.context, &released.statement)?;
        }
        Ok(released)
    }

    /// For a session whose relay was lost, or whose caller's or server's time ran out. Each may hide a failed guess, so the session costs the login
    /// nothing only if the release shows that the server got an honest request, and that nobody changed its records.
    async fn excuse(
        &self,
        sent: borrower::Sent,
        (sending, records): (&Sending<'_>, &SentRecords),
        collector: &Collector,
        failure: &Error,
    ) -> Result<Passed, Error> {
        let released = self.commit_after(failure, sent, collector, random()).await;
        self.admitted.notary.leave();
        let released = released?;
        let keys = &released.keys;
        let honest = keys.client_cipher().seal_request(sending.record, released.statement.request_cut());
        let is_unchanged = collector.records().is_empty() || self.decrypt(collector, keys).is_ok();
        (honest == records.request && is_unchanged)
            .then_some(Passed::after(&released))
            .ok_or_else(|| failure.clone())
    }

    /// Commits to whatever came before a `failure`, to get the keys and so check the notary.
    async fn commit_after(
        &self,
        failure: &Error,
        sent: borrower::Sent,
        collector: &Collector,
        binding: [u8; 32],
    ) -> Result<borrower::Released, Error> {
        let released = self.commit(sent, collector, binding).await;
        released.map_err(|error| error.noting(format_args!("before that, {failure}")))
    }

    /// For a server that seems to have failed before any of its response came. A notary can bring that about with
    /// false keys, and the release shows whether it did. The session goes on if what passed for tickets holds data.
    async fn find_fault(
        &self,
        sent: borrower::Sent,
        collector: &Collector,
        binding: &Binding,
        failure: Error,
    ) -> Result<borrower::Released, Error> {
        let released = self.commit_after(&failure, sent, collector, binding.digest()).await;
        let answered = released.and_then(|released| match collector.open(&released.keys) {
            Ok(plaintext) if !plaintext.data.is_empty() => Ok(released),
            // In TLS 1.3 the server's reason is encrypted.
            Err(reason) if collector.finished() => Err(reason.into()),
            _ => Err(failure),
        });
        answered.inspect_err(|_| self.admitted.notary.leave())
    }
}
