//! What a template's author learns of one customer's pages, with no notary and no proof.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_template::{
    MaxAge,
    shape::{Document, Fields, NewName, Page, Unmet},
};
use blindnotary_text::Charset;
use serde::Serialize;

use super::{
    Pages, TableReport,
    coding::check_inflated,
    consent::{self, Told},
    documents::{self, summary},
    findings::{Established, texts_of},
    framing::{Head, Layout, Stream, status_of},
    open_heads::OpenHead,
    pages::Met,
    reading::check_size,
    sharing, tables, unmet,
};
use crate::{
    HeaderReport, Piece,
    error::{Error, Result},
    policy::{self, BY_DATES, Stamps, check_apart_by, check_stamps},
};

/// How many bytes of a page are quoted on each side of a fault.
const NEAR: usize = 60;

/// What would come of proving some pages.
#[derive(Debug, Default, Serialize)]
pub struct Trial {
    /// The values of each field, shown or not.
    pub fields: BTreeMap<String, Vec<String>>,
    /// The kind and size of each document that the lender would see whole, after its label.
    pub documents: Vec<(String, String)>,
    /// The transactions that the lender would see.
    pub tables: Vec<TableReport>,
    /// The names that the template doesn't know. With any, the verdict is `changed`.
    pub new_names: BTreeSet<NewName>,
    /// The unknown names of all rows that could be picked. Under other bounds, a proof may need those rows.
    #[serde(skip)]
    pub names_of_rows: BTreeSet<NewName>,
    /// Why there would be no valid proof, even with an amendment.
    pub problems: Vec<String>,
    /// The first problem's reason. It is `unmet` if the pages have the shape, but fail a test.
    pub reason: Option<&'static str>,
    /// The page around that problem, whose place is marked `▶`.
    pub near: Option<String>,
}

