# A hidden amount still counted in three ways

**Found by** a model that tested the fix for hidden rows.

**How it showed.** A hidden 9,000 proved funds of 5,000 under `display&#x3A;none`, as the first of a row's two amounts, and in an attribute of the hidden tag.

**Cause.** A `style` was read without its character references. Only a row's last amount was judged. Hiding started at a tag's `>`, after its attributes, so a row without fields could hide itself too.

**Fix.** Any reference between `display` or `visibility` and its value counts as the colon or a space. Decoding references everywhere would have copied each state of a `style` many times. Every tested or shown amount is judged. A tag with a pick in it is refused once an attribute hides it.

**Left open.** If the shape's own row has a hidden part, only one place in it is judged: `known_issue_a_row_that_holds_a_hidden_part_is_judged_at_one_place`. References without `;`, or for a letter or hyphen, aren't read: `known_issue_a_reference_within_a_word_of_a_style_is_not_read`.

**Tests.** `an_escaped_style_hides_too`, `each_tested_amount_of_a_row_must_be_shown`, `a_tag_hides_its_own_attributes` and `a_row_without_fields_can_hide_itself`.

**Cost.** Each further amount in a row takes one more of a proof's 255 picks. The reader has [more states](hidden-menu-refuses-the-page.md).
