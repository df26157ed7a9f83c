//! Finding out, with no login, what a server does with a second request in one record, and after the last.
//!
//! The borrower rehearses over an ordinary connection, with `HEAD /` in the place of a real request and the
//! [`marker`](blindnotary_proof::marker) behind it. Nothing in the outcome depends on a login or a page.

use std::time::Duration;

use blindnotary_proof::{Completeness, Pipeline, completeness_of_each, marker, with_marker};
use blindnotary_tls::Plaintext;

use crate::{
    context::Context,
    error::Error,
    platform::Platform,
    server::{
        Target,
        direct::Answering,
        habits::Habits,
        marker::MarkerAnswer,
        response::{End, Expectation},
    },
};

/// The most that a rehearsal may take, from the dial. Like the next two, it runs only while no session downloads.
const REHEARSAL: Duration = Duration::from_secs(5);
/// How long the server may think before its first answer. A slower marker would cost more than it saves.
const FIRST_ANSWER: Duration = Duration::from_secs(2);
/// How much longer than the first answer the second may take.
const SECOND_ANSWER: Duration = Duration::from_millis(300);

impl<P: Platform> Context<P> {
    /// The server's habits: as remembered, or else from a rehearsal. If that fails, a session will say why.
    pub async fn habits(&self, target: Target<'_>) -> Habits {
        let notes = self.surveys.notes(target);
        let mut habits = notes.habits.lock().await;
        if let Some(known) = habits.recall(self.platform.now()) {
            return known;
        }
        let found = self.within_idle(REHEARSAL, Box::pin(self.rehearse(target))).await;
        // A connection that failed says nothing about the server.
        if let Some(Err(_)) = found {
            return Habits::default();
        }
        habits.note(found.and_then(Result::ok).unwrap_or_default(), self.platform.now())
    }

    /// The server's habits, if they are remembered.
    pub fn known_habits(&self, target: Target<'_>) -> Option<Habits> {
        self.surveys.notes(target).habits.try_lock()?.recall(self.platform.now())
    }

    async fn rehearse(&self, target: Target<'_>) -> Result<Habits, Error> {
        let record = with_marker(marker(&target.authority()).as_bytes())?;
        let pipeline = Pipeline::of(&record)?;
        let direct = self.connect_directly(target).await?;
        let patience = FIRST_ANSWER + 2 * direct.server.round_trip;
        let mut answering = direct.send(&record).await?;
        let habits = self.observe(&mut answering, &pipeline, patience).await;
        // Some servers send their tickets only once a request has come.
        self.ticket_lengths(target).note_count(&answering.response.collector.ticket_lengths());
        habits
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

    /// Reads a rehearsal's answers, of which the first may take as long as `patience`.
    async fn observe(
        &self,
        answering: &mut Answering<'_, P>,
        pipeline: &Pipeline,
        patience: Duration,
    ) -> Result<Habits, Error> {
        let platform = &*self.platform;
        let sent = platform.now();
        let begins = answering.response.read(Expectation::AT_ONCE, |_| {});
        if self.within_idle(patience, begins).await.transpose()?.is_none() {
            return Ok(Habits::OneAtATime);
        }
        let first = answering.plaintext()?;
        let patience = 2 * (platform.now() - sent) + SECOND_ANSWER;
        let rest = match is_whole(&first, pipeline) {
            true => None,
            false => self.within_idle(patience, answering.read_all(pipeline)).await.transpose()?,
        };
        let answers = rest.as_ref().unwrap_or(&first);
        if !is_whole(answers, pipeline) {
            return Ok(Habits::OneAtATime);
        }
        let end = answering.response.await_close().await?;
        let records = answering.response.collector.records();
        let found =
            last_head_len(&answers.data).and_then(|len| MarkerAnswer::find(records, &answering.keys, len));
        Ok(match (end, found) {
            (End::Closed, _) if answering.plaintext()?.close_notify() => Habits::Closes,
            (End::Closed, _) => Habits::HangsUp,
            // A session can't tell close_notify from two bytes of a page, so a server that then keeps its socket is open.
            (End::Quiet, Some(marker_answer)) => Habits::StaysOpen { marker_answer },
            (End::Quiet, _) if answering.plaintext()?.close_notify() => Habits::Closes,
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
