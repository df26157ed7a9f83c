//! Finding the *codes* in a shown text: whatever is long enough to be a login, and reads as nothing harmless.
//!
//! No form tells a token from an identifier, and whoever aims a field may be after the token. So this doesn't look
//! for tokens. It discounts words, short numbers, dates and numbers with a checksum, and the rest is a code.

use std::ops::Range;

use serde::de::IgnoredAny;

use super::search::unescape_script;

/// A code has this many unexplained characters, or as many digits as hold 64 bits. A shorter text turns up by chance.
pub const CODE_LEN: usize = 16;
const CODE_DIGITS: usize = 20;
const CODE_WEIGHT: usize = CODE_LEN * CODE_DIGITS;
const DIGIT_WEIGHT: usize = CODE_WEIGHT / CODE_DIGITS;
const OTHER_WEIGHT: usize = CODE_WEIGHT / CODE_LEN;
/// A shorter run of letters is taken for a word, whatever its letters.
const LONG_WORD: usize = 16;
/// A shorter run of letters is taken for a name if it can be pronounced.
const LONG_NAME: usize = 20;
/// Fewer bytes are too few for a token.
const LEAST_BYTES: usize = 16;
/// The longest filler that a padding may repeat.
const MOST_FILLER: usize = 32;
/// The half of the alphabet that makes up over three quarters of most European words.
const COMMON_LETTERS: &[u8] = b"acdehilnorstu";
/// Those that few languages use much.
const RARE_LETTERS: &[u8] = b"qxQX";
/// The lengths of a UUID's pieces.
const UUID: [usize; 5] = [8, 4, 4, 4, 12];
/// What may stand between the pieces of one token.
const JOINERS: &str = "-_./+%~\\";

/// Whether `text` is mostly words and numbers, none of which has a code's length.
pub(crate) fn is_plain(text: &str) -> bool {
    let pieces = Vec::from_iter(pieces(text).into_iter().map(|piece| &text[piece]));
    pieces.iter().all(|piece| piece.len() < CODE_LEN)
        && (pieces.is_empty() || !is_mostly_unexplained(&pieces))
}

/// Each code in `text`, with its escapes undone.
pub(crate) fn find(text: &str) -> Vec<String> {
    [in_plain_texts(text), Vec::from_iter(byte_lists(text).map(|list| text[list].to_owned()))].concat()
}

/// Each code in a stretch of a page's source, which may break off anywhere. Its words are judged apart, since
/// markup is full of groups of numbers, and only if they have a digit, since it is full of odd names.
pub(crate) fn in_source(text: &str) -> Vec<String> {
    if OTHER_WEIGHT * text.len() < CODE_WEIGHT {
        return Vec::new();
    }
    let text = unescaped(text);
    let words = text.split(|it: char| !(it.is_ascii_alphanumeric() || JOINERS.contains(it)));
    let words = words.filter(|word| word.contains(|it: char| it.is_ascii_digit()));
    words.flat_map(|word| in_text(word).into_iter().map(|found| word[found].to_owned())).collect()
}

/// Whether [`in_source`] finds any.
pub(crate) fn has_code_in_source(text: &[u8]) -> bool {
    !in_source(&String::from_utf8_lossy(text)).is_empty()
}

/// Each code in a URL's path, where some servers keep the login. A path has few long words, so any with a digit counts.
pub(crate) fn in_path(path: &str) -> Vec<String> {
    let is_long = |word: &&str| word.len() >= CODE_LEN && word.contains(|it: char| it.is_ascii_digit());
    let long = path.split(|it: char| !it.is_ascii_alphanumeric()).filter(is_long).map(str::to_owned);
    path.split('/').flat_map(find).chain(long).collect()
}

/// `text` without the escapes of JSON and of HTML.
pub(crate) fn unescaped(text: &str) -> String {
    htmlize::unescape(String::from_utf8_lossy(&unescape_script(text.as_bytes()))).into_owned()
}

