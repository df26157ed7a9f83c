# Different people shared one count of lost sessions

[Declared secrets](../declared-secrets.md) has since replaced the names, and the tests of them below.
The test is now `without_a_budget_the_same_values_share_a_count_and_strangers_never_do`.

**Found by** a model that tested the clients. With `Cookie: lang=en` beside a token, or an application's key in a
template's header, three people's losses made the client refuse every fresh login.

**Cause.** A login was known by its cookies and Authorization alone if it had any, whatever they held.

**Fix.** [Names now rank the values](../telling-logins-apart.md). We didn't let counts expire, as was suggested: that
would loosen the bound for a login that lasts.

**What has no fix.** Strangers who send one `Authorization` beside tokens of their own still share a count. Their
requests are the same as those of one person whose second token has changed. A notary's guesses at the shared value also
do add up, whoever sent it: with a count for each stranger, a notary could fail one session of each and so learn the
application's secret bit by bit. A program that accepts this gives each login its own `Budget`, and the command's stored count
already goes by all the random values together. `known_issue_strangers_who_send_one_authorization_have_counts_of_their_own` shows it.

**Test.** `what_two_logins_have_in_common_does_not_join_their_counts` and
`an_applications_key_in_a_template_does_not_join_its_borrowers_counts` in `crates/cli/tests/prove/logins.rs`. Seen to
fail before the fix.
