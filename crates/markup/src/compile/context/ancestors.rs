//! Recognises the named ancestors, and counts the elements that share their names.

use super::{Context, Event, Follower, InMark, Prefix};

impl Follower<'_> {
    /// The ancestors with this name that may open here.
    fn children(&self, context: &Context, name: &str) -> impl Iterator<Item = usize> {
        let parent = context.inside.map(usize::from);
        let ancestors = self.markup.ancestors.iter().enumerate();
        ancestors.filter(move |(_, it)| it.parent == parent && it.name == name).map(|(index, _)| index)
    }

    /// The ancestors with this name that may open here, or that a list of all awaits.
    pub(super) fn watched(&self, context: &Context, name: &str) -> impl Iterator<Item = usize> {
        let awaited = self.markup.awaited(context.inside.map(usize::from)).map(|(_, index)| index);
        self.children(context, name).chain(awaited.filter(move |&it| self.markup.ancestors[it].name == name))
    }

    /// The innermost open ancestor with this name, and how many are around it.
    fn innermost(&self, context: &Context, name: &str) -> Option<(usize, usize)> {
        let index = self.open(context).find(|&index| self.markup.ancestors[index].name == name)?;
        Some((index, self.markup.chain(Some(index)).count() - 1))
    }

    pub(super) fn enter(&self, context: &mut Context, name: &str, met: u32) -> Option<()> {
        let fits = |index: usize| {
            self.markup.ancestors[index].name == name && self.marks_where(|mark| mark.0 == index) & !met == 0
        };
        let child = self.children(context, name).find(|&child| fits(child));
        let awaited = self.markup.awaited(context.inside.map(usize::from));
        if let Some(child) = child {
            context.inside = Some(child as u8);
        } else if let Some((index, level)) = self.innermost(context, name) {
            context.depths[level] += 1;
            (usize::from(context.depths[level]) <= self.markup.ancestors[index].nesting).then_some(())?;
        }
        for (list, _) in awaited.filter(|&(_, it)| fits(it) && Some(it) != child) {
            context.covered[self.open(context).count() - 1] |= 1 << list;
        }
        self.settle(context)
    }

    /// An ancestor needs its own end tag. Without one, its next sibling would seem to be inside it.
    pub fn leave(&self, context: &mut Context, name: &str) -> Option<()> {
        let Some((index, level)) = self.innermost(context, name) else { return Some(()) };
        if context.depths[level] > 0 {
            context.depths[level] -= 1;
            return Some(());
        }
        context.covered[level] = 0;
        context.labels &= !self.markup.labels_in(Some(index));
        let parent = self.markup.ancestors[index].parent.map(|parent| parent as u8);
        (std::mem::replace(&mut context.inside, parent) == Some(index as u8)).then_some(())
    }

    pub(super) fn marks_where(&self, test: impl Fn(&(usize, &str, &[u8])) -> bool) -> u32 {
        self.marks.iter().enumerate().filter(|(_, mark)| test(mark)).map(|(index, _)| 1 << index).sum()
    }

    pub(super) fn read_marks(
        &self,
        context: &Context,
        like: u8,
        [met, missed]: [u32; 2],
        at: InMark,
        event: Event,
    ) -> (u32, InMark) {
        let start = |all| InMark::Value { marks: all, all, len: 0, is_spaced: false };
        match (at, event) {
            (InMark::Name(prefix), Event::Name(byte)) => {
                (met, InMark::Name(prefix.step(&self.attributes, byte)))
            }
            (InMark::Name(prefix), _) => {
                let attribute = prefix.whole(&self.attributes).map(|index| self.attributes[index]);
                let name = &self.elements[usize::from(like)].name;
                let labels = || self.labels_named(name).map(|it| self.markup.ancestors.len() + it);
                let matters = |index| self.watched(context, name).chain(labels()).any(|it| it == index);
                (
                    met,
                    start(
                        self.marks_where(|mark| Some(mark.1) == attribute && matters(mark.0))
                            & !(met | missed),
                    ),
                )
            }
            (InMark::Value { marks, all, len, is_spaced }, _) => {
                let whole = || met | marks & self.marks_where(|mark| mark.2.len() == usize::from(len));
                let is_class = all & self.marks_where(|mark| mark.1 == "class") != 0;
                match event {
                    Event::Text(byte) if !byte.is_ascii_whitespace() => {
                        let bytes = &[b' ', byte][usize::from(!is_spaced)..];
                        let goes_on =
                            |value: &[u8]| value.get(len.into()..).is_some_and(|it| it.starts_with(bytes));
                        let marks = marks & self.marks_where(|mark| goes_on(mark.2));
                        let len = if marks == 0 { 0 } else { len + bytes.len() as u8 };
                        (
                            met,
                            InMark::Value {
                                marks,
                                all: if is_class { all } else { 0 },
                                len,
                                is_spaced: false,
                            },
                        )
                    }
                    Event::Text(_) if is_class => (whole(), start(all & !whole())),
                    Event::Text(_) => (met, InMark::Value { marks, all, len, is_spaced: len > 0 }),
                    _ => (whole(), InMark::Name(Prefix::default())),
                }
            }
        }
    }
}
