# The lender's page left out "one item, by its position" and its kin

**Found by** a model that compared the page with `verify`.

**How it showed.** For a bound on the first of two loans, the page said "Met" and "Debts: At most 10,000", where the command adds "one item, by its position". It also
lost "in a list that may go on" and "on this page" for a single row. The extension's review has the same code.

**Cause.** The page showed a field's scope only if it had other than one match, to spare the officer "each of 1". The caveats were added to the scope later.

**Fix.** Every scope is shown, but for four exact phrases such as "each of 1". So a caveat that is added later shows by default.

**Test.** "nor does a bound on the first of them" in `web/test/lender.test.ts`. Seen to fail before the fix.

**Cost.** None.
