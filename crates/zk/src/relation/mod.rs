//! What a lender's proof says about AES, and the zero-knowledge proof of it.
//!
//! A [`Relation`] lists public AES input blocks under secret keys. Output bytes may be stated, and the
//! plaintext bytes that they hide may be required to have a [`Shape`] or to equal others.
//! `docs/spec/zero-knowledge.md` specifies the proof.
//!
//! ```
//! use aes::cipher::{BlockCipherEncrypt, KeyInit};
//! use blindnotary_zk::relation::{ByteSet, Cipher, Relation, Shape};
//!
//! let secret = [7; 16];
//! let input = [1; 16];
//! let context = [0; 32];
//! let mut keystream = input.into();
//! aes::Aes128::new(&secret.into()).encrypt_block(&mut keystream);
//! let ciphertext: Vec<u8> = b"id=4711;id=4711".iter().zip(keystream).map(|(text, key)| text ^ key).collect();
//!
//! // The text starts with `id=`, and then holds the same four digits twice.
//! let mut relation = Relation::new();
//! let key = relation.key(Cipher::Aes128);
//! let text = relation.decrypt(key, input, &ciphertext, &b"id=".map(Some));
//! relation.require(Shape::within(ByteSet::of(b"0123456789")), &text[3..7]);
//! relation.equal(&text[3..7], &text[11..15]);
//!
//! let proof = relation.prove(&[&secret], &context)?;
//! relation.verify(&context, &proof)?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod algebra;
mod amount;
mod automaton;
mod cipher;
mod circuit;
mod commitments;
mod constraints;
mod error;
mod head_start;
mod languages;
mod layout;
mod prover;
pub mod reading;
mod rounds;
mod scan;
mod scratch;
mod shape;
mod statement;
#[cfg(test)]
mod tests;
mod total;
mod transcript;
mod verifier;
mod witness;

use std::borrow::Borrow;
use std::sync::Arc;

use blindnotary_crypto::Prg;

pub use amount::{Amount, AmountError, MAX_NUMBER_LEN};
pub use automaton::{Automaton, MAX_STATES, TooManyStates};
pub use cipher::Cipher;
pub use error::{ProveError, VerifyError};
pub use head_start::HeadStart;
pub use languages::{Container, JSON_REST_DEPTH};
use layout::Layout;
use reading::{Pick, Plan, Reading, ReadingError};
pub use shape::{ByteSet, Shape};
pub use total::{Term, Total};

/// The most blocks that one proof covers: 8 MiB of text.
pub const MAX_BLOCKS: usize = 1 << 19;

/// The same for [`Relation::version_1`]: 2 MiB.
pub const MAX_BLOCKS_V1: usize = 1 << 17;

/// A secret key, made by [`Relation::key`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Key(u32);

impl Key {
    /// The client's write key in [`Relation::version_1`].
    pub const CLIENT: Self = Self(0);
    /// The server's write key in [`Relation::version_1`].
    pub const SERVER: Self = Self(1);

    /// How many keys the relation had before this one.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// A plaintext byte, from [`Relation::decrypt`] or known to all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
// There is one for each byte of a page or a document.
#[repr(Rust, packed)]
pub struct Plain {
    /// The position of its keystream byte, which is 16 times the block's number plus the place.
    at: u32,
    /// What is added to that byte.
    offset: u8,
}

impl Plain {
    const NO_KEYSTREAM: u32 = u32::MAX;

    /// A public byte.
    pub const fn known(byte: u8) -> Self {
        Self { at: Self::NO_KEYSTREAM, offset: byte }
    }

    fn output(self) -> Option<usize> {
        (self.at != Self::NO_KEYSTREAM).then_some(self.at as usize)
    }
}

/// A run of hidden plaintext bytes, made by [`Relation::run`] or [`Relation::require`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Run(u32);

impl Run {
    /// How many runs the relation had before this one.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// What the relation says about one byte of a block's AES output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Byte {
    /// The output byte has this value. For disclosed text that is ciphertext xor plaintext.
    Stated(u8),
    /// Nothing is said or revealed.
    Free,
    /// The output byte xor `ciphertext` is the next byte of `run`.
    Hidden {
        /// The run that the plaintext byte extends.
        run: Run,
        /// The public ciphertext byte.
        ciphertext: u8,
    },
}

/// The proof's first byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Version {
    /// Two keys of AES-128. Every output byte that isn't stated is committed.
    One = 1,
    #[default]
    Two = 2,
}

