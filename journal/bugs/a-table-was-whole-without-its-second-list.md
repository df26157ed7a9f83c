# A table was whole without its page's second list

**Found by** a model that tested exports after public reports about other systems.

**How it showed.** A payment of 4,000 in the list `abroad` was in no total, under "proved whole".

**Cause.** The draft took the longest list, and `--free rest` freed the other.

**Fix.** Each other list with a figure, and each value that has a figure, tells rows apart or is shared, needs an answer by its name. The verifier calls no table beside another list whole without `no_other_payments` or balances.

**Test.** `a_second_list_is_asked_about_and_one_that_appears_later_is_a_change`, `no_blanket_answer_frees_a_figure_a_flag_or_what_the_samples_share`, `a_table_beside_another_list_is_whole_only_on_its_authors_word`.
