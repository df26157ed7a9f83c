# A receipt in one round trip to a quorum

This extends [log-regions.md](log-regions.md). [The specification](../docs/spec/log-recovery.md#a-far-follower-completes-a-quorum) has the argument.

## The problem

[At full size](fleet-at-full-size.md) an append took the leader 170 ms, where its quorum was 80 away: one round trip to commit, and one for the signatures. Without the leader's region it took 415. A proof has two appends.

We first thought that every borrower paid for that. But a notary in another region already gets its receipt from a near follower, and the second trip overlaps its own way back. Only the leader's region lost a whole round trip.

## Options

| Option | Saves, in the leader's region | Verdict |
|---|--:|---|
| Sign with the acknowledgement | 80 ms, twice | A tree may be signed and then overwritten |
| Release the share on signed acknowledgements | 80 ms once, and as much elsewhere | Not built. Each replica would have to judge an entry before its commit. A holder that signed wouldn't know the entry to be committed, so it would give it up without an alarm, and the notary would have no checkpoint to show the next leader |
| Followers send each other their acknowledgements | 80 ms, twice | Not built. A follower would have to believe its peers, and to know the leader's members |
| **The leader says when only one more sync is needed** | 80 ms, twice | Chosen. Receipts, and the rule that only commits are signed, stay as they are |

## Figures

`log-sim regions` gives the medians of both appends together, in ms. Regions 0 and 1 are 80 ms apart, and region 2 is 150 from the leader's, which is 0. The limit is the way to the leader and one round trip to a quorum.

| Replicas' regions | | Region 0 | 1 | 2 |
|---|---|--:|--:|--:|
| 0, 0, 1, 1, 2 | Limit | 160 | 320 | 460 |
| | Before | 328 | 326 | 466 |
| | After | 170 | 325 | 438 |
| 0, 1, 2 | Before | 329 | 326 | 465 |
| | After | 169 | 325 | 437 |
| 0, 1, 1, 2, 2 | Before | 330 | 329 | 468 |
| | After | 329 | 327 | 468 |

Region 2 beats the limit, since region 1's signatures now come straight to it. The last layout gains nothing: the leader needs two far syncs, and hears of both at once. With real processes, the wait for the release at a notary in the leader's region, 190 ms from its borrower, fell from 360–420 ms to 280–345.

## What nearly went wrong

Three far followers are a quorum without the leader. They would have signed before it had judged the checkpoint that a notary remembers, and a near follower would have given that receipt. So the leader checks all that it does before asking for signatures, and a follower signs only the tree of the batch that was named.

## Tests

A stolen key names batches that a follower lacks, an earlier leader's, and another seat's, in `thieves.rs`. The log's simulation passed its 410 seeds and its staged cases. With a leader that spoke after its own sync alone, seed 175 showed two trees, so random faults do reach this rule.

We also replaced four of five real replicas by release 0.6.0, one at a time, in three regions. All 83 proofs verified, and the wait for the release went from about 135 ms back to 220.

## What is left

The farthest region still waits 215 ms for each append, and its borrowers are the slowest. Only a nearer quorum would change that.
