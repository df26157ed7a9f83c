//! Finds the cheapest terms on which a server will talk, or else what it lacks.
//!
//! A server follows its own preferences, and its refusal is nearly always a bare `handshake_failure`. So
//! one wide hello would tell little, and each suite gets a hello of its own.

use crate::browser::HelloStyle;
use crate::error::{Alert, Error, Lack, OTHER_SUITES};
use crate::hello::{Offer, P256, P384, Terms, X25519};
use crate::inquiry::Inquiry;
use crate::mode::{Group, Mode, Suite, Version};
use crate::pki::ServerName;
use crate::point::Scalar;

/// The groups that a session can use. In TLS 1.2 a server's certificate must be on one of them too.
const OUR_GROUPS: &[u16] = &[P256, X25519, P384];
const ALL_GROUPS: &[u16] = &[P256, X25519, P384, 25, 30];
/// ECDSA with SHA-512, Ed448, RSA-PSS with PSS keys, and SHA-1.
const OTHER_SCHEMES: [u16; 7] = [0x0603, 0x0808, 0x0809, 0x080a, 0x080b, 0x0201, 0x0203];

/// Up to four rounds of up to three inquiries. Most servers answer the first.
pub struct Survey {
    name: ServerName,
    round: Round,
    only_tls13: bool,
    /// Whether the terms must be those of a browser's hello.
    is_browser: bool,
    /// Why each earlier inquiry came to nothing.
    refusals: Vec<Error>,
    /// The suite of each that was dropped, and so showed nothing.
    dropped: Vec<Suite>,
}

#[derive(Clone, Copy)]
enum Round {
    /// Only the cheapest terms, or all that a browser offers.
    First,
    /// The usual suites, the cheapest first.
    Others,
    /// AES-128 alone, at a server that chose these terms from all of a browser's.
    Cheaper(Terms),
    /// AES-256 in TLS 1.3, which few servers need.
    Dearest,
    /// Hellos that go beyond what a session can do, to explain the refusal.
    Beyond,
}

/// The key share, if any, is on X25519, which nearly every server of TLS 1.3 has.
fn asking(suite: Suite, groups: &'static [u16]) -> Terms {
    let group = if suite.version() == Version::Tls13 { Group::X25519 } else { Group::P256 };
    Terms { mode: Mode { suite, group }, style: HelloStyle::Plain, groups }
}

impl Survey {
    /// A survey of this server.
    pub fn new(name: &ServerName) -> Self {
        Self {
            name: name.clone(),
            round: Round::First,
            only_tls13: false,
            is_browser: false,
            refusals: Vec::new(),
            dropped: Vec::new(),
        }
    }

    /// A survey that accepts no TLS 1.2, for a lender who requires 1.3.
    pub fn of_tls13(name: &ServerName) -> Self {
        Self { round: Round::Others, only_tls13: true, ..Self::new(name) }
    }

    /// This survey, by hellos that are all like a browser's unless the `style` is plain.
    pub fn in_style(self, style: HelloStyle) -> Self {
        if style == HelloStyle::Plain { self } else { Self { round: Round::First, is_browser: true, ..self } }
    }

    /// The next round. Its inquiries may run side by side. Each value of `random` is used once.
    pub fn inquiries(&self, mut random: impl FnMut() -> [u8; 32]) -> Vec<Inquiry> {
        let as_browser = |suite, style| Terms::new(asking(suite, &[]).mode, style);
        let only = |suite| match self.is_browser {
            true => as_browser(suite, HelloStyle::BrowserOneSuite),
            false => asking(suite, OUR_GROUPS),
        };
        let asked = match self.round {
            Round::First if self.is_browser => vec![as_browser(Suite::Tls13Aes128, HelloStyle::Browser)],
            Round::First => vec![Terms::default()],
            Round::Others => [Suite::Tls12Aes128, Suite::Tls13Aes128, Suite::Tls12Aes256].map(only).into(),
            Round::Cheaper(terms) if terms.mode.suite == Suite::Tls12Aes256 => vec![only(Suite::Tls12Aes128)],
            Round::Cheaper(_) => vec![only(Suite::Tls13Aes128)],
            Round::Dearest => vec![only(Suite::Tls13Aes256)],
            Round::Beyond => [Suite::Tls12Aes128, Suite::Tls12Aes256, Suite::Tls13Aes128]
                .map(|suite| asking(suite, ALL_GROUPS))
                .into(),
        };
        let inquiry = |terms: Terms| {
            let is_tls13 = terms.mode.suite.version() == Version::Tls13;
            let mut offer =
                Offer::new(terms, is_tls13.then(|| Scalar::new(terms.mode.group, random()).point()));
            if let Round::Beyond = self.round {
                offer.schemes.extend(OTHER_SCHEMES);
                if terms.mode.suite != Suite::Tls12Aes128 {
                    let others = OTHER_SUITES.iter().map(|&(code, _)| code);
                    offer.suites.extend(others.filter(|code| (code >> 8 == 0x13) == is_tls13));
                }
            }
            Inquiry::new(terms, &offer, &self.name, &random())
        };
        asked.into_iter().filter(|&terms| self.is_wanted(terms)).map(inquiry).collect()
    }

