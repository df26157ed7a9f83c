//! Checking an amendment against a real page, as a draft is checked against its samples.

use std::collections::BTreeSet;

use blindnotary_shape::{NewName, Offer};

use crate::{Error, Result};

/// Fails if one of `names` marks only some of a list's rows among a customer's `offers`, as `closed` does,
/// unless the author has `accepted` it. Ignoring such a name lets a prover pick the rows that it sets apart.
pub fn check_amendment(offers: &[Offer], names: &BTreeSet<NewName>, accepted: &[String]) -> Result<()> {
    for new in names.iter().filter(|new| !accepted.contains(&new.name)) {
        let (marked, plain): (Vec<_>, Vec<_>) =
            offers.iter().partition(|offer| offer.new_names.contains(new));
        let plain = BTreeSet::from_iter(plain.iter().map(|offer| &offer.field));
        if let Some(offer) = marked.iter().find(|offer| plain.contains(&offer.field)) {
            return Err(Error(format!(
                "only some rows have {0:?}, such as the one where {1} is {2:?}, so it may change what they mean. If it \
                 doesn't, add --free {0}",
                new.name, offer.field, offer.found.spelling
            )));
        }
    }
    Ok(())
}
