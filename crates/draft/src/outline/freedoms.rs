//! The rule that an outline frees nothing unasked. It reads the finished shape, so no guess of the draft can bypass it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use blindnotary_shape::{Freedom, Leeway, Use, outline::sample::SECRET};

use super::{
    difference::{Answer, MAX_VARIANTS, Scope, Variant, name},
    meant::Outlined,
};
use crate::{
    Error, Result, freedoms,
    interview::{Interview, shortened},
};

/// How many different values of the samples a question shows.
const MAX_EXAMPLES: usize = 12;

/// What the author won't have.
#[derive(Clone, PartialEq)]
pub enum Refused {
    /// A slot in a text, or in this attribute.
    Slot(Option<String>),
    /// `{any}` in a tag.
    Any,
    /// A list that may lack a row.
    Rows,
    /// A new combination of choices.
    Mix,
}

/// A page's index, and some of its bytes.
type Span = (usize, RangeInclusive<usize>);

/// The freedoms that the author has refused, by their names. Each has what it took.
#[derive(Clone, Default)]
pub struct Refusals(BTreeMap<String, (Refused, Vec<Span>)>);

impl Refusals {
    /// How many of this `sort` took what a page has at an offset.
    pub fn has(&self, sort: Refused, (page, offset): (usize, usize)) -> usize {
        let took = |spans: &[Span]| spans.iter().any(|it| it.0 == page && it.1.contains(&offset));
        self.0.values().filter(|it| it.0 == sort && took(&it.1)).count()
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }
}

/// One or several freedoms, as the author is asked about them.
struct Open<'f> {
    stem: String,
    /// What tells it from others with that stem.
    path: String,
    text: String,
    sort: Refused,
    uses: Vec<&'f Use>,
}

impl Outlined {
    /// Asks about each of the `freedoms` that is no field's, and that no answer so far has granted.
    pub fn review_freedoms(&self, interview: &mut Interview, freedoms: &[Freedom]) -> Result<()> {
        // Nothing in a row that never counts can help a prover, unless it hides a debt.
        let matters =
            |it: &&Freedom| it.place.contains("/outline/") && (!it.is_uncounted || interview.has_limit());
        let freedoms = Vec::from_iter(freedoms.iter().filter(matters));
        let mut all: Vec<Open> = Vec::new();
        for freedom in &freedoms {
            // Each kind of row has its own copy of a slot, and a sample's row matches only one.
            let copies = freedoms
                .iter()
                .filter(|it| (&it.written, &it.attribute) == (&freedom.written, &freedom.attribute));
            let (same, others): (Vec<&Freedom>, Vec<_>) = copies.partition(|it| it.path == freedom.path);
            let is_copy =
                same.iter().all(|it| it.uses.is_empty()) && others.iter().any(|it| !it.uses.is_empty());
            if std::ptr::eq(same[0], *freedom) && !is_copy {
                let is_kind = |it: &&&Freedom| it.leeway == freedom.leeway && it.path == freedom.path;
                all.extend(self.open(&same, freedoms.iter().filter(is_kind).count() > same.len()));
            }
        }
        all.extend(self.mixes(&freedoms));

        let mut variants = Vec::new();
        for Open { stem, path, text, sort, uses } in all {
            let customers = BTreeSet::from_iter(uses.iter().map(|it| self.customers[it.page])).len();
            let name = name(&path, &stem);
            match interview.difference(&name) {
                Some(Answer::Harmless | Answer::Personal) => {}
                Some(_) => {
                    let end = |it: &Use| {
                        if sort == Refused::Rows {
                            it.span.start
                        } else {
                            it.span.end.max(it.span.start + 1) - 1
                        }
                    };
                    let spans = uses.iter().map(|it| (it.page, it.span.start..=end(it))).collect();
                    if interview.refused.0.insert(name.clone(), (sort, spans)).is_some() {
                        return Err(Error(format!(
                            "the draft can't do without {name}: {text}. Edit its outline by hand"
                        )));
                    }
                }
                None => variants.push(Variant { name, text, customers, is_open: true, ..Variant::default() }),
            }
        }
        for variants in variants.chunks(MAX_VARIANTS) {
            interview.ask_about("the whole outline", Scope::Freedom, variants.to_vec());
        }
        Ok(())
    }

