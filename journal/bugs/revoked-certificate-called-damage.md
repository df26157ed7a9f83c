# The lender's page called a proof damaged when the bank's certificate was revoked

**Found by** a model that tested the lender's page.

**How it showed.** An honest proof whose bank's certificate was on a revocation list "has been changed or damaged". So did one whose authority the page
didn't know, or whose authority's list was missing or had expired. The true cause was folded away under "Details". The command always gave it.

**Cause.** The page had one sentence for every refusal but those of the policy and of a revoked notary.

**Fix.** A refusal of the kind `handshake` shows the verifier's own message instead.

**Cost.** None.

**Test.** "a proof whose bank's certificate is refused says so, and isn't called damaged" in `web/test/lender.test.ts`.
