# A draft took a link's pattern that a placeholder fits

- **Found by:** a model that tested known bugs.
- **Showed as:** Under `[a-z0-9]{5,}`, two customers called `unknown` were one person.
- **Cause:** The draft told its author to exclude placeholders, and never checked.
- **Fix:** It tries words of 2 to 12 letters, also after the id's label, and masks of the author's own id. If one fits, it asks (`owner.placeholder`). No pattern can exclude ten zeros, so that is the readers' rule.
- **Test:** `a_links_pattern_that_fits_a_word_or_a_mask_is_put_to_the_author`.
- **Cost:** A link by user name needs one more answer.
