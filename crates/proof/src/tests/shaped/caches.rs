//! Caches that report on themselves in hidden headers, and give no `Age`.

use super::{framing::chunked, *};
use crate::{
    MaxAge,
    tests::cache_reports::{FORWARDED, HELD},
};

#[test]
fn a_caches_report_of_a_hit_counts_and_cannot_be_denied() {
    let mut loan = Loan::new(&funds());
    for held in [
        page_with("X-Cache: HIT from secret\r\n", FUNDED),
        page_with("Age: 0\r\nCache-Control: no-store\r\nCache-Status: secret; hit\r\n", FUNDED),
        page_with("X-Cache: warm\r\n", FUNDED),
        page_with("Cache-Control: no-store, must-understand, max-age=30\r\nX-Cache: warm\r\n", FUNDED),
        page_with("Cache-Control: max-age=0, max-age=30\r\nX-Cache: warm\r\n", FUNDED),
        chunked("", "Server-Timing: cdn-cache; desc=HIT\r\n"),
        chunked("", "Server-Timing: 5\r\nAGE: 2592000\r\n"),
    ] {
        let proof = loan.only(&held).proof().unwrap();
        assert_eq!(reason(loan.verify(&proof)), "age", "{held}");
        let any_age = Policy { max_age: MaxAge::Any, ..loan.policy() };
        assert!(verify(&proof, &any_age, loan.world.now_ms).unwrap().is_valid());
        assert!(!contains(&proof, "secret"));
        let deny = |plan: &mut Plan| plan.claim.sessions[0].heads[0].may_be_cached = false;
        refused(loan.lie(deny), Kind::Disclosure, UNPROVED);
    }
}

#[test]
fn a_report_of_a_miss_or_beside_an_age_is_valid_and_hidden() {
    let mut loan = Loan::new(&funds());
    for fresh in [
        page_with("Age: 0\r\nX-Cache: MISS from secret\r\n", FUNDED),
        page_with("Age: 5\r\nX-Cache: HIT from secret\r\n", FUNDED),
        page_with("Cache-Control: no-store\r\nX-Cache: secret\r\n", FUNDED),
        chunked("", "X-Cache: MISS\r\nAllow: secret\r\n"),
        chunked("", "Server-Timing: cdn-cache; desc=MISS\r\nAgent: secret\r\n").replacen(
            "\r\n",
            "\r\nExpires: 0\r\n",
            1,
        ),
    ] {
        let proof = loan.only(&fresh).proof().unwrap();
        assert!(loan.verify(&proof).unwrap().is_valid() && !contains(&proof, "secret"), "{fresh}");
    }
}

#[test]
fn every_report_is_judged_as_in_format_4() {
    let mut loan = Loan::new(&funds());
    for (reports, is_held) in [(HELD, true), (FORWARDED, false)] {
        for report in reports {
            let plan = loan
                .only(&page_with(&(report.replace(['«', '»'], "") + "\r\nExpires: 0\r\n"), FUNDED))
                .blind_plan();
            assert_eq!(plan.claim.sessions[0].heads[0].may_be_cached, is_held, "{report}");
        }
    }
}

/// A loan whose login is a cookie, and whose template has this `head`.
fn by_cookie(head: Value) -> Loan {
    let mut template = funds();
    template["requests"][0]["headers"] = json!({"Cookie": "s={{token}}"});
    template["requests"][0]["head"] = head;
    Loan::new(&template)
}

#[test]
fn a_page_that_sets_no_limit_on_caching_may_have_no_unknown_header() {
    let mut loan = by_cookie(json!({}));
    loan.only(&page_with(
        "Server: x\r\nETag: \"7\"\r\nX-Cache: MISS\r\nAccess-Control-Max-Age: 5\r\n",
        FUNDED,
    ))
    .assert_valid();
    for report in ["X-Served-From: cache", "X-Varnish-Age: 2592000", "Via: c5[0,200-0,H]", "Server-Copy: 1"] {
        assert_eq!(
            reason(loan.only(&page_with(&format!("{report}\r\n"), FUNDED)).prove()),
            "age",
            "{report}"
        );
        let deny = |plan: &mut Plan| plan.claim.sessions[0].heads[0].may_be_cached = false;
        refused(loan.lie(deny), Kind::Disclosure, UNPROVED);
    }
    assert_eq!(reason(loan.only(&chunked("", "X-Served-From: cache\r\n")).prove()), "age");
    for limit in ["Cache-Control: private", "Cache-Control: max-age=5", "Expires: 0"] {
        loan.only(&page_with(&format!("{limit}\r\nX-Trace: 7\r\n"), FUNDED)).assert_valid();
    }
}

#[test]
fn authorization_keeps_no_cache_away() {
    let mut loan = Loan::new(&funds());
    let report = "X-Edge-Status: HIT from edge1\r\n";
    assert_eq!(reason(loan.only(&page_with(report, FUNDED)).prove()), "age");
    loan.only(&page_with("Server: nginx\r\n", FUNDED)).assert_valid();
    loan.only(&page_with("Cache-Control: no-store\r\nX-Trace: 7\r\n", FUNDED)).assert_valid();
}

#[test]
fn a_template_holds_a_caches_own_words_and_frees_other_headers() {
    let mut loan = by_cookie(json!({"X-Served-From": ["origin"], "X-Trace": "{any}"}));
    loan.only(&page_with("x-served-from: origin\r\nX-Trace: 7\r\n", FUNDED)).assert_valid();
    assert!(loan.only(&page_with("X-Served-From: cache\r\nX-Trace: 7\r\n", FUNDED)).prove().is_err());
}

#[test]
#[should_panic(expected = "the page passes for fresh")]
fn known_issue_a_cache_that_defies_no_store_is_not_noticed_in_a_header_that_no_sample_had() {
    let page = page_with("Cache-Control: no-store\r\nX-Served-From: cache\r\n", FUNDED);
    assert!(by_cookie(json!({})).only(&page).prove().is_err(), "the page passes for fresh");
}
