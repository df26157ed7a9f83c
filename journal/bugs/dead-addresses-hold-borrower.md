# A notary that named dead addresses held a borrower for minutes

**Found by** a model that reviewed an earlier release. By the code it took about four.

**Cause.** Each of up to 256 named addresses was dialled in turn, up to four times, before a notary that was said to be
full.

**Fix.** A round stops adding such addresses after eight, and none is dialled once 16 have failed. Listed addresses, and
those that have answered, are unaffected.

**Test.** `a_notary_that_names_dead_addresses_holds_no_borrower_for_long` in `crates/decisions/src/choice/tests.rs`. With
the fix taken out, it fails: the borrower needs 34.8 s, where 3 are allowed.
