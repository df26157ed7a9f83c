//! What the author of some units meant: which of the rows that a prover could pick are like the one pointed at.

use std::{collections::BTreeSet, ops::Range};

use blindnotary_shape::{Offer, Unmet};
use serde_json::Value;

use super::{
    around, guards, lead, others,
    rows::{Part, Spot},
    sections::{Sections, has_figure},
    spoil::{self, Aspect, Held},
    tree::Tree,
};
use crate::{
    Error, Kind, Pointer, Result,
    check::{Edits, Meant, Samples, Spoil, unread},
    interview::Interview,
    json::meant::Skeleton,
    spelling::outline_of_amount,
    totals,
    unheld::Surroundings,
    wording::{likeness, without_figures},
};

/// How many labels around a row are compared between customers. Further out, most texts are a customer's own.
const MAX_LABELS: usize = 2;

/// What was decided while a page's units were drafted.
pub struct Units {
    /// One for each customer.
    pub trees: Vec<Tree>,
    pub units: Vec<Drafted>,
}

/// A unit that is written.
pub struct Drafted {
    /// Its tokens in the first customer's page.
    pub span: Range<usize>,
    /// The first gives the unit its name, and is an amount if any is.
    pub fields: Vec<(Pointer, Spot)>,
    /// Its `take`.
    pub take: String,
    /// Whether the author has named rows to leave out, as its table's last may be.
    pub skips_total: bool,
    /// For each customer, the first tokens of the rows with the same tags. The one most like `span` is first.
    pub alike: Vec<Vec<usize>>,
    pub held: Vec<Held>,
    /// All that has a name, held or not.
    pub named: Vec<Held>,
    /// Whether an amount's row must follow its word, as a label.
    pub is_label: bool,
    /// Whether a page can have its element only once.
    pub is_sole: bool,
    /// If it takes all rows, each customer's tokens that are like those before the amounts outside its place.
    pub other_amounts: Vec<Vec<usize>>,
    /// The least `nesting` that the samples need.
    pub nesting: usize,
    /// Its JSON, if it is a script.
    pub skeleton: Option<Skeleton>,
}

impl Drafted {
    pub fn field(&self) -> &Pointer {
        &self.fields[0].0
    }

    fn has_amount(&self) -> bool {
        self.field().kind == Kind::Amount && self.skeleton.is_none()
    }
}

/// The first tokens of the rows that give these `offers`.
fn starts<'o>(tree: &Tree, offers: impl Iterator<Item = &'o Offer>) -> BTreeSet<usize> {
    offers
        .filter_map(|offer| tree.tokens.binary_search_by_key(offer.rows.first()?, |it| it.offset).ok())
        .collect()
}

/// The one of a customer's `offered` rows that is most like the author's.
fn twin(unit: &Drafted, customer: usize, offered: &BTreeSet<usize>) -> Option<usize> {
    unit.alike[customer].first().filter(|twin| offered.contains(twin)).or(offered.first()).copied()
}

impl Meant for Units {
    fn complete(
        &mut self,
        interview: &mut Interview,
        keys: &mut Value,
        read: &dyn Fn(&Value) -> Vec<Option<Unmet>>,
    ) -> Result<()> {
        for (index, unit) in self.units.iter_mut().enumerate() {
            if unit.has_amount() && interview.is_capped(&unit.field().name) {
                unit.other_amounts = others::add(interview, (&self.trees, unit), (keys, index), read)?;
            }
        }
        Ok(())
    }

    fn confine(&self, interview: &mut Interview, keys: &mut Value, samples: &Samples) -> Result<()> {
        for (index, unit) in
            self.units.iter().enumerate().filter(|it| it.1.has_amount() && it.1.take != "all")
        {
            let offering = self.trees.iter().enumerate().filter_map(|(customer, tree)| {
                let rows = Some(self.offered(samples, unit, customer)).filter(|rows| !rows.is_empty())?;
                Some(lead::Sample { tree, page: samples.pages[customer].body, rows })
            });
            let offering = Vec::from_iter(offering);
            // Nothing can stand before a page's first tag. The review refuses a shape that misses the author's row.
            if unit.span.start == 0 || !self.offered(samples, unit, 0).contains(&unit.span.start) {
                continue;
            }
            let field = &unit.field().name;
            let has_room =
                guards::can_scan_again(interview, &Vec::from_iter(offering.iter().map(|it| it.page)));
            let problem =
                format!("{field} may come from under a title, or from a marked element, that no sample has");
            if interview.guards(&format!("{field}.lead"), has_room, &problem)? {
                keys["markup"][index]["lead"] = lead::find(interview, unit, &offering).ok_or_else(|| {
                    Error(format!(
                        "{field}.lead can't be held, since the samples have further texts between their rows"
                    ))
                })?;
            }
        }
        Ok(())
    }

