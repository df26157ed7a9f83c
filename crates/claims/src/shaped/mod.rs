//! Proofs of formats 5 to 7: that hidden pages have the shape which a template of version 3 declares.
//!
//! A verifier reads a [claim](claim::Claim) in layers, and each passes only bytes of a relation to the next:
//!
//! | Layer | From | To |
//! |---|---|---|
//! | [evidence](crate::evidence) | attested records | two plaintexts for each session |
//! | `requests`, [framing] | plaintexts | holes, heads and bodies |
//! | `reading` | those | the shape's readers and checks |
//!
//! The prover reads its [`Pages`] in the clear, and then [plans](plan) the claim that a verifier needs. Nothing here
//! uses a selector or a tape's questions. `docs/spec/shaped-proofs.md` is the specification.

pub(crate) mod accounts;
mod caches;
pub(crate) mod changes;
pub mod claim;
mod coding;
mod consent;
pub(crate) mod documents;
mod explain;
mod findings;
pub mod framing;
pub(crate) mod open_heads;
mod pages;
pub mod plan;
pub(crate) mod reading;
mod requests;
mod sharing;
pub(crate) mod tables;
mod trial;
mod unmet;

pub use accounts::Account;
pub use caches::build_readers_of_heads;
pub use changes::{amend, describe_amended, describe_change};
pub use documents::DocumentReport;
pub(crate) use findings::Established;
pub use findings::IgnoredName;
pub use pages::Pages;
pub use tables::{RowReport, TableReport};
pub use trial::Trial;
