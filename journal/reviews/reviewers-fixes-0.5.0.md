# The reviewers' own fixes, before 0.5.0

Earlier reviewers fixed some of what they found, and nobody had read those fixes. A model that wrote none of them read them, and tried them on local processes and in the log's simulation.

## Found and fixed

| Fault | How it was found |
|---|---|
| [A damaged folder was deleted, though it held the last copy of an entry](../bugs/damaged-last-copy-deleted.md) | By listing each place where the log deletes a file, and then on real processes |
| A third damage overwrote the second's contents | The same list |
| A draft that a crash had left let a lost label empty the folder | Reading each crash point of a rewind |
| [A copy that was about to be rewound undid the restore that adopted it](../bugs/rewind-loses-raft-id.md) | Asking who else opens a folder. This is the only one that a reviewed fix caused |

Each has a test that was seen to fail without its fix. These are again a reviewer's own fixes, and had no second reader when this was written.

## What held

| Change | Trial | Outcome |
|---|---|---|
| [Changes of seats](changing-seats.md) | New seeds: 1,000 of `reseat-rollbacks`, 150 of `reseats`, and 400 random runs with `--reseats`. After the fixes above, 132 more: `damage`, `restores`, `reseat-rollbacks` and random runs | None broke a promise |
| The same, on real processes | Three seats became five. The first three hosts and the notary went back whole, and made a proof. Those three got their new keys again, the added seats returned, and two replicas were killed inside their rewind | The log waited for the added seats, and kept their proof. `log recover` took the other from `forked/`. The audit passed |
| Keys of two rosters never add up | Reading `check_quorum`, and its tests | A quorum has one roster, by number and nonce |
| The key digest's tag | Comparing `Leaf` with 0.4.0's `Entry`, and the tests of stored proofs | Tags 0 to 5 have their old bytes. Tag 9 is signed under `attestation v2`, and tag 1 under `attestation v1`, so no digest can be added or stripped |
| Retirement across a renewal | Reading, and its test | It needs the same name, role and chain of keys, so a namesake can't retire a key |
| A lagging replica in a backup, and older revocation lists | Reading, and their tests | No fault |
| Leased nodes of one name | Reading only | No fault |
| [The browser's speed](../browser-compilers.md) | Reading, and the native tests of the kernels, the scan and the head start. No browser ran | See below |

Those two commits leave only hints against inlining, a longer head start and one merged branch. The forests' shapes are as they were, and the added sums are wiped with the others.
The merged branch gives the old result for zero, one and any other operand. It does depend on the hidden page, as both earlier ones did, which [the threats](../../docs/spec/threats.md) admit.
The list `places` beside it, which says which gates were constant for a task's last two rows, isn't wiped, and wasn't before.

## Two tests of the engine

[An earlier review](shorter-flights.md) had never seen them fail. Neither needed mending.

| Guard taken out | `…keeps_back_the_end_of_a_round…` | `groups_that_share_a_seed…` | The older test of seeds |
|---|---|---|---|
| The seed leaves a round early | Fails | Passes | Fails |
| It waits for the next round's offsets, but not for its key | Fails | Passes | Passes |
| Each group starts its coefficients anew | Passes | Fails: the liar is accepted | Passes |

## Are the listed losses beyond a fix?

| Case | Is more lost than what no copy holds? | What is left to try |
|---|---|---|
| Every holder is rolled back | It was, if the later disk was damaged. The further harm is a fork that the log may not notice. `log audit` and `log check` both showed it here | [Notaries could save their checkpoint](../notaries-remember.md), since those with a disk now keep a folder `epochs`. That would stop the log in more cases, and save no entry. So this is unbuilt, and not beyond a fix |
| Hosts never hear of a restore, or go back to before a change of seats | No. It is a fork, and `log recover` takes its entries from their folders | Nothing among the hosts, which hold the same bytes as after a power cut. Replicas' keys that expire would bound it in time, but the log would then halt whenever nobody renews them |

## What was left

[The next review](what-the-log-deletes.md) fixed both.

- `status` doesn't name a `damaged/` that stays. Only the alert `ReplicaIsDamaged` does.
- A damaged folder is judged by its files `starts` and `seen`, and not by its entries. It can still be deleted if it heard of the outage, has a snapshot beyond `seen` with lost entries,
  and is found damaged before a leader reaches it. That was reasoned, and not staged.
