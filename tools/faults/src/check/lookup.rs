//! Questions about a record that several checkers ask.

use std::collections::HashMap;

use blindnotary_trust::SessionId;

use crate::record::{Fault, Line, Ms};

/// The first entry of this kind for each session.
pub(super) fn by_session<'a>(dump: &'a [Line], kind: &str) -> HashMap<SessionId, &'a Line> {
    dump.iter()
        .rev()
        .filter(|line| line.counts_as(kind))
        .filter_map(|line| Some((line.session?, line)))
        .collect()
}

/// Whether something was both asked and answered while a fault was in force.
pub(super) fn is_within(fault: &Fault, asked: Option<Ms>, answered: Option<Ms>) -> bool {
    asked.is_some_and(|asked| asked >= fault.from) && answered.is_some_and(|answered| answered < fault.to)
}
