//! What may stand beside an amount, on honest pages and on those that give it another sign or size.

use blindnotary_error::Result;
use blindnotary_http::tape::Tape;
use blindnotary_page::{
    Edition, PatternKind, Patterns, Quantity,
    amount::{Bounds, Spelling},
    body::Page,
};

use crate::harness::*;

/// In the pages, `@` is an amount with its currency and `#` one without. A page that starts with `|` is a row's cells.
pub const HONEST: &[&str] = &[
    "Balance: @",
    "Your balance is @.",
    "Available balance @ USD",
    "<span class=label>Balance</span>@",
    "<span class=no>Checking 1234</span>@",
    "Checking - @",
    "Checking — @",
    "Checking &bull; @",
    "Checking | @",
    "Checking &raquo; @",
    "Checking (1234) @",
    "Checking ••1234 @",
    "Savings &amp; Loans @",
    "Up-to-date balance @",
    "💰 Balance @",
    "Solde cr&eacute;dit&eacute; @",
    "Solde\u{a0}: # €",
    "Остаток # руб.",
    "Счёт-вклад #&nbsp;&#8381;",
    "残高 #円",
    "残高：#元",
    "잔액 # 원",
    "الرصيد &rlm;# ر.س",
    "$#",
    "US$#",
    "R$ #",
    "USD #",
    "Rs. #",
    "&#8377;#",
    "&pound;#",
    "+@",
    "# kr",
    "# zł",
    "# Kč",
    "#<span class=unit>EUR</span>",
    "# as of today",
    "@ as of 2027-01-05",
    "@ 2027-01-05",
    "@ a month",
    "@ - last month",
    "@ (as of today)",
    "@*",
    "@<sup>1</sup>",
    "@ <small>available</small>",
    "@ <a href=/x>Details</a>",
    "@ <span class=trend>▲ 2% today</span>",
    "@ <a href=/help><img src=q.png alt=Help></a>",
    "<img src=wallet.png alt=''>@",
    "<img src=wallet.png> Balance @",
    "<svg aria-hidden=true></svg> @",
    "<i class='icon wallet'></i> @",
    "<img src=wallet.png alt=Wallet> @",
    "<svg></svg> @ <img src=q.png alt=Help>",
    "<b id=b><span>5</span> <span>300,00 €</span></b>",
    "R #",
    "Plan A @",
    "Rs. #/-",
    "#,- kr",
    "@ &rsaquo;",
    "<div>💳</div><div>@</div><div>✓</div>",
    "<dl><dd>@<dt>ID</dl>",
    "|<td>@<td>No",
    "Checking, USD<br>@",
    "|<td>Checking<td>@<td>USD",
    "|<td>CD<td>@<td>-",
    "|<td>1<td>@<td>$<td>5",
    "|<td>05/01<td>@<td><a href=/x>Go</a>",
    "|<td>\n  Savings\n<td>\n  @\n<td>\n  2.5%\n",
    "<b id=b>$1,234<sup>.56</sup></b>",
    "<b id=b>$1,234.<small>56</small></b>",
    "<b id=b><span>$</span>1,234<span>.56</span></b>",
    "<b id=b>\n <span class=c>&#36;</span><span>1</span><span>,</span><span>234</span><span>.56</span>\n</b>",
    "<b id=b><span class=whole>5 300</span><span class=cents>,00 €</span></b>",
    "<b id=b>5 <!-- -->300,00&nbsp;<small>€</small></b>",
    "Balance <img src=sar.svg alt=''> #",
    "# <img src=sar.svg alt=Riyal> as of today",
    "@ <button>Pay</button>",
    "S&P 500 fund: @",
];

/// Honest pages that have the form of a misleading one, and so need their surroundings recorded.
pub const HONEST_AND_REFUSED: &[&str] = &[
    "@ available",
    "@ today.",
    "@ CR",
    "CD @",
    "RM#",
    "# TL",
    "# dollars",
    "<img src=wallet.png>@",
    "<b id=b><span class=n>5</span> <span class=n>300,00 €</span></b>",
    "|<td>@<td>OK",
];