    fn review(&self, interview: &mut Interview, samples: &Samples) -> Result<()> {
        for unit in self.units.iter().filter(|unit| unit.skeleton.is_none()) {
            if !self.offered(samples, unit, 0).contains(&unit.span.start) {
                return Err(unread(&unit.field().name));
            }
        }
        self.units.iter().try_for_each(|unit| self.review_tie(interview, samples, unit))?;
        for unit in &self.units {
            unit.skeleton.iter().try_for_each(|skeleton| skeleton.review(interview, samples))?;
            self.review_rivals(interview, samples, unit)?;
            if unit.take == "all" {
                self.review_unread(interview, samples, unit)?;
            }
        }
        Ok(())
    }

    fn spoils(&self, samples: &Samples) -> Vec<Spoil> {
        let of_unit = |unit: &Drafted| match &unit.skeleton {
            Some(skeleton) => skeleton.spoils(samples),
            None => {
                let rows = self.offered(samples, unit, 0).into_iter().map(|start| self.row(unit, 0, start));
                spoil::all(&self.trees[0], samples.pages[0].body, unit, &Vec::from_iter(rows))
            }
        };
        self.units.iter().flat_map(of_unit).collect()
    }

    fn surroundings(&self, interview: &Interview, samples: &Samples) -> Vec<Surroundings> {
        let of_unit = |unit: &Drafted| {
            let rows = self.trees.iter().enumerate().filter_map(|(customer, tree)| {
                Some((tree, twin(unit, customer, &self.offered(samples, unit, customer))?))
            });
            around::of(unit, &Vec::from_iter(rows))
        };
        let amounts =
            self.units.iter().filter(|it| it.has_amount() && !interview.only_limits(&it.field().name));
        amounts.map(of_unit).collect()
    }

    fn nestings(&self) -> Vec<usize> {
        self.units.iter().map(|unit| unit.nesting).collect()
    }
}

impl Units {
    /// The first tokens of the rows that a prover could take from a customer's page.
    fn offered(&self, samples: &Samples, unit: &Drafted, customer: usize) -> BTreeSet<usize> {
        starts(&self.trees[customer], samples.offered(customer, &unit.field().name))
    }

    /// The tokens of the row at `start`. It may have more than the unit's own, in its free cells.
    fn row(&self, unit: &Drafted, customer: usize, start: usize) -> Range<usize> {
        let tree = &self.trees[customer];
        match self.trees[0].span(unit.span.start) == unit.span {
            true => tree.span(start),
            false => start..tree.tokens.len().min(start + unit.span.len()),
        }
    }

