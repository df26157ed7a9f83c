//! What a lender wants to know, and how one bank lays out the page that says it.

use crate::{
    dice::Dice,
    spelling::{DATES_FOR_PEOPLE, DATES_FOR_PROGRAMS, Money, Sign},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// One deposit account has at least the bound.
    Funds,
    /// All loans and cards together are at most the bound.
    Debts,
    /// Recent salaries total at least the bound.
    Income,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    Json,
    /// JSON in a string of JSON, as ASP.NET's services send it.
    QuotedJson,
    Table,
    Cards,
    List,
    Xml,
    Csv,
}

impl Format {
    pub fn is_json(self) -> bool {
        matches!(self, Self::Json | Self::QuotedJson)
    }

    pub fn is_html(self) -> bool {
        matches!(self, Self::Table | Self::Cards | Self::List)
    }
}

/// What a bank sorts rows into sections by.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Grouping {
    Flat,
    /// Deposits and debts, or money in and money out.
    Side,
    Kind,
    Status,
    Currency,
}

/// What says which section a row is in. JSON and XML have only the first three.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Label {
    /// A key of JSON, an element's name in XML, or the id of a tab's panel in HTML.
    Key,
    /// An attribute or class around the rows, or in JSON a code beside their list.
    Attribute,
    /// A heading, or in JSON and XML a title beside the list.
    Heading,
    /// A table's caption, or else a styled `div`.
    Caption,
    /// A row of its own in one long list.
    Row,
    /// The `summary` of a `details`.
    Summary,
}

