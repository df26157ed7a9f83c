//! TLS's big-endian, length-prefixed encoding.

use crate::Error;

/// Handshake message types.
pub(crate) mod kind {
    pub const HELLO_REQUEST: u8 = 0;
    pub const CLIENT_HELLO: u8 = 1;
    pub const SERVER_HELLO: u8 = 2;
    pub const ENCRYPTED_EXTENSIONS: u8 = 8;
    pub const CERTIFICATE: u8 = 11;
    pub const SERVER_KEY_EXCHANGE: u8 = 12;
    pub const CERTIFICATE_REQUEST: u8 = 13;
    pub const SERVER_HELLO_DONE: u8 = 14;
    pub const CERTIFICATE_VERIFY: u8 = 15;
    pub const CLIENT_KEY_EXCHANGE: u8 = 16;
    pub const FINISHED: u8 = 20;
    pub const CERTIFICATE_STATUS: u8 = 22;
    pub const KEY_UPDATE: u8 = 24;
    pub const MESSAGE_HASH: u8 = 254;
}

/// A cursor over a peer's bytes. Running short is an error that names `what` was being read.
#[derive(Clone, Copy)]
pub(crate) struct Reader<'a> {
    rest: &'a [u8],
    what: &'static str,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8], what: &'static str) -> Self {
        Self { rest: bytes, what }
    }

    pub fn rest(&self) -> &'a [u8] {
        self.rest
    }

    /// What has been read of `whole`, which this reader started with.
    pub fn read_of(&self, whole: &'a [u8]) -> &'a [u8] {
        &whole[..whole.len() - self.rest.len()]
    }

    pub fn is_empty(&self) -> bool {
        self.rest.is_empty()
    }

    pub fn malformed(&self) -> Error {
        Error::Malformed(self.what)
    }

    pub fn take(&mut self, len: usize) -> Result<&'a [u8], Error> {
        self.rest.split_off(..len).ok_or(Error::Malformed(self.what))
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Error> {
        self.take(N)?.try_into().map_err(|_| self.malformed())
    }

    pub fn u8(&mut self) -> Result<u8, Error> {
        self.array().map(u8::from_be_bytes)
    }

    pub fn u16(&mut self) -> Result<u16, Error> {
        self.array().map(u16::from_be_bytes)
    }

    /// A vector whose length takes `width` bytes.
    pub fn vector(&mut self, width: usize) -> Result<Self, Error> {
        let len = self.take(width)?.iter().fold(0, |len, &byte| len << 8 | usize::from(byte));
        Ok(Self::new(self.take(len)?, self.what))
    }

    /// A vector that fills the rest of the input.
    pub fn last_vector(mut self, width: usize) -> Result<Self, Error> {
        let vector = self.vector(width)?;
        self.end()?;
        Ok(vector)
    }

    /// The rest of the input as a list of 16-bit codes, of which there is at least one.
    pub fn codes(self) -> Result<Vec<u16>, Error> {
        match self.rest.as_chunks() {
            (codes @ [_, ..], []) => Ok(codes.iter().copied().map(u16::from_be_bytes).collect()),
            _ => Err(self.malformed()),
        }
    }

    pub fn end(self) -> Result<(), Error> {
        if self.is_empty() { Ok(()) } else { Err(self.malformed()) }
    }

    /// The body of the next handshake message, if that is of the given kind.
    pub fn optional(&mut self, kind: u8, what: &'static str) -> Result<Option<Self>, Error> {
        if self.rest.first() != Some(&kind) {
            return Ok(None);
        }
        self.what = what;
        self.u8()?;
        self.vector(3).map(Some)
    }

    /// The body of the next handshake message, which must be of the given kind.
    pub fn message(&mut self, kind: u8, what: &'static str) -> Result<Self, Error> {
        self.optional(kind, what)?.ok_or(Error::Missing(what))
    }
}

/// `body` behind a length of `width` bytes. Only our own, short, values are encoded.
pub(crate) fn vector(width: usize, body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_be_bytes()[4 - width..], body].concat()
}

/// A list of 16-bit codes behind a length of `width` bytes.
pub(crate) fn codes(width: usize, codes: &[u16]) -> Vec<u8> {
    vector(width, &codes.iter().flat_map(|code| code.to_be_bytes()).collect::<Vec<_>>())
}

/// A handshake message with its header.
pub(crate) fn message(kind: u8, body: &[u8]) -> Vec<u8> {
    [vec![kind], vector(3, body)].concat()
}
