# With about 3,000 revocations, no ask could be read

**Found by** a model that tested the operator's tools on an old fleet.

**How it showed.** `signAsk` succeeded, and every extension refused the ask as longer than 256 KiB.

**Cause.** It copied every revoked key into the ask, at 89 bytes each, and only the reader checked the limit.

**Fix.** The signer checks the limit too, and lists as many keys as fit: stolen ones first, and the latest of each kind. The reader's own trust files have the older ones.

**What we didn't take.** Extensions that are installed would refuse a larger ask, and would ignore a list of short hashes. Even at 8 bytes a key, 90,000 wouldn't fit.

**Cost.** An extension whose trust files are over 2,900 revocations old can accept a revoked notary, and sooner under a long template.

**Test.** `an_ask_can_be_read_however_many_keys_are_revoked_and_keeps_the_stolen_and_the_latest`.
