//! Pages in charsets other than UTF-8, and references that stand for characters of windows-1252.

use blindnotary_text::Charset;

use super::*;

fn html(charset: &str, heading: &str) -> Rig {
    Rig::new(json!({"content_type": format!("text/html; charset={charset}"), "last_tag": null,
        "markup": [{"heading": heading, "row": "<p>{named}</p>"}]}))
}

/// What a lender is shown of a page with this text, in the rig's charset.
fn shown(rig: &Rig, page: &str) -> Result<String, Unmet> {
    let fields = rig.verdict(&rig.shape.charset(0).encode(page).unwrap())?;
    Ok(rig.shape.text_of("named", &fields["named"][0]))
}

#[test]
fn names_and_held_texts_are_read_in_the_pages_charset() {
    for (charset, held, other, name) in [
        ("iso-8859-1", "Épargne", "Èpargne", "José Müller"),
        ("windows-1251", "Вклады", "Кредиты", "Иван Петров"),
        ("gbk", "存款", "贷款", "郑伟"),
        ("big5", "存款", "貸款", "許功蓋"),
        ("shift_jis", "預金", "借入", "ﾔﾏﾀﾞ 表"),
        ("euc-kr", "예금", "대출", "김민수"),
    ] {
        let rig = html(charset, held);
        assert_eq!(shown(&rig, &format!("<h2>{held}</h2><p>{name}</p>")).unwrap(), name);
        assert!(shown(&rig, &format!("<h2>{other}</h2><p>{name}</p>")).is_err(), "{charset}");
        assert!(rig.verdict(format!("<h2>{held}</h2><p>Ann</p>").as_bytes()).is_err(), "{charset}");
    }
}

#[test]
fn a_requests_charset_overrides_its_type_and_holds_for_amounts_and_words_of_csv() {
    let rig = Rig::new(json!({"content_type": "text/csv", "charset": "latin1", "csv": {"separator": ";",
        "columns": ["Libellé", "Solde"], "row": ["Épargne {any word}", "£ {funds}"], "take": "one"}}));
    assert!(rig.verdict(b"Libell\xe9;Solde\n\xc9pargne \xe9t\xe9;\xa3 $6,000.00\n").is_ok());
    assert!(rig.verdict(b"Libell\xe9;Solde\n\xc9pargne \xa3;\xa3 $6,000.00\n").is_err());
    assert!(rig.verdict(b"Libell\xe9;Solde\n\xc9pargne a;\x80 $6,000.00\n").is_err());
}

#[test]
fn a_value_that_is_no_text_in_its_charset_names_that_cause() {
    for (charset, name) in
        [("utf-8", &b"Jos\xe9"[..]), ("gbk", b"Li \xd5"), ("gb18030", b"Li \x95\x32\x82\x36")]
    {
        let unmet = html(charset, "A").verdict(&[b"<h2>A</h2><p>", name, b"</p>"].concat()).unwrap_err();
        assert_eq!(unmet.kind(), "charset", "{charset}");
    }
}

#[test]
fn readers_and_the_interpreter_agree_on_any_bytes() {
    let mut rng = Rng::new(7);
    for charset in ["windows-1253", "gbk", "big5", "shift_jis", "euc-jp"] {
        let rig = html(charset, "A");
        let mut byte = || [0x80 + rng.below(128) as u8, b'@' + rng.below(64) as u8][rng.below(4) / 3];
        let read = (0..100)
            .filter(|_| rig.verdict(&[b"<h2>A</h2><p>", &[byte(), byte()][..], b"</p>"].concat()).is_ok());
        assert!((10..100).contains(&read.count()), "{charset}");
    }
}

#[test]
fn references_are_shown_and_held_as_a_browser_reads_them() {
    let rig = html("utf-8", "Savings – €");
    let page = "<h2>Savings &#150; &#x80;</h2><p>&#138;imon &#65;&#44; D&eacute</p>";
    assert_eq!(shown(&rig, page).unwrap(), "Šimon A, Dé");
    assert!(shown(&rig, &page.replace("&#150;", "&#151;")).is_err());

    let xml = Rig::new(json!({"content_type": "text/xml", "markup": [{"row": "<n>{named}</n>"}]}));
    assert_eq!(shown(&xml, "<n><![CDATA[Smith&regan]]></n>").unwrap(), "Smith&regan");
}

#[test]
fn requests_may_differ_in_their_charsets() {
    let request = |charset: &str| json!({"content_type": "text/csv", "charset": charset, "csv": {"columns": ["Id", "é"], "row": ["{id}", "{any}"], "take": "one"}});
    let text = json!({"link": "id", "requests": [request("latin1"), request("utf-8")],
        "fields": {"id": {"type": "id", "pattern": "[0-9]+"}}});
    let shape = blindnotary_markup::parse(&text.to_string()).unwrap();
    let (compiled, head) =
        (shape.compile().unwrap(), &b"HTTP/1.1 200 OK\r\nContent-Type: text/csv\r\n\r\n"[..]);
    let bodies = ["latin1", "utf-8"].map(|it| Charset::named(it).unwrap().encode("Id,é\n17,x\n").unwrap());
    let pages = Vec::from_iter(bodies.iter().map(|body| vec![Page { head, body: &body[..], cursor: b"" }]));
    let picks = compiled.picks(&pages, &shape.pick(&pages).unwrap());
    let claim = compiled.claim(&vec![vec![public_headers(head).unwrap()]; 2], &Shown::new(), 0).unwrap();
    claim.reading.interpret(&compiled.texts(pages), &picks).unwrap();
}
