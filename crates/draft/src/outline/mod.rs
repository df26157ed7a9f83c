//! Drafting the outline of HTML, XML or CSV, by aligning the samples with each other.
//!
//! What all samples have becomes a constant, and the author is asked about all else.

mod align;
mod difference;
mod figures;
mod forms;
mod freedoms;
mod lists;
mod meant;
mod rows;
mod rulings;
mod run;
mod script;
mod ties;
mod token;
mod value;
mod wording;
mod write;

use std::ops::Range;

use blindnotary_shape::outline::{
    Csv,
    sample::{self, Node},
};
use blindnotary_text::Charset;
use serde_json::json;

use self::{
    align::Aligner,
    meant::Outlined,
    rulings::Ruling,
    run::{Run, Tellings, attribute},
    token::characters,
    write::{Place, Writer},
};
pub use self::{
    difference::{Answer, Difference, Scope, Variant},
    figures::may_have_amount,
    freedoms::Refusals,
    token::is_of_calendar,
};
use crate::{
    Error, Kind, Pointer, Question, Result, Sample,
    draft::Body,
    interview::{Interview, shortened},
    json,
    pointer::{Occurrence, find, locate},
    spelling,
};

/// A field, and where the first customer's page has it.
#[derive(Clone)]
pub struct Mark<'p> {
    pointer: &'p Pointer,
    /// That of its text, or of its attribute's element.
    offset: usize,
    /// Empty in a text.
    attribute: String,
    /// Among the characters of that text or value.
    range: Range<usize>,
    /// Whether it says something of an account or a payment, and not of the customer.
    is_of_row: bool,
}

