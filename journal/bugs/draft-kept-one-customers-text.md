# A template kept its author's own text

**Found by** models that tested drafts and rebuilt older faults. If the second sample had no rows, a payroll id before the
name entered the template. `--hole cookies` or `--hole request-body` kept a password or an address that stood in a name.

**Cause.** Every piece is shared among one customer, and labels and held values bypassed `may_write`. Only a request's
values were decided.

**Fix.** Held values and labels pass `may_write` with the number of customers who have them. A whole part's holes cover
only names of letters, or those that a second login has. Asking for every name would end the leak for good, but would
leave those flags no use, so `token_annlee` still passes.

**Tests.** `nothing_is_shared_with_a_customer_who_has_no_such_row` in `crates/draft/tests/drafts/clean.rs`, and
`making_holes_of_a_whole_part_keeps_no_name_that_is_more_than_a_word` in `crates/cli/tests/templates/new.rs`.
