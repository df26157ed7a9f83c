//! From a written text or tag to its pieces, with the rules on where each hole may stand.

use std::ops::Range;
use std::sync::Arc;

use super::holes::{CODE_LENGTHS, Holes, Within};
use super::{Flaw, Parsed, Parser, Writer, hole_len, require};
use crate::language::{Kind, Take};
use crate::like::IdPattern;
use crate::outline::cut::Tag;
use crate::outline::cut::lexers::{Cdata, Lexer};
use crate::outline::tree::{Around, Hole, Part, Piece, Reads, Role, Token};
use crate::outline::{MASK, defaults};

/// Whether a digit after these bytes would be a part of a character reference, which may stand for any letter.
pub fn opens_reference(bytes: &[u8]) -> bool {
    bytes.iter().rfind(|byte| !byte.is_ascii_alphanumeric() && **byte != b'#') == Some(&b'&')
}

impl Parser<'_> {
    pub(super) fn text(&mut self, span: Range<usize>, around: &Around) -> Parsed<Token> {
        let mut part = self.part("", span.clone());
        let mut at = span.start;
        while at < span.end {
            let rest = &self.masked[at..span.end];
            let opens = |at: &usize| {
                rest[*at..].starts_with(b"<!--")
                    || around.context.is_xml() && rest[*at..].starts_with(Cdata::OPEN)
            };
            let plain = (0..rest.len()).find(opens).unwrap_or(rest.len());
            at = if plain > 0 {
                self.add_pieces(&mut part, at..at + plain, Within::Text, around)?;
                at + plain
            } else if rest.starts_with(Cdata::OPEN) {
                self.add_cdata(&mut part, at, around)?
            } else {
                self.add_hole(&mut part, defaults::gap(around.context, false), at)?;
                let end = around.context.comment().and_then(|it| it.end(self.masked, at + 4));
                end.expect("the cutter has passed this comment")
            };
        }
        self.check(&part, span.start)?;
        Ok(self.token(Reads::Text, "", vec![part], span, around))
    }

    /// `around` is where whatever follows the tag stands.
    pub(super) fn tag(&mut self, tag: &Tag, around: &Around) -> Parsed<Token> {
        let mut parts = Vec::new();
        let mut at = tag.span.start;
        for attribute in &tag.attributes {
            parts.push(self.constant(at..attribute.span.start, around)?);
            at = attribute.span.end;
            let mut part = self.part(&attribute.name, attribute.span.clone());
            if let Writer::Swap(old) = self.writer
                && let Some(kept) = old.iter().find(|it| it.written == part.written && it.has_own_holes())
            {
                parts.push(kept.clone());
                continue;
            }
            let is_tame = around.context.is_tame || around.context.is_xml();
            let within = attribute.quote.map_or(Within::Bare, |quote| Within::Quotes { quote, is_tame });
            let value =
                if attribute.value.start > attribute.span.start { attribute.value.clone() } else { at..at };
            self.add_pieces(&mut part, attribute.span.start..value.start, Within::Tag, around)?;
            self.add_pieces(&mut part, value.clone(), within, around)?;
            self.check(&part, value.start)?;
            self.add_pieces(&mut part, value.end..at, Within::Tag, around)?;
            parts.push(part);
        }
        parts.push(self.constant(at..tag.span.end - 1, around)?);
        parts.push(self.constant(tag.span.end - 1..tag.span.end, around)?);
        Ok(self.token(Reads::Tag, &tag.name, parts, tag.span.clone(), around))
    }

    /// Refuses `{any}` in an attribute that isn't a slot by default.
    pub(super) fn check_unshown(
        &self,
        tag: &Tag,
        token: &Token,
        around: &Around,
        is_near_field: bool,
    ) -> Parsed<()> {
        let parts = token.parts.iter().filter(|part| !part.name.is_empty());
        for (attribute, part) in tag.attributes.iter().zip(parts) {
            let is_unshown = |is_near| {
                !around.context.is_xml() && defaults::is_unshown(attribute, tag, self.masked, is_near)
            };
            let cause = match is_unshown(false) {
                true => {
                    "in or around a row or a field, this may tell the kind of an account. Write its value, with slots"
                }
                false => "this attribute may be displayed, so it can't be {any}. Write its value, with slots",
            };
            require(
                is_unshown(is_near_field) || part.roles().all(|it| it != Role::Unshown),
                attribute.span.start,
                cause,
            )?;
        }
        Ok(())
    }

    fn token(
        &self,
        reads: Reads,
        name: &str,
        parts: Vec<Part>,
        span: Range<usize>,
        around: &Around,
    ) -> Token {
        let is_read = |part: &&Part| reads == Reads::Text || !part.name.is_empty();
        let is_telling = |piece: &Piece| match piece {
            Piece::Bytes(bytes) => bytes.iter().any(u8::is_ascii_digit),
            Piece::Hole(hole) => hole.role == Role::Choice,
        };
        let is_told = around.is_in_group && (reads == Reads::Text || !name.is_empty())
            || parts.iter().filter(is_read).flat_map(|part| &part.pieces).any(is_telling);
        Token {
            reads,
            name: name.to_owned(),
            parts,
            gap: defaults::gap(around.context, true),
            offset: self.edited_offset.unwrap_or(span.start),
            len: span.len(),
            told: (is_told && self.edited_offset.is_none()).then(|| self.written[span].to_owned()),
        }
    }

    fn part(&self, name: &str, span: Range<usize>) -> Part {
        Part { name: name.to_owned(), written: self.written[span].to_owned(), pieces: Vec::new() }
    }

    fn constant(&mut self, span: Range<usize>, around: &Around) -> Parsed<Part> {
        let mut part = Part::default();
        self.add_pieces(&mut part, span, Within::Tag, around).map(|()| part)
    }

    /// Adds the section at `start`, and returns its end.
    fn add_cdata(&mut self, part: &mut Part, start: usize, around: &Around) -> Parsed<usize> {
        let from = start + Cdata::OPEN.len();
        let end = Cdata(0).end(self.masked, from).expect("the cutter has passed this section");
        let inside = from..end - Cdata::CLOSE.len();
        let is_lone_hole = hole_len(&self.written[from..]) == Some(inside.len());
        part.push(Cdata::OPEN);
        self.add_pieces(part, inside, if is_lone_hole { Within::Cdata } else { Within::Tag }, around)?;
        part.push(Cdata::CLOSE);
        Ok(end)
    }

    fn add_pieces(
        &mut self,
        part: &mut Part,
        span: Range<usize>,
        within: Within,
        around: &Around,
    ) -> Parsed<()> {
        let mut at = span.start;
        while at < span.end {
            let rest = &self.written[at..span.end];
            let spaces = rest.len() - rest.trim_ascii_start().len();
            at += if spaces > 0 {
                part.pieces.push(defaults::space());
                spaces
            } else if rest.starts_with('{') {
                let cause = "a hole ends with } on its line, and has no < or >. Write {byte 7b} for a brace";
                let len = hole_len(rest).ok_or_else(|| Flaw::new(at, cause))?;
                self.add_braced(part, &rest[1..len - 1], within, around, at)?;
                len
            } else {
                let len = rest.find(|c: char| c == '{' || c.is_ascii_whitespace()).unwrap_or(rest.len());
                let lacks = || Flaw::new(at, format!("{} lacks a character of this", self.charset.name()));
                part.push(&self.charset.encode(&rest[..len]).ok_or_else(lacks)?);
                len
            };
        }
        Ok(())
    }

    fn add_braced(
        &mut self,
        part: &mut Part,
        name: &str,
        within: Within,
        around: &Around,
        at: usize,
    ) -> Parsed<()> {
        if let Writer::Swap(old) = self.writer
            && within == Within::Text
            && !opens_reference(&part.last_constant())
        {
            let is_named =
                |piece: &&Piece| piece.hole().is_some_and(|it| it.kept_as.as_deref() == Some(name));
            if let Some(kept) = old.iter().flat_map(|it| &it.pieces).find(is_named) {
                return self.add_hole(part, kept.clone(), at);
            }
        }
        let length = name.strip_prefix("token ").and_then(|it| it.parse().ok());
        let is_code = length.is_some_and(|it| CODE_LENGTHS.contains(&it));
        let is_mask = !matches!(self.writer, Writer::Author) && name == MASK.trim_matches(['{', '}']);
        let is_allowed = match self.writer {
            Writer::Author => true,
            _ if is_code || is_mask => true,
            Writer::Addition if name == "digits" => !opens_reference(&part.last_constant()),
            Writer::Addition | Writer::Swap(_) => ["any", "byte 7b"].contains(&name),
        };
        require(
            is_allowed,
            at,
            "an edit shows all its words, and hides only {any}, {any text}, long tokens and an addition's {digits}",
        )?;
        let name = if is_mask { "text" } else { name };
        if let Some(hex) = name.strip_prefix("byte ") {
            let byte = u8::from_str_radix(hex, 16).ok().filter(|&byte| byte == b'{' || !byte.is_ascii());
            part.push(&[byte.ok_or_else(|| Flaw::new(at, "expected 7b for a brace, or 80 to ff"))?]);
            return Ok(());
        }
        require(
            within != Within::Tag,
            at,
            "a hole stands in a text, in an attribute's value, or alone in CDATA",
        )?;
        let is_plain = name == "digits" || name.starts_with("token ");
        require(
            within != Within::Bare || is_plain,
            at,
            "only {digits} and tokens stand in a value without quotes",
        )?;
        let is_quoted = matches!(within, Within::Quotes { .. });
        require(
            name != "any" || is_quoted,
            at,
            "{any} is for what isn't displayed. Write {text} for any text",
        )?;
        let key = (name.to_owned(), within, around.list);
        let hole = match self.holes.get(&key) {
            Some(hole) => hole.clone(),
            None => {
                let hole = self.hole(name, within, around).map_err(|cause| Flaw::new(at, cause))?;
                let may_be_kept = within == Within::Text && !self.may_hide_word(name, &hole, around);
                Arc::new(Hole { kept_as: may_be_kept.then(|| name.to_owned()), ..hole })
            }
        };
        if self.holes.insert(key, hole.clone()).is_none() {
            self.count_states(&hole.table, at)?;
        }
        self.add_hole(part, Piece::Hole(hole), at)
    }

    /// Whether the hole `name` could hide a word from the lender, if a cheater moved it within its text.
    fn may_hide_word(&self, name: &str, hole: &Hole, around: &Around) -> bool {
        let name = name.strip_prefix("unsigned ").unwrap_or(name);
        let of_name =
            self.shape.fields.iter().find(|it| it.name == name.strip_prefix("like ").unwrap_or(name));
        match of_name.filter(|_| hole.role.is_field() || name.starts_with("like ")) {
            Some(field) if matches!(field.kind, Kind::Amount { .. } | Kind::Date { .. }) => false,
            // A row that isn't taken shows nothing.
            Some(field) if field.show && hole.role.is_field() && around.list.is_none() => false,
            Some(field) => {
                hole.untaken.is_some() || field.pattern.as_ref().is_none_or(IdPattern::has_free_letters)
            }
            None => hole.takes_words || name.starts_with("token "),
        }
    }

    fn add_hole(&self, part: &mut Part, hole: Piece, at: usize) -> Parsed<()> {
        let follows_bracket = matches!(part.pieces.last(), Some(Piece::Bytes(it)) if it.ends_with(b"<"));
        part.pieces.push(hole);
        require(!follows_bracket, at, "what follows this < could make it a tag")
    }

    fn hole(&mut self, name: &str, within: Within, around: &Around) -> Result<Hole, String> {
        let unsigned =
            name.strip_prefix("unsigned ").filter(|it| it.starts_with("like ") || it.starts_with("amount "));
        let holes =
            Holes { within, charset: self.charset, escapes: self.escapes, is_unsigned: unsigned.is_some() };
        let name = unsigned.unwrap_or(name);
        let (keyword, rest) = name.split_once(' ').unwrap_or((name, ""));
        if let Some(words) = name.strip_prefix("text but ") {
            let picks = around.list.is_some_and(|list| !matches!(self.shape.lists[list].take, Take::All(_)));
            return if picks {
                holes.gate(words)
            } else {
                Err("`but` is for rows of a list that takes one or some".into())
            };
        }
        match (keyword, rest) {
            ("any", "") => Ok(holes.any(Role::Unshown)),
            ("text", "") => Ok(holes.any(Role::Slot)),
            _ if self.cursor.is_some_and(|it| it.name == name) => match within {
                Within::Quotes { .. } => Ok(holes.cursor()),
                _ => Err("a cursor stands in an attribute's quoted value, such as a link's".into()),
            },
            ("digits", "") => Ok(holes.digits()),
            ("skip", "") => Err("{skip} is the whole content of an element that has its end tag".into()),
            _ if self.shape.fields.iter().any(|field| field.name == name) => {
                let index = match self.fields.get(name) {
                    Some(&(index, list)) if list == around.list => index,
                    _ => self.shape.place_field(name, around.list, self.escapes)?,
                };
                self.fields.insert(name.to_owned(), (index, around.list));
                let field = &self.shape.fields[index];
                if !field.kind.skip().is_empty() {
                    return Err("in place of a field's `skip`, write those rows as another kind".into());
                }
                holes.value(field, Role::Field(index))
            }
            ("token", length) => holes.token(length),
            ("amount" | "date", examples) => holes.example(keyword, examples, self.shape.edition),
            ("one", _) if rest.starts_with("of ") => holes.choice(&rest["of ".len()..]),
            ("like", other) => {
                let is_number = |kind: &Kind| matches!(kind, Kind::Amount { .. } | Kind::Date { .. } | Kind::Id);
                let field = self.shape.fields.iter().find(|it| it.name == other && is_number(&it.kind));
                holes.value(field.ok_or("expected the name of an amount, a date or an id")?, Role::Slot)
            }
            _ => Err("expected one of `fields`, or {text}, {digits}, {token 32}, {amount 1,234.56}, {date 12/31/2026}, \
                      {like FIELD} or {one of a|b}"
                .into()),
        }
    }

    /// Checks a text, or an attribute up to the end of its value.
    fn check(&self, part: &Part, at: usize) -> Parsed<()> {
        let holes = || part.pieces.iter().filter_map(Piece::hole);
        let field = |hole: &Hole| hole.role.field().map(|index| &self.shape.fields[index]);
        let has_amount = holes().filter_map(field).any(|it| matches!(it.kind, Kind::Amount { .. }));
        require(
            !has_amount || holes().all(|it| !it.takes_words || field(it).is_some_and(|it| it.show)),
            at,
            "beside an amount, hidden words could be a minus or \"overdrawn by\". Write them out, or use {one of a|b}",
        )?;
        let may_be_empty =
            |piece: &Piece| piece.hole().is_some_and(|it| !it.role.is_field() && it.table.accepts(0));
        let needed = Vec::from_iter(part.pieces.iter().filter(|it| !may_be_empty(it)));
        let is_field = |piece: &&Piece| piece.hole().is_some_and(|it| it.role.is_field());
        require(
            !needed.windows(2).any(|it| it.iter().all(is_field)),
            at,
            "two fields need a constant between them",
        )?;

        // A stray first byte of a character would swallow the letter or digit after it.
        let is_closed = |piece: &Piece| match piece {
            Piece::Bytes(bytes) => self.charset.decode(bytes).is_ok(),
            Piece::Hole(hole) => !hole.takes_words,
        };
        require(
            self.charset.keeps_ascii() || part.pieces.iter().rev().skip(1).all(is_closed),
            at,
            format!("in {}, a hole that takes words must end its text or its value", self.charset.name()),
        )
    }
}

impl Part {
    fn push(&mut self, bytes: &[u8]) {
        match self.pieces.last_mut() {
            Some(Piece::Bytes(last)) => last.extend(bytes),
            _ => self.pieces.push(Piece::Bytes(bytes.to_vec())),
        }
    }

    /// The bytes with which it ends if it has no comments.
    fn last_constant(&self) -> Vec<u8> {
        let pieces = self.pieces.iter().rev().filter(|it| it.hole().is_none_or(|it| !it.table.accepts(0)));
        let bytes = pieces.map_while(|piece| if let Piece::Bytes(it) = piece { Some(&it[..]) } else { None });
        Vec::from_iter(bytes).into_iter().rev().flatten().copied().collect()
    }

    /// Its fields and slots, in order.
    pub fn own_holes(&self) -> impl Iterator<Item = &Hole> {
        self.pieces
            .iter()
            .filter_map(Piece::hole)
            .filter(|it| !matches!(it.role, Role::Blank | Role::Unshown))
    }

    /// Whether it has holes that only the outline's author may write.
    pub fn has_own_holes(&self) -> bool {
        self.own_holes().next().is_some()
    }
}
