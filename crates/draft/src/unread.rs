//! The figures that a limit doesn't read, anywhere in a template's pages.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use blindnotary_shape::{Freedom, Leeway, Use};

use crate::{
    Beside, Pointer, Result,
    interview::{Interview, shortened},
    outline::may_have_amount,
};

/// How many differently worded figures of one place a question shows.
const MAX_WORDINGS: usize = 40;

/// What the samples have at one place.
#[derive(Clone)]
pub struct Unread(pub Vec<Figure>);

/// A figure of a sample.
#[derive(Clone)]
pub struct Figure {
    pub customer: usize,
    pub text: String,
    /// What stands around it.
    pub around: String,
    /// The bank's own words in that.
    pub wording: String,
}

impl Unread {
    /// The figures at a `freedom` of JSON. Its pages are those of these `customers`.
    pub fn of_json(interview: &Interview, freedom: &Freedom, customers: &[usize]) -> Self {
        let is_unread = |used: &&Use| match &freedom.leeway {
            Leeway::Field(name) => {
                interview.fields[name]["type"] == "amount" && !(used.counts && interview.is_capped(name))
            }
            _ => may_have_amount(&used.value.replace(['{', '}'], " ")),
        };
        let figure = |it: &Use| Figure {
            customer: customers[it.page],
            text: it.value.clone(),
            around: freedom.path.clone(),
            wording: String::new(),
        };
        Self(freedom.uses.iter().filter(is_unread).map(figure).collect())
    }

    /// The longest figure of each wording. Those that most customers have come first.
    fn lines(&self) -> Vec<String> {
        let mut wordings: BTreeMap<&str, Vec<&Figure>> = BTreeMap::new();
        self.0.iter().for_each(|it| wordings.entry(&it.wording).or_default().push(it));
        let mut wordings = Vec::from_iter(wordings.into_values());
        wordings
            .sort_by_cached_key(|all| Reverse(BTreeSet::from_iter(all.iter().map(|it| it.customer)).len()));
        let longest = wordings.iter().filter_map(|all| all.iter().max_by_key(|it| (it.text.len(), &it.text)));
        let mut lines =
            Vec::from_iter(longest.map(|it| format!("{} in: {}", shortened(&it.text), it.around)));
        if let Some(more @ 1..) = lines.len().checked_sub(MAX_WORDINGS) {
            lines.splice(MAX_WORDINGS.., [format!("({more} more in that place)")]);
        }
        lines
    }
}

/// Asks whether the limit on a `field` may leave out the `unread` figures, if there are any. Every place is shown.
pub fn review(
    interview: &mut Interview,
    Pointer { name, text, .. }: &Pointer,
    unread: &[Unread],
) -> Result<()> {
    let mut seen = BTreeSet::new();
    let other_rows =
        Vec::from_iter(unread.iter().flat_map(Unread::lines).filter(|it| seen.insert(it.clone())));
    let rows = Beside::of_rows(format!("{name}.unread"), text.clone(), Vec::new());
    if other_rows.is_empty() {
        interview.settle(&rows.name);
        return Ok(());
    }
    interview.doubt(
        Beside { other_rows, ..rows },
        &format!("the limit on {name} leaves out these figures, of which none may be a debt"),
        "point at one of them with a second amount, and give that a limit too",
    )
}
