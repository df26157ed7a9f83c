//! Pages that do and don't fit what an author recorded, read by honest and by lying provers.

use blindnotary_error::Result;
use blindnotary_http::tape::Tape;
use blindnotary_page::{Edition, PatternKind, Patterns, Quantity, body::Page};
use proptest::prelude::*;

use crate::{harness::*, meaning::never};

const ROW: &str = "<tr class='account'><th><a href='/a/{text}'>{text} ••{digits}</a></th>\
                   <td class='sum'>{value}</td><td>CR</td><td>{markup}</td></tr>";
const TABLE: &str = "<table><tr class=account>\n <th><a href=/a/s3cr3t>Rainy day &bull;&bull;4711</a>\n \
                     <td class=sum>6.00<td> CR <script>x()</script><td><form><button>Pay</button></form></table>";

fn surrounded(selector: &str, patterns: &[&str]) -> impl Fn(&mut Tape) -> Result<String> + use<> {
    among_rows(selector, patterns, &[])
}

/// Reads `selector` on a page like the one that its author `saw`, who left free all that was asked about.
fn surrounded_like(saw: &str, selector: &str) -> impl Fn(&mut Tape) -> Result<String> + use<> {
    let (around, rows) = recorded(saw);
    among_rows(selector, &[&around], &rows)
}

fn among_rows(
    selector: &str,
    patterns: &[&str],
    rows: &[String],
) -> impl Fn(&mut Tape) -> Result<String> + use<> {
    let selector = selector.parse().unwrap();
    let patterns = Patterns::parse(PatternKind::Surroundings, patterns.iter().copied()).unwrap();
    let rows = Patterns::parse(PatternKind::Row, rows.iter().map(String::as_str)).unwrap();
    move |tape| {
        let page = Page::new(HTML);
        let mut reader = page.reader(tape, Edition::LATEST);
        let mut found = reader.select(&selector, Quantity::One)?.remove(0);
        (found.surroundings, found.rows) = (patterns.clone(), rows.clone());
        reader.text(&found)
    }
}

/// Each change to [`TABLE`] that keeps it from fitting [`ROW`].
const CHANGES: [(&str, &str); 10] = [
    ("CR", "DR"),
    ("CR", "CR*"),
    ("CR", ""),
    ("class=sum", "class='sum negative'"),
    ("class=sum", "class=sum style=color:red"),
    ("class=account", "class='account overdrawn'"),
    ("6.00", "<span class=minus>6.00</span>"),
    ("6.00", "6.00<img alt=''>"),
    ("4711", "4711 DR"),
    ("</form>", "</form><td>DR"),
];

#[test]
fn any_change_to_a_recorded_row_is_refused() {
    for (old, new) in CHANGES {
        never(&TABLE.replace(old, new), "surroundings", surrounded("css:.sum", &[ROW]));
    }
}

#[test]
fn what_varies_stays_hidden() {
    let read = surrounded("css:.sum", &["<p>{value}</p>", ROW]);
    assert_eq!(read_every_way(TABLE, &vec![], &read).unwrap(), "6.00");
    let mut plan = Tape::planning(TABLE.as_bytes());
    read(&mut plan).unwrap();
    let hidden = Vec::from_iter(plan.hidden().into_iter().map(|run| &TABLE[run]));
    assert_eq!(hidden, ["s3cr3t", "Rainy day", "4711", "x()", "Pay"]);
    // Letters can't pass for digits by being hidden.
    let other = TABLE.replace("4711", "4 DR");
    assert_eq!(concluded(other.as_bytes(), &plan.hidden(), &read), None);
}

#[test]
fn an_attribute_has_surroundings_too() {
    let read = surrounded("css:b >> @data-sum", &["<p><b data-sum='{value}'>${digits}</b></p>"]);
    assert_eq!(read_every_way("<p><b data-sum=6000>$6,000.00</b>", &vec![], &read).unwrap(), "6000");
    for page in ["<p><b data-sum=6000>-$6,000.00</b>", "<p><b data-sum=6000 data-sign=->$6,000.00</b>"] {
        never(page, "surroundings", &read);
    }
}

