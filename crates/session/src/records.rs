//! AES-GCM for the client's records, under a key that neither party knows.
//!
//! The borrower learns the request's keystream and encrypts alone. Both parties encrypt TLS 1.2's Finished,
//! so that the borrower can't send another. The hash key H and the tag masks stay shared, and the notary
//! gives its share of a tag once for each nonce, for a ciphertext that it has seen.

use blindnotary_crypto::Gf128;
use blindnotary_engine::{
    Cipher, Demand, Element, Engine, KeySize, Party, PendingPowers, Powers, Role, Secret, Stream, Wires,
    xor_bytes,
};
use blindnotary_mpc::{Error, Link};
use blindnotary_tls::record::{ContentType, FINISHED_LEN, MASK_COUNTER};
use blindnotary_tls::{Iv, Suite, Version};
use zeroize::Zeroizing;

use crate::plan::Plan;

const BLOCK: usize = 16;
const CLIENT: usize = 0;
const SERVER: usize = 1;

/// What a key schedule yields.
pub(crate) struct Derived {
    /// The client's write key, then the server's. TLS 1.3 has zeros for that.
    pub write_keys: Wires,
    /// In TLS 1.3 the borrower has zeros, until the notary tells it with the first round of AES.
    pub client_iv: Iv,
    /// None in TLS 1.3, which derives it after the release.
    pub server_iv: Option<Iv>,
    /// The client's Finished message. In TLS 1.3 that is under another key, and this is empty.
    pub finished: Vec<u8>,
}

/// The length of the ciphertext of one of the request's records.
fn text_len(version: Version, request_len: usize) -> usize {
    request_len + version.trailer(ContentType::ApplicationData).len()
}

/// The blocks to encrypt: the client's fingerprint, and in TLS 1.2 the server's; H; in TLS 1.2 Finished's tag mask
/// and keystream; and a tag mask and keystream for each of the request's records, which have these `lengths`.
fn streams(fingerprint: [u8; BLOCK], client_iv: Iv, lengths: &[usize]) -> Vec<Stream> {
    let version = client_iv.version();
    let single = |key, prefix, counter| Stream { key, prefix, counters: counter..counter + 1 };
    let record = |seq: u64, len: usize| Stream {
        key: CLIENT,
        prefix: client_iv.nonce(seq),
        counters: MASK_COUNTER..MASK_COUNTER + 1 + len.div_ceil(BLOCK) as u32,
    };
    let fingerprint = std::array::from_fn(|i| fingerprint[i]);
    let [client, server] = [CLIENT, SERVER].map(|key| single(key, fingerprint, 0));
    let hash_key = single(CLIENT, [0; 12], 0);
    let mut streams = match version {
        Version::Tls12 => vec![client, server, hash_key, record(0, FINISHED_LEN)],
        Version::Tls13 => vec![client, hash_key],
    };
    streams.extend(
        (version.first_data_seq()..).zip(lengths).map(|(seq, &len)| record(seq, text_len(version, len))),
    );
    streams
}

/// Streams of the greatest lengths, and the keys' size.
fn shape(plan: Plan) -> (KeySize, Vec<Stream>) {
    let suite = plan.mode().suite;
    let size = match suite {
        Suite::Tls12Aes128 | Suite::Tls13Aes128 => KeySize::Aes128,
        Suite::Tls12Aes256 | Suite::Tls13Aes256 => KeySize::Aes256,
    };
    (size, streams([0; BLOCK], Iv::new(suite.version(), &[0; 12]), &plan.capacities()[..plan.records()]))
}

/// A tag covers the ciphertext, one block of additional data and one of lengths.
fn highest_power(plan: Plan) -> usize {
    let [first, second] = plan.capacities();
    text_len(plan.mode().suite.version(), first.max(second)).div_ceil(BLOCK) + 2
}

/// What the parties make ahead of the keys.
pub(crate) struct Records<P = PendingPowers> {
    pub cipher: Cipher,
    powers: P,
}

/// How far the parties have got with their [`Records`]. Nothing needs those before the key schedule has ended.
pub(crate) enum PendingRecords {
    Planned(Plan),
    Started(Plan, Box<Cipher>),
    Finished(Box<Records>),
}

impl PendingRecords {
    /// Starts the S-boxes' masks, unless that has been done. The notary only sends, and the borrower only receives.
    pub async fn start(self, engine: &mut Engine, link: &mut impl Link) -> Result<Self, Error> {
        let Self::Planned(plan) = self else { return Ok(self) };
        let (size, streams) = shape(plan);
        let cipher = Box::pin(Cipher::start(engine, link, plan.towers(), size, &streams)).await?;
        Ok(Self::Started(plan, cipher.into()))
    }

