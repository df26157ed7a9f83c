//! What the author of an outline meant: each answer holds, a total doesn't count, and a limit misses nothing.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_shape::{Freedom, Leeway, Use, outline::sample::Node};

use super::{
    figures::may_have_amount,
    rulings::{self, Ruling},
    run::{Run, texts},
    token::{amounts, plain},
};
use crate::{
    Beside, Kind, Pointer, Result,
    check::{Meant, Samples, Spoil},
    interview::Interview,
    totals::{self, without_figures},
    unread::{Figure, Unread},
};

pub struct Outlined {
    pub fields: Vec<Pointer>,
    /// The names of those that say something of an account or a payment.
    pub of_rows: Vec<String>,
    /// Each page's markup, its tree and its customer.
    pub pages: Vec<Vec<u8>>,
    pub trees: Vec<Vec<Node>>,
    pub customers: Vec<usize>,
    /// What each row with fields says, after its page's index and its offset.
    pub rows: BTreeMap<(usize, usize), String>,
    /// Where the samples have the texts and tags with fields, in rows that count or not.
    pub fields_at: BTreeSet<(usize, usize)>,
    pub rulings: Vec<Ruling>,
    /// Those that the outline has.
    pub words: BTreeSet<String>,
    /// What was decided about a script's JSON.
    pub script: Option<Box<dyn Meant>>,
}

impl Outlined {
    /// The elements around this offset of a page, the outermost first, and any text there.
    fn lineage(&self, page: usize, offset: usize) -> impl Iterator<Item = &Node> {
        let find = move |nodes| <[Node]>::iter(nodes).find(|it| it.span.contains(&offset));
        std::iter::successors(find(&self.trees[page]), move |it| find(&it.children))
    }

    /// The text or the `attribute` that a freedom takes, with its secrets veiled.
    pub fn written_at(&self, used: &Use, attribute: Option<&str>) -> &str {
        let is_in = |node: &Node| used.span.contains(&node.span.start);
        let last = self.lineage(used.page, used.holes.start).last().filter(|it| is_in(it));
        let mut values = last.into_iter().flat_map(|it| &it.values);
        values.find(|it| it.name == attribute.unwrap_or_default()).map_or("", |it| &it.written)
    }

    /// What a person reads in the element that starts at this offset of a page.
    pub fn row_at(&self, page: usize, offset: usize) -> String {
        self.lineage(page, offset).find(|it| it.span.start == offset).map(read).unwrap_or_default()
    }

    /// The figures that nothing reads, each with what stands around it.
    fn unread(&self, interview: &Interview, freedoms: &[Freedom]) -> Vec<Unread> {
        let of_freedom = |freedom: &Freedom| {
            let Freedom { leeway, attribute, uses, place, .. } = freedom;
            let is_unread = |used: &&Use| match leeway {
                Leeway::Field(name) => {
                    interview.fields[name]["type"] == "amount" && !(used.counts && interview.is_capped(name))
                }
                Leeway::Figure | Leeway::Text => place.contains("/outline/"),
                _ => false,
            };
            let figure = |used: &Use| {
                let lineage = Vec::from_iter(self.lineage(used.page, used.holes.start));
                let is_shown = |it: &&Node| {
                    it.values.iter().any(|it| it.is_text && Some(&it.name) == attribute.as_ref())
                };
                let written = self.written_at(used, attribute.as_deref());
                let has_words =
                    |it: &&&Node| texts(std::slice::from_ref(it)).len() > 1 && read(it).len() <= MAX_AROUND;
                let around = lineage.iter().rev().find(has_words).map(|it| read(it));
                let place = crate::freedoms::place(freedom);
                let around = around.map_or_else(|| place.clone(), |it| format!("{it} ({place})"));
                let is_figure =
                    may_have_amount(written) && (attribute.is_none() || lineage.last().is_some_and(is_shown));
                let words = around.split(|c: char| !c.is_alphabetic()).filter(|it| self.words.contains(*it));
                let wording = Vec::from_iter(words).join(" ");
                is_figure.then(|| Figure {
                    customer: self.customers[used.page],
                    text: plain(written),
                    around,
                    wording,
                })
            };
            Unread(uses.iter().filter(is_unread).filter_map(figure).collect())
        };
        freedoms.iter().map(of_freedom).collect()
    }

