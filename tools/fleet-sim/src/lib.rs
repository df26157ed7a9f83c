//! A fleet and its borrowers in simulated time. The same seed gives the same run.
//!
//! Every decision about where a session runs, and what follows its failure, is the product's own: each borrower has the client's
//! [`Machine`](blindnotary_client::machine::Machine), and each notary the node's
//! [`Admission`](blindnotary_notary::admission::Admission). The rest is a model:
//!
//! | Module | Models |
//! |---|---|
//! | `borrower`, `connection` | How long dials and hellos take, and what the borrower hears from a notary |
//! | `notary` | One core, one link, and the steps of a session that compete for them |
//! | `world` | The clock, arrivals, the log's list of live notaries, and faults |

mod borrower;
mod connection;
mod notary;
mod report;
mod scenario;
mod world;

pub use self::report::{Group, Report, Visit};
pub use self::scenario::Scenario;
pub use self::world::run;
