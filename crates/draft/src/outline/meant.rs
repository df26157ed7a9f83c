//! What the author of an outline meant: a total doesn't count, and a limit misses nothing.

use super::token::plain;
use crate::{
    Kind, Pointer, Result,
    check::{Meant, Samples, Spoil},
    interview::Interview,
    totals,
};

pub struct Outlined {
    pub fields: Vec<Pointer>,
    /// What each row with fields says, after its page's index.
    pub rows: Vec<(usize, String)>,
    /// The amounts outside the rows that count.
    pub unread: Vec<String>,
    /// What was decided about a script's JSON.
    pub script: Option<Box<dyn Meant>>,
}

impl Meant for Outlined {
    fn review(&self, interview: &mut Interview, samples: &Samples) -> Result<()> {
        let amounts = Vec::from_iter(self.fields.iter().filter(|it| it.kind == Kind::Amount));
        for Pointer { name, text, .. } in &amounts {
            if interview.is_capped(name) {
                let remedy = "point at one of them with a second amount, and give that a limit too";
                interview.doubt_unread(name, text.clone(), self.unread.clone(), remedy)?;
            }
            let of_customer = |customer: usize| {
                let mut rows = Vec::from_iter(self.rows.iter().filter(|it| it.0 == customer).map(|it| &it.1));
                let offers = samples.offered(customer, name).filter_map(|offer| {
                    let spelling = plain(&offer.found.spelling).replace(char::is_whitespace, " ");
                    let row = rows.iter().position(|it| it.contains(&spelling))?;
                    Some((rows.remove(row).clone(), totals::amount(offer)))
                });
                offers.collect()
            };
            let total = totals::find(&Vec::from_iter((0..samples.pages.len()).map(of_customer)));
            let remedy = format!("call what marks it uncounted, or add --set {name}.total=WORD");
            interview.doubt_place(name, text.clone(), Vec::from_iter(total), &remedy)?;
        }
        let rows = |field: &Pointer| {
            Vec::from_iter(samples.offered(0, &field.name).filter_map(|it| it.rows.first().copied()))
        };
        let with_amounts = Vec::from_iter(amounts.iter().flat_map(|it| rows(it)));
        for other in self.fields.iter().filter(|it| it.kind.describes_amount() && !amounts.is_empty()) {
            if !rows(other).is_empty() && rows(other).iter().all(|it| !with_amounts.contains(it)) {
                interview.doubt_tie(other, amounts[0])?;
            }
        }
        self.script.iter().try_for_each(|it| it.review(interview, samples))
    }

    fn spoils(&self) -> Vec<Spoil> {
        self.script.iter().flat_map(|it| it.spoils()).collect()
    }
}
