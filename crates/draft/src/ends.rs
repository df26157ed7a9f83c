//! A sign of a list's end counts only if the samples have shown it to work, in a table and in a hidden list alike.
//!
//! Without such a sign, a list is whole only if it is shorter than a page that the bank was seen to give.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_shape::whole::{Tally, is_position, may_be_positions};
use blindnotary_template::Template;
use serde_json::{Map, Value, json};

use crate::{Answers, Beside, Draft, Error, Question, Result, file, interview::Interview};

/// The key of a request whose lists have passed these checks.
pub const WHOLE: &str = "no_missing_rows";

/// What the samples have shown of the lists' ends.
#[derive(Debug, Default)]
pub struct Ends {
    /// What the author should know.
    pub notes: Vec<String>,
    /// The customers, from 0, whose lists are too long for a proof. They show where the bank cuts a list, and need not fit.
    pub too_long: BTreeSet<usize>,
}

/// One list's tally on each page, by the pages' customers.
type Pages<'a> = BTreeMap<usize, Vec<&'a Tally>>;

impl Draft {
    /// Holds each list that is to be whole to what the samples show. `customers` has the tallies of all pages of each, in
    /// order. It gives the questions that must be answered first, and then changes nothing.
    pub fn settle_ends(
        &mut self,
        customers: &[Vec<Tally>],
        answers: &Answers,
    ) -> Result<Result<Ends, Vec<Question>>> {
        let mut lists: BTreeMap<(usize, &str), Pages> = BTreeMap::new();
        for (customer, tally) in
            customers.iter().enumerate().flat_map(|(at, all)| all.iter().map(move |it| (at, it)))
        {
            lists.entry((tally.request, &tally.place)).or_default().entry(customer).or_default().push(tally);
        }
        let (mut file, mut ends, mut questions) = (self.file.clone(), Ends::default(), Vec::new());
        for ((request, place), pages) in lists {
            let mut interview = Interview::new(answers, request, Map::new());
            interview.has_pages = file["requests"][request].get("pages").is_some();
            let Some(keys) = file.pointer_mut(place) else { continue };
            ends.too_long.extend(settle(&mut interview, keys, &pages)?);
            if keys["take"] != "some" {
                file["requests"][request][WHOLE] = true.into();
            }
            ends.notes.extend(interview.notes);
            questions.extend(interview.questions);
            self.applied.extend(interview.applied);
        }
        if !questions.is_empty() {
            return Ok(Err(questions));
        }
        self.file = file;
        Ok(Ok(ends))
    }

    /// The unbounded template, in which the request with this index asks for the days `from` and `to`. There is none if its
    /// period is no pair of inputs.
    pub fn for_period(&self, request: usize, [from, to]: [&str; 2]) -> Result<Option<Template>> {
        let mut file = self.with_fields(&self.file)?;
        for (key, day) in [("from", from), ("to", to)] {
            let input = file["requests"][request]["table"][key]
                .as_str()
                .and_then(|it| it.strip_prefix("{{")?.strip_suffix("}}"));
            let Some(input) = input.map(str::to_owned) else { return Ok(None) };
            file["values"][input] = day.into();
        }
        file::without_bounds(&file.to_string()).map(Some)
    }

    /// Asks whether the period of the table of `request` may rest on its author's word, since no second one was fetched.
    pub fn doubt_period(&mut self, request: usize, cause: &str, answers: &Answers) -> Result<Vec<Question>> {
        let mut interview = Interview::new(answers, request, Map::new());
        let problem = format!(
            "nothing shows that the bank heeds the period's two days, since {cause}. If it ignores one, a table is called \
             whole for days that were never fetched"
        );
        let rows = Beside::of_rows("table.period".to_owned(), "from, to".to_owned(), Vec::new());
        interview.doubt(rows, &problem, "change that, or set table.partial=true")?;
        self.applied.extend(interview.applied);
        Ok(interview.questions)
    }
}

