//! An honest author, who follows the guide, understands the bank's words, and knows the truth about the samples.
//!
//! The author tells what changes a field's meaning from the rest, but only when asked, and never edits a template.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::{Value, json};

use crate::{
    customer::{Customer, Entry, MEMOS, PAYEES, SINCE},
    layout::{Claim, Grouping, Label, Layout, Paging, Void},
    pages::{BELOW, NOTE, cursor, root_pointer, section_of},
    spelling::{Sign, write_day},
};

/// What `template draft --json` asks.
#[derive(Debug, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Question {
    Choice {
        name: String,
        text: String,
        choices: Vec<(String, String)>,
    },
    /// With a `text`, it is a doubt about the finished shape.
    Beside {
        name: String,
        values: Vec<Option<String>>,
        other_rows: Vec<String>,
        held: Option<String>,
        text: Option<String>,
    },
    Unshared {
        text: String,
    },
    Difference {
        scope: String,
        variants: Vec<Variant>,
    },
}

/// One of the things that the samples of an outline have at a place.
#[derive(Debug, Deserialize)]
pub struct Variant {
    name: String,
    text: String,
    lacks_field: bool,
    is_open: bool,
}

pub struct Author<'a> {
    layout: &'a Layout,
    samples: &'a [Customer],
    /// The row that each amount was copied from.
    rows: BTreeMap<&'static str, &'a Entry>,
    /// The flags of `template draft` so far.
    pub flags: Vec<String>,
}

impl<'a> Author<'a> {
    /// Points at the values, and gives them their tests.
    pub fn new(layout: &'a Layout, samples: &'a [Customer]) -> Self {
        let mut author = Self { layout, samples, rows: BTreeMap::new(), flags: Vec::new() };
        let own = author.point_at_amount("sum", layout.meant_kinds()[0]);
        if layout.has_two_limits() {
            author.point_at_amount("cards", 3);
        }
        if layout.has_holder() {
            author.say("name", format!("holder={}", samples[0].name));
        }
        if layout.tests_day {
            author.say("date", format!("day={}", write_day(layout.dates, own.day)));
            author.say("set", format!("day.from={}", write_day("%Y-%m-%d", SINCE)));
            author.say("set", "day.utc_offset=+00:00".to_owned());
        }
        if layout.claim == Claim::Debts && layout.format.is_json() {
            author.point_at_kind();
            if layout.has_outer_list() && layout.keeps_empty_sections {
                author.say("free", "sum.empty".to_owned());
            }
        }
        if layout.has_later_pages() {
            author.say("id", format!("owner={}", samples[0].id));
            author.say("link", "owner".to_owned());
            author.say("set", "owner.pattern=c-[0-9]{10}".to_owned());
        }
        if layout.paging == Paging::Cursor {
            author.say("id", format!("next={}", cursor(&samples[0], 1)));
        }
        author
    }

    /// The file that `template new` would write.
    pub fn request(&self) -> Value {
        let url = "https://bank.example/overview";
        let mut request = match self.layout.paging {
            Paging::Numbered => json!({"url": format!("{url}?page={{{{page}}}}"), "pages": 4}),
            Paging::Cursor => {
                let pages = json!({"cursor": "next", "most": 4, "url": format!("{url}?after={{{{next}}}}")});
                json!({"url": url, "pages": pages, "no_uploads": true})
            }
            _ => json!({"url": url}),
        };
        request["headers"] = json!({"Cookie": "session={{session}}"});
        json!({"version": 4, "holes": {"session": "random"}, "requests": [request]})
    }

    fn say(&mut self, flag: &str, value: String) {
        self.flags.push(format!("--{flag}={value}"));
    }

