//! The server's records: their order, their tags, and what the zero-knowledge part must show.

use blindnotary_tls::{
    Alert, Iv, MAX_RESPONSE_PLAINTEXT, Version, WriteKey,
    record::{ALERT_LEN, Cipher, ContentType, FINISHED_LEN, MASK_COUNTER, Record, Records, counter_block},
};
use ghash::{GHash, universal_hash::UniversalHash};
use serde::{Deserialize, Serialize};

use crate::error::{Error, Kind, Result};

/// How a record of TLS 1.3 ends. Only its true type tells data from a ticket, so a proof establishes that.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Ending {
    /// The true type of its content.
    pub ty: u8,
    /// How many zeros follow the type.
    pub padding: u16,
}

impl Ending {
    /// How each of these records ends. Those of TLS 1.2 have no ending.
    pub fn of_each(wire: &[u8], iv: Iv, key: &WriteKey) -> Result<Vec<Self>> {
        if iv.version() == Version::Tls12 {
            return Ok(Vec::new());
        }
        let cipher = Cipher::new(key, iv);
        let mut content = Vec::new();
        let ending = |record: std::result::Result<Record, _>| {
            let record = record.map_err(refused)?;
            content.clear();
            let ty = cipher.open(&record, &mut content).map_err(refused)? as u8;
            Ok(Self { ty, padding: (record.ciphertext.len() - content.len() - 1) as u16 })
        };
        Records::new(wire, iv).map(ending).collect()
    }
}

/// A record, with its true type and the length of its content.
pub struct Typed<'a> {
    /// The record on the wire.
    pub record: Record<'a>,
    /// The true type of its content.
    pub ty: ContentType,
    /// The bytes of its content.
    pub len: usize,
}

/// Records in the only order that one response can have. In TLS 1.2 that is Finished, data, and perhaps one
/// alert. In TLS 1.3 it is data and perhaps two alerts, with tickets anywhere.
pub struct Received<'a> {
    wire: &'a [u8],
    iv: Iv,
    /// How each record ends, in TLS 1.3.
    pub endings: Vec<Ending>,
    /// How many records there are.
    pub count: usize,
    /// The length of the application data.
    pub data_len: usize,
    /// The length of the data and the alerts together.
    pub text_len: usize,
}

impl<'a> Received<'a> {
    /// Splits `wire` into records, and checks their order.
    pub fn new(wire: &'a [u8], iv: Iv, endings: Vec<Ending>) -> Result<Self> {
        let mut received = Self::unchecked(wire, iv, endings);
        let is_tls12 = iv.version() == Version::Tls12;
        let [mut handshake_len, mut data_len, mut alert_len, mut count] = [0; 4];
        for typed in received.walk() {
            let Typed { ty, len, .. } = typed?;
            let is_open = !is_tls12 || handshake_len == FINISHED_LEN;
            let (total, in_order) = match ty {
                // In TLS 1.2 a second handshake would be a renegotiation, under keys that no notary shared.
                ContentType::Handshake if is_tls12 => {
                    let fits = handshake_len + len <= FINISHED_LEN;
                    (&mut handshake_len, fits && data_len + alert_len == 0)
                }
                ContentType::Handshake => (&mut handshake_len, true),
                ContentType::ApplicationData => (&mut data_len, is_open && alert_len == 0),
                ContentType::Alert => {
                    let fits = alert_len + len <= if is_tls12 { ALERT_LEN } else { 2 * ALERT_LEN };
                    (&mut alert_len, is_open && fits)
                }
                ContentType::ChangeCipherSpec => (&mut handshake_len, false),
            };
            *total += len;
            Kind::Response.unless(
                in_order,
                "the server's records aren't its Finished, then data, then at most one alert",
            )?;
            count += 1;
        }
        let ends = if is_tls12 { 0 } else { count };
        Kind::Format
            .unless(received.endings.len() == ends, "the proof has a wrong number of record types")?;
        let problem = format_args!("the response is larger than the limit of {MAX_RESPONSE_PLAINTEXT} bytes");
        Kind::TooLarge.unless(data_len <= MAX_RESPONSE_PLAINTEXT, problem)?;
        received.count = count;
        received.data_len = data_len;
        received.text_len = data_len + alert_len;
        if is_tls12 {
            received.check_nonces()?;
        }
        Ok(received)
    }

