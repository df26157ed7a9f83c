//! What each kind of search costs a verifier.

use blindnotary_http::tape::{Effort, Tape};
use blindnotary_page::{
    Edition, Quantity,
    amount::{Bounds, Spelling},
    body::Page,
};

/// What a verifier spends to find each selector's match, and to bound it.
fn effort(
    edition: Edition,
    content_type: &str,
    page: &str,
    selectors: &[&str],
    bounds: Option<&Bounds>,
) -> u64 {
    let kind = Page::new(content_type);
    let read = |tape: &mut Tape| {
        let mut reader = kind.reader(tape, edition);
        for selector in selectors {
            let found = reader.select(&selector.parse().unwrap(), Quantity::One).unwrap();
            bounds.iter().for_each(|bounds| reader.bound(&found[0], bounds).unwrap());
        }
    };
    let mut plan = Tape::planning(page.as_bytes());
    read(&mut plan);
    let mut bytes = page.as_bytes().to_vec();
    plan.hidden().into_iter().for_each(|run| bytes[run].fill(0));
    let effort = Effort::default();
    let mut tape = Tape::hiding(&bytes, &plan.hidden()).charging(&effort);
    read(&mut tape);
    Effort::MAX - effort.left()
}

/// Were a search dearer, a stored proof might be refused. Were it cheaper, a proof might keep a verifier busy.
#[test]
fn each_kind_of_search_keeps_its_price() {
    let html = "<p a b c t=abcde>1</p><p a b c d style=color:red t=xyzzy id=x>2</p>";
    let long = format!(
        r#"{{"short":[1,2],"long":[{}0],"text":"{}","a":{{"n":1}},"b":{{"n":2}}}}"#,
        "0,".repeat(600),
        "t".repeat(1100)
    );
    let bounds = Bounds::parse(Spelling::default(), Some("1.5"), None).unwrap();
    let prices = |edition| {
        [
            effort(edition, "text/html", html, &["#x"], None),
            // Only the second edition takes the first of two ids.
            effort(
                edition,
                "text/html",
                &format!(
                    "<table><td id={}></td><b id=x></b></table>",
                    if edition == Edition::V2 { "x" } else { "y" }
                ),
                &["#x"],
                None,
            ),
            effort(edition, "text/html", html, &["css:p:nth-child(2):last-child"], None),
            effort(edition, "text/html", html, &["css:[t*=yzz]"], None),
            effort(edition, "text/json", &long, &["/a", "/b"], None),
            effort(
                edition,
                "text/json",
                r#"{"a":{"n":1},"b":{"n":2},"c":{"n":3},"d":{"n":4}}"#,
                &["$[?@.n==2].n"],
                None,
            ),
            effort(edition, "text/json", "[2]", &["/0"], Some(&bounds)),
        ]
    };
    assert_eq!(prices(Edition::V2), [1128, 1464, 1688, 52_971, 6883, 102, 12_846_082]);
    assert_eq!(prices(Edition::V3), [1288, 1272, 1688, 52_971, 6883, 6_553_897, 12_846_082]);
}
