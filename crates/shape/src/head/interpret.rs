//! Reads a head in the clear.

use super::*;
use crate::interpret::Matched;
use crate::{Fault, Unmet};

/// A response's final head, after any interim ones.
struct Final<'a> {
    version: &'a str,
    status: usize,
    lines: Vec<Line<'a>>,
}

struct Line<'a> {
    offset: usize,
    /// In lower case. It is empty for a line that has none, which browsers skip.
    name: String,
    value: &'a [u8],
    /// The offset after the value.
    end: usize,
    /// Whether it goes on in the next line.
    is_folded: bool,
}

impl<'a> Final<'a> {
    fn parse(head: &'a [u8]) -> Option<Self> {
        let lines = head.strip_suffix(b"\n")?.split(|&byte| byte == b'\n');
        let mut lines = lines.map(|line| line.strip_suffix(b"\r").unwrap_or(line)).peekable();
        if lines.clone().any(|line| line.contains(&b'\r')) {
            return None;
        }
        loop {
            let mut found = Self::of_status_line(lines.next()?)?;
            while let line @ [_, ..] = lines.next()? {
                let colon = line.iter().position(|&byte| byte == b':');
                let name = String::from_utf8_lossy(&line[..colon.unwrap_or(0)]);
                let name = Some(name.trim_end_matches(BLANKS)).filter(|name| name.bytes().all(is_in_name));
                let offset = line.as_ptr().addr() - head.as_ptr().addr();
                found.lines.push(Line {
                    offset,
                    end: offset + line.len(),
                    name: name.unwrap_or_default().to_ascii_lowercase(),
                    value: &line[colon.map_or(0, |colon| colon + 1)..],
                    is_folded: matches!(lines.peek(), Some([b' ' | b'\t', ..])),
                });
            }
            if found.status >= 200 {
                return lines.next().is_none().then_some(found);
            }
        }
    }

    fn of_status_line(line: &'a [u8]) -> Option<Self> {
        let mut words = line.split(|&byte| byte == b' ').map(|word| str::from_utf8(word).ok());
        let version = words.next()??.strip_prefix("HTTP/").filter(|it| VERSIONS.contains(it))?;
        let status: usize = words.next()?.filter(|digits| digits.len() == 3)?.parse().ok()?;
        (status >= 100 && status != 101).then_some(Self { version, status, lines: Vec::new() })
    }

    fn public(&self) -> Option<Vec<Header>> {
        let mut headers = vec![Header { name: PUBLIC[0].into(), value: self.version.into() }];
        for line in &self.lines {
            let Some(index) = public_index(&line.name) else { continue };
            let value = str::from_utf8(line.value).ok().filter(|_| !line.is_folded)?;
            headers.push(Header { name: PUBLIC[index].into(), value: value.into() });
        }
        public_values(&headers).map(|_| headers)
    }
}

/// What a proof discloses of a head: its version, and then its headers for framing and age, in order.
///
/// `head` runs from the response's first byte through the blank line, and includes any interim responses.
/// There is nothing for a head that [`Fault::NotHttp`] describes.
pub fn public_headers(head: &[u8]) -> Option<Vec<Header>> {
    Final::parse(head)?.public()
}

impl Head {
    pub fn read(&self, shape: &Shape, text: &[u8]) -> Result<Matched, Unmet> {
        let head = Final::parse(text).filter(|head| head.public().is_some());
        let head = head.ok_or_else(|| Unmet::at(&self.place, Fault::NotHttp))?;
        if head.status != self.status {
            return Err(Unmet::at(&pointer(&self.place, "status"), Fault::Status));
        }
        let mut matched = Matched::default();
        for rule in &self.rules {
            let lines: Vec<&Line> = head.lines.iter().filter(|line| line.name == rule.name).collect();
            match (&lines[..], &rule.expects) {
                ([], _) if rule.is_needed => return Err(Unmet::at(&rule.place, Fault::Missing)),
                ([_, second, ..], Expects::Field(_)) => {
                    return Err(Unmet::at(&rule.place, Fault::Repeated).near(second.offset));
                }
                _ => {}
            }
            for line in lines {
                let read = rule.read(shape, line, &mut matched);
                read.map_err(|fault| Unmet::at(&rule.place, fault).near(line.offset))?;
            }
        }
        Ok(matched)
    }
}

impl Rule {
    fn read(&self, shape: &Shape, line: &Line, matched: &mut Matched) -> Result<(), Fault> {
        let value = str::from_utf8(line.value).ok().filter(|_| !line.is_folded).ok_or(Fault::Differs)?;
        let trimmed = value.trim_matches(BLANKS);
        let spelling = value.trim_start_matches(BLANKS);
        let at = line.end - spelling.len();
        if let Expects::OneOf(words) = &self.expects {
            shape.veil.check_word(words, (spelling, Escapes::None), |it| at + it)?;
        }
        match &self.expects {
            Expects::Field(field) => {
                let found = shape.veil.read(&shape.fields[*field], at, spelling, Escapes::None)?;
                matched.values.push((*field, found));
            }
            Expects::Type(parts) if media_type(value) == *parts => {}
            _ if Escapes::None.decode(trimmed).is_none() => return Err(Fault::Differs),
            Expects::OneOf(words) if words.iter().any(|word| word.fits(trimmed)) => {}
            Expects::OneOf(_) if self.is_needed && !shape.has_tests => {}
            _ if self.name == LANGUAGE => {
                matched.new_names.insert(NewName { place: self.place.clone(), name: trimmed.to_owned() });
            }
            _ => return Err(Fault::Differs),
        }
        Ok(())
    }
}
