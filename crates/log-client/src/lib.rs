//! The issuance log as its callers see it: the [`LogClient`] that appends to it, and the [`Reader`] of one replica.
//!
//! It links neither Raft nor the store, so it is all that a notary or a relay needs. The replica is in
//! `blindnotary-log`, which builds on the hidden modules here.
//!
//! | Part | Job |
//! |---|---|
//! | `client` | finds the leader, retries, verifies the receipt |
//! | `epochs` | keeps every caller from a history that a restore has ended |
//! | `protocol`, `rpc` | the messages, and the connections that carry them |

mod backoff;
mod client;
mod clock;
#[doc(hidden)]
pub mod epochs;
mod error;
mod names;
pub mod platform;
#[doc(hidden)]
pub mod protocol;
#[doc(hidden)]
pub mod revoked;
mod round_trip;
#[doc(hidden)]
pub mod rpc;
mod rules;
#[doc(hidden)]
pub mod second_opinion;

pub use client::{
    LogClient,
    gone::{GoneError, Survey, check_abandoned},
    reader::{Located, Reader},
};
pub use clock::WallClock;
pub use epochs::{Carried, EpochMemory, read_epoch, read_restore, write_epoch};
pub use error::LogError;
pub use protocol::{
    demand::{Demand, Division, MAX_TENANTS, TenantTag},
    load::{Load, MAX_DETAIL_LEN, NotaryLoad, Pool, REPORT_INTERVAL, Sampled},
    lost::LostInterval,
    mark::{Mark, Marks},
    needs::Needs,
    status::{Holder, Seat, Signed, State, Status},
};
pub use rules::{ID_LEAD, ID_LIFETIME, Refusal, Subject};
