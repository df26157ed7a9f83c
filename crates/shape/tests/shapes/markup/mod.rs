//! Shapes of HTML, XML and CSV.

mod amounts;
mod attributes;
mod captions;
mod charsets;
mod containers;
mod csv;
mod depth;
mod elsewhere;
mod generate;
mod grammar;
mod hidden;
mod labels;
mod language;
mod lead;
mod omissions;
mod pages;
mod parsers;
mod properties;
mod sections;
mod unread;

use blindnotary_shape::{
    Claim, Compiled, Edition, Fault, Fields, Page, Pick, Shape, Shown, Unmet, Value, public_headers,
};
use blindnotary_zk::relation::reading::Reader;
use serde_json::json;

use crate::support::{Rng, at, reported};

/// The fields that the tests' shapes may use.
fn fields() -> serde_json::Value {
    json!({
        "holder": {"type": "name"},
        "named": {"type": "name", "show": true},
        "owner": {"type": "id", "pattern": "[A-Za-z0-9/&-]+"},
        "tx": {"type": "id"},
        "funds": {"type": "amount", "like": "$1,234.56", "at_least": "5000"},
        "euros": {"type": "amount", "like": "1\u{202f}234,56\u{a0}€", "show": true},
        "pay": {"type": "amount", "like": "1,234.56", "sum_at_least": "900"},
        "debt": {"type": "amount", "like": "$1,234.56", "sum_at_most": "10000"},
        "day": {"type": "date", "like": "Dec 31, 2026", "from": "2026-10-01"},
        "time": {"type": "date", "like": "2026-12-31 *"},
        "kind": {"type": "word", "take": ["SALARY", "PAYROLL*"]},
        "state": {"type": "word", "take": ["Open", "Late*"], "skip": ["Paid off", "R&D*"]},
    })
}

/// The text of a shape of one request, with the fields that it names.
fn shape_of(mut request: serde_json::Value) -> String {
    let kind = if request["csv"].is_null() { "text/html" } else { "text/csv" };
    request.as_object_mut().unwrap().entry("content_type").or_insert(kind.into());
    let mut fields = fields();
    fields.as_object_mut().unwrap().retain(|name, _| request.to_string().contains(&format!("{{{name}}}")));
    let mut shape = json!({"requests": [request], "fields": fields});
    if !request["pages"].is_null() {
        shape["link"] = "owner".into();
    }
    shape.to_string()
}

