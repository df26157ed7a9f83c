//! Keys and signature lines as C2SP signed-note and tlog-cosignature spell them.

use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use sha2::{Digest as _, Sha256};

use crate::{Checkpoint, Cluster, Error, Origin, PublicKey, SecretKey, Signature};

/// The type of a key that signs a note's text with Ed25519.
const ED25519: u8 = 1;
/// The type of a key that signs a time and a checkpoint with Ed25519.
const COSIGNATURE_V1: u8 = 4;

fn key_id(name: &str, kind: u8, key: PublicKey) -> [u8; 4] {
    let hash = Sha256::digest([name.as_bytes(), b"\n", &[kind], &key.to_bytes()].concat());
    std::array::from_fn(|i| hash[i])
}

fn verifier_key(name: &str, kind: u8, key: PublicKey) -> String {
    let encoded = BASE64_STANDARD.encode([&[kind][..], &key.to_bytes()].concat());
    format!("{name}+{}+{encoded}", hex::encode(key_id(name, kind, key)))
}

fn encode_line(name: &str, parts: &[&[u8]]) -> String {
    format!("\u{2014} {name} {}\n", BASE64_STANDARD.encode(parts.concat()))
}

/// The line of a note that carries the `signature` of the key called `name`.
pub(crate) fn line(name: &str, key: PublicKey, signature: &Signature) -> String {
    encode_line(name, &[&key_id(name, ED25519, key), &signature.to_bytes()])
}

impl PublicKey {
    /// This key as a signed-note verifier key called `name`.
    pub fn note_verifier_key(self, name: &str) -> String {
        verifier_key(name, ED25519, self)
    }
}

impl SecretKey {
    /// A monitor's signature on a checkpoint, as a line of its note. The key is named after the origin.
    pub fn sign_note(&self, checkpoint: &Checkpoint, cluster: &Cluster, origin: Origin) -> String {
        line(&origin.line(cluster), self.public(), &self.sign(checkpoint.text(cluster, origin).as_bytes()))
    }
}

/// A witness's part, for tests.
#[cfg(feature = "testing")]
impl SecretKey {
    /// The text form of its [`WitnessKey`].
    pub fn witness_key(&self, name: &str) -> String {
        verifier_key(name, COSIGNATURE_V1, self.public())
    }

    /// The line with its signature on the checkpoint `text`, at `time` in seconds.
    pub fn cosign(&self, name: &str, time: u64, text: &str) -> String {
        let signature = self.sign(cosigned(time, text).as_bytes()).to_bytes();
        encode_line(name, &[&key_id(name, COSIGNATURE_V1, self.public()), &time.to_be_bytes(), &signature])
    }
}

/// What a witness signs.
fn cosigned(time: u64, text: &str) -> String {
    format!("cosignature/v1\ntime {time}\n{text}")
}

/// The key of a *witness*: an outsider who signs a checkpoint only if it extends the last one that it signed.
///
/// Its text form is a signed-note verifier key of type 4, `NAME+ID+KEY`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WitnessKey {
    name: String,
    key: PublicKey,
}

impl WitnessKey {
    /// The witness's name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The key without its name, which the signatures don't cover.
    pub fn key(&self) -> PublicKey {
        self.key
    }

    /// The first of `lines` that is this witness's valid signature on the checkpoint `text`, without its line break.
    pub fn find_cosignature<'a>(&self, text: &str, lines: &'a str) -> Option<&'a str> {
        lines.split('\n').find(|line| self.verify(text, line).is_some())
    }

    fn verify(&self, text: &str, line: &str) -> Option<()> {
        let encoded = line.strip_prefix("\u{2014} ")?.strip_prefix(&self.name)?.strip_prefix(' ')?;
        let bytes = BASE64_STANDARD.decode(encoded).ok()?;
        let signed = bytes.strip_prefix(&key_id(&self.name, COSIGNATURE_V1, self.key))?;
        let (time, signature) = signed.split_first_chunk()?;
        let message = cosigned(u64::from_be_bytes(*time), text);
        let signature = Signature::from_bytes(signature.try_into().ok()?);
        self.key.verify("cosignature", message.as_bytes(), &signature).ok()
    }
}

impl FromStr for WitnessKey {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let (name, rest) = text.split_once('+')?;
            let (id, key) = rest.split_once('+')?;
            let key = BASE64_STANDARD.decode(key).ok()?;
            let key = PublicKey::from_bytes(key.strip_prefix(&[COSIGNATURE_V1])?.try_into().ok()?);
            let is_name = !name.is_empty() && !name.contains(|c: char| c.is_whitespace() || c.is_control());
            let fits = is_name && id == hex::encode(key_id(name, COSIGNATURE_V1, key));
            fits.then(|| Self { name: name.into(), key })
        };
        parse()
            .ok_or(Error::Malformed("witness key: expected NAME+ID+KEY, for Ed25519 cosignatures (type 4)"))
    }
}
