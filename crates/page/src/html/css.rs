//! Matching a CSS selector. It goes from left to right, so that a hidden value is asked about only
//! in an element that everything else has let through.

use std::collections::{HashMap, HashSet};

use ego_tree::{NodeId, iter::Edge};
use encoding_rs::UTF_8;
use html5ever::LocalName;

use super::{Document, Segment, lists::ROWS, tree::Tree};
use crate::{
    Edition, Quantity, charset,
    error::{Kind, Result},
    found::Notes,
    selector::css::{AnyCase, AttributeTest, Compound, Css, Kinship, Operator, Position},
    tape::Tape,
    text::{SPACE, Text},
};

/// The root and the elements, in the tree's order.
pub(super) struct Outline(Vec<Entry>);

struct Entry {
    id: NodeId,
    name: LocalName,
    /// Places in the outline.
    parent: usize,
    previous: Option<usize>,
}

impl Outline {
    fn new(tree: &Tree) -> Self {
        let mut entries = Vec::new();
        let mut parent = 0;
        let mut previous = None;
        for edge in tree.nodes.root().traverse() {
            match edge {
                Edge::Open(node) if node.value().element().is_some() || node.parent().is_none() => {
                    let name = node.value().element().map(|element| element.name.clone()).unwrap_or_default();
                    entries.push(Entry { id: node.id(), name, parent, previous: previous.take() });
                    parent = entries.len() - 1;
                }
                Edge::Close(node) if node.value().element().is_some() => {
                    previous = Some(parent);
                    parent = entries[parent].parent;
                }
                _ => {}
            }
        }
        Self(entries)
    }

    /// Which elements have this kinship to one that is `chosen`.
    fn kin(&self, chosen: &[bool], kinship: Kinship) -> Vec<bool> {
        let mut kin = vec![false; chosen.len()];
        for (place, entry) in self.0.iter().enumerate().skip(1) {
            kin[place] = match kinship {
                Kinship::Descendant => chosen[entry.parent] || kin[entry.parent],
                Kinship::Child => chosen[entry.parent],
                Kinship::NextSibling => entry.previous.is_some_and(|previous| chosen[previous]),
            };
        }
        kin
    }

    /// Drops from `chosen` the elements that aren't at `position` among their siblings.
    fn keep_at(&self, position: Position, chosen: &mut [bool]) {
        let mut counts = vec![0; chosen.len()];
        let mut counts_by_type = HashMap::new();
        for step in 1..chosen.len() {
            let place = if position.from_end { chosen.len() - step } else { step };
            let Entry { parent, name, .. } = &self.0[place];
            let count = if position.of_type {
                counts_by_type.entry((parent, name)).or_default()
            } else {
                &mut counts[*parent]
            };
            *count += 1;
            chosen[place] &= position.admits(*count);
        }
    }
}

impl Document {
    /// The elements of `css` inside those of `scope`, in the tree's order, and those of each
    /// compound that holds the rest. [`Document::read_all`] must have come first.
    pub fn by_css(
        &self,
        tape: &mut Tape,
        (scope, css): (&[NodeId], &Css),
        quantity: Quantity,
        notes: &mut Notes,
    ) -> Result<(Vec<NodeId>, Vec<Vec<NodeId>>)> {
        let outline = self.outline.as_ref().expect("the whole page has been read");
        let scope: HashSet<_> = scope.iter().collect();
        let mut chosen: Vec<bool> = match scope.contains(&self.root()) {
            true => (0..outline.0.len()).map(|place| place == 0).collect(),
            false => outline.0.iter().map(|entry| scope.contains(&entry.id)).collect(),
        };
        let elements = |chosen: &[bool]| -> Vec<NodeId> {
            outline.0.iter().zip(chosen).filter(|it| *it.1).map(|it| it.0.id).collect()
        };
        let mut holders = Vec::new();
        for (index, compound) in css.compounds.iter().enumerate() {
            tape.spend(8 * chosen.len() * (1 + 4 * compound.positions.len()))?;
            chosen = outline.kin(&chosen, compound.relation);
            compound.positions.iter().for_each(|&position| outline.keep_at(position, &mut chosen));
            let mut unlabelled = Vec::new();
            for (entry, is_chosen) in outline.0.iter().zip(&mut chosen).filter(|(_, is_chosen)| **is_chosen) {
                *is_chosen = self.is_match(tape, entry, compound)?;
                if *is_chosen
                    && !compound.texts.is_empty()
                    && !has_texts(tape, self.own_texts(entry.id), compound)?
                {
                    *is_chosen = false;
                    unlabelled.push(entry.id);
                }
                *is_chosen = *is_chosen && (!compound.is_label || self.is_label(tape, entry.id, notes)?);
            }
            if self.edition >= Edition::V4 && matches!(quantity, Quantity::All | Quantity::Optional) {
                self.note_wrapped_labels(tape, (unlabelled, elements(&chosen)), compound, notes)?;
            }
            if compound.positions.iter().any(|position| position.from_end) {
                self.note_cut_siblings(&elements(&chosen), notes);
            }
            if css.is_holder(index) {
                let own = elements(&chosen);
                self.note_repeated_id((compound, &own), quantity, notes);
                holders.push(own);
            }
        }
        Ok((elements(&chosen), holders))
    }

