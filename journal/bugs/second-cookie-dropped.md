# A template sent the first of two cookies of one name, and proved another login's page

**Found by** a review, and shown by a model that tested known issues. The borrower pasted `sid=ANN; sid=EVE` at a bank that
heeds the last cookie. The pasted request got Eve's page, and the proof was of Ann's.

**Cause.** A hole took the cookie at its own position, and any further ones were ignored.

**Fix.** Nothing is sent if a cookie that is left over differs from the one that was taken. The error names the cookie, and
`--var` chooses. The check is among the rules for sending, so the command, the packages and the flow all make it. Taking
the last would be wrong at other banks, and a proof can't carry a cookie that its template lacks. A query already had this
rule.

**Cost.** In the flow, a borrower with a stale second cookie of the login's name must clear the bank's cookies.

**Test.** `no_second_cookie_of_a_holes_name_is_dropped_unless_the_borrower_chooses` in `crates/requests/tests/sending.rs`.
