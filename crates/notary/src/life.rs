//! Noticing that this process's memory was put back to a snapshot, or cloned.
//!
//! Two copies can answer one step of a session in two ways, which gives its borrower the keys. Nothing on the machine
//! need show that, but the log's leader outlasts it. So a notary with sessions keeps sending the leader [marks](Mark),
//! and asks for the latest beside each commitment. If that is another copy's, no session from before is released.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use blindnotary_log_client::{LogClient, LogError, Mark};
use blindnotary_wire::HEARTBEAT;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

/// How long the leader has to answer, before the mark is sent anew. A new leader may be of a release that keeps none.
const PATIENCE: Duration = Duration::from_secs(10);

/// The life of this process's memory. Clones share it.
#[derive(Clone)]
pub(crate) struct Life {
    log: LogClient,
    state: Arc<Mutex<State>>,
}

struct State {
    /// The latest that this memory has made.
    mark: Mark,
    /// Whether the leader has answered it. Until then no other is made, or a copy could count past the original.
    is_answered: bool,
    /// Cancelled once this life is known to have another copy. Each [`Lifeline`] shares it.
    copied: Arc<CancellationToken>,
    /// Whether a session has lived since the mark was made.
    has_news: bool,
    /// A life that has ended, whose other copies have yet to be told.
    ended: Option<u64>,
}

/// Ties a session to the life in which it was admitted.
#[derive(Clone)]
pub(crate) struct Lifeline {
    life: Life,
    copied: Arc<CancellationToken>,
}

impl Life {
    pub fn new(log: LogClient) -> Self {
        Self { log, state: Arc::new(State::new(None).into()) }
    }

    /// For a session that is being admitted.
    pub fn line(&self) -> Lifeline {
        let mut state = self.state.lock();
        state.has_news = true;
        Lifeline { life: self.clone(), copied: state.copied.clone() }
    }

    /// Sends a new mark with each heartbeat while there are sessions, one after the last, and the latest to each new leader.
    pub async fn keep(self) {
        let mut told = None;
        loop {
            sleep(HEARTBEAT).await;
            let (term, deadline) = (self.log.term(), Instant::now() + PATIENCE);
            let (is_due, ended) = {
                let mut state = self.state.lock();
                state.advance();
                (!state.is_answered || (term.is_some() && term != told), state.ended)
            };
            if let Some(life) = ended
                && self.log.mark(Mark { life, count: u64::MAX, nonce: 0 }, deadline).await.is_ok()
            {
                self.state.lock().ended.take_if(|it| *it == life);
            }
            if is_due && self.compare().await == Ok(true) {
                told = term;
            }
        }
    }

    /// Shows the leader the latest mark, and ends this life if it has another copy's. Returns whether the log keeps marks.
    async fn compare(&self) -> Result<bool, LogError> {
        let sent = self.state.lock().mark;
        let Some(latest) = self.log.mark(sent, Instant::now() + PATIENCE).await? else { return Ok(false) };
        let mut state = self.state.lock();
        if state.mark.is_overtaken_by(latest) {
            tracing::error!(
                "this notary's memory was restored from a snapshot or cloned, so its sessions end"
            );
            state.copied.cancel();
            *state = State::new(Some(sent.life));
        }
        state.is_answered |= state.mark == sent;
        Ok(true)
    }
}

impl State {
    fn new(ended: Option<u64>) -> Self {
        let mark = Mark { life: fresh(), count: 0, nonce: 0 };
        tracing::info!(life = mark.life.to_string(), "a new life of this notary's memory");
        Self { mark, is_answered: false, copied: Arc::default(), has_news: false, ended }
    }

    fn advance(&mut self) {
        if self.is_answered && self.has_news {
            self.mark = Mark { count: self.mark.count + 1, nonce: fresh(), ..self.mark };
            (self.is_answered, self.has_news) = (false, Arc::strong_count(&self.copied) > 1);
        }
    }
}

impl Lifeline {
    /// Returns if the session may have another copy.
    pub async fn cut(&self) {
        self.copied.cancelled().await;
    }

    /// Returns once the leader has shown no other copy, by its word after this call, and never if the line is [cut](Self::cut).
    pub async fn confirm(self) {
        // A refusal is one replica's word. If it is true, the commitment is refused too.
        while self.life.compare().await.is_err() {
            sleep(HEARTBEAT).await;
        }
        if self.copied.is_cancelled() {
            std::future::pending().await
        }
    }
}

/// A number that differs between two copies. They may draw the same random bytes, so the time is mixed in.
fn fresh() -> u64 {
    RandomState::new().hash_one((rand::random::<u64>(), std::time::SystemTime::now()))
}
