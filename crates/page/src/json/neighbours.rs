//! Checking every member of the objects on a trail against the author's decisions.
//!
//! Keys are disclosed, since the template lists them all anyway. Those that only a `*` covers stay hidden.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    rc::Rc,
};

use blindnotary_zk::relation::Shape;
use encoding_rs::UTF_8;
use serde_json::{Value, json};

use super::{
    Ends, Json, Key, Node, SPACE, Trail, rest,
    trail::{Compared, Expected, List, json_at},
};
use crate::{
    error::{Kind, Result},
    neighbours::{Decision, EMPTY, HeaderPlace, KEYS, Neighbours, OTHERS, Survey, Unrecorded, member_place},
    tape::{Set, Tape},
    text::Text,
};

/// The most places, values at each, and bytes of each value that a survey lists.
const MAX_PLACES: usize = 256;
const MAX_VALUES: usize = 16;
const MAX_VALUE_LEN: usize = 64 << 10;
const MAX_PLACE_DEPTH: usize = 32;

/// Goes through what `trail` passed by. `body` is the page's JSON, unless the page is HTML.
pub(crate) fn survey(
    tape: &mut Tape,
    (body, ends): (Option<Text>, &mut Ends),
    trail: &Trail,
    decisions: &Neighbours,
) -> Result<Survey> {
    let objects: BTreeMap<_, _> = trail.visits.iter().map(|visit| (visit.container.start, visit)).collect();
    let whole = trail.lists.iter().filter(|list| list.is_whole);
    let mut lengths = HashMap::<_, BTreeMap<_, _>>::new();
    for list in &trail.lists {
        lengths.entry(list.place.as_str()).or_default().insert(list.text.start, (list.text.end, list.len));
    }
    let mut check = Check {
        decisions,
        lengths,
        whole_lists: whole.clone().map(|list| list.place.as_str()).collect(),
        visited: objects.keys().copied().collect(),
        searched: (trail
            .lists
            .iter()
            .map(|it| &it.place[..])
            .chain(trail.visits.iter().map(|it| &it.place[..])))
        .collect(),
        meant: trail.lists.iter().flat_map(|list| &list.meant).map(|row| row.start).collect(),
        lacking: trail
            .visits
            .iter()
            .filter(|it| it.key.is_none() && it.row.is_none())
            .map(|it| it.container.start)
            .collect(),
        read: trail.visits.iter().filter_map(|visit| visit.key).collect(),
        tuples: trail.visits.iter().filter(|it| it.took_scalar).map(|it| it.container.start).collect(),
        members: HashMap::new(),
        shapes: HashMap::new(),
        checked: objects.values().map(|visit| (visit.container.start, visit.place.clone())).collect(),
        only_decided: false,
        survey: Survey::default(),
    };
    check.survey.whole_lists = whole.map(|list| (list.place.clone(), list.len)).collect();
    // An inner object comes first, so that the outer one can step over it without disclosing more.
    for visit in objects.values().rev() {
        let json = &mut json_at(visit.container, tape, body, ends);
        if visit.is_array {
            check.array(json, &visit.place, 0)
        } else {
            check.object(json, &visit.place, 0)
        }?;
    }
    check.hold_the_rest(tape, (body, ends), trail)?;
    for tested in &trail.tested {
        match decisions.get(&tested.place) {
            Some(decision) => check.decided(tape, tested.value, &tested.place, decision)?,
            None if check.is_expected(tape, tested)? => {}
            None => check.unrecorded(tape, tested.value, &tested.place, false, true),
        }
    }
    for list in &trail.lists {
        check.kind_of_list(list);
        if list.is_selective {
            check.foresee(&list.place, OTHERS);
        }
        match list.len {
            0 if list.needs_rows || decisions.contains_key(&format!("{}/{EMPTY}", list.place)) => {
                check.empty(&list.place, "[]")
            }
            _ if list.needs_rows => check.foresee(&list.place, EMPTY),
            _ => {}
        }
        list.others.iter().for_each(|&row| check.other_row(tape, row, &list.place));
    }
    check.survey.unrecorded.sort_by(|a, b| a.place.cmp(&b.place));
    Ok(check.survey)
}

