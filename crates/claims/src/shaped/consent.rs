//! What a proof of format 5 tells its lender, judged for the borrower: no secret is shown or tested, and each test and
//! each shown text needs consent. Consent is given by an item's text, so that must say all that the lender learns.

use std::collections::HashSet;

use blindnotary_template::{
    Request, Template,
    shape::{self, Confirmed, Document, Fields, NewName, Shape, Unmet, outline::Placed},
};

use super::{TableReport, changes, documents::summary, framing::Head, open_heads::OpenHead, plan::Plan};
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
    let labels = contents.views.iter().filter_map(|view| view.gzip_label.as_ref());
    let labels =
        labels.map(|text| ConsentItem::new(ConsentKind::Extra, "the label of a compressed document", text));
    let tables = contents.tables().iter().map(of_table);
    let all = items.into_iter().chain(labels).chain(tables).chain(plan.uncovered.iter().cloned()).collect();
    contents.ask(all, &plan.secrets, given)
}

/// What a table's pages hold. A proof shows them whole, whatever it hides of the same values elsewhere.
fn of_table(table: &TableReport) -> ConsentItem {
    let columns = table.columns();
    let account = table.account.as_ref().map(|it| format!("the account {it}"));
    let cells = (!columns.is_empty()).then(|| format!("each row's {}", columns.join(", ")));
    let parts = Vec::from_iter([account, cells, Some("all else on its pages".into())].into_iter().flatten());
    ConsentItem::new(ConsentKind::Document, format!("what {} holds", table.label), parts.join("; "))
}

/// A change as a proof states it.
fn stated(NewName { name, place }: &NewName) -> String {
    format!("{name} at {place}")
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
        let old =
            if it.old.is_empty() { String::new() } else { format!(", where the template has {}", it.old) };
        let about = format!("that your page {}", changes::of_edit(it).sentence);
        ConsentItem::new(ConsentKind::Edit, about, stated(&it.edit.name()) + &old)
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
            // Consent to one field's "Yes" is none to another's.
            let has_twin = shape.fields().any(|it| it.show && it.kind == field.kind && it.name != field.name);
            let name = if has_twin { format!("{} = ", field.name) } else { String::new() };
            let texts = values.clone().map(|found| format!("{name}{}", shape.text_of(&field.name, found)));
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
    for page in template.requests().iter().flat_map(Request::renewals).filter_map(|it| it.page.as_ref()) {
        let text = format!("{} at {}", page.after, page.request.url());
        items.push(ConsentItem::new(ConsentKind::Test, "that your page with a token has this text", text));
    }
    for (name, value) in &told.holes {
        items.push(ConsentItem::new(ConsentKind::Hole, format!("your request's value for {name}"), value));
        shown.push(value.clone());
    }
    items.extend_from_slice(told.of_outlines);
    shown.extend(told.ignored.iter().filter_map(NewName::edit).map(|it| it.change.markup().to_owned()));
    for new in told.ignored.iter().filter(|it| it.edit().is_none()) {
        let change = changes::of_name(shape, new);
        items.push(ConsentItem::new(
            ConsentKind::Extra,
            format!("that your page {}", change.sentence),
            stated(new),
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
    let mut seen = HashSet::new();
    let is_stated = |line: &str| {
        line.split_once(':').is_some_and(|it| headers.iter().any(|value| value.trim() == it.1.trim()))
    };
    let rest = told.open_heads.iter().flat_map(|head| [&head.status_line].into_iter().chain(&head.usual));
    let rest = Vec::from_iter(rest.map(String::as_str).filter(|line| !is_stated(line) && seen.insert(*line)));
    let about = "these status lines, types and ages, which the server sent beside a document";
    items.extend((!rest.is_empty()).then(|| ConsentItem::new(ConsentKind::Extra, about, rest.join(" | "))));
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
