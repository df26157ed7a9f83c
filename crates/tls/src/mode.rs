//! The versions, suites and groups that a notarized session can use. Stored statements number the
//! variants, so new ones go last.

use std::fmt;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256, Sha384};

/// A version of TLS.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Version {
    /// RFC 5246.
    Tls12,
    /// RFC 8446.
    Tls13,
}

impl Version {
    /// As people write it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Tls12 => "TLS 1.2",
            Self::Tls13 => "TLS 1.3",
        }
    }
}

/// A version with its cipher and hash. The kind of certificate is no part of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Suite {
    /// TLS 1.2 with ECDHE, AES-128-GCM and SHA-256, which is the cheapest.
    #[default]
    Tls12Aes128,
    /// TLS 1.2 with ECDHE, AES-256-GCM and SHA-384.
    Tls12Aes256,
    /// TLS_AES_128_GCM_SHA256.
    Tls13Aes128,
    /// TLS_AES_256_GCM_SHA384, which is the dearest.
    Tls13Aes256,
}

/// The kind of key that signs a handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Signer {
    /// ECDSA or Ed25519.
    Elliptic,
    Rsa,
}

/// A suite as the wire and the registry name it.
pub(crate) struct CipherSuite {
    pub code: u16,
    pub name: &'static str,
    pub suite: Suite,
    /// In TLS 1.3 any will do.
    pub signer: Option<Signer>,
}

const fn row(code: u16, name: &'static str, suite: Suite, signer: Option<Signer>) -> CipherSuite {
    CipherSuite { code, name, suite, signer }
}

static CIPHER_SUITES: [CipherSuite; 6] = [
    row(0xc02b, "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256", Suite::Tls12Aes128, Some(Signer::Elliptic)),
    row(0xc02f, "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256", Suite::Tls12Aes128, Some(Signer::Rsa)),
    row(0xc02c, "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384", Suite::Tls12Aes256, Some(Signer::Elliptic)),
    row(0xc030, "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384", Suite::Tls12Aes256, Some(Signer::Rsa)),
    row(0x1301, "TLS_AES_128_GCM_SHA256", Suite::Tls13Aes128, None),
    row(0x1302, "TLS_AES_256_GCM_SHA384", Suite::Tls13Aes256, None),
];

impl CipherSuite {
    pub fn find(code: u16, version: Version) -> Option<&'static Self> {
        CIPHER_SUITES.iter().find(|known| known.code == code && known.suite.version() == version)
    }
}

impl Suite {
    /// Its version.
    pub fn version(self) -> Version {
        match self {
            Self::Tls12Aes128 | Self::Tls12Aes256 => Version::Tls12,
            Self::Tls13Aes128 | Self::Tls13Aes256 => Version::Tls13,
        }
    }

    /// Bytes in a write key.
    pub fn key_len(self) -> usize {
        match self {
            Self::Tls12Aes128 | Self::Tls13Aes128 => 16,
            Self::Tls12Aes256 | Self::Tls13Aes256 => 32,
        }
    }

    /// Bytes in a digest of its hash.
    pub fn hash_len(self) -> usize {
        match self {
            Self::Tls12Aes128 | Self::Tls13Aes128 => 32,
            Self::Tls12Aes256 | Self::Tls13Aes256 => 48,
        }
    }

    pub(crate) fn hash(self, bytes: &[u8]) -> Vec<u8> {
        match self {
            Self::Tls12Aes128 | Self::Tls13Aes128 => Sha256::digest(bytes).to_vec(),
            Self::Tls12Aes256 | Self::Tls13Aes256 => Sha384::digest(bytes).to_vec(),
        }
    }

    pub(crate) fn codes(self) -> Vec<u16> {
        CIPHER_SUITES.iter().filter(|known| known.suite == self).map(|known| known.code).collect()
    }
}

