//! Finding lists among elements that stand side by side.
//!
//! A wrong guess here refuses honest customers or adds questions. It frees nothing, since the finished outline is checked.

use std::{collections::BTreeSet, ops::Range, slice};

use blindnotary_shape::outline::sample::Node;

use super::{
    Mark,
    align::Aligner,
    freedoms::Refused,
    run::{Run, Tellings, Told, attribute, label, texts},
    token::amounts,
};
use crate::{Error, Kind, Result, interview::shortened};

/// The fewest elements that are rows though every sample has as many.
const FEWEST_ROWS: usize = 3;

/// What some nodes of a run are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stretch {
    Node,
    Rows {
        has_field: bool,
    },
    /// Rows of the class `row`, with others between them. Those of the class `opener` start a section, or else all do.
    Sections {
        row: usize,
        opener: Option<usize>,
    },
}

type Extent = (Range<usize>, Stretch);
type Stretches = Vec<Extent>;

/// Each node of the `runs` that has this `class`, after its run's index and its own.
fn members<'n>(runs: &[Run<'n>], classes: &[Vec<usize>], class: usize) -> Vec<Vec<(usize, &'n Node)>> {
    let of_run = |(run, classes): (&Run<'n>, &Vec<usize>)| {
        run.nodes.iter().enumerate().filter(|it| classes[it.0] == class).collect()
    };
    runs.iter().zip(classes).map(of_run).collect()
}

/// The numbers of members that the runs have, other than 0.
fn counts<T>(members: &[Vec<T>]) -> BTreeSet<usize> {
    members.iter().map(Vec::len).filter(|&it| it > 0).collect()
}

fn is_item(node: &Node) -> bool {
    ["tr", "li", "option"].contains(&node.name.as_str())
}

fn has_several_texts(node: &Node) -> bool {
    texts(slice::from_ref(node)).len() > 1
}

fn may_be_row(node: &Node) -> bool {
    !["", "!", "td", "th"].contains(&node.name.as_str())
}

/// Cuts each of the `runs` into lists and single nodes. It gives new `classes` to some nodes that are no rows.
pub fn find(aligner: &mut Aligner, runs: &[Run], classes: &mut [Vec<usize>]) -> Result<Vec<Stretches>> {
    let lists = with_field(aligner, runs, classes)?;
    let marked = (0..runs[0].nodes.len()).filter(|&it| aligner.is_marked(runs[0].part(it..it + 1)));
    let mut repeated = BTreeSet::from_iter(classes.iter().flatten().copied());
    marked.for_each(|it| _ = repeated.remove(&classes[0][it]));
    for (classes, list) in classes.iter().zip(&lists) {
        list.iter().flat_map(|it| &classes[it.0.clone()]).for_each(|class| _ = repeated.remove(class));
    }
    for (run, classes) in runs.iter().zip(&*classes) {
        let is_fixed = |it: &(&Node, &usize)| {
            aligner.interview.refused.has(Refused::Rows, (run.page, it.0.span.start)) > 0
        };
        run.nodes.iter().zip(classes).filter(is_fixed).for_each(|it| _ = repeated.remove(it.1));
    }
    repeated.retain(|&class| are_rows(runs, classes, class));

    let of_run = |(index, run): (usize, &Run)| {
        let (classes, list) = (&classes[index], lists.get(index).cloned().flatten());
        let is_row = |at: usize| classes.get(at).is_some_and(|it| repeated.contains(it));
        let is_text = |at: usize| run.nodes.get(at).is_some_and(|it| it.name.is_empty());
        // An odd row may stand among the others.
        let is_odd = |at: usize| {
            is_row(at + 1)
                && is_item(&run.nodes[at])
                && !aligner.is_marked(run.part(at..at + 1))
                && list.as_ref().is_none_or(|it| !it.0.contains(&at))
        };
        let (mut stretches, mut at) = (Stretches::new(), 0);
        while at < classes.len() {
            let end = (at..).find(|&it| !is_row(it) && (it == at || !is_odd(it))).unwrap_or(at);
            let stretch = match list.clone().filter(|it| it.0.start == at) {
                Some(list) => list,
                None if end == at || is_text(end) && is_text(at.wrapping_sub(1)) => {
                    (at..at + 1, Stretch::Node)
                }
                None => (at..end, Stretch::Rows { has_field: false }),
            };
            at = stretch.0.end;
            stretches.push(stretch);
        }
        stretches
    };
    Ok(runs.iter().enumerate().map(of_run).collect())
}

