//! The places of an outline, and which edits each allows. The aligner and the verifier both ask here.

use crate::outline::tree::{Form, Hole, Node, Reads, Sequence, Token};

/// The place before a node, or after a sequence's last.
#[derive(Clone, Copy)]
pub struct Spot<'a> {
    pub sequence: &'a Sequence,
    index: usize,
    /// All that stands in its element, of which `sequence` may be one branch.
    pub siblings: &'a Sequence,
    /// Whether it is in or between the rows of a list that has fields, at any depth.
    pub is_in_list: bool,
    /// Whether it is in a choice of which some branch has such a list.
    pub is_in_choice_of_list: bool,
    /// If its innermost row of a named list has fields, that list's index. Otherwise, between a named list's rows, that one's.
    pub counted_row: Option<usize>,
    /// The last place of that kind of row.
    pub counted_kind: Option<u32>,
    /// Whether it is in a kind of row that has slots and no fields, of which a proof tells nothing.
    pub is_in_unread_row: bool,
    /// Whether it is where a row of a named list starts.
    starts_row: bool,
    /// Whether it is between rows, where an addition is a further kind of row.
    pub is_between_rows: bool,
    /// The list that it is between the rows of, or else the next whose rows vary. An edit here may be their heading.
    pub next_rows: Option<&'a Node>,
}

/// All places of an outline, by their numbers.
pub fn all(root: &Sequence) -> Vec<Spot<'_>> {
    let mut spots = Vec::new();
    add(
        &mut spots,
        Spot {
            sequence: root,
            index: 0,
            siblings: root,
            is_in_list: false,
            is_in_choice_of_list: false,
            counted_row: None,
            counted_kind: None,
            is_in_unread_row: false,
            starts_row: false,
            is_between_rows: false,
            next_rows: None,
        },
    );
    let mut lists = root.descendants();
    lists.retain(|it| matches!(it.form, Form::Rows { .. }) && (it.holds.has_slot || it.holds.counts));
    for spot in spots.iter_mut().filter(|it| !it.is_between_rows) {
        let next = lists.get(lists.partition_point(|it| it.span.start < spot.offset())).copied();
        // What follows a row's end is another row, and not the next list.
        let is_in_own_row = spot.counted_row.is_some() || spot.is_in_unread_row;
        spot.next_rows = next.filter(|_| !is_in_own_row);
    }
    spots
}

fn add<'a>(spots: &mut Vec<Spot<'a>>, first: Spot<'a>) {
    let later = Spot { starts_row: false, is_between_rows: false, ..first };
    spots.push(first);
    for (index, node) in first.sequence.nodes.iter().enumerate() {
        for sequence in node.sequences() {
            let is_unread =
                matches!(node.form, Form::Rows { .. }) && sequence.holds.has_slot && !sequence.holds.counts;
            let has_list = node.holds.counts && node.holds.has_rows;
            let spot = Spot {
                sequence,
                siblings: if node.token().is_some() { sequence } else { later.siblings },
                is_in_list: later.is_in_list || has_list && matches!(node.form, Form::Rows { .. }),
                is_in_choice_of_list: later.is_in_choice_of_list
                    || has_list && matches!(node.form, Form::Choice(_)),
                is_in_unread_row: later.is_in_unread_row || is_unread,
                ..later
            };
            add(
                spots,
                match &node.form {
                    Form::Rows { list, between, .. } if std::ptr::eq(between, sequence) => {
                        let counted_row = spot.counted_row.or(*list);
                        Spot { is_between_rows: true, counted_row, next_rows: Some(node), ..spot }
                    }
                    Form::Rows { list: list @ Some(_), .. } => {
                        let counted_row = list.filter(|_| sequence.holds.counts);
                        let counted_kind = counted_row.map(|_| sequence.end_place);
                        Spot { counted_row, counted_kind, starts_row: true, ..spot }
                    }
                    _ => spot,
                },
            );
        }
        spots.push(Spot { index: index + 1, ..later });
    }
}

pub type Allowed<T> = Result<T, &'static str>;