/// A public claim about secret AES keys. Prover and verifier must build it by the same calls.
///
/// It says only that *some* keys fit, so state a whole block under each key that must be a certain one.
/// Methods may panic on a [`Key`], [`Run`] or [`Plain`] of another relation.
#[derive(Clone, Debug, Default)]
pub struct Relation {
    version: Version,
    ciphers: Vec<Cipher>,
    blocks: Vec<Block>,
    runs: Vec<Text>,
    /// Pairs of equal bytes.
    equal: Vec<[Plain; 2]>,
    reading: Option<Arc<Plan>>,
}

#[derive(Clone, Debug)]
struct Block {
    key: Key,
    input: [u8; 16],
    /// Zero where the byte is secret.
    stated: [u8; 16],
    /// Bit `j` is set if output byte `j` is not stated.
    secret: u16,
}

impl Block {
    fn secret_places(&self) -> impl Iterator<Item = usize> {
        (0..16).filter(|place| self.secret >> place & 1 == 1)
    }

    /// Each stated byte of block number `index` plus its output byte, which should give zero.
    fn stated_bytes(&self, index: usize) -> impl Iterator<Item = Plain> {
        let places = (0..16).filter(|place| self.secret >> place & 1 == 0);
        places.map(move |place| Plain { at: (16 * index + place) as u32, offset: self.stated[place] })
    }
}

#[derive(Clone, Debug)]
struct Text {
    shape: Shape,
    bytes: Vec<Plain>,
}

impl Relation {
    /// A relation that has no keys, and claims nothing yet.
    pub fn new() -> Self {
        Self::default()
    }

    /// A relation as stored proofs of version 1 have it, with [`Key::CLIENT`] and [`Key::SERVER`].
    ///
    /// It takes only [`Relation::run`] and [`Relation::block`], and panics on the other ways to add to it.
    pub fn version_1() -> Self {
        Self { version: Version::One, ciphers: vec![Cipher::Aes128; 2], ..Self::default() }
    }

    /// Adds a secret key.
    pub fn key(&mut self, cipher: Cipher) -> Key {
        assert_eq!(self.version, Version::Two);
        self.ciphers.push(cipher);
        Key(self.ciphers.len() as u32 - 1)
    }

    /// Starts an empty run. Its bytes are the [`Byte::Hidden`] that name it, in the order they are added.
    pub fn run(&mut self, shape: Shape) -> Run {
        self.runs.push(Text { shape, bytes: Vec::new() });
        Run(self.runs.len() as u32 - 1)
    }

    /// Claims that `key` encrypts `input` to `output`. A wholly free block claims nothing and is dropped.
    pub fn block(&mut self, key: Key, input: [u8; 16], output: [Byte; 16]) {
        if output != [Byte::Free; 16] {
            self.push(key, input, output);
        }
    }

    fn push(&mut self, key: Key, input: [u8; 16], output: [Byte; 16]) {
        let mut block = Block { key, input, stated: [0; 16], secret: 0 };
        for (place, byte) in output.into_iter().enumerate() {
            match byte {
                Byte::Stated(value) => block.stated[place] = value,
                Byte::Hidden { run, ciphertext } => {
                    let plain = self.plain(place, ciphertext);
                    self.runs[run.index()].bytes.push(plain);
                }
                Byte::Free => {}
            }
            block.secret |= u16::from(!matches!(byte, Byte::Stated(_))) << place;
        }
        self.blocks.push(block);
    }

    /// A byte that the next block decrypts.
    fn plain(&self, place: usize, ciphertext: u8) -> Plain {
        Plain { at: (16 * self.blocks.len() + place) as u32, offset: ciphertext }
    }

    /// Adds the block whose keystream, `key`'s encryption of `input`, decrypts up to 16 bytes of
    /// `ciphertext`, and claims that the plaintext has the bytes in `shown`. Returns the plaintext's bytes,
    /// followed by known zeros.
    pub fn decrypt(
        &mut self,
        key: Key,
        input: [u8; 16],
        ciphertext: &[u8],
        shown: &[Option<u8>],
    ) -> [Plain; 16] {
        assert!(self.version == Version::Two && shown.len() <= ciphertext.len() && ciphertext.len() <= 16);
        let mut output = [Byte::Free; 16];
        let mut text = [Plain::known(0); 16];
        for (place, &ciphertext) in ciphertext.iter().enumerate() {
            text[place] = self.plain(place, ciphertext);
            if let Some(&Some(byte)) = shown.get(place) {
                output[place] = Byte::Stated(ciphertext ^ byte);
                text[place] = Plain::known(byte);
            }
        }
        self.push(key, input, output);
        text
    }

    /// Claims that `text` has `shape`. A byte may be in any number of runs.
    pub fn require(&mut self, shape: Shape, text: impl IntoIterator<Item: Borrow<Plain>>) -> Run {
        assert_eq!(self.version, Version::Two);
        let run = self.run(shape);
        self.runs[run.index()].bytes.extend(text.into_iter().map(|plain| *plain.borrow()));
        run
    }

