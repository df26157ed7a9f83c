//! Seeds for templates of version 4, their pages, and their drafts.

use blindnotary_fuzz::{
    CODINGS, FIXTURE, NOW_MS, SEPARATOR,
    agreement::Readers,
    cases::{self, Case, TOKEN},
    compress,
};
use blindnotary_proof::fuzzing;
use blindnotary_shape::table::Fetch;

use crate::{Result, seed};

/// What an author says, a Content-Type, and two customers' pages.
const DRAFTS: [[&str; 4]; 7] = [
    [
        "name holder=Ada\namount funds=6000.50\nset funds.at_least=5000",
        "application/json",
        r#"{"n":"Ada","lien":null,"a":[{"k":"deposit","b":6000.50},{"k":"loan","b":9.10}],"m":{"x":[1]}}"#,
        r#"{"n":"Bob","lien":null,"a":[{"k":"deposit","b":12.25}],"m":{"y":[]}}"#,
    ],
    [
        "name holder=Ada\namount funds=$6,000.50\nset funds.at_least=5000",
        "text/html",
        "<html><title>B</title><script>a</script><p>Hi, Ada!</p><table><tr><td>Checking</td><td>$6,000.50</td></tr>\
         <tr><td>Loan</td><td>$9.00</td></tr></table></html>",
        "<html><title>B</title><script>b</script><p>Hi, Bob!</p><table><tr><td>Checking</td><td>$12.00</td></tr>\
         </table><p id=\"x\">New</p></html>",
    ],
    [
        "amount funds=6000.50\nset funds.at_least=5000",
        "text/html",
        r#"<h1>Bank</h1><script>window.d = {"b":6000.50,"c":"USD"};</script>"#,
        r#"<h1>Bank</h1><script>window.d = {"b":7.25,"c":"USD"};</script>"#,
    ],
    [
        "date day=2026-12-13\nset day.from=2026-10-01\namount pay=70.25\nset pay.sum_at_least=100",
        "application/xml",
        r#"<r><t id="1"><d>2026-12-13</d><a>70.25</a></t><t id="2"><d>2026-11-14</d><a>80.00</a></t></r>"#,
        r#"<r><t id="3"><d>2026-12-15</d><a>1.25</a></t><t id="4"><d>2026-11-16</d><a>2.00</a></t></r>"#,
    ],
    [
        "amount funds=6000.50\nset funds.at_least=5000",
        "text/csv",
        "Id,Sum\n1,6000.50\n3,1.00\n",
        "Id,Sum\n2,7.50\n",
    ],
    [
        "",
        "application/json",
        r#"{"count":2,"rows":[{"id":1,"on":"2025-02-21","memo":"a","sum":1.25},{"id":2,"on":"2025-02-22","memo":"b","sum":-3.50}]}"#,
        r#"{"count":1,"rows":[{"id":7,"on":"2025-03-21","memo":"c","sum":8.75}]}"#,
    ],
    [
        "",
        "text/csv",
        "Day;Text;Sum;Balance\n21.02.2025;a;1,25;11,25\n22.02.2025;b;-3,50;7,75\n",
        "Day;Text;Sum;Balance\n23.02.2025;c;2,25;4,25\n",
    ],
];

/// Fails if a seed has stopped being valid, since a fuzzer would then reach little.
pub fn write() -> Result {
    for (target, cases) in [("outlines", cases::outlines()), ("closed_json", cases::skeletons())] {
        for (number, Case { template, bodies }) in (0..).zip(cases) {
            let verdict = Readers::new(&template).ok_or("no readers")?.judge(bodies[0].as_bytes());
            verdict.map_err(|unmet| format!("{unmet}: {}", bodies[0]))?;
            seed(target, [&[number], bodies[0].as_bytes()].concat())?;
        }
    }
    for (number, Case { template, bodies }) in (0..).zip(cases::tables()) {
        let shape = template.shape().ok_or("no shape")?;
        let table = shape.table(0).ok_or("no table")?;
        let pages = bodies.iter().map(|body| table.read(shape, body.as_bytes()));
        let fetch = Fetch { time_ms: NOW_MS, is_account_given: false, is_chosen: false };
        assert_eq!(table.join(pages.collect::<std::result::Result<_, _>>()?, fetch).gaps, []);
        let bodies = Vec::from_iter(bodies.iter().map(|body| body.as_bytes()));
        seed("tables", [vec![number], bodies.join(&SEPARATOR)].concat())?;
    }
    (0..).zip(cases::all()).try_for_each(|(number, case)| of_responses(number, &case))?;
    for (number, coding) in (0..).zip(CODINGS) {
        for text in [DRAFTS.concat().concat().into_bytes(), b"a".into(), vec![0; 1 << 20]] {
            seed("inflate", [vec![number], compress(coding, &text)].concat())?;
        }
    }
    for (parts, coins) in DRAFTS.iter().flat_map(|parts| ["0", "1", "0012"].map(|coins| (parts, coins))) {
        let parts = Vec::from_iter([&coins].into_iter().chain(parts).map(|part| part.as_bytes()));
        seed("drafter", parts.join(&SEPARATOR))?;
    }
    Ok(())
}

/// The case's last page with a length, in chunks, and for a document compressed.
fn of_responses(number: u8, Case { template, bodies }: &Case) -> Result {
    let (text, body) = (template.to_json(), bodies[bodies.len() - 1].as_bytes());
    seed("closed_template", [text.as_bytes(), body].join(&SEPARATOR))?;
    let content_type = template.requests()[0].page_type().ok_or("no type")?;
    let head = format!("HTTP/1.1 200 OK\r\nContent-Type: {content_type}\r\nCache-Control: no-store\r\n");
    let sized = |headers: &str, body: &[u8]| {
        [format!("{head}{headers}Content-Length: {}\r\n\r\n", body.len()).as_bytes(), body].concat()
    };
    let chunk = format!("{head}Age: 0\r\nTransfer-Encoding: chunked\r\n\r\n{:x};a\r\n", body.len());
    let mut responses = vec![
        sized("Set-Cookie: s=k3X9v7m2Qa4\r\n", body),
        [chunk.as_bytes(), body, b"\r\n0\r\nT: 1\r\n\r\n"].concat(),
    ];
    if template.shape().is_some_and(|shape| shape.document(0).is_some()) {
        responses
            .extend(CODINGS.map(|it| sized(&format!("Content-Encoding: {it}\r\n"), &compress(it, body))));
    }
    seed("template", [text.as_bytes(), TOKEN.as_bytes(), b"", &responses[0]].join(&SEPARATOR))?;
    for (index, response) in responses.iter().enumerate() {
        seed("responses", [&[number], &response[..]].concat())?;
        // Some pages need a length.
        match fuzzing::plan_shaped(template, &[&FIXTURE.answering(template, response)], &[vec![0]]) {
            Err(_) if index == 1 => {}
            claim => seed("shaped_claim", claim.map_err(|error| format!("{error}: {text}"))?)?,
        }
    }
    Ok(())
}
