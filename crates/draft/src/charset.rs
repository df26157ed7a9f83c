//! The samples as text. A draft works on that, and its template names the charset in which borrowers' pages are read.

use blindnotary_shape::{
    Page,
    markup::{Dialect, Token, tokens},
};
use blindnotary_text::Charset;

use crate::{Error, Result, interview::Interview};

/// The request's key that names it, and the name of the author's answer.
pub const KEY: &str = "charset";

/// The charset of a request's `pages`, and each one's body in it. The author's word overrides the pages' own.
pub fn decode(
    interview: &mut Interview,
    pages: &[Page<&[u8]>],
    (content_type, is_html): (&str, bool),
) -> Result<(Charset, Vec<String>)> {
    let name = interview.full_name(KEY);
    let given = interview.setting(&name).or(interview.old.0[KEY].as_str()).map(Charset::named);
    let of_page = |page: &Page<&[u8]>| match given.clone() {
        Some(given) => given,
        None => Ok(Charset::of_page(content_type, page.body, is_html)?.unwrap_or(Charset::UTF_8)),
    };
    let refusal = |customer: usize, cause: String| {
        Error(format!(
            "in customer {customer}'s page, {cause}. If the bank names no charset or a wrong one, give the right one, \
             as in --set {name}=windows-1252"
        ))
    };
    let charset = of_page(&pages[0]).map_err(|error| refusal(1, error.to_string()))?;
    let body = |(customer, page): (usize, &Page<&[u8]>)| {
        if of_page(page) != Ok(charset) {
            return Err(refusal(customer, format!("the charset isn't {}", charset.name())));
        }
        charset.decode(page.body).map(String::from).map_err(|error| refusal(customer, error.to_string()))
    };
    Ok((charset, (1..).zip(pages).map(body).collect::<Result<_>>()?))
}

/// What a `value` says, if it has character references and was copied from the source of this `page`.
pub fn from_source(value: &str, page: &[u8], dialect: Dialect) -> Option<String> {
    let has_it = |Token { tag, text, .. }: &Token| {
        let text = Some(text).filter(|_| tag.is_end || !dialect.is_raw(&tag.name));
        tag.attributes.iter().map(|it| &it.1).chain(text).any(|it| it.written().contains(value))
    };
    (value.contains('&') && tokens(page, dialect)?.iter().any(has_it)).then_some(())?;
    Some(tokens(format!("<p>{value}").as_bytes(), Dialect::Html)?.first()?.text.decoded())
}
