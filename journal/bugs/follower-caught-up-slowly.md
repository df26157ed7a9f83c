# A follower took over 20 s to make up for 7 (open)

**Found by** a model that tested the log under load.

**How it showed.** A follower with syncs of up to 20 ms had missed 7 s of 3,000 attestations a second, and was ready again after 22 to 26 s.

**What we measured.** Three replicas and `log-load` shared three cores of a busy machine, one run each. With syncs of 20 ms the follower was ready after 21.8 s. With no delay it wasn't after 30 s, so the disk is not the cause. In a third run it used 0.85 of a core throughout, and applied about 9,000 entries a second.

**Likely cause.** At that rate a batch has a few entries. Signatures go to other threads only from eight entries a batch, so a backlog of small batches is checked on one thread.

**Left to try.** Have the state machine read further ahead than four batches, and give a backlog's signatures to the pool whatever the batches' size.
