# Threads in the extension, and a cheaper step back

## The problem

From the login's end, Chromium's extension took 7.1 s to prove 200 KB of HTML, and 36 s for a document of 3 MB. A cold proof took 3.6 s, and 13 s on a device four times slower. HTML had doubled unnoticed, because the cold benchmark used selectors and nobody ran the other. [Faster kernels had run out](browser-compilers.md), and all but the VOLE ran on one thread.

## Results

Release 0.5.0 (6dd4484a) and 3c40c5c2 were timed in turn, three times each, in release builds on an idle AMD EPYC with 32 virtual cores. The browser had four of them. Both ran today's `web/test/bench.ts --runs 1` on 20/100/40, 0.5.0 with `--released`, in Chromium 156 and Firefox 153. Every proof was verified. Runs are in their order, and a ratio is of medians. Each target in seconds is turned into a ratio by the figure that it was set against.

| Seconds | 0.5.0 | Now | Ratio | Target |
|---|--:|--:|--:|---|
| Chromium's extension, from cold | 3.93, 3.49, 3.80 | 2.94, 2.62, 2.74 | **0.72** | 0.75 (2.7 s): met, narrowly |
| The same, slowed four times | 16.74, 15.69, 15.22 | 10.95, 10.78, 10.69 | **0.69** | 0.65 (8.5 s): **missed** |
| From the login's end: 32 KB of JSON | 1.26, 1.27, 1.28 | 0.90, 0.90, 0.84 | **0.71** | 0.9 (0.9 s): met |
| 200 KB of HTML | 7.38, 7.96, 7.54 | 2.11, 1.89, 2.18 | **0.28** | 0.35 (2.5 s): met |
| The package in Chromium, from cold | 3.76, 3.48, 3.59 | 3.44, 3.05, 3.27 | 0.91 | 0.75: **missed**. It has no threads |
| Firefox's extension, from cold | 4.00, 4.24, 4.19 | 3.81, 3.29, 3.54 | 0.84 | No slower: met |
| The package in Firefox, from cold | 4.25, 4.29, 4.42 | 3.91, 3.25, 3.31 | 0.77 | No slower: met |

Memory got worse. The extension's largest process took 276 to 289 MiB from cold, against 267 to 271. For JSON it took 320 to 324, against 275 to 282, and for HTML 319 to 337, against 300 to 312. The limit of 350 is met for pages, but a document takes 590.

