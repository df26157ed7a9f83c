//! The plain interpreter of markup.

mod context;
mod labels;
mod parent;
mod row;
mod sight;
pub(super) mod text;

use std::ops::Range;

use self::context::Context;
pub(super) use self::labels::labels_of;
use self::row::{Fit, Fitter};
use super::depth::{DEPTHS, depths};
use super::language::{MAX_DOCUMENTS, MAX_STRETCHES, Markup, Row, Text, Unit};
use super::titles::Judged;
use super::tokens::{Tokenized, tokens_so_far};
use super::{Dialect, Token};
use blindnotary_shape::interpret::{self, Matched};
use blindnotary_shape::language::Shape;
use blindnotary_shape::{Fault, Unmet};

/// The keys that say where a unit stands, in the order in which a page must meet them.
const KEYS: [&str; 5] = ["inside", "heading", "labels", "columns", "row"];

/// Reads a page under `picks`. Without any, it chooses each single row as an honest borrower would, and
/// offers every row of the lists.
pub fn read(shape: &Shape, markup: &Markup, page: &[u8], picks: Option<&[usize]>) -> Result<Matched, Unmet> {
    let tokenized = tokens_so_far(page, markup.grammar());
    let excused = sight::excused_tokens(shape, markup, &tokenized.tokens);
    if excused.len() > markup.most_excuses() {
        return Err(Unmet::at(&markup.place, Fault::TooManyRows));
    }
    let hidden = &sight::hidden_elements(page, &tokenized.tokens, &excused);
    let depths = &depths(&tokenized.tokens, markup.dialect);
    let direct = &parent::direct_tokens(shape, markup, &tokenized.tokens);
    let follow =
        |unit: &Unit| Some(unit.lead.as_ref()?.follow(&tokenized.tokens, markup.dialect, &shape.veil));
    let titles = &Vec::from_iter(markup.units.iter().filter_map(|unit| Some((unit, follow(unit)?))));
    let walk = |progress: &mut [Progress]| {
        let context = Context::new(shape, markup);
        Walk {
            shape,
            markup,
            page,
            picks,
            context,
            progress,
            hidden,
            depths,
            direct,
            titles,
            likenesses: Vec::new(),
            edges: 0,
            judged: markup.judged(shape),
            vouched: 0,
            title_ends: Default::default(),
            matched: Matched::default(),
        }
        .run(&tokenized)
    };
    let mut progress = vec![Progress::default(); markup.units.len()];
    walk(&mut progress).or_else(|unmet| {
        // A row with new classes will do only for a unit that has no other.
        let lenient = |it: &Progress| Progress { takes_new_names: it.rows == 0, ..Progress::default() };
        if picks.is_some() { Err(unmet) } else { walk(&mut Vec::from_iter(progress.iter().map(lenient))) }
    })
}

/// How far a page has come towards having a unit.
#[derive(Clone, Default)]
struct Progress {
    /// How many of [`KEYS`] have held at once.
    keys: usize,
    rows: usize,
    /// Why the row that got furthest doesn't fit, after the number of its bytes that do.
    nearest: Option<(usize, Unmet)>,
    takes_new_names: bool,
}

struct Walk<'a> {
    shape: &'a Shape,
    markup: &'a Markup,
    page: &'a [u8],
    picks: Option<&'a [usize]>,
    context: Context<'a>,
    /// For each unit.
    progress: &'a mut [Progress],
    /// The parts of the page that a browser hides or strikes out.
    hidden: &'a [Range<usize>],
    /// For each token.
    depths: &'a [u8],
    /// The offsets of the tokens that stand directly in their ancestor.
    direct: &'a [usize],
    /// For each unit with a lead, the titles before each token that may start its row.
    titles: &'a [(&'a Unit, Vec<Option<u8>>)],
    /// What looks like a row of a list of all: its unit, its offset, and that of its last token.
    likenesses: Vec<(&'a Unit, usize, usize)>,
    /// How often rows of such a list have started or ceased to be expected.
    edges: usize,
    judged: Judged,
    /// How many titles have had their pick.
    vouched: usize,
    /// For each title, where a pick would vouch for its last occurrence.
    title_ends: [Option<usize>; 8],
    matched: Matched,
}

