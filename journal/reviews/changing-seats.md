# Review of changes of seats

A model that wrote none of it read [the design](../changing-seats.md) and its code, and followed the operator's guide on local processes.

## Found and fixed

| Fault | How it was found |
|---|---|
| [A log that went back across a change signed a second tree](../bugs/roster-proof-not-judged.md) under its origin | 3 to 5 to 3, and then the first day's folders |
| [A stale fleet's folder completed a rival roster](../bugs/rival-roster.md) | `--offline` in a copy from the first day |
| [Emptied replicas never found the added seats](../bugs/emptied-replicas-miss-added-seats.md) | Seed 225 of `reseat-rollbacks`, once that case restored the log |
| [Revoking a replica by its name left its live key valid](../bugs/revoke-misses-roster-key.md) | Following the guide's "Replace a replica" after a change |
| [`status` called a log healthy that couldn't sign](../bugs/status-omits-added-seats.md) | `declare-gone` for four added seats of seven |
| [A crash inside a rewind cost the replica its Raft id](../bugs/rewind-loses-raft-id.md) | Reading |

## What held

| Promise | Trial | Outcome |
|---|---|---|
| No pause over 2 s | A log founded by 0.4.0 went from 3 seats to 5, 7, 3 and 5 under `log-load` at 200 attestations a second. It was one run of an unoptimised build, on a machine at five times its capacity | The slowest receipt took 628 ms, restarts included |
| The first `trust.json` works | Real proofs under 7 seats and then 3, with the file that 0.4.0 wrote and with the new one | All verify. `log check` and the audit pass |
| Keys of two rosters never add up | Reading where signatures are gathered | A quorum agrees on both number and nonce |
| The log waits, and names the remedy | The first three folders went back while two or four added seats were away | It waits. After the word it has a new origin, and returning seats keep their entries. With five seats, `log recover` took a lost proof back |
| Safe to interrupt | Six SIGKILLs of the command, after 50 to 700 ms | It completes, but it no longer named the replicas to remove. `fleet.toml` is now saved last |
| Giving up | Back to 3 with two learners running, and then 5 on their old folders | Works |
| Keys that are read-only | An unprivileged user, and a folder of keys that it can't write. Neither systemd nor Kubernetes ran | Replicas take the new keys, and the command names those with old ones. The chart's page lacked the order of steps |

## What is left

- **Old hosts that all go back whole** serve a caller who never saw the change. They hold the same bytes as after a power cut on the first day, from which they must come back by themselves, so no rule of theirs can
  differ. This now has a `known_issue_` test. Once the added seats ran, the old hosts exited as revoked, and new keys on their folders brought every entry back.
- **A seat that has left isn't waited for** once the log has gone back to before it was added. The log stops, and that seat's folder is one more copy to restore from.
- **Shrinking away from two dead seats of five** halts the log at each of the three restarts, and each needs a declaration. Replace the dead seats first. The command now points to `log safe-to-stop`.
- **`keep_vote`** has a unit test of its rule. No test shows that it is called, since openraft seldom sends a seat its own removal.

## Edits to the fault tests

`tools/faults` only lost its allowances for old records, so it is stricter. In `tools/log-sim`:

| Edit | Verdict |
|---|---|
| An added seat may raise the alarm for `lost/` | Looser, and right: no recovery waits for a learner, which can't know what was confirmed. It covers one message, for terms before the seat served |
| A seat that leaves may exit | Only such seats. `reseats` checks that they erase their keys |
| Runs that change seats have one old disk at a time, and not two | Right for three seats. But CI's expected number of random runs without a change fell from 221 to 179 |
| `reseat-rollbacks` forgets which trees an origin has signed | This hid the first fault. The case now requires the log to stop whenever a host can show the loss, which 2 of 40 seeds reach |
| A second try for the late snapshot's case, and more seeds for a known issue | No check changes |

## Two tests that had failed once

Both rolled back every disk under a client that ran on, just after the log had learned to notice that. So the log stopped, as it should, and both were mended then. Neither has such a client now.
`retiring_a_replica_after_a_restore_voids_no_proof` passed 24 of 24 runs on the busy machine, and `an_audit_that_is_cut_off_in_another_history_keeps_none_of_it` passed 8 of 8.
The second gives 13,000 appends 90 s, and the whole test took 34 to 43 s unoptimised, so only a much slower machine would fail it.
