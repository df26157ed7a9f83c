# A set of pages was left with no notary, though enough served

**Found by** a model that tested borrowers under load and faults.

**How it showed.** Under `"notaries": 2`, a drain of one of three busy notaries failed borrowers as `unreachable`. Under `"notaries": 3` and `"fleets": 2`, one stopped notary of the first fleet failed every borrower.

**Cause.** A set keeps each notary that has attested for it, and a set whose own was busy took the third. Further sets were tied to a fleet by the length of its list.

**Fix.** When a set finds no notary, the proof is dealt anew and begins again, at most twice. That happens if another set holds two notaries, or if another fleet could take the set. A template with several sets has only repeatable requests, so no POST is sent twice. The login's count carries over.

**Not chosen.** Keeping a set from the third notary while its own is only busy would make it wait beside an idle one, and wouldn't help once two sets have each lost theirs. Fetching only the sets that move would spare downloads, but their pages must lie within a minute of the others'.

**Cost.** Such a proof downloads everything twice. A notary that goes away on purpose can bring that about, which gives others more sessions in which a right guess goes unseen.

**Tests.** `crates/cli/tests/prove/sets.rs`. Both failed before the fix. `a_set_is_not_stranded_by_another_that_took_the_third_notary_while_its_own_was_busy` has the case of a busy notary.
