//! Drafting the skeleton of JSON: every key of each field's object, and of the objects above it.

pub mod closing;
mod headings;
pub mod meant;
pub mod tree;

use std::{cmp::Reverse, collections::BTreeSet, ops::Range};

use blindnotary_shape::json::pointer;
use serde_json::{Map, Value, json};

use self::{
    meant::{Doubt, Held, List, Skeleton},
    tree::{Embedded, Node, dotted},
};
use crate::{
    Beside, Error, Kind, Pointer, Result,
    draft::Body,
    ids,
    interview::{Decision, Interview, shortened},
    lists::take_of,
    pointer::locate,
    spelling::{self, Written},
};

/// What a skeleton has for a free value, until it is closed.
pub const ANY: &str = "{any}";

/// The most keys of an object in a shape.
const MAX_KEYS: usize = 128;

/// The answer about a list's items that lets a total take rows from several of them.
const TOGETHER: &str = "3";

/// A field, and the steps that still lead to it.
pub type Mark<'a> = (&'a Pointer, &'a [usize]);

/// `pages` has each customer's JSON, and the first one's stands at this `offset` of its body.
pub fn draft<'p>(
    interview: &mut Interview,
    pointers: &[&'p Pointer],
    pages: &[&[u8]],
    offset: usize,
) -> Result<Option<Body<'p>>> {
    let pages = (1..).zip(pages).map(|(customer, page)| {
        parse(page).map_err(|cause| Error(format!("customer {customer}'s page isn't JSON: {cause}")))
    });
    let pages = pages.collect::<Result<Vec<_>>>()?;
    let Some(located) = locate(interview, pointers, |it| pages[0].root.search(it))? else { return Ok(None) };
    let marks = Vec::from_iter(located.iter().map(|(pointer, it)| (*pointer, &it.path[..])));
    let roots = Vec::from_iter(pages.iter().map(|it| &it.root));
    let (mut keys, meant) =
        skeleton(interview, (&roots, offset + pages[0].span.start..offset + pages[0].span.end), &marks)?;
    interview.roots = roots.into_iter().cloned().collect();
    let guards = Vec::from_iter(pages.iter().map(|it| format!("{}{{json}}{}", it.before, it.after)));
    if guards[0] != "{json}" {
        interview.must_write(&guards[0], guards.iter().filter(|it| **it == guards[0]).count())?;
        keys["guard"] = json!(guards[0]);
    }
    Ok(Some(Body { keys, placed: located.iter().map(|it| it.0).collect(), meant: Box::new(meant) }))
}

fn parse(page: &[u8]) -> Result<Embedded, String> {
    let text = str::from_utf8(page).map_err(|error| error.to_string())?;
    // Otherwise a part of a broken page would pass for all of it.
    let is_whole = |it: &Embedded| !it.before.replace("{}", "").contains(['{', '[']);
    Embedded::find(text).filter(is_whole).ok_or_else(|| match serde_json::from_str::<Value>(text) {
        Ok(_) => format!("expected an object or a list, at most {} deep", blindnotary_shape::MAX_DEPTH),
        Err(error) => error.to_string(),
    })
}

/// The keys `json` and `lists`, from each customer's JSON. `span` is where the first customer's page has theirs.
fn skeleton(
    interview: &mut Interview,
    (roots, span): (&[&Node], Range<usize>),
    marks: &[Mark],
) -> Result<(Value, Skeleton)> {
    let nodes = roots.iter().map(|&root| vec![root]).collect();
    let fields = marks.iter().filter(|(pointer, _)| interview.cursor.as_ref() != Some(&pointer.name));
    let fields = Vec::from_iter(fields.map(|&(pointer, path)| (pointer.clone(), path.to_vec())));
    if fields.is_empty() {
        return Err(Error("point at a value of the JSON that has the cursor".to_owned()));
    }
    let meant = Skeleton {
        root: (roots[0].clone(), span),
        others: roots[1..].iter().map(|&it| it.clone()).collect(),
        fields,
        lists: Vec::new(),
        held: Vec::new(),
    };
    let mut drafter = Drafter {
        interview,
        lists: Map::new(),
        loose: Vec::new(),
        rows: Vec::new(),
        held: Vec::new(),
        meant,
    };
    let mut keys = json!({"json": drafter.value(&Place { nodes, ..Place::default() }, marks)?});
    if !drafter.lists.is_empty() {
        keys["lists"] = drafter.lists.into();
    }
    if !drafter.held.is_empty() {
        keys["held"] = drafter.held.into();
    }
    Ok((keys, drafter.meant))
}