struct Check<'c> {
    decisions: &'c Neighbours,
    /// Of each list that a selector searched, by its place and by the start of its JSON text: where that ends, and the
    /// list's length. Rows that each hold JSON have a list each at one place.
    lengths: HashMap<&'c str, BTreeMap<usize, (usize, usize)>>,
    whole_lists: BTreeSet<&'c str>,
    /// Where the trail's objects start.
    visited: HashSet<usize>,
    /// The places of the containers that selectors went into.
    searched: HashSet<&'c str>,
    /// Where the rows start that have a match.
    meant: HashSet<usize>,
    /// Where the containers start in which a field is absent.
    lacking: HashSet<usize>,
    /// Where the keys start that selectors went by.
    read: HashSet<usize>,
    /// Where the arrays start from which a selector took a scalar.
    tuples: HashSet<usize>,
    /// By the place of their object.
    members: HashMap<String, Rc<Members>>,
    /// By their constants.
    shapes: HashMap<Vec<String>, Shape>,
    /// Where each container starts that has been checked, and under which place. A row has several: `/0` and `/*`.
    checked: HashSet<(usize, String)>,
    /// Whether members need no decision here, since they need one under another place, or are shown or skipped.
    only_decided: bool,
    survey: Survey,
}

/// What the decisions say of the members of an object.
#[derive(Default)]
struct Members {
    /// The keys that they name.
    keys: BTreeSet<String>,
    /// The place of each member that must be there, and of a decision that needs it.
    required: BTreeMap<String, String>,
    /// Whether a `*` covers the other keys. Beside a whole list it doesn't, since one might say that the list goes on.
    has_wildcard: bool,
    holds_list: bool,
    /// Whether a decision holds each item to something, which would be true of no items too.
    needs_items: bool,
}

