# A dishonest notary can test guesses, and a PIN under an innocent name got no special care

[Declared secrets](../declared-secrets.md) has since replaced the names, and the tests of them below.
The test is now `a_short_hidden_value_allows_one_session_whatever_its_name`.

**Found by** a model that reviewed an earlier release. Each session lets a notary stake that session on a guess, and a
right guess goes unseen.

**Cause.** The joint computation runs first and is checked afterwards. A right guess changes nothing that the borrower
can see, so no rule in the client can count it. Removing that takes [another protocol](../bounded-leak.md). A request
with a short secret may lose only one session, but such a secret was known only by its name.

**Fix.** Four to eight digits now count as a PIN wherever hiding them was a choice: in a body that the borrower doesn't
show, and in a template's hidden hole in a header or the body.

**What failed.** We first took every hidden hole. Account numbers and ids in URLs then made a borrower fail whenever its
notary did, as those of our own fault tests would have.

**A second fix.** Names now correct the guess both ways. Such digits are a PIN anywhere under a name like `code`, `answer`,
`smsCode` or `X-TAN`. They are none under a name that only says what else they are, like `year` or `X-Account-Number`. A tester
had shown that an account's number in a header made two slow POSTs run in turn and miss their minute. A template's author
gains nothing by calling a PIN an account, since it could as well put it in the URL. A tester of this fix found that
it overruled a hole's own name, as in `X-Account: {{pin}}`, and missed `smscode`. Both are mended, and
`a_hole_that_is_called_a_pin_is_one_under_an_accounts_name_too` was seen to fail before.

**What has no fix.** `?q=1234` is the same bytes as a search and as a PIN, and a query or a header is hidden by default. One
rule must serve both. Taking it for a PIN would fail the honest search at each crash of a notary, and would still leave the
notary one guess in each proof, where it now has three.

Nor can sessions with a PIN run side by side. A failure may be a wrong guess up to a session's last check, so two at once are
two guesses. Two pages that take over 30 s each therefore miss their minute.

**Cost.** A request that hides such a number under an unknown name isn't tried again once a notary has failed in its handshake.

**Test.** `a_pin_under_an_innocent_name_may_lose_only_one_session_if_the_borrower_hides_the_body` and
`a_pin_in_a_hidden_hole_outside_the_url_may_lose_only_one_session` in `crates/cli/tests/prove/logins.rs`. Seen to fail
before the fix, the second with its hole still in the query.
`a_one_time_code_in_the_query_or_a_header_may_lose_only_one_session` and `two_slow_posts_with_an_accounts_number_run_side_by_side`
were seen to fail before the second. `known_issue_a_pin_under_an_innocent_name_in_the_query_may_lose_only_one_session` and
`known_issue_two_slow_posts_with_a_pin_lie_within_their_minute` show what is left.
