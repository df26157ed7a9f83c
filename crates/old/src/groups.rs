//! Which of a template's requests each session carries.

use blindnotary_template::{Request, Template};

use crate::{
    error::{Kind, Result},
    http::Pipeline,
    view::Fetch,
};

/// All fetches of the first request, then those of the second, and so on. Fails with `kind` unless there is a group
/// for each of the `sessions`, each is allowed, and together they fetch every request as often as is needed.
pub(crate) fn fetches(
    template: &Template,
    groups: &[Vec<usize>],
    sessions: usize,
    kind: Kind,
) -> Result<Vec<Fetch>> {
    let problem = format_args!("the template needs {} sessions, not {sessions}", groups.len());
    kind.unless(groups.len() == sessions, problem)?;
    let mut fetches = Vec::new();
    for (session, group) in groups.iter().enumerate() {
        template.check_group(group).map_err(|error| kind.error(error))?;
        fetches.extend(group.iter().enumerate().map(|(position, &request)| Fetch {
            request,
            session,
            position,
        }));
    }
    fetches.sort_by_key(|fetch| fetch.request);
    let needed = template.separate_groups().concat();
    let problem =
        format_args!("the template needs {} of the sessions to carry each request", template.fetches());
    kind.unless(fetches.iter().map(|fetch| fetch.request).eq(needed), problem)?;
    Ok(fetches)
}

/// The requests of a group, in its order.
pub(crate) fn requests<'t>(template: &'t Template, group: &[usize]) -> Vec<&'t Request> {
    group.iter().map(|&index| &template.requests()[index]).collect()
}

/// What the record of a group asks of its server.
pub(crate) fn pipeline(template: &Template, group: &[usize], has_marker: bool) -> Pipeline {
    let methods = group.iter().map(|&index| template.requests()[index].method().to_owned());
    Pipeline { methods: methods.collect(), has_marker }
}
