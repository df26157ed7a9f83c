# A browser test's click missed its button

**Found by** CI, once: in Firefox, the lender's page still showed its last verdict two minutes after "Start again".

**Cause.** The test's. The driver measures where a button is, and then clicks there. The test had just added a file, and the verdict on
it scrolls the page when it comes. We read that from the code and from the page's text, since the run kept no picture.

**Fix.** `press` in `web/test/browser.ts` keeps a click that misses from having any effect, and aims again. A click that hits is never repeated,
so a button that doesn't work still fails its test. That covers every test that presses while its page may move.

**Test.** `web/test/browser.test.ts` moves the button as the mouse comes. Without the fix, both browsers press the other button.

**Cost.** None to the product.
