//! What an operator does with copies of the issuance log. None of it runs inside a replica.
//!
//! | To | Call |
//! |---|---|
//! | Check every entry and signature | [`audit()`] |
//! | Do so without pause, and have outsiders witness it | [`Monitor`], [`Witnesses`] |
//! | Keep a copy, and read it | [`Archiver`], [`Archive`] |
//! | Restore the log from one | [`compare()`], [`fetch_for_restore`], [`describe`], [`check_leftovers`] and [`adopt()`] |
//! | Read the entries that the log has lost | [`LostSource`] |

mod adopt;
mod archive;
mod audit;
mod compare;
#[cfg(any(test, feature = "testing"))]
mod fill;
#[cfg(feature = "testing")]
mod holdings;
mod leftovers;
mod lost_source;
mod mending;
mod monitor;
mod remains;
mod shadow;
#[cfg(feature = "testing")]
pub mod stand_in;
mod stray_keys;
mod vouched;
mod whereabouts;
mod witnesses;

pub use adopt::{Description, adopt, describe};
pub use archive::{
    Archive, ArchiveError, Archived, Archiver, Reminder, Share, Source, TURN, fetch_for_restore,
    fetch_to_join,
};
pub use audit::{Audit, AuditError, audit, audit_archive, audit_from, audit_with};
pub use compare::{Comparison, compare};
#[cfg(any(test, feature = "testing"))]
pub use fill::{fill, take_seat};
#[cfg(feature = "testing")]
pub use holdings::{Holdings, holdings};
pub use leftovers::{Leftovers, check_leftovers};
pub use lost_source::{LostPart, LostSource, LostSourceError};
pub use monitor::{Board, Monitor};
pub use whereabouts::Whereabouts;
pub use witnesses::{Unwitnessed, Witnessed, Witnesses, endpoint};
