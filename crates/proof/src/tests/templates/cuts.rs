//! Pages whose framing calls them whole, though they aren't. A proxy may end a chunked page that it gave up, and a
//! server that counts characters for its Content-Length lets a customer's accents push rows past the end.

use super::{lists::fetched, *};

const FIRST_ROW: &str = "<html><body><h1 id=who>Ann</h1><table id=loans><tr><td>100</td></tr>";
const REST: &str = "<tr><td class=late>90000</td></tr></table></body></html>";

/// The response with `head` as its framed body, in chunks and by a length that leaves `rest` out.
fn cut(fields: &Value, head: &str, rest: &str) -> [Loan; 2] {
    let chunked = format!(
        "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nTransfer-Encoding: chunked\r\n\r\n{:x}\r\n{head}\r\n0\r\n\r\n",
        head.len()
    );
    [chunked, format!("{}«{rest}»", page("text/html", head))].map(|response| {
        let mut loan = of_fields(fields.clone());
        loan.fetch((get("/", "", "").0, response));
        loan
    })
}

#[test]
fn a_page_that_breaks_off_proves_no_total_no_bound_on_each_and_no_absence() {
    for field in [
        json!({"select": "css:#loans td", "sum": true, "at_most": "500"}),
        json!({"select": "css:#loans td", "all": true, "at_most": "500"}),
        json!({"select": "css:#loans .late", "optional": true}),
    ] {
        let mut fields = json!({"who": {"select": "#who"}, "debt": field});
        for head in [FIRST_ROW.to_owned(), format!("{FIRST_ROW}</table>")] {
            for mut loan in cut(&fields, &head, REST) {
                refused(loan.lie(), Kind::Selector, "cut short");
            }
        }
        let fragment = FIRST_ROW.replace("<html><body>", "");
        refused(fetched(fields.clone(), &fragment).lie(), Kind::Selector, "cut short");
        for whole in [format!("{FIRST_ROW}</html>"), format!("{FIRST_ROW}</body>"), fragment + "</table>"] {
            assert!(fetched(fields.clone(), &whole).prove().is_ok(), "{whole}");
        }
        fields["debt"]["partial"] = json!(true);
        assert!(fetched(fields, FIRST_ROW).prove().is_ok());
    }
}

#[test]
fn a_page_that_breaks_off_in_an_amount_or_before_its_sign_meets_no_bound() {
    let fields = json!({"debt": {"select": "#owed", "at_least": "1", "at_most": "500"}});
    for (head, rest) in [("<body><p id=owed>90", "000</p>"), ("<body><p><b id=owed>90</b>", " DR</p>")] {
        for mut loan in cut(&fields, head, rest) {
            refused(loan.lie(), Kind::Selector, "cut short");
        }
    }
    assert!(fetched(fields, "<html><body><p id=owed>90</p><p>The end tags are optional").prove().is_ok());
}

#[test]
fn json_that_breaks_off_proves_no_total() {
    let fields = json!({"debt": {"select": "$.loans[*]", "sum": true, "at_most": "500"}});
    for head in [r#"{"loans":[«90»"#, r#"{"loans":[«90»,"#, r#"{"loans":[«90»]"#] {
        for body in [head.to_owned(), head.replace(['«', '»'], "")] {
            assert!(fetched(fields.clone(), &body).lie().is_err(), "{body}");
        }
    }
    assert!(fetched(fields, r#"{"loans":[«90»]}"#).lie().is_ok());
    for body in [r#"{"owed":«90»"#, r#"{"owed":90"#] {
        assert!(
            fetched(json!({"debt": {"select": "/owed", "at_most": "500"}}), body).lie().is_err(),
            "{body}"
        );
    }
}

#[test]
fn a_fragment_with_more_than_its_length_proves_no_total() {
    let fields = json!({"debt": {"select": "css:.loans td", "sum": true, "at_most": "500"}});
    let table = "<table class=loans><tr><td>100</table>";
    let [_, mut with_surplus] = cut(&fields, table, "<table class=loans><tr><td>90000</table>");
    refused(with_surplus.lie(), Kind::Selector, "cut short");
    let [_, mut with_tail] = cut(&fields, &format!("{table}</html>"), "<!-- 3 ms -->");
    assert!(with_tail.lie().is_ok());
}

#[test]
fn a_page_that_breaks_off_before_a_sign_meets_no_bound_without_a_template() {
    let world = World::new();
    let disclosure = crate::Disclosure {
        at_least: vec!["#a=5".parse().unwrap()],
        agree: vec!["layout".into()],
        ..Default::default()
    };
    let proved = |body: &str| world.prove(&world.page("text/html", body), &disclosure);
    refused(proved("<html><p><b id=a>6</b>"), Kind::Selector, "cut short");
    refused(proved("<p><b id=a>6</b>"), Kind::Selector, "cut short");
    assert!(proved("<html><p><b id=a>6</b></p>").is_ok() && proved("<p><b id=a>6</b></p>").is_ok());
}
