# `revoke` advised taking a replica's address out of `fleet.toml`

**Found by** a model that tested the operator's tools.

**How it showed.** Every `revoke` ended with "Take the member's address out of fleet.toml". For a replica that is never right: the list has one address
for each seat. With one missing, `enroll` and `revoke --name` refuse the folder until it is put back.

**Cause.** The advice was written for notaries and relays, and printed for every member.

**Fix.** Only a notary or a relay gets it, and it allows for a successor at the same address.

**Cost.** None.

**Test.** `only_a_notarys_or_relays_address_is_to_be_taken_out_of_the_list` in `crates/cli/tests/revoke.rs`.
