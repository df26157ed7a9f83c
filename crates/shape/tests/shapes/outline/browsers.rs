//! Pages are cut where `html5ever` cuts them, with scripts on or off, or else refused.

use std::collections::BTreeSet;

use blindnotary_shape::outline::of_page;
use blindnotary_text::Charset;
use html5ever::tendril::TendrilSink;
use scraper::{Html, HtmlTreeSink, Node};
use serde_json::json;

use super::{Rig, all};
use crate::support::Rng;

/// Where a parser puts each numbered word of a page.
#[derive(Default)]
struct Parsed {
    /// In a text outside scripts and style sheets, or in a tag's or an attribute's name.
    seen: BTreeSet<String>,
    /// In a script, a style sheet or a comment.
    unseen: BTreeSet<String>,
}

fn words(text: &str) -> impl Iterator<Item = String> {
    text.split('w')
        .skip(1)
        .filter_map(|rest| rest.split_once('z')?.0.parse::<u32>().ok())
        .map(|it| it.to_string())
}

fn parsed(page: &str, scripting_enabled: bool) -> Parsed {
    let mut options = html5ever::ParseOpts::default();
    options.tree_builder.scripting_enabled = scripting_enabled;
    let html = html5ever::parse_document(HtmlTreeSink::new(Html::new_document()), options).one(page);
    let mut parsed = Parsed::default();
    for node in html.tree.nodes() {
        let parent = node.parent().and_then(|it| it.value().as_element()).map_or("", |it| it.name());
        match node.value() {
            // No browser of today shows what these hold as raw text.
            Node::Text(_) if ["iframe", "noembed", "noframes"].contains(&parent) => {}
            Node::Text(_) if parent == "noscript" && scripting_enabled => {}
            Node::Text(text) if ["script", "style"].contains(&parent) => parsed.unseen.extend(words(text)),
            Node::Text(text) => parsed.seen.extend(words(text)),
            Node::Comment(text) => parsed.unseen.extend(words(text)),
            Node::Element(it) => {
                parsed.seen.extend(it.attrs().map(|it| it.0).chain([it.name()]).flat_map(words))
            }
            _ => {}
        }
    }
    parsed
}

const NAMES: [&str; 30] = [
    "script",
    "script",
    "style",
    "style",
    "svg",
    "svg",
    "math",
    "title",
    "textarea",
    "xmp",
    "iframe",
    "noembed",
    "noframes",
    "noscript",
    "select",
    "template",
    "foreignObject",
    "desc",
    "mi",
    "annotation-xml",
    "div",
    "div",
    "p",
    "b",
    "font",
    "table",
    "td",
    "g",
    "col",
    "SCRIPT",
];

const JUNK: [&str; 26] = [
    "<!--",
    "-->",
    "--!>",
    "<!-->",
    "<!--->",
    "--",
    "-",
    "<![CDATA[",
    "]]>",
    "<",
    "</",
    ">",
    "<?",
    "<!",
    "\"",
    "'",
    "<a href=\"",
    "<a href='",
    "\">",
    "'>",
    "<a b=c",
    "/>",
    "=",
    " ",
    "<plaintext>",
    "<frameset>",
];

/// Markup that is mostly well nested, with numbered words between traps.
struct Soup {
    rng: Rng,
    words: u32,
}

impl Soup {
    fn piece(&mut self, depth: usize) -> String {
        let name = self.rng.choose(&NAMES);
        match self.rng.below(if depth == 0 { 9 } else { 20 }) {
            0 => self.rng.choose(&JUNK).to_owned(),
            1 => self.rng.choose(&["<%>", "</%>", "<%/>", "<%/>", "</% >", "<% "]).replace('%', name),
            2..=8 => {
                self.words += 1;
                format!("w{}z", self.words)
            }
            9 => format!("<!--{}-->", self.pieces(depth - 1)),
            10 => format!("<a href=\"{}\">a</a>", self.pieces(depth - 1)),
            _ => format!("<{name}>{}</{name}>", self.pieces(depth - 1)),
        }
    }

