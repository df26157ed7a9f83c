# The example's officer was misled, or stuck

**Found by** a model that tested the screens in a browser.

**How it showed.** Several smaller faults:

- One borrower under three spellings counted as three witnesses of a change.
- One press froze the site for 8 to 17 s with 24 waiting proofs.
- A change that takes the template's key came with no command and no proof, and a waiting application couldn't be declined.
- A double click reported "Decided: 0", a revoked notary's proofs went back with no reason, and U+202E in a memo wasn't marked.

**Cause.** It counted applications, verified all waiting proofs without a pause, and had no route for the rest.

**Fix.** It counts holders as the bank names them. It verifies only the proofs whose amendments have changed, and lets other requests in after each. A card has the proof, its filled template, the author's command and any refusal.

**What remains.** One verification still occupies the thread for as long as the package keeps it there.

**Tests.** `web/test/withdrawals.test.ts`.
