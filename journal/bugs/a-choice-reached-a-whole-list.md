# A borrower's choice reached a whole list

**Found by** a model that tested cut responses and whole lists, and a model that reviewed the design.

**How it showed.** A picked card led by a second id to its own debts, under "in all rows". An optional cookie filtered a whole table.

**Cause.** Tables and hidden lists each had a rule, and each missed what the other checked.

**Fix.** One function finds the choices behind a request, through every id. Stored proofs of such templates are only genuine. `User-Agent` stays free, since banks tie a login to it.

**Test.** `a_limit_is_only_genuine_if_a_choice_of_the_borrowers_leads_to_its_list`, `no_optional_cookie_or_referer_may_go_with_a_whole_table`.