#[test]
fn a_value_is_only_the_fields_own_text() {
    let page = "<p><i>DR</i><b>6</b>";
    for pattern in ["<p><i>{value}</i><b>{value}</b></p>", "<p><i>{value}</i>{markup}</p>"] {
        never(page, "surroundings", surrounded("css:b", &[pattern]));
    }
    assert!(read_every_way(page, &vec![], surrounded("css:b", &["<p>{markup}<b>{value}</b></p>"])).is_some());
}

#[test]
fn a_malformed_pattern_is_refused_by_name() {
    let deep = format!("{}{{value}}{}", "<div>".repeat(65), "</div>".repeat(65));
    for (pattern, words) in [
        ("<p>{value}", "malformed"),
        ("<p><b>{value}</p>", "malformed"),
        ("<p>{value}</p></p>", "malformed"),
        ("<p>{value}</p><p></p>", "one element"),
        ("{value}", "one element"),
        ("<p>{text}</p>", "needs {value}"),
        ("<p>{value}{count}</p>", "{count} has no meaning"),
        ("<p>{value} per {digits? 1000}</p>", "{digits? 1000} is undecided"),
        ("<p>{value}{anywhere? x}</p>", "{anywhere?} is undecided"),
        ("<p>{value}{text}</p>", "right after another"),
        ("<p a='{markup}'>{value}</p>", "an attribute has no"),
        ("<p a a>{value}</p>", "twice"),
        ("<td>{value}</td>", "line or row"),
        ("<b>{value}</b>", "line or row"),
        (&deep, "nests 64"),
        (&format!("<p>{{value}}{}</p>", "x".repeat(16 << 10)), "bytes at most"),
    ] {
        let error = Patterns::parse(PatternKind::Surroundings, [pattern]).unwrap_err();
        assert!(error.to_string().contains(words), "{pattern}: {error}");
    }
}

#[test]
fn a_pattern_cannot_keep_a_verifier_busy() {
    let pattern = format!("<p>{}b<b>{{value}}</b></p>", "{text}a".repeat(30));
    let page = format!("<p>{}<b>6</b>", "a".repeat(200));
    let error = surrounded("css:b", &[&pattern])(&mut Tape::open(page.as_bytes())).unwrap_err();
    assert!(error.to_string().contains("too many times"), "{error}");
}

const LOANS: &str = "<main><h1>Ann Lee</h1><div class=box><table id=t><tr><th>Kind<th>Owed\
                     <tr class=loan><th>Car<td class=owed>100<tr class=card><th>Visa 1234<td>7\
                     <tr class=loan><th>Home<td class=owed>200</table></div>\
                     <p>Showing 3 of 3</p><nav></nav></main>";
const OWED: &str = "css:#t .owed";

/// Counts the matches of `selector`, in a list like that of the page that the author `saw`.
fn listed(saw: &str, selector: &str) -> impl Fn(&mut Tape) -> Result<usize> + use<> {
    let (list, rows) = recorded(saw);
    let list = Patterns::parse(PatternKind::List, [&*list]).unwrap();
    let rows = Patterns::parse(PatternKind::Row, rows.iter().map(String::as_str)).unwrap();
    let selector = selector.parse().unwrap();
    move |tape| {
        let page = Page::new(HTML);
        let mut reader = page.reader(tape, Edition::LATEST);
        let matches = reader.select(&selector, Quantity::All)?;
        reader.check_list(&matches, &list, &rows).map(|()| matches.len())
    }
}

