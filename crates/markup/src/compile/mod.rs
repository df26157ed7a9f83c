//! The reader of a page of markup. It follows the context, and hands each row to that row's own reader.

mod context;
mod depth;
pub(super) mod kinds;
mod lead;
pub(super) mod lexer;
mod lookout;
pub(super) mod names;
mod others;
mod parent;
mod row;
mod script;
pub(crate) mod sight;
pub(super) mod text;

use blindnotary_zk::relation::reading::{Field, Label, Reader, ReadingError};

use self::context::{Context, Follower, Outside};
use self::kinds::{ByteSet, DIGITS, Inner, Kinds, LETTERS, explore, split_each};
use self::lexer::{Event, Lexer};

use self::row::RowMachine;
use super::language::{MAX_KINDS_OF_ROW, Markup, Row, Unit};
use super::references::pass_no_digit;
use super::sight::Watched;
use super::titles::Judged;
use blindnotary_shape::compile::layout::{Layout, Per};
use blindnotary_shape::compile::slot;
use blindnotary_shape::language::Shape;

/// The request whose reader is being built.
pub struct Target<'a> {
    pub shape: &'a Shape,
    pub layout: &'a mut Layout,
    pub request: usize,
}

impl Target<'_> {
    /// If the request may have several pages, a field for an empty value on the first byte of each.
    pub(super) fn lead(&mut self) -> Option<Field> {
        (self.shape.requests[self.request].most_pages > 1).then(|| self.layout.mark(Per::Page(self.request)))
    }

    /// The field that needs an empty value for each row of `list`. Without a list, it proves that each page
    /// has one row, which states could only do by doubling.
    pub(super) fn tally(&mut self, list: Option<usize>, lead: Option<Field>) -> Option<Field> {
        if let Some(list) = list {
            return self.layout.tallies[list];
        }
        let mark = self.layout.mark(Per::Page(self.request));
        lead.into_iter().for_each(|lead| self.layout.follows(lead, mark));
        Some(mark)
    }
}

pub fn reader(mut target: Target, markup: &Markup) -> Result<Reader, ReadingError> {
    let follower = Follower::of(target.shape, markup)?;
    let lead = target.lead();
    let mut rows = Vec::new();
    let mut needed = 0;
    let mut depths = Vec::new();
    let mut direct = Vec::new();
    for (index, unit) in markup.units.iter().enumerate() {
        needed |= u8::from(unit.takes_all) << index;
        let tally = target.tally(unit.list, lead);
        let watched = markup.watched(target.shape, unit);
        // A list's tally counts its skipped rows too, so other readers need a mark of the taken ones.
        let is_judged = unit.depth.is_some()
            || unit.is_direct
            || unit.lead.is_some()
            || matches!(watched[..], [Watched::Row]);
        let mark = unit.list.filter(|_| is_judged).map(|list| target.layout.mark(Per::Row(list)));
        depths.extend(unit.depth.zip(mark.or(tally)));
        direct.extend(mark.or(tally).filter(|_| unit.is_direct));
        if let Some((lead, field)) = unit.lead.as_ref().zip(mark.or(tally)) {
            lead::add(&mut target, markup.grammar(), (lead, unit.row.name()), field)?;
        }
        let watched = watched.into_iter().filter_map(|watched| match watched {
            Watched::Field(field) => Some(slot(field)),
            Watched::Row => mark.or(tally),
        });
        target.layout.watched.extend(watched.map(|field| (target.request, field)));
        for (number, row) in unit.rows().enumerate() {
            let is_taken = number == 0;
            let marks = tally.into_iter().chain(mark.filter(|_| is_taken)).collect();
            let machine = RowMachine::of(&mut target, markup.grammar(), unit, row, is_taken, marks)?;
            rows.push(RowReader {
                unit,
                row,
                is_taken,
                has_heading: row.has_heading(),
                is_loose: markup.is_loose(target.shape, unit),
                rivals: (markup.units.iter())
                    .filter(|all| all.takes_all && !unit.takes_all && unit.may_hide_row_of(target.shape, all))
                    .collect(),
                reader: machine.reader()?,
            });
        }
    }
    let judged = markup.judged(target.shape);
    let vouched = (judged.titles != 0).then(|| target.layout.marks(judged.most));
    target.layout.watched.extend(vouched.map(|field| (target.request, field)));
    let excused = markup.excused(target.shape);
    let excuse = (!excused.is_empty()).then(|| target.layout.excuse(target.request, markup.most_excuses()));
    let page = Page { markup, follower, rows, needed, lead, judged, vouched, excused, excuse };
    depth::add(&mut target, markup.grammar(), &depths)?;
    parent::add(&mut target, markup, &direct)?;
    let edge = lookout::add(&mut target, markup)?;
    // Beside the state stands whether the last edge has told the lookout to expect rows.
    explore(
        |(state, _), is_picked, kinds| page.split(state, is_picked, kinds),
        (State::Start, false),
        |&(state, is_told), byte, is_picked| {
            let (next, label) = page.step(&state, byte, is_picked)?;
            Some(match edge.filter(|_| label == Label::None && page.expects_rows(&next) != is_told) {
                Some(edge) => ((next, !is_told), Label::End(edge)),
                None => ((next, is_told), label),
            })
        },
        |(state, _)| page.may_end(state).then_some(Label::None),
    )
}

