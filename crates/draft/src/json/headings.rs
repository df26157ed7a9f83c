//! The items of a list that may be the heading of the rows after them. A row of JSON can't say which heading it is under.
//!
//! No form marks a heading. So every item that a proof passes over is doubted, and so is one that counts, if a
//! free text of its own recurs, as the bank's words do.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    meant::Skeleton,
    tree::{Embedded, Node, dotted},
};
use crate::{
    Beside, Kind, Pointer, Result,
    check::{Change, Samples},
    interview::{Interview, shortened},
    totals::without_figures,
};

/// How many wordings of one sort of item a question shows.
const MAX_WORDINGS: usize = 8;

/// An item's texts and numbers, each after the keys that lead to it.
type Leaves<'n> = Vec<(String, &'n str)>;

/// A value in a list, which may be a map.
#[derive(Clone, Copy)]
struct Item<'n> {
    /// Its key in a map.
    key: Option<&'n str>,
    node: &'n Node,
}

impl<'n> Item<'n> {
    fn all_of(list: &'n Node) -> Vec<Self> {
        let key = |position: usize| list.members().get(position).map(|it| it.0.as_str());
        list.children().into_iter().enumerate().map(|(at, node)| Self { key: key(at), node }).collect()
    }

    fn leaves(self) -> Leaves<'n> {
        self.key.map(|key| ("(key)".to_owned(), key)).into_iter().chain(leaves(self.node)).collect()
    }
}

impl Skeleton {
    /// Asks about each item that may be a heading.
    pub(super) fn review_headings(&self, interview: &mut Interview, samples: &Samples) -> Result<()> {
        let later =
            samples.later.iter().flatten().filter_map(|it| Embedded::find(str::from_utf8(it.0).ok()?));
        let later = Vec::from_iter(later.map(|it| it.root));
        let roots = Vec::from_iter([&self.root.0].into_iter().chain(&self.others).chain(&later));
        let is_settled = interview.questions.is_empty();
        for (field, path) in self.fields.iter().filter(|it| it.0.kind == Kind::Amount) {
            let of_list = |depth: usize| self.headings(interview, samples, (field, path), depth, &roots);
            // Which items count rests on every other answer.
            let lists = self.lists_around(path).filter(|_| is_settled);
            let headings = Vec::from_iter(lists.flat_map(|it| of_list(it.path.len())));
            let rows = Beside::of_rows(format!("{}.headings", field.name), field.text.clone(), Vec::new());
            if headings.is_empty() {
                interview.settle(&rows.name);
                continue;
            }
            interview.doubt(
                Beside { other_rows: headings, ..rows },
                &format!(
                    "if one of these items is a heading, the rows under it still give {}, whatever it says",
                    field.name
                ),
                "use a page on which each row says its own kind",
            )?;
        }
        Ok(())
    }

    /// The possible headings of the list at this `depth` of a field's path.
    fn headings(
        &self,
        interview: &Interview,
        samples: &Samples,
        (field, path): (&Pointer, &[usize]),
        depth: usize,
        roots: &[&Node],
    ) -> Vec<String> {
        let lists = self.follow(path, 0..depth, roots.to_vec());
        let offers = |items: Node| {
            let spoil = self.spoil(&path[..depth], Change::NoRows, |list| *list = items);
            samples.count_offers(&spoil, &field.name)
        };
        let elsewhere = offers(lists[0].with_only(None));
        let judged = |list: &&Node| {
            let counts = |position| offers(list.with_only(Some(position))) > elsewhere;
            Vec::from_iter((0..list.children().len()).map(counts))
        };
        let counts = Vec::from_iter(lists.iter().map(judged));
        // Answers that refuse the author's own row are an error of their own.
        if offers(self.own(&path[..depth]).with_only(Some(path[depth]))) <= elsewhere {
            return Vec::new();
        }
        let items = Vec::from_iter(lists.iter().map(|list| Item::all_of(list)));
        let all = || items.iter().flatten().copied().zip(counts.iter().flatten().copied());
        let rows = Rows::new(all(), &self.telling(interview, path, depth));
        let figures = self.fields.iter().filter(|it| [Kind::Amount, Kind::Date].contains(&it.0.kind));
        let figures = self.keys_in_row(path, depth, figures.map(|it| &it.1));
        let is_capped = interview.is_only_capped(&field.name);
        let is_doubted = |&(item, counts): &(Item, bool)| match (counts, is_capped) {
            (true, _) => !is_capped && rows.has_words_of_the_bank(item, &figures),
            // A limit shows its author each amount that it leaves out.
            (false, true) => {
                let amounts = self.follow(path, depth + 1..path.len(), vec![item.node]);
                !amounts.iter().filter_map(|it| it.text()).any(|it| it.contains(char::is_numeric))
            }
            (false, false) => true,
        };
        rows.examples(&Vec::from_iter(all().filter(is_doubted).map(|it| it.0)))
    }

    /// The first customer's value at `path`.
    fn own(&self, path: &[usize]) -> &Node {
        path.iter().fold(&self.root.0, |node, &position| node.children()[position])
    }

