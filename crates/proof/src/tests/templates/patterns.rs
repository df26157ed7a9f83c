//! Strict templates of HTML, whose verifier holds a page to the markup that its author recorded.

use super::*;

const PAGE: &str = "<html><body><h1 id=who>Ann</h1><table id=t><tr><td>Loan «4711»<td class=owed>«100»<td>CR\
                    <tr><td>Card<td>«7»</table><nav></nav></body></html>";

fn strict(request: Value) -> Value {
    let mut template = json!({"version": 2, "requests": [request]});
    template["requests"][0]["url"] = json!("https://harbor.test/");
    template
}

fn debts() -> Value {
    strict(json!({"fields": {"who": {"select": "#who"}, "debt": {
        "select": "css:#t .owed",
        "sum": true,
        "at_most": "500",
        "list": "<html><head></head><body><h1 id='who'>{text}</h1><table id='t'><tbody>{rows}</tbody></table><nav></nav></body></html>",
        "rows": [
    "<tr><td>Loan {digits}</td><td class='owed'>{value}</td><td>CR</td></tr>",
    "<tr><td>Card</td><td>{digits}</td>{anywhere}</tr>"]
    }}}))
}

fn answered(template: Value, response: String) -> Loan {
    let mut loan = Loan::new(template);
    loan.fetch((get("/", "", "").0, response));
    loan
}

#[test]
fn a_verifier_refuses_what_the_author_did_not_record_whether_shown_or_hidden() {
    let of = |body: &str| answered(debts(), page("text/html", body));
    assert!(of(PAGE).lie().is_ok());
    let also_shown = report(of(PAGE).prove())["also_shown"].to_string();
    assert!(also_shown.contains("Card") && !also_shown.contains("4711"), "{also_shown}");
    for (old, new, words) in [
        ("CR", "DR", "rows"),
        ("CR", "«DR»", "rows"),
        ("class=owed>", "class='owed thousands'>", "rows"),
        ("class=owed>", "class=due>", "rows"),
        ("<nav>", "<nav>«Older»", "rows"),
        ("</html>", "", "</html>"),
        ("</html>", "</html></div>", "</html>"),
    ] {
        refused(of(&PAGE.replace(old, new)).prove(), Kind::Selector, words);
        refused(of(&PAGE.replace(old, new)).lie(), Kind::Selector, words);
    }
    refused(of(&PAGE.replace("4711", "47 k")).lie(), Kind::Disclosure, UNPROVED);
    assert!(of(&format!("{PAGE}\n<!-- 3 ms --><script>beacon()</script>")).prove().is_ok());
}

#[test]
fn a_strict_template_without_its_patterns_proves_nothing() {
    for (key, words) in [("any", "needs \"surroundings\""), ("sum", "needs \"list\"")] {
        let template =
            strict(json!({"fields": {"a": {"select": "css:#t .owed", key: true, "at_least": "5"}}}));
        refused(answered(template, page("text/html", PAGE)).lie(), Kind::Selector, words);
    }
    let row = "<tr><td>Loan {digits}</td><td class='owed'>{value}</td><td>CR</td></tr>";
    let template =
        strict(json!({"fields": {"a": {"select": "css:.owed", "at_least": "5", "surroundings": row}}}));
    let of = |body: &str| answered(template.clone(), page("text/html", body)).lie();
    assert!(of(PAGE).is_ok());
    refused(of(&PAGE.replace("CR", "«DR»")), Kind::Selector, "surroundings");
    let shown = |text: &str| {
        let body = format!("<html><p id=a>{text}</p></html>");
        answered(strict(json!({"fields": {"a": {"select": "#a"}}})), page("text/html", &body)).lie()
    };
    for text in ["6 000 kr", "٦٠٠٠ ر.س", "6,000.00 dollars"] {
        refused(shown(text), Kind::Selector, "surroundings");
    }
    assert!(shown("12 Main Street").is_ok() && shown("2027-01-05").is_ok());
}

#[test]
fn a_page_shows_its_end_unless_its_author_calls_it_a_fragment() {
    let chunked = |media_type: &str, body: &str| {
        let head = format!("HTTP/1.1 200 OK\r\nContent-Type: {media_type}\r\nTransfer-Encoding: chunked");
        format!("{head}\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r\n", body.len())
    };
    let of = |select: &str, fragment: bool, response: &str| {
        let template = strict(json!({"fragment": fragment, "fields": {"a": {"select": select}}}));
        answered(template, response.to_owned()).lie()
    };
    for (select, response) in [
        ("#a", page("text/html", "<p id=a>Ann</p>")),
        ("body", page("text/html", "<p id=a>Ann</p>")),
        ("body", chunked("text/plain", "Loans:")),
    ] {
        refused(of(select, false, &response), Kind::Selector, "\"fragment\": true");
        assert!(of(select, true, &response).is_ok());
    }
    for (select, media_type) in [("#a", "text/html"), ("body", "text/plain")] {
        let response = page(media_type, "<p id=a>Ann</p>") + "«<p>and more»";
        refused(of(select, true, &response), Kind::Selector, "Content-Length");
    }
    for response in [page("text/plain", "None") + "\r\n", chunked("text/plain", "[]")] {
        assert!(of("body", false, &response).is_ok(), "{response}");
    }
    assert!(of("body", false, &chunked("text/html", "<html>None</html>")).is_ok());
}

