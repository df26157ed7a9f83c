//! How messages grow while two neighbouring releases share a log.
//!
//! A message's bytes never change. Something new is a new kind of request, which goes only to a replica that has
//! shown a *level* high enough to read it.

/// The level of release 0.4.0, the oldest that this release talks to.
pub(crate) const OLDEST: u8 = 4;
/// From this level on, a replica reads the entries that note a loss or recover what was lost.
pub(crate) const LOSSES: u8 = 5;
/// From this level on, a replica gives a [`RestorePoint`](super::backup::RestorePoint).
pub(crate) const BACKUPS: u8 = 5;
/// From this level on, a replica reads an attestation that has a key digest.
pub(crate) const KEY_DIGESTS: u8 = 5;
/// From this level on, a replica answers a [`Poll`](super::poll::Poll).
pub(crate) const POLLS: u8 = 5;
/// From this level on, a replica judges a checkpoint that a caller has had a receipt under.
pub(crate) const CONFIRMED: u8 = 5;
/// From this level on, a replica can take part in a change of seats.
pub(crate) const ROSTERS: u8 = 5;
/// From this level on, a replica says which key it signs with and whom it reaches.
pub(crate) const HOLDERS: u8 = 6;
/// From this level on, a leader lists the signing keys that aren't retired.
pub(crate) const UNRETIRED_KEYS: u8 = 6;
/// From this level on, a replica reads the age of a caller's checkpoint.
pub(crate) const CONFIRMED_AGO: u8 = 6;
/// From this level on, a replica reads signed requests and strict keys.
pub(crate) const SIGNED_REQUESTS: u8 = 7;
/// From this level on, a replica says whom it follows, and heeds a revocation that its log lacks.
pub(crate) const RIVALS: u8 = 7;
/// This release's level.
pub(crate) const CURRENT: u8 = 7;
