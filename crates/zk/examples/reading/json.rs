//! A list of transactions, of which up to 16 different salary payments in a period must total 9,000.
//!
//! The reader is written for this page's spelling. It follows skipped rows to a depth that gives it about as
//! many states as one for any JSON would have.

use blindnotary_crypto::{Gf128, Prg};
use blindnotary_zk::relation::reading::{
    Check, Date, DatePart, Field, Label, Reader, Reading, ReadingError, Room,
};

const START: &str = r#"{"currency":"USD","name":""#;
const MIDDLE: &str = r#"","rows":["#;

/// A row's keys, which may come in any order. The first four are the fields of those numbers.
const KEYS: [&str; 5] = [r#""id":""#, r#""on":""#, r#""code":""#, r#""amount":""#, r#""memo":""#];
const ID: Field = Field(0);
const DAY: Field = Field(1);
const CODE: Field = Field(2);
const PAY: Field = Field(3);
const HOLDER: Field = Field(4);

const DATE: &[u8] = b"yyyy-mm-dd";
const MAX_DEPTH: u16 = 800;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum At {
    Start(usize),
    Name,
    Middle(usize),
    BeforeRow,
    AfterRow,
    /// In a picked row. `seen` has a bit for each key so far.
    Key {
        seen: u8,
        key: usize,
        len: usize,
    },
    Value {
        seen: u8,
        key: usize,
        len: usize,
    },
    AfterValue {
        seen: u8,
    },
    Skipped {
        depth: u16,
        in_string: bool,
        in_escape: bool,
    },
    AfterRows,
    Done,
}

fn step(&at: &At, byte: u8, picked: bool) -> Option<(At, Label)> {
    let key_start = |seen| At::Key { seen, key: 0, len: 0 };
    let skipped = |depth, in_string, in_escape| At::Skipped { depth, in_string, in_escape };
    let next = match (at, byte) {
        (At::BeforeRow, b'{') if picked => key_start(0),
        _ if picked => return None,
        (At::Start(len), _) if START.as_bytes()[len] == byte => {
            if len + 1 < START.len() {
                At::Start(len + 1)
            } else {
                At::Name
            }
        }
        (At::Name, b'"') => return Some((At::Middle(1), Label::End(HOLDER))),
        (At::Name, _) if byte != b'\\' => return Some((at, Label::Copy(HOLDER))),
        (At::Middle(len), _) if MIDDLE.as_bytes()[len] == byte => {
            if len + 1 < MIDDLE.len() {
                At::Middle(len + 1)
            } else {
                At::BeforeRow
            }
        }
        (At::Key { seen, key, len }, _) => {
            let read = [&KEYS[key].as_bytes()[..len], &[byte]].concat();
            let key = (0..KEYS.len())
                .find(|&key| seen >> key & 1 == 0 && KEYS[key].as_bytes().starts_with(&read))?;
            let is_whole = read.len() == KEYS[key].len();
            if is_whole { At::Value { seen, key, len: 0 } } else { At::Key { seen, key, len: len + 1 } }
        }
        (At::Value { seen, key, len }, _) => return value(seen, key, len, byte),
        (At::AfterValue { seen }, b',') => key_start(seen),
        (At::AfterValue { seen }, b'}') if seen & 15 == 15 => At::AfterRow,
        (At::BeforeRow, b'{') => skipped(0, false, false),
        (At::Skipped { depth, in_string: true, in_escape }, _) => {
            skipped(depth, in_escape || byte != b'"', !in_escape && byte == b'\\')
        }
        (At::Skipped { depth: 0, .. }, b'}') => At::AfterRow,
        (At::Skipped { depth, .. }, b'}' | b']') => skipped(depth.checked_sub(1)?, false, false),
        (At::Skipped { depth: MAX_DEPTH, .. }, b'{' | b'[') => return None,
        (At::Skipped { depth, .. }, b'{' | b'[') => skipped(depth + 1, false, false),
        (At::Skipped { depth, .. }, _) => skipped(depth, byte == b'"', false),
        (At::AfterRow, b',') => At::BeforeRow,
        (At::AfterRow, b']') => At::AfterRows,
        (At::AfterRows, b'}') | (At::Done, b' ') => At::Done,
        _ => return None,
    };
    Some((next, Label::None))
}

/// In place of a date's length, after the first digit of October, November or December.
const LATE_MONTH: usize = usize::MAX;

/// A step within the value of a picked row's `key`. Only a date counts its bytes.
fn value(seen: u8, key: usize, len: usize, byte: u8) -> Option<(At, Label)> {
    let field = Field(key as u8);
    let after = At::AfterValue { seen: seen | 1 << key };
    let same = At::Value { seen, key, len };
    let digit = |part: DatePart| byte.is_ascii_digit().then(|| Label::Write(DAY, part.digit(byte - b'0')));
    match (field, byte) {
        (DAY, b'1') if len == "yyyy-".len() => {
            Some((At::Value { seen, key, len: LATE_MONTH }, Label::Copy(DAY)))
        }
        (DAY, b'0'..=b'2') if len == LATE_MONTH => {
            let month = DatePart::Month.digit(10 + byte - b'0');
            Some((At::Value { seen, key, len: "yyyy-mm".len() }, Label::Write(DAY, month)))
        }
        (DAY, _) if len < DATE.len() => {
            let label = match DATE[len] {
                b'y' => digit(DatePart::Year),
                b'm' => digit(DatePart::Month),
                b'd' => digit(DatePart::Day),
                mark => (byte == mark).then_some(Label::Copy(DAY)),
            };
            Some((At::Value { seen, key, len: len + 1 }, label?))
        }
        (ID | DAY | CODE | PAY, b'"') => Some((after, Label::End(field))),
        (ID | CODE, b'-' | b'0'..=b'9' | b'A'..=b'Z' | b'a'..=b'z') | (PAY, b'-' | b'.' | b'0'..=b'9') => {
            Some((same, Label::Copy(field)))
        }
        (ID | DAY | CODE | PAY, _) | (_, b'\\') => None,
        (_, b'"') => Some((after, Label::None)),
        _ => Some((same, Label::None)),
    }
}

pub fn reading() -> Result<Reading, ReadingError> {
    let kind = |byte: u8| if (b' '..=b'}').contains(&byte) { byte } else { 0 };
    let reader = Reader::explore(kind, At::Start(0), step, |&at| (at == At::Done).then_some(Label::None))?;
    let of_rows = |width| Room { width, values: 1..=16 };
    Ok(Reading {
        readers: vec![reader],
        fields: vec![of_rows(36), of_rows(10), of_rows(16), of_rows(12), Room { width: 64, values: 1..=1 }],
        most_picks: 16,
        checks: vec![
            Check::Are { field: HOLDER, values: vec![b"Ada Lovelace".into()] },
            Check::Distinct(ID),
            Check::Dates {
                field: DAY,
                within: Date { year: 2026, month: 1, day: 1 }..=Date { year: 2026, month: 12, day: 31 },
            },
            Check::Same(CODE, CODE),
            Check::Amounts { field: PAY, decimals: 2, each: 1..=i128::MAX, total: 900_000..=i128::MAX },
        ],
    })
}

/// `len` bytes, and where the first 16 salary payments start.
pub fn page(len: usize) -> (String, Vec<usize>) {
    let mut prg = Prg::new(Gf128::ONE);
    let mut page = format!("{START}Ada Lovelace{MIDDLE}");
    let mut picks = Vec::new();
    let mut row = 0;
    while page.len() + 200 < len {
        let [id, day, cents, _]: [u32; 4] = bytemuck::cast(prg.block());
        let (code, whole) = if row % 12 == 0 { ("SALARY", 3000) } else { ("CARD", -200) };
        if code == "SALARY" && picks.len() < 16 {
            picks.push(page.len());
        }
        page += &format!(
            r#"{{"id":"tx-{id:x}","on":"2026-{:02}-{:02}","code":"{code}","amount":"{}.{:02}","memo":"{}"}},"#,
            day % 12 + 1,
            day % 28 + 1,
            whole + (cents % 199) as i32,
            cents % 100,
            super::phrase(&mut prg),
        );
        row += 1;
    }
    page.pop();
    page += "]}";
    page += &" ".repeat(len - page.len());
    (page, picks)
}
