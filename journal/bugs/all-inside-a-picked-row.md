# A limit on all rows checked one outer row

**Found by** a model that tested verdicts.

**How it showed.** A payment 120 days late was valid as "at most 30, in all rows", for a customer with a second loan.

**Cause.** Only a cap on a sum demanded `all` of the outer lists.

**Fix.** Every list of all does.

**Test.** `all_needs_all_around_it_and_an_outer_row`.

**Cost.** To read all of one account's rows, the outer list must now skip the others by a word.
