//! Compares an element that may be a label with all of the shape's at once.

use super::{Context, Follower, Kinds, Outside, TextMachine, TextState};

impl Follower<'_> {
    /// Ends some labels, and then starts some. Each has a bit.
    pub fn change_labels(&self, context: &mut Context, [ended, started]: [u8; 2]) {
        context.labels &= !ended;
        context.doubted &= context.titles();
        context.labels |= started & self.labels_here(context);
    }

    fn labels_here(&self, context: &Context) -> u8 {
        self.markup.labels_in(context.inside.map(usize::from))
    }

    /// The labels with this name.
    pub(super) fn labels_named(&self, name: &str) -> impl Iterator<Item = usize> {
        (0..self.labels.len()).filter(move |&index| self.markup.labels[index].tag.name == name)
    }

    /// Passes a start tag that has `met` these marks.
    pub(super) fn start_label(
        &self,
        state: &mut Outside,
        name: &str,
        met: u32,
        is_empty: bool,
    ) -> Option<()> {
        let first = self.markup.ancestors.len();
        let fitting =
            self.labels_named(name).filter(|it| self.marks_where(|mark| mark.0 == first + it) & !met == 0);
        let ended: u8 = fitting.map(|index| 1 << index).sum();
        let sole = ended & self.markup.sole_labels();
        (state.context.labels & sole == 0).then_some(())?;
        if ended != 0 {
            self.change_labels(&mut state.context, [ended, 0]);
            state.context.labels |= sole;
            let possible = ended & self.labels_here(&state.context);
            state.label = std::array::from_fn(|it| {
                (possible >> it & 1 == 1 && !is_empty).then(|| self.labels[it].start())
            });
        }
        Some(())
    }

    pub(super) fn read_label(
        &self,
        state: &mut Outside,
        step: impl Fn(&TextMachine, TextState) -> Option<TextState>,
    ) {
        for (at, text) in state.label.iter_mut().zip(&self.labels) {
            *at = at.and_then(|at| step(text, at));
        }
    }

    /// Passes an end tag.
    pub(super) fn end_label(&self, state: &mut Outside, name: &str) {
        for index in self.labels_named(name) {
            if state.label[index].take().is_some_and(|at| self.labels[index].may_end(at)) {
                self.change_labels(&mut state.context, [0, 1 << index]);
            }
        }
    }

    pub(super) fn split_label(&self, state: &Outside, kinds: &mut Kinds) {
        for (at, text) in state.label.iter().zip(&self.labels) {
            if let Some((at, late)) = at.zip(state.lexer.before_text()) {
                text.split(at, late, kinds);
            }
        }
    }
}