    /// Asks about the rows that could be picked, and that stand elsewhere or name someone else.
    fn review_rivals(&self, interview: &mut Interview, samples: &Samples, unit: &Drafted) -> Result<()> {
        let mut rivals = Vec::new();
        let mut labels = Vec::new();
        let mut lists = Vec::new();
        for (customer, tree) in self.trees.iter().enumerate() {
            let offered = self.offered(samples, unit, customer);
            let Some(twin) = twin(unit, customer, &offered) else { continue };
            let read = |start: usize| tree.read_all(&self.row(unit, customer, start));
            if unit.skeleton.is_some() {
                rivals.extend((offered.len() > 1).then(|| "another script".to_owned()));
                continue;
            }
            if unit.has_amount() {
                let rows = self.rows_beside(unit, customer, &offered);
                let mut sections =
                    Sections::new(tree, rows.into_iter().map(|it| self.row(unit, customer, it)));
                // A limit must count a second list that nothing tells from the first.
                let counts_all = interview.only_limits(&unit.field().name) && !interview.has_telling_place;
                let doubtful =
                    offered.iter().copied().filter(|&it| !counts_all || tree.list(it) == tree.list(twin));
                rivals.extend(self.elsewhere(unit, (customer, &mut sections), twin, &doubtful.collect()));
                let listed = samples.offered(customer, &unit.field().name).filter_map(|offer| {
                    let start = starts(tree, [offer].into_iter()).pop_first()?;
                    (tree.list(start) == tree.list(twin)).then(|| (read(start), totals::amount(offer)))
                });
                lists.push(listed.collect());
                labels.push((sections.last_texts(twin), read(twin)));
            } else {
                rivals
                    .extend(self.forgeable(samples, unit, customer).difference(&offered).copied().map(read));
            }
            let is_single = |it: &Pointer| !unit.has_amount() || it.kind == Kind::Name && unit.take == "one";
            for (field, _) in unit.fields.iter().filter(|it| is_single(&it.0)) {
                let offers = || samples.offered(customer, &field.name);
                let own = offers().find(|it| it.rows == [tree.tokens[twin].offset]).map(|it| &it.found.value);
                let others = offers().filter(|it| Some(&it.found.value) != own);
                rivals.extend(starts(tree, others).into_iter().map(read));
            }
        }
        rivals.extend(self.under_other_labels(&labels));
        rivals.extend(totals::find(&lists));
        let name = &unit.field().name;
        let remedy = match unit.has_amount() {
            true => "hold a heading, an element around the row or a cell that tells them apart".to_owned(),
            false => format!(
                "hold a label beside it, or add --hold {0}.heading, --hold {0}.inside or --set {name}.row=2",
                interview.full_name(name)
            ),
        };
        interview.doubt_place(name, self.trees[0].read_all(&unit.span), rivals, &remedy)
    }

    /// In words, the other customers' rows that follow another label than the author's, and so can't vouch for those
    /// beside them. `labels` has each customer's row after the texts before it.
    fn under_other_labels(&self, labels: &[(Vec<String>, String)]) -> Vec<String> {
        let names = || self.units.iter().flat_map(|unit| &unit.fields).filter(|it| it.0.kind == Kind::Name);
        let differs = |(own, other): &(&String, &String)| {
            without_figures(own) != without_figures(other) && names().all(|it| likeness(&it.0.text, own) == 0)
        };
        let describe = |(texts, row): &(Vec<String>, String)| {
            let (_, label) = labels[0].0.iter().zip(texts).take(MAX_LABELS).find(differs)?;
            Some(format!("{label:.60}: {row}"))
        };
        labels.iter().filter_map(describe).collect()
    }

    /// In words, each of the `offered` rows that stands in another kind of place than `twin`, or has further tags.
    fn elsewhere(
        &self,
        unit: &Drafted,
        (customer, sections): (usize, &mut Sections),
        twin: usize,
        offered: &BTreeSet<usize>,
    ) -> Vec<String> {
        let tree = &self.trees[customer];
        let own = sections.around(twin);
        let name = &*tree.tag(twin).name;
        let parent = |start: usize| tree.list(start);
        let parents = BTreeSet::from_iter(offered.iter().map(|&start| parent(start)));
        let is_item = matches!(name, "tr" | "li");
        // Only their order may tell two lists apart, or two cells.
        let is_in_list = is_item || parents.len() < offered.len();
        let is_cell = !is_item && self.trees[0].read(&unit.span) == unit.field().text;
        let alike = BTreeSet::from_iter(&unit.alike[customer]);
        let has_badge = |start: usize| unit.take != "all" && !alike.contains(&start);
        let describe = |&start: &usize| {
            let around = sections.around(start);
            let is_apart =
                is_in_list && parent(start) != parent(twin) || is_cell && parents.len() < offered.len();
            (has_badge(start) || start != twin && (around != own || is_apart)).then(|| {
                let row = tree.read_all(&self.row(unit, customer, start));
                match sections.difference(&around, &own) {
                    place if place.is_empty() => row,
                    place => format!("{place:.60}: {row}"),
                }
            })
        };
        offered.iter().filter_map(describe).collect()
    }

