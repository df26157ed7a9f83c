# With syncs of 2 s, a log that had stopped might never resume

**Found by** the log's simulation, and listed as a known issue.

**How it showed.** All replicas ran and stayed `recovering`. They also named live seats as missing, and so invited the operator to declare those gone.

**Cause.** There were two. A witness syncs the asker's claim before it testifies, and the asker gave it one second. And a replica that sees no commit asks
again after 3 s, and takes the highest vote that it hears. It took that as a vote for nobody in the same term, which outranks every candidate. So each
election that lasted over 3 s could be undone by its own voters.

**Fix.** A witness is waited for while it answers greetings, up to 25 s. A running replica takes the candidate's own vote, as one that starts always did.

| Change | `pause kill --sync 2000` fails, of 8 seeds | `--case slow-start` fails |
|---|--:|--:|
| None | 4 | 1 of 40 |
| The wait alone | Not run | 3 of 16 |
| Both | 3 | 0 of 40 |

With both, the first receipts came after 6 to 19 syncs' time.

**Wrong guess.** That the wait was all. Alone it made things worse: the time-outs had been cutting most repeated rounds short, which hid the second cause. Longer rounds
also kept naming a seat that had come back, in 7 of 24 seeds, so that list is now cleared when a round begins. And seed 66 named two
witnesses that had declined because they had just seen the first commit.

**What is left.** That `pause` run kills a founder about when the first entry is committed, and allows 15 syncs for all that follows. In two of its three
failures a leader had been elected. In the third, founders without an entry counted as empty folders, as the recovery rule demands. It stays as an expected failure.

**Test.** `the_log_starts_while_every_sync_takes_two_seconds` in `tools/log-sim/tests/seeds.rs`. It also fails if a seat that runs is called missing.
