//! The part of the [lookout](super::lookout) that finds [amounts](OtherAmounts) after tags that the shape doesn't name.

use std::sync::Arc;

use blindnotary_zk::relation::reading::ReadingError;

use super::Target;
use super::kinds::{Inner, Kinds};
use super::lexer::{Event, Lexer};
use super::row::RowMachine;
use super::text::{Effect, TextMachine, TextState};
use crate::language::{OtherAmounts, Text, Unit};
use crate::money::{Money, Scan};
use crate::{Dialect, Grammar};

pub struct Finder {
    grammar: Grammar,
    money: Arc<Money>,
    texts: Vec<TextMachine>,
    /// Each with the text that must follow it, if any.
    tags: Vec<(Inner, Option<TextMachine>)>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Search {
    /// The tags that the current one may be, each after its index.
    tags: Vec<(usize, u16)>,
    /// The texts of such tags that the current one may be.
    excuses: Vec<(usize, TextState)>,
    /// The texts like the list's own that it may be.
    texts: Vec<(usize, TextState)>,
    /// There is none where no amount matters.
    scan: Option<Scan>,
}

impl Finder {
    pub fn of(
        target: &mut Target,
        grammar: Grammar,
        unit: &Unit,
        others: &OtherAmounts,
    ) -> Result<Self, ReadingError> {
        let shape = target.shape;
        let machine = |text: &Text| TextMachine::of(shape, text, shape.in_markup());
        let texts = others.texts.iter().map(machine).collect::<Result<_, _>>()?;
        let mut tags = Vec::new();
        for (tag, text) in &others.tags {
            let reader = RowMachine::of(target, grammar, unit, tag, false, Vec::new())?.reader()?;
            tags.push((reader, text.as_ref().map(machine).transpose()?));
        }
        Ok(Self { grammar, money: others.money.clone(), texts, tags })
    }

    pub fn split(&self, search: &Search, lexer: Lexer, kinds: &mut Kinds) {
        search.tags.iter().for_each(|&(index, state)| self.tags[index].0.split(state, false, kinds));
        if let Some(late) = lexer.before_text() {
            search.scan.iter().for_each(|&scan| self.money.split(scan, kinds));
            search.texts.iter().for_each(|&(index, at)| self.texts[index].split(at, late, kinds));
            for &(index, at) in &search.excuses {
                self.tags[index].1.iter().for_each(|text| text.split(at, late, kinds));
            }
        }
    }

    /// Whether the text has such an amount if it ends here.
    pub fn finds(&self, search: &Search) -> bool {
        let excuses =
            |&(index, at): &(usize, _)| self.tags[index].1.as_ref().is_some_and(|it| it.may_end(at));
        let is_alike = search.texts.iter().any(|&(index, at)| self.texts[index].may_end(at));
        (is_alike || search.scan.is_some_and(|scan| self.money.finds(scan)))
            && !search.excuses.iter().any(excuses)
    }

    /// Takes the byte that follows `lexer`. There is no next state if a tag then ends such an amount.
    pub fn step(&self, search: &Search, lexer: Lexer, byte: u8, expects_rows: bool) -> Option<Search> {
        let in_tag =
            |(index, state): (usize, u16)| Some((index, self.tags[index].0.step(state, byte, false)?.0));
        let mut next =
            Search { tags: search.tags.iter().copied().filter_map(in_tag).collect(), ..search.clone() };
        if expects_rows && lexer == Lexer::Text {
            self.end_text(&mut next)?;
        }
        let lexer = lexer.step(self.grammar, byte, &mut |event| self.on(&mut next, event))?;
        if expects_rows {
            self.end_text(&mut next)?;
        }
        if lexer == Lexer::Open {
            next.tags = (0..self.tags.len()).filter_map(|index| in_tag((index, 0))).collect();
        }
        if next.scan == Some(Scan::FOUND) {
            next.texts.clear();
        }
        Some(next)
    }

    fn end_text(&self, search: &mut Search) -> Option<()> {
        let tags = std::mem::take(&mut search.tags);
        let ended = std::mem::replace(search, Search { tags, ..Search::default() });
        (!self.finds(&ended)).then_some(())
    }

    fn on(&self, search: &mut Search, event: Event) -> Option<()> {
        match event {
            Event::Open { is_end } => {
                self.end_text(search)?;
                search.scan = (self.grammar.dialect == Dialect::Xml && !is_end).then_some(Scan::START);
            }
            Event::Raw(_) => self.end_text(search)?,
            Event::AttributeEnd => {
                search.scan =
                    search.scan.map(|it| if self.money.finds(it) { Scan::FOUND } else { Scan::START })
            }
            Event::Close { .. } => self.start_text(search)?,
            _ => {
                let step = |text: &TextMachine, at: TextState| text.step(at, event, &mut { Effect::NONE });
                let texts = search.texts.iter();
                search.texts = texts.filter_map(|&(it, at)| Some((it, step(&self.texts[it], at)?))).collect();
                let excuses = search.excuses.iter();
                search.excuses = excuses
                    .filter_map(|&(it, at)| Some((it, step(self.tags[it].1.as_ref()?, at)?)))
                    .collect();
                let byte = if let Event::Text(byte) | Event::Late(byte) = event { byte } else { b' ' };
                search.scan = search.scan.map(|scan| self.money.step(scan, byte));
            }
        }
        Some(())
    }

    /// Takes a tag's `>`, unless the tag has an amount and isn't named.
    fn start_text(&self, search: &mut Search) -> Option<()> {
        let named = search.tags.drain(..).filter(|&(index, state)| self.tags[index].0.accepts(state));
        let excuses = named.map(|(index, _)| Some((index, self.tags[index].1.as_ref()?.start())));
        let excuses: Option<Vec<_>> = excuses.collect();
        let has_amount = search.scan.take() == Some(Scan::FOUND);
        if let Some(excuses) = excuses {
            (!has_amount || !excuses.is_empty()).then_some(())?;
            search.excuses = excuses;
            search.texts = self.texts.iter().map(TextMachine::start).enumerate().collect();
            search.scan = Some(Scan::START);
        }
        Some(())
    }
}
