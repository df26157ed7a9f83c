//! The cookies that servers set during a template's proof. One that renews the login may be set only once, in a
//! response that the proof leaves out, and later pages may repeat it.

use blindnotary_proof::{Recording, Redirected};
use blindnotary_trust::SessionId;
use parking_lot::Mutex;

/// Each with its session, unless it came over an ordinary connection.
#[derive(Default)]
pub struct SetCookies(Mutex<Vec<(Option<SessionId>, Redirected)>>);

impl SetCookies {
    /// Takes in all that a server has sent on one connection.
    pub fn note(&self, session: Option<SessionId>, stream: &[u8]) {
        self.0.lock().extend(Redirected::of_responses(stream).into_iter().map(|it| (session, it)));
    }

    /// Those that weren't set in one of the `proved` sessions.
    pub fn outside(&self, proved: &[&Recording]) -> Vec<Redirected> {
        let is_outside =
            |session: &Option<SessionId>| proved.iter().all(|it| Some(it.statement.session) != *session);
        self.0.lock().iter().filter(|(session, _)| is_outside(session)).map(|(_, it)| it.clone()).collect()
    }
}