struct Page<'a> {
    markup: &'a Markup,
    follower: Follower<'a>,
    rows: Vec<RowReader<'a>>,
    /// What [`Context::seen`] must be in the end.
    needed: u8,
    lead: Option<Field>,
    judged: Judged,
    /// Gets an empty value wherever the prover vouches for a title.
    vouched: Option<Field>,
    /// See [`Markup::excused`].
    excused: Vec<usize>,
    /// Gets an empty value wherever one of those opens.
    excuse: Option<Field>,
}

struct RowReader<'a> {
    unit: &'a Unit,
    row: &'a Row,
    is_taken: bool,
    has_heading: bool,
    /// See [`Markup::is_loose`].
    is_loose: bool,
    /// The units that take all rows, of which this row may hide one.
    rivals: Vec<&'a Unit>,
    reader: Inner,
}

/// The state of each row's reader. No reader returns to its state 0, so that stands for none.
type Rows = [u16; MAX_KINDS_OF_ROW];

const NO_ROWS: Rows = [0; MAX_KINDS_OF_ROW];

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum State {
    Start,
    Outside {
        outside: Outside,
        /// The rows to skip that the tag being named may start.
        rows: Rows,
        /// The row without an end tag that this tag must close.
        unclosed: Option<u8>,
        /// The longer rows to skip that go on if it doesn't.
        longer: Rows,
    },
    Row(Around, Rows),
    /// In the page's last tag. Once that is closed, the lexer rests.
    End(Lexer),
}

/// What is known of the page while a row is read.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Around {
    /// The context at the row's start.
    context: Context,
    /// Where the page would be without the pick, if [`Markup::follows_rows`] asks for that.
    unpicked: Option<Outside>,
    /// Whether a row that can have no digit is in a character reference.
    is_in_reference: bool,
}

impl From<Context> for Around {
    fn from(context: Context) -> Self {
        Self { context, unpicked: None, is_in_reference: false }
    }
}

type Step = Option<(State, Label)>;

