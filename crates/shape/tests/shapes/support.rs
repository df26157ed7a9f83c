//! Runs the interpreter and the compiled readers side by side.

use blindnotary_crypto::{Aes, Gf128, Prg};
use blindnotary_shape::{
    Claim, ClaimError, Compiled, Fault, Fields, Page, Pages, Pick, Shape, Shown, Unmet, Value, public_headers,
};
use blindnotary_zk::relation::reading::Room;
use blindnotary_zk::relation::{Cipher, HeadStart, Plain, Relation};

use crate::mend;

const KEY: [u8; 16] = [7; 16];

pub const CONTEXT: [u8; 32] = [0; 32];

pub const HEAD: &[u8] = b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n";

/// Pages with these bodies and the plainest head.
pub fn plain<'a>(bodies: &[&'a [u8]]) -> Vec<Page<&'a [u8]>> {
    bodies.iter().map(|&body| Page { head: HEAD, body, cursor: b"" }).collect()
}

/// Parses a shape whose requests expect JSON unless they say otherwise.
pub fn parse(text: &serde_json::Value) -> Result<Shape, blindnotary_shape::ShapeError> {
    let mut text = text.clone();
    for request in text["requests"].as_array_mut().unwrap() {
        request.as_object_mut().unwrap().entry("content_type").or_insert("application/json".into());
    }
    blindnotary_markup::parse(&text.to_string())
}

/// The verdict without its spot, which depends on what is free.
pub fn reported<T>(verdict: Result<T, Unmet>) -> Result<T, Unmet> {
    verdict.map_err(|unmet| match unmet {
        Unmet::At { place, fault, .. } => at(&place, fault),
        other => other,
    })
}

pub fn at(place: &str, fault: Fault) -> Unmet {
    Unmet::At { place: place.into(), fault, spot: None }
}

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

/// A shape, compiled. Methods that take bodies are for shapes of one request.
pub struct Rig {
    pub text: serde_json::Value,
    pub shape: Shape,
    pub compiled: Compiled,
    /// Whether pages may spell one date or amount differently, which only the interpreter allows.
    pub may_respell: bool,
}

impl Rig {
    pub fn new(text: serde_json::Value) -> Self {
        let shape = parse(&text).unwrap_or_else(|error| panic!("{error} in {text}"));
        let compiled = shape.compile().unwrap_or_else(|error| panic!("{error} in {text}"));
        Self { text, shape, compiled, may_respell: false }
    }

    pub fn claim(&self, pages: &Pages, shown: &Shown) -> Result<Claim, ClaimError> {
        let headers = |page: &Page<&[u8]>| public_headers(page.head).or(public_headers(HEAD)).unwrap();
        self.compiled.claim(
            &Vec::from_iter(pages.iter().map(|pages| pages.iter().map(headers).collect())),
            shown,
            u64::MAX,
        )
    }

    pub fn pick(&self, bodies: &[&[u8]]) -> Result<Vec<Pick>, Unmet> {
        reported(self.shape.pick(&[plain(bodies)]))
    }

    pub fn read(&self, bodies: &[&[u8]], picks: &[Pick]) -> Result<Fields, Unmet> {
        self.compare(&[plain(bodies)], picks)
    }

    /// What an honest borrower gets, from the interpreter and the readers alike.
    pub fn honest(&self, pages: &Pages) -> Result<Fields, Unmet> {
        let picks = reported(self.shape.pick(pages));
        let fields = self.compare(pages, picks.as_deref().unwrap_or_default());
        picks.and(fields)
    }

