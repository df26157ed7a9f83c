# A draft took a link's pattern that a placeholder fits

- **Found by:** a model that tested known bugs.
- **Showed as:** Under `[a-z0-9]{5,}`, two customers called `unknown` were one person.
- **Cause:** The draft told its author to exclude placeholders, and never checked.
- **Fix:** It tries masks of the author's own id, and asks (`owner.placeholder`) if one fits. At first it tried words too, until [the readers refused those](word-links-two-people.md).
- **Test:** `a_links_pattern_that_fits_a_mask_is_put_to_the_author`.
- **Cost:** None.
