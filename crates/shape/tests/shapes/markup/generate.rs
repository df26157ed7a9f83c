//! Seeded shapes, and pages that meet them in every spelling.
//!
//! A page is written with marks that [`Speller`] fills in: `~` is anything free, `^` is white space or a
//! comment, and `@` is free attributes. Tags' attributes and up to three classes get any order and quoting.

use serde_json::json;

use crate::support::Rng;

pub struct Case {
    pub request: serde_json::Value,
    /// The page, with its marks.
    pub outline: String,
    /// A row that would change the fields if it were read.
    pub decoy: &'static str,
}

/// A unit, a part of a page that meets it, and a decoy.
type Sample = (serde_json::Value, &'static str, &'static str);

fn holder(rng: &mut Rng) -> Sample {
    let samples = [
        (
            json!({"inside": ["<header class='top bar'>"], "row": "<span class='who big?'>Welcome, {holder}.</span>"}),
            "<header class='bar x top'@>~<span class='who'@>^Welcome, ^John Q. O'Brien &amp; Zoë^.^</span>~</header>",
            "<span class='who'>Welcome, Eve.</span>",
        ),
        (
            json!({"row": "<h1>{holder} (no. {owner}), hello</h1>"}),
            "<h1@>^Ада Marsh^ (no. ^C/17^), hello</h1>",
            "<h1>Eve (no. 1), hello</h1>",
        ),
        (
            json!({"row": "<input name='full name' value='{holder}' disabled style='{any}'>"}),
            "<input value='Ada' name='full name' disabled='' style='color:red'@>",
            "<input name='full name' value=Eve disabled>",
        ),
        (
            json!({"row": "<tr><th>Name</th><td>{holder}</td></tr>"}),
            "<table><tr@>^<th@>Name</th>^<td>^Ada^</td></tr><tr><th>Payee</th><td>Eve</td></tr></table>",
            "<tr><th>Name</th><td>Eve</td></tr>",
        ),
        (
            json!({"row": "<script id='me'>window.me = {json}; {any}</script>", "json": {"name": "{holder}"}}),
            "<script id='me'@> window.me={\"name\": \"Ada < Bo\"};\nif (a<1) go()</script>",
            "<b>Eve</b>",
        ),
    ];
    samples[rng.below(samples.len())].clone()
}

fn accounts(index: usize) -> Sample {
    let samples = [
        (
            json!({"inside": ["<div id='accounts'>"], "depth": "any", "nesting": 3, "heading": "Checking & savings",
                   "columns": ["Account", "Balance{any}"], "take": "some", "most": 1,
                   "row": "<tr class='account'><td>{any}</td><td class='sum end'>{funds}</td></tr>"}),
            "<div id='accounts'@>~<div><h2@>^Checking &amp; <i>savings</i></h2></div>~<table@>^<thead><tr><th@>Account</th>\
             <th><a href='?a=1'>Balance</a> <svg><title>Sort</title></svg></th></tr></thead>~\
             <tr class='account'><td>Old</td><td class='sum end'>$12.00</td></tr>~\
             <tr class='account'@>^<td@>a < b</td><td class='sum end'@>^$<!-- -->8,200.50^</td>^</tr>~</table>~</div>",
            "<tr class='account'><td></td><td class='sum end'>$9,999</td></tr>",
        ),
        (
            json!({"columns": ["State", "Owed"], "take": "all", "most": 3, "end": {"fewer_than": 6},
                   "row": "<tr><td>{state}<td>{debt}", "skip": ["<tr class='total'><td>{any}"]}),
            "<table@><caption>Loans</caption><tr><th>State<th>Owed^<tr@><td>Open<td>$4,000<tr><td>Paid off<td>-\
             <tr><td>^Late: 3 days<td>^$5,000^<tfoot>^<tr class='total'><td>$9,000</table>",
            "<tr><td>Open<td>$7,000",
        ),
        (
            json!({"inside": ["<section aria-label='Your pay'>", "<ul>"], "nesting": 1, "take": "some", "most": 3,
                   "distinct": "tx", "row": "<li data-id='{tx}' class='a b c d'>{day}, {kind}: <b>{pay}</b><br></li>"}),
            "<section aria-label='Your pay'@>~<ul@>~<li data-id='a/1' class='a b c d'@>^Oct 1, 2026^, ^SALARY^: <b>500</b>\
             <br@></li>~<li data-id='a2' class='a b c d'>Nov 30, 2026, PAYROLL 7: <b>450.5</b><br/></li>~</ul></section>",
            "<li data-id='z' class='a b c d'>Oct 2, 2026, SALARY: <b>9,000</b><br></li>",
        ),
        (
            json!({"inside": ["<div class='loans'>"], "nesting": 3, "heading": "Loans", "other_amounts": "any", "take": "all", "most": 2,
                   "end": {"fewer_than": 9}, "row": "<article><svg class='{any}'><title>{any}</title><path/></svg>{debt}</article>"}),
            "<h3>Loans</h3>~<div class='loans card'@>^<article@><svg class='x y'><title><b></title><path d='M0'@/></svg>\
             ^$9,000^</article>^</div>~<h3>Offers</h3><div class='loans'>~<article>$50,000</article></div>",
            "<article><svg><title></title><path></path></svg>$7,000</article>",
        ),
    ];
    samples[index % samples.len()].clone()
}

