//! Writing the patterns that an author's own page fits, for the author to read and to record.
//!
//! A pattern is of the whole page. Only the fields' own texts are left free: any other mark is a question.

use std::collections::{BTreeSet, HashSet};

use ego_tree::NodeId;

use super::{
    MAX_LEN, Matched, Subject,
    dates::{self, is_in_date},
    fit::Item,
    is_line_or_row,
    merge::{Latitude, merge},
    questions::question,
    word::is_in_token,
};
use crate::{
    html::{Document, Segment, lists::ROWS, shown::is_void},
    tape::Tape,
    text::Text,
};

/// The most digits of a number that may count rows or pages, or be a flag.
const MAX_SHORT: usize = 3;
/// The fewest bytes of a token in a text, and of one that is all of an attribute.
const LEAST_IN_TEXT: usize = 12;
const LEAST_ALONE: usize = 16;
/// The most kinds of row that are written apart though they differ only in a text, and the most in all.
const MAX_APART: usize = 8;
const MAX_KINDS: usize = 32;
/// How many elements on each side of a match's ancestors stay in an abridged pattern, and the most bytes of each.
const NEAR: usize = 3;
const MAX_NEAR_LEN: usize = 160;
pub(super) const HEADINGS: [&str; 7] = ["h1", "h2", "h3", "h4", "h5", "h6", "title"];

/// The elements and attributes whose text is the borrower's own, since a field selects them. An attribute is known by
/// its first byte.
pub(crate) type Selected = HashSet<(NodeId, Option<usize>)>;

/// What a page's fields leave to vary.
pub(crate) struct Varying {
    pub texts: Selected,
    /// The parents of the rows of each field that has a `list` of its own.
    pub lists: HashSet<NodeId>,
}

/// A page's pattern, and one for each kind of its `{rows}`.
pub type Description = (String, Vec<String>);

/// What is asked about as `{markup}`, so that a pattern is short enough.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Brevity {
    LargeLists,
    LargeElements,
    AllButHeadings,
}

struct Writer<'w, 'a> {
    page: &'w Document,
    tape: &'w Tape<'a>,
    selected: &'w Varying,
    matches: &'w [Matched],
    /// The elements that the pattern is about, and their ancestors.
    holders: HashSet<NodeId>,
    /// The elements whose children, after any headings, are `{rows}`.
    lists: HashSet<NodeId>,
    /// Around one match: the other rows, which are `{rows}`, and its own row or line.
    others: HashSet<NodeId>,
    own: Option<NodeId>,
    /// Around a list, the number of its rows.
    count: Option<usize>,
    /// What stands for a match's text.
    value: &'static str,
    brevity: Brevity,
}

/// Where in the page the writer is.
#[derive(Clone, Copy, Default)]
struct Within<'m> {
    /// What stands for each text, in a match.
    mark: Option<&'m str>,
    /// Where the texts start that the match reads. An icon's title or a hidden word isn't among them.
    read: Option<&'m [usize]>,
    /// In a row every number may be the customer's own. Elsewhere a short one may count pages.
    is_row: bool,
    /// In an element that is written only for the recorded scripts in it.
    is_left_out: bool,
}

const IN_ROW: Within = Within { mark: None, read: None, is_row: true, is_left_out: false };

