//! What needs consent among all that a walk over a page discloses.

mod items;
mod layout;
pub(crate) mod members;
mod texts;

use std::collections::{BTreeMap, BTreeSet};

use zeroize::Zeroizing;

use crate::{
    ConsentItem, ConsentKind, Contents, View,
    consent::{
        Given, SentValues, codes, packed,
        sent::{judge, search_for},
    },
    error::Result,
    http::Response,
    tape::Tape,
};

/// What the prover knows and the proof hides.
#[derive(Default)]
pub struct Private {
    pub secrets: SentValues,
    /// Each response's body as it was sent, by its session and its position there.
    pub bodies: BTreeMap<(usize, usize), Zeroizing<Vec<u8>>>,
}

impl Private {
    /// Adds the `response` that lies in `text`, at this place among the proof's sessions.
    pub fn add_response(&mut self, place: (usize, usize), response: &Response, text: &[u8]) {
        self.secrets.add_response(response, text);
        self.bodies.insert(place, Tape::open(text).gather(&response.body).into());
    }

    /// All of `view`'s body. A compressed one is either disclosed whole or not read.
    fn body<'a>(&'a self, view: &'a View) -> &'a [u8] {
        view.body().unwrap_or_else(|| &self.bodies[&(view.fetch.session, view.fetch.position)])
    }
}

/// Judges all that a proof would disclose, and notes in `contents` what needs consent.
pub fn check(contents: &mut Contents, private: &Private, given: Given) -> Result<()> {
    let sent = private.secrets.find_in(contents, private, given.no_secrets)?;
    contents.findings.as_ref().map_or(Ok(()), members::check)?;
    let mut all = items::list(contents, private);
    all.extend(sent);
    contents.ask(all, &private.secrets, given)
}

impl SentValues {
    /// Fails if the proof would show or test a secret. Gives an item for each other value that it would.
    fn find_in(
        &self,
        contents: &Contents,
        private: &Private,
        no_secrets: &[String],
    ) -> Result<Vec<ConsentItem>> {
        let kept = self.kept(no_secrets);
        if kept.is_empty() {
            return Ok(Vec::new());
        }
        let search = search_for(&kept);
        let find = |texts: Vec<Vec<u8>>| {
            BTreeSet::from_iter(texts.iter().flat_map(|text| search.find(text)))
                .into_iter()
                .map(|at| kept[at])
        };
        let in_heads = find(texts::in_heads(contents)).filter(|sent| sent.counts_in_head());
        let shown = find(texts::shown(contents, private)).chain(in_heads).map(|sent| (sent, "show"));
        let cut = texts::with_hidden_runs(contents, private).flat_map(|(value, runs)| {
            &search.find(value) - &BTreeSet::from_iter(runs.flat_map(|run| search.find(run)))
        });
        let tested = find(texts::tested(contents, private)).chain(cut.map(|at| kept[at]));
        let tested = tested.filter(|sent| !sent.may_be_tested);
        judge(shown.chain(tested.map(|sent| (sent, "test"))).collect())
    }
}
