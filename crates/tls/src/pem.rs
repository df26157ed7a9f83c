//! PEM text as people save, paste and join it.
//!
//! The library skips, in silence, an item whose marker doesn't start a line. That is how people withdraw a root, and it
//! can only refuse a proof. A skipped revocation list would pass one, so whatever could be one is read or is an error.

use rustls_pki_types::pem::{Error, PemObject};
use rustls_pki_types::{CertificateDer, CertificateRevocationListDer};

pub(crate) fn certificates(pem: &[u8]) -> Result<Vec<CertificateDer<'static>>, Error> {
    CertificateDer::pem_slice_iter(pem.strip_prefix("\u{feff}".as_bytes()).unwrap_or(pem)).collect()
}

const BEGIN: &str = "-----BEGIN ";
const LIST: &str = "X509 CRL";
const CERTIFICATE: &str = "CERTIFICATE";
/// The first line of what `openssl crl -text` prints.
const LIST_HEADING: &str = "Certificate Revocation List (CRL):";
/// The first line of what `openssl x509 -text` prints.
const CERTIFICATE_HEADING: &str = "Certificate:";
/// Room for fingerprints and addresses in a remark. No list that revokes anything fits: the smallest has about 150 bytes.
const MAX_REMARK_BITS: usize = 120 * 8;

/// Accounts for all of `pem` as lists, certificates, OpenSSL's descriptions of either, and remarks.
/// The error continues "the revocation list".
pub(crate) fn revocation_lists(pem: &[u8]) -> Result<Vec<CertificateRevocationListDer<'static>>, String> {
    let text = String::from_utf8_lossy(pem);
    let line = |at: usize| text[..at].matches('\n').count() + 1;
    // Windows' `copy` ends a joined file with Ctrl-Z.
    if let Some(at) = text.find(|c: char| c.is_ascii_control() && !c.is_whitespace() && c != '\x1a') {
        return Err(format!(
            "is not in PEM at line {}, which is binary or UTF-16; save it as UTF-8, or convert it with `openssl crl -inform DER`",
            line(at)
        ));
    }
    let check = |at, remark: &str| {
        check_remark(remark).map_err(|cause| format!("{cause}, from line {} on", line(at)))
    };
    let mut lists = Vec::new();
    let mut read = 0;
    for (at, _) in text.match_indices(BEGIN) {
        let Some((label, rest)) = text[at + BEGIN.len()..].split_once("-----") else { continue };
        if at < read || ![LIST, CERTIFICATE].contains(&label) {
            continue;
        }
        let bad = |cause: &str| format!("is not valid PEM: the {label} at line {} {cause}", line(at));
        let (body, rest) =
            rest.split_once(&format!("-----END {label}-----")).ok_or_else(|| bad("has no END line"))?;
        let der = decode(body).map_err(|_| bad("is not in Base64"))?;
        check(read, &without_description(&text[read..at], &der))?;
        read = text.len() - rest.len();
        if label == LIST {
            lists.push(der.to_vec().into());
        } else if webpki::anchor_from_trusted_cert(&der).is_err() {
            return Err(bad("is no certificate; a list's label is X509 CRL"));
        }
    }
    check(read, &text[read..])?;
    Ok(lists)
}

/// Decodes Base64, however it is wrapped.
fn decode(body: &str) -> Result<CertificateDer<'static>, Error> {
    let lines = Vec::from_iter(body.split_whitespace()).join("\n");
    PemObject::from_pem_slice(
        format!("{BEGIN}{CERTIFICATE}-----\n{lines}\n-----END {CERTIFICATE}-----\n").as_bytes(),
    )
}

/// The text before an item, less OpenSSL's description of that very item, which ends with its signature.
fn without_description(text: &str, der: &[u8]) -> String {
    let remarks = || {
        let start = text.rfind(LIST_HEADING).max(text.rfind(CERTIFICATE_HEADING))?;
        let mut digits = text[start..].match_indices(|c: char| c != ':' && !c.is_whitespace());
        let signature = hex::encode(der.last_chunk::<32>()?);
        let joined = String::from_iter(digits.clone().map(|(_, digit)| digit));
        let before = joined[..joined.find(&signature)?].chars().count();
        let end = start + digits.nth(before + signature.len() - 1)?.0 + 1;
        let is_name = |line: &&str| line.starts_with("subject=") || line.starts_with("issuer=");
        let (names, after): (String, String) = text[end..].split_inclusive('\n').partition(is_name);
        let is_pure = |part: &str| !holds_list(part) && !has_foreign_base64(part, der);
        (is_pure(&text[start..end]) && is_pure(&names)).then(|| text[..start].to_owned() + &after)
    };
    remarks().unwrap_or_else(|| text.to_owned())
}

