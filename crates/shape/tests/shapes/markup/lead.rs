//! Rows before which no further title or marked element may stand.

use serde_json::json;

use super::Rig;
use crate::support::Rng;

fn table() -> Rig {
    let lead = json!({"from": "<h2>", "item": "<tr>", "texts": 2, "titles": 2,
        "around": ["<div class='panel' id>", "<table class='{any}'>", "<tbody>"]});
    Rig::new(
        json!({"markup": [{"lead": lead, "take": "some", "most": 1, "row": "<tr><td>{any}<td>{funds}"}]}),
    )
}

#[test]
fn a_further_title_or_mark_keeps_out_the_rows_after_it() {
    let rig = table();
    let page = "<div class=panel><h2>Accounts</h2><table><tbody><tr><th>Name<th>Sum\
                <tr><td>Main<td>$1<tr><td>Spare<td>$9,000</table></div></html>";
    for (old, new, counts) in [
        ("<tr><td>Spare", "<tr><td colspan=2>Loans (2)<tr><td>Spare", false),
        ("<tr><td>Main", "<tr><td>Loans<td>Owed</tr><tr><td>Main", false),
        ("<table>", "<p>Loans</p><table>", false),
        ("<table>", "<table><caption>Loans</caption>", false),
        ("<tbody>", "<tbody data-closed>", false),
        ("class=panel", "class='panel loans'", false),
        ("class=panel", "id=a", true),
        ("<table>", "<script>a</script><!--b--> <table class=wide>", true),
        ("<tr><td>Main", "<tr class=new><td><div data-tip>Joint</div>Main", true),
        ("</table>", "<tr><td>Loans</table>", true),
        ("<div", "<div class=new><h2>Loans</h2><p>One</p><p>Two</p></div><div", true),
    ] {
        assert_eq!(rig.verdict(page.replace(old, new).as_bytes()).is_ok(), counts, "{new}");
    }
}

#[test]
fn the_readers_agree_with_the_interpreter_on_what_is_a_title() {
    const NOISE: &str = "a|1|23|4.25|%| |<!--%-->|<h1>|<H2 a>|<h3/>|<h4>|</h2>|<p>|<tr>|<tr colspan>|</tr>|<td>|<td>|\
        <td colspan=2>|<td a='colspan' COLSPAN>|<td cols colspans>|<td a colspan/>|<b colspan>|<th>|</th>|<img>|\
        <img a/>|</img>|<![CDATA[1%]]>|< ";
    let noise = Vec::from_iter(NOISE.split('|'));
    let rng = &mut Rng::new(0);
    for (content_type, not_under) in [("text/html", ["<h2>", "<h4>"]), ("text/xml", ["<h1>", "<h3>"])] {
        let lead = json!({"from": "<p>", "item": "<tr>", "texts": 1, "digits": 3, "titles": 0,
            "pictures": ["<img>"], "subheadings": ["<th>", "<td colspan>", "<tr colspan>"], "not_under": not_under});
        let rig = Rig::new(
            json!({"content_type": content_type, "markup": [{"lead": lead, "row": "<tr>{funds}</tr>"}]}),
        );
        let mut proved = 0;
        for _ in 0..2000 {
            let between = String::from_iter((0..rng.below(7)).map(|_| noise[rng.below(noise.len())]));
            let figure = ["", "12", "123"][rng.below(3)];
            let page = format!("<p><tr>{figure}{between}<tr>$9,000</tr></html>");
            proved += usize::from(rig.verdict(page.as_bytes()).is_ok());
        }
        assert!((200..1800).contains(&proved), "{proved}");
    }
}

#[test]
fn the_readers_agree_with_the_interpreter_on_what_leads_to_a_row() {
    const NOISE: &str = "a|1| |<!--a-->|<h2>|<H2 a>|</h2>|<div>|</div>|<div/>|<div id>|<div ID=a k>|<div class>|\
        <div class='panel'>|<div class=\" card\tpanel \">|<div class=cards>|<div class=Panel>|<div id=panel/>|\
        <div k='a b'>|<div k=b class=card>|<div class=card/>|<div class='card'/>|<tr>|</tr>|<td>|<tbody x>|\
        <table class=a>|</table>|<b/>|<script>a</script>|<![CDATA[]]>|<![CDATA[]1]]>|</div a>|< ";
    let cards = |content_type: &str| {
        let lead = json!({"from": "<div k='b'>", "item": "<div class='card'>", "texts": 1, "titles": 1,
            "around": ["<div class='panel' id k>"]});
        let unit = json!({"lead": lead, "row": "<i>{funds}</i>"});
        Rig::new(json!({"content_type": content_type, "markup": [unit]}))
    };
    let noise = Vec::from_iter(NOISE.split('|'));
    let rng = &mut Rng::new(0);
    for (rig, start, row) in [
        (table(), "<h2>a", "<tr><td>a<td>$9,000</table></html>"),
        (cards("text/html"), "<div k=b>", "<i>$9,000</i></html>"),
        (cards("text/xml"), "<div k='b'>", "<i>$9,000</i>"),
    ] {
        let mut proved = 0;
        for _ in 0..1500 {
            let between = String::from_iter((0..rng.below(12)).map(|_| noise[rng.below(noise.len())]));
            proved += usize::from(rig.verdict(format!("{start}{between}{row}").as_bytes()).is_ok());
        }
        assert!((200..1300).contains(&proved), "{proved}");
    }
}