impl Document {
    /// The page around `found`, which is one of `candidates`. Rows like its own may come and go.
    pub fn describe_surroundings(
        &self,
        tape: &Tape,
        (found, candidates): (Matched, &[Matched]),
        selected: &Varying,
    ) -> Description {
        let lineage = self.lineage(found.0);
        let elements = Vec::from_iter(candidates.iter().map(|it| it.0));
        let small_row = |id: NodeId| {
            self.lineage(id).into_iter().find(|&id| self.is_one_of(id, &ROWS) && self.is_small(id))
        };
        let row_of = |place: usize| {
            let near = [place.wrapping_sub(1), place + 1].into_iter().filter_map(|at| elements.get(at));
            let shared = Vec::from_iter(near.flat_map(|&id| self.lineage(id)));
            let alone = self.lineage(elements[place]).into_iter();
            let alone = alone.take_while(|&id| !shared.contains(&id) && self.is_small(id));
            // Amounts with nothing beside them may be columns, whose order has a meaning.
            let is_row = |&id: &NodeId| elements.len() > 1 && self.is_filled_block(tape, id, elements[place]);
            small_row(elements[place]).or(alone.last().filter(is_row))
        };
        let (own_row, mut rows): (Vec<_>, Vec<_>) =
            (0..elements.len()).filter_map(row_of).partition(|row| lineage.contains(row));
        // A row without a number, or with other cells, is a heading or a label.
        let cells = |id: NodeId| Vec::from_iter(self.elements_in(id).map(|it| self.name_of(it)));
        for &own in own_row.iter().take(1).filter(|&&own| self.is_one_of(own, &ROWS)) {
            let has_number = |id| words(tape, &self.all_texts(id)).contains(|it: char| it.is_ascii_digit());
            let list = self.lineage(own)[1];
            let holders = self.holders_of(&elements).into_iter().chain(elements.iter().copied());
            let sections = self.sections(tape, list, &holders.collect());
            let siblings = self.elements_in(list).filter(|id| !sections.contains(id));
            rows.extend(siblings.filter(|&id| id != own && cells(id) == cells(own) && has_number(id)));
        }
        let line = lineage.iter().copied().find(|&id| is_line_or_row(&self.name_of(id)));
        let mut holders = self.holders_of(&rows);
        holders.extend(&lineage);
        let matches = [found];
        let mut writer = Writer { holders, ..Writer::new(self, tape, &matches, selected) };
        // A heading with a subtotal has a match too, and may differ from an account's row only in its words.
        let kinds = writer.kinds(&rows, &HashSet::new());
        writer.others = rows.into_iter().collect();
        writer.own = own_row.first().copied().or(line);
        (writer.page(found.0, MAX_LEN / 4), kinds)
    }

    /// Only the line or the row of `found`.
    pub fn describe_line(&self, tape: &Tape, found: Matched, selected: &Varying) -> Option<String> {
        let lineage = self.lineage(found.0);
        let line = lineage.iter().copied().find(|&id| is_line_or_row(&self.name_of(id)))?;
        let (matches, holders) = ([found], lineage.into_iter().collect());
        let writer = Writer { holders, own: Some(line), ..Writer::new(self, tape, &matches, selected) };
        Some(writer.element(line, Within::default())).filter(|pattern| pattern.len() <= MAX_LEN / 4)
    }

    /// The page around a list, or around JSON that is no list of rows.
    pub fn describe_list(&self, tape: &Tape, subject: &Subject, selected: &Varying) -> Option<Description> {
        let Subject { matches, sources, containers } = subject;
        if let Some(&(first, _)) = sources.first().filter(|_| self.list_of_json(tape, subject).is_none()) {
            let elements = Vec::from_iter(sources.iter().map(|source| source.0));
            let mut holders = self.holders_of(&elements);
            holders.extend(elements);
            let writer = Writer { holders, ..Writer::new(self, tape, sources, selected) };
            return Some((writer.page(first, MAX_LEN / 2), Vec::new()));
        }
        let matches = if sources.is_empty() { matches } else { sources };
        let elements = Vec::from_iter(matches.iter().map(|found| found.0));
        let mut parents =
            Vec::from_iter(elements.iter().map(|&id| self.list_around(tape, id, (&elements, containers))));
        if let ([], Some(&container)) = (&matches[..], self.common_lineage(containers).first()) {
            let body = self.elements_in(container).rfind(|&id| self.is_one_of(id, &["tbody"]));
            parents.push(body.unwrap_or(container));
        }
        let outermost = *self.common_lineage(&parents).first()?;
        parents.push(outermost);
        let mut writer = Writer::new(self, tape, matches, selected);
        writer.holders = self.holders_of(&[&elements[..], &parents].concat());
        writer.holders.extend(elements.iter().chain(&parents));
        writer.lists = parents.iter().copied().collect();
        let groups = self.holders_of(&parents);
        let mut seen = HashSet::new();
        let rows = Vec::from_iter(
            parents
                .iter()
                .filter(|&&id| seen.insert(id))
                .flat_map(|&id| self.rows_of(tape, id, &writer.holders)),
        );
        // A total or a heading may have a match too. Where such rows differ in form, any of them may be that one.
        let is_group = |id: &NodeId| groups.contains(id) || writer.lists.contains(id);
        let form = |&id: &NodeId| {
            (self.look_of(tape, id), Vec::from_iter(self.elements_in(id).map(|it| self.name_of(it))))
        };
        let matching = rows.iter().filter(|id| writer.holders.contains(id) && !is_group(id));
        let are_alike = HashSet::<_>::from_iter(matching.map(form)).len() <= 1;
        let unasked = writer.holders.iter().copied().filter(|id| are_alike || is_group(id));
        let kinds = writer.kinds(&rows, &unasked.collect());
        // JSON needs this mark wherever it stands. Other matches have it only in their rows.
        writer.value = if sources.is_empty() { "{text}" } else { "{value}" };
        writer.count = Some(rows.iter().filter(|id| !is_group(id)).count());
        Some((writer.page(outermost, MAX_LEN / 2), kinds))
    }

