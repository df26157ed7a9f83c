# The review hid what a table shows

**Found by** a model that tested the screens in a browser.

**How it showed.** The consent said "not the amount" and the review showed the account's number as hidden, while the marketplace got both from the transactions. A table's further columns were on no screen.

**Cause.** The review took the documents out of the report and drew three columns of five rows. The consent judged each field by itself, though a document hides nothing.

**Fix.** "Details" has the text of each of a table's pages, where both hosts draw responses, and the text of every item of consent that the screen has in its own words. The screen has the account and every cell of the first rows, and an item names the account and the columns. Beside a document, the consent denies nothing.

**Cost.** A review carries a table's pages once more.

**Tests.** `crates/cli/tests/prove/flow/canaries.rs` compares the lender's report with what a phone draws, which is the least that a host does.
