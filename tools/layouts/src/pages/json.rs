//! JSON, by itself, in a string or in a script.

use serde_json::Value;

use super::{Section, Sheet};
use crate::{
    customer::Entry,
    layout::{Column, Format, Label, Layout, Paging, Void},
};

type Members = Vec<(String, String)>;

/// The keys around the object that has the customer and the lists.
fn envelope(layout: &Layout) -> &'static [&'static str] {
    match (layout.format, layout.idiom % 3) {
        (Format::Json, 0) => &["data"],
        _ => &[],
    }
}

/// The pointer by which a shape names that object.
pub fn root_pointer(layout: &Layout) -> String {
    match layout.format {
        Format::QuotedJson => "/d/{json}".to_owned(),
        _ => envelope(layout).iter().flat_map(|key| ["/", key]).collect(),
    }
}

fn string(text: &str) -> String {
    Value::from(text).to_string()
}

fn member(key: &str, value: String) -> (String, String) {
    (key.to_owned(), value)
}

fn object(members: impl IntoIterator<Item = (String, String)>) -> String {
    let members = members.into_iter().map(|(key, value)| format!("\"{key}\":{value}"));
    format!("{{{}}}", Vec::from_iter(members).join(","))
}

fn list(items: impl IntoIterator<Item = String>) -> String {
    format!("[{}]", Vec::from_iter(items).join(","))
}

pub fn page(sheet: &Sheet) -> String {
    let Sheet { layout, customer, .. } = sheet;
    let mut root = vec![member("name", string(customer.name)), member("customerId", string(&customer.id))];
    if layout.idiom.is_multiple_of(2) {
        root = vec![member("customer", object(root))];
    }
    if layout.has_outer_list() {
        root.push(member("groups", list(sheet.sections.iter().map(|it| group(sheet, it)))));
    } else {
        for section in &sheet.sections {
            root.push(member(section.key, rows(sheet, section)));
            root.extend(sheet.total(section).map(|it| (format!("{}Total", section.key), amount(layout, it))));
        }
    }
    if layout.has_aside {
        root.push(member("payees", list([object([member("name", string(customer.payee))])])));
        root.push(member("offers", list([row(sheet, &sheet.offer())])));
    }
    root.extend(match layout.paging {
        Paging::Flag => Some(member("hasMore", (customer.entries.len() > layout.page_size()).to_string())),
        Paging::Count => Some(member("count", customer.entries.len().to_string())),
        Paging::Cursor => Some(member("next", Value::from(sheet.next.clone()).to_string())),
        Paging::Cut | Paging::Numbered => None,
    });
    let json = envelope(layout).iter().rfold(object(root), |inner, key| object([member(key, inner)]));
    match layout.format {
        Format::QuotedJson => object([member("d", string(&json))]),
        _ => json,
    }
}

fn group(sheet: &Sheet, section: &Section) -> String {
    let label = if sheet.layout.label == Label::Heading { section.title } else { section.key };
    let mut members = vec![member("group", string(label)), member("items", rows(sheet, section))];
    members.extend(sheet.total(section).map(|it| member("total", amount(sheet.layout, it))));
    object(members)
}

/// A list, one of GraphQL's edges, or an object whose keys are the rows' ids.
fn rows(sheet: &Sheet, section: &Section) -> String {
    let entries = section.entries.iter();
    match sheet.layout.idiom % 10 {
        0 | 1 => list(entries.map(|it| object([member("node", row(sheet, it))]))),
        2 => object(entries.map(|it| (format!("a{}", it.id), row(sheet, it)))),
        _ => list(entries.map(|it| row(sheet, it))),
    }
}

fn amount(layout: &Layout, text: String) -> String {
    if layout.has_numbers { layout.as_written(text) } else { string(&text) }
}

fn row(sheet: &Sheet, entry: &Entry) -> String {
    let layout = sheet.layout;
    let has_objects = layout.idiom.is_multiple_of(4);
    let mut members = Members::new();
    for &column in &layout.columns {
        let text = sheet.cell(entry, column);
        let value = match column {
            Column::Amount | Column::Other if has_objects => {
                let currency = member("currency", string(&sheet.cell(entry, Column::Currency)));
                let currency = layout.has(Column::Currency).then_some(currency);
                object([member("value", amount(layout, text))].into_iter().chain(currency))
            }
            Column::Currency if has_objects => continue,
            Column::Kind if has_objects => object([member("code", string(&text))]),
            Column::Amount | Column::Other => amount(layout, text),
            _ if text.is_empty() => "null".to_owned(),
            _ => string(&text),
        };
        members.push(member(layout.names(column).1, value));
    }
    members.extend((entry.is_void && layout.void == Void::Extra).then(|| member("void", "true".to_owned())));
    object(members)
}