    /// Does all that is left, in which each party waits for one flight of the other's.
    pub async fn finish(self, engine: &mut Engine, link: &mut impl Link) -> Result<Box<Records>, Error> {
        match self.start(engine, link).await? {
            Self::Planned(_) => unreachable!("they have been started"),
            Self::Started(plan, cipher) => {
                let powers = Box::pin(engine.powers(link, highest_power(plan))).await?;
                Ok(Box::new(Records { cipher: *cipher, powers }))
            }
            Self::Finished(records) => Ok(records),
        }
    }
}

/// The record layer once the keys exist.
pub(crate) struct Keyed {
    pub tagger: Tagger,
    /// Only in TLS 1.2.
    pub finished: Option<Nonce>,
    /// One for each record.
    pub request: Vec<Nonce>,
    /// The client's fingerprint, then in TLS 1.2 the server's. Before the release they are opened to the notary
    /// only: a cheating borrower could turn one into the key.
    pub fingerprints: Wires,
    /// H + g, which the borrower opens with its side of the check.
    pub offset: Wires,
}

/// The means to encrypt one record. Using it consumes it.
pub(crate) struct Nonce {
    version: Version,
    ty: ContentType,
    seq: u64,
    /// Of the ciphertext.
    pub len: usize,
    mask: Zeroizing<Element>,
    /// For the request, the notary's is empty.
    keystream: Secret<u8>,
}

/// Shares of the powers of H, as those of g and the public H + g.
pub(crate) struct Tagger {
    powers: Powers,
    /// In TLS 1.3 the notary has none until the check.
    pub offset: Option<Gf128>,
}

impl Records {
    pub fn demand(plan: Plan) -> Demand {
        let (size, streams) = shape(plan);
        Cipher::demand(plan.towers(), size, &streams) + Powers::demand(highest_power(plan))
    }

    /// Takes the notary's commitment to the powers, so that they are challenged with the first garbled circuit.
    pub async fn commit_powers(
        self,
        engine: &mut Engine,
        link: &mut impl Link,
    ) -> Result<Records<Powers>, Error> {
        Ok(Records { cipher: self.cipher, powers: self.powers.finish(engine, link).await? })
    }
}

impl Records<Powers> {
    pub async fn run(
        self,
        engine: &mut Engine,
        link: &mut impl Link,
        derived: &mut Derived,
        fingerprint: [u8; BLOCK],
        lengths: &[usize],
    ) -> Result<Keyed, Error> {
        let version = derived.client_iv.version();
        let mut streams = streams(fingerprint, derived.client_iv, lengths);
        let Self { cipher, powers } = self;
        // In TLS 1.3 the first record's nonce is the IV. Nothing vouches for it, and a false one shows at the release.
        let told = if version == Version::Tls13 { lengths.len() } else { 0 };
        let blocks = cipher.encrypt(engine, link, &derived.write_keys, &mut streams, told).await?;
        if let Some(first) = streams.get(streams.len() - told) {
            derived.client_iv = Iv::new(version, &first.prefix);
        }
        let bytes = |block: usize, len: usize| blocks.slice(BLOCK * block..BLOCK * block + len);
        let (keys, finished_len, mut mask_block) = match version {
            Version::Tls12 => (2, FINISHED_LEN, 5),
            Version::Tls13 => (1, 0, 2),
        };

        let fingerprints = bytes(0, keys * BLOCK);
        let offset = bytes(keys, BLOCK).reverse_bits().xor(powers.base());
        // The notary needs H + g for its first tag. In TLS 1.2 that is Finished's, which precedes the check.
        let public = match version {
            Version::Tls12 => {
                let public = Wires::concat(&[&offset, &bytes(4, finished_len)]);
                let public = engine.open(link, Role::Notary, public).await?;
                engine.catch_up(link).await?;
                engine.publish(link, public).await?
            }
            Version::Tls13 => {
                engine.catch_up(link).await?;
                engine.open(link, Role::Borrower, offset.clone()).await?.value().to_vec()
            }
        };
        let tagger = Tagger { powers, offset: public.first_chunk().copied().map(Gf128::from_bytes) };

        let nonce = |ty, seq, mask_block, len, keystream: &[u8]| {
            let mask = Element::new(&bytes(mask_block, BLOCK).reverse_bits());
            Nonce { version, ty, seq, len, mask, keystream: keystream.to_vec().into() }
        };
        let finished =
            (finished_len > 0).then(|| nonce(ContentType::Handshake, 0, 3, finished_len, &public[BLOCK..]));
        let mut request = Vec::new();
        for (seq, &length) in (version.first_data_seq()..).zip(lengths) {
            // A second record without content isn't made.
            if request.is_empty() || length > 0 {
                let len = text_len(version, length);
                let start = BLOCK * (mask_block + 1);
                let keystream = engine.open_part(link, Role::Borrower, &blocks, start..start + len).await?;
                request.push(nonce(ContentType::ApplicationData, seq, mask_block, len, &keystream));
                mask_block += 1 + len.div_ceil(BLOCK);
            }
        }
        Ok(Keyed { tagger, finished, request, fingerprints, offset })
    }
}

