# A page without its loans, or without its cursor, proved no debts

Found by models that tested drafts of JSON, and a lender's work at a bank.

**How it showed.** A limit was `valid` for a page that lacked its whole section of loans, for a first page whose cursor had moved to another key, and for a loan whose list of balances was empty.

**Cause.** Sections were any number of rows. A cursor's key was never required. An inner list's rows were counted only over all outer rows together.

**Fix.** Under a limit, each section that every sample has is required. The draft also tries the finished template with the cursor's key `held`, and with `in_each` on the inner list, and keeps each if every sample still reads the same. The compiled readers enforce both.

**Tests.** `a_limit_needs_each_section_that_every_sample_has` in `crates/draft/tests/drafts/freedoms.rs`. `a_list_ends_without_its_cursors_key_only_if_a_samples_does` and `each_outer_row_gives_an_amount_unless_the_author_says_otherwise` in `whole.rs` beside it.
