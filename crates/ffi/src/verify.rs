//! The lender's side.

use std::collections::HashMap;
use std::time::UNIX_EPOCH;

use blindnotary_client::Error;
use blindnotary_proof::{Policy, Verified, VerifyOptions};
use serde_json::Value;

use crate::failure::Failure;
use crate::stack::on_own_stack;

/// The default of [`Expected::bind`]. A null isn't taken, or a loan's reference that is missing by mistake
/// would accept a proof that was made for no loan.
const UNBOUND: &str = "<unbound>";

/// The default of each list that switches a check on, as its only entry. UniFFI has only two defaults for a list, empty and
/// null, and a lender can pass either by mistake. So each package puts this one in: see `__init__.py` and Kotlin's `build`.
const UNCHECKED: &str = "<unchecked>";

/// The flags of `blindnotary verify`, with each file's text in place of its name. Give `template`, `url`,
/// or `server` with `inspect`.
#[derive(uniffi::Record)]
pub struct Expected {
    /// The text of each `trust.json`.
    pub trust: Vec<String>,
    /// The JSON of the template that the proof must meet. It needs `bind`.
    #[uniffi(default = None)]
    pub template: Option<String>,
    /// The page that the proof must be of.
    #[uniffi(default = None)]
    pub url: Option<String>,
    /// With `inspect`, the host that must have answered.
    #[uniffi(default = None)]
    pub server: Option<String>,
    /// Whether a genuine proof will do. The verdict is then never `valid`.
    #[uniffi(default = false)]
    pub inspect: bool,
    /// The text that the proof must be bound to. By default, a bound proof is refused.
    #[uniffi(default = "<unbound>")]
    pub bind: String,
    /// Such as `15m`, `30d` or `any`. By default 24 hours, or the template's.
    #[uniffi(default = None)]
    pub max_age: Option<String>,
    /// Selectors that the proof must establish.
    #[uniffi(default = [])]
    pub get: Vec<String>,
    /// Each is `SELECTOR=AMOUNT`.
    #[uniffi(default = [])]
    pub at_least: Vec<String>,
    /// How the page spells 1234.56, for `at_least`.
    #[uniffi(default = None)]
    pub amount: Option<String>,
    /// The request's method. By default GET.
    #[uniffi(default = None)]
    pub method: Option<String>,
    /// The response's status. By default 200.
    #[uniffi(default = None)]
    pub status: Option<u16>,
    /// The request's body. By default none.
    #[uniffi(default = None)]
    pub body: Option<String>,
    /// Whether to accept any request body, even a hidden one.
    #[uniffi(default = false)]
    pub allow_hidden_request_body: bool,
    /// Further headers that the request may have.
    #[uniffi(default = [])]
    pub allow_headers: Vec<String>,
    /// The only authorities that may vouch for the server, in PEM. By default Mozilla's.
    #[uniffi(default = None)]
    pub cacert: Option<String>,
    /// All the names that the server's certificate must have. Leave it out rather than empty.
    #[uniffi(default = [])]
    pub certificate_names: Vec<String>,
    /// The keys of which the server's certificate must have one. Leave it out rather than empty.
    #[uniffi(default = [])]
    pub certificate_keys: Vec<String>,
    /// Certificate revocation lists, each text in PEM. One must be of the server's issuer. Leave it out rather than empty.
    #[uniffi(default = [])]
    pub crl: Vec<String>,
    /// Whether to accept a server that didn't agree to HTTP/1.1 by ALPN.
    #[uniffi(default = false)]
    pub allow_no_alpn: bool,
    /// Whether `url` accepts a session of release 0.1.0.
    #[uniffi(default = false)]
    pub allow_v1_sessions: bool,
    /// Whether to refuse a TLS 1.2 session that asked for a ticket, or whose server caches sessions.
    #[uniffi(default = false)]
    pub refuse_tls_tickets: bool,
    /// Whether to refuse a session of TLS 1.2.
    #[uniffi(default = false)]
    pub require_tls13: bool,
    /// Whether to accept a page whose `Date` can't be read.
    #[uniffi(default = false)]
    pub allow_unreadable_date: bool,
    /// The public keys of which one must have signed `template`. Leave it out rather than empty.
    #[uniffi(default = [])]
    pub template_keys: Vec<String>,
    /// Whether to accept a template of version 1, or with `url` a part of a page or a bound. Nothing then says what the
    /// page must look like, so it is only for stored proofs.
    #[uniffi(default = false)]
    pub allow_v1_template: bool,
    /// Whether to accept a sum, a whole list, an absence, an index or JSON in a script under a template of version 2,
    /// which can't check them. The verdict then has a caution.
    #[uniffi(default = false)]
    pub allow_v2_template: bool,
}

