//! How messages grow while two neighbouring releases share a log.
//!
//! A message's bytes never change. Something new is a new kind of request, which goes only to a replica that has
//! shown a *level* high enough to read it. A kind that the release before no longer sends keeps only its number.

/// The level of release 0.5.0, the oldest that this release talks to.
pub const OLDEST: u8 = 7;
/// From this level on, a replica can read and judge a request that holds only until a time.
pub const DATED: u8 = 8;
/// From this level on, the leader divides the fleet's capacity among tenants.
pub const DIVIDING: u8 = 8;
/// From this level on, the leader keeps each notary's latest mark.
pub const MARKING: u8 = 9;
/// From this level on, a follower can be told that its own sync completes a quorum.
pub const COMPLETING: u8 = 9;
/// From this level on, a replica gives a restore point without its revocations.
pub const BARE_POINTS: u8 = 9;
/// From this level on, a replica dates a stranger's checkpoint by an entry under it.
pub const DATING: u8 = 9;
/// This release's level.
pub const CURRENT: u8 = 9;
