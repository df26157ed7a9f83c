//! Certificate revocation lists (RFC 5280): what one vouches for, and which others it replaces.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use der::asn1::{AnyRef, GeneralizedTime, UintRef, UtcTime};
use der::{DateTime, Decode, Tag, Tagged};
use rustls_pki_types::CertificateDer;
use sha2::{Digest, Sha256};
use webpki::{
    CertRevocationList, EndEntityCert, OwnedCertRevocationList, RevocationOptions, RevocationOptionsBuilder,
    UnknownStatusPolicy,
};

use crate::error::Error;
use crate::issuers::{AUTHORITY_KEY, extension, items, key_identifier, signed_fields, signers_key};

/// The object identifier 2.5.29.20.
const NUMBER: &[u8] = &[0x55, 0x1d, 0x14];
/// The object identifier 2.5.29.28, of a list's scope.
const DISTRIBUTION_POINT: &[u8] = &[0x55, 0x1d, 0x1c];
/// The object identifier 2.5.29.31, of the lists that a certificate belongs on.
const DISTRIBUTION_POINTS: &[u8] = &[0x55, 0x1d, 0x1f];
/// The object identifier 2.5.29.60, `expiredCertsOnCRL`.
const KEEPS_EXPIRED: &[u8] = &[0x55, 0x1d, 0x3c];

/// The most editions of one list that are kept though no chain has tested their signatures.
const MOST_UNTESTED: usize = 8;

pub(crate) struct RevocationList {
    parsed: CertRevocationList<'static>,
    edition: Edition,
    /// The SHA-256 of its DER.
    digest: [u8; 32],
    /// Whether its signature has held. Only a chain of its issuer's has the key to test that.
    has_held: AtomicBool,
}

struct Edition {
    /// The identifier of its issuer's key. An authority can change its key and keep its name.
    key: Option<Vec<u8>>,
    /// Which part of its issuer's certificates the list covers, or empty for all. Large issuers publish many parts.
    part: Vec<u8>,
    issued: DateTime,
    next_update: DateTime,
    /// A certificate that expired before this time may have been dropped from the list.
    complete_since: DateTime,
    /// The length and the bytes of the list's number, which compare as the number does.
    number: (usize, Vec<u8>),
}

/// The lists among those `seen` earlier that must still count beside the `given` ones, from the newest on. A list gives way
/// only to one whose signature has held.
pub(crate) fn still_needed<'a>(
    given: &[Arc<RevocationList>],
    seen: impl Iterator<Item = &'a Arc<RevocationList>>,
) -> Vec<Arc<RevocationList>> {
    let mut seen = Vec::from_iter(seen);
    seen.sort_by_key(|list| Reverse((list.edition.issued, &list.edition.number)));
    let mut kept = Vec::new();
    for list in seen {
        if let Some(same) = given.iter().chain(&kept).find(|it| it.digest == list.digest) {
            same.has_held.fetch_or(list.has_held(), Relaxed);
            continue;
        }
        let newer = Vec::from_iter(given.iter().chain(&kept).filter(|it| it.replaces(list)));
        if !newer.iter().any(|it| it.has_held()) && (list.has_held() || newer.len() <= MOST_UNTESTED) {
            kept.push(list.clone());
        }
    }
    kept
}

