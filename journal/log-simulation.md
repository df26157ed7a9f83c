# Replaying the log's failures from a seed

The log had two kinds of test. Models explored every state of a hand-written Raft, and shared only the recovery gate with
the product. Cluster tests ran the product, but raced real clocks, so a failure came once in hundreds of runs and then
not again. [The simulation](../docs/spec/testing.md#the-logs-simulation) runs the product itself, repeatably.

## Options

These were compared by argument; only the chosen ones were built.

| Question | Option | Why not, or why |
|---|---|---|
| Machines | turmoil | Its one-way partition drops segments for good, where TCP delivers them late, and it has no frozen host. We would have used little but its loop |
| | One runtime for all | A crash must end every task of one replica, openraft's included, and a runtime doesn't know whose they are |
| | **One paused Tokio runtime for each process, in turns of 2 to 10 ms** | Dropping it is a crash, and skipping its turn is a freeze |
| Disk | A trait under the store, with files in memory | The store would be written against it for ever, and its real implementation would go untested |
| | **Real files in memory, with the C library's `write` and `fsync` replaced** | The store is plain `std::fs`. It was rewritten from fjall to files of our own while this was built, and the simulation ran both unchanged. The price is 90 lines of `unsafe` in a test tool, and Linux only |
| Randomness | A generator passed to all code | It reaches neither Tokio's `select!` nor hash maps, and one stray call would spoil it |
| | **`getrandom` replaced, and a process for each seed** | Reaches all but ring's TLS keys, which change no length and so no behaviour. A seed that I ran in a debug and a release build gave the same trace in both |

The product got one module, `platform.rs`, for sockets and disk threads. TLS and every signature stay real.

## Cost

A seed takes 0.37 s of a core in a release build and 0.48 s in a debug build, on a machine whose 32 cores had a load of
90. The profile is flat: a third is elliptic curves, a fifth Tokio, and a tenth each the allocator and the kernel.
Faking the signatures would have saved that third, at the price of a build in which they aren't checked.

## The long run

| Code | Seeds | Failed |
|---|--:|--:|
| With the first three changes below | 87,000 | 12, all for lack of progress |
| With the next two as well | 47,500 | 1, of the last kind below |
| With all six | 3,000, and that one again | 0 |

Twelve machines of eight cores ran most of them, in a debug build, at about 11 seeds a second each. I read the logs of
all 13 failures. Some changes alter a seed's trace, so its passing afterwards shows little: the second row is the evidence.

### A second run, on the finished log

After [a review](reviews/sealed-log.md) had mended three more faults, 116,500 fresh seeds ran in a debug build, and two failed.
Neither lost or moved an entry. The two commits differ only in how an audit treats its saved state.

| Commit | Seeds | Where | Failed |
|---|--:|---|--:|
| 0ac7ebb | 85,500, in six ranges from 24,400,000 to 25,011,999 | Six machines of eight cores, about 18 core-hours | 2 |
| 3d609f0 | 31,000, from 10,000,000 | Eight cores of a busy machine, about 4 core-hours | 0 |

| Seed | Why it fails | State |
|---|---|---|
| 24404786 | **A deposed leader refused to retire a key.** It thawed, applied its own last entries, and so took itself for the leader. Its successor had registered the key, and it answered "not active" from its own ledger. A notary takes that as final, so the key, whose secret it has erased, stays active in the log until that notary restarts. The same code is in 0.2.0 | Mended after this run, in 357471f: a leader commits an empty batch before that refusal. With it the seed passes, as do 1,500 others and the cluster tests |
| 24702725 | **The scenario broke its own limit.** A status that was on its way when a replica was wiped and restarted in the same instant was taken for the new process's. That replica thus seemed to serve, a second of three disks was wiped, and the log halted, as it must | Mended: `look` drops the answer of an earlier process. With 357471f taken back the seed failed again, its log showed that status in the instant of the restart, and with this change alone it passed |

Seeds 1253978 and 2320747, which had come near the limit of 30 s, pass on 3d609f0.

### A third run, on one commit

| Code | Seeds | Failed |
|---|--:|--:|
| With [the new elections](log-elections.md), before their timer's last change and the store's | 36,000 | 0 |
| bc620df | 100,000: ten ranges of 10,000, from 34,100,000, 35,100,000 and so on to 43,100,000 | 0 |
| **d64047e**, whose log is that of 0.3.0 | **100,000**: the same from 44,100,000 to 53,100,000 | **0** |

Each 100,000 took ten machines of eight cores 12 to 20 minutes, in a debug build. Between the two, [a review](reviews/spares-and-elections.md) found by reading a fault that the first had missed: a deposed leader could deny a logged attestation. About one seed in twelve is now a staged case.

### With closed ports, malformed appends and seats that move

| Code | Seeds | Failed |
|---|--:|--:|
| e75707a, which added those faults | 2,800 | 0 |
| 9384281, with the new restores | 2,000 | 1: seed 100698, [a moved seat that nobody found](bugs/halts-that-need-an-operator.md) |
| With that mended | 4,500 | 0 |
| 160cf4c | 2,500 | 0 |
| With [claims](bugs/clone-forked-the-log.md), at first | 300 | 1: seed 112, [a moved leader that nobody found](bugs/moved-leader-never-found.md) |
| fc60c74 and f6ba1a2 | 8,000, and 720 of the case `clones` | 0 |
| **b7f0e9e**, whose log is that of 0.4.0 | **1,800**, 150 of `clones` and 100 of `restores` | **0** |

These ran on some cores of one busy machine, and are far fewer than the runs above.

## What it found

| Seed | Finding | Change |
|---|---|---|
| 2, and about one in twelve | **A replica that took its seat at a new address never joined a log older than 4,096 batches,** which an idle log is after 14 minutes. It needs a snapshot, each attempt opened a new connection, and each new connection began with the dead, configured address. The cluster test of that case used a young log | A further connection begins with the address that works |
| 156, with `--only forgotten-reply` | A replica that lost power while it received a snapshot stayed out for 30 s, the leader's patience on the dead connection | The leader begins anew when the receiver shows a new pass |
| 9152 | A leader died while it seated a newcomer, and that roster was overwritten. The replicas went on showing it to each other as the newest, so the newcomer never asked again and stayed a learner | A new leader logs the true roster once more, which outranks it |
| 1300223, and about one in 10,000 | **The log halted for good** after a power cut in which only a learner had kept the leader's last entries. Its log set the floor, no voter could reach that, and a learner can't stand | Of a learner's log only the committed part counts |
| 13892 | **No leader for 29 s after a partition across regions.** Calls queued to dial a replica, each with 2 s of patience that included the queue. Each got its turn with less left than a handshake takes, and began anew | Callers share one attempt |
| 1253978 | **Three replicas across regions halted** when the leader needed a far follower that was behind its snapshot. The leader stepped down after 1.5 s without a commit, before that follower had caught up, and each new term began again | Each fruitless term doubles the next one's time, up to 12 s. That only eased it, to 20 s or more. [The cure](#the-far-follower) came later |

The seeds are those of the commit before each change. All six were failures to make progress, which the models never
checked. No seed lost or moved an entry.

Two other halts were limits that the log has on purpose, and the scenario now stays clear of them. A log's very first start
needs all its founders. And a seat that moves can't be asked to bear witness until a leader has logged its address, so
three replicas that restart at that moment wait until the operator lists it.

### The far follower

The last of those six had been misread. The leader didn't lack time: its transfer of the snapshot was begun anew all the
time. openraft keeps one heartbeat under way, so at 200 ms a quorum's latest answer is at moments older than the lease of
450 ms. Each such lapse cancelled the transfer, which needs five round trips on a connection of its own. The leader could
also step down only in those moments.

Now the next attempt goes on with the same transfer, and a leader steps down only if no quorum has answered for 1.5 s.
The doubling is gone. `--case far-straggler` gives the log 8 s: 4 seeds of 20 failed before, and none of 40 after. A longer
lease should cure it too, but would slow [every election](log-elections.md).

## Taking guards out

`.ci/mutation/log_guards.py` takes out each of 22 guards, and runs seeds from 0. All were caught at bc620df, and again on the log of 0.3.0. This is the
first seed that failed at bc620df, and how. A name in brackets is the staged case that the seed drew.

| Without | Seed | Broke |
|---|--:|---|
| The floor; a new entry as the leader's barrier | 3; 35 | openraft's assertion that a committed entry isn't replaced |
| The fence against leaders; against candidates; the highest vote | 621; 144; 98 | The same |
| Enough witnesses | 143 | A lookup missed an entry |
| Staying a learner in a joint roster; stepping down | 1232; 15 | Issuance didn't resume |
| The median of the clocks | 11 | Log time was 400 days ahead |
| One digest for a session | 2 | Two got receipts |
| A file's sync; a folder's | 6; 6 | A replica found its folder damaged |
| Beginning with the address that works | 62 | A replica never served |
| A quorum's word before a lookup finds nothing, or a retirement is refused (`deposed-leader`) | 185; 185 | An attestation was missed; an active key was denied |
| Both sets of voters in a swap (`two-holders`) | 102 | Two entries got receipts for one index |
| That an empty heir is no witness (`empty-witness`) | 271 | The same |
| The rule against a stale log time (`stale-time`) | 195 | An expired session id was logged |
| A new transfer after the receiver's restart (`cut-snapshot`); the true roster (`overwritten-roster`) | 199; 401 | A replica never served |
| Leaving out a learner's last entries; keeping a transfer (`far-straggler`) | 6; 96 | Issuance didn't resume |

Random faults alone missed both fences and the highest vote in 500 seeds. A staged fault missed them too in 400, since
other faults spoiled its timing, and caught each within 53 seeds when it ran alone. One run in eight is now that fault
alone. Only then did I delete the models. They explored every state of their small world, which seeds don't.

Three of the guards needed more than a script:

- **Both sets of voters** is openraft's rule, so its switch is in a copy of that library. It matters only while the seat's
  last holder still runs, so the case adds a machine.
- **The model's rule for an heir was never the product's.** It said that an heir speaks only for a seat that has forgotten.
  The product takes an heir's word once all seats have answered, [on purpose](log-recovery.md), and the model's test recorded that
  limit. What the product does guard is that an heir doesn't count among the fewest witnesses, and the case shows that.
- **A stale log time** needs a leader that commits and hears too few clocks, and one connection carries both. I found no
  fault of the network that parts them, so the simulation stalls the task that greets.