    /// Notes a doubt if `compound` names what holds a whole list by its id, and has several `elements` that aren't rows.
    pub(super) fn note_repeated_id(
        &self,
        (compound, elements): (&Compound, &[NodeId]),
        quantity: Quantity,
        notes: &mut Notes,
    ) {
        let tables = elements.iter().filter(|&&id| !ROWS.contains(&&*self.name_of(id)));
        if quantity == Quantity::All && compound.id().is_some() && tables.count() > 1 {
            let cause = "its id is there more than once, so the same rows may count twice. If they are different rows, \
                         write [id=…] in place of #…";
            notes.mistaken.get_or_insert(cause.to_owned());
        }
    }

    /// Notes a doubt if further siblings may have followed one of `elements`, which were counted from the end.
    fn note_cut_siblings(&self, elements: &[NodeId], notes: &mut Notes) {
        let tree = self.tree();
        let parents =
            HashSet::<_>::from_iter(elements.iter().filter_map(|&id| Some(tree.node(id).parent()?.id())));
        if self.left_open.iter().any(|id| parents.contains(id) && self.stops_in(*id)) {
            let cause = "it counts from the end, but the page has no </body> or </html>, so it may have been cut short";
            notes.mistaken.get_or_insert(cause.to_owned());
        }
    }

    /// Reads to the end, which may build the elements anew.
    pub fn read_all(&mut self, tape: &mut Tape) -> Result<()> {
        while self.advance(tape)? {}
        if self.outline.is_none() {
            let outline = Outline::new(&self.tree());
            self.outline = Some(outline);
        }
        Ok(())
    }

