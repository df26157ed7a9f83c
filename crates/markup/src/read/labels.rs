//! Which of the shape's labels the page is under.

use super::context::is_named;
use super::text;
use crate::language::{Markup, Text};
use crate::{Spelled, Tag, Token};
use blindnotary_shape::language::Shape;

/// Follows a page's labels.
#[derive(Clone, Default)]
pub struct Labeller {
    /// A bit for each label that holds.
    pub holding: u8,
    /// A bit for each label that the open element may be, and its text so far.
    open: Option<(u8, Spelled)>,
}

impl Labeller {
    /// Passes a tag where the labels in `here` may start, and the text after it. Returns those that the tag ends.
    pub fn pass(
        &mut self,
        (shape, markup): (&Shape, &Markup),
        (tag, text): (&Tag, &Spelled),
        here: u8,
        fits: impl Fn(&Text, &Spelled) -> bool,
    ) -> u8 {
        let named = || markup.labels.iter().enumerate().filter(|it| it.1.tag.name == tag.name);
        let starting = named().filter(|it| !tag.is_end && is_named(&it.1.tag, tag, shape));
        let ended: u8 = starting.map(|(index, _)| 1 << index).sum();
        if ended != 0 {
            self.holding &= !ended;
            self.open = (!tag.is_empty).then(|| (ended & here, Spelled::default()));
        }
        let among = |bits: u8| named().filter(move |it| bits >> it.0 & 1 == 1);
        if let Some((bits, found)) = self.open.take_if(|open| tag.is_end && among(open.0).next().is_some()) {
            let started: u8 =
                among(bits).filter(|it| fits(&it.1.text, &found)).map(|(index, _)| 1 << index).sum();
            self.holding |= started & here;
        }
        let is_raw = !tag.is_end && !tag.is_empty && markup.dialect.is_raw(&tag.name);
        self.open.iter_mut().filter(|_| !is_raw).for_each(|open| open.1.append(text));
        self.open.take_if(|_| !tag.is_end && markup.spoils_caption(&tag.name));
        ended
    }

    /// Passes a row with these labels. No label counts that is around it.
    pub fn pass_row(&mut self, [ended, started]: [u8; 2], here: u8) {
        self.open = None;
        self.holding = self.holding & !ended | started & here;
    }
}

/// A bit for each label that these `tokens` end, and for each that holds after them.
pub fn labels_of(shape: &Shape, markup: &Markup, tokens: &[Token]) -> [u8; 2] {
    let fits =
        |expected: &Text, found: &Spelled| text::fit(shape, expected, found, shape.in_markup()).is_ok();
    let mut labeller = Labeller::default();
    let ended = tokens
        .iter()
        .fold(0, |ended, it| ended | labeller.pass((shape, markup), (&it.tag, &it.text), u8::MAX, fits));
    [ended, labeller.holding]
}