#[test]
fn a_list_with_anything_that_its_author_did_not_see_is_refused() {
    let read = listed(LOANS, OWED);
    for (old, new) in [
        ("owed>200", "due>200"),
        ("class=owed", "class=due"),
        ("3 of 3", "3 of 25"),
        ("3 of 3", "3 of 33"),
        ("<nav>", "<nav><a href=?p=2>Older</a>"),
        ("</table>", "</table><button>More</button>"),
        ("<tr class=loan><th>Home<td class=owed>200", "<tr><td colspan=2>Could not load"),
        ("</table>", "<tbody><tr><th>Boat<td>900</table>"),
        ("owed>200", "owed>200<td>CR"),
        ("<main>", "<p>Loans are unavailable</p><main>"),
        ("<th>Owed", "<th>Owed, thousands"),
    ] {
        never(&LOANS.replace(old, new), "isn't as the template's", &read);
    }
    let without = |page: &str, rows: &str, count| page.replace(rows, "").replace("3 of 3", count);
    let one = without(LOANS, "<tr class=loan><th>Car<td class=owed>100", "2 of 2").replace("Ann", "Bo");
    let none = without(&one, "<tr class=loan><th>Home<td class=owed>200", "").replace("2 of 2", "1 of 1");
    for (page, count) in [(LOANS, 2), (&one, 1), (&none, 0)] {
        assert_eq!(read_every_way(page, &vec![], &read), Some(count), "{page}");
    }
}

#[test]
fn a_list_of_any_build_fits_its_own_pattern_and_shows_a_missed_row() {
    for (page, selector, row) in [
        ("<ul id=l><li><b>1</b></ul>", "css:#l b", "<li><b>1</b>"),
        ("<div id=l><div class=r><b>1</b></div></div>", "css:#l b", "<div class=r><b>1</b></div>"),
        ("<dl id=l><dt>Loan<dd><b>1</b></dl>", "css:#l b", "<dt>Loan<dd><b>1</b>"),
        (
            "<table id=l><tbody><tr><td><b>1</b><tbody><tr><td><b>2</b></table>",
            "css:#l b",
            "<tr><td><b>1</b>",
        ),
    ] {
        let read = listed(page, selector);
        assert!(read_every_way(page.replace(row, &row.repeat(3)), &vec![], &read).is_some(), "{page}");
        let missed = row.to_owned() + &row.replace("b>", "i>");
        never(&page.replace(row, &missed), "isn't as the template's", &read);
    }
    let empty = "<table id=t><tr><td>No loans</table>";
    assert_eq!(read_every_way(empty, &vec![], listed(empty, OWED)), Some(0));
    never(&empty.replace("No loans", "Try later"), "isn't as the template's", listed(empty, OWED));
}

#[test]
fn all_of_a_group_of_rows_is_held_to_patterns() {
    let row = "<div class=row><i>Loan</i><b>1</b></div>";
    for group in [
        format!("<div class=card><h3>Loans</h3>{row}</div>"),
        format!("<div class=group>{row}{row}</div>"),
        "<section><table><tr><td><b>1</b></table></section>".to_owned(),
    ] {
        let page = |groups: &str| format!("<div id=l><h2>Debts</h2>{groups}</div>");
        let (start, end) = group.split_at(group.rfind("</").unwrap());
        for saw in [page(&group), page(&group.repeat(2))] {
            let read = listed(&saw, "css:#l b");
            assert!(read_every_way(saw.replace(row, &row.repeat(3)), &vec![], &read).is_some(), "{saw}");
            for more in ["<a>Show all</a>", &row.replace("b>", "u>")] {
                never(
                    &saw.replacen(&group, &format!("{start}{more}{end}"), 1),
                    "isn't as the template's",
                    &read,
                );
            }
        }
    }
}

#[test]
fn a_table_without_rows_needs_no_tbody() {
    let read = listed("<table id=t><tr><td class=owed>1</table>", OWED);
    assert_eq!(read_every_way("<table id=t></table>", &vec![], read), Some(0));
}

