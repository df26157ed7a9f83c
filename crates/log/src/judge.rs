//! The rules of the log. No I/O and no clock: a verdict depends only on the entry, log time and earlier entries.

use blindnotary_log_client::{ID_LEAD, ID_LIFETIME, Refusal, Subject};
use blindnotary_trust::{
    Certificate, Entry, KeyCertificate, KeyId, LostEntry, NodeId, PublicKey, RequestSignature, Requester,
    Revocation, Role, RootKey, SessionId,
};

/// The entries before the one being judged.
pub trait History {
    type Error;

    /// The entry about `subject`, with its index.
    fn find(&self, subject: Subject) -> Result<Option<(u64, Entry)>, Self::Error>;

    /// The key that was registered under `id`.
    fn key(&self, id: KeyId) -> Result<Option<Box<KeyCertificate>>, Self::Error> {
        Ok(self.find(Subject::Registration(id))?.and_then(|(_, entry)| registered(entry)))
    }

    /// The identity key of the notary `node`, if the last signing key that it registered is a strict one.
    fn strict_identity(&self, node: NodeId) -> Result<Option<PublicKey>, Self::Error>;

    /// The identity key of the notary in whose name `entry` would stand, if a request for that must be signed.
    fn required_signer(&self, entry: &Entry) -> Result<Option<PublicKey>, Self::Error> {
        match entry {
            Entry::Commitment { session, .. } => self.strict_identity(session.node()),
            Entry::KeyRetired { key_id } => {
                self.key(*key_id)?.map_or(Ok(None), |key| self.strict_identity(key.node().node_id()))
            }
            // It is signed already. But an earlier release would refuse it, and so must be unable to read its batch.
            Entry::KeyRegistered(key) => Ok(key.strict_identity()),
            _ => Ok(None),
        }
    }

    /// Whether the next entry is beyond what `node` may sign.
    fn is_revoked(&self, node: PublicKey) -> bool;

    /// Whether `node` is revoked, or any key that its lease rests on.
    fn shuts_out(&self, node: &Certificate) -> bool {
        node.chain().any(|key| self.is_revoked(key))
    }

    /// Whether a revocation voids `lost`.
    fn voids(&self, lost: &LostEntry) -> bool;

    /// The earliest date of a session that can have no lost entry.
    fn floor_ms(&self) -> Result<u64, Self::Error>;
}

/// A time that log time had reached when it took `entry`, give or take a few seconds, if the entry shows one.
pub fn date_ms(entry: &Entry) -> Option<u64> {
    match entry {
        Entry::Commitment { session, .. } | Entry::Attestation { session, .. } => Some(session.time_ms()),
        Entry::Loss(loss) => Some(loss.to_ms),
        _ => None,
    }
}

/// The key that `entry` registers.
pub fn registered(entry: Entry) -> Option<Box<KeyCertificate>> {
    if let Entry::KeyRegistered(key) = entry { Some(key) } else { None }
}

/// Whether `revocations` bar `node` from the entry at `index`.
pub fn bars(revocations: &[Revocation], node: PublicKey, index: u64) -> bool {
    revocations.iter().any(|revocation| revocation.bars(node, index))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Append,
    /// The same entry is logged at this index. Its receipt is due however late the retry comes.
    Repeat(u64),
    Refuse(Refusal),
}

/// An entry to be judged.
#[derive(Clone, Copy)]
pub struct Case<'a> {
    pub entry: &'a Entry,
    pub asked: Asked<'a>,
    /// Whether an attestation's own signature, or that of any other entry's request, was already found to be valid.
    pub signature_holds: bool,
}

/// How an entry was asked for.
#[derive(Clone, Copy)]
pub enum Asked<'a> {
    /// It is read back from a log, whose leaves don't keep requests.
    Earlier,
    Unsigned,
    Signed(&'a RequestSignature),
}

/// The entries of a batch. Those beyond the end of `signatures` are unsigned.
pub(crate) fn requested<'a>(
    entries: &'a [Entry],
    signatures: &'a [Option<RequestSignature>],
) -> impl Iterator<Item = Case<'a>> {
    entries.iter().enumerate().map(|(at, entry)| {
        let asked = signatures.get(at).and_then(Option::as_ref).map_or(Asked::Unsigned, Asked::Signed);
        Case { entry, asked, signature_holds: false }
    })
}

impl<'a> From<&'a Entry> for Case<'a> {
    fn from(entry: &'a Entry) -> Self {
        Self { entry, asked: Asked::Earlier, signature_holds: false }
    }
}

