# A browser test counted a session that was free

**Found by** CI, once, on a very busy machine: the bank saw three sessions of a login that could lose two.

**Cause.** The test's. Its bank sent one byte, and then closed. If the close comes over 250 ms later, the borrower takes the silence for the page's end and commits.
The notary then passes all its checks, so the session costs the login nothing. A pause of 1 s gave the same failure in both browsers. The record of the failed run can't show that it
had such a pause. Reruns without one passed 24 times of 24.

**Fix.** Where a session must be lost, the bank closes with no byte. That passes with the same pause before the close. The assertions are unchanged.

**Tests.** "a new ask ends the tab…" in `web/test/ready.test.ts`, and "one login loses at most three sessions…" in `web/test/hostile.test.ts`.
