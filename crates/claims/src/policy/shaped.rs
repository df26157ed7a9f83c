//! What a lender requires of a proof of a shape, beyond what it requires of any template's.

use std::collections::{HashMap, HashSet};

use blindnotary_template::{Template, amendment::new_key, shape::NewName};

use super::{
    Policy,
    doubts::{Doubt, check_key_pin},
    expect,
};
use crate::{
    Verified,
    completeness::MAY_GO_ON,
    error::{Change, Result, Standing},
    shaped::changes,
};

/// Fails unless each whole set of pages came through notaries, and fleets, of its own. Sets are proved apart, so one
/// must be wholly the work of honest notaries.
pub(super) fn check_notaries(template: &Template, proof: &Verified) -> Result<()> {
    let mut copy_of_notary = HashMap::new();
    let mut root_of_copy = HashMap::new();
    for view in proof.views() {
        let witness = proof.witness(view);
        let is_own = *copy_of_notary.entry(witness.attested.party).or_insert(view.copy) == view.copy;
        let problem = format_args!(
            "the template needs {} sets of the pages, and no notary may serve two",
            template.fetches()
        );
        expect("notaries", is_own, problem)?;
        let is_one_fleet = *root_of_copy.entry(view.copy).or_insert(witness.root) == witness.root;
        expect(
            "fleets",
            is_one_fleet || template.fleets() == 1,
            "a set of the pages came through two fleets",
        )?;
    }
    let fleets = root_of_copy.values().map(ToString::to_string).collect::<HashSet<_>>().len();
    let problem =
        format_args!("the template needs {} different fleets, and the proof has {fleets}", template.fleets());
    expect("fleets", fleets >= template.fleets(), problem)
}

impl Policy {
    /// What keeps a proof of `template` from being valid. `changed` comes last, so that it is given only to a proof that
    /// an amendment would make valid.
    pub(super) fn doubts_of_shape(&self, template: &Template, proof: &Verified) -> Result<Vec<Doubt>> {
        let mut doubts = Vec::new();
        for view in proof.views() {
            let pin = check_key_pin(template.request(view.fetch.request), view, &self.certificate)?;
            doubts.extend(pin.err().map(|problem| Doubt::new("certificate", problem)));
            doubts.extend(self.may_go_on(view).then(|| Doubt::new("end", MAY_GO_ON)));
            let cursor = template.check_cursor(view.fetch.request, view.cursor_len);
            doubts.extend(cursor.err().map(|problem| Doubt::new("partial", problem)));
        }
        doubts.extend(
            proof
                .check_documents()
                .err()
                .map(|error| Doubt::new(error.reason.unwrap_or("document"), error.to_string())),
        );
        for check in [template.check_whole_lists(), template.check_ends(), template.check_skips()] {
            doubts.extend(check.err().map(|it| Doubt::new("partial", it.to_string())));
        }
        doubts.extend(template.check_fetches().err().map(|it| Doubt::new("window", it.to_string())));
        doubts.extend(template.check_link_is_unique().err().map(|problem| Doubt::new("link", problem)));
        let holder = proof.established.as_ref().and_then(|it| it.check_holder(template).err());
        doubts.extend(holder.map(|error| Doubt::new("holder", error.to_string())));
        if let Some(established) = &proof.established {
            doubts.extend(established.spares_link.then(|| {
                let problem = "its link may be a placeholder such as 9999-9999, which two people have. Ask for a new \
                               proof, which this release's `disclose` can also make from the capture";
                Doubt::new("link", problem)
            }));
            doubts.extend(established.undecoded.iter().map(|problem| Doubt::new("charset", problem)));
            doubts.extend(established.maybe_other_calendar.iter().map(|name| {
                let problem = format!(
                    "`{name}` may have met its `to` by a year of another calendar, such as Iran's. Ask for a new proof, \
                     which this release's `disclose` can also make from the capture"
                );
                Doubt::new("field", problem)
            }));
            doubts.extend(established.maybe_future.iter().map(|name| {
                let problem = format!(
                    "`{name}` may lie after the session, as a scheduled payment's date does. Ask for a new proof, \
                     which this release's `disclose` can also make from the capture. If the date is meant to lie \
                     ahead, its field needs \"future\": true"
                );
                Doubt::new("future", problem)
            }));
        }
        doubts.extend(Doubt::if_open(template));
        doubts.extend(self.doubt_of_changes(template, proof)?);
        Ok(doubts)
    }

    /// Each change of a proof that meets this policy otherwise, and whether it is accepted.
    pub(super) fn changes(&self, proof: &Verified) -> Result<Vec<Change>> {
        let (Some(template), Some(established)) = (proof.template(), &proof.established) else {
            return Ok(Vec::new());
        };
        let mut names = established.ignored.clone();
        for view in proof.views() {
            let (request, key) = (template.request(view.fetch.request), &view.checked_peer()?.key_sha256);
            names.extend((!request.certificate().allows_key(key)).then(|| new_key(request.origin(), key)));
        }
        let sightings = proof.sightings(&names);
        let judge = |name: &NewName| {
            let mut change = changes::change(template, name, established.edits.get(name));
            change.cautions.splice(..0, sightings.get(name).into_iter().flatten().cloned());
            let mut covering = self.amendments.iter().filter(|it| it.covers(name));
            let is_covered =
                covering.any(|it| change.standing != Standing::NeedsAuthor || it.is_by_author(template));
            match is_covered && change.standing != Standing::NeedsTemplate {
                true => Change { standing: Standing::Accepted, ..change },
                false => change,
            }
        };
        Ok(names.iter().map(judge).collect())
    }

    /// The doubt about a proof with a change that no amendment covers.
    fn doubt_of_changes(&self, template: &Template, proof: &Verified) -> Result<Option<Doubt>> {
        self.amendments.iter().try_for_each(|amendment| amendment.check(template, &self.amend_keys))?;
        let changes = self.changes(proof)?;
        let waiting = Vec::from_iter(changes.iter().filter(|it| it.standing != Standing::Accepted));
        let remedy = match waiting.iter().map(|it| it.standing).max() {
            None => return Ok(None),
            Some(Standing::NeedsTemplate) => {
                "No amendment can cover that, so it needs a new template and a new proof"
            }
            Some(Standing::NeedsProbe) => {
                "If it is the bank's, `template amend --probe` makes this same proof valid"
            }
            Some(Standing::NeedsAuthor) => {
                "If it changes no amount's meaning, --amend-with the key that signed the template accepts it"
            }
            Some(_) => "--amend-with asks you about that, and --amendment then makes this same proof valid",
        };
        let told = Vec::from_iter(waiting.iter().map(|it| it.sentence.as_str())).join(" ");
        let doubt = Doubt::new("changed", format!("the bank has changed its page. {told} {remedy}"));
        Ok(Some(Doubt { changes, ..doubt }))
    }
}