/// Decides on an entry at log time `time_ms`.
pub(crate) fn judge<'a, H: History>(
    root: &RootKey,
    history: &H,
    time_ms: u64,
    case: impl Into<Case<'a>>,
) -> Result<Verdict, H::Error> {
    let case @ Case { entry, signature_holds, .. } = case.into();
    let refuse = |refusal| Ok(Verdict::Refuse(refusal));
    if let Some((index, logged)) = history.find(Subject::of(entry))? {
        return match (entry, &logged) {
            _ if entry.original() != logged.original() => refuse(Refusal::Conflict),
            // The recovered entry's receipt wouldn't cover this one.
            (Entry::Commitment { .. } | Entry::Attestation { .. }, Entry::Recovered(_)) => {
                refuse(Refusal::OutsideWindow)
            }
            _ => Ok(Verdict::Repeat(index)),
        };
    }
    if !is_authorized(root, history, case)? {
        return refuse(Refusal::NotYours);
    }
    if matches!(case.asked, Asked::Signed(it) if it.requester.until_ms().is_some_and(|last| time_ms > last)) {
        return refuse(Refusal::OutsideWindow);
    }
    let signed = match entry {
        Entry::Commitment { session, .. } | Entry::Attestation { session, .. }
            if !in_window(session, time_ms) || session.time_ms() < history.floor_ms()? =>
        {
            return refuse(Refusal::OutsideWindow);
        }
        Entry::Commitment { .. } | Entry::TimeReset { .. } => Ok(()),
        &Entry::Attestation { session, digest, key_id, signature } => {
            let commitment = history.find(Subject::Commitment(session))?;
            if commitment.is_none_or(|(_, logged)| logged != Entry::Commitment { session, digest }) {
                return refuse(Refusal::NoCommitment);
            }
            let (Some(key), None) = (history.key(key_id)?, history.find(Subject::Retirement(key_id))?) else {
                return refuse(Refusal::KeyNotActive);
            };
            if history.shuts_out(key.node()) {
                return refuse(Refusal::Revoked);
            }
            if signature_holds { Ok(()) } else { key.verify_attestation(&session, &digest, &signature) }
        }
        Entry::KeyRegistered(key) if history.shuts_out(key.node()) => return refuse(Refusal::Revoked),
        Entry::KeyRegistered(key) => key.verify(root),
        Entry::KeyRetired { key_id } => match history.find(Subject::Registration(*key_id))? {
            Some(_) => Ok(()),
            None => return refuse(Refusal::KeyNotActive),
        },
        Entry::Revocation(revocation) => revocation.verify(root),
        Entry::Reseat(reseat) => reseat.verify(root),
        Entry::Loss(loss) if loss.from_ms <= loss.to_ms && loss.to_ms <= time_ms => Ok(()),
        Entry::Loss(_) => return refuse(Refusal::OutsideWindow),
        Entry::Recovered(recovered) => {
            let lost @ &LostEntry { session, digest, .. } = &recovered.lost;
            if lost.signed.is_some() {
                match history.find(Subject::Commitment(session))? {
                    Some((_, logged)) if *logged.original() == (Entry::Commitment { session, digest }) => {}
                    Some(_) => return refuse(Refusal::Conflict),
                    None => return refuse(Refusal::NoCommitment),
                }
            }
            if history.voids(lost) {
                return refuse(Refusal::Revoked);
            }
            recovered.verify(root)
        }
    };
    if signed.is_ok() { Ok(Verdict::Append) } else { refuse(Refusal::BadSignature) }
}

/// Whether the entry needs no signed request, or has one from its notary. An operator may also retire a key.
fn is_authorized<H: History>(root: &RootKey, history: &H, case: Case) -> Result<bool, H::Error> {
    let request = match case.asked {
        Asked::Earlier => return Ok(true),
        Asked::Unsigned => return Ok(history.required_signer(case.entry)?.is_none()),
        Asked::Signed(request) => request,
    };
    let Some(notary) = history.required_signer(case.entry)? else { return Ok(true) };
    let may_ask = match &request.requester {
        Requester::Notary(key) | Requester::NotaryUntil(key, _) => *key == notary,
        Requester::Member(member) => {
            matches!(case.entry, Entry::KeyRetired { .. })
                && member.verify(root, Role::Operator).is_ok()
                && !history.shuts_out(member)
        }
    };
    Ok(may_ask && (case.signature_holds || request.verify(case.entry).is_ok()))
}

/// Whether the log takes entries of `session` at log time `time_ms`.
pub(crate) fn in_window(session: &SessionId, time_ms: u64) -> bool {
    let earliest = time_ms.saturating_sub(ID_LIFETIME.as_millis() as u64);
    (earliest..=time_ms.saturating_add(ID_LEAD.as_millis() as u64)).contains(&session.time_ms())
}

