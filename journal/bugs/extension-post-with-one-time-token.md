# The extension can't prove a POST that has a one-time token

**Found by** the model that wrote the extension.

**How it shows.** The bank's page has spent the token, so the bank turns the repeated POST away. The borrower is told so,
and nothing is shared.

**Why it stays.** The extension holds a live login, and sends a POST only if the bank's page has just made that very
request. With a fresh token it would be another request. A token can't be told from any other value that a response
supplies, such as a payee or an action, so allowing one lets a signed template act in the borrower's name. Holding back
the page's own POST and sending it in the session would keep the rule, but Chromium lets no such extension hold a request
back. A GET with such a token works, and so does the command, where the borrower can allow the POST.

**Test.** "a response can't change a value in the POST that the bank's page made" in `web/test/hostile.test.ts` shows the
rule that a fix would break.
`known_issue_a_post_with_a_one_time_token_can_be_proved` in `crates/cli/tests/prove/flow/mod.rs` is expected to fail.
