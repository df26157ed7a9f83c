# A template of three POSTs couldn't be proved at a bank that stays open

**Found by** a model that tested our fixes. Its pages lay 76 s apart, after all were sent. It was never released.

**Cause.** Our [longer wait](post-after-100.md) gave each such request 25 s, on the guess that at most two run in turn.

**Fix.** A proof's unrepeatable requests share 40 s, and none gets under the 10 s of before.

**A second fix.** A pause that outlasted its request's share lost the page, though the others had used none of theirs. A
response that ends sooner now leaves its share to the rest, up to 40 s after the proof began. So one slow page among quick
ones may pause for almost 40 s. A route that stays open beside one that closes waits that much longer.
`a_page_that_pauses_gets_the_silence_that_the_other_posts_did_not_need` was seen to fail before it. A tester then showed
that such a route took the time that a later GET needed, so an unanswered GET now holds a share too.
`a_post_takes_no_more_than_its_share_of_the_silence_while_a_get_is_unanswered` was seen to fail before that.

**A third fix.** Another tester's POST was answered after 24 s, and then waited its whole 40 s. That loses the proof for certain, so
the silence now ends 55 s after the first such request left, or after 10 s if that is later. A page that goes on in the minute's last 5 s
is lost by that. `a_post_that_is_answered_late_does_not_wait_past_the_proofs_minute` was seen to fail before it. A lone POST that takes its 40 s
still leaves a later GET only 20, and the tester's GET of 24 s fails. Giving that GET more would fail the POST that pauses, for the reason below.
`known_issue_a_post_that_stays_open_leaves_a_slow_get_its_time` shows that. The next tester found the same with a GET of 22 s before the POST. Counting the 55 s
from the proof's start would mend that one, but cut short every POST that had first waited for room, so we left it.

**What has no fix.** A page is still lost if it pauses beyond its share while other requests have yet to be answered. Up to that
moment its bytes are those of a finished page on a route that stays open. If each of three such routes were given more than a
third of the time, the last would miss the minute. So no rule passes both
`known_issue_one_of_three_unrepeatable_requests_outwaits_a_long_pause` and the test below. Running all three at once would
only move the limit to four, and lets one crash spend the login.

**Test.** `one_of_three_unrepeatable_requests_takes_only_its_share_of_the_silence` in
`crates/cli/tests/prove/waiting.rs`. With the fix taken out it still passed, after two minutes, because the test bank
then hung up and so ended the page. It now allows one minute, and fails without the fix.