#[cfg(test)]
mod tests {
    use blindnotary_trust::{BACKDATING_MS, Loss, LossCause, Role, Root, Scope, SigningKey, testing::Fleet};

    use super::*;
    use crate::signatures::Checks;

    const NOW: u64 = 1 << 40;

    impl History for &[&Entry] {
        type Error = std::convert::Infallible;

        fn find(&self, subject: Subject) -> Result<Option<(u64, Entry)>, Self::Error> {
            let mut entries = (0..).zip(self.iter().map(|&entry| entry.clone()));
            Ok(entries.find(|(_, entry)| Subject::of(entry) == subject))
        }

        fn strict_identity(&self, node: NodeId) -> Result<Option<PublicKey>, Self::Error> {
            let mut keys = self.iter().filter_map(|&entry| registered(entry.clone()));
            Ok(keys.rfind(|key| key.node().node_id() == node).and_then(|key| key.strict_identity()))
        }

        fn is_revoked(&self, node: PublicKey) -> bool {
            self.iter()
                .any(|entry| matches!(entry, Entry::Revocation(it) if it.bars(node, self.len() as u64)))
        }

        fn voids(&self, lost: &LostEntry) -> bool {
            self.iter().any(|entry| matches!(entry, Entry::Revocation(it) if lost.is_voided_by(it)))
        }

        /// The ledger's own is tested with the ledger.
        fn floor_ms(&self) -> Result<u64, Self::Error> {
            Ok(0)
        }
    }

    fn verdict(fleet: &Fleet, history: &[&Entry], time_ms: u64, entry: &Entry) -> Verdict {
        let root = fleet.root.key();
        let Ok(verdict) = judge(&root, &history, time_ms, entry);
        let checks = Checks::begin(vec![entry.clone()].into(), None, |id| history.key(id).unwrap());
        assert_eq!(judge(&root, &history, time_ms, checks.cases().next().unwrap()), Ok(verdict));
        verdict
    }

    fn registration(key: &SigningKey) -> Entry {
        Entry::KeyRegistered(Box::new(key.certificate().clone()))
    }

    #[test]
    fn an_attestation_needs_its_commitment_and_an_active_key() {
        let fleet = Fleet::new();
        let session = fleet.session(NOW);
        let key = &fleet.signing_key;
        let registered = &registration(key);
        let retired = &Entry::KeyRetired { key_id: key.id() };
        let committed = &Entry::Commitment { session, digest: [1; 32] };
        let attested = &key.attest(session, [1; 32]);
        let revoked = |from| {
            Entry::Revocation(Box::new(fleet.root.revoke(fleet.notary.certificate(), Scope::FromIndex(from))))
        };
        let stranger = SigningKey::generate(&fleet.root.enroll("other", Role::Notary, None).unwrap());
        let successor = SigningKey::generate(&fleet.notary);
        let signature = key.sign(&session, &[2; 32], None);
        let forged = &Entry::Attestation { session, digest: [1; 32], key_id: key.id(), signature };
        let no = Verdict::Refuse;
        let [pinned, pinned_otherwise] = &[3, 4].map(|it| key.attest_with(session, [1; 32], Some([it; 32])));
        let cases: [(&[&Entry], &Entry, Verdict); 19] = [
            (&[registered, committed], pinned, Verdict::Append),
            (&[registered], pinned, no(Refusal::NoCommitment)),
            (&[registered, committed, pinned], pinned_otherwise, no(Refusal::Conflict)),
            (&[registered, committed, attested], pinned, no(Refusal::Conflict)),
            (&[registered, committed], attested, Verdict::Append),
            (&[registered, committed, attested, retired], attested, Verdict::Repeat(2)),
            (&[committed], &Entry::Commitment { session, digest: [2; 32] }, no(Refusal::Conflict)),
            (
                &[registered, committed, attested, &registration(&successor)],
                &successor.attest(session, [1; 32]),
                no(Refusal::Conflict),
            ),
            (&[registered], attested, no(Refusal::NoCommitment)),
            (&[registered, committed], &key.attest(session, [2; 32]), no(Refusal::NoCommitment)),
            (&[committed], attested, no(Refusal::KeyNotActive)),
            (&[registered, committed, retired], attested, no(Refusal::KeyNotActive)),
            (&[registered, retired], registered, Verdict::Repeat(0)),
            (&[registered, committed], forged, no(Refusal::BadSignature)),
            (
                &[&registration(&stranger), committed],
                &stranger.attest(session, [1; 32]),
                no(Refusal::BadSignature),
            ),
            (&[registered, committed, &revoked(3)], attested, no(Refusal::Revoked)),
            (&[registered, committed, &revoked(4)], attested, Verdict::Append),
            (&[&revoked(0)], registered, no(Refusal::Revoked)),
            (&[], retired, no(Refusal::KeyNotActive)),
        ];
        for (case, (history, entry, expected)) in cases.into_iter().enumerate() {
            assert_eq!(verdict(&fleet, history, NOW, entry), expected, "case {case}");
        }
    }

