//! An edit as a [`NewName`], which is how proofs, reports and amendments hold every change of a page.
//!
//! The place is that of the outline and the edit's number, as in `/requests/0/outline#37`. The name is `add MARKUP`,
//! `omit COUNT` or `swap MARKUP`, after `taken ` if a taken row may have it.

use super::{Change, Edit};
use crate::NewName;

const TAKEN: &str = "taken ";

impl Edit {
    /// The name under which a proof states it.
    pub fn name(&self) -> NewName {
        let change = match &self.change {
            Change::Add(markup) => format!("add {markup}"),
            Change::Omit(count) => format!("omit {count}"),
            Change::Swap(markup) => format!("swap {markup}"),
        };
        NewName {
            place: format!("/requests/{}/outline#{}", self.request, self.place),
            name: if self.in_taken_row { format!("{TAKEN}{change}") } else { change },
        }
    }
}

impl NewName {
    /// The edit that has exactly this [name](Edit::name), if any has.
    pub fn edit(&self) -> Option<Edit> {
        let (request, place) = self.place.strip_prefix("/requests/")?.split_once("/outline#")?;
        let taken = self.name.strip_prefix(TAKEN);
        let change = match taken.unwrap_or(&self.name).split_once(' ')? {
            ("add", markup) => Change::Add(markup.to_owned()),
            ("omit", count) => Change::Omit(count.parse().ok()?),
            ("swap", markup) => Change::Swap(markup.to_owned()),
            _ => return None,
        };
        let edit = Edit {
            request: request.parse().ok()?,
            place: place.parse().ok()?,
            change,
            in_taken_row: taken.is_some(),
        };
        (edit.name() == *self).then_some(edit)
    }

    /// If it is an edit, the one that also allows it in a taken row. Whoever accepts that has accepted this.
    pub fn in_taken_row(&self) -> Option<Self> {
        Some(Edit { in_taken_row: true, ..self.edit()? }.name())
    }
}
