# A PIN in a cookie or a path, or a long passphrase, could lose three sessions

**Found by** the reviews of [the rule](../declared-secrets.md), which had accepted it to keep failover.

**Cause.** Any cookie was let off beside a long one, a path wasn't looked at, and 22 characters counted as random. So a
short login beside a tracking cookie gave a notary three guesses, where release 0.4.0 had given one.

**Fix.** A cookie of three characters or more is judged like any other value. So are a path's parameters, and its segments
with three digits. A value of under 80 characters is random only if it also has a code. Our first version had no such
length, and took two kilobytes of padding for a password.

Two pieces of advice were wrong as well. `--secrets random` was advised for a hole that the template calls `guessable`,
which it can't lift. And every failure after a POST asked for a new login, even if no session was lost.

**Cost.** Most requests that are pasted from a browser have a cookie such as `theme=dark`, and now fail if their notary does
after the key exchange. `--secrets random` gives the failover back. A template that sends such a cookie runs its sessions in
turn, also in the flow, so its author should leave the cookie out or fix its value.

**What has no fix.** A caller that keeps no count and ignores the advice lifts the bound: knowing a login again needs
something on disk that tests it, and [we undid that](count-lost-with-the-process.md). An empty budget's file is a new one,
as `mktemp` makes it. No crash empties a counted file, since only its digit is ever rewritten.

**Test.** `a_short_hidden_value_allows_one_session_whatever_its_name` in `crates/client/tests/secrets.rs`. In
`crates/cli/tests/prove/advice.rs`, `no_flag_is_advised_that_a_templates_guessable_hole_overrules` and
`a_post_calls_for_a_new_login_only_if_a_session_was_lost`.
