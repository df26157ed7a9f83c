# Nine authorities that Mozilla had removed were still trusted

**Found by** a model that read other projects' histories.

**Cause.** The built-in list is a dependency, `webpki-roots`, and nothing told a release that it had moved on.

**Fix.** It is updated. Each of the nine vouches only for sessions before the day on which that crate dropped it: 22 October 2026 for
two of eMudhra's, and 10 November for six others. eMudhra's G1 stayed in the crate until January 2027. We gave it the date of its siblings, which is the safe side. `.ci/roots` fails while a newer list exists.

**Rejected.** Putting that check in `.ci/run`, where an unchanged commit would begin to fail. Dating the removals by our own release,
which would have kept a compromised authority for eleven more weeks of proofs.

**Cost.** A stored proof that was made after those days, at a bank that still chained to one of the nine, needs that root in `--cacert`.

**Test.** `the_authorities_that_mozilla_removed_in_2026_vouch_for_no_later_session`.
