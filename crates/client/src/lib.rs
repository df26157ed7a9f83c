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
//! | `fetch` | Gets one request answered, by driving the machine on a platform |
//! | [`machine`] | Decides, with no I/O, on notaries, spares and retries, within the bound on a notary's guesses |
//! | `session` | One session's life, from the set-up to the attestation |
//! | `fleet` | Dials notaries, gets admitted, and notices when one fails |
//! | [`choice`] | Decides, with no I/O, which notary or relay to dial and to take |
//! | `server` | The connection to the server that is being notarized |
//! | `platform` | Sockets, timers and threads |

mod answer;
pub mod choice;
mod client;
mod config;
mod context;
mod error;
mod fetch;
mod fleet;
#[cfg(test)]
mod imports;
pub mod machine;
mod options;
mod page;
mod platform;
mod progress;
mod request;
mod server;
mod session;
mod template;
mod watched;

pub use blindnotary_proof::{
    Capture, Choices, DiscloseOptions, Disclosure, Kept, Selector, Template, TemplateCapture, Threshold,
    Values, Verified,
};
pub use blindnotary_tls::Roots;
pub use client::Client;
pub use config::{Config, ConfigError};
pub use error::{Advice, Error, Kind, Party, RequestError};
pub use fetch::{
    Prepared,
    budget::{Budget, Budgets},
    effects::Effects,
    login::LoginSignal,
    secrets::{Marks, Secrets},
};
pub use options::{Options, Proved};
#[cfg(feature = "tokio")]
pub use platform::native::Tokio;
pub use platform::{LastMessage, Platform, Pump, relays::Relays};
pub use progress::{Progress, Stats};
pub use request::cookies::CookieJar;
pub use request::{MAX_REQUEST, Request};
pub use server::Target;
pub use template::{
    ALLOW_BODIES, ALLOW_READS, ALLOW_REPEATS, DraftOptions, Drafted, Login, LoginPart, Needs, Preview,
    Sampled, TemplateOptions, TriedRequest, check_sending, draft_template, login_parts, try_template,
    vet_template,
};