pub const MISLEADING: &[&str] = &[
    "-@",
    "Balance: - @",
    "(@)",
    "[@]",
    "（@）",
    "&minus;@",
    "&#8211;@",
    "\u{fe63}@",
    "Now -USD #",
    "-$#",
    "<i class=s>-</i><u>@</u>",
    "DR @",
    "Balance: DR @",
    "Dr @",
    "DR $#",
    "<span class=s>DR</span>@",
    "△@",
    "残高▲#円",
    "Balance ▼ @",
    "&#9651;@",
    "&utri; @",
    "🔻@",
    "<i class=icon>\u{f068}</i>@",
    "<img src=minus.gif>@",
    "Balance: <img src=m.gif alt=minus> @",
    "@-",
    "@ -",
    "@ DR",
    "@&nbsp;OD today",
    "@ <i class=s>Dr</i>",
    "@ USD OD",
    "@ (D)",
    "@ ▼",
    "@ <span class=s>&#9660;</span>",
    "@ <img src=dr.gif alt=DR>",
    "# kr-",
    "@ overdrawn",
    "@ débiteur",
    "@ d&eacute;biteur",
    "@ &#1076;&#1086;&#1083;&#1075;",
    "@ долг",
    "# долг",
    "@ 欠款",
    "@ مدين",
    "#k",
    "#k in all",
    "#<span class=unit>k</span>",
    "# million",
    "1#",
    "1,#",
    "#,000",
    "#<span class=rest> 000</span>",
    "|<td>@<td>DR",
    "|<td><div>@</div><td><span class=s> DR. </span>",
    "|<td>(<td>@<td>)",
    "|<td>△<td>@",
    "<div>@</div><div>DR</div>",
    "<b id=b><small>5</small> 300,00 €</b>",
    "<b id=b><span style='vertical-align:super'>5</span>&nbsp;300,00 €</b>",
    "<b id=b><a href=#n>5 </a>300,00 €</b>",
    "Balance&#150;@",
    "@&#150; today",
    "-<img src=sar.svg alt=''>#",
    "<i>-</i> <img src=sar.svg alt=Riyal> #",
    "(<svg aria-hidden=true></svg>#)",
    "#<svg aria-hidden=true></svg>-",
    "# <img src=sar.svg alt=Riyal> DR",
    "@ <button>Pay</button> DR",
    "@ overdrawn <img src=q.png alt=''> <a href=/x>Help</a>",
    "# zł-",
    "# zł DR",
    "# руб.-",
    "# Ft DR",
    "# kr debet",
    "-руб. #",
    "-ر.س #",
    "@ - DR",
    "@ D&shy;R",
    "|<td>#<td>DR",
];

/// Misleading pages that have the form of an honest one, which only recorded surroundings refuse.
const MISLEADING_AND_READ: &[&str] = &[
    "Overdrawn by @",
    "@ <span class=s>overdrawn</span>",
    "@ in the red",
    "Dr #",
    "|<td><div>@</div><td><span class=s> Dr. </span>",
    "# € <img src=dr.gif>",
    "<svg><path d=M0></path></svg> $#",
    "D&nbsp;@",
    "#万",
    "<i class='icon minus'></i>@",
    "<span class=negative>@</span>",
    "<font color=red>@</font>",
    "|<td>@<td>Debit",
    "|<td>DR<td>@",
];

pub fn page(line: &str) -> String {
    let line = line.replace("&#", "\u{1}").replace("=#", "\u{2}").replace('@', "<b id=b>$1,234.56</b>");
    let line = line.replace('#', "<b id=b>6</b>").replace('\u{1}', "&#").replace('\u{2}', "=#");
    match line.strip_prefix('|') {
        Some(cells) => format!("<table><tr>{cells}</table>"),
        None => format!("<div>{line}</div>"),
    }
}

/// Bounds the amount of `page`, which must have these `surroundings` if there are any.
fn bounded(page: &str, edition: Edition, surroundings: &[&str]) -> impl Fn(&mut Tape) -> Result<()> + use<> {
    let examples = [("234", "$1,234.56"), ("300", "1 234,56 €")];
    let example = examples.into_iter().find(|(part, _)| !page.contains("b>6<") && page.contains(part));
    let bounds =
        Bounds::parse(Spelling::new(example.map(|it| it.1), None).unwrap(), Some("5"), None).unwrap();
    let surroundings = Patterns::parse(PatternKind::Surroundings, surroundings.iter().copied()).unwrap();
    move |tape| {
        let kind = Page::new(HTML);
        let mut reader = kind.reader(tape, edition);
        let mut found = reader.select(&"#b".parse()?, Quantity::One)?.remove(0);
        found.surroundings = surroundings.clone();
        reader.bound(&found, &bounds)
    }
}

