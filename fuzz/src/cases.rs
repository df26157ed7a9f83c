//! Templates of version 4, each with pages that meet it. A target's first byte picks one.

use blindnotary_proof::Template;
use serde_json::{Value, json};

/// The login in every request.
pub const TOKEN: &str = "Zk3xQ9vB7mT2pL8wR5nC";

/// A template with one request, and the bodies of its pages.
pub struct Case {
    pub template: Template,
    pub bodies: Vec<&'static str>,
}

impl Case {
    /// The template has those of the usual fields that `request` names.
    fn new(content_type: &str, mut request: Value, bodies: &[&'static str]) -> Self {
        let like = if request.get("json").is_some() { "1234.56" } else { "$1,234.56" };
        let mut fields = json!({
            "holder": {"type": "name", "show": true},
            "funds": {"type": "amount", "like": like, "at_least": "5000"},
            "debt": {"type": "amount", "like": like, "sum_at_most": "1000"},
            "pay": {"type": "amount", "like": like, "sum_at_least": "9000"},
            "tx": {"type": "id", "pattern": "t[0-9]+"},
            "day": {"type": "date", "like": "12/31/2026", "from": "2025-10-01"},
            "kind": {"type": "word", "take": ["SALARY"]}});
        fields
            .as_object_mut()
            .unwrap()
            .retain(|name, _| request.to_string().contains(&format!("{{{name}}}")));
        request.as_object_mut().unwrap().entry("url").or_insert("https://harbor.test/me".into());
        request["headers"] = json!({"Authorization": "Bearer {{token}}"});
        request["content_type"] = content_type.into();
        let text =
            json!({"version": 4, "holes": {"token": "random"}, "requests": [request], "fields": fields});
        let template = Template::parse(&text.to_string()).unwrap_or_else(|error| panic!("{error}: {text}"));
        Self { template, bodies: bodies.into() }
    }
}

/// Pages of HTML, XML and CSV.
pub fn outlines() -> Vec<Case> {
    let one = json!({"accounts": {"take": "one"}});
    let all = json!({"debts": {"take": "all", "most": 4, "end": {"fewer_than": 6}}});
    let some = json!({"pays": {"take": "some", "most": 3, "distinct": "tx"}});
    let outline = |text: &str, lists: &Value| json!({"outline": [text], "lists": lists});
    let accounts = r#"<html><head><title>Bank</title><script src="{any}">{any}</script></head><body>
        <nav>{skip}</nav><p>Hi, {holder}!</p>{maybe}<p class="n">Closed {date 12/31/2026}</p>{end}<table>
        {rows accounts}<tr class="{one of odd|even}"><td>{text but Total}</td><td>{funds}</td></tr>
        {or}<tr class="loan"><td>{text}</td><td>{like funds}</td></tr>{end}</table></body></html>"#;
    let pays = "<ul>{rows pays}<li><b>{tx}</b><i>{day}</i><u>{kind}</u><s>{pay}</s></li>{end}</ul>";
    let debts = r#"<r><n>{holder}</n>{rows debts}<d k="{digits}"><m>{text}</m><a>{debt}</a></d>{end}</r>"#;
    let csv_accounts = "<tr><td>Holder</td><td>{holder}</td></tr>
        {rows accounts}<tr><td>{text}</td><td></td><td>{funds}</td></tr>{end}";
    let csv_debts = "<tr><td>Owed</td><td>Kind</td></tr>{rows debts}<tr><td>{debt}</td><td>loan</td></tr>
        {or}<tr><td>{like debt}</td><td>savings</td></tr>{end}<tr><td>End of list</td></tr>";
    let script = json!({"outline": ["<h1>{holder}</h1><script>{json}</script><p>USD</p>"],
        "guard": "window.data = {json};", "lists": {"/a": {"take": "one"}},
        "json": {"lien": null, "a": [{"memo": "{value}", "sum": "{funds}"}]}});
    vec![
        Case::new("text/html", outline(accounts, &one), &[ACCOUNTS]),
        Case::new("text/html", outline(pays, &some), &[PAYS]),
        Case::new("text/html", script, &[SCRIPT]),
        Case::new("application/xml", outline(debts, &all), &[DEBTS]),
        Case::new("text/csv", outline(csv_accounts, &one), &[CSV_ACCOUNTS]),
        Case::new(
            "text/csv",
            outline(csv_debts, &all),
            &["Owed,Kind\n$70.00,loan\n$9.00,savings\nEnd of list\n"],
        ),
    ]
}

const ACCOUNTS: &str = r#"<html><head><title>Bank</title><script src="a.js">b<c</script></head><body>
<nav><a>x</a><svg><g/></svg></nav><p>Hi, Ada!</p><!-- c --><table><tr class="loan"><td>Car</td><td>$9,000.00</td></tr>
<tr class="odd"><td>A &amp; B</td><td>$5,000.50</td></tr><tr class="even"><td>Total</td><td>$7,000.00</td></tr>
</table></body></html>"#;
const PAYS: &str = "<ul><li><b>t1</b><i>10/02/2025</i><u>SALARY</u><s>$4,600.00</s></li>\
    <li><b>t2</b><i>11/02/2025</i><u>SALARY</u><s>$4,600.00</s></li>\
    <li><b>t3</b><i>09/02/2025</i><u>GIFT</u><s>$9,600.00</s></li></ul>";
const SCRIPT: &str = r#"<h1>Ada</h1><script>window.data = {"lien":null,"a":[{"memo":"a < b","sum":1},{"sum":6000}]};</script><p>USD</p>"#;
const DEBTS: &str =
    r#"<r><n>Ada</n><d k="1"><m>a</m><a>$600.00</a></d><d k="22"><m></m><a>$399.00</a></d></r>"#;
const CSV_ACCOUNTS: &str =
    "Holder,\"Ada\"\r\n\"Rent, \"\"old\"\" <3\",,$12.00\r\nTrip,\"\",\"$6,000.00\"\r\n";

/// Pages of closed JSON.
pub fn skeletons() -> Vec<Case> {
    let account = json!({"json": {"n": "{holder}", "b": "{funds}", "c": "USD", "memo": "{value}", "lien": null,
        "loans": [], "tags": ["{value}", "{more}"], "rates": {"{value}": "{value}"}, "menu": "{skip}",
        "branch": {"{or}": [null, "{absent}", {"closed": false}]}}});
    let pays = json!({"json": {"r": [{"id": "{tx}", "on": "{day}", "k": "{kind}", "sum": "{pay}"}]},
        "lists": {"/r": {"take": "some", "most": 3, "distinct": "tx"}}});
    let debts = json!({"json": {"d": [{"memo": "{value}", "sum": "{debt}"}]},
        "lists": {"/d": {"take": "all", "most": 4, "end": {"fewer_than": 6}}}});
    let pages = [
        r#"{"n":"Ada","b":5000.5,"c":"USD","memo":"\u00e9","lien":null,"loans":[],"tags":["a",2],"rates":{"E":0.9},
            "menu":{"a":[{"b":1}]},"branch":{"closed":false}}"#,
        r#"{"r":[{"id":"t1","on":"10/02/2025","k":"SALARY","sum":4600},{"id":"t3","on":"10/02/2025","k":"GIFT","sum":9600},
            {"id":"t2","on":"11\/02\/2025","k":"SALARY","sum":"4600.00"}]}"#,
        r#"{"d":[{"memo":"a","sum":600},{"sum":399.5}]}"#,
    ];
    let requests = [account, pays, debts].into_iter().zip(pages);
    requests.map(|(request, page)| Case::new("application/json", request, &[page])).collect()
}

