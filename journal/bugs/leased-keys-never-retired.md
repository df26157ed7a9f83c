# A leased notary's keys were never retired after a renewal

**Found by** reading, and then on real processes with leases of 20 s: 15 keys were registered, and 3 retired.

**How it showed.** It didn't. `keys rotate` succeeded, and the log would have taken the old keys' signatures until their leases ended.

**Cause.** The log let a notary retire a key only if the key's certificate equalled the connection's. After a renewal their dates differ.
The notary took every refusal to mean that a restore had lost the key.

**Fix.** `Certificate::is_same_node` serves all three places that compare two leases. The notary warns of any other refusal.

**Test.** `a_notary_retires_the_keys_of_each_of_its_leases_and_no_namesakes`.