    /// What `nodes` have where these `steps` of a `path` lead in the first customer's page, in any row.
    fn follow<'n>(&self, path: &[usize], steps: Range<usize>, nodes: Vec<&'n Node>) -> Vec<&'n Node> {
        steps.fold(nodes, |nodes, step| {
            let inside = |node: &'n Node| match self.own(&path[..step]).members().get(path[step]) {
                _ if self.lists.iter().any(|it| it.path == path[..step]) => node.children(),
                Some((key, _)) => Vec::from_iter(node.get(key)),
                None => Vec::from_iter(node.children().get(path[step]).copied()),
            };
            nodes.into_iter().flat_map(inside).collect()
        })
    }

    /// The keys at which a row of the list at this `depth` says its own kind: its held texts, and its words.
    fn telling(&self, interview: &Interview, path: &[usize], depth: usize) -> Vec<String> {
        let words = self.fields.iter().filter(|it| interview.fields[&it.0.name]["type"] == "word");
        let held = self
            .held
            .iter()
            .filter(|it| it.missing.is_none() && self.own(&it.path).text().is_some_and(is_said));
        self.keys_in_row(path, depth, words.map(|it| &it.1).chain(held.map(|it| &it.path)))
    }

    /// The keys that lead from a row of the list at this `depth` to those of `paths` that are inside it.
    fn keys_in_row<'p>(
        &self,
        path: &[usize],
        depth: usize,
        paths: impl Iterator<Item = &'p Vec<usize>>,
    ) -> Vec<String> {
        let keys = |inner: &Vec<usize>| {
            (depth + 1..inner.len()).fold(String::new(), |name, step| {
                dotted(&name, self.own(&inner[..step]).members().get(inner[step]).map_or("", |it| &it.0))
            })
        };
        paths.filter(|it| it.starts_with(&path[..=depth])).map(keys).collect()
    }
}

/// What the rows that count have, in all samples.
struct Rows {
    telling: Vec<String>,
    count: usize,
    /// How many of them have each wording at each key.
    words: BTreeMap<(String, String), usize>,
}

impl Rows {
    fn new<'n>(items: impl Iterator<Item = (Item<'n>, bool)>, telling: &[String]) -> Self {
        let mut rows = Self { telling: telling.to_vec(), count: 0, words: BTreeMap::new() };
        for (item, _) in items.filter(|it| it.1) {
            rows.count += 1;
            let words = item.leaves().into_iter().map(|(key, text)| (key, without_figures(text)));
            BTreeSet::from_iter(words).into_iter().for_each(|it| *rows.words.entry(it).or_default() += 1);
        }
        rows
    }

    /// A line for each wording of the `doubted` items, which starts with the words that not every row has. Each sort of item has
    /// its own share of the lines, so nicknames don't crowd a heading out, and a wording that recurs comes first.
    fn examples(&self, doubted: &[Item]) -> Vec<String> {
        let mut sorts: BTreeMap<Leaves, BTreeMap<String, Vec<&Node>>> = BTreeMap::new();
        for &item in doubted {
            let own = item.leaves();
            let sort = own
                .iter()
                .map(|(key, text)| (key.clone(), if self.telling.contains(key) { *text } else { "" }));
            let words = own.iter().map(|(key, text)| (key.clone(), without_figures(text)));
            let new = words.filter(|it| {
                it.1.contains(char::is_alphabetic) && self.words.get(it).is_none_or(|&rows| rows < self.count)
            });
            let wording = String::from_iter(new.map(|it| format!("{} {:?} ", it.0, shortened(&it.1))));
            sorts.entry(sort.collect()).or_default().entry(wording).or_default().push(item.node);
        }
        let lines = |wordings: BTreeMap<String, Vec<&Node>>| {
            let mut wordings = Vec::from_iter(wordings);
            wordings.sort_by_key(|it| Reverse(it.1.len()));
            let line = |(words, items): &(String, Vec<&Node>)| {
                format!("{words}in {}", shortened(&items[0].to_string()))
            };
            Vec::from_iter(wordings.iter().take(MAX_WORDINGS).map(line))
        };
        sorts.into_values().flat_map(lines).collect()
    }

    /// Whether `item` has a free text that other rows have too, though not all. Only the keys of `figures`, which
    /// are amounts and dates, can't spell a heading.
    fn has_words_of_the_bank(&self, item: Item, figures: &[String]) -> bool {
        let is_shared = |(key, text): (String, &str)| {
            !self.telling.contains(&key)
                && !figures.contains(&key)
                && is_said(text)
                && text.contains(char::is_alphabetic)
                && (2..self.count).contains(&self.words[&(key, without_figures(text))])
        };
        item.leaves().into_iter().any(is_shared)
    }
}

/// Whether a value is a word or a code. A flag or a blank can't be a row's own kind, and may only lack a title.
fn is_said(text: &str) -> bool {
    text.contains(char::is_alphanumeric) && !["null", "true", "false"].contains(&text)
}

fn leaves(node: &Node) -> Leaves<'_> {
    let inside = |(position, child): (usize, _)| {
        let key = node.members().get(position).map_or("", |it| &it.0);
        leaves(child).into_iter().map(move |(inner, text)| (dotted(key, &inner), text))
    };
    let own = node.text().map(|text| (String::new(), text));
    own.into_iter().chain(node.children().into_iter().enumerate().flat_map(inside)).collect()
}
