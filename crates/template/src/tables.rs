//! The rule that no choice of the borrower's can filter a list which is to be whole, be that a table or a hidden list.

use std::collections::BTreeSet;

use blindnotary_shape::{Declared, Shape};

use crate::{hole::Place, mistakes::Mistakes, request::Request, template::Template};

/// The most digits of a row's position in a list whose rows all fit a proof.
const LONGEST_POSITION: usize = 3;

/// A value of a request that the borrower chooses, or that follows from such a choice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Choice<'t> {
    Hole(&'t str),
    /// A hole in a cookie or a header, which may be a setting as well as a login.
    Setting(&'t str),
    /// A hole in a header that browsers write, such as `Referer`.
    Header(&'t str),
    OptionalCookie(&'t str),
}

impl Choice<'_> {
    fn problem(self) -> String {
        match self {
            Self::Hole(name) | Self::Setting(name) | Self::Header(name) => format!(
                "with {{{{{name}}}}} the borrower could leave rows out. Make it a constant, an input, or an id that no \
                 choice of the borrower's leads to. If it chooses a table's account, name it as the table's `account`, \
                 and if it is a login or a token, declare it \"random\" under `holes`"
            ),
            Self::OptionalCookie(name) => format!(
                "with the optional cookie {name} the borrower could leave rows out. Take it away. If the bank needs it \
                 and it is a token, make it a hole, and declare that \"random\" under `holes`"
            ),
        }
    }
}

impl Template {
    /// All that the borrower chooses in `request`, but for their login and tokens and the hole `except`. `given` has the
    /// ids that the bank gives whatever the borrower chooses.
    fn choices_in<'t>(
        &'t self,
        request: &'t Request,
        given: &BTreeSet<&str>,
        except: Option<&str>,
    ) -> BTreeSet<Choice<'t>> {
        let is_open = |name: &str| !given.contains(name) && Some(name) != except;
        let values = BTreeSet::from_iter(self.values_of(request).map(|it| it.0).filter(|it| is_open(it)));
        let is_answered = |name: &str| self.requests.iter().any(|it| it.answers(name));
        let is_login = |name: &str| match is_answered(name) {
            // A link says who the customer is, as a login does.
            true => self.link() == Some(name) && !self.is_picked(name),
            false => {
                self.hole(name).is_declared_secret() || values.len() == 1 && request.may_log_in_with(name)
            }
        };
        let holes = values.iter().copied().filter(|it| !is_login(it));
        let holes =
            holes.map(|it| if request.may_log_in_with(it) { Choice::Setting(it) } else { Choice::Hole(it) });
        // A bank ties a login to its browser's name, so that can't be a constant.
        let is_address = |place: &Place| matches!(place, Place::Header(name) if ["origin", "referer"].iter().any(|it| it.eq_ignore_ascii_case(name)));
        let headers = request.holes().filter(|(name, place)| is_address(place) && is_open(name));
        let cookies = request.optional_cookies.iter().map(|it| Choice::OptionalCookie(&it.0));
        holes.chain(headers.map(|it| Choice::Header(it.0))).chain(cookies).collect()
    }

    fn is_picked(&self, name: &str) -> bool {
        self.shape().into_iter().flat_map(Shape::fields).any(|field| field.name == name && field.is_picked)
    }

    /// The ids that the bank gives in answer to requests with no choice that `matters`, and that `is_kept`.
    fn given_ids(&self, matters: fn(&Choice) -> bool, is_kept: impl Fn(&str) -> bool) -> BTreeSet<&str> {
        let mut given = BTreeSet::new();
        for request in self.requests.iter().flat_map(|_| &self.requests) {
            if !self.choices_in(request, &given, None).iter().any(matters) {
                // A value that was sent may only have been echoed.
                let is_new = |name: &&str| request.holes().all(|it| it.0 != *name) && is_kept(name);
                given.extend(request.given_holes().filter(is_new));
            }
        }
        given
    }

    /// The first choice on which the pages of the declared request `origin` depend. Choosing a table's
    /// account is none, since the report is about that account.
    fn choice_behind(&self, origin: usize) -> Option<Choice<'_>> {
        let account = self.shape()?.table(origin).and_then(|table| table.account_hole());
        let given = self.given_ids(|_| true, |name| !self.is_picked(name));
        let mut pages = self.pages_of(origin).take(2).map(|index| self.request(index));
        pages.find_map(|request| self.choices_in(request, &given, account).pop_first())
    }

    /// Whether a choice of the borrower's could filter the pages of the request with this index.
    pub fn is_chosen(&self, request: usize) -> bool {
        self.choice_behind(request).is_some()
    }

    /// Whether the bank itself gives the account that the table of the request with this index asks for, so that it exists.
    pub fn gives_account_of(&self, request: usize) -> bool {
        let hole = self.shape().and_then(|shape| shape.table(request)?.account_hole());
        hole.is_some_and(|name| self.given_ids(is_hole, |_| true).contains(name))
    }

    /// Fails if it claims a list to be whole, and no proof could show that. Stored proofs may have such a template.
    pub fn check_whole_lists(&self) -> Result<(), Mistakes> {
        let mut mistakes = Mistakes::default();
        let Some(shape) = self.shape() else { return Ok(()) };
        for origin in 0..self.requests.len() {
            let (at, table) = (format!("requests[{origin}]"), shape.table(origin));
            for gap in table.iter().flat_map(|table| table.gaps_of_template()) {
                mistakes.add(&format!("{at}.table"), format_args!("it can't be proved whole, since {gap}"));
            }
            if table.map_or_else(|| has_limit(shape, origin), |table| !table.is_partial()) {
                mistakes.note(&at, self.choice_behind(origin).map_or(Ok(()), |it| Err(it.problem())));
            }
        }
        if mistakes.0.is_empty() { Ok(()) } else { Err(mistakes) }
    }

    /// Fails if the request with this index asks for a later page of a limit's list, by a cursor of `len` bytes that can
    /// only be the number of a page or a row. A verifier learns no more of a hidden cursor than its length.
    pub fn check_cursor(&self, request: usize, len: usize) -> Result<(), String> {
        let request = self.request(request);
        let is_limited = self.shape().is_some_and(|it| it.is_closed() && has_limit(it, request.origin()));
        if is_limited && request.page() > 0 && request.cursor().is_some() && len <= LONGEST_POSITION {
            return Err("the list's cursor is so short that it must count pages or rows, so a row could have moved to an \
                        earlier page between two requests, and gone unseen"
                .to_owned());
        }
        Ok(())
    }

    /// The part of [`Template::check_whole_lists`] that every stored proof's template passes.
    pub(crate) fn check_tables(&self, mistakes: &mut Mistakes) {
        let Some(shape) = self.shape() else { return };
        for request in self.all_requests().filter(|it| it.page() < 2) {
            let Some(table) = shape.table(request.origin()) else { continue };
            let at = format!("requests[{}].table", request.origin());
            let mut names = self.values_of(request).map(|it| it.0);
            if let Some(account) = table.account_hole() {
                let is_sent = names.any(|it| it == account) && !self.hole(account).fresh;
                let problem = format_args!("every page's request must send one {{{{{account}}}}}");
                mistakes.unless(is_sent, &format!("{at}.account"), problem);
            }
            let is_undeclared = |it: &Choice| matches!(it, Choice::Hole(name) | Choice::Setting(name) if !self.hole(name).is_declared_secret());
            let given = self.given_ids(is_hole, |name| !self.is_picked(name));
            let chosen =
                self.choices_in(request, &given, table.account_hole()).into_iter().find(is_undeclared);
            // Each page could have another login.
            let fresh = self.values_of(request).find(|it| self.hole(it.0).fresh && !given.contains(it.0));
            let chosen = chosen.or(fresh.map(|it| Choice::Hole(it.0))).filter(|_| !table.is_partial());
            mistakes.note(&at, chosen.map_or(Ok(()), |it| Err(it.problem())));
        }
    }
}

fn is_hole(choice: &Choice) -> bool {
    matches!(choice, Choice::Hole(_))
}

/// Whether the request with this index has a list of all, under a bound that leaving out a row could help to meet.
pub(crate) fn has_limit(shape: &Shape, request: usize) -> bool {
    let is_limit = |(key, bound): (&&str, &Vec<String>)| {
        key.ends_with("at_most") || key.ends_with("at_least") && bound[0].starts_with('-')
    };
    let is_limited =
        |it: Declared| it.in_list && it.requests.contains(&request) && it.tests.iter().any(is_limit);
    shape.takes_all(request) && shape.fields().any(is_limited)
}
