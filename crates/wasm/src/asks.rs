//! A marketplace's ask: signing it on the back end, and reading it in the extension.

use blindnotary_flow::SignedAsk;
use blindnotary_trust::{self as trust, Ask, Identity, OtherFleet, PublicKey, SecretKey, Ticket, Trust};
use serde::Deserialize;
use serde_json::json;
use wasm_bindgen::prelude::*;

use crate::{
    outcome::{Failure, usage},
    platform::now_ms,
    settings::{self, parse},
    shapes::{AskOptions, Issuer, IssuingFleet},
    templates,
};

/// Long enough to find a password and a second factor.
const LIFETIME_S: u64 = 15 * 60;

impl Issuer {
    fn identity(&self) -> Result<Identity, trust::Error> {
        Identity::new(SecretKey::from_pem(&self.key)?, self.certificate.trim().parse()?)
    }
}

/// An ask and its tickets, as JSON.
#[wasm_bindgen]
pub fn sign_ask(settings: &str) -> Result<String, Failure> {
    let unsigned: AskOptions = parse(settings)?;
    let template = templates::parse(&unsigned.template)?;
    template.check_usable_at(now_ms()).map_err(usage)?;
    if template.signer().is_none() {
        return Err(usage("an extension runs only signed templates; see `blindnotary template sign`"));
    }
    let fleets = settings::fleets(unsigned.trust.as_deref().unwrap_or_default())?;
    sign(unsigned, &fleets).map_err(usage)
}

fn sign(unsigned: AskOptions, fleets: &[Trust]) -> Result<String, trust::Error> {
    let AskOptions { template, bind, origin, notaries, relays, .. } = unsigned;
    let expires_s = now_ms() / 1000 + unsigned.valid_for_seconds.map_or(LIFETIME_S, u64::from);
    let mut ask = Ask {
        template,
        bind,
        origin,
        notaries,
        relays,
        other_fleets: Vec::new(),
        revoked: Vec::new(),
        expires_s,
    };
    let mut other_tickets = Vec::new();
    for IssuingFleet { issuer, tenant, notaries } in unsigned.other_fleets.unwrap_or_default() {
        let issuer = issuer.identity()?;
        other_tickets.push(Ticket::mint(&issuer, &tenant, expires_s)?);
        ask.other_fleets.push(OtherFleet { root: issuer.root(), notaries });
    }
    let issuer = unsigned.issuer.identity()?;
    let ticket = Ticket::mint(&issuer, &unsigned.tenant, expires_s)?;
    let ask = ask.sign_with_revoked(&issuer, fleets)?;
    Ok(json!(SignedAsk { ask, ticket, other_tickets: Some(other_tickets) }).to_string())
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct Reader {
    trust: Vec<String>,
    template_keys: Vec<String>,
    origin: String,
}

/// Checks an ask and its template's signature, and gives what proving it takes, as JSON.
#[wasm_bindgen]
pub fn read_ask(signed: &str, settings: &str) -> Result<String, Failure> {
    let reader: Reader = parse(settings)?;
    let signed = serde_json::from_str(signed).unwrap_or_default();
    let trusted = (&reader.trust[..], &reader.template_keys[..]);
    Ok(json!(blindnotary_flow::read_ask(&signed, trusted, &reader.origin, now_ms())?.0).to_string())
}

/// Checks what an extension is built with.
#[wasm_bindgen]
pub fn check_marketplace(
    trust: Vec<String>,
    keys: Vec<String>,
    cacert: Option<String>,
) -> Result<(), Failure> {
    settings::fleets(&trust)?;
    keys.iter().try_for_each(|key| key.parse::<PublicKey>().map(drop).map_err(usage))?;
    Ok(settings::roots(cacert.as_deref()).map(drop)?)
}
