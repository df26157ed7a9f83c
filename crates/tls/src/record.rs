//! Records under AES-GCM (RFC 5246 section 6.2 with RFC 5288, and RFC 8446 section 5).

use aes_gcm::{AeadInOut, Aes128Gcm, Aes256Gcm, KeyInit};

use crate::codec::vector;
use crate::error::Error;
use crate::keys::{Iv, Keys, WriteKey};
use crate::mode::Version;

/// The most content that one record holds.
pub const MAX_PLAINTEXT: usize = 16384;
/// The length of a record's header: type, version and length.
pub const HEADER_LEN: usize = 5;
const TAG_LEN: usize = 16;
/// The length of TLS 1.2's Finished message, with its header.
pub const FINISHED_LEN: usize = 16;
/// The length of an alert: its level and its description.
pub const ALERT_LEN: usize = 2;
/// The whole ChangeCipherSpec record, which goes to the server just before the client's Finished.
pub const CHANGE_CIPHER_SPEC: [u8; 6] = [20, 3, 3, 0, 1, 1];

pub(crate) const TLS12: u16 = 0x0303;

/// What a record carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum ContentType {
    /// The switch to encrypted records.
    ChangeCipherSpec = 20,
    /// An error, or the orderly close.
    Alert = 21,
    /// Handshake messages.
    Handshake = 22,
    /// HTTP.
    ApplicationData = 23,
}

impl TryFrom<u8> for ContentType {
    type Error = Error;

    fn try_from(byte: u8) -> Result<Self, Error> {
        match byte {
            20 => Ok(Self::ChangeCipherSpec),
            21 => Ok(Self::Alert),
            22 => Ok(Self::Handshake),
            23 => Ok(Self::ApplicationData),
            _ => Err(Error::Malformed("record type")),
        }
    }
}

/// How each version lays an encrypted record out.
impl Version {
    /// The sequence number of the client's first application data. In TLS 1.2, Finished comes before it.
    pub fn first_data_seq(self) -> u64 {
        match self {
            Self::Tls12 => 1,
            Self::Tls13 => 0,
        }
    }

    /// What follows the content inside a record without padding.
    pub fn trailer(self, ty: ContentType) -> Vec<u8> {
        match self {
            Self::Tls12 => Vec::new(),
            Self::Tls13 => vec![ty as u8],
        }
    }

    /// The additional data that GCM authenticates with `len` bytes of ciphertext.
    pub fn aad(self, ty: ContentType, seq: u64, len: usize) -> Vec<u8> {
        let header = |ty, len: usize| [[ty as u8, 3, 3].as_slice(), &(len as u16).to_be_bytes()].concat();
        match self {
            Self::Tls12 => [seq.to_be_bytes().to_vec(), header(ty, len)].concat(),
            Self::Tls13 => header(ContentType::ApplicationData, len + TAG_LEN),
        }
    }

    /// An encrypted record as it goes on the wire. In TLS 1.2 its explicit nonce is its sequence number.
    pub fn sealed(self, ty: ContentType, seq: u64, ciphertext: &[u8], tag: &[u8; TAG_LEN]) -> Vec<u8> {
        match self {
            Self::Tls12 => plain(ty, &[&seq.to_be_bytes(), ciphertext, tag].concat()),
            Self::Tls13 => plain(ContentType::ApplicationData, &[ciphertext, tag].concat()),
        }
    }

    /// The bytes on the wire of a record with this much content and no padding.
    pub fn record_len(self, content_len: usize) -> usize {
        HEADER_LEN
            + self.explicit_nonce_len()
            + content_len
            + self.trailer(ContentType::ApplicationData).len()
            + TAG_LEN
    }

    fn explicit_nonce_len(self) -> usize {
        match self {
            Self::Tls12 => 8,
            Self::Tls13 => 0,
        }
    }
}

/// `body` behind a record header.
pub(crate) fn plain(ty: ContentType, body: &[u8]) -> Vec<u8> {
    [vec![ty as u8, 3, 3], vector(2, body)].concat()
}

/// A record before any look at its body.
pub(crate) struct Frame<'a> {
    pub ty: ContentType,
    pub body: &'a [u8],
}

