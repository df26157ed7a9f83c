# `template new --pages 1` let the borrower choose the page

**Found by** a model that tested the command. A borrower proved a cap on debts from the empty second page.

**Cause.** `{{page}}` counts only if there are several pages, and is otherwise a hole like any other.

**Fix.** With one page, the command writes the number as a constant.

**Tests.** `a_single_pages_number_is_no_hole` in `crates/cli/tests/templates/new.rs`.
