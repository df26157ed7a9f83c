# The last of the browser's wait, and of the app's module

## The problem

After [threads](browser-threads.md), these targets were missed or not shown: a document, the package from cold, the slowed extension, both provers on a slow phone, and the app's module. The lender's proof also follows every attestation, natively too.

## Results

Release 0.5.0 (6dd4484a) and 5f1f0370 were timed in turn, three times each, in release builds and with no warm-up. The virtual machine ran nothing else, and had 32 cores of an AMD EPYC (Zen 3: family 25, model 1). Chromium 156 had four of them, and the fleet the rest. Both ran `web/test/bench.ts --runs 1` of 5f1f0370 on 20/100/40, 0.5.0 with `--released`. Every browser's proof was verified. Runs are in their order, and a ratio is of medians.

| Seconds | 0.5.0 | 5f1f0370 | Ratio | Target |
|---|--:|--:|--:|---|
| The extension, from cold | 3.47, 3.48, 4.26 | 2.66, 3.15, 2.88 | 0.83 | 0.75: **missed** |
| The same, slowed four times | 14.89, 17.33, 18.03 | 10.19, 15.77, 13.87 | 0.80 | 0.65: **missed** |
| The package, from cold | 3.90, 3.56, 3.83 | 3.02, 3.34, 4.00 | 0.87 | 0.75: **missed** |
| 2,000 transactions (60 MB down), from the login's end | | 9.58, 12.17, 8.13 | | 15 s: met |
| A 3 MB document by its key, from the login's end | | 2.07, 2.69, 2.07 | | 5 s: met |

| The extension's largest process, MiB | 0.5.0 | 5f1f0370 | Target |
|---|--:|--:|---|
| From cold | 270, 265, 279 | 331, 330, 292 | 350: met |
| The same, slowed | 282, 287, 288 | 311, 308, 308 | 350: met |
| The transactions | | 433, 433, 438 | |
| The document | | 391, 388, 378 | 350: **missed** |

After each round of 5f1f0370, `tools/bench/notary_cpu.py target/release --saturate 18 --rounds 1` gave 8.54, 6.55 and 8.95 proofs a second, at 116.8, 151.2 and 115.1 ms each. **The target of 9 is missed.** The app's module had 2,738,297 bytes with gzip. All of this predates 66a45b78, which changed a mask in the arithmetic's inner loops.

**The machine's host was quiet only in the first round.** The virtual cores waited for it for 0.0, 0.4 and 7.8 s in all during the rounds of 0.5.0, and for 2.2, 68.6 and 10.5 s during those of 5f1f0370, which took two and a half times as long. In the first round the extension took 2.66 s, and 10.19 slowed, against [2.62 to 2.94 and 10.69 to 10.95 before](browser-threads.md). So we see no sign that it has become slower, and each of its runs beat all of 0.5.0's from cold. But the spread would hide a tenth, and the earlier 0.72 was not repeated: the rounds' own ratios are 0.77, 0.91 and 0.68.

### Earlier series, on a busy machine

The browsers ran 580feb7f with this work, against notaries built with `--profile quick`, in turn with release 0.5.0 (`web/test/bench.ts --runs 1`, and `--released`). Each series had six virtual cores of an AMD EPYC, which it shared with its fleet **and with compilers, at a load of 100 to 200.** Threads gain least there, so these ratios don't replace the quiet ones. The documents' six cores had no compiler. Every browser's proof was verified. Runs are in their order, and a ratio is of medians.

| Seconds | 0.5.0 | Now | Ratio | Target |
|---|--:|--:|--:|---|
| A 3 MB document [by its key](documents-by-their-key.md), from the login's end | 36, earlier | 2.45, 2.51, 2.14 | | 5 s: met |
| The same beside a cookie | | 13.92, 13.51, 11.49 | | 14 s: met, narrowly |
| The package in Chromium, from cold | 5.68, 4.67, 5.08 | 4.23, 4.33, 4.77 | 0.85 | 0.75: **missed** |
| The extension, from cold | 5.42, 4.51, 4.41 | 4.07, 4.28, 3.81 | 0.90 | 0.75: **not shown again** |
| The same, slowed four times | 24.3, 16.5, 20.1 | 19.1, 15.2, 18.5 | 0.92 | 0.65: **missed** |
| The package in Firefox, from cold | 5.53, 4.49, 4.11 | 3.61, 3.99, 3.63 | 0.81 | No slower: met |
| The slow phone's WebView, to the review | 15.8, 6.7, 12.3 | 14.0, 9.2, 6.5 | 0.75, within the spread | 1.0 s: **missed** |
| The same with the native prover | | 2.03, 1.68, 1.90 | | 1.0 s: **missed** |
| The native prover, slowed, from the consent to the proof | | 7.33, 8.43, 7.93 | | 3.5 s: **missed** |

