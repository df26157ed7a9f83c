# JSON Lines that were cut after the first passed for a whole page

**Found by** a model that tested [the rule for miscounted lengths](a-length-that-counts-characters.md).

**How it showed.** A bank counted characters for its Content-Length, behind nginx. A borrower put one accent into her first record for each byte of the second, a debt of 250,000. `verify --url` called the first record a whole page.

**Cause.** One JSON value was taken to show its own end. The first fix made an exception for the types that name a sequence, which left `text/plain`, downloads and `application/stream+json`.

**Fix.** It is now the other way round. A value on one line shows its end only if its type promises one value, or if its length leaves no room for another record. At first any type that ended in `-json` counted as a promise, and a model that tested this cut `nd-json`.

**Cost.** At a bank that calls its JSON text, a page is only genuine under `--url` if it is chunked. With seven accents or more it needs `--length-counts-bytes`. That holds for stored proofs too. A template's JSON isn't affected.

**Under `application/json`.** A bank that counts bytes and sends one record with 16 accents gives the same bytes as one that counts characters and whose proxy drops a second line of 16 bytes. We first left that open. A model then showed it on the real programs, so such a line now needs `--length-counts-bytes` under any type. That costs one flag to a lender without a template whose bank's JSON isn't in English.

**Tests.** `one_line_of_json_shows_its_end_only_if_no_record_can_have_gone_uncounted`, seen to fail before the fix, and `the_report_on_one_line_of_json_says_that_it_rests_on_the_stated_length`.
