# A POST's attestation wasn't looked up if its notary failed late

**Found by** a model that tested the fleet under faults.

**How it showed.** A notary lost the log after it had sent the attestation there, and aborted 10 s later. The client asked no other notary, and the proof was lost.

**Cause.** Lookups begin when the notary fails or falters, but their 9.5 s counted from the borrower's last message.

**Fix.** An irreplaceable session looks up for as long as it waits for its notary, and for at least 6 s after that aborts or hangs up. A first draft counted all 9.5 s from the failure. That would have broken the limit of 10 s within which a borrower hears of a dead notary.

**Test.** `a_posts_attestation_is_looked_up_however_late_its_notary_fails`.

**Cost.** If the attestation isn't in the log, a late failure is reported 6 s later.
