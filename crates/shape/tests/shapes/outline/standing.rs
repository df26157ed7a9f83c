//! No amendment covers an edit that could choose a field's value, or which rows count.

use blindnotary_shape::outline::Change;
use serde_json::{Value, json};

use super::{Rig, all, one};

/// Whether amendments could make the honest proof of `page` valid.
#[track_caller]
fn is_amendable(outline: &str, lists: Value, page: &str) -> bool {
    Rig::new(outline, lists).mended(page).shape.edits().all(|it| it.is_amendable)
}

#[test]
fn no_edit_in_or_between_rows_with_fields_is_amendable() {
    let outline = "<h1>Accounts</h1><div>{rows accounts}<p><i>{text}</i><b>{funds}</b></p>{or}<h3>Joint</h3>{end}</div><p>Bye</p>";
    let row = "<p><i>Roof</i><b>$7,100.00</b></p>";
    let page = |rows: &str| format!("<h1>Accounts</h1><div>{row}{rows}</div><p>Bye</p>");
    for rows in [
        format!("<h2>Loans</h2>{row}"),
        format!("<h3>Loans</h3>{row}"),
        row.replace("<i>", "<h3>Loans</h3><i>") + row,
        row.replace("</p>", "<b>$10,000.00</b></p>"),
        row.replace("<p>", "<p class=\"loan\">"),
    ] {
        assert!(!is_amendable(outline, one(), &page(&rows)), "{rows}");
    }
    assert!(is_amendable(outline, one(), &page("").replace("Bye", "Bye<i>Closed on 3 May</i>")));
    assert!(is_amendable(outline, one(), &page("").replace("<div>", "<p>Closed on 3 May</p><div>")));
}

#[test]
fn a_neighbour_that_a_field_could_read_is_amendable_under_no_alignment() {
    for (outline, cheaters, page) in [
        ("<td>{funds}</td>", "<td>${digits},{digits}.{digits}</td>", "<td>$7,100.00</td><td>$10,000.00</td>"),
        (
            "<td>{text}</td><td>{funds}</td>",
            "<td>Roof</td>",
            "<td>Roof</td><td>$7,100.00</td><td>$10,000.00</td>",
        ),
        (
            "<td>{funds}</td>",
            "<td class=\"red\"><b>-${digits}.{digits}</b></td>",
            "<td class=\"red\"><b>-$15.00</b></td><td>$10,000.00</td>",
        ),
        ("<td>{funds}</td>", "<b>${digits}.{digits}</b>", "<td><b>$15.00</b>$10,000.00</td>"),
        (
            "<td>Balance</td><td>{funds}</td>",
            "<td>${digits}.{digits}</td><td>Limit</td>",
            "<td>Balance</td><td>$15.00</td><td>Limit</td><td>$10,000.00</td>",
        ),
        (
            "{maybe}<td>{like funds}</td>{end}<td><i>{text}</i><b>{funds}</b></td>",
            "<td><i>Roof</i><b>${digits}.{digits}</b></td>",
            "<td><i>Roof</i><b>$15.00</b></td><td><i>Limit</i><b>$10,000.00</b></td>",
        ),
    ] {
        let [outline, page] = [outline, page].map(|it| format!("<table><tr>{it}</tr></table>"));
        assert!(!is_amendable(&outline, json!({}), &page), "{page}");
        let mut proving = Rig::new(&outline, json!({})).wherever(&Change::Add(cheaters.into()));
        proving.retain(|it| !it.provable(&page).is_empty());
        assert!(
            !proving.is_empty() && proving.iter().all(|it| it.shape.edits().all(|it| !it.is_amendable)),
            "{page}"
        );
    }
    assert!(!is_amendable("<p>{like funds}</p><p>{funds}</p>", json!({}), "<p>$10,000.00</p>"));
    assert!(!is_amendable("<p>{funds}</p>", json!({}), "<p>$15.00 of $10,000.00</p>"));
    assert!(!is_amendable("<p>{holder}</p>", json!({}), "<p>Ada Lee</p><p>Rita Roe</p>"));

    for (outline, page) in [
        ("<p>Balance: {funds}</p>", "<p>Balance: $7,100.00</p><p>Closed on 3 May</p>"),
        ("<p>{funds}</p>", "<p>Closed today</p><p>$7,100.00</p>"),
        ("<p>{funds}</p><p>Insured</p>", "<p>$7,100.00</p><p>Insured</p><div>Closed on 3 May</div>"),
        ("<p class=\"user\">{holder}</p>", "<p class=\"user\">Ada Lee</p><p>Closed on 3 May</p>"),
    ] {
        assert!(is_amendable(outline, json!({}), page), "{page}");
    }
}

