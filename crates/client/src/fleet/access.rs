//! What it takes to use one fleet.

use std::{sync::Arc, time::Duration};

use blindnotary_decisions::{Error, Kind, Party};
use blindnotary_trust::{MAX_TICKET_LEN, PublicKey, Role, RootKey, Ticket, Trust};
use blindnotary_wire::Reason;
use futures_rustls::TlsConnector;

use super::reach::Reach;
use crate::config::Config;

pub struct Access {
    pub connector: TlsConnector,
    pub trust: Trust,
    /// The keys of members that are known to be revoked.
    pub revoked: Vec<PublicKey>,
    pub ticket: String,
    /// Notaries to start from, each perhaps with its region.
    pub addresses: Vec<String>,
    pub(super) reach: Reach,
}

impl Access {
    pub fn new(config: &Config) -> Result<Self, Error> {
        let invalid =
            |what: &str| Error::new(Kind::Config, Party::Local, format!("the client configuration's {what}"));
        let root: RootKey = config.root.trim().parse().map_err(|_| invalid("root is no public key"))?;
        if config.ticket.len() > MAX_TICKET_LEN {
            return Err(invalid("ticket is too long to be one"));
        }
        Ok(Self {
            connector: Arc::new(blindnotary_net::tls::client_config(root, Role::Notary)).into(),
            trust: Trust::new(root),
            revoked: config.revoked.clone(),
            ticket: config.ticket.trim().to_owned(),
            addresses: config.notaries.clone(),
            reach: Reach::new(&config.notaries),
        })
    }

    /// If a notary refused the ticket, adds what is wrong with it at the time `now`, which the notary doesn't say.
    pub fn explain_ticket(&self, refusal: Error, now: Duration) -> Error {
        if (refusal.party(), refusal.kind()) != (Party::Notary, Reason::TicketInvalid.label()) {
            return refusal;
        }
        match Ticket::verify(&self.ticket, &self.trust.root(), now.as_millis() as u64) {
            Ok(_) => refusal.noting("its issuer may have been revoked"),
            Err(cause) => refusal.noting(cause),
        }
    }
}
