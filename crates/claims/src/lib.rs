//! The top layer of a proof: what it says of its pages, what its borrower must agree to, and what a lender requires.
//!
//! A claim is made under a template ([`shaped`]), or without one ([`selection`]). Either gives [`Contents`], which a
//! [`Policy`] then judges. The crate does no I/O and reads no clock.
//!
//! Programs use it through `blindnotary-proof`. What is hidden from these pages serves that crate and
//! `blindnotary-old` alone, and may change in any release.

mod choices;
#[doc(hidden)]
pub mod consent;
mod contents;
#[doc(hidden)]
pub mod findings;
#[doc(hidden)]
pub mod headers;
#[doc(hidden)]
pub mod policy;
mod redirect;
#[doc(hidden)]
pub mod selection;
#[doc(hidden)]
pub mod shaped;
mod shell;
#[doc(hidden)]
pub mod stored;
mod unattested;
mod verified;
#[doc(hidden)]
pub mod view;

use blindnotary_error::{self as error, Error};
use blindnotary_evidence::{self as evidence, Recording, check_reference, file};
use blindnotary_http::{self as http, completeness, is_token, tape};
use blindnotary_page::{Threshold, body as page, selector, selector::Selector};
use blindnotary_statement::{Statement, fingerprint_block};
use blindnotary_template::Template;
use blindnotary_zk::relation::HeadStart;
pub use choices::{Choices, learn};
#[doc(inline)]
pub use consent::{CODE_LEN, Class, ConsentItem, ConsentKind, decoded, without_secrets};
pub use contents::Contents;
#[doc(inline)]
pub use headers::is_usual_accept;
#[doc(inline)]
pub use policy::{
    ExpectedBody, ExpectedPage, Form, HandshakeRules, Policy, VerifyOptions, WINDOW_MS, parse_arrival,
    roughly,
};
pub use redirect::Redirected;
#[doc(inline)]
pub use selection::disclosure::{DiscloseOptions, Disclosure};
#[doc(inline)]
pub use shaped::{
    Account, DocumentReport, IgnoredName, Pages, RowReport, TableReport, Trial, amend,
    build_readers_of_heads, describe_amended, describe_change,
};
pub use shell::shell_word;
pub use unattested::{Checked, Draft};
pub use verified::Verified;
#[doc(inline)]
pub use view::{
    AlsoShown, CertificateReport, Finding, FindingKind, HeaderReport, Piece, Report, RequestReport,
    ResponseReport, SessionReport, Summary, TemplateReport, TlsReport, TrustReport, View, escape,
};

/// The most selectors in one proof, and the most thresholds.
pub const MAX_SELECTORS: usize = file::bounds::MAX_FEW;
