//! Each way in which a table may fall short of the true and whole list.

use super::SETTLING_DAYS;

/// Why a table isn't proved whole, or can't be relied on at all. Each variant's message says what it means. A row's
/// number counts from 1 over all pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum Gap {
    #[error("its pages or rows are of different accounts")]
    Accounts,
    #[error("its period lies ahead, and hasn't ended")]
    Ahead,
    #[error("a row is dated outside the period")]
    Outside,
    #[error("row {0} {1}")]
    Row(usize, Flaw),
    #[error("it lacks a line that its template lists under `no_payments`, which may now pass for a payment")]
    NoLine,
    #[error("two pages have one payment's id, day and amount, in rows that differ")]
    Twins,
    #[error(
        "its rows have no id, and two pages have equal rows or a position for their cursor, so one may count twice"
    )]
    Shifting,
    #[error("the bank counts {stated} rows, and the pages have {found}")]
    Count { stated: usize, found: usize },
    #[error("its rows don't add up to the bank's running balance")]
    Chain,

    #[error("its template doesn't claim that it is whole")]
    Partial,
    #[error(
        "the bank gives neither a count of all rows nor opening and closing balances, so a customer's setting could \
         shorten it. Its template must say \"partial\": true"
    )]
    Unbounded,
    #[error("its page has another list, and its template doesn't say \"no_other_payments\": true")]
    OtherList,
    #[error("its request has a value of the borrower's choice, which could filter the rows")]
    Chosen,
    #[error("its period hasn't ended")]
    Unfinished,
    #[error(
        "its period ended less than {SETTLING_DAYS} days ago, so rows could have moved between its pages"
    )]
    Open,
    #[error("two rows have one id")]
    SameRow,
    #[error("its pages disagree on the number of rows")]
    Counts,
    #[error("the list goes on after its last page")]
    GoesOn,
    #[error("it has as many rows as the longest page that the bank is known to give, so there may be more")]
    Full,
    #[error(
        "it came without a length, and a payment could spell its last line, so it may have been cut there"
    )]
    Cut,
    #[error("its cursor is only a page's number or a row's, so it needs the bank's count")]
    Numbered,
    #[error("a page without rows doesn't say which account it is of")]
    Unnamed,
    #[error("its rows don't add up to the bank's balances")]
    Balances,
}

/// How a row contradicts what its template declares. Each variant's message ends a sentence about that row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum Flaw {
    #[error("has money out with another sign than the template declares, so it may have gone either way")]
    Sign,
    #[error("has an amount with more decimals than the template declares")]
    Decimals,
    #[error("has something unreadable, or no key, where an amount should be")]
    Unread,
    #[error("has a status that the template lists under neither `counted` nor `uncounted`")]
    Status,
    #[error("has the words of a line that is no payment, as another row has, so either may be a payment")]
    Line,
}

impl Gap {
    /// Whether it only means that rows may be missing. A template that says `partial` accepts such a gap, and no other.
    pub fn is_omission(self) -> bool {
        match self {
            Self::Accounts
            | Self::Ahead
            | Self::Outside
            | Self::Row(..)
            | Self::NoLine
            | Self::Twins
            | Self::Shifting
            | Self::Chain => false,
            Self::Count { stated, found } => found < stated,
            Self::Partial
            | Self::Unbounded
            | Self::OtherList
            | Self::Chosen
            | Self::Unfinished
            | Self::Open
            | Self::SameRow
            | Self::Counts
            | Self::GoesOn
            | Self::Full
            | Self::Cut
            | Self::Numbered
            | Self::Unnamed
            | Self::Balances => true,
        }
    }
}
