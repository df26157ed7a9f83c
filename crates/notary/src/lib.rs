//! The notary node, and the operator's view of the fleet.
//!
//! A connection passes through these modules in order:
//!
//! | Module | Job |
//! |---|---|
//! | `transport` | TLS 1.3, bare or inside a WebSocket |
//! | `door` | the greeting, the ticket, refusals and lookups |
//! | `places` | the places in line that refused borrowers keep |
//! | `admission` | the queue, and the room that it hands out |
//! | `session` | commit, release, check and sign, under deadlines |
//! | `compute` | the threads that do a session's arithmetic |
//!
//! Beside them, `keys` rotates the signing key, `report` tells the log how the node is doing, `life` notices a copy of
//! its memory, and `control` takes an operator's commands. [`Notary`] puts them together.

pub mod admission;
mod clock;
mod compute;
mod config;
mod control;
mod door;
mod good_standing;
mod keys;
mod life;
mod lookups;
mod losses;
mod metrics;
mod node;
mod others;
mod places;
mod readiness;
mod report;
mod room;
mod session;
pub mod status;
mod tenant_metrics;
mod transport;

pub use admission::Usage;
pub use config::{Capacity, NotaryConfig};
pub use node::{Error, Notary};
pub use report::Report;