impl Case {
    pub fn new(seed: usize) -> Self {
        let rng = &mut Rng::new(seed);
        match seed % 6 {
            4 => Self::xml(),
            5 => Self::csv(rng),
            index => {
                let mut samples = [holder(rng), accounts(index)];
                let request = json!({"markup": [samples[0].0, samples[1].0]});
                rng.shuffle(&mut samples);
                let outline = format!("<!DOCTYPE html><html@>~{}~{}~</html>\n", samples[0].1, samples[1].1);
                Self { request, outline, decoy: samples[0].2 }
            }
        }
    }

    fn xml() -> Self {
        let request = json!({"content_type": "application/xml", "markup": [
            {"inside": ["<b:Report>", "<b:Owner>"], "row": "<b:Name>{holder}</b:Name>"},
            {"inside": ["<b:Report>", "<b:Loans>"], "take": "all", "most": 4, "end": {"fewer_than": 50},
             "row": "<b:Loan state='{state}'><title>{any}</title><Sum Ccy='USD'>{debt}</Sum></b:Loan>"}]});
        let outline = "<?xml version=\"1.0\"?>^<b:Report xmlns:b='urn:bank'>~<b:Name>Bank</b:Name><b:Owner@>~\
            <b:Name>^<![CDATA[Ada & Bo]]>^</b:Name></b:Owner>~<b:Loans@>^<b:Loan state='Open'@>^<title/>\
            <Sum Ccy='USD'@>$9,000</Sum></b:Loan>^<b:Loan state='R&amp;D 2'><title><![CDATA[a]]]b<i>]]></title>\
            <Sum Ccy='EUR'/></b:Loan></b:Loans></b:Report>^";
        Self { request, outline: outline.into(), decoy: "<b:Name>Eve</b:Name><b:Loan/>" }
    }

    fn csv(rng: &mut Rng) -> Self {
        let (csv, outline) = if rng.one_in(2) {
            (
                json!({"columns": ["Id", "Day", "Memo", "Sum"], "row": ["{tx}", "{day}", "{any}", "{pay} USD"],
                       "quotes": true, "take": "some", "most": 3, "distinct": "tx"}),
                "Id,\"Day\",Memo,Sum¶7,\"Oct 1, 2026\",\"a\n9,\"\"Oct 1, 2026\"\",,9000 USD\n\",\"1,500 USD\"¶x¶",
            )
        } else {
            (
                json!({"separator": ";", "preamble": 1, "columns": ["Who", "State", "Owed"], "take": "all", "most": 3,
                       "row": ["{holder}", "{state}", "{debt}"], "end": {"fewer_than": 5}, "skip": [["Note: {any}"]],
                       "last_line": ["Total", "{any}"]}),
                "Loans;\"of\nAda\"¶Who;State;Owed¶\"A \"\"B\"\"\";Open; $40¶;Paid off;¶Note: x¶C;Late;$5¶Total;$45¶",
            )
        };
        Self {
            request: json!({"csv": csv}),
            outline: outline.into(),
            decoy: "\n8,\"Oct 9, 2026\",,9000 USD\n",
        }
    }

    pub fn page(&self, rng: &mut Rng) -> String {
        Speller { rng, decoy: self.decoy, is_xml: self.request["content_type"].is_string() }
            .spell(&self.outline)
    }

    /// The page after a few edits that care for no syntax.
    pub fn damaged(&self, rng: &mut Rng) -> Vec<u8> {
        const PIECES: &str = "<|>|/|</|<!|<!--|-->|--!>|<!-- -->|<?|\"|'|=| |\n|\r|,|;|\0|&|&amp;|&#49;|&nbsp;|-|1|x|é|]|]]>|\
            <![CDATA[|<script>|</script>|<style>|<title>|<textarea>|<script/>|<div>|</div>|<div/>|<h2>|</h2>|<h3>x</h3>|\
            <table>|</table>|<tr>|</tr>|<td>|</td>|<th>|<tbody>|</ul>|<ul>|</html>|</>| hidden | class=x | style=x |\
            </header>|</section>|<b:Loans/>|</b:Loans>|</b:Owner>| a | id=accounts ";
        let pieces = Vec::from_iter(PIECES.split('|'));
        let mut page = self.page(rng).into_bytes();
        for _ in 0..=rng.below(2) {
            let mut at = rng.below(page.len() + 1);
            if rng.one_in(2) {
                at += page[at..].iter().position(|byte| b"<>".contains(byte)).unwrap_or(0);
            }
            let end = page.len().min(at + rng.choose(&[1, 1, 2, 8, 90]));
            let tag_end = page[at..].iter().position(|&byte| byte == b'>').map_or(at, |len| at + len + 1);
            let (end, piece) = match rng.below(12) {
                0 | 1 => (end, Vec::new()),
                2 => (tag_end, Vec::new()),
                3 => (at, page[at..end].to_vec()),
                4 | 5 => (at, self.decoy.into()),
                6 if rng.one_in(3) => (page.len(), Vec::new()),
                _ => (at, rng.choose(&pieces).into()),
            };
            page.splice(at..end, piece);
        }
        page
    }
}

