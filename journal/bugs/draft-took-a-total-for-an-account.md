# A table's total was valid as one account's balance

**Found by** the [generated banks](../generated-banks.md), at seed 50160.

**Cause.** The total had an account's markup, and its label stood in a free cell. It was in the same list as the row that
the author pointed at, so nothing was asked.

**Fix.** If several samples' lists end with the same label, in a row that lacks a figure which all others have, that row
is put to the author. A total among rows that have only a nickname and an amount needed [another fix](draft-missed-a-total-among-nicknames.md).

**Tests.** `a_total_with_an_accounts_markup_is_put_to_the_author` in `crates/draft/tests/drafts/picks.rs`.
