//! Requirements of a server's own certificate, on top of the validation of its chain.

use std::collections::BTreeSet;

use base64::{Engine, prelude::BASE64_STANDARD};
use blindnotary_error::{Kind, Result};
use blindnotary_tls::Intermediate;

/// What the leaf certificate must be. The default accepts any that is valid for the host.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Pins {
    names: BTreeSet<String>,
    keys: BTreeSet<[u8; 32]>,
    pub(crate) intermediates: Vec<Intermediate>,
}

/// Whether a certificate with these `names` has `host` only by a wildcard.
pub(crate) fn is_by_wildcard(host: &str, names: &[String]) -> bool {
    !names.iter().any(|name| name.eq_ignore_ascii_case(host))
        && names.iter().any(|name| name.starts_with("*."))
}

impl Pins {
    /// The certificates that may complete the server's chain.
    pub fn intermediates(&self) -> &[Intermediate] {
        &self.intermediates
    }

    pub(crate) fn pins_leaf(&self) -> bool {
        !(self.names.is_empty() && self.keys.is_empty())
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = &String> {
        self.names.iter()
    }

    /// Fails if no key is pinned, and a leaf with these `names` has `host` only by a wildcard. The bank's sandbox may
    /// have a certificate with the very same names.
    pub fn check_key_pin(&self, host: &str, names: &[String]) -> std::result::Result<(), String> {
        if !self.keys.is_empty() || !is_by_wildcard(host, names) {
            return Ok(());
        }
        Err(format!(
            "the certificate names {host} only by a wildcard, as a sandbox's may. Pin the bank's key, under \
             certificate.keys in the template or with --certificate-key"
        ))
    }

    /// Adds one of the names that the leaf must have. It may then have no others.
    pub fn add_name(&mut self, name: &str) -> Result<()> {
        let valid = name.strip_prefix("*.").unwrap_or(name).parse::<blindnotary_tls::ServerName>().is_ok();
        Kind::Usage.unless(valid, format_args!("{name:?} is no name that a certificate can have"))?;
        self.names.insert(name.trim_end_matches('.').to_ascii_lowercase());
        Ok(())
    }

    /// Adds a key that the leaf may have: the SHA-256 of its SubjectPublicKeyInfo, in hexadecimal or
    /// in base64, with or without curl's `sha256//`.
    pub fn add_key(&mut self, hash: &str) -> Result<()> {
        let digits = hash.strip_prefix("sha256//").unwrap_or(hash);
        let bytes = hex::decode(digits).ok().or_else(|| BASE64_STANDARD.decode(digits).ok());
        let key = bytes.and_then(|bytes| bytes.try_into().ok()).ok_or_else(|| {
            Kind::Usage
                .error(format!("expected a public key's SHA-256 in hexadecimal or base64, not {hash:?}"))
        })?;
        self.keys.insert(key);
        Ok(())
    }

    /// Fails unless a leaf with these names meets the pin of its names.
    pub fn check_names(&self, names: &[String]) -> Result<()> {
        let names: BTreeSet<_> = names.iter().map(|name| name.to_ascii_lowercase()).collect();
        let list = |names: &BTreeSet<String>| Vec::from_iter(names.iter().cloned()).join(", ");
        Kind::Policy.unless(
            self.names.is_empty() || self.names == names,
            format_args!(
                "the server's certificate is for {}, not for exactly {}",
                list(&names),
                list(&self.names)
            ),
        )
    }

    /// Whether `key` is a pinned one, or none is pinned.
    pub fn allows_key(&self, key: &[u8; 32]) -> bool {
        self.keys.is_empty() || self.keys.contains(key)
    }

    /// Fails unless a leaf with these names and this key meets every pin.
    pub fn check(&self, names: &[String], key: &[u8; 32]) -> Result<()> {
        self.check_names(names)?;
        Kind::Policy.unless(
            self.allows_key(key),
            format_args!("the server's key, {}, isn't a pinned one", hex::encode(key)),
        )
    }
}
