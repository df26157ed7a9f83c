//! Drafts from pages in other charsets, and from values with character references.

use blindnotary_text::Charset;

use crate::{HTML, ONE_REQUEST, Outcome, draft, draft_file, head};

const FUNDS: &str = "amount funds=6,120.50; set funds.at_least=5000; free rest";

/// A `layout` in a charset, with this title and amount.
fn page(layout: &str, charset: &str, title: &str, amount: &str) -> Vec<u8> {
    let text = layout.replace("TITLE", title).replace("SUM", amount).replace("CHARSET", charset);
    Charset::named(charset).unwrap().encode(&text).unwrap().into()
}

fn drafted(content_type: &str, (layout, charset): (&str, &str), title: &str, said: &str) -> Outcome {
    let [own, other] = ["6,120.50", "7,000.00"].map(|amount| page(layout, charset, title, amount));
    draft_file(ONE_REQUEST, content_type, &[&[&own, &other]], said)
}

#[test]
fn a_title_is_held_wherever_its_charset_is_named() {
    for (content_type, layout, said) in [
        ("text/html; charset=CHARSET", "<html><h2>TITLE</h2><p>SUM</p></html>", ""),
        ("text/html", "<html><head><meta charset=CHARSET></head><h2>TITLE</h2><p>SUM</p></html>", ""),
        ("text/html", "<html><h2>TITLE</h2><p>SUM</p></html>", "set charset=CHARSET"),
        ("text/xml", "<?xml version='1.0' encoding='CHARSET'?><r><a><k>TITLE</k><s>SUM</s></a></r>", ""),
    ] {
        for (charset, held, other) in
            [("windows-1251", "Вклады", "Кредиты"), ("gbk", "存款", "贷款"), ("latin1", "Épargne", "Èpargne")]
        {
            if (content_type, charset) == ("text/xml", "gbk") {
                continue;
            }
            let [content_type, said] = [content_type, said].map(|it| it.replace("CHARSET", charset));
            let drafted = drafted(&content_type, (layout, charset), held, &format!("{FUNDS}; {said}"));
            let accepts =
                |title| drafted.accepts(&head(&content_type), &page(layout, charset, title, "9,000.00"));
            assert_eq!((accepts(held), accepts(other)), (true, false), "{layout} in {charset}");
        }
    }
}

#[test]
fn a_page_that_is_not_in_its_charset_is_refused_and_never_guessed_at() {
    let layout = ("<h2>TITLE</h2><table><tr><td>SUM</td></tr></table>", "latin1");
    drafted(HTML, layout, "Épargne", FUNDS).fails("isn't valid UTF-8. If the bank names no charset");
    drafted("text/html; charset=utf-7", layout, "Savings", FUNDS).fails("utf-7");
}

#[test]
fn a_value_may_be_copied_from_the_source_or_from_the_screen() {
    let of = |name: &str, sum: &str| format!("<html><p class=n>{name}</p><b>&pound;{sum}</b></html>");
    let (own, other) = (of("&#138;ara O&#39;Neil", "6,120.50"), of("Bob", "7,000.00"));
    for (name, amount) in [("&#138;ara O&#39;Neil", "&pound;6,120.50"), ("Šara O'Neil", "£6,120.50")] {
        let said = format!("name holder={name}; amount funds={amount}; set funds.at_least=5000; free rest");
        draft(HTML, &[&own, &other], &said).judge(&[&of("Eve", "9,000.00")], &[&of("Eve", "9.00")]);
    }
}
