//! The response: collecting it encrypted, committing to it, and seeing what it was.

use blindnotary_decisions::{
    Error, Party,
    ending::expectation::{End, Expectation},
    login::passed::Passed,
};
use blindnotary_proof::{Completeness, Pipeline, completeness_of_each};
use blindnotary_session::borrower;
use blindnotary_tls::{Collector, Keys, Plaintext, record::MAX_PLAINTEXT};
use blindnotary_transport::{
    Platform,
    answer::ResponseSummary,
    server::response::{Response, truncated},
};

use super::{Redirect, Session};
use crate::{fleet::notary::Phase, progress::Progress};

/// What the records held when they were committed to.
pub enum Contents {
    /// An answer to each request.
    Pages(Vec<ResponseSummary>),
    /// A redirect that is to be followed.
    Redirect(Redirect, Vec<ResponseSummary>),
    /// Only the start of a response, since the server had merely paused.
    Unfinished,
    /// Less than a provable answer to each of several requests, for this reason.
    Unshared(Error),
}

impl<P: Platform> Session<'_, P> {
    /// Collects the response, still encrypted, until it seems to have ended.
    pub(super) async fn receive(
        &self,
        response: &mut Response<'_, P>,
        expectation: Expectation,
    ) -> Result<End, Error> {
        response.shared_silence = self.order.shared_silence.clone();
        response.due = self.context.responses_due.filter(|_| !self.order.repeatable);
        self.order.shared_silence.as_deref().inspect(|shared| shared.began());
        let grew = |bytes| self.context.report(Progress::Receiving { bytes });
        // A guess at close_notify is worth its risk only where several such waits would add up to the proof's minute.
        let has_company =
            self.order.template.is_some_and(|it| it.all_requests().filter(|it| !it.repeatable()).count() > 1);
        let lingers = async { has_company && self.context.lingers(self.order.target(self.context)).await };
        let reading = response.read_asking(expectation, grew, lingers, self.context.stopping.is_wanted());
        let end = self.admitted.notary.beside(Phase::RESPONSE, reading).await;
        self.order.shared_silence.as_deref().inspect(|shared| shared.ended(response.silence()));
        end
    }

    /// Commits to the records, and gets the keys once the log has that.
    pub(super) async fn commit(
        &self,
        sent: borrower::Sent,
        collector: &Collector,
        binding: [u8; 32],
    ) -> Result<borrower::Released, Error> {
        self.context.report_in(self.admitted.id, Progress::Attesting);
        let notary = &self.admitted.notary;
        let link = &mut notary.link.clone();
        notary
            .step(
                Phase::COMMITMENT.for_page(self.order.repeatable),
                sent.commit(link, collector.records(), binding),
            )
            .await
    }

    /// Decrypts the records. Fails if they hold less than a response, and no other session can do better.
    pub(super) fn open(
        &self,
        collector: &Collector,
        released: &borrower::Released,
        pipeline: &Pipeline,
        end: End,
    ) -> Result<(Contents, Passed), Error> {
        let plaintext = self.decrypt(collector, &released.keys)?;
        let mut judged = match self.judge(&plaintext, pipeline, end) {
            Ok(judged) if judged.len() == pipeline.methods.len() => judged,
            judged if self.order.is_shared() && self.may_repeat() => {
                let why = judged
                    .err()
                    .unwrap_or_else(|| truncated("the server didn't answer every request in time"));
                return Ok((Contents::Unshared(why), Passed::after(released)));
            }
            judged => judged?,
        };
        let answers = judged.iter().filter_map(|it| ResponseSummary::new(it, &plaintext.data)).collect();
        let contents = match judged.remove(0) {
            Completeness::Incomplete { missing } if end == End::Closed => return Err(cut_short(missing)),
            Completeness::Incomplete { .. } if self.may_repeat() => Contents::Unfinished,
            Completeness::Incomplete { .. } => {
                return Err(truncated(
                    "the server paused for so long that its response was taken to have ended",
                ));
            }
            Completeness::Complete {
                status: status @ (301..=303 | 307 | 308),
                location: Some(location),
                set_cookies,
                ..
            } if self.order.follow_redirects => {
                Contents::Redirect(Redirect { status, location, set_cookies }, answers)
            }
            Completeness::Complete { .. } => Contents::Pages(answers),
        };
        Ok((contents, Passed::after(released)))
    }

    /// Opens the server's records, and notes the cookies that they set.
    pub(super) fn decrypt(&self, collector: &Collector, keys: &Keys) -> Result<Plaintext, Error> {
        let plaintext = collector.open(keys)?;
        self.order.set_cookies.as_deref().inspect(|it| it.note(Some(self.admitted.id), &plaintext.data));
        Ok(plaintext)
    }

    /// Whether the records are sound, and hold any of a response.
    pub(super) fn is_readable(&self, collector: &Collector, keys: &Keys) -> bool {
        collector.open(keys).is_ok_and(|plaintext| !plaintext.data.is_empty())
    }

    /// Sees an unfinished response through, to learn what the next session must wait for.
    pub(super) async fn read_on(
        &self,
        mut response: Response<'_, P>,
        pipeline: &Pipeline,
        keys: &Keys,
    ) -> Result<Expectation, Error> {
        let Self { context, .. } = *self;
        context.report(Progress::Receiving { bytes: response.collector.data_len() });
        self.admitted.notary.leave();
        loop {
            let end = response
                .read(Expectation::EAGER, |bytes| context.report(Progress::Receiving { bytes }))
                .await?;
            match self.judge(&self.decrypt(&response.collector, keys)?, pipeline, end)?[0] {
                Completeness::Complete { .. } => {
                    return Ok(Expectation::learned(
                        response.collector.data_len(),
                        end,
                        response.longest_pause,
                    ));
                }
                Completeness::Incomplete { missing } if end == End::Closed => {
                    return Err(cut_short(missing));
                }
                Completeness::Incomplete { .. } => {}
            }
        }
    }

    /// Whether the records so far hold a whole response to each request, and to the marker behind a long one.
    fn judge(
        &self,
        plaintext: &Plaintext,
        pipeline: &Pipeline,
        end: End,
    ) -> Result<Vec<Completeness>, Error> {
        let judged = completeness_of_each(plaintext, pipeline)
            .map_err(|error| Error::new(error.kind(), Party::Server, error))?;
        let lacks_answer = self.order.is_long()
            && matches!(judged[0], Completeness::Complete { .. })
            && !pipeline.is_marker_answered(&plaintext.data, plaintext.close_notify());
        match (lacks_answer, end, &judged[0]) {
            // A refusal says more, and many servers close after one.
            (false, ..) | (_, _, Completeness::Complete { status: 300.., .. }) => Ok(judged),
            (true, End::Closed, _) => Err(unanswered_marker()),
            (true, End::Quiet, _) => Ok(vec![Completeness::Incomplete { missing: None }]),
        }
    }
}

/// For a long request at a server that answers only one on each connection.
pub fn unanswered_marker() -> Error {
    let message = format!(
        "the server doesn't answer a second request on one connection, and only that could show that it got all of \
         a request of over {MAX_PLAINTEXT} bytes; leave out cookies and headers that the page doesn't need"
    );
    Error::new("unsupported", Party::Server, message)
}

fn cut_short(missing: Option<u64>) -> Error {
    match missing {
        Some(missing) => truncated(format!("the server cut its response short by {missing} bytes")),
        None => {
            truncated("the server closed the connection with nothing to show that its response was complete")
        }
    }
}
