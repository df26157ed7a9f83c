//! Finding out, with no login, what a server does with a second request in one record, and after the last.
//!
//! The borrower rehearses over an ordinary connection, with `HEAD /` in the place of a real request and the
//! [`marker`](blindnotary_proof::marker) behind it. Nothing in the outcome depends on a login or a page.

use std::{pin::pin, time::Duration};

use blindnotary_decisions::{
    Error,
    ending::{
        expectation::{End, Expectation, STALL},
        marker::MarkerAnswer,
    },
};
use blindnotary_proof::{Completeness, Pipeline, completeness_of_each, marker, with_marker};
use blindnotary_tls::Plaintext;
use blindnotary_transport::{
    Platform,
    platform::{output, race},
    server::{
        Target,
        direct::{Answering, Direct},
        habits::Habits,
    },
};
use futures::{
    FutureExt,
    future::{join, maybe_done},
};

use crate::context::Context;

/// The most that each of a rehearsal's two connections may take. Like the next two, it runs only while no session downloads.
pub const REHEARSAL: Duration = Duration::from_secs(5);
/// How long the server may think before its first answer. A slower marker would cost more than it saves.
const FIRST_ANSWER: Duration = Duration::from_secs(2);
/// How long it may think if a request can't be sent without the outcome. That is as long as a page may take to begin.
const NEEDED_ANSWER: Duration = STALL;
/// How much longer than the first answer the second may take.
const SECOND_ANSWER: Duration = Duration::from_secs(2);
/// How long after a rehearsal a request may leave that can't be sent again.
pub const REST: Duration = Duration::from_secs(1);

/// How long after its answer a server gets to close before another connection is begun, and how much longer at the least
/// before that is used. One that closes later only gets two more requests.
const PROMPT_CLOSE: Duration = Duration::from_millis(20);
const LATE_CLOSE: Duration = Duration::from_millis(60);

/// What a server does after a lone request that asks it to close.
enum Lone<'a, P: Platform> {
    /// It doesn't answer in time.
    Late,
    Closes,
    /// With the next connection to it, if that has been made.
    StaysOpen(Option<Box<Direct<'a, P>>>),
}

impl<P: Platform> Context<P> {
    /// The server's habits: as remembered, or else from a rehearsal. If that fails, a session will say why.
    pub async fn habits(&self, target: Target<'_>) -> Habits {
        self.find_habits(target, false, FIRST_ANSWER).await
    }

    /// Like [`habits`](Self::habits), but a slow server is waited for.
    pub async fn sure_habits(&self, target: Target<'_>) -> Habits {
        self.find_habits(target, false, NEEDED_ANSWER).await
    }

    /// The habits as far as they matter to a lone request. A server that closes when asked then gets only one request
    /// ahead of the borrower's, since it may limit their rate.
    pub async fn lone_habits(&self, target: Target<'_>) -> Habits {
        self.find_habits(target, true, FIRST_ANSWER).await
    }

    async fn find_habits(&self, target: Target<'_>, is_lone: bool, thinking: Duration) -> Habits {
        let notes = self.surveys.notes(target);
        let mut habits = notes.habits.lock().await;
        let known = habits.recall(self.platform.now());
        let is_enough = |known: &Habits| match known {
            Habits::ClosesAlone => is_lone,
            Habits::Unknown => thinking == FIRST_ANSWER,
            _ => true,
        };
        if let Some(known) = known.filter(is_enough) {
            return known;
        }
        let found = async {
            let lone =
                async { if is_lone { self.ask_to_close(target).await } else { Ok(Lone::StaysOpen(None)) } };
            let rehearsal = match self.within_idle(REHEARSAL, Box::pin(lone)).await.transpose()? {
                None | Some(Lone::Late) => return Ok(Habits::Unknown),
                Some(Lone::Closes) => return Ok(Habits::ClosesAlone),
                Some(Lone::StaysOpen(next)) => self.rehearse(target, next, thinking),
            };
            // The second answer may take twice as long as the first.
            let limit = REHEARSAL + 3 * (thinking - FIRST_ANSWER);
            self.within_idle(limit, Box::pin(rehearsal)).await.unwrap_or(Ok(Habits::Unknown))
        };
        let found = found.await;
        if !matches!(found, Ok(Habits::ClosesAlone | Habits::Closes | Habits::StaysOpen { .. })) {
            self.note_request(target);
        }
        // A connection that failed says nothing about the server.
        found.map_or(Habits::OneAtATime, |found| habits.note(found, self.platform.now()))
    }

