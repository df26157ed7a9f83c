# With two lists on a page, a draft fixed the number of rows

**Found by** a model that tested templates of version 2.

**How it showed.** A template summed a table of loans and one of cards. A customer with other numbers of rows than the author's pages had was refused.

**Cause.** A field's pattern describes the whole page, and wrote the other field's rows one by one.

**Fix.** Those rows become the question `{markup? …}`. The other field's own patterns hold them. Elements that each hold JSON had the same fault, and become `{rows}` if the author's page has two.

**Test.** `the_rows_of_one_list_are_free_in_the_pattern_of_another`. The tester's script showed it before the fix. `elements_that_each_hold_json_are_rows` was seen to fail.

**Rows of JSON** in the other field's list had no element by which the draft could find them. They are now found as that field's own are. `the_rows_of_json_in_one_list_are_free_in_the_pattern_of_another` was seen to fail. If an amount shares the rows' parent, no mark can stand for the rows alone, so the author lists them under the amount's `rows`.
