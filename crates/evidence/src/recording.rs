//! A session as the borrower holds it, with its keys.

use std::ops::Range;

use blindnotary_tls::{
    Iv, Keys, WriteKey,
    record::{Cipher, Record, Records},
};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    Binding, Statement,
    error::{Kind, Result},
    excerpt::Excerpt,
};
use crate::{Decryption, Ending, Evidence, Received, Transcript};

/// A session's two write keys.
#[derive(Clone, Serialize, Deserialize)]
pub struct WriteKeys {
    /// The client's write key.
    pub client: WriteKey,
    /// The server's write key.
    pub server: WriteKey,
}

impl From<&Keys> for WriteKeys {
    fn from(keys: &Keys) -> Self {
        Self { client: keys.client_key.clone(), server: keys.server_key.clone() }
    }
}

/// A session as the borrower knows it once the notary has released its share.
#[derive(Clone, Serialize, Deserialize)]
pub struct Recording {
    /// What the notary will attest.
    pub statement: Statement,
    /// The salt of [`Statement::digest`].
    pub statement_salt: [u8; 32],
    /// The salt of [`received_hash`](blindnotary_statement::received_hash).
    pub received_salt: [u8; 32],
    /// What [`Facts::binding`](blindnotary_statement::Facts::binding) is the digest of.
    pub binding: Binding,
    /// The handshake messages that the keys depend on.
    #[serde(with = "serde_bytes")]
    pub handshake: Vec<u8>,
    /// The client's Finished, as it was on the wire. Empty in TLS 1.3.
    #[serde(with = "serde_bytes")]
    pub finished_record: Vec<u8>,
    /// The request's one or two records, as they were on the wire.
    #[serde(with = "serde_bytes")]
    pub request_record: Vec<u8>,
    /// The server's encrypted records, as they were on the wire.
    #[serde(with = "serde_bytes")]
    pub records: Vec<u8>,
    /// The keys, with which anyone can read the login and the page.
    pub keys: WriteKeys,
}

/// A session's plaintext.
pub struct Texts {
    /// The client's data.
    pub request: Zeroizing<Vec<u8>>,
    /// The data, followed by the alert.
    pub response: Vec<u8>,
    /// The length of the server's data.
    pub data_len: usize,
    /// Whether close_notify follows the data.
    pub closed: bool,
}

impl Texts {
    /// The server's application data.
    pub fn data(&self) -> &[u8] {
        &self.response[..self.data_len]
    }
}

impl Recording {
    /// Checks every tag, and decrypts both directions.
    pub fn decrypt(&self) -> Result<Texts> {
        let records = Received::new(&self.records, self.statement.server_iv, self.endings()?)?;
        let iv = self.statement.client_iv;
        let mut request = Zeroizing::new(Vec::with_capacity(self.request_record.len()));
        let cipher = Cipher::new(&self.keys.client, iv);
        for (record, seq) in self.request_records()?.into_iter().zip(iv.version().first_data_seq()..) {
            cipher
                .open(&Record { seq, ..record }, &mut request)
                .map_err(|_| Kind::Statement.error("the request doesn't decrypt under the session's key"))?;
        }
        let response = records.decrypt(&self.keys.server)?;
        Ok(Texts { request, data_len: records.data_len, closed: records.closed(&response), response })
    }

    fn request_records(&self) -> Result<Vec<Record<'_>>> {
        let count = 1 + usize::from(self.statement.request_cut().is_some());
        exactly(count, &self.request_record, self.statement.client_iv)
    }

    fn endings(&self) -> Result<Vec<Ending>> {
        Ending::of_each(&self.records, self.statement.server_iv, &self.keys.server)
    }

    /// The evidence that hides these runs of the request and of the server's data.
    pub fn evidence(
        &self,
        texts: &Texts,
        in_request: &[Range<usize>],
        in_response: &[Range<usize>],
    ) -> Result<Evidence> {
        let response = if in_response.is_empty() {
            Decryption::Key(self.keys.server.clone())
        } else {
            let records = Received::unchecked(&self.records, self.statement.server_iv, self.endings()?);
            let (hash_key, masks) = records.tag_keys(&self.keys.server);
            Decryption::Part {
                hash_key,
                masks,
                endings: records.endings,
                text: Excerpt::new(&texts.response, in_response),
            }
        };
        let ciphertext =
            |records: Vec<Record>| Vec::from_iter(records.iter().flat_map(|it| it.ciphertext).copied());
        let transcript = Transcript {
            statement: self.statement.clone(),
            statement_salt: self.statement_salt,
            received_salt: self.received_salt,
            binding: self.binding.clone(),
            handshake: self.handshake.clone(),
            finished: if self.finished_record.is_empty() {
                Vec::new()
            } else {
                ciphertext(exactly(1, &self.finished_record, self.statement.client_iv)?)
            },
            request: ciphertext(self.request_records()?),
            records: self.records.clone(),
        };
        Ok(Evidence { transcript, request: Excerpt::new(&texts.request, in_request), response })
    }
}

fn exactly(count: usize, wire: &[u8], iv: Iv) -> Result<Vec<Record<'_>>> {
    let records = Records::new(wire, iv).take(count + 1).collect::<std::result::Result<Vec<_>, _>>();
    let problem = "the client's Finished must be one record, and its request as many as the statement says";
    records.ok().filter(|records| records.len() == count).ok_or_else(|| Kind::Request.error(problem))
}
