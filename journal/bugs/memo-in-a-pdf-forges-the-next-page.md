# A memo in a PDF forged the next page

- **Found by:** a model that tested the protocol.
- **Showed as:** At a bank that counts characters for its Content-Length, accents in a memo moved the declared end onto a `%%EOF` in that memo. The rest of the memo was then `valid` as the next response. A last PDF could lose its end in the same way.
- **Cause:** `%%EOF` was taken for an end that no memo can spell.
- **Fix:** Each document that only its length ends is judged, wherever it stands in its session. A PDF that is text may go on if it has 17 uncounted bytes or more, which is the shortest trailer. The check is a doubt, so stored proofs still open. Refusing every accent was the first plan, but `%âãÏÓ` in UTF-8 has four.
- **Test:** `a_memo_that_spells_the_end_of_a_pdf_ends_no_statement`.
- **Cost:** A PDF that is all UTF-8 and has many accents needs `length_counts_bytes`. One with a compressed stream doesn't.
