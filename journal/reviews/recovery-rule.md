# Review of the recovery rule and of `log recover`

Model-reviewed, by a model that wrote none of it. It is no outside audit. The claims were: no confirmed entry is lost while one of its holders' disks is
intact; the word works once; an empty folder is no answer; nothing confirmed is erased; and `log recover` takes only the lost interval, obeys revocations and
gives no session two commitments.

**Verdict.** The rule holds for disks that only go back. It doesn't hold if a disk goes *forward* to a history that all the others have forgotten. The
proof had assumed that silently. The intact replicas now keep their folders in that case, but the log can stop.

## Found

| | What | Shown by | Change |
|---|---|---|---|
| 1 | **A disk from a forgotten history erased confirmed entries on two intact disks, with no alarm.** All three go back, confirm new entries, and in a power cut one gets its later disk again. Its term is higher, so it wins. The others knew of commits only up to their snapshots | On paper, then `a_disk_from_a_forgotten_history_erases_nothing_that_was_confirmed_since` | `seen` names its batch, and counts against every leader's message. The rest is a known issue |
| 2 | **A gone seat that returned made the rolled-back replicas recover anew.** It had claims of theirs with higher numbers than they remembered. With another seat still gone, the log stopped for a second word | A stall of 2 s in a test's logs, then `a_seat_that_was_declared_gone_unseats_nobody_when_it_returns` | Claims are numbered from the word's term |
| 3 | **`log recover` on a whole data folder exited with 0 and left out its `forked/` and `lost/`.** The manual takes 0 for leave to remove the source. A damaged file in `lost/` was skipped too | Real processes | It reads both, and refuses that file by name |
| 4 | An entry in two sources was counted as recovered twice | The test of 3 | Counted by index |
| 5 | A test could ask for the gauge of awaited seats before it existed | It failed under load | The gauge exists from the start |
| 6 | After a word that loses entries, the daily audit fails for good. The manual said so only of restores | Real processes | The manual |

For 1, I considered having every recovery leap its term by the clock, as a word does. The newer history would then win. But that ranks histories by the replicas' clocks,
which restores have just stopped doing, and puts a new term race into every power cut.

A wrong guess: that the first leader after a word might never save it, since claims are saved only from requests. Every replica that has just got its floor asks all the
others for a commit, which carries the word, and a test of it passed unchanged.

## Checked, and found sound

| Attack | Why it fails |
|---|---|
| Rolling restarts with rollbacks, for 3, 5 and 7 seats | A floor comes from a batch that was committed without the asker, or from every voter |
| A replica restarts while it recovers | It loses its floor and its nonce, so a word from before is refused there |
| A replayed word, or one for another seat or epoch | The signature covers the nonces, seats and epoch, and the word must name every missing seat |
| A replica keeps an unused word through a later outage | Fewer than a quorum can, since a quorum caught up in between, so they elect nobody |
| A partition during the wait | A witness that still has a leader refuses to testify, and the others shut its term out first |
| A lone replica | It needs no word. Its rollback is one of every holder |
| A batch before the `loss` entry | A voter refuses a candidate that hasn't heard of the word, and the one loop that makes batches logs the loss first |
| A recovered entry that the command never checked | Each needs the root's signature, and every replica judges its digest and the notary's revocations again |
| Two encodings of a receipt's signatures | The bare list and the tagged form exclude each other, on writing and on reading |

## On real processes

| Fleet | Steps | Result |
|---|---|---|
| 5 seats, proofs under way | A power cut; two whole disks rolled back with the third holder down; an empty volume; a word for the wrong seat; a word signed elsewhere and made stale by two restarts; a new word; its replay; recovery from a proof and from `forked/` | It waited, named the seat, and ended with all 29 proofs in the log. Found 3 and 6 |
| 5 seats of 0.4.0, proofs under way | Three upgraded; two power cuts; the word for a seat of 0.4.0; that seat's return; the rest upgraded | All 81 proofs were made and found |
| 7 seats, proofs under way | A rolling restart; four rolled back and three declared gone; those return one and two at a time; recovery from all three | All 31 proofs were found |
| 3 seats | Finding 1; a restore from `forked/`; recovery from the other history | Both histories' proofs were found |

Processes were killed, so no unsynced write was lost. Only the simulation cuts power.

## The replaced fault tests

| Change | As strict? |
|---|---|
| Five tests of two old disks became one | Yes. It demands the wait with no hint from anyone |
| Tests that resumed without a seat now give the word, and one brings back every holder | Yes, but for the resume that the rule reverses |
| A test's notary learns the time after a loss, and may have one session refused | Yes. Every receipt is still checked |
| The simulation allows a quorum less one of old disks, where it allowed one | Stricter |
| The simulation's operator gave the word for any seat that the log waited for | **No.** That would hide a log that waits for a sound seat. It now does so only for a folder that a fault has touched, or that never served |
| The fault tester gives the word for an emptied seat | **No.** The fleet had 60 s for a leader and 60 s more for health. Now it has 60 s for both |
| The simulation's `restores` case ends before it stops the seats, if its swap wasn't staged | Yes. The final checks still run |
| promises.md and security.md | They still promised a return without an operator, and described the deleted bookmarks. Mended |

## Not settled

- Finding 1 leaves the last half second, and whatever a power cut takes from `seen`. Two histories that reuse a term *and* its leader have the same batch ids, and are told apart only by their trees.
- Entries that a word gives up fork the tree under its origin. A new origin for each word would make every lender on 0.4.0 refuse proofs after any power cut with a dead host, though such a word seldom loses anything.
  Whether it did is known only if the seat returns. So it stays a known issue, with a test.
- Beside a replica of 0.4.0 the `loss` entry waits, and then has too late a start. It has no test.
- A session may be dated 5 s ahead. If an outage and its word took less than that, a lost session could lie beyond the `loss`.
- Batches in `lost/` were never judged. Recovery doesn't check that a signing key was still active, so it can log an attestation that the lost history would have refused. No proof can carry that entry.
