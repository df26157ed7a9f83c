# Review: terms from clocks, origins, and restores that work once

Model-reviewed, by one who wrote none of it. Nobody has reviewed the fixes.

| Finding | Fix |
|---|---|
| Safety rested on a clock. If the log resumed under clocks that were behind, and they were right when a forgotten disk returned, it could cut confirmed batches that `seen` didn't cover, with no alarm. Found by reading; the new test wasn't run on the old code | A disk that learns of a recovery which it missed, and has later terms, contests them. Every disk then keeps its last batches. That rule reads no clock |
| Clocks thousands of years ahead gave a term that mended ones refuse for ever | The clocks' term has a cap |
| 6 of 1,500 seeds raised a needless alarm. These had been put down to backups that look like disks gone forward. But entries that the log had *refused* counted as lost, once their batch was purged | Last batches are judged before they are kept. 2,000 of 2,000 seeds then passed |

On real processes, these held: four replicas upgraded from 0.4.0 one at a time, the word refused beside 0.4.0, a replica killed in the election
between a word and its `loss` (one `loss`, before any other entry), the gone seat's return as 0.4.0, a restore by the guide, and a refused second `--adopt`.
An upgraded notary isn't ready until every replica is upgraded.

## The changed tests, by reading

| Test | Verdict |
|---|---|
| The made-up restore in epoch 0 | Stricter on loss. The promise on halts is weaker, and the known issues say so: a stolen key can halt epoch 0 |
| The waiver of `OneTree` | It applies only without a word and with most disks gone back. It is wider than needed, since it also covers runs that lose nothing |
| `pause outage` | The time limit stands. It counts terms from the first that it sees, so it could miss an election |
| Seed 2638 | The staged test has the same steps, and doesn't depend on a trace |
| Disks that go forward | Stricter, but none resumed under clocks that were behind |

## Limits that have no fix

Hosts that hear nothing of a restore can't know of it. A rollback of every holder has no fix among replicas that have all restarted. But a notary
that ran on has seen the lost receipts, so a memory outside the disks could often notice. That limit is partly a choice.
A backup with accepted entries that were never confirmed can still raise the alarm, rightly, since nothing tells them from confirmed ones.
