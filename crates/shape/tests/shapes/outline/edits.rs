//! The edits that an honest borrower finds, and those that a cheater would like.

use std::collections::BTreeSet;

use blindnotary_shape::outline::{Change, Edit, MAX_EDIT_BYTES, MAX_EDITS};
use blindnotary_shape::{Fault, Unmet};
use serde_json::json;

use super::{Rig, all, one, spelled};

const OUTLINE: &str = r#"<html><nav>{skip}</nav>
<h1 class="title">Your accounts</h1>
<p>Hello {holder}</p>
<aside>Try our app</aside>
<table>{rows accounts}
 <tr class="deposit" data-n="{digits}"><td>{text}</td><td>{funds}</td><td>USD</td></tr>
{end}</table></html>"#;

const PAGE: &str = r#"<html><nav>Home</nav><h1 class="title">Your accounts</h1><p>Hello Ada</p><aside>Try our app</aside>
<table><tr class="deposit" data-n="1"><td>Rent</td><td>$1.00</td><td>USD</td></tr>
<tr class="deposit" data-n="2"><td>Trip</td><td>$6,000.00</td><td>USD</td></tr></table></html>"#;

fn add(markup: &str) -> Change {
    Change::Add(markup.into())
}

fn swap(markup: &str) -> Change {
    Change::Swap(markup.into())
}

impl Rig {
    /// The rig with the edits that `page` needs, after checking that it needs them and then has a proof.
    #[track_caller]
    pub fn mended(&self, page: &str) -> Self {
        self.refuses(page);
        let edits =
            self.shape.find_edits(&self.pages(page.as_bytes())).unwrap_or_else(|it| panic!("{it}: {page}"));
        let edited = self.edited(&edits).unwrap();
        edited.accepts(page);
        edited
    }

    pub fn changes(&self) -> Vec<(Change, bool)> {
        self.shape.edits().map(|it| (it.edit.change.clone(), it.edit.in_taken_row)).collect()
    }

    /// Every shape that a verifier would make of this change, at any place.
    pub fn wherever(&self, change: &Change) -> Vec<Self> {
        let edits = (0..80).flat_map(|place| [false, true].map(|it| (place, it)));
        let edit = |(place, in_taken_row)| Edit { request: 0, place, change: change.clone(), in_taken_row };
        edits.filter_map(|it| self.edited(&[edit(it)].into()).ok()).collect()
    }

    #[track_caller]
    fn refuses_everywhere(&self, change: Change) {
        assert!(self.wherever(&change).is_empty(), "{change:?}");
    }
}

#[test]
fn a_page_that_fits_needs_no_edit() {
    let rig = Rig::new(OUTLINE, one());
    assert_eq!(rig.shape.find_edits(&rig.pages(PAGE.as_bytes())), Ok(BTreeSet::new()));
}

#[test]
fn each_departure_is_one_edit() {
    let rig = Rig::new(OUTLINE, one());
    let banner = r#"<div id="b1" class="col-6"><a href="/x">Pay $25.00 by May&#33; {</a></div><hr>"#;
    let masked = r#"<div id="{any}" class="col-6"><a href="{any}">Pay ${digits}.{digits} by May&#33; {byte 7b}</a></div><hr>"#;
    for (old, new, change, in_taken_row) in [
        ("<aside>", &format!("{banner}<aside>")[..], add(masked), false),
        ("<aside>Try our app</aside>", "", Change::Omit(1), false),
        ("Your accounts", "Your 2 loans", swap("Your 2 loans"), false),
        ("\"title\"", "\"title\" hidden", swap("<h1 class=\"title\" hidden>"), false),
        ("</table>", "<tr><th>Total 2</th></tr></table>", add("<tr><th>Total {digits}</th></tr>"), false),
        ("$1.00</td><td>USD", "$1.00</td><td>EUR", swap("EUR"), false),
        ("0.00</td><td>USD", "0.00</td><td>EUR", swap("EUR"), true),
        ("</tr>", "<td>Frozen</td></tr>", add("<td>Frozen</td>"), true),
        ("deposit\" data-n=\"2", "loan\" data-n=\"2", swap("<tr class=\"loan\" data-n=\"{digits}\">"), true),
    ] {
        let page = PAGE.replace(old, new);
        let edited = rig.mended(&page);
        assert_eq!(edited.changes(), [(change, in_taken_row)], "{page}");
        edited.accepts(PAGE);
    }
}

