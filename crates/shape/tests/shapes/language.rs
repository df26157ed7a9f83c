//! Invalid shapes get an error that names the place and the cause.

use blindnotary_shape::{MAX_SHAPE, Shape, ShapeError};
use serde_json::{Value, json};

use crate::generate::mutate;
use crate::income::example;
use crate::support::{Rng, plain};

/// The example with a key set to `value`, or removed if that is null.
fn with(mut text: Value, pointer: &str, value: Value) -> Value {
    let (parent, key) = pointer.rsplit_once('/').unwrap();
    let parent = text.pointer_mut(parent).unwrap().as_object_mut().unwrap();
    let key = key.replace("~1", "/");
    drop(if value.is_null() { parent.remove(&key) } else { parent.insert(key, value) });
    text
}

#[track_caller]
fn assert_error(text: &str, place: &str, cause: &str) {
    let error: ShapeError = Shape::parse(text).and_then(|shape| shape.compile().map(drop)).unwrap_err();
    assert!(error.place == place && error.cause.contains(cause), "{error}; expected {place}: {cause}");
}

/// Each line has a pointer, its new value, the error's place (`=` for the pointer) and part of its cause.
fn assert_errors(valid: &Value, table: &str) {
    Shape::parse(&valid.to_string()).unwrap();
    for line in table.lines().map(str::trim).filter(|line| !line.is_empty()) {
        let line = line.replace("$list", "$/lists/~1rows").replace("$/", "/requests/0/");
        let [pointer, value, place, cause] = line.split('|').map(str::trim).collect::<Vec<_>>()[..] else {
            panic!("{line}")
        };
        let text = with(valid.clone(), pointer, serde_json::from_str(value).unwrap());
        assert_error(&text.to_string(), if place == "=" { pointer } else { place }, cause);
    }
}

#[test]
fn fields_and_skeletons_are_checked() {
    assert_errors(
        &example(),
        r#"
        /fields/pay/sum_atleast | "1" | = | no meaning here
        /fields/holder/at_least | "1" | = | no meaning here
        /fields/holder/type | null | /fields/holder | `type` is missing
        /fields/holder/type | "number" | = | expected name, text
        /fields/holder/longest | 257 | = | from 1 to 256
        /fields/holder/show | "yes" | = | true or false
        /fields/any | {"type": "id"} | = | isn't `any`
        /fields/spare | {"type": "id"} | = | no page has
        /fields/pay/like | "1,000.00" | = | expected 1234
        /fields/pay/like | "1.234.56" | = | expected 1234
        /fields/pay/like | "-1234" | = | expected 1234
        /fields/pay/sum_at_least | "1.234" | = | up to 2 decimals
        /fields/pay/sum_at_most | "1" | /fields/pay | lower bound is above
        /fields/day/like | "01/02/2026" | = | 31 December 2026
        /fields/day/like | "2026-12-31*" | = | 31 December 2026
        /fields/day/from | "2026-02-30" | = | expected a date
        /fields/day/months | ["a", "b"] | = | twelve different
        /fields/pay/negative | "1234.56" | = | below zero
        /fields/pay/negative | "(1,234.56)" | = | below zero
        $/content_type | null | /requests/0 | `content_type` is missing
        $/content_type | "json" | = | such as application/json
        $/head | {"Age": "{holder}"} | $/head/Age | shows this header already
        $/head | {"A": "1", "a": "1"} | $/head/a | given twice
        $/head | {"a": "1", "b": "1", "c": "1", "d": "1", "e": "1"} | $/head/e | at most 4
        $/cursor | "next" | = | must have this name
        $/cursor | "owner" | = | a name of its own
        /fields/kind/take | ["*"] | /fields/kind/take/0 | expected a word
        /fields/kind/take | [] | = | 1 to 32 items
        /fields/kind/skip | ["PAYROLL FEE"] | /fields/kind | both `take` and `skip`
        /fields/holder | {"type": "amount", "like": "1234", "sum_at_least": "1"} | = | a list's row
        $/json | "{any}" | = | an object or a list
        $/json/links | "{link}" | = | one of `fields`
        $/json/links | "Dear {holder}" | = | alone in braces
        $/json/zlinks | "{holder}" | = | at most once
        $/json/{tx} | 1 | = | only key
        $/json/links | {"{any}": 1} | = | `lists` must say
        $/json/rows | [{}, {}] | = | one row
        $/json/links | {"{json}": {"{json}": {}}} | $/json/links/{json}/{json} | inside another
        $/pages | 33 | = | from 1 to 32
        /link | null | | need a `link`
        /link | "tx" | = | every request
        /link | "holder" | = | of the type id
        "#,
    );
}