    /// Records that can only be walked.
    pub fn unchecked(wire: &'a [u8], iv: Iv, endings: Vec<Ending>) -> Self {
        Self { wire, iv, endings, count: 0, data_len: 0, text_len: 0 }
    }

    /// In TLS 1.2 the server chooses them.
    fn check_nonces(&self) -> Result<()> {
        let nonces = || self.iter().map(|typed| typed.record.nonce);
        if nonces().is_sorted_by(|earlier, later| earlier < later) {
            return Ok(());
        }
        let mut nonces: Vec<_> = nonces().collect();
        nonces.sort_unstable();
        let problem = "the server used a nonce twice, so its tags could be forged";
        Kind::Tag.unless(nonces.windows(2).all(|pair| pair[0] != pair[1]), problem)
    }

    fn walk(&self) -> impl Iterator<Item = Result<Typed<'a>>> {
        let mut endings = self.endings.iter();
        Records::new(self.wire, self.iv).map(move |record| {
            let record = record.map_err(refused)?;
            let len = record.ciphertext.len();
            if record.version == Version::Tls12 {
                return Ok(Typed { record, ty: record.ty, len });
            }
            let typed = endings.next().and_then(|ending| {
                let len = len.checked_sub(1 + usize::from(ending.padding))?;
                Some(Typed { record, ty: ending.ty.try_into().ok()?, len })
            });
            typed.ok_or_else(|| Kind::Format.error("the proof gives a record no type, or an impossible one"))
        })
    }

    /// The records, in order.
    pub fn iter(&self) -> impl Iterator<Item = Typed<'a>> {
        self.walk().flatten()
    }

    /// Checks every tag, and gives the data followed by the alerts.
    pub fn decrypt(&self, key: &WriteKey) -> Result<Vec<u8>> {
        let cipher = Cipher::new(key, self.iv);
        let mut handshake = Vec::new();
        let mut text = Vec::with_capacity(self.text_len);
        for Typed { record, ty, .. } in self.iter() {
            let out = if ty == ContentType::Handshake { &mut handshake } else { &mut text };
            cipher.open(&record, out).map_err(refused)?;
        }
        Ok(text)
    }

    /// H, and each record's mask: all that [`Received::check_tags`] needs.
    pub fn tag_keys(&self, key: &WriteKey) -> ([u8; 16], Vec<u8>) {
        let mut masks: Vec<_> =
            self.iter().map(|typed| counter_block(&typed.record.nonce, MASK_COUNTER)).collect();
        key.encrypt_blocks(&mut masks);
        (key.encrypt([0; 16]), masks.into_flattened())
    }

    /// Checks every tag without the key.
    pub fn check_tags(&self, hash_key: &[u8; 16], masks: &[[u8; 16]]) -> Result<()> {
        let keyed = GHash::new(hash_key.into());
        for (Typed { record, .. }, mask) in self.iter().zip(masks) {
            let mut hash = keyed.clone();
            let aad = record.aad();
            hash.update_padded(&aad);
            hash.update_padded(record.ciphertext);
            let bit_lengths = (aad.len() as u128) << 67 | (record.ciphertext.len() as u128) << 3;
            hash.update_padded(&bit_lengths.to_be_bytes());
            let expected: [u8; 16] = std::array::from_fn(|i| record.tag[i] ^ mask[i]);
            hash.verify(&expected.into()).map_err(|_| bad_tag(record.seq))?;
        }
        Ok(())
    }

    /// Whether the alerts at the end of `text` say close_notify.
    pub fn closed(&self, text: &[u8]) -> bool {
        Alert::ending(&text[self.data_len..]) == Some(Alert::CLOSE_NOTIFY)
    }
}

fn bad_tag(seq: u64) -> Error {
    Kind::Tag.error(format!("record {seq} of the response has a wrong tag"))
}

fn refused(error: blindnotary_tls::Error) -> Error {
    match error {
        blindnotary_tls::Error::BadTag(seq) => bad_tag(seq),
        error => Kind::Response.error(error),
    }
}