/// Whether the description of `der` has a line's worth of Base64 that isn't from `der`. OpenSSL has no word that long.
fn has_foreign_base64(description: &str, der: &[u8]) -> bool {
    let runs = description.split(|c| !is_base64(c));
    let mut long = runs.filter(|run| run.len() >= 60 && !run.bytes().all(|c| c.is_ascii_hexdigit()));
    long.any(|run| !der.windows(run.len()).any(|part| part == run.as_bytes()))
}

fn is_base64(c: char) -> bool {
    c.is_ascii_alphanumeric() || "+/".contains(c)
}

/// Whether a list begins anywhere in `text`, in Base64 or hexadecimal. A description has too much encoded text of its
/// own to be judged by the amount.
fn holds_list(text: &str) -> bool {
    let base64 = text.replace(|c| !is_base64(c), "");
    let hex = text.replace("0x", "").replace(|c: char| !c.is_ascii_hexdigit(), "");
    // The first byte of a list decides the first letter.
    let in_base64 =
        base64.match_indices('M').filter_map(|(at, _)| Some(decode(base64.get(at..at + 20)?).ok()?.to_vec()));
    let in_hex = hex.match_indices('3').filter_map(|(at, _)| hex::decode(hex.get(at..at + 30)?).ok());
    in_base64.chain(in_hex).any(|start| starts_list(&start))
}

/// Whether `der` starts with two nested sequences, and then a list's version or, if it has none, its algorithm.
fn starts_list(der: &[u8]) -> bool {
    fn enter(der: &[u8]) -> Option<&[u8]> {
        match der {
            [0x30, ..=0x7f, inside @ ..] => Some(inside),
            [0x30, length @ 0x81..=0x83, rest @ ..] => rest.get(usize::from(length & 3)..),
            _ => None,
        }
    }
    // No list is short enough for a length of one byte.
    let signed = der.get(1).filter(|length| **length > 0x80).and(enter(der)).and_then(enter);
    matches!(signed, Some([2, 1, 1, 0x30, ..] | [0x30, _, 6, _, 0x2a | 0x2b, ..]))
}

/// Fails if the text between two items could be a list, or what is left of one.
fn check_remark(text: &str) -> Result<(), &'static str> {
    if text.contains("--BEG") || text.contains("--END") {
        Err("has a marker that is damaged, or is neither a list's nor a certificate's")
    } else if holds_list(text) {
        Err("has an encoded list outside -----BEGIN X509 CRL----- and its END line")
    } else if text.contains(LIST_HEADING) {
        Err("describes a list whose PEM doesn't follow")
    } else if text.split(|c: char| !c.is_ascii_alphanumeric()).map(encoded_bits).sum::<usize>()
        > MAX_REMARK_BITS
    {
        Err("has encoded text, which may be a list, outside -----BEGIN X509 CRL----- and its END line")
    } else {
        Ok(())
    }
}

/// How much data a run of letters and digits could carry in hexadecimal or Base64. A word of prose counts as none.
fn encoded_bits(run: &str) -> usize {
    let is_word = run.len() <= 20
        && (run.bytes().all(|c| c.is_ascii_uppercase())
            || run
                .bytes()
                .enumerate()
                .all(|(at, c)| c.is_ascii_lowercase() || at == 0 && c.is_ascii_uppercase()));
    if run.len() > 1 && run.bytes().all(|c| c.is_ascii_hexdigit()) {
        4 * run.len()
    } else if is_word {
        0
    } else {
        6 * run.len()
    }
}

#[cfg(test)]
mod tests {
    const LIST: &str = "-----BEGIN X509 CRL-----\nAQID\n-----END X509 CRL-----\n";
    /// What `openssl x509 -text` prints.
    const SHOWN_ROOT: &str = include_str!("../tests/lists/root.txt");
    /// What `openssl crl -text` prints for a list as small as one that revokes anything can be.
    const SHOWN_LIST: &str = include_str!("../tests/lists/smallest.txt");
    const ROOT: &str = "-----BEGIN CERTIFICATE-----\nAQID\n-----END CERTIFICATE-----\n";

