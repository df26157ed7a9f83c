# Timing 0.6.0 against 0.5.0 and the baseline

A model that wrote none of the product made these runs. Release builds ran in turn, three times each and with no warm-up round, on virtual machines that ran nothing else. Each had 32 cores of an AMD EPYC, and the first was a Zen 3 (family 25, model 1). Every proof was verified. Runs are in their order, and none is left out. A target is judged by the median run.

| Series | Older build | 0.6.0 | Seconds that the cores waited for their host: older | 0.6.0 |
|---|---|---|--:|--:|
| The baseline | 8e66ca66 | 0edde89f | 0.05, 0.09, 0.02 | 0.07, 0.05, 0.05 |
| Sessions, the notary, the log and fleets | 0.5.0 (6dd4484a) | 307bc293 | 0.3, 1.7, 0.2, in rounds of 100 s | 10.0, 5.6, 3.9, in rounds of 370 s |
| Browsers, phones and two more floods | 0.5.0 | dfe829fa | 0.2, 0.2, 0.4 | 0.7, **128**, 43 |

## The baseline

Each build ran its own `bench --notaries 1 --proofs 3`, which is a 2 KB request in TLS 1.2 on 20/100/40.

| | Baseline | 0.6.0 |
|---|--:|--:|
| Wait, s | 4.69, 4.69, 4.68 | 1.17, 1.18, 1.18 |
| MB up; down | 2.50; 36.95 | 0.27; 6.33 |
| The notary's ms | 533, 537, 550 | 70, 70, 73 |
| Its MiB a session | 299, 349, 329 | 30, 25, 28 |

## Sessions

These are the cases of `tools/bench/table.py --runs 1`, in seconds. Five groups ran side by side, on six or eight cores each. The newer `bench` drove both builds, but for the regions, where each used its own.

| Case | 0.5.0 | 0.6.0 | Target | |
|---|--:|--:|--:|---|
| 2 KB on 20/100/40 | 1.38, 1.37, 1.36 | 1.36, 1.35, 1.37 | 1.35 | **Missed** by 0.01 |
| The same on TCP | 1.74, 1.69, 1.69 | 1.69, 1.69, 1.68 | 1.6 | **Missed** |
| 8 KB | 1.95, 1.98, 1.93 | 1.66, 1.68, 1.66 | 1.8 | Met |
| 6 KB on 8/30/70 | 4.45, 4.44, 4.43 | 4.26, 4.27, 4.26 | 4.25 | **Missed** by 0.01 |
| 400 bytes on 1.5/6/120 with pauses, the slowest of four | 27.7, 30.5, 20.2 | 20.5, 21.2, 20.0 | 22 | Met |
| Their median MB down | 10.9, 14.5, 10.1 | 10.3, 10.8, 10.5 | One set-up | Met at the median |
| 2 KB at 240 ms, on TCP | 8.76, 8.75, 8.76 | 6.05, 6.10, 6.09 | 5.9 | **Missed** |
| 6 KB at 240 ms, on TCP | 12.13, 12.17, 12.16 | 6.27, 6.30, 6.29 | 6.2 | **Missed** |
| A POST | 2.45, 2.48, 2.45 | 1.51, 1.52, 1.52 | 1.6 | Met |
| At a bank that stays open | 3.37, 3.38, 3.37 | 2.05, 2.06, 2.09 | 2.0 | **Missed** |
| Round trips that a far borrower waits for | 22.1, 21.9, 22.1 | 18.0, 17.9, 18.0 | 18 | Met |
| Three regions, the slowest of 36 | 2.55, 2.82, 2.55 | 2.12, 2.17, 2.14 | 2.25 | Met |
| Their median | 2.11, 2.13, 2.12 | 1.90, 1.90, 1.90 | | |
| TLS 1.2 | 1.14, 1.15, 1.13 | 1.16, 1.17, 1.17 | At most 3% slower | Met, but **2.6% slower** |
| 6 KB on 2/10/150 | 15.24, 15.29, 15.22 | 12.49, 12.52, 12.51 | The same | Met |
| That link on TCP | 18.10, 17.75, 17.97 | 13.89, 14.36, 14.99 | The same | Met |
| 2 KB with 0.5% loss | 1.95, 2.01, 2.01 | 1.89, 1.84, 1.87 | The same | Met |

