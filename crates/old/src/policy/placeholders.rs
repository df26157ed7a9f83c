//! Telling a shown object from what a failed lookup leaves in its place.

use blindnotary_template::{ANY_MEMBERS, Request, TextForm, list_len};
use serde_json::Value;

use crate::{findings::Findings, selector::Part};

/// Fails unless each member that a field of `request` lists has a value, and with `"any"` that some member has. An
/// optional field may lack any of them.
pub(super) fn check(request: &Request, findings: &Findings) -> Result<(), String> {
    let fields = request.fields().iter().filter(|field| !field.optional);
    for field in fields.filter(|field| matches!(field.selector.part, Part::Field(_) | Part::Header(_))) {
        for text in findings.texts(&field.name).unwrap_or_default() {
            let value = serde_json::from_str(text).unwrap_or_else(|_| Value::from(text.as_str()));
            let lacks = |member: &&String| match member.as_str() {
                // An empty list is an absence, which has a doubt of its own.
                ANY_MEMBERS => list_len(text) != Some(0) && !has_value(&value, &[]),
                _ => !has_value(&value, &Vec::from_iter(member.split('/').skip(1))),
            };
            if let Some(member) = field.members.iter().find(lacks) {
                let member = if member == ANY_MEMBERS { "any place" } else { member };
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

/// Whether all that `steps` lead to is or holds something other than `null`, `false` or mere marks.
fn has_value(value: &Value, steps: &[&str]) -> bool {
    match (value, steps) {
        (Value::String(text), []) => TextForm::has_value(text),
        (Value::Array(items), []) => items.iter().any(|item| has_value(item, &[])),
        (Value::Object(members), []) => members.values().any(|member| has_value(member, &[])),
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