impl<'a> Frame<'a> {
    /// The record at the start of `bytes`, or `None` until all of it has come. A bad header fails at once.
    pub fn parse(bytes: &'a [u8], encrypted: Option<Version>) -> Result<Option<Self>, Error> {
        let Some((&[ty, major, minor, high, low], rest)) = bytes.split_first_chunk() else { return Ok(None) };
        let ty = ContentType::try_from(ty)?;
        // Servers put any 3.x on the records that precede the choice of version, and on alerts about it.
        if major != 3 || (encrypted.is_some() && minor != 3) {
            return Err(Error::Malformed("record version"));
        }
        let text_len = match (encrypted, ty) {
            (Some(Version::Tls12), ContentType::ChangeCipherSpec) => return Err(Error::Renegotiation),
            (Some(Version::Tls12), ContentType::ApplicationData) => 0..=MAX_PLAINTEXT,
            (Some(Version::Tls12) | None, _) => 1..=MAX_PLAINTEXT,
            (Some(Version::Tls13), ContentType::ApplicationData) => 1..=MAX_PLAINTEXT + 1,
            (Some(Version::Tls13), _) => return Err(Error::Violation("a record is not encrypted")),
        };
        let len = usize::from(u16::from_be_bytes([high, low]));
        let overhead = encrypted.map_or(0, |version| version.explicit_nonce_len() + TAG_LEN);
        if !len.checked_sub(overhead).is_some_and(|len| text_len.contains(&len)) {
            return Err(Error::Malformed("record length"));
        }
        Ok(rest.get(..len).map(|body| Self { ty, body }))
    }

    pub fn wire_len(&self) -> usize {
        HEADER_LEN + self.body.len()
    }

    /// The explicit nonce, the ciphertext and the tag of a frame that was parsed as encrypted.
    pub fn parts(&self, version: Version) -> (&'a [u8], &'a [u8], &'a [u8; TAG_LEN]) {
        let (explicit_nonce, rest) = self.body.split_at(version.explicit_nonce_len());
        let (ciphertext, tag) = rest.split_last_chunk().expect("the length was checked");
        (explicit_nonce, ciphertext, tag)
    }

    pub fn record(&self, iv: Iv, seq: u64) -> Record<'a> {
        let version = iv.version();
        let (explicit_nonce, ciphertext, tag) = self.parts(version);
        let nonce = iv.nonce(explicit_nonce.try_into().map_or(seq, u64::from_be_bytes));
        Record { version, seq, ty: self.ty, nonce, ciphertext, tag }
    }
}

/// One encrypted record, taken apart.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    /// Its layout.
    pub version: Version,
    /// Its sequence number, which is its position under its key.
    pub seq: u64,
    /// The type in its header. In TLS 1.3 that is always application data, and the true one is inside.
    pub ty: ContentType,
    /// Its whole nonce.
    pub nonce: [u8; 12],
    /// Its ciphertext, as long as its plaintext.
    pub ciphertext: &'a [u8],
    /// Its tag.
    pub tag: &'a [u8; TAG_LEN],
}

impl Record<'_> {
    /// The additional data under its tag.
    pub fn aad(&self) -> Vec<u8> {
        self.version.aad(self.ty, self.seq, self.ciphertext.len())
    }
}

/// The counter of the block that masks a record's tag. Its text's blocks count on from there.
pub const MASK_COUNTER: u32 = 1;

/// What GCM encrypts for one block of a record.
pub fn counter_block(nonce: &[u8; 12], counter: u32) -> [u8; 16] {
    let mut block = [0; 16];
    block[..12].copy_from_slice(nonce);
    block[12..].copy_from_slice(&counter.to_be_bytes());
    block
}

/// The encrypted records of one direction, from sequence number 0. A cut record is an error, and an error is
/// the last item.
#[derive(Clone)]
pub struct Records<'a> {
    rest: &'a [u8],
    iv: Iv,
    seq: u64,
}

impl<'a> Records<'a> {
    /// Walks records as they were on the wire.
    pub fn new(wire: &'a [u8], iv: Iv) -> Self {
        Self { rest: wire, iv, seq: 0 }
    }

