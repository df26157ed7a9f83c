# Sessions that asked to stay overfilled a notary's memory

**Found by** a model that tested [the fix which added the request](eviction-spent-a-login.md).

**How it showed.** Twenty prepared sessions dialled a slow bank together, and the notary went far beyond `memory_mib`.

**Cause.** A session that wakes makes room by evicting those that rest. One that stayed couldn't be evicted, yet was still booked at its resting memory. So when all woke, none gave way.

**Fix.** A stay takes the session's whole memory back, as waking does. If that wouldn't fit even after every possible eviction, the session ends as `evicted` and no other does. That is before its key exchange, so its login loses nothing.

**Cost.** The memory is booked from the dial, about two round trips to the bank sooner, and for up to 10 s. A borrower who is refused must download another session.

**Test.** `sessions_keep_their_seats_only_while_memory_holds_them_all_awake`.