    fn count(text: &str) -> Option<usize> {
        super::revocation_lists(text.as_bytes()).ok().map(|lists| lists.len())
    }

    /// The description, and the PEM after it.
    fn split(shown: &str) -> (&str, &str) {
        shown.split_at(shown.find("-----BEGIN").unwrap())
    }

    #[test]
    fn a_list_in_any_other_form_is_an_error_that_names_its_cause() {
        let (description, pem) = split(SHOWN_LIST);
        let der = super::revocation_lists(pem.as_bytes()).unwrap().remove(0);
        let base64 = String::from_iter(pem.lines().filter(|line| !line.starts_with('-')));
        let wrap = |text: &str, width, between: &str| {
            Vec::from_iter(text.as_bytes().chunks(width)).join(between.as_bytes())
        };
        let root = split(SHOWN_ROOT).1;
        let forms: [(Vec<u8>, &str); _] = [
            (pem.replace("X509 CRL", "CERTIFICATE").into(), "is no certificate"),
            (root.replace("-----END", &format!("{base64}\n-----END")).into(), "the CERTIFICATE at line"),
            (pem.replace("X509 CRL", "TRUSTED CERTIFICATE").into(), "marker"),
            (pem.encode_utf16().flat_map(u16::to_le_bytes).collect(), "UTF-16"),
            (der.to_vec(), "DER"),
            (pem.replace("-----", "\u{2014}\u{2013}").into(), "encoded"),
            (base64.clone().into(), "encoded"),
            (wrap(&base64, 16, "\nREM "), "encoded"),
            (hex::encode(&der).into(), "encoded"),
            (wrap(&hex::encode(&der), 2, " "), "encoded"),
            (description.into(), "describes"),
        ];
        for (form, cause) in forms {
            for (before, after) in
                [(LIST, ""), ("", LIST), (SHOWN_LIST, SHOWN_ROOT), (SHOWN_ROOT, SHOWN_LIST)]
            {
                let bundle = [before.as_bytes(), &form, b"\n", after.as_bytes()].concat();
                let error = super::revocation_lists(&bundle).expect_err(&String::from_utf8_lossy(&form));
                assert!(error.contains(cause), "{cause}: {error}");
            }
        }
    }

    #[test]
    fn a_list_that_is_pasted_inside_a_description_is_an_error() {
        let small = super::revocation_lists(SHOWN_LIST.as_bytes()).unwrap().remove(0);
        let base64 = Vec::from_iter(split(SHOWN_LIST).1.lines().filter(|line| !line.starts_with('-')));
        let pairs = Vec::from_iter(small.iter().map(|byte| format!("{byte:02X}")));
        // How lists of version 2 begin, with a length of two bytes and of three.
        let larger =
            ["MIIBzjCBtwIBATANBgkqhkiG9w0BAQsF", "MIMBAAAwgwEAAAIBATANBgkqhkiG9w0B"].map(String::from);
        let forms = [base64.concat(), base64.join("\n  # "), hex::encode(&small), pairs.join(":")];
        for form in forms.iter().chain(&larger) {
            for shown in [SHOWN_LIST, SHOWN_ROOT] {
                for at in 0..split(shown).0.len() {
                    let bundle = [LIST, &shown[..at], form, &shown[at..]].concat();
                    let error = super::revocation_lists(bundle.as_bytes()).expect_err(&bundle);
                    assert!(error.contains("an encoded list"), "{error}");
                }
            }
        }
    }

    #[test]
    fn a_list_without_its_usual_beginning_is_an_error_inside_a_description_too() {
        let der = super::revocation_lists(SHOWN_LIST.as_bytes()).unwrap().remove(0);
        let in_c = String::from_iter(der.iter().map(|byte| format!("{byte:#04x}, ")));
        let headless = split(SHOWN_LIST).1.lines().skip(2).take(3).collect::<Vec<_>>().join("\n");
        let base64_of_pem = "LS0tLS1CRUdJTiBYNTA5IENSTC0tLS0tCk1JR1ZNRWt3QlFZREsyVndNQXd4Q2pBSUJnTlZCQU1N";
        for form in [&in_c, &headless, base64_of_pem] {
            for (shown, place) in
                [(SHOWN_LIST, "Issuer:"), (SHOWN_ROOT, "Issuer:"), (SHOWN_ROOT, "-----BEGIN")]
            {
                let bundle = shown.replace(place, &format!("subject={}\n{place}", form.replace('\n', "")));
                assert_eq!(count(&bundle), None, "{bundle}");
            }
        }
    }

