# Telling a full link from slow borrowers

## The problem

[The queue](queue.md) let downloads add up to 16 s of what the link had lately delivered. That can't tell fifty weak borrowers from a full link, so it was too loose for one and too tight for the other. Thirteen tests with 0.4.0's limits [failed](reviews/queue.md).

No snapshot tells them apart: 200 downloads at 1 Mbit/s look the same either way. Only change does. Slow borrowers keep their pace as more join.

## Options

Each ran on the simulated link of `link_tests.rs`, with seeds 1 to 6, and on `fleet-sim`.

| | Result |
|---|---|
| Halve the window when the pace falls, and take the pace at that moment as the standard | Downloads that start together end together, so the pace was stale, and each cycle lowered the standard. A flood on 100 Mbit/s waited 21.8 s, against a limit of 5 |
| Additive increase, with the best pace ever seen as the standard, and no states | A maximum of noisy paces is too high. Borrowers of mixed speeds filled 53 to 65% of a link. Resetting the standard gave waits of 7.3 s |
| **Drain, measure the pace, and allow 1.25 times the rate over that pace**, as BBR does | Passes |

The second was the smallest. Each start added 0.3 to its limit, and the rest was:

```rust
best = best.max(pace.min(best_pace));
if size >= least && best_pace * slower < best.min(FAST) {
    limit = Some((0.95 * size * pace / best.min(FAST)).max(2.0));
}
```

The chosen one has about twenty constants, which is more than we had hoped.

## What each change gave

| Change | Without | With |
|---|---|---|
| Starts on a full link are paced: a small tenant's median in a burst | 2.23 s | 2.10 |
| Waits for a thread are remembered for 5 s and not 1: goodput in a flood that is bound by processors | 88% | 92% |
| The line holds 4 s and not 1 once someone in it has a place: the burst's p99, and its refusals, over five seeds | 29 to 35 s; 10,600 | 24 to 28 s; 4,000 |
| The link's rate doesn't fade while the window has room: of seeds 11 to 15, those that are usual again 7 s after a burst | None | All |

These weren't measured alone: the harmonic mean, which stopped one fast borrower among four weak ones from setting the standard; a first drain to a quarter, in place of repeated halvings that noise kept setting off; and a small tenant's place past the window.

## Real TCP isn't fair

Every simulated test passed, and real processes then did worse than before. Behind a small buffer some downloads stall while others run. The stalled ones passed for slow borrowers, so the window stayed open. Downloads that are given up are now a second signal, as loss is in BBR's second version.

Each row is one run of `narrow.py --notaries 1 --mbit 100 --rate 1.4 --burst 80 --event 10 11`, with 199 borrowers. The machine's 32 cores had a load of 100 to 390. Rows from the third on had a raised priority.

| | Sessions lost | Borrowers who failed | p99 |
|---|--:|--:|--:|
| By pace alone | 422 | 11 | |
| And by losses | 115 | 0 | 100 s |
| The window stays for a minute after losses | 49 | 13 | |
| A fast download earns 1.5 new ones, not 4 | 29 | 0 | 88 s |
| The same with `--mtu 1500` | 6 | 5 | |
| **A line with places holds 4 s** | 40 | 0 | 86 s |
| **The same with `--mtu 1500`,** twice | 6; 4 | 0 | 69; 55 s |
| With `--stated` | 0 | 0 | 45 s |

## What is still weak

- On real processes this burst is no quicker than under the window of 16 s, whose one run had a p99 of 81 s and lost 53 sessions. A borrower whose session is lost has used up its place.
- A flood's first sessions take 48 s on 20 Mbit/s. That test failed in 0.4.0 too.
- With seeds other than the tests' own, a link that slows to 20 Mbit/s missed its goodput in two of six. On seeds 21 to 25, which we didn't tune on, an unsteady 20 Mbit/s stalled in one, and the verdict of a sick link came late or ended early in three.
- A dozen borrowers at 1 to 20 Mbit/s are sometimes taken for a full link. Up to 5% were refused once.
- A tenant that keeps giving up slow downloads could narrow an unstated link's window for all. That is [fixed](bugs/quitters-narrowed-the-window.md).

## Saved places

Charging places to a ticket's bytes would be wrong: tickets that were minted in the same second were identical, so a second's borrowers would count as one flood. A ticket now declares a `jti`, and is treated as an address is. One without it is judged by its address alone.
