# Timing after the speed work

A model timed the work that followed 0.6.0 (82136258). A notary takes about a fifth less time for a proof, the slowest phones wait about a fifth less, and a distant bank costs 0.2 s less in TLS 1.3. No target was clearly met.

Release builds ran in turn, three times each and with no warm-up round, on a quiet virtual machine with 32 cores of an AMD EPYC (Zen 3). Its host had other tenants, so we give the processor time that the host withheld. Runs are in their order, and none is left out.

## The targets

| Target, and the aim beyond it | Measured on 1ebc81fb | |
|---|---|---|
| A saturated notary takes 0.8 of 0.6.0's time, or 0.65 | 0.83 in the calm round. Calm series gave 0.79 on f7ade103, and 0.81 on e935f749 | **Missed** narrowly on the last build. The aim was **missed** |
| A lost region's p99 is 5.0 s, or 4.5 | 6.26 to 7.16 s | **Missed** |
| `6k-far` takes 5.3 s, or 4.5 | 6.24 to 6.62 s | **Missed** |
| The phones' p99 is 29 s, or 25 | 30.4 to 33.2 s | **Missed** |
| No other case is over 3% slower | In the calm round, `far-bank-tls12` was 5.5% slower, and `regions` and `narrow-tcp` 4.8% | **Missed** |

## Method

```sh
cargo build --release -p blindnotary -p bench -p harbor
table="python3 tools/bench/table.py --runs 1"
sizes="--request 2048 --request 4096 --request 6144 --request 8192"
bench="target/release/bench --json --only tls13 $sizes"

taskset -c 0-3 $table 2k 2k-tcp 8k 6k-mobile post post-open tls12 template &
taskset -c 4-7 $table pauses 2k-far 6k-far trips loss &
taskset -c 8-11 $table narrow narrow-tcp pauses-tcp regions &
# Phones
taskset -c 12-19 $bench --notaries 3 --proofs 100 --rate 2 --link 20/100/40,tcp@4 \
    --link 10/50/50/400,loss=0.1,jitter=10@6 --link 8/30/70/300,loss=0.3,jitter=20@5 \
    --link 3/12/90/200,loss=0.5,jitter=30,pause=400/7000@3 \
    --link 1.5/6/120/150,loss=1,jitter=40,pause=900/5000@2 &
# A lost region
taskset -c 20-31 $bench --distances a:b=80,b:c=150,a:c=200 --notaries 6 --replicas 5 \
    --rate 8 --duration 35s --lose c --lose-after 10s
# Only the newer build has these cases, so its bench drives both
taskset -c 20-23 $table far-bank far-bank-tls12 --against "$OLDER/target/release"
wait
# A saturated notary
python3 tools/bench/notary_cpu.py target/release --saturate 18 --rounds 1
```

`table.py` defines the named cases. Waits are in seconds. A ratio is the newer build's figure over the older one's, and is bold where it is over 3% worse.

## 0.6.0 against 1ebc81fb

**Only the first round was calm.** In rounds of about 105 s, the host withheld 0.5, 133 and 353 s of processor time from 0.6.0, and 1.3, 555 and 105 s from 1ebc81fb. So we judge by the first round, and give the ratio of medians beside it.

