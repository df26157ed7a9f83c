//! The compiler from a shape to the readers and checks of a zero-knowledge proof.

mod claim;
mod grammar;
mod json;
mod machine;
mod parts;
mod spelling;

use blindnotary_zk::relation::reading::{Field, Reader, ReadingError};

pub use self::claim::{Claim, ClaimError, Shown};
use self::machine::Machine;
use self::parts::Parts;
use crate::ShapeError;
use crate::language::{Body, End, Shape, Take, rows_per_tally};

/// A shape with its readers, from which prover and verifier derive the same [`Claim`].
#[derive(Clone)]
pub struct Compiled {
    shape: Shape,
    /// One for each request.
    readers: Vec<Reader>,
    /// For each field, what turns a value's spelling into its slot's bytes.
    spellings: Vec<Machine>,
    /// One for each list.
    tallies: Vec<Option<Tally>>,
}

/// A field of the proof that counts a list's rows, skipped ones included.
#[derive(Clone, Copy)]
enum Tally {
    /// It gets the page's count, and -1 for each row. They must add up to zero.
    MinusOne(Field),
    /// It gets an empty value for every so many `rows`, and has room for `most`.
    Every { field: Field, rows: usize, most: usize },
}

impl Tally {
    fn field(self) -> Field {
        let (Self::MinusOne(field) | Self::Every { field, .. }) = self;
        field
    }
}

impl Shape {
    /// Builds the readers. A valid shape can still exceed a proof's limits, above all that on states.
    pub fn compile(&self) -> Result<Compiled, ShapeError> {
        let too_large = |place: &str, error: ReadingError| {
            ShapeError::new(place, format!("{error}; make more keys {{any}}, or take fewer rows or words"))
        };
        let tallies = self.tallies();
        let mut readers = Vec::new();
        for request in &self.requests {
            let Body::Json(node) = &request.body;
            let reader = Parts::of(self, &tallies, node).and_then(|parts| json::reader(&parts));
            readers.push(reader.map_err(|error| too_large(&node.place, error))?);
        }
        let mut spellings = Vec::new();
        for field in &self.fields {
            let machine = Machine::of(spelling::quoted(&field.kind));
            spellings.push(machine.map_err(|error| too_large(&field.place, error))?);
        }
        let compiled = Compiled { shape: self.clone(), readers, spellings, tallies };
        compiled.validate().map_err(|error| too_large("/requests", error))?;
        Ok(compiled)
    }

    /// Whether some rows of a list may be skipped.
    fn skips(&self, list: usize) -> bool {
        self.fields_of(list).any(|(_, field)| !field.kind.skip().is_empty())
    }

    /// The tallies' fields follow the shape's own.
    fn tallies(&self) -> Vec<Option<Tally>> {
        let mut tallies: Vec<Option<Tally>> = Vec::new();
        for (index, list) in self.lists.iter().enumerate() {
            let field = Field((self.fields.len() + tallies.iter().flatten().count()) as u8);
            tallies.push(match list.take {
                Take::All(End::Count) => Some(Tally::MinusOne(field)),
                // Without skipped rows, the room of the row's own fields is limit enough.
                Take::All(End::FewerThan(size)) if self.skips(index) => {
                    // A full page is the first to give one value too many.
                    let rows = rows_per_tally(size).expect("the parser checked the size");
                    Some(Tally::Every { field, rows, most: size / rows - 1 })
                }
                _ => None,
            });
        }
        tallies
    }
}
