use der::asn1::AnyRef;
use der::{Decode, Encode, Length};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer,
    CrlDistributionPoint, CrlIssuingDistributionPoint, DnType, IsCa, Issuer, KeyIdMethod, KeyPair,
    RevokedCertParams, SigningKey, date_time_ymd,
};

use super::*;
use crate::{CertificateError, Roots};
use CertificateError::{NoRevocationList, NoRevocationListForIssuer, Revoked};

type Authority = CertifiedIssuer<'static, KeyPair>;

/// In January 2027.
const SESSION_MS: u64 = 1_799_000_000_000;
const ISSUER: u64 = 2;
const LEAF: u64 = 3;
const ONLY_USERS: &[u8] = &[0x81, 1, 0xff];
const ONLY_AUTHORITIES: &[u8] = &[0x82, 1, 0xff];

fn edition_of((issuer, part, year, number): (&str, &str, i32, u64)) -> RevocationList {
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
    let held = edition_of(("R1", "7", 2026, 255));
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
        assert_eq!(edition_of(edition).replaces(&held), replaces, "{edition:?}");
    }
}

fn tagged(tag: u8, parts: &[&[u8]]) -> Vec<u8> {
    let content = parts.concat();
    [vec![tag], Length::try_from(content.len()).unwrap().to_der().unwrap(), content].concat()
}

fn list_extension(id: &[u8], content: &[u8]) -> Vec<u8> {
    tagged(0x30, &[&tagged(6, &[id]), &tagged(4, &[content])])
}

/// An issuing distribution point with this address, and these further fields.
fn scope(address: &str, fields: &[u8]) -> Vec<u8> {
    let name = tagged(0xa0, &[&tagged(0xa0, &[&tagged(0x86, &[address.as_bytes()])])]);
    list_extension(DISTRIBUTION_POINT, &tagged(0x30, &[&name, fields]))
}

/// A list that is current for the two years from the start of `year`, and has the `extra` extension, if that isn't empty.
fn list(issuer: &Authority, year: i32, revoked: &[u64], extra: &[u8]) -> Result<RevocationList, Error> {
    let entry = |&serial: &u64| RevokedCertParams {
        serial_number: serial.into(),
        revocation_time: date_time_ymd(2020, 1, 1),
        reason_code: None,
        invalidity_date: None,
    };
    let params = CertificateRevocationListParams {
        this_update: date_time_ymd(year, 1, 1),
        next_update: date_time_ymd(year + 2, 1, 1),
        crl_number: 1.into(),
        issuing_distribution_point: None,
        revoked_certs: revoked.iter().map(entry).collect(),
        key_identifier_method: KeyIdMethod::Sha256,
    };
    let plain = params.signed_by(issuer).unwrap();
    let mut fields = signed_fields(plain.der()).unwrap();
    let extensions = AnyRef::from_der(fields.pop().unwrap().value()).unwrap();
    let algorithm = fields[1].to_der().unwrap();
    let fields = Vec::from_iter(fields.iter().flat_map(|field| field.to_der().unwrap()));
    let signed = tagged(0x30, &[&fields, &tagged(0xa0, &[&tagged(0x30, &[extensions.value(), extra])])]);
    let signature = tagged(3, &[&[0], &issuer.key().sign(&signed).unwrap()]);
    RevocationList::from_der(&tagged(0x30, &[&signed, &algorithm, &signature]))
}

/// A root, an intermediate and a server, which expire in June 2028. The server sends all three.
struct Chain {
    root: Authority,
    issuer: Authority,
    leaf: CertificateDer<'static>,
}

