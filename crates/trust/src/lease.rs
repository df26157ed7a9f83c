//! Certificates that a registrar gives out while the root stays offline.
//!
//! The root certifies a *registrar*, and *workload* credentials for it. A process that holds such a credential gets a
//! *lease*: a certificate for a key of its own, as a notary or a relay, between two dates.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::certificate::{Subject, Tenure, check_name};
use crate::{Certificate, Error, Identity, PublicKey, Role, Root, RootKey, Signature};

/// The longest that a lease runs from the moment that it is given.
pub const MAX_LEASE: Duration = Duration::from_secs(7 * 86_400);
/// How far a lease is dated back. It must cover sessions that began under the one before, even if clocks differ.
pub const LEASE_BACKDATING: Duration = Duration::from_secs(3600);

/// Joins a leased node's own name to its registrar's. No name that the root certifies has it.
const AT: char = '@';

/// The terms of a certificate that a registrar signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// The registrar's key.
    pub registrar: PublicKey,
    /// The root's signature on the registrar's certificate, whose other fields follow from the leased one.
    approval: Signature,
    /// The key of the workload credential that asked.
    pub workload: PublicKey,
    /// The earliest session that it covers, in milliseconds since 1970.
    pub from_ms: u64,
    /// The latest session that it covers.
    pub until_ms: u64,
}

impl Lease {
    /// Whether this time lies between its dates.
    pub fn covers(&self, time_ms: u64) -> bool {
        (self.from_ms..=self.until_ms).contains(&time_ms)
    }

    /// How long it had to run when it was given.
    pub fn term(&self) -> Duration {
        self.left(self.from_ms).saturating_sub(LEASE_BACKDATING)
    }

    /// How long it has to run at this time.
    pub fn left(&self, time_ms: u64) -> Duration {
        Duration::from_millis(self.until_ms.saturating_sub(time_ms))
    }

    /// Checks that `root` certified the registrar, and that a registrar may certify `subject`.
    pub(crate) fn verify(&self, root: &RootKey, subject: &Subject) -> Result<(), Error> {
        check_role(subject.role)?;
        check_term(self.term())?;
        let (own, registrar) = subject.name.split_once(AT).ok_or(Error::Name("node"))?;
        check_name("node", own)?;
        let registrar = Subject {
            cluster: subject.cluster.clone(),
            name: registrar.to_owned(),
            role: Role::Registrar,
            tenure: Tenure::Unseated,
            key: self.registrar,
        };
        root.verify_familiar("registrar's certificate", &registrar.message(), &self.approval)
    }
}

/// The registrar in a leased node's name, which is `NODE@REGISTRAR`. `None` for a node that the root certified.
pub fn registrar_in(name: &str) -> Option<&str> {
    name.split_once(AT).map(|(_, registrar)| registrar)
}

impl Root {
    /// Certifies `key` as the credential with which any number of processes get leases as `role` from `registrar`.
    pub fn certify_workload(
        &self,
        name: &str,
        role: Role,
        registrar: &Certificate,
        key: PublicKey,
    ) -> Result<Certificate, Error> {
        check_name("node", name)?;
        check_role(role)?;
        registrar.verify(&self.key(), Role::Registrar)?;
        self.issue(Subject {
            cluster: self.cluster().clone(),
            name: name.to_owned(),
            role: Role::Workload,
            tenure: Tenure::Workload { registrar: registrar.key(), role },
            key,
        })
    }
}

impl Certificate {
    /// The role that a workload credential gets leases for. `None` for any other certificate.
    pub fn workload_role(&self) -> Option<Role> {
        match self.subject.tenure {
            Tenure::Workload { role, .. } => Some(role),
            _ => None,
        }
    }
}

impl Identity {
    /// As a registrar, certifies `key` for `term` from `now_ms`. The caller must have seen `workload`'s holder prove that
    /// it has that credential's key.
    pub fn grant_lease(
        &self,
        workload: &Certificate,
        name: &str,
        key: PublicKey,
        now_ms: u64,
        term: Duration,
    ) -> Result<Certificate, Error> {
        let own = self.certificate();
        workload.verify(&self.root(), Role::Workload)?;
        let role = match workload.subject.tenure {
            Tenure::Workload { registrar, role } if registrar == own.key() => role,
            _ => return Err(Error::Invalid("the credential is for another registrar")),
        };
        check_name("node", name)?;
        check_term(term)?;
        let lease = Lease {
            registrar: own.key(),
            approval: own.signature,
            workload: workload.key(),
            from_ms: now_ms.saturating_sub(LEASE_BACKDATING.as_millis() as u64),
            until_ms: now_ms.saturating_add(term.as_millis() as u64),
        };
        let name = format!("{name}{AT}{}", own.name());
        let tenure = Tenure::Leased(Box::new(lease));
        Ok(Subject { cluster: own.cluster().clone(), name, role, tenure, key }.sign(self.secret()))
    }
}

