//! What a marketplace's page asks of a borrower's extension.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::jwt::{self, LAST_S, Purpose};
use crate::{Error, Identity, PublicKey, RootKey, Scope, Trust};

const VERSION: u64 = 1;
/// Room for the largest template, escaped and in Base64.
const MAX_LEN: usize = 256 << 10;
/// What one revoked key adds to a token: its hex digits, two quotes and a comma, in Base64, rounded up.
const KEY_LEN: usize = (64 + 3) * 4 / 3 + 1;
const MAX_ADDRESSES: usize = 64;
const MAX_BIND_LEN: usize = 256;

/// One request for a proof. It names the bank, so no notary ever gets it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    /// The template's text. Its own signature, by an offline key, is for the reader to check.
    pub template: String,
    /// The loan's reference.
    pub bind: String,
    /// The origin of the page that may present it.
    pub origin: String,
    /// Notaries to start from.
    pub notaries: Vec<String>,
    /// Relays, the preferred one first.
    pub relays: Vec<String>,
    /// For a template that needs several fleets.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_fleets: Vec<OtherFleet>,
    /// The keys of revoked members of any of these fleets. The reader's own trust files may be older.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revoked: Vec<PublicKey>,
    /// When it stops working, in seconds since the Unix epoch.
    #[serde(rename = "exp")]
    pub expires_s: u64,
}

/// A fleet besides the issuer's own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OtherFleet {
    /// Its root, which the reader must already trust.
    pub root: RootKey,
    /// Notaries to start from.
    pub notaries: Vec<String>,
}

impl Ask {
    /// Signs it with a ticket issuer's key. It fails if no reader would take a token that long.
    pub fn sign(&self, issuer: &Identity) -> Result<String, Error> {
        self.check()?;
        let mut claims = json!(self);
        claims["version"] = VERSION.into();
        let token = jwt::sign(Purpose::Ask, issuer, &claims)?;
        (token.len() <= MAX_LEN).then_some(token).ok_or(Error::Invalid("an ask has at most 256 KiB"))
    }

    /// Signs it with as many of the revoked keys of `fleets` as fit. Stolen keys come first, and of each kind every
    /// fleet's latest, which the reader's own trust files are the likeliest to lack.
    pub fn sign_with_revoked(mut self, issuer: &Identity, fleets: &[Trust]) -> Result<String, Error> {
        let mut ranked = BTreeSet::new();
        for (age, revocation) in fleets.iter().flat_map(|fleet| fleet.revocations().iter().rev().enumerate())
        {
            ranked.insert((revocation.scope == Scope::Retired, age, revocation.key));
        }
        // The list's own name and brackets take less than one more key.
        let room = ((MAX_LEN - self.sign(issuer)?.len()) / KEY_LEN).saturating_sub(1);
        let mut listed = BTreeSet::new();
        self.revoked
            .extend(ranked.into_iter().map(|(.., key)| key).filter(|key| listed.insert(*key)).take(room));
        self.sign(issuer)
    }

    /// Checks that one of `trust`'s issuers signed `token` for a page at `origin`, and that it holds at `now_ms`.
    pub fn verify(token: &str, trust: &Trust, origin: &str, now_ms: u64) -> Result<Self, Error> {
        if token.len() > MAX_LEN {
            return Err(Error::Malformed("ask: longer than 256 KiB"));
        }
        let (issuer, claims) = jwt::verify(Purpose::Ask, token, &trust.root())?;
        trust.check_standing(&issuer)?;
        if let Some(version) = claims["version"].as_u64().filter(|&version| version != VERSION) {
            return Err(Error::Version { what: "the ask", version });
        }
        let ask = Self::deserialize(&claims).ok().filter(|_| claims["version"] == VERSION);
        let ask = ask.ok_or(Purpose::Ask.malformed())?;
        ask.check()?;
        if ask.origin != origin {
            return Err(Error::AskOrigin(ask.origin));
        }
        if now_ms / 1000 >= ask.expires_s {
            return Err(Error::AskExpired);
        }
        Ok(ask)
    }