/// A place in the skeleton.
#[derive(Default)]
struct Place<'n> {
    /// Its keys, with dots between them.
    name: String,
    pointer: String,
    /// The steps to it in the first customer's page, or to the object there that lacks it.
    path: Vec<usize>,
    /// How many objects with this name lie around it. A row has its list's name.
    namesakes: usize,
    /// For each customer, what each row has there. The row that was pointed at is first, and so is each other
    /// customer's row that is most like it.
    nodes: Vec<Vec<&'n Node>>,
}

impl<'n> Place<'n> {
    fn own(&self) -> &'n Node {
        self.nodes[0][0]
    }

    fn step<I: IntoIterator<Item = &'n Node>>(
        &self,
        name: &str,
        (key, position): (&str, Option<usize>),
        inside: impl Fn(&'n Node) -> I,
    ) -> Self {
        let nodes = self.nodes.iter().map(|rows| rows.iter().flat_map(|row| inside(row)).collect()).collect();
        Self {
            name: dotted(&self.name, name),
            pointer: pointer(&self.pointer, key),
            path: self.path.iter().copied().chain(position).collect(),
            namesakes: if name.is_empty() {
                self.namesakes + usize::from(key.starts_with('{') && key != "{json}")
            } else {
                0
            },
            nodes,
        }
    }

    fn of_others(&self) -> impl Iterator<Item = &'n Node> {
        self.nodes[1..].iter().flatten().copied()
    }
}

/// The marks that go on into the child at `position`.
fn under<'a>(marks: &[Mark<'a>], position: usize) -> Vec<Mark<'a>> {
    marks.iter().filter_map(|(pointer, path)| Some((*pointer, path.strip_prefix(&[position])?))).collect()
}

/// The name of the question about the list that a mark has reached.
fn list_name((field, path): Mark) -> String {
    format!("{}.list{}", field.name, path.len())
}

/// The name of the question whether an object's keys are free.
fn keys_name(place: &Place) -> String {
    match place.namesakes {
        0 => dotted(&place.name, "keys"),
        outer => dotted(&place.name, &format!("keys{}", outer + 1)),
    }
}

/// The question whether a list's items are rows, and its options.
fn about_rows(place: &Place, position: usize, (field, _): Mark, has_total: bool) -> (String, Vec<String>) {
    let text = format!("Which items of {} may give {}?", shortened(&place.own().to_string()), field.name);
    let mut options = vec![
        format!("only item {}, since each has its own meaning", position + 1),
        "any, since they are rows of one kind".to_owned(),
    ];
    options.extend(has_total.then(|| "several, whose amounts may be added up, as with days".to_owned()));
    (text, options)
}

/// Why the items at `place` may not all be like the one at `position`, if a prover can choose among them.
fn doubt(place: &Place, position: usize, mark: Mark, take: &str, has_total: bool) -> Option<Doubt> {
    let Some((own, _)) = place.own().members().get(position) else {
        let (text, options) = about_rows(place, position, mark, has_total);
        return (take == "one").then(|| Doubt::Cells(list_name(mark), text, options));
    };
    let letters = |key: &str| key.replace(|c: char| c.is_ascii_digit(), "");
    let keys = place.nodes.iter().flatten().flat_map(|it| it.members()).map(|it| it.0.clone());
    let unlike = Vec::from_iter(keys.filter(|key| letters(key) != letters(own)));
    (!unlike.is_empty()).then(|| Doubt::Keys(Beside::of_rows(keys_name(place), own.clone(), unlike)))
}