    /// Asks about a section with debts that every sample has, and that a page may lack.
    fn review_sections(
        &self,
        interview: &mut Interview,
        freedoms: &[Freedom],
        field: &Pointer,
    ) -> Result<()> {
        let all = |page: usize| {
            Vec::from_iter(texts(&self.trees[page]).iter().map(|it| without_figures(&plain(it.1))))
        };
        let all = Vec::from_iter((0..self.trees.len()).map(all));
        let sections =
            freedoms.iter().filter(|it| it.leeway == Leeway::Rows { counts: true }).flat_map(|it| &it.uses);
        let title = |section: &Use| {
            let node = self
                .lineage(section.page, section.span.start)
                .find(|it| it.span.start == section.span.start)?;
            let title = without_figures(&plain(texts(std::slice::from_ref(node)).first()?.1));
            let is_usual = all.iter().all(|it| it.iter().filter(|it| **it == title).count() == 1);
            (is_usual && !section.span.is_empty()).then_some(title)
        };
        let titles = Vec::from_iter(BTreeSet::from_iter(sections.filter_map(title)));
        if titles.is_empty() {
            return Ok(());
        }
        interview.doubt(
            Beside::of_rows(format!("{}.missing", field.name), field.text.clone(), titles),
            &format!("a page meets the limit on {} without a section that every sample has", field.name),
            "draft from pages that have their sections in one order",
        )
    }

    /// Asks about outer rows in which only some amounts count, as with a loan's booked and expected balances.
    fn review_groups(&self, interview: &mut Interview, freedoms: &[Freedom], field: &Pointer) -> Result<()> {
        let values = Vec::from_iter(rulings::taken(freedoms, |name| name == field.name));
        let groups =
            freedoms.iter().filter(|it| it.leeway == Leeway::Rows { counts: true }).flat_map(|it| &it.uses);
        let is_mixed = |group: &&Use| {
            let is_in = |(page, offset): (usize, usize)| page == group.page && group.span.contains(&offset);
            let has_barred = self.rulings.iter().any(|it| {
                it.bars() && is_in(it.at) && self.rows.keys().any(|&row| is_in(row) && it.starts_at(row))
            });
            has_barred && values.iter().any(|it| is_in((it.page, it.holes.start)))
        };
        let Some(group) = groups.into_iter().find(is_mixed) else { return Ok(()) };
        interview.doubt(
            Beside::of_rows(
                format!("{}.empty", field.name),
                field.text.clone(),
                vec![self.row_at(group.page, group.span.start)],
            ),
            &format!(
                "a group whose rows are all uncounted gives no {}, and counts as nothing owed",
                field.name
            ),
            "use a page that has one amount for each debt",
        )
    }

