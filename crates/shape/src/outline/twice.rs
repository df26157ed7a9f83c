//! The test that no page matches an outline in two ways that differ in a field.
//!
//! It runs the automaton beside itself on the same bytes, and looks for a page that both accept after they have
//! disagreed. Rows that aren't taken keep their fields' meanings, so taking a row or leaving it is no disagreement.

use foldhash::HashSet;

use super::Outline;
use super::automaton::{Automaton, Meaning, Segment, Thread};
use super::graph::{Mode, Taking};
use crate::ShapeError;
use crate::language::{Shape, Take};

/// The most pairs of threads that are tried.
const MAX_WORK: usize = 1 << 22;

const TOO_MUCH_WORK: &str =
    "too many parts near here could match the same bytes to test that a page matches only once";

pub fn check(shape: &Shape, outline: &Outline) -> Result<(), ShapeError> {
    let error = |offset: usize, cause: &str| ShapeError::new(&outline.line(offset), cause);
    let automaton = Automaton::of(shape, outline, Taking::Any).ok_or_else(|| error(0, TOO_MUCH_WORK))?;
    let claims = |segment: &Segment| match (segment.mode, segment.meaning) {
        (Mode::Taken, _) | (Mode::OutsideRows, Meaning::Field(_) | Meaning::Json) => true,
        (_, Meaning::Row(list, _)) => matches!(shape.lists[list].take, Take::All(_)),
        _ => false,
    };
    let mut search = Search::default();
    search.add(automaton.start(), automaton.start(), None).ok_or_else(|| error(0, TOO_MUCH_WORK))?;
    while let Some((pair, differs)) = search.unvisited.pop() {
        if let Some([own, other]) = differs.filter(|_| pair.iter().all(|&it| automaton.is_end(it))) {
            let cause = format!(
                "a page could match in two ways that differ in a field: the same bytes fit here and at {}. Tell them \
                 apart by a constant, or keep a row from being taken with {{text but Total}}",
                outline.line(other)
            );
            return Err(error(own, &cause));
        }
        let [one, other] = pair.map(|thread| automaton.segment(thread));
        let differs = differs.or(match (claims(one), claims(other)) {
            _ if one.meaning == other.meaning => None,
            (true, _) => Some([one.offset, other.offset]),
            (_, true) => Some([other.offset, one.offset]),
            _ => None,
        });
        for edge in automaton.edges(pair[0]) {
            for beside in automaton.edges(pair[1]).filter(|it| it.bytes.meets(edge.bytes)) {
                let after = |thread, edge| automaton.after(thread, edge).map(|(next, _)| next);
                let added = search.add(after(pair[0], edge), after(pair[1], beside), differs);
                added.ok_or_else(|| error(one.offset, TOO_MUCH_WORK))?;
            }
        }
    }
    Ok(())
}

#[derive(Default)]
struct Search {
    /// Each pair, with whether its threads have disagreed.
    seen: HashSet<([Thread; 2], bool)>,
    /// Each pair, with the offsets of the tokens at which its threads first disagreed.
    unvisited: Vec<([Thread; 2], Option<[usize; 2]>)>,
    work: usize,
}

impl Search {
    /// Adds each pair of one of `ones` and one of `others`, unless that is too much work.
    fn add(
        &mut self,
        ones: impl Iterator<Item = Thread>,
        others: impl Iterator<Item = Thread> + Clone,
        differs: Option<[usize; 2]>,
    ) -> Option<()> {
        for pair in ones.flat_map(|one| others.clone().map(move |other| [one.min(other), one.max(other)])) {
            self.work += 1;
            (self.work <= MAX_WORK).then_some(())?;
            if self.seen.insert((pair, differs.is_some())) {
                self.unvisited.push((pair, differs));
            }
        }
        Some(())
    }
}
