//! A policy as the command's flags and other languages spell it.

use std::time::Duration;

use blindnotary_template::{Amendment, MaxAge, Template};
use blindnotary_tls::Roots;
use blindnotary_trust::Trust;
use serde::{Deserialize, Deserializer, de};

use super::{ExpectedBody, Form, Policy};
use crate::{
    error::{Kind, Result},
    is_token,
    selection::disclosure::{parse_each, thresholds},
};

const FORMS: &str = "say what the proof must be of, in one of three forms: --template FILE --bind TEXT, \
                     for all that a template asks; --url URL, for one page; or --server HOST --inspect, \
                     for an auditor's look at anything from that host";

/// A file's text.
type File = String;
type ListFile = String;

macro_rules! options {
    ($($(#[doc = $doc:tt])* $name:ident: $type:ty $(as $foreign:ty)? = $default:tt, $flag:tt;)*) => {
        /// The options of `blindnotary verify`, with each file's text in place of its name.
        ///
        /// In JSON the names are in camel case. An unknown name or a `null` is an error, since either
        /// would skip a check that the caller meant to make.
        #[derive(Clone, Debug, Default, Deserialize, PartialEq)]
        #[serde(rename_all = "camelCase", deny_unknown_fields, default)]
        #[cfg_attr(feature = "typescript", derive(ts_rs::TS), ts(optional_fields))]
        pub struct VerifyOptions {
            /// The text of each `trust.json`.
            #[serde(deserialize_with = "one_or_many")]
            pub trust: Vec<String>,
            $(
                $(#[doc = $doc])*
                #[serde(deserialize_with = "not_null")]
                pub $name: $type,
            )*
            /// The greatest age of the page, as a number.
            #[serde(deserialize_with = "not_null")]
            pub max_age_seconds: Option<f64>,
        }
    };
}

crate::with_verify_options!(options);

fn not_null<'de, D: Deserializer<'de>, T: Deserialize<'de>>(input: D) -> std::result::Result<T, D::Error> {
    Option::deserialize(input)?.ok_or_else(|| de::Error::invalid_type(de::Unexpected::Unit, &"a value"))
}

fn one_or_many<'de, D: Deserializer<'de>>(input: D) -> std::result::Result<Vec<String>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "trust must be the text of a trust.json, or a list of such texts")]
    enum Texts {
        One(String),
        Many(Vec<String>),
    }
    Ok(match Texts::deserialize(input)? {
        Texts::One(text) => vec![text],
        Texts::Many(texts) => texts,
    })
}

impl Policy {
    /// The policy that these options spell. Every error is of [`Kind::Usage`].
    pub fn from_options(options: &VerifyOptions) -> Result<Self> {
        let fleets = options.trust.iter().map(|text| Trust::from_json(text.trim_start_matches('\u{feff}')));
        let trust: Vec<_> = fleets.collect::<std::result::Result<_, _>>().map_err(usage)?;
        let first = trust.first().cloned().ok_or_else(|| usage("give the fleet's trust.json"))?;
        let mut policy = match (&options.template, &options.url, &options.server, options.inspect) {
            (Some(text), None, None, _) => {
                let template = Template::parse(text)
                    .map_err(|mistakes| usage(mistakes).about("the template is invalid"))?;
                if !options.template_keys.is_empty() {
                    let keys = options.template_keys.iter().map(|key| key.parse().map_err(usage));
                    let checked = template.check_signature(&keys.collect::<Result<Vec<_>>>()?);
                    checked.map_err(|error| usage(error).about("the template isn't known to be yours"))?;
                }
                let problem = "a template's proof is for one purpose, so give its reference with --bind";
                Self::template(first, template, options.bind.as_deref().ok_or_else(|| usage(problem))?)
            }
            (None, ..) if !options.template_keys.is_empty() => {
                return Err(usage("a template's keys can be checked only with a template"));
            }
            (None, Some(url), None, _) => Self::url(first, url)?,
            (None, None, Some(server), true) => Self::inspect(first, server.trim())?,
            _ => return Err(usage(FORMS)),
        };
        options.adjust(&mut policy.form)?;
        let amend_keys = options.amend_keys.iter().map(|key| key.parse().map_err(usage));
        policy.amend_keys = amend_keys.collect::<Result<_>>()?;
        policy.arrived_ms = options.arrived.as_deref().map(parse_arrival).transpose()?;
        for text in &options.amendments {
            let Form::Template(template) = &policy.form else {
                return Err(usage("an amendment goes with a template"));
            };
            let amendment = Amendment::parse(text)?;
            amendment.check(template, &policy.amend_keys)?;
            policy.amendments.push(amendment);
        }
        policy.trust = trust;
        if let Some(pem) = &options.cacert {
            policy.roots = Roots::from_pem(pem.as_bytes()).map_err(usage)?;
        }
        for pem in &options.crl {
            policy.roots.add_revocation_lists(pem.as_bytes()).map_err(usage)?;
        }
        policy.handshake.allow_no_alpn |= options.allow_no_alpn;
        policy.handshake.allow_v1_sessions |= options.allow_v1_sessions;
        policy.handshake.refuse_tls_tickets = options.refuse_tls_tickets;
        policy.handshake.require_tls13 = options.require_tls13;
        options.bind.as_deref().map_or(Ok(()), crate::check_reference)?;
        policy.allow_unreadable_date = options.allow_unreadable_date;
        policy.length_counts_bytes = options.length_counts_bytes;
        policy.allow_v1_template = options.allow_v1_template;
        policy.allow_v2_template = options.allow_v2_template;
        policy.allow_open_template = options.allow_open_template;
        policy.inspect = options.inspect;
        policy.bind = options.bind.clone();
        policy.max_age = options.max_age()?.unwrap_or(policy.max_age);
        options.certificate_names.iter().try_for_each(|name| policy.certificate.add_name(name))?;
        options.certificate_keys.iter().try_for_each(|key| policy.certificate.add_key(key))?;
        policy.get = parse_each(&options.get)?;
        policy.at_least = thresholds(&options.at_least, options.amount.as_deref())?;
        Ok(policy)
    }
}