#[test]
fn an_edited_page_is_proved_and_each_edit_is_shown_in_its_place() {
    let page = PAGE.replace("Your accounts", "Ihr G&#117;thaben").replace("<td>USD</td>", "");
    let edited = Rig::new(OUTLINE, one()).mended(&page);
    edited.proves(&page, &page.replace("Ihr", "Kein"));
    let shown =
        edited.shape.edits().map(|it| (&it.line[..], &it.old[..], &it.words[..], it.is_in_counted_row));
    assert_eq!(
        Vec::from_iter(shown),
        [
            ("/requests/0/outline/1", "Your accounts", "Ihr Guthaben", false),
            ("/requests/0/outline/5", "<td>USD</td>", "", true)
        ]
    );
}

#[test]
fn a_row_with_an_edit_is_taken_only_if_the_edit_says_so() {
    let rig = Rig::new(OUTLINE, one());
    let page = PAGE.replace("0.00</td><td>USD", "0.00</td><td>JPY");
    let edit = rig.mended(&page).shape.edits().next().unwrap().edit.clone();
    let understated = rig.edited(&[Edit { in_taken_row: false, ..edit }].into()).unwrap();
    assert_eq!(understated.refuses(&page), Fault::Differs);
    assert_eq!(spelled(&understated.accepts(page.replace("$1.00", "$5,500.00")), "funds"), ["$5,500.00"]);
}

#[test]
fn the_borrower_masks_nothing() {
    let rig = Rig::new(OUTLINE, one());
    assert!(!rig.wherever(&add("<b title=\"{digits}\">Hello {digits}</b>")).is_empty());
    for markup in [
        "<b>Hello {text}</b>",
        "<b>{token 9}</b>",
        "<b>{one of a|b}</b>",
        "<b>{any}</b>",
        "<b title=\"{any}\">a</b>",
        "<b>{skip}</b>",
        "<b>{funds}</b>",
        "{rows}<b>a</b>{end}",
        "<b>&#{digits};&#{digits};</b>",
        "<b>&#x4{digits};</b>",
        "<b>&#<!---->{digits};</b>",
        "<b>{byte d0}{byte 94}</b>",
        "<b>a<!-- as the bank confirms -->b</b>",
    ] {
        rig.refuses_everywhere(add(markup));
    }
    for markup in ["Your {digits}", "Your {text}", "<h1 class=\"{any}\">", "<h1 title=\"{digits}\">"] {
        rig.refuses_everywhere(swap(markup));
    }
    rig.refuses_everywhere(swap("<tr class=\"deposit\" data-n=\"{digits}\" data-kind=\"{any}\">"));
}

#[test]
fn an_edit_adds_whole_elements_and_swaps_one_token() {
    let rig = Rig::new(OUTLINE, one());
    for markup in [
        "",
        "<s>",
        "</html>",
        "<b></html></b>",
        "<p><s></p>",
        "<!--",
        "<b a='",
        "<svg>",
        "<plaintext>",
        "<script>",
    ] {
        rig.refuses_everywhere(add(markup));
    }
    for markup in ["", "a<s>", "<s>", "<h1><s>", "<h1", "</h1>", "<nav hidden>"] {
        rig.refuses_everywhere(swap(markup));
    }
    rig.refuses_everywhere(Change::Omit(0));
    rig.refuses_everywhere(Change::Omit(usize::MAX));
    // A text beside another would join it, as a minus or a part of a tag.
    let page = PAGE.replace("$6,000.00", "-$6,000.00");
    assert!(rig.wherever(&add("-")).iter().all(|edited| edited.provable(&page).is_empty()));
}

