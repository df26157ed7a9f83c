//! What Truth says of a page that isn't JSON: it becomes JSON once its free parts are replaced.

use serde::de::IgnoredAny;
use serde_json::Value;

/// `page` with `0` for each part that the request's skeleton frees, if it is JSON then.
///
/// Only the picks tell whether a row is free, so every row is replaced.
pub fn mended(request: &Value, page: &[u8]) -> Option<Vec<u8>> {
    let mended = mend(&request["json"], page.trim_ascii())?;
    is_json(&mended).then_some(mended)
}

fn is_json(text: &[u8]) -> bool {
    str::from_utf8(text).is_ok_and(|text| serde_json::from_str::<IgnoredAny>(text).is_ok())
}

fn mend(skeleton: &Value, text: &[u8]) -> Option<Vec<u8>> {
    if let Some(inner) = skeleton.get("{json}") {
        // The string's own escapes may be malformed in a free part too.
        let Ok(text) = serde_json::from_slice::<String>(text) else { return Some(b"0".to_vec()) };
        return mend(inner, text.trim().as_bytes()).filter(|mended| is_json(mended));
    }
    if let Some(options) = skeleton["{or}"].as_array() {
        let starts_alike = |it: &&Value| it.to_string().as_bytes().first() == text.first();
        return mend(options.iter().find(starts_alike).unwrap_or(&"{any}".into()), text);
    }
    if ["{any}", "{value}", "{skip}"].iter().any(|mark| skeleton == mark) {
        return Some(b"0".to_vec());
    }
    if !skeleton.is_object() && !skeleton.is_array() {
        return Some(text.to_vec());
    }
    let [open, inside @ .., close] = text else { return None };
    if inside.trim_ascii().is_empty() {
        return Some(text.to_vec());
    }
    let entry = |entry: &[u8]| match (skeleton, &split(entry, b':')[..]) {
        (Value::Object(members), [[b'"', .., b'"'], [_, ..]])
            if members.keys().any(|it| it.starts_with('{')) =>
        {
            Some(br#""":0"#.to_vec())
        }
        (Value::Object(members), [key, value]) => {
            let skeleton = members.get(&serde_json::from_slice::<String>(key).ok()?)?;
            Some([*key, &b":"[..], &mend(skeleton, value)?].concat())
        }
        (Value::Array(_), [row @ [_, ..]]) => mend(&"{any}".into(), row),
        _ => None,
    };
    let entries: Vec<Vec<u8>> = split(inside, b',').into_iter().map(entry).collect::<Option<_>>()?;
    Some([&[*open][..], &entries.join(&b','), &[*close]].concat())
}

/// Splits `text` at each `separator` that is outside strings and brackets.
fn split(text: &[u8], separator: u8) -> Vec<&[u8]> {
    let (mut depth, mut in_string, mut is_escaped) = (0, false, false);
    let parts = text.split(|&byte| {
        match byte {
            _ if is_escaped => is_escaped = false,
            b'"' => in_string = !in_string,
            _ if in_string => is_escaped = byte == b'\\',
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth -= 1,
            _ => return byte == separator && depth == 0,
        }
        false
    });
    parts.map(<[u8]>::trim_ascii).collect()
}
