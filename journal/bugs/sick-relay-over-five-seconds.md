# A frozen relay or notary cost a TLS 1.3 borrower over 5 s

**Found by** a model that reviewed an earlier release. It took up to 6.3 s, and 8.3 s in a browser.

**Cause.** A fault at the end of a session of 15 MB needs a second one, which started from cold after a long silence.

**Fix.** A silent relay now gets a spare session as a notary does, and either is left after three heartbeats. [The
timings](../sick-notaries.md) fell to about 4.5 s, but with a quicker joint computation than this release has.

**Why the rest has no fix in the client.** A session's 15 MB are good for that session and that notary alone, and nothing shows
beforehand that the notary will freeze at its end. So the borrower's link must carry 30 MB, which at 40 Mbit/s is 6 s even if the
fault is noticed at once. Fetching a spare beside every session carries the same bytes, and makes each borrower wait those 6 s.
On a faster link the two sessions take about 4 s, and we haven't timed that again on a quiet machine.

**Test.** `a_silent_relay_gets_a_spare_and_a_slow_bank_behind_a_live_one_does_not` in `crates/cli/tests/prove/spare.rs`.
When a relay's silence starts no spare, it fails. `known_issue_a_notary_that_freezes_at_the_end_costs_at_most_five_seconds_in_tls13` there is expected to fail. Its clock
counts only bytes, on a link of 40 Mbit/s, so a busy machine doesn't change it. A fix needs a session of under 11 MB.
