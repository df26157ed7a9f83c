//! Choices, optional parts and lists, and the rules on the fields in them.

use std::ops::Range;

use super::{Flaw, Parsed, Parser, TEXTS_MEET, require};
use crate::language::{End, Take};
use crate::outline::cut::Siblings;
use crate::outline::tree::{Around, Form, Given, Holds, Reads, Sequence};
use crate::parse::list;

/// The most lists with a name in one outline.
const MAX_LISTS: usize = 8;

/// How deep they may nest. A reader has further copies of a row for each list around it.
const DEEPEST_LIST: usize = 3;

impl Parser<'_> {
    pub(super) fn group(
        &mut self,
        marker: Range<usize>,
        cuts: &[Siblings],
        outer: &Around,
    ) -> Parsed<(Form, Holds)> {
        let at = marker.start;
        let name = &self.written[at + 1..marker.end - 1];
        let is_list = name.starts_with("rows");
        let list = name.strip_prefix("rows ").map(|name| self.list(name, outer.list, at)).transpose()?;
        let is_in_row = outer.is_in_row || is_list;
        let around = Around { list: list.or(outer.list), is_in_row, is_in_group: true, ..outer.clone() };
        let mut branches =
            cuts.iter().map(|it| self.sequence(it, around.clone())).collect::<Parsed<Vec<_>>>()?;
        let end = cuts[cuts.len() - 1].end;
        let nothing = Siblings { cuts: Vec::new(), context: outer.context, end, is_tidy: true };
        if name == "maybe" {
            branches.push(self.sequence(&nothing, around.clone())?);
        }

        let mut holds = Holds { needs_token: !is_list, ..Holds::default() };
        for branch in &branches {
            holds.include(&branch.holds);
            holds.may_start_with_text |= branch.holds.may_start_with_text;
            holds.may_end_with_text |= branch.holds.may_end_with_text;
            holds.needs_token &= branch.holds.needs_token;
        }
        if !is_list {
            holds.gives = branches[0].holds.gives.clone();
            let is_even = branches.iter().all(|it| it.holds.gives == holds.gives);
            require(is_even, at, "every branch needs the same fields, so {maybe} can have none")?;
            return Ok((Form::Choice(branches), holds));
        }
        require(!(holds.may_end_with_text && holds.may_start_with_text), at, TEXTS_MEET)?;
        holds.has_rows = true;
        match list {
            Some(list) => self.check_kinds(list, &branches, &mut holds, at)?,
            None => {
                let cause = "rows with fields need a name in `lists`, as in {rows accounts}";
                require(branches.iter().all(|it| it.holds.gives.is_empty()), at, cause)?;
            }
        }
        let between = self.sequence(&nothing, around)?;
        Ok((Form::Rows { list, kinds: branches, between }, holds))
    }

    /// Checks the kinds of row of a list with a name, and adds what the list gives to `holds`.
    fn check_kinds(&mut self, list: usize, kinds: &[Sequence], holds: &mut Holds, at: usize) -> Parsed<()> {
        let takes_one = self.shape.lists[list].take == Take::One;
        require(holds.counts, at, "no row of this list has a field")?;
        for kind in kinds {
            let at = kind.nodes.first().map_or(kind.end_offset, |it| it.span.start);
            let first = kind.nodes.first().and_then(|it| it.token());
            require(first.is_some_and(|it| it.reads == Reads::Tag), at, "a row starts with a tag")?;
            if kind.holds.counts {
                let gives = self.rows_give.entry(list).or_insert_with(|| kind.holds.gives.clone());
                require(
                    *gives == kind.holds.gives,
                    at,
                    "each kind of row has all of its list's fields, or none",
                )?;
                let has_field = gives.iter().any(|it| matches!(it, Given::Field(_)));
                require(takes_one || has_field, at, "a row that holds a list needs a field of its own")?;
            }
        }
        if takes_one {
            holds.gives = self.rows_give[&list].iter().copied().chain([Given::Row(list)]).collect();
        }
        Ok(())
    }

    /// The index of the list `name`, which stands in a row of `parent` if any.
    fn list(&mut self, name: &str, parent: Option<usize>, at: usize) -> Parsed<usize> {
        if let Some(&index) = self.lists.get(name) {
            let is_beside = self.shape.lists[index].parent == parent;
            return require(is_beside, at, "this list also stands in other rows").map(|()| index);
        }
        require(self.lists.len() < MAX_LISTS, at, format!("an outline may name {MAX_LISTS} lists"))?;
        let outer = std::iter::successors(parent, |&list| self.shape.lists[list].parent).count();
        require(outer < DEEPEST_LIST, at, format!("lists with a name may nest {DEEPEST_LIST} deep"))?;
        let source = self
            .unnamed_lists
            .members
            .remove(name)
            .ok_or_else(|| Flaw::new(at, "`lists` lacks this name"))?;
        let declared = source.object().and_then(|mut object| {
            let (list, _) = list::take_from(&mut object, &source.place, self.shape)?;
            let has_end = matches!(list.take, Take::One | Take::Some | Take::All(End::FewerThan(_)));
            source.require(has_end, "in an outline, a list of all ends by `fewer_than`")?;
            object.finish().map(|()| list)
        });
        let mut list = declared.map_err(|error| Flaw::new(at, error))?;
        list.parent = parent;
        // Rows without fields count towards `fewer_than`, as skipped ones do.
        list.skips = matches!(list.take, Take::All(_));
        self.shape.lists.push(list);
        self.lists.insert(name.to_owned(), self.shape.lists.len() - 1);
        Ok(self.shape.lists.len() - 1)
    }
}