impl VerifyOptions {
    fn adjust(&self, form: &mut Form) -> Result<()> {
        for name in self.method.iter().chain(&self.allow_headers) {
            let problem = format_args!("{name:?} is no name of a method or a header");
            Kind::Usage.unless(is_token(name.as_bytes()), problem)?;
        }
        match form {
            Form::Template(_) => {
                let of_request = self.method.is_some()
                    || self.status.is_some()
                    || self.body.is_some()
                    || self.allow_hidden_request_body;
                let listed =
                    [&self.allow_headers, &self.get, &self.at_least].iter().any(|list| !list.is_empty());
                let problem = "a template says by itself what is asked and what is shown; it takes no --method, --status, \
--body, --allow-header, --get or --at-least";
                Kind::Usage.unless(!of_request && !listed, problem)?;
            }
            Form::Url(page) => {
                page.method = self.method.clone().unwrap_or(page.method.clone());
                page.status = self.status.unwrap_or(page.status);
                page.allow_headers = self.allow_headers.clone();
                if self.allow_hidden_request_body {
                    Kind::Usage.unless(self.body.is_none(), "a hidden body can't be compared with --body")?;
                    page.body = ExpectedBody::Any;
                } else if let Some(body) = &self.body {
                    page.body = ExpectedBody::Exactly(body.clone());
                }
            }
            Form::Inspect { method, status, .. } => {
                let problem = "--body and --allow-header go with --url";
                Kind::Usage.unless(self.body.is_none() && self.allow_headers.is_empty(), problem)?;
                method.clone_from(&self.method);
                *status = self.status;
            }
        }
        Ok(())
    }

    fn max_age(&self) -> Result<Option<MaxAge>> {
        match (&self.max_age, self.max_age_seconds) {
            (None, None) => Ok(None),
            (Some(text), None) => text.parse().map(Some),
            (None, Some(seconds)) => Duration::try_from_secs_f64(seconds)
                .map(|limit| Some(MaxAge::Limit(limit)))
                .map_err(|_| usage(format!("{seconds} is no number of seconds"))),
            (Some(_), Some(_)) => Err(usage("give maxAge or maxAgeSeconds, not both")),
        }
    }
}

/// Reads the time of a proof's arrival, in RFC 3339, as milliseconds since 1970.
pub fn parse_arrival(text: &str) -> Result<u64> {
    let time = text.parse::<jiff::Timestamp>().ok().and_then(|it| it.as_millisecond().try_into().ok());
    time.ok_or_else(|| usage(format!("{text:?} is no time such as 2027-01-31T09:30:00Z")))
}

fn usage(cause: impl std::fmt::Display) -> crate::Error {
    Kind::Usage.error(cause)
}
