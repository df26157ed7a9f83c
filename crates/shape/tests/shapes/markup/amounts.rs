//! What may share a text with an amount.

use blindnotary_shape::Edition;
use serde_json::json;

use super::{Rig, shape_of};

fn unit(text: &str) -> serde_json::Value {
    json!({"last_tag": null, "markup": [{"row": format!("<p>{text}</p>")}]})
}

#[test]
fn no_hidden_hole_can_take_a_sign_or_a_word_that_changes_an_amount() {
    for text in [
        "{any}kr {funds}",
        "{any} Rs. {funds}",
        "{time} {funds}",
        "Checking {any}: {funds}",
        "Balance: {funds} on {any}",
        "{holder}: {funds}",
        "{owner} kr {funds}",
        "{funds} kr {owner}",
    ] {
        let shape = shape_of(unit(text));
        assert!(blindnotary_markup::parse_as(&shape, Edition::V5).is_ok(), "{text}");
        assert!(
            blindnotary_markup::parse(&shape).unwrap_err().cause.contains("could hide its sign"),
            "{text}"
        );
    }
    assert!(blindnotary_markup::parse(&shape_of(unit("{any word} Rs. {funds}"))).is_err());
}

#[test]
fn what_varies_beside_an_amount_keeps_its_form_or_is_shown() {
    for (text, honest, others) in [
        (
            "Checking {any digits}: {funds}",
            "Checking 4411: $9,000",
            ["Checking 6611 overdrawn by: $9,000", "Checking : $9,000"],
        ),
        (
            "{funds} on {any digits} {any word}",
            "$9,000 on 3 März",
            ["$9,000 on 4 May (overdrawn)", "$9,000 on 4 May DR"],
        ),
        ("{any digits}:{any digits} {funds}", "10:15 $9,000", ["11:30 - $9,000", "11:30- $9,000"]),
    ] {
        let rig = Rig::new(unit(text));
        assert_eq!(rig.accepts(&format!("<p>{honest}</p>")), "funds=900000");
        others.iter().for_each(|it| assert!(rig.verdict(format!("<p>{it}</p>").as_bytes()).is_err(), "{it}"));
    }
    assert_eq!(
        Rig::new(unit("{named}: {funds}")).accepts("<p>Rainy day: $9,000</p>"),
        "funds=900000 named=Rainy day"
    );
}
