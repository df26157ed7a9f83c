//! Writes a customer's pages in a bank's layout.

mod csv;
mod html;
mod json;
mod xml;

pub use self::{
    html::{BELOW, NOTE},
    json::root_pointer,
};
use crate::{
    customer::{Customer, Entry},
    layout::{Column, Format, Grouping, Layout, Void},
    spelling::{Sign, write_day},
};

/// What one page says, whatever its format.
struct Sheet<'a> {
    layout: &'a Layout,
    customer: &'a Customer,
    sections: Vec<Section<'a>>,
    /// The next page's cursor.
    next: Option<String>,
}

struct Section<'a> {
    title: &'static str,
    key: &'static str,
    entries: Vec<&'a Entry>,
}

/// The cursor that asks for the page with this index.
pub fn cursor(customer: &Customer, page: usize) -> String {
    format!("pg{page}x{}", &customer.id[4..9])
}

/// The bank's whole responses, in order.
pub fn responses(layout: &Layout, customer: &Customer) -> Vec<String> {
    let size = if layout.has_later_pages() { layout.page_size() } else { usize::MAX };
    let count = customer.entries.chunks(size).count();
    let response = |(index, entries): (usize, &[Entry])| {
        let next = (index + 1 < count).then(|| cursor(customer, index + 1));
        let sheet = Sheet { layout, customer, sections: sections(layout, customer, entries), next };
        let (media_type, body) = match layout.format {
            Format::Json | Format::QuotedJson => ("application/json", json::page(&sheet)),
            Format::Table | Format::Cards | Format::List => ("text/html; charset=utf-8", html::page(&sheet)),
            Format::Xml => ("application/xml", xml::page(&sheet)),
            Format::Csv => ("text/csv", csv::page(&sheet)),
        };
        format!(
            "HTTP/1.1 200 OK\r\nContent-Type: {media_type}\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        )
    };
    customer.entries.chunks(size).enumerate().map(response).collect()
}

/// The index of the section that has `entry`.
pub fn section_of(layout: &Layout, entry: &Entry) -> usize {
    match layout.grouping {
        Grouping::Flat => 0,
        Grouping::Side => entry.kind / 2,
        Grouping::Kind => entry.kind,
        Grouping::Status => entry.is_void.into(),
        Grouping::Currency => entry.is_foreign.into(),
    }
}

fn sections<'a>(layout: &Layout, customer: &Customer, entries: &'a [Entry]) -> Vec<Section<'a>> {
    let mut sections = Vec::from_iter(layout.sections.iter().enumerate().map(|(index, &(title, key))| {
        let entries = entries.iter().filter(|it| section_of(layout, it) == index);
        Section { title, key, entries: entries.take(layout.page_size()).collect() }
    }));
    sections.retain(|it| layout.keeps_empty_sections || !it.entries.is_empty());
    sections.retain(|it| !customer.has_outage || it.entries.iter().all(|it| it.kind < 2));
    if layout.is_reversed {
        sections.reverse();
    }
    sections
}

/// A cell's text, without escapes.
fn cell(layout: &Layout, customer: &Customer, entry: &Entry, column: Column) -> String {
    let Layout { money, void, kinds, dates, .. } = layout;
    let cents = entry.signed(layout);
    match (column, money.sign, void) {
        (Column::Id, ..) => entry.id.clone(),
        (Column::Kind, ..) => layout.kind_form.replace('%', kinds[entry.kind]).replace('#', &entry.id),
        (Column::Memo, ..) => entry.memo.clone(),
        (Column::Holder, ..) => customer.name.to_owned(),
        (Column::Day, ..) => write_day(dates, entry.day),
        (Column::Amount, Sign::Columns, _) if cents < 0 => String::new(),
        (Column::Debit, ..) if cents >= 0 => String::new(),
        (Column::Amount | Column::Debit, ..) => money.write(cents),
        (Column::Other, ..) => money.write(entry.other_cents),
        (Column::Currency, ..) => if entry.is_foreign { "JPY" } else { "USD" }.to_owned(),
        (Column::Status, _, Void::Cell(words)) => words[usize::from(entry.is_void)].to_owned(),
        (Column::Sign, Sign::Cell(words), _) => words[usize::from(cents < 0)].to_owned(),
        (Column::Status | Column::Sign, ..) => {
            unreachable!("only a layout with the words has the column")
        }
    }
}

impl Sheet<'_> {
    fn cell(&self, entry: &Entry, column: Column) -> String {
        cell(self.layout, self.customer, entry, column)
    }

    fn total(&self, section: &Section) -> Option<String> {
        let cents = section.entries.iter().map(|it| it.signed(self.layout)).sum();
        self.layout.has_totals.then(|| self.layout.money.write(cents))
    }

    /// The cells of a table's last row, which has the `total` under the amounts.
    fn total_cells(&self, total: &str) -> Vec<String> {
        let mut label = Some("Total");
        let cell =
            |&column: &Column| if column == Column::Amount { total } else { label.take().unwrap_or("") };
        self.layout.columns.iter().map(cell).map(str::to_owned).collect()
    }

    /// An advertisement's example of a row.
    fn offer(&self) -> Entry {
        Entry {
            id: "00000000".to_owned(),
            kind: 0,
            cents: 25_000_000,
            other_cents: 0,
            day: (2026, 12, 30),
            memo: "This could be you".to_owned(),
            is_foreign: false,
            is_void: false,
        }
    }
}

fn escape(text: &str) -> String {
    let references = [("&", "&amp;"), ("<", "&lt;"), (">", "&gt;"), ("\"", "&quot;"), ("'", "&#39;")];
    references.iter().fold(text.to_owned(), |text, (plain, reference)| text.replace(plain, reference))
}
