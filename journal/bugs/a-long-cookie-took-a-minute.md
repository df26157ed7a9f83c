# A long cookie took a minute

**Found by** a model that fixed the notary's admission.

**How it showed.** A proof with a cookie of 16,000 characters took 60 to 90 s, against 1 s in the release before. One of 8,000 took 16 s.

**Cause.** Each piece of a cookie was told whether the whole cookie is a token, and that was worked out anew for each piece.

**Fix.** It is worked out once. That costs nothing.

**Wrong guess.** The time looked like a POST's long silence, and the request had no room for the marker. A profile showed the cause.

**Test.** `no_piece_of_a_huge_random_cookie_is_a_setting`, which would run for hours without the fix.
