//! What a lender requires of a proof, beyond its being genuine.

mod caching;
pub mod doubts;
mod genuine;
mod option_list;
mod options;
mod page;
mod server;
mod shaped;
mod template;
mod time;

use std::time::Duration;

use blindnotary_template::{Amendment, MaxAge, Pins, Template};
use blindnotary_tls::{Roots, ServerName};
use blindnotary_trust::{PublicKey, Trust};
pub(crate) use caching::lifetime_ms;
pub use genuine::{FormatRules, Genuine};
pub use options::{VerifyOptions, parse_arrival};
pub use page::{ExpectedBody, ExpectedPage};
pub use server::HandshakeRules;
use server::check_certificate;
pub(crate) use template::check_sessions;
pub use time::WINDOW_MS;
pub(crate) use time::{BY_DATES, Stamps, check_apart_by, check_stamps, states_an_age};

use crate::{
    Selector, Threshold, Verified, View, check_reference,
    error::{Error, Kind, Result},
};

const UNREADABLE_DATE: &str = "The page's Date can't be read, so only the notary's clock says how old it is.";
/// TLS gives no sign that a request arrived, and a proxy leaves none of what it cut off beyond a page's stated length.
const WITHOUT_TEMPLATE: &str = "This shows only that the server sent this page in a session with this request. Check \
    that it is the customer's own and complete: a server that breaks HTTP can send a page unasked, or misstate its length.";

/// What a lender requires of a proof. Each constructor sets the defaults of its form.
#[derive(Clone)]
pub struct Policy {
    /// The fleets whose notaries and logs are trusted.
    pub trust: Vec<Trust>,
    /// The authorities that may vouch for a server.
    pub roots: Roots,
    /// What the proof must be of.
    pub form: Form,
    /// The text that the proof must be bound to. Without it only an inspection takes a bound proof.
    pub bind: Option<String>,
    /// How long ago each page may have been made, by its session's time and by its own `Age` and `Date`.
    pub max_age: MaxAge,
    /// Whether a `Date` that can't be read counts as missing. It is otherwise refused.
    pub allow_unreadable_date: bool,
    /// Whether the server is known to count bytes for its Content-Length, and not characters.
    pub length_counts_bytes: bool,
    /// Whether to accept a proof that nothing but the borrower's choice describes: one of a template of version 1, or
    /// a part of a page with no template. A true page can then mislead, as a debt does that is marked beside its
    /// amount. It is for stored proofs.
    pub allow_v1_template: bool,
    /// Whether to accept what a template of version 2 can't check: a sum, a whole list, an absence, an index, JSON in a
    /// script, or text after a page's JSON. A true page can then mislead, as one does that lists an account twice.
    pub allow_v2_template: bool,
    /// Whether to accept a template that [leaves part of a page unread](Template::unread). A true page can then mislead,
    /// as one does whose footer names another currency.
    pub allow_open_template: bool,
    /// The template's amendments. A proof with a change that none covers is refused with the reason `changed`.
    pub amendments: Vec<Amendment>,
    /// The online keys that may sign amendments, as the template's own key may.
    pub amend_keys: Vec<PublicKey>,
    /// When the lender received the proof, in milliseconds since 1970. Its age is judged as of then, so that it doesn't
    /// expire while it waits for an amendment.
    pub arrived_ms: Option<u64>,
    /// Whether it is enough that the proof is genuine and of the expected pages. It is then never valid, and its cautions
    /// say what else would have refused it.
    pub inspect: bool,
    /// What each server's own certificate must be.
    pub certificate: Pins,
    /// What each handshake must be.
    pub handshake: HandshakeRules,
    /// The parts that the proof must establish, and that its report then holds.
    pub get: Vec<Selector>,
    /// The bounds that the proof must establish.
    pub at_least: Vec<Threshold>,
}

/// What a proof must be of.
#[derive(Clone)]
pub enum Form {
    /// All that this template asks for.
    Template(Box<Template>),
    /// One page, fetched in the expected way.
    Url(ExpectedPage),
    /// Anything that this server said. The proof is then only genuine, and never valid.
    Inspect {
        /// The host that must have answered.
        server: ServerName,
        /// The request's method, if it matters.
        method: Option<String>,
        /// The response's status, if it matters.
        status: Option<u16>,
    },
}

