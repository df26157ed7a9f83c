//! Drafting a unit's `lead`, so that no row counts under a title, or in a marked element, that no sample has.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_shape::markup::{Dialect, HEADINGS, Lead, MAX_TITLES, Opening, Token, tokens};
use serde_json::{Value, json};

use super::{
    attribute,
    meant::Drafted,
    place::fits,
    rows::{Alike, Part},
    sections::has_figure,
    spoil::{Aspect, Held},
    tree::Tree,
};
use crate::{REST, interview::Interview, wording::ANY};

/// How many elements around a row are tried as its item, and as the start of its section.
const MAX_LEVELS: usize = 4;

/// The elements of HTML that show a picture, by themselves or through a class.
const PICTURES: [&str; 4] = ["img", "svg", "i", "span"];
/// The markup with which a table of HTML sets a row apart from its data.
const SUBHEADINGS: [(&str, Option<&str>); 4] =
    [("tfoot", None), ("td", Some("colspan")), ("th", None), ("th", Some("colspan"))];

/// A customer's page, and the first tokens of the rows that it offers. There is at least one.
pub struct Sample<'t> {
    pub tree: &'t Tree,
    pub page: &'t [u8],
    pub rows: BTreeSet<usize>,
}

/// The strictest lead under which all the `samples`' rows have as many titles, if there is one.
pub fn find(interview: &Interview, unit: &Drafted, samples: &[Sample]) -> Option<Value> {
    let tree = samples.first()?.tree;
    // A tree has end tags that its page lacks.
    let pages = Vec::from_iter(samples.iter().map(|it| tokens(it.page, tree.dialect).unwrap_or_default()));
    let count = |lead: &Lead| {
        let counts =
            Vec::from_iter(samples.iter().zip(&pages).flat_map(|(it, tokens)| it.titles(lead, tokens)));
        let before = counts[0].0.filter(|_| counts.iter().all(|it| it.0 == counts[0].0))?;
        Some(Count { before, after: counts.iter().map(|it| it.1?.checked_sub(before)).collect() })
    };
    // What only one customer has may be their own.
    let is_shared = |opening: &Opening| {
        let tag = written(opening);
        let has_it = |Sample { tree, .. }: &Sample| {
            (0..tree.tokens.len()).any(|it| tree.starts(it, &opening.name) && fits(tree, it, &tag))
        };
        samples[1..].iter().any(has_it) || opening.mark.is_none() && interview.answers.keep.contains(REST)
    };
    let openings = |element: usize| {
        let is_free = freed(interview, unit).any(|it| it.token == element && it.aspect != Aspect::Words);
        let steady = openings(tree, element).into_iter().filter(|it| !is_free || it.mark.is_none());
        Vec::from_iter(steady.filter(is_shared))
    };
    let leads = |start: usize, items: &[usize]| {
        let lead = |from: &Opening, item: Opening| {
            let texts = texts(samples, &item.name);
            Lead { from: from.clone(), item, texts, digits: 1, titles: MAX_TITLES, ..Lead::default() }
        };
        let items = || items.iter().copied().flat_map(openings);
        Vec::from_iter(openings(start).iter().flat_map(|from| items().map(move |item| lead(from, item))))
    };
    let section = section(tree, unit);
    let own = starts(tree, unit, section).into_iter();
    let own = own.flat_map(|start| leads(start, &Vec::from_iter(items(tree, unit, start))));
    // A balance may follow its account's payments, whose number varies.
    let other = (section..unit.span.start).rfind(|&it| is_of_other_list(tree, it, unit.span.start));
    let others = leads(section, other.as_slice()).into_iter().map(|lead| Lead { texts: 0, ..lead });
    let mut lead = own.chain(others).find(|lead| count(lead).is_some())?;
    let titles = count(&lead)?;
    // A picture that raised the count would leave room for a subheading on a page without it.
    tighten(&mut lead, unit, samples, |stricter| count(stricter).as_ref() == Some(&titles));
    lead.titles = titles.before;
    Some(keys(&lead, around(interview, unit, samples, &lead.from.name)))
}

/// The titles that a lead finds in the samples.
#[derive(PartialEq)]
struct Count {
    /// Every row has this many before it.
    before: u8,
    /// For each row, how many more there are up to its list's end.
    after: Vec<Option<u8>>,
}