    /// The `offered` rows, and the elements beside them that are rows too, though no prover could take them.
    fn rows_beside(&self, unit: &Drafted, customer: usize, offered: &BTreeSet<usize>) -> Vec<usize> {
        let tree = &self.trees[customer];
        let parent = |start: usize| tree.list(start);
        let cells = |start: usize| tree.span(start).filter(|&it| tree.starts(it, "td")).count();
        let kinds = BTreeSet::from_iter(offered.iter().map(|&start| (parent(start), cells(start))));
        let name = &self.trees[0].tag(unit.span.start).name;
        let alike = BTreeSet::from_iter(&unit.alike[customer]);
        let class = self.trees[0].attribute(unit.span.start, "class");
        let has_its_class = |start: usize| class.is_some() && tree.attribute(start, "class") == class;
        let is_row = |&start: &usize| {
            offered.contains(&start)
                || tree.starts(start, name)
                    && (matches!(&**name, "tr" | "li") || alike.contains(&start) || has_its_class(start))
                    && (!matches!(&**name, "tr" | "li") || kinds.contains(&(parent(start), cells(start))))
                    && has_figure(tree, &self.row(unit, customer, start))
        };
        let mut rows = Vec::from_iter((0..tree.tokens.len()).filter(is_row));
        // Groups of accounts may each start with a row that has their total.
        let markup = |start: usize| {
            let tags = self.row(unit, customer, start).map(|it| &*tree.tag(it).name);
            (tree.attribute(start, "class"), Vec::from_iter(tags))
        };
        let first = markup(rows[0]);
        let says_its_kind = unit.fields.iter().any(|it| matches!(it.0.kind, Kind::Word | Kind::Date))
            || alike.contains(&rows[0]) && unit.held.iter().any(|it| matches!(it.aspect, Aspect::Text(None)));
        if !says_its_kind && offered.iter().all(|&start| markup(start) != first) {
            rows.retain(|&start| markup(start) != first);
        }
        rows
    }

    /// The rows that could be picked if each text that only some customers have, such as a memo, spelled the unit's.
    fn forgeable(&self, samples: &Samples, unit: &Drafted, customer: usize) -> BTreeSet<usize> {
        let tree = &self.trees[customer];
        let Some((&twin, others)) = unit.alike[customer].split_first() else { return BTreeSet::new() };
        let mut edits = Edits::new();
        for offset in 0..self.trees[0].texts_of(&unit.span).len() {
            let texts =
                |(tree, rows): (&Tree, &Vec<usize>)| rows.iter().map(|row| tree.text(row + offset)).collect();
            let texts: Vec<BTreeSet<String>> = self.trees.iter().zip(&unit.alike).map(texts).collect();
            let label = &samples.pages[customer].body[tree.tokens[twin + offset].span.clone()];
            for token in others.iter().map(|row| row + offset) {
                if texts.iter().any(|texts| !texts.is_empty() && !texts.contains(&tree.text(token))) {
                    edits.push((tree.tokens[token].span.clone(), label.to_vec()));
                }
            }
        }
        edits.sort_by_key(|edit| edit.0.start);
        edits.dedup_by_key(|edit| edit.0.start);
        let forged = samples.edited(customer, &edits);
        let offers = samples.offers_of(customer, &forged);
        let offers = offers.iter().filter(|offer| offer.field == unit.field().name);
        Tree::parse(&forged, tree.dialect).map(|tree| starts(&tree, offers)).unwrap_or_default()
    }