    /// The parent of the rows, if several sources of JSON stand side by side.
    pub fn list_of_json(&self, tape: &Tape, subject: &Subject) -> Option<NodeId> {
        let own = Vec::from_iter(subject.sources.iter().map(|source| source.0));
        let parents = BTreeSet::from_iter(
            own.iter().map(|&id| self.list_around(tape, id, (&own, &subject.containers))),
        );
        let ([_, _, ..], &[parent]) = (&own[..], &Vec::from_iter(parents)[..]) else { return None };
        Some(parent).filter(|&id| !self.is_one_of(id, &["body", "head", "html"]))
    }

    /// The parent of the row that `element`, one of `matches`, is in.
    pub fn list_around(
        &self,
        tape: &Tape,
        element: NodeId,
        (matches, containers): (&[NodeId], &[NodeId]),
    ) -> NodeId {
        let lineage = self.lineage(element);
        let is_outer = |id: &NodeId| {
            self.is_one_of(*id, &["body", "html", ""])
                || (containers.contains(id) && !self.is_one_of(*id, &ROWS))
        };
        let inner = &lineage[..1 + lineage[1..].iter().take_while(|id| !is_outer(id)).count()];
        let place = matches.iter().position(|&id| id == element).unwrap_or(0);
        let nearest = matches[place.saturating_sub(1)..].iter().take(3).filter(|&&id| id != element);
        let shared = Vec::from_iter(nearest.flat_map(|&id| self.lineage(id)));
        let own = &inner[..inner.iter().take_while(|id| !shared.contains(id)).count().max(1)];
        let row = inner.iter().position(|&id| self.is_one_of(id, &ROWS));
        let row = row.or_else(|| own.iter().position(|&id| self.is_filled_block(tape, id, element)));
        lineage[row.unwrap_or(own.len() - 1) + 1]
    }

    /// Whether `id`, which is or holds `element`, is a line or a row that has more than that.
    fn is_filled_block(&self, tape: &Tape, id: NodeId, element: NodeId) -> bool {
        let is_filled = |item: &Item| !matches!(item, Item::Text(texts) if words(tape, texts).is_empty());
        let has_company = |id: NodeId| self.items(id, |_| false).into_iter().filter(is_filled).count() > 1;
        let lineage = self.lineage(element);
        let mut between = lineage.iter().take_while(|&&it| it != id).chain([&id]).skip(1);
        self.is_one_of(id, &["tr"])
            || (is_line_or_row(&self.name_of(id)) && between.any(|&id| has_company(id)))
    }

    pub(super) fn elements_in(&self, parent: NodeId) -> impl DoubleEndedIterator<Item = NodeId> {
        let items = self.items(parent, |_| false).into_iter();
        items.filter_map(|it| if let Item::Element(id) = it { Some(id) } else { None })
    }

    pub(super) fn is_one_of(&self, id: NodeId, names: &[&str]) -> bool {
        names.contains(&&*self.name_of(id))
    }
}

impl<'w, 'a> Writer<'w, 'a> {
    fn new(page: &'w Document, tape: &'w Tape<'a>, matches: &'w [Matched], selected: &'w Varying) -> Self {
        let [holders, lists, others] = Default::default();
        let brevity = Brevity::LargeLists;
        Self {
            page,
            tape,
            selected,
            matches,
            holders,
            lists,
            others,
            own: None,
            count: None,
            value: "{value}",
            brevity,
        }
    }

    /// All of the page that has `element`, in `len` bytes if it can be.
    fn page(mut self, element: NodeId, len: usize) -> String {
        let lineage = self.page.lineage(element);
        let root = lineage[lineage.len().saturating_sub(2)];
        let mut pattern = self.element(root, Within::default());
        for (brevity, len) in [(Brevity::LargeElements, len), (Brevity::AllButHeadings, MAX_LEN / 2)] {
            if pattern.len() > len {
                self.brevity = brevity;
                pattern = self.element(root, Within::default());
            }
        }
        pattern
    }

