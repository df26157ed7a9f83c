//! A notarized TLS session: the borrower and the notary hold the keys in shares, encrypt one request
//! together, and the borrower gets the keys only after its commitment to the response is logged.
//!
//! [`borrower`] and [`notary`] are each a chain of states, every one consumed by the next. They are
//! plain futures over a [`Link`], with no runtime, socket or clock. docs/spec/protocol.md is the
//! specification.

/// Marks a value that this crate's tests make a party falsify. In any other build it is nothing.
macro_rules! deviate {
    ($role:expr, $kind:ident, $bytes:expr) => {
        #[cfg(test)]
        blindnotary_engine::testing::cheat::offset(
            $role,
            blindnotary_engine::testing::cheat::Kind::$kind,
            $bytes,
        );
    };
}

pub mod borrower;
mod extent;
mod failure;
mod flights;
mod hello;
mod hmac;
mod joint;
mod key_share;
mod message;
pub mod notary;
mod plan;
mod records;
mod request;
#[cfg(test)]
mod tests;
mod v12;
mod v13;
mod warm;

pub use blindnotary_mpc::{Error, Link, LinkError, MAX_FRAME};
pub use blindnotary_tls::Mode;
pub use blindnotary_tls::request::MAX_REQUEST;
pub use extent::Extent;
pub use flights::Path;
pub use message::VERSION;
pub use plan::{Cost, Plan};
pub use warm::WARM_UPS;