fn is_read(line: &str, edition: Edition, surroundings: &[&str]) -> bool {
    let page = page(line);
    let read = bounded(&page, edition, surroundings);
    let is_read = read_every_way(&page, &vec![], &read).is_some();
    // A liar hides all text that a prover hasn't yet had to show.
    let mut plan = Tape::planning(page.as_bytes());
    let _ = read(&mut plan);
    assert_eq!(concluded(page.as_bytes(), &plan.hidden(), &read).is_some(), is_read, "{line}");
    is_read
}

#[test]
fn without_recorded_surroundings_a_mark_is_told_by_its_form() {
    let wrong = |lines: &[&'static str], edition, expected| {
        Vec::from_iter(lines.iter().copied().filter(|line| is_read(line, edition, &[]) != expected))
    };
    let none: [&str; 0] = [];
    assert_eq!(wrong(&[HONEST, MISLEADING_AND_READ].concat(), Edition::LATEST, true), none);
    assert_eq!(wrong(&[MISLEADING, HONEST_AND_REFUSED].concat(), Edition::LATEST, false), none);
}

#[test]
fn each_honest_page_fits_its_own_pattern_and_no_misleading_page_fits_any() {
    let honest = [HONEST, HONEST_AND_REFUSED].concat();
    let patterns = Vec::from_iter(honest.iter().map(|line| recorded(line).0));
    for (line, pattern) in honest.iter().zip(&patterns) {
        assert!(is_read(line, Edition::LATEST, &[pattern]), "{line} as {pattern}");
    }
    let patterns = Vec::from_iter(patterns.iter().map(String::as_str));
    for line in [MISLEADING, MISLEADING_AND_READ].concat() {
        assert!(!is_read(line, Edition::LATEST, &patterns), "{line}");
    }
}

#[test]
fn a_mark_is_told_in_the_pages_own_encoding() {
    for (label, honest, misleading) in [
        ("shift_jis", "残高 #円", "残高△#円"),
        ("euc-kr", "잔액 #원", "▼#원"),
        ("gbk", "余额：#元", "（#）"),
        ("windows-1251", "Остаток # руб.", "# долг"),
        ("windows-1252", "Solde crédité # €", "–#"),
    ] {
        for (line, expected) in [(honest, true), (misleading, false)] {
            let page = format!("<meta charset={label}>{}", page(line));
            let bytes = encoding_rs::Encoding::for_label(label.as_bytes()).unwrap().encode(&page).0;
            let read = bounded(&page, Edition::LATEST, &[]);
            assert_eq!(read_every_way(&bytes, &vec![], read).is_some(), expected, "{line}");
            let read = bounded(&page, Edition::LATEST, &[&recorded(honest).0]);
            assert_eq!(read_every_way(&bytes, &vec![], read).is_some(), expected, "{line}");
        }
    }
}

#[test]
fn a_picture_beside_a_shown_amount_only_keeps_it_from_meeting_a_bound() {
    for (line, may_lack_sign) in [("<img src=a.png>@", true), ("<img src=a.png> @", false)] {
        let kind = Page::new(HTML);
        let read = |tape: &mut Tape| kind.reader(tape, Edition::LATEST).get(&"#b".parse()?);
        assert_eq!(read_every_way(page(line), &vec![], read).unwrap().may_lack_sign, may_lack_sign);
    }
}

/// Bounds the amount of `line` as an example spells it, and checks that no hiding changes the outcome.
fn meets(line: &str, example: &str) -> bool {
    let page = page(line).replace("b>6<", "b>6.00<");
    let bounds = Bounds::parse(Spelling::new(Some(example), None).unwrap(), Some("5"), None).unwrap();
    let read = |tape: &mut Tape| {
        let kind = Page::new(HTML);
        let mut reader = kind.reader(tape, Edition::LATEST);
        let found = reader.select(&"#b".parse()?, Quantity::One)?;
        reader.bound(&found[0], &bounds).and_then(|()| reader.bound_sum(&found, &bounds))
    };
    read_with_each_byte_hidden(&page, read).is_some()
}

fn read_with_each_byte_hidden<T: PartialEq + std::fmt::Debug>(
    page: &str,
    read: impl Fn(&mut Tape) -> Result<T>,
) -> Option<T> {
    let truth = read_every_way(page, &vec![], &read);
    for (at, len) in (0..page.len()).flat_map(|at| [(at, 1), (at, 3)]) {
        let hidden = at..page.len().min(at + len);
        let conclusion = concluded(page.as_bytes(), &[hidden], &read);
        assert!(conclusion.is_none() || conclusion == truth, "{page}: {conclusion:?} with {at} hidden");
    }
    truth
}

