//! The borrower's side of blindnotary: fetch a page through a notary and get a proof.
//!
//! Start at [`Client::prove`]. The flow reaches sockets, timers and threads only through a [`Platform`],
//! so the same code runs under tokio and in WebAssembly.

mod attempt;
mod client;
mod config;
mod cookies;
mod directory;
mod error;
mod fleet;
mod meter;
#[cfg(feature = "tokio")]
mod native;
mod notary;
mod platform;
mod probe;
mod progress;
mod request;
mod response;
mod server;
mod spare;

pub use blindnotary_proof::{Capture, Disclosure, Selector, Threshold, Verified};
pub use blindnotary_tls::Roots;
pub use client::{Client, Options, Prepared, Proved};
pub use config::{Config, ConfigError};
pub use cookies::CookieJar;
pub use error::{Error, Party};
#[cfg(feature = "tokio")]
pub use native::Tokio;
pub use notary::Pump;
pub use platform::Platform;
pub use progress::{Progress, Stats};
pub use request::{MAX_REQUEST, Request, RequestError};
pub use server::Target;
