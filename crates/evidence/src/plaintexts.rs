//! A session's two plaintexts as bytes of a relation, for the layers above to read.

use blindnotary_tls::{
    Suite,
    record::{ContentType, MASK_COUNTER, counter_block},
};
use blindnotary_zk::relation::{Byte, Cipher, Key, Plain, Relation};

use crate::{Decryption, Opened, Recording, Statement, Typed, fingerprint_block};

/// Every byte that a session carried, whether disclosed or hidden.
pub struct Plaintexts {
    /// The client's data.
    pub sent: Vec<Plain>,
    /// The server's data, followed by its alerts.
    pub received: Vec<Plain>,
}

/// The block cipher of a session's records.
pub fn cipher_of(statement: &Statement) -> Cipher {
    match statement.exchange.mode().suite {
        Suite::Tls12Aes128 | Suite::Tls13Aes128 => Cipher::Aes128,
        Suite::Tls12Aes256 | Suite::Tls13Aes256 => Cipher::Aes256,
    }
}

impl Recording {
    /// The keys that [`Opened::plaintexts`] adds to a relation, in that order.
    pub fn write_keys(&self) -> [&[u8]; 2] {
        [self.keys.client.as_bytes(), self.keys.server.as_bytes()]
    }
}

impl Opened<'_> {
    /// The server's application data, with zeros where it is hidden.
    pub fn data(&self) -> &[u8] {
        &self.received.bytes[..self.records.data_len]
    }

    /// Whether close_notify follows the data.
    pub fn is_closed(&self) -> bool {
        self.records.closed(&self.received.bytes)
    }

    /// The most blocks that [`Opened::plaintexts`] adds to a relation.
    pub fn most_blocks(&self) -> usize {
        let transcript = &self.evidence.transcript;
        let (len, count) = if self.evidence.discloses_key() {
            (0, 0)
        } else {
            (transcript.records.len(), self.records.count)
        };
        (transcript.request.len() + len) / 16 + transcript.request_records().count() + count + 3
    }

    /// Claims that the attested keys decrypt the records to texts that have the disclosed bytes, and give the
    /// disclosed means of checking the tags. A disclosed key has decrypted its records already.
    pub fn plaintexts(&self, relation: &mut Relation) -> Plaintexts {
        let transcript = &self.evidence.transcript;
        let statement = &transcript.statement;

        let mut client =
            Direction::new(relation, statement, statement.client_fingerprint, self.sent.each_byte());
        for (nonce, ciphertext, len) in transcript.request_records() {
            client.record(&nonce, ciphertext, len, ContentType::ApplicationData);
        }
        let sent = client.text;

        let mut server =
            Direction::new(relation, statement, statement.server_fingerprint, self.received.each_byte());
        let Decryption::Part { hash_key, masks, .. } = &self.evidence.response else {
            return Plaintexts {
                sent,
                received: self.received.bytes.iter().copied().map(Plain::known).collect(),
            };
        };
        server.text.reserve_exact(self.records.text_len + 16);
        server.state([0; 16], *hash_key);
        for (Typed { record, ty, len }, mask) in self.records.iter().zip(masks.as_chunks().0) {
            server.state(counter_block(&record.nonce, MASK_COUNTER), *mask);
            server.record(&record.nonce, record.ciphertext, len, ty);
        }
        Plaintexts { sent, received: server.text }
    }
}

/// Decrypts the records under one key.
struct Direction<'r, Disclosed> {
    relation: &'r mut Relation,
    key: Key,
    /// Each further byte of the text, if it is disclosed.
    disclosed: Disclosed,
    text: Vec<Plain>,
}

impl<'r, Disclosed: Iterator<Item = Option<u8>>> Direction<'r, Disclosed> {
    /// Adds the key that has this fingerprint.
    fn new(
        relation: &'r mut Relation,
        statement: &Statement,
        fingerprint: [u8; 16],
        disclosed: Disclosed,
    ) -> Self {
        let key = relation.key(cipher_of(statement));
        let mut direction = Self { relation, key, disclosed, text: Vec::new() };
        direction.state(fingerprint_block(&statement.session), fingerprint);
        direction
    }

    /// Claims that the key encrypts `input` to `output`.
    fn state(&mut self, input: [u8; 16], output: [u8; 16]) {
        self.relation.block(self.key, input, output.map(Byte::Stated));
    }

    /// Adds a record with `len` bytes of content. Whatever follows them must be its type and then zeros.
    fn record(&mut self, nonce: &[u8; 12], ciphertext: &[u8], len: usize, ty: ContentType) {
        let is_text = ty != ContentType::Handshake;
        let mut known =
            if is_text { Vec::from_iter(self.disclosed.by_ref().take(len)) } else { vec![None; len] };
        known.push(Some(ty as u8));
        known.resize(ciphertext.len(), Some(0));
        let text_len = self.text.len() + if is_text { len } else { 0 };
        for ((ciphertext, known), counter) in
            ciphertext.chunks(16).zip(known.chunks(16)).zip(MASK_COUNTER + 1..)
        {
            if is_text || known.iter().any(Option::is_some) {
                let input = counter_block(nonce, counter);
                self.text.extend(self.relation.decrypt(self.key, input, ciphertext, known));
            }
        }
        self.text.truncate(text_len);
    }
}