pub fn draft<'p>(
    interview: &mut Interview,
    pointers: &[&'p Pointer],
    samples: &[Sample],
    (is_html, csv, charset): (bool, Option<Csv>, Charset),
) -> Result<Option<Body<'p>>> {
    if samples.len() < 2 {
        return Err(Error(
            "give a second customer's page after --next. Only what two share counts as the bank's".to_owned(),
        ));
    }
    // Only the first customer is special, so the others' order must change nothing.
    let mut samples = Vec::from_iter(samples.iter().enumerate());
    samples[1..].sort_by_key(|it| it.1.page.body);
    let first = samples.iter().map(|&(customer, it)| (customer, it, it.page.body));
    let later =
        samples.iter().flat_map(|&(customer, it)| it.later.iter().map(move |&body| (customer, it, body)));
    let (mut customers, mut trees, mut bodies, mut pages) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for (customer, sample, body) in first.chain(later) {
        bodies.push(body);
        let refusal = |cause| Error(format!("in customer {}'s page, {cause}", customer + 1));
        let sheet = csv.map(|it| it.sheet(body)).transpose().map_err(refusal)?;
        let body = sheet.as_ref().map_or(body, |it| &it.markup);
        let secrets = sample.secrets.as_ref().map(|it| it.locate(body, false)).unwrap_or_default();
        let mut tree = sample::nodes(body, is_html, charset, &secrets).map_err(refusal)?;
        skip(interview, &mut tree);
        customers.push(customer);
        trees.push(tree);
        pages.push(body.to_vec());
    }
    let first = Run { page: 0, nodes: &trees[0], at: 0 };
    let (absent, shown): (Vec<_>, Vec<_>) =
        pointers.iter().copied().partition(|it| occurrences(it, first).is_empty());
    let mut script = None;
    if let Some(spans) = script::mark(&absent, &mut trees, &bodies)? {
        let codes =
            Vec::from_iter(spans.iter().zip(&samples).map(|(span, it)| &it.1.page.body[span.clone()]));
        let Some(body) = json::draft(interview, &absent, &codes, spans[0].start)? else { return Ok(None) };
        script = Some(body);
    }
    let pointers = if script.is_some() { &shown } else { pointers };
    let runs = Vec::from_iter(trees.iter().enumerate().map(|(page, nodes)| Run { page, nodes, at: 0 }));
    let Some(marks) = marks(interview, pointers, runs[0])? else { return Ok(None) };

    if !interview.questions.is_empty() {
        return Ok(None);
    }

    // The first pass finds the fields' spellings, the customers' names, and the rows that don't count.
    let notes = interview.notes.len();
    let (mut told, mut barred, mut names, mut rulings) =
        (Tellings::new(), Default::default(), Default::default(), Vec::new());
    let mut is_last = false;
    loop {
        let parts =
            Aligner { interview, marks: &marks, told: &told, depth: 0, is_in_row: false }.parts(&runs)?;
        if !interview.questions.is_empty() {
            return Ok(None);
        }
        let mut writer = Writer {
            interview,
            marks: &marks,
            customers: &customers,
            told: told.clone(),
            barred: [barred, Default::default()],
            names,
            lists: Default::default(),
            rows: Default::default(),
            fields_at: Default::default(),
            rulings,
            sites: Vec::new(),
            pins: Default::default(),
        };
        let outline = writer.sequence(&parts, &Place::root())?;
        let Writer { lists, rows, fields_at, told: found, barred: [_, now_barred], names: now_named, .. } =
            writer;
        rulings = writer.rulings;
        let is_spelling = |it: &Question| matches!(it, Question::Choice { name, .. } if name.ends_with(".like") || name.ends_with(".sign"));
        if interview.questions.iter().any(is_spelling) {
            interview.questions.retain(|it| !matches!(it, Question::Difference(_)));
            return Ok(None);
        }
        if is_last && found == told {
            if outline.never_counts && interview.questions.is_empty() {
                return Err(Error(
                    "with these answers no page counts, since some place has only uncounted texts".to_owned(),
                ));
            }
            let fields = marks.iter().map(|it| it.pointer.clone()).collect();
            let (mut keys, mut placed, script) = match script {
                Some(Body { keys, placed, meant }) => (keys, placed, Some(meant)),
                None => (json!({}), Vec::new(), None),
            };
            keys["outline"] = outline.counted.lines().collect();
            lists.into_iter().for_each(|(name, list)| keys["lists"][name] = list);
            placed.extend(marks.iter().map(|it| it.pointer));
            let of_rows = marks.iter().filter(|it| it.is_of_row).map(|it| it.pointer.name.clone()).collect();
            let words = outline.counted.split(|c: char| !c.is_alphabetic()).filter(|it| !it.is_empty());
            let (words, trees) = (words.map(str::to_owned).collect(), trees.clone());
            let meant = Outlined {
                fields,
                of_rows,
                pages,
                trees,
                customers,
                rows,
                fields_at,
                rulings,
                words,
                script,
            };
            return Ok(Some(Body { keys, placed, meant: Box::new(meant) }));
        }
        interview.questions.clear();
        interview.notes.truncate(notes);
        // The next pass aligns the pages anew, and must still end their rows there.
        rulings.retain(Ruling::ends_rows);
        (told, barred, names, is_last) = (found, now_barred, now_named, true);
    }
}

/// Takes the content out of each element that the author skips.
fn skip(interview: &mut Interview, nodes: &mut [Node]) {
    for node in nodes {
        let classes = attribute(node, "class").split_whitespace().map(|it| format!(".{it}"));
        let marks = classes.chain([format!("#{}", attribute(node, "id")), String::new()]);
        let mut selectors = marks.flat_map(|it| [format!("{}{it}", node.name), it]).filter(|it| it.len() > 1);
        match node.end.as_ref().filter(|it| it.starts_with("</")) {
            Some(end) if selectors.any(|it| interview.skips(&it)) => {
                (node.end, node.children) = (Some(format!("{{skip}}{end}")), Vec::new());
            }
            _ => skip(interview, &mut node.children),
        }
    }
}