Beside them ran `bench --notaries 1 --only tls13`, of five proofs, with and without `--page 65536`.

| | 0.5.0 | 0.6.0 |
|---|--:|--:|
| A 64 KB page: the wait, s | 1.376, 1.395, 1.376 | 1.380, 1.369, 1.378 |
| The notary's ms | 128, 142, 122 | 92, 100, 104 |
| A 32 KB page: the wait, s | 1.371, 1.374, 1.365 | 1.349, 1.352, 1.374 |
| The notary's ms | 142, 132, 124 | 96, 102, 106 |
| MiB of the borrower; of the notary, for a session | 55; 29, 29, 30 | 49; 32, 29, 33 |
| MB up; down, to and from the notary, with either page | 0.356; 11.50 | 0.343; 11.43 |

The table beside TLSNotary adds the request and the page to those bytes, as it did before.

## The notary's time

`tools/bench/notary_cpu.py target/release --rounds 1` ran beside the sessions, on eight cores. With `--saturate 18` it then had the machine to itself.

| | 0.5.0 | 0.6.0 | Target | |
|---|--:|--:|--:|---|
| ms for 2 KB | 128, 121, 122 | 96, 112, 101 | | |
| 4 KB | 163, 158, 161 | 132, 132, 128 | | |
| 6 KB | 171, 178, 165 | 137, 151, 143 | | |
| 8 KB | 189, 230, 196 | 156, 164, 174 | | |
| Their sum | 651, 686, 644 | 521, 558, 545 | 0.7 of 0.5.0's | **Missed:** 0.80, 0.81, 0.85 |
| The sum by `table.py cpu`, of lone proofs on six cores | 687, 773, 660 | 510, 473, 493 | The same | **Missed:** 0.74, 0.61, 0.75 |
| Proofs a second on one core | 6.54, 5.92, 6.99 | 7.88, 8.65, 8.73 | 9 | **Missed** |
| ms for each of those | 152, 173, 150 | 130, 113, 116 | | |

[The earlier ratios](cheaper-proofs.md) by `notary_cpu.py` were 0.70 to 0.76, so today's are worse. We didn't trace that. Both builds' sums moved by about 5%, in opposite directions.

## The log

Only 0.6.0 ran these, side by side. The audit shared its eight cores with three replicas, and the stand-ins had the other 24 with theirs.

```sh
taskset -c 0-7 log-load --replicas 3 --rate 1 --entries 3000000 --seconds 1 --rounds audit
taskset -c 8-31 log-load --replicas 3 --rate 1 --notaries 5000 --seconds 10 --rounds idle,idle,idle,freeze
```

| | Runs | Target | |
|---|--:|--:|---|
| A first audit, entries a second | 249,000; 306,000; 263,000 | 150,000 | Met |
| The leader's cores for 5,000 idle notaries, in three rounds each | 0.97, 1.01, 0.96; 0.85, 0.82, 0.84; 0.97, 0.94, 0.97 | 0.3 | **Missed** |
| Seconds until all 5,000 have heard the leader, after a freeze of 4 s | 1.29, 1.25, 1.29 | | |

We had hoped that idle notaries would cost less on a quiet machine than [the 0.6 to 0.9 cores of a busy one](idle-notaries.md). They cost more, and no less than the 0.9 that the target was set against. The stand-ins' quick return does hold.

## Fleets on one machine

Only 0.6.0 ran these. `tools/scale/scale.py` ran two fleets at once on loopback, each in one region with three replicas, and each notary had one core. The first had four notaries, planned with `--mbit 10000`, and 16 cores for its replicas and generator. The second had two notaries with `bandwidth_mbit` deleted from their settings, and 10 such cores. Those cores were at least 21% idle, while the notaries' had under 1% to spare in the floods.

