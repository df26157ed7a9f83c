//! Ways to keep a debt out of a list that takes all rows, each beside its honest twin.

use std::collections::BTreeSet;

use blindnotary_shape::{NewName, Pick};
use serde_json::{Value, json};

use super::Rig;

impl Rig {
    /// Whether a page is accepted in which a `^` stands before each picked byte.
    pub fn proves(&self, marked: &str) -> bool {
        let offsets = marked.match_indices('^').enumerate().map(|(earlier, (at, _))| at - earlier);
        let picks = Vec::from_iter(offsets.map(|offset| Pick { page: 0, offset }));
        self.compare(&[marked.replace('^', "").as_bytes()], &picks).is_ok()
    }

    fn ignoring(&self, unit: usize, class: &str) -> Option<Self> {
        let name = NewName { place: format!("/requests/0/markup/{unit}"), name: class.into() };
        let shape = self.shape.ignoring(&BTreeSet::from([name])).ok()?;
        Some(Self::of(self.text.clone(), self.head.clone(), shape))
    }
}

/// A list of all debts, which total at most 10,000.
pub fn all(mut unit: Value) -> Value {
    unit["take"] = "all".into();
    unit["least"] = 0.into();
    unit["most"] = 2.into();
    unit["end"] = json!({"fewer_than": 9});
    unit
}

/// A shape whose `units` all stand in `<main>`.
fn in_main<const N: usize>(mut units: [Value; N]) -> Rig {
    units.iter_mut().for_each(|unit| unit["inside"] = json!(["<main>"]));
    Rig::new(json!({"markup": units[..]}))
}

#[test]
fn a_debt_cannot_be_taken_for_another_units_row() {
    let debts = all(json!({"heading": "Loans", "row": "<li>{debt}</li>"}));
    let rig = in_main([debts.clone(), json!({"row": "<li>{tx}</li>"})]);
    assert!(rig.proves("<main>^<^li>^7</li><h2>Loans</h2>^<li>$^5</li></main></html>"));
    assert!(!rig.proves("<main><li>7</li><h2>Loans</h2>^<li>$^5</li>^<^li>$90,00^0</li></main></html>"));

    let around = in_main([debts.clone(), json!({"row": "<ul><li>{tx}</li></ul>"})]);
    assert!(around.proves("<main>^<ul><li>^7</li></ul><h2>Loans</h2></main></html>"));
    assert!(!around.proves("<main><h2>Loans</h2>^<ul><li>$90,00^0</li></ul></main></html>"));

    let unlike = in_main([debts, json!({"row": "<li class=of>{tx}</li>"})]);
    assert!(unlike.proves("<main><h2>Loans</h2>^<^li class=of>^7</li>^<li>$^5</li></main></html>"));
}

#[test]
fn an_ignored_class_cannot_turn_a_debt_into_a_row_to_skip() {
    let debts = all(json!({"row": "<li class=loan>{debt}</li>", "skip": ["<li>{any}</li>"]}));
    let rig = in_main([debts]);
    let page = "<main><li>Offers</li><li class=loan>$90,000</li></main></html>";
    assert!(!rig.proves(page));
    assert!(!rig.ignoring(0, "loan").is_some_and(|rig| rig.proves(page)));
    let restyled = "<main><li class=wide>Offers</li>^<li class='wide loan'>$^5</li></main></html>";
    assert!(rig.ignoring(0, "wide").unwrap().proves(restyled));
}

#[test]
fn an_ignored_class_cannot_turn_a_debt_into_another_units_row() {
    let debts = all(json!({"row": "<li class=loan>{debt}</li>"}));
    let rig = in_main([debts, json!({"row": "<li>{tx}</li>"})]);
    assert!(!rig.ignoring(1, "loan").unwrap().proves("<main>^<^li class=loan>$90,00^0</li></main></html>"));
    assert!(rig.ignoring(1, "wide").unwrap().proves("<main>^<^li class=wide>^a</li></main></html>"));
}

#[test]
fn a_pick_cannot_hide_the_second_place_of_a_list() {
    let other = json!({"row": "<em>{holder}</em>"});
    let headed = all(json!({"inside": ["<ul>"], "heading": "Loans of {any}", "row": "<li>{debt}</li>"}));
    let rig = Rig::new(json!({"markup": [headed, other]}));
    let first = "<h2>Loans of <em>Al</em></h2><ul>^<li>$^5</li></ul>";
    assert!(rig.proves(&format!("<h1>^<em>A^l</em></h1>{first}{first}</html>")));
    assert!(!rig.proves(&format!("{first}<h2>Loans of ^<em>A^l</em></h2><ul><li>$90,000</li></ul></html>")));

    let whole = Rig::new(json!({"markup": [headed, {"row": "<h2>{any} of <em>{holder}</em></h2>"}]}));
    assert!(whole.proves(&format!("^<h2>Home of <em>A^l</em></h2>{first}</html>")));
    assert!(
        !whole.proves(&format!("{first}^<h2>Loans of <em>A^l</em></h2><ul><li>$90,000</li></ul></html>"))
    );

    let titled = all(json!({"columns": ["Owed"], "row": "<tr><td>{debt}</td></tr>"}));
    let rig = Rig::new(json!({"markup": [titled, other]}));
    let first = "<table><tr><th><em>Owed</em></th></tr></table>";
    assert!(rig.proves(&format!("<table><tr><td>^<em>A^l</em></td></tr></table>{first}</html>")));
    assert!(!rig.proves(&format!(
        "{first}<table><tr><th>^<em>Owe^d</em></th></tr><tr><td>$90,000</td></tr></table></html>"
    )));
}
