# A row whose JSON was in a script could be missed

**Found by** a model that tested the fix for [drafts with a fixed number of rows](overview-needs-authors-row-count.md), and by two more that tested our fixes.

**How it showed.** Under `css:script.loan >> /owed`, a debt in a script with the class `overdue` was left out of a valid total, or stood beside a valid "only match". Under `#state >> $.all[*]`, so was a debt in any further script.

**Cause.** Patterns skipped every script, since proxies add some.

**What failed.** We first refused lists in scripts. That spared a lone match, then a script with an id, and never covered "the only match". Each exception was a way through. Searching the other scripts for the list's key would miss `rows.push(…)` and any other key.

**Fix.** Where a field says that JSON has no other match, its patterns record every script that has a text. No `{markup}` stands for one, and the pattern must start above them all. A script with the attribute that the field reads counts too. The refusal of rows in scripts is gone, so such lists can now be proved.

**Cost.** On such a page, a script that the bank adds later refuses it until the author records that script. One that only loads a file is still skipped, since its name changes with each build and the page holds none of its rows.

**Tests.** `a_list_in_json_misses_no_further_script`, `no_pattern_leaves_out_a_script_beside_a_list_in_json_unless_its_author_says_so` and `rows_that_are_in_scripts_are_held_to_patterns`, all seen to fail. The last replaces a test of the old refusal: it has the same renamed rows, and also wants the honest page proved.
