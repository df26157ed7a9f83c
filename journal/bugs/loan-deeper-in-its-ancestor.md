# A loan counted as savings because it stood deeper in the same ancestor

**Found by** a model that tested drafts.

**How it showed.** A template held `<accounts>`, and a row in `<accounts><loans>` met its bound.

**Cause.** `inside` admits a row at any depth, and nothing in the language could say otherwise.

**Fix.** A unit may hold its `depth`, which a further reader checks on a copy of the page. It counts in a circle of 16, so it has 3,665 states in HTML and no limit on nesting.

Counting in the first reader would have copied the states of every ancestor and title for each depth. Making `inside` mean the parent would have broken stored templates, so a template without the key reads as before.

**Tests.** `a_loan_in_a_further_element_of_xml_is_no_account`, `each_unit_of_html_has_its_own_depth_in_a_real_proof` and `a_row_of_xml_has_the_depth_and_the_ancestor_that_roxmltree_finds`.

**Cost.** One more scan of the page, which lowers the largest page of HTML from 2 MiB to 1.3.
