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

/// How many fonts of one name are read beside other names' fonts.
const MOST_NAMESAKES: usize = 8;
/// Stands for the key of an object that is an array.
const ARRAY: &[u8] = b"";

/// A key of an object, and the objects that it refers to.
type Reference = (Vec<u8>, Vec<Number>);
/// The fonts that each name has.
type Named<'a> = BTreeMap<&'a [u8], Vec<&'a Font>>;

/// What the objects of a file refer to.
#[derive(Default)]
pub(super) struct Objects {
    references: BTreeMap<Number, Vec<Reference>>,
}

impl Objects {
    /// Takes in the objects that stand in `file` itself.
    pub fn add_file(&mut self, file: &[u8]) {
        let mut starts = memmem::find_iter(file, b"obj").peekable();
        while let Some(at) = starts.next() {
            let body = &file[at + b"obj".len()..starts.peek().copied().unwrap_or(file.len())];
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
        let words = Vec::from_iter([ARRAY].into_iter().chain(words(body)));
        for (at, key) in words.iter().enumerate().filter(|(at, it)| *at == 0 || it.starts_with(b"/")) {
            let triples = words[at + 1..].chunks_exact(3);
            let targets = Vec::from_iter(triples.map_while(|it| number(it[0]).filter(|_| it[2] == b"R")));
            if !targets.is_empty() {
                self.references.entry(own).or_default().push((key.to_vec(), targets));
            }
        }
    }

    /// Adds to `printed` what the `streams` print through all their fonts: in the file's order, and in each page's own.
    /// It gives up once that has taken more than `room`, in bytes read or printed.
    pub fn print(&self, streams: &[(Number, &[u8])], room: usize, printed: &mut Vec<Vec<u8>>) -> Option<()> {
        let tables = BTreeMap::from_iter(streams.iter().filter_map(|it| Some((it.0, Font::of(it.1)?))));
        let by_number = BTreeMap::from_iter(streams.iter().copied());
        let all = || self.references.iter().flat_map(|(own, all)| all.iter().map(|it| (*own, it)));
        let with_table = all().filter(|(_, it)| it.0 == b"/ToUnicode");
        let fonts = with_table.filter_map(|(own, it)| Some((own, tables.get(&it.1[0])?))).collect();
        let mut printer = Printer { objects: self, fonts, room, printed };

        let in_file = Vec::from_iter(streams.iter().map(|it| it.1).filter(|it| draws_text(it)));
        let mut named = Named::new();
        self.references.values().for_each(|it| printer.name_fonts(it, &mut named));
        printer.print(&in_file, &named)?;
        for (page, (_, contents)) in all().filter(|(_, it)| it.0 == b"/Contents") {
            let arrays = printer.references_of(contents[0])?.iter().filter(|it| it.0 == ARRAY);
            for numbers in arrays.map(|it| &it.1).chain([contents]) {
                printer.spend(numbers.len())?;
                let parts = Vec::from_iter(numbers.iter().filter_map(|it| by_number.get(it).copied()));
                let named = printer.fonts_of(page)?;
                printer.print(&parts, &named)?;
            }
        }
        // A form is a stream with fonts of its own.
        for &(form, text) in streams.iter().filter(|it| draws_text(it.1)) {
            let named = printer.fonts_of(form)?;
            if !named.is_empty() {
                printer.print(&[text], &named)?;
            }
        }
        Some(())
    }
}

/// Reads pages while it has room. They may share streams and fonts, so the file's size doesn't bound the work.
struct Printer<'a> {
    objects: &'a Objects,
    /// The table of each object that is a font.
    fonts: BTreeMap<Number, &'a Font>,
    room: usize,
    printed: &'a mut Vec<Vec<u8>>,
}

impl<'a> Printer<'a> {
    fn spend(&mut self, bytes: usize) -> Option<()> {
        self.room = self.room.checked_sub(bytes)?;
        Some(())
    }