impl Policy {
    fn new(trust: Trust, form: Form, max_age: MaxAge) -> Self {
        Self {
            trust: vec![trust],
            roots: Roots::default(),
            form,
            bind: None,
            max_age,
            allow_unreadable_date: false,
            length_counts_bytes: false,
            allow_v1_template: false,
            allow_v2_template: false,
            allow_open_template: false,
            amendments: Vec::new(),
            amend_keys: Vec::new(),
            arrived_ms: None,
            inspect: false,
            certificate: Pins::default(),
            handshake: HandshakeRules::default(),
            get: Vec::new(),
            at_least: Vec::new(),
        }
    }

    /// Requires a proof of `template` that is bound to `bind`, such as a loan's reference.
    pub fn template(trust: Trust, template: Template, bind: &str) -> Self {
        let max_age = template.max_age();
        Self { bind: Some(bind.to_owned()), ..Self::new(trust, Form::Template(Box::new(template)), max_age) }
    }

    /// Requires a plain GET of `url` that got status 200, in the last 24 hours, and isn't bound.
    pub fn url(trust: Trust, url: &str) -> Result<Self> {
        Ok(Self::new(trust, Form::Url(ExpectedPage::new(url)?), MaxAge::default()))
    }

    /// For auditors: accepts any genuine proof of what `server` said.
    pub fn inspect(trust: Trust, server: &str) -> Result<Self> {
        let server = server.parse().map_err(|error| Kind::Usage.error(error))?;
        let form = Form::Inspect { server, method: None, status: None };
        let handshake =
            HandshakeRules { allow_no_alpn: true, allow_v1_sessions: true, ..HandshakeRules::default() };
        Ok(Self { handshake, ..Self::new(trust, form, MaxAge::Any) })
    }

    /// Whether the verdict on a proof that meets it is `valid`.
    pub(crate) fn gives_valid(&self) -> bool {
        !self.inspect && !self.is_inspection()
    }

    #[doc(hidden)]
    pub fn is_inspection(&self) -> bool {
        matches!(self.form, Form::Inspect { .. })
    }

    /// Judges a genuine proof. Gives a caution for each fault that the policy excuses.
    fn check(&self, proof: &Verified, format: &dyn FormatRules, now_ms: u64) -> Result<Vec<String>> {
        let mut cautions = Vec::new();
        match &self.form {
            Form::Template(expected) => {
                template::check(expected, proof, self.handshake)?;
                format.check_sessions(expected, proof)?;
            }
            Form::Url(page) => {
                let problem = "the proof was made from a template; give yours with --template";
                expect("template", proof.template().is_none(), problem)?;
                page.check(proof)?;
                cautions.push(WITHOUT_TEMPLATE.to_owned());
            }
            Form::Inspect { server, method, status } => {
                check_server(proof, &server.to_string())?;
                method.iter().try_for_each(|method| check_method(proof, method))?;
                status.iter().try_for_each(|&status| check_status(proof, status))?;
            }
        }
        // A template's requests may each loosen or tighten the rules, so it has checked them itself.
        if !matches!(self.form, Form::Template(_)) {
            proof.views().iter().try_for_each(|view| self.handshake.check(view))?;
        }
        proof.views().iter().try_for_each(|view| check_certificate(view, &self.certificate))?;
        if let Some(error) =
            proof.views().iter().flat_map(View::objections).next().filter(|_| !self.is_inspection())
        {
            let problem = format_args!("the proof is genuine, but its page fails a check: {error}");
            // To a lender, `changed` means that an amendment would make the proof valid.
            let reason = error.reason.filter(|&reason| reason != "changed");
            return Err(unmet(reason.unwrap_or("field"), problem));
        }
        self.check_binding(proof.bind())?;
        let requests = proof.template().map_or(&[][..], Template::requests);
        let has_several_pages = proof.views().iter().any(|view| view.fetch.request > 0);
        let has_time_limit =
            matches!(self.max_age, MaxAge::Limit(_)) || (has_several_pages && !self.is_inspection());
        let arrived_ms = self.arrived_ms.map_or(now_ms, |arrived_ms| arrived_ms.min(now_ms));
        for view in proof.views() {
            let is_allowed = requests.get(view.origin).is_some_and(|it| it.allows_unreadable_date());
            if has_time_limit {
                let stamps = Stamps::of(view)?;
                stamps.check_readable(is_allowed || self.allow_unreadable_date)?;
                cautions.extend(stamps.has_unreadable_date.then(|| UNREADABLE_DATE.to_owned()));
            }
            match self.max_age {
                MaxAge::Limit(limit) => time::check_age(view, limit, arrived_ms)?,
                MaxAge::Any if self.is_inspection() => {}
                MaxAge::Any => _ = Stamps::of(view)?,
            }
        }
        let field = |error| unmet("field", error);
        self.get.iter().try_for_each(|selector| proof.get(selector).map(drop)).map_err(field)?;
        self.at_least.iter().try_for_each(|threshold| proof.at_least(threshold)).map_err(field)?;
        let cuts = proof.views().iter().filter(|_| !self.is_inspection()).filter_map(doubts::Doubt::if_cut);
        for doubt in cuts.chain(format.doubts(self, proof)?).chain(self.doubts(proof)?) {
            let remedy = match self.excuse(&doubt) {
                _ if self.inspect => None,
                Some((_, true)) => None,
                Some((flag, false)) => Some(format!(", and {flag} accepts it at your own risk")),
                None => Some(String::new()),
            };
            if let Some(remedy) = remedy {
                let problem = format_args!(
                    "the proof is genuine, but not valid: {}. --inspect shows it all the same{remedy}",
                    doubt.problem
                );
                return Err(unmet(doubt.reason, problem).listing(doubt.changes));
            }
            // The proof's own contents give a caution for these.
            let is_told = doubt.reason == "bound" || proof.findings.iter().any(|it| it.caution().is_some());
            cautions.extend((!is_told).then(|| doubt.caution()));
        }
        Ok(cautions)
    }

