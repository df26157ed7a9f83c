# A POST's proof is lost if its page pauses after a record as long as the marker's answer

**Found by** a model that looked for other mistakes like [the one with close_notify](post-lost-after-a-short-record.md).

**How it shows.** At a server that stays open, a part of the page has exactly the length of that server's answer to
`HEAD /`, and a pause of 250 ms follows it. The POST arrives once and no wrong proof is made, but the borrower gets
`truncated`.

**Cause.** The borrower must commit before it can read, and a record's length is all that it sees in TLS 1.2.

**Why it has no fix.** Take a page that ends at that point, with the marker's answer behind it. Until the pause is over, both
give the borrower records of the same lengths at the same times. A rule that commits after some silence cuts every longer
pause, and a commitment can't be extended. Unlike two bytes, that length is no more common in a page than any other.

| Idea, none of them built | Why not |
|---|---|
| Ignore the marker | Every POST at such a server waits a minute, and a template of several misses its window |
| Distrust the length if an earlier record had it | It helps only a page that comes in equal pieces. A POST's own head often has that length, and would then wait the minute |
| Send two markers | The chance is smaller but remains, and the lender's reader must change |
| Decrypt the framing jointly | Built three times, and it [weakens the bound on guesses](../end-of-response.md#why-the-third-design-went-too) |

**Test.** `known_issue_a_post_outwaits_a_pause_after_a_record_as_long_as_the_markers_answer` in
`crates/cli/tests/prove/waiting.rs` is expected to fail.