impl Chain {
    /// The intermediate and the server name the lists at these `addresses`.
    fn new(addresses: &[&str]) -> Self {
        let key = || KeyPair::generate().unwrap();
        let params = |name: &str, serial: u64, addresses: &[&str]| {
            let mut params = CertificateParams::new([name.to_owned()]).unwrap();
            params.distinguished_name.push(DnType::CommonName, name);
            params.serial_number = Some(serial.into());
            params.not_after = date_time_ymd(2028, 6, 1);
            params.is_ca =
                if serial == LEAF { IsCa::NoCa } else { IsCa::Ca(BasicConstraints::Unconstrained) };
            let point = |address: &&str| CrlDistributionPoint { uris: vec![address.to_string()] };
            params.crl_distribution_points = addresses.iter().map(point).collect();
            // Without another extension, the library leaves out the distribution points too.
            params.use_authority_key_identifier_extension = true;
            params
        };
        let root = Authority::self_signed(params("root", 1, &[]), key()).unwrap();
        let issuer = Authority::signed_by(params("issuer", ISSUER, addresses), key(), &root).unwrap();
        let leaf = params("bank.test", LEAF, addresses).signed_by(&key(), &issuer).unwrap().der().clone();
        Self { root, issuer, leaf }
    }

    fn refusal<const N: usize>(&self, lists: [Result<RevocationList, Error>; N]) -> Option<CertificateError> {
        let mut roots = Roots::from_pem(self.root.pem().as_bytes()).unwrap();
        roots.revocation_lists.extend(lists.map(|list| Arc::new(list.unwrap())));
        let chain = [&self.leaf, self.issuer.der(), self.root.der()].map(Clone::clone);
        match roots.check(&chain, &"bank.test".parse().unwrap(), SESSION_MS).err()? {
            Error::Certificate(error) => Some(error),
            other => panic!("{other}"),
        }
    }
}

#[test]
fn a_list_from_after_a_certificates_expiry_vouches_only_if_it_says_that_it_keeps_such_ones() {
    let chain = Chain::new(&[]);
    let keeps = |since: &str| list_extension(KEEPS_EXPIRED, &tagged(0x18, &[since.as_bytes()]));
    for (year, revoked, extra, refusal) in [
        (2026, &[][..], Vec::new(), None),
        (2028, &[], Vec::new(), None),
        (2024, &[], Vec::new(), Some(NoRevocationList)),
        (2029, &[], Vec::new(), Some(NoRevocationList)),
        (2029, &[LEAF], Vec::new(), Some(Revoked)),
        (2029, &[], keeps("20280601000000Z"), None),
        (2029, &[], keeps("20280601000001Z"), Some(NoRevocationList)),
    ] {
        assert_eq!(chain.refusal([list(&chain.issuer, year, revoked, &extra)]), refusal, "{year} {extra:?}");
    }
}

#[test]
fn a_part_of_a_list_vouches_only_for_a_certificate_that_names_it() {
    for (named, extra, refusal) in [
        (&["http://crl.test/7"][..], Vec::new(), None),
        (&["http://crl.test/6", "http://crl.test/7"], scope("http://crl.test/7", &[]), None),
        (&["http://crl.test/7"], scope("http://crl.test/7", ONLY_USERS), None),
        (&["http://crl.test/7"], scope("http://crl.test/7", ONLY_AUTHORITIES), Some(NoRevocationList)),
        (&["http://crl.test/7"], scope("http://crl.test/8", &[]), Some(NoRevocationList)),
        (&[], scope("http://crl.test/8", &[]), Some(NoRevocationList)),
    ] {
        let chain = Chain::new(named);
        assert_eq!(chain.refusal([list(&chain.issuer, 2026, &[], &extra)]), refusal, "{named:?} {extra:?}");
    }
}

#[test]
fn the_lists_of_an_intermediates_issuer_must_cover_it_in_the_same_way() {
    let chain = Chain::new(&["http://crl.test/7"]);
    for (year, revoked, extra, refusal) in [
        (2026, &[][..], Vec::new(), None),
        (2026, &[], scope("http://crl.test/7", ONLY_AUTHORITIES), None),
        (2026, &[], scope("http://crl.test/7", ONLY_USERS), Some(NoRevocationListForIssuer)),
        (2026, &[], scope("http://crl.test/8", &[]), Some(NoRevocationListForIssuer)),
        (2024, &[], Vec::new(), Some(NoRevocationListForIssuer)),
        (2029, &[], Vec::new(), Some(NoRevocationListForIssuer)),
        (2026, &[ISSUER], scope("http://crl.test/8", &[]), Some(Revoked)),
    ] {
        let lists = [list(&chain.issuer, 2026, &[], &[]), list(&chain.root, year, revoked, &extra)];
        assert_eq!(chain.refusal(lists), refusal, "{year} {extra:?}");
    }
}

