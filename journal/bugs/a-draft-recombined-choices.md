# A draft let choices be combined as no sample had them

Found by a model that tested drafts on new layouts of markup.

**How it showed.** The samples had the tabs Checking, Savings and Credit card, and never the last as the active one. A page with the card's tab active was `valid` as savings.

**Cause.** Each place of an element was a choice of its own, so the outline took every combination.

**Fix.** An element is written once for each combination that the samples have, if its choices vary together or it is a row without fields. Any other new combination in the finished outline is a question, and refusing it ties those choices too.

**Tests.** `the_choices_of_a_row_without_fields_are_not_recombined` and `choices_that_vary_together_stay_together_and_another_mix_is_asked_about` in `crates/draft/tests/drafts/freedoms.rs`.