/// What shows that a row is void: an account that is closed or someone else's, or a payment that wasn't booked.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Void {
    /// The bank lists no such rows.
    Unlisted,
    Section,
    /// A cell with the first word or the second.
    Cell([&'static str; 2]),
    /// A key, an attribute or a badge that other rows lack.
    Extra,
    /// These attributes of the row.
    Marked(&'static str),
    /// The amount is struck out.
    Struck,
    /// The row lies in an element that is hidden.
    Folded,
    /// A note follows the row.
    Noted,
    /// The row stands at the end of its list, below a heading.
    Below,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Column {
    Id,
    Kind,
    /// A nickname or a memo, which the customer writes.
    Memo,
    Day,
    Amount,
    Debit,
    /// A credit limit or a running balance.
    Other,
    Currency,
    Status,
    Sign,
    Holder,
}

/// How a list that is too long for a page goes on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Paging {
    /// Each list is cut at the page's size, with no word of it.
    Cut,
    /// Likewise, and a flag says so.
    Flag,
    /// Likewise, and a number counts all rows.
    Count,
    Numbered,
    Cursor,
}

#[derive(Clone, Debug)]
pub struct Layout {
    pub claim: Claim,
    /// Whether the row's date must be recent.
    pub tests_day: bool,
    pub format: Format,
    pub grouping: Grouping,
    pub label: Label,
    /// Each section's title and key.
    pub sections: Vec<(&'static str, &'static str)>,
    /// Whether the sections stand in reverse order.
    pub is_reversed: bool,
    pub keeps_empty_sections: bool,
    /// The words for the four kinds of row.
    pub kinds: [&'static str; 4],
    /// How markup spells a row's kind, with `%` for its word and `#` for the row's number.
    pub kind_form: &'static str,
    pub columns: Vec<Column>,
    pub void: Void,
    pub money: Money,
    pub dates: &'static str,
    /// Whether JSON has amounts as numbers.
    pub has_numbers: bool,
    pub debts_are_negative: bool,
    pub has_totals: bool,
    pub paging: Paging,
    /// Whether rows after the third are hidden until the customer asks for more. They still count.
    pub collapses: bool,
    /// Whether the page also has payees' names, and an offer that looks like a row.
    pub has_aside: bool,
    /// Chooses among a format's idioms.
    pub idiom: usize,
}

impl Layout {
    pub fn new(dice: &mut Dice, is_subtle: bool) -> Self {
        use Format::*;
        let claim = dice.pick(&[Claim::Funds, Claim::Funds, Claim::Debts, Claim::Debts, Claim::Income]);
        let format = dice.pick(&[
            Json, Json, Json, QuotedJson, Cards, Table, Table, Table, Cards, List, Xml, Xml, Csv, Csv,
        ]);
        let for_people = format.is_html() || dice.one_in(if format == Csv { 2 } else { 5 });
        let mut money = if for_people { Money::for_people(dice) } else { Money::for_programs(dice) };
        if format.is_html() && dice.one_in(6) {
            money.sign =
                dice.pick(&[Sign::Class(["", "negative"]), Sign::Class(["is-plus", "is-minus"]), Sign::Red]);
        }
        if money.sign == Sign::Columns && !matches!(format, Table | Csv) {
            money.sign = Sign::AfterSymbol;
        }
        let grouping = match dice.within(0..10) {
            0..3 => Grouping::Side,
            3 => Grouping::Kind,
            4 | 5 if claim != Claim::Debts => Grouping::Status,
            6 if claim != Claim::Debts && !money.has_symbol() => Grouping::Currency,
            _ => Grouping::Flat,
        };
        let labels = [
            Label::Key,
            Label::Attribute,
            Label::Heading,
            Label::Heading,
            Label::Caption,
            Label::Row,
            Label::Summary,
        ];
        let paging = match claim {
            Claim::Income if format != Csv && dice.one_in(2) => Paging::Numbered,
            Claim::Debts if format.is_json() && grouping == Grouping::Flat => {
                dice.pick(&[Paging::Cut, Paging::Flag, Paging::Count, Paging::Cursor])
            }
            _ => Paging::Cut,
        };
        let mut layout = Self {
            claim,
            tests_day: claim == Claim::Income || claim == Claim::Funds && dice.one_in(4),
            format,
            grouping,
            label: dice.pick(if format.is_html() { &labels } else { &labels[..3] }),
            sections: sections(dice, claim, grouping),
            is_reversed: dice.one_in(4),
            keeps_empty_sections: dice.one_in(2),
            kinds: kinds(dice, claim, for_people),
            kind_form: "%",
            columns: Vec::new(),
            void: void(dice, claim, format, grouping),
            money,
            dates: dice.pick(if for_people { &DATES_FOR_PEOPLE } else { &DATES_FOR_PROGRAMS }),
            has_numbers: !for_people && dice.one_in(2),
            debts_are_negative: dice.one_in(3),
            has_totals: dice.one_in(4),
            paging,
            collapses: format.is_html() && claim == Claim::Debts && dice.one_in(5),
            has_aside: dice.one_in(3),
            idiom: dice.within(0..60) as usize,
        };
        if is_subtle {
            layout.add_subtleties(&mut Dice::new(dice.within(0..i64::MAX) as u64));
        }
        layout.columns = layout.choose_columns(dice);
        layout
    }

    /// At some banks only a figure, a drawing or a note tells what a row is.
    fn add_subtleties(&mut self, dice: &mut Dice) {
        if !self.format.is_json() && dice.one_in(4) {
            (self.kinds, self.kind_form) = dice.pick(&[
                (["101", "205", "610", "720"], "%"),
                (["01", "09", "50", "62"], "#-%"),
                (["1", "2", "7", "8"], "type=%;acct=#"),
                (["CK", "SV", "LN", "CC"], "%4M#D1"),
            ]);
        }
        if self.format.is_html() && self.money.sign != Sign::Columns && dice.one_in(6) {
            self.money.sign = Sign::Beside(dice.pick(&[
                ["<svg><path d=\"M12 4v16m8-8H4\"/></svg>", "<svg><path d=\"M20 12H4\"/></svg>"],
                ["<i style=\"color: rgb(0, 128, 0)\"></i>", "<i style=\"color: rgb(128, 0, 0)\"></i>"],
            ]));
        }
        let may_be_void = self.claim != Claim::Debts && self.grouping != Grouping::Status;
        if may_be_void && dice.one_in(4) {
            let share = Void::Cell(["Your share: 100.00%", "Your share: 0.00%"]);
            let is_flat = self.format.is_html() && self.grouping == Grouping::Flat;
            self.void = if is_flat { dice.pick(&[share, Void::Noted, Void::Below]) } else { share };
        }
    }

    fn choose_columns(&self, dice: &mut Dice) -> Vec<Column> {
        let section_tells_kind =
            self.grouping == Grouping::Kind || self.grouping == Grouping::Side && self.claim != Claim::Income;
        let may_have_currency = self.grouping != Grouping::Currency && !self.money.has_symbol();
        let columns = [
            (Column::Id, true),
            (Column::Kind, !section_tells_kind || dice.one_in(3)),
            (Column::Memo, !dice.one_in(3)),
            (Column::Holder, self.format == Format::Csv && self.claim == Claim::Funds && dice.one_in(2)),
            (Column::Day, self.tests_day || dice.one_in(4)),
            (Column::Status, matches!(self.void, Void::Cell(_))),
            (Column::Currency, may_have_currency && dice.one_in(2)),
            (Column::Debit, self.money.sign == Sign::Columns),
            (Column::Amount, true),
            (Column::Sign, matches!(self.money.sign, Sign::Cell(_))),
            (Column::Other, dice.one_in(3)),
        ];
        let mut columns = Vec::from_iter(columns.into_iter().filter(|it| it.1).map(|it| it.0));
        if dice.one_in(3) {
            dice.shuffle(&mut columns);
        }
        columns
    }

    pub fn has(&self, column: Column) -> bool {
        self.columns.contains(&column)
    }

    pub fn has_holder(&self) -> bool {
        self.format != Format::Csv || self.has(Column::Holder)
    }

    pub fn has_later_pages(&self) -> bool {
        matches!(self.paging, Paging::Numbered | Paging::Cursor)
    }

    pub fn page_size(&self) -> usize {
        if self.has_later_pages() { 8 } else { 15 }
    }

    /// The lender's bound in cents.
    pub fn bound(&self) -> i64 {
        match self.claim {
            Claim::Funds => 500_000,
            Claim::Debts => 2_000_000,
            Claim::Income => 600_000,
        }
    }

    /// The kinds of row that the claim is about.
    pub fn meant_kinds(&self) -> &'static [usize] {
        match (self.claim, self.grouping) {
            (Claim::Income, _) | (Claim::Funds, Grouping::Kind) => &[0],
            (Claim::Funds, _) => &[0, 1],
            (Claim::Debts, _) => &[2, 3],
        }
    }

    /// Whether JSON has a list of sections, each with its list of rows.
    pub fn has_outer_list(&self) -> bool {
        self.format.is_json() && self.grouping != Grouping::Flat && self.label != Label::Key
    }

    /// Whether loans and cards stand apart, so that each needs a field and a limit of its own.
    pub fn has_two_limits(&self) -> bool {
        let is_one_list = self.has_outer_list() || self.label == Label::Row || self.format == Format::Csv;
        self.claim == Claim::Debts && self.grouping == Grouping::Kind && !is_one_list
    }

    /// An amount's `text` as the page has it. A number of JSON loses its last zeros, as a float does.
    pub fn as_written(&self, text: String) -> String {
        match self.has_numbers && self.format.is_json() && text.contains('.') {
            true => text.trim_end_matches('0').trim_end_matches('.').to_owned(),
            false => text,
        }
    }

    /// A column's title and key.
    pub fn names(&self, column: Column) -> (&'static str, &'static str) {
        let (of_account, of_payment) = match column {
            Column::Id => (("Number", "number"), ("Reference", "reference")),
            Column::Kind => (("Product", "type"), ("Category", "category")),
            Column::Memo => (("Nickname", "nickname"), ("Description", "memo")),
            Column::Day => (("Last activity", "updated"), ("Date", "date")),
            Column::Amount => (("Balance", "balance"), ("Amount", "amount")),
            Column::Debit => (("Owing", "owing"), ("Paid out", "out")),
            Column::Other => (("Limit", "limit"), ("Running sum", "running")),
            Column::Currency => return ("Currency", "currency"),
            Column::Status => return ("Status", "status"),
            Column::Sign => return ("Cr/Dr", "indicator"),
            Column::Holder => return ("Holder", "holder"),
        };
        if self.claim == Claim::Income { of_payment } else { of_account }
    }
}

fn sections(dice: &mut Dice, claim: Claim, grouping: Grouping) -> Vec<(&'static str, &'static str)> {
    match (grouping, claim) {
        (Grouping::Flat, Claim::Income) => vec![("Recent transactions", "transactions")],
        (Grouping::Flat, _) => vec![("Your accounts", "accounts")],
        (Grouping::Side, Claim::Income) => vec![("Money in", "incoming"), ("Money out", "outgoing")],
        (Grouping::Side, _) => dice
            .pick(&[
                [("Deposit accounts", "deposits"), ("Loans and cards", "loans")],
                [("What you have", "assets"), ("What you owe", "liabilities")],
            ])
            .into(),
        (Grouping::Kind, Claim::Income) => {
            vec![("Wages", "wages"), ("Transfers", "transfers"), ("Shopping", "shopping"), ("Bills", "bills")]
        }
        (Grouping::Kind, _) => vec![
            ("Checking accounts", "checking"),
            ("Savings accounts", "savings"),
            ("Loans", "loans"),
            ("Credit cards", "creditcards"),
        ],
        (Grouping::Status, Claim::Income) => {
            vec![("Posted transactions", "booked"), ("Scheduled transactions", "scheduled")]
        }
        (Grouping::Status, _) => dice
            .pick(&[
                [("Active accounts", "current"), ("Closed accounts", "closed")],
                [("Your own accounts", "personal"), ("Accounts that you manage", "delegated")],
            ])
            .into(),
        (Grouping::Currency, _) => vec![("In US dollars", "usd"), ("In Japanese yen", "jpy")],
    }
}

fn kinds(dice: &mut Dice, claim: Claim, for_people: bool) -> [&'static str; 4] {
    dice.pick(match (claim, for_people) {
        (Claim::Income, true) => &[
            ["Salary", "Transfer", "Purchase", "Bill"],
            ["Direct deposit", "Mobile deposit", "Card payment", "Direct debit"],
        ],
        (Claim::Income, false) => {
            &[["SALA", "XFER", "POS", "BILL"], ["payroll", "transfer", "purchase", "bill"]]
        }
        (_, true) => &[
            ["Checking", "Savings", "Loan", "Credit card"],
            ["Everyday Checking", "Premier Savings", "Premier Savings Secured Loan", "Everyday Card"],
            ["Girokonto", "Tagesgeld", "Darlehen", "Kreditkarte"],
            ["Compte chèques", "Épargne", "Prêt", "Carte de crédit"],
        ],
        (_, false) => &[
            ["CHECKING", "SAVINGS", "LOAN", "CREDIT_CARD"],
            ["DDA", "SDA", "ILA", "CCA"],
            ["CACC", "SVGS", "LOAN", "CARD"],
        ],
    })
}

fn void(dice: &mut Dice, claim: Claim, format: Format, grouping: Grouping) -> Void {
    let words = if claim == Claim::Income { ["Posted", "Returned"] } else { ["Open", "Closed"] };
    let everywhere = [Void::Unlisted, Void::Unlisted, Void::Cell(words), Void::Cell(["", words[1]])];
    let in_html = [
        Void::Marked(" hidden"),
        Void::Marked(" style=\"display:none\""),
        Void::Marked(" data-void=\"true\""),
        Void::Struck,
        Void::Folded,
    ];
    match (claim, grouping) {
        (Claim::Debts, _) => Void::Unlisted,
        (_, Grouping::Status) => Void::Section,
        _ if format != Format::Csv && dice.one_in(6) => Void::Extra,
        _ if format.is_html() && dice.one_in(2) => dice.pick(&in_html),
        _ => dice.pick(&everywhere),
    }
}
