//! Listing what a proof shows that needs consent, but for the values that were sent.

use std::collections::BTreeSet;

use blindnotary_template::{Field, Test, TextForm};

use super::{
    ConsentItem, ConsentKind, Private, codes,
    layout::{self, Known},
    texts::open_headers,
};
use crate::{Contents, View, findings::Findings, selector::Part, view::with_gaps};

pub(super) fn list(contents: &Contents, private: &Private) -> BTreeSet<ConsentItem> {
    let findings = contents.findings.as_ref();
    let mut items = BTreeSet::new();
    // The lender has the template and the selectors, and so whatever they compare with.
    let mut constants = String::from_iter(contents.views.iter().map(View::constants));
    let mut texts = Vec::from_iter(contents.views.iter().flat_map(View::chosen_texts));
    if let Some(findings) = findings {
        constants.extend(findings.template.fields().map(|it| format!("{}\n", it.selector)));
        constants += &findings.template.to_json();
        texts.extend(findings.all_texts().chain(findings.all_holes().map(|(_, value)| value)).cloned());
        items.extend(findings.template.fields().flat_map(|field| of_field(findings, field)));
        items.extend(of_open_tests(contents, findings));
        items.extend(contents.views.iter().flat_map(|view| open_headers(findings, view)).map(
            |(name, value)| ConsentItem::new(ConsentKind::Extra, format!("your page's header {name}"), value),
        ));
        items.extend(findings.all_holes().map(|(name, value)| {
            ConsentItem::new(ConsentKind::Hole, format!("your request's value for {name}"), value)
        }));
    }

    // Bytes that aren't text have marks everywhere, which would join any few letters into a code.
    let find =
        |text: &String| if text.contains('\u{fffd}') { codes::in_source(text) } else { codes::find(text) };
    let mut codes = BTreeSet::from_iter(texts.iter().flat_map(find));
    for view in &contents.views {
        let mut source = view.shown_of_head();
        if findings.is_none() {
            source.extend([view.shown_of_request(), view.shown_of_request_headers()].concat());
        }
        source.extend((!view.reveals_body()).then(|| view.shown_of_body()).into_iter().flatten());
        codes.extend(source.iter().flat_map(|text| codes::in_source(text)));
    }
    codes.retain(|code| !constants.contains(code));
    // A field that is one code is listed as that.
    items.retain(|item| item.kind != ConsentKind::Text || !codes.contains(&item.text));

    texts.extend(codes.iter().cloned());
    let (constants, texts) = (Known::new(constants), Known::new(texts.join("\n")));
    for view in &contents.views {
        items.extend(layout::extras(view, private.body(view), &constants, &texts));
        items.extend(layout::plain(view).filter(|_| findings.is_none()));
    }
    let about = "a code, which may be a reference or a login";
    items.extend(codes.into_iter().map(|code| ConsentItem::new(ConsentKind::Code, about, code)));
    items
}

/// A field's free texts, and how many matches it has if a valid proof could have had another number.
fn of_field(findings: &Findings, field: &Field) -> Vec<ConsentItem> {
    let Field { label, selector, .. } = field;
    // One letter of a token reads as a name, and one digit as a number.
    let is_one_value = field.members.is_empty() && !matches!(selector.part, Part::Bytes(_) | Part::Body);
    let is_free = |text: &&String| {
        let is_plain = is_one_value
            && (field.shown_amount.is_some() || (field.form != Some(TextForm::Text) && is_narrow(text)));
        matches!(field.test, Test::Show) && !text.is_empty() && !is_plain
    };
    let free = findings.texts(&field.name).unwrap_or_default().iter().filter(is_free);
    let mut items = Vec::from_iter(
        free.map(|text| ConsentItem::new(ConsentKind::Text, format!("the text of {label}"), text)),
    );
    for count in findings.counts(field).filter(|&count| field.may_be_absent() || count > 1) {
        let about = format!("how many matches your page has for {label}");
        items.push(ConsentItem::new(ConsentKind::Test, about, format!("{count} for {selector}")));
    }
    items
}

/// What a template's tests disclose, if their outcomes may differ between pages that meet it. A page may fit one of
/// several patterns, and a row that is passed over may pass a test too. That the template has the disclosed words
/// says nothing then, since it can list every guess.
fn of_open_tests(contents: &Contents, findings: &Findings) -> Option<ConsentItem> {
    let is_open = |field: &Field| {
        [&field.surroundings, &field.list, &field.rows].iter().any(|it| it.has_alternatives())
            || field.shows_skipped
            || field.selector.query().is_some_and(|query| query.tests_part_of_value())
    };
    findings.template.fields().find(|field| is_open(field))?;
    let texts = contents.views.iter().flat_map(View::tested_values).map(|pieces| with_gaps(&pieces));
    // No tests are noted in a body that has nothing hidden.
    let whole = contents.views.iter().filter(|view| view.body().is_some()).flat_map(View::shown_of_body);
    let text = Vec::from_iter(BTreeSet::from_iter(texts.chain(whole))).join(", ");
    Some(ConsentItem::new(ConsentKind::Test, "which of the template's layouts or words your page has", text))
}

/// Whether `text` is a name, a date, or a number with letters in one place at most, as for a currency.
fn is_narrow(text: &str) -> bool {
    let words = text.split(|it: char| !it.is_alphabetic()).filter(|word| !word.is_empty());
    TextForm::Name.admits(text)
        || TextForm::Date.admits(text)
        || (TextForm::Number.admits(text) && words.count() <= 1 && !text.starts_with(['[', '{']))
}