impl Check<'_> {
    /// Holds the page to the decisions that the trail's own containers don't lead to.
    fn hold_the_rest(
        &mut self,
        tape: &mut Tape,
        (body, ends): (Option<Text>, &mut Ends),
        trail: &Trail,
    ) -> Result<()> {
        self.only_decided = true;
        for visit in &trail.visits {
            self.hold(&mut json_at(visit.container, tape, body, ends), &visit.place, 0)?;
        }
        for list in &trail.lists {
            let Some(container) = list.container else { continue };
            if !self.checked.contains(&(container.start, list.place.clone())) {
                self.named_rows(&mut json_at(container, tape, body, ends), list)?;
            }
        }
        for (text, place) in &trail.meant {
            let json = &mut json_at(*text, tape, body, ends);
            let opener = if self.binds(place) && trail.ends_at(place) { json.delimiter()? } else { None };
            // All of a match is meant, even the rows in it that another field passes over.
            match opener {
                Some(b'{') => self.object(json, place, 0)?,
                Some(b'[') => self.array(json, place, 0)?,
                _ if place.ends_with("/*")
                    && (self.restricts(place) || (self.binds(place) && trail.ends_at(place))) =>
                {
                    self.value(json, place, Beside { is_read: true, list: false }, 0)?
                }
                _ => {}
            }
        }
        self.only_decided = false;
        let texts = HashSet::<_>::from_iter(self.searched.iter().map(|place| text_of(place)));
        let is_stray = |(place, decision): &(&String, &Decision)| {
            **decision != Decision::Any
                && HeaderPlace::of(place).is_none()
                && !texts.contains(&text_of(place))
                && !text_of(place)
                    .is_some_and(|text| trail.absent_sources.iter().any(|it| are_alike(it, text)))
        };
        if let Some((place, _)) = self.decisions.iter().find(is_stray) {
            self.depart(format!(
                "no field searches the JSON at {place}, so that decision would go unchecked. Make it a field with \
                 \"equals\""
            ));
        }
        Ok(())
    }

    /// Whether a decision inside `place` rules anything out.
    fn binds(&self, place: &str) -> bool {
        inside(self.decisions, place).any(|(_, decision)| *decision != Decision::Any)
    }

    /// Whether the decision at `place` itself rules anything out.
    fn restricts(&self, place: &str) -> bool {
        self.decisions.get(place).is_some_and(|it| *it != Decision::Any)
    }

    /// Holds the container here to the decisions inside `place`, unless that is done. Tells whether it stepped over it.
    fn hold(&mut self, json: &mut Json, place: &str, depth: usize) -> Result<bool> {
        let is_array = json.delimiter()? == Some(b'[');
        if !self.binds(place) || !self.checked.insert((json.at, place.to_owned())) {
            return Ok(false);
        }
        let before = std::mem::replace(&mut self.only_decided, true);
        if is_array { self.array(json, place, depth) } else { self.object(json, place, depth) }?;
        self.only_decided = before;
        Ok(true)
    }

    /// Holds the rows of the `list` here that decisions name by an index or a key, whether or not a field means them.
    fn named_rows(&mut self, json: &mut Json, list: &List) -> Result<()> {
        let members = self.members(&list.place);
        if members.keys.is_empty() {
            return Ok(());
        }
        let closer = if list.is_object { b'}' } else { b']' };
        let mut seen = HashSet::new();
        json.delimiter()?;
        let mut more = json.enter(closer)?;
        let mut index = 0;
        while more {
            let name = if list.is_object {
                let key = json.key()?;
                name_among(json, key, &members.keys)?
            } else {
                members.keys.get(&index.to_string())
            };
            match name.map(|name| member_place(&list.place, name)) {
                Some(place) => {
                    self.value(json, &place, Beside { is_read: true, list: false }, 0)?;
                    seen.insert(place);
                }
                None => json.value()?,
            }
            index += 1;
            more = json.comma_or(closer)?;
        }
        self.check_required(&members, &seen);
        Ok(())
    }

    fn members(&mut self, place: &str) -> Rc<Members> {
        if let Some(members) = self.members.get(place) {
            return members.clone();
        }
        let prefix = format!("{place}/");
        let holds_list = self.whole_lists.iter().any(|list| list.starts_with(&prefix));
        let mut members =
            Members { keys: keys_inside(self.decisions, place), holds_list, ..Members::default() };
        for (rest, decision) in inside(self.decisions, place) {
            let step = rest.split('/').next().unwrap_or_default();
            let is_required = self.is_required(&prefix, rest, decision);
            if step == "*" {
                members.has_wildcard = !holds_list;
                members.needs_items |= is_required;
            } else if step == EMPTY {
                members.needs_items |= is_required;
            } else if is_required {
                members.required.insert(format!("{prefix}{step}"), format!("{prefix}{rest}"));
            }
        }
        self.members.entry(place.to_owned()).or_insert(Rc::new(members)).clone()
    }

    /// Whether something must stand at `rest` of the place that starts with `prefix`. Under a `*` it must, unless the
    /// list is a field's, whose verdict counts its rows, or the author lets it be empty.
    fn is_required(&self, prefix: &str, rest: &str, decision: &Decision) -> bool {
        let may_be_missing = match decision {
            Decision::Any => true,
            Decision::OneOf(values) => {
                values.contains(&Value::Null) && rest.rsplit('/').next() != Some(EMPTY)
            }
            Decision::Count(_) => false,
        };
        let mut outer = prefix.to_owned();
        let is_needed = |step: &str| {
            let may_be_empty = || {
                self.searched.contains(&outer[..outer.len() - 1]) || self.allows(&format!("{outer}{EMPTY}"))
            };
            let is_needed = step != KEYS && !(step == "*" && may_be_empty());
            outer.extend([step, "/"]);
            is_needed
        };
        !may_be_missing && rest.split('/').all(is_needed)
    }

    fn allows(&self, place: &str) -> bool {
        self.decisions.get(place) == Some(&Decision::Any)
    }

    /// Asks for the author's word that the container at `place`, which is spelled so, may be empty.
    fn empty(&mut self, place: &str, spelled: &str) {
        let place = format!("{place}/{EMPTY}");
        if self.decisions.contains_key(&place) && !self.allows(&place) {
            self.depart(format!("the page has {spelled} where \"neighbours\" doesn't allow it at {place}"));
        } else if !self.allows(&place) {
            self.entry(&place).into_iter().for_each(|entry| entry.values = vec![spelled.to_owned()]);
        }
    }

    /// Another customer may need a decision at this `step` of the list at `place`, so the author is asked now.
    fn foresee(&mut self, place: &str, step: &str) {
        let place = format!("{place}/{step}");
        let is_new = self.survey.unrecorded.iter().all(|other| other.place != place);
        if is_new && !self.decisions.contains_key(&place) {
            self.entry(&place).into_iter().for_each(|entry| entry.is_foreseen = true);
        }
    }

    /// Judges a `row` that a selector passed over in the list at `place`. Unless another field means it, only the
    /// author knows whether it is another account, or the currency of this one.
    fn other_row(&mut self, tape: &Tape, row: Text, place: &str) {
        let place = format!("{place}/{OTHERS}");
        if self.allows(&place) || self.meant.contains(&row.start) || self.visited.contains(&row.start) {
            return;
        }
        if self.decisions.contains_key(&place) {
            return self.depart(format!(
                "the page has a row that no field means, and \"neighbours\" allows none at {place}"
            ));
        }
        self.unrecorded(tape, Node { spelled: row, string: None }, &place, false, false);
    }

    /// Steps over the object here.
    fn object(&mut self, json: &mut Json, place: &str, depth: usize) -> Result<()> {
        let members = self.members(place);
        json.delimiter()?;
        let start = json.at;
        let keys = format!("{place}/{KEYS}");
        let mut seen = HashSet::new();
        let mut more = json.enter(b'}')?;
        // A failed lookup may leave `{}`, from which every member is absent.
        if !more && (members.needs_items || self.lacking.contains(&start)) {
            self.empty(place, "{}");
        }
        while more {
            let key = json.key()?;
            if let Some(decision) = self.decisions.get(&keys).filter(|_| !self.is_list(place)) {
                self.decided(json.tape, key.node(), &keys, decision)?;
            }
            let inner = place_of(json, key, place, &members, self.only_decided)?;
            json.tape.spend(256 + 16 * inner.len())?;
            let beside = Beside { is_read: self.read.contains(&key.text.start), list: members.holds_list };
            self.item(json, (place, &inner), beside, depth + 1)?;
            seen.insert(inner);
            more = json.comma_or(b'}')?;
        }
        json.keep_end(start);
        json.tape.spend(256 * members.required.len())?;
        self.check_required(&members, &seen);
        Ok(())
    }

    /// Steps over the array here. If a selector took one item by its index, the others are neighbours, as in
    /// `["6000", "DR"]`. If that item is a container, so that the array has rows, the others are other rows, unless the
    /// array holds a whole list.
    fn array(&mut self, json: &mut Json, place: &str, depth: usize) -> Result<()> {
        let members = self.members(place);
        json.delimiter()?;
        let is_indexed = self.visited.contains(&json.at) && !self.only_decided;
        let has_rows = is_indexed && !self.tuples.contains(&json.at) && !members.holds_list;
        let mut seen = HashSet::new();
        let mut more = json.enter(b']')?;
        if has_rows {
            self.foresee(place, OTHERS);
        } else if !more && members.needs_items {
            self.empty(place, "[]");
        }
        for index in (0..).map(|index: usize| index.to_string()) {
            if !more {
                break;
            }
            json.tape.spend(256 + 16 * place.len())?;
            let is_container = matches!(json.delimiter()?, Some(b'{' | b'['));
            let beside = Beside { is_read: self.read.contains(&json.at), list: members.holds_list };
            let is_named = members.keys.contains(&index);
            let has_own_place = is_named || beside.is_read || (is_indexed && !members.has_wildcard);
            let inner = member_place(place, &index);
            if has_rows && is_container && !is_named {
                if !beside.is_read {
                    let row = json.node()?.spelled;
                    self.other_row(json.tape, row, place);
                } else if self.is_list(&format!("{place}/*"))
                    || !self.hold(json, &format!("{place}/*"), depth + 1)?
                {
                    json.value()?;
                }
            } else if has_rows && !beside.is_read && has_own_place {
                self.value(json, &inner, beside, depth + 1)?;
            } else {
                let own = if has_own_place { inner.clone() } else { format!("{place}/*") };
                self.item(json, (place, &own), beside, depth + 1)?;
            }
            seen.extend(is_named.then_some(inner));
            more = json.comma_or(b']')?;
        }
        self.check_required(&members, &seen);
        Ok(())
    }

    fn check_required(&mut self, members: &Members, seen: &HashSet<String>) {
        if let Some((_, place)) = members.required.iter().find(|(member, _)| !seen.contains(*member)) {
            self.depart(format!(
                "the page has nothing at {place}, and \"neighbours\" doesn't allow null there"
            ));
        }
    }

    /// Steps over the item here, which is at `own` in the container at `place`. What holds for each item holds for it
    /// too, unless the author has decided on that very item.
    fn item(
        &mut self,
        json: &mut Json,
        (place, own): (&str, &str),
        beside: Beside,
        depth: usize,
    ) -> Result<()> {
        let (start, each) = (json.at, format!("{place}/*"));
        self.value(json, own, beside, depth)?;
        if own != each && !self.decisions.contains_key(own) && (self.binds(&each) || self.restricts(&each)) {
            json.at = start;
            let before = std::mem::replace(&mut self.only_decided, true);
            self.value(json, &each, beside, depth)?;
            self.only_decided = before;
        }
        Ok(())
    }

    /// Steps over the value here, which is at `place`.
    fn value(&mut self, json: &mut Json, place: &str, beside: Beside, depth: usize) -> Result<()> {
        Kind::TooLarge
            .unless(depth <= MAX_PLACE_DEPTH, "a place under \"neighbours\" is nested too deeply")?;
        let opener = json.delimiter()?;
        let is_described = inside(self.decisions, place).next().is_some();
        match (self.decisions.get(place), opener) {
            (Some(Decision::Any), _) => rest::skip_hidden(json),
            (Some(decision), _) => {
                let node = json.node()?;
                self.decided(json.tape, node, place, decision)
            }
            (None, Some(b'{'))
                if is_described
                    && !self.only_decided
                    && !self.visited.contains(&json.at)
                    && !self.is_list(place) =>
            {
                self.object(json, place, depth)
            }
            (None, Some(b'{' | b'[')) if beside.is_read || self.only_decided => {
                if self.is_list(place) || !self.hold(json, place, depth)? { json.value() } else { Ok(()) }
            }
            (None, Some(b'[')) if is_described => self.array(json, place, depth),
            (None, _) => {
                let node = json.node()?;
                if is_described && node.spelled.equals(json.tape, "null", false)? {
                    let members = self.members(place);
                    self.check_required(&members, &HashSet::new());
                    if members.needs_items {
                        self.empty(place, "null");
                    }
                } else if is_described || !(beside.is_read || self.only_decided) {
                    self.unrecorded(json.tape, node, place, beside.list, false);
                }
                Ok(())
            }
        }
    }

    /// A decision at `~keys` is the author's word that `list` is an object. So an empty object needs one to count as
    /// a whole list, and listed keys rule out an array with items. PHP writes an empty object as `[]`, which passes.
    fn kind_of_list(&mut self, list: &List) {
        let place = format!("{}/{KEYS}", list.place);
        match self.decisions.get(&place) {
            None if list.is_object && list.len == 0 && list.is_whole => {
                if let Some(entry) = self.entry(&place) {
                    (entry.values, entry.is_tested) = (vec!["{}".to_owned()], true);
                }
            }
            Some(Decision::OneOf(_)) if !list.is_object && list.len > 0 => {
                self.depart(format!(
                    "\"neighbours\" lists {place}, but the page has an array there, with no keys"
                ));
            }
            _ => {}
        }
    }

    fn is_list(&self, place: &str) -> bool {
        self.lengths.contains_key(place)
    }

    /// The length of the list at `place` that a count which starts `at` is about: the one in its own JSON text, or the
    /// only one.
    fn length_for(&self, place: &str, at: usize) -> std::result::Result<usize, &'static str> {
        let lists = self.lengths.get(place).ok_or("no field searches")?;
        let own = lists.range(..=at).next_back().filter(|(_, (end, _))| at < *end);
        let only = lists.first_key_value().filter(|_| lists.len() == 1);
        own.or(only).map(|(_, &(_, len))| len).ok_or("is there more than once")
    }

    fn decided(&mut self, tape: &mut Tape, node: Node, place: &str, decision: &Decision) -> Result<()> {
        match decision {
            Decision::Any => {}
            Decision::OneOf(values) if self.is_among(tape, node, values)? => {}
            Decision::OneOf(values) => self.depart(format!(
                "{place} is none of {}, which is all that \"neighbours\" allows there",
                Value::from(&values[..])
            )),
            Decision::Count(list) => match self.length_for(list, node.spelled.start) {
                Ok(len) if self.is_among(tape, node, &[len.into(), len.to_string().into()])? => {}
                Ok(len) => self.depart(format!(
                    "{place} isn't {len}, the number of items in {list}, so this may not be the whole list"
                )),
                Err(cause) => self.depart(format!("{place} counts {list}, which {cause} in this page")),
            },
        }
        Ok(())
    }

    fn is_expected(&mut self, tape: &mut Tape, tested: &Compared) -> Result<bool> {
        match tested.expected {
            Expected::Unknown => Ok(false),
            Expected::Anything => Ok(true),
            Expected::Boolean => self.is_among(tape, tested.value, &[json!(true), json!(false)]),
            Expected::NullOrSomething => {
                let nothings = [json!(""), json!(false), json!(0), json!([]), json!({})];
                nothings
                    .chunks(1)
                    .try_fold(true, |so_far, it| Ok(so_far && !self.is_among(tape, tested.value, it)?))
            }
        }
    }

    /// Whether `node` is one of `values`. If several are of its type, the proof doesn't show which.
    fn is_among(&mut self, tape: &mut Tape, node: Node, values: &[Value]) -> Result<bool> {
        let text = node.string.unwrap_or(node.spelled);
        if node.string.is_none()
            && let Some(opener) = text.step(tape, text.start, Set::of(b"{["))?.found
        {
            let is_allowed =
                values.iter().any(if opener == b'{' { Value::is_object } else { Value::is_array });
            return Ok(is_allowed && text.past(tape, text.start + 1, SPACE)? + 1 == text.end);
        }
        let spellings = values.iter().filter_map(|value| match value {
            Value::String(text) => node.string.map(|_| text.clone()),
            Value::Array(_) | Value::Object(_) => None,
            bare => node.string.is_none().then(|| bare.to_string()),
        });
        let spellings = Vec::from_iter(spellings);
        tape.note_tested(text.range());
        let has_same_bytes = text.encoding == UTF_8 || spellings.iter().all(|it| it.is_ascii());
        let len = spellings.iter().map(String::len).sum::<usize>();
        tape.spend(16 * len)?;
        if spellings.len() > 1 && has_same_bytes && !text.has_escape(tape, text.range())? {
            if !self.shapes.contains_key(&spellings) {
                tape.spend(len << 16)?;
                let shape = Shape::one_of(&spellings).map_err(|error| Kind::TooLarge.error(error))?;
                self.shapes.insert(spellings.clone(), shape);
            }
            return tape.has_shape(vec![text.range()], self.shapes[&spellings].clone());
        }
        spellings.iter().try_fold(false, |found, spelling| Ok(found || text.equals(tape, spelling, false)?))
    }

    fn depart(&mut self, problem: String) {
        self.survey.departure.get_or_insert(problem);
    }

    /// The survey's entry for `place`, which needs a decision. There is none past the limit, and the page is refused.
    fn entry(&mut self, place: &str) -> Option<&mut Unrecorded> {
        let all = &self.survey.unrecorded;
        let index = all.iter().position(|other| other.place == place).unwrap_or(all.len());
        if index == MAX_PLACES {
            self.depart(format!("\"neighbours\" lacks more than {MAX_PLACES} places, among them {place}"));
            return None;
        } else if index == all.len() {
            self.survey.unrecorded.push(Unrecorded::at(place.to_owned(), Vec::new()));
        }
        let entry = &mut self.survey.unrecorded[index];
        entry.is_foreseen = false;
        Some(entry)
    }

    fn unrecorded(&mut self, tape: &Tape, node: Node, place: &str, is_beside_list: bool, is_tested: bool) {
        let Some(entry) = self.entry(place) else { return };
        entry.is_beside_list |= is_beside_list;
        entry.is_tested |= is_tested;
        let start = node.spelled.start;
        let head = node.spelled.part(start..node.spelled.end.min(start + MAX_VALUE_LEN));
        if entry.values.len() < MAX_VALUES && tape.known(head.range()).is_some() {
            let value = head.decode(&mut Tape::open(tape.bytes())).unwrap_or_else(|_| "...".to_owned());
            if !entry.values.contains(&value) {
                entry.values.push(value);
            }
        }
    }
}

