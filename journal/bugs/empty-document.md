# An empty body was valid as a PDF, and so was a `Date` in 2100 with no caution

**Found by** models that tested verdicts and the clients.

**How it showed.** A bank that answered with a PDF's type and no body gave a valid proof of "Statement: PDF, 0 KB".

**Cause.** Only the head and the length of a document were checked.

**Fix.** The body must start as a PDF or a picture does. The prover and `template try` refuse any other, and a verifier calls its proof only genuine, with the reason `document`.

A `Date` that is over a day ahead of its session can't show a cache's copy, and the report now cautions that. It isn't refused: the notary dates the proof, and a page with no `Date` is valid too.

**Tests.** `an_empty_body_or_an_error_is_no_document` and `a_date_far_ahead_of_its_session_comes_with_a_caution`.

**Cost.** None.
