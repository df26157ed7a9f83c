# A notary behind one follower got no key

**Found by** a model that tested [second opinions](../second-opinions.md), before they were released.

**How it showed.** A restarted notary could reach the leader only through one follower, and the third seat couldn't at all. It never got ready.

**Cause.** A refusal that no second seat repeated was retried until the deadline. That had been noted as a cost. But every restart now began with a registration that had to be refused.

**Fix.** Such a refusal counts if no other seat has an answer within 2 s. And a notary that starts asks for its count of keys first.

**Cost.** A thief that poses as a way to the leader can fail a request that has found no other for that long.

**Test.** `a_true_refusal_counts_though_only_one_follower_can_pass_it_on` in `crates/log/tests/cluster/liars.rs`.
