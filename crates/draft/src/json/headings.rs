//! The items of a list that may be the heading of the rows after them. A row of JSON can't say which heading it is under.
//!
//! No form marks a heading, so every item that a proof passes over is doubted, unless the samples
//! show that it is a row itself.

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
    totals::{is_figure, without_figures},
};

/// How many wordings of one sort of item a question shows.
const MAX_WORDINGS: usize = 8;

/// An item's texts and numbers, each after the keys that lead to it.
type Leaves<'n> = Vec<(String, &'n str)>;

impl Skeleton {
    /// Asks about each item that doesn't count, and isn't known to be a row.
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
                    "the items that give no {} go unread, so if one is a heading, the rows under it still count",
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
        let items = Vec::from_iter(lists.iter().map(|list| list.children()));
        let all = || items.iter().flatten().copied().zip(counts.iter().flatten().copied());
        let rows = Rows::new(all(), &self.telling(interview, path, depth));

        let mut doubted = Vec::new();
        for (items, counts) in items.iter().zip(&counts) {
            let amounts = items.iter().map(|&item| self.follow(path, depth + 1..path.len(), vec![item]));
            let amounts = Vec::from_iter(amounts);
            let sums = Vec::from_iter(amounts.iter().map(|it| added_up(it)));
            let is_row = |at: usize| {
                let Some(sum) = sums[at] else { return false };
                let is_subtotal = || {
                    let makes = |run: &mut dyn Iterator<Item = &Option<i128>>| {
                        let mut run = run.flatten().scan(0, |so_far: &mut i128, it| {
                            *so_far = so_far.saturating_add(*it);
                            Some(*so_far)
                        });
                        run.any(|it| it.unsigned_abs() == sum.unsigned_abs())
                    };
                    makes(&mut sums[at + 1..].iter()) || makes(&mut sums[..at].iter().rev())
                };
                // A limit shows its author each amount that it leaves out.
                interview.is_capped(&field.name)
                    || sum != 0 && rows.has_number_of_its_own(items[at], &amounts[at]) && !is_subtotal()
                    // A heading above no rows has nothing to add up.
                    || sum != 0 && !counts[at..].contains(&true) && rows.has_only_usual_keys(items[at])
            };
            doubted.extend((0..items.len()).filter(|&at| !counts[at] && !is_row(at)).map(|at| items[at]));
        }
        rows.examples(&doubted)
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
        let paths = words.map(|it| &it.1).chain(held.map(|it| &it.path));
        let keys = |inner: &Vec<usize>| {
            (depth + 1..inner.len()).fold(String::new(), |name, step| {
                dotted(&name, self.own(&inner[..step]).members().get(inner[step]).map_or("", |it| &it.0))
            })
        };
        paths.filter(|it| it.starts_with(&path[..=depth])).map(keys).collect()
    }
}

/// What the rows that count have, in all samples.
struct Rows<'n> {
    telling: Vec<String>,
    /// Their words at each key.
    words: BTreeSet<(String, String)>,
    /// How many items have each value at each key.
    uses: BTreeMap<(String, &'n str), usize>,
}

impl<'n> Rows<'n> {
    fn new(items: impl Iterator<Item = (&'n Node, bool)>, telling: &[String]) -> Self {
        let mut rows = Self { telling: telling.to_vec(), words: BTreeSet::new(), uses: BTreeMap::new() };
        for (item, counts) in items {
            for (key, text) in leaves(item) {
                rows.words.extend(counts.then(|| (key.clone(), without_figures(text))));
                *rows.uses.entry((key, text)).or_default() += 1;
            }
        }
        rows
    }

    /// A line for each wording of the `doubted` items, which starts with the words that no row has. Each sort of item has
    /// its own share of the lines, so nicknames don't crowd a heading out, and a wording that recurs comes first.
    fn examples(&self, doubted: &[&Node]) -> Vec<String> {
        let mut sorts: BTreeMap<Leaves, BTreeMap<String, Vec<&Node>>> = BTreeMap::new();
        for &item in doubted {
            let own = leaves(item);
            let sort = own
                .iter()
                .map(|(key, text)| (key.clone(), if self.telling.contains(key) { *text } else { "" }));
            let words = own.iter().map(|(key, text)| (key.clone(), without_figures(text)));
            let new = words.filter(|it| it.1.contains(char::is_alphabetic) && !self.words.contains(it));
            let wording = String::from_iter(new.map(|it| format!("{} {:?} ", it.0, shortened(&it.1))));
            sorts.entry(sort.collect()).or_default().entry(wording).or_default().push(item);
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

    /// Whether `item` says nothing at a key where the rows that count are silent.
    fn has_only_usual_keys(&self, item: &Node) -> bool {
        let is_usual = |(key, text): &(String, &str)| {
            let mut usual = self.words.iter().filter(|it| it.0 == *key);
            usual.any(|it| is_said(&it.1) || it.1 == without_figures(text))
        };
        leaves(item).iter().all(|it| is_usual(it) || !it.1.contains(char::is_alphabetic) || it.1 == "null")
    }

    /// Whether `item` is a row of another kind: it has a number of its own, as an account does, and no word but its kind
    /// that the rows which count lack.
    fn has_number_of_its_own(&self, item: &'n Node, amounts: &[&Node]) -> bool {
        let mut free = leaves(item);
        free.retain(|(key, text)| {
            !self.telling.contains(key) && amounts.iter().all(|it| it.text() != Some(text))
        });
        let is_number = |leaf: &(String, &str)| {
            is_figure(leaf.1)
                && !leaf.1.contains(['.', ',', ' '])
                && self.uses[leaf] == 1
                && self.words.iter().any(|it| it.0 == leaf.0)
        };
        let is_usual =
            |(key, text): &(String, &str)| self.words.contains(&(key.clone(), without_figures(text)));
        free.iter().any(is_number) && free.iter().all(|it| is_number(it) || is_usual(it))
    }
}

/// The sum of an item's amounts in hundredths, if it has any. It only tells a subtotal, so any usual spelling will do.
fn added_up(amounts: &[&Node]) -> Option<i128> {
    let read = |text: &str| {
        let fraction = text.rsplit_once(['.', ',']).map_or("", |it| it.1);
        let decimals = Some(fraction.bytes().take_while(u8::is_ascii_digit).count()).filter(|it| *it < 3);
        let digits: i128 = text.replace(|c: char| !c.is_ascii_digit(), "").parse().ok()?;
        let sign = if text.contains(['-', '−', '(']) { -1 } else { 1 };
        Some(digits.saturating_mul(sign * [100, 10, 1][decimals.unwrap_or(0)]))
    };
    amounts.iter().filter_map(|it| read(it.text()?)).reduce(i128::saturating_add)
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
