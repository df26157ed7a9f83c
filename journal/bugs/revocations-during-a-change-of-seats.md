# During a change of seats, `revoke` overlooked the roster that still signs

**Found by** a model that tested the operator's tools, from reading.

**How it showed.** Revoking a host's new key succeeded, and said nothing of the old one with which it still signed. Two retired keys of three got no dates, so lenders would have taken their receipts.

**Cause.** The command looked only for a host's later keys. It took the quorum from the folder's list of addresses, which grows before the log does.

**Fix.** It looks for earlier keys too, and takes the quorum of the smallest roster.

**Cost.** None.

**Test.** `revocations_during_a_change_reckon_with_the_roster_that_still_signs` in `crates/cli/tests/seats.rs`.
