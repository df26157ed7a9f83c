//! Outlines. Every page is read by the interpreter, and by the compiled reader with every pick that a cheater has.

mod browsers;
mod charsets;
mod csv;
mod drafts;
mod edits;
mod folds;
mod generate;
mod language;
mod lists;
mod properties;
mod scripts;
mod secrets;
mod skips;
mod slots;
mod standing;

use std::collections::BTreeSet;

use blindnotary_shape::outline::Edit;
use blindnotary_shape::{
    Claim, Compiled, Fault, Fields, Page, Pick, Shape, ShapeError, Shown, Unmet, public_headers,
};
use serde_json::{Value, json};

use crate::support::{CONTEXT, prove, relation};

const NOW_MS: u64 = 1_800_000_000_000;

/// A shape with one outline, in HTML unless `request` says otherwise. It has those usual fields that it names.
pub fn text(outline: &str, request: Value) -> Value {
    let usual = json!({
        "funds": {"type": "amount", "like": "$1,234.56", "at_least": "5000"},
        "debt": {"type": "amount", "like": "$1,234.56", "sum_at_most": "1000"},
        "pay": {"type": "amount", "like": "$1,234.56", "sum_at_least": "9000"},
        "holder": {"type": "name", "show": true},
        "tx": {"type": "id", "pattern": "t[0-9]+"},
        "day": {"type": "date", "like": "12/31/2026", "from": "2026-10-01"},
        "kind": {"type": "word", "take": ["SALARY"]},
    });
    let is_named = |(name, _): &(String, Value)| outline.contains(&format!("{{{name}}}"));
    let fields = Value::from_iter(usual.as_object().unwrap().clone().into_iter().filter(is_named));
    let mut all = json!({"content_type": "text/html", "outline": Vec::from_iter(outline.lines())});
    all.as_object_mut().unwrap().extend(request.as_object().unwrap().clone());
    json!({"version": 4, "requests": [all], "fields": fields})
}

pub fn parse(outline: &str, request: Value) -> Result<Shape, ShapeError> {
    Shape::parse(&text(outline, request).to_string())
}

#[track_caller]
pub fn refuses(outline: &str, request: Value, cause: &str) {
    let error = parse(outline, request).expect_err(outline);
    assert!(error.cause.contains(cause), "{outline}: {error}");
}

pub fn one() -> Value {
    json!({"lists": {"accounts": {"take": "one"}}})
}

pub fn all() -> Value {
    json!({"lists": {"debts": {"take": "all", "most": 4, "end": {"fewer_than": 6}}}})
}

pub fn xml() -> Value {
    json!({"content_type": "application/xml"})
}

pub struct Rig {
    pub shape: Shape,
    pub compiled: Compiled,
    head: Vec<u8>,
}

impl Rig {
    #[track_caller]
    pub fn new(outline: &str, request: Value) -> Self {
        Self::of(&text(outline, request))
    }

    #[track_caller]
    pub fn of(text: &Value) -> Self {
        let shape = Shape::parse(&text.to_string()).unwrap_or_else(|error| panic!("{error} in {text}"));
        let content_type = text["requests"][0]["content_type"].as_str().unwrap();
        let head = format!("HTTP/1.1 200 OK\r\nContent-Type: {content_type}\r\n\r\n").into_bytes();
        Self { compiled: shape.compile().unwrap(), shape, head }
    }

    pub fn edited(&self, edits: &BTreeSet<Edit>) -> Result<Self, ShapeError> {
        let shape = self.shape.edited(edits)?;
        Ok(Self { compiled: shape.compile()?, shape, head: self.head.clone() })
    }

