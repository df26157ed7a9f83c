//! How nodes prove who they are to each other and to borrowers.
//!
//! A peer is authenticated by the fleet's root and its certified role, never by the address dialled,
//! so any node may sit behind a TCP proxy.

mod address;
#[cfg(feature = "dial")]
pub mod congestion;
#[cfg(feature = "node")]
pub mod control;
#[cfg(feature = "node")]
mod credentials;
#[cfg(feature = "node")]
mod descriptors;
#[cfg(feature = "dial")]
mod dial;
#[cfg(feature = "node")]
pub mod disk;
#[cfg(feature = "node")]
mod fleet_dir;
#[cfg(feature = "node")]
mod frame;
#[cfg(feature = "http")]
pub mod http;
#[cfg(feature = "http")]
mod idle;
#[cfg(feature = "node")]
pub mod lease;
#[cfg(feature = "node")]
mod lobby;
#[cfg(feature = "node")]
mod ration;
#[cfg(feature = "node")]
mod socket;
pub mod tls;
#[cfg(feature = "dial")]
pub mod web;

pub use address::{Endpoint, Listed, Origin, Scheme, Scope, check_address, check_region, check_replicas};
#[cfg(feature = "dial")]
pub use dial::connect_to_any;
#[cfg(feature = "node")]
pub use {
    credentials::Credentials,
    descriptors::{Share, open_file_limit, raise_open_file_limit},
    disk::FileError,
    fleet_dir::FleetDir,
    frame::{read_frame, write_frame},
    lobby::{Lobby, Place},
    ration::{Ration, Subject},
    socket::{Acceptor, ClientStream, Connector, ListenError, ServerStream, accept, listen},
};

/// The release that this program is.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");
