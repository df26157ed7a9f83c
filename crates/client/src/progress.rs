//! What a proof in the making tells its caller.

use std::{fmt, time::Duration};

use blindnotary_decisions::{Error, login::effects::Effects};

/// A step that has just begun. Its text suits a status line.
#[derive(Clone, Copy, Debug, strum::IntoStaticStr, strum::VariantNames)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
pub enum Progress<'a> {
    /// Looking for a notary with room.
    Connecting,
    /// The heavy set-up, before the server is dialled.
    Preparing {
        /// The notary that admitted the session.
        notary: &'a str,
    },
    /// A session's set-up is done, and it waits for its request.
    Prepared,
    /// A session has done its handshake too, and waits for its request.
    Ready,
    /// The TLS handshake with the server.
    Handshake,
    /// The request is leaving, and its answer is awaited.
    Waiting,
    /// More of the response has come.
    Receiving {
        /// Its size so far.
        bytes: usize,
    },
    /// The notary is logging the commitment.
    Attesting,
    /// The lender's proof is being made and checked.
    Proving,
    /// A session failed or was refused, and another will be tried.
    Retrying {
        /// What went wrong.
        cause: &'a Error,
    },
    /// One of a template's optional cookies can't go along.
    LeavingOut {
        /// The cookie's name.
        cookie: &'a str,
    },
    /// A redirect is being followed with a new session.
    Redirected {
        /// The redirect's status.
        status: u16,
    },
}

impl Progress<'_> {
    /// A stable name for the step.
    pub fn step(&self) -> &'static str {
        self.into()
    }
}

impl fmt::Display for Progress<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Connecting => write!(f, "Choosing a notary"),
            Self::Preparing { notary } => write!(f, "Preparing a session with {notary}"),
            Self::Prepared => write!(f, "A session is prepared"),
            Self::Ready => write!(f, "A session is ready"),
            Self::Handshake => write!(f, "Connecting to the server"),
            Self::Waiting => write!(f, "Waiting for the page"),
            Self::Receiving { bytes } => write!(f, "Receiving the page ({} kB)", bytes.div_ceil(1000)),
            Self::Attesting => write!(f, "Logging the commitment"),
            Self::Proving => write!(f, "Making and checking the proof"),
            Self::Retrying { cause } => write!(f, "Trying again: {cause}"),
            Self::LeavingOut { cookie } => {
                write!(
                    f,
                    "Leaving out the cookie {cookie:?}, which has a character that the template rules out"
                )
            }
            Self::Redirected { status } => write!(f, "Following a redirect ({status})"),
        }
    }
}

/// What a proof cost.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct Stats {
    /// One, plus the sessions that were admitted and then failed.
    pub attempts: u32,
    /// Why each of those failed.
    pub setbacks: Vec<Error>,
    /// How many sessions of this login have failed after a notary could have tested a guess. Unless it is 0, log in afresh
    /// before the next proof, or keep the login's [`Budget`](crate::Budget).
    pub sessions_lost: u32,
    /// How often a notary turned the borrower away.
    pub refusals: u32,
    /// Redirects followed, each with a session of its own.
    pub redirects: u32,
    /// How often the last session sent to its notary and then read: an upper bound on the round
    /// trips that it waited for after connecting.
    pub round_trips: u32,
    /// Bytes sent to notaries, TLS included.
    pub bytes_up: u64,
    /// Bytes received from notaries, TLS included.
    pub bytes_down: u64,
    /// The wait for the proof. Preparing ahead doesn't count.
    pub elapsed: Duration,
    /// Whether the proof is of a 403 with which the server refuses this program, whatever the login.
    pub client_refused: bool,
    /// The wait that the proved response asks for, by Retry-After.
    pub retry_after: Option<Duration>,
    /// Pass through this any failure of your own that follows the proof, such as a file that can't be written.
    pub effects: Effects,
}

impl Stats {
    /// What to do before the next proof: log in afresh, if a session was lost and the caller keeps no budget that has
    /// room for more.
    pub fn advice(&self) -> Option<crate::Advice> {
        (self.sessions_lost > 0 && self.effects.needs_new_login).then_some(crate::Advice::LogInAgain)
    }

    /// Adds what another of a template's requests cost.
    pub(crate) fn add(&mut self, other: Self) {
        self.setbacks.extend(other.setbacks);
        self.attempts = 1 + self.setbacks.len() as u32;
        self.sessions_lost = self.sessions_lost.max(other.sessions_lost);
        self.refusals += other.refusals;
        self.round_trips = self.round_trips.max(other.round_trips);
        self.bytes_up += other.bytes_up;
        self.bytes_down += other.bytes_down;
    }
}