    pub fn pages<'a>(&'a self, body: &'a [u8]) -> [Vec<Page<&'a [u8]>>; 1] {
        [vec![Page { head: &self.head, body, cursor: b"" }]]
    }

    fn claim(&self, shown: &Shown) -> Claim {
        self.compiled.claim(&[vec![public_headers(&self.head).unwrap()]], shown, NOW_MS).unwrap()
    }

    /// A claim whose shown names may be any.
    fn open_claim(&self) -> Claim {
        let shown = self.shape.fields().filter(|it| it.show).map(|it| (it.name, vec!["Eve".to_owned()]));
        let shown = Shown::from_iter(shown);
        let mut claim = self.claim(&shown);
        claim.reading.checks.truncate(claim.reading.checks.len() - shown.len());
        claim
    }

    /// Every set of picks with which the reader gets through `body`, whatever the checks then say.
    fn pickings(&self, claim: &Claim, body: &[u8]) -> Vec<Vec<Pick>> {
        let reader = &claim.reading.readers[0];
        let mut runs = vec![(0, Vec::new())];
        for (offset, &byte) in body.iter().enumerate() {
            let mut picked = Vec::new();
            runs.retain_mut(|(state, picks)| {
                let with_pick = |(to, _)| (to, [&picks[..], &[Pick { page: 0, offset }]].concat());
                picked.extend(reader.step(*state, byte, true).map(with_pick));
                reader.step(*state, byte, false).map(|(to, _)| *state = to).is_some()
            });
            runs.extend(picked);
        }
        runs.into_iter().filter(|(state, _)| reader.accepts(*state)).map(|(_, picks)| picks).collect()
    }

    /// Whether some picks get the reader through `body`.
    pub fn gets_through(&self, body: &[u8]) -> bool {
        !self.pickings(&self.open_claim(), body).is_empty()
    }

    /// The first field's values, for each set of picks with which a proof exists.
    pub fn provable(&self, body: impl AsRef<[u8]>) -> BTreeSet<Vec<String>> {
        let (claim, body) = (self.open_claim(), body.as_ref());
        let texts = self.compiled.texts(self.pages(body).to_vec());
        let text = |value: &Vec<u8>| String::from_utf8_lossy(value).replace('\0', "");
        let values = |picks: Vec<Pick>| {
            Some(claim.reading.interpret(&texts, &picks).ok()?[0].iter().map(text).collect())
        };
        self.pickings(&claim, body).into_iter().filter_map(values).collect()
    }

    /// What an honest borrower gets, with the claim and the picks of their proof.
    pub fn plan(&self, body: &[u8]) -> Result<(Fields, Claim, Vec<Pick>), Unmet> {
        let pages = self.pages(body);
        let picks = self.shape.pick(&pages)?;
        let fields = self.shape.read(&pages, &picks)?;
        let claim = self.claim(&self.compiled.shown(&fields));
        Ok((fields, claim, self.compiled.picks(&pages, &picks)))
    }

    /// What an honest borrower gets. The reader must agree, and where that is a refusal no cheater may do better.
    #[track_caller]
    pub fn verdict(&self, body: impl AsRef<[u8]>) -> Result<Fields, Unmet> {
        let body = body.as_ref();
        let case = || body.escape_ascii().to_string();
        let (fields, claim, picks) = self.plan(body).inspect_err(|unmet| {
            assert_eq!(
                self.provable(body),
                BTreeSet::new(),
                "the reader accepts too much ({unmet}): {}",
                case()
            );
        })?;
        let slots = claim.reading.interpret(&self.compiled.texts(self.pages(body).to_vec()), &picks);
        assert!(slots.is_ok(), "the reader refuses too much ({slots:?}): {}", case());
        Ok(fields)
    }

    #[track_caller]
    pub fn accepts(&self, body: impl AsRef<[u8]>) -> Fields {
        self.verdict(&body).unwrap_or_else(|unmet| panic!("{unmet}: {}", body.as_ref().escape_ascii()))
    }

    #[track_caller]
    pub fn refuses(&self, body: impl AsRef<[u8]>) -> Fault {
        match self.verdict(&body) {
            Err(Unmet::At { fault, .. }) => fault,
            Err(Unmet::NewNames(_)) => Fault::Differs,
            other => panic!("{other:?}: {}", body.as_ref().escape_ascii()),
        }
    }

    /// Proves and verifies `honest` on hidden bytes. Neither that proof nor its picks may serve for `forged`.
    #[track_caller]
    pub fn proves(&self, honest: &str, forged: &str) {
        let (_, claim, picks) = self.plan(honest.as_bytes()).unwrap();
        let [honest, forged] = [honest, forged]
            .map(|it| relation(claim.clone(), &self.compiled.texts(self.pages(it.as_bytes()).to_vec())));
        let proof = prove(&honest, &picks).expect("the prover agrees with the interpreter");
        honest.verify(&CONTEXT, &proof).unwrap();
        assert!(forged.verify(&CONTEXT, &proof).is_err());
        assert!(prove(&forged, &picks).is_none_or(|proof| forged.verify(&CONTEXT, &proof).is_err()));
    }
}

/// The spellings of a field's values.
pub fn spelled<'a>(fields: &'a Fields, name: &str) -> Vec<&'a str> {
    fields[name].iter().map(|found| found.spelling.as_str()).collect()
}