/// Has a `lead` count each further kind of title with which it still `fits` the samples.
fn tighten(lead: &mut Lead, unit: &Drafted, samples: &[Sample], fits: impl Fn(&Lead) -> bool) {
    let tree = samples[0].tree;
    let mut attempt = |change: &dyn Fn(&mut Lead)| {
        let mut stricter = lead.clone();
        change(&mut stricter);
        if fits(&stricter) {
            *lead = stricter;
        }
    };
    // Even an empty account then has three digits.
    let (amount, spot) = &unit.fields[0];
    let numbers =
        Vec::from_iter(amount.text.split(|c: char| !c.is_ascii_digit()).filter(|it| !it.is_empty()));
    if matches!(numbers[..], [_, .., cents] if cents.len() == 2) && matches!(spot.part, Part::Text(None, _)) {
        attempt(&|lead| lead.digits = if lead.texts > 0 { 3 } else { 1 });
    }
    if tree.dialect != Dialect::Html {
        return;
    }
    attempt(&|lead| lead.not_under = unseen_headings(samples, &lead.item.name));
    PICTURES.iter().for_each(|&name| attempt(&|lead| lead.pictures.push(name.to_owned())));
    for (name, key) in SUBHEADINGS {
        attempt(&|lead| {
            if matches!(&*lead.item.name, "tr" | "tbody") && lead.subheadings.iter().all(|it| it.0 != name) {
                lead.subheadings.push((name.to_owned(), key.map(str::to_owned)));
            }
        });
    }
}

/// The headings that outrank the rows' own, and that no sample has over a row or in its `item`.
fn unseen_headings(samples: &[Sample], item: &str) -> Vec<String> {
    let (mut over, mut inside) = (BTreeSet::new(), BTreeSet::new());
    for sample @ Sample { tree, rows, .. } in samples {
        let name = |token: usize| &*tree.tag(token).name;
        over.extend(rows.iter().flat_map(|&row| tree.headings_over(row)).map(name));
        inside.extend(rows.iter().flat_map(|&row| tree.span(sample.item(row, item))).map(name));
    }
    // Rows without a heading may follow any section, but not another title of the whole page.
    let lowest = over.difference(&inside).max().unwrap_or(&HEADINGS[1]);
    let higher = HEADINGS.iter().take_while(|&name| name != lowest);
    higher.filter(|&name| !over.contains(name) && !inside.contains(name)).map(|&it| it.to_owned()).collect()
}

/// A `lead` as a template has it.
fn keys(lead: &Lead, around: Vec<String>) -> Value {
    let mut keys = json!({"from": written(&lead.from), "item": written(&lead.item), "texts": lead.texts, "titles": lead.titles});
    if lead.digits > 1 {
        keys["digits"] = lead.digits.into();
    }
    let tags = |names: &[String]| Vec::from_iter(names.iter().map(|name| format!("<{name}>")));
    let subheadings = lead.subheadings.iter().map(|(name, key)| match key {
        Some(key) => format!("<{name} {key}>"),
        None => format!("<{name}>"),
    });
    for (key, tags) in [
        ("pictures", tags(&lead.pictures)),
        ("subheadings", subheadings.collect()),
        ("not_under", tags(&lead.not_under)),
        ("around", around),
    ] {
        if !tags.is_empty() {
            keys[key] = tags.into();
        }
    }
    keys
}

/// The parts of a `unit`'s place that the author has freed by name.
fn freed<'u>(interview: &Interview, unit: &'u Drafted) -> impl Iterator<Item = &'u Held> {
    unit.named.iter().filter(|it| it.token < unit.span.start && interview.answers.free.contains(&it.name))
}

/// The element with which the section of a `unit`'s row starts.
fn section(tree: &Tree, unit: &Drafted) -> usize {
    let row = unit.span.start;
    let list = tree.list(row).unwrap_or(row);
    let held = || unit.held.iter().filter(|it| it.token < row);
    let names_section = held().filter(|it| {
        let is_class = it.aspect == Aspect::Text(Some("class".to_owned()));
        !is_class && ![".columns", ".subheadings"].iter().any(|part| it.name.ends_with(part))
    });
    let mut named = names_section.map(|it| it.token).max();
    // A group of XML may say what it is in any of its elements.
    if tree.dialect == Dialect::Xml
        && let Some(label) = held().filter(|it| it.aspect == Aspect::Words).map(|it| it.token).max()
    {
        named = tree.lineage(label).find(|&it| it > 0 && tree.span(it).contains(&row)).or(Some(label));
    }
    named.or_else(|| tree.lineage(list).nth(1)).unwrap_or(list)
}

