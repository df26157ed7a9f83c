# A notary without the log's word counted as a failed dial

**Found by** a model that tested [the fix for revoked notaries](old-files-accepted-a-revoked-notary.md), before any release had it.

**How it showed.**

- If a notary restarted while the log was away, `prove` gave up after a few tries, and didn't wait its 60 seconds.
- A listed notary that restarted with a wrong clock led the borrower to none of its peers.
- After 31 hours without the log, the error was a final `clock`.

**Cause.** The borrower failed the dial of any notary without a recent word, and dropped its greeting. An honest notary that can't serve had always refused, which is waited out.

**Fix.** The borrower keeps the greeting, sends nothing, and counts that as a refusal for lack of the log. It does so for an old word too, if the greeting says that the notary admits nobody.

**Not chosen.** A notary that doubts the time could date its first word by the log's. Honest notaries would then hold words that are dated ahead. It could also withhold an old word, but it would have to judge the age when it has no time that it trusts.

**Cost.** A thief of a revoked key can name addresses to dial, as any notary can. If it is the only one that answers, the borrower waits as long as for an absent log.

**Tests.** `crates/cli/tests/prove/standing.rs`.
