//! The JSON that crosses to and from JavaScript. `examples/typescript.rs` turns these types and their comments into
//! the npm package's, so the comments speak of JavaScript's names.

use std::collections::BTreeMap;

use blindnotary_client::Party;
use blindnotary_flow::{Departure, SeenRequest};
use blindnotary_proof::Report;
use serde::{Deserialize, Serialize};

/// What a template asks, for showing to a borrower.
#[derive(Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct Template<'a> {
    /// In hexadecimal, as `blindnotary template check` prints it.
    pub hash: String,
    /// The key whose signature it has. The hash leaves that out, so anybody can sign a copy, and then amend it.
    pub signer: Option<String>,
    pub title: Option<&'a str>,
    pub login: Option<&'a str>,
    pub link: Option<&'a str>,
    /// How many sessions its proof has.
    pub sessions: usize,
    /// What the lender supplies for each application, under the template's key `values`.
    pub inputs: Vec<TemplateInput<'a>>,
    pub shown_holes: Vec<&'a str>,
    /// Where the login goes, such as a host's cookie of some name.
    pub login_places: Vec<String>,
    /// Each reason why `verify` finds its proofs only genuine by default, and not valid.
    pub open_questions: Vec<String>,
    /// The one among those that `allowOpenTemplate` lifts: what it leaves unread of a page.
    pub unread: Option<String>,
    pub requests: Vec<TemplateRequest<'a>>,
    /// The fields of a template of version 3. An older one has them under its requests.
    pub fields: Vec<ShapeField>,
}

#[derive(Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct ShapeField {
    pub name: String,
    pub label: String,
    /// Whether a proof shows its text.
    pub show: bool,
    /// Whether it has a value for each taken row of a list.
    pub in_list: bool,
    /// All that a proof says of it, in English.
    pub sentence: String,
}

#[derive(Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct TemplateInput<'a> {
    pub name: &'a str,
    pub label: &'a str,
    pub value: Option<&'a str>,
}

#[derive(Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct TemplateRequest<'a> {
    pub method: &'a str,
    /// With its holes.
    pub url: String,
    pub host: &'a str,
    pub status: u16,
    pub repeatable: bool,
    pub holes: Vec<Hole<'a>>,
    pub fields: Vec<TemplateField<'a>>,
}

#[derive(Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct Hole<'a> {
    pub name: &'a str,
    pub place: Place,
    /// The name of the cookie, the header or the query's value.
    pub key: Option<&'a str>,
    /// Whether it stands where a login would.
    pub may_log_in: bool,
}

#[derive(Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub enum Place {
    Path,
    Query,
    Cookie,
    Header,
    Body,
}

#[derive(Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS), ts(optional_fields))]
#[serde(rename_all = "camelCase")]
pub struct TemplateField<'a> {
    pub name: &'a str,
    pub label: &'a str,
    pub any: bool,
    pub all: bool,
    /// Whether the bounds are on the total of all matches.
    pub sum: bool,
    /// Whether the proof also shows the tested values of the rows that the selector skips.
    pub shows_skipped: bool,
    /// With none of these four, the field's text is shown. A field with one bound has null for the other.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at_least: Option<Option<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at_most: Option<Option<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub equals: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub equals_hole: Option<&'a str>,
}

/// What a login gives a template. It holds credentials.
#[derive(Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct Taken<'a> {
    #[cfg_attr(feature = "typescript", ts(type = "Record<string, string>"))]
    pub values: BTreeMap<&'a str, &'a str>,
    /// The values that make up the login.
    pub credentials: Vec<&'a str>,
    /// Those of them that logging in afresh doesn't change.
    pub passwords: Vec<&'a str>,
    /// The holes that have no value, and that no response will fill.
    pub missing: Vec<&'a str>,
    /// Why `proveTemplate` would refuse to send these values where the template puts them.
    pub hindrance: Option<String>,
    /// For each of the template's requests, the positions of those in `requests` that are it.
    pub matches: Vec<Vec<usize>>,
    /// Each of the template's requests as it would be sent, if it has all its values.
    pub filled: Vec<Option<SeenRequest>>,
}

