# Under a shape, a mask or `99999999` linked two people

**Found by** a model that tested the known issues.

**How it showed.** One customer's name was valid with another's balance, if the bank gave both the same placeholder or masked number.

**Cause.** Templates of version 2 refused masks. Shapes left that to the link's `pattern`.

**Fix.** The new check `Unmasked` refuses a link with `*` or `XXXX`, or of one repeated letter or digit. It is a check on the slot, since a reader would need a copy of the pattern's states for each possible first character.

**What is left.** A word such as `unknown` has the same form as a user's name. Only the pattern can exclude it. A model that reviewed the check found that `c-0000000000`, `0` and `####1234` pass too, which a wider check could mend. Stored proofs of format 5 have no such check.

**Tests.** `a_link_is_no_mask_and_no_repeated_digit`, `every_check_across_pages_stops_a_lie` and `masks_and_placeholders_are_told_as_in_the_clear`.

**Cost.** About 900 committed bits. A customer whose true number is `11111` is refused. So is a masked link in a template of one page, which should drop its `link`.
