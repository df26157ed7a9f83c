# A draft counted every group of rows, though nothing inside them told them apart

Found by a model that tested the drafter after [its finished templates were first checked](../checking-finished-drafts.md).

**How it showed.** A loan was `valid` as savings where two equal panels stood under tabs, where each group ended with "Total Deposits" or "Total Loans", and where a list of JSON had headings among its rows. Under a limit, a page could lack one of two such panels or groups.

**Cause.** The check of freedoms passed over lists whose rows hold a field's list, as if those were the field's own. Uncounted rows were taken to say nothing of their neighbours.

**Fix.** Several groups that count are a freedom, and refusing it leaves only the one that was pointed into. A limit requires as many panels as all samples have. `funds.groups` doubts rows after an uncounted subtotal, `funds.headings` an item of JSON without the amount, and `debt.missing` groups of JSON whose titles are held or free. A list of JSON whose headings matter can't be drafted, since a skeleton has no order of rows.

**Tests.** The last three of `crates/draft/tests/drafts/freedoms.rs`, and the last two of `whole.rs` beside it.