/// Each list of numbers that spells a code, or that is spread over all values of a byte as random ones are.
fn byte_lists(text: &str) -> impl Iterator<Item = Range<usize>> {
    let is_token = |list: &Range<usize>| {
        let numbers = text[list.clone()].split(',').map(str::trim).filter(|it| !it.is_empty());
        let signed = numbers.clone().map(|it| it.parse().map(i8::cast_unsigned));
        let bytes = numbers.map(str::parse).collect::<Result<Vec<u8>, _>>().or_else(|_| signed.collect());
        bytes.is_ok_and(|bytes| {
            let is_spread = (0..4).all(|quarter| bytes.iter().any(|byte| byte >> 6 == quarter));
            let is_text = bytes.iter().all(|&it| it.is_ascii_alphanumeric() || b"-_.+/=".contains(&it));
            let is_sorted = bytes.is_sorted() || bytes.iter().rev().is_sorted();
            bytes.len() >= LEAST_BYTES
                && !is_sorted
                && (is_spread || (is_text && !find(&String::from_utf8_lossy(&bytes)).is_empty()))
        })
    };
    let lists =
        runs(text, |byte| byte.is_ascii_digit() || byte.is_ascii_whitespace() || b",-".contains(byte));
    lists.into_iter().filter(is_token)
}

/// Each code in `text` with its escapes undone, or in each of its keys and values if it is JSON.
fn in_plain_texts(text: &str) -> Vec<String> {
    if !(text.trim_start().starts_with(['{', '[']) && serde_json::from_str::<IgnoredAny>(text).is_ok()) {
        let text = htmlize::unescape(text);
        return in_text(&text).into_iter().map(|found| text[found].to_owned()).collect();
    }
    // A parsed value would lose the first of two members with one key, and a long number's digits.
    let (mut codes, mut rest) = (Vec::new(), text);
    while let Some(start) = rest.find(|it: char| it == '"' || it.is_ascii_digit()) {
        rest = &rest[start..];
        let len = if rest.starts_with('"') {
            let mut is_escaped = true;
            let closes = |byte: u8| {
                let was_escaped = is_escaped;
                is_escaped = !was_escaped && byte == b'\\';
                !was_escaped && byte == b'"'
            };
            rest.bytes().position(closes).map(|at| at + 1)
        } else {
            rest.find([',', '}', ']'])
        };
        let (literal, after) = rest.split_at(len.unwrap_or(rest.len()));
        codes.extend(in_plain_texts(serde_json::from_str::<String>(literal).as_deref().unwrap_or(literal)));
        rest = after;
    }
    codes
}

/// A *piece* is a run of letters and digits. Pieces count together if only joiners part them, or if they are
/// groups of one length with one byte between them, as in `k7Qx 9Lm2 ZpVw 4Rt8`. Mostly unexplained ones also
/// count together across any other single mark, as in `q7Hx2LmZ9|vKp4RtW8`.
pub(super) fn in_text(text: &str) -> Vec<Range<usize>> {
    if text.len() < CODE_LEN {
        return Vec::new();
    }
    let pieces = without_checksummed(text, &pieces(text));
    let gap = |a: &Range<usize>, b: &Range<usize>| &text[a.end..b.start];
    let joined = pieces.chunk_by(|a, b| gap(a, b).chars().all(|it| JOINERS.contains(it)));
    let texts = |run: &[Range<usize>]| Vec::from_iter(run.iter().map(|piece| &text[piece.clone()]));
    let joined = joined.map(|run| (run, weight_of_joined(&texts(run))));
    let is_mark = |gap: &str| gap.chars().count() == 1 && !gap.contains(char::is_whitespace);
    let marked = pieces.chunk_by(|a, b| is_mark(gap(a, b))).filter(|run| is_mostly_unexplained(&texts(run)));
    let marked = marked.map(|run| (run, weight_of_joined(&texts(run))));
    let grouped = pieces.chunk_by(|a, b| a.len() == b.len() && gap(a, b).len() == 1);
    let grouped = grouped.map(|run| (run, weight_of_groups(&texts(run))));
    let codes = joined.chain(marked).chain(grouped).filter(|&(_, weight)| weight >= CODE_WEIGHT);
    let base64 = runs(text, |byte| byte.is_ascii_alphanumeric() || b"-_+".contains(byte));
    let base64 = base64.into_iter().filter(|run| keeps_changing(&text[run.clone()]));
    let mut codes = Vec::from_iter(codes.map(|(run, _)| run[0].start..run[run.len() - 1].end).chain(base64));
    codes.sort_by_key(|code| (code.start, std::cmp::Reverse(code.end)));
    codes.dedup_by(|later, earlier| later.end <= earlier.end);
    codes
}