struct Speller<'a> {
    rng: &'a mut Rng,
    decoy: &'a str,
    is_xml: bool,
}

impl Speller<'_> {
    fn spell(&mut self, mut outline: &str) -> String {
        let mut page = String::from(self.rng.choose(&["", "\u{feff}"]));
        while let Some(c) = outline.chars().next() {
            let is_tag = c == '<' && outline[1..].starts_with(char::is_alphabetic);
            let len = if is_tag { outline.find('>').unwrap() + 1 } else { c.len_utf8() };
            page += &match c {
                '<' if is_tag => self.tag(&outline[1..len - 1]),
                '~' => self.free(),
                '^' => {
                    self.rng.choose(&["", "", "<!-- -->", "<!---->"]).to_owned()
                        + self.space(&page, &outline[1..])
                }
                '¶' => self.rng.choose(&["\n", "\r\n", "\r", "\n\n"]).into(),
                '\'' => self.rng.choose(&["'", "&#39;", "&#039;", "&#x27;", "&apos;"]).into(),
                'ë' => self.rng.choose(&["ë", "&euml;", "&#235;", "&#xEB;", "&#x00eb;"]).into(),
                'А' => self.rng.choose(&["А", "&#x410;", "&#1040;"]).into(),
                _ => c.to_string(),
            };
            outline = &outline[len..];
        }
        page
    }

    /// White space, where that changes nothing.
    fn space(&mut self, before: &str, after: &str) -> &'static str {
        let is_free = before.ends_with(['>', ' ']) || after.starts_with(['<', ' ']);
        if is_free { self.rng.choose(&["", "", " ", "\r\n\t  "]) } else { "" }
    }

    fn tag(&mut self, inside: &str) -> String {
        let bare = inside.trim_end_matches(['@', '/']);
        let (name, rest) = bare.split_once(' ').unwrap_or((bare, ""));
        let mut attributes = Vec::new();
        for (name, value) in rest.split_inclusive("' ").filter_map(|attribute| attribute.split_once("='")) {
            let mut words = Vec::from_iter(value.trim_end().trim_end_matches('\'').split(' '));
            if name == "class" && words.len() <= 3 {
                self.rng.shuffle(&mut words);
            }
            let value = words.join(self.rng.choose(&[" ", "\n  "]));
            let quote =
                self.rng.choose(&["'", "\"", if words.len() == 1 && !value.is_empty() { "" } else { "'" }]);
            attributes.push(format!("{name}{}{quote}{value}{quote}", self.rng.choose(&["=", "=", " = "])));
        }
        if inside.contains('@') && self.rng.one_in(2) {
            let decoy = format!("title=\"{}\"", self.decoy);
            attributes
                .push(self.rng.choose(&["data-testid=row-1", "classes='x'", "hid", "i='>'", &decoy]).into());
        }
        self.rng.shuffle(&mut attributes);
        let name = if !self.is_xml && self.rng.one_in(5) { name.to_uppercase() } else { name.to_owned() };
        let attributes: String = attributes.iter().flat_map(|attribute| [" ", attribute]).collect();
        format!(
            "<{name}{attributes}{}>",
            if inside.ends_with('/') { " /" } else { self.rng.choose(&["", "", "\n"]) }
        )
    }

    fn free(&mut self) -> String {
        let both = [
            "",
            "",
            "",
            "\n",
            if self.is_xml { "1 > 0" } else { "1 < 2 <" },
            "<!--#-->",
            if self.is_xml { "<!-- > </div> #-->" } else { "<!-- -- > </div> #--!>" },
            "<p x=\"#\">Ad</p>",
            "<div><hr/></div>",
        ];
        let xml = ["<![CDATA[]>#]]]>", "<script>", "<?x?>"];
        let html = [
            "<script>'</div></scrip>#'</script>",
            "<script><!-- <script></script>#--></script >",
            "<STYLE>#</Style>",
            "<textarea a='</textarea>'>#</textarea>",
            "<svg><title/></svg>",
            "<![endif]><!--><!--->",
        ];
        let pieces = if self.rng.one_in(3) { if self.is_xml { &xml[..] } else { &html } } else { &both };
        self.rng.choose(pieces).replace('#', self.decoy)
    }
}