#[test]
fn no_amendment_moves_titles_wherever_they_stand_and_whatever_their_markup() {
    let table =
        "<table>{rows accounts}<tr><td>{text}</td><td>{funds}</td><td>{like funds}</td></tr>{end}</table>";
    let shown = "<table><tr><td>Roof</td><td>$9,000.00</td><td>$12.00</td></tr></table>";
    for titles in [
        "<table><tr><th>Name</th><th>ONE</th><th>TWO</th></tr></table>",
        "<div><b>ONE</b><i>TWO</i></div>",
        "<p>Name, ONE and TWO</p>",
        "<footer><span>ONE</span><span>TWO</span></footer>",
        "<aside><ul><li><b>ONE</b></li><li><b>TWO</b></li></ul></aside>",
        "<div><img alt=\"ONE\"><img alt=\"TWO\"></div>",
        "<header><h4>ONE</h4></header><section><h5>TWO</h5></section>",
    ] {
        for layout in ["TITLES<h2>Your accounts</h2>ROWS", "ROWS<h2>Key</h2>TITLES"] {
            let filled = |[one, two]: [&str; 2], rows: &str| {
                let titles = titles.replace("ONE", one).replace("TWO", two);
                format!("<nav>Help</nav>{}", layout.replace("TITLES", &titles).replace("ROWS", rows))
            };
            let outline = filled(["Balance", "Limit"], table);
            for moved in [["Limit", "Balance"], ["Line", "Funds"]] {
                assert!(!is_amendable(&outline, one(), &filled(moved, shown)), "{layout} {titles}");
            }
            let honest = filled(["Balance", "Limit"], shown);
            assert!(is_amendable(&outline, one(), &honest.replace("Help", "Help<a>Contact</a>")));
            assert!(is_amendable(&outline, one(), &format!("<blockquote>Closed today</blockquote>{honest}")));
        }
    }
    let titled = |table: &str| {
        table.replace("<table>", "<p>Hello</p><table><tr><th>Name</th><th>Balance</th><th>Limit</th></tr>")
    };
    assert!(is_amendable(
        &titled(table),
        one(),
        &titled(shown).replace("<table>", "<h2>Welcome</h2><table>")
    ));
}

/// An outline and its page, with `titles` before rows that have these `cells`. ONE and TWO stand for the titles.
fn retitled(titles: &str, rows: &str, cells: [&str; 2], moved: [&str; 2]) -> (String, String) {
    let filled = |[one, two]: [&str; 2], cells: String| {
        titles.replace("ONE", one).replace("TWO", two) + &rows.replace("CELLS", &cells)
    };
    let outline = filled(["Balance", "Limit"], format!("{{rows accounts}}{}{{end}}", cells[0]));
    (outline, filled(moved, cells[1].into()))
}

const TWO_AMOUNTS: [&str; 2] =
    ["<tr><td>{funds}</td><td>{like funds}</td></tr>", "<tr><td>$9,000.00</td><td>$12.00</td></tr>"];