| Case | 0.6.0 | 1ebc81fb | First round | Medians |
|---|--:|--:|--:|--:|
| `2k` | 1.35, 1.35, 1.35 | 1.33, 1.47, 1.43 | 0.985 | **1.059** |
| `2k-tcp` | 1.68, 1.69, 1.77 | 1.66, 2.27, 1.84 | 0.988 | **1.089** |
| `8k` | 1.64, 1.66, 2.33 | 1.64, 1.99, 1.67 | 1.000 | 1.006 |
| `6k-mobile` | 4.25, 4.25, 4.63 | 4.24, 4.29, 4.26 | 0.998 | 1.002 |
| `post` | 1.50, 1.51, 1.52 | 1.49, 1.52, 1.50 | 0.993 | 0.993 |
| `post-open` | 2.04, 2.08, 2.08 | 2.06, 2.09, 2.17 | 1.010 | 1.005 |
| `tls12` | 1.15, 1.16, 1.16 | 1.15, 1.19, 1.21 | 1.000 | 1.026 |
| `template` | 1.73, 1.87, 1.75 | 1.73, 1.82, 1.84 | 1.000 | **1.040** |
| `pauses` | 20.3, 21.2, 20.2 | 20.1, 21.7, 19.6 | 0.990 | 0.990 |
| Its MB down | 10.4, 10.7, 9.8 | 10.0, 10.9, 10.4 | 0.962 | 1.000 |
| `2k-far` | 6.05, 6.08, 6.91 | 6.06, 6.65, 6.06 | 1.002 | 0.997 |
| `6k-far` | 6.27, 6.28, 7.81 | 6.24, 6.62, 6.24 | 0.995 | 0.994 |
| `trips`, in round trips | 17.8, 18.1, 17.8 | 18.0, 17.9, 17.9 | 1.011 | 1.006 |
| `loss` | 1.86, 2.00, 1.88 | 1.83, 1.92, 1.94 | 0.984 | 1.021 |
| `narrow` | 12.50, 12.51, 12.59 | 12.29, 12.47, 12.29 | 0.983 | 0.982 |
| `narrow-tcp` | 13.89, 14.01, 14.92 | 14.56, 14.13, 13.73 | **1.048** | 1.009 |
| `pauses-tcp` | 19.8, 20.0, 20.0 | 19.5, 19.6, 19.6 | 0.985 | 0.980 |
| Its MB down | 9.7, 9.8, 9.7 | 9.7, 9.7, 9.7 | 1.000 | 1.000 |
| `regions` | 2.09, 2.27, 2.14 | 2.19, 2.26, 2.26 | **1.048** | **1.056** |
| Its median | 1.88, 1.98, 1.92 | 1.86, 1.88, 1.88 | 0.989 | 0.979 |
| `far-bank` | 1.67, 1.72, 1.68 | 1.48, 1.51, 1.55 | 0.886 | 0.899 |
| `far-bank-tls12` | 1.27, 1.30, 1.33 | 1.34, 1.35, 1.35 | **1.055** | **1.038** |
| Phones, p99 | 42.8, 38.1, 39.4 | 30.4, 33.2, 31.5 | 0.710 | 0.799 |
| Their median | 3.65, 3.61, 4.87 | 3.53, 4.93, 3.80 | 0.967 | **1.041** |
| Their p95 | 24.3, 24.7, 24.4 | 23.2, 25.0, 24.0 | 0.955 | 0.984 |
| Their slowest | 55.0, 45.6, 72.1 | 32.5, 36.5, 33.0 | 0.591 | 0.600 |
| A lost region, p99 | 6.39, 6.32, 6.71 | 6.26, 7.16, 6.47 | 0.980 | 1.013 |
| Its median | 1.96, 1.97, 2.43 | 1.85, 2.50, 1.96 | 0.944 | 0.995 |
| Its p95 | 4.81, 4.83, 5.75 | 4.62, 5.22, 4.68 | 0.960 | 0.969 |
| Its slowest | 6.87, 6.91, 6.98 | 6.55, 7.86, 6.66 | 0.953 | 0.964 |
| A saturated notary, ms a proof | 107.8, 154.3, 138.1 | 89.5, 101.5, 81.2 | 0.830 | 0.648 |
| Its proofs a second | 9.23, 6.52, 7.40 | 11.13, 9.62, 12.17 | 1.206 | 1.504 |