/// The element around both a `title` and its `row`, if the page shows that each section has one of its own.
fn wrapper(tree: &Tree, title: usize, row: usize) -> Option<usize> {
    let wrapper = tree.lineage(title).find(|&it| tree.span(it).contains(&row))?;
    let parent = |element: usize| tree.lineage(element).nth(1);
    let is_like = |one: usize, other: usize| {
        tree.starts(one, &tree.tag(other).name) && tree.classes(one).first() == tree.classes(other).first()
    };
    let has_one_title = |element: usize| tree.span(element).filter(|&it| is_like(it, title)).count() == 1;
    let is_sibling = |it: usize| it != wrapper && parent(it) == parent(wrapper) && is_like(it, wrapper);
    let is_repeated = (0..tree.tokens.len()).any(|it| is_sibling(it) && has_one_title(it));
    (is_repeated && has_one_title(wrapper)).then_some(wrapper)
}

/// The elements from which titles could be counted, the outermost first. No other section's rows may follow one.
fn starts(tree: &Tree, unit: &Drafted, section: usize) -> Vec<usize> {
    let row = unit.span.start;
    let list = tree.list(row).unwrap_or(row);
    let alike = Alike::with_tags(std::slice::from_ref(tree), &unit.span);
    let earlier =
        alike.iter().map(|it| it.start).filter(|&it| it < list && tree.list(it) != Some(list)).max();
    let earlier = earlier.max((section..row).rfind(|&it| is_of_other_list(tree, it, row)));
    let inner = tree.lineage(row).skip(1).take(MAX_LEVELS).filter(|&it| it > section);
    // A namesake after the title would start the count anew.
    let is_last = |&it: &usize| {
        let narrowest = written(&openings(tree, it)[0]);
        (it + 1..=row).all(|later| !fits(tree, later, &narrowest))
    };
    let outer = wrapper(tree, section, row).filter(is_last);
    let starts = BTreeSet::from_iter(inner.chain([section]).chain(outer));
    starts.into_iter().filter(|&it| Some(it) > earlier && it < row).collect()
}

/// Whether an `element` repeats the one before it with other figures, and isn't like one around `row`.
fn is_of_other_list(tree: &Tree, element: usize, row: usize) -> bool {
    let names = |it: usize| tree.span(it).map(|token| &tree.tag(token).name);
    let is_row = |it: usize| tree.span(it).len() > 2 && has_figure(tree, &tree.span(it));
    let is_in_own_list = tree
        .lineage(element)
        .take_while(|&it| !tree.span(it).contains(&row))
        .any(|it| tree.lineage(row).any(|own| tree.list(own) == tree.list(it) && names(own).eq(names(it))));
    !is_in_own_list
        && is_row(element)
        && tree.previous(element).is_some_and(|it| is_row(it) && names(it).eq(names(element)))
}

/// The elements after `start` of which a list could have one for each row, the likeliest first.
fn items(tree: &Tree, unit: &Drafted, start: usize) -> impl Iterator<Item = usize> {
    let around = Vec::from_iter(tree.lineage(unit.span.start).take_while(|&it| it > start));
    let alike = Alike::with_tags(std::slice::from_ref(tree), &unit.span);
    let is_alone = |&&it: &&usize| alike.iter().filter(|row| tree.span(it).contains(&row.start)).count() == 1;
    let read = |element: usize| tree.read(&tree.span(element));
    let widest = around.iter().take_while(is_alone).last().map(|&it| read(it));
    let is_item = |&it: &usize| matches!(&*tree.tag(it).name, "tr" | "li") || Some(read(it)) == widest;
    let first = around.iter().position(is_item).unwrap_or(0);
    around.into_iter().skip(first).take(MAX_LEVELS)
}

/// The kinds of start tag that an `element` has, the narrowest first.
fn openings(tree: &Tree, element: usize) -> Vec<Opening> {
    let tag = tree.tag(element);
    let classes = tree.classes(element).into_iter().map(|class| ("class".to_owned(), class));
    let others = tag.attributes.iter().filter(|it| matches!(&*it.0, "id" | "colspan" | "scope"));
    let marks = classes.chain(others.map(|(key, value)| (key.clone(), value.written())));
    // A name with a digit may count something, or change with each of the bank's releases.
    let is_steady = |(key, word): &(String, String)| {
        let is_plain =
            |c: char| c.is_alphabetic() || "-_".contains(c) || key == "colspan" && c.is_ascii_digit();
        !word.is_empty() && word.chars().all(is_plain)
    };
    let marks = marks.filter(is_steady).map(Some).chain([None]);
    marks.map(|mark| Opening { name: tag.name.clone(), mark }).collect()
}

fn written(Opening { name, mark }: &Opening) -> String {
    format!("<{name}{}>", String::from_iter(mark.iter().map(|(key, word)| attribute(key, word))))
}

