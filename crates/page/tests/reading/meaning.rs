//! Answers that are true to the selector and would still mislead, each beside its honest twin.

use blindnotary_error::Result;
use blindnotary_http::{Response, tape::Tape};
use blindnotary_page::{
    Edition, Quantity,
    amount::{Bounds, Spelling},
    body::Page,
};

use crate::{cases::*, harness::*};

/// Fails unless `read` refuses `page` with these `words`, and no prover gets it through by hiding any one run of
/// bytes besides.
#[track_caller]
pub fn never<T: std::fmt::Debug>(page: &str, words: &str, read: impl Fn(&mut Tape) -> Result<T>) {
    let mut plan = Tape::planning(page.as_bytes());
    let refusal = read(&mut plan);
    assert!(refusal.as_ref().is_err_and(|it| it.to_string().contains(words)), "{page}: {refusal:?}");
    let planned = plan.hidden();
    for start in 0..page.len() {
        for end in (start..=page.len()).take(10) {
            let is_hidden =
                |at: &usize| (start..end).contains(at) || planned.iter().any(|run| run.contains(at));
            let hidden: Vec<_> = (0..page.len()).filter(is_hidden).map(|at| at..at + 1).collect();
            assert!(
                concluded(page.as_bytes(), &hidden, &read).is_none(),
                "{page} with {start}..{end} hidden"
            );
        }
    }
}

/// Counts the matches of `selector`, which is the page's only field.
fn all<'s>(content_type: &str, selector: &'s str) -> impl Fn(&mut Tape) -> Result<usize> + use<'s> {
    let page = Page::new(content_type);
    move |tape| {
        let mut reader = page.reader(tape, Edition::LATEST);
        let count = reader.select(&selector.parse()?, Quantity::All)?.len();
        reader.check_absences()?;
        reader.finish().map(|()| count)
    }
}

fn bounded(content_type: &str, selector: &str, bounds: Bounds) -> impl Fn(&mut Tape) -> Result<()> + use<> {
    let (page, selector) = (Page::new(content_type), selector.parse().unwrap());
    move |tape| {
        let mut reader = page.reader(tape, Edition::LATEST);
        let found = reader.select(&selector, Quantity::One)?;
        reader.bound(&found[0], &bounds)
    }
}

