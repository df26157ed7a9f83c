//! Which asks may be run, and whom they may have dialled.

use blindnotary_client::{Config, Error, Party, vet_template};
use blindnotary_template::Template;
pub use blindnotary_tls::site_of;
use blindnotary_trust::{self as trust, OtherFleet, PublicKey, Trust};
use serde::{Deserialize, Serialize};
use url::Url;

use crate::{Asked, HostSettings, Start};

/// What `signAsk` makes, and `requestProof` takes.
#[derive(Clone, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct SignedAsk {
    /// The ask, as a JSON Web Token.
    pub ask: String,
    /// It travels beside the ask, since notaries read it and must not learn the bank.
    pub ticket: String,
    /// A ticket for each of the ask's other fleets.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "typescript", ts(optional))]
    pub other_tickets: Option<Vec<String>>,
}

/// A checked ask. `bind`, `config` and `relay` are options of `proveTemplate`.
#[derive(Clone, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Ask {
    /// The signed template's text.
    pub template: String,
    /// The loan's reference.
    pub bind: String,
    /// The text of a `client.toml` for each fleet.
    pub config: Vec<String>,
    /// The relays' URLs.
    pub relay: Vec<String>,
}

fn refused(kind: &'static str, cause: impl std::fmt::Display) -> Error {
    Error::new(kind, Party::Local, cause)
}

/// Fails unless the first of `fleets` signed the ask for `origin`, it hasn't expired, and one of `template_keys` signed
/// its template. `signed` should be a [`SignedAsk`], and `fleets` are the texts of trust files.
pub fn read_ask(
    signed: &serde_json::Value,
    (fleets, template_keys): (&[String], &[String]),
    origin: &str,
    now_ms: u64,
) -> Result<(Ask, Template), Error> {
    let fleets = fleets.iter().map(|text| Trust::from_json(text).map_err(Error::usage));
    let fleets = fleets.collect::<Result<Vec<_>, _>>()?;
    let keys = template_keys.iter().map(|key| key.parse::<PublicKey>().map_err(Error::usage));
    let keys = keys.collect::<Result<Vec<_>, _>>()?;
    let own = fleets.first().ok_or_else(|| Error::usage("give the fleet's trust.json"))?;
    let signed = SignedAsk::deserialize(signed).map_err(|_| refused("ask", "that is no signed ask"))?;
    let ask = trust::Ask::verify(&signed.ask, own, origin, now_ms).map_err(|error| match error {
        trust::Error::AskExpired => refused("ask_expired", error),
        trust::Error::Version { .. } => refused("version", error),
        _ => refused("ask", error),
    })?;
    let template = Template::parse_current(&ask.template)
        .map_err(|mistakes| refused("template", format!("the template is invalid: {mistakes}")))?;
    template.check_signature(&keys).map_err(|error| refused("ask", error))?;
    template.check_usable_at(now_ms).map_err(|error| refused("ask", error))?;

    let first = OtherFleet { root: own.root(), notaries: ask.notaries };
    let tickets = [signed.ticket].into_iter().chain(signed.other_tickets.unwrap_or_default());
    let config = |(OtherFleet { root, notaries }, ticket)| {
        let Some(trust) = fleets.iter().find(|trusted| trusted.root() == root) else {
            return Err(refused("ask", "the ask names a fleet that this build doesn't trust"));
        };
        let mut config = Config::new(root.to_string(), notaries, Vec::new(), ticket);
        config.revoked = trust.revocations().iter().map(|revocation| revocation.key).collect();
        config.revoked.extend(&ask.revoked);
        Ok(config.to_toml())
    };
    let configs = [first].into_iter().chain(ask.other_fleets).zip(tickets).map(config);
    let config = configs.collect::<Result<_, _>>()?;
    Ok((Ask { template: ask.template, bind: ask.bind, config, relay: ask.relays }, template))
}

/// The site of an address, if that is one and has a host.
pub(crate) fn site_at(address: &str) -> Option<String> {
    Some(site_of(Url::parse(address).ok()?.host_str()?).to_owned())
}

/// An ask that a flow may run.
pub(crate) struct Accepted {
    pub ask: Ask,
    pub origin: String,
    pub template: Template,
    /// The login page.
    pub login: Url,
    /// The sites that the template involves, its login's first. Nothing that a host reports adds to them.
    pub sites: Vec<String>,
}

impl Accepted {
    /// Checks the ask, and what a flow needs of a template beyond the client's rules on where a login may be sent.
    pub fn new(start: &Start, now_ms: u64) -> Result<Self, Error> {
        let trusted = (&start.settings.trust[..], &start.settings.template_keys[..]);
        let Asked { signed, origin } = start.asked.as_ref().ok_or_else(|| refused("no_ask", ""))?;
        let (ask, template) = read_ask(signed, trusted, origin, now_ms)?;
        let login = template.login().and_then(|it| Url::parse(it).ok()).filter(|it| it.scheme() == "https");
        let login =
            login.ok_or_else(|| refused("template", "the template has no https address under `login`"))?;
        let mut sites = Vec::from_iter(site_at(login.as_str()));
        vet_template(&template).map_err(|error| refused("template", error.to_string()))?;
        for request in template.all_requests() {
            // The client would refuse it too, but only after the borrower had logged in.
            let is_shown_login = |name: &&str| template.hole(name).shown && request.may_log_in_with(name);
            if let Some(name) = request.holes().map(|(name, _)| name).find(is_shown_login) {
                return Err(refused(
                    "template",
                    format!("the template shows {{{{{name}}}}}, which may be a login"),
                ));
            }
            let (method, host) = (request.method(), request.host());
            if method != "GET" && !request.repeatable() {
                let problem = format!("the template's {method} to {host} isn't marked as repeatable");
                return Err(refused("template", problem));
            }
            let site = site_of(host).to_owned();
            if !sites.contains(&site) {
                sites.push(site);
            }
        }
        Ok(Self { ask, origin: origin.clone(), template, login, sites })
    }

    /// The bank, as the borrower knows it. Where the lender names one of a site's tenants, that is the tenant's host.
    pub fn bank(&self) -> &str {
        let tenant = self.template.requests().iter().find(|request| request.has_lenders_host());
        tenant.map_or(&self.sites[0], |request| request.host())
    }

    /// Whether all of the template's requests are GETs, which the flow may send again by itself.
    pub fn only_gets(&self) -> bool {
        self.template.all_requests().all(|request| !blindnotary_client::may_act(request))
    }

    /// Whether a POST gets a new id or token, so that the bank can't know it for a replay.
    pub fn renews(&self) -> bool {
        self.template.requests().iter().any(|request| !request.renewals().is_empty())
    }

    /// Whether an address is a secure page of one of the template's sites.
    pub fn is_at_bank(&self, address: &str) -> bool {
        address.starts_with("https://") && site_at(address).is_some_and(|site| self.sites.contains(&site))
    }

    /// The ask chooses the notaries' and relays' addresses, and a notary names others. Only the fleet's sites may be
    /// dialled, and none that the host may read, since Firefox gives a WebSocket all the cookies of such a site.
    pub fn check_dial(&self, settings: &HostSettings, url: &str) -> Result<(), String> {
        let site = site_at(url).ok_or_else(|| format!("{url} is no address of a notary or a relay"))?;
        if self.sites.contains(&site) || settings.readable_sites.contains(&site) {
            return Err(format!("no notary or relay may be on a bank's site, {site}"));
        }
        if !settings.fleet_sites.contains(&site) {
            return Err(format!("this program wasn't built with {site} in fleetHosts"));
        }
        Ok(())
    }
}
