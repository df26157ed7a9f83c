//! The slots that every outline has: white space, comments, and attributes that aren't displayed.

use std::sync::{Arc, LazyLock};

use super::cut::context::Context;
use super::cut::lexers::{Comment, Lexer, Step};
use super::cut::{Attribute, Tag};
use super::table::Table;
use super::tree::{Hole, Piece, Role};

/// Whether the value of `attribute` is a slot by default. `tag` is one of HTML, and was cut from `bytes`.
///
/// A tag `is_near_field` in a row, and around a row or a field.
pub fn is_unshown(attribute: &Attribute, tag: &Tag, bytes: &[u8], is_near_field: bool) -> bool {
    let is_hidden = || tag.value(bytes, "type").is_some_and(|it| it.eq_ignore_ascii_case(b"hidden"));
    let may_tell_kind = match (attribute.name.as_str(), tag.name.as_str()) {
        ("action" | "for" | "form" | "formaction" | "id" | "name", _) | ("href", "a" | "area") => true,
        ("value", "input") => is_hidden(),
        (name, _) => {
            name.starts_with("data-")
                || name.strip_prefix("on").is_some_and(|it| it.bytes().all(|it| it.is_ascii_lowercase()))
        }
    };
    let is_unshown = match (attribute.name.as_str(), tag.name.as_str()) {
        // As in `/loans/7`, these may be all that tells the kind of an account.
        _ if may_tell_kind => !is_near_field,
        ("d", "path") | ("points", "polygon" | "polyline") => true,
        ("content", "meta") => tag.value(bytes, "http-equiv").is_none(),
        (name, tag) => tells_nothing(name, tag),
    };
    is_unshown && attribute.quote.is_some()
}

/// Whether an `attribute` of this `tag` serves only the browser, so that no value of it says anything of an account.
pub fn tells_nothing(attribute: &str, tag: &str) -> bool {
    matches!(
        (attribute, tag),
        ("integrity" | "nonce" | "tabindex" | "target", _)
            | ("href", "base" | "link")
            | ("src", "script")
            | ("content", "meta")
    )
}

/// White space, at least one byte of it.
pub fn space() -> Piece {
    static SPACE: LazyLock<Piece> = LazyLock::new(|| {
        blank(Table::silent(false, |_, byte| byte.is_ascii_whitespace().then_some(true), |has_one| has_one))
    });
    SPACE.clone()
}

/// Any number of the comments that `context` allows, with white space among them if it `has_space`.
pub fn gap(context: Context, has_space: bool) -> Piece {
    type Gaps = Vec<((Option<Comment>, bool), Piece)>;
    static GAPS: LazyLock<Gaps> = LazyLock::new(|| {
        let comments = [(false, false), (false, true), (true, false)];
        let comments = comments.map(|(is_xml, is_tame)| Some(Comment::new(is_xml, is_tame)));
        let kinds = comments.into_iter().chain([None]).flat_map(|it| [(it, false), (it, true)]);
        kinds.map(|kind| (kind, blank(comments_among(kind.0, kind.1)))).collect()
    });
    let found = GAPS.iter().find(|(kind, _)| *kind == (context.comment(), has_space));
    found.expect("every kind of comment is listed").1.clone()
}

fn comments_among(comment: Option<Comment>, has_space: bool) -> Table {
    // An error holds how many bytes of `<!--` have come.
    let step = |state: Result<Comment, usize>, byte: u8| match state {
        Err(0) if has_space && byte.is_ascii_whitespace() => Some(Err(0)),
        Err(len) if b"<!--"[len] == byte => comment.map(|it| if len == 3 { Ok(it) } else { Err(len + 1) }),
        Err(_) => None,
        Ok(comment) => Some(if let Step::To(next) = comment.step(byte)? { Ok(next) } else { Err(0) }),
    };
    Table::silent(Err(0), step, |state| state == Err(0))
}

fn blank(table: Table) -> Piece {
    Piece::Hole(Arc::new(Hole::blind(Role::Blank, table)))
}

impl Hole {
    pub fn blind(role: Role, table: Table) -> Self {
        Self { role, table, untaken: None, takes_words: false, is_blind: true, kept_as: None }
    }
}
