# `restore` called described hosts "not described" after a change of seats

**Found by** a model that tested the operator's tools.

**How it showed.** The disks were lost once the hosts had erased their old keys, and before those were retired. `restore` took each for a key on another host.

**Cause.** A description listed only keys that were still there.

**Fix.** It also lists the seat's earlier certificates whose keys are gone from that host.

**Test.** `a_host_that_has_erased_its_earlier_key_still_counts_for_that_key`.