/// A shape as format 5 reads it, without the later keys that ask for that format's behaviour.
fn in_format_5(text: &str) -> Shape {
    let keys = [r#""quotes":true,"#, r#""depth":"any","#, r#""other_amounts":"any","#];
    let text = keys.iter().fold(text.to_owned(), |text, key| text.replace(key, ""));
    blindnotary_markup::parse_as(&text, Edition::V5).unwrap()
}

struct Rig {
    text: String,
    head: Vec<u8>,
    shape: Shape,
    compiled: Compiled,
}

impl Rig {
    fn new(request: serde_json::Value) -> Self {
        let text = shape_of(request);
        let parsed: serde_json::Value = text.parse().unwrap();
        let kind = parsed["requests"][0]["content_type"].as_str().unwrap();
        let head = format!("HTTP/1.1 200 OK\r\nContent-Type: {kind}\r\n\r\n").into_bytes();
        let shape = blindnotary_markup::parse(&text).unwrap_or_else(|error| panic!("{error} in {text}"));
        Self::of(text, head, shape)
    }

    fn of(text: String, head: Vec<u8>, shape: Shape) -> Self {
        let compiled = shape.compile().unwrap_or_else(|error| panic!("{error} in {text}"));
        Self { text, head, shape, compiled }
    }

    fn pages<'a>(&'a self, bodies: &[&'a [u8]]) -> Vec<Vec<Page<&'a [u8]>>> {
        vec![bodies.iter().map(|&body| Page { head: &self.head[..], body, cursor: b"" }).collect()]
    }

    fn claim(&self, pages: usize, shown: &Shown) -> Option<Claim> {
        self.compiled.claim(&[vec![public_headers(&self.head).unwrap(); pages]], shown, u64::MAX).ok()
    }

    /// The interpreter's verdict, after checking that the readers' is the same, with the same values.
    fn compare(&self, bodies: &[&[u8]], picks: &[Pick]) -> Result<Fields, Unmet> {
        let fields = reported(self.shape.read(&self.pages(bodies), picks));
        let shown = fields.as_ref().map(|fields| self.compiled.shown(fields)).unwrap_or_default();
        let Some(claim) = self.claim(bodies.len(), &shown) else { return Err(fields.unwrap_err()) };
        let slots = claim.reading.interpret(
            &self.compiled.texts(self.pages(bodies)),
            &self.compiled.picks(&self.pages(bodies), picks),
        );
        let agree = match (&fields, &slots) {
            (Ok(fields), Ok(slots)) => fields.iter().zip(slots).all(|((name, found), slots)| {
                let agrees = |(found, slot): (&blindnotary_shape::Found, &Vec<u8>)| match &found.value {
                    Value::Text(text) if ["tx", "owner"].contains(&name.as_str()) => {
                        slot.iter().copied().filter(|&byte| byte != 0).eq(text.bytes())
                    }
                    Value::Text(_) => {
                        let bytes = self.shape.charset(0).encode(&found.spelling).unwrap();
                        **slot == *bytes
                            || slot.strip_suffix(b"\0") == Some(&bytes)
                            || ["kind", "state"].contains(&name.as_str())
                    }
                    Value::Amount(units) => *units == cents(slot),
                    Value::Date(day) => {
                        [day.year(), day.day().into()] == [0x9, 0xb].map(|tag| part(slot, tag))
                    }
                };
                [found.len(), bodies.len()].contains(&slots.len())
                    && found.iter().cycle().zip(slots).all(agrees)
            }),
            _ => fields.is_ok() == slots.is_ok(),
        };
        let offsets = || Vec::from_iter(picks.iter().map(|pick| pick.offset));
        assert!(
            agree,
            "{}\n{}\n{:?}\n{fields:?}\n{slots:?}",
            self.text,
            bodies.concat().escape_ascii(),
            offsets()
        );
        fields
    }

    /// What an honest borrower gets. Picks that only the reader was asked about must do no better.
    fn verdict(&self, body: &[u8]) -> Result<Fields, Unmet> {
        let honest = reported(self.shape.pick(&self.pages(&[body])));
        if let Some(claim) = self.claim(1, &Shown::new()) {
            for picks in accepted_picks(&claim.reading.readers[0], body) {
                let is_better = self.compare(&[body], &picks).is_ok() && honest.is_err();
                assert!(!is_better, "{}\n{}\n{picks:?}\n{honest:?}", self.text, body.escape_ascii());
            }
        }
        self.compare(&[body], &honest?)
    }

    /// The values, as `name=value` in the order of the names.
    #[track_caller]
    fn accepts(&self, body: &str) -> String {
        listed(&self.verdict(body.as_bytes()).unwrap_or_else(|unmet| panic!("{unmet}: {body}")))
    }

    /// Checks that `body` is refused, though the readers of format 5 accept it.
    #[track_caller]
    fn newly_refuses(&self, body: &str) -> Unmet {
        Self::of(self.text.clone(), self.head.clone(), in_format_5(&self.text)).accepts(body);
        self.verdict(body.as_bytes()).expect_err(body)
    }

    /// `place` is within the request.
    #[track_caller]
    fn refuses(&self, body: &str, place: &str, fault: Fault) {
        let unmet = self.verdict(body.as_bytes()).expect_err(body);
        let cause = reported::<()>(Err(self.shape.cause(&self.pages(&[body.as_bytes()]), unmet)));
        assert_eq!(cause, Err(at(&format!("/requests/0/{place}"), fault)), "{body}");
    }
}

fn listed(fields: &Fields) -> String {
    let values = fields.iter().flat_map(|(name, found)| found.iter().map(move |found| (name, &found.value)));
    let texts = values.map(|(name, value)| match value {
        Value::Text(text) => format!("{name}={text}"),
        Value::Date(day) => format!("{name}={day}"),
        Value::Amount(units) => format!("{name}={units}"),
    });
    Vec::from_iter(texts).join(" ")
}

/// The amount that a slot has by the proof's rules.
fn cents(slot: &[u8]) -> i128 {
    let text = String::from_utf8_lossy(slot).replace(|c: char| c != '.' && !c.is_ascii_digit(), "");
    let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
    let units: i128 = format!("{whole}{fraction:0<2}").parse().unwrap();
    if slot.contains(&b'-') { -units } else { units }
}

fn part(slot: &[u8], tag: u8) -> i16 {
    slot.iter().filter(|&byte| byte >> 4 == tag).fold(0, |number, byte| 10 * number + i16::from(byte & 15))
}

/// A sample of all the choices of picks under which `reader` accepts `page`.
fn accepted_picks(reader: &Reader, page: &[u8]) -> std::collections::BTreeSet<Vec<Pick>> {
    let targets =
        |state: u32, offset: usize| [false, true].map(|it| Some(reader.step(state, page[offset], it)?.0));
    // For each offset, the states that the start leads to, and then those of them that lead to acceptance.
    let mut live = vec![vec![0]];
    for offset in 0..page.len() {
        let mut next =
            Vec::from_iter(live[offset].iter().flat_map(|&state| targets(state, offset)).flatten());
        next.sort_unstable();
        next.dedup();
        live.push(next);
    }
    live[page.len()].retain(|&state| reader.accepts(state));
    for offset in (0..page.len()).rev() {
        let [now, next] = live.get_disjoint_mut([offset, offset + 1]).unwrap();
        now.retain(|&state| targets(state, offset).iter().flatten().any(|target| next.contains(target)));
    }
    let mut rng = Rng::new(page.len());
    let mut walk = |rarity: usize| {
        let mut state = *live[0].first()?;
        let is_picked = |&offset: &usize| {
            let [plain, picked] =
                targets(state, offset).map(|it| it.filter(|it| live[offset + 1].contains(it)));
            let picked = picked.filter(|_| plain.is_none() || rng.one_in(rarity));
            state = picked.or(plain).unwrap();
            picked.is_some()
        };
        Some((0..page.len()).filter(is_picked).map(|offset| Pick { page: 0, offset }).collect())
    };
    [1, 2, 2, 2, 2, 3, 3, 1000].into_iter().filter_map(&mut walk).collect()
}