    /// Pastes a list into `SHOWN_LIST` before `place`, with each of its bytes as `spell` has it.
    fn assert_pasted_list_is_noticed(place: &str, spell: impl Fn(&u8) -> String) {
        let der = super::revocation_lists(SHOWN_LIST.as_bytes()).unwrap().remove(0);
        let pasted = format!("{}\n{place}", String::from_iter(der.iter().map(spell)));
        assert_ne!(count(&SHOWN_LIST.replace(place, &pasted)), Some(1), "no list is skipped");
    }

    #[test]
    fn a_list_in_decimal_is_an_error_in_a_remark() {
        assert_pasted_list_is_noticed(super::LIST_HEADING, |byte| format!("{byte} "));
    }

    #[test]
    #[should_panic(expected = "no list is skipped")]
    fn known_issue_a_list_in_decimal_passes_for_part_of_a_description() {
        assert_pasted_list_is_noticed("Revoked Certificates:", |byte| format!("{byte} "));
    }

    #[test]
    #[should_panic(expected = "no list is skipped")]
    fn known_issue_a_list_that_is_spelled_in_words_passes_for_a_remark() {
        let letter = |half: u8| char::from(b'g' + half);
        assert_pasted_list_is_noticed(super::LIST_HEADING, |byte| {
            format!("{}{} ", letter(byte >> 4), letter(byte & 15))
        });
    }

    /// OpenSSL prints these between a certificate's description and its PEM.
    #[test]
    fn a_description_may_be_followed_by_a_remark() {
        let (description, pem) = split(SHOWN_ROOT);
        let remark =
            format!("sha256 Fingerprint={}\nsubject=CN = Société\nissuer=CN = r\n", ["5A"; 32].join(":"));
        let long_name = format!("subject=O = {}\n", r"\C3\A9".repeat(100));
        assert_eq!(count(&[description, &remark, &long_name, pem, SHOWN_LIST].concat()), Some(1));
    }

    #[test]
    fn remarks_descriptions_and_certificates_may_stand_beside_lists() {
        let prose = "# These lists are fetched each night by the FRONT-END team of the Société.\n".repeat(40);
        let source = format!(
            "# http://crl.example/ExampleGlobalG2TLSRSASHA2562020CA1-1.crl, 2027-01-07\n# SHA-256: {}\n",
            ["5A"; 32].join(":")
        );
        let bundle = [&prose, &source, SHOWN_LIST, SHOWN_ROOT, &source, LIST, &source, SHOWN_LIST].concat();
        assert_eq!(count(&bundle), Some(3));
        assert_eq!(count(&(bundle.replace('\n', "\r\n") + "\x1a")), Some(3));
        assert!(super::revocation_lists(&[b"# Soci\xe9t\xe9\n", LIST.as_bytes()].concat()).is_ok());
    }

    #[test]
    fn no_list_of_a_bundle_is_skipped() {
        let [indented, one_line, windows] =
            ["\n  ", " ", "\r\n"].map(|end| format!(" {}", LIST.replace('\n', end)));
        for odd in [LIST, LIST.trim_end(), &format!("\u{feff}{LIST}"), &indented, &one_line, &windows] {
            assert_eq!(count(&[odd, LIST].concat()), Some(2), "{odd:?}");
            assert_eq!(
                count(&[odd, odd, "a remark\n", split(SHOWN_ROOT).1, odd].concat()),
                Some(3),
                "{odd:?}"
            );
        }
        let [quoted, wrapped] = [LIST.replace('\n', "\n> "), LIST.replace("BEGIN ", "BEGIN\n")];
        for broken in [&quoted, &wrapped, &LIST[..30], &LIST[..12], &LIST[1..]] {
            assert_eq!(count(&[broken, LIST].concat()), None, "{broken:?}");
            assert_eq!(count(&[LIST, broken].concat()), None, "{broken:?}");
        }
    }

    #[test]
    fn a_root_that_is_commented_out_is_not_read_and_one_behind_a_byte_order_mark_is() {
        let count = |text: String| super::certificates(text.as_bytes()).unwrap().len();
        assert_eq!(count(format!("\u{feff}{ROOT}")), 1);
        assert_eq!(count(format!("#{ROOT}{ROOT}")), 1);
        assert_eq!(count(format!("#{}\n{ROOT}", ROOT.replace('\n', "\n#"))), 1);
    }
}
