//! What a ticket issuer signs: EdDSA JSON Web Tokens (RFC 7519, RFC 8037).
//!
//! The header's `kid` is the issuer's certificate in text form, so a reader needs only the root key.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine as _};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::{Value, json};

use crate::{Certificate, Error, Identity, Role, RootKey, Signature};

/// The year 5138 in seconds, and 1973 in milliseconds: a later time is in the wrong unit.
pub(crate) const LAST_S: f64 = 1e11;

const ASK_TYPE: &str = "ask+jwt";

/// The header's `typ` tells the two apart, so that neither passes for the other.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Ticket,
    Ask,
}

impl Purpose {
    pub fn malformed(self) -> Error {
        Error::Malformed(match self {
            Self::Ticket => "ticket: expected an EdDSA JWT with kid, tenant and exp",
            Self::Ask => {
                "ask: expected an EdDSA JWT with kid, the typ ask+jwt, and the claims version, template, bind, \
                 origin, notaries, relays and exp"
            }
        })
    }
}

#[derive(Deserialize)]
struct Header {
    alg: String,
    kid: String,
    typ: Option<Value>,
    crit: Option<IgnoredAny>,
}

pub(crate) fn sign(purpose: Purpose, issuer: &Identity, claims: &Value) -> Result<String, Error> {
    issuer.certificate().verify(&issuer.root(), Role::TicketIssuer)?;
    let typ = if purpose == Purpose::Ask { ASK_TYPE } else { "JWT" };
    let header = json!({ "alg": "EdDSA", "typ": typ, "kid": issuer.certificate().to_string() });
    let signed = [&header, claims].map(|part| BASE64_URL_SAFE_NO_PAD.encode(part.to_string())).join(".");
    let signature = issuer.secret().sign(signed.as_bytes());
    Ok(format!("{signed}.{}", BASE64_URL_SAFE_NO_PAD.encode(signature.to_bytes())))
}

/// The issuer and the claims, if an issuer certified by `root` signed them.
pub(crate) fn verify(purpose: Purpose, token: &str, root: &RootKey) -> Result<(Certificate, Value), Error> {
    let malformed = || purpose.malformed();
    let (signed, signature) = token.rsplit_once('.').ok_or_else(malformed)?;
    let (header, claims) = signed.split_once('.').ok_or_else(malformed)?;
    let header: Header = part(header).ok_or_else(malformed)?;
    let is_ask = header.typ.as_ref().and_then(Value::as_str).is_some_and(is_ask_type);
    // RFC 9864 renames the algorithm; libraries send either name.
    let is_ed25519 = matches!(header.alg.as_str(), "EdDSA" | "Ed25519");
    if !is_ed25519 || header.crit.is_some() || is_ask != (purpose == Purpose::Ask) {
        return Err(malformed());
    }
    let issuer: Certificate = header.kid.parse()?;
    issuer.verify(root, Role::TicketIssuer)?;
    let signature = bytes(signature).and_then(|bytes| bytes.try_into().ok()).ok_or_else(malformed)?;
    let what = if is_ask { "ask" } else { "ticket" };
    issuer.key().verify(what, signed.as_bytes(), &Signature::from_bytes(signature))?;
    Ok((issuer, part(claims).ok_or_else(malformed)?))
}

/// A `typ` is a media type, so its case is free, and `application/` may be left out (RFC 7515, 4.1.9).
fn is_ask_type(typ: &str) -> bool {
    let typ = typ.to_ascii_lowercase();
    typ.strip_prefix("application/").unwrap_or(&typ) == ASK_TYPE
}

fn bytes(text: &str) -> Option<Vec<u8>> {
    BASE64_URL_SAFE_NO_PAD.decode(text).ok()
}

fn part<T: DeserializeOwned>(text: &str) -> Option<T> {
    serde_json::from_slice(&bytes(text)?).ok()
}