    fn point_at_amount(&mut self, field: &'static str, kind: usize) -> &'a Entry {
        let Layout { money, claim, .. } = self.layout;
        let own = self.samples[0].entries.iter().find(|it| it.kind == kind).expect("a sample has every kind");
        self.rows.insert(field, own);
        self.say("amount", format!("{field}={}", self.amount(own)));
        let (test, bound) = match claim {
            Claim::Funds => ("at_least", self.layout.bound()),
            Claim::Income => ("sum_at_least", self.layout.bound()),
            Claim::Debts if self.is_below_zero(own) => ("sum_at_least", -self.layout.bound()),
            Claim::Debts => ("sum_at_most", self.layout.bound()),
        };
        self.say("set", format!("{field}.{test}={}", money.bound(bound)));
        if matches!(money.sign, Sign::Around([_, (before, _)]) if !["-", "−"].contains(&before)) {
            self.say("set", format!("{field}.negative={}", money.write(-123_456)));
            self.say("set", format!("{field}.like={}", money.like()));
        }
        if test == "sum_at_least" {
            self.say("id", format!("{field}_id={}", own.id));
        }
        own
    }

    /// Points at the word that tells debts from the deposits in the same list, if there are any.
    fn point_at_kind(&mut self) {
        let words = match self.layout.grouping {
            Grouping::Flat => self.kinds(),
            _ if self.layout.has_outer_list() => self.sections(self.layout.label == Label::Heading),
            _ => return,
        };
        self.say("word", format!("kind={}", words[0]));
        self.say("set", format!("kind.take={}", words.join("|")));
    }

    fn amount(&self, entry: &Entry) -> String {
        self.layout.as_written(self.layout.money.write(entry.signed(self.layout)))
    }

    fn is_below_zero(&self, entry: &Entry) -> bool {
        self.layout.money.is_signed() && entry.signed(self.layout) < 0
    }

    /// The row that a question is about.
    fn row(&self, question: &str) -> &'a Entry {
        self.rows.get(question.split(['.', '_']).next().unwrap_or_default()).unwrap_or(&self.rows["sum"])
    }

