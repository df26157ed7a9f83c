//! Looking at the JSON that stands beside the fields which have been selected.

use super::Reader;
use crate::{
    Pick, Quantity,
    error::Result,
    json::{self, Trail},
    neighbours::Neighbours,
};

impl Reader<'_, '_> {
    /// Starts to note which objects the selectors go through.
    pub fn keep_trail(&mut self) {
        self.trail = Some(Trail::default());
    }

    /// Notes that the last selector means all of its list, and not one page of it. If its field `is_shown`, the
    /// verdict may be a bare absence.
    pub fn claim_whole_list(&mut self, is_shown: bool) {
        self.trail.iter_mut().for_each(|trail| trail.claim_whole(is_shown));
    }

    /// Objects unless each member of the objects on the trail was selected, was tested, or meets a decision.
    /// Gives the place and the length of each whole list.
    pub fn check_neighbours(&mut self, decisions: &Neighbours) -> Result<Vec<(String, usize)>> {
        let Some(trail) = &self.trail else { return Ok(Vec::new()) };
        let survey = json::survey(self.tape, (self.json, &mut self.ends), trail, decisions)?;
        survey.problem().map_or(Ok(()), |problem| self.object("neighbours", problem))?;
        Ok(survey.whole_lists)
    }

    /// Adds the trail of a selector, as far as it leads to what `quantity` and `pick` mean.
    pub(super) fn follow(&mut self, mut own: Trail, quantity: Quantity, pick: Option<&Pick>) {
        let Some(trail) = self.trail.as_mut().filter(|_| quantity != Quantity::Candidates) else { return };
        pick.into_iter().for_each(|pick| own.keep_row(pick.ancestry()));
        if let Quantity::Any(index) = quantity {
            own.keep_match(index);
        }
        trail.add(own, matches!(quantity, Quantity::All | Quantity::Optional));
    }
}
