//! Proofs of formats 1 to 4, in which selectors walk a partly hidden page. **This module is frozen.**
//!
//! It opens every stored proof, makes proofs from stored captures, and proves pages without a template. A correction
//! may lower a verdict, but must never stop a stored file from opening. New ways to read a page go in
//! [`shaped`](crate::shaped), which names nothing here.

pub(crate) mod answers;
pub(crate) mod claim;
pub(crate) mod consent;
pub(crate) mod disclosure;
mod evidence;
pub(crate) mod fields;
mod file;
mod groups;
pub(crate) mod link;
pub(crate) mod neighbours;
pub(crate) mod open;
mod plan_page;
pub(crate) mod plan_template;
pub(crate) mod reading;
pub(crate) mod relation;
mod sharing;
pub(crate) mod v1;
