//! Seeded relations, with the `aes` crate as the reference.

mod automata;
mod encoding;
mod head_start;
pub mod hiding;
mod honest;
mod keys;
mod lying;
mod scanning;
mod shapes;
mod totals;

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use blindnotary_crypto::{Gf128, Prg};

use super::head_start::Salted;
use super::statement::digest;
use super::witness::Witness;
use super::*;

pub const CONTEXT: [u8; 32] = [9; 32];

pub const LINE: Shape = Shape::Without(ByteSet::of(b"\r\n"));

fn at_least(amount: &str) -> Shape {
    Shape::AtLeast(amount.parse().unwrap())
}

pub const REFUSED: Result<(), VerifyError> = Err(VerifyError::Invalid);

const VERSIONS: [Version; 2] = [Version::One, Version::Two];

pub fn encrypt(key: &[u8], input: [u8; 16]) -> [u8; 16] {
    let mut block = input.into();
    match aes::Aes128::new_from_slice(key) {
        Ok(cipher) => cipher.encrypt_block(&mut block),
        Err(_) => aes::Aes256::new_from_slice(key).unwrap().encrypt_block(&mut block),
    }
    block.into()
}

/// Every text of up to `len` bytes from `alphabet`.
fn texts(alphabet: &str, len: usize) -> Vec<String> {
    let Some(shorter) = len.checked_sub(1) else { return vec![String::new()] };
    let tails = texts(alphabet, shorter);
    let longer = alphabet.chars().flat_map(|head| tails.iter().map(move |tail| format!("{head}{tail}")));
    longer.chain([String::new()]).collect()
}

/// A relation under construction, with its keys.
pub struct Case {
    pub relation: Relation,
    pub keys: Vec<Vec<u8>>,
    pub prg: Prg,
}

impl Case {
    /// With two keys of AES-128.
    pub fn new(seed: u128) -> Self {
        let mut case = Self { relation: Relation::new(), keys: Vec::new(), prg: Prg::new(Gf128(seed)) };
        case.key(Cipher::Aes128);
        case.key(Cipher::Aes128);
        case
    }

    fn in_version(mut self, version: Version) -> Self {
        self.relation.version = version;
        self
    }

    pub fn key(&mut self, cipher: Cipher) -> Key {
        let blocks = std::iter::repeat_with(|| self.prg.block().to_bytes());
        self.keys.push(blocks.take(cipher.key_len() / 16).flatten().collect());
        self.relation.key(cipher)
    }

    /// Adds blocks that decrypt to `text`, and claims nothing about it.
    pub fn text(&mut self, key: Key, text: &[u8]) -> Vec<Plain> {
        let mut bytes = Vec::new();
        for piece in text.chunks(16) {
            let input = self.prg.block().to_bytes();
            let keystream = encrypt(&self.keys[key.index()], input);
            let ciphertext: Vec<u8> = piece.iter().zip(keystream).map(|(text, key)| text ^ key).collect();
            bytes.extend(&self.relation.decrypt(key, input, &ciphertext, &[])[..piece.len()]);
        }
        bytes
    }

    pub fn layout(&self) -> Layout {
        Layout::of(&self.relation)
    }

    /// `blocks` blocks under both keys, with a mix of stated and free bytes, then one run of each shape.
    fn mixed(seed: u128, blocks: usize) -> Self {
        let mut case = Self::new(seed);
        for _ in 0..blocks {
            let key = [Key::CLIENT, Key::SERVER][case.below(2)];
            let free = case.below(1 << 15);
            case.block(
                key,
                |place, byte| if free >> place & 1 == 1 { Byte::Free } else { Byte::Stated(byte) },
            );
        }
        case.hide(LINE, b"session=8f1c2a; theme=dark");
        case.hide(Shape::JsonString, br#"a \"b\" \\"#);
        case.hide(at_least("1000"), b"1234.50");
        case
    }

    pub fn below(&mut self, bound: usize) -> usize {
        (self.prg.block().0 % bound as u128) as usize
    }

    /// Adds a random block; `describe` gets each output byte's place and value.
    fn block(&mut self, key: Key, describe: impl Fn(usize, u8) -> Byte) {
        let input = self.prg.block().to_bytes();
        let output = encrypt(&self.keys[key.index()], input);
        self.relation.block(key, input, std::array::from_fn(|place| describe(place, output[place])));
    }

    /// Adds blocks that hide `text` as one run.
    fn hide(&mut self, shape: Shape, text: &[u8]) -> Run {
        let run = self.relation.run(shape);
        self.extend(run, text);
        run
    }

    fn extend(&mut self, run: Run, text: &[u8]) {
        for piece in text.chunks(13) {
            self.block(Key::SERVER, |place, byte| match piece.get(place) {
                Some(plain) => Byte::Hidden { run, ciphertext: byte ^ plain },
                None => Byte::Stated(byte),
            });
        }
    }

    fn prove(&self) -> Result<Vec<u8>, ProveError> {
        self.relation.prove(&self.keys.iter().map(Vec::as_slice).collect::<Vec<_>>(), &CONTEXT)
    }

    fn witness(&self) -> Witness {
        self.witness_picking(&[]).0
    }

    pub fn witness_picking(&self, picks: &[Pick]) -> (Witness, Option<ProveError>) {
        let keys: Vec<&[u8]> = self.keys.iter().map(Vec::as_slice).collect();
        Witness::new(&self.relation, &self.layout(), &keys, picks)
    }

    /// Proves with seeded randomness, whether or not `witness` is good.
    pub fn force(&mut self, witness: &Witness) -> Vec<u8> {
        self.make(witness).proof
    }

    fn make(&mut self, witness: &Witness) -> prover::Made {
        prover::prove(
            &self.relation,
            &self.layout(),
            witness,
            &digest(&self.relation, &CONTEXT),
            Salted::grow(self.layout().forest, &mut self.prg),
        )
    }

    /// The verifier's verdict, with which the prover's own check must agree.
    pub fn verdict_on(&mut self, witness: &Witness) -> Result<(), VerifyError> {
        let made = self.make(witness);
        let verdict = self.relation.verify(&CONTEXT, &made.proof);
        let checked = made.checked(&self.relation, &self.layout(), &digest(&self.relation, &CONTEXT));
        assert_eq!(checked.is_some(), verdict.is_ok());
        verdict
    }

    fn verdict(&mut self) -> Result<(), VerifyError> {
        self.verdict_on(&self.witness())
    }
}
