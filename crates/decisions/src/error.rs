//! Why a proof couldn't be made, whose doing that was, and what to do about it.

use std::{fmt, io, sync::Arc, time::Duration};

use blindnotary_proof::{Capture, Kept, Mismatch, TemplateCapture, Unfinished};
use blindnotary_tls as tls;
use blindnotary_wire::AttemptId;
use serde::Serialize;
use zeroize::Zeroizing;

/// The wait suggested after a fault that came with no hint.
pub const SOON: Duration = Duration::from_secs(1);

/// The party that a failure is put down to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "lowercase")]
pub enum Party {
    /// This machine: the caller's input, its files or its network.
    Local,
    /// The borrower who made a proof that is being verified.
    Borrower,
    /// A notary.
    Notary,
    /// The issuance log.
    Log,
    /// The bank, or whichever server is being notarized.
    Server,
    /// The relay between a browser and the server.
    Relay,
}

/// What went wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Kind {
    /// The request or the options can't be used.
    Usage,
    /// The configuration can't be used.
    Config,
    /// A party couldn't be reached.
    Unreachable,
    /// A party took too long.
    Timeout,
    /// What answered is no notary of the fleet.
    UntrustedNotary,
    /// The notary speaks another version of the protocol.
    Version,
    /// A notary named another at an address that may be in a private network, so it wasn't dialled.
    PrivateAddress,
    /// The notary's time is far from this machine's.
    Clock,
    /// The notary failed a check, or broke the protocol.
    NotaryMisbehaved,
    /// The notary's heartbeats stopped.
    NotarySilent,
    /// The notary sent so slowly that another took over.
    NotarySlow,
    /// The connection to the notary ended.
    NotaryLost,
    /// A relay failed, and the platform has another to try.
    RelayLost,
    /// The server didn't accept the keys that were computed with a notary. Either may be at fault.
    KeysRefused,
    /// The session was committed during a pause in the response.
    Paused,
    /// Several requests shared a session, and their answers can be proved only with a session for each.
    Unshared,
    /// The server hung up on a session that had waited for its request.
    HungUp,
    /// The response ended early.
    Truncated,
    /// The response's status shows that it isn't the page.
    Status,
    /// The response seems to be a login form, in place of the page.
    LoginPage,
    /// The server refuses this program whatever the login, as a front end does that lets only browsers in.
    ClientRefused,
    /// A redirect couldn't be followed.
    Redirect,
    /// The fleet has fewer notaries in service than a template asks for.
    TooFewNotaries,
    /// The login has lost as many sessions as its [`Budget`](crate::login::budget::Budget) allows.
    LoginSpent,
    /// One that another layer named: a notary's refusal or abort, TLS, the page's reader or a platform.
    /// The client decides nothing by that name.
    Other(&'static str),
}

impl Kind {
    /// A stable name in snake case.
    pub fn name(self) -> &'static str {
        match self {
            Self::Usage => "usage",
            Self::Config => "config",
            Self::Unreachable => "unreachable",
            Self::Timeout => "timeout",
            Self::UntrustedNotary => "untrusted_notary",
            Self::Version => "version",
            Self::PrivateAddress => "private_address",
            Self::Clock => "clock",
            Self::NotaryMisbehaved => "notary_misbehaved",
            Self::NotarySilent => "notary_silent",
            Self::NotarySlow => "notary_slow",
            Self::NotaryLost => "notary_lost",
            Self::RelayLost => "relay_lost",
            Self::KeysRefused => "keys_refused",
            Self::Paused => "paused",
            Self::Unshared => "unshared",
            Self::HungUp => "hung_up",
            Self::Truncated => "truncated",
            Self::Status => "status",
            Self::LoginPage => "login_page",
            Self::ClientRefused => "client_refused",
            Self::Redirect => "redirect",
            Self::TooFewNotaries => "too_few_notaries",
            Self::LoginSpent => "login_spent",
            Self::Other(name) => name,
        }
    }
}

impl From<&'static str> for Kind {
    fn from(name: &'static str) -> Self {
        Self::Other(name)
    }
}

