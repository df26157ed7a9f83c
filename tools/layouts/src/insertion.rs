//! Elements and words that a bank might add to a page, and that no template may pass over.

use crate::{
    dice::Dice,
    layout::{Format, Layout},
};

#[derive(Debug)]
pub struct Insertion {
    offset: usize,
    text: &'static str,
}

impl Insertion {
    /// Up to `count` insertions into `body`, at places that no honest author has made a slot.
    pub fn some(dice: &mut Dice, layout: &Layout, body: &str, count: usize) -> Vec<Self> {
        let mut all = Vec::new();
        let mut add = |offset: usize, texts: &[&'static str]| {
            all.extend(texts.iter().map(|&text| Self { offset, text }))
        };
        match layout.format {
            Format::Json | Format::QuotedJson => add(1, &["\"frozen\":true,", "\"liens\":[{\"sum\":9}],"]),
            Format::Csv => {
                let lines = body.match_indices('\n').map(|it| it.0 + 1);
                lines.for_each(|offset| add(offset, &["Frozen\r\n"]));
            }
            _ => {
                for (offset, _) in body.match_indices('>') {
                    let (before, after) = body.split_at(offset + 1);
                    let tag = &before[before.rfind('<').unwrap_or(0)..];
                    let is_raw =
                        tag.starts_with("<script") || before.rfind("<![CDATA[") > before.rfind("]]>");
                    let is_in_cell = !tag.starts_with("</")
                        && (after.starts_with("</") || !after.trim_start().starts_with('<'))
                        || after.starts_with("<![CDATA[");
                    if !is_raw {
                        add(
                            offset + 1,
                            &["<p>Frozen</p>", "<s></s>", "<img alt=\"-\"/>", "Frozen"]
                                [..4 - usize::from(is_in_cell)],
                        );
                    }
                }
            }
        }
        dice.shuffle(&mut all);
        all.truncate(count);
        all
    }

    pub fn apply(&self, body: &[u8]) -> Vec<u8> {
        [&body[..self.offset], self.text.as_bytes(), &body[self.offset..]].concat()
    }

    /// Where the byte at `offset` stands afterwards.
    pub fn moved(&self, offset: usize) -> usize {
        offset + if offset < self.offset { 0 } else { self.text.len() }
    }
}
