# Debts in a second list, or after an early end, went unread

**Found by** a model that reproduced the known bugs.

**How it showed.** Debts of 250,020 were valid as at most 1,000, if the cards had their own list or table, or followed an included `</html>`.

**Cause.** Nothing outside a list's place was read.

**Fix.** [A second reader](../reading-a-page-twice.md) refuses whatever looks like the row elsewhere, unless `except` names that place. It also requires an end tag for each `<html>`, or the page could be cut after the included one.

**Test.** `markup/elsewhere.rs` in the tests of shapes.

**Cost.** One more scan. Deposits in rows like the loans' need `except`. Debts in other markup outside the place are still unseen.
