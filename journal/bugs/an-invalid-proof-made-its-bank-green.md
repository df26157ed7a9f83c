# An invalid proof made its bank green

**Found by** a model that tested the screens in a browser.

**How it showed.** A page gained a mortgage under a limit on debts. The example's officer read "at most 1000.00, in all rows" as a fact, and the bank's card said "working".

**Cause.** The example listed an inspection's findings as it did a verdict's, and counted every decision as a valid proof.

**Fix.** An invalid proof's claims and statements aren't kept, and those that are stored already aren't shown. Its changes and cautions head its card, and it marks its template as broken.

**Tests.** "a proof with a change that no amendment can cover…" in `web/test/applications.test.ts`.
