# The engine left states of the key schedule in freed memory

**Found by** a model that fixed the protocol's tests, by reading and then by searching each block that a session frees.

**How it showed.** The borrower's heap kept hash states of the key schedule in each suite. In TLS 1.3 it also kept the
inputs of the circuit that derives the server's key, which are enough to decrypt the page.

**Cause.** A circuit's run returns its outputs as a plain vector, and two callers that don't need them dropped it.
`Circuit::compute` also copied its inputs into one.

**Fix.** All three wipe those vectors. The search also found the write keys in a future, since Rust leaves a copy behind
when a value moves. They are boxed now, so only a pointer moves. We didn't measure the cost.

**What remains.** The notary's shares stay in the link's buffers after the release, and tell nothing without the
borrower's. The compiler's copies of keys in registers and on the stack can't be reached.

**Test.** `a_session_wipes_the_borrowers_shares_and_hash_states_before_it_frees_them`, whose allocator records each freed
block. It doesn't know a garbled circuit's labels, so their wiping has no test.
