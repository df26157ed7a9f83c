# A revocation list that changed on disk blocked the lender's page, or vanished from it

**Found by** two models that tested the page's fixes.

**How it showed.** An officer saved a second list over the first, and added it. Chromium then gave no verdict until all lists were taken out.
Firefox read the second list twice, so a proof that the first had revoked turned green.

**Cause.** Lists add up, and the page read each from disk for every verdict.

**Fix.** Every file is copied when it is given, and only the copy is used.

**Wrong guess.** A first fix used the copy only once a file of the same name was added. Firefox still lost a list that was overwritten and not added again.

**Cost.** Each file is kept in memory.

**Test.** "a list that has changed on disk can be added again, and both versions count" in `web/test/lender.test.ts`.
