# A ceiling on downloads, from their total

## The problem

A flood on a narrow link lost admitted sessions: 94 of 295 on 100 Mbit/s with 1,000 stated, and 36 of 68 on 20 Mbit/s with no rate. A model that traced it found that [the window](link-window.md) goes by each download's pace, and that real TCP defeats it. New downloads outrun the others, so a crowd of 33 counted as 1. The total was steady within seconds.

## Options

| Option | Simulated tests | Verdict |
|---|---|---|
| The total alone, in place of the window. Commit "Try a link that is judged by its total alone" | 30 of 122 fail | It did well on real floods, but keeps slow borrowers out of an idle link, and waits on a full one pass 5 s |
| Pause half of the downloads, and see whether the total falls | Not built | The only direct test of a full link. It needs a throttle in each connection, and costs slow borrowers time |
| A fixed least share for each download | Not built | To spare borrowers of 1 Mbit/s it must allow about 140 downloads on 100 Mbit/s |
| **The window, under a ceiling from the total** | All pass | Chosen. It adds a mechanism, where we had hoped to delete one |

## What the trials on real TCP changed

Each is one run of `narrow.py --notaries 1 --threads 4 --mtu 1500`, with a notary built at low optimisation and borrowers of 0.6.0. **The machine was busy with builds,** at a load of 30 to 130 on 32 cores, so some losses are the machine's. Cells are sessions lost, of those admitted.

| The ceiling | 100 Mbit/s | 100, with 1,000 stated | 20 |
|---|--:|--:|--:|
| 1. Twice the crowd that last raised the total, or that ran beside a quick download | | 2 of 198 | 29 of 75 |
| 2. A gain speaks only for a crowd in proportion, and a full link opens after two trials in a row | 0 of 167 | 10 of 189 | 0 of 34 |
| 3. A quick download earns a few places, and not a doubling | 3 of 150 | 4 of 144 | 16 of 55 |
| **As it stands,** built as the tests build it | 2 of 169 | 3 of 171 | 5 of 43 |

On 5 Mbit/s, no run ended within the 280 s that it was given.

**Wrong guesses.**

- That a whole download's time is safe evidence. Among 17 downloads on a full link, one finished with over twice an equal share, and version 2 then doubled the crowd twice.
- That a total which falls by 2.5 or rises by 1.4 means another link. A stall of the notary, followed by its acknowledgements in a bunch, showed 560 Mbit/s on a link of 100.
- That one download may always start 8 s after the last. On 5 Mbit/s that alone is more than the link can carry.

Version 3 failed a simulated test with 200 weak borrowers, in which the total really is flat while they displace quicker ones. A quick download now earns places by the square of its shares.

## What is left

- **The first total can be measured too low,** while sessions are still computing. The next then passes for a gain, which let 33 downloads onto 20 Mbit/s in version 3.
- **Twelve downloads may always start,** which is too many for 5 Mbit/s.
- Two dozen borrowers behind one narrow link of their own can close the notary to others, as in 0.6.0. Counting each other address once in the ceiling didn't cure that.
- The window should go once the ceiling can do its work.

**Test.** `a_flood_does_not_overfill_a_link_that_favours_new_downloads_even_if_its_rate_is_stated_too_high`. Without the ceiling its sessions take 91 s, and the goodput is 48%.