impl Page<'_> {
    fn is_complete(&self, context: &Context) -> bool {
        self.follower.is_closed(context) && context.seen == self.needed
    }

    fn expects_rows(&self, state: &State) -> bool {
        match state {
            State::Outside { outside, .. } | State::Row(Around { unpicked: Some(outside), .. }, _) => {
                self.follower.expects_rows(&outside.context)
            }
            State::Row(around, _) => self.follower.expects_rows(&around.context),
            State::Start | State::End(_) => false,
        }
    }

    fn may_end(&self, state: &State) -> bool {
        match state {
            State::Outside { outside, .. } if self.markup.last_tag.is_none() => {
                outside.lexer == Lexer::Text && self.is_complete(&outside.context)
            }

            _ => *state == State::End(Lexer::Text),
        }
    }

    fn split(&self, state: &State, is_picked: bool, kinds: &mut Kinds) {
        let split_rows = |rows: &Rows, kinds: &mut Kinds| {
            let active = rows.iter().zip(&self.rows).filter(|(state, _)| **state != 0);
            active.for_each(|(&state, it)| it.reader.split(state, is_picked, kinds));
        };
        match state {
            State::Start => Lexer::Text.split(kinds),
            State::Outside { outside, .. }
                if is_picked && !(self.vouched.is_some() && matches!(outside.lexer, Lexer::Name(_))) =>
            {
                kinds.keep(ByteSet::of(b"<"))
            }
            State::Outside { outside, rows, .. } => {
                self.follower.split(outside, kinds);
                split_rows(rows, kinds);
            }
            State::Row(around, rows) => {
                split_rows(rows, kinds);
                around.unpicked.iter().for_each(|outside| self.follower.split(outside, kinds));
                if self.refuses_digits(around, rows) {
                    split_each(kinds, *b"&#");
                    kinds.split(DIGITS);
                    kinds.split(LETTERS);
                }
                if is_picked {
                    split_each(kinds, *b"<");
                } else if let Some(outside) = self.reopen(*around, rows, false) {
                    self.split(&outside, false, kinds);
                }
            }
            State::End(lexer) => lexer.split(kinds),
        }
    }

    fn step(&self, state: &State, byte: u8, is_picked: bool) -> Step {
        match *state {
            State::Start => {
                let start = State::Outside {
                    outside: self.follower.start()?,
                    rows: NO_ROWS,
                    unclosed: None,
                    longer: NO_ROWS,
                };
                Some((self.step(&start, byte, is_picked)?.0, self.lead.map_or(Label::None, Label::End)))
            }
            State::Outside { outside, .. }
                if is_picked
                    && !matches!(
                        (outside.lexer, byte),
                        (Lexer::Text | Lexer::Open, b'<') | (Lexer::Name(_), _)
                    ) =>
            {
                None
            }
            State::Outside { outside, rows, unclosed, longer } => self.or_longer(
                self.outside(outside, rows, unclosed, byte, is_picked),
                outside.context.into(),
                longer,
                byte,
                is_picked,
            ),
            State::Row(around, rows) => self.in_row(around, rows, byte, is_picked),
            State::End(_) if is_picked => None,
            State::End(Lexer::Text) => Some((*state, Label::None)),
            State::End(lexer) => {
                Some((State::End(lexer.step(self.markup.grammar(), byte, &mut |_| Some(()))?), Label::None))
            }
        }
    }

    fn outside(
        &self,
        outside: Outside,
        rows: Rows,
        mut unclosed: Option<u8>,
        byte: u8,
        is_picked: bool,
    ) -> Step {
        // Where a list takes all rows, no text and no element may go unread.
        let is_closed = self.markup.closes_containers();
        if is_closed
            && self.follower.list_of_all(&outside.context).is_some()
            && outside.lexer.finds_text(self.markup.grammar(), byte)
        {
            return None;
        }
        let must_be_row = |name: &str, context: &Context| {
            let list = self.follower.list_of_all(context);
            !name.starts_with('/') && list.is_some_and(|unit| self.markup.must_be_row(unit, name))
        };
        let was_open = outside.lexer == Lexer::Open;
        let earlier = outside.context;
        let (mut outside, named) = self.follower.step(outside, byte, must_be_row)?;
        let closers = unclosed.map(|index| self.rows[usize::from(index)].row.closers);
        let closes = |name: &str| closers.is_none_or(|closers| closers.contains(&name));
        if outside.lexer == Lexer::Open {
            (!was_open || unclosed.is_none()).then_some(())?;
            return self.open(outside, unclosed, closes, is_picked);
        }
        let mark = self.mark(&earlier, &mut outside.context, is_picked)?;
        let (rows, label) = self.step_rows(rows, byte, false);
        if let Some(named) = named {
            closes(named.name).then_some(())?;
            unclosed = None;
            if named.is_stopped {
                // If no row starts so, this is a dead end. `None` would let a longer row go on past its closer.
                let around = outside.context.into();
                let dead_end = is_closed.then_some(State::Row(around, NO_ROWS));
                return Some((self.go_on(around, rows).or(dead_end)?, label));
            }
            let is_last =
                named.name.strip_prefix('/').is_some_and(|it| self.markup.last_tag.as_deref() == Some(it));
            if is_last && self.follower.is_closed(&outside.context) {
                let end = State::End(outside.lexer);
                return self.is_complete(&outside.context).then_some((end, Label::None));
            }
        }
        let may_be_tag = matches!(outside.lexer, Lexer::EndOpen | Lexer::Name(_));
        (unclosed.is_none() || may_be_tag)
            .then_some((State::Outside { outside, rows, unclosed, longer: NO_ROWS }, mark))
    }

    /// What a byte that leads from an `earlier` context to this one tells the reader of hidden parts.
    fn mark(&self, earlier: &Context, context: &mut Context, is_picked: bool) -> Option<Label> {
        let ended = context.titles() & !earlier.titles() & self.judged.titles;
        if is_picked {
            return self.vouched.filter(|_| ended != 0).map(Label::End);
        }
        context.doubted |= ended;
        let opened = self
            .follower
            .open(context)
            .next()
            .filter(|&it| self.follower.open(earlier).all(|open| open != it));
        let excuse = self.excuse.filter(|_| opened.is_some_and(|it| self.excused.contains(&it)));
        (ended & self.judged.needed == 0).then_some(excuse.map_or(Label::None, Label::End))
    }

    /// Starts the readers of the rows that a `<` may start: taken ones if it is picked, or else skipped ones.
    fn open(
        &self,
        outside: Outside,
        unclosed: Option<u8>,
        closes: impl Fn(&str) -> bool,
        is_picked: bool,
    ) -> Step {
        // A pick that could end a table's titles does, so that all its rows have one context.
        let after_titles = self.follower.before(outside, "tr");
        let mut rows = NO_ROWS;
        for (state, it) in rows.iter_mut().zip(&self.rows) {
            if it.is_taken == is_picked
                && closes(it.row.name())
                && let Some(context) = self.follower.before(outside, it.row.name())
                && (!is_picked || Some(context) == after_titles)
                && self.follower.holds(&context, it.unit)
            {
                *state = it.reader.step(0, b'<', is_picked)?.0;
            }
        }
        let state = if is_picked {
            let unpicked = self.markup.follows_rows().then_some(outside);
            self.go_on(Around { unpicked, ..after_titles?.into() }, rows)?
        } else {
            State::Outside { outside, rows, unclosed, longer: NO_ROWS }
        };
        Some((state, Label::None))
    }

    /// Rows' names and opening picks leave one taken row before any label, and the skipped rows of one list
    /// have the same labels.
    fn step_rows(&self, mut rows: Rows, byte: u8, is_picked: bool) -> (Rows, Label) {
        let mut label = Label::None;
        for (state, it) in rows.iter_mut().zip(&self.rows).filter(|(state, _)| **state != 0) {
            let step = it.reader.step(*state, byte, is_picked);
            *state = step.map_or(0, |step| step.0);
            label = step.map_or(label, |step| step.1);
        }
        (rows, label)
    }

    /// The first row that is whole, among those that have an end tag, or those that have none.
    fn whole(&self, rows: &Rows, has_end_tag: bool) -> Option<(usize, &RowReader<'_>)> {
        self.rows.iter().enumerate().find(|&(index, it)| {
            rows[index] != 0 && it.row.closers.is_empty() == has_end_tag && it.reader.accepts(rows[index])
        })
    }

    fn go_on(&self, around: Around, rows: Rows) -> Option<State> {
        match self.whole(&rows, true) {
            Some((_, row)) => Some(State::Outside {
                outside: row.leave(&self.follower, around),
                rows: NO_ROWS,
                unclosed: None,
                longer: NO_ROWS,
            }),
            None => (rows != NO_ROWS).then_some(State::Row(around, rows)),
        }
    }

    fn in_row(&self, around: Around, rows: Rows, byte: u8, is_picked: bool) -> Step {
        let left = match (is_picked, byte) {
            (false, _) => self.reopen(around, &rows, false).and_then(|state| self.step(&state, byte, false)),
            (true, b'<') => {
                let (rows, label) = self.step_rows(rows, byte, false);
                self.follow(around, &rows, byte)
                    .and_then(|around| self.reopen(around, &rows, true))
                    .map(|state| (state, label))
            }
            (true, _) => None,
        };
        self.or_longer(left, around, rows, byte, is_picked)
    }

    /// Takes a step that leaves a row, if there is one. Until its tag proves to be a closer, `rows` go on too.
    fn or_longer(&self, mut left: Step, around: Around, rows: Rows, byte: u8, is_picked: bool) -> Step {
        let (rows, label) = self.step_rows(rows, byte, is_picked);
        if let Some((State::Outside { unclosed: Some(_), longer, .. }, _)) = &mut left {
            *longer = rows;
        }
        left.or_else(|| Some((self.go_on(self.follow(around, &rows, byte)?, rows)?, label)))
    }

    /// Follows a byte that `rows` have read as if none were picked. It refuses a tag that may start a rival's row.
    fn follow(&self, mut around: Around, rows: &Rows, byte: u8) -> Option<Around> {
        let other = self.rows.iter().zip(rows).find(|(it, state)| **state != 0 && !it.unit.takes_all);
        let Some((outside, (other, _))) = around.unpicked.zip(other) else {
            return Some(around.context.into());
        };
        let is_rivals = |name: &str, context: &Context| {
            let mut here = other.rivals.iter().filter(|all| self.follower.holds(context, all));
            here.any(|all| all.rows().any(|row| row.name() == name))
        };
        if self.refuses_digits(&around, rows) {
            outside.lexer.step(self.markup.grammar(), byte, &mut |event| {
                around.is_in_reference = match event {
                    _ if matches!(outside.lexer, Lexer::Tag(..)) => false,
                    Event::Text(byte) | Event::Late(byte) => pass_no_digit(around.is_in_reference, byte)?,
                    _ => around.is_in_reference && event == Event::Comment,
                };
                Some(())
            })?;
        }
        let (outside, named) = self.follower.step(outside, byte, is_rivals)?;
        named.is_none_or(|named| !named.is_stopped).then_some(Around { unpicked: Some(outside), ..around })
    }

    /// Whether a loose row is being read among the rows of a list of all.
    fn refuses_digits(&self, around: &Around, rows: &Rows) -> bool {
        self.rows.iter().zip(rows).any(|(it, &state)| state != 0 && it.is_loose)
            && self.follower.list_of_all(&around.context).is_some()
    }

    /// A row without an end tag ends with the `<` of its closer, which may be the next row's. This is the
    /// state after that `<`, outside the row.
    fn reopen(&self, around: Around, rows: &Rows, is_picked: bool) -> Option<State> {
        let (index, row) = self.whole(rows, false)?;
        Some(self.outside(row.leave(&self.follower, around), NO_ROWS, Some(index as u8), b'<', is_picked)?.0)
    }
}

impl RowReader<'_> {
    /// The state after the row. A row is balanced, so it opens and closes nothing.
    fn leave(&self, follower: &Follower, Around { mut context, unpicked, .. }: Around) -> Outside {
        if self.has_heading {
            context.forget_heading();
        }
        follower.change_labels(&mut context, self.row.labels);
        let mut outside = unpicked.unwrap_or(Outside::new(context));
        outside.lexer = Lexer::Text;
        outside
    }
}
