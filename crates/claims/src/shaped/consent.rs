//! What a proof of format 5 tells its lender, judged for the borrower: no secret is shown or tested, and each test and
//! each shown text needs consent.

use std::collections::HashSet;

use blindnotary_template::{
    Template,
    shape::{self, Confirmed, Document, Fields, NewName, Shape, Unmet, outline::Placed},
};

use super::{changes, documents::summary, framing::Head, open_heads::OpenHead, plan::Plan};
use crate::{
    ConsentItem, ConsentKind, Contents,
    consent::{Given, SentValues, digest, files},
    error::Result,
};

/// Judges all that the proof would disclose, and notes in `contents` what needs consent.
pub(super) fn check(
    contents: &mut Contents,
    (template, plan): (&Template, &Plan),
    given: Given,
) -> Result<()> {
    let holes = contents.findings.iter().flat_map(|findings| findings.all_holes());
    let heads = plan.claim.sessions.iter().flat_map(|session| &session.heads);
    let is_compressed = |head: &Head| head.stated().any(|(name, _)| name == "content-encoding");
    let compressed = plan.claim.sessions.iter().filter(|session| session.heads.iter().any(is_compressed));
    let told = Told {
        compressed: compressed.map(|it| Ok(it.evidence().open()?.received.bytes)).collect::<Result<_>>()?,
        fields: &plan.fields,
        ignored: &plan.claim.ignored,
        of_outlines: &plan.of_outlines,
        open_heads: &plan.open_heads,
        holes: holes.map(|(name, value)| (name.to_string(), value.clone())).collect(),
        documents: contents.documents().map(|(document, _, bytes)| (document, bytes)).collect(),
        headers: heads.flat_map(|head| &head.headers).map(|header| header.value.clone()).collect(),
    };
    let items = items(template, told, &plan.secrets, given.no_secrets)?;
    contents.ask(items.into_iter().chain(plan.uncovered.iter().cloned()).collect(), &plan.secrets, given)
}

/// The values that a proof shows or tests.
pub(super) struct Told<'a> {
    /// Every field of each fetch, shown or not.
    pub fields: &'a [Fields],
    pub ignored: &'a [NewName],
    /// What [`of_outlines`] gave.
    pub of_outlines: &'a [ConsentItem],
    pub open_heads: &'a [OpenHead],
    /// The shown holes' names and values.
    pub holes: Vec<(String, String)>,
    /// The values of the public headers.
    pub headers: Vec<String>,
    pub documents: Vec<(&'a Document, &'a [u8])>,
    /// What is disclosed of each session with a compressed document, which may have more than it inflates to.
    pub compressed: Vec<Vec<u8>>,
}

/// All that a proof of `template` confirms besides its fields' tests.
pub(super) fn layout(template: &Template) -> impl Iterator<Item = ConsentItem> {
    template.shape().into_iter().flat_map(|shape| shape.layout()).map(|confirmed| {
        let (about, text) = match confirmed {
            Confirmed::Page(index, text) => {
                ("how your page is laid out".into(), format!("page {} {text}", index + 1))
            }
            Confirmed::Field(name, text) => {
                (format!("how {} is written", template.label(&name)), format!("{name} {text}"))
            }
        };
        ConsentItem::new(ConsentKind::Layout, about, text)
    })
}

/// Each edit that `shape` has, and each of its outlines' constants that `pages` match and that could be a guess.
pub(super) fn of_outlines(
    shape: &Shape,
    pages: &shape::Pages,
) -> std::result::Result<Vec<ConsentItem>, Unmet> {
    let edit = |it: &Placed| {
        let markup = Some(it.edit.change.markup()).filter(|own| !own.is_empty()).unwrap_or(&it.old);
        ConsentItem::new(
            ConsentKind::Edit,
            format!("that your page {}", changes::of_edit(it).sentence),
            markup,
        )
    };
    let mut items = Vec::from_iter(shape.edits().map(edit));
    let mut confirmed = Vec::new();
    for (request, page) in
        pages.iter().enumerate().flat_map(|(request, all)| all.iter().map(move |it| (request, it)))
    {
        confirmed.extend(shape.confirmed(request, page)?);
    }
    let kinds = [
        (true, ConsentKind::Test, "that your page has these texts"),
        (false, ConsentKind::Layout, "that your page has these tags"),
    ];
    for (is_content, kind, about) in kinds {
        let read =
            |text: String| if is_content { blindnotary_text::unescape(text).into_owned() } else { text };
        let mut seen = HashSet::new();
        let texts = confirmed.iter().filter(|it| it.is_content == is_content).map(|it| it.written.as_str());
        let texts = Vec::from_iter(texts.filter(|text| seen.insert(*text)));
        items.extend((!texts.is_empty()).then(|| ConsentItem::new(kind, about, read(texts.join(" | ")))));
    }
    Ok(items)
}

