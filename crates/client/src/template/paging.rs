//! Asking for a list's later pages until the template's tests are met.
//!
//! A session pays for each byte of its requests, and its responses can be read only once it has ended. So the borrower
//! first *looks ahead* over ordinary connections, and then has just the pages that are needed attested together.

use blindnotary_proof::{Pages, Template, Values, template::Request};

use super::{
    lookup,
    requests::{explain, target_of},
    sharing::may_be_followed,
};
use crate::{context::Context, error::Error, platform::Platform, request::MAX_REQUEST};

/// Whether this answer to a request for a numbered page says that the list has no such page.
pub fn is_past_end(request: &Request, status: u16) -> bool {
    let has_no_such_page = matches!(status, 204 | 400 | 404 | 416 | 422) && status != request.status();
    request.page() > 0 && request.cursor().is_none() && has_no_such_page
}

/// The groups of requests that one fetch needs next. There are none if no further page can help its `pages`.
pub async fn next_groups<P: Platform>(
    context: &Context<P>,
    template: &Template,
    (pages, values): (&Pages<'_>, &Values),
) -> Result<Vec<Vec<usize>>, Error> {
    let Some(next) = pages.wanted() else { return Ok(Vec::new()) };
    let needed = look_ahead(context, template, pages.clone(), values.clone()).await?;
    if needed.len() < 2 {
        return Ok(vec![vec![next]]);
    }
    let request = template.request(next);
    let pipelines = context.habits(target_of(context, &request.host().parse()?, request)).await.pipelines();
    let mut groups: Vec<Vec<usize>> = Vec::new();
    for index in needed {
        let may_join = |group: &&mut Vec<usize>| {
            let record = template.fill_group(&[group, &[index][..]].concat(), values, true);
            let is_same_list =
                |earlier| template.request(earlier).origin() == template.request(index).origin();
            pipelines
                && record.is_ok_and(|record| record.len() <= MAX_REQUEST)
                && group.iter().all(|&it| {
                    is_same_list(it) && may_be_followed(template, it) && template.may_precede(it, index)
                })
        };
        match groups.last_mut().filter(may_join) {
            Some(group) => group.push(index),
            None => groups.push(vec![index]),
        }
    }
    Ok(groups)
}

/// The requests for the pages that are needed, as far as ordinary connections can tell. It fails if all pages together
/// don't meet the template, so that no session is spent on them.
async fn look_ahead<P: Platform>(
    context: &Context<P>,
    template: &Template,
    mut pages: Pages<'_>,
    mut values: Values,
) -> Result<Vec<usize>, Error> {
    let mut needed = Vec::new();
    while let Some(index) = pages.wanted() {
        let request = template.request(index);
        if !request.repeatable() || request.holes().any(|(name, _)| template.hole(name).fresh) {
            return Ok(needed);
        }
        let sent = template.fill(index, &values)?;
        let connection = lookup::connect(context, request).await;
        let Some((answer, response)) = lookup::fetch(context, connection, request, &sent).await else {
            return Ok(needed);
        };
        if is_past_end(request, answer.status) {
            pages.end(index);
            continue;
        }
        let added =
            pages.add_unattested(index, &sent, &response).and_then(|()| pages.learn(&[index], &mut values));
        added.map_err(|error| explain(request, answer, error))?;
        needed.push(index);
    }
    pages.check()?;
    Ok(needed)
}
