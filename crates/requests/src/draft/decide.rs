//! Deciding what becomes of each value of a request in a draft.
//!
//! A wrong hole lets the borrower choose the answer, and a wrong constant publishes the author's secret. No form tells
//! a password from a setting, or from a key. So a value and its name enter a draft only if the author names them, or
//! if a second customer's request has them too. So making holes of a whole part leaves each value undecided whose
//! name no second request has.

use blindnotary_decisions::Error;

use super::{
    DraftOptions,
    slots::{Part, Slot},
};

/// The types of the bodies that a draft can take apart. They say nothing about the author.
const BODY_TYPES: [&str; 2] = ["application/json", "application/x-www-form-urlencoded"];
const USER_AGENT: &str = "user-agent";
/// The fewest bytes of a value that doesn't stand in two places by chance.
const DISTINCT_LEN: usize = 16;

/// What becomes of a value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decision {
    Constant,
    /// A constant, because another customer's request has it too.
    Shared,
    /// A constant, because the author's browser sends it, and another value could choose another page.
    Browsers,
    /// The hole with this name.
    Hole(String),
    LeftOut,
    Undecided,
}

/// A decision for each of `slots`. `others` are those of the same request from another customer's login. In a request
/// that `may_act`, any header may change what it does.
pub fn decide(
    slots: &[Slot],
    others: Option<&[Slot]>,
    options: &DraftOptions,
    may_act: bool,
) -> Result<Vec<Decision>, Error> {
    check_names(slots, options)?;
    let decision = |slot: &Slot| {
        let by_default = match slot.part {
            // A bank may refuse a request without these, or one whose User-Agent isn't that of its login.
            Part::Header if slot.key == USER_AGENT => Decision::Hole(slot.name.clone()),
            Part::Header if ["accept", "accept-language"].contains(&&*slot.key) => Decision::Browsers,
            _ if others.is_some_and(|others| is_shared(slot, others)) => Decision::Shared,
            Part::Cookie => Decision::LeftOut,
            Part::Header if !may_act => Decision::LeftOut,
            _ => Decision::Undecided,
        };
        let has_twin =
            others.iter().copied().flatten().any(|it| (it.part, &it.key) == (slot.part, &slot.key));
        let by_part = chosen(slot, options, |name| name == slot.part.name()).map(|decision| match decision {
            Decision::Hole(_) if !has_twin && slot.has_name() => Decision::Undecided,
            decision => decision,
        });
        let is_renewed = options.renewed().any(|name| slot.is_called(name, slots));
        chosen(slot, options, |name| slot.is_called(name, slots))
            .or_else(|| is_renewed.then(|| Decision::Hole(slot.name.clone())))
            .or_else(|| by_standard(slot))
            .or(by_part)
            .unwrap_or(by_default)
    };
    let mut decisions = Vec::from_iter(slots.iter().map(decision));
    let holes = slots.iter().zip(decisions.clone()).filter(|(_, it)| matches!(it, Decision::Hole(_)));
    let holes = Vec::from_iter(holes);
    for (hole, own) in holes.iter().rev().filter(|(hole, _)| hole.text.len() >= DISTINCT_LEN) {
        for (slot, decision) in slots.iter().zip(&mut decisions) {
            match decision {
                // One value gets one hole, wherever it stands.
                Decision::Hole(_) if slot.text == hole.text => *decision = own.clone(),
                Decision::Constant if slot.text.contains(&hole.text) => {
                    return Err(Error::usage(format!(
                        "{} has your own value of {}, so it can't be a constant",
                        slot.place(),
                        hole.place()
                    )));
                }
                _ => {}
            }
        }
    }
    if let Some(others) = others.filter(|_| !decisions.contains(&Decision::Undecided)) {
        let has_own_login = holes.iter().any(|(hole, _)| hole.key != USER_AGENT && !is_shared(hole, others));
        let shares_login = holes.iter().any(|(hole, _)| hole.is_authorization() && is_shared(hole, others));
        if !has_own_login || shares_login {
            return Err(Error::usage(
                "the two requests must be from different customers' logins, and --hole must name the login",
            ));
        }
    }
    Ok(decisions)
}

/// Fails unless each name in the author's flags means something, and only one flag has it.
fn check_names(slots: &[Slot], options: &DraftOptions) -> Result<(), Error> {
    let DraftOptions { constants, holes, omitted, .. } = options;
    let holes = &Vec::from_iter(holes.iter().map(|flag| renaming(flag).0.to_owned()));
    for name in constants.iter().chain(holes).chain(omitted) {
        let meant =
            Vec::from_iter(slots.iter().filter(|it| it.is_called(name, slots) || it.part.name() == name));
        let problem = if meant.is_empty() && !Part::ALL.iter().any(|part| part.name() == name) {
            format!("the request has no value called {name}")
        } else if [constants, holes, omitted].iter().filter(|names| names.contains(name)).count() > 1 {
            format!("only one of --constant, --hole and --omit can name {name}")
        } else if omitted.contains(name) && !meant.iter().all(|slot| slot.part.may_be_left_out()) {
            format!("only a cookie or a header can be left out, so take {name} out of the request yourself")
        } else {
            continue;
        };
        return Err(Error::usage(problem));
    }
    Ok(())
}

/// What the author's flags say under a name that `is_its`.
fn chosen(slot: &Slot, options: &DraftOptions, is_its: impl Fn(&str) -> bool) -> Option<Decision> {
    let names = |names: &[String]| names.iter().any(|name| is_its(name));
    let hole = options.holes.iter().map(|flag| renaming(flag)).find(|(name, _)| is_its(name));
    let hole = hole.map(|(_, other)| Decision::Hole(other.unwrap_or(&slot.name).to_owned()));
    let omitted = names(&options.omitted).then_some(Decision::LeftOut);
    names(&options.constants).then_some(Decision::Constant).or(hole).or(omitted)
}

/// The value that `NAME` or `NAME=OTHER` names, and the other name for its hole.
fn renaming(flag: &str) -> (&str, Option<&str>) {
    flag.split_once('=').map_or((flag, None), |(name, other)| (name, Some(other)))
}

/// What HTTP itself says of a value.
fn by_standard(slot: &Slot) -> Option<Decision> {
    match (slot.part, &*slot.key) {
        _ if slot.is_authorization() => Some(Decision::Hole(slot.name.clone())),
        (Part::Scheme, _) if ["bearer", "basic"].contains(&&*slot.text.to_ascii_lowercase()) => {
            Some(Decision::Constant)
        }
        (Part::Header, "content-type") if BODY_TYPES.contains(&&*slot.text) => Some(Decision::Constant),
        (Part::Path, key) if slot.text.is_empty() && !key.contains(';') => Some(Decision::Constant),
        _ => None,
    }
}

fn is_shared(slot: &Slot, others: &[Slot]) -> bool {
    others.iter().any(|other| (other.part, &other.key, &other.text) == (slot.part, &slot.key, &slot.text))
}