#[test]
fn no_edit_drops_a_field_or_a_rows_slot() {
    let rig = Rig::new(OUTLINE, one());
    let omitted = |rig: &Rig| {
        let edited = (1..4).flat_map(|count| rig.wherever(&Change::Omit(count)));
        BTreeSet::from_iter(edited.map(|it| it.shape.edits().next().unwrap().old.clone()))
    };
    assert!(omitted(&rig).contains("<td>USD</td>"));
    assert!(omitted(&rig).iter().all(|old| !old.replace("{skip}", "").contains('{')));
    let swapped =
        rig.wherever(&swap("Loans")).into_iter().map(|it| it.shape.edits().next().unwrap().old.clone());
    assert_eq!(
        BTreeSet::from_iter(swapped),
        ["Try our app", "USD", "Your accounts"].map(String::from).into()
    );
    rig.refuses_everywhere(swap("<tr class=\"deposit\">"));

    let rig = Rig::new("<p title=\"{funds}\">a</p>", json!({}));
    rig.mended("<p lang=en title=\"$6,000.00\">a</p>");
    rig.refuses_everywhere(swap("<p>"));
    rig.refuses_everywhere(swap("<p title=\"{funds}\" title=\"{funds}\">"));

    let page = PAGE.replace("<td>Trip</td>", "").replace("Hello Ada", "<b>Ada</b>");
    let unmet = Rig::new(OUTLINE, one()).shape.find_edits(&rig.pages(page.as_bytes()));
    assert!(matches!(unmet, Err(Unmet::At { fault: Fault::Differs, .. })), "{unmet:?}");
}

#[test]
fn a_text_keeps_its_holes_if_its_constants_change() {
    for (old, new, edit) in [
        ("Hello {holder}", "Good evening, Ada de Marsh", "Good evening, {holder}"),
        ("Hello {holder}", "Welcome back Ada de Marsh!", "Welcome back {holder}!"),
        (
            "Good morning, {holder}!",
            "Good evening, Ada de Marsh! You have mail",
            "Good evening, {holder}! You have mail",
        ),
        ("{holder} (private)", "Ada de Marsh (business)", "{holder} (business)"),
        ("Balance: {funds}", "Owed on 3 May: $6,000.00 DR", "Owed on 3 May: {funds} DR"),
        ("{funds}", "$6,000.00 CR", "{funds} CR"),
        ("No. {digits} has {funds}", "Account 4711 holds $6,000.00", "Account {digits} holds {funds}"),
        ("Seen on {date 12/31/2026}", "Last visit 01/09/2027", "Last visit {date 12/31/2026}"),
        ("Hello {text}", "These are debts", "These are debts"),
    ] {
        let page = format!("<p>{new}</p>");
        let edited = Rig::new(&format!("<p>{old}</p>"), json!({})).mended(&page);
        assert_eq!(edited.changes(), [(swap(edit), false)]);
        let values = edited.accepts(&page).into_values().flatten();
        assert!(values.into_iter().all(|it| ["Ada de Marsh", "$6,000.00"].contains(&&*it.spelling)), "{new}");
    }
    let edited = Rig::new(OUTLINE, one()).mended(&PAGE.replace("$6,000.00", "$6,000.00 due"));
    assert_eq!(edited.changes(), [(swap("{funds} due"), true)]);
}