/// How many texts tell an `item` with a row from a subheading. Of three or more, one may be an empty memo.
fn texts(samples: &[Sample], item: &str) -> u8 {
    let counts = samples.iter().flat_map(|sample @ Sample { tree, rows, .. }| {
        rows.iter().map(move |&row| {
            let span = tree.span(sample.item(row, item));
            let is_figure =
                |text: String| text.chars().rev().take_while(|&c| c != '%').any(|c| c.is_ascii_digit());
            let has_digit = tree.texts_of(&span).any(|it| is_figure(tree.text(it)));
            tree.texts_of(&span).filter(|&it| has_digit && !tree.text(it).is_empty()).count()
        })
    });
    [0, 1, 2, 2].get(counts.min().unwrap_or(0)).copied().unwrap_or(3)
}

/// For each name of an element around the rows, a tag with all that several samples have in such elements on their way
/// to a row. That way starts at the last text before a tag with the name `from`.
fn around(interview: &Interview, unit: &Drafted, samples: &[Sample], from: &str) -> Vec<String> {
    let own = samples[0].tree;
    let allows =
        |names: &str| interview.answers.set.contains_key(&format!("{}.new_{names}", unit.field().name));
    let names = own.lineage(unit.span.start).skip(1).map(|it| &*own.tag(it).name);
    let names =
        BTreeSet::from_iter(names.filter(|name| !["html", "body"].contains(name) && !allows("attributes")));
    let is_shared =
        |name: &&str| samples[1..].iter().any(|it| it.ways(from).iter().any(|&at| it.tree.starts(at, name)));
    let tag = |name: &str| {
        let mut sharing: BTreeMap<(bool, String), BTreeSet<usize>> = BTreeMap::new();
        for (customer, sample @ Sample { tree, .. }) in samples.iter().enumerate() {
            for element in sample.ways(from).into_iter().filter(|&it| tree.starts(it, name)) {
                let keys = tree.tag(element).attributes.iter().filter(|it| it.0 != "class");
                let classes = tree.classes(element).into_iter().map(|class| (true, class));
                for known in keys.map(|it| (false, it.0.clone())).chain(classes) {
                    sharing.entry(known).or_default().insert(customer);
                }
            }
        }
        let of_kind = |are_classes: bool| {
            let known = sharing.iter().filter(|it| it.0.0 == are_classes);
            known
                .map(|((_, it), customers)| (customers.len() > 1).then_some(it.as_str()))
                .collect::<Option<Vec<_>>>()
        };
        let is_freed =
            freed(interview, unit).any(|it| own.starts(it.token, name) && it.name.ends_with(".class"));
        let varies = |classes: &String| classes.contains(|c: char| c.is_ascii_digit() || "{}".contains(c));
        let classes =
            of_kind(true).map(|it| it.join(" ")).filter(|it| !is_freed && !allows("classes") && !varies(it));
        let classes = Some(classes.unwrap_or(ANY.to_owned())).filter(|it| !it.is_empty());
        let keys = of_kind(false)?.into_iter().map(|key| format!(" {key}"));
        Some(format!(
            "<{name}{}>",
            String::from_iter(classes.map(|it| attribute("class", &it)).into_iter().chain(keys))
        ))
    };
    names.into_iter().filter(is_shared).filter_map(tag).collect()
}

impl Sample<'_> {
    /// The element with this `name` that has a `row`, or else the row's first.
    fn item(&self, row: usize, name: &str) -> usize {
        self.tree.lineage(row).find(|&it| self.tree.starts(it, name)).unwrap_or(row)
    }

    /// For each row, the titles before it and those before its list's end. `tokens` are the page's own.
    fn titles(&self, lead: &Lead, tokens: &[Token]) -> Vec<(Option<u8>, Option<u8>)> {
        let tree = self.tree;
        let titles = lead.titles_before(tokens, tree.dialect);
        let before = |token: usize| {
            let offset = tree.tokens.get(token).map_or(usize::MAX, |it| it.offset);
            titles.get(tokens.partition_point(|it| it.offset < offset)).or(titles.last()).copied().flatten()
        };
        let end = |row: usize| {
            tree.list(self.item(row, &lead.item.name)).map_or(usize::MAX, |it| tree.span(it).end)
        };
        self.rows.iter().map(|&row| (before(row), before(end(row)))).collect()
    }

    /// The tokens around its rows, and those on the way to each list's first row.
    fn ways(&self, from: &str) -> BTreeSet<usize> {
        let tree = self.tree;
        let mut tokens = BTreeSet::new();
        let mut earlier = 0;
        for &row in &self.rows {
            let start = (earlier..row).rfind(|&it| tree.starts(it, from)).unwrap_or(row);
            let first = (0..start).rfind(|&it| !tree.text(it).is_empty()).map_or(0, |it| it + 1);
            tokens.extend((first..row).chain(tree.lineage(row).skip(1)));
            earlier = row;
        }
        tokens
    }
}
