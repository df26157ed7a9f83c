# A page that paused was waited for under the wrong step

**Found by** a model that reviewed the client.

**How it showed.** While `prove` waited for the rest of a page, its step read "Logging the commitment".

**Cause.** After an early commitment, the next step was reported only when more bytes came.

**Fix.** It is reported as the wait begins. That costs nothing.

**Test.** `the_rest_of_a_page_that_paused_is_waited_for_under_the_step_of_receiving`.
