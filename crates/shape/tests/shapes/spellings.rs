//! What fits each type, to the interpreter and the readers alike.

use blindnotary_shape::Value;
use serde_json::json;

use crate::generate::mutate;
use crate::support::{Rig, Rng, parse};

/// A shape that has nothing but this field.
fn lone(field: &serde_json::Value) -> serde_json::Value {
    json!({"requests": [{"json": {"v": "{v}"}}], "fields": {"v": field}})
}

struct Lone(Rig);

impl Lone {
    fn new(field: serde_json::Value) -> Self {
        Self(Rig::new(lone(&field)))
    }

    fn value(&self, spelling: impl AsRef<[u8]>) -> Option<Value> {
        let page = [b"{\"v\":", spelling.as_ref(), b"}"].concat();
        self.0.read(&[&page], &[]).ok().map(|fields| fields["v"][0].value.clone())
    }

    /// Compares the interpreter and the readers on near misses of `spelling`.
    fn vary(&self, spelling: &str) {
        let rng = &mut Rng::new(0);
        for _ in 0..400 {
            let mut varied = spelling.as_bytes().to_vec();
            mutate(rng, &mut varied);
            self.value(varied);
        }
    }
}

#[test]
fn amounts_are_read_by_their_like() {
    let cases: [(&str, &str, i128, &[&str]); 6] = [
        ("1234.56", "-8200.5", -820_050, &["1e-3", "1.234", r#""1,000""#, "+1", r#"".5""#, r#""-""#, "null"]),
        ("1234", r#""0042""#, 42, &["4.0", "042", r#""4 2""#]),
        (
            "$1,234.56",
            r#""-$1,000,000.01""#,
            -100_000_001,
            &["5", r#""$1000,000""#, r#""$1,00""#, r#""($5)""#],
        ),
        ("1.234,56 €", r#""12.000 \u20ac""#, 1_200_000, &[r#""12.00 €""#, r#""12.000 $""#, r#""12.000""#]),
        ("1\u{202f}234,56\u{202f}kr.", r#""7\u202f001,2\u202Fkr.""#, 700_120, &[r#""7 001 kr.""#]),
        ("Rs. 1234/", r#""Rs. -3\/""#, -3, &[r#""-Rs. -3/""#, r#""Rs. 3/ DR""#]),
    ];
    for (like, right, units, wrong) in cases {
        let field = Lone::new(json!({"type": "amount", "like": like}));
        assert_eq!(field.value(right), Some(Value::Amount(units)), "{right}");
        wrong.iter().for_each(|spelling| assert_eq!(field.value(spelling), None, "{spelling}"));
        field.vary(right);
    }
}

#[test]
fn amounts_have_their_banks_signs_groups_and_decimals() {
    for (like, negative, right, units, wrong) in [
        ("$1,234.56", "($1,234.56)", "($1,000.5)", -100_050, "($1,000.5"),
        ("1 234,56 CR", "1 234,56 DR", "2 000 DR", -200_000, "2 000"),
        ("1 234,56", "1 234,56 S", "2 000 S", -200_000, "-2 000 S"),
        ("1.234,56", "1.234,56-", "1234,5", 123_450, "12.34"),
        ("+1234.56", "-1234.56", "-7", -700, "7"),
        ("₹1,234.56", "₹1,234.56 Dr", r"\u2212\u20b91,23,45,678", -1_234_567_800, "₹123,45,678"),
        ("1234.56*", "1234.56-", "+0.30999999999999994", 30, "30.1e2"),
    ] {
        let field =
            Lone::new(json!({"type": "amount", "like": like, "negative": negative, "at_most": "9999"}));
        let right = format!("\"{right}\"");
        assert_eq!(field.value(&right), Some(Value::Amount(units)), "{right}");
        assert_eq!(field.value(format!("\"{wrong}\"")), None, "{wrong}");
        field.vary(&right);
    }
}

#[test]
fn a_date_in_any_spelling_meets_its_bounds_to_the_day() {
    let czech = "leden únor březen duben květen červen červenec srpen září říjen listopad prosinec";
    for (like, [early, first, last, late]) in [
        ("12/31/26", ["2/28/24", "2/29/24", "7/1/26", "7/2/26"]),
        ("31 prosinec 2026", ["28 únor 2024", "29 u\u{301}nor 2024", "30 červen 2026", "2 červenec 2026"]),
        (
            "*, 31 Dec 2026 *",
            [
                "Wed, 28 Feb 2024 GMT",
                r"Thu, 29 Feb 2024 1:00\u202fPM",
                "Wed, 1 Jul 2026 +0100",
                "Thu, 1 Oct 2026 Z",
            ],
        ),
        ("20261231", ["20240228", "20240229", "20260701", "20261101"]),
        ("1798675200", ["1709164799", "1709164800", "1782950399", "1782950400"]),
        (
            "/Date(1798675200000)/",
            [
                "/Date(1709164799999)/",
                r"\/Date(1709164800000)\/",
                "/Date(1782950399999)/",
                "/Date(1782950400000)/",
            ],
        ),
    ] {
        let mut field = json!({"type": "date", "like": like, "from": "2024-02-29", "to": "2026-07-01"});
        if like.contains("prosinec") {
            field["months"] = czech.split(' ').collect();
        }
        let hidden = Lone::new(field.clone());
        field["show"] = json!(true);
        let shown = Lone::new(field);
        let spell =
            |text: &str| if text.parse::<u64>().is_ok() { text.to_owned() } else { format!("\"{text}\"") };
        assert_eq!(shown.value(spell(first)), Some(Value::Date(jiff::civil::date(2024, 2, 29))), "{like}");
        let fits = [early, first, last, late].map(|text| hidden.value(spell(text)).is_some());
        assert_eq!(fits, [false, true, true, false], "{like}");
        hidden.vary(&spell(first));
    }
}

#[test]
fn dates_are_read_by_their_like() {
    for (like, right, wrong) in [
        ("2026-12-31", "2025-11-03", "2025-11-03T00"),
        ("12/31/2026", r"11\/3\/2025", "13/3/2025"),
        ("20261231", "20251103", "2025113"),
        ("December 31, 2026", "November 3, 2025", "Nov 3, 2025"),
        ("31DEC2026", "03NOV2025", "31NOV2025"),
        ("2026年12月31日", r"2025\u5e7411月3日", "25年11月3日"),
        ("2026-12-31T*", "2025-11-03T23:59:59.123+01:00", "2025-11-031T"),
    ] {
        let field = Lone::new(json!({"type": "date", "like": like}));
        let right = format!("\"{right}\"");
        assert_eq!(field.value(&right), Some(Value::Date(jiff::civil::date(2025, 11, 3))), "{right}");
        assert_eq!(field.value(format!("\"{wrong}\"")), None, "{wrong}");
        field.vary(&right);
    }
}

#[test]
fn only_days_that_exist_fit() {
    let numbered = Lone::new(json!({"type": "date", "like": "31.12.2026"}));
    for (year, days) in [(1900, 365), (2000, 366), (2024, 366), (2026, 365)] {
        let dates = (0..14).flat_map(|month| (0..33).map(move |day| format!("\"{day}.{month:02}.{year}\"")));
        assert_eq!(dates.filter_map(|date| numbered.value(date)).count(), days);
    }
    let named = Lone::new(json!({"type": "date", "like": "31 Dec 2026"}));
    for (month, name) in (1..).zip("Jan Feb Mar Apr May Jun Jul Aug Sep Oct Nov Dec".split(' ')) {
        assert_eq!(
            named.value(format!("\"9 {name} 2026\"")),
            Some(Value::Date(jiff::civil::date(2026, month, 9)))
        );
    }
}

#[test]
fn a_letter_is_the_same_however_it_is_spelled() {
    for field in ["name", "text"].map(|kind| Lone::new(json!({"type": kind}))) {
        // Beyond U+00FF, the rule changes only between blocks of 64.
        let edges = (0x100..0x1_0000).step_by(64).flat_map(|unit| [unit, unit + 63]);
        for unit in (0..0x100).chain(edges) {
            let escaped = field.value(format!("\"\\u{unit:04x}\""));
            assert_eq!(field.value(format!("\"\\u{unit:04X}\"")), escaped);
            if let Some(plain) = char::from_u32(unit) {
                assert_eq!(field.value(json!(plain).to_string()), escaped, "{unit:x}");
            }
        }
        assert_eq!(field.value(r#""\ud842\udfb7""#), Some(Value::Text("𠮷".into())));
        field.vary(r#""- \u2013\\b\ud800""#);
    }
}

#[test]
fn an_id_is_the_same_however_it_is_escaped() {
    let field = Lone::new(json!({"type": "id"}));
    assert_eq!(field.value("17"), field.value(r#""17""#));
    assert_eq!(field.value(r#""a/1""#), Some(Value::Text("a/1".into())));
    assert_eq!(field.value(r#""\u0061\/1""#), Some(Value::Text("a/1".into())));
    field.vary(r#""DE89 3704\u002B\/""#);
    for wrong in [r#""\u00e9""#, "17.0", "1.7e1", r#""17 ""#, r#""-""#, "null", "false"] {
        assert_eq!(field.value(wrong), None, "{wrong}");
    }
}

#[test]
fn an_id_keeps_to_its_pattern() {
    let cases: [(&str, &[&str], &[&str]); 4] = [
        ("[0-9]{3,4}", &["123", "1234", r#""0\u00312""#], &["12", "12345", "012", r#""1X34""#]),
        ("[0-9]+", &["0", "70"], &["00", "-1", r#""""#]),
        ("c/[0-9a-f-]{2,}[.]7", &[r#""c\/a-0.7""#], &[r#""c/a.7""#, r#""c/aax7""#, r#""c/é0.7""#, "7"]),
        ("[1-3]+[2-4 ]{1,2}4", &[r#""12 4""#, "1224"], &["14", r#""1   4""#]),
    ];
    for (pattern, fitting, others) in cases {
        let field = Lone::new(json!({"type": "id", "pattern": pattern}));
        for spelling in fitting {
            assert!(field.value(spelling).is_some(), "{spelling}");
            field.vary(spelling);
        }
        others.iter().for_each(|spelling| assert_eq!(field.value(spelling), None, "{spelling}"));
    }
    for faulty in
        ["", ".+", r"\d+", "[^x]", "[9-0]", "[]", "[0-9", "a*", "a{0,2}", "a{3,2}", "a{60}b{5}", "[a ]+", "é"]
    {
        let error = parse(&lone(&json!({"type": "id", "pattern": faulty}))).expect_err(faulty);
        assert_eq!(error.place, "/fields/v/pattern");
    }
}

#[test]
fn any_like_that_parses_compiles_and_fits_its_own_example() {
    let rng = &mut Rng::new(0);
    let texts = ["", "", "", " ", ".", ",", "/", "\"", "\\", "€", "\u{a0}", "u", "M", "*", "-", "\n"];
    let mut parsed = 0;
    for case in 0..160 {
        let (kind, mut parts) = match case % 2 {
            0 => ("amount", ["1", "234", rng.choose(&["", ".56", ",56"])]),
            _ => ("date", ["2026", rng.choose(&["12", "Dec", "December"]), "31"]),
        };
        if kind == "date" {
            rng.shuffle(&mut parts);
        }
        let [a, b, c, d] = [(); 4].map(|()| rng.choose(&texts));
        let like = [a, parts[0], b, parts[1], if kind == "date" { c } else { "" }, parts[2], d].concat();
        let field = json!({"type": kind, "like": like});
        if parse(&lone(&field)).is_ok() {
            let (field, example) = (Lone::new(field), json!(like).to_string());
            assert!(field.value(&example).is_some(), "{example}");
            field.vary(&example);
            parsed += 1;
        }
    }
    assert!(parsed > 80, "{parsed}");
}

#[test]
#[should_panic(expected = "it is a digit")]
fn known_issue_an_escaped_digit_is_not_read() {
    let rig = Rig::new(
        json!({"requests": [{"json": ["{it}"]}], "fields": {"it": {"type": "amount", "like": "1234.56"}}}),
    );
    rig.accepts(r#"["12"]"#);
    assert!(rig.verdict(r#"["1\u0032"]"#).is_ok(), "it is a digit");
}
