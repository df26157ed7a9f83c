//! What the machine asks of its driver.

use blindnotary_session::Plan;
use blindnotary_wire::Priority;

use super::events::Link;
use crate::{
    Error,
    ending::expectation::Expectation,
    login::{budget::Permit, retry::PermitRequest},
};

/// Something to do, with the [`Event`](super::Event)s that answer it. A link does one thing at a time, so a new
/// request for it cancels the last. A `Plan` likewise cancels an `AwaitPermit`.
pub enum Action {
    /// Wait until the login may risk one more session. Answer with `Permit`.
    AwaitPermit(PermitRequest),
    /// Wait until this prepared session should do its handshake, because the login is about to end. That goes on
    /// beside its [`Work::Hold`]. Answer with `Permit`, or never.
    AwaitSubmission(Link),
    /// Answer with `LoginAtStake`.
    CheckLogin,
    /// Work out what a session should be set up for. Answer with `Planned`.
    Plan(Planning),
    /// A hello with this plan is likely, so its arithmetic can be done while the dials are in flight.
    Propose(Plan),
    /// Connect to a notary. Answer with `Greeted` or `DialFailed`, within [`DIAL`](super::DIAL).
    Dial {
        /// The new connection.
        link: Link,
        /// Where to.
        address: String,
        /// Whether the borrower's own list has the address. Otherwise it mustn't lead into a private network.
        is_listed: bool,
    },
    /// Wait until no other session of the proof is asking this notary, and keep them from it until it has answered this
    /// link. Answer with `Turn`.
    AwaitTurn {
        /// The connection.
        link: Link,
        /// By how much to stretch the silence that is put up with on it from now on.
        patience: u32,
    },
    /// Ask for a session. Answer with `Admitted`, `Refused` or `Failed`.
    Hello {
        /// The connection.
        link: Link,
        /// What to ask for.
        plan: Plan,
        /// How urgently.
        priority: Priority,
    },
    /// Ask for the late attestation. Answer with `LookupOver`, `NotLogged`, `Refused` or `Failed`.
    LookUp(Link),
    /// Tell the session that the log doesn't have its attestation.
    EndLookup,
    /// Take an admitted session further. Work that exchanges messages with the notary may be answered with `Failed`.
    Work(Link, Work),
    /// A spare for this session is set up, so the borrower's own link works, and a silent relay may be left sooner.
    OfferSpare(Link),
    /// Cancel the session's work, drop its permit, and answer with `Failed` and this error.
    GiveUp(Link, Error),
    /// Tell the notary that the session won't be finished.
    Leave(Link),
    /// Drop the connection, and all that is under way for it.
    Close(Link),
    /// Tell the caller.
    Report(Notice),
    /// The task has ended. A link that is still open has the session that the next task starts with.
    Finish(Result<(), Error>),
}

/// How sure a plan must be. The *survey* finds out which TLS modes the server has.
#[derive(Clone, Copy, Debug)]
pub enum Planning {
    /// Go by what is known, and begin the survey.
    Guess,
    /// A notary is ready to be asked. Keep this guess, unless the survey soon knows better.
    Confirm(Plan),
    /// Wait for the survey.
    Certain,
}

/// A stretch of an admitted session.
pub enum Work {
    /// As much of the set-up as a cold start does before its key exchange. Answer with `Done`.
    SetUp,
    /// The rest of the set-up. Answer with `Done`.
    Complete,
    /// The handshake with the server, ahead of the request. Answer with `Done`, or with `Lapsed` if the server needs
    /// another mode.
    Handshake(Permit),
    /// Nothing. Answer with `Lapsed` once the notary or the server has left, or the server has waited too long.
    Hold {
        /// Whether another session could follow this one's failure. Otherwise the server isn't kept as long.
        is_replaceable: bool,
    },
    /// Answer with `Done` if the session suits the request and its server, and otherwise with `Lapsed`.
    Inspect {
        /// As for [`Hold`](Self::Hold).
        is_replaceable: bool,
    },
    /// All that is left, up to the attestation. Only this sends the request. Answer with `Ended`.
    Run(Permit, Stakes),
}

/// What a session must know about those that could follow it.
#[derive(Clone, Copy, Debug)]
pub struct Stakes {
    /// How much silence ends its response.
    pub expectation: Expectation,
    /// Whether no other session may follow, should it fail once a guess was possible.
    pub is_last: bool,
    /// Whether another may follow at no cost to the login, should it end early with its notary cleared.
    pub may_be_excused: bool,
}

/// News for the caller.
#[derive(Clone, Debug)]
pub enum Notice {
    /// A search for a notary begins.
    Connecting,
    /// The search pauses after this refusal.
    Resting(Error),
    /// This is the session from now on.
    Preparing(Link),
    /// A session is set up, and waits for its request.
    Prepared,
    /// A session has done its handshake too.
    Ready,
    /// A session has failed for this reason, and another will follow.
    Retrying(Error),
}
