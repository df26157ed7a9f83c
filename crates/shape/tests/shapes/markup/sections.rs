//! Files of CSV whose sections have names.

use serde_json::json;

use super::Rig;
use crate::support::Rng;

fn funds(titles_repeat: bool) -> Rig {
    Rig::new(json!({"csv": {"section": [["Savings {any}"], ["Checking"]], "titles_repeat": titles_repeat,
        "columns": ["No", "Sum"], "row": ["{any}", "{funds}"], "take": "one"}}))
}

fn debts(titles_repeat: bool) -> Rig {
    Rig::new(json!({"csv": {"section": [["Loans"]], "except": [["Checking"]], "titles_repeat": titles_repeat,
        "columns": ["No", "Sum"], "row": ["{any}", "{debt}"], "skip": [["None"]],
        "take": "all", "most": 4, "end": {"fewer_than": 6}}}))
}

/// A file with these names, each followed by one sum.
fn file(titles_repeat: bool, sections: &[(&str, &str)]) -> String {
    let [once, each] = if titles_repeat { ["", "No,Sum\n"] } else { ["No,Sum\n", ""] };
    once.to_owned()
        + &String::from_iter(sections.iter().map(|(name, sum)| format!("{name}\n{each}1,{sum}\n\n")))
}

#[test]
fn a_row_is_picked_only_in_a_named_section_wherever_that_is() {
    for repeats in [false, true] {
        let rig = funds(repeats);
        let later = [("Loans", "$90000"), ("Checking", "$1"), ("Savings in May", "$6000")];
        assert_eq!(rig.accepts(&file(repeats, &later)), "funds=600000");
        for sections in [&later[..1], &later[..2], &[("Checking", "$1"), ("Loans", "$90000")]] {
            assert!(rig.verdict(file(repeats, sections).as_bytes()).is_err(), "{sections:?}");
        }
    }
}

#[test]
fn a_list_of_all_passes_over_only_the_sections_that_it_excepts() {
    for repeats in [false, true] {
        let rig = debts(repeats);
        let known = [("Loans", "$1"), ("Checking", "$90000"), ("Loans", "$2")];
        assert_eq!(rig.accepts(&file(repeats, &known)), "debt=100 debt=200");
        for position in 0..=known.len() {
            let mut sections = known.to_vec();
            sections.insert(position, ("Mortgages", "$90000"));
            assert!(rig.verdict(file(repeats, &sections).as_bytes()).is_err(), "{sections:?}");
        }
    }
}

#[test]
fn a_row_that_a_word_skips_may_have_other_constants() {
    let list =
        json!({"take": "all", "most": 4, "end": {"fewer_than": 6}, "columns": ["Sign", "State", "Sum"]});
    let with_row = |row| {
        let mut list = list.clone();
        list["row"] = row;
        list
    };
    let csv = Rig::new(json!({"csv": with_row(json!(["DR", "{state}", "{debt}"]))}));
    let html = Rig::new(json!({"markup": [with_row(json!("<tr><td>DR<td>{state}<td>{debt}"))]}));
    let file = |state: &str| format!("Sign,State,Sum\nDR,Open,$1\nCR,{state},$2");
    let table = |state: &str| {
        format!(
            "<table><tr><td>{}</table></html>",
            file(state).replace(',', "<td>").replace('\n', "<tr><td>")
        )
    };
    assert_eq!(csv.accepts(&file("Paid off")), "debt=100 state=Open");
    assert_eq!(html.accepts(&table("Paid off")), "debt=100 state=Open");
    assert!(csv.verdict(file("Open").as_bytes()).is_err() && html.verdict(table("Open").as_bytes()).is_err());
}

#[test]
fn the_reader_finds_the_sections_that_the_interpreter_does() {
    let pieces = "||||||||||||||Loans\n|Checking\n|\"Checking\"\r\n|Savings \n|No,Sum\n|Loans\nNo,Sum\n|Checking\nNo,Sum\n|None\n|x\n|\
                  2,$3\n|2,$7000\n|2,\n|\"a\n,b\",$1\n|\"Savings \n,\"\n|\"|,";
    let pieces = Vec::from_iter(pieces.split('|'));
    let rng = &mut Rng::new(0);
    for repeats in [false, true] {
        let [once, each] = if repeats { ["", "No,Sum\n"] } else { ["No,Sum\n", ""] };
        for (rig, name) in [(funds(repeats), "Checking"), (debts(repeats), "Loans")] {
            let mut is_accepted = || {
                let [a, b, c, d, e] = [(); 5].map(|()| rng.choose(&pieces));
                rig.verdict(format!("{once}{a}{name}\n{each}{b}1,$6000\n{c}{d}{e}").as_bytes()).is_ok()
            };
            let accepted = (0..1000).filter(|_| is_accepted()).count();
            assert!((50..950).contains(&accepted), "{accepted}");
        }
    }
}
