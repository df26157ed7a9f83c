# `disclose --session` showed another session's login

**Found by** a model that tested as a lender. Page 1 printed the token with which request 2 logs in, and `disclose --session 1 --reveal body` showed it.

**Cause.** The other sessions were dropped from the capture, and with them what they had sent and been set. `Unfinished::attested` dropped sessions without an attestation in the same way.

**Fix.** Both turn what they take out into earlier requests, by `Redirected::of_session`.

**Test.** `one_sessions_page_shows_no_login_of_another` in `crates/proof/src/tests/shaped/secrecy.rs`.