    /// Claims that two texts are equal, which is false if their lengths differ. It adds nothing to the proof.
    pub fn equal(
        &mut self,
        left: impl IntoIterator<Item: Borrow<Plain>>,
        right: impl IntoIterator<Item: Borrow<Plain>>,
    ) {
        assert_eq!(self.version, Version::Two);
        let left: Vec<Plain> = left.into_iter().map(|plain| *plain.borrow()).collect();
        let right: Vec<Plain> = right.into_iter().map(|plain| *plain.borrow()).collect();
        if left.len() != right.len() {
            self.equal.push([Plain::known(0), Plain::known(1)]);
        }
        self.equal.extend(left.into_iter().zip(right).map(<[Plain; 2]>::from));
    }

    /// Claims that `reading` holds of `pages`, which are as many as its readers. A page may mix hidden and
    /// known bytes, from any blocks under any keys. Panics if the relation already has a reading.
    pub fn read(&mut self, reading: Reading, pages: Vec<Vec<Plain>>) -> Result<(), ReadingError> {
        assert!(self.version == Version::Two && self.reading.is_none());
        self.reading = Some(Arc::new(Plan::new(reading, pages)?));
        Ok(())
    }

    /// How many blocks the proof covers.
    pub fn blocks(&self) -> usize {
        self.blocks.len()
    }

    /// The rounds of the longest cipher.
    fn rounds(&self) -> usize {
        self.ciphers.iter().map(|cipher| cipher.rounds()).fold(Cipher::Aes128.rounds(), usize::max)
    }

    /// The positions of the output bytes that aren't stated.
    fn secret_positions(&self) -> Vec<u32> {
        let blocks = self.blocks.iter().enumerate();
        blocks
            .flat_map(|(index, block)| block.secret_places().map(move |place| (16 * index + place) as u32))
            .collect()
    }

    fn max_blocks(&self) -> usize {
        match self.version {
            Version::One => MAX_BLOCKS_V1,
            Version::Two => MAX_BLOCKS,
        }
    }

    /// The exact length of every proof of this relation.
    pub fn proof_len(&self) -> usize {
        Layout::of(self).proof_len()
    }

    /// Proves the relation with fresh randomness, given the value of each key in order, and checks the proof.
    ///
    /// `context` is bound into the proof: pass a digest of everything that the proof travels with.
    pub fn prove(&self, keys: &[&[u8]], context: &[u8; 32]) -> Result<Vec<u8>, ProveError> {
        self.prove_from(&mut HeadStart::default(), keys, context)
    }

    /// [`Relation::prove`], which uses up what it can of `head_start`.
    pub fn prove_from(
        &self,
        head_start: &mut HeadStart,
        keys: &[&[u8]],
        context: &[u8; 32],
    ) -> Result<Vec<u8>, ProveError> {
        self.prove_picking(head_start, keys, &[], context)
    }

    /// [`Relation::prove_from`], with the secret `picks` under which the relation's [`Reading`] holds.
    pub fn prove_picking(
        &self,
        head_start: &mut HeadStart,
        keys: &[&[u8]],
        picks: &[Pick],
        context: &[u8; 32],
    ) -> Result<Vec<u8>, ProveError> {
        if self.blocks() > self.max_blocks() {
            return Err(ProveError::TooLarge { blocks: self.blocks(), limit: self.max_blocks() });
        }
        if !keys.iter().map(|key| key.len()).eq(self.ciphers.iter().map(|cipher| cipher.key_len())) {
            return Err(ProveError::WrongKeys);
        }
        let layout = Layout::of(self);
        let (witness, broken) = witness::Witness::new(self, &layout, keys, picks);
        if let Some(error) = broken {
            return Err(error);
        }
        let statement = statement::digest(self, context);
        let forest = head_start.take(layout.forest, &mut Prg::from_os());
        let made = prover::prove(self, &layout, &witness, &statement, forest);
        drop(witness);
        made.checked(self, &layout, &statement).ok_or(ProveError::Faulty)
    }

    /// Checks a proof that [`Relation::prove`] made for an equal relation and context.
    pub fn verify(&self, context: &[u8; 32], proof: &[u8]) -> Result<(), VerifyError> {
        if self.blocks() > self.max_blocks() {
            return Err(VerifyError::TooLarge { blocks: self.blocks(), limit: self.max_blocks() });
        }
        let layout = Layout::of(self);
        verifier::Transcript::read(self, &layout, &statement::digest(self, context), proof)?
            .check(self, &layout)
    }
}
