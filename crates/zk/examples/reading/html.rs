//! A long page with a table of accounts, of which one must hold 5,000.
//!
//! The reader is written for this page's spelling. It counts open `div`s to a depth that gives it about as
//! many states as one for any markup would have.

use blindnotary_crypto::{Gf128, Prg};
use blindnotary_zk::relation::reading::{Check, Field, Label, Reader, Reading, ReadingError, Room};

const FUNDS: Field = Field(0);

/// The picked row, in which `*` is any text and `#` is the amount.
const ROW: &[u8] = br#"<tr class="account"><td>*</td><td class="balance">$#</td></tr>"#;

const TAGS: [&str; 2] = ["div", "/div"];
const MAX_DEPTH: u8 = 80;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum At {
    Text,
    /// In a tag's name, which so far is the start of one of [`TAGS`].
    Name {
        tag: usize,
        len: usize,
    },
    Tag,
    Quoted,
    Row(usize),
}

fn step(&(depth, at): &(u8, At), byte: u8, picked: bool) -> Option<((u8, At), Label)> {
    let mut depth = depth;
    let next = match (at, byte) {
        (At::Text, b'<') if picked && depth > 0 => At::Row(1),
        _ if picked => return None,
        (At::Row(len), _) => {
            let (len, label) = match (ROW[len], byte) {
                (b'#', b'0'..=b'9' | b',' | b'.') => (len, Label::Copy(FUNDS)),
                (b'#', b'<') => (len + 2, Label::End(FUNDS)),
                (b'*', b'<') => (len + 2, Label::None),
                (b'*', _) => (len, Label::None),
                (expected, _) if byte == expected && byte != b'#' => (len + 1, Label::None),
                _ => return None,
            };
            return Some(((depth, if len < ROW.len() { At::Row(len) } else { At::Text }), label));
        }
        (At::Text, b'<') => At::Name { tag: 0, len: 0 },
        (At::Name { tag, len }, b' ' | b'>') if len == TAGS[tag].len() => {
            depth = if tag == 0 { depth + 1 } else { depth.checked_sub(1)? };
            if byte == b'>' { At::Text } else { At::Tag }
        }
        (At::Name { .. } | At::Tag, b'>') | (At::Text, _) => At::Text,
        (At::Name { tag, len }, _) => {
            let fits =
                |name: &&str| name.starts_with(&TAGS[tag][..len]) && name.as_bytes().get(len) == Some(&byte);
            TAGS.iter().position(fits).map_or(At::Tag, |tag| At::Name { tag, len: len + 1 })
        }
        (At::Tag, b'"') => At::Quoted,
        (At::Quoted, b'"') => At::Tag,
        (At::Tag | At::Quoted, _) => at,
    };
    (depth <= MAX_DEPTH).then_some(((depth, next), Label::None))
}

pub fn reading() -> Result<Reading, ReadingError> {
    let kind = |byte: u8| match byte {
        b'0'..=b'9' => b'0',
        _ if ROW.contains(&byte) || b"iv,.".contains(&byte) => byte,
        _ => 0,
    };
    let start = (0, At::Text);
    Ok(Reading {
        readers: vec![Reader::explore(kind, start, step, |&state| (state == start).then_some(Label::None))?],
        fields: vec![Room { width: 16, values: 1..=1 }],
        most_picks: 1,
        checks: vec![Check::Amounts {
            field: FUNDS,
            decimals: 2,
            each: 500_000..=i128::MAX,
            total: i128::MIN..=i128::MAX,
        }],
    })
}

/// `len` bytes, and where the account's row starts.
pub fn page(len: usize) -> (String, Vec<usize>) {
    let mut prg = Prg::new(Gf128::ONE);
    let mut page = "<div>".to_owned();
    let mut picks = Vec::new();
    while page.len() + 1000 < len {
        if page.len() > len / 2 && picks.is_empty() {
            picks.push(page.len());
            page += r#"<tr class="account"><td>Checking</td><td class="balance">$12,345.67</td></tr>"#;
        }
        let [depth, class, link, _]: [u32; 4] = bytemuck::cast(prg.block());
        let depth = depth as usize % 4;
        page += &format!(r#"<div class="c{}">"#, class % 500).repeat(depth);
        let [title, text] = [(); 2].map(|()| super::phrase(&mut prg));
        page += &format!("<a href=\"/item/{link:x}\" title=\"{title}\">{text}</a>\n");
        page += &"</div>".repeat(depth);
    }
    page += "</div>";
    page += &" ".repeat(len - page.len());
    (page, picks)
}