    fn is_wanted(&self, terms: Terms) -> bool {
        !self.only_tls13 || terms.mode.suite.version() == Version::Tls13
    }

    /// Takes a round's inquiries, answered or not. There is no result if another round is due.
    pub fn conclude(&mut self, inquiries: &[Inquiry]) -> Option<Result<Terms, Error>> {
        let is_beyond = matches!(self.round, Round::Beyond);
        for inquiry in inquiries {
            match inquiry.answer() {
                // What a server takes only beside things that we lack is of no use.
                Ok(terms) if is_beyond || !self.is_wanted(terms) => {}
                // A hello with one suite in one version has all those of the other.
                Ok(terms)
                    if terms.style == HelloStyle::BrowserOneSuite
                        && terms.mode.suite != inquiry.asked.mode.suite => {}
                Ok(terms) if terms.style == HelloStyle::Browser && terms.mode.suite.key_len() > 16 => {
                    self.round = Round::Cheaper(terms);
                    return None;
                }
                Ok(terms) => return Some(Ok(terms)),
                Err(error) => {
                    self.dropped.extend(is_dropped(&error).then_some(inquiry.asked.mode.suite));
                    self.refusals.push(error);
                }
            }
        }
        let reason = self.refusals.iter().find(|error| !matches!(error, Error::Refused(..)));
        // An overloaded server may have dropped the very hello that it takes.
        let unanswered = self.refusals.iter().find(|error| matches!(error, Error::Refused(_, None)));
        self.round = match (self.round, reason) {
            (Round::Cheaper(terms), _) => return Some(Ok(terms)),
            (Round::First, reason) if reason != Some(&Error::NotTls) => Round::Others,
            (Round::Others, reason) if reason != Some(&Error::NotTls) => Round::Dearest,
            (_, None) if !is_beyond => Round::Beyond,
            _ => {
                return Some(Err(reason
                    .or(unanswered)
                    .or(self.refusals.first())
                    .cloned()
                    .unwrap_or(Error::OtherGroup)));
            }
        };
        None
    }

    /// Terms that will most likely do, if the server has shown that it needs TLS 1.3. RFC 8446 has every server
    /// implement that suite and group.
    pub fn likely(&self) -> Option<Terms> {
        if let ([refusal], false) = (&self.refusals[..], self.is_browser) {
            Self::pointed_to(refusal)
        } else {
            None
        }
    }

    /// The [likely](Self::likely) terms of a server whose only `refusal` so far is this.
    pub fn pointed_to(refusal: &Error) -> Option<Terms> {
        let needs_tls13 = matches!(
            refusal,
            Error::Lacks(Lack::UncachedSession) | Error::Refused(_, Some(Alert::PROTOCOL_VERSION))
        );
        needs_tls13.then(|| Mode { suite: Suite::Tls13Aes128, group: Group::P256 }.into())
    }

    /// Whether a hello was dropped for no reason of its own. The server may take it yet, whatever it chose from others.
    pub fn is_in_doubt(&self) -> bool {
        !self.dropped.is_empty()
    }

    /// Whether the server may take a cheaper suite than that of the `found` terms. Some servers refuse only by hanging
    /// up, so a suite is ruled out by an alert, or by two hellos that were dropped.
    pub fn may_have_missed(&self, found: Terms) -> bool {
        let is_lone = |suite: &Suite| self.dropped.iter().filter(|&other| other == suite).count() == 1;
        self.dropped.iter().any(|suite| *suite != found.mode.suite && is_lone(suite))
    }
}

fn is_dropped(refusal: &Error) -> bool {
    matches!(refusal, Error::Refused(_, None | Some(Alert::CLOSE_NOTIFY | Alert::INTERNAL_ERROR)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a survey makes of a server that answers each hello with `handshake_failure`, unless it `closes` on it.
    fn refusal(closes: impl Fn(Terms) -> bool) -> Error {
        let mut survey = Survey::new(&"bank.test".parse().unwrap());
        loop {
            let mut inquiries = survey.inquiries(|| [7; 32]);
            for inquiry in inquiries.iter_mut().filter(|inquiry| !closes(inquiry.asked)) {
                assert!(inquiry.read(&[21, 3, 3, 0, 2, 2, 40]));
            }
            if let Some(outcome) = survey.conclude(&inquiries) {
                return outcome.unwrap_err();
            }
        }
    }

    #[test]
    fn a_server_has_not_refused_for_good_while_one_hello_is_unanswered() {
        let is_tls13 = |terms: Terms| terms.mode.suite.version() == Version::Tls13;
        assert!(matches!(refusal(is_tls13), Error::Refused(_, None)));
        assert!(matches!(refusal(|_| false), Error::Refused(_, Some(_))));
    }
}
