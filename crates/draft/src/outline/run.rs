//! Stretches of the samples' pages, and which of their elements are alike.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_shape::outline::sample::{Node, tells_nothing};

use super::token::plain;

/// The share of the smaller one's texts that two elements of one class have in common.
const ALIKE: f32 = 0.6;
/// That share if their `class` attributes have nothing in common.
const ALIKE_IN_OTHER_STYLE: f32 = 0.8;

/// What the author has said of an element among rows.
#[derive(Clone, Copy, PartialEq)]
pub enum Told {
    /// No row after it counts.
    Ends,
    /// It speaks of the row above it.
    Note,
}

/// That for each such element, by its page's index and its offset.
pub type Tellings = BTreeMap<(usize, usize), Told>;

/// Some nodes that stand side by side in one page. There may be none.
#[derive(Clone, Copy)]
pub struct Run<'n> {
    /// The index of the sample.
    pub page: usize,
    pub nodes: &'n [Node],
    /// An offset within the element around them.
    pub at: usize,
}

impl<'n> Run<'n> {
    pub fn part(self, range: std::ops::Range<usize>) -> Self {
        let nodes = &self.nodes[range];
        Self { nodes, at: nodes.first().map_or(self.at, |it| it.span.start), ..self }
    }

    /// The content of its first node.
    pub fn inside(self) -> Self {
        Self { nodes: &self.nodes[0].children, ..self }
    }

    /// Whether it has this offset of that page.
    pub fn has(self, (page, offset): (usize, usize)) -> bool {
        let ends = self.nodes.first().zip(self.nodes.last());
        page == self.page
            && ends.is_some_and(|(first, last)| (first.span.start..last.span.end).contains(&offset))
    }

    /// What a person reads in it.
    pub fn read(self) -> String {
        Vec::from_iter(texts(self.nodes).iter().map(|it| plain(it.1)))
            .join(" ")
            .replace(char::is_whitespace, " ")
    }

    /// Each text and each attribute's value in it.
    pub fn values(self) -> Vec<&'n str> {
        let of_node = |(index, node): (usize, &'n Node)| {
            node.values.iter().map(|it| &*it.written).chain(self.part(index..index + 1).inside().values())
        };
        self.nodes.iter().enumerate().flat_map(of_node).collect()
    }

    /// Its markup, without what means nothing. It has only the texts and values that are `shown`.
    pub fn markup(self, shown: &dyn Fn(&str) -> bool) -> String {
        let of_node = |(index, node): (usize, &Node)| {
            let values = node.values.iter().map(|it| {
                if shown(&it.written) && !tells_nothing(&it.name, &node.name) { &it.written } else { "…" }
            });
            if node.name.is_empty() {
                return values.map(plain).collect();
            }
            let start =
                String::from_iter(node.start.iter().zip(values.chain([""])).flat_map(|it| [it.0, it.1]));
            start
                + &self.part(index..index + 1).inside().markup(shown)
                + node.end.as_deref().unwrap_or_default()
        };
        self.nodes.iter().enumerate().map(of_node).collect()
    }
}

/// Each text in `nodes`, after the names that lead to it.
pub fn texts(nodes: &[Node]) -> Vec<(String, &str)> {
    let mut found = Vec::new();
    for node in nodes {
        let values = node.values.iter().filter(|it| it.is_text);
        found.extend(values.map(|it| (it.name.clone(), it.written.as_str())));
        found.extend(
            texts(&node.children).into_iter().map(|(path, it)| (format!("{}/{path}", node.name), it)),
        );
    }
    found
}

/// The value of one of an element's attributes, or nothing.
pub fn attribute<'n>(node: &'n Node, name: &str) -> &'n str {
    node.values.iter().find(|it| it.name == name).map_or("", |it| &it.written)
}

/// The letters of the first text that is mostly words, which may be what a reader knows the element by.
pub fn label(node: &Node) -> String {
    let first = texts(std::slice::from_ref(node)).into_iter().find(|it| sort(it.1) == Sort::Words);
    first.map_or(String::new(), |it| it.1.replace(|c: char| !c.is_alphabetic(), ""))
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sort {
    Words,
    Amount,
    Figure,
}

fn sort(written: &str) -> Sort {
    let text = plain(written);
    let count = |is_counted: fn(char) -> bool| text.chars().filter(|&c| is_counted(c)).count();
    let last = text.trim_end_matches(|c: char| !c.is_ascii_digit());
    let has_cents = last.rfind(|c: char| !c.is_ascii_digit()).is_some_and(|at| {
        let mark = &last[at..].chars().next().unwrap_or(' ');
        last.len() - at == 3 && ".,".contains(*mark) && !last[..at].contains(*mark)
    });
    match count(char::is_alphabetic) > count(|c| c.is_ascii_digit()) + 2 * usize::from(has_cents) {
        true => Sort::Words,
        false if has_cents => Sort::Amount,
        false => Sort::Figure,
    }
}

/// What tells whether two elements are alike.
#[derive(PartialEq)]
struct Build<'n> {
    name: &'n str,
    end: Option<&'n str>,
    /// A table's row has as many as any other of its class.
    cells: usize,
    classes: BTreeSet<&'n str>,
    texts: BTreeSet<(String, Sort)>,
    /// What the author has said of it.
    told: Option<Told>,
}

impl<'n> Build<'n> {
    fn of(node: &'n Node, told: Option<Told>) -> Self {
        let texts = texts(std::slice::from_ref(node)).into_iter().map(|(path, text)| (path, sort(text)));
        Self {
            name: &node.name,
            end: node.end.as_deref(),
            cells: if node.name == "tr" { node.children.len() } else { 0 },
            classes: attribute(node, "class").split_whitespace().collect(),
            texts: texts.collect(),
            told,
        }
    }

    fn has_figure(&self) -> bool {
        self.texts.iter().any(|it| it.1 != Sort::Words)
    }

    fn is_like(&self, other: &Self) -> bool {
        if (self.name, self.end, self.cells, self.told) != (other.name, other.end, other.cells, other.told) {
            return false;
        }
        let fewer = self.texts.len().min(other.texts.len());
        let share = self.texts.intersection(&other.texts).count() as f32 / fewer.max(1) as f32;
        let is_other_style =
            !self.classes.is_empty() && !other.classes.is_empty() && self.classes.is_disjoint(&other.classes);
        match fewer {
            _ if self.cells > 1 || self.name == "li" && fewer > 1 && !is_other_style => {
                self.has_figure() == other.has_figure() && share >= ALIKE / 2.0
            }
            0 | 1 => self.classes == other.classes && self.texts == other.texts,
            _ => share >= if is_other_style { ALIKE_IN_OTHER_STYLE } else { ALIKE },
        }
    }
}

/// A number for each node of each of `runs`, which those that are alike share. Those of which something was `told` are like no others.
pub fn classes(runs: &[Run], told: &Tellings) -> Vec<Vec<usize>> {
    let mut known: Vec<(Build, usize)> = Vec::new();
    let mut all = Vec::new();
    for run in runs {
        let classes = run.nodes.iter().map(|node| {
            let build = Build::of(node, told.get(&(run.page, node.span.start)).copied());
            if let Some((_, class)) = known.iter().find(|it| it.0 == build) {
                return *class;
            }
            let class = known.iter().find(|it| it.0.is_like(&build)).map_or(known.len(), |it| it.1);
            known.push((build, class));
            class
        });
        all.push(classes.collect());
    }
    all
}
