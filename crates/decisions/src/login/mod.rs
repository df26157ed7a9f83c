//! The bound on a notary's guesses at a login: how many sessions it may lose, and the count of those.

pub mod budget;
pub mod budgets;
pub mod effects;
pub mod headers;
pub mod passed;
pub mod retry;
pub mod secrets;
pub mod signal;
mod stored;
