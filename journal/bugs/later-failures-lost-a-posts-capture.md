# A later failure threw a POST's capture away

**Cause.** A capture was kept only after a local failure, and a template's only if every request had been answered. So a POST was lost if its page was refused before the next request, if that request failed, if a leap of log time made the borrower fetch the other pages again and that failed, at `--max-time`, at `--fail`, and at a status such as 409. The Python and Kotlin packages gave no capture at all.

**Fix.** One rule takes the place of those cases: a session whose request can't be repeated is kept from its attestation on, whatever fails. The library adds it to every error, and also hands it to a listener at once, since a caller that cancels gets no error. The exception is an answer that refuses the login, which isn't worth storing that login for.

A part of a template can't give the template's proof, and nor can pages that lie over a minute apart. So `disclose --session N` proves one page alone.

| Option | Verdict |
|---|---|
| Write every POST's capture to disk at once, and delete it on success | Not built. It would also outlast a kill, but puts a login on disk in every run |
| Resume a template from a part of its capture | Not built. Few borrowers could mend the cause within the minute |
| Leave a leap of log time out of the minute | Not built. A lender can't tell it from a notary's pause, during which money could move |

**What is left.** A call that is killed, or that JavaScript aborts, loses the capture. The extension and the apps' flow store none, since they have nobody to choose another disclosure.

**Tests.** Those of `prove/posts.rs` with `is_kept` or `set_aside` in their names, and `a_post_is_kept_if_a_leap_of_log_time_takes_it_out_of_its_templates_minute`.
