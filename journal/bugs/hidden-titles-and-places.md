# A hidden heading named rows, and a named hidden place excused all

**Found by** the model that wrote the reader of hidden rows.

**How it showed.** In `<h2>Loans</h2><h2 hidden>Savings</h2>` a loan counted as savings. With `"inside": ["<div hidden>"]`, a struck-out row counted. `<div id=b id=a>` was taken for `#a`.

**Cause.** Only rows were judged, and none at all if their unit named a hidden ancestor. Every value of a repeated attribute counted.

**Fix.** The prover vouches for a heading or label with a pick, which the reader of hidden parts must take too. The first reader marks each named hidden ancestor, and exactly those tags hide nothing. Only an attribute's first value counts.

**What we rejected.** Remembering a hidden heading in the second reader would double its 27,000 states. Judging every heading that fits would refuse a page with a hidden menu of the same titles, and use up the picks of a statement with a heading for each day.

**A wrong guess.** The end tag of `<h2 hidden>` is already shown again, so a title is also judged at its last text. A model that tested this found that it refused `<h2>Deposits <span hidden>Loading</span></h2>`, so shown text now outlasts a hidden badge (`a_heading_may_have_a_hidden_badge_but_not_only_hidden_text`).

**Tests.** `a_hidden_heading_or_label_names_no_rows`, `under_all_a_hidden_heading_adds_no_income_and_excepts_no_debt`, `a_named_hidden_place_excuses_no_other_hidden_element` and `a_row_is_inside_its_ancestor_only_if_html5ever_puts_it_there`.

**Cost.** Two picks for each title above a taken row.
