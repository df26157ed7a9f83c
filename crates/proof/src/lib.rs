//! Proofs that a server gave a response to a request: making them, and verifying them offline.
//!
//! A lender needs only [`verify`]:
//!
//! ```no_run
//! use blindnotary_proof::{Policy, Trust, verify};
//!
//! let trust = Trust::from_json(&std::fs::read_to_string("trust.json")?)?;
//! let mut policy = Policy::url(trust, "https://bank.example/api/accounts")?;
//! policy.bind = Some("loan 4711".to_owned());
//! let now_ms = std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64;
//! let page = verify(&std::fs::read("page.proof")?, &policy, now_ms)?;
//! println!("{}", page.get(&"/accounts/0/balance".parse()?)?);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! A borrower turns a [`Recording`] into a [`Draft`], which becomes a proof when the attestation
//! arrives, and may keep a [`Capture`] to make other proofs later.
//!
//! The crate does no I/O and reads no clock.

// The tests' fixture names this crate as its users do.
#[cfg(test)]
extern crate self as blindnotary_proof;

mod binding;
mod capture;
mod completeness;
mod consent;
mod contents;
mod draft;
mod evidence;
mod excerpt;
mod findings;
mod format;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod headers;
mod legacy;
mod policy;
mod redirect;
mod shaped;
mod shell;
#[cfg(test)]
mod tests;
mod verified;
mod verify;
mod view;

pub use binding::{Binding, check_reference};
pub use blindnotary_page::MAX_BODY;
pub use blindnotary_page::Threshold;
use blindnotary_page::{body as page, error, http, selector, tape};
pub use blindnotary_statement::{
    Facts, Statement, Timed, client_random, fingerprint_block, received_hash, sent_hash,
};
pub use blindnotary_template::{self as template, Amendment, MaxAge, Pins, Template, Values};
pub use blindnotary_tls::Roots;
pub use blindnotary_trust::Trust;
pub use blindnotary_zk::relation::HeadStart;
pub use capture::{Capture, Kept, TemplateCapture};
pub use completeness::{Completeness, completeness, completeness_of_each, retry_after};
pub use consent::{CODE_LEN, ConsentItem, ConsentKind, has_code};
pub use contents::Contents;
pub use draft::{
    Checked, Draft,
    template::{Choices, learn},
};
pub use error::{Error, Kind, Mismatch};
pub use evidence::{Recording, WriteKeys};
pub use format::MAX_FILE;
pub use headers::is_usual_accept;
pub use http::{Pipeline, is_token, marker, with_marker};
pub use legacy::disclosure::{DiscloseOptions, Disclosure};
pub use policy::{
    ExpectedBody, ExpectedPage, Form, HandshakeRules, Policy, VerifyOptions, WINDOW_MS, roughly,
};
pub use redirect::Redirected;
pub use selector::Selector;
pub use shaped::{DocumentReport, IgnoredName, Pages, Trial};
pub use shell::shell_word;
pub use verified::Verified;
pub use verify::{FleetAttestations, attestations, fleet_attestations, named_server, verify};
pub use view::{
    AlsoShown, CertificateReport, Finding, FindingKind, HeaderReport, Piece, Report, RequestReport,
    ResponseReport, SessionReport, Summary, TemplateReport, TlsReport, TrustReport, View, escape,
};

/// The most selectors in one proof, and the most thresholds.
pub const MAX_SELECTORS: usize = 64;
