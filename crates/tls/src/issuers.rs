//! What a path's validation leaves out of a certificate, such as its key usage.

use der::asn1::{AnyRef, BitStringRef};
use der::{Decode, Reader, SliceReader, Tagged};

/// The object identifier 2.5.29.15.
const KEY_USAGE: &[u8] = &[0x55, 0x1d, 0x0f];
/// The object identifier 2.5.29.35.
pub(crate) const AUTHORITY_KEY: &[u8] = &[0x55, 0x1d, 0x23];
/// The bit `keyCertSign`, in the usage's first byte.
pub(crate) const SIGNS_CERTIFICATES: u8 = 0x04;
/// The bit `digitalSignature`, in the usage's first byte.
pub(crate) const SIGNS_HANDSHAKES: u8 = 0x80;

/// Whether a certificate's key usage has this `bit`. One that lists no key usage allows every use.
pub(crate) fn allows(certificate: &[u8], bit: u8) -> der::Result<bool> {
    let Some(usage) = extension(certificate, KEY_USAGE)? else { return Ok(true) };
    Ok(BitStringRef::from_der(usage)?.raw_bytes().first().is_some_and(|first| first & bit != 0))
}

/// The identifier of the key that signed a certificate, if it gives one.
pub(crate) fn signers_key(certificate: &[u8]) -> Option<&[u8]> {
    key_identifier(extension(certificate, AUTHORITY_KEY).ok()??)
}

/// The `keyIdentifier` in the content of an [`AUTHORITY_KEY`] extension.
pub(crate) fn key_identifier(content: &[u8]) -> Option<&[u8]> {
    let first = *items(AnyRef::from_der(content).ok()?).ok()?.first()?;
    (first.tag().number().0 == 0).then(|| first.value())
}

/// The fields that the signature of a certificate, or of a revocation list, covers.
pub(crate) fn signed_fields(signed: &[u8]) -> der::Result<Vec<AnyRef<'_>>> {
    items(AnyRef::from_der(signed)?)?.into_iter().next().map_or(Ok(Vec::new()), items)
}

/// The content of a certificate's extension.
pub(crate) fn extension<'a>(certificate: &'a [u8], wanted: &[u8]) -> der::Result<Option<&'a [u8]>> {
    let fields = signed_fields(certificate)?;
    let is_extensions = |field: &AnyRef| field.tag().is_context_specific() && field.tag().number().0 == 3;
    let Some(extensions) = fields.into_iter().find(is_extensions) else { return Ok(None) };
    for extension in items(AnyRef::from_der(extensions.value())?)? {
        if let [id, .., content] = items(extension)?[..]
            && id.value() == wanted
        {
            return Ok(Some(content.value()));
        }
    }
    Ok(None)
}

