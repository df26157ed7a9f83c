//! Marks that an author has yet to decide on, such as `{digits? 4711}`. Each holds what the author's pages had there.
//! Those samples are for the screen. In a draft a question has only its number, as in `{digits? #1}`.

/// The most samples in a question about digits, the most in another, and the most characters of each.
const MAX_NUMBERS: usize = 3;
const MAX_SAMPLES: usize = 16;
const MAX_SAMPLE_LEN: usize = 40;

/// The question whether `mark` may stand where a page had `samples`. A `…` stands for whatever is left out.
pub(super) fn question<'s>(mark: &str, samples: impl IntoIterator<Item = &'s str>) -> String {
    let mut kept = Vec::new();
    for sample in samples.into_iter().flat_map(|it| it.split('|')) {
        let mut plain = sample.trim().chars().filter(|&it| !"{}<>'\"&".contains(it));
        let mut sample = String::from_iter(plain.by_ref().take(MAX_SAMPLE_LEN));
        sample.extend(plain.next().map(|_| '…'));
        if !kept.contains(&sample) {
            kept.push(sample);
        }
    }
    if mark == "digits" {
        kept.truncate(MAX_NUMBERS);
    } else if kept.len() > MAX_SAMPLES {
        kept.splice(MAX_SAMPLES.., ["…".to_owned()]);
    }
    format!("{{{mark}? {}}}", kept.join(" | "))
}

/// The name of the mark that is all of `text`, and its samples if it is a question.
pub(super) fn mark(text: &str) -> Option<(&str, Option<&str>)> {
    let inner = text.strip_prefix('{')?.strip_suffix('}').filter(|inner| !inner.contains('}'))?;
    Some(inner.split_once('?').map_or((inner, None), |(name, samples)| (name, Some(samples.trim()))))
}

/// The marks of `pattern`, and the texts between them.
pub(super) fn pieces(pattern: &str) -> impl Iterator<Item = &str> {
    let pieces = pattern.split_inclusive('}').flat_map(|piece| {
        let (text, mark) = piece.split_at(piece.rfind('{').unwrap_or(0));
        [text, mark]
    });
    pieces.filter(|piece| !piece.is_empty())
}

/// How many marks of `pattern` its author has yet to decide on.
pub fn open_questions(pattern: &str) -> usize {
    pieces(pattern).filter(|piece| matches!(mark(piece), Some((_, Some(_))))).count()
}

/// `pattern` as it is if its author leaves free all that it asks about.
pub fn with_all_marks(pattern: &str) -> String {
    with_questions(pattern, |name, _| format!("{{{name}}}"))
}

/// `pattern` with the same placeholder for the samples of each question.
pub fn without_samples(pattern: &str) -> String {
    with_questions(pattern, |name, _| question(name, ["…"]))
}

/// `pattern` with a number for the samples of each question, from 1, and those samples.
pub fn numbered(pattern: &str) -> (String, Vec<&str>) {
    let mut all = Vec::new();
    let pattern = with_questions(pattern, |name, samples| {
        all.push(samples);
        format!("{{{name}? #{}}}", all.len())
    });
    (pattern, all)
}

/// `pattern` with what `replace` makes of the mark's name and the samples of each question.
fn with_questions<'p>(pattern: &'p str, mut replace: impl FnMut(&str, &'p str) -> String) -> String {
    let piece = |piece| match mark(piece) {
        Some((name, Some(samples))) => replace(name, samples),
        _ => piece.to_owned(),
    };
    pieces(pattern).map(piece).collect()
}
