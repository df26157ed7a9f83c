//! Putting an outline's text together, with a further kind of row for each thing that keeps a row from counting.

use std::collections::BTreeSet;

/// The longest element with others inside it that stays on one line.
const WIDTH: usize = 110;

/// What one of a place's variants means for a row that has it.
#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    Counts,
    Uncounted,
    /// No later row counts either.
    Ends,
    /// The samples have it in just the rows that another variant keeps from counting. Any other row with it is an edit.
    Unknown,
}

/// The ways in which an outline writes one part of a page.
#[derive(Clone, Default)]
pub struct Forms {
    /// As a row that counts may have it.
    pub counted: String,
    /// As any row may have it that lets later ones count, with slots for its fields.
    pub loose: String,
    /// As any row at all may have it, with slots for its fields.
    pub after: String,
    /// Like `after`, but each has something that keeps later rows from counting.
    pub ending: Vec<String>,
    /// Whether it has no other forms than those.
    pub always_ends: bool,
    /// Like `loose`, but each has something that keeps its row from counting.
    pub uncounted: Vec<String>,
    /// Its fields, other than those in its lists.
    pub fields: BTreeSet<String>,
    /// Whether it has a list with fields.
    pub has_list: bool,
    /// Whether it has no form that counts.
    pub never_counts: bool,
    /// Whether every form that counts shows something that a total wouldn't, such as an account's number or its kind.
    pub marks_account: bool,
}

impl Forms {
    pub fn constant(text: &str) -> Self {
        let [counted, loose, after] = [text; 3].map(str::to_owned);
        Self { counted, loose, after, ..Self::default() }
    }

    /// The `parts`, as `join` puts one form of each together.
    pub fn joined(parts: &[Self], join: impl Fn(&[&str]) -> String) -> Self {
        let all = |form: fn(&Self) -> &str| Vec::from_iter(parts.iter().map(form));
        let (loose, after) = (all(|it| &it.loose), all(|it| &it.after));
        let among = |others: &[&str], forms: fn(&Self) -> &Vec<String>| {
            let own = parts.iter().enumerate().flat_map(|(at, it)| forms(it).iter().map(move |it| (at, it)));
            own.map(|(at, form)| join(&[&others[..at], &[form], &others[at + 1..]].concat())).collect()
        };
        let always_ends = parts.iter().any(|it| it.always_ends);
        Self {
            counted: join(&all(|it| &it.counted)),
            loose: join(&loose),
            after: join(&after),
            ending: among(&after, |it| &it.ending),
            always_ends,
            uncounted: if always_ends { Vec::new() } else { among(&loose, |it| &it.uncounted) },
            fields: parts.iter().flat_map(|it| it.fields.clone()).collect(),
            has_list: parts.iter().any(|it| it.has_list),
            never_counts: parts.iter().any(|it| it.never_counts),
            marks_account: parts.iter().any(|it| it.marks_account),
        }
    }

    /// One of the `options`. `join` writes a choice.
    pub fn choice(options: &[(Self, Standing)], join: impl Fn(&[&str]) -> String) -> Self {
        let (ends, others): (Vec<_>, Vec<_>) = options.iter().partition(|it| it.0.ends(it.1));
        let counting = || others.iter().filter(|it| it.0.counts(it.1)).map(|it| &it.0);
        let barred =
            Vec::from_iter(others.iter().filter(|it| it.0.is_barred(it.1)).map(|it| it.0.loose.as_str()));
        let ends = Vec::from_iter(ends.iter().map(|it| it.0.after.as_str()));
        let [barred, ends] = [barred, ends].map(|all| (!all.is_empty()).then(|| join(&all)));
        Self {
            counted: join(&Vec::from_iter(counting().map(|it| it.counted.as_str()))),
            loose: join(&Vec::from_iter(others.iter().map(|it| it.0.loose.as_str()))),
            after: join(&Vec::from_iter(options.iter().map(|it| it.0.after.as_str()))),
            ending: ends.into_iter().chain(others.iter().flat_map(|it| it.0.ending.clone())).collect(),
            always_ends: others.is_empty(),
            uncounted: barred.into_iter().chain(counting().flat_map(|it| it.uncounted.clone())).collect(),
            fields: counting().flat_map(|it| it.fields.clone()).collect(),
            has_list: counting().any(|it| it.has_list),
            never_counts: counting().next().is_none(),
            marks_account: counting().all(|it| it.marks_account),
        }
    }

