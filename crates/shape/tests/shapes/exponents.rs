//! Numbers as Java, JavaScript and Python write large and tiny ones.

use blindnotary_shape::Value;
use serde_json::json;

use crate::support::{CONTEXT, Rig, Rng, plain, prove, relation};

fn amount(mut field: serde_json::Value) -> Rig {
    field["type"] = "amount".into();
    Rig::new(json!({"fields": {"it": field}, "requests": [{"json": ["{it}"]}]}))
}

#[test]
fn a_bound_holds_of_the_number_that_an_exponent_spells() {
    for (like, number, [least, most]) in [
        ("1234.56", "1.25E7", ["12500000"; 2]),
        ("1234.56", "-1.234567891e+07", ["-12345678.91"; 2]),
        ("1234.56", "\"1E+3\"", ["1000"; 2]),
        ("1234.56", "0E-8", ["0"; 2]),
        ("1234", "1.25E7", ["12500000"; 2]),
        ("1234.56*", "1.2345678919E7", ["12345678.91", "12345678.92"]),
        ("1234.56*", "3.0E12", ["3000000000000"; 2]),
        ("1234.56*", "-5.551115123125783e-17", ["-0.01", "0"]),
    ] {
        let rig = amount(json!({"like": like, "at_least": least, "at_most": most}));
        rig.accepts(&format!("[{number}]"));
        for other in ["1.25E6", "1.25E8", "1.25E-7", "1.2500001E7"] {
            assert!(rig.verdict(&format!("[{other}]")).is_err(), "{other} passes for {number}");
        }
    }
}

#[test]
fn a_number_that_is_read_is_the_one_that_rust_parses() {
    let rng = &mut Rng::new(0);
    for (like, unit) in [("1234", 1.0), ("1234.56", 0.01), ("1234.56*", 0.01)] {
        let rig = amount(json!({"like": like, "at_least": "-1050", "at_most": "5000000000000"}));
        let mut read = 0;
        for _ in 0..3000 {
            let parts = [
                &["", "", "-", "+"][..],
                &["0", "1", "9", "12", ""],
                &["", ".", ".0", ".05", ".000", ".051", ".123456789", r"\u002e5"],
                &["e", "E", "e+", "E-", "e+-"],
                &["", "0", "1", "2", "03", "7", "10", "12", "15", "16", "007"],
            ];
            let number = parts.map(|choices| rng.choose(choices)).concat();
            for page in [format!("[{number}]"), format!("[\"{number}\"]")] {
                let Ok(fields) = rig.read(&[page.as_bytes()], &[]) else { continue };
                let Value::Amount(units) = fields["it"][0].value else { panic!("it is an amount") };
                assert!((units as f64 - number.parse::<f64>().unwrap() / unit).abs() < 1.0, "{page}");
                read += 1;
            }
        }
        assert!(read > 300, "{read}");
    }
}

#[test]
fn a_real_proof_tests_such_a_number_and_shows_it_plainly() {
    let rig = amount(json!({"like": "1234.56*", "at_least": "12500000", "show": true}));
    let pages = vec![plain(&[b"[1.25E7]"])];
    let fields = rig.honest(&pages).unwrap();
    assert_eq!(rig.shape.text_of("it", &fields["it"][0]), "12500000");
    let claim = rig.claim(&pages, &rig.compiled.shown(&fields)).unwrap();
    let relation = relation(claim, &rig.compiled.texts(pages));
    relation.verify(&CONTEXT, &prove(&relation, &[]).unwrap()).unwrap();
}

#[test]
fn inside_a_string_each_exponent_is_shown_as_itself_and_as_no_other() {
    let rig = Rig::new(json!({"fields": {"it": {"type": "amount", "like": "1234.56", "show": true}},
        "requests": [{"json": [{"{json}": ["{it}"]}]}]}));
    let page = |exponent: u8| format!(r#"["[5E{exponent}]"]"#);
    let holds = |on_page: u8, stated: u8| {
        let (on_page, stated) = (page(on_page), page(stated));
        let fields = rig.read(&[stated.as_bytes()], &[]).unwrap();
        let pages = vec![plain(&[on_page.as_bytes()])];
        let claim = rig.claim(&pages, &rig.compiled.shown(&fields)).unwrap();
        let relation = relation(claim, &rig.compiled.texts(pages));
        prove(&relation, &[]).is_some_and(|proof| relation.verify(&CONTEXT, &proof).is_ok())
    };
    assert!((0..=14).all(|exponent| holds(exponent, exponent)));
    assert!(!holds(1, 13));
}

#[test]
#[should_panic(expected = "it is a number")]
fn known_issue_an_exponent_after_several_digits_is_not_read() {
    let rig = Rig::new(
        json!({"requests": [{"json": ["{it}"]}], "fields": {"it": {"type": "amount", "like": "1234.56"}}}),
    );
    rig.accepts("[5e3]");
    assert!(rig.verdict("[50000e-1]").is_ok(), "it is a number");
}
