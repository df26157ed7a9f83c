//! The text of the pages. Nothing that a client sends appears in any of them.

use crate::account::{Account, money};
use crate::{Charset, GRAPHQL_QUERY, Login, Style};

const CSS: &str = "body{margin:0;font:16px/1.5 system-ui;background:#f2f5f8;color:#14283c}\
header{padding:1em 2em;background:#0b3a5b;color:#fff;font-weight:700}\
main{max-width:34em;margin:2em auto;padding:1em 2em 2em;background:#fff;border-radius:12px}\
b{font-size:1.8em}table,input,button{width:100%;box-sizing:border-box;font:inherit}\
td{padding:.4em 0;border-top:1px solid #dde}td+td+td{text-align:right}";
const FORM_CSS: &str = "<style>input,button{margin:.2em 0 1em;padding:.6em;border:1px solid #9ab;border-radius:6px}\
button{background:#0b6b8a;color:#fff;border:0;cursor:pointer}</style>";
const FOOT: &str = "</main></body></html>\n";

const JSON_DECOYS: &str = r#""memo":"\",\"balance\": 999999,\"name\":\"Mallory","referrer":{"name":"Mallory","accounts":[{"balance":999999}]},"holds":[],"limits":[[],[500,[1000]]],"#;
const HTML_DECOYS: &str = r#"<!-- <b id="balance">999999</b> --><script>const t='<b id="balance">999999</b>'</script><p title='<b id="balance">999999</b>'>&lt;b id="balance"&gt;999999&lt;/b&gt;</p>"#;

fn top(title: &str) -> String {
    format!(
        "<!doctype html><html lang=\"en\"><head><meta name=\"viewport\" content=\"width=device-width\">\
         <title>{title} | Harbor Savings</title><style>{CSS}</style></head>\
         <body><header>&#9875; Harbor Savings</header><main>"
    )
}

pub(crate) fn notice(title: &str, text: &str) -> String {
    format!("{}<h1>{title}</h1><p>{text}</p>{FOOT}", top(title))
}

pub(crate) fn login() -> String {
    format!(
        "{}{FORM_CSS}<h1>Log in</h1><p>This bank is for testing. Log in as ann, who has money, or bob, who has little. \
         Any other name opens a new account.</p>\
         <form method=\"post\" action=\"/login\"><label>User name<input name=\"user\" value=\"demo\"></label>\
         <label>Password<input name=\"password\" type=\"password\" value=\"demo\"></label>\
         <button>Log in</button></form>{FOOT}",
        top("Log in")
    )
}

pub(crate) fn app() -> String {
    let script = include_str!("app.js").replace("GRAPHQL_QUERY", &format!("{GRAPHQL_QUERY:?}"));
    format!(
        "{}{FORM_CSS}{}<script type=\"module\">{script}</script>{FOOT}",
        top("Online banking"),
        include_str!("app.html")
    )
}

pub(crate) fn summary(login: &Login) -> String {
    let row = |account: Account| {
        let class = format!("{} {}", account.kind, account.currency).to_lowercase();
        format!("<tr class=\"{class}\"><td>{}, {}<td>{}", account.kind, account.currency, account.spelled())
    };
    let rows: String = login.shuffled_accounts().into_iter().map(row).collect();
    format!("{}<h1>{}</h1><table>{rows}</table>{FOOT}", top("Summary"), escaped(&login.name))
}

fn escaped(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}

pub(crate) fn json(login: &Login, style: &Style) -> Vec<u8> {
    let Login { name, balance, savings, number, .. } = login;
    let decoys = if style.decoys { JSON_DECOYS } else { "" };
    let branch = branch(style.charset, |c| match c {
        c if style.charset != Charset::Escaped => c.into(),
        c => c.encode_utf16(&mut [0; 2]).iter().map(|unit| format!("\\u{unit:04x}")).collect(),
    });
    let further = login.second_checking().map(|account| {
        let balance = money(account.cents);
        format!(r#",{{"number":"{number}-2","type":"checking","currency":"USD","balance":{balance}}}"#)
    });
    let further = further.unwrap_or_default();
    let top = format!(
        r#"{{{decoys}"name":"{name}","branch":"{branch}","accounts":[{{"number":"{number}","type":"checking","currency":"USD","balance":{balance}}},{{"number":"{number}-S","type":"savings","currency":"USD","balance":{savings}}}{further}],"transactions":["#
    );
    let rows = login.transactions().enumerate().map(|(i, row)| {
        let comma = if i == 0 { "" } else { "," };
        format!(r#"{comma}{{"date":"{}","payee":"{}","amount":{}}}"#, row.date, row.payee, row.amount)
    });
    fill(&top, rows, "]}", style)
}

pub(crate) fn html(login: &Login, style: &Style) -> Vec<u8> {
    let Login { name, balance, savings, number, .. } = login;
    let name = escaped(name);
    let decoys = if style.decoys { HTML_DECOYS } else { "" };
    let branch = branch(style.charset, |c| match c {
        '&' => "&amp;".into(),
        c if style.charset != Charset::Escaped => c.into(),
        'è' => "&egrave;".into(),
        c => format!("&#x{:x};", u32::from(c)),
    });
    let top = format!(
        "{}{decoys}<h1 id=\"name\">{name}</h1><p>Account {number} at <span id=\"branch\">{branch}</span></p>\
         <p>Checking, USD<br><b id=\"balance\">{balance}</b></p>\
         <p>Savings, USD<br><b id=\"savings\">{savings}</b></p><h2>Recent activity</h2><table>",
        top("Your accounts")
    );
    let rows = (login.transactions())
        .map(|row| format!("<tr><td>{}</td><td>{}</td><td>{}</td></tr>", row.date, row.payee, row.amount));
    fill(&top, rows, &format!("</table>{FOOT}"), style)
}

fn branch(charset: Charset, special: impl Fn(char) -> String) -> String {
    charset.branch().chars().map(|c| if c.is_ascii() && c != '&' { c.into() } else { special(c) }).collect()
}

/// As many rows as the size has room for, then spaces. Without a size, eight rows.
fn fill(top: &str, rows: impl Iterator<Item = String>, bottom: &str, style: &Style) -> Vec<u8> {
    let mut page = style.charset.encode(top);
    match style.size {
        None => page.extend(rows.take(8).flat_map(String::into_bytes)),
        Some(size) => {
            let room = size.saturating_sub(bottom.len()).max(page.len());
            for row in rows {
                if page.len() + row.len() > room {
                    break;
                }
                page.extend(row.as_bytes());
            }
            page.resize(room, b' ');
        }
    }
    page.extend(bottom.as_bytes());
    page
}
