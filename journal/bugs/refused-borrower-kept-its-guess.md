# A refused borrower kept asking for the wrong TLS version

**Found by** a model that tested the fleet under load.

**How it showed.** A borrower of a TLS 1.3 bank queued for TLS 1.2, left on admission, and queued again.

**Cause.** A plan counted as confirmed even if the survey hadn't answered.

**Fix.** The plan is confirmed before every hello.

**Test.** `a_borrower_who_was_refused_asks_again_for_the_mode_that_the_survey_has_since_found`.

**Cost.** Up to 25 ms before each hello while the server is silent.