/// Settles the end of the list or the table that has these `keys`, and gives the customers whose lists are too long.
fn settle(interview: &mut Interview, keys: &mut Value, pages: &Pages) -> Result<Vec<usize>> {
    let firsts = Vec::from_iter(pages.values().map(|it| it[0]));
    let (own, is_table) = (firsts[0], keys.get("take").is_none());
    let name = if is_table { "table".to_owned() } else { own.name() };
    if interview.has_pages {
        let ids = pages.values().map(|it| it.iter().flat_map(|it| &it.ids).map(String::as_str).collect());
        doubt_ids(interview, &name, &Vec::from_iter(ids))?;
    }
    if keys["take"] == "some" {
        return Ok(Vec::new());
    }
    if !is_table {
        check_cursors(interview, &name, &firsts)?;
        interview.doubt(
            Beside::of_rows(format!("{name}.filtered"), name.clone(), Vec::new()),
            "a filter that the bank keeps with a login, such as \"small loans only\", may hide rows from the list and from \
             all that shows its end",
            "set each filter on the bank's page, and use a request that still gives every row",
        )?;
    }
    // A table's limit is on the rows of all its pages.
    let lengths = pages.values().map(|it| it.iter().map(|it| it.rows));
    let lengths =
        Vec::from_iter(lengths.map(|it| if is_table { it.sum() } else { it.max().unwrap_or_default() }));
    let longest = lengths.iter().copied().max().unwrap_or_default();
    let size = keys["end"]["fewer_than"].as_u64().map(|it| it as usize);
    let most = keys["most"].as_u64().filter(|_| !own.skips).map_or(usize::MAX, |it| it as usize);
    let counts_more = |tally: &Tally| tally.count > Some(tally.rows);
    let counts_more_somewhere = firsts.iter().any(|it| counts_more(it));
    let is_shown = match size {
        Some(size) => longest >= size,
        // A draft fails unless some sample of such a table has a second page.
        None if is_table && interview.has_pages => is_uncapped(interview, longest)?,
        None if is_table && sums_itself(keys) => counts_more_somewhere || is_uncapped(interview, longest)?,
        // A flag says for itself what it means.
        None => own.count.is_none() || counts_more_somewhere,
    };
    let is_too_long = |tally: &Tally| {
        !interview.has_pages
            && (counts_more(tally) || size.is_some_and(|it| tally.rows >= it) || tally.rows > most)
    };
    // A count that no sample's rows reach may count something else.
    let some_fit = !firsts.iter().all(|it| is_too_long(it));
    let too_long = Vec::from_iter(pages.iter().filter(|it| some_fit && is_too_long(it.1[0])).map(|it| *it.0));
    if is_shown {
        return Ok(too_long);
    }
    let rows =
        |topic: &str| Beside::of_rows(format!("{name}.{topic}"), format!("{longest} rows"), Vec::new());
    if is_table && !interview.has_pages && !sums_itself(keys) {
        interview.doubt(
            rows("unpaged"),
            "no sample's count is above its page's rows, so it may count only that page. If a customer can set the size of \
             a page at the bank, a list that is cut short passes for whole",
            "add a customer whose list doesn't fit on one page, or set table.partial=true",
        )?;
    }
    let mut limit = longest;
    let are_alike = lengths.iter().all(|&it| it == longest);
    // A bank may have only so many sections, and then no sample can have more.
    if own.is_outer && (are_alike || size == Some(longest + 1)) {
        let problem = format!(
            "no sample has more than {longest} rows in {name}, and that many count as whole, though the bank may cut it there"
        );
        interview.doubt(rows("fixed"), &problem, "add a customer who has more")?;
        limit += 1;
    } else if longest < 2 || are_alike {
        return Err(Error(format!(
            "nothing shows that the bank gives a list as long as {} at once, so no sample's list could be \
             proved whole in {name}. Add a customer with a long list, the longer the better",
            longest + 1
        )));
    } else if longest <= most {
        interview.notes.push(format!(
            "warning: no sample shows where the bank cuts {name}, so a customer with {longest} or more rows gets no proof. \
             Draft with a customer who has a longer list, best one that fills a page."
        ));
    }
    match size {
        _ if is_table => {
            keys["fewer_than"] = keys["fewer_than"].as_u64().map_or(limit, |it| limit.min(it as usize)).into()
        }
        None if !own.skips => keys["most"] = most.min(limit - 1).into(),
        _ => keys["end"] = json!({"fewer_than": limit}),
    }
    Ok(too_long)
}

/// Whether the `table` has a file's own count, or balances. Those show that the export arrived whole, though the bank
/// may have cut the period short before it wrote them.
fn sums_itself(table: &Value) -> bool {
    table.get("csv").is_some() || table.to_string().contains("\"{opening}\"")
}

/// Whether the author knows that the bank never cuts an export, of which the samples' `longest` has so many rows.
fn is_uncapped(interview: &mut Interview, longest: usize) -> Result<bool> {
    let text = "Many banks cut an export or a search at some number of rows, and then count and add up only those. A borrower can fill \
                it with small payments. Does this bank?";
    let choices = vec![
        (
            "maybe".to_owned(),
            format!("it does, or you don't know. Only a list of fewer than {longest} rows is whole"),
        ),
        (
            "never".to_owned(),
            "you have checked that it gives every row of the period, however many".to_owned(),
        ),
    ];
    let name = interview.full_name("table.capped");
    match interview.answer(name.clone(), text.to_owned(), choices) {
        Some("maybe") => Ok(false),
        Some("never") | None => Ok(true),
        Some(_) => Err(Error(format!("{name} must be maybe or never"))),
    }
}

/// Asks about the ids of the list `name`, which has several pages, if those of the `customers` may be only positions.
pub(crate) fn doubt_ids(interview: &mut Interview, name: &str, customers: &[Vec<&str>]) -> Result<()> {
    if !may_be_positions(customers) {
        return Ok(());
    }
    let examples = Vec::from_iter(customers.iter().map(|ids| ids[..ids.len().min(3)].join(", ")));
    interview.doubt(
        Beside::of_rows(format!("{name}.positions"), name.to_owned(), examples),
        "the ids count up or are shared by customers, so they may be positions that change with the rows' order. A \
         borrower could then show one payment twice",
        "take an id that stays with its payment, or use a request that lists all rows on one page",
    )
}

/// Fails if the cursors after the customers' first pages count pages or rows, however they are spelled.
fn check_cursors(interview: &mut Interview, name: &str, firsts: &[&Tally]) -> Result<()> {
    let cursors = Vec::from_iter(firsts.iter().filter_map(|it| Some((it.cursor.as_deref()?, it.rows))));
    let is_shared = BTreeSet::from_iter(cursors.iter().map(|it| it.0)).len() < cursors.len();
    match cursors[..] {
        [(cursor, _), ..] if is_shared || cursors.iter().any(|&(cursor, rows)| is_position(cursor, rows)) => Err(Error(format!(
            "the cursor {cursor:?} is only the number of a page or a row, since it is small or two customers have it. A \
             row of {name} can then move to an earlier page between two requests, and go unseen. Use a request of one page"
        ))),
        [(cursor, _)] => interview.doubt(
            Beside::of_rows(format!("{name}.cursor"), cursor.to_owned(), Vec::new()),
            "only one customer has a cursor, so it may spell the number of a page or a row. A row could then move to an \
             earlier page between two requests, and go unseen",
            "add another customer with several pages",
        ),
        _ => Ok(()),
    }
}
