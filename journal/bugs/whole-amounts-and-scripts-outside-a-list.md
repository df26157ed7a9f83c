# A cap misses `USD 50000`, and amounts in scripts and attributes (open)

**Found by** a model that tested [the search for other amounts](debts-in-sentences.md).

**How it shows.** A cap on debts like `$20` is valid beside "You owe USD 50000", or beside `<input value='$50,000.00'>`.

**Cause.** A whole number counts only beside a currency's sign or the list's own currency, or with the list's own groups. Scripts and attributes of HTML aren't searched.

**Why it is open.** No fix was tried. `USD 50000` has the form of `ISO 27001`, and `50 000` that of a telephone number, while scripts and SVG's attributes are full of `$1` and `0.25`. A wider search would fail closed, but we haven't measured how many honest pages it would refuse.

**Tests.** `known_issue_a_cap_misses_a_whole_amount_with_another_currencys_word`, `known_issue_a_cap_misses_an_amount_in_a_script_or_an_attribute_of_html` and `a_whole_amount_is_found_by_the_lists_own_currency_or_groups`.