#[test]
fn an_example_names_the_word_or_picture_beside_an_amount_and_admits_no_other() {
    let honest = [
        ("@ available", "$1,234.56 available"),
        ("@ today.", "$1,234.56 today"),
        ("Balance: @&nbsp;CR", "$1,234.56 CR"),
        ("@ <span class=s>Cr</span>", "$1,234.56 Cr"),
        ("12-month CD @", "CD $1,234.56"),
        ("RM#", "RM 1,234.56"),
        ("Baki: RM # CR", "RM 1,234.56 CR"),
        ("# TL", "1,234.56 TL"),
        ("# dollars", "1,234.56 dollars"),
        ("# рублей", "1,234.56 рублей"),
        ("# Euro&nbsp;verf&uuml;gbar", "1,234.56 Euro verfügbar"),
        ("$#", "$1,234.56"),
        ("USD <b id=b>USD 7.00</b>", "USD 1,234.56"),
        ("|<td>@<td>OK", "$1,234.56 OK"),
        ("<img src=wallet.png>@", "{wallet.png}$1,234.56"),
        ("<b id=b><img src=w.png alt=Wallet>$7.00</b>", "{Wallet}$1,234.56"),
        ("<b id=b><svg></svg>$7.00</b>", "{svg}$1,234.56"),
    ];
    for (line, example) in honest {
        assert!(meets(line, example), "{line}");
    }
    for (line, example) in [
        ("@ overdrawn", "$1,234.56 available"),
        ("@ available DR", "$1,234.56 available"),
        ("@ availableDR", "$1,234.56 available"),
        ("-@ available", "$1,234.56 available"),
        ("(@ CR)", "$1,234.56 CR"),
        ("@ DR", "$1,234.56 CR"),
        ("@", "$1,234.56 CR"),
        ("@ CR-", "$1,234.56 CR"),
        ("@ H&eacute;", "$1,234.56 H"),
        ("|<td>@ CR<td>DR", "$1,234.56 CR"),
        ("|<td>@<td>CR DR", "$1,234.56 CR"),
        ("-RM#", "RM 1,234.56"),
        ("RM -#", "RM 1,234.56"),
        ("RM <b id=b>-7.00</b>", "RM 1,234.56"),
        ("DR RM #", "RM 1,234.56"),
        ("MX$#", "$1,234.56"),
        ("#-", "1,234.56-"),
        ("#&minus;", "1,234.56−"),
        ("[#]", "[1,234.56]"),
        ("<img src=minus.png>@", "{wallet.png}$1,234.56"),
        ("-<img src=wallet.png>@", "{wallet.png}$1,234.56"),
        ("<b id=b><img src=w.png><img src=minus.png>$7.00</b>", "{w.png}$1,234.56"),
    ] {
        assert!(!meets(line, example), "{line}");
    }
}

#[test]
fn a_shown_amount_comes_with_the_short_mark_beside_it() {
    for (line, text) in [
        ("@ CR", Some("$1,234.56 CR")),
        ("@&nbsp;DR today", Some("$1,234.56 DR")),
        ("@ H", Some("$1,234.56 H")),
        ("@ <i>Cr</i>", Some("$1,234.56 Cr")),
        ("Ann's CD @", Some("CD $1,234.56")),
        ("RM<b id=b> 6.00 </b>", Some("RM6.00")),
        ("|<td>@<td> US ", Some("$1,234.56 US")),
        ("|<td>@<td>No", Some("$1,234.56")),
        ("@ USD", Some("$1,234.56")),
        ("@ In total", Some("$1,234.56")),
        ("-RM @", None),
        ("@ CR-", None),
        ("(@ CR)", None),
    ] {
        let kind = Page::new(HTML);
        let read = |tape: &mut Tape| Ok(kind.reader(tape, Edition::LATEST).get(&"#b".parse()?)?.text);
        assert_eq!(read_with_each_byte_hidden(&page(line), read).as_deref(), text, "{line}");
    }
    let page = page("Ann's CD @");
    let mut plan = Tape::planning(page.as_bytes());
    Page::new(HTML).reader(&mut plan, Edition::LATEST).get(&"#b".parse().unwrap()).unwrap();
    assert_eq!(&page[plan.hidden().remove(0)], "Ann's");
}

