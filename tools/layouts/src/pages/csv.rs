//! Downloads in CSV.

use super::Sheet;
use crate::layout::{Grouping, Label, Layout};

pub fn separator(layout: &Layout) -> &'static str {
    [",", ",", ";", ";", "\t"][layout.idiom % 5]
}

pub fn page(sheet: &Sheet) -> String {
    let layout = sheet.layout;
    let titles = Vec::from_iter(layout.columns.iter().map(|&it| layout.names(it).0.to_owned()));
    let has_sections = layout.grouping != Grouping::Flat;
    let repeats_titles = has_sections && layout.label != Label::Key;
    let mut lines = Vec::new();
    if layout.has_aside {
        lines.push(vec![format!("Export for customer {}", sheet.customer.id)]);
        lines.push(Vec::new());
    }
    lines.extend((!repeats_titles).then(|| titles.clone()));
    for section in &sheet.sections {
        lines.extend(has_sections.then(|| vec![section.title.to_owned()]));
        lines.extend(repeats_titles.then(|| titles.clone()));
        for entry in &section.entries {
            lines.push(layout.columns.iter().map(|&it| sheet.cell(entry, it)).collect());
        }
        lines.extend(sheet.total(section).map(|total| sheet.total_cells(&total)));
        lines.extend(has_sections.then(Vec::new));
    }
    let separator = separator(layout);
    let quoted = |cell: &String| match layout.idiom.is_multiple_of(3)
        || cell.contains(separator)
        || cell.contains('"')
    {
        true => format!("\"{}\"", cell.replace('"', "\"\"")),
        false => cell.clone(),
    };
    let (start, end) = [("", "\n"), ("", "\r\n"), ("", "\r\n"), ("\u{feff}", "\r\n")][layout.idiom % 4];
    let lines = lines.iter().map(|line| Vec::from_iter(line.iter().map(quoted)).join(separator) + end);
    start.to_owned() + &String::from_iter(lines)
}
