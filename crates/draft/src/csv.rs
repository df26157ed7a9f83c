//! Recognising a file of CSV.

use blindnotary_shape::outline::Csv;

/// How many separators `file` has in lines with as many as an earlier one, at their commonest number.
fn evidence(csv: Csv, file: &[u8]) -> usize {
    let markup =
        csv.sheet(file).map(|it| String::from_utf8_lossy(&it.markup).into_owned()).unwrap_or_default();
    let widths =
        Vec::from_iter(markup.split("<tr>").map(|line| line.matches("</td><td>").count()).take(1000));
    widths
        .iter()
        .map(|width| width * (widths.iter().filter(|it| *it == width).count() - 1))
        .max()
        .unwrap_or(0)
}

/// The likeliest way to cut `file`.
pub fn detect(file: &[u8]) -> Csv {
    let candidates = b"|\t;,".map(|separator| Csv { separator, quotes: Some(true), is_utf8: true });
    candidates.into_iter().max_by_key(|&it| evidence(it, file)).expect("there are four")
}

/// Whether a page is text in which several lines have the same number of cells.
pub fn is_likely(page: &[u8]) -> bool {
    !page.contains(&0) && !page.starts_with(b"%PDF") && evidence(detect(page), page) > 0
}
