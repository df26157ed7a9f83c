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

## Borrowers who download nothing

On an unstated link, seven sessions that read nothing held up everyone else until they were aborted, 10 s later. [The test of proxies](ci.md) found it. We blamed the window, and thought that only their tenant waited. It was slow start, which all tenants share: a download counted as new until its first acknowledgement.

Our first guess was that the notary had nothing waiting for such sessions. A log from real processes showed that it has: it sends bulk straight after the hello, so they are backed up as on a full link.

Goodput is that of a 200 s flood on an unsteady 10 Mbit/s, as a mean of seeds 101 to 105. Its second figure is with acknowledgements in bunches.

| A download with no acknowledgement | Goodput | Result |
|---|--:|---|
| Stays new, as before | 67; 27% | The fault |
| Ages like any other, which deletes a case | 38; 0% | That case is the brake on a narrow link. A test of mixed speeds fails too |
| Ages if it isn't backed up | 67; 27% | The test of proxies still fails |
| Also ages if it is outrun, or none has acknowledged anything | 53; 9% | The test of mixed speeds fails |
| Ages in those two cases only, once it has been backed up for 1 s | 67; 18% | Passes |
| **Stops counting at that point** | 67; 24% | Passes, and needs no new constant |

We then compared before and after on seeds that we hadn't tuned on.

| Check | Before | After |
|---|--:|--:|
| Seeds 201 to 212: goodput of that flood on 20, 40 and 100 Mbit/s | 95, 98, 98% | The same |
| Its longest session, as a mean | 50, 22, 9 s | The same |
| Its goodput on 10 Mbit/s | 59; 32% | 59; 29% |
| Failures of `link_tests.rs` over those twelve seeds, known issues aside | 13 | 13, of the same tests |
| `fleet-sim`, seeds 301 to 310: bursts on 20, 100 and 250 Mbit/s, and borrowers who are all slow | | All 40 reports are identical |

Five of the 13 are the handshake's deadline in a flood, five the sick link's verdict, two an unsteady narrow link, and one the recovery from a burst.

Another model checked that `link_tests.rs` can't fail by chance. Its seed is fixed, its time is simulated, and nothing that the ledger decides depends on a hash map's order. Six runs passed. But its limits fit that seed: each of the seeds 2 to 9 failed one to three of the 32 tests, known issues included. Sessions took up to 27 s against 25, and once an unsteady 20 Mbit/s had a goodput of 55% against 80%. With the committed seed, 20 floods on 5 to 40 Mbit/s gave the same goodput and longest session with and without this change.

### What is left

- Beside a download of 1 Mbit/s and no faster one, ten silent ones still hold others up at 4 s, though not at 8. A full link looks the same until they are outrun.
- A simulated flood on an unstated 2 or 5 Mbit/s finished no session in 200 s. After this change, 5 Mbit/s still finishes none, even at three arrivals a second.
- A dozen slow borrowers were taken for a full link in two of the twelve seeds, before and after. We tried nothing for it.
- Borrowers who give up slow downloads still narrow their tenant's window.

For the last, we tried counting a loss only if the download had stalled:

```rust
download.pace == 0.0 || download.pace * (self.now - download.heard).as_secs_f64() > LATE as f64
```

Of 540 borrowers beside those who give up after 2, 6 or 20 s, it refused none, against 401, 388 and 270. Beside those who give up after 0.5 s it still refused 420. But it overlooked 51 of the 167 losses in three runs of the real burst above, with `--threads 10`. Two runs with it lost 50 and 54 sessions and failed nobody. Three without lost 48 to 63, and one failed 4 borrowers. Those were unoptimised builds at a load near 200, which is too little to show that a weaker signal is safe, so we left it out. It is the next thing to measure on a quiet machine.
