# The example's page waited for a paused back end with no limit

**Found by** a model that tested the example.

**How it showed.** With Ledgerlight's server paused, "Confirm with my bank" stayed disabled, and the page said nothing.

**Cause.** Only the proof's upload had a time limit.

**Fix.** Every other call ends after 20 s. The page then asks once for the outcome, and so says within 40 s that something went wrong. Pressing again is safe,
since the same form opens the same application.

**Test.** "the page gives up on a back end that doesn't answer" in `web/test/ledgerlight.test.ts`. Seen to fail before the fix.

**Cost.** A back end that needs over 20 s to open an application needs another press.
