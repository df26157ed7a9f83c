//! Whose fault a failure is, and what a borrower can do about it.

use blindnotary_client::{Advice, Error, Party};
use blindnotary_proof::Mismatch;
use blindnotary_template::Template;
use serde::{Deserialize, Serialize};

use crate::{Choice, Departure, Reported};

/// What went wrong, as a borrower is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Trouble {
    /// The marketplace's page has closed.
    AskerGone,
    /// The host has lost its ask.
    Reloaded,
    /// The ask or its ticket has expired.
    Expired,
    /// The device's clock is wrong.
    Clock,
    /// The host is older than the fleet or the ask.
    Outdated,
    /// The ask or its template may not be run.
    Untrusted,
    /// The bank's window closed before the login was seen.
    BankClosed,
    /// The browser shows the extension none of the bank's requests.
    BankHidden,
    /// A hole has no value, or one that may not be sent.
    NotLoggedIn,
    /// The bank refuses the login from this device too.
    LoginLapsed,
    /// The bank answers that it is busy or down.
    BankUnavailable,
    /// The bank doesn't answer.
    BankSilent,
    /// The bank shows this device another page too.
    OtherPage,
    /// The bank refused the session's request, and accepts the login from this device.
    TurnedAway,
    /// The bank refused a request that this device may not make again to learn why, such as a POST.
    Refused,
    /// The bank has turned two sessions away, one after the other.
    TiedToAddress,
    /// The bank speaks no TLS or HTTP that a session does, or lets only browsers in.
    Unsupported,
    /// The account doesn't meet a condition.
    Unmet,
    /// A list has a further page.
    ListGoesOn,
    /// The page doesn't fit the template, or can't be fetched in a session.
    Unreadable,
    /// The proof has grown too old for its template during the review.
    TooOld,
    /// The login may lose no more sessions.
    LoginSpent,
    /// The device has no network.
    Offline,
    /// The notaries or the relays have no room.
    ServiceBusy,
    /// The notaries or the log have failed.
    ServiceSilent,
    /// The relays don't allow this bank.
    RelayRefuses,
    /// The relays have failed.
    RelayDown,
    /// The host or the flow has a fault of its own.
    Internal,
}

/// What the flow needs to know of one of the client's errors.
#[derive(Clone, Debug)]
pub(crate) struct Failure {
    pub kind: &'static str,
    pub party: Party,
    /// The error's own advice, which tells its cause.
    pub advice: Advice,
    /// Whether a request may have reached the bank that can't be sent again.
    pub follows_delivery: bool,
    pub reason: Option<&'static str>,
    pub field: Option<String>,
    pub mismatch: Option<Departure>,
    pub message: String,
    /// Whether it came after every page was fetched. Only then are bounds judged, so only then can it depend on one.
    pub is_after_fetching: bool,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self {
            kind: error.kind(),
            party: error.party(),
            advice: error.own_advice(),
            follows_delivery: error.advice() == Advice::CheckOutcome,
            reason: error.reason(),
            field: error.field().map(str::to_owned),
            mismatch: error.mismatch().map(Into::into),
            message: error
                .mismatch()
                .map_or_else(|| error.to_string(), |it| format!("{error}. {}", it.tells)),
            // An answer that can't be fetched again is kept through any party's failure.
            is_after_fetching: error.kept().is_some()
                && (error.party() == Party::Local || error.reason() == Some("next_page")),
        }
    }
}

impl From<&Mismatch> for Departure {
    fn from(mismatch: &Mismatch) -> Self {
        Self { place: mismatch.place.clone(), kind: mismatch.kind.clone() }
    }
}

/// A trouble, with all that its screen is made from.
#[derive(Clone)]
pub(crate) struct Diagnosis {
    pub trouble: Trouble,
    /// What the borrower may tell the marketplace.
    pub report: Option<Reported>,
    pub mismatch: Option<Departure>,
    /// The template's field that it is about.
    pub field: Option<String>,
    /// Whether the borrower may have no account at the place that was picked.
    pub lacks_row: bool,
    /// Whether a request may have reached the bank that can't be sent again.
    pub follows_delivery: bool,
    /// The technical cause.
    pub detail: String,
}

impl Failure {
    /// Whether the bank answered, but not with the page.
    pub fn is_banks_answer(&self) -> bool {
        matches!(self.kind, "status" | "login_page")
    }

    /// Whether a connection that this device lost could be the cause, and the login may be tried again.
    pub fn may_be_lost_connection(&self) -> bool {
        matches!(self.advice, Advice::Retry(_)) && self.party != Party::Local && !self.is_banks_answer()
    }

    /// Which field's failure comes first after the fetching depends on the bounds, so its kind could tell of one. A
    /// mismatch can't, since it is found with the bounds left out.
    pub fn may_tell_of_bound(&self) -> bool {
        self.is_after_fetching && self.mismatch.is_none()
    }