fn allow(holds: bool, cause: &'static str) -> Allowed<()> {
    if holds { Ok(()) } else { Err(cause) }
}

impl<'a> Spot<'a> {
    pub fn node(&self) -> Option<&'a Node> {
        self.sequence.nodes.get(self.index)
    }

    /// Where the written outline has it.
    pub fn offset(&self) -> usize {
        self.node().map_or(self.sequence.end_offset, |node| node.span.start)
    }

    /// If a row with fields starts here, its first element's name with those of its ancestors.
    pub fn row_start(&self) -> Option<(&'a str, &'a str)> {
        let first = self.node()?.token().filter(|_| self.starts_row && self.counted_row.is_some())?;
        Some((&first.name, &self.sequence.around.ancestors))
    }

    /// Whether it is between the rows of a named list, and in no row that counts.
    pub fn is_before_own_rows(&self) -> bool {
        self.counted_row.is_some() && self.counted_kind.is_none()
    }

    /// Whether the rows that it may be the heading of have fields.
    pub fn heads_counted_rows(&self) -> bool {
        self.next_rows.is_some_and(|it| it.holds.counts)
    }

    /// Whether some of those rows have slots and no fields, so that a proof tells nothing of them.
    pub fn heads_unread_rows(&self) -> bool {
        let mut kinds = self.next_rows.into_iter().flat_map(|it| it.sequences());
        kinds.any(|kind| kind.holds.has_slot && !kind.holds.counts)
    }

    pub fn may_add(&self) -> Allowed<()> {
        allow(!self.starts_row, "nothing can be added before a row's first tag")
    }

    /// The `count` nodes from here on, if an edit may omit them.
    pub fn omitted(&self, count: usize) -> Allowed<&'a [Node]> {
        let nodes = self.sequence.nodes[self.index..].get(..count).filter(|it| !it.is_empty());
        let nodes = nodes.ok_or("an edit omits whole elements that stand side by side")?;
        allow(!self.starts_row, "a row's first element can't be omitted")?;
        allow(nodes.iter().all(|it| it.holds.gives.is_empty()), "no edit omits a field")?;
        let is_constant = nodes.iter().all(|it| !it.holds.has_slot && !it.holds.counts);
        allow(
            is_constant || !self.sequence.around.is_in_row,
            "no edit omits a part of a row that has a slot",
        )?;
        Ok(nodes)
    }

    /// The node here with its text or its start tag, if an edit may swap that.
    pub fn swapped(&self) -> Allowed<(&'a Node, &'a Token)> {
        let may_stay = |hole: &Hole| hole.kept_as.is_some() || !self.must_keep(hole);
        let swapped = self.node().and_then(|node| Some((node, node.token()?))).filter(|(_, token)| {
            token.reads == Reads::Tag && !token.name.is_empty()
                || token.reads == Reads::Text && token.parts[0].own_holes().all(may_stay)
        });
        swapped.ok_or("an edit swaps the constants of a text that hides no word, or the attributes of an element that isn't skipped")
    }

    /// Whether a swap must keep this hole, with all of any attribute that has it.
    pub fn must_keep(&self, hole: &Hole) -> bool {
        hole.role.is_field() || hole.role.is_slot() && self.sequence.around.is_in_row
    }

    /// Whether `new` has all that a swap must keep of `old`, and none of its holes more often or in another order.
    pub fn is_kept(&self, old: &Token, new: &Token) -> bool {
        if old.reads != Reads::Text {
            let mut needed = old.parts.iter().filter(|part| part.own_holes().any(|it| self.must_keep(it)));
            return needed.all(|part| new.parts.iter().any(|it| it.written == part.written));
        }
        let mut kept = new.parts[0].own_holes().filter(|it| it.kept_as.is_some()).peekable();
        let is_served =
            |hole: &Hole| kept.next_if(|it| std::ptr::eq(*it, hole)).is_some() || !self.must_keep(hole);
        old.parts[0].own_holes().all(is_served) && kept.next().is_none()
    }
}
