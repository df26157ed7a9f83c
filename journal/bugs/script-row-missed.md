# A row whose JSON was in a script could be missed

**Found by** a model that tested the fix for [drafts with a fixed number of rows](overview-needs-authors-row-count.md), and by two more that tested our fixes.

**How it showed.** Under `css:script.loan >> /owed`, a debt in a script with the class `overdue` was left out of a valid total, or stood beside a valid "only match". Under `#state >> $.all[*]`, so was a debt in any further script.

**Cause.** Patterns skipped every script, since proxies add some.

**What failed.** We first refused lists in scripts. That spared a lone match, then a script with an id, and never covered "the only match". Each exception was a way through. Searching the other scripts for the list's key would miss `rows.push(…)` and any other key.

**Fix.** Where a field says that JSON has no other match, its patterns record every script that has a text. No `{markup}` stands for one, and the pattern must start above them all. A script with the attribute that the field reads counts too. The refusal of rows in scripts is gone, so such lists can now be proved.

**Cost.** On such a page, a script that the bank adds later refuses it until the author records that script. One that only loads a file is still skipped, since its name changes with each build and the page holds none of its rows.

**Tests.** `a_list_in_json_misses_no_further_script`, `no_pattern_leaves_out_a_script_beside_a_list_in_json_unless_its_author_says_so` and `rows_that_are_in_scripts_are_held_to_patterns`, all seen to fail. The last replaces a test of the old refusal: it has the same renamed rows, and also wants the honest page proved.

**A tester of that fix** found three more ways to miss a script: the match was the script's own text, it was the only match in an attribute, or the further script stood in a drawing. The first is refused, and the others are recorded. It also showed that one script in a large table made a draft spell out all the author's rows. They are `{markup}` again. `the_texts_of_scripts_make_no_whole_list`, `a_script_in_a_table_is_recorded_without_the_tables_rows` and the new case of `rows_that_are_in_scripts_are_held_to_patterns` were seen to fail.

A further tester showed that the refusal needed a match, so a page with only renamed scripts totalled nothing. A selector that names `script` is now refused without one. `the_texts_of_scripts_make_no_empty_list` was seen to fail.

A later model found that `css:#all .loan`, drafted on an empty list, gave a total of 0 beside `<script class=late>`. Only three things can say that a list's rows aren't scripts: a match, an element's name in the selector, or a recorded row. With none of them, a script with any text in the container now refuses the page. We didn't record such scripts instead: a draft from a page with rows would lack them, and would refuse each customer who has no rows. The cost is that the author of such a template must name the element if the bank has a script there. `an_empty_list_whose_rows_are_unknown_holds_no_script` and `an_empty_list_may_hold_a_script_if_its_rows_are_known_to_be_other_elements` were seen to fail. At first the refusal came with the search, so `template try` couldn't record a page without rows while the first page's were undecided. It now comes with the check of the list, and `a_page_without_rows_is_recorded_beside_a_script_while_the_rows_are_undecided` was seen to fail.

**Later.** If each row of another table held a script, a draft fixed their number. [Drafts of version 3](../drafting.md) record no other table.
