# A slow bank was asked for every page

**Found by** a model that tested [an earlier fix](a-late-rehearsal-passed-for-a-refusal.md).

**How it showed.** At a bank that takes 2.7 s over each answer, a customer with one page sent 28 requests under a template of 24 pages, and missed the minute.

**Cause.** A late rehearsal lets requests share a session, so all numbered pages went along at the very server that had just been slow.

**Fix.** After a late rehearsal, only declared requests share the first session. Later pages are left to the look ahead, which stops at an empty one.

**Cost.** A customer with several pages then needs a second session.

**Tests.** `a_bank_that_was_slow_to_rehearse_is_asked_for_no_page_beyond_an_empty_one`.