/// One encrypted record.
#[derive(Default)]
pub(crate) struct Encrypted {
    pub ciphertext: Vec<u8>,
    /// The whole record as it goes to the server. Empty for the notary, which never has the tag.
    pub record: Vec<u8>,
}

impl Nonce {
    /// How many bytes of content it takes.
    pub fn content_len(&self) -> usize {
        self.len - self.version.trailer(self.ty).len()
    }

    /// For a request that is shorter than the keystream that was made for it. The rest is never used.
    pub fn shorten(&mut self, content_len: usize) {
        assert!(content_len <= self.content_len(), "the length has been checked against the capacity");
        self.len = text_len(self.version, content_len);
        self.keystream.truncate(self.len);
    }

    /// The borrower's ciphertext, or as many zeros for the notary, which has no keystream.
    pub fn encrypt(&self, content: &[u8]) -> Vec<u8> {
        if self.keystream.is_empty() {
            return vec![0; self.len];
        }
        let mut ciphertext = self.keystream.to_vec();
        xor_bytes(&mut ciphertext, content);
        xor_bytes(&mut ciphertext[content.len()..], &self.version.trailer(self.ty));
        ciphertext
    }
}

impl Tagger {
    /// Encrypts and tags a message that both parties know.
    pub async fn seal_public(
        &self,
        party: &mut Party,
        link: &mut impl Link,
        nonce: Nonce,
        message: &[u8],
    ) -> Result<Encrypted, Error> {
        let ciphertext = nonce.encrypt(message);
        self.tag(party, link, nonce, ciphertext).await
    }

    /// Tags a ciphertext that both parties have.
    pub async fn tag(
        &self,
        party: &mut Party,
        link: &mut impl Link,
        nonce: Nonce,
        ciphertext: Vec<u8>,
    ) -> Result<Encrypted, Error> {
        let mut coefficients =
            ghash_coefficients(&nonce.version.aad(nonce.ty, nonce.seq, nonce.len), &ciphertext);
        shift_argument(&mut coefficients, self.offset.expect("H + g has been opened"));
        let tag = self.powers.open_sum(party, link, nonce.mask, &coefficients[1..]).await? ^ coefficients[0];
        let record = match party.role() {
            Role::Borrower => nonce.version.sealed(nonce.ty, nonce.seq, &ciphertext, &tag.to_gcm()),
            Role::Notary => Vec::new(),
        };
        Ok(Encrypted { ciphertext, record })
    }
}

/// GHASH as a polynomial in H, from the constant term up.
fn ghash_coefficients(aad: &[u8], ciphertext: &[u8]) -> Vec<Gf128> {
    let lengths = [aad, ciphertext].map(|bytes| (8 * bytes.len() as u64).to_be_bytes());
    let blocks = aad.chunks(BLOCK).chain(ciphertext.chunks(BLOCK)).chain([lengths.as_flattened(), &[]]);
    blocks
        .rev()
        .map(|block| Gf128::from_gcm(std::array::from_fn(|i| block.get(i).copied().unwrap_or(0))))
        .collect()
}

/// Turns f(x) into f(x + offset). In characteristic 2, (x + d)ᵏ is the product of x^(2ˢ) + d^(2ˢ)
/// over the set bits s of k, so one pass for each bit does it.
fn shift_argument(coefficients: &mut [Gf128], mut offset: Gf128) {
    for step in (0..=coefficients.len().ilog2()).map(|bit| 1 << bit) {
        for k in (0..coefficients.len()).filter(|k| k & step != 0) {
            coefficients[k - step] ^= coefficients[k] * offset;
        }
        offset = offset.square();
    }
}
