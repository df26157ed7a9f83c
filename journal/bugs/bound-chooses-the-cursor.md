# A bound decided whose cursor was followed

**Found by** a review of templates and requests, for a page with two scripts of one layout.

**Cause.** The cursor came from the script that passed all tests. If none did, it came from the first. So whether an amount
reached its bound decided which pages were fetched, and a notary or a relay can count those.

**Fix.** The script is chosen with no bound on any amount or date. No secret bears on the choice either, since secrets are
veiled.

**What has no fix.** Constants and words still choose. `"list": "pay"`, which says what script is meant, can't be told from
`"plan": "gold"`, which is a test. Refusing pages whose scripts have different cursors would refuse every borrower at a bank
of the first kind. See `known_issue_a_test_that_tells_two_scripts_apart_decides_on_the_next_page`.

**Cost.** A template that tells its script from another only by a bound must hold the script's id or a constant.

**Test.** `no_bound_decides_whose_cursor_is_followed` in `crates/proof/src/tests/shaped/paging.rs`.