/// How a value stands in its object.
#[derive(Clone, Copy)]
struct Beside {
    /// Whether a selector went by its key.
    is_read: bool,
    /// Whether the object holds a whole list.
    list: bool,
}

/// What holds the JSON text in which `place` lies, unless that is the body.
fn text_of(place: &str) -> Option<&str> {
    place.rsplit_once(" >> ").map(|(holder, _)| holder)
}

/// Whether two places differ only in their indices.
fn are_alike(one: &str, other: &str) -> bool {
    let [one, other] = [one, other].map(|place| {
        let steps = place.split(" >> ").flat_map(|part| part.split('/'));
        steps.map(|step| if step.parse::<i64>().is_ok() { "*" } else { step })
    });
    one.eq(other)
}

/// The one of `names` that `key` is. Any other key stays hidden.
fn name_among<'n>(json: &mut Json, key: Key, names: &'n BTreeSet<String>) -> Result<Option<&'n String>> {
    json.tape.spend(16 * names.len())?;
    for name in names {
        if json.is_named(key, name)? {
            return Ok(Some(name));
        }
    }
    Ok(None)
}

/// The place of the member with this `key`, in the object at `place`. With `only_named`, any key may be hidden that no
/// decision names.
fn place_of(json: &mut Json, key: Key, place: &str, members: &Members, only_named: bool) -> Result<String> {
    if members.has_wildcard || only_named {
        let name = name_among(json, key, &members.keys)?;
        return Ok(name.map_or_else(|| format!("{place}/*"), |name| member_place(place, name)));
    }
    let problem = format_args!(
        "the proof hides the key of a member of {place}/, so it may be one that the template doesn't know"
    );
    Kind::Disclosure.unless(json.tape.known(key.text.range()).is_some(), problem)?;
    Ok(member_place(place, &key.text.decode(json.tape)?))
}

/// The decisions inside the JSON value at `place`, each with the rest of its own place.
fn inside<'d>(
    decisions: &'d Neighbours,
    place: &str,
) -> impl Iterator<Item = (&'d str, &'d Decision)> + use<'d> {
    let prefix = format!("{place}/");
    let later = decisions.range(prefix.clone()..);
    let rests = later.map_while(move |(other, decision)| Some((other.strip_prefix(&prefix)?, decision)));
    rests.filter(|(rest, _)| !rest.contains(" >> "))
}

/// The keys that `decisions` name in the object at `place`.
pub(super) fn keys_inside(decisions: &Neighbours, place: &str) -> BTreeSet<String> {
    let steps = inside(decisions, place)
        .filter_map(|(rest, _)| rest.split('/').next())
        .filter(|step| !["*", KEYS, OTHERS, EMPTY].contains(step));
    steps.map(|step| step.replace("~2", "*").replace("~1", "/").replace("~0", "~")).collect()
}
