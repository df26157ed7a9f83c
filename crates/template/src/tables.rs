//! The rule that no value of the borrower's can filter a table which is to be whole.

use std::collections::BTreeSet;

use crate::{mistakes::Mistakes, template::Template};

impl Template {
    /// Whether a request that sends nothing but logins gives `name`. Any other may only echo the borrower's filter.
    fn is_banks_own(&self, name: &str) -> bool {
        self.requests.iter().any(|request| {
            let is_login = |hole| self.hole(hole).is_declared_secret() || request.may_log_in_with(hole);
            request.answers(name) && self.values_of(request).all(|(hole, _)| hole != name && is_login(hole))
        })
    }

    /// Whether the bank itself gives the account that the table of the request with this index asks for, so that it exists.
    pub fn gives_account_of(&self, request: usize) -> bool {
        let hole = self.shape().and_then(|shape| shape.table(request)?.account_hole());
        hole.is_some_and(|name| self.is_banks_own(name))
    }

    pub(crate) fn check_tables(&self, mistakes: &mut Mistakes) {
        let Some(shape) = self.shape() else { return };
        for request in self.all_requests().filter(|it| it.page() < 2) {
            let Some(table) = shape.table(request.origin()) else { continue };
            let at = format!("requests[{}].table", request.origin());
            let mut names = BTreeSet::from_iter(self.values_of(request).map(|it| it.0));
            if let Some(account) = table.account_hole() {
                let is_sent = names.remove(account) && !self.hole(account).fresh;
                let problem = format_args!("every page's request must send one {{{{{account}}}}}");
                mistakes.unless(is_sent, &format!("{at}.account"), problem);
            }
            let is_picked = |name: &str| shape.fields().any(|field| field.name == name && field.is_picked);
            names.retain(|name| is_picked(name) || !self.is_banks_own(name));
            let is_login = |name: &&str| {
                let hole = self.hole(name);
                !hole.fresh
                    && (hole.is_declared_secret() || names.len() == 1 && request.may_log_in_with(name))
            };
            if let Some(name) = names.iter().copied().find(|name| !is_login(name) && !table.is_partial()) {
                let problem = format_args!(
                    "with {{{{{name}}}}} the borrower could leave rows out. Make it a constant or an input. If it \
                     chooses the account, name it as the table's `account`, and if it is a login or a token, declare \
                     it \"random\" under `holes`"
                );
                mistakes.add(&at, problem);
            }
        }
    }
}
