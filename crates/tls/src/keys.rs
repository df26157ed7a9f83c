//! The keys of a session's records, in either version.

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128, Aes256, Block};
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::mode::Version;

/// One direction's key. It is boxed, since a move would leave behind a copy that nothing wipes.
#[derive(Clone, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
pub enum WriteKey {
    /// For AES-128.
    Aes128(Box<[u8; 16]>),
    /// For AES-256.
    Aes256(Box<[u8; 32]>),
}

impl WriteKey {
    /// # Panics
    /// Unless there are 16 or 32 bytes.
    pub fn new(bytes: &[u8]) -> Self {
        match Box::<[u8]>::from(bytes).try_into() {
            Ok(key) => Self::Aes128(key),
            Err(bytes) => Self::Aes256(bytes.try_into().expect("a key has 16 or 32 bytes")),
        }
    }

    /// Its 16 or 32 bytes.
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Aes128(key) => &key[..],
            Self::Aes256(key) => &key[..],
        }
    }

    /// Encrypts each block by itself.
    pub fn encrypt_blocks(&self, blocks: &mut [[u8; 16]]) {
        let blocks = Block::cast_slice_from_core_mut(blocks);
        match self {
            Self::Aes128(key) => Aes128::new((&**key).into()).encrypt_blocks(blocks),
            Self::Aes256(key) => Aes256::new((&**key).into()).encrypt_blocks(blocks),
        }
    }

    /// Encrypts one block.
    pub fn encrypt(&self, mut block: [u8; 16]) -> [u8; 16] {
        self.encrypt_blocks(std::slice::from_mut(&mut block));
        block
    }
}

/// What one direction's nonces are made from. It also tells how its records are laid out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Iv {
    /// The start of each nonce. The rest travels in the record.
    Tls12([u8; 4]),
    /// Each nonce, but for the record's sequence number.
    Tls13([u8; 12]),
}

impl Iv {
    /// From the start of `bytes`.
    ///
    /// # Panics
    /// If there are too few.
    pub fn new(version: Version, bytes: &[u8]) -> Self {
        match version {
            Version::Tls12 => Self::Tls12(std::array::from_fn(|i| bytes[i])),
            Version::Tls13 => Self::Tls13(std::array::from_fn(|i| bytes[i])),
        }
    }

    /// Its version.
    pub fn version(self) -> Version {
        match self {
            Self::Tls12(_) => Version::Tls12,
            Self::Tls13(_) => Version::Tls13,
        }
    }

    /// The nonce for a sequence number or, in TLS 1.2, for an explicit nonce.
    pub fn nonce(self, number: u64) -> [u8; 12] {
        let mut nonce = match self {
            Self::Tls12(start) => std::array::from_fn(|i| start.get(i).copied().unwrap_or(0)),
            Self::Tls13(whole) => whole,
        };
        nonce[4..].iter_mut().zip(number.to_be_bytes()).for_each(|(byte, number)| *byte ^= number);
        nonce
    }
}

/// A session's secrets.
#[derive(Clone)]
pub struct Keys {
    /// What TLS 1.2's Finished messages come from. TLS 1.3 has checked its own by now, and leaves this empty.
    pub master_secret: Zeroizing<Vec<u8>>,
    /// The client's write key.
    pub client_key: WriteKey,
    /// The server's write key.
    pub server_key: WriteKey,
    /// The client's IV.
    pub client_iv: Iv,
    /// The server's IV.
    pub server_iv: Iv,
}
