# A cap missed debts in other markup

**Found by** the model that wrote the readers of format 6.

**How it showed.** A card's debt in a `<div>` outside the list of loans went unseen. Inside the list, `<em>Tax $900,000</em>` could be picked as the holder's name.

**Cause.** Outside its place, a list of all refused only what has its own row's tags. Inside, it admitted any other unit's row.

**Fix.** With `other_amounts`, a text outside the list's places that is spelled like its amount refuses the page, unless the shape names the tag before it. In HTML, another unit's row that holds no class, attribute or word can have no digit while it stands among the list's rows.

**What we rejected.** A limit on the number of other amounts would refuse a customer with one more savings account. Amounts in sentences can't be told from offers. Refusing other amounts by default would stop every stored template whose page has a total. So debts in sentences, in attributes or after a named tag stay unseen.

**Tests.** `an_amount_in_other_markup_refuses_the_page_unless_its_tag_is_named`, `the_reader_finds_the_other_amounts_that_the_interpreter_does` and `an_odd_debt_cannot_pass_for_a_loose_units_row`.

**Cost.** With six named tags, the reader that looks outside the list grew from 7,264 states to 24,061. A page with an amount in markup that no sample had is refused, whether or not that is a debt.