/// Whether a `class` without fields has rows. A member with a label that every run has once is none, and leaves it.
fn are_rows(runs: &[Run], classes: &mut [Vec<usize>], class: usize) -> bool {
    let mut members = members(runs, classes, class);
    members.iter().flatten().next().is_some_and(|it| may_be_row(it.1))
        && counts(&members).last() > Some(&1)
        && {
            let labels =
                Vec::from_iter(members.iter().map(|it| Vec::from_iter(it.iter().map(|it| label(it.1)))));
            let is_fixed = |label: &String| {
                let mut labels = labels.iter().filter(|it| !it.is_empty());
                !label.is_empty() && labels.all(|it| it.iter().filter(|it| *it == label).count() == 1)
            };
            let shared = labels.iter().filter(|it| !it.is_empty()).count() > 1;
            for (index, own) in members.iter_mut().enumerate().filter(|_| shared) {
                let mut labels = labels[index].iter();
                for (at, _) in own.extract_if(.., |_| labels.next().is_some_and(is_fixed)) {
                    classes[index][at] = usize::MAX - class;
                }
            }
            let counts = counts(&members);
            let is_empty_somewhere = members.iter().any(Vec::is_empty) && counts.last() > Some(&1);
            let are_records = members.iter().flatten().all(|it| has_several_texts(it.1) && is_item(it.1));
            let may_vary =
                counts.len() > 1 || is_empty_somewhere && members.iter().flatten().all(|it| is_item(it.1));
            may_vary || are_records && counts.first() >= Some(&FEWEST_ROWS)
        }
}

/// For each run, the list that has the field of a row, if the `runs` have one.
fn with_field(
    aligner: &mut Aligner,
    runs: &[Run],
    classes: &mut [Vec<usize>],
) -> Result<Vec<Option<Extent>>> {
    let position =
        |offset: usize| (0..runs[0].nodes.len()).find(|&it| runs[0].part(it..it + 1).has((0, offset)));
    let marks = Vec::from_iter(aligner.marks.iter().filter_map(|mark| Some((mark, position(mark.offset)?))));
    let Some(&(mark, own)) =
        marks.iter().filter(|it| it.0.is_of_row).min_by_key(|it| it.0.pointer.kind != Kind::Amount)
    else {
        return Ok(Vec::new());
    };
    let (node, row) = (&runs[0].nodes[own], classes[0][own]);
    let is_shared = marks.iter().any(|it| it.1 != own && classes[0][it.1] == row);
    let is_rival =
        |it: &&(&Mark, usize)| it.1 != own && classes[0][it.1] == row && it.0.pointer.kind == Kind::Amount;
    if let Some((other, _)) = marks
        .iter()
        .find(is_rival)
        .filter(|_| is_item(node) && counts(&members(runs, classes, row)).len() > 1)
    {
        return Err(Error(format!(
            "{} and {} stand in rows of one list, which has one set of fields. Point at just one, and let both kinds of row count",
            mark.pointer.name, other.pointer.name
        )));
    }
    if is_shared || !may_be_row(node) || !is_item(node) && !has_several_texts(node) {
        return Ok(Vec::new());
    }
    set_totals_apart(runs, classes, own);
    let members = members(runs, classes, row);
    let labels = members.iter().filter(|it| !it.is_empty());
    let labels = BTreeSet::from_iter(labels.map(|it| Vec::from_iter(it.iter().map(|it| label(it.1)))));
    let have_one_label = labels.iter().flatten().all(|it| !it.is_empty() && *it == label(node));
    // Each is a label and its value, and the field's label is the usual one.
    let are_pairs = members.iter().flatten().all(|it| texts(slice::from_ref(it.1)).len() <= 2)
        && labels.iter().all(|it| BTreeSet::from_iter(it).len() == it.len())
        && !label(node).is_empty()
        && members.iter().filter(|it| it.iter().any(|it| label(it.1) == label(node))).count()
            > (runs.len() / 2).max(1);
    let has_inner_item = |node: &Node| {
        let mut lineage = std::iter::successors(Some(node), |it| {
            it.children.iter().find(|it| it.span.contains(&mark.offset))
        });
        lineage.by_ref().skip(1).any(is_item)
    };
    let is_known = match Vec::from_iter(counts(&members))[..] {
        [1] if !is_item(node) || has_inner_item(node) => Some(false),
        // One answer may settle the questions further in.
        _ if !aligner.interview.questions.is_empty() => Some(false),
        _ if are_pairs && (!is_item(node) || !aligner.is_in_row) => aligner.is_in_row.then_some(false),
        [count] if count == 1 || labels.len() == 1 && !have_one_label => aligner.is_in_row.then_some(false),
        // As many lists in every sample may be the panels of some tabs.
        [_] if has_inner_item(node) => aligner.is_in_row.then_some(false),
        _ => Some(true),
    };
    let question = format!("{}.list{}", mark.pointer.name, aligner.depth);
    let is_list = match is_known.filter(|_| aligner.interview.setting(&question).is_none()) {
        Some(is_list) => is_list,
        None => {
            let other =
                members[0].iter().find(|it| it.0 != own).map(|it| runs[0].part(it.0..it.0 + 1).read());
            let beside = other.map(|it| format!(", beside {:?}", shortened(&it))).unwrap_or_default();
            let own = shortened(&runs[0].part(own..own + 1).read());
            let text =
                format!("{} stands in {own:?}{beside}. Which such elements may give it?", mark.pointer.name);
            let options =
                ["only this one, since each has its own meaning", "any, since they are rows of one kind"];
            aligner.interview.choose(question, text, options.map(str::to_owned).into())? == Some(1)
        }
    };
    if !is_list || aligner.interview.refused.has(Refused::Rows, (0, node.span.start)) > 0 {
        return Ok(Vec::new());
    }
    adopt_empty_sections(aligner, runs, classes, own);
    let noted =
        Vec::from_iter(runs.iter().zip(&*classes).map(|(run, it)| with_notes(*run, it, row, aligner.told)));
    let mut lists = extents(&noted, row, &Vec::from_iter(marks.iter().map(|it| classes[0][it.1])));
    for (_, stretch) in lists.iter_mut().flatten().filter(|_| noted != classes) {
        if let Stretch::Rows { .. } = stretch {
            *stretch = Stretch::Sections { row, opener: Some(row) };
        }
    }
    let has_person =
        |range: &Range<usize>| marks.iter().any(|it| !it.0.is_of_row && it.1 != own && range.contains(&it.1));
    Ok(if lists[0].as_ref().is_some_and(|it| has_person(&it.0)) { Vec::new() } else { lists })
}