    fn kinds(&self) -> Vec<&'static str> {
        self.layout.meant_kinds().iter().map(|&kind| self.layout.kinds[kind]).collect()
    }

    /// The titles, or else the keys, of the sections that the claim is about.
    fn sections(&self, wants_titles: bool) -> Vec<&'static str> {
        let of_kind = |&kind: &usize| {
            let (title, key) =
                self.layout.sections[section_of(self.layout, &Entry { kind, ..self.row("sum").clone() })];
            if wants_titles { title } else { key }
        };
        let mut names = Vec::from_iter(self.layout.meant_kinds().iter().map(of_kind));
        names.dedup();
        names
    }

    /// Adds the answer to the flags, or says why no true answer leads to a template.
    pub fn answer(&mut self, question: &Question) -> Result<(), String> {
        match question {
            Question::Choice { name, text, choices } => {
                let answer =
                    self.choose(name, choices).ok_or_else(|| format!("no true answer to {name}: {text}"))?;
                self.say("set", format!("{name}={answer}"));
            }
            Question::Beside { name, other_rows, text: Some(text), .. } => {
                match self.accepts(name, other_rows) {
                    true => self.say("free", name.clone()),
                    false => return Err(format!("the author can't accept {name}: {text} {other_rows:?}")),
                }
            }
            Question::Difference { scope, variants } if scope == "freedom" => {
                for Variant { name, text, .. } in variants {
                    self.say(if self.is_too_free(text) { "uncounted" } else { "harmless" }, name.clone());
                }
            }
            Question::Difference { scope, variants } => {
                let is_personal = |it: &&Variant| {
                    let mut names =
                        MEMOS.into_iter().chain(PAYEES).chain(self.samples.iter().map(|it| it.name));
                    !it.lacks_field && !it.text.starts_with('<') && names.any(|name| it.text.contains(name))
                };
                if let Some(variant) = variants.iter().find(is_personal) {
                    self.say("personal", variant.name.clone());
                    return Ok(());
                }
                // Outside the rows, only another title for their section matters.
                let titles = [self.sections(true), self.sections(false)].concat();
                let is_near = scope != "page"
                    || variants.iter().any(|it| {
                        titles
                            .iter()
                            .any(|title| it.text.split(" (").next().is_some_and(|it| it.ends_with(title)))
                    });
                for variant in variants.iter().filter(|it| it.is_open) {
                    let counts = !(variant.lacks_field || is_near && self.keeps_out(&variant.text, scope));
                    let answer = match counts {
                        _ if variant.text.contains(BELOW) && scope != "page" => "later",
                        true => "harmless",
                        false => "uncounted",
                    };
                    self.say(answer, variant.name.clone());
                }
            }
            Question::Beside { name, values, held, .. } => {
                match self.hold(name, values[0].as_deref(), held.as_deref()) {
                    Some(hold) => self.say("hold", hold),
                    None => self.say("free", name.clone()),
                }
            }
            Question::Unshared { text } => {
                let is_personal = |it: &Customer| {
                    text.contains(it.name) || it.entries.iter().any(|it| text.contains(&it.id))
                };
                self.say(if self.samples.iter().any(is_personal) { "omit" } else { "keep" }, text.clone());
            }
        }
        Ok(())
    }

    /// Tries what a draft's `error` suggests, and says whether there was anything left to try.
    pub fn mend(&mut self, error: &str) -> bool {
        let before = self.flags.clone();
        let has = |start: &str| before.iter().any(|it| it.starts_with(start));
        if let Some(name) = error.strip_prefix("nothing is called ").and_then(|it| it.split(". ").next()) {
            // A later answer has settled its question.
            self.flags.retain(|it| it.split_once('=').is_none_or(|it| it.1.split('=').next() != Some(name)));
        } else if self.layout.grouping == Grouping::Flat && has("--word=kind") && !has("--set=kind.skip") {
            self.say("set", format!("kind.skip={}", self.layout.kinds[..2].join("|")));
        }
        self.flags != before
    }

    /// Whether the `text` of a freedom shows that a slot would take a share, a colour or the code of a kind.
    fn is_too_free(&self, text: &str) -> bool {
        let (slot, values) = text.split_once(", where the samples have ").unwrap_or_default();
        let mut values = values.split('"').skip(1).step_by(2);
        let is_kind =
            |value: &str| self.kind_in(value).is_some_and(|kind| !slot.contains(self.layout.kinds[kind]));
        slot.contains("Your share: {")
            || slot.contains("rgb({")
            || !slot.contains("{text") && self.layout.kind_form != "%" && values.any(is_kind)
    }

    /// The kind of row that a `text` spells.
    fn kind_in(&self, text: &str) -> Option<usize> {
        let Layout { kinds, kind_form, .. } = self.layout;
        let ids = self.samples.iter().flat_map(|it| &it.entries).map(|it| &*it.id);
        let text =
            ids.chain(["{sum_id}", "{cards_id}"]).fold(text.to_owned(), |text, id| text.replace(id, "#"));
        let spells = |kind: &&str| [kind_form.replace('%', kind), format!("{kind}#")].contains(&text);
        kinds.iter().position(spells)
    }

    /// Whether a `text` or some markup says that a row, or whatever else is its `scope`, isn't what the claim is about.
    fn keeps_out(&self, text: &str, scope: &str) -> bool {
        let layout = self.layout;
        let meant = [self.kinds(), self.sections(true), self.sections(false)].concat();
        let sections = layout.sections.iter().flat_map(|it| [it.0, it.1]);
        let mut words =
            Vec::from_iter(layout.kinds.into_iter().chain(sections).filter(|it| !meant.contains(it)));
        words.extend(["JPY", "Closed", "Returned", "Your share: 0.00%", NOTE, BELOW]);
        if let Some(kind) = self.kind_in(text) {
            return !layout.meant_kinds().contains(&kind);
        }
        if matches!(layout.money.sign, Sign::Beside(_))
            && ["M20 12H4", "color: rgb(128, 0, 0)"].contains(&text)
        {
            return layout.claim != Claim::Debts;
        }
        // A card in credit only errs against the borrower.
        match layout.money.sign {
            Sign::Cell([_, below]) | Sign::Class([_, below]) if layout.claim != Claim::Debts => {
                words.push(below)
            }
            Sign::Red if layout.claim != Claim::Debts => words.push("color:red"),
            _ => {}
        }
        let is_named = |text: &str| {
            let text = text.trim_start_matches("money ").trim_start_matches("panel panel-");
            words.contains(&text.split(" (").next().unwrap_or(text))
        };
        let start = text.split('>').next().unwrap_or_default();
        let is_void =
            ["hidden", "void=", "display: none", "<del", "badge"].iter().any(|it| start.contains(it))
                || start.contains("display:none") && !layout.collapses
                || start.contains("color:red") && words.contains(&"color:red");
        // A card's value follows its label.
        let value = text.split_once("<dd").filter(|_| text.starts_with("<dl>")).map_or(text, |it| it.1);
        let first_text =
            value.split('<').filter_map(|it| it.split_once('>')).map(|it| it.1).find(|it| !it.is_empty());
        match text.starts_with('<') {
            true => is_void || scope != "page" && first_text.is_some_and(is_named),
            false if text.contains("<span class=\"badge") => true,
            false => is_named(text) || text == "Total" && scope == "row",
        }
    }

    fn choose(&self, name: &str, choices: &[(String, String)]) -> Option<String> {
        let layout = self.layout;
        let own = self.row(name);
        if name == "length_counts_bytes" {
            return Some("true".to_owned());
        }
        let (field, topic) = name.rsplit_once('.')?;
        let first_with = |words: &[&str]| {
            choices.iter().find(|it| words.iter().all(|word| it.1.contains(word))).map(|it| it.0.clone())
        };
        match topic {
            "like" if field == "day" => Some(write_day(
                &layout.dates.replace("09:30:00Z", "*").replace("093000", "*"),
                (2026, 12, 31),
            )),
            "like" => Some(layout.money.like()),
            "sign" => first_with(&[if self.is_below_zero(own) { "below" } else { "above" }]),
            "skip" => {
                Some(Vec::from_iter(choices.first()?.0.split('|').filter(|it| !it.is_empty())).join("|"))
            }
            "end" => Some(match layout.paging {
                Paging::Flag => format!("flag:{}/hasMore", root_pointer(layout)),
                Paging::Count => format!("count:{}/count", root_pointer(layout)),
                Paging::Cursor => "cursor".to_owned(),
                Paging::Cut | Paging::Numbered => format!("fewer_than:{}", layout.page_size()),
            }),
            "end2" => Some(format!("fewer_than:{}", layout.sections.len() + 1)),
            "where" => first_with(&[&own.id]).or_else(|| first_with(&[&self.amount(own)])),
            "adds" => first_with(&["payments"]),
            "least" => Some("0".to_owned()),
            "of" => first_with(&[if layout.void == Void::Noted { "note" } else { "heading" }]),
            "total" => Some(if layout.has_totals { "Total" } else { "none" }.to_owned()),
            _ if topic.starts_with("list") => first_with(&["rows of one kind"]),
            _ => None,
        }
    }

    /// Whether it is true that these `rows` may count, or may go unread.
    fn accepts(&self, name: &str, rows: &[String]) -> bool {
        let layout = self.layout;
        let entry = |row: &String| {
            let entries = || self.samples.iter().flat_map(|it| &it.entries);
            let by_amount = || {
                entries().find(|it| !row.contains("Total") && row.contains(&layout.money.digits(it.cents)))
            };
            entries().find(|it| row.contains(&it.id)).or_else(by_amount)
        };
        // The template's own tests see a date and a sign.
        let is_tested = |flaw: &&str| *flaw == "old" || *flaw == "reversed" && layout.money.is_signed();
        match name.rsplit('.').next() {
            Some("place") => {
                rows.iter().all(|row| entry(row).is_some_and(|it| it.flaws(layout).iter().all(is_tested)))
            }
            Some("offset" | "below_zero" | "above_zero") => {
                let debts = || self.samples.iter().flat_map(|it| &it.entries).filter(|it| it.kind >= 2);
                rows.iter().all(|row| {
                    debts().any(|it| row.replace("&nbsp;", "\u{a0}").replace("&#39;", "'") == self.amount(it))
                })
            }
            // A page has every section, however many that is.
            Some("later" | "fixed" | "cursor") => true,
            // These banks keep no filters, and move no money between two fetches.
            Some("filtered" | "moved") => true,
            Some("empty") => true,
            // JSON has each section under a key or in a group.
            Some("headings") => layout.format.is_json(),
            Some("missing") => !layout.keeps_empty_sections,
            Some("texts") => rows.iter().all(|row| self.samples.iter().all(|it| !row.contains(it.name))),
            Some("unread") => rows.iter().all(|row| {
                let (figure, around) = row.split_once(" in: ").unwrap_or_default();
                let entries = || self.samples.iter().flat_map(|it| &it.entries);
                let digits = |text: &str| text.replace(|c: char| !c.is_ascii_digit(), "");
                let is_memo = entries().any(|it| it.memo == figure);
                let is_its =
                    |it: &&Entry| !is_memo && digits(figure) == digits(&layout.money.digits(it.cents));
                let own = entries().find(|it| around.contains(&it.id));
                let mut owners =
                    entries().filter(is_its).filter(|it| own.is_none_or(|own| own.id == it.id)).peekable();
                around.to_lowercase().contains("total")
                    || owners.peek().is_none()
                    || owners.any(|it| it.kind < 2 || it.cents < 0)
            }),
            _ => false,
        }
    }

    /// What follows `--hold`, if another value than the author's `own` would change what a field means.
    fn hold(&self, name: &str, own: Option<&str>, shared: Option<&str>) -> Option<String> {
        let layout = self.layout;
        // The items of a list without fields are offers and payees.
        if name.contains("item.") {
            return None;
        }
        let topic = name.rsplit('.').next()?.trim_end_matches(|c: char| c.is_ascii_digit());
        let as_it_is = Some(name.to_owned());
        match topic {
            "void" => return as_it_is,
            "hasMore" => return Some(format!("{name}=false")),
            _ => {}
        }
        let own = match serde_json::from_str(own?) {
            Ok(Value::String(text)) => text,
            Ok(Value::Null) => return as_it_is,
            Ok(Value::Object(members)) => {
                let code = members.get("code")?.to_string();
                return self.hold(&format!("{name}.code"), Some(&code), None);
            }
            _ if own?.starts_with(['[', '{']) => return None,
            _ => own?.to_owned(),
        };
        let (titles, keys) = (self.sections(true), self.sections(false));
        for words in [&self.kinds(), &titles, &keys] {
            if words.contains(&&*own) {
                return Some(format!(
                    "{name}={}",
                    if layout.has_two_limits() { own } else { words.join("|") }
                ));
            }
        }
        let mut words = vec!["", "USD"];
        // A card in credit only errs against the borrower.
        if let Sign::Cell(signs) = layout.money.sign
            && layout.claim != Claim::Debts
        {
            words.extend(signs);
        }
        if let Void::Cell(states) = layout.void {
            words.extend(states);
        }
        let is_telling = words.contains(&&*own) || keys.iter().any(|key| own.contains(key));
        is_telling.then(|| if shared.is_some() { name.to_owned() } else { format!("{name}={own}") })
    }
}