    /// The interpreter's verdict, after checking that the readers accept no more, with the same values,
    /// unless a page isn't JSON. On a single page they must also accept no less.
    pub fn compare(&self, pages: &Pages, picks: &[Pick]) -> Result<Fields, Unmet> {
        let fields = reported(self.shape.read(pages, picks));
        let shown = fields.as_ref().map(|fields| self.compiled.shown(fields)).unwrap_or_default();
        let Ok(Claim { mut reading, .. }) = self.claim(pages, &shown) else {
            return Err(fields.unwrap_err());
        };
        if pages.iter().flatten().any(|page| public_headers(page.head).is_none()) {
            // A liar would state whatever headers the reader finds. Their room and their check are the last.
            *reading.fields.last_mut().unwrap() = Room { width: 256, values: 0..=64 };
            reading.checks.pop();
        }
        let texts = self.compiled.texts(pages.to_vec());
        let slots = reading.interpret(&texts, picks);
        let texts = || texts.iter().map(|text| text.escape_ascii().to_string()).collect::<Vec<_>>();
        let case = || format!("{}\n{}\n{picks:?}\n{fields:?}\n{slots:?}", self.text, texts().join("\n"));
        let count = pages.iter().flatten().count();
        match (&fields, &slots) {
            (Ok(fields), Ok(slots)) => {
                for ((name, found), slots) in fields.iter().zip(slots) {
                    assert!(
                        found.len() == slots.len() || found.len() == 1 && slots.len() <= count,
                        "{}",
                        case()
                    );
                    let mut pairs = found.iter().cycle().zip(slots);
                    assert!(pairs.all(|(found, slot)| self.agrees(name, found, slot)), "{name}: {}", case());
                }
            }
            (Err(Unmet::At { fault: Fault::NotJson, .. }), Ok(_)) => {
                let is_mended =
                    |page: &Page<&[u8]>| mend::mended(&self.text["requests"][0], page.body).is_some();
                assert!(pages[0].iter().all(is_mended), "a held part is malformed: {}", case());
            }
            (Err(_), Ok(_)) => panic!("the readers accept too much: {}", case()),
            (Ok(_), Err(_)) => {
                assert!(count > 1 && self.may_respell, "the readers refuse too much: {}", case())
            }
            (Err(_), Err(_)) => {}
        }
        fields
    }

    /// Whether the proof's checks take `slot` for this value.
    fn agrees(&self, name: &str, found: &blindnotary_shape::Found, slot: &[u8]) -> bool {
        // A copy of the link has further words in its name.
        let kind = &self.text["fields"][name.split(' ').next().unwrap()]["type"];
        match &found.value {
            Value::Text(text) if kind == "id" => {
                slot.iter().copied().filter(|&byte| byte != 0).eq(text.bytes())
            }
            Value::Text(_) => is_spelling(slot, &found.spelling) || kind == "word" && slot.is_empty(),
            // Tests of exponents compare the value with tight bounds.
            Value::Amount(_) if slot.contains(&blindnotary_zk::relation::reading::EXPONENT) => true,
            Value::Amount(units) => *units == self.units(name, slot),
            Value::Date(_) if slot.is_ascii() => {
                found.spelling.contains(str::from_utf8(slot).unwrap().trim_matches('\0'))
            }
            Value::Date(date) => {
                let month = slot.iter().rfind(|&byte| byte >> 4 == 0xa).map(|byte| (byte & 15) as i8);
                [0, 1970].contains(&(date.year() - part(slot, 0x9)))
                    && (month, part(slot, 0xb)) == (Some(date.month()), date.day().into())
            }
        }
    }

    /// The amount that a slot has by the proof's rules.
    fn units(&self, name: &str, slot: &[u8]) -> i128 {
        let decimals = if self.text["fields"][name]["like"].as_str().unwrap().contains("56") { 2 } else { 0 };
        let text = std::str::from_utf8(slot).unwrap().replace(|c: char| c != '.' && !c.is_ascii_digit(), "");
        let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
        let units: i128 = format!("{whole}{fraction:0<decimals$}").parse().unwrap();
        if slot.contains(&b'-') { -units } else { units }
    }

