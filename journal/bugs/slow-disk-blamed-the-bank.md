# A device with a slow disk blamed the bank

**Found by** a model that reviewed the flow's hosts, by reading.

**Cause.** No byte leaves while a count of lost sessions is being stored. If that took 15 s, the bank hung up, and the screen said that it wasn't answering.

**Fix.** After a hold of 5 s or more, a lost connection is put down to the device, and the details name its disk.

**Test.** `a_bank_that_hangs_up_while_a_slow_disk_holds_the_session_is_not_blamed` in `crates/flow/src/tests/counts.rs`.
