//! The charset in which a template reads borrowers' pages.

use blindnotary_shape::Page;
use blindnotary_text::Charset;

use crate::{Error, Result, interview::Interview};

/// The request's key that names it, and the name of the author's answer.
pub const KEY: &str = "charset";

/// The charset of a request's `pages`. The author's word overrides the pages' own.
pub fn of(
    interview: &mut Interview,
    pages: &[Page<&[u8]>],
    (content_type, is_html): (&str, bool),
) -> Result<Charset> {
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
    for (customer, page) in (1..).zip(pages) {
        if of_page(page) != Ok(charset) {
            return Err(refusal(customer, format!("the charset isn't {}", charset.name())));
        }
        charset.decode(page.body).map_err(|error| refusal(customer, error.to_string()))?;
    }
    Ok(charset)
}
