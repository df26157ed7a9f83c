//! The fields that a proof has besides the shape's own, and the checks on them.

use blindnotary_zk::relation::reading::{Check, Field, Reader, Room};

use crate::language::{End, Home, Shape, Take};

/// How often something occurs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Per {
    /// Once on each page of the request with this index.
    Page(usize),
    /// Once in each taken row of the list with this index.
    Row(usize),
}

impl Per {
    /// The fewest and the most times, if the requests have `counts` pages.
    pub fn times(self, shape: &Shape, counts: &[usize]) -> std::ops::RangeInclusive<usize> {
        match self {
            Self::Page(request) => counts[request]..=counts[request],
            Self::Row(list) => shape.lists[list].least..=shape.lists[list].most,
        }
    }
}

/// How many values a field gets.
#[derive(Clone, Copy)]
enum Values {
    One(Per),
    AtMostOne(Per),
    UpTo(usize),
    OneTo(usize),
    /// Up to one for each value of the fields whose twin it is.
    Twins,
    /// One for each page but the last of a request, and this many more at most.
    BeforeLast {
        request: usize,
        more: usize,
    },
}

/// The fields that tie a request's pages together.
#[derive(Clone, Copy)]
pub struct Cursors {
    /// Those that the pages give.
    pub given: Field,
    /// Those that the requests for later pages have.
    pub sent: Field,
}

/// A further reader of a request's bodies. In its copies of them, the prover picks wherever some fields' values start.
#[derive(Clone)]
pub struct Rereading {
    pub request: usize,
    pub reader: Reader,
    /// Each of those fields, with its twin, which must get an empty value at each such pick.
    pub pairs: Vec<(Field, Field)>,
}

#[derive(Clone)]
pub struct Layout {
    /// How many fields the shape has.
    first: usize,
    /// Each further field's width, and its number of values.
    rooms: Vec<(usize, Values)>,
    pub checks: Vec<Check>,
    /// For each list, the field that needs an empty value for every row, taken or skipped.
    pub tallies: Vec<Option<Field>>,
    /// For each list, the field for each page's count in digits, or for its flag if that differs on the last.
    pub counts: Vec<Option<Field>>,
    /// For each request.
    pub cursors: Vec<Option<Cursors>>,
    /// The fields whose values a browser must show, each after its request's index.
    pub watched: Vec<(usize, Field)>,
    /// After a request's index, the field that marks the hidden elements which its shape names, and that field's twin.
    pub excuses: Vec<(usize, (Field, Field))>,
    pub copies: Vec<Rereading>,
}

impl Layout {
    pub fn of(shape: &Shape) -> Self {
        let (rooms, checks, tallies, counts, cursors, watched, excuses, copies) = Default::default();
        let mut layout = Self {
            first: shape.fields.len(),
            rooms,
            checks,
            tallies,
            counts,
            cursors,
            watched,
            excuses,
            copies,
        };
        for list in &shape.lists {
            let values = if list.needs_any_row { Values::OneTo } else { Values::UpTo };
            let tally = list.most_tallied().map(|most| layout.add(0, values(most)));
            let width = match list.take {
                Take::All(End::Count) => Some(3),
                Take::All(End::LastFlag(_)) => Some("false".len()),
                _ => None,
            };
            let count = width.map(|width| layout.add(width, Values::One(Per::Page(list.request))));
            layout.checks.extend(tally.zip(count).map(|(field, count)| Check::Counted { field, count }));
            layout.tallies.push(tally);
            layout.counts.push(count);
        }
        for (request, declared) in shape.requests.iter().enumerate() {
            let cursors = declared.cursor.as_ref().filter(|cursor| cursor.is_proved).map(|cursor| {
                let mut add = |more| layout.add(cursor.field.longest, Values::BeforeLast { request, more });
                Cursors { given: add(usize::from(!cursor.ends)), sent: add(0) }
            });
            layout.checks.extend(cursors.map(|it| Check::Starts(it.sent, it.given)));
            layout.cursors.push(cursors);
        }
        layout
    }

    fn add(&mut self, width: usize, values: Values) -> Field {
        let field = self.next();
        self.rooms.push((width, values));
        field
    }

    /// The first field that isn't in use. With too many, the reading is refused before that matters.
    pub fn next(&self) -> Field {
        super::slot(self.first + self.rooms.len())
    }

    /// A new field for empty values, which only say where something is.
    pub fn mark(&mut self, per: Per) -> Field {
        self.add(0, Values::One(per))
    }

    /// Like [`Layout::mark`], for something that may be missing.
    pub fn optional_mark(&mut self, per: Per) -> Field {
        self.add(0, Values::AtMostOne(per))
    }

    /// A new field for the twins of a [`Rereading`].
    pub fn twin(&mut self) -> Field {
        self.add(0, Values::Twins)
    }

    /// The most values of the fields that have this `twin`, if the requests have `counts` pages.
    fn most_twins(&self, twin: Field, shape: &Shape, counts: &[usize]) -> usize {
        let mut most = 0;
        for copy in &self.copies {
            for (field, _) in copy.pairs.iter().filter(|pair| pair.1 == twin) {
                let index = usize::from(field.0);
                let own = index.checked_sub(self.first).map(|index| self.rooms[index].1);
                most += match (shape.fields.get(index).map(|it| &it.home), own) {
                    (Some(&Home::List(list)), _) | (_, Some(Values::One(Per::Row(list)))) => {
                        shape.lists[list].most
                    }
                    (_, Some(Values::UpTo(most))) => most,
                    _ => counts[copy.request],
                };
            }
        }
        most
    }

    /// A new field for up to this many empty values.
    pub fn marks(&mut self, most: usize) -> Field {
        self.add(0, Values::UpTo(most))
    }

    /// A new field for up to this many empty values, and a twin that can have a value nowhere else.
    pub fn exact_twins(&mut self, most: usize) -> (Field, Field) {
        let [field, twin] = [(); 2].map(|()| self.marks(most));
        // Each value has its twin, and this leaves no room for another.
        self.checks.push(Check::Starts(twin, field));
        (field, twin)
    }

    /// A new field for the [`Layout::excuses`] of a request.
    pub fn excuse(&mut self, request: usize, most: usize) -> Field {
        let pair = self.exact_twins(most);
        self.excuses.push((request, pair));
        pair.0
    }

    /// Requires one value of `field` after each of `lead`, and before the next.
    pub fn follows(&mut self, lead: Field, field: Field) {
        self.checks.push(Check::Follows { lead, field, but_last: false });
    }

    /// The fields' rooms, if the requests have `counts` pages.
    pub fn rooms(&self, shape: &Shape, counts: &[usize]) -> impl Iterator<Item = Room> {
        (self.first..).zip(&self.rooms).map(|(index, &(width, values))| {
            let values = match values {
                Values::One(per) => per.times(shape, counts),
                Values::AtMostOne(per) => 0..=*per.times(shape, counts).end(),
                Values::UpTo(most) => 0..=most,
                Values::OneTo(most) => 1..=most,
                Values::Twins => 0..=self.most_twins(super::slot(index), shape, counts),
                Values::BeforeLast { request, more } => counts[request] - 1..=counts[request] - 1 + more,
            };
            Room { width, values }
        })
    }
}
