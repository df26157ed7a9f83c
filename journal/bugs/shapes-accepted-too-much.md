# Shapes let a debt be left out, and old wrong verdicts came back

**Found by** a model that reviewed format 5 before its release.

**How it showed.** A pick or an ignored class kept a row out of a list of all. A cache's hit, a cut page, a memo that spelled a response and a masked link were valid, though format 4 refuses them.

**Cause.** Readers were compared with an interpreter that gave picks the same freedom. Format 5's framing and heads were written anew, without format 4's cases.

**Fix and tests.** [The review](../reviews/format-5-soundness.md) lists each.
