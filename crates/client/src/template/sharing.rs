//! Deciding which of a template's requests share a session. This does no I/O.
//!
//! All requests of a session are encrypted before any response can be read. So a request that needs a value from
//! another's response can join it only if the borrower first *looks the value up*: it sends that other request
//! over an ordinary connection too. The lender still compares the value with the attested response.

use std::collections::BTreeSet;

use blindnotary_proof::{
    Template,
    template::{
        Request,
        shape::{Document, Shape},
    },
};
use blindnotary_tls::record::MAX_PLAINTEXT;
use blindnotary_transport::server::habits::Habits;

/// The requests that could share sessions, if their servers pipeline.
pub struct Sharing {
    /// For each server that has two or more, its repeatable requests whose values can be known at the start.
    pub candidates: Vec<Vec<usize>>,
    /// The requests to look values up with, in an order in which they can be sent.
    pub sources: Vec<usize>,
}

impl Sharing {
    /// `is_given` says whether the login gives a hole's value.
    pub fn new(template: &Template, is_given: impl Fn(&str) -> bool) -> Self {
        let requests = template.requests();
        let holes = template.holes().iter().map(|hole| hole.name.as_str());
        let mut known: BTreeSet<&str> = holes.filter(|name| is_given(name)).collect();
        let is_ready = |request: &Request, known: &BTreeSet<&str>| {
            // Only its pages tell whether a session can be shared, and by then it has used up a notary. So a template that
            // needs several for each request shares none.
            template.fetches() == 1
                && request.repeatable()
                && request.holes().all(|(name, _)| known.contains(name))
        };
        let gives_more = |request: &Request, known: &BTreeSet<&str>| {
            is_ready(request, known)
                && can_be_source(template, request)
                && request.given_holes().any(|name| !known.contains(name))
        };
        let mut sources = Vec::new();
        while let Some(index) = requests.iter().position(|request| gives_more(request, &known)) {
            sources.push((
                index,
                Vec::from_iter(requests[index].given_holes().filter(|name| known.insert(name))),
            ));
        }

        let server = |index: usize| {
            let request = template.request(index);
            // Documents cost a proof almost nothing, unless a hidden page is in their session.
            let is_document =
                template.shape().is_some_and(|shape| shape.document(request.origin()).is_some());
            (request.host(), request.port(), request.requires_tls13(), request.hello(), is_document)
        };
        let with_later_pages = |origin: usize| {
            let may_go_along = move |&index: &usize| {
                let is_fresh = template.request(index).holes().any(|(name, _)| template.hole(name).fresh);
                index == origin
                    || (!is_fresh && may_be_followed(template, origin) && template.may_precede(origin, index))
            };
            template.pages_of(origin).take_while(may_go_along)
        };
        let ready = (0..requests.len()).filter(|&index| is_ready(&requests[index], &known));
        let mut ready = Vec::from_iter(ready.flat_map(with_later_pages));
        ready.sort_by_key(|&index| (server(index), !may_be_followed(template, index)));
        let by_server = ready.chunk_by(|&one, &other| server(one) == server(other));
        let candidates = Vec::from_iter(by_server.filter(|all| all.len() > 1).map(<[_]>::to_vec));

        // A login is sent one more time only for a value that a candidate needs, or a source that is kept.
        let mut users = candidates.concat();
        let mut needed = Vec::new();
        for (index, gives) in sources.into_iter().rev() {
            if users.iter().any(|&user| template.request(user).holes().any(|(name, _)| gives.contains(&name)))
            {
                users.push(index);
                needed.insert(0, index);
            }
        }
        Self { candidates, sources: needed }
    }

    /// Every declared request in exactly one group, with as many of its later pages as fit there.
    /// `habits` has an entry for each list of candidates, and `len` gives
    /// the bytes that a request takes in a record.
    pub fn groups(
        &self,
        template: &Template,
        habits: &[Habits],
        len: impl Fn(usize) -> usize,
    ) -> Vec<Vec<usize>> {
        let mut groups: Vec<Vec<usize>> = Vec::new();
        for (candidates, &habits) in self.candidates.iter().zip(habits).filter(|(_, it)| it.pipelines()) {
            let mut room = 0;
            // A server that has just been slow might take minutes over pages that the customer doesn't have.
            let is_worth_it = |index: usize| habits != Habits::Unknown || template.request(index).page() == 0;
            for &index in candidates.iter().filter(|&&index| is_worth_it(index)) {
                let may_follow =
                    |group: &[usize]| group.iter().all(|&earlier| template.may_precede(earlier, index));
                let request = template.request(index);
                let before = template.pages_of(request.origin()).take(request.page()).last();
                let has_page_before = |group: &[usize]| before.is_none_or(|it| group.contains(&it));
                match groups
                    .last_mut()
                    .filter(|group| len(index) <= room && may_follow(group) && has_page_before(group))
                {
                    Some(group) => group.push(index),
                    None if before.is_some() => continue,
                    None => {
                        groups.push(vec![index]);
                        room = MAX_PLAINTEXT;
                    }
                }
                room = if may_be_followed(template, index) { room.saturating_sub(len(index)) } else { 0 };
            }
        }
        let grouped = groups.concat();
        groups.extend((0..template.requests().len()).filter(|it| !grouped.contains(it)).map(|it| vec![it]));
        groups.sort();
        groups
    }
}