impl<'a> Walk<'a> {
    fn run(mut self, page: &Tokenized) -> Result<Matched, Unmet> {
        let markup = self.markup;
        let mut tokens = &page.tokens[..];
        let cut = Unmet::at(&markup.place, Fault::Cut).near(self.page.len());
        let check_grammar = |end: usize| {
            page.foreign
                .filter(|&at| at < end)
                .map_or(Ok(()), |at| Err(Unmet::at(&markup.place, Fault::Grammar).near(at)))
        };
        self.settle().map_err(|fault| Unmet::at(&markup.place, fault))?;
        // How many tokens are left of a row whose tags the context follows.
        let mut in_row: usize = 0;
        // Whether that row has no end tag, so that its last token's text is its own.
        let mut ends_in_text = false;
        while let Some(token @ Token { tag, text, offset, .. }) = tokens.first() {
            let unmet = |fault| Unmet::at(&markup.place, fault).near(*offset);
            check_grammar(token.span.start)?;
            self.context.before(tag);
            self.settle().map_err(unmet)?;
            if in_row == 0
                && let Some((unit, row, len)) = self.row(tokens)?
            {
                ends_in_text = !row.closers.is_empty();
                if unit.takes_all || !markup.follows_rows() {
                    self.context.pass_row(row);
                    self.likenesses.clear();
                    if !ends_in_text {
                        self.check_text(&tokens[len - 1])?;
                    }
                    tokens = &tokens[len..];
                    continue;
                }
                in_row = len;
            }
            if in_row == 0 {
                self.check_tag(token)?;
            }
            self.check_attributes(tokens)?;
            let titles = self.context.titles();
            self.context.pass(tag, text).map_err(unmet)?;
            if in_row == 0 {
                self.vouch(token, titles).map_err(unmet)?;
            }
            self.settle().map_err(unmet)?;
            self.context.after(tag).map_err(unmet)?;
            self.look_out(tokens, false)?;
            let is_last = in_row == 0 && tag.is_end && markup.last_tag.as_ref() == Some(&tag.name);
            if is_last && self.context.is_closed() {
                if markup.closes_containers() {
                    (1..tokens.len()).try_for_each(|index| self.look_out(&tokens[index..], true))?;
                    let is_whole = page.is_closed && open_documents(markup, &page.tokens) == Some(0);
                    is_whole.then_some(()).ok_or(cut)?;
                    check_grammar(usize::MAX)?;
                }
                return self.finish();
            }
            if in_row == 0 || in_row == 1 && !ends_in_text {
                self.check_text(token)?;
            }
            in_row = in_row.saturating_sub(1);
            tokens = &tokens[1..];
        }
        if markup.last_tag.is_some() || !page.is_closed || !self.context.is_closed() {
            return Err(cut);
        }
        check_grammar(usize::MAX)?;
        self.finish()
    }

    /// Notes the likenesses that start at the first of `tokens`, and refuses one that ends there and that no list reads.
    fn look_out(&mut self, tokens: &[Token], is_after_end: bool) -> Result<(), Unmet> {
        let offset = tokens[0].offset;
        for unit in &self.markup.units {
            let likeness = unit.likeness.as_ref().filter(|row| row.name() == tokens[0].tag.name);
            match likeness.map(|row| self.fitter(unit).fit(row, tokens)) {
                Some(Ok(fit)) => self.likenesses.push((unit, offset, tokens[fit.len - 1].offset)),
                Some(Err(unmet @ Unmet::At { fault: Fault::Secret { .. }, .. })) => return Err(unmet),
                _ => {}
            }
        }
        for (unit, start, _) in self.likenesses.extract_if(.., |(.., last)| *last == offset) {
            if is_after_end || !self.context.expects_rows() {
                return Err(Unmet::at(&unit.place, Fault::Elsewhere).near(start));
            }
        }
        if is_after_end {
            self.check_attributes(tokens)?;
        } else if self.context.expects_rows() {
            return Ok(());
        }
        self.markup.units.iter().try_for_each(|unit| {
            self.check_amount(unit, tokens).map_err(|fault| match self.likenesses.first() {
                // That says more than the amount in it.
                Some((unit, start, _)) if fault == Fault::OtherAmount => {
                    Unmet::at(&unit.place, Fault::Elsewhere).near(*start)
                }
                _ => Unmet::at(&unit.place, fault).near(offset),
            })
        })
    }

