# A login that was renewed outside the proof wasn't veiled

**Found by** a model that tested the clients. Its bank renewed the session once, at the next request, and repeated the new
cookie in its pages. A template made that request a lookup, and a shown text carried the new login to the lender.

**Cause.** The secrets were gathered from the sessions that a proof keeps. A lookup, the look ahead and a session that is
fetched again each dropped theirs.

**Fix.** Every response that the borrower can read adds its cookies to one list for the whole proof. For sessions that
happens where records are decrypted, so one that is cut short or taken apart counts too. The capture keeps the list, as it
does for redirects, so `disclose` refuses the same.

**Wrong guess.** I first meant to collect them where a run drops a session. There are five such places, and three more
inside a session.

**Its tester** found two faults, both mended. A lookup that was cut short gave no cookies. And each session added the whole
list again, which a quadratic search for duplicates then went through: twelve pages that each renew 2 KB took 264 s of CPU,
against 15 before, and missed their minute. With 1 KB, 27 s have become 11, against 7 with no such list.

**What has no fix.** The keys of a session that a notary fails never come, so a cookie that was set only there stays unknown.

**Cost.** Such a capture has a new tag, which earlier releases refuse.

**Test.** `a_login_that_is_renewed_outside_the_proved_sessions_is_not_shown` in `crates/cli/tests/prove/follow_ups.rs`.
