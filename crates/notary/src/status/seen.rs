//! What a notary remembers of the fleet. Its page goes by this, since only an operator's folder says who is enrolled.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use blindnotary_log_client::LogClient;
use blindnotary_trust::{Certificate, PublicKey, Role, registrar_in};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Overview;

/// How long a node that has stopped reporting is missed, unless it is revoked.
const MISSED: Duration = Duration::from_secs(3600);

/// The members that one notary has come across.
#[derive(Default)]
pub struct Seen {
    /// The address of each node by its name, with its role and when it was last in a survey.
    nodes: Mutex<BTreeMap<String, (String, Role, Instant)>>,
    issuers: Mutex<HashMap<PublicKey, Certificate>>,
}

impl Seen {
    /// Notes the issuer of a ticket, whose certificate has been verified.
    pub(crate) fn note_issuer(&self, issuer: &Certificate) {
        self.issuers.lock().entry(issuer.key()).or_insert_with(|| issuer.clone());
    }

    /// Notes the nodes of a survey, and adds to it who is missing and what can't be known.
    pub(super) fn complete(&self, fleet: &mut Overview, log: &LogClient) {
        let now = Instant::now();
        let mut nodes = self.nodes.lock();
        let notaries =
            fleet.notaries.iter().map(|it| (it.name.clone(), (it.addr.clone(), Role::Notary, now)));
        let relays = fleet.relays.iter().map(|it| (it.name.clone(), (it.addr.clone(), Role::Relay, now)));
        nodes.retain(|_, (.., seen)| now - *seen < MISSED);
        nodes.extend(notaries.chain(relays));

        // A revocation doesn't say which role its member had.
        let revoked = Vec::from_iter(fleet.log.revocations.iter().map(|revocation| &revocation.name));
        let may_be_issuer = revoked.iter().any(|name| !nodes.contains_key(*name));
        fleet.issuers_in_doubt = may_be_issuer && self.issuers.lock().values().all(|it| log.is_revoked(it));

        let mut gone =
            Vec::from_iter(nodes.iter().filter(|(name, (.., seen))| *seen < now && !revoked.contains(name)));
        // Nodes that lease their identities come and go, so only the last relays among them are missed.
        gone.retain(|(name, (_, role, _))| {
            registrar_in(name).is_none() || *role == Role::Relay && fleet.relays.is_empty()
        });
        for (_, (address, role, _)) in gone {
            let silent = if *role == Role::Relay { &mut fleet.silent_relays } else { &mut fleet.silent };
            silent.push(address.clone());
        }
        fleet.relays_in_doubt = fleet.relays.is_empty() && fleet.silent_relays.is_empty();
    }
}