/// What a `trust.json` says of itself.
#[derive(Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct TrustFile {
    /// The public key that identifies the fleet.
    pub root: String,
    /// When it was written, in milliseconds since 1970. It lacks every later revocation. This date isn't signed.
    pub issued_ms: Option<u64>,
}

/// What comes with a new proof, besides its files.
#[derive(Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS), ts(optional_fields))]
#[serde(rename_all = "camelCase")]
pub struct ProofFacts {
    pub view: Report,
    pub session: String,
    pub log_index: u64,
    pub attempts: u32,
    /// The login's new count of lost sessions, if you gave its count so far.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sessions_lost: Option<u32>,
    /// Set if this login has lost a session and you gave no `sessionsLost`, or may lose no more: log in afresh before
    /// another proof.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "typescript", ts(type = r#""log_in_again""#, optional))]
    pub advice: Option<&'static str>,
    pub bytes_up: u64,
    pub bytes_down: u64,
    pub seconds: f64,
}

/// What a failure says, besides its message.
#[derive(Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS), ts(optional_fields))]
#[serde(rename_all = "camelCase")]
pub struct FailureFacts<'a> {
    /// A stable name, the same as the command's. From `verify`, `policy` means genuine but not what was asked for.
    pub kind: &'static str,
    pub party: Party,
    #[cfg_attr(feature = "typescript", ts(as = "blindnotary_client::Advice"))]
    pub advice: &'static str,
    /// With the advice to retry.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
    /// Which expectation a genuine proof didn't meet, such as `server`, `bind` or `age`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<&'static str>,
    /// The template's field that it is about.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub field: Option<&'a str>,
    /// Where a page departs from its template's shape. Pass it on only if the borrower agrees.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mismatch: Option<Departure>,
    /// What `mismatch` could confirm, in English. Show it to the borrower before they agree.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tells: Option<&'a str>,
    /// The id by which a fleet's operator can find this call in the nodes' log lines. Pass it on only if the borrower agrees.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub attempt: Option<String>,
    /// With the reason `changed`, each of the proof's changes, accepted or not.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub changes: Option<Vec<blindnotary_proof::Change>>,
    /// Each mistake of an invalid template, and where it is.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mistakes: Option<Vec<Mistake<'a>>>,
    /// The login's new count of lost sessions, if you gave its count so far.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sessions_lost: Option<u32>,
}

#[derive(Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Mistake<'a> {
    /// The key that it is under, such as `requests[0].url`. Empty for the template as a whole.
    pub at: &'a str,
    pub message: &'a str,
}

/// The texts of a ticket issuer's identity.key and identity.cert.
#[derive(Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS), ts(optional_fields))]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Issuer {
    pub key: String,
    pub certificate: String,
}

/// A fleet, as a marketplace that may admit borrowers to it knows it.
#[derive(Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS), ts(optional_fields))]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct IssuingFleet {
    pub issuer: Issuer,
    /// Whose share of the fleet the sessions use.
    pub tenant: String,
    /// Notaries to start from, as `wss://` URLs or `HOST:PORT`.
    pub notaries: Vec<String>,
}

/// What a marketplace asks of one borrower.
#[derive(Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS), ts(optional_fields))]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct AskOptions {
    pub issuer: Issuer,
    /// Whose share of the fleet the sessions use.
    pub tenant: String,
    /// Notaries to start from, as `wss://` URLs or `HOST:PORT`.
    pub notaries: Vec<String>,
    /// The text of a template that `blindnotary template sign` has signed.
    pub template: String,
    /// The loan's reference. Give `verify` the same.
    pub bind: String,
    /// The origin of the page that will call `requestProof`, such as `https://apply.example`.
    pub origin: String,
    /// Relays' URLs. The next is tried when one fails.
    pub relays: Vec<String>,
    /// The text of each fleet's latest trust.json. The borrower then shuns notaries that were revoked after the
    /// extension or app was built.
    pub trust: Option<Vec<String>>,
    /// For a template with `fleets`.
    pub other_fleets: Option<Vec<IssuingFleet>>,
    /// The default is 900, which includes the borrower's login.
    pub valid_for_seconds: Option<u32>,
}
