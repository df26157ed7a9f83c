//! What a proof establishes, in words.

use blindnotary_proof::Report;
use blindnotary_template::{
    Template,
    shape::{Declared, Shape},
};
use serde_json::Value;

use super::{capitalized, documents};
use crate::{
    Row, Span,
    Style::{Bound, Foreign, Plain, Scope},
};

/// Each shown field's text, and each test that has held. A test has a style of its own, so that no text of the bank's
/// can pass for one.
pub fn proved_values(template: &Template, report: &Report) -> Vec<Row> {
    let rows_of = |field: Declared| {
        let label = Foreign.of(template.label(&field.name));
        // To its owner, a name that stands alone is no row.
        let is_lone_name = field.kind == "name" && !field.in_list && field.ties.is_empty();
        let scope = [Plain.of(" "), Scope.of("(from some of the rows)")];
        let scope = scope.into_iter().filter(|_| field.is_picked && !is_lone_name);
        let text =
            report.fields.get(&field.name).map(|value| [shown(value)].into_iter().chain(scope).collect());
        let test = claim(&field).map(|words| match words.rsplit_once(", in ") {
            Some((test, rows)) if field.in_list || field.is_picked => {
                vec![Bound.of(capitalized(test)), Plain.of(" "), Scope.of(format!("(in {rows})"))]
            }
            _ => vec![Bound.of(capitalized(&words))],
        });
        [text, test].into_iter().flatten().map(move |value| Row { name: vec![label.clone()], value })
    };
    let tables = report.tables.iter().map(|it| {
        Row::new(
            Foreign.of(&it.label),
            Bound.of(format!("{} All that your bank says of each is shown.", it.summary)),
        )
    });
    let documents = documents::files(report)
        .map(|it| Row::new(Foreign.of(&it.label), Bound.of(format!("The whole document ({})", it.summary))));
    declared(template).flat_map(rows_of).chain(tables).chain(documents).collect()
}

/// The fields of a template's shape. Those that are shown come first.
pub(super) fn declared(template: &Template) -> impl Iterator<Item = Declared> {
    let mut fields = Vec::from_iter(template.shape().into_iter().flat_map(Shape::fields));
    fields.sort_by_key(|field| !field.show);
    fields.into_iter()
}

/// What a proof says of a shape's field besides any text, such as "totals at least 5,000.00".
pub(super) fn claim(field: &Declared) -> Option<String> {
    let is_amount = |word: &str| {
        field.kind == "amount"
            && field.tests.values().flatten().any(|bound| bound == word.trim_end_matches(','))
    };
    let words = field.sentence[field.name.len()..].trim_start().split(' ');
    let words = words.map(|word| if is_amount(word) { grouped(word.to_owned()) } else { word.to_owned() });
    (field.is_tested() || !(field.show || field.is_id)).then(|| Vec::from_iter(words).join(" "))
}

fn shown(value: &Value) -> Span {
    let text = |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    match value {
        Value::Null => Bound.of("None"),
        Value::Array(items) if items.is_empty() => Bound.of("None"),
        Value::Array(items) => Foreign.of(Vec::from_iter(items.iter().map(text)).join("\n")),
        _ => Foreign.of(text(value)),
    }
}

/// Puts commas between the thousands. It is exact at any size, since the text never becomes a number.
pub(super) fn grouped(mut decimal: String) -> String {
    let start = decimal.find(|it: char| it.is_ascii_digit()).unwrap_or(0);
    let digits = decimal[start..].bytes().take_while(u8::is_ascii_digit).count();
    for after in (3..digits).step_by(3) {
        decimal.insert(start + digits - after, ',');
    }
    decimal
}
