//! The lender's side.

use std::collections::HashMap;
use std::time::UNIX_EPOCH;

use blindnotary_client::Error;
use blindnotary_proof::{Policy, Verified, VerifyOptions};
use serde_json::Value;

use crate::failure::Failure;
use crate::stack::on_own_stack;
use crate::tables::Table;

/// The default of [`Expected::bind`]. A null isn't taken, or a loan's reference that is missing by mistake
/// would accept a proof that was made for no loan.
const UNBOUND: &str = "<unbound>";

/// The default of each list that switches a check on, as its only entry. UniFFI has only two defaults for a list, empty and
/// null, and a lender can pass either by mistake. So each package puts this one in: see `__init__.py` and Kotlin's `build`.
const UNCHECKED: &str = "<unchecked>";

/// A file's text.
type File = String;
type ListFile = String;

/// The first of one or two types.
macro_rules! first {
    ($first:ty $(, $second:ty)?) => {
        $first
    };
}

macro_rules! expected {
    ($($(#[doc = $doc:tt])* $name:ident: $type:ty $(as $foreign:ty)? = $default:tt, $flag:tt;)*) => {
        /// The flags of `blindnotary verify`, with each file's text in place of its name. Give `template`, `url`,
        /// or `server` with `inspect`. Leave out a list of keys, names or revocation lists rather than giving it empty.
        #[derive(uniffi::Record)]
        pub struct Expected {
            /// The text of each `trust.json`.
            pub trust: Vec<String>,
            $(
                $(#[doc = $doc])*
                #[uniffi(default = $default)]
                pub $name: first!($($foreign,)? $type),
            )*
        }

        impl From<Expected> for VerifyOptions {
            fn from(expected: Expected) -> Self {
                Self { trust: expected.trust, $($name: expected.$name.into(),)* max_age_seconds: None }
            }
        }
    };
}

blindnotary_proof::with_verify_options!(expected);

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
    /// The transactions that a template shows.
    pub tables: Vec<Table>,
    /// Each of those tables as CSV and each other document as it came, by names such as `document-01.pdf`.
    pub files: HashMap<String, Vec<u8>>,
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
            tables: report.tables.into_iter().map(Table::from).collect(),
            files: verified.files().into_iter().collect(),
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
    let given = VerifyOptions::from(expected);
    let policy = Policy::from_options(&VerifyOptions {
        bind: given.bind.filter(|text| text != UNBOUND),
        certificate_names: demanded("certificate_names", given.certificate_names)?,
        certificate_keys: demanded("certificate_keys", given.certificate_keys)?,
        crl: demanded("crl", given.crl)?,
        template_keys: demanded("template_keys", given.template_keys)?,
        ..given
    })?;
    let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    on_own_stack(|| Ok(Verdict::of(&blindnotary_proof::verify(&proof, &policy, now_ms)?)?))
}