Each fleet ran `load capacity`, and then shares of that run's own figure. The freeze was a SIGSTOP. Tenants were `zipf:24`.

| Four notaries, with a stated rate | Runs | Target | |
|---|--:|--:|---|
| Capacity, proofs a second | 30.4, 29.0, 32.9 | | |
| p99 for 10 s after one freezes, at 80% | 3.49, 2.83, 2.87 s | 3.5 | Met |
| Failures in those runs | 0 | 0 | Met |
| Goodput through 70 s at 300% | 97, 107, 99% | 90% | Met |
| p99 within the share, which is the slowest of 68, 59 and 78 | 3.62, 3.54, 3.63 s | 5 | Met |
| The floods' sessions that ended unattested | 4 of 4,242; 3 of 4,444; 0 of 4,650 | | |

| Two notaries, with no rate | Runs | Target | |
|---|--:|--:|---|
| Capacity, proofs a second | 15.8, 15.4, 15.7 | | |
| Goodput through 70 s at 300% | 104, 108, 95% | 90% | Met |
| p99 within the share, which is the slowest of 31, 36 and 34 | 4.16, **7.08**, 3.41 s | 5 | Met, but **missed in one run** |
| The floods' sessions that ended unattested | 1 of 2,248; 2 of 2,292; 5 of 2,132 | | |

A goodput over 100% shows the noise in a capacity that was measured for 25 s. In each flood 28 to 34% of the borrowers failed, all as `busy`, and none of them within its tenant's share.

