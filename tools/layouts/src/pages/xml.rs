//! XML, with values in elements or in attributes.

use super::{Section, Sheet, escape};
use crate::{
    customer::Entry,
    layout::{Column, Label, Void},
};

pub fn page(sheet: &Sheet) -> String {
    let Sheet { layout, customer, .. } = sheet;
    let mut parts = vec![
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>".to_owned(),
        "<report xmlns=\"urn:bank:report:1\">".to_owned(),
        format!("<owner><name>{}</name><id>{}</id></owner>", escape(customer.name), customer.id),
    ];
    parts.extend(sheet.sections.iter().flat_map(|it| section(sheet, it)));
    if layout.has_aside {
        parts.push(format!("<payees><payee><name>{}</name></payee></payees>", customer.payee));
        parts.push(format!("<offers>{}</offers>", row(sheet, &sheet.offer())));
    }
    parts.push("</report>".to_owned());
    parts.join(if layout.idiom.is_multiple_of(2) { "\n  " } else { "" })
}

fn section(sheet: &Sheet, section: &Section) -> Vec<String> {
    let Section { title, key, entries } = section;
    let (start, end) = match sheet.layout.label {
        Label::Key => (format!("<{key}>"), format!("</{key}>")),
        Label::Attribute => (format!("<group type=\"{key}\">"), "</group>".to_owned()),
        _ => (format!("<group><label>{title}</label><items>"), "</items></group>".to_owned()),
    };
    let total = sheet.total(section).map(|total| format!("<total>{}</total>", escape(&total)));
    [start].into_iter().chain(entries.iter().map(|it| row(sheet, it))).chain(total).chain([end]).collect()
}

fn row(sheet: &Sheet, entry: &Entry) -> String {
    let layout = sheet.layout;
    let cell = |column: Column| (layout.names(column).1, escape(&sheet.cell(entry, column)));
    let void = if entry.is_void && layout.void == Void::Extra { " void=\"true\"" } else { "" };
    if layout.idiom.is_multiple_of(3) {
        let cells = layout.columns.iter().map(|&it| cell(it)).map(|(key, text)| format!(" {key}=\"{text}\""));
        return format!("<entry{}{void}/>", String::from_iter(cells));
    }
    // ISO 20022 has the currency as an attribute of the amount.
    let is_iso = layout.idiom % 3 == 1 && layout.has(Column::Currency);
    let element = |&column: &Column| match (column, cell(column)) {
        (Column::Currency, _) if is_iso => String::new(),
        (Column::Amount, (key, text)) if is_iso => {
            format!("<{key} ccy=\"{}\">{text}</{key}>", cell(Column::Currency).1)
        }
        (Column::Memo, (key, _)) if layout.idiom.is_multiple_of(5) => {
            format!("<{key}><![CDATA[{}]]></{key}>", entry.memo)
        }
        (_, (key, text)) if text.is_empty() => format!("<{key}/>"),
        (_, (key, text)) => format!("<{key}>{text}</{key}>"),
    };
    format!("<entry{void}>{}</entry>", String::from_iter(layout.columns.iter().map(element)))
}