struct Drafter<'i, 'a> {
    interview: &'i mut Interview<'a>,
    lists: Map<String, Value>,
    /// The fields so far that no finished list has.
    loose: Vec<String>,
    /// The steps to each row that is being drafted, the outermost first.
    rows: Vec<Vec<usize>>,
    /// The request's `held`.
    held: Vec<String>,
    meant: Skeleton,
}

impl Drafter<'_, '_> {
    fn value(&mut self, place: &Place, marks: &[Mark]) -> Result<Value> {
        let positions = BTreeSet::from_iter(marks.iter().filter_map(|(_, path)| path.first().copied()));
        let only = positions.first().copied().filter(|_| positions.len() == 1);
        match (place.own(), only) {
            (Node::Text(_) | Node::Bare(_), _) => self.field(place, marks),
            (Node::Quoted(_), _) => Ok(
                json!({"{json}": self.value(&place.step("", ("{json}", Some(0)), Node::children), &under(marks, 0))?}),
            ),
            (Node::List(_), Some(position)) if self.may_be_any_item(place, position, marks[0])? => {
                Ok(json!([self.rows(place, "0", position, marks)?]))
            }
            (Node::List(_), _) => self.items(place, marks, only.is_some()),
            (Node::Object(_), Some(position)) if self.has_rows(place, position)? => {
                let key = self.key_of_rows(place, position);
                Ok(json!({&key: self.rows(place, &key, position, marks)?}))
            }
            (Node::Object(_), _) => self.object(place, marks),
        }
    }

    fn field(&mut self, place: &Place, marks: &[Mark]) -> Result<Value> {
        let [(pointer, _)] = marks else { return Err(Error(format!("two fields point at {}", place.name))) };
        let values =
            Vec::from_iter(place.nodes.iter().flatten().filter_map(|it| it.text()).map(str::to_owned));
        let written =
            if matches!(place.own(), Node::Bare(_)) { Written::AsNumber } else { Written::ForPrograms };
        spelling::describe(self.interview, pointer, &values, written)?;
        self.loose.push(pointer.name.clone());
        Ok(format!("{{{}}}", pointer.name).into())
    }

    /// Whether an object lists rows by their identifiers. The author is asked if no other customer has the field's key.
    fn has_rows(&mut self, place: &Place, position: usize) -> Result<bool> {
        let key = &place.own().members()[position].0;
        let name = keys_name(place);
        let others = Vec::from_iter(place.of_others().filter_map(|it| Some(it.members().first()?.0.clone())));
        let is_own = !others.is_empty() && place.of_others().all(|it| it.get(key).is_none());
        if !is_own && !self.interview.is_freed(&name) {
            return Ok(false);
        }
        let values = [key.clone()].into_iter().chain(others).take(place.nodes.len()).map(Some).collect();
        let beside = Beside { name, values, other_rows: Vec::new(), held: None };
        Ok(!self.interview.holds(beside)?)
    }

    /// What stands for the keys of an object's rows. Letters that all of them share may tell a kind of account, and stay.
    fn key_of_rows(&mut self, place: &Place, position: usize) -> String {
        let keys = Vec::from_iter(place.nodes.iter().flatten().flat_map(|it| it.members()).map(|it| &it.0));
        let own = &place.own().members()[position].0;
        let has_word =
            |pattern: &String| pattern.as_bytes().windows(2).any(|it| it.iter().all(u8::is_ascii_alphabetic));
        let Some(pattern) = ids::pattern(own, &keys).filter(|it| has_word(&it.replace(ids::LETTERS, "")))
        else {
            return ANY.to_owned();
        };
        self.interview.new_field(&keys_name(place), json!({"type": "id", "pattern": pattern}))
    }

    /// Whether a list's items are rows. The author is asked unless the one at `position` has several keys, or has one and
    /// stands alone. Otherwise its position may be all that says what it means, as in `["a", balance, limit]`.
    fn may_be_any_item(&mut self, place: &Place, position: usize, mark: Mark) -> Result<bool> {
        let items = place.own().children();
        let has_keys = matches!((items[position].members().len(), items.len()), (2.., _) | (1, 1));
        if has_keys && self.interview.setting(&list_name(mark)).is_none() {
            return Ok(true);
        }
        let (text, options) = about_rows(place, position, mark, self.has_total());
        Ok(self.interview.choose(list_name(mark), text, options)? != Some(0))
    }