- `regions`, the slowest of 36 proofs, is slower by both ratios, and was slower after the bug fixes already. Its median is not.
- `far-bank-tls12` was slower in every round, by 0.02 to 0.07 s. That is the price of [waiting for the bank's mode](far-banks.md).
- `narrow-tcp` is a single proof, and 0.6.0's own runs span 13.65 to 14.92 s, which is more than the difference.
- The cases that are slower only by their medians were level in the calm round. These runs can't tell the newer code from the busier host.
- **The saturated notary's ratio of medians, 0.65, is the host's doing.** 0.6.0's seven earlier calm runs took 105.8 to 112.6 ms. Against their median of 109.5, the three runs of 1ebc81fb are 0.82, 0.93 and 0.74. Its notary took 414, 494 and 470 MiB.

Two more series timed only the saturated notary. The host withheld under 1 s in each run.

| | 0.6.0 | f7ade103 | Medians |
|---|--:|--:|--:|
| ms a proof | 109.3, 109.5, 111.8 | 87.3, 83.2, 86.0 | 0.785 |
| Proofs a second | 9.74, 9.22, 8.93 | 11.38, 12.17, 11.48 | 1.245 |

| | 0.6.0 | e935f749 | Medians |
|---|--:|--:|--:|
| ms a proof | 107.3, 107.9, 112.4, 120.0 | 85.6, 89.6, 93.5, 88.4 | 0.808 |
| Proofs a second | 9.18, 9.36, 9.00, 8.32 | 11.59, 11.05, 10.42, 11.26 | 1.227 |

The two series differ by less than their runs do. Only e935f749 has [a fix to the engine's sums](bugs/a-cast-broke-browsers.md), and the later fixes to slow links.

## What the bug fixes cost

56b658b2 has the bug fixes that preceded the speed work. The same commands timed it, but for the far bank. The two tails across regions got 4 to 5% longer, and nothing else changed by over 3%. The host withheld 21 s in the round in which the saturated notary took 131.7 ms.

| Case | 0.6.0 | 56b658b2 | Medians |
|---|--:|--:|--:|
| `2k` | 1.33, 1.36, 1.34 | 1.34, 1.35, 1.35 | 1.007 |
| `2k-tcp` | 1.68, 1.73, 1.68 | 1.68, 1.69, 1.70 | 1.006 |
| `8k` | 1.64, 1.67, 1.64 | 1.66, 1.67, 1.66 | 1.012 |
| `6k-mobile` | 4.25, 4.29, 4.26 | 4.25, 4.26, 4.26 | 1.000 |
| `post` | 1.51, 1.51, 1.50 | 1.51, 1.52, 1.50 | 1.000 |
| `post-open` | 2.04, 2.06, 2.06 | 2.06, 2.08, 2.07 | 1.005 |
| `tls12` | 1.15, 1.18, 1.16 | 1.16, 1.16, 1.15 | 1.000 |
| `template` | 1.71, 1.76, 1.74 | 1.75, 1.71, 1.71 | 0.983 |
| `pauses` | 20.1, 19.6, 20.5 | 20.7, 21.0, 20.5 | 1.030 |
| `2k-far` | 6.07, 6.14, 6.07 | 6.04, 6.08, 6.07 | 1.000 |
| `6k-far` | 6.28, 6.32, 6.31 | 6.26, 6.28, 6.26 | 0.992 |
| `loss` | 1.87, 1.89, 1.87 | 1.91, 1.86, 1.85 | 0.995 |
| `narrow` | 12.48, 12.51, 12.50 | 12.50, 12.56, 12.51 | 1.001 |
| `narrow-tcp` | 13.65, 14.22, 14.66 | 13.92, 14.04, 13.70 | 0.979 |
| `pauses-tcp` | 20.4, 19.9, 19.7 | 20.1, 20.9, 19.7 | 1.010 |
| `regions` | 2.11, 2.16, 2.14 | 2.22, 2.22, 2.34 | **1.037** |
| Phones, p99 | 38.2, 37.7, 38.4 | 39.2, 37.1, 39.0 | 1.021 |
| A lost region, p99 | 6.31, 6.43, 6.28 | 6.62, 6.65, 6.63 | **1.051** |
| A saturated notary, ms a proof | 105.8, 112.6, 112.0 | 131.7, 106.6, 111.1 | 0.992 |

## Browsers, against 0.5.0

[0.6.0's timing](timing-0.6.0.md#browsers), on a busy host, left open whether the slowed npm package and the phone's WebView had become slower than in 0.5.0 (6dd4484a). **These runs show no slowdown, but few of the newer builds' proofs finished.**

After `.ci/web build` and `.ci/phones build`, three commands ran side by side. `CHROMIUM` named a script that held Chromium 156 to four cores, and each command had four more for its fleet, and 120 s to finish. 0.5.0 ran 0.6.0's `bench.ts`, `bench-bank.ts` and `package-site.ts`, with `--released`.

```sh
export BLINDNOTARY_BIN_DIR=$PWD/target/release BROWSERS=chromium
(cd web && npx tsx test/bench.ts --runs 2 --only 'package, slowed')
(cd web && npx tsx test/bench.ts --runs 3 --only 'package on a page')
.ci/phones bench --runs 2 --usual-length 3900
```

Semicolons part the rounds, and the package's proofs are sorted within each. The host withheld at most 0.33 s a round.

| Seconds | 0.5.0 | e3d9b676 |
|---|--:|--:|
| The package from cold, slowed four times | 18.21, 20.55; 20.47, 20.85; 19.27, 20.15 | 15.88, 19.06; 16.35, 17.16; **hung** |
| The package from cold | 3.88, 4.01, 4.40; 3.88, 3.89, 4.18; 3.75, 3.76, 3.92 | **Hung; hung; hung** |
| The WebView, from the login's end | 6.35, 4.57; 7.05, 6.38; 5.73, 4.92 | **Hung**; 4.73, then **hung; hung** |

Seven of e3d9b676's nine commands hung. The cause was almost surely [a panic in WebAssembly](bugs/a-cast-broke-browsers.md) that the tests found too. It is fixed, but we didn't run this benchmark again. The slowed package's proofs that finished took 0.82 of 0.5.0's time at the median. Hung neighbours left the machine less busy, which may flatter that figure. The app's module had 2,513,802 bytes with gzip, and 0.5.0's had 2,825,572.

An earlier try set 0.5.0 against 56b658b2, and its two calm rounds gave the figures below. 0.5.0's package wasn't timed, because the script was given a template that is too new for it.

| Seconds | 0.5.0 | 56b658b2 |
|---|--:|--:|
| The WebView | 5.37, 5.94, 5.71, 5.94 | 5.08, 5.18, and two that were cut from the output |
| The package | | 3.09 to 3.49 |
| The same, slowed four times | | 16.9 to 17.7 |

In two other rounds of that try, the host withheld 20 to 275 s. 0.5.0's WebView then took 4.4 to 16.5 s, and 56b658b2's slowed runs didn't finish in 100 s.