/// Whether a run has a code's length, and changes between letters and digits or to a capital more often than words
/// do. Each of its pieces may read as a word by chance, and the marks between them are characters of Base64 too.
fn keeps_changing(run: &str) -> bool {
    const LEAST_CHANGES: usize = 7;
    let is_change = |two: &&[u8]| {
        two.iter().all(u8::is_ascii_alphanumeric)
            && (two[0].is_ascii_digit() != two[1].is_ascii_digit()
                || (two[0].is_ascii_lowercase() && two[1].is_ascii_uppercase()))
    };
    OTHER_WEIGHT * run.len() >= CODE_WEIGHT
        && run.as_bytes().windows(2).filter(is_change).count() >= LEAST_CHANGES
        && !run.split(['-', '_', '+']).any(has_checksum)
}

fn pieces(text: &str) -> Vec<Range<usize>> {
    runs(text, u8::is_ascii_alphanumeric)
}

/// Each longest run of bytes that pass `test`.
fn runs(text: &str, test: fn(&u8) -> bool) -> Vec<Range<usize>> {
    let mut at = 0;
    let runs = text.as_bytes().chunk_by(|a, b| test(a) == test(b));
    let runs = runs.map(|run| {
        at += run.len();
        at - run.len()..at
    });
    runs.filter(|run| test(&text.as_bytes()[run.start])).collect()
}

/// `pieces` without those that spell an IBAN or an LEI, in one piece or in groups.
fn without_checksummed(text: &str, mut pieces: &[Range<usize>]) -> Vec<Range<usize>> {
    const MOST_GROUPS: usize = 9;
    let mut kept = Vec::new();
    while let Some(first) = pieces.first() {
        let spells = |&count: &usize| has_checksum(&text[first.start..pieces[count - 1].end]);
        let count = (1..=pieces.len().min(MOST_GROUPS)).rev().find(spells);
        kept.extend(count.is_none().then(|| first.clone()));
        pieces = &pieces[count.unwrap_or(1)..];
    }
    kept
}

/// ISO 7064's remainder of 1 by 97, with the check digits where an IBAN or an LEI has them.
fn has_checksum(text: &str) -> bool {
    if !(15..=42).contains(&text.len())
        || !text.bytes().all(|it| matches!(it, b'0'..=b'9' | b'A'..=b'Z' | b' ' | b'-'))
    {
        return false;
    }
    let values = Vec::from_iter(text.chars().filter_map(|it| it.to_digit(36)));
    let ordered = match values[..] {
        [10..36, 10..36, 0..10, 0..10, ..] => [&values[4..], &values[..4]].concat(),
        [.., 0..10, 0..10] if text.len() == 20 && values.iter().any(|it| *it >= 10) => values,
        _ => return false,
    };
    ordered.iter().fold(0, |rest, value| (rest * if *value < 10 { 10 } else { 100 } + value) % 97) == 1
}

fn is_mostly_unexplained(pieces: &[&str]) -> bool {
    let unexplained = pieces.iter().filter(|piece| weight(piece.as_bytes()) == OTHER_WEIGHT * piece.len());
    2 * unexplained.map(|piece| piece.len()).sum::<usize>() >= pieces.iter().map(|piece| piece.len()).sum()
}

/// Among pieces that are mostly unexplained, the rest read as words or numbers only by chance.
fn weight_of_joined(pieces: &[&str]) -> usize {
    let has_uuid = pieces.windows(UUID.len()).any(|five| five.iter().map(|it| it.len()).eq(UUID));
    if has_uuid || is_mostly_unexplained(pieces) {
        // In Base64, what joins them is a character like any other.
        let is_base64 = [u8::is_ascii_lowercase, u8::is_ascii_uppercase]
            .iter()
            .all(|case| pieces.iter().any(|piece| piece.as_bytes()[1..].iter().any(case)));
        let joiners = if is_base64 { pieces.len() - 1 } else { 0 };
        OTHER_WEIGHT * (joiners + pieces.iter().map(|piece| piece.len()).sum::<usize>())
    } else {
        pieces.iter().map(|piece| weight(piece.as_bytes())).sum()
    }
}