/// Gives a class of their own to rows that end their lists in words that no other row has, if one has the sum of the
/// others, or all have fewer texts.
fn set_totals_apart(runs: &[Run], classes: &mut [Vec<usize>], own: usize) {
    let row = classes[0][own];
    let members = members(runs, classes, row);
    let lists = Vec::from_iter(members.iter().filter_map(|it| it.split_last()));
    let has_sum = |&(last, others): &(&(usize, &Node), &[(usize, &Node)])| {
        // A year is the "sum" of the one above it.
        let figures = |node: &Node| {
            Vec::from_iter(texts(slice::from_ref(node)).iter().flat_map(|it| amounts(it.1, others.len() > 1)))
        };
        let others = Vec::from_iter(others.iter().map(|it| figures(it.1)));
        let sum = |column: usize| others.iter().filter_map(|it| it.get(column)).sum::<i128>();
        let columns = others.first().map_or(0, Vec::len);
        figures(last.1).iter().any(|&total| total != 0 && (0..columns).any(|it| sum(it).abs() == total.abs()))
    };
    let words = label(lists[0].0.1);
    let ends_so = |&(last, others): &(&(usize, &Node), &[(usize, &Node)])| {
        label(last.1) == words && others.iter().all(|it| label(it.1) != words)
    };
    let has_blanks = |&(last, others): &(&(usize, &Node), &[(usize, &Node)])| {
        others.iter().all(|it| texts(slice::from_ref(it.1)).len() > texts(slice::from_ref(last.1)).len())
    };
    if lists[0].0.0 != own
        && !words.is_empty()
        && lists.iter().all(ends_so)
        && (lists.iter().any(has_sum) || lists.iter().all(has_blanks))
    {
        for (classes, members) in classes.iter_mut().zip(&members) {
            members.last().into_iter().for_each(|it| classes[it.0] = usize::MAX - row);
        }
    }
}

/// Adds to the class of the marked node each that starts like it, as a section without rows does.
fn adopt_empty_sections(aligner: &Aligner, runs: &[Run], classes: &mut [Vec<usize>], own: usize) {
    let (node, row) = (&runs[0].nodes[own], classes[0][own]);
    let style = |node: &Node| attribute(node, "class").split_whitespace().next().map(str::to_owned);
    let start = |node: &Node| {
        (node.start.clone(), style(node), node.children.first().map(|it| (it.name.clone(), style(it))))
    };
    for (run, classes) in runs.iter().zip(classes).filter(|_| !is_item(node)) {
        for (at, other) in run.nodes.iter().enumerate() {
            let is_free = !aligner.is_marked(run.part(at..at + 1))
                && !aligner.told.contains_key(&(run.page, other.span.start));
            if is_free && start(other) == start(node) && other.end == node.end {
                classes[at] = row;
            }
        }
    }
}