    pub fn counts(&self, standing: Standing) -> bool {
        standing == Standing::Counts && !self.never_counts
    }

    pub fn ends(&self, standing: Standing) -> bool {
        standing == Standing::Ends || self.always_ends
    }

    pub fn is_barred(&self, standing: Standing) -> bool {
        standing == Standing::Uncounted || standing == Standing::Counts && self.never_counts
    }

    /// Each kind of row that it is.
    pub fn kinds(&self) -> impl Iterator<Item = &str> {
        Some(&self.counted)
            .filter(|_| !self.never_counts)
            .into_iter()
            .chain(&self.uncounted)
            .map(String::as_str)
    }
}

fn is_short(parts: &[&str]) -> bool {
    parts.iter().map(|it| it.len()).sum::<usize>() <= WIDTH && parts.iter().all(|it| !it.contains('\n'))
}

fn indented(text: &str) -> String {
    format!(" {}", text.replace('\n', "\n "))
}

pub fn in_turn(parts: &[&str]) -> String {
    let parts = Vec::from_iter(parts.iter().copied().filter(|it| !it.is_empty()));
    parts.join(if is_short(&parts) { "" } else { "\n" })
}

/// A start tag, some content and an end tag.
pub fn element(parts: &[&str]) -> String {
    match parts {
        [start, content, end] if content.contains('<') && !is_short(parts) => {
            format!("{start}\n{}\n{end}", indented(content)).trim_end().to_owned()
        }
        _ => parts.concat(),
    }
}

fn distinct<'t>(options: &[&'t str]) -> Vec<&'t str> {
    let mut seen = BTreeSet::new();
    options.iter().copied().filter(|it| seen.insert(*it)).collect()
}

/// The group that starts with `marker`.
pub fn group(marker: &str, branches: &[&str]) -> String {
    let branches = Vec::from_iter(distinct(branches).into_iter().filter(|it| !it.is_empty()));
    match is_short(&branches) && !marker.starts_with("rows") {
        _ if branches.is_empty() => String::new(),
        true => format!("{{{marker}}}{}{{end}}", branches.join("{or}")),
        false => format!(
            "{{{marker}}}\n{}\n{{end}}",
            Vec::from_iter(branches.into_iter().map(indented)).join("\n{or}\n")
        ),
    }
}

/// Several kinds of row in the place of one.
pub fn kinds(options: &[&str]) -> String {
    distinct(options).join("\n{or}\n")
}

/// One of some texts or elements, of which one may be empty.
pub fn either(options: &[&str]) -> String {
    match distinct(options)[..] {
        [only] => only.to_owned(),
        ref all => group(if all.contains(&"") { "maybe" } else { "either" }, all),
    }
}

/// What parts the ways to write an attribute's value, until [`start_tags`] has dealt with them.
const OR: char = '\0';

/// The hole for several constants, which an edit can swap as it can't a group.
fn one_of(options: &[&str]) -> Option<String> {
    let options = distinct(options);
    let are_constants = options.iter().all(|it| !it.contains(['{', '}', '|', '<', '>']));
    (options.len() > 1 && are_constants).then(|| format!("{{one of {}}}", options.join("|")))
}

pub fn either_text(options: &[&str]) -> String {
    one_of(options).unwrap_or_else(|| either(options))
}

pub fn either_value(options: &[&str]) -> String {
    one_of(options).unwrap_or_else(|| distinct(options).join(&OR.to_string()))
}

/// Each start tag that these constants and values make.
pub fn start_tags(parts: &[&str]) -> String {
    let tags = parts.iter().fold(vec![String::new()], |tags, part| {
        tags.iter().flat_map(|tag| part.split(OR).map(move |it| format!("{tag}{it}"))).collect()
    });
    tags.join("{also}")
}

pub fn either_tag(options: &[&str]) -> String {
    distinct(options).join("{also}")
}