    /// Refuses an amount after the first of `tokens`, unless `unit` allows one there.
    fn check_amount(&self, unit: &'a Unit, tokens: &[Token]) -> Result<(), Fault> {
        let Some(others) = unit.other_amounts.as_ref().filter(|_| !self.is_raw(&tokens[0])) else {
            return Ok(());
        };
        let found = &tokens[0].text;
        let fits = |expected: &Text| match text::fit(self.shape, expected, found, self.shape.in_markup()) {
            Err(fault @ Fault::Secret { .. }) => Err(fault),
            fit => Ok(fit.is_ok()),
        };
        for (_, held) in
            others.tags.iter().filter(|(tag, _)| self.fitter(unit).is_tag(&tag.parts[0], &tokens[0].tag))
        {
            if held.as_ref().map_or(Ok(true), fits)? {
                return Ok(());
            }
        }
        others.money.check(found, &self.shape.veil)?;
        others
            .texts
            .iter()
            .try_for_each(|amount| if fits(amount)? { Err(Fault::OtherAmount) } else { Ok(()) })
    }

    /// Refuses an amount in an attribute of the first of `tokens`, where XML may keep it as well as in a text.
    fn check_attributes(&self, tokens: &[Token]) -> Result<(), Unmet> {
        let Token { tag, offset, .. } = &tokens[0];
        if self.markup.dialect == Dialect::Html || tag.is_end {
            return Ok(());
        }
        for unit in &self.markup.units {
            let Some(others) = &unit.other_amounts else { continue };
            let checked =
                tag.attributes.iter().try_for_each(|it| others.money.check(&it.1, &self.shape.veil));
            if let Err(fault) = checked
                && !self.context.expects_rows_within(tag)
                && !others.tags.iter().any(|(tag, _)| self.fitter(unit).is_tag(&tag.parts[0], &tokens[0].tag))
            {
                return Err(Unmet::at(&unit.place, fault).near(*offset));
            }
        }
        Ok(())
    }

    fn is_raw(&self, Token { tag, .. }: &Token) -> bool {
        !tag.is_end && !tag.is_empty && self.markup.dialect.is_raw(&tag.name)
    }

    /// Whether these `tokens`, which fit the row of `unit`, may as well be an odd row of the list of all that stands here.
    fn may_be_odd_row(&self, unit: &Unit, tokens: &[Token]) -> bool {
        let with_text = &tokens[..tokens.len() - usize::from(unit.row.closers.is_empty())];
        self.context.list_of_all().is_some()
            && self.markup.is_loose(self.shape, unit)
            && with_text.iter().any(|token| !self.is_raw(token) && self.fitter(unit).has_digit(token))
    }

    /// Refuses an element that is in no row where a list takes all rows, since it might be one.
    fn check_tag(&self, Token { tag, offset, .. }: &Token) -> Result<(), Unmet> {
        let list = self.context.list_of_all();
        stray(list.filter(|unit| !tag.is_end && self.markup.must_be_row(unit, &tag.name)), *offset)
    }

    /// Refuses a text that is in no row where a list takes all rows.
    fn check_text(&self, Token { text, span, .. }: &Token) -> Result<(), Unmet> {
        let is_stray = !text.bytes.is_empty() && self.markup.closes_containers();
        stray(self.context.list_of_all().filter(|_| is_stray), span.start)
    }

    fn settle(&mut self) -> Result<(), Fault> {
        if self.context.covers_list() {
            return Err(Fault::Covered);
        }
        self.edges += usize::from(self.context.expects_rows() == self.edges.is_multiple_of(2));
        if self.edges > 2 * MAX_STRETCHES && self.markup.closes_containers() {
            return Err(Fault::TooManyRows);
        }
        let mut lists_of_all = 0;
        for (unit, progress) in self.markup.units.iter().zip(&mut *self.progress) {
            let lacks = self.context.lacks(unit);
            progress.keys = progress.keys.max(lacks.unwrap_or(KEYS.len() - 1));
            lists_of_all += usize::from(unit.takes_all && lacks.is_none());
        }
        if lists_of_all > 1 { Err(Fault::Repeated) } else { Ok(()) }
    }

    fn finish(mut self) -> Result<Matched, Unmet> {
        for (unit, progress) in self.markup.units.iter().zip(self.progress) {
            let is_caption = |table: usize| self.markup.has_captions && self.markup.tables[table].len() == 1;
            let key = match KEYS[progress.keys] {
                "columns" if unit.table.is_some_and(is_caption) => "caption",
                key => key,
            };
            let missing = Unmet::at(&format!("{}/{key}", unit.place), Fault::Missing);
            let is_flag = self.shape.is_end_flag(&unit.place);
            match (unit.list, progress.rows) {
                // Every page but a list's last lacks its flag, so that is no other layout.
                (None, 0) if is_flag && !self.shape.has_tests => {}
                (None, 0) if is_flag => return Err(Unmet::at(&unit.place, Fault::NoEnd)),
                (None, 0) => return Err(progress.nearest.take().map_or(missing, |nearest| nearest.1)),
                (None, 2..) if self.shape.has_tests => return Err(Unmet::Picks),
                (Some(_), _) if unit.takes_all && KEYS[progress.keys] != "row" => return Err(missing),
                // This row can't be picked, and only says why there is none.
                (Some(list), 0) if !unit.takes_all => {
                    let (offset, taken) = (self.page.len(), Err(missing.near(0)));
                    self.matched.rows.push(interpret::Row { list, offset, taken, skipped: None });
                }
                _ => {}
            }
        }
        Ok(self.matched)
    }

