//! The one place that decides what a caller is advised, from what has left and what was lost.

use crate::{Advice, Error};

/// What a call has done that its caller must allow for, whatever fails afterwards.
#[derive(Clone, Debug, Default)]
pub struct Effects {
    /// What to call a request that mustn't be sent twice, if one may have reached the server.
    pub delivered: Option<String>,
    /// Whether another call with this login could pass the bound on a notary's guesses.
    pub needs_new_login: bool,
    /// Whether a request's [secrets](super::secrets::Secrets) are guessable.
    pub has_short_secret: bool,
    /// Whether a template calls one of its holes guessable, which the borrower can't overrule.
    pub is_declared_guessable: bool,
}

impl Effects {
    /// The error, with the advice that these effects call for in place of its own.
    pub fn advise(&self, error: Error) -> Error {
        let remark = match &self.delivered {
            Some(request) => {
                let remark = format!(
                    "the {request} may have reached the server, so it wasn't sent again; \
                     see whether it took effect{} before another try",
                    if self.needs_new_login { ", and log in afresh" } else { "" }
                );
                let error = if self.needs_new_login { error.advising(Advice::LogInAgain) } else { error };
                return error.after_delivery().noting(remark);
            }
            None if !self.needs_new_login => return error,
            None if self.has_short_secret && self.is_declared_guessable => {
                "the template says that the request holds a guessable secret, and each failed session may tell a \
                 dishonest notary a little about it; use a new one, or log in afresh, before another try"
            }
            None if self.has_short_secret => {
                "the request may hold a short secret, such as a PIN or a password, and each failed session may tell \
                 a dishonest notary a little about it; use a new one, or log in afresh, before another try. If its only \
                 secrets are long and random, say so with --secrets random"
            }
            None => {
                "log in afresh before another try, since each failed session may tell a dishonest notary \
                 a little about this login"
            }
        };
        error.advising(Advice::LogInAgain).noting(remark)
    }
}