#[test]
fn a_list_must_support_what_is_claimed_of_it() {
    assert_errors(
        &example(),
        r#"
        $list/distinct | null | $list | could count twice
        $list/distinct | "owner" | $list | a field of its row
        $list/most | 65 | = | from 1 to 64
        $list/end | {"fewer_than": 9} | = | no meaning here
        $list/take | "all" | $list | `end` is missing
        $list | {"take": "all", "most": 1, "end": {"fewer_than": 9}} | /requests/0 | a single page
        $/lists/~1other | {"take": "some", "most": 1} | = | no list with a row
        /fields/pay/sum_at_most | "9999" | $list | leave rows out
        /fields/kind/skip | ["FEE"] | $list | `skip` needs
        /fields/day | {"type": "amount", "like": "1234", "sum_at_least": "1"} | $list | only one sum
        "#,
    );
    let paged =
        with(with(example(), "/requests/0/cursor", json!("next")), "/requests/0/json/links", json!("{next}"));
    assert_errors(&paged, r#"$/json/links | ["{next}"] | = | the value of a key"#);
    let list = json!({"take": "all", "most": 9, "distinct": "tx", "end": {"flag": "/currency"}});
    let all = with(with(example(), "/requests/0/pages", Value::Null), "/requests/0/lists/~1rows", list);
    assert_errors(
        &with(all, "/fields/kind/skip", json!(["FEE"])),
        r#"
        $list/end | {} | = | expected one of
        $list/end/flag | "/links" | = | to a constant
        $list/end | {"count": "/name"} | $list/end/count | for a count
        $list/end | {"count": "/rows/0/memo"} | $list/end/count | outside lists
        $list/end | {"cursor": true} | $list | has no `cursor`
        /fields/day | {"type": "word", "take": ["A"], "skip": ["B"]} | $list | only one of its fields
        "#,
    );
}

#[test]
fn a_shapes_text_has_limits_and_no_repeated_key() {
    assert_error(&format!("{{}}{}", " ".repeat(MAX_SHAPE)), "", "65536 bytes");
    assert_error("{\n\"fields\": }", "", "line 2 column");
    assert_error(
        &example().to_string().replace(r#""most":16"#, r#""most":1,"most":2"#),
        "/requests/0/lists/~1rows/most",
        "twice",
    );
}

#[test]
fn a_shape_that_no_proof_can_hold_fails_to_compile() {
    let wide = ["tx", "kind", "owner"]
        .iter()
        .fold(example(), |text, name| with(text, &format!("/fields/{name}/longest"), json!(256)));
    assert_error(
        &with(with(wide, "/fields/kind/show", json!(true)), "/requests/0/lists/~1rows/most", json!(64))
            .to_string(),
        "/requests",
        "bytes of room",
    );
}

#[test]
fn a_spelling_that_no_reader_can_follow_fails_to_compile() {
    let months = Vec::from_iter((1..=12).map(|month| format!("{month}月")));
    let day = json!({"type": "date", "like": "2026 3112月", "months": months});
    assert_error(&with(example(), "/fields/day", day).to_string(), "/requests", "left to right");
}

#[test]
fn a_damaged_shape_is_refused_or_usable() {
    let rng = &mut Rng::new(0);
    let mut usable = 0;
    for _ in 0..3000 {
        let mut text = example().to_string().into_bytes();
        mutate(rng, &mut text);
        if let Ok(shape) = Shape::parse(&String::from_utf8_lossy(&text)) {
            assert!(shape.pick(&[plain(&[b"{}"])]).is_err());
            usable += 1;
        }
    }
    assert!((1..1500).contains(&usable), "{usable}");
}
