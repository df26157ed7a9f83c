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
//! The crate does no I/O and reads no clock. It joins four layers, each a crate:
//!
//! | Crate | From | To |
//! |---|---|---|
//! | [`blindnotary_evidence`] | Attestations and TLS records | A stream of bytes |
//! | [`blindnotary_http`] | That stream | Heads and bodies |
//! | [`blindnotary_claims`] | Those | What the proof says, and the lender's verdict |
//! | [`blindnotary_old`] | A file of formats 1 to 6 | The same, by frozen rules |

// The tests' fixture names this crate as its users do.
#[cfg(test)]
extern crate self as blindnotary_proof;

mod capture;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
#[cfg(test)]
mod tests;
mod unfinished;
mod verify;

pub use blindnotary_claims::{
    Account, AlsoShown, CODE_LEN, CertificateReport, Checked, Choices, Class, ConsentItem, ConsentKind,
    Contents, DiscloseOptions, Disclosure, DocumentReport, Draft, ExpectedBody, ExpectedPage, Finding,
    FindingKind, Form, HandshakeRules, HeaderReport, IgnoredName, MAX_SELECTORS, Pages, Piece, Policy,
    Redirected, Report, RequestReport, ResponseReport, RowReport, SessionReport, Summary, TableReport,
    TemplateReport, TlsReport, Trial, TrustReport, Verified, VerifyOptions, View, WINDOW_MS, amend,
    build_readers_of_heads, decoded, describe_amended, describe_change, escape, is_usual_accept, learn,
    parse_arrival, roughly, shell_word, with_verify_options, without_secrets,
};
pub use blindnotary_error::{Change, Error, Kind, Mismatch, Standing};
pub use blindnotary_evidence::{Binding, Recording, WriteKeys, check_reference, file::MAX_FILE};
pub use blindnotary_http::{
    MAX_BODY, Pipeline,
    completeness::{Completeness, completeness, completeness_of_each, retry_after},
    is_token, marker, with_marker,
};
#[doc(hidden)]
pub use blindnotary_old::learn as learn_from_session;
pub use blindnotary_page::{Threshold, selector::Selector};
pub use blindnotary_statement::{
    Facts, Statement, Timed, client_random, fingerprint_block, received_hash, sent_hash,
};
pub use blindnotary_template::{self as template, Amendment, MaxAge, Pins, Template, Values};
pub use blindnotary_tls::Roots;
pub use blindnotary_trust::Trust;
pub use blindnotary_zk::relation::HeadStart;
// The tests' lying provers reach into every layer.
pub use capture::{Capture, Kept, TemplateCapture};
pub use unfinished::{Recorded, Unfinished};
pub use verify::{FleetAttestations, attestations, fleet_attestations, named_server, verify};
#[cfg(test)]
use {
    blindnotary_claims::{consent, selection, shaped, view},
    blindnotary_error as error,
    blindnotary_evidence::{self as evidence, file},
    blindnotary_http::tape,
    blindnotary_old as old,
};