/// The `classes` of a `run`, with that of a `row` for each note on one.
fn with_notes(run: Run, classes: &[usize], row: usize, told: &Tellings) -> Vec<usize> {
    let is_note = |node: &Node| told.get(&(run.page, node.span.start)) == Some(&Told::Note);
    run.nodes.iter().zip(classes).map(|(node, &class)| if is_note(node) { row } else { class }).collect()
}

/// Whether their markup says that `nodes` are a heading. A `th` does only in a list that `starts_with_one`.
pub fn is_heading(nodes: &[Node], starts_with_one: bool) -> bool {
    nodes.iter().any(|node| {
        matches!(node.name.as_bytes(), [b'h', b'1'..=b'6'])
            || node.name == "th" && starts_with_one
            || is_heading(&node.children, starts_with_one)
    })
}

/// For each run, from its first node of the class `row` to its last, with what heads or follows such rows elsewhere.
fn extents(classes: &[Vec<usize>], row: usize, marked: &[usize]) -> Vec<Option<Extent>> {
    let extent = |classes: &[usize]| {
        Some(classes.iter().position(|&it| it == row)?..classes.iter().rposition(|&it| it == row)? + 1)
    };
    let inner = classes.iter().filter_map(|it| Some(&it[extent(it)?])).flatten();
    let mut between = BTreeSet::from_iter(inner.copied().filter(|&it| it != row));
    // What stands under a heading in place of rows says that there are none.
    let pairs = || classes.iter().flat_map(|it| it.windows(2));
    let heads_rows = |class: usize| between.contains(&class) && pairs().any(|it| it == [class, row]);
    let notices =
        Vec::from_iter(pairs().filter(|it| heads_rows(it[0]) && !marked.contains(&it[1])).map(|it| it[1]));
    between.extend(notices);
    let widened = |classes: &[usize]| {
        let Range { start, end } = extent(classes)?;
        let is_between = |class: &&usize| between.contains(class);
        Some(
            start - classes[..start].iter().rev().take_while(is_between).count()
                ..end + classes[end..].iter().take_while(is_between).count(),
        )
    };
    let opener = classes.iter().find_map(|it| Some(it[widened(it)?.start]).filter(|&it| it != row));
    // If something follows every row, it belongs to that row and not to the next.
    let is_followed = |classes: &Vec<usize>| {
        let mut rows = (0..classes.len()).filter(|&it| classes[it] == row);
        rows.all(|it| classes.get(it + 1).is_some_and(|it| between.contains(it)))
    };
    let opener = opener.or(classes.iter().all(is_followed).then_some(row));
    let stretch = if between.is_empty() {
        Stretch::Rows { has_field: true }
    } else {
        Stretch::Sections { row, opener }
    };
    classes.iter().map(|it| Some((widened(it)?, stretch))).collect()
}

/// The rows of some lists, by their classes.
pub fn kinds<'n>(lists: &[Run<'n>], classes: &[&[usize]]) -> Vec<Vec<Run<'n>>> {
    let mut kinds: Vec<(usize, Vec<Run>)> = Vec::new();
    for (list, classes) in lists.iter().zip(classes) {
        for (at, class) in classes.iter().enumerate() {
            match kinds.iter_mut().find(|it| it.0 == *class) {
                Some(kind) => kind.1.push(list.part(at..at + 1)),
                None => kinds.push((*class, vec![list.part(at..at + 1)])),
            }
        }
    }
    kinds.into_iter().map(|it| it.1).collect()
}

/// The sections of some lists, each with the number of nodes in its heading.
pub fn sections<'n>(
    lists: &[Run<'n>],
    classes: &[&[usize]],
    (row, opener): (usize, Option<usize>),
    told: &Tellings,
) -> Vec<(Run<'n>, usize)> {
    let mut sections = Vec::new();
    for (list, classes) in lists.iter().zip(classes) {
        let mut classes =
            if opener == Some(row) { classes.to_vec() } else { with_notes(*list, classes, row, told) };
        for (node, class) in list.nodes.iter().zip(&mut classes) {
            let ends = told.get(&(list.page, node.span.start)) == Some(&Told::Ends);
            *class = opener.filter(|_| ends).unwrap_or(*class);
        }
        let goes_on =
            |&before: &usize, &next: &usize| opener.map_or(next == row || before != row, |it| next != it);
        let mut at = 0;
        for section in classes.chunk_by(goes_on) {
            let heading = match opener {
                Some(opener) => usize::from(section[0] == opener),
                None => section.iter().take_while(|&&it| it != row).count(),
            };
            sections.push((list.part(at..at + section.len()), heading));
            at += section.len();
        }
    }
    sections
}
