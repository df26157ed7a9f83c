# A plainly named password got three failed sessions, and a draft kept one

**Found by** a model that tested the clients. It cut each session off once the bank had the request.

**How it showed.** The bank saw `?pwd=hunter22` three times, where a short secret may lose one session. So it did with a password in
SOAP, OFX, a GraphQL argument, or JSON inside a form. `template new` also kept `pwd=MyBank24` as a constant.

**Cause.** There were two lists of secrets' names, and the one that counted sessions and judged drafts lacked `pwd`. The search
inside a packed value found the password, but used it only to check what a proof shows.

**Fix.** `names_secret` takes in the other list, which gains `pw` and `userpass`. A short word that is assigned to such a name inside a value is a short secret.

**What we avoided.** Any word after such a name would have made `{session{user}}` a secret, and cost that query its retries. So it must follow `:`, `=` or `>`.

**Cost.** Such requests aren't tried again once a notary has failed in their handshake.

**Test.** `a_password_may_lose_only_one_session_however_it_is_named_or_packed`, with two honest twins, and two cases of
`a_draft_leaves_undecided_what_may_be_a_secret_or_choose_the_answer`. Both were seen to fail before the fix.

The tester also saw a draft keep the alias in `{ann_lee:account}`. An alias is written by the bank's app and not by its user, so we corrected the specification's sentence.