So [discovering a link's rate](link-discovery-restored.md) costs no goodput on a fast link. Of the 15 unattested sessions, the borrower left 14 before its request, and the notary ended one at its handshake's deadline. Two proofs needed a second session. We didn't trace why the others left.

### The floods again, on later code

17700979 then changed when a full link's window reopens. So each fleet ran `capacity` and `flood` once more on dfe829fa, at the end of the browsers' third round. That round's cores waited 43 s for their host.

| | Four notaries, with a stated rate | Two, with no rate | Target | |
|---|--:|--:|--:|---|
| Capacity, proofs a second | 29.4 | 13.6 | | |
| Goodput | 106% | 108% | 90% | Met |
| p99 within the share, the slowest of 78 and of 32 | **5.41 s** | **6.15 s** | 5 | **Missed** |
| Sessions that ended unattested | 6 of 4,240 | 1 of 2,014 | | |
| Proofs that needed a second session | 2 | 1 | | |

The median within the share stayed at 2.2 to 2.5 s in all eight floods. But its p99 was over 5 s in three of them, so **that target is not reliably met.** Each p99 is one borrower, and these runs can't tell the new code from the busier host.

## Browsers

Both builds ran 0.6.0's `web/test/bench.ts --runs 1 --only ROW` on 20/100/40, 0.5.0 with `--released`, in Chromium 156 and Firefox 153. `CHROMIUM` and `FIREFOX` named scripts that held each browser to four cores. The first four rows had the machine to themselves. The others and the phones ran four at a time, each with four more cores for its fleet.

**The host was busy in 0.6.0's second round,** which shows from the third row on. A target in seconds is also given as a ratio to the figure that it was set against, and is judged by that. A ratio is of medians.

| Seconds, in Chromium unless named | 0.5.0 | 0.6.0 | Ratio | Target | |
|---|--:|--:|--:|--:|---|
| The package, from cold | 3.70, 3.80, 3.51 | 3.21, 3.11, 3.02 | 0.84 | 0.75 (2.7 s) | **Missed** |
| The extension, from cold | 3.62, 3.64, 3.50 | 2.55, 2.39, 2.65 | 0.70 | 0.75 (2.7 s) | Met |
| The same, slowed four times | 16.28, 14.26, 15.86 | 10.55, 21.14, 10.31 | 0.67 | 0.65 (8.5 s) | **Missed** |
| From the login's end: 32 KB of JSON | 1.25, 1.28, 1.31 | 0.97, 1.47, 0.84 | 0.76 | 0.9 (0.9 s) | Met, but not in seconds |
| 200 KB of HTML | 7.97, 7.84, 9.04 | 2.21, 3.11, 2.22 | 0.28 | 0.35 (2.5 s) | Met |
| A 3 MB document by its key | | 1.57, 1.88, 1.70 | | 5 s | Met |
| The same beside a cookie | | 9.80, 10.76, 10.69 | | 14 s | Met |
| 2,000 transactions | | 8.22, 8.80, 8.74 | | 15 s | Met |
| The package, from cold and slowed four times | 16.77, 16.40, 19.21 | 18.12, 26.30, 14.39 | **1.08** | 0.65 (8.5 s) | **Missed** |
| The package in Firefox, from cold | 4.25, 4.21, 4.41 | 3.13, 3.86, 2.75 | 0.74 | No slower | Met |
| The extension in Firefox, from cold | 4.38, 4.16, 4.21 | 3.13, 3.92, 2.91 | 0.74 | No slower | Met |

| The extension's largest process, MiB | 0.5.0 | 0.6.0 | Against 350 |
|---|--:|--:|---|
| From cold | 266, 266, 253 | 289, 280, 280 | Met |
| The same, slowed | 283, 287, 283 | 312, 320, 310 | Met |
| JSON | 280, 284, 284 | 309, 328, 324 | Met |
| HTML | 306, 307, 311 | 338, 336, 337 | Met |
| The document | | 360, 363, 363 | **Missed** |
| The same beside a cookie | | 444, 457, 456 | **Missed** |
| The transactions | | 442, 428, 437 | **Missed** |

| Bytes of gzip | 0.5.0 | 0.6.0 | Against 2.5 MB |
|---|--:|--:|---|
| The app's module: 0.5.0's with zlib, and 0.6.0's with Zopfli, as it ships | 2,825,698 | 2,505,383 | **Missed** by 5 KB |
| The npm package's, by `gzip -9` | 4,177,088 | 4,493,187 | |

`.ci/web build` made both. We didn't record which version of Rust it chose, and [the size depends on that](bugs/module-outgrew-its-target.md).

## Phones

Each build ran its own `.ci/phones bench --runs 1 --usual-length 3900`, in release builds, with the "phone" on four cores and slowed four times. The last row has `--native --cold --link 20/100/40 --cookie 1800 --usual-length 1800`. Since 2023e205 its clock starts when the consent's button works, which is up to 0.5 s later, so it can't be compared with earlier figures.

| Seconds | 0.5.0 | 0.6.0 | Target | |
|---|--:|--:|--:|---|
| From the login's end to the review, in a WebView | 5.23, 5.11, 7.38 | 6.83, 13.47, 5.17 | 1.0 | **Missed** |
| The same with the native prover | | 1.06, 1.10, 1.13 | 1.0 | **Missed** |
| The native prover, from the consent to the proof | | 3.76, 3.81, 3.86 | 3.5 | **Missed** |

The WebView's prover took 259 to 266 MiB, against 252 to 264. The JVM's peak was 133, 140 and 135 MiB, and 127, 133 and 127 from cold. Less the 45 that it had before it loaded the library, that meets the target of 100.

**By their medians, the WebView and the slowed package are slower than 0.5.0's,** by 31 and 8%. Both have one slowed thread. Their ranges overlap 0.5.0's, and each has a run from the busy round, so three runs show neither a loss nor its absence.

## Not timed again

The fleet's targets in three regions, a lost region, and floods of 4 or 1,000 tenants stand as [on one machine](fleet-on-one-machine.md) and [at full size](fleet-at-full-size.md). Neither did we repeat the log's restart, its archive's lag or its monitor's delay.
