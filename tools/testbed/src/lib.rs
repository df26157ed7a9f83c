//! What tests and benchmarks run against: a cluster of real processes, and a borrower's link to it.

mod archiver;
mod bucket;
pub mod clock;
mod cluster;
mod folder;
mod http;
pub mod link;
mod network;
mod percentile;
mod ports;
pub mod procfs;
mod regions;
mod route;
mod thief;
mod verifier;

pub use archiver::Archiver;
pub use bucket::{Bucket, aim_at_store};
pub use cluster::{Cluster, Node, Options, binary};
pub use folder::{copy_folder, copy_sample, list_folder, roll_back_disk};
pub use http::http_get;
pub use network::{Network, OUTSIDE};
pub use percentile::percentile;
pub use ports::free_address;
pub use regions::Regions;
pub use route::{Call, Guard, Route};
pub use thief::{BatchId, Thief};
pub use verifier::{Verifier, VerifierConnection};
