//! HTML, with rows in tables, cards or lists.

use super::{Section, Sheet, escape};
use crate::{
    customer::Entry,
    layout::{Column, Format, Label, Void},
    spelling::Sign,
};

pub const NOTE: &str = "The above is not yours to spend";
pub const BELOW: &str = "Held for others";
const EMPTY: &str = "Nothing to show";

pub fn page(sheet: &Sheet) -> String {
    let Sheet { layout, customer, sections, .. } = sheet;
    let person = |label: &str, name: &str| match layout.idiom % 4 {
        0 => format!("<span class=\"name\">{}</span>", escape(name)),
        1 => format!("<p>{label}: {}</p>", escape(name)),
        2 => format!("<dl><dt>{label}</dt><dd>{}</dd></dl>", escape(name)),
        _ => format!("<div class=\"person\">{label} <strong>{}</strong></div>", escape(name)),
    };
    let main = match layout.label {
        Label::Row => {
            let labelled = |it: &Section| notice(sheet, "group", it.title) + &rows(sheet, it);
            container(sheet, "", &String::from_iter(sections.iter().map(labelled)))
        }
        _ => sections.iter().map(|it| section(sheet, it)).collect(),
    };
    let aside = match layout.has_aside {
        true => format!(
            "<aside><h2>Pay again</h2>{}<h2>Start saving today</h2>{}</aside>\n",
            person("Payee", customer.payee),
            container(sheet, "", &row(sheet, &sheet.offer(), 0))
        ),
        false => String::new(),
    };
    format!(
        "<!DOCTYPE html>\n<html lang=\"en\"><head><meta charset=\"utf-8\"><title>Online banking</title>\
         <script src=\"/app.js\"></script></head>\n<body><header id=\"top\"><a href=\"/logout\">Log out</a>{}\
         <small class=\"customer-id\">{}</small></header>\n<main><h1>Overview</h1>\n{main}</main>\n{aside}\
         <footer>&copy; 2026 The Bank</footer></body></html>\n",
        person("Signed in as", customer.name),
        customer.id
    )
}

fn section(sheet: &Sheet, section: &Section) -> String {
    let Section { title, key, .. } = section;
    let rows = rows(sheet, section);
    let list = container(sheet, "", &rows);
    match sheet.layout.label {
        Label::Key => format!("<div role=\"tabpanel\" id=\"{key}\">{list}</div>\n"),
        Label::Attribute => format!("<div class=\"panel panel-{key}\">{list}</div>\n"),
        Label::Caption if sheet.layout.format == Format::Table => {
            container(sheet, &format!("<caption>{title}</caption>"), &rows)
        }
        Label::Caption => {
            format!("<div class=\"panel\"><div class=\"panel-title\">{title}</div>{list}</div>\n")
        }
        Label::Summary => format!("<details open id=\"{key}\"><summary>{title}</summary>{list}</details>\n"),
        _ if sheet.layout.idiom.is_multiple_of(5) => {
            format!("<h2>{title} ({})</h2>{list}\n", section.entries.len())
        }
        _ => format!("<section><h2>{title}</h2>{list}</section>\n"),
    }
}

fn container(sheet: &Sheet, caption: &str, rows: &str) -> String {
    let layout = sheet.layout;
    let titles =
        String::from_iter(layout.columns.iter().map(|&it| format!("<th>{}</th>", layout.names(it).0)));
    match layout.format {
        Format::Table if layout.idiom.is_multiple_of(3) && layout.void != Void::Folded => {
            format!("<table>{caption}<tr>{titles}</tr>\n{rows}</table>")
        }
        Format::Table => format!(
            "<table class=\"grid\">{caption}<thead><tr>{titles}</tr></thead><tbody>\n{rows}</tbody></table>"
        ),
        Format::List => format!("<ul class=\"rows\">\n{rows}</ul>"),
        _ => format!("<div class=\"tiles\">\n{rows}</div>"),
    }
}

/// A line of text among the rows.
fn notice(sheet: &Sheet, class: &str, text: &str) -> String {
    match sheet.layout.format {
        Format::Table => {
            format!("<tr class=\"{class}\"><td colspan=\"{}\">{text}</td></tr>\n", sheet.layout.columns.len())
        }
        Format::List => format!("<li class=\"{class}\">{text}</li>\n"),
        _ => format!("<p class=\"{class}\">{text}</p>\n"),
    }
}

