//! The lines before a file's titles and after its last row, which could say what kind of account it is about.

use std::ops::Range;

use super::{File, Line, lines, spans, written};
use crate::{
    check::Samples,
    interview::Interview,
    unheld::{Surroundings, Thing, spoiled},
    wording::is_figure,
};

/// The lines after the last that has a figure, and as many cells as a `row`.
fn trailer(lines: &[Line], row: &Line) -> Range<usize> {
    let is_row = |line: &Line| line.len() == row.len() && line.iter().any(|cell| is_figure(cell));
    lines.iter().rposition(is_row).map_or(lines.len(), |last| last + 1)..lines.len()
}

/// What all customers' files have around the rows of `field`.
pub fn of(interview: &Interview, file: &File, field: &str, samples: &Samples) -> Surroundings {
    let files = Vec::from_iter(samples.pages.iter().map(|page| lines(page.body, file.separator)));
    let (own, spans) = (&files[0], spans(samples.pages[0].body, file.separator));
    let around = |lines: &[Line]| {
        let trailer = if file.names_section { 0..0 } else { trailer(lines, &own[file.own]) };
        (0..file.preamble.min(lines.len())).chain(trailer)
    };
    let mut things = Vec::new();
    for index in around(own) {
        for (column, text) in own[index].iter().enumerate() {
            let others = files[1..].iter().map(|it| around(it).flat_map(|at| &it[at]).map(String::as_str));
            let spoil = |other: String| {
                let mut line = own[index].clone();
                line[column] = other;
                vec![(spans[index].clone(), written(&line, file.separator))]
            };
            let name = format!("line{}.cell{}", index + 1, column + 1);
            things.push(Thing {
                name: (index < file.preamble).then(|| interview.full_name(&name)),
                shown: text.clone(),
                spoils: spoiled(text, others).into_iter().map(spoil).collect(),
            });
        }
    }
    Surroundings { field: field.to_owned(), row: own[file.own].join(" "), things }
}
