# A list of markup is empty once its rows' tag is renamed

**Found by** a model that wrote tests for the known issues. One row said that a bank's new markup may look like a customer with no rows, and offer no report. We took that for a misleading message. With `one` or `some` it doesn't show: the page counts as changed, and a report is offered.

**How it shows.** A template takes `all` of `<p><b>{debt}</b></p>` inside `<section id='loans'>`, with a total of at most 5,000. The bank changes `p` to `article`. A borrower who owes 900,000 then gets a valid proof from the ordinary prover.

**Cause.** Only elements that were named like the row had to fit it. All else in the list's place was free, and no rows at all is how an honest borrower has no debt.

**Fix.** [Nothing in such a list's container may go unread](../closed-containers.md).

**Tests.** `crates/shape/tests/shapes/markup/containers.rs`.
