# A borrower whose clock was set back blamed the notary

**Found by** a model that tested the fleet under faults.

**How it showed.** The date went back by 20 s during a session of 12 s. The proof failed with `clock`, and the notary was banned.

**Cause.** The session's length was measured by the date alone.

**Fix.** It is the longer of the spans by the date and by the monotonic clock.

**Test.** `a_borrower_whose_date_is_set_back_blames_no_notary`.

**Cost.** None.

**Why that test took 120 s on a busy machine.** It waits for 12 s of the simulated clock, which moves 20 ms only when a look finds no thread running or waiting for a core. The test copied that clock to its client every 5 ms, and so was itself often waiting for one. It now does so every 500 ms. Its bank's delay, its assertion and its limit are unchanged.

| Beside 25 busy loops a core, one run each | Looks that found the test's threads busy | Any thread | The test took |
|---|--:|--:|--:|
| Every 5 ms | 25% | 75% | 90 s |
| Every 500 ms | 4% | 48% | 60 s |

Beside 12 loops on one core the two took 39 and 36 s. What is left is mostly the replicas' own timers, so a machine that is starved enough can still reach the limit, which is in real time.
