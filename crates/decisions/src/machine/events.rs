//! What a driver tells the machine.

use std::time::Duration;

use blindnotary_session::Plan;
use blindnotary_wire::Refusal;

use crate::{Error, choice::Reply, ending::expectation::Expectation, login::budget::Permit, pulse::Pulse};

/// Names one connection to a notary, and the session on it. A machine never uses a name twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Link(pub(super) u32);

/// Something that has happened. Each [`Action`](super::Action) names the events that answer it.
#[derive(Default)]
pub enum Event {
    /// Only time has passed.
    #[default]
    Tick,
    /// The login may risk one more session, or never will.
    Permit(Result<Permit, Error>),
    /// What a session should be set up for, or why the server can't be used.
    Planned(Result<Plan, Error>),
    /// A notary has answered a dial.
    Greeted(Link, Reply),
    /// A dial has failed.
    DialFailed {
        /// The connection.
        link: Link,
        /// The cause.
        error: Error,
        /// Whether to dial that address again.
        worth_retrying: bool,
    },
    /// No other session of the proof is asking this notary. If the last to ask was refused, this has the refusal.
    Turn(Link, Option<Refused>),
    /// The notary has admitted a session.
    Admitted(Link),
    /// The notary has refused a hello or a lookup.
    Refused(Link, Refusal),
    /// The work on a session has succeeded, and the session can go on.
    Done(Link),
    /// A session that has sent no request is of no more use, and nobody is blamed.
    Lapsed(Link),
    /// A session that was given its request has ended, and no party failed.
    Ended(Link, Ending),
    /// A hello, a lookup or the work on a session has failed. Any permit that it had has been dropped.
    Failed(Link, Error),
    /// The running session's attestation is overdue. It may reach the log until this time.
    AttestationLate(Duration),
    /// The notary that was asked found no attestation in the log.
    NotLogged(Link),
    /// The session has its attestation, or has stopped waiting for it.
    LookupOver,
    /// The borrower has logged in, and waits from now on.
    LoginEnded,
    /// The request is known. The login has ended before this.
    Cued,
    /// The link is weak, so a session that waits for its permit should be set up meanwhile.
    Hasten,
    /// There will be no request.
    CalledOff,
    /// Whether any session of the proof has begun a handshake for the login, or the login has lost one.
    LoginAtStake(bool),
}

/// How a session ended, if no party failed.
#[derive(Clone, Debug)]
pub enum Ending {
    /// It has the server's whole answer.
    Served {
        /// How the notary misbehaved, if the attestation had to come from the log for that reason.
        caught: Option<Error>,
    },
    /// It committed during a pause in the response. The next session should expect this.
    TooEarly(Expectation),
    /// Its requests can't share a session, for this reason.
    Unshared(Error),
    /// It was set up for another mode than the server needs, and ended before the key exchange.
    OtherMode,
}

/// A refusal that one of a proof's sessions got.
#[derive(Clone, Debug)]
pub struct Refused {
    /// What the notary said.
    pub refusal: Refusal,
    /// When that arrived.
    pub at: Duration,
}

/// How an admitted session is doing.
#[derive(Clone, Copy, Default)]
pub struct Health {
    /// What the bytes from its notary show.
    pub pulse: Pulse,
    /// Whether the connection to its notary has failed.
    pub is_broken: bool,
    /// Whether no other session could follow it any more.
    pub is_irreplaceable: bool,
    /// How long its relay has gone unheard, if it has one that another could replace. Otherwise zero.
    pub relay_unheard: Duration,
}
