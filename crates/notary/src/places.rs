//! The places in line that this notary honours and gives out.

use std::collections::BTreeMap;

use blindnotary_net::Credentials;
use blindnotary_trust::{BEGUN_PLACE_LIFETIME_MS, Certificate, Place, PublicKey};
use blindnotary_wire::Hello;
use parking_lot::Mutex;

/// How many sessions one place serves here. It belongs to a proof, whose requests may each need a session and a retry.
const SESSIONS_OF_A_PLACE: u32 = 16;

pub(crate) struct Places {
    credentials: Credentials,
    /// How many hellos of each place wait here or have had a session here, by time and key, until it expires.
    used: Mutex<BTreeMap<(u64, PublicKey), u32>>,
}

/// Where a hello stands in line.
pub(crate) struct Standing {
    /// The log time from which it counts as waiting.
    pub since_ms: u64,
    due: Due,
}

impl Standing {
    /// Whether the hello showed a place that counts.
    pub fn has_place(&self) -> bool {
        matches!(self.due, Due::Restore { .. })
    }
}

/// What a hello gets with its answer.
enum Due {
    Nothing,
    /// This key gets a place, if the answer is an admission.
    IfAdmitted(PublicKey),
    /// This key gets a place.
    Issue(PublicKey),
    /// This key's place may be shown here again, if the answer is a refusal.
    Restore {
        holder: PublicKey,
        has_begun: bool,
    },
}

impl Places {
    pub fn new(credentials: Credentials) -> Self {
        Self { credentials, used: Mutex::default() }
    }

    /// Uses up a hello's place. One that doesn't count is no error: its borrower is a newcomer.
    pub fn redeem(
        &self,
        hello: &Hello,
        tenant: &str,
        now_ms: u64,
        is_revoked: impl Fn(&Certificate) -> bool,
    ) -> Standing {
        let newcomer = |due| Standing { since_ms: now_ms, due };
        let Some(claim) = &hello.claim else { return newcomer(Due::Nothing) };
        // Nobody waits behind a hello of low priority, so a place in its refusal could only be saved up.
        if hello.priority.is_low {
            return newcomer(Due::IfAdmitted(claim.holder));
        }
        let name = self.credentials.certificate().name();
        let place = claim.verify(&self.credentials.root(), tenant, name, &hello.offer, now_ms);
        let Some(place) = place.filter(|place| !is_revoked(&place.issuer)) else {
            return newcomer(Due::Issue(claim.holder));
        };
        let mut used = self.used.lock();
        while used.keys().next().is_some_and(|(since_ms, _)| since_ms + BEGUN_PLACE_LIFETIME_MS <= now_ms) {
            used.pop_first();
        }
        let uses = used.entry((place.since_ms, claim.holder)).or_default();
        if *uses == SESSIONS_OF_A_PLACE {
            return newcomer(Due::Issue(claim.holder));
        }
        *uses += 1;
        drop(used);
        let due = Due::Restore { holder: claim.holder, has_begun: place.has_begun(tenant, &claim.holder) };
        Standing { since_ms: place.since_ms, due }
    }

    /// The hello was admitted, while its line reached back to `front_ms`. Returns the place of a begun proof, unless the borrower
    /// has one already. So a place is renewed once at most, and none is older than one that waiting would have earned.
    pub fn admit(&self, standing: Standing, tenant: &str, front_ms: u64) -> Option<Box<Place>> {
        let (holder, since_ms) = match standing.due {
            Due::Nothing | Due::Restore { has_begun: true, .. } => return None,
            Due::IfAdmitted(holder) | Due::Restore { holder, .. } => (holder, standing.since_ms),
            Due::Issue(holder) => (holder, standing.since_ms.min(front_ms)),
        };
        Some(Place::issue_begun(&self.credentials.latest(), tenant, &holder, since_ms).into())
    }

    /// The hello was refused. Returns its new place, unless the borrower has one already.
    pub fn refuse(&self, standing: Standing, tenant: &str) -> Option<Box<Place>> {
        let Standing { since_ms, due } = standing;
        match due {
            Due::Nothing | Due::IfAdmitted(_) => None,
            Due::Issue(holder) => {
                Some(Place::issue(&self.credentials.latest(), tenant, &holder, since_ms).into())
            }
            Due::Restore { holder, .. } => {
                self.used.lock().entry((since_ms, holder)).and_modify(|uses| *uses = uses.saturating_sub(1));
                None
            }
        }
    }
}