/// A group for the key exchange.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Group {
    /// secp256r1, with uncompressed points.
    #[default]
    P256,
    /// RFC 7748.
    X25519,
    /// secp384r1, with uncompressed points.
    P384,
    /// ML-KEM-768 beside X25519, in TLS 1.3 only. The borrower has the ML-KEM key alone, so this group's points and
    /// scalars are those of X25519.
    X25519MlKem768,
}

impl Group {
    /// Every group.
    pub const ALL: [Self; 4] = [Self::P256, Self::X25519, Self::P384, Self::X25519MlKem768];

    /// As people write it.
    pub fn name(self) -> &'static str {
        match self {
            Self::P256 => "P-256",
            Self::X25519 => "X25519",
            Self::P384 => "P-384",
            Self::X25519MlKem768 => "X25519MLKEM768",
        }
    }

    /// Bytes in a point.
    pub fn point_len(self) -> usize {
        match self {
            Self::P256 => 65,
            Self::X25519 | Self::X25519MlKem768 => 32,
            Self::P384 => 97,
        }
    }

    /// Bytes in a scalar, and in the curve's shared secret.
    pub fn secret_len(self) -> usize {
        match self {
            Self::P256 | Self::X25519 | Self::X25519MlKem768 => 32,
            Self::P384 => 48,
        }
    }

    /// Bytes in the secret of ML-KEM, which precedes the curve's. Most groups have none.
    pub fn kem_secret_len(self) -> usize {
        if self == Self::X25519MlKem768 { 32 } else { 0 }
    }

    pub(crate) const fn code(self) -> u16 {
        match self {
            Self::P256 => 23,
            Self::X25519 => 29,
            Self::P384 => 24,
            Self::X25519MlKem768 => 0x11ec,
        }
    }

    pub(crate) fn find(code: u16, version: Version) -> Option<Self> {
        let mut modes = Mode::ALL.into_iter().filter(|mode| mode.suite.version() == version);
        modes.find(|mode| mode.group.code() == code).map(|mode| mode.group)
    }
}

/// All that the joint computation must know of a handshake before it starts. The default is the cheapest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mode {
    /// The version, the cipher and the hash.
    pub suite: Suite,
    /// The key exchange.
    pub group: Group,
}

impl Mode {
    /// Every mode.
    pub const ALL: [Self; 14] = [
        Self { suite: Suite::Tls12Aes128, group: Group::P256 },
        Self { suite: Suite::Tls12Aes128, group: Group::X25519 },
        Self { suite: Suite::Tls12Aes256, group: Group::P256 },
        Self { suite: Suite::Tls12Aes256, group: Group::X25519 },
        Self { suite: Suite::Tls13Aes128, group: Group::P256 },
        Self { suite: Suite::Tls13Aes128, group: Group::X25519 },
        Self { suite: Suite::Tls12Aes128, group: Group::P384 },
        Self { suite: Suite::Tls12Aes256, group: Group::P384 },
        Self { suite: Suite::Tls13Aes128, group: Group::P384 },
        Self { suite: Suite::Tls13Aes256, group: Group::P256 },
        Self { suite: Suite::Tls13Aes256, group: Group::X25519 },
        Self { suite: Suite::Tls13Aes256, group: Group::P384 },
        Self { suite: Suite::Tls13Aes128, group: Group::X25519MlKem768 },
        Self { suite: Suite::Tls13Aes256, group: Group::X25519MlKem768 },
    ];
}

impl fmt::Display for Mode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bits = 8 * self.suite.key_len();
        write!(f, "{} with {} and AES-{bits}-GCM", self.suite.version().name(), self.group.name())
    }
}

impl std::str::FromStr for Mode {
    type Err = String;

    /// Reads a mode as it is displayed.
    fn from_str(text: &str) -> Result<Self, String> {
        let names = Self::ALL.map(|mode| mode.to_string());
        let index = names.iter().position(|name| name == text);
        index.map(|index| Self::ALL[index]).ok_or_else(|| format!("expected one of {names:?}"))
    }
}
