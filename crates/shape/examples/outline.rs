//! Measures outlines: of a made-up bank's page of 175 KB, or of each HTML file that is named.
//!
//! Run it with `cargo run --profile quick -p blindnotary-shape --example outline`.

mod measure;

use std::error::Error;

use anstream::println;
use blindnotary_shape::outline::of_page;
use blindnotary_shape::{Page, Shape, public_headers};
use blindnotary_text::Charset;
use blindnotary_zk::relation::{HeadStart, Relation};
use serde_json::{Value, json};

use crate::measure::{KEY, hide, least};

const HEAD: &[u8] = b"HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nConnection: close\r\n\r\n";

const MENU: [&str; 2] = ["<nav class=\"menu\">", "</nav>"];

const ROWS: [&str; 2] = ["<tr class=\"entry\"", "</tr>\n</tbody>"];

const ROW: &str = r#"<tr class="entry" data-id="{tx}"><td class="day">{day}</td><td class="kind">{kind}</td>
<td class="memo"><a href="/tx/{text}">{text}</a></td><td class="sum">{pay}</td><td class="sum">{like pay}</td></tr>"#;

fn main() -> Result<(), Box<dyn Error>> {
    for path in std::env::args().skip(1) {
        let page = std::fs::read(&path)?;
        let measured = of_page(&page, true, Charset::UTF_8).map_err(Box::from).and_then(|outline| {
            let lines = Vec::from_iter(outline.lines());
            measure(
                &path,
                &json!({"version": 4, "requests": [{"content_type": "text/html", "outline": lines}]}),
                &page,
            )
        });
        measured.unwrap_or_else(|error| println!("{path}: {error}"));
    }
    if std::env::args().len() == 1 {
        let page = bank();
        let mut text = income(&page, false)?;
        measure("an income in 16 rows", &text, page.as_bytes())?;
        measure("with the menu skipped", &income(&page, true)?, page.as_bytes())?;
        text["fields"]["tx"]["longest"] = 16.into();
        measure("with ids of up to 16 bytes", &text, page.as_bytes())?;
        text["requests"][0]["lists"]["pay"] = json!({"take": "one"});
        text["fields"]["pay"] = json!({"type": "amount", "like": "$1,234.56", "at_least": "1000"});
        measure("one row", &text, page.as_bytes())?;
    }
    Ok(())
}

/// 175 KB: 150 links in menus, 40 cards with icons, 120 transactions, and 30 scripts that make up the rest.
fn bank() -> String {
    let word = |n: usize| format!("{:x}", n.wrapping_mul(0x9e37_79b9) & 0xfff_ffff);
    let link = |n: usize| {
        format!("  <li class=\"item\"><a class=\"link\" href=\"/{0}\">Open {0}</a></li>\n", word(n))
    };
    let card = |n: usize| {
        format!(
            "<div class=\"card card-{0}\" id=\"c{n}\">\n <svg viewBox=\"0 0 24 24\"><path d=\"{1}\"/></svg>\n \
             <h3>About {0}</h3>\n <p class=\"blurb\">Ask us today how {0} could help you to save.</p>\n</div>\n",
            word(n),
            "M12 2C6.5 2 2 6.5 2 12z".repeat(8)
        )
    };
    let row = |n: usize| {
        let (kind, sum) = if n.is_multiple_of(15) { ("SALARY", "$1,500.25") } else { ("CARD", "-$9.50") };
        let values = [format!("t{n}"), format!("10/{}/2026", 1 + n % 28), kind.into(), word(n), sum.into()];
        let holes = ["{tx}", "{day}", "{kind}", "{text}", "{pay}"];
        let row =
            holes.iter().zip(values).fold(ROW.to_owned(), |row, (hole, value)| row.replace(hole, &value));
        row.replace("{like pay}", "$12,345.67") + "\n"
    };
    let [links, cards, rows] =
        [(0..150).map(link).collect::<String>(), (0..40).map(card).collect(), (0..120).map(row).collect()];
    let body = format!(
        "<body>\n{}<ul>\n{links}</ul>{}\n<p>Welcome, Zoë Marsh</p>\n{cards}<table><tbody>\n{rows}</tbody></table></body></html>",
        MENU[0], MENU[1]
    );
    let code = "if (a < b) { show('<p>' + c + '</p>'); }\n";
    let script =
        format!("<script nonce=\"a\">{}</script>\n", code.repeat((175_000 - body.len()) / 30 / code.len()));
    format!("<!doctype html><html><head><title>Your account</title>{}</head>{body}", script.repeat(30))
}