#[test]
fn a_written_pattern_keeps_what_may_be_a_flag_a_label_or_a_pager() {
    let table = "<table id=t data-more=0 data-total=2><tr><td class=owed>1<tr><td class=owed>2</table>";
    let page =
        format!("{table}<div><table><tr><td>Page 1 of 1</table><ul>{}</ul></div>", "<li>Item".repeat(40));
    for (old, new) in [("more=0", "more=1"), ("total=2", "total=25"), ("of 1", "of 3")] {
        let changed = page.replace(old, new);
        assert_eq!(read_every_way(changed, &vec![], listed(&page, OWED)), None, "{new}");
    }
    for (page, old, new) in [
        ("<p><img src=/v2/credit.png?t=9f3a7c1e><b id=b>6</b>", "credit", "debit"),
        ("<p><b id=b data-v=6000>6</b> USD", "=6000", "=-6000"),
        ("<table><tr><th>Unit<td>USD<tr><th>Old<td>7<tr><th>Now<td id=b>6</table>", "USD", "MXN"),
        ("<ul><li id=b>6<li>CR</ul>", "CR", "DR"),
        ("<main><h2>Savings</h2><table><tr><td id=b>6</table></main>", "Savings", "Loans"),
        ("<dl><dt>Balance<dd><b id=b>6</b> today</dl>", "Balance", "Owed"),
        ("<div class=credit><h3>Now</h3><p>$<b id=b>6</b></div>", "credit", "debit"),
        ("<table><thead><tr><th>USD<tbody><tr><td>7<tr><td id=b>6</table>", "USD", "MXN"),
    ] {
        let read = surrounded_like(page, "#b");
        let other_customer = page
            .replace("9f3a7c1e", "00zz")
            .replace("6000", "17")
            .replace("<tr><td>7", "")
            .replace("<tr><th>Old<td>7", "");
        assert!(read_every_way(other_customer, &vec![], &read).is_some(), "{page}");
        never(&page.replace(old, new), "surroundings", &read);
    }
}

#[test]
fn nested_groups_cannot_fill_the_stack() {
    let group = format!("<div>{}{{rows}}</div>", "{markup}".repeat(100));
    let [list, rows] =
        [PatternKind::List, PatternKind::Row].map(|kind| Patterns::parse(kind, [&*group]).unwrap());
    let page = format!("<div id=l>{}<b>1</b>", "<div>".repeat(500));
    let (kind, mut tape) = (Page::new(HTML), Tape::open(page.as_bytes()));
    let mut reader = kind.reader(&mut tape, Edition::LATEST);
    let matches = reader.select(&"css:#l b".parse().unwrap(), Quantity::All).unwrap();
    assert!(reader.check_list(&matches, &list, &rows).unwrap_err().to_string().contains("at once"));
}

#[test]
fn a_pattern_cannot_read_a_word_piece_by_piece() {
    let page = "<p><input value=9f86d0-acct4711><b>6</b>";
    let planned = |value: &str| {
        let pattern = format!("<p><input value='{value}'><b>{{value}}</b></p>");
        surrounded("css:b", &[&pattern])(&mut Tape::planning(page.as_bytes()))
    };
    for value in ["9{text}", "{text}8{text}", "{text}1", "{text}-acct4{digits}"] {
        assert!(planned(value).unwrap_err().to_string().contains("piece by piece"), "{value}");
    }
    assert!(planned("{text}-acct{digits}").is_ok());
}

#[test]
fn no_byte_is_disclosed_to_tell_patterns_apart() {
    let page = "<p><i>Savings</i><u>12</u><b>6</b>";
    let pattern = |i: &str, u: &str| format!("<p><i>{{{i}}}</i><u>{{{u}}}</u><b>{{value}}</b></p>");
    let read = |second| surrounded("css:b", &[&pattern("digits", "text"), &pattern("text", second)]);
    assert!(read_every_way(page, &vec![], read("text")).is_some());
    let mut plan = Tape::planning(page.as_bytes());
    assert!(read("digits")(&mut plan).unwrap_err().to_string().contains("differ only in what stays hidden"));
    assert_eq!(&page[plan.hidden().remove(0)], "Savings");
}

proptest! {
    #![proptest_config(config(128))]


    #[test]
    fn no_hiding_makes_a_page_fit(lies in lies(), change in 0..=CHANGES.len(), count in "[23]{1,2}") {
        let (old, new) = CHANGES.get(change).copied().unwrap_or(("CR", "CR"));
        read_every_way(TABLE.replace(old, new), &lies, surrounded("css:.sum", &[ROW]));
        read_every_way(LOANS.replace("of 3", &format!("of {count}")), &lies, listed(LOANS, OWED));
    }
}
