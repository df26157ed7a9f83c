//! PEM text as people save, paste and join it.
//!
//! The library skips, in silence, an item whose marker doesn't start a line. That is how people withdraw a root, and it
//! can only refuse a proof. A skipped revocation list would pass one, so a file of lists may hold nothing that isn't read.

use rustls_pki_types::pem::{Error, PemObject};
use rustls_pki_types::{CertificateDer, CertificateRevocationListDer};

pub(crate) fn certificates(pem: &[u8]) -> Result<Vec<CertificateDer<'static>>, Error> {
    CertificateDer::pem_slice_iter(pem.strip_prefix("\u{feff}".as_bytes()).unwrap_or(pem)).collect()
}

const BEGIN: &str = "-----BEGIN ";
const LIST: &str = "X509 CRL";
const CERTIFICATE: &str = "CERTIFICATE";

/// Reads a text that holds only lists, certificates and remarks, which run from `#` to the end of their line.
/// The error continues "the revocation list".
pub(crate) fn revocation_lists(pem: &[u8]) -> Result<Vec<CertificateRevocationListDer<'static>>, String> {
    let text = String::from_utf8_lossy(pem);
    let mut lists = Vec::new();
    let mut rest = text.trim_start_matches(is_blank);
    while !rest.is_empty() {
        let line = || text[..text.len() - rest.len()].matches('\n').count() + 1;
        let after = read_item(rest, &mut lists)
            .map_err(|cause| format!("is not in PEM at line {}: {cause}", line()))?;
        rest = after.trim_start_matches(is_blank);
    }
    Ok(lists)
}

/// Joined files can have a byte order mark at the start of each part, and Windows' `copy` ends them with Ctrl-Z.
fn is_blank(c: char) -> bool {
    c.is_whitespace() || matches!(c, '\u{feff}' | '\x1a')
}

/// Reads the remark, certificate or list with which `text` starts, and returns what follows it.
fn read_item<'a>(
    text: &'a str,
    lists: &mut Vec<CertificateRevocationListDer<'static>>,
) -> Result<&'a str, &'static str> {
    if text.starts_with('#') {
        let (remark, after) = text.split_once(['\n', '\r']).unwrap_or((text, ""));
        return if remark.contains(BEGIN) { Err("an item begins inside a remark") } else { Ok(after) };
    }
    let begun = |label| Some((label, text.strip_prefix(&format!("{BEGIN}{label}-----"))?));
    let (label, inside) = begun(LIST).or_else(|| begun(CERTIFICATE)).ok_or(
        "the file may hold only lists and certificates in PEM, as UTF-8, and remarks that start with #. \
         `openssl crl -in FILE` prints a list in that form; add `-inform DER` if it is binary",
    )?;
    let (body, after) =
        inside.split_once(&format!("-----END {label}-----")).ok_or("this item has no END line")?;
    let der = decode(body).map_err(|_| "this item is not in Base64")?;
    if label == LIST {
        lists.push(der.to_vec().into());
    } else if webpki::anchor_from_trusted_cert(&der).is_err() {
        return Err("this is no certificate; a list's label is X509 CRL");
    }
    Ok(after)
}

/// Decodes Base64, however it is wrapped.
fn decode(body: &str) -> Result<CertificateDer<'static>, Error> {
    let lines = Vec::from_iter(body.split_whitespace()).join("\n");
    PemObject::from_pem_slice(
        format!("{BEGIN}{CERTIFICATE}-----\n{lines}\n-----END {CERTIFICATE}-----\n").as_bytes(),
    )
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
    fn a_list_in_any_other_form_is_an_error_that_names_its_line() {
        let (description, pem) = split(SHOWN_LIST);
        let der = super::revocation_lists(pem.as_bytes()).unwrap().remove(0);
        let base64 = String::from_iter(pem.lines().filter(|line| !line.starts_with('-')));
        let spelled = |spell: fn(&u8) -> String| String::from_iter(der.iter().map(spell)).into_bytes();
        let root = split(SHOWN_ROOT).1;
        let stray = "may hold only";
        let forms: [(Vec<u8>, &str); _] = [
            (pem.replace("X509 CRL", "CERTIFICATE").into(), "is no certificate"),
            (root.replace("-----END", &format!("{base64}\n-----END")).into(), "this "),
            (format!("# Fetched today{}", pem.replace('\n', " ")).into(), "inside a remark"),
            (pem.replace("X509 CRL", "PKCS7").into(), stray),
            (pem.encode_utf16().flat_map(u16::to_le_bytes).collect(), stray),
            (der.to_vec(), stray),
            (pem.replace("-----", "\u{2014}\u{2013}").into(), stray),
            (base64.into(), stray),
            (spelled(|byte| format!("{byte:02x}")), stray),
            (spelled(|byte| format!("{byte} ")), stray),
            (spelled(|byte| format!("{}{} ", (b'g' + byte / 16) as char, (b'g' + byte % 16) as char)), stray),
            (description.into(), stray),
        ];
        for (form, cause) in forms {
            for (before, after) in [(LIST, ""), ("", LIST), (pem, root), (root, pem)] {
                let bundle = [before.as_bytes(), &form, b"\n", after.as_bytes()].concat();
                let error = super::revocation_lists(&bundle).expect_err(&String::from_utf8_lossy(&form));
                let line = format!("at line {}:", before.lines().count() + 1);
                assert!(error.contains(cause) && error.contains(&line), "{cause} {line} {error}");
            }
        }
    }

    #[test]
    fn remarks_and_certificates_may_stand_beside_lists() {
        let remark = "# http://crl.example/G2-1.crl, fetched by the Société\n  # SHA-256: 5A:5A\n\n";
        let (list, root) = (split(SHOWN_LIST).1, split(SHOWN_ROOT).1);
        let bundle = [remark, list, root, remark, LIST, remark, list, "# The end"].concat();
        assert_eq!(count(&bundle), Some(3));
        assert_eq!(count(&(bundle.replace('\n', "\r\n") + "\r\n\x1a")), Some(3));
        assert_eq!(count(&bundle.replace('\n', "\r")), Some(3));
        assert!(super::revocation_lists(&[b"# Soci\xe9t\xe9\n", LIST.as_bytes()].concat()).is_ok());
    }

    #[test]
    fn no_list_of_a_bundle_is_skipped() {
        let [indented, one_line, windows] =
            ["\n  ", " ", "\r\n"].map(|end| format!(" {}", LIST.replace('\n', end)));
        for odd in [LIST, LIST.trim_end(), &format!("\u{feff}{LIST}"), &indented, &one_line, &windows] {
            assert_eq!(count(&[odd, LIST].concat()), Some(2), "{odd:?}");
            assert_eq!(
                count(&[odd, odd, "# a remark\n", split(SHOWN_ROOT).1, odd].concat()),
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
