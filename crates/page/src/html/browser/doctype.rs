//! A doctype's parts, which decide whether a browser reads the page with its old quirks.

use html5ever::tokenizer::Doctype;

/// Reads what stands between `<!doctype` and `>`.
pub(super) fn parse(text: &str) -> Doctype {
    let text = text.trim_ascii();
    let (name, rest) = text.split_once(|c: char| c.is_ascii_whitespace()).unwrap_or((text, ""));
    let mut doctype = Doctype { name: Some(name.to_ascii_lowercase().into()), ..Doctype::default() };
    doctype.force_quirks = identifiers(rest.trim_ascii(), &mut doctype).is_none();
    doctype
}

fn identifiers(text: &str, doctype: &mut Doctype) -> Option<()> {
    if text.is_empty() {
        return Some(());
    }
    let (keyword, mut rest) = text.split_at_checked(6)?;
    if keyword.eq_ignore_ascii_case("public") {
        doctype.public_id = Some(quoted(&mut rest)?.into());
        if rest.is_empty() {
            return Some(());
        }
    } else if !keyword.eq_ignore_ascii_case("system") {
        return None;
    }
    doctype.system_id = Some(quoted(&mut rest)?.into());
    Some(())
}

fn quoted<'t>(text: &mut &'t str) -> Option<&'t str> {
    let (quote, rest) =
        text.trim_ascii().split_at_checked(1).filter(|(quote, _)| matches!(*quote, "\"" | "'"))?;
    let (inside, rest) = rest.split_once(quote)?;
    *text = rest;
    Some(inside)
}
