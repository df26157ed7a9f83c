# A file in a box cleared every dropped file of its name

**Found by** a model that tested the fix in [lender-dropped-list-vanishes](lender-dropped-list-vanishes.md).

**How it showed.** Two authorities' lists, both called `crl.pem`, were dropped on the lender's page. When one was put in its box the other vanished,
and a proof that it revoked turned green. An old `trust.json` did the same to a new one, and "Start again" forgot a dropped one too.

**Cause.** The page compared names.

**Fix.** It compares bytes, and an unused file outlasts "Start again". A second tester put a dropped list in the proof's box by mistake,
and it vanished with the next proof. So only a file's own box clears it.

A third dropped a list straight on the wrong box. It showed no error while another input was missing, and the box's next file replaced it.
The page now looks at what each boxed file holds, and sets a stray list or trust file aside as unused. A file of no known kind stays in its
box, where the verifier says what is wrong with it. That tester also found that a dropped proof under another name could never be cleared by
its box, so a proof is now known by its first bytes.

**Cost.** One more click for an unwanted file of the last applicant's.

**Test.** "a dropped file stays in the way of a namesake in a box, and of starting again" and
"a dropped list stays in the way if it is put in another box than its own" in `web/test/lender.test.ts`. Beside them,
"a list that goes straight into another box doesn't vanish with that box's next file" and
"a dropped proof under another name is used once it is in its box" were seen to fail.