    fn advance(&mut self, wire: &'a [u8]) -> Result<Record<'a>, Error> {
        let frame =
            Frame::parse(wire, Some(self.iv.version()))?.ok_or(Error::Malformed("record, cut short"))?;
        self.rest = &wire[frame.wire_len()..];
        self.seq += 1;
        Ok(frame.record(self.iv, self.seq - 1))
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = Result<Record<'a>, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        let wire = std::mem::take(&mut self.rest);
        (!wire.is_empty()).then(|| self.advance(wire))
    }
}

/// One direction's key and IV, for whoever holds them whole.
pub struct Cipher {
    gcm: Gcm,
    pub(crate) iv: Iv,
}

enum Gcm {
    Aes128(Box<Aes128Gcm>),
    Aes256(Box<Aes256Gcm>),
}

impl Cipher {
    /// Expands a write key.
    pub fn new(key: &WriteKey, iv: Iv) -> Self {
        let gcm = match key {
            WriteKey::Aes128(key) => Gcm::Aes128(Aes128Gcm::new((&**key).into()).into()),
            WriteKey::Aes256(key) => Gcm::Aes256(Aes256Gcm::new((&**key).into()).into()),
        };
        Self { gcm, iv }
    }

    /// Checks the record's tag, appends its content to `out`, and gives its true type. An error leaves `out`
    /// as it was.
    pub fn open(&self, record: &Record<'_>, out: &mut Vec<u8>) -> Result<ContentType, Error> {
        let start = out.len();
        out.extend_from_slice(record.ciphertext);
        let opened = self.open_in_place(record, &mut out[start..]);
        out.truncate(start + opened.as_ref().map_or(0, |&(_, len)| len));
        opened.map(|(ty, _)| ty)
    }

    /// Gives the type and the length of the content.
    fn open_in_place(&self, record: &Record<'_>, text: &mut [u8]) -> Result<(ContentType, usize), Error> {
        let nonce = (&record.nonce).into();
        let tag = record.tag.into();
        let checked = match &self.gcm {
            Gcm::Aes128(gcm) => gcm.decrypt_inout_detached(nonce, &record.aad(), (&mut *text).into(), tag),
            Gcm::Aes256(gcm) => gcm.decrypt_inout_detached(nonce, &record.aad(), (&mut *text).into(), tag),
        };
        checked.map_err(|_| Error::BadTag(record.seq))?;
        if record.version == Version::Tls12 {
            return Ok((record.ty, text.len()));
        }
        let len = text.iter().rposition(|&byte| byte != 0).ok_or(Error::Malformed("record type"))?;
        match text[len].try_into()? {
            ContentType::ChangeCipherSpec => Err(Error::Malformed("record type")),
            ty => Ok((ty, len)),
        }
    }

    /// Encrypts one record, as [`Version::sealed`] lays it out.
    pub fn seal(&self, ty: ContentType, seq: u64, content: &[u8]) -> Vec<u8> {
        self.seal_raw(ty, seq, [content, &self.iv.version().trailer(ty)].concat())
    }

    /// The same for a plaintext that already has whatever trailer and padding it is to have.
    ///
    /// # Panics
    /// If it is longer than any record.
    pub fn seal_raw(&self, ty: ContentType, seq: u64, mut text: Vec<u8>) -> Vec<u8> {
        assert!(text.len() <= MAX_PLAINTEXT + 1, "the plaintext does not fit one record");
        let version = self.iv.version();
        let nonce = self.iv.nonce(seq).into();
        let aad = version.aad(ty, seq, text.len());
        let tag = match &self.gcm {
            Gcm::Aes128(gcm) => gcm.encrypt_inout_detached(&nonce, &aad, text.as_mut_slice().into()),
            Gcm::Aes256(gcm) => gcm.encrypt_inout_detached(&nonce, &aad, text.as_mut_slice().into()),
        };
        version.sealed(ty, seq, &text, &tag.expect("a record is far below GCM's limit").into())
    }
}

impl Keys {
    /// The cipher of the client's records.
    pub fn client_cipher(&self) -> Cipher {
        Cipher::new(&self.client_key, self.client_iv)
    }

    /// The cipher of the server's records.
    pub fn server_cipher(&self) -> Cipher {
        Cipher::new(&self.server_key, self.server_iv)
    }
}