    /// Asks about an uncounted row that has the sum of those above it, if rows that count follow it. Its words may be all
    /// that tells the two groups apart.
    fn review_subtotals(
        &self,
        interview: &mut Interview,
        freedoms: &[Freedom],
        field: &Pointer,
    ) -> Result<()> {
        let values = rulings::taken(freedoms, |name| name == field.name);
        let values = BTreeMap::from_iter(
            values.filter_map(|it| Some(((it.page, *it.rows.last()?), amounts(&it.value, true).pop()))),
        );
        let (mut sum, mut subtotals) = (0_i128, Vec::new());
        for ((&row, text), &next) in self.rows.iter().zip(self.rows.keys().skip(1)) {
            let node = self.lineage(row.0, row.1).find(|it| it.span.start == row.1);
            let gap =
                node.filter(|_| next.0 == row.0).and_then(|it| self.pages[row.0].get(it.span.end..next.1));
            let goes_on = gap.is_some_and(|it| it.trim_ascii().is_empty());
            match values.get(&row) {
                Some(amount) if goes_on => sum = sum.saturating_add(amount.unwrap_or(0)),
                _ => {
                    let is_sum = sum != 0 && amounts(text, true).contains(&sum);
                    subtotals.extend((goes_on && is_sum && values.contains_key(&next)).then(|| text.clone()));
                    sum = 0;
                }
            }
        }
        let rows = Beside::of_rows(format!("{}.groups", field.name), field.text.clone(), subtotals);
        if rows.other_rows.is_empty() || interview.is_only_capped(&field.name) {
            interview.settle(&rows.name);
            return Ok(());
        }
        interview.doubt(
            rows,
            &format!("{} may come from the rows above a total and from those below it, whatever that total says of them", field.name),
            "call that total `later`",
        )
    }

    fn review_totals(&self, interview: &mut Interview, samples: &Samples, field: &Pointer) -> Result<()> {
        let of_customer = |customer: usize| {
            let rows = self.rows.iter().filter(|it| self.customers[it.0.0] == customer);
            let mut rows = Vec::from_iter(rows.map(|it| it.1));
            let offers = samples.offered_anywhere(customer, &field.name).filter_map(|(_, offer)| {
                let spelling = plain(&offer.found.spelling).replace(char::is_whitespace, " ");
                let row = rows.iter().position(|it| it.contains(&spelling))?;
                Some((rows.remove(row).clone(), totals::amount(offer)))
            });
            offers.collect()
        };
        let total = totals::find(&Vec::from_iter((0..samples.pages.len()).map(of_customer)));
        let remedy = format!("call what marks it uncounted, or add --set {}.total=WORD", field.name);
        interview.doubt_place(&field.name, field.text.clone(), Vec::from_iter(total), &remedy)
    }
}

/// The most bytes with which a question shows a figure.
const MAX_AROUND: usize = 160;

fn read(node: &Node) -> String {
    Run { page: 0, nodes: std::slice::from_ref(node), at: 0 }.read()
}

impl Meant for Outlined {
    fn review(&self, interview: &mut Interview, samples: &Samples) -> Result<()> {
        let pages = Vec::from_iter(self.pages.iter().map(Vec::as_slice));
        let mut freedoms = samples.shape.freedoms(0, &pages);
        for freedom in freedoms.iter_mut().filter(|it| !it.uses.is_empty()) {
            freedom.is_uncounted |=
                freedom.uses.iter().all(|used| self.rulings.iter().any(|it| it.covers(used)));
        }
        let refused = interview.refused.count();
        self.review_freedoms(interview, &freedoms)?;
        if interview.refused.count() > refused {
            return Ok(());
        }
        rulings::check(&self.rulings, &freedoms, &self.of_rows)?;
        interview.unread = self.unread(interview, &freedoms);
        for field in self.fields.iter().filter(|it| it.kind == Kind::Amount) {
            let words = interview.answers.set.get(&format!("{}.total", field.name));
            if interview.is_capped(&field.name) {
                self.review_sections(interview, &freedoms, field)?;
                self.review_groups(interview, &freedoms, field)?;
            }
            if let Some(words) = words.filter(|it| *it != "none" && !interview.is_only_capped(&field.name)) {
                rulings::check_total(samples.shape, (&freedoms, &pages), &field.name, words)?;
            }
            self.review_totals(interview, samples, field)?;
            self.review_subtotals(interview, &freedoms, field)?;
        }
        self.script.iter().try_for_each(|it| it.review(interview, samples))
    }

    fn spoils(&self) -> Vec<Spoil> {
        self.script.iter().flat_map(|it| it.spoils()).collect()
    }
}
