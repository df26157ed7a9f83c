# A later failure threw a POST's capture away

**Cause.** A capture was kept only after a local failure, and a template's only if every request had been answered. So a POST was lost if its page was refused before the next request, if that request failed, if a leap of log time made the borrower fetch the other pages again and that failed, at `--max-time`, at `--fail`, and at a status such as 409. The Python and Kotlin packages gave no capture at all.

**Fix.** One rule takes the place of those cases: a session whose request can't be repeated is kept from its attestation on, whatever fails. The library adds it to every error, and also hands it to a listener at once, since a caller that cancels gets no error. The exception is an answer that refuses the login, which isn't worth storing that login for.

A part of a template can't give the template's proof, and nor can pages that lie over a minute apart. So `disclose --session N` proves one page alone.

| Option | Verdict |
|---|---|
| Write every POST's capture to disk at once, and delete it on success | Not built. It would also outlast a kill, but puts a login on disk in every run |
| Resume a template from a part of its capture | Not built. Few borrowers could mend the cause within the minute |
| Leave a leap of log time out of the minute | Not built. A lender can't tell it from a notary's pause, during which money could move |

**An abort in JavaScript** lost it too, since that drops the work. The module now holds the capture in memory, and such an abort rejects with an error that has it. A callback was the other option, and would have left the default losing it. That first fix kept only what was attested, and its own test failed: the step `proving` comes before the attestation. So an abort now sees the request through, as Ctrl-C does.

**The extension and the apps need none.** Their flow refuses a template with a request that can't be repeated, before anything is sent (`a_post_needs_to_be_repeatable`), so every page can be fetched again. The known issue was wrong to list them. The Python, Kotlin and Swift calls that do send such a request block until it has ended, and each failure has the capture.

**What is left.** A process that is killed [before the session's last message](../../docs/spec/prove.md#a-request-that-cant-be-repeated) loses the page. So does any kill in JavaScript, which holds the capture only in memory, since it has the login.

**Tests.** Those of `prove/posts.rs` with `is_kept` or `set_aside` in their names, and `a_post_is_kept_if_a_leap_of_log_time_takes_it_out_of_its_templates_minute`.
