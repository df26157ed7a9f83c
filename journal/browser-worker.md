# A worker, and what is left of the browser's wait

The wait after a login is now far shorter, for [other reasons](browser-wait.md). The worker stays, and the cold targets are still missed.

## The problem

A cold proof in Chromium was to take 1.9 s on 20/100 Mbit/s and 40 ms, and 4.2 s on a processor four times slower. The marketplace's review was to come within 2 s of the bank's data. **All three are still missed**, the last only with 32 KB of JSON.

One profile of 59e28b2, on a busy Zen 5, had 2,900 ms of work in 3,480:

| | ms |
|---|--:|
| The lender's VOLE, of which 280 came after the release | 710 |
| The rest of the lender's proof: the AES sumcheck 300, the scan 185 | 660 |
| Silent OT | 400 |
| The rest of the session | 780 |
| The browser's own, mostly loading the module | 350 |

## Results

Seconds on a Zen 3 virtual machine with 32 cores that ran nothing else, though its host did. The versions alternated three times. Cells give the median, then the best and the worst run.

| | Runs | 59e28b2 | 39fef1f | Must |
|---|--:|---|---|--:|
| Cold | 9 | 3.33 (3.10–3.82) | 3.12 (2.81–3.73) | 1.9 |
| The whole browser four times slower | 3 | 9.97 (9.72–10.83) | 7.93 (7.41–8.35) | 4.2 |
| Only the page's thread slowed | 3 | 10.98 (10.40–12.79) | 8.42 (7.78–9.64) | |
| Prepared, two requests | 6 | 1.70 (1.62–1.83) | 1.58 (1.44–2.48) | 2 |
| Prepared, plain HTML | 6 | 1.56 (1.51–1.66) | 1.62 (1.52–1.90) | 2 |
| Prepared, 32 KB of JSON | 6 | 2.37 (2.13–2.68) | 2.13 (2.07–2.37) | 2 |

Only the slowed rows' gain is larger than the spread. An earlier series, with the worker and the kernels, had cold proofs at 3.26–3.50 s before and 2.78–3.34 after.

DevTools slows only the page's thread, so a worker would have looked free. `--slowdown` now stops and resumes all of the browser's processes, which run one millisecond in four; a counting loop took 3.7 to 4.1 times as long. That models slow cores, not few. `--page-only` is the old measure.

## What we kept

| Change | Effect |
|---|---|
| A worker expands the VOLE from its seeds, and posts the sums | Four times slower: 7.75–8.14 s, against 9.92–10.32 with `--no-worker`. At full speed, 2.78–3.34 against 3.23–3.67 |
| The head start spans the whole call | It had stood still while prepared sessions waited for the login |
| Bitsliced products in the AES sumcheck | 20 ns a product with all its moves, against 31, at best; 15 to 30% less in the median |
| Buckets for silent OT's check, whose weights are public | 11 ns a leaf, against 24 |
| Twelve batches of MACs are kept, not six | The reference case was over the limit, so its trees grew twice: about 90 ms. It can hold 12 MiB more |
| Circuits and silent OT's code are built while dialling | About 60 ms move into a pause. It doesn't show in the totals |
| The relay is dialled when the bank answers a request during the login | The hello leaves 90 to 145 ms after the bank's data, with no three round trips before it. A connection held for the whole login would let waiting borrowers fill a relay's 4,096 places |

## What failed

| Idea | Why |
|---|---|
| WebCrypto's AES. Not built | Its counter mode counts in a block's last bytes, and the proof's format in the first. The trees need AES on arbitrary blocks, which it offers only as CBC, chained when encrypting |
| Reducing a product in vector registers | 31 ns against 27. The scalar code had been using ports that were idle |
| Transposing by byte shuffles | 2.2 ns a block against 2.7, of the 30 that its AES takes. Not worth the code |
| Warming the compiler up. Not built | A second proof in the same page was no clearer gain after the release: 0.54–0.91 s against 0.76–0.86 |
| Dropping the prover's check of its own proof. Not built | It is 50 ms, and it is a guarantee |
| The same worker from inside a worker, in Firefox | `new Worker`, called just after two WebSockets were opened, never returned in 10 of 381 flows. Without it none of 170 hung, and in Chromium none of 172 with it. So a worker now starts one only in Chromium |

We had expected bitslicing to halve a product, from counting 95 logical operations against 200. It has as many loads and stores again.

## Why the targets are out of reach

The calling thread still works for 2.0 to 2.2 s on Zen 3, and no one step has more than a sixth of that. The session alone ends after 2.0 to 2.5 s, and 4.7 to 5.3 s when slowed, so a lender's proof that cost nothing would still miss both. Four times slower, 4.2 s leaves room for about 0.9 s of work.

That takes several threads inside the session and the sumchecks. Their steps are milliseconds apart and depend on each other, so they need shared memory, which a page gets only with isolating headers and Rust only on nightly. The other way is a generator that WebCrypto can compute, which changes the protocol and the proof's format.

Not tried, by estimate: making the lender's proof in the worker while the session's last check runs, 0.1 to 0.2 s, which should bring the JSON case to 2 s; and dialling before the module is compiled, at most two round trips.

## A dead browser at the relay

With Chromium's processes stopped, the relay closed its tunnel after 14.9 s, and with them killed after 0.02 s. A live browser's was still open after 22 s of silence.
