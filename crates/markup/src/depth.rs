//! How deep a row stands. That tells it from a like row in a section that no sample had.

use super::{Dialect, Token};

/// A reader counts depths in a circle of this many, so that a page may nest without limit.
pub const DEPTHS: u8 = 16;

/// The elements of HTML that are counted. Each groups other content, and needs its end tag.
pub const GROUPS: [&str; 17] = [
    "article", "aside", "details", "dialog", "div", "dl", "fieldset", "figure", "footer", "form", "header",
    "main", "nav", "ol", "section", "table", "ul",
];

/// For each token, the `depth` of a row that starts with it: how many elements are open before it, in a circle of 256.
/// In HTML, only those count that group other content, such as `div`, `section` and `table`.
pub fn depths(tokens: &[Token], dialect: Dialect) -> Vec<u8> {
    let before = |depth: &mut u8, Token { tag, .. }: &Token| {
        let step = match dialect {
            Dialect::Html if !GROUPS.contains(&&*tag.name) => 0,
            Dialect::Xml if tag.is_empty => 0,
            _ if tag.is_end => -1,
            _ => 1,
        };
        Some(std::mem::replace(depth, depth.wrapping_add_signed(step)))
    };
    tokens.iter().scan(0, before).collect()
}
