# POSTs were still sent after a page had been refused

**Found by** a model that tested the gate.

**How it showed.** A template's GET was answered with 401, 404 or a page that didn't fit. Its waiting POSTs left seconds later, for a proof that was already lost.

**Cause.** The gate heard only of a fetch that failed, and not of a page that was attested and then refused.

**Fix.** It hears of those too, and of a later request that can't be built. The exceptions are a credential that would show and a pick of no row, since `disclose` can make a proof of the whole capture with other choices.

**Test.** `no_further_post_is_sent_once_a_page_was_served_and_refused`.

`an_earlier_error_status_does_not_hide_a_session_that_was_lost` needs its second request to leave, and that once sat prepared until the first page was refused. It was no slowdown. The request hides a customer's id that the borrower gave, which could be a PIN, and such a session runs only when no other does. The test now declares its secrets random, so both run at once.
