# A window that opened on a link that was still full

## The problem

When [the discovery of a link's rate came back](link-discovery-restored.md), two simulated floods that 0.5.0 passed failed: a wait of 5.21 s against 5 on 100 Mbit/s, and a session of 33.7 s against 25 on an unsteady 40.

## What moved them

No change to admission did. We ran both versions of `admission/` with each version's size of a session, and for one size they gave the same figures to the last digit. The session of these tests has grown from 6,238,126 bytes to 6,272,944. That 0.6% was enough, since the simulation is sensitive to where in a sample a download ends.

Both failures came from the rule that opens the window once the link has doubled its rate. It fired on links that hadn't, and the flood then overfilled them again.

1. **On 100 Mbit/s** the link was found full within the flood's first second. Its rate was taken from that unfinished sample, as 43 Mbit/s. Now it is taken when the first drain ends.
2. **On 40 Mbit/s** the rate sways by 35% each second, so the end of a dip looked like a doubling. Now the lowest rate falls by at most a factor of e in 20 s, the time for which a pace is already believed. We tried no other time.

## The trials

Each cell counts the seeds, of 1 to 100, that miss the limit. The first row's is a wait of 5 s, and the others' a session of 25 s.

| Mbit/s | 0.5.0 | Today's size | With 1 | **With 1 and 2** | Without the rule | Crowds of 5 measured again |
|---|--:|--:|--:|--:|--:|--:|
| 100 | 0 | 62 | 0 | **0** | 0 | 5 |
| 40, steady | 1 | 1 | 0 | **0** | 0 | 1 |
| 40, swaying by 35% | 20 | 15 | 15 | **11** | 11 | 16 |
| 40, by 15%, slow borrowers | 8 | 9 | 8 | **8** | 8 | 9 |
| 60, those three together | 1 | 2 | 0 | **0** | 0 | 2 |

Without the rule, two tests of a link that recovers failed. The last two columns are in the commit "Try a window that ignores a doubled rate, and measures small crowds again".

On seeds 1 to 20, the 35 tests of `link_tests.rs` failed 27 times before and 11 times after, and none failed more often. After a link had slowed for 8, 15 or 30 s, its goodput on recovery was within about 1% of what it had been before the change.

## What is left

- **The test on 40 Mbit/s still fits its seed,** as [it did in 0.5.0](bugs/link-tests-fit-their-seed.md), and fails on 5 of those 20. Deleting the rule leaves as many misses, so they have another cause. We suspect [the first overfilling](bugs/flood-overfills-a-narrow-link.md).
- **Some waits are longer.** On 60 Mbit/s, where no test limits it, the longest wait at the median seed went from 4.9 s to 5.3. With 0.5.0's size it was 7.1. On 150 Mbit/s it went from 3.1 to 4.2, and on 110 from 3.2 to 3.9. Of 15 rates from 60 to 200, 5 got worse, 6 better, and 4 stayed.
- No flood on real processes was run with this change.

**Wrong guess.** That the new turns of tenants, which refuse another hello than 0.5.0 did, had moved the tests.
