# An expired template's lookup still went out with the login

**Found by** [the fix for its sessions](expired-template-sent.md), which left this. A review added that a session which was
prepared before midnight could send after it.

**Cause.** A lookup has no notary, so only the borrower's clock judged it. A session went by the time of its admission.

**Fix.** If the template has `expires`, a lookup waits until a notary has admitted a session, and goes by the later of the
two clocks. A session adds the time since its admission. Stopping lookups a day early needed no wait, but would have failed
for a clock that is two days behind.

**Cost.** On a cold start, such a template's lookup begins one admission later, and its session is sized by a guess.

**Test.** `an_expired_template_gets_no_lookup_from_a_borrower_whose_date_is_behind` in
`crates/cli/tests/prove/waiting.rs`. The session that waits past midnight has none, since that takes a fleet whose clock
stands just before it.
