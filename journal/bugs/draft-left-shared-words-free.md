# A draft left free what every sample had around the row

- **Found by:** models that tested verdicts, three times over.
- **Showed as:** A loan counted as savings if only an `h1`, an id or class with a digit, an outer attribute, a fifth label of XML or a word after the rows told them apart.
- **Cause:** The draft held a list of known parts, and asked about a second list. Whatever was in neither was free, and each fix only lengthened a list.
- **Fix:** [One rule](../drafts-ask-about-the-unheld.md): the last step spoils each thing that all samples share around the row, and asks (`funds.unheld`) if the row still counts. Every outer heading is held.
- **Test:** `a_shared_word_or_code_that_stays_free_is_put_to_the_author` and its neighbours in the draft's tests/drafts/shared.rs.
- **Cost:** Most real pages get one more question, so a script that drafts may need `--free funds.unheld`.
