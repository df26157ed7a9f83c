//! Asking for a list's later pages, up to its end or the template's limit, whatever the tests say.
//!
//! Numbered pages that fit go along in the first page's session. A session pays for each byte of its requests, so for
//! any others the borrower first *looks ahead* over ordinary connections, and has only those that exist attested.
//! It needn't where a table's count or a list of documents has told how many there are.

use std::{collections::BTreeMap, time::Duration};

use blindnotary_decisions::{Advice, Error};
use blindnotary_proof::{Pages, Template, Values, template::Request};
use blindnotary_requests::answers::ends_before;
use blindnotary_tls::record::MAX_PLAINTEXT;
use blindnotary_transport::{Platform, answer::ResponseSummary, server::set_cookies::SetCookies};
use zeroize::Zeroizing;

use super::{
    lookup,
    requests::{explain, target_of},
    sharing::may_be_followed,
};
use crate::context::Context;

/// The wait that a rate limit names buys only one request, and finding a list's end takes several.
const LEAST_WAIT: Duration = Duration::from_secs(5);
/// A server that asks for a longer wait fails the proof, whose pages must lie within a minute.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// How long to wait before the next request, if the `answer` is a busy server's and there is time for that.
pub fn wait_after(answer: &ResponseSummary) -> Option<Duration> {
    let wait = answer.retry_after.unwrap_or_default().max(LEAST_WAIT);
    (answer.is_busy() && wait <= LONGEST_WAIT).then_some(wait)
}

/// The server's refusal of a later page, by the declared request of its list.
pub type Refusals = BTreeMap<usize, ResponseSummary>;

/// Keeps an `answer` that has ended a list, if it may only mean an expired login or a failing server.
pub fn note_refusal(refused: &mut Refusals, request: &Request, answer: ResponseSummary) {
    if answer.refusal().is_some_and(|error| error.advice() != Advice::FixInput) {
        refused.insert(request.origin(), answer);
    }
}

/// Whether the page after that of request `index` may follow it in a session.
pub fn has_company(template: &Template, index: usize) -> bool {
    let request = template.request(index);
    let next = template.pages_of(request.origin()).nth(request.page() + 1);
    request.repeatable()
        && may_be_followed(template, index)
        && next.is_some_and(|it| template.may_precede(index, it))
}

/// The cursor that `pages` give request `index`, as that would send it.
pub fn cursor_for(template: &Template, pages: &Pages<'_>, index: usize) -> Option<Zeroizing<String>> {
    let mut values = Values::default();
    pages.set_cursor(index, &mut values);
    Some(values.get(template.request(index).cursor()?)?.to_owned().into())
}

/// Gives request `index` the cursor that `pages` have for it. Without one, the request isn't ready.
pub fn set_cursor(template: &Template, pages: &Pages<'_>, index: usize, values: &mut Values) {
    let request = template.request(index);
    match (request.cursor(), cursor_for(template, pages, index)) {
        (Some(name), Some(cursor)) => values.set_for_page(name, request.page(), &cursor),
        (Some(name), None) => values.remove(name),
        (None, _) => {}
    }
}

/// The groups of requests that one fetch needs next. There are none once its `pages` are complete.
pub async fn next_groups<P: Platform>(
    context: &Context<P>,
    template: &Template,
    (pages, values): (&mut Pages<'_>, &mut Values),
    (may_share, refused): (&mut bool, &mut Refusals),
    set_cookies: &SetCookies,
) -> Result<Vec<Vec<usize>>, Error> {
    let Some(next) = pages.wanted() else { return Ok(Vec::new()) };
    let request = template.request(next);
    if *may_share && has_company(template, next) {
        *may_share = context.habits(target_of(context, &request.host().parse()?, request)).await.pipelines();
    }
    let pipelines = *may_share && has_company(template, next);
    if request.cursor().is_some() && !pipelines {
        return Ok(vec![vec![next]]);
    }
    let mut needed = pages.foretold(request.origin());
    if needed.is_empty() {
        needed =
            look_ahead(context, template, (pages, request.origin()), values, refused, set_cookies).await?;
    }
    if needed.is_empty() {
        return Ok(Vec::from_iter(pages.wanted().map(|next| vec![next])));
    }
    let mut groups: Vec<Vec<usize>> = Vec::new();
    for index in needed {
        let may_join = |group: &&mut Vec<usize>| {
            let record = template.fill_group(&[group, &[index][..]].concat(), values, true);
            pipelines && record.is_ok_and(|record| record.len() <= MAX_PLAINTEXT)
        };
        match groups.last_mut().filter(may_join) {
            Some(group) => group.push(index),
            None => groups.push(vec![index]),
        }
    }
    Ok(groups)
}

/// The requests for the further pages of the list `origin`, as far as ordinary connections can tell. `attested` learns
/// where it ends, and `values` get its cursors. Those are followed only as far as one session goes.
async fn look_ahead<P: Platform>(
    context: &Context<P>,
    template: &Template,
    (attested, origin): (&mut Pages<'_>, usize),
    values: &mut Values,
    refused: &mut Refusals,
    set_cookies: &SetCookies,
) -> Result<Vec<usize>, Error> {
    let (mut pages, mut needed) = (attested.clone(), Vec::new());
    let mut has_waited = false;
    while let Some(index) = pages.next_of(origin) {
        let request = template.request(index);
        let is_spent = |name| template.hole(name).fresh && Some(name) != request.cursor();
        set_cursor(template, &pages, index, values);
        let is_full = || template.fill_group(&[&needed[..], &[index]].concat(), values, true).is_err();
        if !request.repeatable()
            || request.holes().any(|(name, _)| is_spent(name))
            || (request.cursor().is_some() && is_full())
        {
            break;
        }
        let sent = template.fill(index, values)?;
        let connection = lookup::connect(context, request).await;
        let Some((answer, response)) = lookup::fetch(context, connection, request, &sent, set_cookies).await
        else {
            break;
        };
        let mut more = pages.clone();
        match more.add_unattested(index, &sent, &response).and_then(|()| more.learn(&[index], values)) {
            Ok(()) => {
                pages = more;
                needed.push(index);
            }
            Err(_) if ends_before(&mut pages, (index, request), &answer, more.is_too_long(index)) => {
                note_refusal(refused, request, answer);
                ends_before(attested, (index, request), &answer, more.is_too_long(index));
            }
            Err(error) => {
                let wait = wait_after(&answer).filter(|_| !has_waited);
                context.platform.sleep(wait.ok_or_else(|| explain(request, answer, error))?).await;
                has_waited = true;
            }
        }
    }
    // A numbered page without rows isn't worth a session.
    needed
        .extract_if(.., |index| template.request(*index).cursor().is_none() && pages.is_empty(*index))
        .for_each(|index| attested.end(index));
    Ok(needed)
}
