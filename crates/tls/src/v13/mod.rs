//! TLS 1.3: [`Hello`] reads the ServerHello, [`Encrypted`] takes the handshake's secrets and reads the rest,
//! and [`Verified`] exists only once that has been checked. docs/spec/tls13.md is the specification.

mod client;
mod flight;
mod keys;
mod leading;
#[cfg(test)]
mod tests;
mod trailing;

pub use client::{Encrypted, Greeted, Hello, Verified};
pub(crate) use flight::{Flight, MAX_COOKIE};
pub use keys::{Exchange, HandshakeSecrets, Info, handshake_salt};
pub(crate) use leading::Leading;
pub use leading::TicketLengths;
pub(crate) use trailing::Trailing;