#[test]
fn without_patterns_a_renamed_cell_or_a_wrapped_label_is_still_noticed() {
    let table = |rows: &str| format!("<h1 id=who>Ann</h1><table id=t><tr><th>Kind<th>Owed{rows}</table>");
    let proved = |select: &str, bound: &str, rows: &str| {
        let fields = json!({"who": {"select": "#who"}, "a": {"select": select, "sum": true, bound: "100"}});
        super::lists::fetched(fields, &table(rows)).lie()
    };
    let (car, renamed) = ("<tr><td>Car<td class=owed>100", "<tr><td>Home<td class=due>9000");
    for rows in [&format!("{car}{renamed}"), renamed] {
        refused(proved("css:#t td.owed", "at_most", rows), Kind::Selector, "renamed");
    }
    refused(
        proved("css:#t td.owed", "at_most", &format!("{car}<tr><td>Home<td>«9000»")),
        Kind::Disclosure,
        UNPROVED,
    );
    let labelled = "css:#t th:text-is('Home loan') + td";
    for label in ["<a>Home loan</a>", "<b>Home</b> loan", "<a>Home loan</a> <small>1234</small>"] {
        refused(
            proved(labelled, "at_most", &format!("<tr><th>{label}<td>9000")),
            Kind::Selector,
            "in a child",
        );
    }
    for (select, bound, rows) in [
        ("css:#t td.owed", "at_most", &*format!("{car}<tr><th>Total<td>100<tfoot><tr><td>Total<td>100")),
        ("css:#t td.owed", "at_most", "<tr><td colspan=2>No loans"),
        ("css:#t td.owed", "at_most", &format!("<tr><td>Loan<td>Owed{car}<tr><td>2020<td>«Repaid»&nbsp;")),
        ("css:#t td.owed", "at_least", &format!("{car}{renamed}")),
        ("css:#t tr.loan td + td", "at_most", &format!("<tr class=loan><td>Car<td>100{renamed}")),
        (labelled, "at_most", "<tr><th><a>Savings</a><td>9000<tr><th>Home loan<td>100"),
    ] {
        assert!(proved(select, bound, rows).is_ok(), "{rows}");
    }
}

#[test]
fn a_pattern_cannot_show_digits_of_a_bounded_amount() {
    let proved = |text: &str| {
        let surroundings = format!("<p><b id='b'>{text}</b></p>");
        let field =
            json!({"select": "#b", "amount": "$1,234.56", "at_least": "5", "surroundings": surroundings});
        answered(
            strict(json!({"fields": {"a": field}})),
            page("text/html", "<p><b id=b>$74,312.00</b></html>"),
        )
        .prove()
    };
    refused(proved("{value},312.{text}"), Kind::Disclosure, "stay hidden");
    assert!(proved("${value}").is_ok());
}

/// The first sample has text beside amounts in each alphabet, and the second has patterns.
#[test]
fn stored_proofs_of_html_still_meet_their_templates_and_only_in_their_own_format() {
    let sample = |name: &str| crate::tests::stored::sample(&format!("v4-selectors/{name}"));
    for (name, total) in [("html-1", "the total of 2 on this page)"), ("html-2", "the total of 2)")] {
        let policy = crate::tests::stored::stored_policy("v4-selectors", name, LOAN);
        let mut proof = sample(&format!("{name}.proof"));
        assert!(verify(&proof, &policy, 0).unwrap().to_string().contains(total));
        // That format has no seal.
        proof[b"BNPROOF".len()] = 3;
        proof.truncate(proof.len() - 96);
        refused(verify(&proof, &policy, 0), Kind::Format, "older than its sessions");
    }
}

#[test]
fn a_word_beside_an_amount_that_version_1_refuses_can_be_recorded() {
    for (amount, example, after) in [("6 000,00", "1 234,56", "kr available"), ("$6,000", "$1,235", "today.")]
    {
        let around = format!("<p><b id='a'>{{value}}</b> {after}</p>");
        let field = json!({"select": "#a", "amount": example, "at_least": "5000", "surroundings": around});
        let body = format!("<html><p><b id=a>{amount}</b> {after}</p></html>");
        answered(strict(json!({"fields": {"a": field}})), page("text/html", &body)).prove().unwrap();
    }
}

#[test]
fn a_sum_reads_its_amounts_through_unusual_references() {
    let proved = |at_most: &str| {
        let field = json!({"select": "css:#t b", "amount": "$1,234.56", "negative": "-$1,234.56", "sum": true,
            "at_most": at_most, "partial": true, "surroundings": "<p>No{item} <b>{value}</b></p>"});
        let body = "<html><div id=t><p>No <b>&#x0024;1&comma;200&period;50</b><p>No <b>&#X2D;$200.00</b></div></html>";
        answered(strict(json!({"fields": {"a": field}})), page("text/html", body)).prove()
    };
    proved("1000.50").unwrap();
    refused(proved("1000.49"), Kind::Selector, "more than");
}
