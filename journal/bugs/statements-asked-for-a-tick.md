# The example's statements asked the borrower about their own account's number

**Found by** CI: after Share, the marketplace's page never said "approved". We took it for a test that fails now and then, and
suspected a lost click. But chance had no part in it.

**Cause.** `harbor-statements.json` sent the account's number in a hole that it didn't declare `public`, and each statement prints that
number. So the review listed it under "Check these codes", and Share rightly waited for a tick. The failure hid this, since it quoted
only the marketplace's page, with all its hidden cards.

**Fix.** df8957fa declares the hole. With the same programs, the test failed 3 of 3 runs with the old template, and passed all of over
100 with the new one. A failed wait now quotes only what a page shows, and also the other tabs.

**Test.** `web/test/statements.test.ts` asserts that the review has no codes to check.

**Cost.** None.
