//! A TLS client that has no socket, no clock and, until the very end, no application keys.
//!
//! A [`Survey`] finds the [`Terms`] on which a server will talk. The handshake is then a chain of states in
//! [`v12`] or [`v13`], each consumed by the next. Both check the chain, the name and the signature, and end
//! in a [`Collector`], which gathers the server's records while they are unreadable. [`Collector::open`]
//! takes the [`Keys`] and yields the [`Plaintext`].
//!
//! A verifier gives the recorded handshake to [`verify_transcript`], which applies the same parser and the
//! same rules as the client did.

mod alone;
mod authorities;
mod browser;
mod codec;
mod collector;
mod details;
mod error;
mod exchange;
mod hello;
mod inquiry;
mod intermediate;
mod issuers;
mod keys;
mod mode;
mod pem;
mod pki;
mod point;
pub mod record;
pub mod request;
mod revocation;
mod site;
mod stream;
mod survey;
mod transcript;
pub mod v12;
pub mod v13;

pub use alone::Alone;
pub use browser::HelloStyle;
pub use collector::{Collector, MAX_RESPONSE_PLAINTEXT, MAX_RESPONSE_WIRE, Plaintext};
pub use details::Details;
pub use error::{Alert, CertificateError, Error, Lack};
pub use exchange::KeyExchange;
pub use hello::{Caching, Terms};
pub use inquiry::Inquiry;
pub use intermediate::{Intermediate, MAX_INTERMEDIATES};
pub use keys::{Iv, Keys, WriteKey};
pub use mode::{Group, Mode, Suite, Version};
pub use pki::{Peer, Roots, ServerName};
pub use point::{Point, Scalar};
pub use site::site_of;
pub use stream::MAX_HANDSHAKE;
pub use survey::Survey;
pub use transcript::{Handshake, verify_transcript};
