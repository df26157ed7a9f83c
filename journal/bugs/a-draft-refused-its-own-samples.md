# A drafted limit refused its own samples

**Found by** a model that tested drafts.

**How it showed.** A page had one table under "Deposits" and one under "Loans". The draft of a limit succeeded, and its outline required two tables under "Loans", so no sample was valid.

**Cause.** The sections that every sample has were counted by the page, even for a list inside each of several sections. And a sample with the verdict `changed` got only a note.

**Fix.** Only a list that a page has once gets required sections. A draft fails if a sample needs an edit of its outline, unless its author has omitted a text.

**Test.** `a_limit_on_tables_under_headings_is_met_by_its_own_sample`.
