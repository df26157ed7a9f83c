//! The cookies that servers set during a template's proof. One that renews the login may be set only once, in a
//! response that the proof leaves out, and later pages may repeat it.

use std::collections::BTreeSet;

use blindnotary_decisions::login::budget::{Stage, StageView};
use blindnotary_proof::{Recording, Redirected};
use blindnotary_trust::SessionId;
use parking_lot::Mutex;

/// Each with its session, unless it came over an ordinary connection.
#[derive(Default)]
pub struct SetCookies {
    set: Mutex<Vec<(Option<SessionId>, Redirected)>>,
    /// The sessions of whose responses something has been read.
    read: Mutex<BTreeSet<SessionId>>,
}

/// Lasts as long as a session. If its request has left by then and nothing was read, its cookies are noted as unknown.
pub struct Watch<'a>(&'a SetCookies, SessionId, StageView);

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        let Self(cookies, session, stage) = self;
        if stage.get() >= Stage::Sent && !cookies.read.lock().contains(session) {
            cookies.set.lock().push((None, Redirected::unread()));
        }
    }
}

impl SetCookies {
    /// Watches a session, which has got as far as `stage` shows, until the result is dropped.
    pub fn watch(&self, session: SessionId, stage: StageView) -> Watch<'_> {
        Watch(self, session, stage)
    }

    /// Takes in all that a server has sent on one connection.
    pub fn note(&self, session: Option<SessionId>, stream: &[u8]) {
        self.read.lock().extend(session.filter(|_| !stream.is_empty()));
        self.set.lock().extend(Redirected::of_responses(stream).into_iter().map(|it| (session, it)));
    }

    /// Those that weren't set in one of the `proved` sessions.
    pub fn outside(&self, proved: &[&Recording]) -> Vec<Redirected> {
        let is_outside =
            |session: &Option<SessionId>| proved.iter().all(|it| Some(it.statement.session) != *session);
        self.set.lock().iter().filter(|(session, _)| is_outside(session)).map(|(_, it)| it.clone()).collect()
    }
}