    /// The question about the `copies` of one slot or kind of row, if it needs one. A list that `has_others`
    /// may have them in any order.
    fn open<'f>(&self, copies: &[&'f Freedom], has_others: bool) -> Option<Open<'f>> {
        let Freedom { path, attribute, leeway, written, is_uncounted, .. } = copies[0];
        let uses = Vec::from_iter(copies.iter().flat_map(|it| &it.uses));
        let place = freedoms::place(copies[0]);
        let value = |used: &Use| self.written_at(used, attribute.as_deref());
        let (sort, text) = match leeway {
            Leeway::Field(_) | Leeway::Choice(_) => return None,
            Leeway::Rows { counts: true } => {
                let groups = Vec::from_iter(uses.iter().filter(|it| !it.span.is_empty()));
                let has_two =
                    groups.windows(2).any(|it| (it[0].page, &it[0].rows) == (it[1].page, &it[1].rows));
                let groups = examples(groups.iter().map(|it| self.row_at(it.page, it.span.start)));
                let text = format!(
                    "Any number of groups in {place} that all count, so that neither a group's position nor a tab or title \
                     outside it may tell what it is. The samples have {groups}"
                );
                (has_two && !is_uncounted).then_some((Refused::Rows, text))?
            }
            Leeway::Rows { .. }
                if *is_uncounted || !has_others && uses.iter().any(|it| it.span.is_empty()) =>
            {
                return None;
            }
            Leeway::Rows { .. } => {
                let rows = uses
                    .iter()
                    .filter(|it| !it.span.is_empty())
                    .map(|it| self.row_at(it.page, it.span.start));
                let order = if has_others {
                    ", in any order among its others, so that a label may get another's value"
                } else {
                    ""
                };
                (
                    Refused::Rows,
                    format!(
                        "Any number of rows, or none, in {place}{order}. The samples have {}",
                        examples(rows)
                    ),
                )
            }
            Leeway::Figure | Leeway::Text | Leeway::Unshown => {
                let holes =
                    written.split('{').skip(1).filter(|it| !it.starts_with("text") && !self.is_field(it));
                let is_personal = self.rulings.iter().any(|ruling| copies.iter().any(|it| ruling.frees(it)));
                let is_secret = !uses.is_empty() && uses.iter().all(|it| value(it).contains(SECRET));
                // An uncounted row has a slot in place of each field.
                let is_fields = *is_uncounted
                    && uses.iter().any(|it| {
                        self.fields_at
                            .range((it.page, it.span.start)..(it.page, it.span.end))
                            .next()
                            .is_some()
                    });
                let is_granted = match leeway {
                    Leeway::Figure => is_personal,
                    _ => (is_personal || is_secret) && holes.count() == 0,
                };
                if is_granted || is_fields {
                    return None;
                }
                let values =
                    examples(uses.iter().map(|it| super::token::plain(&value(it).replace(SECRET, "…"))));
                let sort =
                    if *leeway == Leeway::Unshown { Refused::Any } else { Refused::Slot(attribute.clone()) };
                (sort, format!("{:?} in {place}, where the samples have {values}", shortened(written)))
            }
        };
        let stem = if sort == Refused::Rows { "rows" } else { written };
        Some(Open {
            stem: stem.to_owned(),
            path: format!("{path} {attribute:?} {written}"),
            text,
            sort,
            uses,
        })
    }

    /// For the page and for each list, the question about choices that the outline combines as no sample does.
    fn mixes<'f>(&self, freedoms: &[&'f Freedom]) -> Vec<Open<'f>> {
        let choices =
            freedoms.iter().copied().filter(|it| matches!(it.leeway, Leeway::Choice(_)) && !it.is_uncounted);
        let choices = Vec::from_iter(choices.filter(|it| !it.uses.is_empty()));
        let is_mixed = |one: &Freedom, other: &Freedom| {
            let meet = |one: &Use, other: &Use| {
                let are_nested = one.rows.starts_with(&other.rows) || other.rows.starts_with(&one.rows);
                one.page == other.page && are_nested && one.rows.is_empty() == other.rows.is_empty()
            };
            let mut pairs = BTreeSet::new();
            for own in &one.uses {
                pairs.extend(other.uses.iter().filter(|it| meet(own, it)).map(|it| (&own.value, &it.value)));
            }
            let (ones, others): (BTreeSet<&String>, BTreeSet<&String>) = pairs.iter().copied().unzip();
            !std::ptr::eq(one, other) && pairs.len() < ones.len() * others.len()
        };
        let mut mixed: BTreeMap<bool, Vec<&Freedom>> = BTreeMap::new();
        for &choice in &choices {
            let has_unseen =
                Leeway::Choice(BTreeSet::from_iter(choice.uses.iter().map(|it| &it.value)).len())
                    != choice.leeway;
            if has_unseen || choices.iter().any(|other| is_mixed(choice, other)) {
                mixed.entry(!choice.uses[0].rows.is_empty()).or_default().push(choice);
            }
        }
        let open = |(is_in_row, choices): (bool, Vec<&'f Freedom>)| {
            let places = BTreeSet::from_iter(choices.iter().map(|it| freedoms::written(it)));
            let places = Vec::from_iter(places).join("  with  ");
            let scope = if is_in_row { "one row" } else { "one page" };
            let text = format!("Any mix in {scope}, though the samples have only some, of  {places}");
            let uses = choices.iter().flat_map(|it| &it.uses).collect();
            Open { stem: "mix".to_owned(), path: places, text, sort: Refused::Mix, uses }
        };
        mixed.into_iter().map(open).collect()
    }

    /// Whether a hole's `name`, and what follows it, is a field's.
    fn is_field(&self, name: &str) -> bool {
        self.fields.iter().any(|it| name.split('}').next() == Some(&it.name))
    }
}

/// Some of the different `values`. One of each length and start comes first, since the odd one may be a code.
fn examples(values: impl Iterator<Item = String>) -> String {
    let mut kinds: BTreeMap<(usize, Option<char>), BTreeSet<String>> = BTreeMap::new();
    values.for_each(|it| _ = kinds.entry((it.len(), it.chars().next())).or_default().insert(it));
    let mut all = Vec::from_iter(kinds.values().flat_map(|it| it.iter().enumerate()));
    all.sort_by_key(|it| it.0);
    let shown = Vec::from_iter(all.iter().take(MAX_EXAMPLES).map(|it| format!("{:?}", shortened(it.1))));
    match all.len().saturating_sub(MAX_EXAMPLES) {
        0 if all.is_empty() => "nothing".to_owned(),
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}
