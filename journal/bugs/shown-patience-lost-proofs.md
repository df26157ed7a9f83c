# Relying on a bank's patience lost proofs

**Found by** a model that tested the clients. It was never released.

**How it showed.** A POST with a 7 KB cookie went over 3 Mbit/s, and the link slowed at the last dial. At a bank that allows 21 s the proof was lost. At one that allows 30 s, a guessable login was spent. The build from before [the trial of patience](../patient-banks.md) proved both.

**Cause.** A session that had seen the bank wait 20 s planned on up to 15, whatever its failure would cost. The cautious rule plans on 6 to 9.

**Fix.** Only a session whose loss costs no more than time relies on the trial: its request is repeatable, and another session may follow. A template's sessions never do, since a second download could outlast the minute of its other pages. All the others hang up on the first connection at once.

| The bank allows, s | The link falls to, Mbit/s | Now: the bank waits, s | The proof takes, s |
|--:|--:|--:|--:|
| 21 | It holds | 7.4 | 45 |
| 21 | 1.9; 1.8 | 11.5; 12.1 | 50; 50 |
| 30, with a guessable login | 1.5; 1.4 | 14.4; 15.4 | 52; 54 |
| 10 | 1.8 | It hangs up on all three sessions, and [gets no POST](post-written-to-a-closed-connection.md) | No proof, as with the cautious rule before |

Each is one run of a `quick` build on a busy machine.

**Cost.** POSTs, guessable logins and templates that start cold lose the trial's gain on links under about 6 Mbit/s, which was 4 to 7 s of 33 to 40. They keep the earlier fold. The borrowers of the `phones` mix send a GET with a random cookie and no template, so they keep the gain in their first two sessions.

**Tests.** `a_post_does_not_rely_on_the_patience_that_a_server_has_shown`, and `a_logins_last_session_…`. A GET that still relies on it has [its own entry](slowed-link-cost-a-session.md).
