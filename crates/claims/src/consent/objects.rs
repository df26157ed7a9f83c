//! Which font a PDF's page means by a name, and which streams make one page.
//!
//! Every revision of an object counts, and pages may give one name to different fonts. So a name can have several.

use std::collections::BTreeMap;

use memchr::memmem;

use super::printed::{Font, strings};

/// The number of an object.
pub(super) type Number = u32;

/// The words of `text`, where a name keeps its slash.
fn words(text: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    let is_gap = |byte: &u8| byte.is_ascii_whitespace() || b"<>[]()".contains(byte);
    text.split(is_gap).flat_map(|word| word.chunk_by(|_, next| *next != b'/'))
}

fn number(word: &[u8]) -> Option<Number> {
    str::from_utf8(word).ok()?.parse().ok()
}

/// The last two words of `text`, in order.
fn last_words(text: &[u8]) -> Option<(&[u8], &[u8])> {
    const NEAR: usize = 160;
    let mut words = words(&text[text.len().saturating_sub(NEAR)..]);
    let last = words.next_back()?;
    Some((words.next_back()?, last))
}

/// The number of the object whose keyword `obj` follows `before`.
pub(super) fn number_after(before: &[u8]) -> Option<Number> {
    let (own, generation) = last_words(before)?;
    number(generation).and(number(own))
}

/// What the objects of a file refer to.
#[derive(Default)]
pub(super) struct Objects {
    /// For each key, an object that has it, and what the key refers to there.
    references: BTreeMap<Vec<u8>, Vec<(Number, Vec<Number>)>>,
}

impl Objects {
    /// Takes in the objects that stand in `file` itself.
    pub fn add_file(&mut self, file: &[u8]) {
        let mut starts = memmem::find_iter(file, b"obj").peekable();
        while let Some(at) = starts.next() {
            let body = &file[at..starts.peek().copied().unwrap_or(file.len())];
            let body = &body[..memmem::find(body, b"stream").unwrap_or(body.len())];
            number_after(&file[..at]).into_iter().for_each(|own| self.add(own, body));
        }
    }

    /// Takes in the objects of a stream with this `dictionary` and `text`, if it is a stream of objects.
    pub fn add_stream(&mut self, dictionary: &[u8], text: &[u8]) {
        let first = words(dictionary).skip_while(|it| *it != b"/First").nth(1).and_then(number);
        let Some((index, bodies)) = first.and_then(|it| text.split_at_checked(it as usize)) else { return };
        let index = Vec::from_iter(words(index).map_while(number));
        let mut end = bodies.len();
        for &[own, start] in index.as_chunks().0.iter().rev() {
            let start = end.min(start as usize);
            self.add(own, &bodies[start..end]);
            end = start;
        }
    }

    fn add(&mut self, own: Number, body: &[u8]) {
        let words = Vec::from_iter(words(body));
        for (at, key) in words.iter().enumerate().filter(|(_, it)| it.starts_with(b"/")) {
            let triples = words[at + 1..].chunks_exact(3);
            let targets = Vec::from_iter(triples.map_while(|it| number(it[0]).filter(|_| it[2] == b"R")));
            if !targets.is_empty() {
                self.references.entry(key.to_vec()).or_default().push((own, targets));
            }
        }
    }

    fn under(&self, key: &[u8]) -> &[(Number, Vec<Number>)] {
        self.references.get(key).map_or(&[], |it| it)
    }

    /// The streams of each page that has several, in its order.
    pub fn pages(&self) -> impl Iterator<Item = &[Number]> {
        self.under(b"/Contents").iter().map(|it| &it.1[..]).filter(|it| it.len() > 1)
    }

    /// The fonts that each name has, given the `tables` by their streams' numbers.
    pub fn fonts<'f>(&self, tables: &'f BTreeMap<Number, Font>) -> BTreeMap<&[u8], Vec<&'f Font>> {
        let with_table = self.under(b"/ToUnicode").iter();
        let fonts = BTreeMap::from_iter(with_table.filter_map(|(own, to)| Some((own, tables.get(&to[0])?))));
        let mut named = BTreeMap::<_, Vec<_>>::new();
        for (name, references) in &self.references {
            for font in references.iter().filter_map(|it| fonts.get(&it.1[0])) {
                let known = named.entry(&name[..]).or_default();
                known.extend(Some(*font).filter(|it| !known.contains(it)));
            }
        }
        named
    }
}

/// What a page's `operators` print, if each string is read in the font that the last `Tf` named. A name without a table
/// prints its bytes.
pub(super) fn print<'f>(operators: &[u8], font_of: impl Fn(&[u8]) -> Option<&'f Font>) -> Vec<u8> {
    let name_before =
        |at: usize| last_words(&operators[..at]).map(|it| it.0).filter(|it| it.starts_with(b"/"));
    let changes = memmem::find_iter(operators, b"Tf").filter_map(|at| Some((at, font_of(name_before(at)?))));
    let (mut printed, mut start, mut font) = (Vec::new(), 0, None::<&Font>);
    for (end, next) in changes.chain([(operators.len(), None)]) {
        let strings = strings(&operators[start..end]);
        printed.extend(font.map_or_else(|| strings.concat(), |font| font.read(&strings)));
        (start, font) = (end, next);
    }
    printed
}
