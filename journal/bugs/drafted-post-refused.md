# A template refused the very POST that it was drafted from

**Found by** a model that tested the fix for [a template that drops a POST's header](template-drops-post-header.md). No release had this bug.

**Cause.** A draft leaves out tracing headers, and the new rule wanted every header of the real request. Browsers' hints, such as `Save-Data`, differ by borrower too.

**Fix.** Those headers may be left out. One that can change what a POST does, such as `If-Match`, still may not, so its author must add it to the draft.

**Cost.** None.

**Test.** `only_a_request_that_reads_or_that_the_borrower_made_is_sent_unasked`.

**`X-Request-Id`** later joined the headers that a POST must keep, and drafts still left it out. It is now a hole in the draft of any request that may act. A borrower who pastes no request must give it with `--var`, and the author is asked for `no_uploads`, as for any hole that isn't the login. `a_drafted_post_is_the_very_request_with_its_id` was seen to fail.