    /// Refuses, or asks about, a word, date or text that shares no row with an amount. Each row is picked by itself.
    fn review_tie(&self, interview: &mut Interview, samples: &Samples, unit: &Drafted) -> Result<()> {
        let field = unit.fields.iter().map(|it| &it.0).find(|it| it.kind.describes_amount());
        let amounts = self.units.iter().filter(|it| it.has_amount());
        let nearest = amounts.min_by_key(|it| it.span.start.abs_diff(unit.span.start));
        let (Some(field), Some(amount), None, false) =
            (field, nearest, &unit.skeleton, unit.has_amount() || unit.is_label)
        else {
            return Ok(());
        };
        let mut has_several = false;
        for (customer, tree) in self.trees.iter().enumerate() {
            let offers = samples.untested_offers(customer);
            let of = |unit: &Drafted| starts(tree, offers.iter().filter(|it| it.field == unit.field().name));
            let (own, sums) = (of(unit), of(amount));
            let lies_among = |one: &BTreeSet<usize>, other: &BTreeSet<usize>| {
                one.iter().any(|it| other.first().is_some_and(|first| first < it) && Some(it) < other.last())
            };
            if own.len() > 1 && (lies_among(&own, &sums) || lies_among(&sums, &own)) {
                return Err(Error(format!(
                    "{0} and {1} are in different rows, and a page has several of each, so a borrower could pair \
                     one {0} with another {1}. Point at values of one row",
                    field.name,
                    amount.field().name
                )));
            }
            has_several |= own.len() > 1;
        }
        let tree = &self.trees[0];
        let list = |unit: &Drafted| {
            tree.lineage(unit.span.start).find(|&it| matches!(&*tree.tag(it).name, "table" | "ul" | "ol"))
        };
        let may_head_group =
            list(unit).is_some() && list(unit) == list(amount) && tree.read(&unit.span) == field.text;
        if unit.is_sole && !has_several && !may_head_group {
            Ok(())
        } else {
            interview.doubt_tie(field, amount.field())
        }
    }

    /// Asks about the rows with amounts that a list of all doesn't read, since they stand outside its place.
    fn review_unread(&self, interview: &mut Interview, samples: &Samples, unit: &Drafted) -> Result<()> {
        let (field, spot) = &unit.fields[0];
        let own = self.trees[0].tag(unit.span.start);
        let outline = outline_of_amount(&self.trees[0].text(spot.token));
        let skips_rows = unit.fields.iter().any(|it| interview.fields[&it.0.name].get("skip").is_some());
        let mut unread = Vec::new();
        for (customer, tree) in self.trees.iter().enumerate() {
            let parent = |start: usize| tree.list(start);
            let lists = BTreeSet::from_iter(self.offered(samples, unit, customer).into_iter().map(parent));
            let last_rows =
                lists.iter().flatten().filter_map(|&it| tree.span(it).rfind(|&row| tree.starts(row, "tr")));
            let totals = BTreeSet::from_iter(last_rows.filter(|_| unit.skips_total));
            let mut read = BTreeSet::new();
            for other in self.units.iter().filter(|other| other.take == "all") {
                let offered = self.offered(samples, other, customer);
                read.extend(offered.into_iter().flat_map(|start| self.row(other, customer, start)));
            }
            let is_elsewhere = |&&token: &&usize| {
                !read.contains(&token)
                    && !tree
                        .lineage(token)
                        .any(|it| lists.contains(&Some(it)) || unit.alike[customer].contains(&it))
            };
            let amounts = unit.other_amounts.get(customer).into_iter().flatten().filter(is_elsewhere);
            unread.extend(amounts.map(|&token| others::context(tree, token)));
            let alike = BTreeSet::from_iter(&unit.alike[customer]);
            for start in (0..tree.tokens.len()).filter(|&start| tree.starts(start, &own.name)) {
                let row = self.row(unit, customer, start);
                let token = start + spot.token - unit.span.start;
                let has_amount = match (&spot.part, alike.contains(&start)) {
                    (Part::Text(Some(name), _), true) => tree.attribute(token, name).is_some(),
                    (_, true) => tree.text(token).contains(|c: char| c.is_ascii_digit()),
                    _ => {
                        outline.is_some()
                            && row.clone().any(|it| outline_of_amount(&tree.text(it)) == outline)
                    }
                };
                let is_skipped = skips_rows && lists.contains(&parent(start)) || totals.contains(&start);
                if has_amount && !is_skipped && read.range(row.clone()).next().is_none() {
                    unread.push(tree.read_all(&row));
                }
            }
        }
        let remedy = "point at one of them with a second amount, and give that a limit too";
        interview.doubt_unread(&field.name, self.trees[0].read_all(&unit.span), unread, remedy)
    }
}
