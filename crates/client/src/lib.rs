//! The borrower's side of blindnotary: fetch a page through a notary and get a proof.
//!
//! Start at [`Client::prove`]. The flow reaches sockets, timers and threads only through a [`Platform`],
//! so the same code runs under tokio and in WebAssembly.
//!
//! Inside, each layer uses the ones below it:
//!
//! | Module | Job |
//! |---|---|
//! | `page`, `template` | Turn what the caller asked for into requests, and their answers into a proof |
//! | `fetch` | Gets one request answered, by driving the [`machine`] on a platform |
//! | `session` | One session's life, from the set-up to the attestation |
//! | `fleet` | Dials notaries, gets admitted, and notices when one fails |
//! | `context` | What all of a client's sessions share, such as what it has learnt of servers |
//!
//! Below those are three crates: `decisions` has no I/O, `transport` reaches servers, and `requests` has the rules
//! for a template's requests. This one exports all that a program needs of them.

mod client;
mod config;
mod context;
mod fetch;
mod fleet;
mod options;
mod page;
mod progress;
mod session;
#[cfg(feature = "tokio")]
mod state;
mod template;

pub use blindnotary_decisions::{
    Advice, Error, Kind, Party, choice,
    login::{
        budget::Budget,
        budgets::{Budgets, CountStore},
        effects::Effects,
        secrets::{Marks, Secrets},
        signal::LoginSignal,
    },
    machine,
};
pub use blindnotary_proof::{
    Capture, Choices, DiscloseOptions, Disclosure, Kept, Selector, Template, TemplateCapture, Threshold,
    Unfinished, Values, Verified,
};
pub use blindnotary_requests::{
    approval::{Risk, Unapproved, check_approved, gets, may_act, request_names, unapproved},
    draft::{DraftOptions, Drafted, TokenOptions, draft_template},
    secrets::{LoginPart, login_marks, login_parts},
    sending::{ALLOW_BODIES, ALLOW_READS, ALLOW_RENEWALS, ALLOW_REPEATS, check_sending},
    trial::{Needs, Sampled, TriedRequest, try_template},
    vetting::vet_template,
};
pub use blindnotary_tls::Roots;
#[cfg(feature = "tokio")]
pub use blindnotary_transport::platform::native::Tokio;
pub use blindnotary_transport::{
    platform::{LastMessage, Platform, Pump, relays::Relays},
    request::{MAX_REQUEST, Request, cookies::CookieJar, error::RequestError},
    server::Target,
};
pub use blindnotary_wire::AttemptId;
pub use client::Client;
pub use config::{Config, ConfigError};
pub use fetch::Prepared;
pub use options::{Options, Proved};
pub use progress::{Progress, Stats};
#[cfg(feature = "tokio")]
pub use state::{CountFiles, user_state};
pub use template::{Login, Preview, TemplateOptions};
