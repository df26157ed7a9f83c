# Where a cold browser's time goes, and what its compilers cost

## The problem

Under Node, a warm session's arithmetic takes 0.68 of release 0.4.0's time. But a cold proof in Chromium, slowed four times, [took 0.97 of it](slow-phones.md), where we wanted 0.75. A phone's prover also took 265 MiB, where we wanted 250. **The memory is now met. The slowed cold wait is still missed, and the phone's wait isn't shown to be met.**

## Results

The builds ran at the same time, on 32 cores with a load of 30 to 65, so only a row's ratios mean much. Cells give the median and the range. "Before" is 8b300fd6.

| | Runs | 0.4.0 | Before | Now | Target |
|---|--:|--:|--:|--:|--:|
| `test/cold.ts --tls tls13`, s | 5 | 4.45 (4.32–4.83) | 3.66 (3.32–4.37) | 3.43 (3.31–3.79) | **0.75: 0.77** |
| With `--slowdown 4`, s | 4 | 17.9 (16.8–19.7) | 16.9 (15.2–18.2) | 16.1 (14.2–17.2) | **0.75: 0.90** |
| Of that, the lender's proof | 4 | 5.8 | 5.8 | 5.6 | |
| `phone/test/bench.ts`: the prover, MiB | 4 | | 258 (253–264) | 243 (239–243) | 250 |
| Its wait, s | 4 | | 3.66 (2.32–4.17) | 3.28 (2.61–4.46) | **2.5** |
| The flow's module with `gzip -9`, bytes | | | 2,481,334 | 2,478,982 | 2,500,000 |

Three more runs of the phone's case, at a load of 20 to 30, took 1.87, 2.57 and 3.03 s, and 242 to 245 MiB. Its wait spreads more than these changes gain.

## The profile

This is the page's thread before the changes, at full speed. It comes from `perf record -g -e cpu-clock` with Chromium's `--js-flags=--perf-basic-prof`, whose names say which compiler made each function.

| | ms of 2,840 |
|---|--:|
| The lender's proof: the scan 380, the AES sumcheck 250, VOLE that the worker left 110 | 930 |
| Outside the module: starting the page, loading the module, and WebSockets | 590 |
| The handshake, of which garbled circuits are 220 | 470 |
| Silent OT | 340 |
| The borrower's proof to the notary | 130 |
| The rest: the request, base OTs, tables, and TLS to the notary | 380 |

So what Node timed is under half of the thread's work. The rest costs what it did in 0.4.0, and a third off that half is at best 0.82 of the whole. At full speed the smaller download helps too, but a slowed browser isn't waiting for its link.

Across those rows, 340 ms ran in the baseline compiler's code. V8 moves to optimised code only at a call, so a loop that is inlined into a long-running caller stays slow. No spare session was opened, and no function of our TypeScript stood out.

## What each change gains

| Change | Gain |
|---|---|
| The worker covers 2,944 blocks, not 2,304. The reference page needed more than it was given | `Forest::expand` took 110 to 190 ms, and left the list of those over about 35. It costs 1.4 MB (counted) |
| Portable vector jobs, and the encoder's step, aren't inlined | Baseline code: 360–440 to 260–300 ms. Their optimised code takes some of that back |
| The parts of the lender's proof, and sums of planes, aren't inlined | The optimising compiler's last burst: 23 to 7 MiB. Its two largest functions there had 154 and 112 KB of machine code. The largest after the first of these edits had 57 |
| One branch skips a gate of the scan, for both kinds | The scan: 470–720 to 360–620 ms in three pairs, which is within the noise |

## What failed

**Four products side by side, one in each lane**, so that the reduction is in vectors too. We had guessed that the scan's own time was its scalar reduction. The scan took 375 to 570 ms with it, and 380 to 500 without: that time is the walk over its gates. The code is in the commit before this file's.

## What is left

The slowed wait needs about 0.5 s less work on the thread, and no kernel has more than a tenth of the whole. The likeliest ways are to share the two sumchecks with workers, and to load a module that only proves. We built neither.
