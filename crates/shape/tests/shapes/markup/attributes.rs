//! Rows whose tags may have only the attributes that they list.

use blindnotary_shape::Unmet;
use serde_json::json;

use super::Rig;
use crate::support::Rng;

fn listed() -> Rig {
    let row = "<tr data-row='{any}'><td lang='en'>{funds}</td></tr>";
    Rig::new(json!({"markup": [{"attributes": "listed", "row": row}]}))
}

fn page(row: &str, cell: &str) -> String {
    format!("<tr{row}><td lang=en{cell}>$6,000</td></tr></html>")
}

#[test]
fn an_attribute_that_is_not_listed_is_a_new_name() {
    let rig = listed();
    rig.accepts(&page("", ""));
    rig.accepts(&page(" DATA-ROW=7 class=''", ""));
    for page in [page(" data-void", ""), page("", " Data-Void='true'")] {
        let Err(Unmet::NewNames(names)) = rig.verdict(page.as_bytes()) else { panic!("{page}") };
        assert_eq!(Vec::from_iter(names.iter().map(|new| &*new.name)), ["data-void="]);
        let amended = rig.shape.ignoring(&names).unwrap();
        Rig::of(rig.text.clone(), rig.head.clone(), amended).accepts(&page);
    }
}

#[test]
fn the_reader_finds_the_attributes_that_the_interpreter_does() {
    let pieces = Vec::from_iter(
        "||||| data-row| data-row='a b'| data-ro| data-rows=1| |/| =| x=''|'| style=''| é".split('|'),
    );
    let (rig, rng) = (listed(), &mut Rng::new(0));
    let mut is_accepted = || {
        let [a, b, c] = [(); 3].map(|()| rng.choose(&pieces));
        rig.verdict(page(&format!("{a}{b}"), c).as_bytes()).is_ok()
    };
    let accepted = (0..1000).filter(|_| is_accepted()).count();
    assert!((50..950).contains(&accepted), "{accepted}");
}