fn rows(sheet: &Sheet, section: &Section) -> String {
    if section.entries.is_empty() {
        return notice(sheet, "empty", EMPTY);
    }
    let layout = sheet.layout;
    let [mut shown, folded] = [false, true].map(|is_folded| {
        let entries = section
            .entries
            .iter()
            .filter(|it| is_folded == (it.is_void && matches!(layout.void, Void::Folded | Void::Below)));
        String::from_iter(entries.enumerate().map(|(index, it)| row(sheet, it, index)))
    });
    shown += &match layout.format {
        _ if folded.is_empty() => folded,
        _ if layout.void == Void::Below => notice(sheet, "group", BELOW) + &folded,
        Format::Table => format!("</tbody><tbody hidden>{folded}</tbody><tbody>"),
        Format::List => format!("<li hidden><ul>{folded}</ul></li>"),
        _ => format!("<div style=\"display: none\">{folded}</div>"),
    };
    shown + &sheet.total(section).map(|it| total_row(sheet, &escape(&it))).unwrap_or_default()
}

fn total_row(sheet: &Sheet, total: &str) -> String {
    if sheet.layout.format != Format::Table {
        return notice(sheet, "total", &format!("Total <b>{total}</b>"));
    }
    let cells = String::from_iter(sheet.total_cells(total).iter().map(|it| format!("<td>{it}</td>")));
    let class = if sheet.layout.idiom % 5 < 3 { " class=\"total\"" } else { "" };
    format!("<tr{class}>{cells}</tr>\n")
}

fn row(sheet: &Sheet, entry: &Entry, index: usize) -> String {
    let layout = sheet.layout;
    let marks = match layout.void {
        Void::Marked(marks) if entry.is_void => marks,
        _ if layout.collapses && index >= 3 => " style=\"display:none\"",
        _ => "",
    };
    let cells = String::from_iter(layout.columns.iter().map(|&it| cell(sheet, entry, it)));
    let row = match layout.format {
        Format::Table if layout.idiom % 5 == 1 => {
            format!("<tr class=\"{}\"{marks}>{cells}</tr>\n", ["odd", "even"][index % 2])
        }
        Format::Table => format!("<tr{marks}>{cells}</tr>\n"),
        Format::List => format!("<li class=\"row\"{marks}>{cells}</li>\n"),
        _ => format!("<div class=\"tile\"{marks}>{cells}</div>\n"),
    };
    if entry.is_void && layout.void == Void::Noted { row + &notice(sheet, "note", NOTE) } else { row }
}

fn cell(sheet: &Sheet, entry: &Entry, column: Column) -> String {
    let layout = sheet.layout;
    let (title, key) = layout.names(column);
    let is_negative = entry.signed(layout) < 0;
    let text = escape(&sheet.cell(entry, column)).replace('\u{a0}', "&nbsp;");
    let text = match (column, layout.money.sign) {
        (Column::Amount, Sign::Class(classes)) => {
            let classes = format!("money {}", classes[usize::from(is_negative)]);
            format!("<span class=\"{}\">{text}</span>", classes.trim())
        }
        (Column::Amount, Sign::Red) if is_negative => format!("<span style=\"color:red\">{text}</span>"),
        (Column::Amount, Sign::Red) => format!("<span>{text}</span>"),
        (Column::Amount, Sign::Beside(marks)) => {
            format!("{}<span>{text}</span>", marks[usize::from(is_negative)])
        }
        (Column::Id, _) if layout.idiom.is_multiple_of(2) => format!("<a href=\"/details\">{text}</a>"),
        _ => text,
    };
    let text = match (column, layout.void) {
        (Column::Amount, Void::Struck) if entry.is_void => format!("<del>{text}</del>"),
        (Column::Id, Void::Extra) if entry.is_void => format!("{text} <span class=\"badge\">Void</span>"),
        _ => text,
    };
    match layout.format {
        Format::Table => format!("<td>{text}</td>"),
        Format::List => format!("<span class=\"{key}\">{text}</span> "),
        _ if column == Column::Memo => format!("<h3>{text}</h3>"),
        _ => format!("<dl><dt>{title}</dt><dd>{text}</dd></dl>"),
    }
}