    /// What an honest borrower gets. If that is a refusal, no choice among the first and the last three
    /// opening braces may do better.
    pub fn verdict(&self, page: &str) -> Result<Fields, Unmet> {
        let pages = [page.as_bytes()];
        let picks = self.pick(&pages).inspect_err(|_| {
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

    /// Reads a page in which a `^` stands before each picked byte.
    pub fn marked(&self, marked: &str) -> Result<Fields, Unmet> {
        let picks = marked
            .match_indices('^')
            .enumerate()
            .map(|(earlier, (at, _))| Pick { page: 0, offset: at - earlier });
        self.read(&[marked.replace('^', "").as_bytes()], &Vec::from_iter(picks))
    }

    /// Compares the interpreter and the readers on near misses of an accepted page and of its picks.
    pub fn vary(&self, page: &str) {
        let rng = &mut Rng::new(0);
        let honest = self.pick(&[page.as_bytes()]).unwrap();
        for offset in 0..page.len() {
            let mut picks = std::collections::BTreeSet::from([Pick { page: 0, offset }]);
            picks = &picks ^ &honest.iter().copied().collect();
            let mut picks = Vec::from_iter(picks);
            drop(self.read(&[page.as_bytes()], &picks));
            picks.retain(|pick| pick.offset == offset || !rng.one_in(3));
            drop(self.read(&[page.as_bytes()], &picks));
        }
        for _ in 0..1500 {
            let mut varied = page.as_bytes().to_vec();
            crate::generate::mutate(rng, &mut varied);
            let same = varied.iter().zip(page.bytes()).take_while(|(new, old)| *new == old).count();
            let moved = |&Pick { offset, .. }: &Pick| Pick {
                page: 0,
                offset: if offset < same {
                    offset
                } else {
                    (offset + varied.len()).saturating_sub(page.len())
                },
            };
            drop(self.read(&[&varied], &Vec::from_iter(honest.iter().map(moved))));
            drop(self.honest(&[plain(&[&varied])]));
        }
    }

    #[track_caller]
    pub fn accepts(&self, page: &str) -> Fields {
        self.verdict(page).unwrap_or_else(|unmet| panic!("{unmet}: {page}"))
    }

    #[track_caller]
    pub fn refuses(&self, page: &str, place: &str, fault: Fault) {
        assert_eq!(self.verdict(page), Err(at(place, fault)), "{page}");
    }
}

/// Whether `slot` has this spelling. If a string's JSON has its field, a filler and a high bit stand for a backslash.
fn is_spelling(slot: &[u8], spelling: &str) -> bool {
    let mut pieces = slot.strip_suffix(b"\0").unwrap_or(slot).split(|&byte| byte == 0);
    let first = pieces.next().unwrap().to_vec();
    let unmarked = |byte: u8| if byte == 0xff { b'\\' } else { byte ^ 0x80 };
    let text =
        pieces.fold(first, |text, piece| [&text[..], &[b'\\', unmarked(piece[0])], &piece[1..]].concat());
    text == spelling.as_bytes()
}

fn part(slot: &[u8], tag: u8) -> i16 {
    slot.iter().filter(|&byte| byte >> 4 == tag).fold(0, |number, byte| 10 * number + i16::from(byte & 15))
}

pub fn braces(pages: &[&[u8]]) -> Vec<Pick> {
    let all =
        (0..pages.len()).flat_map(|page| (0..pages[page].len()).map(move |offset| Pick { page, offset }));
    all.filter(|pick| pages[pick.page][pick.offset] == b'{' || pages[pick.page][pick.offset] == b'[')
        .collect()
}

/// The relation that the claim holds of these texts, which it has only encrypted.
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
    relation.read(claim.reading, hidden).unwrap();
    relation
}

pub fn prove(relation: &Relation, picks: &[Pick]) -> Option<Vec<u8>> {
    relation.prove_picking(&mut HeadStart::default(), &[&KEY], picks, &CONTEXT).ok()
}
