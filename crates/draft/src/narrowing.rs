//! Narrowing a finished template by trial: an edit stays if every page of every sample reads as before.

use blindnotary_shape::{Page, Peek, Shape, Unmet};
use blindnotary_template::Template;
use serde_json::Value;

use crate::{Beside, Pointer, Result, file, interview::Interview};

/// One page of a sample.
pub struct Kept {
    pub request: usize,
    pub customer: usize,
    pub head: Vec<u8>,
    pub body: Vec<u8>,
}

impl Kept {
    pub fn page(&self) -> Page<&[u8]> {
        Page { head: &self.head, body: &self.body, cursor: b"" }
    }
}

/// A template while it is being narrowed.
pub struct Narrowing<'d> {
    pub file: Value,
    pages: &'d [Kept],
    /// What it read in each of those at first.
    readings: Vec<Result<Peek, Unmet>>,
}

fn readings(template: &Template, pages: &[Kept]) -> Vec<Result<Peek, Unmet>> {
    let read = |shape: &Shape| Vec::from_iter(pages.iter().map(|it| shape.peek(it.request, &it.page())));
    template.shape().map(read).unwrap_or_default()
}

impl<'d> Narrowing<'d> {
    /// Starts from a `file`, whose `template` without bounds reads the `pages`.
    pub fn new(file: Value, template: &Template, pages: &'d [Kept]) -> Self {
        Self { file, pages, readings: readings(template, pages) }
    }

    /// Makes an `edit` if every sample still reads the same with it, and says whether that is so.
    pub fn attempt(&mut self, edit: impl FnOnce(&mut Value)) -> bool {
        let mut file = self.file.clone();
        edit(&mut file);
        let fits = file::without_bounds(&file.to_string())
            .is_ok_and(|it| readings(&it, self.pages) == self.readings);
        if fits {
            self.file = file;
        }
        fits
    }

    /// Keeps digits out of each element that the `shape` skips, and asks about any skip that could still hold a debt.
    pub fn hold_skips(&mut self, interview: &mut Interview, field: &Pointer, shape: &Shape) -> Result<()> {
        let mut open = Vec::from_iter(shape.skipped_values().into_iter().map(|place| (place.clone(), place)));
        for (line, element) in shape.skips() {
            let narrowed = element.replace("{skip}", "{skip but digits}");
            let edit = |file: &mut Value| {
                if let Some(Value::String(line)) = file.pointer_mut(&line) {
                    *line = line.replace(&element, &narrowed);
                }
            };
            let is_held = self.attempt(edit);
            open.extend((!is_held).then_some((line, element)));
        }
        let rows = Beside::of_rows(format!("{}.skipped", field.name), field.text.clone(), Vec::new());
        if open.is_empty() {
            interview.settle(&rows.name);
            return Ok(());
        }
        let (places, other_rows): (Vec<_>, _) = open.into_iter().unzip();
        for place in places.iter().filter(|_| interview.is_freed(&rows.name)) {
            let request = Vec::from_iter(place.split('/').take(3)).join("/");
            self.file.pointer_mut(&request).into_iter().for_each(|it| it["no_skipped_debts"] = true.into());
        }
        interview.doubt(
            Beside { other_rows, ..rows },
            &format!("the limit on {} reads nothing in these parts, which could hold a debt", field.name),
            "skip only elements without digits, and free no empty list by its name",
        )
    }

    /// Lets no slot of an outline have an amount below zero, unless a sample has one there. Each of the `slots` is a
    /// pointer to a line and an offset in that, and the last comes first.
    pub fn drop_signs(&mut self, slots: &[(String, usize)]) {
        let edit = |file: &mut Value| {
            for (line, at) in slots {
                if let Some(Value::String(line)) = file.pointer_mut(line) {
                    line.insert_str(at + 1, "unsigned ");
                }
            }
        };
        if !slots.is_empty() && !self.attempt(edit) && slots.len() > 1 {
            let (first, second) = slots.split_at(slots.len() / 2);
            [first, second].into_iter().for_each(|half| self.drop_signs(half));
        }
    }
}