A second series in Chromium, on the cores without a compiler but at the same load, spread even more. It suggested that the extension had become slower than its quiet 0.72, which led to the series above.

| Seconds | 0.5.0 | Now | Ratio |
|---|--:|--:|--:|
| The package from cold | 4.62, 5.50, 4.23 | 4.00, 3.57, 4.89 | 0.87 |
| The extension from cold | 4.29, 4.66, 4.01 | 4.70, 2.89, 5.35 | 1.10 |
| The same, slowed | 17.8, 22.5, 15.7 | 18.8, 11.7, 22.8 | 1.05 |
| 32 KB of JSON, from the login's end | 1.63, 1.43, 1.51 | 1.25, 1.38, 1.36 | 0.90 |

The phone's rows are `web/phone/test/bench.ts --usual-length 3900`. The last has `--native --cold --link 20/100/40 --cookie 1800 --usual-length 1800`, and includes a slowed Chromium's loading of the bank's page. The native library was a development build from after 42831e80. We saw no sign that the WebView has become slower than 0.5.0's, but the spread would hide a third.

| Size | Before | Now | Target |
|---|--:|--:|---|
| The extension for a document by its key, MiB | 590 | 370–374 | 350: **missed** |
| The same beside a cookie | 590 | 454–463 | 350: **missed** |
| The native prover: the JVM's peak, less its 45 before the library was loaded | | 86–97 | 100: met |
| The app's module, bytes of gzip | 2,733,192 | 2,726,499 | 2.5 MB: **missed** |

## After the attestation

We had meant to put QuickSilver's sums on the pool. They were there already, and a profile showed that the reference proof's serial time was mostly the search for secrets. These are shares of native profiles on a busy machine, so each is good to a quarter.

| Change | What it took before |
|---|---|
| Needles' starts are a sorted list, not an automaton | 8 ms for a 4 KB request. A template built it three times |
| A piece of a secret isn't classified | 2.5 ms each time that a 4 KB request's secrets are listed |
| The readers of heads are built during the session, and once | 6 ms natively, in a process's first proof. With one thread they are still built late |
| A faster hasher for circuits, and `lift` reduces once in 32 shifts | Within the noise |
| The package's worker makes a small proof once its head start is done | In Chromium, 78 ms of the proof ran unoptimised. Not timed apart |

The zero-knowledge part has no peak left. For 34 KB of JSON it takes about 55 ms on one core: the VOLE 14, the prover's check of itself 12, the constraints 11, and the scan 11.

## The module

Tables, compressed documents, ML-KEM and the other features of these days added about 0.2 MB, which undid these gains.

| Change | KB of gzip |
|---|--:|
| The two stored readers of caches' reports, by column and with differences | 66 |
| A document's end is judged without linking an HTML parser | About 70 |
| Functions are ordered by the bytes that they share | 56 |
| Four passes of `wasm-opt` that merge locals and equal functions | 14 |
| Not done: tables of East Asian charsets, which a browser's own decoder could replace | 100 |
| Not done: `html5gum`, which only finds an outline's `meta` | About 40 |
| Not done: sorts, mostly behind collecting into a B-tree. Smaller ones need an unstable option | 85 |
| Not done: Curve25519's tables, which speed the base transfers | 35 |

## What stands in the way

- **The package is bound by its one thread.** In a profile it worked for 2.4 s in the module: the lender's proof 0.7, silent OT 0.4, and most of the rest in the engine. The AES sumcheck is 0.33 of that, and only another protocol would shrink it.
- **Dialling while the module loads** is still not built. The thread has about 150 ms of compiling templates and codes to do while its first socket opens, so an earlier socket would mostly wait for that. JavaScript would also need its own choice of a notary. A template's `tls` already spares the guess at a version.
- **The WebView** was still preparing its session when the password was sent, 9 s after the login page opened, so it made no early handshake. It may contact nobody before the consent.
- **A review is sent to its host three times,** each time with the document, and JavaScript frees those copies late. Sending it once is the next step for memory.
