//! Looking for an amount's sign where its text doesn't reach: on its line, or in the next cell.

use std::{collections::HashMap, ops::Range};

use ego_tree::{NodeId, NodeRef};
use encoding_rs::UTF_8;

use super::{
    Document, Segment,
    affix::{Company, Wanted},
    line::Line,
    tree::Content,
};
use crate::{
    Edition,
    amount::{
        beside::{Beside, Classified, word},
        beside_v3::Side,
    },
    error::Result,
    tape::Tape,
};

/// Why an amount may have a sign outside its text.
pub(crate) type Cause = &'static str;

const ON_LINE: [Cause; 2] = [
    "a dash, a bracket, a symbol, a picture, a short mark or a digit stands before the element",
    "a dash, a symbol, a picture, a short mark, a lone word or a group of digits follows the element",
];
const IN_CELL: Cause = "a cell beside the element has only a symbol, a bracket or a short mark";
const SIGN_WORD: Cause =
    "a word of only one of the field's \"amount\" and \"negative\" stands outside the element";

/// One side of an amount, without the words that are read with it.
struct Flank {
    line: Line,
    /// What is left of the line's texts, in the page's order.
    texts: Vec<Range<usize>>,
    cell: Vec<Range<usize>>,
}

impl Document {
    /// The `wanted` words beside the amount in `element`, or else why it may have a sign there. All other text stays
    /// hidden. Beside an amount with an example, a picture or one word counts as a sign too, but for one
    /// `picture` of that name. Unless `minds_marks`, only a word by which the examples tell the sign does.
    pub fn read_beside(
        &self,
        tape: &mut Tape,
        (element, picture): (NodeId, Option<&str>),
        wanted: Wanted,
        minds_marks: bool,
    ) -> Result<std::result::Result<Company, Cause>> {
        let mut company = Company::default();
        let before = self.flank(tape, (element, picture), false, wanted, &mut company.affixes[0])?;
        let picture = before.line.picture.as_deref();
        let after = self.flank(tape, (element, picture), true, wanted, &mut company.affixes[1])?;
        let has_currency = wanted.has_currency() || company.affixes.iter().any(|it| !it.is_empty());
        for (is_after, flank) in [(false, &before), (true, &after)] {
            for texts in [&flank.texts, &flank.cell] {
                if self.has_sign_word(tape, texts, wanted, is_after)? {
                    return Ok(Err(SIGN_WORD));
                }
            }
            let plain =
                Beside { is_after, is_cell: false, has_picture: false, has_currency, minds_lone_word: false };
            let parts = if minds_marks { self.parts(tape, flank, plain)? } else { Vec::new() };
            for (texts, beside) in parts {
                if !self.lacks_mark(tape, &texts, beside, wanted, &mut company)? {
                    return Ok(Err(if beside.is_cell { IN_CELL } else { ON_LINE[usize::from(is_after)] }));
                }
            }
        }
        Ok(Ok(company))
    }

    /// Reads one side of `element`, and takes the `wanted` word there into `affix`.
    fn flank(
        &self,
        tape: &mut Tape,
        (element, picture): (NodeId, Option<&str>),
        is_after: bool,
        wanted: Wanted,
        affix: &mut String,
    ) -> Result<Flank> {
        let line = self.line(tape, (element, picture), is_after, Edition::LATEST)?;
        let mut texts = line.texts.clone();
        if !is_after {
            texts.reverse();
        }
        *affix = self.take_affix(tape, &mut texts, is_after, wanted)?;
        let mut cell = self.short_neighbour(tape, element, is_after)?;
        let is_amount = matches!(wanted, Wanted::Example(_));
        if is_after && affix.is_empty() && (is_amount || Self::is_only_capitals(tape, &cell)) {
            *affix = self.take_affix(tape, &mut cell, is_after, wanted)?;
            affix.insert_str(0, if is_amount || affix.is_empty() { "" } else { " " });
        }
        Ok(Flank { line, texts, cell })
    }

    /// The texts of `flank` that must each have no mark, and how each is judged: its cell, its line, and its line as
    /// far as each picture, where a reader may take it to end.
    fn parts(
        &self,
        tape: &mut Tape,
        flank: &Flank,
        plain: Beside,
    ) -> Result<Vec<(Vec<Range<usize>>, Beside)>> {
        let Flank { line, texts, cell } = flank;
        let part = |count: usize, may_stand_apart: bool, has_picture| {
            let is_near =
                |text: &&Range<usize>| line.texts[..count].iter().any(|it| it.contains(&text.start));
            let minds_lone_word = plain.is_after && !may_stand_apart;
            (
                Vec::from_iter(texts.iter().filter(is_near).cloned()),
                Beside { has_picture, minds_lone_word, ..plain },
            )
        };
        let mut parts = Vec::new();
        for it in &line.boxes {
            parts.push(part(
                it.texts,
                it.may_stand_apart,
                self.may_be_sign(tape, it.element, plain.is_after)?,
            ));
        }
        parts.push(part(line.texts.len(), line.may_stand_apart, false));
        parts.push((cell.clone(), Beside { is_cell: true, has_currency: false, ..plain }));
        parts.retain(|(texts, beside)| !texts.is_empty() || beside.has_picture);
        parts.dedup();
        Ok(parts)
    }