#[test]
fn no_amendment_moves_held_words_whatever_else_seems_to_title_the_row() {
    let with_text = ["<tr><td>{funds}</td><td>{text}</td></tr>", TWO_AMOUNTS[1]];
    for titles in [
        "<table><tr><th>ONE</th><th>TWO</th></tr></table>",
        "<nav><b>ONE</b><i>TWO</i></nav>",
        "<h1>Accounts: ONE and TWO</h1>",
        "<div><span title=\"ONE\">$</span><span title=\"TWO\">$</span></div>",
    ] {
        for own in ["", "<tr><th>USD</th><th>USD</th></tr>", "<tr><th>Now</th><th>USD</th></tr>"] {
            let rows = format!("<main><h2>Today</h2><table>{own}CELLS</table></main>");
            for cells in [TWO_AMOUNTS, with_text] {
                for moved in [["Limit", "Balance"], ["Credit line", "Your balance"]] {
                    let (outline, page) = retitled(titles, &rows, cells, moved);
                    assert!(!is_amendable(&outline, one(), &page), "{outline} {page}");
                }
            }
        }
    }

    let (outline, _) = retitled("<p><b>ONE</b><b>TWO</b></p>", "<table>CELLS</table>", with_text, ["", ""]);
    let copies = Rig::new(&outline, one()).wherever(&Change::Add("<b>Limit</b>".into()));
    let mut first = Vec::from_iter(copies.iter().flat_map(|it| it.shape.edits()));
    first.retain(|it| it.after == "Balance");
    // The last of these places is inside the title itself.
    first.pop();
    assert!(!first.is_empty() && first.iter().all(|it| !it.is_amendable));
}

#[test]
fn no_amendment_renames_what_may_title_a_row() {
    let beside = |other: &str| format!("<tr><td>{{funds}}</td><td>{other}</td></tr>");
    for titles in [
        "<div><span>ONE</span><a>TWO</a></div>",
        "<h1>ONE, TWO</h1>",
        "<nav><b>ONE</b><i>TWO</i></nav>",
        "<footer><b class=\"ONE\">USD</b><b class=\"TWO\">USD</b></footer>",
    ] {
        for own in ["", "<tr><th>USD</th><th>USD</th></tr>", "<tr><th>Now</th><th>USD</th></tr>"] {
            let rows = format!("<main><table>{own}CELLS</table></main>");
            for (other, shown) in [("{like funds}", "$12.00"), ("{text}", "$12.00"), ("{digits}", "12")] {
                let cells = [beside(other), beside(shown).replace("{funds}", "$9,000.00")];
                for moved in [["Line", "Funds"], ["Balance cap", "Limit used"]] {
                    let (outline, page) = retitled(titles, &rows, [&cells[0], &cells[1]], moved);
                    assert!(!is_amendable(&outline, one(), &page), "{outline} {page}");
                }
            }
        }
    }
}

#[test]
fn no_amendment_renames_a_line_of_titles_that_stands_apart_from_one_amount() {
    let cells = ["<tr><td>{funds}</td><td>{text}</td></tr>", "<tr><td>$9,000.00</td><td>Roof</td></tr>"];
    let titles = "<table><tr><td>ONE</td><td>TWO</td></tr></table>";
    let (outline, page) = retitled(titles, "<table>CELLS</table>", cells, ["Owed", "Limit"]);
    assert!(!is_amendable(&outline, one(), &page));
}