The old 3.6 and 13 s were the package's with selectors, and a template's proof is more work. The two releases also read the pages differently, as told below. The document, the slowed package and Firefox after a login were not in this series, so **they have no ratio**. [Apps](native-prover-in-apps.md#results) were timed in the same series.

### Earlier series

The first quiet series ran only e786f3e2, because the benchmark lacked an option that 0.5.0 needed. From cold and slowed, the extension took 2.8 and 11.8 s, and the package 3.4 and 17.6 (16.3 to 18.8).

Its rows after a login were spoilt. Their template named TLS 1.2, but the bank also spoke 1.3, so each lost its prepared session and downloaded 21 MB for 9. Each bank now has one version. Even so the document took 12.3 to 13.7 s, against a target of 14. JSON took 2.7 to 3.0 s and HTML 3.7 to 4.0, and in Firefox 3.3 to 4.0 and 5.7 to 6.6.

The mended rows were then alternated with 0.5.0 on six cores of a machine at a load of 100 to 150, where threads gain least. The new build had four threads, a notary built for tests, and neither the last changes to the engine nor the polynomials' bits. Release 0.5.0 read the HTML by markup, and passed over the JSON's transactions.

| | 0.5.0 | Now | Ratio | Target |
|---|--:|--:|--:|--:|
| From the login's end: 32 KB of JSON, s | 2.41, 1.46, 2.07 | 2.15, 1.61, 1.82 | 0.88, within the spread | 0.9 |
| 200 KB of HTML, s | 9.62, 9.21, 9.56 | 3.93, 3.86, 4.59 | **0.41** | 0.35 |
| From cold in the extension, s | 5.69, 4.88 | 4.24, 4.52 | 0.83 | 0.75 |
| The same, slowed four times, s | 27.5, 19.4 | 20.9, 20.0 | 0.87, within the spread | 0.65 |
| The tab's process for HTML, MiB | 302–317 | 333–337 | | 350 |

With six threads the JSON case took 341 MiB, so four is the most.

The app's module had 2,943,762 bytes, with Zopfli's gzip, which is 4.8% smaller than zlib's on a sample. Without the frozen readers it has 2,739,634, so [its target is missed](bugs/module-outgrew-its-target.md).

## The profile

This is the lender's proof of the 175 KB outline in `crates/shape/examples/outline.rs`, on one thread of Chromium 156, with the head start done. The machine was busy, so only the shares count.

| | Share |
|---|--:|
| The AES sumcheck: products 30, folding and expanding rows 9, the first two rounds 6 | 44% |
| The VOLE beyond the head start | 20% |
| The table scan's prover, of which stepping back is under a quarter | 9% |
| The class and output layers | 7% |
| Constraints on polynomials: the scan's 6, the slots' rules 6 | 12% |
| The prover's check of its own proof | 6% |

We had expected `step_back` to lead, since it was 40% of a proof of markup. An outline has as many states but far fewer edges, so in all three passes it was about 5%. It now computes each different product once, by table where there is no carry-less instruction, since all of it is public.

## The pool

| Option | Verdict |
|---|---|
| A pool of our own on `memory.atomic.wait` | A prototype had 96 lines, `unsafe`, and an unstable intrinsic |
| **Rayon, with workers as its threads** | Chosen. Native code used it already, so each loop is split once. The flow's worker is a member, and all the glue is safe code |
| The same on a page's own thread | It may not wait. An ordinary page can't share memory either, so the npm package keeps one thread |
| One module with shared memory for all | Firefox's extensions and WebViews can't use it, and it needs unstable options. They keep the stable module |

**The tab owns the workers.** A trap in one would leave the flow's worker waiting for ever, with no event loop to hear of it. The tab hears, and shows the breakdown.

**The head start keeps its own worker and memory.** As a task of the pool it would run for a second, and the flow's thread could steal it while waiting for a short one.

**JavaScript's values aren't `Send`** once memory is shared. Two callbacks are in a `SendWrapper`, which panics on any other thread.

Splitting only what native code split left too much on one thread, since a product takes 30 times as long here. So one function, `parallel::share`, sizes every task from its products. That also split the equality tables, the table scan's sumchecks, the slots' rules, the steps of automata, the witness and the sums over stretches. No message changes: the rules take their weights from the same stream, at offsets that the plan counts. Silent OT is split by batch, but only in a browser, since a notary schedules its own threads.

## Smaller changes

None of these was timed apart on a quiet machine. Each share is from a profile before the change.

| Change | What it removes |
|---|---|
| `Gf128::mask` extends a sign, where the compiler had made a multiplication of 128 bits | 2.7% of a document's proof |
| A polynomial knows if its constant term is a bit, and then masks where it multiplied | Up to half of the products of rules and automata, which were 7% of an outline's proof and 10% of a JSON page's |
| A small proof of nothing while the borrower reads the consent | A module's first proof took 0.4 to 0.8 s longer than its second, on a busy machine |
| The package parses a template twice only for a caller with `loggingIn` | About 0.1 s for a large outline |

## What failed

| Idea | Result |
|---|---|
| The AES sumcheck's last products at eight points, which makes 60 of 70 | 5 to 10% of those products in a profile, so about 3% of a proof, for 40 lines. Its code is e80ba5f6 |
| Keeping the sumcheck's table in planes. Not built | Under Node 20 a lone product cost three times a sliced one, which promised much. In Chromium 156 they cost about the same. **Time browsers' code in a browser** |
| A third round in the small field. Not built | By count it adds 83,000 operations for four blocks, and spares 75,000 |
| `wasm-opt -Oz` | 2.81 MB of gzip, against 2.80 without |
| Dialling while the module loads. Not built | The extension and apps load it before the consent, and may contact nobody until then. The package could gain two round trips, but the module chooses the notary and the relay |

## What is left

- The AES sumcheck takes about 3,100 products a block, at 20 to 30 ns each. Only fewer products would help, which means another protocol. Skipping the first rounds in one variable would need 7 evaluations a block in the small field, and 80 more committed elements a round.
- Rayon's idle workers sleep at once here, since yielding does nothing. Waking them was 3 to 5% of the flow's thread.
- QuickSilver's sums and the garbled circuits run on one thread.
- A shown document is still proved byte by byte.
