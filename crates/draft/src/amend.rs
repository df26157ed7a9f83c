//! Checking an amendment against a real page, and writing its changes into a template.

use std::collections::BTreeSet;

use blindnotary_shape::{NewName, Offer};
use serde_json::Value;

use crate::{Error, Result, json::closing};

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

/// Writes a change of JSON, a new header or a server's key into the `file` of a closed template. It says whether it could.
pub fn fold_change(file: &mut Value, new: &NewName) -> bool {
    let steps = Vec::from_iter(new.place.split('/').skip(1));
    let ["requests", index, part, rest @ ..] = &steps[..] else { return false };
    let Some(request) = file.pointer_mut(&format!("/requests/{index}")) else { return false };
    match (*part, rest, new.change()) {
        ("head", [], _) => request["head"][&new.name] = "{any}".into(),
        ("certificate", ["keys"], _) => match request["certificate"]["keys"].as_array_mut() {
            Some(keys) => keys.push(new.name.clone().into()),
            None => return false,
        },
        ("json" | "table", _, Some((key, sort))) => match (file.pointer_mut(&new.place), key) {
            (Some(described), None) => closing::widen(described, sort),
            (Some(Value::Object(members)), Some(key)) if !key.contains(['{', '}']) => {
                let described = members.entry(key).and_modify(|it| closing::widen(it, sort));
                described.or_insert_with(|| closing::of_new_key(sort));
            }
            _ => return false,
        },
        _ => return false,
    }
    true
}
