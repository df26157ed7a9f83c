//! A borrower's way from a marketplace's ask to a shared proof: consent, the login, the proof, the review.
//!
//! Every decision on that way is made here. A *host*, such as the browser extension or a marketplace's app, only opens
//! the bank's page, reports its requests and cookies, stores counts and draws screens. It sends [`Event`]s to a
//! [`Flow`] and carries out its [`Action`]s. Both are plain data. `docs/spec/flow.md` is the host's contract.
//!
//! | Module | Job |
//! |---|---|
//! | `host`, `screen` | The data that crosses to and from a host |
//! | `driver` | Joins the machine to the client, which does the proving |
//! | `guarded`, `gate` | Whom the client may dial, and when it may write |
//! | `machine` | The state machine, with no sockets or clocks |
//! | `ask` | Which asks and templates may be run, and whom they may have dialled |
//! | `bank`, `login` | Which requests are the bank's own, and which values they give |
//! | `counts` | Each login's count of lost sessions |
//! | `trouble` | Whose fault a failure is |
//! | `screens` | All that a borrower reads |

mod ask;
mod bank;
mod counts;
mod driver;
mod gate;
mod guarded;
mod host;
mod login;
mod machine;
mod screen;
mod screens;
#[cfg(test)]
mod tests;
mod trouble;

pub use ask::{Ask, SignedAsk, read_ask, site_of};
pub use counts::{COUNT_LIFETIME_MS, Count, Counts};
pub use driver::{Flow, Job, Runtime};
pub use gate::Gated;
use gate::Sockets;
pub use guarded::Guarded;
pub use host::{
    Action, Asked, BankRequest, BankResponse, BodyFilter, CookieQuery, Delivery, Departure, Event,
    FailureReport, HostKind, HostSettings, Parcel, Reported, RequestKind, Start,
};
pub use login::{SeenRequest, as_fetch, has_fields, take_values};
pub use screen::{AccountIndex, Block, Button, Choice, Row, RowsKind, Screen, ScreenKind, Span, Style, Tone};

pub use trouble::Trouble;
