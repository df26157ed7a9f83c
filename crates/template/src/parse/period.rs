//! The rule that a table's period is the one that its request asks for.

use serde_json::Value;

use super::inputs::{spell_day, spellings};
use crate::{inputs::Input, json::Json, mistakes::Mistakes};

const PLAIN: &str = "2026-12-31";

/// Each way to spell days in which the URL and the body of `request` have all of these `days`.
pub fn spellings_in(request: &Value, days: &[&str]) -> Vec<String> {
    let sent = sent(request, request);
    spellings().filter(|like| days.iter().all(|day| sent.contains(&spell_day(day, like)))).collect()
}

/// Fails unless the bank is sent both days of the table of `request`, which hasn't been filled.
pub(super) fn check(request: &Json, at: &str, inputs: &[Input], mistakes: &mut Mistakes) {
    let Ok(request) = serde_json::from_str::<Value>(&request.compact()) else { return };
    let [Some(from), Some(to)] = ["from", "to"].map(|key| request["table"][key].as_str()) else { return };
    let (first, later) = (sent(&request, &request), sent(&request["pages"], &request));
    // A cursor may carry the period itself.
    let senders = if request["pages"]["cursor"].is_null() { &[&first, &later][..] } else { &[&first] };
    let is_sent = |day: &str, like: &str| {
        let (text, fits) = match inputs.iter().find(|it| day.contains(&place(it))) {
            Some(input) => (day.to_owned(), input.like.as_deref().unwrap_or(PLAIN) == like),
            None => (spell_day(day, like), true),
        };
        fits && senders.iter().all(|it| it.contains(&text))
    };
    // One spelling must fit both days, or else a month could pass for a day.
    let Some(like) = spellings().find(|like| is_sent(from, like) && is_sent(to, like)) else {
        let (key, day) = if spellings().any(|like| is_sent(to, &like)) { ("from", from) } else { ("to", to) };
        let problem = format_args!(
            "each page's request must ask for this day, with {day} in its URL or body. Give the day or the input that \
             the request has. It must spell both days alike, as in {PLAIN}, 20261231 or 12/31/2026"
        );
        return mistakes.add(&format!("{at}.table.{key}"), problem);
    };
    let places = Vec::from_iter(inputs.iter().map(place));
    let mut asked = days_in(&later, &like).chain(places.iter().map(String::as_str));
    if let Some(other) = asked.find(|it| later.contains(it) && !first.contains(it)) {
        let problem = format_args!("later pages ask for {other}, and must ask for the first page's period");
        mistakes.add(&format!("{at}.pages"), problem);
    }
}

fn place(input: &Input) -> String {
    format!("{{{{{}}}}}", input.name)
}

/// The URL and the body in `own`, or else those of `request`. A fragment is never sent.
fn sent(own: &Value, request: &Value) -> String {
    let [url, body] =
        ["url", "body"].map(|key| own[key].as_str().or(request[key].as_str()).unwrap_or_default());
    format!("{}\n{body}", url.split('#').next().unwrap_or_default())
}

/// The parts of `text` that have digits and separators where `like` has them.
fn days_in<'t>(text: &'t str, like: &str) -> impl Iterator<Item = &'t str> {
    let fits = |(ours, its): (u8, u8)| ours == its || ours.is_ascii_digit() && its.is_ascii_digit();
    let parts = (0..text.len()).filter_map(|start| text.get(start..start + like.len()));
    parts.filter(move |part| part.bytes().zip(like.bytes()).all(fits))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use crate::Template;

    const DAYS: [&str; 2] = ["2026-10-01", "2026-12-30"];
    const BOTH: &str = "from=2026-10-01&to=2026-12-30";

    /// What is wrong with a table for this `period`, whose request has this `query`, and perhaps these `pages`.
    fn mistakes(query: &str, period: [&str; 2], pages: Option<Value>) -> String {
        let mut page = json!({"of": "{account}", "count": "{count}",
            "rows": [{"id": "{id}", "on": "{date}", "sum": "{amount}"}]});
        if pages.as_ref().is_some_and(|it| it.get("cursor").is_some()) {
            page["next"] = "{next}".into();
        }
        let mut request = json!({"url": format!("https://bank.example/tx?{query}"), "document": "List",
            "content_type": "application/json", "table": {"from": period[0], "to": period[1], "json": page,
                "dates": {"like": "2026-12-31"}, "amounts": {"like": "1234.56"}}});
        pages.into_iter().for_each(|pages| request["pages"] = pages);
        let mut template = json!({"version": 4, "requests": [request]});
        for name in ["since", "until"].into_iter().filter(|it| request.to_string().contains(it)) {
            template["inputs"][name] = json!({"type": "date", "days_ago": [3, 400]});
        }
        Template::parse(&template.to_string()).err().map(|it| it.to_string()).unwrap_or_default()
    }

    #[test]
    fn a_table_states_only_days_that_its_request_has() {
        for (query, [from, to], key) in [
            ("from=2026-11-01&to=2026-12-30", DAYS, "table.from"),
            ("from=2026-10-01&to=2026-11-30", DAYS, "table.to"),
            ("from=2026-11-01&to={{until}}", [DAYS[0], "{{until}}"], "table.from"),
            ("from={{since}}&to={{until}}", [DAYS[0], "{{until}}"], "table.from"),
            (BOTH, ["{{since}}", DAYS[1]], "table.from"),
            ("from=10/01/2026&to=12/30/2026", ["2026-01-10", DAYS[1]], "table.from"),
            ("days=90", DAYS, "table.to"),
            ("days=7#2026-10-01,2026-12-30", DAYS, "table.to"),
        ] {
            let found = mistakes(query, [from, to], None);
            assert!(found.contains(key) && found.contains("must ask for this day"), "{query}: {found}");
        }
        for (query, period) in [
            (BOTH, DAYS),
            ("to=20261230&from=20261001", DAYS),
            ("from=10%2F01%2F2026&to=12%2F30%2F2026", DAYS),
            ("from=01.10.2026&to=30.12.2026", DAYS),
            ("from=2026-10-01&to={{until}}", [DAYS[0], "{{until}}"]),
            ("from={{since}}&to={{until}}", ["{{since}}", "{{until}}"]),
        ] {
            assert_eq!(mistakes(query, period, None), "", "{query}");
        }
    }

    #[test]
    fn later_pages_ask_for_the_same_period() {
        let url = |query: &str| format!("https://bank.example/tx?{query}");
        let by_cursor = |rest: &str| {
            let pages =
                json!({"most": 3, "cursor": "next", "url": url(&format!("after={{{{next}}}}&{rest}"))});
            mistakes(&format!("v=2020-05-20&{BOTH}"), DAYS, Some(pages))
        };
        assert_eq!(["v=2020-05-20", BOTH].map(by_cursor), ["", ""]);
        for rest in ["from=2026-11-01&to=2026-12-30", "from={{since}}&to=2026-12-30"] {
            assert!(by_cursor(rest).contains("the first page's period"), "{rest}: {}", by_cursor(rest));
        }
        let numbered = |rest: &str| {
            mistakes(BOTH, DAYS, Some(json!({"most": 3, "url": url(&format!("page={{{{page}}}}&{rest}"))})))
        };
        assert_eq!(numbered(BOTH), "");
        assert!(numbered("to=2026-12-30").contains("table.from"));
    }
}
