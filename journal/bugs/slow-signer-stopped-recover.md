# `log recover` never finished with a slow signer, and crawled across regions

**Found by** a model that compared the product with outside signers.

**How it showed.** With a root key behind a command of 0.5 s, every run failed at the same entry. Across regions it took six proofs a second.

**Cause.** 32 entries were signed on one task while the first one's deadline ran. Proofs were taken one at a time, with two round trips each.

**Fix.** A group is signed first, for 2 s at most, and then sent. Its size follows the round trip. Proofs go in groups too, and a command isn't asked to sign what the log has.

**Test.** `a_slow_signer_finishes_and_is_not_asked_again_for_what_an_earlier_run_has_logged`, `a_group_is_large_only_where_the_log_is_far_and_quick`.

**Measured** only with an unoptimised build on an overloaded machine, 300 ms from three replicas: 15,039 sessions from an archive took 55 s, about 400 a second once under way. Processors were the limit there.

**Still open: the aim of 1,000 a second.** A release build took 29,751 sessions from an archive in 77 s, or 385 a second. Three replicas were 150 ms from each other and from the command, and all shared three cores of a machine with a load of about 170. The command used 16 s of processor time, and the replicas 17, 30 and 36 s. Signing, the leader's checks and the followers' take turns for each group, so by our estimate an idle machine would miss the aim too. Overlapping groups is the likely fix, and hasn't been tried.

At 300 ms that run ended with 75, as "the leader is overloaded": a group of thousands had the 10 s of a single call. Its deadline now grows with its size. That has no test, and the run wasn't repeated.
