# An id's pattern confirmed a guess at the login

**Symptom.** With the pattern `Zk3x[!-~]+` on a field that held the token, a proof was made.

**Cause.** Hidden ids were exempt from the search for secrets, because they were only compared with each other. Patterns came later, and made them tests.

**Fix.** An id counts as tested unless its pattern gives only a label, marks, lengths and one set of whole kinds of character. Refusing every pattern would have refused each borrower whose customer id is also a cookie's value. An id that the page gave to fill a hole in an address stays exempt, since an IBAN needs two sets.

**Test.** `a_pattern_may_say_what_kind_of_id_a_secret_is_but_may_not_spell_it`.
