# A test's thief asked a replica that was starting anew

**Found by** a run of all tests on a busy machine: `no_claim_or_term_of_a_stolen_key_outlasts_the_thief` got no reply to one of its requests.

**Cause.** The test's, as we read it from the code. Its thief claims each replica's id. A replica that hears of that, from the thief or from a peer, rightly
starts anew, and closes its connections. The test wanted a reply only to show that its hand-made request can be read.

**Fix.** The thief asks until it gets a reply. A request that can't be read never gets one, and still fails the test.

**Cost.** None to the product.