    fn is_match(&self, tape: &mut Tape, entry: &Entry, compound: &Compound) -> Result<bool> {
        if compound.name.as_ref().is_some_and(|name| !self.is_name(entry.name.as_bytes(), name)) {
            return Ok(false);
        }
        for test in &compound.attributes {
            if !self.passes(tape, entry.id, test)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Notes a miss if one of the `unlabelled` elements has the words of `compound` in a child, such as a new link.
    fn note_wrapped_labels(
        &self,
        tape: &mut Tape,
        (unlabelled, chosen): (Vec<NodeId>, Vec<NodeId>),
        compound: &Compound,
        notes: &mut Notes,
    ) -> Result<()> {
        let holders = self.holders_of(&chosen);
        let tree = self.tree();
        for element in unlabelled.into_iter().filter(|id| !holders.contains(id) && self.is_small(*id)) {
            let children =
                tree.node(element).descendants().skip(1).filter(|it| it.value().element().is_some());
            let mut candidates = Vec::from_iter(children.map(|child| self.own_texts(child.id())));
            candidates.extend((!candidates.is_empty()).then(|| self.all_texts(element)));
            candidates.dedup_by_key(|texts| Vec::from_iter(texts.iter().map(Text::range)));
            for texts in candidates {
                tape.spend(1024)?;
                if has_texts(tape, texts, compound)? {
                    let cause = "an element has the words of :text-is, but in a child such as a link";
                    notes.missed.get_or_insert(cause.to_owned());
                }
            }
        }
        Ok(())
    }

    /// Whether a person sees the text that is directly in `element`, and no other text in it.
    fn is_label(&self, tape: &mut Tape, element: NodeId, notes: &mut Notes) -> Result<bool> {
        let own: HashSet<usize> = self.own_texts(element).iter().map(|text| text.start).collect();
        let has_more: Result<bool> = self.edition.ask_new(tape, |tape| {
            for segment in self.shown(tape, element)? {
                if let Segment::Text(text) = segment
                    && !own.contains(&text.start)
                    && text.past(tape, text.start, SPACE)? < text.end
                {
                    return Ok(true);
                }
            }
            Ok(false)
        });
        let cause = match has_more {
            Ok(false) => return Ok(true),
            Ok(true) => "an element has the words of :text-is, but more text in a child. If that text never \
                         changes the meaning, write :own-text-is"
                .to_owned(),
            Err(error) if error.kind == Kind::Selector => {
                format!("an element has the words of :text-is, but {error}")
            }
            Err(error) => return Err(error),
        };
        // An earlier edition took it for a match, and asked its next questions accordingly.
        let is_match = self.edition < Edition::V3;
        if is_match { &mut notes.mistaken } else { &mut notes.missed }.get_or_insert(cause);
        Ok(is_match)
    }

    /// Whether a link in the page has the relation `next`.
    pub fn links_to_next(&self, tape: &mut Tape) -> Result<bool> {
        for start in &self.tree().tags {
            if let Some(relations) = self.attribute_of(tape, &start.tag, "rel")
                && includes(tape, &relations, ("next", true), self.edition)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn passes(&self, tape: &mut Tape, element: NodeId, test: &AttributeTest) -> Result<bool> {
        let tree = self.tree();
        tape.spend(16 + tree.tags_of(element).map(|tag| 2 * tag.attributes.len()).sum::<usize>())?;
        let Some(value) = self.attribute(tape, element, &test.name) else { return Ok(false) };
        let Some((operator, wanted)) = &test.comparison else { return Ok(true) };
        let any_case = match test.any_case {
            AnyCase::Never => false,
            AnyCase::Always => true,
            AnyCase::InHtml => {
                !self.is_xml() && tree.node(element).value().element().is_some_and(|it| it.is_html)
            }
            AnyCase::InQuirksMode => tree.quirks,
        };
        tape.spend(value.range().len())?;
        tape.note_tested(value.range());
        let contains = if self.edition >= Edition::V3 { contains_between_references } else { contains };
        let (test, edition) = ((&wanted[..], any_case), self.edition);
        match operator {
            Operator::Equal => value.passes(tape, test, true, edition),
            Operator::DashMatch => Ok(value.passes(tape, test, true, edition)?
                || value.passes(tape, (&format!("{wanted}-"), any_case), false, edition)?),
            _ if wanted.is_empty() => Ok(false),
            Operator::Includes => includes(tape, &value, test, edition),
            Operator::Prefix => value.passes(tape, test, false, edition),
            Operator::Suffix => contains(tape, &value, wanted, any_case, true),
            Operator::Substring => contains(tape, &value, wanted, any_case, false),
        }
    }
}

/// Whether `wanted` is one of the words of `value`.
fn includes(tape: &mut Tape, value: &Text, wanted: (&str, bool), edition: Edition) -> Result<bool> {
    let mut at = value.past(tape, value.start, SPACE)?;
    while at < value.end {
        let end = value.until(tape, at, SPACE)?;
        if value.part(at..end).passes(tape, wanted, true, edition)? {
            return Ok(true);
        }
        at = value.past(tape, end, SPACE)?;
    }
    Ok(false)
}

/// Whether `wanted` stands anywhere in `value`, or if `at_end` holds, at its end. This discloses a value
/// that has a character reference, and any value where characters aren't bytes.
fn contains(tape: &mut Tape, value: &Text, wanted: &str, any_case: bool, at_end: bool) -> Result<bool> {
    // Where characters aren't bytes, only one who sees them all can tell where each starts.
    if !wanted.is_ascii() || !charset::keeps_ascii(value.encoding) || value.has_escape(tape, value.range())? {
        let fold = |text: &str| if any_case { text.to_ascii_lowercase() } else { text.to_owned() };
        let value = fold(&value.decode(tape)?);
        return Ok(if at_end { value.ends_with(&fold(wanted)) } else { value.contains(&fold(wanted)) });
    }
    match value.end.checked_sub(wanted.len()).filter(|&last| last >= value.start) {
        None => Ok(false),
        Some(last) if at_end => tape.spells(last, wanted.as_bytes(), any_case),
        Some(_) => tape.holds(value.range(), wanted.as_bytes(), any_case),
    }
}

/// Like [`contains`], but of a value that doesn't match it discloses only the character references, and
/// the parts of `wanted` that end at one.
fn contains_between_references(
    tape: &mut Tape,
    value: &Text,
    wanted: &str,
    any_case: bool,
    at_end: bool,
) -> Result<bool> {
    let encoded = |text| Some(value.encoding.encode(text)).filter(|it| !it.2).map(|it| it.0);
    let mut at = value.start;
    loop {
        let end = tape.within(at..value.end, value.escapes())?;
        let is_found = match encoded(wanted).filter(|bytes| bytes.len() <= end - at) {
            Some(bytes) if !at_end => tape.holds(at..end, &bytes, any_case)?,
            Some(bytes) if end == value.end => tape.spells(end - bytes.len(), &bytes, any_case)?,
            _ => false,
        };
        if is_found && charset::keeps_ascii(value.encoding) {
            return Ok(true);
        }
        // In the East Asian encodings, the bytes that matched may be parts of other characters.
        if is_found {
            return contains(tape, value, wanted, any_case, at_end);
        }
        if end == value.end {
            return Ok(false);
        }
        let (character, next) = value.reference(tape, end)?;
        let is_it = |own: char| own == character || (any_case && own.eq_ignore_ascii_case(&character));
        for (offset, own) in wanted.char_indices().filter(|&(_, own)| is_it(own)) {
            tape.spend(wanted.len())?;
            let Some(head) = encoded(&wanted[..offset]).filter(|head| head.len() <= end - at) else {
                continue;
            };
            if tape.spells(end - head.len(), &head, any_case)?
                && let Some((last, "")) =
                    value.strip(tape, next, &wanted[offset + own.len_utf8()..], any_case)?
                && (!at_end || last == value.end)
            {
                return if charset::keeps_ascii(value.encoding) {
                    Ok(true)
                } else {
                    contains(tape, value, wanted, any_case, at_end)
                };
            }
        }
        at = next;
    }
}

/// Whether `texts`, joined, are the words of each `:text-is` of `compound`.
fn has_texts(tape: &mut Tape, texts: Vec<Text>, compound: &Compound) -> Result<bool> {
    for words in &compound.texts {
        texts.iter().for_each(|text| tape.note_tested(text.range()));
        if !has_words(tape, texts.clone(), words)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether `texts`, joined, are `words` with any white space between and around them.
fn has_words(tape: &mut Tape, texts: Vec<Text>, words: &[String]) -> Result<bool> {
    let has_same_bytes =
        texts.iter().all(|text| text.encoding == UTF_8) || words.iter().all(|word| word.is_ascii());
    if has_same_bytes && tape.differs_from_words(texts.iter().map(Text::range).collect(), &words.join(" "))? {
        return Ok(false);
    }
    let mut words = words.iter();
    // What is left of a word that has begun, which is empty until white space ends it.
    let mut begun: Option<&str> = None;
    for text in texts {
        tape.spend(text.range().len())?;
        let mut at = text.start;
        while at < text.end {
            let rest = match begun {
                Some("") | None => {
                    let next = text.past(tape, at, SPACE)?;
                    if next == at && begun.is_some() {
                        return Ok(false);
                    }
                    begun = None;
                    at = next;
                    if at == text.end {
                        break;
                    }
                    let Some(word) = words.next() else { return Ok(false) };
                    word
                }
                Some(rest) => rest,
            };
            let Some((next, rest)) = text.strip(tape, at, rest, false)? else { return Ok(false) };
            at = next;
            begun = Some(rest);
        }
    }
    Ok(begun.is_none_or(str::is_empty) && words.next().is_none())
}
