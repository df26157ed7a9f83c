//! Which answers end a series of statements.

use blindnotary_proof::{Pages, Template};
use blindnotary_requests::answers::ends_before;
use blindnotary_transport::answer::ResponseSummary;
use serde_json::json;

#[test]
fn a_missing_file_ends_a_series_and_a_banks_error_never_does() {
    let request = json!({"url": "https://bank.example/statement?month={{page}}", "pages": 12, "partial": true,
        "headers": {"Cookie": "sid={{sid}}"}, "document": "Statement", "content_type": "application/pdf"});
    let template = json!({"version": 4, "link_by_login": true, "requests": [request]});
    let template = Template::parse(&template.to_string()).unwrap();
    let ends = |status| {
        let answer = ResponseSummary {
            status,
            is_html: false,
            asks_for_password: false,
            retry_after: None,
            client_refused: false,
        };
        ends_before(&mut Pages::new(&template).unwrap(), (4, template.request(4)), &answer, false)
    };
    assert_eq!([204, 404, 410].map(ends), [true; 3]);
    assert_eq!([302, 401, 403, 429, 500, 503].map(ends), [false; 6]);
}