#[test]
fn a_kept_hole_hides_no_word_and_changes_no_value() {
    let outline =
        "<p>Hello {text}</p><p>Code {token 4}</p><p>No. {digits}</p><p>Sum {funds}</p><p>Of {holder}</p>";
    let rig = Rig::new(outline, json!({}));
    assert_eq!(
        ["Account {digits}", "Total {funds}", "For {holder}"].map(|it| rig.wherever(&swap(it)).len()),
        [1; 3]
    );
    for markup in [
        "A{text}",
        "Your {token 4}",
        "&#{digits};",
        "{digits} and {digits}",
        "Sum -{funds}",
        "Sum {funds}0",
        "Total 90&nbsp;{funds}",
        "Total {funds},000",
        "{funds} or {funds}",
        "Sum {funds} {holder}",
        "Of Dr {holder}",
        "O{holder}",
    ] {
        rig.refuses_everywhere(swap(markup));
    }
    let mut hidden = super::text("<p>Of {holder}</p>", json!({}));
    hidden["fields"]["holder"]["show"] = false.into();
    Rig::of(&hidden).refuses_everywhere(swap("For {holder}"));
    let in_rows = Rig::new("{rows accounts}<p>Of {holder}<b>{funds}</b></p>{end}", one());
    in_rows.refuses_everywhere(swap("For {holder}"));
    let in_cdata = Rig::new("<a><![CDATA[{holder}]]></a>", super::xml());
    in_cdata.refuses_everywhere(swap("For {holder}"));

    let beside_all =
        Rig::new(&format!("<p>No. {{digits}}</p>{DEBTS}"), all()).wherever(&swap("Owed {digits}"));
    assert_eq!(
        Vec::from_iter(beside_all.iter().flat_map(|it| it.shape.edits()).map(|it| it.is_amendable)),
        [false]
    );
}

#[test]
fn no_row_counts_after_an_added_one_unless_the_edit_says_so() {
    let some = json!({"lists": {"accounts": {"take": "some", "most": 1}}});
    for lists in [one(), some] {
        let rig = Rig::new("<table>{rows accounts}<tr><td>{funds}</td></tr>{end}</table>", lists);
        let page = |first: &str, later: &str| {
            format!(
                "<table><tr><td>{first}</td></tr><tr><th>Loans</th></tr><tr><td>{later}</td></tr></table>"
            )
        };
        let edited = rig.mended(&page("$9,000.00", "$70,000.00"));
        assert_eq!(edited.changes(), [(add("<tr><th>Loans</th></tr>"), false)]);
        assert_eq!(
            edited.provable(page("$9,000.00", "$70,000.00")),
            rig.provable("<table><tr><td>$9,000.00</td></tr></table>")
        );
        edited.refuses(page("$1.00", "$70,000.00"));
        assert_eq!(
            rig.mended(&page("$1.00", "$70,000.00")).changes(),
            [(add("<tr><th>Loans</th></tr>"), true)]
        );
    }
}

#[test]
fn a_new_section_is_one_that_does_not_count_and_a_lone_account_is_no_total() {
    let section = |title: &str, rows: &str| format!("<div><h2>{title}</h2>{rows}</div>");
    let kinds = [
        section("Loans", "{rows}<p>{like funds}</p>{end}"),
        section("Deposits", "{rows accounts}<p>{funds}</p>{end}"),
    ];
    let some = json!({"lists": {"accounts": {"take": "some", "most": 1}}});
    for [first, second] in [[0, 1], [1, 0]] {
        let rig = Rig::new(&format!("{{rows}}{}{{or}}{}{{end}}", kinds[first], kinds[second]), some.clone());
        let edited =
            rig.mended(&(section("Deposits", "<p>$9,000.00</p>") + &section("Cards", "<p>$50.00</p>")));
        assert_eq!(
            Vec::from_iter(edited.shape.edits().map(|it| (&*it.old, it.is_amendable))),
            [("Loans", false)]
        );
    }

    let row = |name: &str, amount: &str| format!("<tr><td>{name}</td><td>{amount}</td></tr>");
    let outline = format!(
        "<table>{{rows accounts}}{}{{end}}{}</table>",
        row("{text}", "{funds}"),
        row("Total", "{like funds}")
    );
    let rig = Rig::new(&outline.replace("{text}", "{text but Total}"), one());
    assert_eq!(
        rig.mended(&format!("<table>{}</table>", row("Trip", "$7,000.00"))).changes(),
        [(Change::Omit(1), false)]
    );
    let page = format!("<table>{}{}</table>", row("Trip", "<b>$7,000.00</b>"), row("Total", "$7,000.00"));
    let pages = rig.pages(page.as_bytes());
    assert_eq!(rig.shape.cause(&pages, rig.shape.pick(&pages).unwrap_err()).kind(), "unread");
}