    pub fn diagnose(self, template: Option<&Template>, is_online: bool) -> Diagnosis {
        let cause = self.trouble(is_online);
        // Whatever else went wrong, this login may not be tried again.
        let is_spent = matches!(self.advice, Advice::LogInAgain | Advice::CheckOutcome);
        let may_tell_of_bound = self.may_tell_of_bound();
        Diagnosis {
            trouble: if is_spent && cause.remedies().contains(&Choice::Retry) {
                Trouble::LoginSpent
            } else {
                cause
            },
            // A refusal to test a secret could tell that a guess at it was right.
            report: cause
                .report()
                .filter(|_| template.is_some() && !may_tell_of_bound && self.kind != "credential"),
            mismatch: self.mismatch,
            field: self.field,
            lacks_row: self.kind == "usage",
            follows_delivery: self.follows_delivery,
            detail: self.message,
        }
    }

    fn trouble(&self, is_online: bool) -> Trouble {
        match (self.reason, self.kind) {
            (Some("next_page"), "status") if self.advice == Advice::LogInAgain => {
                return Trouble::LoginLapsed;
            }
            (Some("next_page"), "status") => return Trouble::BankUnavailable,
            (Some("next_page"), _) => return Trouble::ListGoesOn,
            (_, "ask_expired" | "ticket_expired") => return Trouble::Expired,
            (_, "no_ask") => return Trouble::Reloaded,
            (_, "login_spent") => return Trouble::LoginSpent,
            (_, "clock") => return Trouble::Clock,
            (_, "version") => return Trouble::Outdated,
            (_, "ask" | "template" | "ticket_invalid") => return Trouble::Untrusted,
            (Some("unmet"), _) => return Trouble::Unmet,
            (_, "unsupported" | "client_refused") if self.party == Party::Server => {
                return Trouble::Unsupported;
            }
            _ => {}
        }
        match (self.party, self.advice) {
            (_, Advice::GiveUp | Advice::Retry(_)) if self.is_banks_answer() => Trouble::BankUnavailable,
            _ if !is_online => Trouble::Offline,
            _ if matches!(self.kind, "busy" | "over_share" | "draining") => Trouble::ServiceBusy,
            (Party::Notary | Party::Log, _) => Trouble::ServiceSilent,
            (Party::Relay, Advice::GiveUp) => Trouble::RelayRefuses,
            (Party::Relay, _) => Trouble::RelayDown,
            (Party::Server, Advice::Retry(_) | Advice::LogInAgain | Advice::CheckOutcome) => {
                Trouble::BankSilent
            }
            _ if self.kind == "internal" => Trouble::Internal,
            _ => Trouble::Unreadable,
        }
    }
}

impl Trouble {
    /// This trouble, where the flow has found it by itself.
    pub(crate) fn because(self, detail: impl Into<String>) -> Diagnosis {
        Diagnosis {
            trouble: self,
            report: self.report(),
            mismatch: None,
            field: None,
            lacks_row: false,
            follows_delivery: false,
            detail: detail.into(),
        }
    }

    /// What the borrower can do besides reporting it or leaving, best first.
    pub(crate) fn remedies(self) -> &'static [Choice] {
        match self {
            Self::AskerGone | Self::Reloaded | Self::Expired | Self::Untrusted | Self::RelayRefuses => &[],
            Self::ListGoesOn | Self::Unsupported => &[],
            Self::Outdated => &[Choice::Update],
            Self::BankClosed | Self::BankHidden | Self::NotLoggedIn | Self::LoginLapsed => &[Choice::LogIn],
            Self::TurnedAway | Self::Refused | Self::TiedToAddress => &[Choice::LogIn],
            Self::OtherPage => &[Choice::Retry, Choice::LogIn],
            Self::Unmet | Self::LoginSpent => &[Choice::Another],
            Self::BankUnavailable | Self::BankSilent | Self::Unreadable => &[Choice::Retry],
            Self::ServiceBusy | Self::ServiceSilent | Self::RelayDown => &[Choice::Retry],
            Self::Clock | Self::Offline | Self::TooOld | Self::Internal => &[Choice::Retry],
        }
    }

    fn report(self) -> Option<Reported> {
        match self {
            Self::NotLoggedIn => Some(Reported::LoginNotSeen),
            Self::OtherPage | Self::Unreadable => Some(Reported::PageChanged),
            Self::TurnedAway | Self::Refused => Some(Reported::TurnedAway),
            Self::TiedToAddress => Some(Reported::TiedToAddress),
            Self::Unsupported => Some(Reported::UnsupportedBank),
            Self::BankUnavailable | Self::BankSilent => Some(Reported::BankUnavailable),
            Self::ServiceBusy | Self::ServiceSilent => Some(Reported::ServiceUnavailable),
            Self::RelayRefuses | Self::RelayDown => Some(Reported::ServiceUnavailable),
            _ => None,
        }
    }
}
