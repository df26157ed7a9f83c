//! An honest borrower and a lender, with the pages and the servers that they meet.

mod amounts;
mod consent;
mod fields;
#[path = "../fixture/mod.rs"]
mod fixture;
mod framing;
mod lending;
mod logins;
