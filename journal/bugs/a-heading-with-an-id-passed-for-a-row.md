# A heading with an id or an inner list passed for a row

**Found by** a model that tested [the earlier fix](a-heading-with-an-amount-was-not-doubted.md).

**How it showed.** A loan of 90,000 was valid as savings, and `funds.headings` was never asked. At one bank each item of a flat list had its amounts in an inner list. At another a heading had a numeric id, and its title was the held key, as in `"view": "LOANS_HEADER"`.

**Cause.** Any item with an amount in an inner list was taken for a group with rows of its own. And any item with a number of its own was taken for an account.

**Fix.** An inner list is no evidence. An item with a number of its own is a row only if it also has money of its own: an amount that is neither zero nor the sum of the items just before or after it.

**Rejected on paper.** Doubting every item above a counted row would stop the guide's first draft, whose list has accounts of other kinds.

**Cost.** A group that doesn't count, or an empty account of another kind, may need `--free NAME.headings`.

**Tests.** `a_heading_whose_amount_is_in_an_inner_list_is_doubted` and `an_item_with_a_number_of_its_own_is_doubted_if_its_amount_is_zero_or_a_subtotal`.

**What remained.** A heading with an id and another amount, such as a rounded subtotal. [The guess is now gone](a-draft-guessed-rows-and-payments.md).