/// Each group may pass for a short word by chance, so they are judged as one piece.
fn weight_of_groups(groups: &[&str]) -> usize {
    const LEAST_GROUPS: usize = 4;
    let has_vowel =
        |group: &&&str| group.bytes().all(|it| it.is_ascii_alphabetic()) && group.bytes().any(is_vowel);
    let are_words = groups.iter().filter(has_vowel).count() == groups.len();
    if groups.len() < LEAST_GROUPS || are_words { 0 } else { weight(groups.concat().as_bytes()) }
}

/// How much of a piece is unexplained.
fn weight(piece: &[u8]) -> usize {
    // A mask or a padding tells nothing, however long it is.
    let repeats = |&len: &usize| 3 * len <= piece.len() && piece[len..] == piece[..piece.len() - len];
    let piece = &piece[..(1..=MOST_FILLER).find(repeats).unwrap_or(piece.len())];
    let piece = Vec::from_iter(piece.chunk_by(|a, b| a == b).flat_map(|run| run.iter().take(4)).copied());
    let digits = piece.iter().filter(|it| it.is_ascii_digit()).count();
    let letters = piece.len() - digits;
    // It is cut where its kind of character changes, but a capital stays with the small letters after it.
    let is_cut = |at: usize| {
        let starts_word = piece[at].is_ascii_uppercase()
            && (piece[at - 1].is_ascii_lowercase() || piece.get(at + 1).is_some_and(u8::is_ascii_lowercase));
        starts_word || piece[at].is_ascii_digit() != piece[at - 1].is_ascii_digit()
    };
    let cuts =
        Vec::from_iter([0].into_iter().chain((1..piece.len()).filter(|&at| is_cut(at))).chain([piece.len()]));
    let parts = Vec::from_iter(cuts.windows(2).map(|cut| &piece[cut[0]..cut[1]]));
    let numbers = parts.iter().filter(|part| part[0].is_ascii_digit()).count();
    let words = parts.iter().enumerate().filter(|&(index, part)| is_word(part, index == 0));
    let in_words: usize = words.map(|(_, part)| part.len()).sum();
    // A time has a T, and may end in a Z.
    let is_plain =
        letters <= 1 + usize::from(piece.ends_with(b"Z")) || (parts.len() == 1 && letters < LONG_WORD);
    let has_prefix = parts.len() == 2 && letters <= 4 && piece[0].is_ascii_alphabetic();
    if is_plain || has_prefix || (numbers <= 2 && 4 * in_words >= 3 * letters) {
        DIGIT_WEIGHT * digits
    } else {
        OTHER_WEIGHT * piece.len()
    }
}

/// Whether a part of a piece reads as a word. Only a short one that starts the piece or has a capital may be any.
fn is_word(part: &[u8], is_first: bool) -> bool {
    let is_huge = part.len() >= 2 * LONG_WORD;
    let has_capital = matches!(part, [b'A'..=b'Z', b'a'..=b'z', ..]);
    let may_be_any = (has_capital && !is_huge) || (is_first && part.len() < LONG_WORD);
    let most_consonants = part.split(|&it| is_vowel(it)).map(<[u8]>::len).max().unwrap_or(0);
    let common = part.iter().filter(|it| COMMON_LETTERS.contains(&it.to_ascii_lowercase())).count();
    let has_common_letters = 100 * common >= part.len() * if is_huge { 80 } else { 75 };
    let is_name = is_first && part.len() < LONG_NAME && !part.iter().any(|it| RARE_LETTERS.contains(it));
    part.len() >= 3
        && most_consonants < part.len()
        && (may_be_any || (has_common_letters && most_consonants <= 5) || (is_name && most_consonants <= 4))
}

