//! Which requests may share a session. A group is the indexes of the requests in one record, in their order there.

use blindnotary_page::error::{Kind, Result};

use crate::{hole::Part, template::Template};

impl Template {
    /// Fails unless one session may carry the requests with these indexes, in this order.
    pub fn check_group(&self, group: &[usize]) -> Result<()> {
        let check = |holds, problem: &str| {
            Kind::Usage
                .unless(holds, format_args!("one session can't carry the requests {group:?}: {problem}"))
        };
        let is_known = !group.is_empty() && group.iter().all(|&index| index < self.requests.len());
        Kind::Usage.unless(is_known, "a session must carry requests that the template has")?;
        Kind::Usage.unless(group.len() <= self.requests.len(), "a session can't carry a request twice")?;
        let first = &self.requests[group[0]];
        for (position, &index) in group.iter().enumerate() {
            let request = &self.requests[index];
            check(!group[..position].contains(&index), "one comes twice")?;
            check(request.url.authority() == first.url.authority(), "they go to different servers")?;
            // A server that answers fewer requests than it got may have run them all.
            check(group.len() == 1 || request.repeatable, "one isn't repeatable")?;
            let is_last = position + 1 == group.len();
            check(
                is_last || self.may_be_followed(index),
                "one must be the last, for its method or its body",
            )?;
        }
        Ok(())
    }

    /// Whether another request may follow the one with this index in a session.
    ///
    /// A server that leaves a body unread takes it for the start of the next request. So a body needs a method
    /// that servers expect one with, and holes without spaces, which can't spell a request line. Some servers
    /// send a body in answer to HEAD, which would be taken for the next response.
    pub fn may_be_followed(&self, index: usize) -> bool {
        let request = &self.requests[index];
        let has_space =
            |part: &Part| matches!(part, Part::Hole(name, _) if self.hole(name).alphabet.contains(b' '));
        match request.body.as_ref().filter(|_| request.has_body()) {
            Some(body) => request.expects_body() && !body.pattern.0.iter().any(has_space),
            None => request.method != "HEAD",
        }
    }

    /// The groups of a proof that has a session for each fetch of each request.
    pub fn separate_groups(&self) -> Vec<Vec<usize>> {
        (0..self.requests.len()).flat_map(|index| vec![vec![index]; self.fetches()]).collect()
    }
}
