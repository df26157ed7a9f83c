//! Bounds on amounts that a page spells in its own way.

use blindnotary_proof::{DiscloseOptions, Disclosure, Kind, Policy, Threshold, verify};
use blindnotary_template::Template;

use crate::fixture::{World, contains, guides_template, refused};

fn threshold(text: &str, example: Option<&str>) -> Threshold {
    text.parse::<Threshold>().unwrap().spelled_like(example).unwrap()
}

fn bound(text: &str, example: Option<&str>) -> Disclosure {
    Disclosure {
        at_least: vec![threshold(text, example)],
        agree: vec!["layout".into()],
        ..Disclosure::default()
    }
}

#[test]
fn an_amount_is_proved_as_its_page_spells_it_and_stays_hidden() {
    let world = World::new();
    for (media_type, page, selector, example) in [
        ("application/json", r#"{"balance":"$1,250.75"}"#, "/balance", Some("$1,234.56")),
        ("application/json", r#"{"balance":"1.250,75\u00a0\u20ac"}"#, "/balance", Some("1.234,56 €")),
        ("application/json", r#"{"balance":125075}"#, "/balance", Some("123456")),
        ("application/json", r#"{"balance":1.25075E3}"#, "/balance", None),
        ("text/html", r#"<!doctype html><p id="b">1250.75</p>"#, "#b", None),
        ("text/html", "<!doctype html><p id=b>\n <i>&pound;</i>1,250.75 </p>", "#b", Some("£1,234.56")),
        (
            "text/html",
            r#"<!doctype html><input value="$1,250.75">"#,
            "css:input >> @value",
            Some("$1,234.56"),
        ),
    ] {
        let capture = world.page(media_type, page);
        let met = format!("{selector}=1250.75");
        let (proof, _) = capture.disclose(&bound(&met, example)).unwrap();
        assert_eq!(world.verify(&proof).unwrap().at_least(&threshold(&met, example)), Ok(()), "{page}");
        let (proof, _) = capture.disclose(&bound(&format!("{selector}=1000"), example)).unwrap();
        assert!(
            ["1250.", "1,250", "1.250", "125075"].iter().all(|digits| !contains(&proof, digits)),
            "{page}"
        );

        let too_much = bound(&format!("{selector}=1250.76"), example);
        refused(capture.disclose(&too_much), Kind::Selector, "less than 1250.76");
        refused(capture.disclose(&bound(&met, Some("1'234.56"))), Kind::Selector, "isn't spelled like");
    }
}

#[test]
fn a_borrower_cannot_choose_a_spelling_that_inflates_the_amount() {
    let world = World::new();
    let capture = world.page("application/json", r#"{"balance":5.000}"#);
    let (proof, _) = capture.disclose(&bound("/balance=5000", Some("1.235"))).unwrap();
    let asking = |example| {
        verify(&proof, &Policy { at_least: vec![threshold("/balance=5000", example)], ..world.policy() }, 0)
    };
    refused(asking(None), Kind::Policy, "spelled like \"1.235\"");
    assert_eq!(asking(Some("1.235")).unwrap().report().unwrap().at_least["/balance"], "5000");
    let unasked = world.verify(&proof).unwrap();
    assert!(unasked.report().unwrap().at_least.is_empty());
    assert!(unasked.to_string().contains(">= 5000, if 1234.56 is spelled \"1.235\""));
}

#[test]
fn a_bound_whose_point_may_part_thousands_is_a_mistake() {
    let typed = |bound: &str| {
        DiscloseOptions { at_least: vec![format!("/balance={bound}")], ..DiscloseOptions::default() }
            .disclosure()
    };
    let in_template = |bound: &str| Template::parse(&guides_template().replace("5000", bound));
    for bound in ["5.000", "12.500", "-250.000"] {
        refused(typed(bound), Kind::Usage, "thousands");
        assert!(in_template(bound).is_err_and(|mistakes| mistakes.to_string().contains("thousands")));
    }
    for bound in ["5000", "5.00", "12.5000", "0.125", "1250.000"] {
        assert!(typed(bound).is_ok() && in_template(bound).is_ok(), "{bound}");
    }
}

#[test]
fn a_word_beside_an_amount_is_shown_with_it_or_named_by_the_lenders_example() {
    let world = World::new();
    for (line, shown, example) in [
        ("<b id=b>$6.00</b> CR", "$6.00 CR", "$1,234.56 CR"),
        ("RM <b id=b>6.00</b>", "RM 6.00", "RM 1,234.56"),
        ("<b id=b>6.00</b> TL", "6.00 TL", "1,234.56 TL"),
        ("<b id=b>$6.00</b><td>US", "$6.00 US", "$1,234.56 US"),
        ("<b id=b>$6.00</b> available", "$6.00", "$1,234.56 available"),
        ("<b id=b><img src=/w.png>$6.00</b>", "$6.00", "{/w.png}$1,234.56"),
    ] {
        let page = format!("<html><table><tr><td>{line}</table></html>");
        let capture = world.page("text/html", &page);
        let reveal =
            Disclosure { reveal: vec!["#b".parse().unwrap()], will_review: true, ..Disclosure::default() };
        let report = world.verify(&capture.disclose(&reveal).unwrap().0).unwrap().report().unwrap();
        assert_eq!(report.fields["#b"].as_str().unwrap().trim(), shown);
        let bare = if line.contains('$') { "$1,234.56" } else { "1,234.56" };
        refused(capture.disclose(&bound("#b=5", Some(bare))), Kind::Selector, "--amount");
        for disclosure in [bound("#b=5", Some(example)), Disclosure::body()] {
            let verified = world.verify(&capture.disclose(&disclosure).unwrap().0).unwrap();
            assert_eq!(verified.at_least(&threshold("#b=5", Some(example))), Ok(()), "{line}");
            assert!(verified.at_least(&threshold("#b=5", Some(bare))).is_err(), "{line}");
        }
    }
}
