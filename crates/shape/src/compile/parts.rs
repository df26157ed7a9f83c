//! A JSON skeleton as a flat list of parts, which a reader's state can name by their indices.

use blindnotary_zk::relation::reading::{Field, ReadingError};

use super::machine::{Machine, Out, Pattern};
use super::{Tally, spelling};
use crate::language::{Form, Node, Shape, Take};
use crate::{MAX_DEPTH, MAX_HELD_KEYS};

const _: () = assert!(MAX_DEPTH * MAX_HELD_KEYS <= u64::BITS as usize);

pub struct Part {
    /// The object or list that it is in. The first part has none.
    pub parent: Option<usize>,
    /// How many objects and lists it is in.
    pub depth: usize,
    pub expects: Expects,
}

pub enum Expects {
    Anything,
    Scalar(Scalar),
    Object(Object),
    List(List),
}

#[derive(Default)]
pub struct Scalar {
    pub quoted: Option<Machine>,
    pub bare: Option<Machine>,
    pub field: Option<Field>,
}

pub struct Object {
    /// Accepts a key with its index in `members`.
    pub keys: Machine,
    /// Each one's part, and the bit that says that it was seen. All free keys are one member without a bit.
    pub members: Vec<(usize, u64)>,
    /// All the members' bits.
    pub held: u64,
}

/// The parts that read a row, by whether its first byte is picked. Without one, such a row is refused.
#[derive(Default)]
pub struct List {
    pub picked: Option<usize>,
    pub unpicked: Option<usize>,
    pub tally: Option<Tally>,
}

pub struct Parts<'a> {
    shape: &'a Shape,
    tallies: &'a [Option<Tally>],
    parts: Vec<Part>,
}

impl<'a> Parts<'a> {
    /// `tallies` has an entry for each of the shape's lists.
    pub fn of(
        shape: &'a Shape,
        tallies: &'a [Option<Tally>],
        node: &Node,
    ) -> Result<Vec<Part>, ReadingError> {
        let mut parts = Self { shape, tallies, parts: Vec::new() };
        parts.add(node, None)?;
        Ok(parts.parts)
    }

    fn add_free(&mut self, parent: Option<usize>) -> usize {
        let depth = parent.map_or(0, |parent| self.parts[parent].depth + 1);
        self.parts.push(Part { parent, depth, expects: Expects::Anything });
        self.parts.len() - 1
    }

    fn add(&mut self, node: &Node, parent: Option<usize>) -> Result<usize, ReadingError> {
        let index = self.add_free(parent);
        let scalar = |quoted: Option<Pattern>, bare: Option<Pattern>, field| {
            let [quoted, bare] = [quoted, bare].map(|pattern| pattern.map(Machine::of).transpose());
            Ok(Expects::Scalar(Scalar { quoted: quoted?, bare: bare?, field }))
        };
        self.parts[index].expects = match &node.form {
            Form::Free => Expects::Anything,
            Form::Text(text) => scalar(Some(Pattern::text(text, Out::Copy)), None, None)?,
            Form::Bare(text) => scalar(None, Some(Pattern::bytes(text, Out::Copy)), None)?,
            Form::Skip(words) => scalar(Some(spelling::one_of(words)), None, None)?,
            Form::Field(field) => {
                let kind = &self.shape.fields[*field].kind;
                scalar(Some(spelling::quoted(kind)), spelling::bare(kind), Some(Field(*field as u8)))?
            }
            Form::Count(list) => {
                scalar(None, Some(spelling::digits()), self.tallies[*list].map(Tally::field))?
            }
            Form::Object(members) => Expects::Object(self.object(members, index)?),
            Form::EmptyList => Expects::List(List::default()),
            Form::Rows { list, row, skipped } => {
                let row = Some(self.add(row, Some(index))?);
                let (picked, unpicked) = match (self.shape.lists[*list].take, skipped) {
                    (Take::Some, _) => (row, Some(self.add_free(Some(index)))),
                    // The word may come last, so the prover says beforehand which kind of row this is.
                    (Take::All(_), Some(skipped)) => (row, Some(self.add(skipped, Some(index))?)),
                    (Take::All(_), None) => (None, row),
                };
                Expects::List(List { picked, unpicked, tally: self.tallies[*list] })
            }
        };
        Ok(index)
    }

    fn object(&mut self, entries: &[(String, Node)], index: usize) -> Result<Object, ReadingError> {
        let key = |(key, _): &(String, Node)| Pattern::text(key, Out::Copy);
        let (free, held): (Vec<_>, Vec<_>) = entries.iter().partition(|(_, node)| node.is_free());
        let mut keys = vec![Pattern::Either(free.into_iter().map(key).collect())];
        let mut members = vec![(self.add_free(Some(index)), 0)];
        for (bit, entry) in (self.parts[index].depth * MAX_HELD_KEYS..).zip(held) {
            keys.push(key(entry));
            members.push((self.add(&entry.1, Some(index))?, 1 << bit));
        }
        let held = members.iter().map(|(_, bit)| bit).sum();
        Ok(Object { keys: Machine::choosing(&keys)?, members, held })
    }
}