    /// The kinds of `rows`. One that isn't among the `unasked` asks whether a match may stand under it.
    fn kinds(&self, rows: &[NodeId], unasked: &HashSet<NodeId>) -> Vec<String> {
        let written = rows.iter().map(|row| {
            let mut pattern = self.element(*row, IN_ROW);
            if let Some(end) = pattern.rfind("</").filter(|_| !unasked.contains(row)) {
                pattern.insert_str(end, &question("anywhere", ["is this no heading or total"]));
            }
            pattern
        });
        kinds(written.collect())
    }

    fn element(&self, id: NodeId, within: Within) -> String {
        let name = self.page.name_of(id);
        let value = self.value;
        let own_mark = |start: Option<usize>| {
            let is_match = self.holders.contains(&id)
                && self.matches.iter().any(|it| (it.0, it.1.map(|it| it.start)) == (id, start));
            is_match.then_some(value).or(self.selected.texts.contains(&(id, start)).then_some("{text}"))
        };
        let is_drawn = self.page.tree().node(id).value().element().is_some_and(|it| !it.is_html);
        let mut pattern = format!("<{name}");
        for (key, text) in self.page.attributes(self.tape, id) {
            let words = words(self.tape, &[text]);
            let written = match &*key {
                _ if let Some(mark) = own_mark(Some(text.start)) => mark.to_owned(),
                // These are the design's, and a colour or a picture is the sign on some pages.
                "class" | "style" | "color" | "colspan" | "rowspan" | "width" | "height" => escaped(&words),
                _ if is_drawn => escaped(&words),
                "src" | "srcset" if matches!(&*name, "img" | "source") => {
                    let (path, query) = words.split_at(words.find('?').unwrap_or(words.len()));
                    escaped(path) + &self.without_tokens(query, 0, true)
                }
                "href" | "action" | "src" => self.without_tokens(&words, 0, true),
                _ if is_name(&key, &words) => self.without_numbers(&words, true),
                _ if is_encoded(&words, name == "input" && key == "value") => question("text", [&*words]),
                _ => self.without_tokens(&words, 0, true),
            };
            pattern += &format!(" {key}='{}'", written.replace('\'', "&#39;"));
        }
        if is_void(&name) {
            return pattern + ">";
        }
        let mark = own_mark(None).filter(|&it| it == value).or(within.mark).or(own_mark(None));
        let read = own_mark(None).and_then(|_| self.texts_read_of(id));
        let within = Within {
            mark,
            read: read.as_deref().or(within.read),
            is_row: within.is_row || self.own == Some(id),
            ..within
        };
        let is_large = || !self.page.is_small(id);
        let is_left_out = match &*name {
            _ if mark == Some("{value}") || self.holders.contains(&id) => false,
            _ if self.selected.lists.contains(&id) => true,
            "style" | "textarea" => true,
            "head" => false,
            // Beside an amount it is the author's own data, and beside a list it may be a pager.
            "table" if self.own.is_some() && !within.is_row => true,
            "table" | "ul" | "ol" | "select" | "svg" => is_large(),
            _ => self.brevity > Brevity::LargeLists && is_large(),
        };
        let inner = match () {
            _ if is_left_out && !self.must_keep(id) => self.ask_about_markup(&[id]),
            _ if name == "script" => own_mark(None).map_or_else(
                || question("text", [&*words(self.tape, &self.page.all_texts(id))]),
                str::to_owned,
            ),
            _ => self.children(id, Within { is_left_out: within.is_left_out || is_left_out, ..within }),
        };
        format!("{pattern}>{inner}</{name}>")
    }

    /// Whether no `{markup}` can stand for `id`.
    fn must_keep(&self, id: NodeId) -> bool {
        self.holders.contains(&id) || self.page.recorded.contains(&id)
    }

    fn texts_read_of(&self, id: NodeId) -> Option<Vec<usize>> {
        let segments = self.page.shown(&mut Tape::open(self.tape.bytes()), id).ok()?.into_iter();
        Some(
            segments
                .filter_map(|it| if let Segment::Text(text) = it { Some(text.start) } else { None })
                .collect(),
        )
    }

    /// The question about a run of `elements`. Its answer frees them all, so it has a sample of each.
    fn ask_about_markup(&self, elements: &[NodeId]) -> String {
        let sample = |&id: &NodeId| {
            let text = words(self.tape, &self.page.all_texts(id));
            let is_code = text.is_empty() || self.page.is_one_of(id, &["style", "textarea"]);
            if is_code { self.page.name_of(id) } else { text }
        };
        question("markup", Vec::from_iter(elements.iter().map(sample)).iter().map(String::as_str))
    }

