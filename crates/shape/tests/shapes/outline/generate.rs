//! Random layouts, each with its outline and its customers' pages.

use crate::support::Rng;

/// `usual` times `OUTLINE_EFFORT`, which is 1 unless it is set.
pub fn cases(usual: usize) -> usize {
    usual * std::env::var("OUTLINE_EFFORT").map_or(1, |it| it.parse().unwrap())
}

/// A part of a layout.
pub enum Part {
    /// A token as the outline has it, and the ways in which a page may.
    Token(&'static str, &'static [&'static str]),
    Element(String, Vec<Part>, &'static str),
    /// A group's marker, and its branches.
    Group(&'static str, Vec<Vec<Part>>),
}

const TEXTS: [(&str, &[&str]); 7] = [
    ("Your accounts", &["Your accounts", "Your\n accounts"]),
    ("Help", &["Help"]),
    ("Card {digits}", &["Card 12", "Card 7"]),
    ("On {date 31 Dec 2026}", &["On 3 Jan 2027"]),
    ("Fee: {amount $1,234.56}", &["Fee: $2.00", "Fee: -$1,000.10"]),
    ("{one of Open|Closed}", &["Open", "Closed"]),
    ("{text}", &["Rent", "", "Tom &amp; Ann"]),
];

const LEAVES: [(&str, &[&str]); 6] = [
    ("<br>", &["<br>"]),
    ("<img src=\"a.png\" alt=\"Logo\">", &["<img  src=\"a.png\"\nalt=\"Logo\">"]),
    ("<script>{any}</script>", &["<script>a < b</script>", "<script></script>"]),
    ("<input type=\"hidden\" nonce=\"{any}\">", &["<input type=\"hidden\" nonce=\"<b>\">"]),
    ("<svg><style/></svg>", &["<svg><style/></svg>"]),
    ("<nav>{skip}</nav>", &["<nav><a href=/>Home</a></nav>", "<nav></nav>"]),
];

fn element(rng: &mut Rng, content: Vec<Part>) -> Part {
    let name = rng.choose(&["div", "div", "section", "span", "b", "h2"]);
    let class = rng.choose(&["", "", " class=\"a\"", " class='b c'"]);
    Part::Element(format!("<{name}{class}>"), content, name)
}

fn filler(rng: &mut Rng, depth: usize, is_in_row: bool) -> Vec<Part> {
    let part = |rng: &mut Rng| match rng.below(if depth == 0 { 3 } else { 8 }) {
        0 => {
            let (outline, pages) = rng.choose(&LEAVES[..LEAVES.len() - usize::from(is_in_row)]);
            Part::Token(outline, pages)
        }
        1 | 2 => {
            let (outline, pages) = rng.choose(&TEXTS);
            let text = vec![Part::Token(outline, pages)];
            // A slot has an element of its own, or a word that is inserted in one branch could lie in another's slot.
            if outline == "{text}" { Part::Element("<u>".into(), text, "u") } else { element(rng, text) }
        }
        3 => {
            let marker = rng.choose(&["{maybe}", "{either}", "{rows}"]);
            let is_in_row = is_in_row || marker == "{rows}";
            Part::Group(marker, (0..2).map(|_| filler(rng, depth - 1, is_in_row)).collect())
        }
        _ => {
            let content = filler(rng, depth - 1, is_in_row);
            element(rng, content)
        }
    };
    (0..1 + rng.below(2)).map(|_| part(rng)).collect()
}

/// A layout with a list of `{funds}` that is named `accounts`.
pub fn layout(rng: &mut Rng) -> Vec<Part> {
    let mut kind = |amount, pages| {
        let mut cells = filler(rng, 1, true);
        cells.push(element(rng, vec![Part::Token(amount, pages)]));
        rng.shuffle(&mut cells);
        vec![element(rng, cells)]
    };
    let list = Part::Group(
        "{rows accounts}",
        vec![kind("{funds}", &["$6,000.00", "$7,000.5"]), kind("{like funds}", &["$9,000.00"])],
    );
    let mut body = filler(rng, 3, false);
    body.push(element(rng, vec![list]));
    body.extend(filler(rng, 2, false));
    vec![Part::Element("<html>".into(), body, "html")]
}

pub fn outline(parts: &[Part]) -> String {
    let part = |part: &Part| match part {
        Part::Token(outline, _) => outline.to_string(),
        Part::Element(start, content, name) => format!("{start}{}</{name}>", outline(content)),
        Part::Group(marker, branches) => {
            format!("{marker}{}{{end}}", Vec::from_iter(branches.iter().map(|it| outline(it))).join("{or}"))
        }
    };
    Vec::from_iter(parts.iter().map(part)).join("\n")
}

/// A page, as pieces between which something can be inserted. Each comes with whether it is in a text slot.
pub fn page(rng: &mut Rng, parts: &[Part], pieces: &mut Vec<(String, bool)>) {
    for part in parts {
        match part {
            Part::Token(outline, pages) if outline.starts_with('<') => {
                pieces.push((rng.choose(pages).into(), false))
            }
            Part::Token(outline, pages) => {
                let words = rng.choose(pages).split_inclusive(' ').chain([""]);
                pieces.extend(words.map(|word| (word.to_owned(), *outline == "{text}")));
            }
            Part::Element(start, content, name) => {
                pieces.push((start.clone(), false));
                page(rng, content, pieces);
                let is_in_slot = pieces[pieces.len() - 1].1;
                pieces.push((format!("</{name}>{}", rng.choose(&["", "\n ", "<!-- a -->"])), is_in_slot));
                pieces.push((String::new(), false));
            }
            Part::Group(marker, branches) => {
                let counted = (*marker == "{rows accounts}").then_some(0);
                let count = match *marker {
                    "{either}" => 1,
                    "{maybe}" => rng.below(2),
                    _ => rng.below(3),
                };
                for branch in Vec::from_iter((0..count).map(|_| rng.below(2)).chain(counted)) {
                    page(rng, &branches[branch], pieces);
                }
            }
        }
    }
}
