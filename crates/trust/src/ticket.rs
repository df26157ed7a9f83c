//! Admission tickets.

use serde::Deserialize;
use serde_json::{Value, json};

use crate::certificate::check_name;
use crate::jwt::{self, LAST_S, Purpose};
use crate::{Certificate, Error, Identity, RootKey};

/// The longest ticket that is read.
pub const MAX_TICKET_LEN: usize = 4096;

/// How far an issuer's clock may run ahead before its `nbf` is held against it.
const EARLY_LEEWAY_S: f64 = 60.0;

/// A verified ticket.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Ticket {
    /// Whose share of the fleet the session uses.
    pub tenant: String,
    /// Its `jti`, if it has one. That tells its holder's hellos from those of the tenant's other borrowers.
    pub id: Option<String>,
    /// When the ticket stops working, in seconds since the Unix epoch.
    pub expires_s: u64,
    /// Who signed it. The caller checks this against the revocations it knows.
    pub issuer: Certificate,
}

#[derive(Deserialize)]
struct Claims {
    tenant: String,
    exp: f64,
    nbf: Option<f64>,
    aud: Option<Audience>,
    jti: Option<Value>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Audience {
    One(String),
    Several(Vec<String>),
}

impl Audience {
    fn names(&self, fleet: &str) -> bool {
        match self {
            Self::One(name) => name == fleet,
            Self::Several(names) => names.iter().any(|name| name == fleet),
        }
    }
}

impl Ticket {
    /// Signs a ticket for `tenant` that works until `expires_s`.
    pub fn mint(issuer: &Identity, tenant: &str, expires_s: u64) -> Result<String, Error> {
        check_name("tenant", tenant)?;
        if expires_s as f64 >= LAST_S {
            return Err(Error::TicketUnit);
        }
        let mut id = [0; 8];
        crate::key::fill_random(&mut id);
        let id = format!("{:016x}", u64::from_be_bytes(id));
        jwt::sign(Purpose::Ticket, issuer, &json!({ "tenant": tenant, "exp": expires_s, "jti": id }))
    }

    /// Checks that an issuer certified by `root` signed `token`, and that it is valid at `now_ms`.
    pub fn verify(token: &str, root: &RootKey, now_ms: u64) -> Result<Self, Error> {
        if token.len() > MAX_TICKET_LEN {
            return Err(Error::Malformed("ticket: longer than 4096 bytes"));
        }
        let (issuer, claims) = jwt::verify(Purpose::Ticket, token, root)?;
        let claims = Claims::deserialize(claims).map_err(|_| Purpose::Ticket.malformed())?;
        check_name("tenant", &claims.tenant)?;
        if claims.exp.max(claims.nbf.unwrap_or(0.0)) >= LAST_S {
            return Err(Error::TicketUnit);
        }
        let fleet = &issuer.cluster().name;
        if claims.aud.is_some_and(|audience| !audience.names(fleet)) {
            return Err(Error::TicketAudience(fleet.clone()));
        }
        let now_s = now_ms as f64 / 1000.0;
        if now_s >= claims.exp {
            return Err(Error::TicketExpired);
        }
        if claims.nbf.is_some_and(|nbf| now_s + EARLY_LEEWAY_S < nbf) {
            return Err(Error::TicketEarly);
        }
        let id = claims.jti.as_ref().map(Value::to_string);
        Ok(Self { tenant: claims.tenant, id, expires_s: claims.exp as u64, issuer })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Fleet;

    #[test]
    fn each_minted_ticket_has_an_id_of_its_own_and_others_need_none() {
        let fleet = Fleet::new();
        let id =
            |token: Result<String, Error>| Ticket::verify(&token.unwrap(), &fleet.root.key(), 0).unwrap().id;
        let [first, second] = [(); 2].map(|()| id(Ticket::mint(&fleet.issuer, "acme", 900)).unwrap());
        assert_ne!(first, second);
        let signed = |claims| id(jwt::sign(Purpose::Ticket, &fleet.issuer, &claims));
        assert_eq!(signed(json!({ "tenant": "acme", "exp": 900 })), None);
        assert!(signed(json!({ "tenant": "acme", "exp": 900, "jti": 7 })).is_some());
    }

    #[test]
    fn times_are_seconds_and_an_audience_names_the_fleet() {
        let fleet = Fleet::new();
        let now_s = 1_800_000_000_u64;
        let verify = |claim: &str, value: Value| {
            let mut claims = json!({ "tenant": "acme", "exp": now_s + 900 });
            claims[claim] = value;
            let ticket = jwt::sign(Purpose::Ticket, &fleet.issuer, &claims).unwrap();
            Ticket::verify(&ticket, &fleet.root.key(), now_s * 1000).map(drop)
        };
        for unit in [1_000, 1_000_000, 1_000_000_000] {
            assert_eq!(verify("exp", json!(now_s * unit)), Err(Error::TicketUnit));
            assert_eq!(verify("nbf", json!(now_s * unit)), Err(Error::TicketUnit));
            assert_eq!(Ticket::mint(&fleet.issuer, "acme", now_s * unit), Err(Error::TicketUnit));
        }
        for audience in [json!("test"), json!(["other", "test"])] {
            assert_eq!(verify("aud", audience), Ok(()));
        }
        for audience in [json!("other"), json!("Test"), json!([]), json!(["other"])] {
            assert_eq!(verify("aud", audience), Err(Error::TicketAudience("test".into())));
        }
        assert_eq!(verify("aud", json!(7)), Err(Purpose::Ticket.malformed()));
    }
}