pub(crate) fn items(sequence: AnyRef<'_>) -> der::Result<Vec<AnyRef<'_>>> {
    let mut reader = SliceReader::new(sequence.value())?;
    let mut items = Vec::new();
    while !reader.is_finished() {
        items.push(reader.decode()?);
    }
    Ok(items)
}

#[cfg(test)]
mod tests {
    use rcgen::{
        BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer, DnType, IsCa,
        KeyIdMethod, KeyPair, KeyUsagePurpose, RevokedCertParams, date_time_ymd,
    };

    use crate::{CertificateError, Error, Roots};

    type Authority = CertifiedIssuer<'static, KeyPair>;

    /// In January 2027.
    const NOW_MS: u64 = 1_799_000_000_000;
    const ISSUER: u64 = 2;
    const LEAF: u64 = 3;

    /// An authority lists no key usage, which allows every use.
    fn params(name: &str, serial: u64, is_authority: bool) -> CertificateParams {
        let mut params = CertificateParams::new([name.to_owned()]).unwrap();
        params.distinguished_name.push(DnType::CommonName, name);
        params.serial_number = Some(serial.into());
        params.is_ca = if is_authority { IsCa::Ca(BasicConstraints::Unconstrained) } else { IsCa::NoCa };
        params
    }

    fn list(issuer: &Authority, until_year: i32, revoked: &[u64]) -> String {
        let entry = |&serial: &u64| RevokedCertParams {
            serial_number: serial.into(),
            revocation_time: date_time_ymd(2020, 1, 1),
            reason_code: None,
            invalidity_date: None,
        };
        let params = CertificateRevocationListParams {
            this_update: date_time_ymd(2020, 1, 1),
            next_update: date_time_ymd(until_year, 1, 1),
            crl_number: 1.into(),
            issuing_distribution_point: None,
            revoked_certs: revoked.iter().map(entry).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        params.signed_by(issuer).unwrap().pem().unwrap()
    }

    #[test]
    fn a_supplied_intermediate_completes_a_chain_and_is_no_root() {
        let key = || KeyPair::generate().unwrap();
        let [root, stranger] =
            [(); 2].map(|()| Authority::self_signed(params("root", 1, true), key()).unwrap());
        let [issuer, impostor] = [&root, &stranger]
            .map(|above| Authority::signed_by(params("issuer", ISSUER, true), key(), above).unwrap());
        let judge = |signer: &Authority, supplied: &[&Authority], revoked: &[u64]| {
            let leaf = params("bank.test", LEAF, false).signed_by(&key(), signer).unwrap();
            let supplied = Vec::from_iter(supplied.iter().map(|it| it.pem().parse().unwrap()));
            let mut roots = Roots::from_pem(root.pem().as_bytes()).unwrap().with_intermediates(&supplied);
            let lists = list(&issuer, 2030, &[]) + &list(&root, 2030, revoked);
            roots.add_revocation_lists(lists.as_bytes()).unwrap();
            roots.check(&[leaf.der().clone()], &"bank.test".parse().unwrap(), NOW_MS).is_ok()
        };
        assert!(judge(&issuer, &[&impostor, &issuer], &[]) && !judge(&issuer, &[], &[]));
        assert!(!judge(&issuer, &[&issuer], &[ISSUER]));
        assert!(!judge(&impostor, &[&impostor, &stranger], &[]) && !judge(&stranger, &[&stranger], &[]));
    }

    #[test]
    fn a_revoked_issuer_is_not_saved_by_a_second_certificate_for_its_key() {
        let root = Authority::self_signed(params("root", 1, true), KeyPair::generate().unwrap()).unwrap();
        let key = KeyPair::generate().unwrap().serialize_pem();
        let issue = |params| Authority::signed_by(params, KeyPair::from_pem(&key).unwrap(), &root).unwrap();
        let [sent, twin] = [ISSUER, 7].map(|serial| issue(params("issuer", serial, true)));
        let mut lapsed = params("issuer", 8, true);
        lapsed.not_after = date_time_ymd(2021, 1, 1);
        let lapsed = issue(lapsed);
        let leaf = params("bank.test", LEAF, false).signed_by(&KeyPair::generate().unwrap(), &sent).unwrap();
        let judge = |chain: [&Authority; 2], revoked: &[u64]| {
            let supplied = [&twin, &lapsed].map(|it| it.pem().parse().unwrap());
            let mut roots = Roots::from_pem(root.pem().as_bytes()).unwrap().with_intermediates(&supplied);
            let lists = list(&sent, 2030, &[]) + &list(&root, 2030, revoked);
            roots.add_revocation_lists(lists.as_bytes()).unwrap();
            let chain = [leaf.der(), chain[0].der(), chain[1].der()].map(Clone::clone);
            roots.check(&chain, &"bank.test".parse().unwrap(), NOW_MS).err()
        };
        for chain in [[&sent, &lapsed], [&twin, &sent]] {
            assert_eq!(judge(chain, &[ISSUER]), Some(Error::Certificate(CertificateError::Revoked)));
            assert_eq!(judge(chain, &[9]), None);
        }
    }

    #[test]
    fn a_self_signed_server_passes_only_if_no_revocation_list_was_given() {
        let own =
            Authority::self_signed(params("bank.test", LEAF, true), KeyPair::generate().unwrap()).unwrap();
        let judge = |lists: &[String]| {
            let mut roots = Roots::from_pem(own.pem().as_bytes()).unwrap();
            lists.iter().for_each(|list| roots.add_revocation_lists(list.as_bytes()).unwrap());
            roots.check(&[own.der().clone()], &"bank.test".parse().unwrap(), NOW_MS).err()
        };
        assert_eq!(judge(&[]), None);
        for revoked in [LEAF, 9] {
            assert!(judge(&[list(&own, 2030, &[revoked])]).unwrap().to_string().contains("self-signed"));
        }
    }

    #[test]
    fn a_servers_key_must_be_for_signing_and_each_fault_is_told_in_words() {
        use KeyUsagePurpose::*;
        let key = || KeyPair::generate().unwrap();
        let root = Authority::self_signed(params("root", 1, true), key()).unwrap();
        let judge = |change: &dyn Fn(&mut CertificateParams)| {
            let mut own = params("bank.test", LEAF, false);
            own.is_ca = IsCa::ExplicitNoCa;
            change(&mut own);
            let chain = [own.signed_by(&key(), &root).unwrap().der().clone()];
            let roots = Roots::from_pem(root.pem().as_bytes()).unwrap();
            let judged = roots.check(&chain, &"bank.test".parse().unwrap(), NOW_MS);
            judged.err().map(|error| error.to_string()).unwrap_or_default()
        };
        for usages in [&[][..], &[DigitalSignature], &[DigitalSignature, KeyEncipherment]] {
            assert_eq!(judge(&|it| it.key_usages = usages.to_vec()), "");
        }
        for usage in [KeyEncipherment, KeyAgreement] {
            assert!(judge(&|it| it.key_usages = vec![usage]).contains("not for signing"));
        }
        let for_clients = vec![rcgen::ExtendedKeyUsagePurpose::ClientAuth];
        assert!(judge(&|it| it.extended_key_usages = for_clients.clone()).contains("not meant for a server"));
        let mut unknown = rcgen::CustomExtension::from_oid_content(&[2, 5, 29, 99], vec![5, 0]);
        unknown.set_criticality(true);
        assert!(judge(&|it| it.custom_extensions = vec![unknown.clone()]).contains("critical extension"));
    }

    #[test]
    fn a_chain_needs_a_current_list_of_its_issuers_and_must_be_on_none() {
        let key = || KeyPair::generate().unwrap();
        let root = Authority::self_signed(params("root", 1, true), key()).unwrap();
        let [issuer, impostor] =
            [(); 2].map(|()| Authority::signed_by(params("issuer", ISSUER, true), key(), &root).unwrap());
        let leaf = params("bank.test", LEAF, false).signed_by(&key(), &issuer).unwrap();
        let chain = [leaf.der().clone(), issuer.der().clone()];
        let judge = |lists: &[&String]| {
            let mut roots = Roots::from_pem(root.pem().as_bytes()).unwrap();
            lists.iter().for_each(|list| roots.add_revocation_lists(list.as_bytes()).unwrap());
            roots.check(&chain, &"bank.test".parse().unwrap(), NOW_MS).err()
        };
        let (clean, outdated) = (&list(&issuer, 2030, &[9]), &list(&issuer, 2021, &[]));
        for lists in [&[][..], &[clean], &[outdated, clean], &[clean, &list(&root, 2030, &[LEAF])]] {
            assert_eq!(judge(lists), None);
        }
        let revoking = &list(&issuer, 2030, &[LEAF]);
        let joined = &format!("{}\u{feff}{revoking}", clean.trim_end());
        for lists in [&[revoking][..], &[joined], &[clean, revoking], &[clean, &list(&root, 2030, &[ISSUER])]]
        {
            assert_eq!(judge(lists), Some(Error::Certificate(CertificateError::Revoked)));
        }
        for lists in [[outdated], [&list(&root, 2030, &[])]] {
            assert_eq!(judge(&lists), Some(Error::Certificate(CertificateError::NoRevocationList)));
        }
        assert!(judge(&[&list(&impostor, 2030, &[])]).is_some());
        assert!(matches!(Roots::default().add_revocation_lists(b"0\x82"), Err(Error::BadRevocationList(_))));
    }
}