    /// The row that stands for all of a list's, under `key`.
    fn rows(&mut self, place: &Place, key: &str, position: usize, marks: &[Mark]) -> Result<Value> {
        let mut rows = place.step("", (key, Some(position)), Node::children);
        rows.nodes[0].swap(0, position);
        let own = rows.own();
        let nearness =
            |row: &&Node| own.members().iter().filter(|(key, it)| row.get(key) == Some(it)).count();
        rows.nodes[1..].iter_mut().for_each(|rows| rows.sort_by_cached_key(|row| Reverse(nearness(row))));
        let outside = self.loose.len();
        self.rows.push(rows.path.clone());
        let row = self.value(&rows, &under(marks, position))?;
        self.rows.pop();
        let is_added_outside = self.is_added_outside(place, outside)?;
        let fields = Vec::from_iter(self.loose[outside..].iter().map(String::as_str));
        let of_all = Vec::from_iter(
            self.meant.lists.iter().filter(|it| it.take == "all" && it.path.starts_with(&place.path)),
        );
        let levels = |path: &[usize]| of_all.iter().filter(|list| path.starts_with(&list.path)).count();
        let capped =
            self.meant.fields.iter().find(|(field, path)| field.kind == Kind::Amount && levels(path) > 0);
        let mut list = match capped {
            Some((field, path)) => self.interview.taking_around(&fields, &field.name, levels(path)),
            None if is_added_outside => json!({"take": "one"}),
            None => self.interview.taking(&fields, &self.interview.old.list_at(&place.pointer).clone())?,
        };
        // Days may be added up. Accounts may differ in their currency or their holder, so that takes the author's word.
        let is_chosen = self.interview.answers.set.get(&list_name(marks[0])).is_some_and(|it| it == TOGETHER);
        let are_days =
            !fields.is_empty() && fields.iter().all(|&it| self.interview.fields[it]["type"] == "date");
        if list["take"] == "one" && (is_chosen || self.interview.old.list_at(&place.pointer)["take"] != "one")
        {
            list = self.around_some(&place.pointer, is_chosen || are_days).unwrap_or(list);
        }
        if list["take"] != "one" {
            self.loose.truncate(outside);
        }
        let take = take_of(&list);
        let doubt = doubt(place, position, marks[0], &take, self.has_total());
        self.meant.lists.push(List { path: place.path.clone(), take, doubt });
        self.lists.insert(place.pointer.clone(), list);
        Ok(row)
    }

    /// Whether a total over a field of the list at `place`, from the `first` loose one on, adds the rows of a list around that. The author is
    /// asked unless those are days or may be added up, since an account's balances of two days are the same money.
    fn is_added_outside(&mut self, place: &Place, first: usize) -> Result<bool> {
        let fields = &self.loose[first..];
        let Some(sum) = fields.iter().find(|it| self.interview.is_summed(it)) else { return Ok(false) };
        let is_day = |row: &Vec<usize>| {
            let mut outer =
                self.meant.fields.iter().filter(|it| it.1.starts_with(row) && !it.1.starts_with(&place.path));
            outer.any(|it| it.0.kind == Kind::Date)
        };
        let are_together =
            self.interview.answers.set.iter().any(|it| it.0.contains(".list") && it.1 == TOGETHER);
        if are_together || self.rows.last().is_none_or(is_day) {
            return Ok(false);
        }
        let text = format!(
            "{sum} stands in the list {}, inside the rows of another. What does its total add up?",
            place.name
        );
        let options = vec![
            "one amount of each outer row, as with the balances of accounts".to_owned(),
            "several amounts of one outer row, as with the payments into an account".to_owned(),
        ];
        Ok(self.interview.choose(format!("{sum}.adds"), text, options)? != Some(1))
    }