    fn check(&self) -> Result<(), Error> {
        let others = self.other_fleets.iter().map(|fleet| &fleet.notaries);
        let mut lists = [&self.notaries, &self.relays].into_iter().chain(others);
        let is_websocket = |relay: &String| {
            let url = relay.split_once('=').map_or(&**relay, |(_region, url)| url);
            url.starts_with("wss://") || url.starts_with("ws://")
        };
        let fault = if self.expires_s as f64 >= LAST_S {
            "an ask's exp is in seconds since 1970, not in milliseconds"
        } else if !(1..=MAX_BIND_LEN).contains(&self.bind.len()) {
            "an ask's bind is the loan's reference, of 1 to 256 bytes"
        } else if !lists.all(|list| (1..=MAX_ADDRESSES).contains(&list.len())) {
            "an ask lists 1 to 64 relays, and as many notaries for each fleet"
        } else if !self.relays.iter().all(is_websocket) {
            "a relay's address is a wss:// or ws:// URL"
        } else if self.origin.split_once("://").is_none_or(|(_, host)| host.is_empty() || host.contains('/'))
        {
            "an ask's origin is like https://apply.example, with no path"
        } else {
            return Ok(());
        };
        Err(Error::Invalid(fault))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Ticket;
    use crate::testing::Fleet;

    const ORIGIN: &str = "https://apply.example";

    fn ask() -> Ask {
        Ask {
            template: "{}".into(),
            bind: "loan-7".into(),
            origin: ORIGIN.into(),
            notaries: vec!["wss://notary.example".into()],
            relays: vec!["wss://relay.example".into()],
            other_fleets: Vec::new(),
            revoked: Vec::new(),
            expires_s: 1000,
        }
    }

    #[test]
    fn an_ask_holds_for_one_fleet_and_one_origin_until_it_expires() {
        let fleet = Fleet::new();
        let trust = Trust::new(fleet.root.key());
        let token = ask().sign(&fleet.issuer).unwrap();
        assert_eq!(Ask::verify(&token, &trust, ORIGIN, 999_999), Ok(ask()));
        assert_eq!(Ask::verify(&token, &trust, ORIGIN, 1_000_000), Err(Error::AskExpired));
        assert_eq!(
            Ask::verify(&token, &trust, "https://apply.example:444", 0),
            Err(Error::AskOrigin(ORIGIN.into()))
        );
        let stranger = Trust::new(RootKey::from_bytes([9; 32]));
        assert_eq!(Ask::verify(&token, &stranger, ORIGIN, 0), Err(Error::ForeignRoot));
        assert!(Ask { expires_s: 1_800_000_000_000, ..ask() }.sign(&fleet.issuer).is_err());
    }

    #[test]
    fn an_ask_can_be_read_however_many_keys_are_revoked_and_keeps_the_stolen_and_the_latest() {
        let fleet = Fleet::new();
        let keys = Vec::from_iter((0..3100).map(|_| crate::SecretKey::generate().public()));
        let scope = |at| if at == 0 { Scope::FromIndex(0) } else { Scope::Retired };
        let revoke = |at: usize| fleet.root.sign_revocation("pod", keys[at], scope(at)).unwrap();
        let mut trust = Trust::new(fleet.root.key());
        let revoked = |template: usize, trust: &Trust| {
            let ask = Ask { template: " ".repeat(template), ..ask() };
            let token = ask.sign_with_revoked(&fleet.issuer, std::slice::from_ref(trust))?;
            Ok(Ask::verify(&token, trust, ORIGIN, 0).unwrap().revoked)
        };
        trust.add_revocations((0..3).map(revoke)).unwrap();
        assert_eq!(revoked(2, &trust), Ok(vec![keys[0], keys[2], keys[1]]));
        trust.add_revocations((3..keys.len()).map(revoke)).unwrap();
        for (template, least) in [(2, 2800), (100_000, 1400)] {
            let revoked = revoked(template, &trust).unwrap();
            assert!(revoked.len() > least && revoked[..3] == [keys[0], keys[3099], keys[3098]]);
        }
        assert_eq!(revoked(MAX_LEN, &trust), Err(Error::Invalid("an ask has at most 256 KiB")));
    }

    #[test]
    fn neither_an_ask_nor_a_ticket_passes_for_the_other() {
        let fleet = Fleet::new();
        let trust = Trust::new(fleet.root.key());
        let mut claims = json!(ask());
        claims["version"] = VERSION.into();
        claims["tenant"] = "acme".into();
        for purpose in [Purpose::Ask, Purpose::Ticket] {
            let token = jwt::sign(purpose, &fleet.issuer, &claims).unwrap();
            assert_eq!(Ask::verify(&token, &trust, ORIGIN, 0).is_ok(), purpose == Purpose::Ask);
            assert_eq!(Ticket::verify(&token, &trust.root(), 0).is_ok(), purpose == Purpose::Ticket);
        }
    }
}
