//! From a template of version 1 or 2 to a draft of version 3.
//!
//! Requests, pins, inputs and tests carry over. A selector doesn't say what else its page has, so shapes don't.

use blindnotary_template::{Template, hole_name};
use serde_json::{Map, Value, json};

use crate::{Error, Result, file};

/// A draft that lacks its shapes.
#[derive(Debug)]
pub struct Upgraded {
    /// The draft's JSON.
    pub text: String,
    /// Each field's type, its name, and the selector that it had.
    pub fields: Vec<[String; 3]>,
    /// What didn't carry over.
    pub notes: Vec<String>,
}

/// Turns a template of version 1 or 2 into a draft of version 3.
pub fn upgrade(text: &str) -> Result<Upgraded> {
    let template = Template::parse(text).map_err(|mistakes| Error(mistakes.to_string()))?;
    if template.version() >= 3 {
        return Err(Error("the template is of version 3 already".to_owned()));
    }
    let mut file = file::parse(text)?;
    let mut upgraded = Upgraded { text: String::new(), fields: Vec::new(), notes: Vec::new() };
    let mut fields = Map::new();
    for request in file::requests_mut(&mut file) {
        let neighbours = file::remove(request, "neighbours");
        let held = neighbours.as_object().into_iter().flatten().filter(|it| it.1 != "any");
        upgraded
            .notes
            .extend(held.map(|(place, values)| format!("{place} was held to {values}. Hold it again.")));
        file::retain(Some(request), |key| key != "attachment" && key != "fragment");
        for (name, old) in file::remove(request, "fields").as_object().into_iter().flatten() {
            let name = old["equals"].as_str().and_then(hole_name).unwrap_or(name);
            let field = field(name, old, &mut upgraded.notes);
            let described = [&field["type"], &json!(name), &old["select"]]
                .map(|it| it.as_str().unwrap_or_default().to_owned());
            if fields.insert(name.to_owned(), field).is_none() {
                upgraded.fields.push(described);
            }
        }
    }
    file::remove(&mut file, "link_by_login");
    file::remove(&mut file, "link");
    match template.link() {
        Some(link) if fields.contains_key(link) => file["link"] = link.into(),
        Some(_) => {
            upgraded.notes.push("A login no longer links pages. Each must name its customer.".to_owned())
        }
        None => {}
    }
    let is_sent = |name: &str| template.requests().iter().any(|it| it.holes().any(|(hole, _)| hole == name));
    file::retain(file.get_mut("holes"), is_sent);
    for hole in file.get_mut("holes").and_then(Value::as_object_mut).into_iter().flat_map(Map::values_mut) {
        file::remove(hole, "unique");
        if file::remove(hole, "guessable") == true {
            hole["secret"] = "guessable".into();
        }
    }
    file::remove(&mut file, "signature");
    file["version"] = 3.into();
    file["fields"] = fields.into();
    Ok(Upgraded { text: file::write(&file), ..upgraded })
}

fn field(name: &str, old: &Value, notes: &mut Vec<String>) -> Value {
    let bounds = Vec::from_iter(["at_least", "at_most"].into_iter().filter(|key| old.get(key).is_some()));
    let mut field = match (old["equals"].as_str(), old["form"].as_str()) {
        (Some(text), _) if hole_name(text).is_some() => json!({"type": "id"}),
        (Some(text), _) => json!({"type": "word", "take": [text]}),
        _ if !bounds.is_empty() => json!({"type": "amount"}),
        (_, Some(form @ ("name" | "date"))) => json!({"type": form, "show": true}),
        (_, form) if form == Some("number") || old.get("amount").is_some() => {
            json!({"type": "amount", "show": true})
        }
        _ => json!({"type": "text", "show": true}),
    };
    let is_in_cents = old["amount"].as_str().is_some_and(|example| example.contains("123456"));
    let prefix = if old["sum"] == true { "sum_" } else { "" };
    for key in bounds {
        let bound = old[key].as_str().map_or_else(|| old[key].to_string(), str::to_owned);
        // No template takes this, so the author can't overlook it.
        field[format!("{prefix}{key}")] =
            if is_in_cents { format!("{bound} in cents") } else { bound }.into();
        notes.extend(
            is_in_cents.then(|| format!("{name} counts cents, so --set {name}.{prefix}{key} in cents.")),
        );
    }
    for (from, to) in [("label", "label"), ("amount", "like"), ("negative", "negative")] {
        old.get(from)
            .filter(|_| from == to || !is_in_cents)
            .into_iter()
            .for_each(|value| field[to] = value.clone());
    }
    notes.extend((old["optional"] == true).then(|| format!("{name} was optional, and is now required.")));
    let was_of_all = old["all"] == true && old.get("at_most").is_none();
    notes.extend(
        was_of_all
            .then(|| format!("{name} was about all rows. A draft takes one, unless you edit its `take`.")),
    );
    field
}