    /// How long the last rehearsal still counts against a limit on requests a second, if it does.
    pub fn rest_left(&self, target: Target<'_>) -> Option<Duration> {
        let rehearsed = (*self.surveys.notes(target).rehearsed.lock())?;
        (rehearsed + self.rest).checked_sub(self.platform.now()).filter(|left| !left.is_zero())
    }

    /// The server has counted every request of a rehearsal by now.
    fn note_request(&self, target: Target<'_>) {
        *self.surveys.notes(target).rehearsed.lock() = Some(self.platform.now());
    }

    /// The server's habits, if they are remembered.
    pub fn known_habits(&self, target: Target<'_>) -> Option<Habits> {
        self.surveys.notes(target).habits.try_lock()?.recall(self.platform.now())
    }

    /// Sends a `record` of requests, and waits for the first answer to begin. There is no result if that is late.
    async fn begin<'a>(
        &self,
        direct: Direct<'a, P>,
        record: &[u8],
        thinking: Duration,
    ) -> Result<Option<Answering<'a, P>>, Error> {
        let patience = thinking + 2 * direct.server.round_trip;
        let mut answering = direct.send(record).await?;
        let begins = answering.response.read(Expectation::AT_ONCE, |_| {});
        Ok(self.within_idle(patience, begins).await.transpose()?.map(|_| answering))
    }

    /// What the server does after a lone request that asks it to close.
    async fn ask_to_close(&self, target: Target<'_>) -> Result<Lone<'_, P>, Error> {
        let request = marker(&target.authority());
        let direct = self.connect_directly(target).await?;
        let Some(mut answering) = self.begin(direct, request.as_bytes(), FIRST_ANSWER).await? else {
            return Ok(Lone::Late);
        };
        self.note_request(target);
        // A close follows its answer at once, so the time that another handshake takes is long enough to wait for it.
        let mut next = pin!(maybe_done(async {
            self.platform.sleep(PROMPT_CLOSE).await;
            let (direct, ()) = join(self.connect_directly(target), self.platform.sleep(LATE_CLOSE)).await;
            direct.ok()
        }));
        let end = race(answering.response.await_close(), next.as_mut().map(|()| Ok(End::Quiet))).await?;
        self.count_tickets(target, &answering);
        drop(answering);
        Ok(if end == End::Closed { Lone::Closes } else { Lone::StaysOpen(output(next).await.map(Box::new)) })
    }

    /// Sends two requests together, over the connection that is `ready` or a new one.
    async fn rehearse(
        &self,
        target: Target<'_>,
        ready: Option<Box<Direct<'_, P>>>,
        thinking: Duration,
    ) -> Result<Habits, Error> {
        let record = with_marker(marker(&target.authority()).as_bytes())?;
        let direct = match ready {
            Some(direct) => *direct,
            None => self.connect_directly(target).await?,
        };
        let Some(mut answering) = self.begin(direct, &record, thinking).await? else {
            return Ok(Habits::Unknown);
        };
        let habits = self.observe(target, &mut answering, &Pipeline::of(&record)?).await;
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
    async fn observe(
        &self,
        target: Target<'_>,
        answering: &mut Answering<'_, P>,
        pipeline: &Pipeline,
    ) -> Result<Habits, Error> {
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
        self.note_request(target);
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
