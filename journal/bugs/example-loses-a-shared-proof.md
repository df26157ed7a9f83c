# The example lost a proof that was shared while its back end restarted

**Found by** a model that tested the example in both browsers.

**How it showed.** The back end was down for a second as the borrower pressed Share. The page said that something had gone wrong, and the borrower
had to start again. While the back end was paused, the page pointed to a tab that had closed.

**Cause.** The page uploaded once, and then dropped the only copy of the proof.

**Fix.** It says that it is sending, and repeats the upload for five minutes after a network error or a proxy's 502 to 504. The back end takes no proof twice,
and if it has decided already, the page asks for that decision.

**Cost.** None.

**Test.** "a proof is uploaded again if the back end is away when it is shared" in `web/test/ledgerlight.test.ts`.
