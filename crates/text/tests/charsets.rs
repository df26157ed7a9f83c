//! Which charset a page has, and what can be written in it.

use blindnotary_text::{Charset, Error};

#[test]
fn a_page_has_the_charset_that_a_browser_gives_it() {
    let meta = "<META HTTP-EQUIV=content-type content='text/html; charset=gb2312'>";
    let xml = "<?xml version='1.0' encoding = \"KOI8-R\"?><meta charset='gbk'/>";
    for (content_type, body, is_html, name) in [
        ("text/html; charset=\"ISO-8859-1\"", meta, true, Some("windows-1252")),
        ("text/csv; charset=latin1", "\u{feff}a,b", false, Some("UTF-8")),
        ("text/html", meta, true, Some("GBK")),
        (
            "text/html",
            "<!-- <meta charset=gbk> --><meta charset=none><meta charset=sjis>",
            true,
            Some("Shift_JIS"),
        ),
        ("text/html", "<meta charset=utf-16>", true, Some("UTF-8")),
        ("text/html", "<script>'<meta charset=gbk>'</script><meta content='charset=gbk'>", true, None),
        ("text/html", xml, true, Some("GBK")),
        ("text/xml", xml, false, Some("KOI8-R")),
        ("text/csv", meta, false, None),
    ] {
        let charset = Charset::of_page(content_type, body.as_bytes(), is_html).unwrap();
        assert_eq!(charset.map(Charset::name), name, "{content_type}: {body}");
    }
    assert_eq!(Charset::of_page("a/b; charset=utf-7", b"", false), Err(Error::Unknown("utf-7".into())));
    assert!(matches!(Charset::of_content_type("a/b; charset=gbk; charset=big5"), Err(Error::Several(..))));
}

#[test]
fn nothing_is_replaced_in_either_direction() {
    let [latin, japanese] = ["latin1", "sjis"].map(|label| Charset::named(label).unwrap());
    assert_eq!(latin.encode("€ é").unwrap(), &b"\x80 \xe9"[..]);
    assert_eq!((latin.encode("Я"), japanese.encode("¥")), (None, None));
    assert_eq!(Charset::UTF_8.decode(b"Jos\xe9").unwrap_err().to_string(), "the text isn't valid UTF-8");
    assert!(japanese.decode(b"\x93").is_err());
}
