# `--allow reads` still sent GETs that act

**Found by** a model that tested the third fix of `--allow reads` against a bank that notes its requests.

**How it showed.** A payee and an amount went out unasked in `Referer`, `Origin`, `User-Agent` or `Sec-CH-UA`. So did `/close-account`, and an amount that is spelled as a date or a version.

**Cause.** The word covered each GET whose spelling looked harmless. Only the bank knows what a GET does, so each fix left another spelling.

**Fix.** In a proof, every GET that the borrower didn't make needs its name, and the error lists its headers. `reads` serves only the author's `template draft` and `template try`. The extension's consent lists every GET, with the template's own text in its headers. That deleted 190 lines of guesses. A later page shares its first page's name only if one number or the cursor differs, and no argument is dropped.

**Cost.** A program that passed `reads` must name its template's GETs. The consent is a few lines longer. A `visit` address with any query or digit waits for "I've logged in".

**Tests.** `a_get_that_the_borrower_did_not_make_needs_its_name_however_it_is_spelled`, which replaces three expected failures, `allowing_reads_sends_no_get_that_could_pay` and `the_consent_lists_every_get_however_it_is_spelled`.