    /// The short elements in `parent` that stand near what the pattern is about, as a pager or a sign does.
    fn near_holders(&self, parent: NodeId, within: Within) -> HashSet<NodeId> {
        let all = Vec::from_iter(self.page.elements_in(parent));
        let places = (0..all.len()).filter(|&at| self.holders.contains(&all[at]));
        let near = places.flat_map(|at| all[at.saturating_sub(NEAR)..].iter().take(at.min(NEAR) + 1 + NEAR));
        let is_short =
            |&id: &NodeId| self.page.is_small(id) && self.element(id, within).len() <= MAX_NEAR_LEN;
        near.copied().filter(|id| !self.holders.contains(id)).filter(is_short).collect()
    }

    fn children(&self, id: NodeId, within: Within) -> String {
        let items = self.page.items(id, |id| self.holders.contains(id));
        if self.lists.contains(&id) {
            let rows = self.page.rows_of(self.tape, id, &self.holders);
            let place = |row: Option<&NodeId>| {
                items.iter().position(|it| matches!(it, Item::Element(id) if Some(id) == row))
            };
            let start = place(rows.first()).unwrap_or(items.len());
            let end = place(rows.last()).map_or(start, |last| last + 1);
            let within = Within { mark: None, ..within };
            return [self.items(&items[..start], within), self.items(&items[end..], within)].join("{rows}");
        }
        let is_brief = within.is_left_out
            || self.page.is_one_of(id, &["head"])
            || (self.brevity == Brevity::AllButHeadings && self.must_keep(id) && !within.is_row);
        let mut pattern = String::new();
        let near = if is_brief { self.near_holders(id, within) } else { HashSet::new() };
        let mut left_out = Vec::new();
        let mut add = |text: &str, left_out: &mut Vec<NodeId>| {
            if !left_out.is_empty() {
                pattern += &self.ask_about_markup(&std::mem::take(left_out));
            }
            if !(text == "{rows}" && pattern.ends_with(text)) {
                pattern += text;
            }
        };
        for item in &items {
            let Item::Element(id) = *item else {
                let text = self.items(std::slice::from_ref(item), within);
                if !text.is_empty() {
                    add(&text, &mut left_out);
                }
                continue;
            };
            let is_other = self.others.contains(&id);
            // Another customer may have rows beside the match's own where the author has none.
            let is_own_row =
                self.own == Some(id) && (self.page.is_one_of(id, &ROWS) || !self.others.is_empty());
            if is_other || is_own_row {
                add("{rows}", &mut left_out);
            }
            let is_kept = !is_brief
                || self.must_keep(id)
                || near.contains(&id)
                || self.page.is_one_of(id, &HEADINGS)
                || self.page.is_one_of(id, &["head"]);
            match is_kept {
                _ if is_other => {}
                true => add(&self.element(id, within), &mut left_out),
                false => left_out.push(id),
            }
            if is_own_row {
                add("{rows}", &mut left_out);
            }
        }
        add("", &mut left_out);
        pattern
    }

    fn items(&self, items: &[Item], within: Within) -> String {
        let written = items.iter().map(|item| match item {
            Item::Element(id) => self.element(*id, within),
            Item::Text(texts) => match words(self.tape, texts) {
                text if text.is_empty() => text,
                text => within
                    .mark
                    .filter(|_| {
                        within.read.is_none_or(|read| texts.iter().any(|it| read.contains(&it.start)))
                    })
                    .map_or_else(|| self.without_tokens(&text, LEAST_IN_TEXT, !within.is_row), str::to_owned),
            },
        });
        written.collect()
    }

    /// `text` with a question for each token of at least `len` bytes, and for each date or time that has a word in it.
    fn without_tokens(&self, mut text: &str, len: usize, keeps_short: bool) -> String {
        let mut pattern = String::new();
        loop {
            let token = text.split(|it| !is_in_token(it)).find(|it| it.len() >= len && alternates(it));
            let (mut before, after) = token.and_then(|it| text.split_once(it)).unwrap_or((text, ""));
            while let Some(date) = dates::with_words(before) {
                pattern += &self.without_numbers(&before[..date.start], keeps_short);
                pattern += &dates::questions(&before[date.clone()]);
                before = &before[date.end..];
            }
            pattern += &self.without_numbers(before, keeps_short);
            let Some(token) = token else { return pattern };
            pattern += &question(if len == LEAST_IN_TEXT { "token" } else { "text" }, [token]);
            text = after;
        }
    }

