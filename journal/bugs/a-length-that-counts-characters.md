# close_notify passed for the end of a page whose length counts characters

**Found by** a model that tested [the earlier fix](a-stream-that-just-stops.md).

**How it showed.** Node sent `Content-Length: text.length`. A borrower wrote 17 accents into a memo, and debts of 250,025 were valid as at most 1,000. A half-close made Node stop at the stated length and send close_notify. Behind nginx it took no trick at all.

**Cause.** We took close_notify, or the marker's answer, for the server's word that it had sent everything. But behind a proxy, a cut page from a bank that counts characters is the same stream, byte for byte, as a whole page from one that counts bytes. Nothing after the body can tell them apart.

**Fix.** Only the body and the template decide. The body must show its own end, or be proved to have one byte for each character, or end with a whole row where rows are only picked. Otherwise the request must say `length_counts_bytes`. A draft asks about that if a sample has accents. At first it set the key if the samples ended alike, but a model that tested it cut one at the end of a row. It also cut JSON Lines after the first, so one value shows no end under such a type. Our first rule for those took in `x-json` too. The second fetch with the marker is deleted. That also ends its regression: honest ASCII and XML were refused at servers that stay open.

**Wrong guesses.** The first fix asked for ASCII and the marker's answer together. ASCII suffices alone. We also thought of trusting a label such as `windows-1252`, but Node sends UTF-8 under any label, so the proof looks at the bytes.

**Cost.** Under an existing template, a list of all rows in CSV, in a fragment, or in XML without `last_tag` is refused if the page has an accent in UTF-8, until its author adds the key. A stored proof that discloses such a text is only genuine without `--length-counts-bytes`. A server that miscounts even ASCII isn't noticed if its surplus is dropped, but every page of such a server is broken.

**Tests.** `accents_cannot_push_a_debt_beyond_a_length_that_counts_characters` and the four after it, `a_whole_page_is_valid_only_if_its_text_or_a_sure_length_shows_its_end`, `a_csv_is_fetched_once_however_its_server_ends`, and `a_draft_trusts_a_length_only_if_its_author_says_that_it_counts_bytes`.