impl Pages<'_> {
    /// The page of request `index`, if it was added.
    pub fn get(&self, index: usize) -> Option<Page<&[u8]>> {
        self.pages.get(&index).map(super::pages::borrowed)
    }

    /// The values that the page of request `index` has by itself, if it fits.
    pub fn fields_of(&self, index: usize) -> Option<Fields> {
        self.peek(index).map(|peek| peek.fields)
    }

    /// Adds a saved response to request `index`, as if it was asked for with the cursor of the page before.
    pub fn add_saved(&mut self, index: usize, data: &[u8]) -> Result<()> {
        let request = self.template.request(index);
        status_of(data).map_or(Ok(()), |status| unmet::check_status(request, status))?;
        let asked = sharing::asked(self.template, &self.shape, &[index]);
        let mut layout = Stream { data, is_closed: true, has_marker: false }
            .walk(&asked, |_, at| Head::of(&data[at..]))?;
        let mut values = blindnotary_template::Values::default();
        self.set_cursor(index, &mut values);
        let cursor = request.cursor().and_then(|name| values.get(name)).unwrap_or_default();
        layout.heads(data).for_each(|head| self.secrets.add_head(head));
        self.veil_secrets();
        self.note_doubts(index, &mut layout, data);
        self.keep(index, (&layout.responses[0], data), cursor.as_bytes());
        Ok(())
    }

    /// Notes whether a proof would leave open that the one response in `stream`, to request `index`, is cut or old.
    pub(super) fn note_doubts(&mut self, index: usize, layout: &mut Layout, stream: &[u8]) {
        self.unsure_end = self.unsure_end.take().or(layout.check_stop(stream).err());
        let response = &mut layout.responses[0];
        self.new_headers.extend(response.admit_reports(stream, &self.shape, self.template.request(index)));
        self.cached.extend(response.stated.may_be_cached.then_some(index));
    }

    /// Judges saved pages as a prover and a lender would. `stopped` is the error that ended their reading, if any.
    pub fn trial(&self, stopped: Option<Error>) -> Trial {
        self.trial_at(stopped, None)
    }

    /// Like [`Pages::trial`]. If the pages were fetched at a known time, their `Date` counts too.
    pub fn trial_at(&self, stopped: Option<Error>, fetched_ms: Option<u64>) -> Trial {
        let near = stopped.as_ref().map_or_else(|| self.near_unmet(), |_| self.near_unread());
        let met = stopped.map_or_else(|| self.meet(BTreeSet::new()), Err);
        let met = met.and_then(|met| self.unsure_end.clone().map_or(Ok(met), Err));
        let met = met.and_then(|met| documents::check(self.template, self.documents()).map(|()| met));
        let found =
            |origin| self.template.pages_of(origin).filter(|it| self.documents.contains_key(it)).count();
        let met = met.and_then(|met| documents::check_series(self.template, found).map(|()| met));
        let mut tables = Vec::new();
        let met = met.and_then(|met| {
            tables = self.tables(fetched_ms.unwrap_or(u64::MAX))?;
            tables.iter().try_for_each(TableReport::check).map(|()| met)
        });
        let met = met.and_then(|met| {
            Established::new(&self.shape, &met.fields, BTreeSet::new(), fetched_ms.unwrap_or(u64::MAX))
                .check_holder(self.template)
                .map(|()| met)
        });
        let met = met.and_then(|met| self.check_cursors().map(|()| met));
        let [mut len, mut opened] = [self.len_up_to(usize::MAX), 0];
        for (&index, file) in &self.documents {
            *if self.open_head(index).is_some() { &mut opened } else { &mut len } += file.len();
        }
        // Even a full record has 22 bytes around its text, and a block for its tag.
        let blocks = (len + len.div_ceil(1 << 14) * (22 + 16)) / 16 * self.template.fetches();
        let met = met.and_then(|met| check_size(blocks, opened * self.template.fetches()).map(|()| met));
        match met
            .and_then(|met| self.check_secrets(&met).and_then(|()| self.check_ages(fetched_ms)).map(|()| met))
        {
            Ok(met) => {
                let fields = texts_of(&self.shape, &met.fields);
                let documents = self.documents().filter(|it| it.0.table.is_none());
                let documents = documents.map(|(it, bytes)| (it.label.clone(), summary(it, bytes))).collect();
                let offers = self.pages.iter().flat_map(|(&index, page)| {
                    self.shape.offers(self.template.request(index).origin(), &super::pages::borrowed(page))
                });
                let names_of_rows = offers.flat_map(|offer| offer.new_names).collect();
                Trial { fields, documents, tables, names_of_rows, new_names: met.ignored, ..Trial::default() }
            }
            Err(error) => {
                Trial { problems: vec![error.to_string()], reason: error.reason, near, ..Trial::default() }
            }
        }
    }

    /// Each table, as of `time_ms`. The pages must meet the template.
    fn tables(&self, time_ms: u64) -> Result<Vec<TableReport>> {
        check_inflated(self.documents().map(|(_, file)| file.len()).sum())?;
        let shape = self.template.shape().expect("pages have a shape");
        let report = |(origin, pages): (usize, Vec<Page<&[u8]>>)| {
            let Some(table) = shape.table(origin) else { return Ok(None) };
            let read =
                |page: &Page<&[u8]>| tables::read_changed(shape, table, (&Head::of(page.head)?, page.body));
            Ok(TableReport::new(
                self.template,
                origin,
                pages.iter().map(read).collect::<Result<_>>()?,
                time_ms,
            ))
        };
        self.in_order().into_iter().enumerate().map(report).filter_map(Result::transpose).collect()
    }

    fn documents(&self) -> impl Iterator<Item = (&Document, &[u8])> {
        self.documents.iter().filter_map(|(&index, file)| {
            Some((self.shape.document(self.template.request(index).origin())?, &file[..]))
        })
    }

    /// The head of page `index`, if a proof may open it. A session's marker, which no trial has, may still forbid that.
    fn open_head(&self, index: usize) -> Option<OpenHead> {
        OpenHead::of_document(&self.shape, self.template.request(index), &self.pages.get(&index)?.head)
    }

    /// Fails if a proof would show or test a secret.
    fn check_secrets(&self, met: &Met) -> Result<()> {
        let heads = self.pages.values().flat_map(|page| Head::of(&page.head));
        let told = Told {
            fields: std::slice::from_ref(&met.fields),
            ignored: &Vec::from_iter(met.ignored.iter().cloned()),
            of_outlines: &met.of_outlines,
            open_heads: &Vec::from_iter(self.documents.keys().filter_map(|&index| self.open_head(index))),
            holes: self.shown_holes.clone(),
            documents: self.documents().collect(),
            compressed: Vec::new(),
            headers: heads.flat_map(|head| head.headers).map(|header| header.value).collect(),
        };
        consent::items(self.template, told, &self.secrets, &[]).map(drop)
    }

    /// The text around what is wrong with all pages together.
    fn near_unmet(&self) -> Option<String> {
        let pages = self.in_order();
        let unmet = self.solve(BTreeSet::new()).err()?;
        let of_request = |(origin, pages): (usize, &Vec<_>)| vec![self.shape.charset(origin); pages.len()];
        let charsets = Vec::from_iter(pages.iter().enumerate().flat_map(of_request));
        quote(
            (&pages.concat(), &charsets),
            &self.shape.departure(&pages).unwrap_or_else(|| self.cause(unmet)),
        )
    }

    /// The text around what is wrong with the first page that doesn't fit by itself.
    fn near_unread(&self) -> Option<String> {
        self.pages.keys().find_map(|&index| {
            let page = self.get(index)?;
            let origin = self.template.request(index).origin();
            quote((&[page], &[self.shape.charset(origin)]), &self.shape.peek(origin, &page).err()?)
        })
    }

    fn check_cursors(&self) -> Result<()> {
        let check = |(&index, page): (_, &Page<_>)| {
            let cursor = super::pages::borrowed(page).cursor;
            self.template.check_cursor(index, cursor.len()).map_err(|it| policy::unmet("partial", it))
        };
        self.pages.iter().try_for_each(check)
    }

    /// Fails if the pages' `Date`s are too far apart for one proof. That counts only if they were fetched in one go.
    pub fn check_dates(&self) -> Result<()> {
        let dates = self.pages.keys().map(|&index| Ok(self.stamps(index, None)?.date_ms));
        let dates = BTreeSet::from_iter(dates.collect::<Result<Vec<_>>>()?.into_iter().flatten());
        dates.first().zip(dates.last()).map_or(Ok(()), |(first, last)| check_apart_by(BY_DATES, last - first))
    }

    fn stamps(&self, index: usize, fetched_ms: Option<u64>) -> Result<Stamps> {
        let head = Head::of(&self.pages[&index].head)?;
        let headers = head.stated().filter(|(_, value)| !value.is_empty());
        let headers =
            headers.map(|(name, it)| HeaderReport { name: name.into(), value: vec![Piece::Text(it.into())] });
        Stamps::read(&Vec::from_iter(headers), self.cached.contains(&index), fetched_ms)
    }

    /// Fails if a page may be too old. A saved page has no `fetched_ms`, and its `Date` says nothing.
    fn check_ages(&self, fetched_ms: Option<u64>) -> Result<()> {
        let has_several = self.template.all_requests().count() > 1;
        for &index in self.pages.keys() {
            let stamps = self.stamps(index, fetched_ms)?;
            if has_several {
                stamps.check_among_pages()?;
            }
            let max_age = self.template.max_age();
            if has_several || matches!(max_age, MaxAge::Limit(_)) {
                stamps.check_readable(self.template.request(index).allows_unreadable_date())?;
            }
            if let MaxAge::Limit(limit) = max_age {
                let time_ms = fetched_ms.unwrap_or(0);
                check_stamps(stamps, limit, (time_ms, time_ms))?;
            }
        }
        Ok(())
    }
}

fn quote((pages, charsets): (&[Page<&[u8]>], &[Charset]), unmet: &Unmet) -> Option<String> {
    let Unmet::At { spot: Some(spot), .. } = unmet else { return None };
    let page = pages.get(spot.page)?;
    // A head may have the login.
    let offset = Some(spot.offset).filter(|&offset| !spot.in_head && offset > 0)?;
    let (before, after) = page.body.split_at_checked(offset)?;
    let sides = [&before[offset.saturating_sub(NEAR)..], &after[..after.len().min(NEAR)]];
    let text = sides.map(|side| charsets[spot.page].0.decode_without_bom_handling(side).0).join("▶");
    Some(Vec::from_iter(text.split_whitespace()).join(" "))
}
