//! The borrower's way to a server: the [`Platform`] that has its sockets, an HTTP request, and the TLS connection.
//!
//! It knows no notary's session and no template. Programs use `blindnotary_client`.

pub mod answer;
pub mod platform;
pub mod request;
pub mod server;

pub use platform::Platform;