/// Whether another request should follow this one in a session. Some proxies now and then end the response to a
/// body that is kept alive early, as if it were whole. Only JSON shows that, since its containers must close.
pub fn may_be_followed(template: &Template, index: usize) -> bool {
    let origin = template.request(index).origin();
    let shows_end = |shape: &Shape| {
        shape.shows_very_end(origin) || shape.document(origin).is_some_and(Document::may_be_followed)
    };
    template.may_be_followed(index) && template.shape().is_some_and(shows_end)
}

/// Whether a second sending of the request can be expected to work, and to give the same values.
fn can_be_source(template: &Template, request: &Request) -> bool {
    let is_answered = |name: &str| template.requests().iter().any(|other| other.answers(name));
    let may_be_spent =
        |name: &str| template.hole(name).fresh || (is_answered(name) && !is_stable(template, name));
    !request.holes().map(|(name, _)| name).chain(request.given_holes()).any(may_be_spent)
}

/// Whether every response is likely to give a hole the same value. The link must have one value. Another value
/// that goes where a login would is taken for a one-time token.
fn is_stable(template: &Template, name: &str) -> bool {
    template.link() == Some(name) || !template.requests().iter().any(|it| it.may_log_in_with(name))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// A request to a path that shows the link, and gives the hole `gives` too.
    fn request(url: &str, gives: Option<&str>, more: Value) -> Value {
        let name = url.replace(|c: char| !c.is_ascii_alphanumeric(), "");
        let mut request = json!({
            "url": format!("https://{url}"),
            "headers": {"Authorization": "Bearer {{token}}"},
            "content_type": "application/json",
            "json": {"page": name, "id": "{id}"},
        });
        if let Some(hole) = gives {
            request["json"][hole] = format!("{{{hole}}}").into();
        }
        request.as_object_mut().unwrap().extend(more.as_object().cloned().unwrap_or_default());
        request
    }

    fn arrange(requests: &[Value], pipelines: bool, len: usize) -> (Vec<Vec<usize>>, Vec<usize>) {
        let mut fields = json!({"id": {"type": "id", "pattern": "c-[0-9]{5,}"}});
        if requests[0]["json"]["account"].is_string() {
            fields["account"] = json!({"type": "id"});
        }
        let text = json!({"version": 4, "link": "id", "requests": requests, "fields": fields}).to_string();
        let template = Template::parse(&text).unwrap();
        let sharing = Sharing::new(&template, |name| name == "token");
        let habits = if pipelines { Habits::Closes } else { Habits::OneAtATime };
        let groups = sharing.groups(&template, &vec![habits; sharing.candidates.len()], |_| len);
        groups.iter().for_each(|group| template.check_group(group).unwrap());
        (groups, sharing.sources)
    }

    #[test]
    fn repeatable_requests_to_one_server_share_as_far_as_a_record_goes() {
        let post = json!({"method": "POST", "body": "a=1"});
        let requests = [
            request("a.test/1", None, Value::Null),
            request("b.test/2", None, Value::Null),
            request("a.test/3", None, post),
            request("a.test/4", None, Value::Null),
            request("a.test/5", None, Value::Null),
        ];
        assert_eq!(arrange(&requests, true, 600), (vec![vec![0, 3, 4], vec![1], vec![2]], vec![]));
        assert_eq!(arrange(&requests, true, 8192).0, [vec![0, 3], vec![1], vec![2], vec![4]]);
        assert_eq!(arrange(&requests, false, 600).0.len(), 5);
        let alike = json!({"json": {"page": "{skip}", "id": "{id}"}});
        assert_eq!(arrange(&[requests[0].clone(), request("a.test/2", None, alike)], true, 600).0.len(), 2);
    }

    #[test]
    fn a_value_is_looked_up_only_if_that_is_harmless_and_of_use() {
        let first = |more| request("a.test/me", Some("account"), more);
        let by_path = request("a.test/{{account}}", None, Value::Null);
        let by_header = request("a.test/x", None, json!({"headers": {"X-Csrf": "{{account}}"}}));
        let elsewhere = request("b.test/{{account}}", None, Value::Null);
        let apart = (vec![vec![0], vec![1]], vec![]);
        assert_eq!(arrange(&[first(Value::Null), by_path.clone()], true, 600), (vec![vec![0, 1]], vec![0]));
        assert_eq!(arrange(&[first(json!({"repeatable": false})), by_path], true, 600), apart);
        assert_eq!(arrange(&[first(Value::Null), by_header], true, 600), apart);
        assert_eq!(arrange(&[first(Value::Null), elsewhere], true, 600), apart);
    }
}
