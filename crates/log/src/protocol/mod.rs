//! All that is said to a replica, and by it.

pub(crate) mod backup;
pub(crate) mod level;
pub(crate) mod load;
pub(crate) mod lost;
pub(crate) mod message;
pub(crate) mod needs;
pub(crate) mod peer;
pub(crate) mod poll;
#[cfg(test)]
mod samples;
pub(crate) mod status;
