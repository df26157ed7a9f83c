//! Telling a shown object from what a failed lookup leaves in its place.

use blindnotary_template::{ANY_MEMBERS, Request, TextForm};
use serde_json::Value;

use crate::findings::Findings;

/// Fails unless each member that a field of `request` lists has a value. An optional field may lack any of them.
pub(super) fn check(request: &Request, findings: &Findings) -> Result<(), String> {
    for field in request.fields().iter().filter(|field| field.selector.is_in_body() && !field.optional) {
        for text in findings.texts(&field.name).unwrap_or_default() {
            let value = Value::from(text.as_str());
            let lacks = |member: &&String| !has_value(&value, &Vec::from_iter(member.split('/').skip(1)));
            if let Some(member) = field.members.iter().filter(|it| *it != ANY_MEMBERS).find(lacks) {
                return Err(format!(
                    "{} has no value at {member}, as after a failed lookup. If a customer's page may lack it, or have \
                     null or false there, the template must say \"optional\": true, or select each value by itself",
                    field.name
                ));
            }
        }
    }
    Ok(())
}

/// Whether all that `steps` lead to is something other than `null`, `false`, an empty container or mere marks.
fn has_value(value: &Value, steps: &[&str]) -> bool {
    match (value, steps) {
        (Value::String(text), []) => TextForm::has_value(text),
        (Value::Array(items), []) => !items.is_empty(),
        (Value::Object(members), []) => !members.is_empty(),
        (other, []) => other.is_number() || *other == true,
        // JSON inside a string has members too.
        (Value::String(text), _) => serde_json::from_str::<Value>(text.trim_start_matches('\u{feff}'))
            .is_ok_and(|inner| !inner.is_string() && has_value(&inner, steps)),
        (Value::Array(items), ["*", rest @ ..]) => items.iter().all(|item| has_value(item, rest)),
        (Value::Object(members), ["*", rest @ ..]) => {
            !members.is_empty() && members.values().all(|member| has_value(member, rest))
        }
        (Value::Object(members), [step, rest @ ..]) => {
            let key = step.replace("~2", "*").replace("~1", "/").replace("~0", "~");
            members.get(&key).is_some_and(|member| has_value(member, rest))
        }
        _ => false,
    }
}