#[test]
fn a_rows_link_may_tell_its_kind() {
    for tag in ["<a href=\"{any}\">", "<a onclick=\"{any}\">", "<a name=\"{any}\">"] {
        super::refuses(
            &format!("{{rows accounts}}<p>{tag}a</a>{{funds}}</p>{{end}}"),
            one(),
            "kind of an account",
        );
        Rig::new(&format!("{tag}a</a>{{rows accounts}}<p>{{funds}}</p>{{end}}"), one());
    }
}

#[test]
fn beside_a_list_of_all_no_amendment_changes_the_heading_of_unread_amounts() {
    let rig = Rig::new(
        "<h2>Debts</h2>{rows debts}<p>{debt}</p>{end}<h2>Savings</h2>{rows}<p>{like debt}</p>{end}<p>Bye</p>",
        all(),
    );
    let edits = rig.wherever(&swap("Cards")).into_iter().map(|it| it.shape.edits().next().unwrap().clone());
    let edits = Vec::from_iter(edits);
    assert!(edits.iter().any(|it| it.old == "Savings") && edits.iter().all(|it| !it.is_amendable));
    let added = rig.wherever(&add("<i>Cards</i>"));
    let added = Vec::from_iter(added.iter().flat_map(|it| it.shape.edits()).filter(|it| it.is_amendable));
    assert!(added.iter().any(|it| it.before == "Bye") && added.iter().all(|it| it.after != "Savings"));
}

const DEBTS: &str = "<h1>Debts</h1><ul>{rows debts}<li>{text}<b>{debt}</b></li>{end}</ul>\
                     <ol>{rows debts}<li>{debt}</li>{end}</ol><p>Bye</p>";

#[test]
fn the_test_for_two_matches_is_repeated_after_edits() {
    let rig = Rig::new(DEBTS, all());
    let page =
        "<h1>Debts</h1><ul><li>Card<b>$10.00</b></li><li>Total<b>$90,000.00</b></li></ul><ol></ol><p>Bye</p>";
    let edited = rig.wherever(&add("<li>Total<b>$90,000.00</b></li>"));
    // It may only be the list's last row, and there the lender sees it whole.
    assert!(edited.iter().all(|it| it.provable(page).is_empty()));
    assert!(!edited.is_empty());
}

#[test]
fn beside_a_list_of_all_no_amendment_covers_what_could_be_a_debt() {
    let page = "<h1>Debts</h1><ul><li>Card<b>$10.00</b></li></ul><ol></ol><p>Bye</p>";
    let rig = Rig::new(DEBTS, all());
    let is_amendable =
        |old: &str, new: &str| rig.mended(&page.replace(old, new)).shape.edits().all(|it| it.is_amendable);
    assert!(is_amendable("<p>", "<h2 class=\"col-6\">See &#8220;Help&#8221;</h2><p>"));
    for added in
        ["<i>Loan 90000</i>", "<i>&#57;</i>", "<i>９</i>", "<input value=\"9\">", "<script>a</script>"]
    {
        assert!(!is_amendable("<p>", &format!("{added}<p>")), "{added}");
    }
    assert!(!is_amendable("<ol></ol>", ""));
    assert!(rig.wherever(&add("<i>9</i>")).iter().all(|it| it.shape.edits().all(|it| !it.is_amendable)));
    let beside_one = Rig::new(OUTLINE, one()).mended(&PAGE.replace("<table>", "<i>Loan 90000</i><table>"));
    assert!(beside_one.shape.edits().all(|it| it.is_amendable));
}

#[test]
fn beside_a_list_of_all_no_amendment_changes_a_row_that_hides_its_amount() {
    let rig = Rig::new(
        "{rows debts}<p class=\"card\">{debt}</p>{or}<p class=\"paid\">{like debt}</p>{or}<h2>Paid</h2>{end}",
        all(),
    );
    let is_amendable = |row: &str| {
        let edits = rig.wherever(&swap(row)).into_iter().map(|it| it.shape.edits().next().unwrap().clone());
        Vec::from_iter(edits.filter(|it| !it.is_in_counted_row).map(|it| it.is_amendable))
    };
    assert_eq!(is_amendable("<p class=\"loan\">"), [false]);
    assert_eq!(is_amendable("Settled"), [false]);
}

