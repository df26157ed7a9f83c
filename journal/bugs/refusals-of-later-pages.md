# A refusal of a later page failed the proof, or was called too little

**Found by** a model that tested the clients.

| How it showed | Cause | Fix |
|---|---|---|
| Under nginx's limit of ten requests at once, a template of 16 pages gave nobody a proof, though page 2 was empty | All pages go along in one session, and any 429 ended the run | From the third page on, a busy answer that names no wait of over 10 s leaves the later pages to the look ahead, which stops at an empty one |
| A 401 on page 2 told a borrower that they fall short, with `fix_input` | The answer ended the list, and was dropped | It is kept. If the other pages aren't enough, the error has its status and its advice |

A model that tested the fix found three faults in it. One list's refusal was blamed for another's shortfall, so refusals are now kept by list. Any
`Retry-After` still failed the proof, so a short one is waited out. And the flow took the new error for the bank's, and offered a report that only a
borrower who fell short could have sent. It now offers none, as `a_refused_later_page_gives_a_remedy_and_no_report` in its tests shows.

**Cost.** The first case takes a second session. At a bank that answers 500 beyond its last page, a borrower who does fall short is advised to retry,
since nobody can tell. A borrower with more real pages than a burst allows still gets the 429, and so does any if it names a longer wait.

**Tests.** `a_rate_limit_on_pages_beyond_a_lists_end_costs_no_proof` and `a_login_that_expires_at_a_later_page_is_not_called_too_little` in
`crates/cli/tests/prove/requests.rs`.
