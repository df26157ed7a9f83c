//! Which of the shape's labels the page is under.

use super::context::is_named;
use super::text;
use crate::Escapes;
use crate::language::Shape;
use crate::markup::language::{MAX_CAPTIONS, Markup, Text};
use crate::markup::{Spelled, Tag, Token};

/// The labels that hold. Each has the number of named ancestors around it, and ends with the innermost of those.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Labels([Option<u8>; MAX_CAPTIONS]);

impl Labels {
    pub fn bits(self) -> u8 {
        self.0.iter().enumerate().map(|(index, depth)| u8::from(depth.is_some()) << index).sum()
    }

    /// Ends some labels, and then starts some inside `depth` ancestors.
    pub fn change(&mut self, [ended, started]: [u8; 2], depth: usize) {
        for (index, label) in self.0.iter_mut().enumerate() {
            label.take_if(|_| ended >> index & 1 == 1);
            *label = (started >> index & 1 == 1).then_some(depth as u8).or(*label);
        }
    }

    /// Ends those that lay inside more than `depth` ancestors.
    pub fn leave(&mut self, depth: usize) {
        self.0 = self.0.map(|label| label.filter(|&it| usize::from(it) <= depth));
    }
}

/// Follows a page's labels.
#[derive(Clone, Default)]
pub struct Labeller {
    pub holding: Labels,
    /// A bit for each label that the open element may be, and its text so far.
    open: Option<(u8, Spelled)>,
}

impl Labeller {
    /// Passes a tag inside `depth` ancestors, and the text after it. Returns a bit for each label that the tag ends.
    pub fn pass(
        &mut self,
        (shape, markup): (&Shape, &Markup),
        (tag, text): (&Tag, &Spelled),
        depth: usize,
        fits: impl Fn(&Text, &Spelled) -> bool,
    ) -> u8 {
        let named = || markup.labels.iter().enumerate().filter(|it| it.1.tag.name == tag.name);
        let starting = named().filter(|it| !tag.is_end && is_named(&it.1.tag, tag, &shape.veil));
        let ended: u8 = starting.map(|(index, _)| 1 << index).sum();
        if ended != 0 {
            self.holding.change([ended, 0], depth);
            self.open = (!tag.is_empty).then(|| (ended, Spelled::default()));
        }
        let among = |bits: u8| named().filter(move |it| bits >> it.0 & 1 == 1);
        if let Some((bits, found)) = self.open.take_if(|open| tag.is_end && among(open.0).next().is_some()) {
            let started =
                among(bits).filter(|it| fits(&it.1.text, &found)).map(|(index, _)| 1 << index).sum();
            self.holding.change([0, started], depth);
        }
        let is_raw = !tag.is_end && !tag.is_empty && markup.dialect.is_raw(&tag.name);
        self.open.iter_mut().filter(|_| !is_raw).for_each(|open| open.1.append(text));
        self.open.take_if(|_| !tag.is_end && markup.spoils_caption(&tag.name));
        ended
    }

    /// Passes a row with these labels. No label counts that is around it.
    pub fn pass_row(&mut self, labels: [u8; 2], depth: usize) {
        self.open = None;
        self.holding.change(labels, depth);
    }
}

/// A bit for each label that these `tokens` end, and for each that holds after them.
pub fn labels_of(shape: &Shape, markup: &Markup, tokens: &[Token]) -> [u8; 2] {
    let fits = |expected: &Text, found: &Spelled| text::fit(shape, expected, found, Escapes::Markup).is_ok();
    let mut labeller = Labeller::default();
    let ended = tokens
        .iter()
        .fold(0, |ended, it| ended | labeller.pass((shape, markup), (&it.tag, &it.text), 0, fits));
    [ended, labeller.holding.bits()]
}