fn income(page: &str, skips_menu: bool) -> Result<Value, Box<dyn Error>> {
    let span = |[first, last]: [&str; 2]| Some(page.find(first)?..page.find(last)? + last.len());
    let page = page.replace(&page[span(ROWS).ok_or("no rows")?], "ROWS</tbody>");
    let menu = &page[span(MENU).ok_or("no menu")?];
    let page = if skips_menu { page.replace(menu, &MENU.join("SKIP")) } else { page.clone() };
    let outline = of_page(page.as_bytes(), true, Charset::UTF_8)?.replacen("Zoë Marsh", "{holder}", 1);
    let outline = outline.replace("SKIP", "{skip}");
    let outline = outline.replace("ROWS", &format!("{{rows pay}}{ROW}{{end}}"));
    Ok(json!({
        "version": 4,
        "requests": [{"content_type": "text/html", "outline": Vec::from_iter(outline.lines()),
                      "lists": {"pay": {"take": "some", "most": 16, "distinct": "tx"}}}],
        "fields": {
            "holder": {"type": "name", "show": true}, "tx": {"type": "id"},
            "day": {"type": "date", "like": "12/31/2026", "from": "2026-10-01", "utc_offset": "-05:00"},
            "kind": {"type": "word", "take": ["SALARY"]},
            "pay": {"type": "amount", "like": "$1,234.56", "sum_at_least": "9000"}}}))
}

fn measure(title: &str, text: &Value, body: &[u8]) -> Result<(), Box<dyn Error>> {
    let (text, pages) = (text.to_string(), [vec![Page { head: HEAD, body, cursor: &[] }]]);
    let (shape, parsing) = least(|| Shape::parse(&text))?;
    let (compiled, compiling) = least(|| shape.compile())?;
    let ((rows, picks), picking) =
        least(|| shape.pick(&pages).map(|it| (it.clone(), compiled.picks(&pages, &it))))?;
    let shown = compiled.shown(&shape.read(&pages, &rows)?);
    let claim = compiled.claim(&[vec![public_headers(HEAD).ok_or("malformed head")?]], &shown, u64::MAX)?;
    let states = claim.reading.readers[0].states();

    let mut relation = Relation::new();
    let mut head = hide(&mut relation, &[HEAD, body].concat());
    let hidden = head.split_off(HEAD.len());
    relation
        .read(claim.reading, compiled.texts(vec![vec![Page { head, body: hidden, cursor: Vec::new() }]]))?;
    let (proof, proving) =
        least(|| relation.prove_picking(&mut HeadStart::default(), &[&KEY], &picks, &[0; 32]))?;
    let ((), verifying) = least(|| relation.verify(&[0; 32], &proof))?;
    println!(
        "{title}: {} KB, in a shape of {} KB with {states} states",
        body.len() / 1000,
        text.len() / 1000
    );
    println!(
        "  parsed in {parsing:.0?}, compiled in {compiling:.0?}, {} picks in {picking:.0?}",
        picks.len()
    );
    println!("  {} KB, proved in {proving:.0?}, verified in {verifying:.0?}", proof.len() / 1000);

    let changed = String::from_utf8_lossy(body).replacen("</h3>", "</h3><hr><b>New</b>", 20);
    let pages = [vec![Page { head: HEAD, body: changed.as_bytes(), cursor: &[] }]];
    let (edits, aligning) = least(|| shape.find_edits(&pages))?;
    let (_, editing) = least(|| shape.edited(&edits))?;
    println!("  {} edits found in {aligning:.0?}, and applied in {editing:.0?}", edits.len());

    let broken = changed.replace("Welcome, Zoë Marsh", "<b>Zoë Marsh</b>");
    let pages = [vec![Page { head: HEAD, body: broken.as_bytes(), cursor: &[] }]];
    let (refusal, refusing) = least(|| Ok::<_, String>(shape.pick(&pages).err().map(|it| it.kind())))?;
    println!("  with its name moved, {refusal:?} in {refusing:.0?}");
    Ok(())
}
