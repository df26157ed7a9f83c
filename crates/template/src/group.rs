//! Which requests may share a session. A group is the indexes of the requests in one record, in their order there.

use blindnotary_error::{Kind, Result};
use blindnotary_page::selector::Landmark;
use blindnotary_shape::Shape;

use crate::{field::Field, hole::Part, request::Request, template::Template};

impl Template {
    /// Fails unless one session may carry the requests with these indexes, in this order.
    pub fn check_group(&self, group: &[usize]) -> Result<()> {
        let check = |holds, problem: &str| {
            Kind::Usage
                .unless(holds, format_args!("one session can't carry the requests {group:?}: {problem}"))
        };
        let count = self.all_requests().count();
        let is_known = !group.is_empty() && group.iter().all(|&index| index < count);
        Kind::Usage.unless(is_known, "a session must carry requests that the template has")?;
        Kind::Usage.unless(group.len() <= count, "a session can't carry a request twice")?;
        let first = self.request(group[0]);
        for (position, &index) in group.iter().enumerate() {
            let request = self.request(index);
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
        let request = self.request(index);
        let has_space =
            |part: &Part| matches!(part, Part::Hole(name, _) if self.hole(name).alphabet.contains(b' '));
        match request.body.as_ref().filter(|_| request.has_body()) {
            Some(body) => request.expects_body() && !body.pattern.0.iter().any(has_space),
            None => request.method != "HEAD",
        }
    }

    /// Whether the request `later` may come after the request `earlier` in a session, as far as the template tells.
    /// Its page must have another status or lack a landmark of the earlier one, or the server might have swapped them.
    pub fn may_precede(&self, earlier: usize, later: usize) -> bool {
        let [earlier, later] = [earlier, later].map(|index| self.request(index));
        if let Some(shape) = self.shape() {
            return earlier.may_precede_in(shape, later);
        }
        let has_own = earlier.landmarks().any(|it| later.landmarks().all(|other| other != it));
        !earlier.may_log_in(later) && (has_own || earlier.status != later.status)
    }

    /// The groups of a proof that has a session for each fetch of each request.
    pub fn separate_groups(&self) -> Vec<Vec<usize>> {
        (0..self.requests.len()).flat_map(|index| vec![vec![index]; self.fetches()]).collect()
    }
}

impl Request {
    /// [`Template::may_precede`] for pages of this `shape`. Numbered pages of one list may come in any order, unless
    /// their rows are shown, since the report is then the same. So may later pages by cursor: if the cursors
    /// that were sent are those that the pages give, then in any order they are the same pages. So may files, such as
    /// statements in PDF, since each says itself what it is.
    pub fn may_precede_in(&self, shape: &Shape, later: &Self) -> bool {
        let shows_rows =
            || shape.fields().any(|it| it.show && it.in_list && it.requests.contains(&self.origin));
        let is_file = |it: &Self| {
            shape.is_closed() && shape.document(it.origin).is_some_and(|document| document.table.is_none())
        };
        let is_order_harmless = match self.origin == later.origin {
            true => {
                (self.cursor.is_none() || (self.has_stable_cursor && (1..later.page).contains(&self.page)))
                    && !shows_rows()
            }
            false => shape.tells_apart(self.origin, later.origin) || is_file(self) && is_file(later),
        };
        is_order_harmless && !self.may_log_in(later)
    }

    /// What every page that answers it has, by the fields that it requires.
    pub fn landmarks(&self) -> impl Iterator<Item = Landmark> {
        let is_required = |field: &&Field| {
            !field.may_be_absent() || (field.selector.searches_list() && field.selector.names_container())
        };
        self.fields.iter().filter(is_required).filter_map(|field| field.selector.landmark())
    }

    /// Whether it may log in its whole connection, as Negotiate and NTLM do, and so give a `later` request another
    /// login than that one's own.
    pub fn may_log_in(&self, later: &Self) -> bool {
        let authorization = |request: &Self| {
            let (_, value) =
                request.headers.iter().find(|(name, _)| name.eq_ignore_ascii_case("authorization"))?;
            let spelled = value.0.iter().map(|part| match part {
                Part::Text(text) => text.clone(),
                Part::Hole(name, _) => format!("{{{{{name}}}}}"),
            });
            Some(String::from_iter(spelled))
        };
        authorization(self).is_some_and(|own| {
            let is_per_request =
                ["basic ", "bearer "].iter().any(|scheme| own.to_ascii_lowercase().starts_with(scheme));
            !is_per_request && Some(own) != authorization(later)
        })
    }
}