/// Where the first customer's `page` has each field, unless the author must still choose.
fn marks<'p>(
    interview: &mut Interview,
    pointers: &[&'p Pointer],
    page: Run,
) -> Result<Option<Vec<Mark<'p>>>> {
    if pointers.is_empty() {
        return Ok(Some(Vec::new()));
    }
    let Some(located) = locate(interview, pointers, |it| occurrences(it, page))? else { return Ok(None) };
    let has_amount = located.iter().any(|it| it.0.kind == Kind::Amount);
    let mark =
        |(pointer, Occurrence { at: (offset, attribute, range, _), .. }): (&'p Pointer, Occurrence<Spot>)| {
            let is_of_row = match pointer.kind {
                Kind::Amount | Kind::Word | Kind::Date => true,
                Kind::Id => {
                    has_amount
                        && !interview.repeated.contains(&pointer.name)
                        && interview.cursor.as_ref() != Some(&pointer.name)
                }
                Kind::Name | Kind::Text => false,
            };
            Mark { pointer, offset, attribute, range, is_of_row }
        };
    let mut marks = Vec::from_iter(located.into_iter().map(mark));
    marks.sort_by_key(|it| (it.offset, it.attribute.clone(), it.range.start));
    let overlap = |[one, next]: &&[Mark; 2]| {
        (one.offset, &one.attribute) == (next.offset, &next.attribute) && next.range.start < one.range.end
    };
    match marks.windows(2).filter_map(<[_]>::as_array).find(overlap) {
        Some([one, next]) => {
            Err(Error(format!("{} and {} point at one value", one.pointer.name, next.pointer.name)))
        }
        None => Ok(Some(marks)),
    }
}

/// A [`Mark`]'s offset, attribute and range, and whether it is never displayed.
type Spot = (usize, String, Range<usize>, bool);

/// The places in a `page` that have the pointer's text. What is displayed is likelier to be meant than an address.
fn occurrences(pointer: &Pointer, page: Run) -> Vec<Occurrence<Spot>> {
    let mut found = Vec::new();
    search(pointer, page, (&mut Vec::new(), &mut Vec::new()), &mut found);
    let (unshown, shown): (Vec<_>, Vec<_>) = found.into_iter().partition(|it| it.at.3);
    if shown.is_empty() { unshown } else { shown }
}

/// Adds each place in `run` that has the pointer's text. `path` and `around` lead to that run.
fn search<'n>(
    pointer: &Pointer,
    run: Run<'n>,
    (path, around): (&mut Vec<usize>, &mut Vec<Run<'n>>),
    found: &mut Vec<Occurrence<Spot>>,
) {
    for (index, node) in run.nodes.iter().enumerate() {
        path.push(index);
        around.push(run.part(index..index + 1));
        for value in &node.values {
            let text = String::from_iter(characters(&value.written).iter().map(|it| it.0));
            for bytes in find(&pointer.text, &text) {
                let len = if pointer.kind == Kind::Date {
                    spelling::without_time(&text[bytes.clone()])
                } else {
                    &text[bytes.clone()]
                };
                let start = text[..bytes.start].chars().count();
                let names = around
                    .iter()
                    .map(|it| it.nodes[0].name.as_str())
                    .chain([&*value.name])
                    .filter(|it| !it.is_empty());
                let names = Vec::from_iter(names);
                let says_more = |text: &String| text.len() > pointer.text.len() + 4;
                let context = around.iter().rev().map(|it| it.read()).find(says_more).unwrap_or_default();
                found.push(Occurrence {
                    path: path.clone(),
                    column: names[names.len().saturating_sub(4)..].join(" > "),
                    context: shortened(&context),
                    at: (
                        node.span.start,
                        value.name.clone(),
                        start..start + len.chars().count(),
                        value.is_unshown[0],
                    ),
                });
            }
        }
        search(pointer, run.part(index..index + 1).inside(), (path, around), found);
        path.pop();
        around.pop();
    }
}