#[test]
fn every_item_has_what_the_selector_tests_and_selects() {
    for (page, selector, words) in [
        (r#"[{"error":"log in"}]"#, "$[*].owed", r#"has no "owed""#),
        (r#"[{"owed":1},{"lost":9}]"#, "$[*].owed", r#"has no "owed""#),
        (r#"[{"a":[1]},{"b":[9]}]"#, "$[*].a[*]", r#"has no "a""#),
        (r#"[{"a":[1]},{"a":null}]"#, "$[*].a[*]", "has no list"),
        (r#"["{\"n\":1}","{}"]"#, "$[*] >> /n", r#"has no "n""#),
        (r#"[{"k":"FEE","day":1}]"#, "$[?@.k=='FEE'].date", r#"has no "date""#),
        (r#"[{"kind":"FEE"}]"#, "$[?@.k=='FEE']", r#"nothing at @."k""#),
        (r#"[{"kind":"FEE"}]"#, "$[?@.k!='FEE']", r#"nothing at @."k""#),
        (r#"[{"k":"FEE"}]"#, "$[?@.k=='FEE' && @.open==true]", r#"nothing at @."open""#),
        (r#"[{"open":"true"}]"#, "$[?@.open==true]", "another type"),
        (r#"[{"open":1}]"#, "$[?@.open==true]", "another type"),
        (r#"[{"k":1234}]"#, "$[?@.k=='FEE']", "another type"),
        (r#"[{"k":{"n":"FEE"}}]"#, "$[?@.k=='FEE']", "another type"),
        (r#"[{"error":1}]"#, "/0/owed", "may be an error"),
    ] {
        never(page, words, all(JSON, selector));
    }
    for (page, selector, count) in [
        ("[]", "$[*].owed", 0),
        (r#"[{"owed":1},{"x":2,"owed":null}]"#, "$[*].owed", 2),
        (r#"[{"k":"PAY"},{"k":null},{"k":"FEE","date":1}]"#, "$[?@.k=='FEE'].date", 1),
        (r#"[{"k":"CARD"}]"#, "$[?@.open==true && @.k=='LOAN']", 0),
        (r#"[{"shop":null},{"shop":{"name":"A"}}]"#, "$[?@.shop.name=='A']", 1),
    ] {
        assert_eq!(read_every_way(page, &vec![], all(JSON, selector)), Some(count), "{page}");
    }
    reads(JSON, r#"[{"ad":1},{"k":"PAY","n":5}]"#, "$[?@.k=='PAY'].n", "5");
    refuses(JSON, r#"[{"kind":"LOAN","n":5}]"#, "$[?@.k!='LOAN'].n", "nothing at");
}

#[test]
fn an_absence_needs_a_list_and_each_row_its_cell() {
    for (page, selector, words) in [
        ("<div class=box><p>Expired</div>", "css:.box td.loan", "no table or list"),
        ("<div id=app></div>", "#app >> css:.loan", "no table or list"),
        ("<table id=t><tr><td><input type=password></table>", "css:#t .loan", "asks for a password"),
        ("<table><tr class=loan><td class=sum>1<tr class=loan><td>9</table>", "css:.loan .sum", "a row"),
        ("<div class=loan><b>1</b></div><div class=loan><i>9</i></div>", "css:.loan b", "a row"),
        ("<p class=loan a=1><p class=loan b=9>", "css:.loan >> @a", "has no a"),
        ("<ul id=l><li>Loan <b>overdue</b></ul>", "css:#l li:text-is('Loan')", "more text in a child"),
    ] {
        never(page, words, all(HTML, selector));
    }
    for (page, selector, count) in [
        ("<table class=loans><tr><th>Owed</table><input type=search>", "css:.loans td", 0),
        ("<ul class=l></ul><ul class=l><li>1</ul>", "css:.l li", 1),
        ("<div id=l><p>1<p>2</div><input type=password>", "css:#l p", 2),
    ] {
        assert_eq!(read_every_way(page, &vec![], all(HTML, selector)), Some(count), "{page}");
    }
}

#[test]
fn a_link_to_a_next_page_cannot_be_hidden() {
    let response = |link: &str| format!("HTTP/1.1 200 OK\r\nLink: {link}\r\nContent-Length: 0\r\n\r\n");
    let read = |tape: &mut Tape| {
        let has_next = Response::walk(tape, "GET", false)?.links_to("next", tape, true)?;
        blindnotary_error::Kind::Selector.unless(!has_next, "next")
    };
    for link in ["</a?p=2>; rel=\"next\"", "</a>; rel=first, </b>;REL=\"last Next\""] {
        never(&response(link), "next", read);
    }
    assert!(
        read_every_way(response("</_next/a.css>; rel=preload, </next>; rel=prev"), &vec![], read).is_some()
    );
}

#[test]
fn a_sign_beside_an_amount_or_in_a_picture_is_refused() {
    let bounds = Bounds::parse(Spelling::new(Some("$1,234.56"), None).unwrap(), Some("5"), None).unwrap();
    let read = bounded(HTML, "#b", bounds);
    let page = |line: &str| format!("<p>{}</p>", line.replace('@', "<b id=b>$6.00</b>"));
    for line in [
        "-@",
        "Balance: - @",
        "(@)",
        "&minus;@",
        "\u{2212}&nbsp;@",
        "&#8211;@",
        "&mdash;@",
        "\u{fe63}@",
        "Now -USD @",
        "<i class=s>-</i><u>@</u>",
    ] {
        let plan = read(&mut Tape::planning(page(line).as_bytes()));
        assert!(plan.is_err_and(|error| error.to_string().contains("stands before")), "{line}");
    }
    for line in [
        "@-",
        "@ -",
        "@ DR",
        "@&nbsp;CR today",
        "@ <i class=s>Dr</i>",
        "@ USD OD",
        "@ overdrawn",
        "@ débiteur",
        "@ (D)",
    ] {
        let plan = read(&mut Tape::planning(page(line).as_bytes()));
        assert!(plan.is_err_and(|error| error.to_string().contains("follows")), "{line}");
    }
    // The cheapest lie: what an honest prover would hide of a page with a space there.
    for (line, twin) in [("A -@", "A: @"), ("@ DR", "@ .."), ("<i>(</i>@", "<i>:</i>@")] {
        let twin = page(twin);
        let mut plan = Tape::planning(twin.as_bytes());
        read(&mut plan).unwrap();
        assert_eq!(concluded(twin.as_bytes(), &plan.hidden(), &read), Some(()));
        assert_eq!(concluded(page(line).as_bytes(), &plan.hidden(), &read), None, "{line}");
    }
    for line in [
        "Balance: @",
        "Checking - @",
        "Checking — @",
        "@ prévu ce soir",
        "Checking (1234) @.",
        "Up-to-date balance @ USD",
        "-<br>@<br>DR",
        "@ as of 2027-01-05",
        "@ - last month",
        "@ <a href=x>Details</a>",
        "<i hidden>-</i>@",
        "Solde\u{a0}: @ €",
    ] {
        assert_eq!(read_every_way(page(line), &vec![], &read), Some(()), "{line}");
    }
    for (picture, is_read) in [
        ("<img src=a alt=DR>", false),
        ("<img src=a>", false),
        ("<svg><title>minus</title></svg>", false),
        ("<img src=a alt=''>", true),
        ("<svg aria-hidden=true></svg>", true),
    ] {
        assert_eq!(
            read_every_way(format!("<p id=b>$6.00{picture}</p>"), &vec![], &read).is_some(),
            is_read,
            "{picture}"
        );
    }
    refuses(HTML, page("-@"), "#b", "sign");
    reads(HTML, "<p>(<b id=b>2027-01-05</b>)", "#b", "2027-01-05");
}

#[test]
fn a_point_before_three_digits_meets_no_upper_bound() {
    let at_most = |example| Bounds::parse(Spelling::new(example, None).unwrap(), None, Some("1000")).unwrap();
    never(r#"["12.000"]"#, "reads two ways", bounded(JSON, "/0", at_most(None)));
    for page in ["[12.000]", r#"["12.00"]"#, r#"["0.125"]"#, r#"["12.0000"]"#, r#"["120"]"#] {
        assert!(read_every_way(page, &vec![], bounded(JSON, "/0", at_most(None))).is_some(), "{page}");
    }
    assert!(
        read_every_way(r#"["12.000"]"#, &vec![], bounded(JSON, "/0", at_most(Some("1234.560")))).is_some()
    );
}

#[test]
fn a_second_id_or_a_second_json_text_is_refused() {
    never("<p id=b>9</p><p id=b>1</p>", "two matches", reading(HTML, &["#b"], Quantity::One));
    for (page, selector) in [("{\"n\":9}\n{\"n\":1}", "/n"), ("[9] [1]", "/0"), ("[9]x[1]", "$[*]")] {
        never(page, "more follows", reading(JSON, &[selector], Quantity::One));
        refuses(JSON, page, selector, "more follows");
        assert!(reading(JSON, &[selector], Quantity::One)(&mut Tape::open(page.as_bytes())).is_err());
    }
    reads(JSON, "[9]\r\n\r\n  <!-- 3 ms -->", "$[*]", "9");
}

#[test]
fn a_label_is_all_that_a_person_sees_of_its_element() {
    let selector = "css:dt:text-is('Checking') + dd";
    for label in ["<dt>Checking <a>limit</a>", "<dt><b>Practice</b> Checking", "<dt hidden>Checking"] {
        never(
            &format!("{label}<dd>9"),
            "has the words of :text-is",
            reading(HTML, &[selector], Quantity::One),
        );
        reads(
            HTML,
            format!("{label}<dd>9<dt><i class=icon> </i>Checking<i hidden>x</i><dd>1"),
            selector,
            "1",
        );
    }
    reads(HTML, "<dt>Checking <small>1234</small><dd>1", "css:dt:own-text-is('Checking') + dd", "1");
}