/// What a proof shows. Its texts are the page's own, so escape them wherever they are shown.
#[derive(uniffi::Record)]
pub struct Verdict {
    /// Whether the proof met a template or a URL. An inspected proof is only genuine.
    pub valid: bool,
    /// The text of each shown field. An optional one that is absent is left out.
    pub fields: HashMap<String, String>,
    /// The texts of each field that lists all its matches.
    pub lists: HashMap<String, Vec<String>>,
    /// Each proved lower bound.
    pub at_least: HashMap<String, String>,
    /// Each proved upper bound.
    pub at_most: HashMap<String, String>,
    /// The text that the proof is bound to.
    pub bind: Option<String>,
    /// The id of each session. Keep them, to know the proof again.
    pub sessions: Vec<String>,
    /// When the first session began, in milliseconds since 1970.
    pub time_ms: u64,
    /// The whole report, as `verify --json` prints it.
    pub json: String,
    /// The exact bytes of the first response's body, if the proof shows all of them. Take a PDF from here.
    pub body: Option<Vec<u8>>,
    /// All that the proof establishes about fields, in the sentences to show people. They say what the maps above
    /// don't, such as `debt is at most 10000 (each of 2)`.
    pub findings: Vec<String>,
    /// The values that selectors tested, which the proof discloses besides the fields.
    pub also_shown: Vec<String>,
    /// Each value in a template's requests that the borrower chose, and where it stands.
    pub chosen: HashMap<String, String>,
    /// The version of each session, such as `TLS 1.3`.
    pub tls_versions: Vec<String>,
    /// A sentence for each way in which the proof is weaker than usual. Show them to whoever decides.
    pub cautions: Vec<String>,
}

impl Verdict {
    pub(crate) fn of(verified: &Verified) -> Result<Self, blindnotary_proof::Error> {
        let report = verified.report()?;
        let text = |value: &Value| value.as_str().map(str::to_owned);
        let texts = |value: &Value| value.as_array()?.iter().map(text).collect::<Option<Vec<_>>>();
        let fields = || report.fields.iter();
        let sessions =
            if report.sessions.is_empty() { std::slice::from_ref(&report.first) } else { &report.sessions };
        Ok(Self {
            body: verified.body().map(<[u8]>::to_vec),
            valid: report.valid == Some(true),
            fields: fields().filter_map(|(name, value)| Some((name.clone(), text(value)?))).collect(),
            lists: fields().filter_map(|(name, value)| Some((name.clone(), texts(value)?))).collect(),
            sessions: sessions.iter().map(|session| session.session.to_string()).collect(),
            tls_versions: sessions
                .iter()
                .flat_map(|session| &session.tls)
                .map(|tls| tls.version.clone())
                .collect(),
            time_ms: report.first.time_ms,
            json: serde_json::json!(report).to_string(),
            at_least: report.at_least.into_iter().collect(),
            at_most: report.at_most.into_iter().collect(),
            findings: report.findings.into_iter().map(|finding| finding.text).collect(),
            also_shown: report.also_shown.iter().map(ToString::to_string).collect(),
            chosen: report.chosen.into_iter().collect(),
            cautions: report.cautions,
            bind: report.bind,
        })
    }
}

/// The entries of a list that switches a check on, or none if it was left out.
fn demanded(name: &str, list: Vec<String>) -> Result<Vec<String>, Error> {
    if list.is_empty() {
        return Err(Error::usage(format!("`{name}` is empty; give it an entry, or leave it out")));
    }
    if list == [UNCHECKED] {
        return Ok(Vec::new());
    }
    // Adding to the default would check nothing on the day when there is nothing to add.
    if list.iter().any(|entry| entry == UNCHECKED) {
        return Err(Error::usage(format!("give `{name}` a list of its own, and don't add to its default")));
    }
    Ok(list)
}

/// Checks a proof offline, and throws unless it is what is expected.
#[uniffi::export]
pub fn verify(proof: Vec<u8>, expected: Expected) -> Result<Verdict, Failure> {
    let policy = Policy::from_options(&VerifyOptions {
        trust: expected.trust,
        template: expected.template,
        url: expected.url,
        server: expected.server,
        inspect: expected.inspect,
        bind: Some(expected.bind).filter(|text| text != UNBOUND),
        max_age: expected.max_age,
        get: expected.get,
        at_least: expected.at_least,
        amount: expected.amount,
        method: expected.method,
        status: expected.status,
        body: expected.body,
        allow_hidden_request_body: expected.allow_hidden_request_body,
        allow_headers: expected.allow_headers,
        cacert: expected.cacert,
        certificate_names: demanded("certificate_names", expected.certificate_names)?,
        certificate_keys: demanded("certificate_keys", expected.certificate_keys)?,
        crl: demanded("crl", expected.crl)?,
        allow_no_alpn: expected.allow_no_alpn,
        allow_v1_sessions: expected.allow_v1_sessions,
        refuse_tls_tickets: expected.refuse_tls_tickets,
        require_tls13: expected.require_tls13,
        allow_unreadable_date: expected.allow_unreadable_date,
        template_keys: demanded("template_keys", expected.template_keys)?,
        allow_v1_template: expected.allow_v1_template,
        allow_v2_template: expected.allow_v2_template,
        max_age_seconds: None,
    })?;
    let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    on_own_stack(|| Ok(Verdict::of(&blindnotary_proof::verify(&proof, &policy, now_ms)?)?))
}