    #[test]
    fn a_recovered_entry_needs_the_roots_approval_and_leaves_a_session_one_commitment() {
        let fleet = Fleet::new();
        let session = fleet.session(NOW - 86_400_000);
        let recovered =
            |root: &Root, lost: &LostEntry| Entry::Recovered(Box::new(root.recover(lost.clone())));
        let lost = LostEntry::both_of(&fleet.attest(session, [1; 32]));
        let [commitment, attestation] = &lost.each_ref().map(|it| recovered(&fleet.root, it));
        let [committed, attested] = &lost.each_ref().map(LostEntry::original);
        let other = &Entry::Commitment { session, digest: [2; 32] };
        let forged = &recovered(&fleet.root, &LostEntry { digest: [2; 32], ..lost[1].clone() });
        let revoked =
            |scope| Entry::Revocation(Box::new(fleet.root.revoke(fleet.notary.certificate(), scope)));
        let stolen = |ms| revoked(Scope::CompromisedSince(session.time_ms() + BACKDATING_MS + ms));
        let no = Verdict::Refuse;
        let cases: [(&[&Entry], &Entry, Verdict); 18] = [
            (&[], commitment, Verdict::Append),
            (&[commitment], attestation, Verdict::Append),
            (&[committed], attestation, Verdict::Append),
            (&[commitment, attestation], attestation, Verdict::Repeat(1)),
            (&[committed, attested], attestation, Verdict::Repeat(1)),
            (&[commitment], committed, no(Refusal::OutsideWindow)),
            (&[commitment], other, no(Refusal::Conflict)),
            (&[other], commitment, no(Refusal::Conflict)),
            (&[other], attestation, no(Refusal::Conflict)),
            (&[], attestation, no(Refusal::NoCommitment)),
            (&[], &recovered(&Fleet::new().root, &lost[0]), no(Refusal::BadSignature)),
            (&[other], forged, no(Refusal::BadSignature)),
            (&[commitment, &revoked(Scope::Retired)], attestation, Verdict::Append),
            (&[commitment, &stolen(1)], attestation, Verdict::Append),
            (&[commitment, &stolen(0)], attestation, no(Refusal::Revoked)),
            (&[&stolen(0)], commitment, no(Refusal::Revoked)),
            // The index that counts is the one in the lost receipt, which is 1.
            (&[commitment, &revoked(Scope::FromIndex(2))], attestation, Verdict::Append),
            (&[commitment, &revoked(Scope::FromIndex(1))], attestation, no(Refusal::Revoked)),
        ];
        for (case, (history, entry, expected)) in cases.into_iter().enumerate() {
            assert_eq!(verdict(&fleet, history, NOW, entry), expected, "case {case}");
        }
    }

    #[test]
    fn nothing_stands_in_a_strict_notarys_name_unless_it_or_an_operator_has_signed_for_that() {
        let fleet = Fleet::new();
        let root = fleet.root.key();
        let (notary, key) = (&fleet.notary, SigningKey::generate_strict(&fleet.notary));
        let [lax, strict] = &[&fleet.signing_key, &key].map(registration);
        let session = fleet.session(NOW);
        let [commitment, other] = &[1, 2].map(|byte| Entry::Commitment { session, digest: [byte; 32] });
        let [retirement, earlier] =
            &[&key, &fleet.signing_key].map(|it| Entry::KeyRetired { key_id: it.id() });
        let stranger = &fleet.root.enroll("other", Role::Notary, None).unwrap();
        let operator = &fleet.root.enroll("operator", Role::Operator, None).unwrap();
        let foreign = &Fleet::new().root.enroll("operator", Role::Operator, None).unwrap();
        let revoked = &Entry::Revocation(fleet.root.revoke(operator.certificate(), Scope::Retired).into());
        let takes = |history: &[&Entry], entry: &Entry, signature: Option<RequestSignature>| {
            let checks = Checks::begin(vec![entry.clone()].into(), Some(vec![signature].into()), |_| None);
            let case = checks.cases().next().unwrap();
            let Ok(verdict) = judge(&root, &history, NOW, case);
            assert_eq!(judge(&root, &history, NOW, Case { signature_holds: false, ..case }), Ok(verdict));
            assert!([Verdict::Append, Verdict::Refuse(Refusal::NotYours)].contains(&verdict), "{verdict:?}");
            verdict == Verdict::Append
        };
        for entry in [commitment, retirement, earlier] {
            assert!(takes(&[lax, strict], entry, Some(notary.sign_request(entry))));
            assert!(!takes(&[lax, strict], entry, None));
            assert!(takes(&[strict, lax], entry, None));
            for signer in [notary, operator] {
                assert!(!takes(&[lax, strict], entry, Some(signer.sign_request(other))));
            }
            for signer in [stranger, foreign, &fleet.replicas[0]] {
                assert!(!takes(&[lax, strict], entry, Some(signer.sign_request(entry))));
            }
            assert_eq!(takes(&[lax, strict], entry, Some(operator.sign_request(entry))), entry != commitment);
            assert!(!takes(&[lax, strict, revoked], entry, Some(operator.sign_request(entry))));
        }
        assert!(!takes(&[lax, strict, retirement], commitment, None));
        assert!(takes(&[], strict, Some(notary.sign_request(strict))) && !takes(&[], strict, None));
    }