    fn has_total(&self) -> bool {
        self.meant.fields.iter().any(|(field, _)| self.interview.is_summed(&field.name))
    }

    /// What the list at `pointer` takes if lists inside it take some rows, and it `may_mix` groups or they take only one.
    fn around_some(&mut self, pointer: &str, may_mix: bool) -> Option<Value> {
        let start = format!("{pointer}/");
        let inner =
            self.lists.iter_mut().filter(|(key, list)| key.starts_with(&start) && list["take"] == "some");
        let mut inner =
            Vec::from_iter(inner.map(|it| &mut it.1["most"]).filter(|most| may_mix || **most == 1));
        let rows = self.interview.rows_for_total() as u64;
        let share = rows / (inner.len() as u64 + 1);
        if self.interview.answers.set.keys().all(|name| !name.ends_with(".most")) {
            inner.iter_mut().for_each(|most| **most = most.as_u64().min(Some(share)).into());
        }
        let taken = || inner.iter().filter_map(|most| most.as_u64());
        Some(json!({"take": "some", "most": taken().max()?.min(rows.saturating_sub(taken().sum())).max(1)}))
    }

    /// A list in which each item has its own meaning.
    fn items(&mut self, place: &Place, marks: &[Mark], is_one_marked: bool) -> Result<Value> {
        let len = place.own().children().len();
        let names = Vec::from_iter(marks.iter().map(|it| it.0.name.as_str())).join(", ");
        if place.nodes.iter().flatten().any(|list| list.children().len() != len) || len > MAX_KEYS {
            return Err(Error(if is_one_marked {
                format!(
                    "a position finds {names} only in a list of one length, with at most {MAX_KEYS} items"
                )
            } else {
                format!("{names} are in different rows of one list. Point at values of one row")
            }));
        }
        self.interview.notes.push(format!(
            "The list {:?} is read by position, so every page must have {len} items there, in this order.",
            place.name
        ));
        let indices = self.indices(place, marks);
        let item = |position: usize| {
            let key = position.to_string();
            let item =
                place.step(&key, (&key, Some(position)), |list| list.children().get(position).copied());
            let inner = under(marks, position);
            let twins = item.nodes.iter().map(|rows| rows.first().copied()).collect();
            if indices.contains(&position) {
                self.held_indices(&item)
            } else if inner.is_empty() {
                Ok(self.beside(&item, &key, twins)?.unwrap_or_default())
            } else {
                self.value(&item, &inner)
            }
        };
        (0..len).map(item).collect()
    }

    /// The positions of the items that name a field or a held value by its index, as `{"balance": 3}` does in Nuxt's
    /// payload, and of those that name them in turn.
    fn indices(&self, place: &Place, marks: &[Mark]) -> Vec<usize> {
        let items = place.own().children();
        let is_read = |&position: &usize| {
            !under(marks, position).is_empty()
                || self.interview.is_held(&dotted(&place.name, &position.to_string()))
        };
        let mut known = Vec::from_iter((0..items.len()).filter(is_read));
        let read = known.len();
        while let Some(next) =
            (0..items.len()).find(|it| !known.contains(it) && items[*it].has_any_of(&known))
        {
            known.push(next);
        }
        known.split_off(read)
    }

    /// An item with such indices. It is never free, since they alone say what stands at a position.
    fn held_indices(&mut self, place: &Place) -> Result<Value> {
        let (name, text) = (&place.name, place.own().to_string());
        if place.of_others().any(|it| it != place.own()) {
            return Err(Error(format!(
                "item {name} names values by their index, and differs between customers, so no position finds a \
                 field. Use the page's HTML, or the API that it calls"
            )));
        }
        self.interview.must_write(&text, place.nodes.iter().filter(|rows| !rows.is_empty()).count())?;
        self.interview.must_hold(name, "it names values by their index")?;
        text.parse().map_err(|error| Error(format!("item {name} can't be held: {error}")))
    }