    /// Whether `texts` hold nothing that refuses what is `wanted`. `strict` is how they are judged for a bound. If a
    /// shown text fails only that, `company` notes it.
    fn lacks_mark(
        &self,
        tape: &mut Tape,
        texts: &[Range<usize>],
        strict: Beside,
        wanted: Wanted,
        company: &mut Company,
    ) -> Result<bool> {
        let text = Classified::read(tape, texts, self.encoding.unwrap_or(UTF_8))?;
        let Wanted::Shown { is_money, may_be_bounded, .. } = wanted else {
            return strict.passes(tape, &text);
        };
        let lenient = Beside { has_picture: false, minds_lone_word: false, ..strict };
        if may_be_bounded && !(is_money && strict == lenient) {
            if strict.passes_unless_admitted(tape, &text)? {
                return Ok(true);
            }
            company.may_have_sign = true;
        }
        Ok(!is_money || lenient.passes(tape, &text)?)
    }

    /// Why the amount in `element` may have a sign, by the questions that a proof of format 3 answers.
    pub fn sign_in_third_edition(
        &self,
        tape: &mut Tape,
        element: NodeId,
        is_amount: bool,
    ) -> Result<Option<Cause>> {
        for is_after in [false, true] {
            let Line { mut texts, may_stand_apart, .. } =
                self.line(tape, (element, None), is_after, Edition::V3)?;
            if !is_after {
                texts.reverse();
            }
            let side = if is_after {
                Side::After { lone_word: is_amount && !may_stand_apart }
            } else {
                Side::Before
            };
            tape.spend(texts.iter().map(Range::len).sum())?;
            if !texts.is_empty()
                && !tape.has_shape(texts, side.without_sign(self.encoding.unwrap_or(UTF_8)))?
            {
                return Ok(Some(ON_LINE[usize::from(is_after)]));
            }
        }
        Ok(None)
    }

    /// Whether the line of `element` goes on past a picture, which is as far as earlier formats prove anything, into
    /// text that is hidden. It asks nothing of hidden bytes.
    pub fn hides_text_past_picture(&self, tape: &Tape, element: NodeId) -> Result<bool> {
        for is_after in [false, true] {
            let line = self.line(&mut tape.as_known(), (element, None), is_after, Edition::LATEST)?;
            let picture =
                line.boxes.iter().find(|it| matches!(&*self.name_of(it.element), "img" | "svg" | "embed"));
            if picture
                .is_some_and(|it| line.texts[it.texts..].iter().any(|text| !tape.is_shown(text.clone())))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether any text is on one side of `element`, on its line as format 3 has it.
    pub fn has_neighbours(&self, tape: &mut Tape, element: NodeId, is_after: bool) -> Result<bool> {
        Ok(!self.line(tape, (element, None), is_after, Edition::V3)?.texts.is_empty())
    }

    /// Whether `texts`, which aren't read with an amount, have a word by which its examples tell the sign.
    fn has_sign_word(
        &self,
        tape: &mut Tape,
        texts: &[Range<usize>],
        wanted: Wanted,
        is_after: bool,
    ) -> Result<bool> {
        let Wanted::Example(spelling) = wanted else { return Ok(false) };
        for word in spelling.sign_words(is_after).iter().filter(|_| !texts.is_empty()) {
            if !word::lacks(tape, texts, word, self.encoding.unwrap_or(UTF_8))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a cell's `texts` are known to be one or two capitals, and nothing else.
    fn is_only_capitals(tape: &Tape, texts: &[Range<usize>]) -> bool {
        let is_mark = |text: &[u8]| text.len() <= 2 && text.iter().all(u8::is_ascii_uppercase);
        matches!(texts, [only] if tape.known(only.clone()).is_some_and(is_mark))
    }

    /// Whether markup parts two digits of the amount in `element` with only a space between them, as it parts a
    /// footnote's mark from the number. What stands between such digits is disclosed. With `may_touch`, which is
    /// only for a text that is shown, digits with nothing between them pass.
    pub fn splits_digits(
        &self,
        tape: &mut Tape,
        (element, segments): (NodeId, &[Segment]),
        may_touch: bool,
    ) -> Result<bool> {
        let tree = self.tree();
        let has_look = |node: &NodeRef<Content>| {
            !node.value().is("span") || tree.tags_of(node.id()).any(|it| !it.attributes.is_empty())
        };
        let parents: HashMap<usize, _> = (tree.node(element).descendants())
            .filter_map(|node| match node.value() {
                Content::Text(range, _) => {
                    Some((range.start, node.ancestors().find(has_look).map(|it| it.id())))
                }
                _ => None,
            })
            .collect();
        let texts =
            segments.iter().filter_map(|it| if let Segment::Text(text) = it { Some(text) } else { None });
        let characters = texts.flat_map(|text| {
            let parent = parents.get(&text.start);
            text.characters(tape).into_iter().map(move |character| (character, parent))
        });
        let characters = Vec::from_iter(characters);
        tape.spend(32 * characters.len())?;
        // A hidden byte may be a digit.
        let is_digit = |at: &usize| characters[*at].0.known.is_none_or(|it| it.is_ascii_digit());
        let digits = Vec::from_iter((0..characters.len()).filter(is_digit));
        let ends = digits.iter().map(|&at| at + 1);
        for (start, end) in [0].into_iter().chain(ends).zip(digits.iter().copied().chain([characters.len()]))
        {
            let with_digits = &characters[start.saturating_sub(1)..characters.len().min(end + 1)];
            if with_digits.iter().all(|(_, parent)| *parent == with_digits[0].1) {
                continue;
            }
            let gap = &characters[start..end];
            gap.iter().try_for_each(|(it, _)| tape.show(it.place.clone()).map(drop))?;
            let joins =
                gap.iter().flat_map(|(it, _)| it.known).all(|it| it.is_whitespace() || "'’".contains(it));
            if start > 0 && end < characters.len() && joins && !(may_touch && gap.is_empty()) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
