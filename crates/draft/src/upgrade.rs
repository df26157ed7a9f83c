//! From a template of an earlier version to a draft of version 4.
//!
//! Requests, pins, inputs and tests carry over. A selector or a unit of markup doesn't say what else its page has,
//! so shapes need new samples. What
//! can't carry over is written into the field as `undecided`, which no template may have, and a draft asks about it.

use blindnotary_template::{Field, Template, Test, hole_name};
use serde_json::{Map, Value, json};

use crate::{Error, Result, file};

/// The key of a field that says what its author must still decide.
pub const UNDECIDED: &str = "undecided";

/// A draft that lacks its shapes.
#[derive(Debug)]
pub struct Upgraded {
    /// The draft's JSON.
    pub text: String,
    /// Each field's type, its name, and the selector or the row that it had.
    pub fields: Vec<[String; 3]>,
    /// What didn't carry over.
    pub notes: Vec<String>,
}

/// Turns a template of an earlier version into a draft of version 4.
pub fn upgrade(text: &str) -> Result<Upgraded> {
    let template = Template::parse(text).map_err(|mistakes| Error(mistakes.to_string()))?;
    let mut file = file::parse(text)?;
    file::remove(&mut file, "signature");
    file["version"] = 4.into();
    match template.version() {
        ..3 => {}
        3 => return Ok(without_open_shapes(file)),
        _ => {
            return Err(Error(
                "the template is of version 4 already, so run `template draft` on it".to_owned(),
            ));
        }
    }
    let mut upgraded = Upgraded { text: String::new(), fields: Vec::new(), notes: Vec::new() };
    let mut fields = Map::new();
    let inputs = file["inputs"].clone();
    for (request, parsed) in file::requests_mut(&mut file).zip(template.requests()) {
        let neighbours = file::remove(request, "neighbours");
        let held = neighbours.as_object().into_iter().flatten().filter(|it| it.1 != "any");
        let mut lost = Vec::from_iter(held.map(|(place, values)| format!("{place} was held to {values}.")));
        file::retain(Some(request), |key| key != "attachment" && key != "fragment");
        let written = file::remove(request, "fields");
        for old in parsed.fields() {
            let name = old.hole().unwrap_or(&old.name);
            let written = &written[&old.name];
            let new = field(old, written, &inputs, &mut upgraded.notes);
            lost.extend(losses(&template, old, written));
            if !fields.contains_key(name) {
                let described = [&new["type"], &json!(name), &written["select"]];
                upgraded.fields.push(described.map(|it| it.as_str().unwrap_or_default().to_owned()));
            } else if fields[name]["type"] != "id" || new["type"] != "id" {
                return Err(Error(format!(
                    "two fields would be called {name}, so rename one in a copy of the file"
                )));
            }
            let field = fields.entry(name).or_insert(new);
            if !lost.is_empty() {
                upgraded.notes.push(format!("The draft will ask about {name}: {}", lost.join(" ")));
                lost.extend(field[UNDECIDED].as_str().map(str::to_owned));
                field[UNDECIDED] = std::mem::take(&mut lost).join(" ").into();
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
    file::retain(file.get_mut("holes"), |name| is_sent(&template, name));
    for hole in file.get_mut("holes").and_then(Value::as_object_mut).into_iter().flat_map(Map::values_mut) {
        file::remove(hole, "unique");
        if file::remove(hole, "guessable") == true {
            hole["secret"] = "guessable".into();
        }
    }
    file["fields"] = fields.into();
    Ok(Upgraded { text: file::rewrite(file, text), ..upgraded })
}

/// The draft for a `file` of version 3. A skeleton of JSON stays, so that the draft can ask about what it held.
fn without_open_shapes(mut file: Value) -> Upgraded {
    let (mut fields, names) = (Vec::new(), file["fields"].clone());
    let mut rows = Vec::new();
    for request in file::requests_mut(&mut file) {
        let units = file::remove(request, "markup").as_array().cloned().unwrap_or_default();
        rows.extend(
            units.into_iter().chain(request.get("csv").cloned()).map(|unit| (request["url"].clone(), unit)),
        );
        file::retain(Some(request), |key| key != "csv" && key != "last_tag");
    }
    for (name, field) in names.as_object().into_iter().flatten() {
        let row = rows.iter().find(|it| it.1["row"].to_string().contains(&format!("{{{name}}}")));
        let place = row.map_or_else(|| format!("{{{name}}}"), |it| it.1["row"].to_string());
        fields.push([field["type"].as_str().unwrap_or_default().to_owned(), name.clone(), place]);
        let Some((url, mut list)) = row.cloned().filter(|it| it.1.get("take").is_some_and(|it| it != "one"))
        else {
            continue;
        };
        file::retain(Some(&mut list), |key| ["take", "least", "most", "distinct", "end"].contains(&key));
        file::requests_mut(&mut file)
            .filter(|it| it["url"] == url)
            .for_each(|it| it["lists"][name] = list.clone());
    }
    let note = "An outline has all that the samples share, and the draft asks about the rest. So give it samples with the \
                kinds of row that the older template kept out.";
    let notes = Vec::from_iter((!rows.is_empty()).then(|| note.to_owned()));
    Upgraded { text: file::write(&file), fields, notes }
}

fn is_sent(template: &Template, name: &str) -> bool {
    template.requests().iter().any(|it| it.holes().any(|(hole, _)| hole == name))
}

/// Whether a word can be exactly this text. There, `*` makes a prefix.
fn is_word(text: &str) -> bool {
    !text.is_empty() && !text.contains('*')
}

/// Whether the constant that an `old` field equals has an input in it.
fn has_input(old: &Value) -> bool {
    old["equals"].as_str().is_some_and(|text| text.contains("{{"))
}

/// A sentence for each thing that the `old` field, which is `written` so, established and the new one doesn't.
fn losses(template: &Template, old: &Field, written: &Value) -> Vec<String> {
    let selector = written["select"].as_str().unwrap_or_default();
    let of_test = match &old.test {
        Test::Equals(text) if !is_word(text) => Some(format!("It had to equal {text:?}, which no word can.")),
        Test::Equals(_) if has_input(written) && written["equals"].as_str().and_then(hole_name).is_none() => {
            Some(format!("It had to equal {}, and no word can have an input.", written["equals"]))
        }
        Test::EqualsHole(hole) if !is_sent(template, hole) && template.link() != Some(hole) => {
            Some(format!("It had to equal {{{{{hole}}}}}, which is neither sent nor the link."))
        }
        Test::Show | Test::Within(_) | Test::Equals(_) | Test::EqualsHole(_) => None,
    };
    let of_rows = (old.all && !old.has_upper_bound()).then(|| {
        "It was about all rows, and now the borrower picks them, unless you edit `take`.".to_owned()
    });
    let of_filter = selector.contains("[?").then(|| format!("Its rows were filtered by {selector}."));
    [of_test, of_rows, of_filter].into_iter().flatten().collect()
}

/// The field for the `parsed` one, whose text is `old`. Only that text still names the `inputs`.
fn field(parsed: &Field, old: &Value, inputs: &Value, notes: &mut Vec<String>) -> Value {
    let name = &parsed.name;
    let bounds = Vec::from_iter(["at_least", "at_most"].into_iter().filter(|key| old.get(key).is_some()));
    let equals = &old["equals"];
    let input = equals.as_str().and_then(hole_name).and_then(|name| inputs[name]["type"].as_str());
    let mut field = match (&parsed.test, old["form"].as_str()) {
        (Test::EqualsHole(_), _) => json!({"type": "id"}),
        (Test::Equals(_), _) if input == Some("date") => {
            json!({"type": "date", "from": equals, "to": equals})
        }
        (Test::Equals(_), _) if input.is_some() => {
            json!({"type": "amount", "like": "1234", "at_least": equals, "at_most": equals})
        }
        (Test::Equals(text), _) if is_word(text) && !has_input(old) => {
            json!({"type": "word", "take": [text]})
        }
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
    field
}