#[test]
fn beside_rows_an_amendment_only_adds() {
    let frame = "<head><link rel=\"stylesheet\" href=\"/a.css\"></head>\
                 <nav><a>Home</a><a>Help</a></nav><main><h2>Accounts</h2>ROWS<p>Call us any time.</p></main>\
                 <footer><p>Thank you for banking with us.</p><p>Copyright 2026</p></footer>";
    let table = "<table><tr><th>Name</th><th>Balance</th></tr>[<tr><td><b>NAME</b><i>NO</i></td><td>OWN</td></tr>]</table>";
    for rows in [
        table,
        "<ul>[<li><b>NAME</b><i>NO</i><span>OWN</span></li>]</ul>",
        "<ul>[<li>OWN</li>]</ul>",
        "<div>[<dl><dt>Balance</dt><dd>OWN</dd><dt>Limit</dt><dd>OTHER</dd></dl>]</div>",
        "<div>[<p><b>OWN</b><i>OTHER</i></p>]</div>",
    ] {
        let filled = |values: [&str; 6]| {
            let names = ["[", "]", "NAME", "NO", "OWN", "OTHER"].into_iter().zip(values);
            names.fold(frame.replace("ROWS", rows), |text, (name, value)| text.replace(name, value))
        };
        let outline = filled(["{rows accounts}", "{end}", "{text}", "{digits}", "{funds}", "{like funds}"]);
        let page = filled(["", "", "Roof", "4410", "$7,100.00", "$12.00"]);
        for (old, new, may_retitle) in [
            ("Help", "Support", true),
            ("</nav>", "<a>Accounts</a></nav>", true),
            ("2026", "2027", true),
            ("a.css", "b.css", false),
            ("</head>", "<link rel=\"stylesheet\" href=\"/b.css\"></head>", false),
            ("<main>", "<main><p>Your accounts are closed on Monday</p>", false),
            ("Thank you", "Thanks", true),
            ("Call us", "Phone us", true),
            ("<p>Call us any time.</p>", "", true),
        ] {
            assert_eq!(is_amendable(&outline, one(), &page.replace(old, new)), !may_retitle, "{rows} {new}");
        }
    }
}

#[test]
fn no_amendment_moves_the_titles_of_columns() {
    let cells = |tag: &str, texts: &str| -> String {
        texts.split(' ').map(|it| format!("<{tag}>{}</{tag}>", it.replace('_', " "))).collect()
    };
    for (layout, title, cell, lists) in [
        ("<table><tr>TITLES</tr>{rows accounts}<tr>CELLS</tr>{end}</table>", "th", "td", one()),
        (
            "<table><tr>TITLES</tr></table><table>{rows accounts}<tr>CELLS</tr>{end}</table>",
            "th",
            "td",
            one(),
        ),
        (
            "<table><thead><tr>TITLES</tr></thead><tbody><tr><th>Deposits</th></tr>{rows accounts}<tr>CELLS</tr>{end}</tbody></table>",
            "td",
            "td",
            one(),
        ),
        ("<table>{rows accounts}<tr>CELLS</tr>{end}<tr>TITLES</tr></table>", "th", "td", one()),
        ("<div>TITLES{rows accounts}<p>CELLS</p>{end}</div>", "span", "b", one()),
        ("<table><tr>TITLES</tr><tr>CELLS</tr></table>", "th", "td", json!({})),
    ] {
        let filled = |titles: &str, values: &str| {
            let table =
                layout.replace("TITLES", &cells(title, titles)).replace("CELLS", &cells(cell, values));
            format!("<h1>Accounts</h1>{table}<footer>Bye</footer>")
        };
        let outline = filled("Name Balance Limit", "{text} {funds} {like_funds}");
        let page = |titles: &str| {
            filled(titles, "Roof $9,000.00 $7,100.00").replace("{rows accounts}", "").replace("{end}", "")
        };
        for titles in ["Name Limit Balance", "Name Credit_line Balance", "Name Line Funds"] {
            let edited = Rig::new(&outline, lists.clone()).mended(&page(titles));
            let amendable = Vec::from_iter(edited.shape.edits().map(|it| it.is_amendable));
            assert!(!amendable.is_empty() && !amendable.contains(&true), "{layout} {titles}");
        }
        for (old, new) in [("</h1>", "</h1><aside>Welcome</aside>"), ("Bye", "Bye<p>Closed on 3 May</p>")] {
            let honest = page("Name Balance Limit").replace(old, new);
            assert!(is_amendable(&outline, lists.clone(), &honest), "{honest}");
        }
    }
}

