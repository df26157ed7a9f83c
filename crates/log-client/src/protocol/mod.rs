//! All that a client says to a replica, and hears from it.

pub mod counters;
pub mod demand;
pub mod level;
pub mod load;
pub mod lost;
pub mod mark;
pub mod message;
pub mod needs;
pub mod poll;
pub mod status;