    fn references_of(&mut self, own: Number) -> Option<&'a [Reference]> {
        let references = self.objects.references.get(&own).map_or(&[][..], |it| it);
        self.spend(size_of::<Number>() * (1 + references.len()))?;
        Some(references)
    }

    fn name_fonts(&self, references: &'a [Reference], named: &mut Named<'a>) {
        for (name, targets) in references {
            if let Some(&font) = self.fonts.get(&targets[0]) {
                let known = named.entry(name).or_default();
                if known.len() < MOST_NAMESAKES && !known.iter().any(|it| std::ptr::eq(*it, font)) {
                    known.push(font);
                }
            }
        }
    }

    /// The fonts that a `page` names, and then those that it inherits.
    fn fonts_of(&mut self, page: Number) -> Option<Named<'a>> {
        const MOST_OBJECTS: usize = 32;
        let (mut named, mut scope, mut at) = (Named::new(), vec![page], 0);
        while let Some(&own) = scope.get(at) {
            let references = self.references_of(own)?;
            self.name_fonts(references, &mut named);
            for (key, targets) in references {
                let leads_on = matches!(&key[..], b"/Resources" | b"/Font" | b"/Parent");
                if leads_on && scope.len() < MOST_OBJECTS && !scope.contains(&targets[0]) {
                    scope.push(targets[0]);
                }
            }
            at += 1;
        }
        Some(named)
    }

    /// Prints the `parts` of a page. A name that has several fonts gets each in turn.
    fn print(&mut self, parts: &[&[u8]], named: &Named<'a>) -> Option<()> {
        for turn in 0..named.values().map(Vec::len).max().unwrap_or(1) {
            self.spend(parts.iter().fold(0, |sum: usize, it| sum.saturating_add(it.len())))?;
            let operators = parts.join(&b' ');
            let text = print(&operators, |name| named.get(name).map(|it| it[turn.min(it.len() - 1)]));
            self.spend(text.len().saturating_sub(operators.len()))?;
            self.printed.extend((!text.is_empty()).then_some(text));
        }
        Some(())
    }
}

/// Whether `text` may be a page's operators, and is no font's program or other binary.
pub(super) fn draws_text(text: &[u8]) -> bool {
    let is_plain = text.iter().take(8).all(|it| it.is_ascii_graphic() || it.is_ascii_whitespace());
    is_plain && [b"BT", b"Tf", b"Tj", b"TJ"].iter().any(|it| memmem::find(text, *it).is_some())
}

/// What a page's `operators` print, if each string is read in the font that the last `Tf` named, or that `Q` has
/// restored since. A name without a table prints its bytes.
fn print<'f>(operators: &[u8], font_of: impl Fn(&[u8]) -> Option<&'f Font>) -> Vec<u8> {
    let read = |font: Option<&Font>, operators: &[u8]| {
        let strings = strings(operators);
        font.map_or_else(|| strings.concat(), |font| font.read(&strings))
    };
    let is_gap =
        |at: usize| operators.get(at).is_none_or(|it| it.is_ascii_whitespace() || b"<>[]()".contains(it));
    let is_word = |at: usize| is_gap(at.wrapping_sub(1)) && (is_gap(at + 1) || operators[at + 1] == b'/');
    let (mut printed, mut start, mut font, mut saved) = (Vec::new(), 0, None, Vec::new());
    // How many brackets of a string are open. A picture's bytes needn't close theirs, so `Tf` does.
    let mut depth = 0_usize;
    let mut bytes = operators.iter().enumerate();
    while let Some((at, byte)) = bytes.next() {
        let mut next = None;
        match byte {
            b'\\' if depth > 0 => _ = bytes.next(),
            b'(' => depth += 1,
            b')' => depth = depth.saturating_sub(1),
            b'q' if depth == 0 && is_word(at) => saved.push(font),
            b'Q' if depth == 0 && is_word(at) => next = saved.pop(),
            b'T' if operators.get(at + 1) == Some(&b'f') => {
                next =
                    last_words(&operators[..at]).filter(|it| it.0.starts_with(b"/")).map(|it| font_of(it.0));
            }
            _ => {}
        }
        if let Some(next) = next {
            printed.extend(read(font, &operators[start..at]));
            (start, font, depth) = (at, next, 0);
        }
    }
    printed.extend(read(font, &operators[start..]));
    printed
}
