//! Checks the signatures of attestations and requests ahead of the judge, on several threads.
//!
//! Judging is serial, and a signature costs more than ten times all the rest. No verdict changes: a key id names one
//! key for ever, and whatever fails here is left to the judge.

use std::sync::{Arc, LazyLock, OnceLock};

use blindnotary_trust::{Entry, KeyCertificate, KeyId, PreparedKey, RequestSignature};
use futures::executor::ThreadPool;

use crate::judge::{Asked, Case, requested};

/// The entries that one thread takes at a time. Fewer than a quarter as many aren't worth waking it for.
const SHARE: usize = 32;

/// Its threads sleep as soon as they are idle. A pool that spins would do so between any two batches.
static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| pool(|cores| cores.div_ceil(2).min(8)));
/// An audit has nothing more urgent to leave cores for.
static AUDIT_POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| pool(|cores| cores));

fn pool(threads: impl Fn(usize) -> usize) -> Option<ThreadPool> {
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get());
    ThreadPool::builder().pool_size(threads(cores)).name_prefix("signatures-").create().ok()
}

/// For each entry of a batch, the signature of its request.
pub(crate) type Requests = Arc<Vec<Option<RequestSignature>>>;

#[derive(Debug)]
enum Key {
    Plain(Box<KeyCertificate>),
    Prepared(Arc<PreparedKey>),
}

/// Entries whose signatures are being checked. Dropping it cancels the rest.
#[derive(Debug)]
pub struct Checks {
    entries: Arc<Vec<Entry>>,
    /// The signatures of their requests, unless they are read back from a log.
    requests: Option<Requests>,
    /// The key that each entry names, if it is an attestation and the key is known.
    keys: Vec<Option<Key>>,
    /// Which signatures hold. Whoever comes to a share first works it out, so nobody waits for a queue.
    shares: Vec<OnceLock<Vec<bool>>>,
}

impl Checks {
    /// Returns at once. `key` may know only some of the registered keys.
    pub fn begin(
        entries: Arc<Vec<Entry>>,
        requests: Option<Requests>,
        key: impl Fn(KeyId) -> Option<Box<KeyCertificate>>,
    ) -> Arc<Self> {
        Self::begin_on(&POOL, entries, requests, |id| key(id).map(Key::Plain))
    }

    /// Like [`begin`](Self::begin), on every core, for entries that are read back from a log.
    pub fn begin_audit(entries: Vec<Entry>, key: impl Fn(KeyId) -> Option<Arc<PreparedKey>>) -> Arc<Self> {
        Self::begin_on(&AUDIT_POOL, entries.into(), None, |id| key(id).map(Key::Prepared))
    }

    fn begin_on(
        pool: &LazyLock<Option<ThreadPool>>,
        entries: Arc<Vec<Entry>>,
        requests: Option<Requests>,
        key: impl Fn(KeyId) -> Option<Key>,
    ) -> Arc<Self> {
        let named =
            |entry: &Entry| if let Entry::Attestation { key_id, .. } = entry { key(*key_id) } else { None };
        let keys = entries.iter().map(named).collect();
        let shares = entries.chunks(SHARE).map(|_| OnceLock::new()).collect();
        let checks = Arc::new(Self { entries, requests, keys, shares });
        if let Some(pool) = (checks.entries.len() >= SHARE / 4).then(|| pool.as_ref()).flatten() {
            for number in 0..checks.shares.len() {
                let wanted = Arc::downgrade(&checks);
                pool.spawn_ok(async move {
                    wanted.upgrade().inspect(|checks| _ = checks.share(number));
                });
            }
        }
        checks
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// The entries in order, each as soon as it is checked.
    pub fn cases(&self) -> impl Iterator<Item = Case<'_>> {
        let holds = (0..self.shares.len()).flat_map(|number| self.share(number));
        self.unchecked().zip(holds).map(|(case, &signature_holds)| Case { signature_holds, ..case })
    }

    fn unchecked(&self) -> impl Iterator<Item = Case<'_>> {
        let cases = requested(&self.entries, self.requests.as_deref().map_or(&[], Vec::as_slice));
        cases.map(|case| if self.requests.is_some() { case } else { case.entry.into() })
    }

    fn share(&self, number: usize) -> &[bool] {
        let holds = |(case, key): (Case, &Option<Key>)| match (case.entry, key) {
            (Entry::Attestation { session, digest, signature, .. }, Some(key)) => match key {
                Key::Plain(key) => key.verify_attestation(session, digest, signature).is_ok(),
                Key::Prepared(key) => key.has_attested(session, digest, signature),
            },
            (Entry::Attestation { .. }, None) => false,
            (entry, _) => matches!(case.asked, Asked::Signed(request) if request.verify(entry).is_ok()),
        };
        let share = self.unchecked().zip(&self.keys).skip(number * SHARE).take(SHARE);
        self.shares[number].get_or_init(|| share.map(holds).collect())
    }
}

#[cfg(test)]
mod tests {
    use blindnotary_trust::{SigningKey, testing::Fleet};

    use super::*;

    #[test]
    fn a_signed_request_does_not_stand_in_for_an_attestations_own_signature() {
        let fleet = Fleet::new();
        let entry = fleet.signing_key.attest(fleet.session(0), [1; 32]);
        let requests = vec![Some(fleet.notary.sign_request(&entry))];
        let checks = Checks::begin(vec![entry].into(), Some(requests.into()), |_| None);
        assert!(!checks.cases().next().unwrap().signature_holds);
    }

    #[test]
    fn only_true_signatures_of_known_keys_are_vouched_for() {
        let fleet = Fleet::new();
        let known = &fleet.signing_key;
        let unknown = SigningKey::generate(&fleet.notary);
        let entry = |number: usize| {
            let session = fleet.session(0);
            let digest = [1; 32];
            match number % 7 {
                0 => Entry::Commitment { session, digest },
                1 => unknown.attest(session, digest),
                2 => Entry::Attestation {
                    session,
                    digest,
                    key_id: known.id(),
                    signature: unknown.sign(&session, &digest, None),
                },
                _ => known.attest(session, digest),
            }
        };
        for count in [0, 4, SHARE, 6 * SHARE + 5] {
            let entries: Arc<Vec<_>> = Arc::new((0..count).map(entry).collect());
            let checks = Checks::begin(entries.clone(), None, |id| {
                (id == known.id()).then(|| Box::new(known.certificate().clone()))
            });
            let prepared = Arc::new(PreparedKey::from(Box::new(known.certificate().clone())));
            let audit =
                Checks::begin_audit(entries.to_vec(), |id| (id == known.id()).then(|| prepared.clone()));
            for checks in [checks, audit] {
                let found: Vec<_> = checks.cases().map(|case| (case.entry, case.signature_holds)).collect();
                assert_eq!(found, entries.iter().zip((0..).map(|number| number % 7 > 2)).collect::<Vec<_>>());
            }
        }
    }
}
