//! A hello like a browser's, for servers that refuse a plain one. docs/spec/hello.md is the specification.

use ml_kem::{Decapsulate, DecapsulationKey768, KeyExport};
use zeroize::Zeroizing;

use crate::codec::{Reader, codes, vector};
use crate::hello::{Terms, extension::*, tls12_extensions};
use crate::mode::{Group, Version};
use crate::point::{Point, Scalar};

/// The bytes of ML-KEM-768's ciphertext.
pub(crate) const KEM_CIPHERTEXT_LEN: usize = 1088;
/// Chromium's suites, in its order.
pub(crate) const SUITES: [u16; 15] = [
    0x1301, 0x1302, 0x1303, 0xc02b, 0xc02f, 0xc02c, 0xc030, 0xcca9, 0xcca8, 0xc013, 0xc014, 0x009c, 0x009d,
    0x002f, 0x0035,
];
/// Its groups. It sends a key share for the first two.
const GROUPS: [Group; 4] = [Group::X25519MlKem768, Group::X25519, Group::P256, Group::P384];
/// Its signature schemes.
const SCHEMES: [u16; 8] = [0x0403, 0x0804, 0x0401, 0x0503, 0x0805, 0x0501, 0x0806, 0x0601];
/// TLS 1.3 and 1.2.
const VERSIONS: [u16; 2] = [0x0304, 0x0303];
/// A later connection may resume with a fresh key exchange. This one resumes nothing.
pub(crate) const RESUMES_WITH_DHE: &[u8] = &[1, 1];

/// What a ClientHello looks like.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum HelloStyle {
    /// It offers one mode and little else.
    #[default]
    Plain,
    /// It offers a browser's versions, suites, groups and extensions, with GREASE.
    Browser,
    /// Like [`Browser`](Self::Browser), but with only the mode's suite in the mode's version. It is for a server that
    /// would choose a dearer suite, or one that no session can use.
    BrowserOneSuite,
}

impl HelloStyle {
    /// As a template writes it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Plain => "plain",
            Self::Browser => "browser",
            Self::BrowserOneSuite => "browser_one_suite",
        }
    }
}

impl std::str::FromStr for HelloStyle {
    type Err = String;

    /// Reads a style by its [name](Self::name).
    fn from_str(text: &str) -> Result<Self, String> {
        let all = [Self::Plain, Self::Browser, Self::BrowserOneSuite];
        let style = all.into_iter().find(|style| style.name() == text);
        style.ok_or_else(|| format!("expected one of {:?}", all.map(Self::name)))
    }
}

/// Whether RFC 8701 reserves this code, so that every server ignores it.
pub(crate) fn is_grease(code: u16) -> bool {
    let [high, low] = code.to_be_bytes();
    high == low && low & 0xf == 0xa
}

/// Whether this body of `supported_versions` is a browser's.
pub(crate) fn offers_both_versions(body: &[u8]) -> bool {
    let versions = Reader::new(body, "supported_versions").last_vector(1).and_then(Reader::codes);
    versions.is_ok_and(|versions| is_grease(versions[0]) && versions[1..] == VERSIONS)
}

/// Secret, since the hello's own random would let anyone recognise what follows from it.
fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system's random generator works");
    bytes
}

/// One connection's hello. A HelloRetryRequest has it written twice.
pub(crate) struct Browser {
    pub suites: Vec<u16>,
    pub session_id: Vec<u8>,
    extensions: Vec<(u16, Vec<u8>)>,
    /// The type of the first extension.
    grease: u16,
    /// Decides the order of the others.
    shuffle: [u8; 64],
    kem_key: DecapsulationKey768,
}

impl Browser {
    /// `share` stands in its own group, and the other key shares are throwaways.
    pub fn new(terms: Terms, share: Option<&Point>) -> Self {
        let [for_suite, for_group, for_version, grease] =
            random::<4>().map(|byte| u16::from_be_bytes([byte & 0xf0 | 0xa; 2]));
        let greased = |grease: u16, list: &[u16]| [&[grease], list].concat();
        let kem_key = DecapsulationKey768::from_seed((*Zeroizing::new(random::<64>())).into());
        let mut extensions = Vec::from(tls12_extensions());
        extensions.extend([
            (CERTIFICATE_TIMESTAMPS, Vec::new()),
            (PSK_MODES, RESUMES_WITH_DHE.into()),
            (SIGNATURE_ALGORITHMS, codes(2, &SCHEMES)),
            (SUPPORTED_VERSIONS, codes(1, &greased(for_version, &VERSIONS))),
            (SUPPORTED_GROUPS, codes(2, &greased(for_group, &GROUPS.map(Group::code)))),
            (KEY_SHARE, key_shares(for_group, share, &kem_key)),
        ]);
        // In TLS 1.2 a session id would offer to resume, and a ticket could give the borrower the keys.
        let mut session_id = Vec::new();
        if terms.mode.suite.version() == Version::Tls13 {
            session_id.extend(random::<32>());
            extensions.push((SESSION_TICKET, Vec::new()));
        }
        let suites = greased(for_suite, &suites(terms));
        Self { suites, session_id, extensions, grease, shuffle: random(), kem_key }
    }

    /// Its own extensions and the `others`, in an order of its own between two of GREASE.
    pub fn mingle(&self, others: Vec<(u16, Vec<u8>)>) -> Vec<(u16, Vec<u8>)> {
        let mut all = [others, self.extensions.clone()].concat();
        // A second hello has a cookie too, and must keep the others in their order.
        all.sort_by_key(|&(ty, _)| self.shuffle[usize::from(ty) % self.shuffle.len()]);
        [vec![(self.grease, Vec::new())], all, vec![(self.grease ^ 0x1010, vec![0])]].concat()
    }

    /// The secret that a server's ciphertext gives. Without one it is empty.
    pub fn kem_secret(&self, ciphertext: &[u8]) -> Zeroizing<Vec<u8>> {
        let Ok(ciphertext) = ciphertext.try_into() else { return Zeroizing::default() };
        Zeroizing::new(self.kem_key.decapsulate(ciphertext)).to_vec().into()
    }
}

fn suites(Terms { mode, style, .. }: Terms) -> Vec<u16> {
    let is_of_other_version = |code: u16| (code >> 8 == 0x13) != (mode.suite.version() == Version::Tls13);
    let is_offered = |code: &u16| {
        style == HelloStyle::Browser || is_of_other_version(*code) || mode.suite.codes().contains(code)
    };
    SUITES.into_iter().filter(is_offered).collect()
}

/// The body of the `key_share` extension.
fn key_shares(grease: u16, share: Option<&Point>, kem_key: &DecapsulationKey768) -> Vec<u8> {
    let entry = |code: u16, bytes: &[u8]| [code.to_be_bytes().into(), vector(2, bytes)].concat();
    let mut entries = entry(grease, &[0]);
    for group in GROUPS {
        let point = match share.filter(|share| share.group == group) {
            Some(share) => share.bytes.clone(),
            None if GROUPS[..2].contains(&group) => Scalar::new(group, random()).point().bytes,
            None => continue,
        };
        let kem = (group == Group::X25519MlKem768).then(|| kem_key.encapsulation_key().to_bytes().to_vec());
        entries.extend(entry(group.code(), &[kem.unwrap_or_default(), point].concat()));
    }
    vector(2, &entries)
}