#[test]
fn a_list_that_is_incomplete_by_design_is_refused_in_words() {
    let Chain { issuer, .. } = Chain::new(&[]);
    for (extra, words) in [
        (list_extension(&[0x55, 0x1d, 0x1b], &[2, 1, 1]), "a delta list"),
        (scope("http://crl.test/7", &[0x83, 2, 6, 0x40]), "only some reasons"),
        (scope("http://crl.test/7", &[0x84, 1, 0xff]), "an indirect list"),
        (scope("http://crl.test/7", &[0x85, 1, 0xff]), "does not parse"),
        (list_extension(DISTRIBUTION_POINT, &tagged(0x30, &[ONLY_USERS])), "without a distribution point"),
    ] {
        let error = list(&issuer, 2026, &[], &extra).err().unwrap().to_string();
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn a_list_gives_way_only_to_one_whose_signature_holds() {
    let Chain { root, issuer, leaf } = Chain::new(&[]);
    let impostor = Chain::new(&[]).issuer;
    let chain = [leaf, issuer.der().clone()];
    let edition = |year, revoked: &[u64]| list(&issuer, year, revoked, &[]).unwrap();
    let damaged = |year| RevocationList {
        edition: edition(year, &[]).edition,
        ..list(&impostor, year, &[], &[]).unwrap()
    };
    let loaded = |earlier: &Roots, list| {
        let mut roots = Roots::from_pem(root.pem().as_bytes()).unwrap();
        roots.revocation_lists.push(Arc::new(list));
        roots.keep_revocation_lists(earlier);
        roots
    };
    let verdict = |roots: &Roots| roots.check(&chain, &"bank.test".parse().unwrap(), SESSION_MS).err();
    let is_revoked = |roots: &Roots| matches!(verdict(roots), Some(Error::Certificate(Revoked)));

    // A list that no chain has met outlasts fewer damaged ones.
    for (is_met, damages) in [(false, 1), (false, MOST_UNTESTED), (true, 3 * MOST_UNTESTED)] {
        let mut roots = loaded(&Roots::default(), edition(2027, &[LEAF]));
        assert!(!is_met || is_revoked(&roots));
        for _ in 0..damages {
            roots = loaded(&roots, damaged(2027));
        }
        assert!(matches!(verdict(&roots), Some(Error::BadRevocationList(_))));
        assert!(is_revoked(&loaded(&roots, edition(2026, &[]))), "{damages}");
    }
    let held = loaded(&Roots::default(), edition(2026, &[LEAF]));
    assert!(is_revoked(&held));
    let lifted = loaded(&held, edition(2027, &[]));
    assert!(verdict(&lifted).is_none() && verdict(&loaded(&lifted, edition(2026, &[LEAF]))).is_some());
}

#[test]
fn a_kept_part_still_revokes_a_certificate_that_names_another() {
    let Chain { root, issuer, leaf } = Chain::new(&["http://crl.test/7"]);
    let mut roots = Roots::default();
    for (year, revoked, is_refused) in
        [(2026, &[][..], false), (2027, &[LEAF], true), (2026, &[], true), (2028, &[], false)]
    {
        let earlier = std::mem::replace(&mut roots, Roots::from_pem(root.pem().as_bytes()).unwrap());
        let lists =
            [list(&issuer, 2026, &[], &[]), list(&issuer, year, revoked, &scope("http://crl.test/8", &[]))];
        roots.revocation_lists.extend(lists.map(|list| Arc::new(list.unwrap())));
        roots.keep_revocation_lists(&earlier);
        let chain = [leaf.clone(), issuer.der().clone()];
        assert_eq!(
            roots.check(&chain, &"bank.test".parse().unwrap(), SESSION_MS).is_err(),
            is_refused,
            "{year}"
        );
    }
}