fn check_role(role: Role) -> Result<(), Error> {
    match role {
        Role::Notary | Role::Relay => Ok(()),
        _ => Err(Error::Invalid("a registrar certifies only notaries and relays")),
    }
}

fn check_term(term: Duration) -> Result<(), Error> {
    if term <= MAX_LEASE { Ok(()) } else { Err(Error::Invalid("a lease runs for at most 7 days")) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Fleet;
    use crate::{
        Attestation, BACKDATING_MS, LostEntry, Roster, Scope, SecretKey, SessionId, SigningKey, canonical,
    };

    const NOW: u64 = 1_800_000_000_000;
    const HOUR: u64 = 3_600_000;

    struct Pool {
        registrar: Identity,
        workload: Identity,
    }

    impl Pool {
        fn new(fleet: &Fleet, role: Role) -> Self {
            let registrar = fleet.root.enroll("east", Role::Registrar, None).unwrap();
            let workload = fleet.root.enroll_workload("pods", role, registrar.certificate()).unwrap();
            Self { registrar, workload }
        }

        fn grant(&self, caller: &Identity, name: &str) -> Result<Identity, Error> {
            let key = SecretKey::generate();
            let term = Duration::from_millis(HOUR);
            let lease = self.registrar.grant_lease(caller.certificate(), name, key.public(), NOW, term)?;
            Identity::new(key, lease)
        }

        fn node(&self) -> Identity {
            self.grant(&self.workload, "pod").unwrap()
        }
    }

    fn attest(fleet: &Fleet, notary: &Identity, time_ms: u64) -> Attestation {
        let key = SigningKey::generate(notary);
        let entry = key.attest(SessionId::mint(time_ms, notary.certificate().node_id()), [7; 32]);
        Attestation::new(&entry, key.certificate().clone(), fleet.receipt(&entry)).unwrap()
    }

    #[test]
    fn the_first_days_trust_takes_sessions_between_a_leases_dates_only() {
        let fleet = Fleet::new();
        let notary = Pool::new(&fleet, Role::Notary).node();
        let verdicts = [NOW - HOUR - 1, NOW - HOUR, NOW + HOUR, NOW + HOUR + 1]
            .map(|time_ms| attest(&fleet, &notary, time_ms).verify(&fleet.trust()).map(|it| it.notary));
        let named = || Ok("pod@east".to_owned());
        assert_eq!(verdicts, [Err(Error::OutsideLease), named(), named(), Err(Error::OutsideLease)]);
    }

    #[test]
    fn only_a_registrars_own_credential_gets_a_lease_and_only_for_its_role() {
        let fleet = Fleet::new();
        let pool = Pool::new(&fleet, Role::Relay);
        let relay = pool.node();
        relay.certificate().verify(&fleet.root.key(), Role::Relay).unwrap();
        assert!(matches!(attest(&fleet, &relay, NOW).verify(&fleet.trust()), Err(Error::Role { .. })));
        let [other, foreign] = [&fleet, &Fleet::new()].map(|fleet| Pool::new(fleet, Role::Relay).workload);
        for caller in [&other, &foreign, &relay, &fleet.issuer, &fleet.notary, &pool.registrar] {
            assert!(pool.grant(caller, "pod").is_err(), "{}", caller.certificate().name());
        }
        assert_eq!(pool.grant(&pool.workload, "pod@west").err(), Some(Error::Name("node")));
        assert!(fleet.root.enroll_workload("pods", Role::Operator, pool.registrar.certificate()).is_err());
        assert!(fleet.root.enroll_workload("pods", Role::Notary, fleet.issuer.certificate()).is_err());
        assert!(fleet.root.enroll("pods", Role::Workload, None).is_err());
    }

    #[test]
    fn a_registrars_key_certifies_nothing_but_leases_of_notaries_and_relays() {
        let fleet = Fleet::new();
        let pool = Pool::new(&fleet, Role::Notary);
        let honest = pool.node().certificate().clone();
        let holds = |change: &dyn Fn(&mut Subject)| {
            let mut subject = honest.subject.clone();
            change(&mut subject);
            subject.sign(pool.registrar.secret()).verify_issuer(&fleet.root.key()).is_ok()
        };
        for role in Role::ALL {
            assert_eq!(holds(&|it| it.role = role), matches!(role, Role::Notary | Role::Relay), "{role}");
        }
        for name in ["notary-0", "pod@west", "pod@west@east", "@east", "../pod@east"] {
            assert!(!holds(&|it| it.name = name.into()), "{name}");
        }
        let until = |until_ms| Tenure::Leased(Lease { until_ms, ..honest.lease().unwrap().clone() }.into());
        let last_ms = NOW + MAX_LEASE.as_millis() as u64;
        assert!(holds(&|it| it.tenure = until(last_ms)));
        for tenure in [until(last_ms + 1), Tenure::Unseated, Tenure::Seat(Roster::draw(1), 0)] {
            assert!(!holds(&|it| it.tenure = tenure.clone()), "{tenure:?}");
        }
        assert!(!holds(&|it| it.cluster.replicas = 1));
    }

    #[test]
    fn no_other_role_can_give_a_lease() {
        let fleet = Fleet::new();
        let honest = Pool::new(&fleet, Role::Notary).node().certificate().clone();
        for role in [Role::Registrar, Role::TicketIssuer, Role::Operator, Role::Notary, Role::Relay] {
            let signer = fleet.root.enroll("east", role, None).unwrap();
            let (registrar, approval) = (signer.certificate().key(), signer.certificate().signature);
            let tenure = Tenure::Leased(Lease { registrar, approval, ..*honest.lease().unwrap() }.into());
            let leased = Subject { tenure, ..honest.subject.clone() }.sign(signer.secret());
            assert_eq!(leased.verify(&fleet.root.key(), Role::Notary).is_ok(), role == Role::Registrar);
        }
    }

    #[test]
    fn no_byte_of_a_lease_can_change() {
        let fleet = Fleet::new();
        let mut bytes = canonical::encode(Pool::new(&fleet, Role::Notary).node().certificate());
        for at in 0..bytes.len() {
            bytes[at] ^= 1;
            let changed = canonical::decode::<Certificate>(&bytes);
            assert!(!changed.is_ok_and(|it| it.verify_issuer(&fleet.root.key()).is_ok()), "{at}");
            bytes[at] ^= 1;
        }
    }

    #[test]
    fn revoking_a_registrar_or_a_credential_reaches_its_leases_and_no_others() {
        let fleet = Fleet::new();
        let [pool, other] = [(); 2].map(|()| Pool::new(&fleet, Role::Notary));
        let notary = pool.node();
        for member in [&pool.registrar, &pool.workload, &notary] {
            for (scope, is_void) in [
                (Scope::Retired, false),
                (Scope::CompromisedSince(NOW + BACKDATING_MS + 1), false),
                (Scope::CompromisedSince(NOW + BACKDATING_MS), true),
                (Scope::FromIndex(2), false),
                (Scope::FromIndex(1), true),
            ] {
                let revocation = fleet.root.revoke(member.certificate(), scope);
                let mut trust = fleet.trust();
                trust.add_revocation(revocation.clone()).unwrap();
                let attestation = attest(&fleet, &notary, NOW);
                assert_eq!(attestation.verify(&trust).is_err(), is_void, "{scope}");
                assert_eq!(LostEntry::both_of(&attestation)[1].is_voided_by(&revocation), is_void);
                assert!(trust.check_standing(notary.certificate()).is_err());
                assert!(attest(&fleet, &other.node(), NOW).verify(&trust).is_ok());
            }
        }
    }

    #[test]
    fn one_registrars_notaries_are_one_party() {
        let fleet = Fleet::new();
        let [pool, other] = [(); 2].map(|()| Pool::new(&fleet, Role::Notary));
        let party = |notary: &Identity| attest(&fleet, notary, NOW).verify(&fleet.trust()).unwrap().party;
        assert_eq!(party(&pool.node()), party(&pool.node()));
        assert_ne!(party(&pool.node()), party(&other.node()));
        assert_eq!(party(&fleet.notary), fleet.notary.certificate().key());
    }
}
