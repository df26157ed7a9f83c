# A withdrawn amendment still approved loans

**Found by** a model that tested the screens in a browser.

**How it showed.** In the example, reloading the page after "Accept" signed a withdrawn amendment again. A referred application still said "Accepted" after a withdrawal and could be approved, and loans weren't marked. A replaced template's amendments couldn't be withdrawn at all. After a kill during "Accept", proofs went on waiting.

**Cause.** A press was answered with the page, and a decision kept no record of the amendments that it rested on. Only offered templates had a card.

**Fix.** Each application keeps the digests of the amendments under which its proof was verified. After each press, and at the start, the proofs whose amendments have changed are verified again: a referral waits again, and a loan is marked. "Approve" verifies once more, since an author can remove a file at any time. Presses are answered by a redirect, and "Accept" carries the number of withdrawals that its page knew of. A replaced template keeps its card while it has amendments.

**What we left.** A redirect alone doesn't stop a second tab. Comparing the ids of changes would spare the verifying, but a pattern covers changes with other ids.

**Tests.** `web/test/withdrawals.test.ts`. An older test in `decisions.test.ts` pressed an old page's "Accept" after a withdrawal and expected it to count. It now expects a refusal, and presses the new page's.