    fn fitter(&self, unit: &'a Unit) -> Fitter<'a> {
        Fitter { shape: self.shape, dialect: self.markup.dialect, unit, page: self.page }
    }

    /// Fits a unit's own row, with the picks that take it.
    fn take(&self, unit: &'a Unit, tokens: &[Token]) -> Result<Fit<'a>, Unmet> {
        let own_depth = self.depths[self.depths.len() - tokens.len()];
        if unit.depth.is_some_and(|depth| depth % DEPTHS != own_depth % DEPTHS) {
            return Err(Unmet::at(&format!("{}/depth", unit.place), Fault::Differs).near(tokens[0].offset));
        }
        let mut titles = self.titles.iter().filter(|it| std::ptr::eq(it.0, unit));
        if titles.any(|(_, titles)| titles[titles.len() - tokens.len()].is_none()) {
            return Err(Unmet::at(&format!("{}/lead", unit.place), Fault::Differs).near(tokens[0].offset));
        }
        let mut fit = self.fitter(unit).fit(&unit.row, tokens)?;
        if unit.is_direct && self.direct.binary_search(&tokens[0].offset).is_err() {
            let fault = Fault::Deeper { depth: own_depth };
            return Err(Unmet::at(&unit.row.place, fault).near(tokens[fit.len - 1].span.start));
        }
        if self.may_be_odd_row(unit, &tokens[..fit.len]) {
            return Err(Unmet::at(&unit.row.place, Fault::Stray).near(tokens[0].offset));
        }
        if self.markup.takes_all() && !unit.takes_all && self.context.would_hide_row(unit, &tokens[..fit.len])
        {
            return Err(Unmet::at(&unit.row.place, Fault::Differs).near(tokens[0].offset));
        }
        if self.is_hidden(unit, &tokens[0], &fit.matched) {
            return Err(Unmet::at(&unit.row.place, Fault::Hidden).near(tokens[fit.len - 1].span.start));
        }
        fit.matched.shared_picks.extend(self.title_picks(unit));
        // A list's row has its first pick as its offset.
        let opening = unit.opening_picks().skip(unit.list.is_some().into());
        fit.matched.picks.extend(opening.map(|offset| tokens[0].offset + offset));
        Ok(fit)
    }

    /// Reads the taken or skipped row that `tokens` start with, if any. Returns its unit, the row that it
    /// fits, and how many tokens it has.
    fn row(&mut self, tokens: &[Token]) -> Result<Option<(&'a Unit, &'a Row, usize)>, Unmet> {
        let Token { tag, offset, .. } = &tokens[0];
        let may_start = |(_, unit): &(usize, &Unit)| {
            !tag.is_end && unit.rows().any(|row| row.name() == tag.name) && self.context.lacks(unit).is_none()
        };
        let units: Vec<(usize, &Unit)> = self.markup.units.iter().enumerate().filter(may_start).collect();
        let taken = match self.picks {
            Some(picks) => self.picked(&units, tokens, picks)?,
            None => self.chosen(&units, tokens),
        };
        let (index, fit, is_taken) = match (taken, units.iter().find(|(_, unit)| unit.takes_all)) {
            (Some((index, fit)), _) => (index, fit, true),
            (None, Some(&(index, unit))) => (index, self.skipped(unit, tokens)?, false),
            (None, None) => return Ok(None),
        };
        self.progress[index].rows += 1;
        match self.markup.units[index].list {
            None => self.matched.absorb(fit.matched),
            Some(list) => {
                let read = Ok(fit.matched);
                let (taken, skipped) =
                    if is_taken { (read, Err(Unmet::Picks)) } else { (Err(Unmet::Picks), read) };
                self.matched.rows.push(interpret::Row {
                    list,
                    offset: *offset,
                    taken,
                    skipped: Some(skipped),
                });
            }
        }
        Ok(Some((&self.markup.units[index], fit.row, fit.len)))
    }

    fn picked(
        &self,
        units: &[(usize, &'a Unit)],
        tokens: &[Token],
        picks: &[usize],
    ) -> Result<Option<(usize, Fit<'a>)>, Unmet> {
        let is_picked = |(_, unit): &&(usize, &Unit)| {
            unit.row.name() == tokens[0].tag.name
                && unit.opening_picks().all(|it| picks.contains(&(tokens[0].offset + it)))
        };
        let picked = units.iter().filter(is_picked).max_by_key(|(_, unit)| unit.rank);
        picked.map(|&(index, unit)| Ok((index, self.take(unit, tokens)?))).transpose()
    }

    /// The row that an honest borrower takes here for sure. Otherwise it is offered to lists that take some.
    fn chosen(&mut self, units: &[(usize, &'a Unit)], tokens: &[Token]) -> Option<(usize, Fit<'a>)> {
        let offset = tokens[0].offset;
        if !self.shape.has_tests
            && let Some(single) = self.note_singles(units, tokens)
            && self.context.list_of_all().is_some()
        {
            return Some(single);
        }
        for &(index, unit) in units {
            if unit.list.is_some() || self.progress[index].rows > 0 {
                continue;
            }
            let taken = self.take(unit, tokens);
            let progress = &mut self.progress[index];
            match taken {
                Ok(fit) if progress.takes_new_names || fit.matched.new_names.is_empty() => {
                    return Some((index, fit));
                }
                Err(unmet @ Unmet::At { spot: Some(spot), .. }) => {
                    let tries = [(spot.offset - offset, unmet)].into_iter().chain(progress.nearest.take());
                    progress.nearest = tries.max_by_key(|(len, _)| *len);
                }
                _ => {}
            }
        }
        if let Some(&(index, unit)) = units.iter().find(|(_, unit)| unit.takes_all) {
            let is_skipped = || self.skipped(unit, tokens).is_ok_and(|fit| fit.matched.new_names.is_empty());
            let taken =
                self.take(unit, tokens).ok().filter(|fit| fit.matched.new_names.is_empty() || !is_skipped());
            return taken.map(|fit| (index, fit));
        }
        for &(index, unit) in units {
            if let Some(list) = unit.list {
                let taken = self.take(unit, tokens).map(|fit| fit.matched);
                let is_unlike = matches!(taken, Err(Unmet::At { fault, .. }) if fault != Fault::Test);
                self.matched.notices += usize::from(is_unlike && self.fitter(unit).is_notice(tokens));
                self.matched.rows.push(interpret::Row { list, offset, taken, skipped: None });
                self.progress[index].rows += 1;
            }
        }
        None
    }

    /// Reads this row for each unit of one row that it fits, and returns the last such unit. Without tests nothing says
    /// whose row it is, so none may use it up.
    fn note_singles(&mut self, units: &[(usize, &'a Unit)], tokens: &[Token]) -> Option<(usize, Fit<'a>)> {
        let mut last = None;
        for &(index, unit) in units.iter().filter(|(_, unit)| unit.list.is_none()) {
            let Ok(mut fit) = self.take(unit, tokens) else { continue };
            let matched = Matched { picks: Vec::new(), ..std::mem::take(&mut fit.matched) };
            if self.progress[index].rows == 0 {
                self.progress[index].rows = 1;
                self.matched.absorb(matched);
            }
            last = Some((index, fit));
        }
        last
    }

    /// The shortest row to skip that fits. The error says why the unit's own row doesn't fit either.
    fn skipped(&self, unit: &'a Unit, tokens: &[Token]) -> Result<Fit<'a>, Unmet> {
        let fitting = unit.skips.iter().filter_map(|row| self.fitter(unit).fit(row, tokens).ok());
        let best = fitting.min_by_key(|fit| (fit.matched.new_names.len(), fit.len));
        best.ok_or_else(|| self.take(unit, tokens).err().unwrap_or(Unmet::Picks))
    }
}

/// How many of the elements that the page must balance are left open, unless they nest too deep.
fn open_documents(markup: &Markup, tokens: &[Token]) -> Option<u8> {
    let mut tags =
        tokens.iter().map(|it| &it.tag).filter(|tag| Some(&*tag.name) == markup.balances_documents());
    tags.try_fold(0_u8, |open, tag| match tag.is_end {
        true => Some(open.saturating_sub(1)),
        false if tag.is_empty && markup.dialect == Dialect::Xml => Some(open),
        false => (open < MAX_DOCUMENTS).then_some(open + 1),
    })
}

fn stray(list: Option<&Unit>, offset: usize) -> Result<(), Unmet> {
    list.map_or(Ok(()), |unit| Err(Unmet::at(&unit.place, Fault::Stray).near(offset)))
}