    /// `text` with a question for each number. With `keeps_short`, one that may be a count or a flag stays.
    fn without_numbers(&self, text: &str, keeps_short: bool) -> String {
        let is_digit = |it: char| it.is_ascii_digit();
        let mut pattern = String::new();
        let mut rest = text;
        while let Some(start) = rest.find(is_digit) {
            let run = rest[start..].split(|it| !is_digit(it) && it != '.' && it != ',').next();
            let number = run.unwrap_or_default().trim_end_matches(['.', ',']);
            let is_in_word = rest[..start].ends_with(char::is_alphabetic);
            pattern += &escaped(&rest[..start]);
            pattern += &match self.count {
                _ if is_in_date(text, text.len() - rest.len() + start) => question("digits", [number]),
                // A period, a page's number or an offset may be as great by chance.
                Some(count) if number == count.to_string() && !is_in_word => question("count", [number]),
                _ if keeps_short && number.len() <= MAX_SHORT && !dates::has_year(text) => number.to_owned(),
                _ => question("digits", [number]),
            };
            rest = &rest[start + number.len()..];
        }
        pattern + &escaped(rest)
    }
}

/// Whether `piece` has four letters or more, and nothing else, and is no number in hexadecimal.
fn is_word(piece: &str) -> bool {
    piece.len() >= 4
        && piece.bytes().all(|it| it.is_ascii_alphabetic())
        && !piece.bytes().all(|it| it.is_ascii_hexdigit())
}

/// Whether the attribute `key` names an element, as in `id=ctl00_row1_lblDebit`. Elsewhere a login may have that form.
fn is_name(key: &str, value: &str) -> bool {
    let pieces = || value.split(['-', '_', ' ']);
    let mut stems = pieces().map(|piece| piece.trim_end_matches(|it: char| it.is_ascii_digit()));
    (matches!(key, "id" | "name" | "for" | "headers" | "data-testid") || key.starts_with("aria-"))
        && stems.all(|stem| stem.bytes().all(|it| it.is_ascii_alphabetic()))
        && pieces().any(is_word)
        && value.split(' ').any(alternates)
}

/// Whether letters and digits alternate in `word` as they do in a login.
fn alternates(word: &str) -> bool {
    let kinds = Vec::from_iter(word.bytes().filter(u8::is_ascii_alphanumeric).map(|it| it.is_ascii_digit()));
    kinds.chunk_by(bool::eq).count() > 3
}

/// Whether all of `value` is one token, such as Base64, whose marks fall elsewhere on each page. In a form, that is
/// whatever is long and not in words of one case.
fn is_encoded(value: &str, is_in_form: bool) -> bool {
    let has = |is_it: fn(&u8) -> bool| value.as_bytes().iter().any(is_it);
    let is_mixed = has(u8::is_ascii_digit) || (has(u8::is_ascii_lowercase) && has(u8::is_ascii_uppercase));
    value.len() >= LEAST_ALONE
        && value.chars().all(|it| is_in_token(it) || "+/=.:".contains(it))
        && ((is_in_form && is_mixed) || value.split(['+', '/', '=', '.', ':']).any(alternates))
}

/// One pattern for the `rows` that differ only in numbers, or if those are many, only in texts.
fn kinds(rows: Vec<String>) -> Vec<String> {
    let mut kinds: Vec<String> = Vec::new();
    for (latitude, most) in [(Latitude::Numbers, MAX_APART), (Latitude::Texts, MAX_KINDS)] {
        kinds.clear();
        for row in &rows {
            match kinds.iter().enumerate().find_map(|(at, kind)| Some((at, merge(kind, row, latitude)?))) {
                Some((at, merged)) => kinds[at] = merged,
                None if kinds.len() > most => break,
                None => kinds.push(row.clone()),
            }
        }
        if kinds.len() <= most {
            break;
        }
    }
    kinds
}

/// The decoded text, with single spaces between its words.
pub(super) fn words(tape: &Tape, texts: &[Text]) -> String {
    let characters = texts.iter().flat_map(|text| text.characters(tape));
    let text = String::from_iter(characters.map(|it| it.known.unwrap_or(char::REPLACEMENT_CHARACTER)));
    Vec::from_iter(text.split_ascii_whitespace()).join(" ")
}

fn escaped(text: &str) -> String {
    text.replace('&', "&amp;")
        .replace('<', "&lt;")
        .replace('{', "&#123;")
        .replace('}', "&#125;")
        .replace('\u{a0}', "&nbsp;")
}
