# A plainly named password got three failed sessions, and a draft kept one

[Declared secrets](../declared-secrets.md) has since replaced the names, and the tests of them below.
The test is now `a_hidden_body_allows_one_session_and_what_the_proof_shows_is_no_secret`.

**Found by** a model that tested the clients. It cut each session off once the bank had the request.

**How it showed.** The bank saw `?pwd=hunter22` three times, where a short secret may lose one session. So it did with a password in
SOAP, OFX, a GraphQL argument, or JSON inside a form. `template new` also kept `pwd=MyBank24` as a constant.

**Cause.** There were two lists of secrets' names, and the one that counted sessions and judged drafts lacked `pwd`. The search
inside a packed value found the password, but used it only to check what a proof shows.

**Fix.** `names_secret` takes in the other list, which gains `pw` and `userpass`. A short word that is assigned to such a name inside a value is a short secret.

**What we avoided.** Any word after such a name would have made `{session{user}}` a secret, and cost that query its retries. So it must follow `:` or `=`, or be an element's text.

**A tester of that fix** found that any word after a colon counted, so `query Q($nextToken: String)` and `<auth:GetBalance/>` lost their retries. After a colon, a word now needs
quotes or a digit. It also found passwords that still got three sessions: `Password123`, one with a blank or a mark, one in CDATA or after an attribute, and one after a form's `+`.
An element's text is now taken whole, and `+` after a colon is a blank.

**The next tester** found `<SessionLanguage>en` and `<auth:GetBalanceV2/>` taken for passwords. An element's text now needs three bytes, and a prefix assigns nothing.

**Still open.** `authMethod: OAUTH2` in GraphQL and `<SessionTimeout>300` still cost a request its retries. `<param name="password">`, a password in a child element, and a bare word with no
digit after a colon get three sessions. So do `user:ann:password:hunter22` and `<Pin>47`, which is what that last change cost. Outside XML a packed value is judged by its first word, which needs four characters, and a digit if it reads like a secret's name. Taking quoted values whole needs
each nested format's escapes, and we didn't try it. `known_issue_a_packed_password_with_a_short_first_word_may_lose_three_sessions` shows it.

**Cost.** Such requests aren't tried again once a notary has failed in their handshake.

**Test.** `a_password_may_lose_only_one_session_however_it_is_named_or_packed`, with its honest twins, and two cases of
`a_draft_leaves_undecided_what_may_be_a_secret_or_choose_the_answer`. Both were seen to fail before the fix.

The tester also saw a draft keep the alias in `{ann_lee:account}`. An alias is written by the bank's app and not by its user, so we corrected the specification's sentence.
