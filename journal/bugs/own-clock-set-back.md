# A borrower whose clock was set back blamed the notary

**Found by** a model that tested the fleet under faults.

**How it showed.** The date went back by 20 s during a session of 12 s. The proof failed with `clock`, and the notary was banned.

**Cause.** The session's length was measured by the date alone.

**Fix.** It is the longer of the spans by the date and by the monotonic clock.

**Test.** `a_borrower_whose_date_is_set_back_blames_no_notary`.

**Cost.** None.
