# POSTs missed their minute at a bank that ignores a half-close

**Found by** a model that tested [the half-close](../a-half-close-ends-a-post.md).

**How it showed.** Seven POSTs that declared a silence of 10 s were fetched 63 s apart. The release before took 44 s.

**Cause.** A declared silence was waited for before the half-close, and again after it. Without a declaration, the first POST waited until 55 s, however many requests had yet to leave.

**Fix.** A declared silence ends the response, with no half-close. An undeclared POST leaves 15 s of the minute to each other request that is unanswered, and takes that time back as they are answered.

**Cost.** A page that pauses for longer than its template declares is lost, as it was before the half-close. One of three unanswered POSTs may pause for 25 s, and not 55.

**Tests.** `a_post_ends_after_the_silence_that_its_template_declares_and_no_sooner`, which has its first limits back, and `a_post_whose_half_close_is_ignored_leaves_the_unanswered_requests_their_time`.