fn is_vowel(byte: u8) -> bool {
    b"aeiouy".contains(&byte.to_ascii_lowercase())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ordinary_texts_have_no_code() {
        for text in [
            "Wojciechowska-Krzyżanowska, wojciech.krzyzanowski@example.com",
            "Venkatanarasimharajuvaripeta Wolfeschlegelsteinhausenbergerdorff",
            "SZCZEBRZESZYNSKI PAPADIMITRAKOPOULOU VENKATASUBRAMANIAM mkowalczykwojcik@wp.example",
            "021000021/1234567890",
            "DE89-3704-0044-0532-0130-00 2027-01-05T13:26:33.123456789+05:30",
            &["abcdefghij", "0123456789", "ab"].map(|filler| filler.repeat(300)).join(" "),
            "KONTOFUEHRUNGSGEBUEHR VERSICHERUNGSGESELLSCHAFT",
            "JPMorganChaseBankNA availableBalanceAmount line1AddressDescription",
            "MARY LYNN WEBB JUNK with your kids away",
            "MT84MALT011000012345MTLCAST001S, GB29 NWBK 6016 1331 9268 19 and 5493001KJTIIGC8Y1R12",
            "PL61109010140000071219812874",
            "XXXXXXXXXXXX1234, xxxx-xxxx-xxxx-1234, 00000000000012345678, 4111 1111 1111 1111, 6222021234567890123, +44 20 7946 0958",
            "2027-01-05T13:26:33.000123+01:00 20270105T132633Z 2026-01-05/2027-01-05",
            "$12,345,678,901.23 and 1 234 567,89",
            "/v2/accounts/1/statements/2026/12",
            "AMZN Mktp US*2K4LM8RT2 ACH PPD ID: 9876543210 Invoice2026000123",
            r#"{"rate":0.012345678901234567,"ms":1799000000000,"days":[100,200,300,400,500,600,700]}"#,
        ] {
            assert_eq!(find(text), [""; 0], "{text}");
        }
    }

    #[test]
    fn no_escape_mark_or_repetition_hides_a_code() {
        const TOKEN: &str = "q7Hx2LmZ9vKp4RtW8nYc3BdF";
        for text in [
            format!(r#"{{"v":"{TOKEN}","v":1}}"#),
            format!(r#"["\\","\"\ud800 {TOKEN}"]"#),
            TOKEN.chars().map(|it| format!("&#{};", u32::from(it))).collect(),
            TOKEN.repeat(5),
            "q7Hx2LmZ9|vKp4RtW8nY!c3BdF".to_owned(),
            "q7Hx2LmZ\u{200b}9vKp4RtW".to_owned(),
            "[839201746509182736450192837465]".to_owned(),
            "-q7Hx2LmZ-vKp4Rt".to_owned(),
            "Kax7Bom_Tiv4Ruq9Zef-Nol2".to_owned(),
        ] {
            assert_eq!(find(&text).len(), 1, "{text}");
        }
    }

    /// Some random letters do spell a word, so a form's misses are counted.
    #[test]
    fn nearly_every_random_token_is_a_code() {
        const LOWER: &str = "abcdefghijklmnopqrstuvwxyz";
        let mixed = format!("{LOWER}{}", LOWER.to_uppercase());
        let (base36, base62) = (format!("{LOWER}0123456789"), format!("{mixed}0123456789"));
        let mut state = 1_u64;
        for (alphabet, form, most_missed) in [
            ("0123456789abcdef", "########-####-4###-a###-############".to_owned(), 0),
            ("0123456789abcdef", "#".repeat(32), 0),
            ("0123456789", "#".repeat(27), 5),
            ("0123456789", "#".repeat(20), 10),
            ("0123456789", "#### ".repeat(8), 0),
            ("ABCDEFGHIJKLMNOPQRSTUVWXYZ234567", "#".repeat(26), 10),
            (&base62, "Payout ###################### today".to_owned(), 10),
            (&base62, "#### ".repeat(5), 10),
            (&base62, "#######/#####.########".to_owned(), 20),
            (&base36, "####-".repeat(6), 10),
            (&mixed, "#".repeat(24), 20),
            (LOWER, "#".repeat(32), 0),
            (LOWER, "#".repeat(20), 20),
            (LOWER, "#".repeat(16), 150),
            (LOWER, "####-".repeat(6), 100),
            (&format!("{base62}-_"), "#".repeat(16), 100),
            (&base62, "#".repeat(16), 20),
        ] {
            let mut draw = || {
                state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
                alphabet.as_bytes()[(state >> 33) as usize % alphabet.len()] as char
            };
            let tokens = (0..1000)
                .map(|_| String::from_iter(form.chars().map(|it| if it == '#' { draw() } else { it })));
            let missed = tokens.filter(|token| find(token).is_empty()).count();
            println!("MISSED {missed} {} {form}", alphabet.len());
            assert!(missed <= most_missed, "{missed} of 1,000 of the form {form}");
        }
    }
}
