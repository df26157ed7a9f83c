//! Compares a heading, or a table's titles, with all of the shape's at once.

use super::{Caption, Follower, Outside, TextMachine, TextState};

impl Follower<'_> {
    /// Each of the shape's headings, or each of its tables' titles.
    pub(super) fn captions(&self, is_heading: bool) -> &[Vec<TextMachine>] {
        if is_heading { &self.headings } else { &self.tables }
    }

    /// `wanted` has a bit for each of the shape's captions to look for.
    pub(super) fn start_caption(&self, is_heading: bool, wanted: u8) -> Option<Caption> {
        let cells = |index: usize| self.captions(is_heading).get(index).filter(|_| wanted >> index & 1 == 1);
        let texts = std::array::from_fn(|index| Some(cells(index)?[0].start()));
        (wanted != 0).then_some(Caption { is_heading, cells: is_heading.into(), texts })
    }

    /// What stands before a table's first cell is free.
    pub(super) fn read_caption(
        &self,
        state: &mut Outside,
        step: impl Fn(&TextMachine, TextState) -> Option<TextState>,
    ) {
        self.read_label(state, &step);
        let Some(caption @ Caption { cells: 1.., .. }) = &mut state.caption else { return };
        for (at, cells) in caption.texts.iter_mut().zip(self.captions(caption.is_heading)) {
            *at = at.and_then(|at| step(&cells[usize::from(caption.cells) - 1], at));
        }
        state.caption.take_if(|caption| caption.texts.iter().all(Option::is_none));
    }

    /// Starts the title that is a table's `<caption>`. It stays empty if a cell comes first.
    pub(super) fn start_titles(&self, state: &mut Outside) {
        if let Some(titles @ Caption { cells: 0, .. }) = state.caption {
            state.caption = self.next_cell(titles);
            self.read_caption(state, |text, at| text.spaced(at));
        }
    }

    pub(super) fn next_cell(&self, mut caption: Caption) -> Option<Caption> {
        let started = usize::from(caption.cells);
        for (at, cells) in caption.texts.iter_mut().zip(&self.tables) {
            let fitted = at.filter(|&at| started == 0 || cells[started - 1].may_end(at));
            *at = fitted.and(cells.get(started)).map(TextMachine::start);
        }
        caption.cells += 1;
        caption.texts.iter().any(Option::is_some).then_some(caption)
    }

    /// A bit for each of the shape's captions that may end here.
    pub(super) fn fitting(&self, caption: &Caption) -> u8 {
        let fits = |at: Option<TextState>, cells: &[TextMachine]| {
            cells.len() == usize::from(caption.cells)
                && at.is_some_and(|at| cells[cells.len() - 1].may_end(at))
        };
        let captions = self.captions(caption.is_heading).iter().enumerate();
        captions.map(|(index, cells)| u8::from(fits(caption.texts[index], cells)) << index).sum()
    }

    pub(super) fn end_titles(&self, state: &mut Outside) -> Option<()> {
        let titles = state.caption.filter(|caption| !caption.is_heading);
        if let Some(tables @ 1..) = titles.map(|titles| self.fitting(&titles)) {
            state.context.tables = tables;
            state.caption = None;
        }
        self.settle(&mut state.context)
    }
}
