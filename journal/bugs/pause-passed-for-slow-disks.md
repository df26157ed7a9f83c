# A leader's pause passed for slow disks

**Found by** the simulation, at seed 272, once signed requests had changed its traces.

**How it showed.** A leader froze for 12 s with batches on their way, and woke without a quorum. For over 30 s it still called itself the leader and bore no witness, so a restarted replica couldn't recover.

**Cause.** Time limits stretch with the last commits' times. One stall was meant to say nothing, but it counted once for each batch, and stretched a limit of 1.5 s to 32 s.

**Fix.** A commit isn't timed if the leader's own process stood still during it.

**Cost.** One timer for each batch.

**Tests.** `no_seed_breaks_a_promise`, and `a_pause_of_the_process_is_told_from_a_slow_commit` in `crates/log/src/replica/issuer.rs`.
