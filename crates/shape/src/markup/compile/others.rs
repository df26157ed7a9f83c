//! The part of the [lookout](super::lookout) that finds [amounts](OtherAmounts) after tags that the shape doesn't name.

use blindnotary_zk::relation::reading::ReadingError;

use super::Target;
use super::kinds::{Inner, Kinds, split_each};
use super::lexer::{Event, Lexer};
use super::row::RowMachine;
use super::text::{Effect, TextMachine, TextState};
use crate::Escapes;
use crate::markup::Grammar;
use crate::markup::language::{OtherAmounts, Unit};

pub struct Finder {
    texts: Vec<TextMachine>,
    mark: Option<u8>,
    tags: Vec<Inner>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Search {
    /// The tags that the current one may be, each after its index.
    tags: Vec<(usize, u16)>,
    /// Likewise the texts.
    texts: Vec<(usize, TextState)>,
    lacks_mark: bool,
}

impl Finder {
    pub fn of(
        target: &mut Target,
        grammar: Grammar,
        unit: &Unit,
        others: &OtherAmounts,
    ) -> Result<Self, ReadingError> {
        let texts = others.texts.iter().map(|text| TextMachine::of(target.shape, text, Escapes::Markup));
        let texts = texts.collect::<Result<_, _>>()?;
        let tags = others
            .tags
            .iter()
            .map(|tag| RowMachine::of(target, grammar, unit, tag, false, Vec::new())?.reader());
        Ok(Self { texts, mark: others.mark, tags: tags.collect::<Result<_, _>>()? })
    }

    pub fn split(&self, search: &Search, lexer: Lexer, kinds: &mut Kinds) {
        split_each(kinds, self.mark);
        search.tags.iter().for_each(|&(index, state)| self.tags[index].split(state, false, kinds));
        if let Some(late) = lexer.before_text() {
            search.texts.iter().for_each(|&(index, at)| self.texts[index].split(at, late, kinds));
        }
    }

    /// Whether the text is such an amount if it ends here.
    pub fn finds(&self, search: &Search) -> bool {
        !search.lacks_mark && search.texts.iter().any(|&(index, at)| self.texts[index].may_end(at))
    }

    /// Takes the byte that follows `lexer`. There is no next state if a tag then ends such an amount.
    pub fn step(
        &self,
        search: &Search,
        (lexer, grammar): (Lexer, Grammar),
        byte: u8,
        expects_rows: bool,
    ) -> Option<Search> {
        let in_tag =
            |(index, state): (usize, u16)| Some((index, self.tags[index].step(state, byte, false)?.0));
        let mut next =
            Search { tags: search.tags.iter().copied().filter_map(in_tag).collect(), ..search.clone() };
        let lexer = lexer.step(grammar, byte, &mut |event| self.on(&mut next, event))?;
        if expects_rows {
            self.end_text(&mut next)?;
        }
        if lexer == Lexer::Open {
            next.tags = (0..self.tags.len()).filter_map(|index| in_tag((index, 0))).collect();
        }
        next.lacks_mark &= !next.texts.is_empty();
        Some(next)
    }

    fn end_text(&self, search: &mut Search) -> Option<()> {
        (!self.finds(search)).then(|| search.texts.clear())
    }

    fn on(&self, search: &mut Search, event: Event) -> Option<()> {
        match event {
            Event::Open { .. } | Event::Raw(_) => self.end_text(search)?,
            Event::Close { .. } => {
                let is_named = search.tags.drain(..).any(|(index, state)| self.tags[index].accepts(state));
                if !is_named {
                    search.texts = self.texts.iter().map(TextMachine::start).enumerate().collect();
                    search.lacks_mark = self.mark.is_some();
                }
            }
            _ => {
                let step = |(index, at): (usize, TextState)| {
                    Some((index, self.texts[index].step(at, event, &mut { Effect::NONE })?))
                };
                search.texts = search.texts.iter().copied().filter_map(step).collect();
                search.lacks_mark &= self.mark.map(Event::Text) != Some(event);
            }
        }
        Some(())
    }
}