/// What the caller should do about a failure. One that follows it keeps the bound on a notary's guesses,
/// and never sends a request twice that mustn't be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS), ts(rename_all = "snake_case"))]
#[strum(serialize_all = "snake_case")]
pub enum Advice {
    /// Make the same call again after this long.
    Retry(#[cfg_attr(feature = "typescript", ts(skip))] Duration),
    /// Log out and in again at the server, and try with the new login only.
    LogInAgain,
    /// The server may have acted on the request. Find out before sending it again, with a new login.
    CheckOutcome,
    /// Change the request, the options or the configuration.
    FixInput,
    /// The same call would fail again.
    GiveUp,
}

impl Advice {
    /// A stable name in snake case.
    pub fn name(self) -> &'static str {
        self.into()
    }
}

/// A failure. Its text names the party and the phase, and never holds a header's value.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    kind: Kind,
    party: Party,
    /// What the failure itself calls for.
    advice: Advice,
    /// Whether a request may have reached the server that mustn't be sent twice.
    follows_delivery: bool,
    message: Box<str>,
    refusal: bool,
    sessions: Option<Box<Sessions>>,
    reason: Option<&'static str>,
    /// This and the rest are thin pointers, since every result has room for an error.
    field: Option<Arc<String>>,
    mismatch: Option<Box<Mismatch>>,
    attempt: Option<Box<AttemptId>>,
}

#[derive(Clone, Default)]
struct Sessions {
    kept: Option<Arc<Kept>>,
    /// All of them, if one lacks its attestation.
    unfinished: Option<Arc<Unfinished>>,
}

impl fmt::Debug for Sessions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Capture")
    }
}

impl Error {
    /// A failure that a retry won't mend.
    pub fn new(kind: impl Into<Kind>, party: Party, message: impl fmt::Display) -> Self {
        let advice = if party == Party::Local { Advice::FixInput } else { Advice::GiveUp };
        Self {
            kind: kind.into(),
            party,
            advice,
            follows_delivery: false,
            message: message.to_string().into(),
            refusal: false,
            sessions: None,
            reason: None,
            field: None,
            mismatch: None,
            attempt: None,
        }
    }

    /// The caller's mistake.
    pub fn usage(message: impl fmt::Display) -> Self {
        Self::new(Kind::Usage, Party::Local, message)
    }

    /// What went wrong.
    pub fn cause(&self) -> Kind {
        self.kind
    }

