//! Runs the interpreter and the compiled readers side by side.

use blindnotary_crypto::{Aes, Gf128, Prg};
use blindnotary_shape::{Claim, Compiled, Fault, Fields, Pick, Shape, Shown, Unmet, Value};
use blindnotary_zk::relation::{Cipher, HeadStart, Plain, Relation};

const KEY: [u8; 16] = [7; 16];

pub const CONTEXT: [u8; 32] = [0; 32];

pub struct Rng(Prg);

impl Rng {
    pub fn new(seed: usize) -> Self {
        Self(Prg::new(Gf128::from_bytes((seed as u128).to_le_bytes())))
    }

    pub fn below(&mut self, end: usize) -> usize {
        (u128::from_le_bytes(self.0.block().to_bytes()) % end as u128) as usize
    }

    pub fn one_in(&mut self, count: usize) -> bool {
        self.below(count) == 0
    }

    pub fn choose<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        (1..items.len()).for_each(|end| items.swap(end, self.below(end + 1)));
    }
}

/// A shape of one request.
pub struct Rig {
    pub text: serde_json::Value,
    pub shape: Shape,
    pub compiled: Compiled,
}

impl Rig {
    pub fn new(text: serde_json::Value) -> Self {
        let shape = Shape::parse(&text.to_string()).unwrap_or_else(|error| panic!("{error} in {text}"));
        let compiled = shape.compile().unwrap_or_else(|error| panic!("{error} in {text}"));
        Self { text, shape, compiled }
    }

    /// The interpreter's verdict, after checking that the readers accept no more, with the same values.
    /// On a single page they must also accept no less. The shape must show nothing.
    pub fn read(&self, pages: &[&[u8]], picks: &[Pick]) -> Result<Fields, Unmet> {
        let fields = self.shape.read(&[pages], picks);
        let reading = self.compiled.claim(&[pages.len()], &Shown::new()).unwrap().reading;
        let slots = reading.interpret(&Claim::texts(pages), picks);
        let texts = || pages.iter().map(|page| page.escape_ascii().to_string()).collect::<Vec<_>>();
        let case = || format!("{}\n{}\n{picks:?}\n{fields:?}\n{slots:?}", self.text, texts().join("\n"));
        match (&fields, &slots) {
            (Ok(fields), Ok(slots)) => {
                for ((name, found), slots) in fields.iter().zip(slots) {
                    let is_repeated = found.len() == 1 && slots.len() == pages.len();
                    assert!(found.len() == slots.len() || is_repeated, "{}", case());
                    for (found, slot) in found.iter().cycle().zip(slots) {
                        match &found.value {
                            Value::Text(_) => assert_eq!(found.spelling.as_bytes(), slot, "{}", case()),
                            Value::Amount(units) => assert_eq!(*units, self.units(name, slot), "{}", case()),
                            Value::Date(date) => {
                                let parts = [date.year(), date.month().into(), date.day().into()];
                                assert_eq!(parts, [0x9, 0xa, 0xb].map(|tag| part(slot, tag)), "{}", case());
                            }
                        }
                    }
                }
            }
            (Err(_), Ok(_)) => panic!("the readers accept too much: {}", case()),
            (Ok(_), Err(_)) => assert!(pages.len() > 1, "the readers refuse too much: {}", case()),
            (Err(_), Err(_)) => {}
        }
        fields
    }

    /// The amount that a slot has by the proof's rules.
    fn units(&self, name: &str, slot: &[u8]) -> i128 {
        let decimals = if self.text["fields"][name]["like"].as_str().unwrap().contains("56") { 2 } else { 0 };
        let text = std::str::from_utf8(slot).unwrap().replace([' ', '-'], "");
        let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
        let units: i128 = format!("{whole}{fraction:0<decimals$}").parse().unwrap();
        if slot.contains(&b'-') { -units } else { units }
    }

    /// What an honest borrower gets. If that is a refusal, no choice among the first and the last three
    /// opening braces may do better.
    pub fn verdict(&self, page: &str) -> Result<Fields, Unmet> {
        let pages = [page.as_bytes()];
        let picks = self.shape.pick(&[&pages]).inspect_err(|_| {
            let mut ends = braces(&pages);
            if ends.len() > 6 {
                ends.drain(3..ends.len() - 3);
            }
            for subset in 0..1 << ends.len() {
                let picks = (0..ends.len()).filter(|at| subset >> at & 1 == 1).map(|at| ends[at]);
                assert!(self.read(&pages, &picks.collect::<Vec<_>>()).is_err(), "{page}");
            }
        })?;
        Ok(self.read(&pages, &picks).unwrap())
    }

    #[track_caller]
    pub fn accepts(&self, page: &str) -> Fields {
        self.verdict(page).unwrap_or_else(|unmet| panic!("{unmet}: {page}"))
    }

    #[track_caller]
    pub fn refuses(&self, page: &str, place: &str, fault: Fault) {
        assert_eq!(self.verdict(page), Err(Unmet::At { place: place.into(), fault }), "{page}");
    }
}

fn part(slot: &[u8], tag: u8) -> i16 {
    slot.iter().filter(|&byte| byte >> 4 == tag).fold(0, |number, byte| 10 * number + i16::from(byte & 15))
}

pub fn braces(pages: &[&[u8]]) -> Vec<Pick> {
    let all =
        (0..pages.len()).flat_map(|page| (0..pages[page].len()).map(move |offset| Pick { page, offset }));
    all.filter(|pick| pages[pick.page][pick.offset] == b'{').collect()
}

/// The relation that the claim holds of these pages, which it has only encrypted.
pub fn relation(claim: Claim, pages: &[&[u8]]) -> Relation {
    let cipher = Aes::new(Gf128::from_bytes(KEY));
    let mut relation = Relation::new();
    let key = relation.key(Cipher::Aes128);
    let mut counter = 0_u128;
    let mut hide = |page: &&[u8]| -> Vec<Plain> {
        let blocks = page.chunks(16).flat_map(|text| {
            counter += 1;
            let input = counter.to_be_bytes();
            let stream = cipher.encrypt_n([Gf128::from_bytes(input)])[0].to_bytes();
            let ciphertext: Vec<u8> = text.iter().zip(stream).map(|(text, key)| text ^ key).collect();
            relation.decrypt(key, input, &ciphertext, &[])
        });
        blocks.take(page.len()).collect()
    };
    let hidden: Vec<Vec<Plain>> = pages.iter().map(&mut hide).collect();
    relation.read(claim.reading, Claim::texts(&hidden)).unwrap();
    relation
}

pub fn prove(relation: &Relation, picks: &[Pick]) -> Option<Vec<u8>> {
    relation.prove_picking(&mut HeadStart::default(), &[&KEY], picks, &CONTEXT).ok()
}
