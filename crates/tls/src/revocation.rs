//! A certificate revocation list, and which others it replaces.

use der::asn1::{AnyRef, GeneralizedTime, UintRef, UtcTime};
use der::{DateTime, Decode, Tag, Tagged};
use rustls_pki_types::CertificateDer;
use webpki::{CertRevocationList, EndEntityCert, OwnedCertRevocationList};

use crate::error::Error;
use crate::issuers::{AUTHORITY_KEY, items, key_identifier, signers_key};

/// The object identifier 2.5.29.20.
const NUMBER: &[u8] = &[0x55, 0x1d, 0x14];
/// The object identifier 2.5.29.28.
const DISTRIBUTION_POINT: &[u8] = &[0x55, 0x1d, 0x1c];

pub(crate) struct RevocationList {
    pub parsed: CertRevocationList<'static>,
    edition: Edition,
}

struct Edition {
    /// The identifier of its issuer's key. An authority can change its key and keep its name.
    key: Option<Vec<u8>>,
    /// Which part of its issuer's certificates the list covers. Large issuers publish many parts.
    part: Vec<u8>,
    issued: DateTime,
    /// The length and the bytes of the list's number, which compare as the number does.
    number: (usize, Vec<u8>),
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
        let bad =
            |error: &dyn std::fmt::Display| Error::BadRevocationList(format!("does not parse: {error}"));
        Ok(Self {
            parsed: OwnedCertRevocationList::from_der(list).map_err(|error| bad(&error))?.into(),
            edition: Edition::of(list).map_err(|error| bad(&error))?,
        })
    }

    /// Whether the list says that it is of another issuer than this certificate's, by name or by key.
    pub fn is_foreign_to(&self, certificate: &CertificateDer<'_>) -> bool {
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

impl Edition {
    fn of(list: &[u8]) -> der::Result<Self> {
        let fields = items(AnyRef::from_der(list)?)?.into_iter().next().map_or(Ok(Vec::new()), items)?;
        let time = |field: &AnyRef| match field.tag() {
            Tag::UtcTime => Some(field.decode_as().map(|time: UtcTime| time.to_date_time())),
            Tag::GeneralizedTime => Some(field.decode_as().map(|time: GeneralizedTime| time.to_date_time())),
            _ => None,
        };
        let issued = fields.iter().find_map(time).ok_or(der::ErrorKind::DateTime)??;
        let mut edition = Self { key: None, part: Vec::new(), issued, number: Default::default() };
        let Some(extensions) = fields.iter().find(|field| field.tag().is_context_specific()) else {
            return Ok(edition);
        };
        for extension in items(AnyRef::from_der(extensions.value())?)? {
            let [id, .., content] = items(extension)?[..] else { continue };
            if id.value() == DISTRIBUTION_POINT {
                edition.part = content.value().to_vec();
            } else if id.value() == AUTHORITY_KEY {
                edition.key = key_identifier(content.value()).map(Vec::from);
            } else if id.value() == NUMBER {
                let number = UintRef::from_der(content.value())?.as_bytes();
                edition.number = (number.len(), number.to_vec());
            }
        }
        Ok(edition)
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{
        CertificateParams, CertificateRevocationListParams, CrlDistributionPoint,
        CrlIssuingDistributionPoint, DnType, Issuer, KeyIdMethod, KeyPair, date_time_ymd,
    };

    use super::RevocationList;

    fn list((issuer, part, year, number): (&str, &str, i32, u64)) -> RevocationList {
        let mut authority = CertificateParams::default();
        authority.distinguished_name.push(DnType::CommonName, &issuer[..2]);
        let distribution_point = CrlDistributionPoint { uris: vec![format!("http://crl.test/{part}")] };
        let params = CertificateRevocationListParams {
            this_update: date_time_ymd(year, 1, 1),
            next_update: date_time_ymd(2999, 1, 1),
            crl_number: number.into(),
            issuing_distribution_point: Some(CrlIssuingDistributionPoint { distribution_point, scope: None }),
            revoked_certs: Vec::new(),
            key_identifier_method: KeyIdMethod::PreSpecified(issuer.into()),
        };
        let signed = params.signed_by(&Issuer::new(authority, KeyPair::generate().unwrap())).unwrap();
        RevocationList::from_der(signed.der()).unwrap()
    }

    #[test]
    fn a_list_replaces_only_its_own_earlier_editions() {
        let held = list(("R1", "7", 2026, 255));
        for (edition, replaces) in [
            (("R1", "7", 2026, 255), true),
            (("R1", "7", 2026, 256), true),
            (("R1", "7", 2050, 1), true),
            (("R1", "7", 2026, 127), false),
            (("R1", "7", 2025, 256), false),
            (("R1", "8", 2027, 256), false),
            (("R1 with a new key", "7", 2027, 256), false),
            (("R2", "7", 2027, 256), false),
        ] {
            assert_eq!(list(edition).replaces(&held), replaces, "{edition:?}");
        }
    }
}