    /// The [`cause`](Self::cause)'s stable name.
    pub fn kind(&self) -> &'static str {
        self.kind.name()
    }

    /// Where a page doesn't satisfy a template, a stable name for how, such as `unmet` for a bound. It is
    /// `retry_after` if the advised wait is the server's own.
    pub fn reason(&self) -> Option<&'static str> {
        self.reason
    }

    /// The name of the template's field that it is about, if any.
    pub fn field(&self) -> Option<&str> {
        self.field.as_deref().map(String::as_str)
    }

    /// Where and how a page departs from its template, with no text of the page. Pass it on to the template's author
    /// only if the borrower agrees.
    pub fn mismatch(&self) -> Option<&Mismatch> {
        self.mismatch.as_deref()
    }

    /// Adds where a page departs from its template.
    pub fn reporting(self, mismatch: Option<Box<Mismatch>>) -> Self {
        Self { mismatch, ..self }
    }

    /// The id by which a fleet's operator can find the failed call in the nodes' log lines. Pass it on only if the
    /// borrower agrees.
    pub fn attempt(&self) -> Option<AttemptId> {
        self.attempt.as_deref().copied()
    }

    /// Adds the [`attempt`](Self::attempt).
    pub fn of_attempt(self, attempt: AttemptId) -> Self {
        Self { attempt: Some(attempt.into()), ..self }
    }

    /// Whose doing it was.
    pub fn party(&self) -> Party {
        self.party
    }

    /// What to do about it.
    pub fn advice(&self) -> Advice {
        if self.follows_delivery { Advice::CheckOutcome } else { self.advice }
    }

    /// The advice that [`Advice::CheckOutcome`] stands in front of. It tells what kind of failure this was, and holds
    /// only for a caller that sends no request again unasked.
    pub fn own_advice(&self) -> Advice {
        self.advice
    }

    pub(crate) fn after_delivery(self) -> Self {
        Self { follows_delivery: true, ..self }
    }

    /// How long to wait before trying again, if that can help and is safe.
    pub fn retry_after(&self) -> Option<Duration> {
        match self.advice() {
            Advice::Retry(wait) => Some(wait),
            _ => None,
        }
    }

    /// Whether the fleet turned the borrower away for now, and a retry is safe.
    pub fn is_refusal(&self) -> bool {
        self.refusal && self.retry_after().is_some()
    }

    /// The attested session, if only its disclosure failed. Another disclosure may do better.
    pub fn capture(&self) -> Option<&Capture> {
        if let Some(Kept::Page(capture)) = self.kept() { Some(capture) } else { None }
    }

    /// A template's attested sessions, if other choices may do better with them, or if one of them can't be fetched again.
    /// In that case others may be missing.
    pub fn template_capture(&self) -> Option<&TemplateCapture> {
        if let Some(Kept::Template(capture)) = self.kept() { Some(capture) } else { None }
    }

    /// Either kind of capture.
    pub fn kept(&self) -> Option<&Kept> {
        self.sessions.as_ref()?.kept.as_deref()
    }

    /// Adds the sessions that had been attested when it came about.
    pub fn keeping(mut self, capture: Kept) -> Self {
        self.sessions.get_or_insert_default().kept = Some(capture.into());
        self
    }

    /// Adds the sessions of a proof that has an answer which can't be fetched again.
    pub fn keeping_unfinished(mut self, sessions: Unfinished) -> Self {
        let Sessions { kept, unfinished } = &mut **self.sessions.get_or_insert_default();
        *kept = kept.take().or_else(|| sessions.attested().map(Arc::new));
        *unfinished = (!sessions.is_attested()).then(|| sessions.into());
        self
    }

    /// All the sessions, if the attestation of one didn't arrive. `Client::finish` gets that from the log.
    pub fn unfinished(&self) -> Option<&Unfinished> {
        self.sessions.as_ref()?.unfinished.as_deref()
    }

    /// The most that can be saved of what was fetched, as a file. It is as secret as the login.
    pub fn capture_file(&self) -> Option<Zeroizing<Vec<u8>>> {
        self.unfinished().map(Unfinished::to_bytes).or_else(|| self.kept().map(Kept::to_bytes))
    }

    /// Says that a retry can help.
    pub fn transient(self) -> Self {
        self.advising(Advice::Retry(SOON))
    }

    pub(crate) fn refused_for(self, wait: Duration) -> Self {
        Self { refusal: true, ..self.advising(Advice::Retry(wait)) }
    }

    /// Replaces the advice.
    pub fn advising(self, advice: Advice) -> Self {
        Self { advice, ..self }
    }

    /// Adds a [`reason`](Self::reason).
    pub fn because(self, reason: &'static str) -> Self {
        Self { reason: Some(reason), ..self }
    }

    /// Adds a remark to the message.
    pub fn noting(self, remark: impl fmt::Display) -> Self {
        Self { message: format!("{}; {remark}", self.message).into(), ..self }
    }

    /// Says first what happened before.
    pub(crate) fn after(self, earlier: &Self) -> Self {
        Self {
            kind: earlier.kind,
            party: earlier.party,
            message: format!("{earlier}; then {self}").into(),
            ..self
        }
    }

    /// The failure that a `Platform` wrapped in an I/O error, if it did.
    pub fn within(error: &io::Error) -> Option<Self> {
        error.get_ref()?.downcast_ref().cloned()
    }
}

impl From<blindnotary_proof::Error> for Error {
    fn from(error: blindnotary_proof::Error) -> Self {
        match error.kind {
            blindnotary_proof::Kind::Usage => Self::usage(error),
            _ => Self {
                reason: error.reason,
                field: error.field.as_deref().map(|name| Arc::new(name.to_owned())),
                mismatch: error.mismatch.clone(),
                ..Self::new(error.kind(), Party::Local, error)
            },
        }
    }
}

impl From<tls::Error> for Error {
    fn from(error: tls::Error) -> Self {
        let kind = match error {
            tls::Error::BadName(_) | tls::Error::BadRoots(_) => return Self::usage(error),
            // A load balancer does the same while its server restarts.
            tls::Error::Refused(_, None) => {
                return Self::new(Kind::Unreachable, Party::Server, error).transient();
            }
            tls::Error::Certificate(_) | tls::Error::BadSignature => "certificate",
            tls::Error::NotTls
            | tls::Error::Refused(..)
            | tls::Error::KeyUpdate
            | tls::Error::Lacks(_)
            | tls::Error::ClientCertificateRequired
            | tls::Error::Renegotiation => "unsupported",
            tls::Error::TooLarge { .. } => "too_large",
            tls::Error::BadTag(_) => "tag",
            _ => "tls",
        };
        let failure = Self::new(kind, Party::Server, &error);
        if error.is_transient() { failure.transient() } else { failure }
    }
}