#[test]
fn a_word_that_parts_the_two_examples_is_never_left_outside_unread() {
    for (line, example, negative, expected) in [
        ("@ <span class=n>overdrawn</span>", "$1,234.56", "$1,234.56 overdrawn", None),
        ("Overdrawn by @", "$1,234.56", "Overdrawn by $1,234.56", None),
        ("&Uuml;berzogen um @", "$1,234.56", "Überzogen um $1,234.56", None),
        ("&#79;verdr&#x0061;wn: @", "$1,234.56", "Overdrawn by $1,234.56", None),
        ("Over&shy;drawn by @", "$1,234.56", "Overdrawn by $1,234.56", None),
        ("Долг @", "$1,234.56", "долг $1,234.56", None),
        ("&#x434;&#1086;&#x43B;&#x433;: @", "$1,234.56", "долг $1,234.56", None),
        ("Доход&nbsp;@", "$1,234.56", "долг $1,234.56", Some(true)),
        ("Montant d&ucirc; @", "$1,234.56", "dû $1,234.56", None),
        ("@ <i class=n>o/d now</i>", "$1,234.56", "$1,234.56 O/D", None),
        ("Debit&nbsp; balance: @", "$1,234.56", "Debit balance $1,234.56", None),
        ("Available balance @", "$1,234.56", "Debit balance $1,234.56", Some(true)),
        ("Credit card balance @", "$1,234.56", "Credit balance $1,234.56", Some(true)),
        ("Credit card @", "$1,234.56", "$1,234.56 credit", Some(true)),
        ("|<td>@<td>Dr", "$1,234.56", "$1,234.56 Dr", None),
        ("|<td>@<td>Drawn", "$1,234.56", "$1,234.56 Dr", Some(true)),
        ("Paid by Ann: @", "$1,234.56", "Overdrawn by $1,234.56", Some(true)),
        ("Now: <b id=b>Overdrawn by $7.00</b>", "$1,234.56", "Overdrawn by $1,234.56", Some(false)),
        // Without its word, this amount would be negative.
        ("Owed @", "Owed $1,234.56", "$1,234.56", Some(true)),
        ("Now @", "Owed $1,234.56", "$1,234.56", Some(false)),
    ] {
        let spelling = Spelling::new(Some(example), Some(negative)).unwrap();
        let kind = Page::new(HTML);
        let outcomes = [(Some("5"), None), (None, Some("5"))].map(|(least, most)| {
            let bounds = Bounds::parse(spelling.clone(), least, most).unwrap();
            let read = |tape: &mut Tape| {
                let mut reader = kind.reader(tape, Edition::LATEST);
                let found = reader.select(&"#b".parse()?, Quantity::One)?;
                reader.bound(&found[0], &bounds)
            };
            read_with_each_byte_hidden(&page(line), read).is_some()
        });
        assert_eq!(outcomes, expected.map_or([false; 2], |is_large| [is_large, !is_large]), "{line}");
    }
}

#[test]
fn an_example_names_one_picture_only() {
    for line in
        ["<svg></svg><svg></svg>@", "<svg></svg>@<svg></svg>", "<svg></svg><b id=b><svg></svg>$7.00</b>"]
    {
        assert!(!meets(line, "{svg}$1,234.56"), "{line}");
    }
    assert!(meets("<svg></svg>@", "{svg}$1,234.56") && meets("@<svg></svg>", "{svg}$1,234.56"));
}

#[test]
fn an_amount_that_is_shown_meets_no_bound_that_a_lone_word_would_refuse() {
    for (line, may_meet) in
        [("@ overdrawn", false), ("@ ＤＲ", false), ("@ as of today", true), ("@ USD", true), ("@ ", true)]
    {
        let (page, kind) = (page(line), Page::new(HTML));
        let value = |tape: &mut Tape| kind.reader(tape, Edition::LATEST).get(&"#b".parse()?);
        let mut plan = Tape::planning(page.as_bytes());
        assert_eq!(value(&mut plan).unwrap().text, "$1,234.56");
        assert!(
            !page.contains("overdrawn") || plan.hidden().iter().any(|it| &page[it.clone()] == "overdrawn")
        );
        assert_eq!(
            concluded(page.as_bytes(), &plan.hidden(), value).unwrap().may_lack_sign,
            !may_meet,
            "{line}"
        );
        for hidden in (0..page.len()).flat_map(|at| [1, 3, 10].map(|len| at..page.len().min(at + len))) {
            let conclusion = concluded(page.as_bytes(), &[hidden], value);
            assert!(may_meet || conclusion.is_none_or(|it| it.may_lack_sign), "{line}");
        }
    }
}