    fn check_binding(&self, bound: Option<&str>) -> Result<()> {
        self.bind.as_deref().map_or(Ok(()), check_reference)?;
        let problem = match (bound, self.bind.as_deref()) {
            (bound, expected) if bound == expected => return Ok(()),
            (Some(bound), None) if !self.is_inspection() => format!(
                "the proof is bound to \"{bound}\", and may be meant for another purpose. Give your own \
                 reference with --bind"
            ),
            (_, None) => return Ok(()),
            (Some(bound), Some(expected)) => {
                format!("the proof is bound to \"{bound}\", not to \"{expected}\"")
            }
            (None, Some(expected)) => format!("the proof is bound to nothing, not to \"{expected}\""),
        };
        Err(unmet("bind", problem))
    }
}

/// The refusal of a genuine proof. `reason` names the expectation, for programs.
pub fn unmet(reason: &'static str, message: impl std::fmt::Display) -> Error {
    Kind::Policy.error(message).because(reason)
}

/// Fails with [`unmet`] unless `holds`.
pub fn expect(reason: &'static str, holds: bool, message: impl std::fmt::Display) -> Result<()> {
    if holds { Ok(()) } else { Err(unmet(reason, message)) }
}

fn check_server(view: &View, server: &str) -> Result<()> {
    let actual = view.server();
    expect("server", actual == server, format_args!("the proof is of the server {actual}, not of {server}"))
}

fn check_method(view: &View, method: &str) -> Result<()> {
    let actual = view.method();
    expect("request", actual == method, format_args!("the request's method is {actual}, not {method}"))
}

fn check_status(view: &View, status: u16) -> Result<()> {
    let actual = view.status();
    expect("status", actual == status, format_args!("the server answered with status {actual}, not {status}"))
}

/// A duration in its largest unit of which it has at least two, such as `36 hours`.
pub fn roughly(duration: Duration) -> String {
    let seconds = duration.as_secs();
    let units = [(86_400, "days"), (3600, "hours"), (60, "minutes")];
    let unit = units.into_iter().find(|(length, _)| seconds >= 2 * length);
    let (length, name) = unit.unwrap_or((1, if seconds == 1 { "second" } else { "seconds" }));
    format!("{} {name}", seconds / length)
}
