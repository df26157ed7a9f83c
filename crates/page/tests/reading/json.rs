//! JSON Pointers against serde_json, and JSONPath against serde_json_path.

use blindnotary_http::{Request, Response};
use blindnotary_page::{Edition, Quantity};
use proptest::{collection::vec, prelude::*, sample::select};
use serde_json::Value;
use serde_json_path::JsonPath;

use crate::harness::*;

/// Each group spells one key or one string, so no object repeats a key: serde_json would keep the last.
const WORDS: [[&str; 2]; 8] = [
    ["a", r"\u0061"],
    ["b", "b"],
    ["ab", r"a\u0062"],
    ["é", r"\u00E9"],
    ["", ""],
    ["0", "0"],
    [r"\/", "/"],
    ["😀<&", r"\ud83d\uDE00\u003c&"],
];
const NAMES: [&str; 12] = ["a", "a", "a", "b", "b", "b", "ab", "é", "", "0", "/", "😀<&"];

fn json() -> impl Strategy<Value = String> {
    let space = || select(vec!["", "", "", " ", "\r\n\t"]);
    let in_string =
        vec![r#"\""#, r"\\", r#"\"a\":9,"#, "a", "é", r"\u00e9", r"\/", "{", "]", ",", ":", " ", "&quot;"];
    let string = vec(select(in_string), 0..5).prop_map(|parts| format!("\"{}\"", parts.concat()));
    let word = select(WORDS.concat()).prop_map(|word| format!("\"{word}\""));
    let scalars = "0 -0 0.0 -12.50 -12.5 5 5.00 50 5.01 0.5e1 1E+2 true false null";
    let scalar = select(scalars.split(' ').collect::<Vec<_>>()).prop_map(String::from);
    let container = move |value: BoxedStrategy<String>| {
        let padded =
            (space(), value, space()).prop_map(|(before, value, after)| format!("{before}{value}{after}"));
        let members = (Just(WORDS), 0..3usize, vec((0..2usize, space(), padded.clone()), 0..9));
        prop_oneof![
            (vec(padded, 0..5), space()).prop_map(|(items, space)| format!("[{}{space}]", items.join(","))),
            members.prop_map(|(mut keys, turn, members)| {
                keys.rotate_right(turn);
                let members = keys.iter().zip(members);
                let members = members
                    .map(|(key, (way, space, value))| format!("{space}\"{}\"{space}:{value}", key[way]));
                format!("{{{}}}", members.collect::<Vec<_>>().join(","))
            }),
        ]
    };
    container(prop_oneof![string, word, scalar].prop_recursive(3, 60, 4, container).boxed())
}

fn path() -> impl Strategy<Value = String> {
    let single = prop_oneof![
        2 => select(&NAMES[..]).prop_map(|name| format!("['{name}']")),
        1 => select(vec![".a", ".b", "[0]", "[1]", "[-1]", "[-2]"]).prop_map(String::from),
    ];
    let constant = prop_oneof![
        select(&NAMES[..]).prop_map(|name| format!("\"{name}\"")),
        select(vec!["0", "5", "5.0", "-12.5", "100", "true", "null", r#"'"'"#, r"'\\'"])
            .prop_map(String::from),
    ];
    // The library finds nothing at a negative index inside a filter, against the RFC.
    let in_test = single.clone().prop_map(|step| step.replace("[-", "["));
    let test = (vec(in_test, 0..2), select(vec!["==", " != "]), constant)
        .prop_map(|(steps, operator, constant)| format!("@{}{operator}{constant}", steps.concat()));
    let filter = vec(test, 1..3).prop_map(|tests| format!("[?{}]", tests.join(" && ")));
    vec(prop_oneof![single, Just("[*]".to_owned()), filter], 0..4)
        .prop_map(|steps| format!("${}", steps.concat()))
}

/// Whether our texts are those of `values`. The library keeps an object's members in another order.
fn agree(ours: &[String], values: &[&Value]) -> bool {
    let spelled_anew =
        |text: &String| serde_json::from_str::<Value>(text).map_or(text.clone(), |value| value.to_string());
    let mut ours: Vec<_> = ours.iter().map(spelled_anew).collect();
    let theirs = values.iter().map(|value| value.as_str().map_or(value.to_string(), String::from));
    let mut theirs: Vec<_> = theirs.map(|text| spelled_anew(&text)).collect();
    ours.sort();
    theirs.sort();
    ours == theirs
}

/// A page that holds `json`, its type, and the selector of that JSON.
fn nested(json: &str, way: usize) -> (String, &'static str, &'static str) {
    let quoted = |text: &str| Value::from(text).to_string();
    // As .NET writes it.
    let in_hex = |text: &str| {
        let unit = |unit: u16| {
            if unit < 127 && unit > 39 && unit != 92 {
                (unit as u8 as char).to_string()
            } else {
                format!("\\u{unit:04X}")
            }
        };
        format!("\"{}\"", text.encode_utf16().map(unit).collect::<String>())
    };
    let named = |text: &str| {
        text.replace('&', "&amp;")
            .replace('"', "&quot;")
            .replace('<', "&lt;")
            .replace('é', "&eacute;")
            .replace('\r', "&#13;")
    };
    let numbered = |text: &str| {
        let character = |c: char| match c {
            '"' | '<' | '0' | '\r' => format!("&#0{};", c as u32),
            '&' | '\\' | '{' | 'é' | '😀' => format!("&#x{:X};", c as u32),
            _ => c.into(),
        };
        text.chars().map(character).collect::<String>()
    };
    match way {
        0 => (format!(r#"{{"d":{}}}"#, quoted(json)), JSON, "/d"),
        1 => (format!(r#"{{"d":{}}}"#, in_hex(json)), JSON, "$.d"),
        2 => (format!("[{}]", quoted(&format!("[{}]", in_hex(json)))), JSON, "/0 >> /0"),
        3 => (format!("<script id=s>{}</script>", json.replace('\r', " ")), HTML, "#s"),
        4 => (format!("<p data-s=\"{}\">", named(json)), HTML, "css:p >> @data-s"),
        5 => (format!("<p hidden id=s>{}</p>", numbered(json)), HTML, "#s"),
        _ => (format!("<p id=s a=\"[{}]\">", numbered(&quoted(json))), HTML, "#s >> @a >> /0"),
    }
}

proptest! {
    #![proptest_config(config(3000))]

    #[test]
    fn a_pointer_is_read_as_serde_json_reads_it(text in json(), path in vec(select(&NAMES[..]), 0..3), lies in lies()) {
        let pointer: String = path.iter().map(|step| format!("/{}", step.replace('/', "~1"))).collect();
        let ours = read_every_way(&text, &lies, reading(JSON, &[&pointer], Quantity::One));
        let document: Value = serde_json::from_str(&text).unwrap();
        let theirs = document.pointer(&pointer);
        prop_assert!(agree(ours.as_deref().unwrap_or_default(), theirs.as_slice()));
        // A string comes out as exactly its text, and any other value as the page spells it.
        if let (Some([ours]), Some(theirs)) = (ours.as_deref(), theirs) {
            match theirs.as_str() {
                Some(string) => prop_assert_eq!(ours, string),
                None => {
                    prop_assert_eq!(&serde_json::from_str::<Value>(ours).unwrap(), theirs);
                    prop_assert!(text.contains(ours.as_str()), "{ours} isn't in the page");
                }
            }
        }
    }

    #[test]
    fn a_path_is_read_as_serde_json_path_reads_it(text in json(), path in path(), lies in lies()) {
        let read = |edition, is_lenient| {
            read_every_way(&text, &lies, reading_as(edition, is_lenient, JSON, &[&path], Quantity::All))
        };
        let lenient = read(Edition::LATEST, true);
        prop_assert_eq!(&read(Edition::V2, true), &lenient);
        prop_assert!(read(Edition::LATEST, false).is_none_or(|strict| Some(strict) == lenient));
        let ours = lenient.unwrap_or_default();
        let document: Value = serde_json::from_str(&text).unwrap();
        let theirs = JsonPath::parse(&path).unwrap().query(&document).all();
        prop_assert!(agree(&ours, &theirs), "{ours:?} and {theirs:?}");
    }

    #[test]
    fn paths_that_share_a_page_read_as_each_does_alone(text in json(), paths in vec(path(), 2..6), lies in lies()) {
        let alone = |path: &str| read_every_way(&text, &vec![], reading(JSON, &[path], Quantity::All));
        let paths: Vec<&str> = paths.iter().map(String::as_str).filter(|path| alone(path).is_some()).collect();
        let expected = paths.iter().flat_map(|path| alone(path).unwrap()).collect();
        prop_assert_eq!(read_every_way(&text, &lies, reading(JSON, &paths, Quantity::All)), Some(expected));
    }

    #[test]
    fn nested_json_reads_as_it_does_alone(text in json(), path in path(), way in 0..7usize, lies in lies()) {
        let text = if way == 3 { text.replace('\r', " ") } else { text };
        let alone = read_every_way(&text, &vec![], reading(JSON, &[&path], Quantity::All));
        let (page, content_type, outer) = nested(&text, way);
        let selector = format!("{outer} >> {path}");
        prop_assert_eq!(read_every_way(&page, &lies, reading(content_type, &[&selector], Quantity::All)), alone, "{}", page);
    }

    #[test]
    fn no_bytes_make_a_parser_panic(
        parts in vec(select(vec![
            "HTTP/1.1 200 OK\r\n", "Transfer-Encoding: chunked\r\n", "Content-Length: 2\r\n", "GET /?a=", " HTTP/1.1\r\n",
            "\r\n", "\r\n", "\n", " ", "A:", "0", "2", ";", "{", "[", "]", "}", "\"", "\\", ":", ",", "\"a\":", "\u{feff}",
        ]), 0..12),
        lies in lies(),
    ) {
        let text = parts.concat();
        read_every_way(&text, &lies, reading("text/plain", &["/a"], Quantity::One));
        read_every_way(&text, &lies, |tape| {
            Response::walk(tape, "GET", true).map(|response| format!("{:?}", (response.head.headers, response.body)))
        });
        read_every_way(format!("GET /?{text} HTTP/1.1\r\nHost: a\r\nA:{text}\r\n\r\n"), &lies, |tape| {
            Request::walk(tape).map(|request| format!("{:?}", (request.query, request.headers)))
        });
    }
}