    fn pieces(&mut self, depth: usize) -> String {
        (0..1 + self.rng.below(3)).map(|_| self.piece(depth)).collect()
    }
}

#[test]
fn a_draft_holds_all_that_a_browser_shows() {
    let mut accepted = 0;
    let count = super::generate::cases(20_000);
    for seed in 0..count {
        let mut soup = Soup { rng: Rng::new(seed), words: 0 };
        // Whatever came before, the last script must be one, and the last word a text.
        let page = format!("{}<script><b>w0z</script>w9999z", soup.pieces(3));
        let Ok(outline) = of_page(page.as_bytes(), true, Charset::UTF_8) else { continue };
        accepted += 1;
        let held = BTreeSet::from_iter(words(&outline));
        for parsed in [true, false].map(|scripting| parsed(&page, scripting)) {
            assert!(parsed.seen.is_subset(&held), "a shown word is free: {page}");
            // A doctype or the like is a comment to a browser, and a constant here.
            let has_declaration = page.replace("<!--", "").contains("<!") || page.contains("<?");
            assert!(has_declaration || parsed.unseen.is_disjoint(&held), "an unseen word is held: {page}");
        }
    }
    assert!(accepted > count / 4, "{accepted}");
}

#[test]
fn nothing_in_a_default_slot_is_ever_shown() {
    let slots = [
        "<script>%</script>",
        "<style>%</style>",
        "<p><!--%--></p>",
        "<a href=\"%\"></a>",
        "<svg><style>%</style></svg>",
        "<svg><script>%</script></svg>",
        "<math><!--%--></math>",
        "<select><script>%</script></select>",
        "<template><col><script>%</script></template>",
        "<noscript><a href=\"%\"></a></noscript>",
        "<noscript><style>%</style></noscript>",
        "<iframe><!--%--></iframe>",
    ];
    for slot in slots {
        let outline = slot.replace("<!--%-->", "").replace('%', "{any}");
        let rig = Rig::new(&format!("{outline}<p>w0z</p>"), json!({}));
        let mut accepted = 0;
        for seed in 0..super::generate::cases(1000) {
            let page = slot.replace('%', &Soup { rng: Rng::new(seed), words: 0 }.pieces(2)) + "<p>w0z</p>";
            if rig.verdict(&page).is_ok() {
                accepted += 1;
                assert!([true, false].iter().all(|&it| parsed(&page, it).seen.iter().eq(["0"])), "{page}");
            }
        }
        assert!(accepted > 50, "{slot}");
    }
}

#[test]
fn after_a_skip_a_browser_is_in_step() {
    for name in ["div", "svg", "select", "noscript", "template"] {
        let rig =
            Rig::new(&format!("<{name}>{{skip}}</{name}><script>{{any}}</script><p>w9999z</p>"), json!({}));
        let mut accepted = 0;
        for seed in 0..super::generate::cases(2000) {
            let content = Soup { rng: Rng::new(seed), words: 0 }.pieces(3);
            let page = format!("<{name}>{content}</{name}><script><b>w0z</script><p>w9999z</p>");
            if rig.gets_through(page.as_bytes()) {
                accepted += 1;
                for parsed in [true, false].map(|scripting| parsed(&page, scripting)) {
                    assert!(parsed.unseen.contains("0") && parsed.seen.contains("9999"), "{page}");
                }
            }
        }
        assert!(accepted > 100, "{name}");
    }
}

#[test]
fn an_empty_style_sheet_in_svg_hides_no_debt() {
    for icon in ["<svg><style/></svg>", "<svg><script href=\"a.js\"/></svg>"] {
        let rig =
            Rig::new(&format!("{{rows debts}}<p>{{debt}}</p>{{end}}{icon}<style>{{any}}</style>"), all());
        rig.accepts(format!("<p>$120.00</p>{icon}<style>a</style>"));
        rig.refuses(format!("<p>$120.00</p>{icon}<p>$90,000.00</p><style>a</style>"));
    }
}