#[test]
fn no_amendment_moves_the_titles_of_a_single_row_whatever_else_it_has() {
    for row in [
        "<div><b>Checking</b><b>OWN</b><b>OTHER</b></div>",
        "<div><b>OWN</b><i>OTHER</i><a href=\"/d\">Details</a></div>",
        "<div><p>OWN<small>USD</small></p><p>OTHER<small>USD</small></p></div>",
        "<div>Checking<b>OWN</b>or<b>OTHER</b></div>",
    ] {
        for other in ["{like funds}", "{text}"] {
            let filled = |[one, two, own, other]: [&str; 4]| {
                format!("<h4>{one}</h4><h5>{two}</h5><hr>{}", row.replace("OWN", own).replace("OTHER", other))
            };
            for [one, two] in [["Balance", "Limit"], ["Balance $", "Balance ¥"]] {
                let page = filled([two, one, "$9,000.00", "$12.00"]);
                assert!(!is_amendable(&filled([one, two, "{funds}", other]), json!({}), &page), "{page}");
            }
        }
    }
}

#[test]
fn no_amendment_moves_a_title_though_the_outline_sees_no_rival() {
    for (rival, shown) in [
        ("<input value=\"{like funds}\">", "<input value=\"$12.00\">"),
        ("<ul>{rows}<li>{like funds}</li>{end}</ul>", "<ul><li>$12.00</li></ul>"),
        ("<aside>{skip}</aside>", "<aside>$12.00</aside>"),
        ("<i>0.00</i>", "<i>0.00</i>"),
        ("", ""),
    ] {
        let outline = format!("<h2>Balance</h2><b>{{funds}}</b><h3>Limit</h3>{rival}");
        let page = format!("<h2>Limit</h2><b>$9,000.00</b><h3>Balance</h3>{shown}");
        let edited = Rig::new(&outline, json!({})).mended(&page);
        assert!(edited.shape.edits().all(|it| !it.is_amendable), "{outline}");
        let honest = format!("<p>Closed today</p><h2>Balance</h2><b>$9,000.00</b><h3>Limit</h3>{shown}");
        assert!(is_amendable(&outline, json!({}), &honest), "{outline}");
    }
}

/// Nothing tells such a title from a banner.
#[test]
#[should_panic(expected = "a new title is amendable")]
fn known_issue_a_title_that_is_added_in_another_tag_is_amendable() {
    let outline = "<div><span>Balance</span></div><p><b>{funds}</b><u>{like funds}</u></p>";
    let page = "<div><em>Limit</em><span>Balance</span></div><p><b>$9,000.00</b><u>$12.00</u></p>";
    assert!(!is_amendable(outline, json!({}), page), "a new title is amendable");
}

#[test]
fn no_amendment_gives_the_label_of_an_amount_to_another_figure() {
    let below = "<div><b>{funds}</b><small>Balance</small></div>";
    let tile = |figure: &str, label: &str| format!("<div><b>{figure}</b><small>{label}</small></div>");
    let two = tile("{funds}", "Balance") + &tile("{like funds}", "Limit");
    for (outline, page) in [
        (below, "<div><b>$9,000.00</b><small>Limit</small><i>$12.00</i><small>Balance</small></div>"),
        (
            "<div><small>Balance</small><b>{funds}</b></div>",
            "<div><small>Balance</small><i>$12.00</i><small>Limit</small><b>$9,000.00</b></div>",
        ),
        (
            "<div><b>{funds}</b><p><small>Balance</small></p></div>",
            "<div><b>$9,000.00</b><p><small>Limit</small><i>$12.00</i><small>Balance</small></p></div>",
        ),
        (&two, &(tile("$9,000.00", "Limit") + &tile("$12.00", "Balance"))),
        (
            "<p>Balance: {funds}</p><p>Limit: {like funds}</p>",
            "<p>Limit: $9,000.00</p><p>Balance: $12.00</p>",
        ),
    ] {
        assert!(!is_amendable(outline, json!({}), page), "{page}");
    }
    for (outline, page) in [
        (below, tile("$7,100.00", "Balance") + "<p>Your limit is $9,000.00</p>"),
        (&two, tile("$7,100.00", "Balance") + &tile("$9,000.00", "Limit") + "<p>Closed today</p>"),
    ] {
        assert!(is_amendable(outline, json!({}), &page), "{page}");
    }
}