#[test]
fn edits_have_limits() {
    let rig = Rig::new(&"<p>a</p>".repeat(MAX_EDITS + 1), json!({}));
    let page = |edits: usize| ["<p>b</p>".repeat(edits), "<p>a</p>".repeat(MAX_EDITS + 1 - edits)].concat();
    let find = |page: &str| rig.shape.find_edits(&rig.pages(page.as_bytes()));
    let mut edits = find(&page(MAX_EDITS)).unwrap();
    assert_eq!(edits.len(), MAX_EDITS);
    rig.shape.edited(&edits).unwrap();
    edits.insert(Edit { request: 0, place: 0, change: Change::Omit(1), in_taken_row: false });
    assert!(rig.shape.edited(&edits).is_err());
    let long = page(1).replace('b', &"b".repeat(MAX_EDIT_BYTES + 1));
    for page in [page(MAX_EDITS + 1), long] {
        assert!(matches!(find(&page), Err(Unmet::At { fault: Fault::TooManyEdits, .. })));
    }
    for (request, place) in [(1, 0), (0, u32::MAX)] {
        assert!(
            rig.shape
                .edited(&[Edit { request, place, change: Change::Omit(1), in_taken_row: false }].into())
                .is_err()
        );
    }
}

#[test]
fn consent_lists_the_constants_that_could_be_guesses() {
    let outline = "<h1>Bank</h1><p>Born 1990</p>{either}<p>Diabetic</p>{or}<p>Well</p>{end}<p>{one of Mr|Ms}</p>\
                   {rows}<li class=\"vip\">{text}</li>{or}<li>Casino</li>{end}";
    let rig = Rig::new(outline, json!({}));
    let page = "<h1>Bank</h1><p>Born 1990</p><p>Diabetic</p><p>Ms</p><li class=\"vip\">a</li>";
    let confirmed = rig.shape.confirmed(0, &rig.pages(page.as_bytes())[0][0]).unwrap();
    let texts = Vec::from_iter(confirmed.iter().map(|it| &it.written));
    assert_eq!(texts, ["Born 1990", "<p>", "Diabetic", "{one of Mr|Ms}", "<li class=\"vip\">", "{text}"]);
}

#[test]
fn whatever_stands_before_an_amount_may_be_its_heading() {
    let some = json!({"lists": {"accounts": {"take": "some", "most": 1}}});
    let rows =
        "{rows accounts}<p>Open<b>{funds}</b></p>{or}<p>Shut<b>{like funds}</b></p>{or}<h3>Joint</h3>{end}";
    for (outline, lists, headings, others) in [
        (
            format!("<h1>Top</h1>{{rows}}<i>{{text}}</i>{{end}}<h2>Deposits</h2><div>{rows}</div><p>Bye</p>"),
            one(),
            &["Deposits", "Top"][..],
            &["Bye"][..],
        ),
        (
            "{rows}<p>Loan<b>{like funds}</b></p>{end}<h2>Deposits</h2>{rows accounts}<p>{funds}</p>{end}<i>Insured</i>"
                .to_owned(),
            some,
            &["Deposits", "Loan"],
            &["Insured"],
        ),
        ("<h2>Savings</h2><p>{funds}</p><p>Bye</p>".to_owned(), json!({}), &["Savings"], &["Bye"]),
        ("<h2>Hello</h2><p>{holder}</p>".to_owned(), json!({}), &[], &["Hello"]),
    ] {
        let edited = Rig::new(&outline, lists).wherever(&swap("Cards"));
        let swapped = |is_heading: bool| {
            let edits = edited.iter().flat_map(|it| it.shape.edits());
            let edits = edits.filter(|it| [headings, others].concat().contains(&it.old.as_str()));
            Vec::from_iter(BTreeSet::from_iter(
                edits.filter(|it| it.may_be_heading == is_heading).map(|it| it.old.as_str()),
            ))
        };
        assert_eq!([swapped(true), swapped(false)], [headings, others], "{outline}");
    }
}
