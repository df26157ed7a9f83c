# Disks that go forward

## The problem

Every holder of some entries is rolled back, and the log goes on unaware. Later a seat gets its newer disk again. There are now two confirmed histories, whose Raft terms were counted from the same start.
[The review](reviews/recovery-rule.md) showed the forgotten one winning a power cut against two intact disks.

## Which history wins

Nothing on the disks says which history is the later. Swap the order in which the two were made, and every byte but the times is the same. So only a clock or the operator can choose.

| Option | Verdict |
|---|---|
| The history on most disks wins | No. Two disks of three may go forward, and the intact holder would lose with no word |
| A chain of random tokens, one for each outage, and a wait whenever two chains differ | Not built. It needs no clock, but every disk that goes forward in an outage would stop the log for the root key. It also needs a new message, and a list that grows for ever |
| **Each recovery by testimony takes its term from the median clock,** as the word does | Chosen. It needs no new message, and batch ids stay unique, which Raft assumes |

The review had turned the last one down, since it trusts clocks and races for terms. Two rules answer that.

- Wrong clocks cost time or a `log recover`, and erase nothing. A replica whose known commits a leader lacks now sets its folder aside only if that leader commits without it, or after a word. Otherwise it waits, and `status` names the seat.
- A process reads the clocks once, and numbers its claim by that. The term is the highest claim, which every witness has heard, so replicas that recover together mostly pick one term.

The race was real all the same. `log-sim pause` measured it:

| Version | Runs that halted with syncs of 800 ms | Receipts after an outage across regions, 16 seeds |
|---|---|---|
| Before | 0 of 100 | 1.41 to 1.90 s |
| My first | 11 of 48 | Not measured |
| The outage's term is saved beside the election, and no answer waits for it. I had wrongly blamed those syncs | 21 of 100 | Not measured |
| A repeated round no longer takes its term from the longest log, which had unseated each new leader | 1 of 100 | 1.83 to 2.38 s |
| A replica takes the term of one that asked it under a second ago | 0 of 64 | 1.46 to 1.90 s |

## Which last batches are kept

A replica can't tell whether its last batches were confirmed, since `seen` lags and is never synced.

| Option | Result |
|---|---|
| Sync `seen` before each receipt | Not built. It adds a sync to every receipt, and a holder may still never hear of the commit |
| Keep whatever a leader cuts after any outage | Built. It raised an alarm in 22 of 400 seeds, nearly all without a disk that went forward. I had guessed that retries would get such entries logged |
| **Keep them if a recovery didn't hear this disk,** or if the clocks are behind its terms | Chosen. No such alarm in the first 300 seeds. Each recovery leaves its term and its asker's token among the claims, and a disk knows for whom it has testified |

The chosen rule still raises a needless alarm in about 4 seeds of 1,500. In the three that I read, a replica got a backup from before an outage, whose last batches the log lacks. That disk looks just like one that went
forward. The simulation counts the alarm as a failure, and I haven't changed that.

A replica that refused a leader's batches at first still answered its heartbeats, which kept a leader in place that could commit nothing. Seed 16 of the case `forward` found that.

A wrong guess: that the guard already protected known commits. It only compared the order of two ids, so a probe with a lower term and a lower index passed, and Raft cut the log there. The test with wrong
clocks found that. The guard now looks at the batch that the id would replace. `log recover` also reads `unchecked/`, for a replica that never catches up.

## What has no fix

Until a later disk returns, a rollback of every holder looks like a plain power cut. So no `loss` entry refuses the lost sessions, and a notary that cheats could commit one again within its 15 minutes.
A `loss` entry at every outage would close that, but each power cut would then fail all sessions under way and begin a new origin, which lenders on 0.4.0 can't read.
