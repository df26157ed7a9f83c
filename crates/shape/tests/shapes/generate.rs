//! Random shapes, and pages for them.

use serde_json::{Map, Value, json};

use crate::support::Rng;

/// A field's declaration, values that usually pass, and values that usually don't.
type Type = (&'static str, &'static [&'static str], &'static [&'static str]);

const ID: Type =
    (r#"{"type": "id"}"#, &[], &[r#""\u0031""#, r#""-""#, "1.0", "-1", r#""1""#, "1", r#""a b""#]);

const PAY: Type = (
    r#"{"type": "amount", "like": "1234.56"}"#,
    &["40", "70.5", r#""99.99""#, "-20.25", "0"],
    &["1e-2", "7.123", r#""7.""#, r#""--7""#, "123456789012345678", r#""""#],
);

const KIND: Type = (r#"{"type": "word", "take": ["PAY", "A/B*"]}"#, &[r#""PAY""#, r#""A\/B \"c""#], SKIPPED);

const SKIPPED: &[&str] = &[r#""FEE""#, r#""Zins\u00e4 1""#, r#""Zinsä""#];

const TYPES: [Type; 8] = [
    (r#"{"type": "name"}"#, &[r#""Ann Lee""#, r#""Zo\u00eb \"Z\"""#, r#""李""#], &[r#""\u200b""#, r#""—1""#]),
    (
        r#"{"type": "text", "longest": 8}"#,
        &[r#""7""#, r#""a\\""#, r#""},{x""#],
        &[r#""123456789""#, r#""\n""#],
    ),
    (r#"{"type": "id"}"#, &["17", r#""ab-1""#], ID.2),
    (
        r#"{"type": "date", "like": "2026-12-31T*", "from": "2024-02-29"}"#,
        &[r#""2024-02-29T10:00:00Z""#, r#""2026-1-5T""#],
        &[r#""2024-02-28T1""#, r#""2026-02-29T1""#],
    ),
    (
        r#"{"type": "date", "like": "31/Dec/2026", "to": "2026-10-01"}"#,
        &[r#""1/Oct/2026""#, r#""30\/Jun\/2025""#],
        &[r#""2/Oct/2026""#, r#""31/Jun/2025""#],
    ),
    (
        r#"{"type": "amount", "like": "1.234,56 €", "at_least": "5"}"#,
        &[r#""1.200,5 €""#, r#""5 \u20ac""#],
        &[r#""4,99 €""#, r#""1.20 €""#, r#""-6 €""#, "6"],
    ),
    (
        r#"{"type": "amount", "like": "$1,234", "at_most": "2000"}"#,
        &[r#""$2,000""#, r#""-$9,000""#, r#""$-1""#],
        &[r#""$2,001""#, r#""$1.5""#, r#""-$-1""#],
    ),
    (
        r#"{"type": "word", "take": ["OK", "Gültig*"]}"#,
        &[r#""OK""#, r#""G\u00FCltig!""#],
        &[r#""OKAY""#, r#""O""#],
    ),
];

const KEYS: [&str; 9] = ["a", "ab", "abc", "é", "x/y", "", "q\"", "rows", "A"];

const FREE: [&str; 10] =
    ["null", "true", "false", "-0.5e+3", "0", r#""""#, r#""]}\",{\\""#, r#""é\ud800😀""#, "[]", "{}"];

enum Node {
    Free,
    Constant(&'static str),
    Field(String, Type),
    Count,
    Object(Vec<(&'static str, Node)>),
    Rows(Box<Node>),
    Items(Vec<Node>),
    Quoted(Box<Node>),
    /// A list of which one row is taken.
    One(Box<Node>),
}

/// A random shape of one request with one list.
pub struct Model {
    pub text: Value,
    pub pages: usize,
    root: Node,
    takes_all: bool,
    skips: bool,
}

impl Model {
    pub fn new(seed: usize) -> Self {
        let rng = &mut Rng::new(seed);
        let mut names = 0;
        let field = |name: &str, of: Type| Node::Field(name.into(), of);
        let (takes_all, skips) = (!seed.is_multiple_of(3), seed % 3 == 2);
        let pages = if takes_all { 1 } else { 1 + seed / 3 % 2 };

        let kind = field("kind", KIND);
        let kind = if rng.one_in(2) { kind } else { Node::Object(vec![("of", kind), ("x", Node::Free)]) };
        let row = object(
            rng,
            &mut names,
            vec![("id", field("tx", ID)), ("pay", field("pay", PAY)), ("kind", kind)],
        );
        let mut top = vec![("list", Node::Rows(row.into())), ("owner", field("owner", TYPES[2]))];
        let mut list = json!({"take": if takes_all { "all" } else { "some" }, "most": 4, "distinct": "tx"});
        match seed / 3 % 3 {
            _ if !takes_all => {}
            0 => list["end"] = json!({"fewer_than": 4}),
            1 => {
                list["end"] = json!({"flag": "/more"});
                top.push(("more", Node::Constant("false")));
            }
            _ => {
                list["end"] = json!({"count": "/count"});
                top.push(("count", Node::Count));
            }
        }
        let root = if top.len() > 2 { Node::Object(top) } else { object(rng, &mut names, top) };

        let mut fields = Map::new();
        let mut lists = json!({"/list": list});
        let request =
            json!({"json": root.declare("", &mut fields, &mut lists), "lists": lists, "pages": pages});
        fields["pay"][if takes_all { "sum_at_most" } else { "sum_at_least" }] = json!("100");
        if skips {
            fields["kind"]["skip"] = json!(["FEE", "Zinsä*"]);
        }
        let mut text = json!({"requests": [request], "fields": fields, "link": "owner"});
        text["fields"]["owner"]["pattern"] = "[0-9]{2,}".into();
        Self { text, pages, root, takes_all, skips }
    }

    /// Pages whose held values follow from `values`, and all else from `looks`. If `is_faulty`, they also
    /// get wrong values and keys.
    pub fn write(&self, values: usize, looks: usize, is_faulty: bool) -> Vec<String> {
        let mut looks = Rng::new(looks);
        let page = |page: usize| {
            let mut row_values = Rng::new(values * 7 + page + 1);
            let rows = row_values.below(5);
            let values = Rng::new(values);
            Writer { model: self, values, row_values, looks: &mut looks, rows, is_faulty, skipping: false }
                .write(&self.root, false)
        };
        (0..self.pages).map(page).collect()
    }
}

/// An object with the given members, some free ones and perhaps another held one.
fn object(rng: &mut Rng, names: &mut usize, mut members: Vec<(&'static str, Node)>) -> Node {
    let mut keys = KEYS;
    rng.shuffle(&mut keys);
    members.extend(keys[1..=rng.below(3)].iter().map(|&key| (key, Node::Free)));
    *names += 1;
    let held = match rng.below(9) {
        0 => Node::Constant(rng.choose(&["null", "12", r#""USD""#, r#""a/ü""#, "[]"])),
        1 if *names < 3 => object(rng, names, Vec::new()),
        2 if *names < 3 => Node::Items(vec![Node::Free, object(rng, names, Vec::new())]),
        3 if *names == 1 => Node::Quoted(object(rng, names, Vec::new()).into()),
        4 if *names < 3 => Node::One(object(rng, names, Vec::new()).into()),
        _ => Node::Field(format!("f{names}"), rng.choose(&TYPES)),
    };
    members.push((keys[0], held));
    Node::Object(members)
}

impl Node {
    fn declare(&self, pointer: &str, fields: &mut Map<String, Value>, lists: &mut Value) -> Value {
        match self {
            Self::Field(name, (declared, ..)) => {
                drop(fields.insert(name.clone(), serde_json::from_str(declared).unwrap()))
            }
            Self::One(_) => lists[pointer] = json!({"take": "one"}),
            _ => {}
        }
        let mut inner = |key: &str, node: &Node| {
            node.declare(&format!("{pointer}/{}", key.replace('/', "~1")), fields, lists)
        };
        match self {
            Self::Free | Self::Count => json!("{any}"),
            Self::Constant(text) => serde_json::from_str(text).unwrap(),
            Self::Field(name, _) => json!(format!("{{{name}}}")),
            Self::Object(members) => members.iter().map(|(key, node)| (*key, inner(key, node))).collect(),
            Self::Rows(row) | Self::One(row) => json!([inner("0", row)]),
            Self::Items(items) => {
                items.iter().enumerate().map(|(at, item)| inner(&at.to_string(), item)).collect()
            }
            Self::Quoted(node) => json!({"{json}": inner("{json}", node)}),
        }
    }
}

struct Writer<'a> {
    model: &'a Model,
    /// The same on every page.
    values: Rng,
    row_values: Rng,
    looks: &'a mut Rng,
    rows: usize,
    is_faulty: bool,
    skipping: bool,
}

impl Writer<'_> {
    fn fault(&mut self) -> bool {
        self.is_faulty && self.looks.one_in(40)
    }

    fn write(&mut self, node: &Node, in_row: bool) -> String {
        if self.fault() {
            return match node {
                Node::Field(_, (.., wrong)) if !self.looks.one_in(4) => self.looks.choose(wrong).into(),
                Node::Count => self.looks.below(6).to_string(),
                _ => self.free(5),
            };
        }
        let values = if in_row { &mut self.row_values } else { &mut self.values };
        match node {
            Node::Free => self.free(2),
            Node::Constant(text) => self.escaped(text),
            Node::Count => self.rows.to_string(),
            Node::Field(name, _) if name == "tx" => {
                format!("{1}{0}{1}", values.below(20), values.choose(&["", "\""]))
            }
            Node::Field(name, _) if name == "kind" && self.skipping => values.choose(SKIPPED).into(),
            Node::Field(..) if self.skipping => self.free(1),
            Node::Field(_, (_, right, _)) => values.choose(right).into(),
            Node::Object(members) => self.object(members, in_row),
            Node::Items(items) => {
                let items = items.iter().map(|item| self.write(item, in_row)).collect();
                self.joined('[', items, ']')
            }
            Node::Quoted(node) => json!(self.write(node, in_row)).to_string(),
            Node::One(row) => {
                let mut rows: Vec<String> = (0..self.looks.below(3)).map(|_| self.free(2)).collect();
                rows.push(self.write(row, in_row));
                self.looks.shuffle(&mut rows);
                self.joined('[', rows, ']')
            }
            Node::Rows(row) => {
                let mut rows = Vec::new();
                for _ in 0..self.rows {
                    self.skipping = self.model.skips && self.row_values.one_in(3);
                    rows.push(self.write(row, true));
                    while !self.model.takes_all && self.looks.one_in(3) {
                        rows.push(self.free(3));
                    }
                }
                self.skipping = false;
                self.joined('[', rows, ']')
            }
        }
    }

    fn object(&mut self, members: &[(&str, Node)], in_row: bool) -> String {
        let mut written = Vec::new();
        for (key, node) in members {
            let usual = if let Node::Free = node { self.looks.below(3) } else { 1 };
            for _ in 0..if self.fault() { self.looks.choose(&[0, 2]) } else { usual } {
                let key = if self.fault() { self.looks.choose(&KEYS) } else { key };
                let key = self.escaped(&json!(key).to_string());
                written.push(format!("{key}{}:{}{}", self.space(), self.space(), self.write(node, in_row)));
            }
        }
        self.looks.shuffle(&mut written);
        self.joined('{', written, '}')
    }

    fn escaped(&mut self, text: &str) -> String {
        match self.looks.below(3) {
            0 => text.replace('/', "\\/").replace('é', "\\u00e9").replace('ü', "\\u00fc"),
            1 => text.replace('é', "\\u00E9").replace('ü', "\\u00FC"),
            _ => text.into(),
        }
    }

    fn free(&mut self, depth: usize) -> String {
        let kind = if depth == 0 { 0 } else { self.looks.below(4) };
        let count = if kind < 2 { 0 } else { self.looks.below(3) };
        let inside: Vec<String> = (0..count).map(|_| self.free(depth - 1)).collect();
        match kind {
            2 => self.joined('[', inside, ']'),
            3 => self.joined('{', inside.iter().map(|value| format!("\"pay\":{value}")).collect(), '}'),
            _ => self.looks.choose(&FREE).into(),
        }
    }

    fn space(&mut self) -> &'static str {
        self.looks.choose(&["", "", "", " ", "\r\n\t"])
    }

    fn joined(&mut self, open: char, entries: Vec<String>, close: char) -> String {
        let entries: Vec<String> =
            entries.iter().map(|it| format!("{}{it}{}", self.space(), self.space())).collect();
        format!("{open}{}{}{close}", self.space(), entries.join(","))
    }
}

/// Changes, adds or drops a byte, or repeats or drops a stretch.
pub fn mutate(rng: &mut Rng, page: &mut Vec<u8>) {
    let at = rng.below(page.len());
    let end = page.len().min(at + 1 + rng.below(20));
    let byte = if rng.one_in(5) { rng.below(256) as u8 } else { rng.choose(b"{}[]:,\"\\ -.0129eEuab/") };
    match rng.below(5) {
        0 => page[at] = byte,
        1 => page.insert(at + 1, byte),
        2 => drop(page.remove(at)),
        3 => drop(page.splice(at..at, page[at..end].to_vec())),
        _ => drop(page.drain(at..end)),
    }
}