/// The text of a value in which to look for secrets. A report's own spelling could part their digits.
fn searchable(found: &shape::Found) -> String {
    match &found.value {
        shape::Value::Text(text) => text.clone(),
        _ => found.spelling.clone(),
    }
}

/// What needs consent. It fails if a secret would be shown or tested.
pub(super) fn items(
    template: &Template,
    told: Told,
    secrets: &SentValues,
    no_secrets: &[String],
) -> Result<Vec<ConsentItem>> {
    let shape = template.shape().expect("a plan's template has a shape");
    let mut items = Vec::from_iter(layout(template));
    let mut shown = Vec::new();
    let mut tested = Vec::new();
    let mut constants = Vec::new();
    for (place, value) in shape.constants() {
        let about = "that your page has the template's value";
        items.push(ConsentItem::new(ConsentKind::Test, about, format!("{value} at {place}")));
        constants.push(value);
    }

    for field in shape.fields() {
        let label = template.label(&field.name);
        let values = told.fields.iter().flat_map(|fields| fields.get(&field.name)).flatten();
        if field.show {
            let about = format!("the text of {label}");
            let texts = values.clone().map(|found| shape.text_of(&field.name, found));
            items.extend(texts.map(|text| ConsentItem::new(ConsentKind::Text, &about, text)));
            shown.extend(values.map(searchable));
        } else if !field.is_id {
            // An id's pattern has met no veiled secret. Any other type is a test in itself.
            tested.extend(values.map(searchable));
        }
        let about = format!("that {label} passes a test");
        if template.holes().iter().any(|hole| hole.name == field.name) {
            let text = format!("{} is what your request sent", field.name);
            items.push(ConsentItem::new(ConsentKind::Test, &about, text));
        }
        let says_more = field.is_tested() || !field.show;
        items.extend(says_more.then(|| ConsentItem::new(ConsentKind::Test, about, &field.sentence)));
    }
    for (name, value) in &told.holes {
        items.push(ConsentItem::new(ConsentKind::Hole, format!("your request's value for {name}"), value));
        shown.push(value.clone());
    }
    items.extend_from_slice(told.of_outlines);
    shown.extend(told.of_outlines.iter().filter(|it| it.kind == ConsentKind::Edit).map(|it| it.text.clone()));
    for new in told.ignored.iter().filter(|it| it.edit().is_none()) {
        let change = changes::of_name(shape, new);
        items.push(ConsentItem::new(
            ConsentKind::Extra,
            format!("that your page {}", change.sentence),
            &new.name,
        ));
        shown.push(new.name.clone());
    }
    // Each text may be one piece of a login.
    shown.push(shown.join(" "));
    let (mut whole_files, mut unpacked) = (Vec::new(), Vec::new());
    whole_files.extend(told.compressed.iter().map(|bytes| &bytes[..]));
    for (document, bytes) in told.documents {
        let about = match document.table {
            Some(_) => format!("all of a page of {}", document.label),
            None => format!(
                "all of {}, whose pictures and encoded text weren't searched for your login",
                document.label
            ),
        };
        let text = format!("{}, with the digest {}", summary(document, bytes), digest(bytes));
        items.push(ConsentItem::new(ConsentKind::Document, about, text));
        whole_files.push(bytes);
        if document.table.is_some() {
            continue;
        }
        unpacked.extend(files::unpacked(bytes, no_secrets)?);
    }
    let mut headers = told.headers;
    for head in told.open_heads {
        let lines = Vec::from_iter(head.further.iter().map(|(name, value)| format!("{name}: {value}")));
        let about = "these headers, which the server sent beside a document";
        items.extend(
            (!lines.is_empty()).then(|| ConsentItem::new(ConsentKind::Extra, about, lines.join(" | "))),
        );
        // A file's name is free text, as the document's is.
        unpacked.extend(lines.into_iter().map(String::into_bytes));
        headers.extend(head.usual.iter().chain([&head.status_line]).cloned());
    }

    let texts = [&shown, &headers, &tested, &constants];
    let [shown, headers, tested, constants] = texts.map(|it| Vec::from_iter(it.iter().map(String::as_bytes)));
    let unpacked = Vec::from_iter(unpacked.iter().map(Vec::as_slice));
    items.extend(secrets.find_among([shown, headers, whole_files, unpacked, tested, constants], no_secrets)?);
    Ok(items)
}
