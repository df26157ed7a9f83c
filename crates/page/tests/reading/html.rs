//! Ids and CSS selectors against html5ever's own tokenizer and scraper's matching.

use blindnotary_http::tape::Tape;
use blindnotary_page::{Edition, Quantity, body::Page};
use proptest::{collection::vec, prelude::*, sample::select};
use scraper::{ElementRef, Html, Node, Selector};

use crate::{harness::*, pages::*};

/// The text of `element` without white space, and without that of elements which no one sees.
fn text(element: ElementRef) -> String {
    let is_seen = |child: &ElementRef| {
        let has = |element: &ElementRef, name| element.attr(name).is_some();
        let is_html = child.value().name.ns.ends_with("xhtml");
        let name = child.value().name();
        !(["noscript", "script", "style", "template", "title", "head"].contains(&name)
            || (is_html && (has(child, "hidden") || (name == "dialog" && !has(child, "open")))))
    };
    let is_folded = element.value().name() == "details" && element.attr("open").is_none();
    let summary = element.child_elements().find(|child| child.value().name() == "summary");
    let children =
        element.children().filter(|child| !is_folded || summary.is_some_and(|it| it.id() == child.id()));
    let texts = children.map(|child| match (child.value(), ElementRef::wrap(child)) {
        (Node::Text(text), _) if element.value().name.ns.ends_with("xhtml") => squeezed(text),
        (_, Some(child)) if is_seen(&child) => text(child),
        _ => String::new(),
    });
    texts.collect()
}

pub fn squeezed(text: &str) -> String {
    text.split_ascii_whitespace().collect()
}

/// The elements of the page in the tree's order, without those of templates.
fn elements(document: &Html) -> impl Iterator<Item = ElementRef<'_>> {
    let all = document.root_element().descendants().filter_map(ElementRef::wrap);
    all.filter(|element| !element.ancestors().any(|node| node.value().is_fragment()))
}

fn first_x(page: &str) -> Option<String> {
    elements(&Html::parse_document(page)).find(|element| element.attr("id") == Some("x")).map(text)
}

/// The text of each match of `selector`, or `None` for one that is refused.
pub fn each_match(content_type: &str, page: &str, selector: &str) -> Option<Vec<Option<String>>> {
    let mut tape = Tape::open(page.as_bytes());
    let kind = Page::new(content_type);
    let mut reader = kind.reader(&mut tape, Edition::LATEST);
    let selector = selector.parse().unwrap();
    let mut texts = Vec::new();
    for index in 0..=page.len() + 3 {
        match reader.select(&selector, Quantity::Any(index)).and_then(|found| reader.text(&found[0])) {
            Ok(text) => texts.push(Some(text)),
            Err(error)
                if ["none is number", "matches nothing"]
                    .iter()
                    .any(|end| error.to_string().contains(end)) =>
            {
                return Some(texts);
            }
            Err(_) => texts.push(None),
        }
    }
    None
}

proptest! {
    #![proptest_config(config(3000))]

    #[test]
    fn tidy_html_is_read_as_html5ever_reads_it(page in tidy(), lies in lies()) {
        let count = elements(&Html::parse_document(&page)).filter(|it| it.attr("id") == Some("x")).count();
        let read = |edition, quantity| {
            let texts = read_every_way(&page, &lies, reading_as(edition, quantity != Quantity::One && count > 1, HTML, &["#x"], quantity));
            texts.map(|texts| squeezed(&texts[0]))
        };
        prop_assert_eq!(read(Edition::LATEST, Quantity::One), first_x(&page).filter(|_| count == 1));
        prop_assert_eq!(read(Edition::LATEST, Quantity::Any(0)), first_x(&page));
        prop_assert_eq!(read(Edition::V2, Quantity::One), first_x(&page));
    }

    #[test]
    fn any_html_is_refused_or_read_as_html5ever_reads_it(page in soup(), lies in lies()) {
        let ours = read_every_way(&page, &lies, reading(HTML, &["#x"], Quantity::Any(0)));
        if let Some(ours) = ours {
            prop_assert_eq!(Some(squeezed(&ours[0])), first_x(&page));
        }
    }

    #[test]
    fn text_is_compares_an_elements_own_words(
        pieces in vec(select("a|b|ab|é| |\n|&#97;|&#32;|&eacute;|&|<!---->|<i>b</i>".split('|').collect::<Vec<_>>()), 0..6),
        wanted in select(vec!["", "a", "ab", "a b", "é", "aé b", "&a"]),
        lies in lies(),
    ) {
        let page = format!("<div id=d><p id=p>{}</p></div>", pieces.concat());
        let selector = format!("css:#d > p:own-text-is('{wanted}') >> @id");
        let ours = read_every_way(&page, &lies, reading(HTML, &[&selector], Quantity::Candidates)).unwrap();
        let document = Html::parse_document(&page);
        let paragraph = elements(&document).find(|element| element.attr("id") == Some("p")).unwrap();
        let own: String = paragraph.children().filter_map(|child| child.value().as_text().map(|text| &**text)).collect();
        prop_assert_eq!(!ours.is_empty(), own.split_ascii_whitespace().eq(wanted.split_ascii_whitespace()));
    }

    #[test]
    fn css_matches_what_scraper_matches(page in soup(), css in css(), index in 0..3usize, lies in lies()) {
        // Scraper matches as if no page had quirks, and unlike Chromium minds the case of SVG's names.
        let css = css.replace('A', "a");
        let page = format!("<!doctype html>{page}");
        let selector = format!("css:{css}");
        read_every_way(&page, &lies, reading(HTML, &[&selector], Quantity::Any(index)));
        read_every_way(&page, &lies, reading(HTML, &[&format!("{selector}:text-is('t') >> @class")], Quantity::All));
        let document = Html::parse_document(&page);
        let css = Selector::parse(&css).unwrap();
        let theirs: Vec<_> = elements(&document).filter(|element| css.matches(element)).map(text).collect();
        let Some(ours) = each_match(HTML, &page, &selector) else { return Ok(()) };
        prop_assert_eq!(ours.len(), theirs.len());
        for (ours, theirs) in ours.iter().zip(&theirs) {
            prop_assert!(ours.as_ref().is_none_or(|ours| squeezed(ours) == *theirs), "{ours:?} and {theirs:?}");
        }
    }
}
