//! Asking for a list's later pages, up to its end or the template's limit, whatever the tests say.
//!
//! Numbered pages that fit go along in the first page's session. A session pays for each byte of its requests, so for
//! any others the borrower first *looks ahead* over ordinary connections, and has only those that exist attested.

use blindnotary_proof::{Pages, Template, Values, template::Request};

use super::{
    lookup,
    requests::{explain, target_of},
    sharing::may_be_followed,
};
use crate::{
    answer::ResponseSummary, context::Context, error::Error, platform::Platform, request::MAX_REQUEST,
};

/// Takes in that the `answer` to request `index` is no page that can be used, and says whether its list ends there.
/// Banks answer a number beyond the last page in many ways, even with 500, and only some statuses are sure to mean that.
pub fn ends_before(
    pages: &mut Pages<'_>,
    (index, request): (usize, &Request),
    answer: &ResponseSummary,
) -> bool {
    let is_transient = answer.asks_to_wait() || answer.status > 500;
    if request.page() == 0 || request.cursor().is_some() || is_transient {
        return false;
    }
    match answer.status {
        204 | 400 | 404 | 416 | 422 if answer.status != request.status() => pages.end(index),
        _ => pages.stop(index),
    }
    true
}

/// The groups of requests that one fetch needs next. There are none once its `pages` are complete.
pub async fn next_groups<P: Platform>(
    context: &Context<P>,
    template: &Template,
    (pages, values): (&mut Pages<'_>, &Values),
    may_share: bool,
) -> Result<Vec<Vec<usize>>, Error> {
    let needed = look_ahead(context, template, pages, values.clone()).await?;
    let Some(next) = pages.wanted() else { return Ok(Vec::new()) };
    if needed.len() < 2 {
        return Ok(vec![vec![next]]);
    }
    let request = template.request(next);
    let pipelines =
        may_share && context.habits(target_of(context, &request.host().parse()?, request)).await.pipelines();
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

/// The requests for the further pages, as far as ordinary connections can tell. `attested` learns where lists end.
async fn look_ahead<P: Platform>(
    context: &Context<P>,
    template: &Template,
    attested: &mut Pages<'_>,
    mut values: Values,
) -> Result<Vec<usize>, Error> {
    let (mut pages, mut needed) = (attested.clone(), Vec::new());
    while let Some(index) = pages.wanted() {
        let request = template.request(index);
        if !request.repeatable() || request.holes().any(|(name, _)| template.hole(name).fresh) {
            break;
        }
        let sent = template.fill(index, &values)?;
        let connection = lookup::connect(context, request).await;
        let Some((answer, response)) = lookup::fetch(context, connection, request, &sent).await else {
            break;
        };
        let mut more = pages.clone();
        match more.add_unattested(index, &sent, &response).and_then(|()| more.learn(&[index], &mut values)) {
            Ok(()) => {
                pages = more;
                needed.push(index);
            }
            Err(_) if ends_before(&mut pages, (index, request), &answer) => {
                ends_before(attested, (index, request), &answer);
            }
            Err(error) => return Err(explain(request, answer, error)),
        }
    }
    // A page without rows isn't worth a session.
    needed.extract_if(.., |index| pages.is_empty(*index)).for_each(|index| attested.end(index));
    Ok(needed)
}