    fn object(&mut self, place: &Place, marks: &[Mark]) -> Result<Value> {
        let keys =
            BTreeSet::from_iter(place.nodes.iter().flatten().flat_map(|it| it.members()).map(|it| &it.0));
        if keys.len() > MAX_KEYS {
            return Err(Error(format!("the object {:?} has more than {MAX_KEYS} keys", place.name)));
        }
        let mut object = Map::new();
        for key in keys {
            let position = place.own().members().iter().position(|it| it.0 == *key);
            let member = place.step(key, (key, position), |it| it.get(key));
            let customers = member.nodes.iter().filter(|rows| !rows.is_empty()).count();
            let inner = position.map(|position| under(marks, position)).unwrap_or_default();
            if !inner.is_empty() || position.is_some() && self.holds_inside(&member.name, member.own()) {
                self.interview.must_write(key, customers)?;
                object.insert(key.clone(), self.value(&member, &inner)?);
            } else if self.interview.may_write(key, customers) {
                let twins = place.nodes.iter().map(|rows| rows.first()?.get(key)).collect();
                object.extend(self.beside(&member, key, twins)?.map(|value| (key.clone(), value)));
            }
        }
        Ok(object.into())
    }

    /// Whether the author holds a member of this object, or of one inside it.
    fn holds_inside(&self, name: &str, node: &Node) -> bool {
        node.members().iter().any(|(key, inner)| {
            let name = dotted(name, key);
            self.interview.is_held(&name) || self.holds_inside(&name, inner)
        })
    }

    /// A value that has no field, or nothing if it is held to be missing. `twins` has each customer's.
    fn beside(&mut self, place: &Place, key: &str, twins: Vec<Option<&Node>>) -> Result<Option<Value>> {
        let is_flag = self.interview.is_end_flag(&place.pointer);
        // A skeleton has the last page's flag, and the page with the cursor that was pointed at isn't the last.
        let flag = twins[0].and_then(|own| own.to_string().parse::<bool>().ok()).filter(|_| is_flag);
        let last =
            flag.filter(|_| self.interview.cursor.is_some()).map(|flag| Node::Bare((!flag).to_string()));
        let own = last.as_ref().or(twins[0]);
        // Only the flag that the question about a list's end suggests has a known meaning.
        let is_ended =
            last.is_some() || flag == Some(false) && key.replace('_', "").eq_ignore_ascii_case("hasmore");
        let name = self.interview.full_name(&place.name);
        if self.interview.is_held(&place.name) {
            let missing = own.is_none().then(|| key.to_owned());
            self.meant.held.push(Held { name: name.clone(), path: place.path.clone(), missing });
        }
        let is_shared = |own: &Node| {
            last.is_some() || place.of_others().next().is_none() || place.of_others().any(|it| it == own)
        };
        let beside = Beside {
            name: place.name.clone(),
            values: twins.iter().map(|it| it.map(Node::to_string)).collect(),
            other_rows: place.nodes.iter().flatten().map(|it| it.to_string()).collect(),
            held: own.map_or(Some("missing".to_owned()), |own| is_shared(own).then(|| own.to_string())),
        };
        let parsed = |text: &str| serde_json::from_str(text).unwrap_or_else(|_| Value::from(text));
        let value = match self.interview.decide(beside)? {
            Decision::Free => Some(ANY.into()),
            Decision::Shared if is_flag && !is_ended && own.is_some() => {
                return Err(Error(format!(
                    "nothing shows that the samples' lists are whole, so this list may go on. Say what a whole list has, \
                     as in --hold {name}=false or --hold {name}=true"
                )));
            }
            Decision::Shared => own.map(|own| parsed(&own.to_string())),
            Decision::Given(text) => Some(match self.interview.words(&place.name, &text) {
                Some(field) => field.into(),
                None if matches!(own, Some(Node::Text(_))) => text.into(),
                None => parsed(&text),
            }),
        };
        let is_held = self.interview.is_held(&place.name);
        self.interview.has_held |= is_held;
        // A text or a number is a constant by itself. All else would only describe the page.
        if is_held && !is_flag && !value.as_ref().is_some_and(|it| it.is_string() || it.is_number()) {
            self.held.push(place.pointer.clone());
        }
        Ok(value)
    }
}
