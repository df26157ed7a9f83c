//! Finding out, with no login, what a server does with a second request in one record, and after the last.
//!
//! The borrower rehearses over an ordinary connection, with `HEAD /` in the place of a real request and the
//! [`marker`](blindnotary_proof::marker) behind it. Nothing in the outcome depends on a login or a page.

use std::time::Duration;

use blindnotary_decisions::{
    Error,
    ending::{
        expectation::{End, Expectation},
        marker::MarkerAnswer,
    },
};
use blindnotary_proof::{Completeness, Pipeline, completeness_of_each, marker, with_marker};
use blindnotary_tls::Plaintext;
use blindnotary_transport::{
    Platform,
    server::{Target, direct::Answering, habits::Habits},
};

use crate::context::Context;

/// The most that each of a rehearsal's two connections may take. Like the next two, it runs only while no session downloads.
pub const REHEARSAL: Duration = Duration::from_secs(5);
/// How long the server may think before its first answer. A slower marker would cost more than it saves.
const FIRST_ANSWER: Duration = Duration::from_secs(2);
/// How much longer than the first answer the second may take.
const SECOND_ANSWER: Duration = Duration::from_secs(2);
/// How long after a rehearsal a request may leave that can't be sent again.
pub const REST: Duration = Duration::from_secs(1);

impl<P: Platform> Context<P> {
    /// The server's habits: as remembered, or else from a rehearsal. If that fails, a session will say why.
    pub async fn habits(&self, target: Target<'_>) -> Habits {
        self.find_habits(target, false).await
    }

    /// The habits as far as they matter to a lone request. A server that closes when asked then gets only one request
    /// ahead of the borrower's, since it may limit their rate.
    pub async fn lone_habits(&self, target: Target<'_>) -> Habits {
        self.find_habits(target, true).await
    }

    async fn find_habits(&self, target: Target<'_>, is_lone: bool) -> Habits {
        let notes = self.surveys.notes(target);
        let mut habits = notes.habits.lock().await;
        let known = habits.recall(self.platform.now());
        if let Some(known) = known.filter(|&known| is_lone || known != Habits::ClosesAlone) {
            return known;
        }
        let found = async {
            if is_lone {
                match self
                    .within_idle(REHEARSAL, Box::pin(self.ask_to_close(target)))
                    .await
                    .transpose()?
                    .flatten()
                {
                    None => return Ok(Habits::Unknown),
                    Some(End::Closed) => return Ok(Habits::ClosesAlone),
                    Some(End::Quiet) => {}
                }
            }
            self.within_idle(REHEARSAL, Box::pin(self.rehearse(target))).await.unwrap_or(Ok(Habits::Unknown))
        };
        let found = found.await;
        habits.rehearsed = Some(self.platform.now());
        // A connection that failed says nothing about the server.
        found.map_or(Habits::OneAtATime, |found| habits.note(found, self.platform.now()))
    }

    /// Waits until the last rehearsal no longer counts against a limit on requests a second.
    pub async fn rest_after_rehearsal(&self, target: Target<'_>) {
        let rehearsed = self.surveys.notes(target).habits.try_lock().and_then(|habits| habits.rehearsed);
        let left = rehearsed.map(|at| (at + self.rest).saturating_sub(self.platform.now()));
        if let Some(left) = left.filter(|left| !left.is_zero()) {
            self.platform.sleep(left).await;
        }
    }

    /// The server's habits, if they are remembered.
    pub fn known_habits(&self, target: Target<'_>) -> Option<Habits> {
        self.surveys.notes(target).habits.try_lock()?.recall(self.platform.now())
    }

    /// Sends a `record` of requests, and waits for the first answer to begin. There is no result if that is late.
    async fn begin(&self, target: Target<'_>, record: &[u8]) -> Result<Option<Answering<'_, P>>, Error> {
        let direct = self.connect_directly(target).await?;
        let patience = FIRST_ANSWER + 2 * direct.server.round_trip;
        let mut answering = direct.send(record).await?;
        let begins = answering.response.read(Expectation::AT_ONCE, |_| {});
        Ok(self.within_idle(patience, begins).await.transpose()?.map(|_| answering))
    }

    /// How the server ends its answer to a lone request that asks it to close, unless that answer is late.
    async fn ask_to_close(&self, target: Target<'_>) -> Result<Option<End>, Error> {
        let request = marker(&target.authority());
        let Some(mut answering) = self.begin(target, request.as_bytes()).await? else { return Ok(None) };
        let end = answering.response.await_close().await?;
        self.count_tickets(target, &answering);
        Ok(Some(end))
    }

    async fn rehearse(&self, target: Target<'_>) -> Result<Habits, Error> {
        let record = with_marker(marker(&target.authority()).as_bytes())?;
        let Some(mut answering) = self.begin(target, &record).await? else { return Ok(Habits::Unknown) };
        let habits = self.observe(&mut answering, &Pipeline::of(&record)?).await;
        self.count_tickets(target, &answering);
        habits
    }

    /// Some servers send their tickets only once a request has come.
    fn count_tickets(&self, target: Target<'_>, answering: &Answering<'_, P>) {
        self.ticket_lengths(target).note_count(&answering.response.collector.ticket_lengths());
    }

    /// Whether the server answers a lone request with close_notify, and then keeps its socket.
    pub async fn lingers(&self, target: Target<'_>) -> bool {
        let asking = async {
            let request = marker(&target.authority());
            let mut answering = self.connect_directly(target).await?.send(request.as_bytes()).await?;
            answering.read_all(&Pipeline::single("HEAD")).await?;
            let end = answering.response.await_close().await?;
            Ok::<_, Error>(end == End::Quiet && answering.plaintext()?.close_notify())
        };
        Box::pin(asking).await.unwrap_or(false)
    }

    /// Reads the rest of a rehearsal's answers.
    async fn observe(&self, answering: &mut Answering<'_, P>, pipeline: &Pipeline) -> Result<Habits, Error> {
        let mut answers = answering.plaintext()?;
        if !is_whole(&answers, pipeline) {
            let patience = 2 * (self.platform.now() - answering.response.began) + SECOND_ANSWER;
            let Some(rest) = self.within_idle(patience, answering.read_all(pipeline)).await else {
                return Ok(Habits::Stalls);
            };
            answers = rest?;
        }
        if !is_whole(&answers, pipeline) {
            return Ok(Habits::OneAtATime);
        }
        let end = answering.response.await_close().await?;
        let records = answering.response.collector.records();
        let found =
            last_head_len(&answers.data).and_then(|len| MarkerAnswer::find(records, &answering.keys, len));
        Ok(match (end, found) {
            (End::Closed, _) => Habits::Closes,
            // A session can't tell close_notify from two bytes of a page, so a server that then keeps its socket is open.
            (End::Quiet, Some(marker_answer)) => Habits::StaysOpen { marker_answer },
            (End::Quiet, None) => Habits::OneAtATime,
        })
    }
}

/// Whether both requests of a rehearsal have their answers.
fn is_whole(answers: &Plaintext, pipeline: &Pipeline) -> bool {
    matches!(completeness_of_each(answers, pipeline).as_deref(), Ok([Completeness::Complete { .. }]))
        && last_head_len(&answers.data).is_some()
}

/// In answers to HEAD, the length of the last head, if another comes before it.
fn last_head_len(answers: &[u8]) -> Option<usize> {
    let mut ends = memchr::memmem::rfind_iter(answers, b"\r\n\r\n");
    Some(ends.next()? - ends.next()?)
}