    #[test]
    fn a_request_holds_until_the_time_that_its_notary_signed_and_a_repeat_for_ever() {
        let fleet = Fleet::new();
        let strict = &registration(&SigningKey::generate_strict(&fleet.notary));
        let entry = &Entry::Commitment { session: fleet.session(NOW), digest: [1; 32] };
        let judged = |history: &[&Entry], time_ms, signature: &RequestSignature| {
            let case = Case { entry, asked: Asked::Signed(signature), signature_holds: false };
            let Ok(verdict) = judge(&fleet.root.key(), &history, time_ms, case);
            verdict
        };
        let signed = fleet.notary.sign_request_until(entry, NOW + 7);
        assert_eq!(judged(&[strict], NOW + 7, &signed), Verdict::Append);
        assert_eq!(judged(&[strict], NOW + 8, &signed), Verdict::Refuse(Refusal::OutsideWindow));
        assert_eq!(judged(&[strict, entry], NOW + 8, &signed), Verdict::Repeat(1));

        let key = fleet.notary.certificate().key();
        for requester in [Requester::Notary(key), Requester::NotaryUntil(key, NOW + 8)] {
            let mut stretched = signed.clone();
            stretched.requester = requester;
            assert_eq!(judged(&[strict], NOW + 8, &stretched), Verdict::Refuse(Refusal::NotYours));
        }
    }

    #[test]
    fn a_loss_ends_no_later_than_log_time() {
        let fleet = Fleet::new();
        let judged = |(from_ms, to_ms)| {
            let loss = Loss { cause: LossCause::Restore { epoch: 1 }, from_ms, to_ms };
            verdict(&fleet, &[], NOW, &Entry::Loss(loss)) == Verdict::Append
        };
        assert_eq!([(0, NOW), (NOW, NOW), (0, NOW + 1), (NOW, 0)].map(judged), [true, true, false, false]);
    }

    #[test]
    fn a_sessions_two_subjects_have_two_keys() {
        let session = Fleet::new().session(NOW);
        let keys = [Subject::Commitment(session), Subject::Attestation(session)].map(Subject::session_key);
        assert_eq!(keys, [Some((session, false)), Some((session, true))]);
    }

    #[test]
    fn another_root_vouches_for_nothing() {
        let fleet = Fleet::new();
        let foreign = Fleet::new();
        let revocation =
            Entry::Revocation(Box::new(foreign.root.revoke(fleet.notary.certificate(), Scope::Retired)));
        for entry in [registration(&foreign.signing_key), revocation] {
            assert_eq!(verdict(&fleet, &[], NOW, &entry), Verdict::Refuse(Refusal::BadSignature));
        }
    }

    #[test]
    fn the_window_binds_new_entries_only() {
        let fleet = Fleet::new();
        let entry = &Entry::Commitment { session: fleet.session(NOW), digest: [1; 32] };
        let first = NOW - 5_000;
        let last = NOW + 900_000;
        let outside = Verdict::Refuse(Refusal::OutsideWindow);
        let verdicts = [first - 1, first, last, last + 1].map(|time_ms| verdict(&fleet, &[], time_ms, entry));
        assert_eq!(verdicts, [outside, Verdict::Append, Verdict::Append, outside]);
        assert_eq!(verdict(&fleet, &[entry], u64::MAX, entry), Verdict::Repeat(0));
    }
}
