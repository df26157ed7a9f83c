//! The readers of proofs of formats 1 to 6, and what turns a stored capture into such a proof. **This crate is frozen.**
//!
//! A correction may lower a verdict, but must never stop a stored file from opening. [`open`] reads the file's version
//! once, and chooses the reader by it:
//!
//! | Format | Claim | Pages are read by |
//! |---|---|---|
//! | 1 | One page, in a [layout of its own](v1) | Selectors |
//! | 2 to 4 | One page, or a template of version 1 or 2 | Selectors |
//! | 5 and 6 | A template of version 3 | Its shape |

mod answers;
#[doc(hidden)]
pub mod claim;
mod file;
mod groups;
mod link;
mod neighbours;
mod open;
mod plan;
mod policy;
mod reading;
mod sharing;
pub mod v1;

use blindnotary_claims::{
    Choices, Contents, Disclosure, Draft, Form, Pages, Policy, Redirected, Verified, View, findings, headers,
    selection, stored, view,
};
use blindnotary_error as error;
use blindnotary_evidence::{self as evidence, Binding, Recording};
use blindnotary_http::{self as http, MAX_BODY, completeness, tape};
use blindnotary_page::{body as page, selector, selector::Selector};
use blindnotary_statement::Statement;
use blindnotary_zk::relation::HeadStart;
pub use file::parse_shaped;
pub use open::{named_server, open, with_sessions};
pub use plan::{candidates, draft, learn, plan};
#[doc(hidden)]
pub use policy::check_sessions;