#[test]
fn no_amendment_lets_a_renamed_total_count() {
    let rows = "{rows accounts}<tr><td>{text but Total}</td><td>{funds}</td></tr>{end}";
    let outline = format!("<table>{rows}<tr><td>Total</td><td>{{like funds}}</td></tr></table>");
    let page = "<table><tr><td>Sum</td><td>$7,100.00</td></tr></table>";
    let mut proving = Rig::new(&outline, one()).wherever(&Change::Omit(1));
    proving.retain(|it| !it.provable(page).is_empty());
    assert!(!proving.is_empty() && proving.iter().all(|it| it.shape.edits().all(|it| !it.is_amendable)));
}

#[test]
fn beside_a_list_of_all_no_amendment_covers_what_could_hide_a_debt_or_end_the_list() {
    let outline = "<h1>Loans</h1>{either}<ul>{rows debts}<li>{debt}</li>{end}</ul>{or}<p>None</p>{end}\
                   <dl><dt>Everyday</dt><dd>{like debt}</dd></dl><div><b>{digits}</b><i>points</i></div><p>No other products</p>";
    let page = "<h1>Loans</h1><ul><li>$12.00</li></ul>\
                <dl><dt>Everyday</dt><dd>$50,000.00</dd></dl><div><b>900</b><i>points</i></div><p>No other products</p>";
    for (old, new, is_harmless) in [
        ("No other products", "Your mortgage: $90,000.00", false),
        ("<p>No", "<p title=\"Owed: 90000\">No", false),
        ("Everyday", "Credit line", false),
        ("points", "overdrawn", false),
        ("products</p>", "products</p><a href=\"?more\"></a>", false),
        ("products</p>", "products</p><aside>Your mortgage: $90,000.00</aside>", false),
        ("products</p>", "products</p><aside>Your adviser is Rita Roe</aside>", true),
    ] {
        assert_eq!(is_amendable(outline, all(), &page.replace(old, new)), is_harmless, "{new}");
    }
    let swapped = Rig::new(outline, all()).wherever(&Change::Swap("Unavailable".into()));
    let of_none = swapped.iter().flat_map(|it| it.shape.edits()).find(|it| it.old == "None");
    assert!(!of_none.unwrap().is_amendable);
}

#[test]
fn an_addition_shows_no_text_that_its_lookalike_hides() {
    let rig = Rig::new(
        "<table>{rows accounts}<tr><td>Savings</td><td title=\"{text}\">{text}</td><td>{funds}</td></tr>{end}</table>",
        one(),
    );
    let row = "<tr><td>Savings</td><td title=\"Divorce\">Divorce</td><td>$9,100.00</td></tr>";
    let shown = |rows: &str| {
        let changes = rig.mended(&format!("<table>{rows}</table>")).changes();
        Vec::from_iter(changes.iter().map(|it| it.0.markup().to_owned()))
    };
    let status = "<td title=\"Status\">Frozen by court order</td><td>$";
    assert_eq!(shown(&row.replace("<td>$", status)), ["<td title=\"{any text}\">{any text}</td>"]);
    let unread = shown(&(row.replace("$9,100.00", "<s>$5.00</s>") + row));
    assert!(!unread.concat().contains("Divorce"), "{unread:?}");
    assert_eq!(shown(&row.replace("</tr>", "<td>Frozen</td></tr>")), ["<td>Frozen</td>"]);

    let masked = rig.wherever(&Change::Add("<aside>{any text}</aside>".into()));
    assert!(!masked.is_empty() && masked.iter().all(|it| it.shape.edits().all(|it| !it.is_amendable)));
}
