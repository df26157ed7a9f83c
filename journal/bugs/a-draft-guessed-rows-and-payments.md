# A draft took headings for rows, and balances for payments

**Found by** models that tested drafts of JSON.

| How it showed | The guess | Now |
|---|---|---|
| A loan counted under a heading with an id and a rounded subtotal | An item with a number and money of its own is an account | Every item that doesn't count is shown under `NAME.headings` |
| A loan counted under a heading that differed from a row only in free text | An item that counts is no heading | It is shown too, if some other rows have its text |
| Balances "as of" a day were added up over pages | An amount with a date is a payment | `NAME.moved` is asked whatever the row has |

**Cost.** The guide's three drafts of JSON each need one more answer.

**Tests.** `an_item_with_a_number_of_its_own_is_doubted_whatever_its_amount`, `a_heading_that_differs_from_a_row_only_in_free_text_is_doubted` and `amounts_with_a_date_may_be_balances_too`.

**What remains.** No draft sees a heading that no sample had. The verifier still needs no `allow_moved_funds` for an amount with a date. Requiring it would refuse every stored proof of income, and stop only a template that was written by hand to add up dated balances.
