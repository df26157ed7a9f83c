//! The lines that name a file's sections.

use super::{Text, differ, line, text};
use blindnotary_shape::ShapeError;
use blindnotary_shape::language::Shape;
use blindnotary_shape::parse::source::{Object, Source};

/// The most lines in `section`, and likewise in `except`.
pub const MAX_NAMES: usize = 4;

/// Without any, the rows are those after the file's first titles.
#[derive(Clone, Debug, Default)]
pub struct Names {
    /// Those of `section`, and then those of `except`.
    pub lines: Vec<Vec<Text>>,
    /// How many are of `section`.
    pub own: usize,
    /// Whether titles follow each name, and don't just head the file.
    pub titles_repeat: bool,
}

impl Names {
    /// Takes their keys from the `object` of a file with this `row`.
    pub fn parse(
        shape: &Shape,
        object: &mut Object,
        row: &[Text],
        takes_all: bool,
    ) -> Result<Self, ShapeError> {
        let name = |source: &Source| {
            let cells = line(source, &mut text::no_field)?;
            let cause =
                "it must differ from `row` in its length or a constant, or a row could name a section";
            source.require(differ(shape, &cells, row), cause).map(|()| cells)
        };
        let names =
            |source: &Source| source.items(MAX_NAMES)?.iter().map(name).collect::<Result<Vec<_>, _>>();
        let Some(mut lines) = object.optional("section", names)? else { return Ok(Self::default()) };
        let own = lines.len();
        if takes_all {
            lines.extend(object.optional("except", names)?.unwrap_or_default());
        }
        let titles_repeat = object.optional("titles_repeat", Source::flag)?.unwrap_or(false);
        Ok(Self { lines, own, titles_repeat })
    }
}