/// Tables that end by a count, by a cursor, and by being short.
pub fn tables() -> Vec<Case> {
    let url = "https://harbor.test/tx?from=2025-01-01&to=2025-03-31";
    let request = |url: &str, pages: Value, key: &str| {
        let row = json!({"id": "{id}", "on": "{date}", "memo": "{memo}", "sum": "{amount}"});
        let table = json!({"json": {"of": "{account}", key: format!("{{{key}}}"), "rows": [row]},
            "from": "2025-01-01", "to": "2025-03-31", "dates": {"like": "2026-12-31"}, "amounts": {"like": "1234.56"}});
        json!({"url": url, "pages": pages, "document": "Transactions", "table": table})
    };
    let by_cursor = json!({"most": 4, "cursor": "next", "url": "https://harbor.test/tx?after={{next}}"});
    let row = json!({"Day": "{date}", "Text": "{memo}", "Out": "{debit}", "In": "{amount}", "Balance": "{balance}"});
    let csv = json!({"document": "Transactions", "length_counts_bytes": true, "table": {
        "csv": {"above": [["Account", "{account}"]], "rows": [row]}, "separator": ";", "fewer_than": 5,
        "dates": {"like": "31.12.2026"}, "amounts": {"like": "1.234,56"}}});
    let counted = [
        r#"{"of":"A","count":2,"rows":[{"id":1,"on":"2025-02-01","memo":"a\n","sum":"100.00"}]}"#,
        r#"{"of":"A","count":2,"rows":[{"id":2,"on":"2025-02-02","memo":null,"sum":-35}]}"#,
    ];
    let followed = [
        r#"{"of":"A","next":"c1","rows":[{"id":1,"on":"2025-02-01","memo":"a","sum":1e2}]}"#,
        r#"{"of":"A","next":null,"rows":[{"id":"b","on":"2025-02-02","sum":-35.5}]}"#,
    ];
    let file = "Account;A\r\n\r\nDay;Text;Out;In;Balance;\r\n01.02.2025;\"a; \"\"b\"\"\";;1.000,00;1.100,00;\r\n\
                02.02.2025;Fee;35,00;;1.065,00;\r\n";
    vec![
        Case::new("application/json", request(&format!("{url}&p={{{{page}}}}"), 4.into(), "count"), &counted),
        Case::new("application/json", request(url, by_cursor, "next"), &followed),
        Case::new("text/csv", csv, &[file]),
    ]
}

/// All of those, and a PDF.
pub fn all() -> Vec<Case> {
    let pdf = "%PDF-1.4\n4 0 obj<</Filter /ASCII85Decode>>stream\nGarg^;:(-A2Qd=m~>\nendstream endobj\n\
               5 0 obj<<>>stream\nBT [(a)-20(\\071b)15<FEFF0063>]TJ ET\nendstream endobj\n%%EOF\n";
    let pdf = Case::new("application/pdf", json!({"document": "Statement"}), &[pdf]);
    [outlines(), skeletons(), tables(), vec![pdf]].into_iter().flatten().collect()
}
