//! The compiler from a shape to the readers and checks of a zero-knowledge proof.

mod claim;
mod escaped;
pub mod json;
pub mod layout;
pub mod machine;
mod parts;
pub mod spelling;

use std::collections::HashMap;

use blindnotary_zk::relation::reading::{self, Label, MAX_STATES, Reader, ReadingError};

pub use self::claim::{Claim, ClaimError, Shown};
use self::layout::Layout;
use self::machine::Machine;
use crate::language::{Body, Field, Shape};
use crate::{Document, Escapes, ShapeError, outline};

/// A shape with its readers, from which prover and verifier derive the same [`Claim`].
#[derive(Clone)]
pub struct Compiled {
    shape: Shape,
    layout: Layout,
    /// For each request, the reader of its bodies.
    bodies: Vec<Reader>,

    /// For each request, the reader of its heads.
    heads: Vec<Reader>,
    /// For each request that follows a cursor, the reader of what it sends.
    cursors: Vec<Option<Reader>>,
    /// For each shown field, what turns a value's spelling into its slot's bytes.
    spellings: Vec<Machine>,
}

impl Shape {
    /// Builds the readers. A valid shape can still exceed a proof's limits.
    pub fn compile(&self) -> Result<Compiled, ShapeError> {
        let advice = match self.outlines().next() {
            Some(_) => "write what repeats as {rows}, {skip} menus",
            None if self.is_closed => "make more parts {value} or {skip}",
            None => "make more parts {any}, lower `nesting`",
        };
        Compiled::of(self).map_err(|error| {
            ShapeError::new("/requests", format!("{error}; {advice}, or take fewer rows or words"))
        })
    }
}

impl Compiled {
    /// What it was compiled from.
    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    fn of(shape: &Shape) -> Result<Self, ReadingError> {
        let mut layout = Layout::of(shape);
        let mut bodies = Vec::new();
        let mut cursors = Vec::new();
        for (index, request) in shape.requests.iter().enumerate() {
            bodies.push(match &request.body {
                Body::Frozen(it) => it.reader(&shape.for_body(request), &mut layout, index)?,
                Body::Outline(it) => outline::reader::compile(shape, it, &mut layout)?,
                Body::Document(_) => Document::reader()?,
                Body::Json(node) => json::Automaton::of(shape, &mut layout, index, node)?.reader()?,
            });
            // A stranger's template could otherwise have the largest reader built for each request.
            let copies = layout.copies.iter().map(|copy| &copy.reader);
            if states_of(bodies.iter()).max(states_of(copies)) > MAX_STATES {
                return Err(ReadingError::TooMany { of: "states", limit: MAX_STATES });
            }
            let cursor = request.cursor.as_ref().zip(layout.cursors[index]);
            cursors.push(cursor.map(|(it, fields)| lone(&it.field, it.escapes, fields.sent)).transpose()?);
        }
        shape.frozen().take(1).try_for_each(|it| it.finish(&mut layout))?;
        let heads = shape.requests.iter().map(|request| request.head.reader(shape, layout.next()));
        let heads = heads.collect::<Result<_, _>>()?;
        let shown = shape.fields.iter().filter(|field| field.show);
        let spellings =
            shown.map(|it| Machine::of(spelling::value(it, it.escapes))).collect::<Result<_, _>>()?;
        let compiled = Self { shape: shape.clone(), layout, bodies, heads, cursors, spellings };
        compiled.validate().map(|()| compiled)
    }
}

/// The states of those `readers` that differ.
fn states_of<'a>(readers: impl Iterator<Item = &'a Reader>) -> usize {
    readers.map(|it| (it.digest(), it.states())).collect::<HashMap<_, _>>().values().sum()
}

/// The reader of a text that is nothing but one value of `declared`, which it gives to `field`.
fn lone(declared: &Field, escapes: Escapes, field: reading::Field) -> Result<Reader, ReadingError> {
    let machine = Machine::of(spelling::value(declared, escapes))?;
    Reader::explore(
        |byte| byte,
        0,
        |&state, byte, picked| {
            machine.step(state, byte).filter(|_| !picked).map(|(to, out)| (to, out.label(field)))
        },
        |&state| machine.accepts(state).map(|_| Label::End(field)),
    )
}

/// The proof's field with this index. The shape's own come first.
pub fn slot(index: usize) -> reading::Field {
    reading::Field(index.try_into().unwrap_or(u8::MAX))
}