/// Fails if a list revokes a certificate of `path`, which starts with the server's own, or if one is vouched for by none.
/// An intermediate needs that only if a list of its issuer's is `given`. A `kept` list counts only if its signature holds,
/// and no newer one's does. `validate` checks the path under one list.
pub(crate) fn check_revocation(
    path: &[&CertificateDer<'_>],
    (given, kept): (&[Arc<RevocationList>], &[Arc<RevocationList>]),
    time_ms: u64,
    validate: impl Fn(RevocationOptions<'_>) -> Result<(), webpki::Error>,
) -> Result<(), webpki::Error> {
    let mut genuine = Vec::new();
    // A validation reads only an issuer's first list. Each gets a turn, so that an old one hides no newer one.
    for (index, list) in given.iter().chain(kept).enumerate() {
        let is_kept = index >= given.len();
        let is_replaced =
            |newer: &[Arc<RevocationList>]| newer.iter().any(|it| it.has_held() && it.replaces(list));
        // A given list is tested here in its own turn.
        if is_kept && (given.iter().any(|it| it.replaces(list)) || is_replaced(&kept[..index - given.len()]))
        {
            continue;
        }
        let may_be_anothers = is_kept || path.iter().all(|it| list.is_foreign_to(it));
        let alone = [&list.parsed];
        let options = RevocationOptionsBuilder::new(&alone).expect("there is a list");
        match validate(options.with_status_policy(UnknownStatusPolicy::Allow).build()) {
            Err(error) if may_be_anothers && is_signed_by_another(&error) => {}
            outcome => {
                let vouches = |(depth, it): (usize, &&CertificateDer)| {
                    list.vouches_for(it, depth > 0, time_ms) == Ok(true)
                };
                let was_tested = outcome.is_ok() && path.iter().enumerate().any(vouches);
                list.has_held.fetch_or(was_tested || outcome == Err(webpki::Error::CertRevoked), Relaxed);
                genuine.push(outcome.map(|()| list)?);
            }
        }
    }
    let mut covered = Ok(());
    for (depth, certificate) in path.iter().enumerate() {
        let [_, serial, _, issuer, _, subject, ..] = signed_fields(certificate).unwrap_or_default()[..]
        else {
            return Err(webpki::Error::BadDer);
        };
        let has_own = given.iter().any(|list| !list.is_foreign_to(certificate));
        // A validation passes over a list whose scope lacks the certificate, even if that list names it.
        let mut naming = genuine.iter().filter(|list| !list.is_foreign_to(certificate));
        if naming.any(|list| matches!(list.parsed.find_serial(serial.value()), Ok(Some(_)))) {
            return Err(webpki::Error::CertRevoked);
        }
        // A server may send its root too, which no list is for.
        let is_needed = depth == 0 || has_own && issuer != subject;
        if is_needed
            && !genuine.iter().any(|list| list.vouches_for(certificate, depth > 0, time_ms) == Ok(true))
        {
            let lack = if depth == 0 { webpki::Error::UnknownRevocationStatus } else { NO_LIST_FOR_ISSUER };
            covered = covered.and(Err(lack));
        }
    }
    covered
}

/// The path builder has no error for an intermediate that no list vouches for, so the nearest one stands for it.
pub(crate) const NO_LIST_FOR_ISSUER: webpki::Error = webpki::Error::UnsupportedCrlIssuingDistributionPoint;

/// Whether a validation failed because a list doesn't have the signature of the issuer that it names.
pub(crate) fn is_signed_by_another(error: &webpki::Error) -> bool {
    use webpki::Error::*;
    matches!(error, InvalidCrlSignatureForPublicKey | UnsupportedCrlSignatureAlgorithmForPublicKeyContext(_))
}

impl RevocationList {
    /// Reads the lists in a PEM text.
    pub fn all_in(pem: &[u8]) -> Result<Vec<Self>, Error> {
        let lists = crate::pem::revocation_lists(pem).map_err(Error::BadRevocationList)?;
        if lists.is_empty() {
            return Err(Error::BadRevocationList(
                "is not in PEM: the file has no -----BEGIN X509 CRL-----".into(),
            ));
        }
        lists.iter().map(|list| Self::from_der(list)).collect()
    }

    fn from_der(list: &[u8]) -> Result<Self, Error> {
        use webpki::Error::*;
        let bad =
            |error: &dyn std::fmt::Display| Error::BadRevocationList(format!("does not parse: {error}"));
        let parsed = OwnedCertRevocationList::from_der(list).map_err(|error| {
            let kind = match error {
                UnsupportedDeltaCrl => "has only the changes since another (a delta list)",
                UnsupportedIndirectCrl => "speaks for other issuers (an indirect list)",
                UnsupportedRevocationReasonsPartitioning => "has only some reasons for revocation",
                UnsupportedCrlIssuingDistributionPoint => {
                    "has a scope without a distribution point's address"
                }
                _ => return bad(&error),
            };
            Error::BadRevocationList(format!("{kind}, and can't be used. Give the issuer's complete list"))
        })?;
        let edition = Edition::of(list).map_err(|error| bad(&error))?;
        Ok(Self {
            parsed: parsed.into(),
            edition,
            digest: Sha256::digest(list).into(),
            has_held: false.into(),
        })
    }

    fn has_held(&self) -> bool {
        self.has_held.load(Relaxed)
    }

    /// Whether the list, if genuine, would name this certificate had it been revoked (RFC 5280, 3.3 and 6.3.3). A
    /// validation checks the signature of every list for which this holds.
    fn vouches_for(&self, certificate: &[u8], is_authority: bool, time_ms: u64) -> der::Result<bool> {
        let [_, _, _, issuer, validity, ..] = signed_fields(certificate)?[..] else { return Ok(false) };
        let expiry = items(validity)?.last().and_then(time).ok_or(der::ErrorKind::DateTime)??;
        let Edition { part, next_update, complete_since, .. } = &self.edition;
        let is_timely = time_ms / 1000 < next_update.unix_duration().as_secs() && *complete_since <= expiry;
        Ok(issuer.value() == self.parsed.issuer()
            && is_timely
            && (part.is_empty() || is_in_part(certificate, is_authority, part)?))
    }

    /// Whether the list says that it is of another issuer than this certificate's, by name or by key.
    fn is_foreign_to(&self, certificate: &CertificateDer<'_>) -> bool {
        let keys = self.edition.key.as_deref().zip(signers_key(certificate));
        keys.is_some_and(|(own, its)| own != its)
            || EndEntityCert::try_from(certificate).is_ok_and(|it| it.issuer() != self.parsed.issuer())
    }

    /// Whether this list covers the same certificates as `other`, and is no older.
    pub fn replaces(&self, other: &Self) -> bool {
        let (own, others) = (&self.edition, &other.edition);
        (self.parsed.issuer(), &own.key, &own.part) == (other.parsed.issuer(), &others.key, &others.part)
            && (own.issued, &own.number) >= (others.issued, &others.number)
    }
}

/// Whether a certificate belongs to the `part` that a list's issuing distribution point describes. One that names no
/// distribution point belongs to none, since it could be on any.
fn is_in_part(certificate: &[u8], is_authority: bool, part: &[u8]) -> der::Result<bool> {
    let part = items(AnyRef::from_der(part)?)?;
    // The tags of `onlyContainsUserCerts` and `onlyContainsCACerts`.
    let only_others = if is_authority { 1 } else { 2 };
    let Some(points) = extension(certificate, DISTRIBUTION_POINTS)? else { return Ok(false) };
    if part.iter().any(|field| field.tag().number().0 == only_others && field.value() != [0]) {
        return Ok(false);
    }
    let own = part.first().map_or(Ok(Vec::new()), addresses)?;
    for point in items(AnyRef::from_der(points)?)? {
        // A point with further fields is for some reasons only, or for a list of another issuer's.
        if let [name] = items(point)?[..]
            && addresses(&name)?.iter().any(|address| own.contains(address))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The URIs in a field, if that is a distribution point's full name.
fn addresses<'a>(field: &AnyRef<'a>) -> der::Result<Vec<&'a [u8]>> {
    let is = |item: &AnyRef, number| item.tag().is_context_specific() && item.tag().number().0 == number;
    match items(*field)?[..] {
        [names] if is(field, 0) && is(&names, 0) => {
            Ok(items(names)?.iter().filter(|name| is(name, 6)).map(|name| name.value()).collect())
        }
        _ => Ok(Vec::new()),
    }
}

/// The time in a field, if it has one.
fn time(field: &AnyRef) -> Option<der::Result<DateTime>> {
    match field.tag() {
        Tag::UtcTime => Some(field.decode_as().map(|time: UtcTime| time.to_date_time())),
        Tag::GeneralizedTime => Some(field.decode_as().map(|time: GeneralizedTime| time.to_date_time())),
        _ => None,
    }
}

impl Edition {
    fn of(list: &[u8]) -> der::Result<Self> {
        let fields = signed_fields(list)?;
        let [issued, next_update] = fields.iter().filter_map(time).collect::<der::Result<Vec<_>>>()?[..]
        else {
            return Err(der::ErrorKind::DateTime.into());
        };
        let (part, number) = Default::default();
        let mut edition = Self { key: None, part, issued, next_update, complete_since: issued, number };
        let Some(extensions) = fields.iter().find(|field| field.tag().is_context_specific()) else {
            return Ok(edition);
        };
        for extension in items(AnyRef::from_der(extensions.value())?)? {
            let [id, .., content] = items(extension)?[..] else { continue };
            if id.value() == DISTRIBUTION_POINT {
                edition.part = content.value().to_vec();
            } else if id.value() == AUTHORITY_KEY {
                edition.key = key_identifier(content.value()).map(Vec::from);
            } else if id.value() == KEEPS_EXPIRED {
                edition.complete_since =
                    GeneralizedTime::from_der(content.value())?.to_date_time().min(issued);
            } else if id.value() == NUMBER {
                let number = UintRef::from_der(content.value())?.as_bytes();
                edition.number = (number.len(), number.to_vec());
            }
        }
        Ok(edition)
    }
}

#[cfg(test)]
mod tests;
