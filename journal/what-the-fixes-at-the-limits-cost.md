# What the fixes at the limits cost

A model timed 60188bb2, before the fixes, against b85f32d5, after them. **A burst at a new notary with no stated `bandwidth_mbit` waits 17% longer at the median, which is 0.28 s.** Single proofs, prepared sessions and a saturated notary show no cost. On a full link the median wait fell by 42%.

Four of the changes could have cost time:

- A notary sends a signed receipt behind its greeting, and the borrower checks it.
- A prepared session asks to stay.
- [Downloads are paused on a full link](link-pauses.md).
- The survey of a bank waits for the client's own connections.

## Method

Release builds ran in turn, the older first, three times each and with no warm-up round, on a quiet 32-core virtual machine (AMD EPYC). Its host had other tenants. In runs of about 70 s, it withheld 0.5, 3.4 and 6.7 s of processor time from 60188bb2, and 0.1, **33.8** and 0.9 s from b85f32d5.

All proofs are in TLS 1.3, on 20/100/40, with a 32 KB page. Requests have 2 KB, or 2 to 8 KB at the saturated notary. Each build ran its own `bench`, and b85f32d5's `narrow.py` drove both.

```sh
cargo build --release -p blindnotary -p bench -p harbor
bench="target/release/bench --json --only tls13 --notaries 1"
narrow="python3 $NEWER/tools/bench/narrow.py --notaries 1 --threads 4 --only tls13 --warmup=0 --timeout=55s"

(taskset -c 0-3 $bench --proofs 9
 taskset -c 0-3 $bench --proofs 7 --method post
 taskset -c 0-3 $bench --proofs 5 --link 20/100/40,tcp) &
(taskset -c 4-7 $bench --proofs 9 --prepared
 taskset -c 4-7 $bench --proofs 7 --prepared --hold 1s --ready 1s) &
(taskset -c 8-23 $narrow --keep burst --mbit 10000 --rate 40 --seconds 1
 taskset -c 8-23 $narrow --keep stated --mbit 10000 --stated 10000 --rate 40 --seconds 1) &
taskset -c 24-31 $narrow --keep full --mbit 100 --mtu 1500 --rate 6 --seconds 4 &
wait
for case in burst stated full; do target/release/bench --json --merge $case/0.samples; done
python3 tools/bench/notary_cpu.py target/release --saturate 18 --rounds 1
```

`cluster up` no longer states a rate, but the test bed does, so the single proofs and the saturated notary don't meet the search for a link's rate. `narrow.py` leaves the rate out in both builds, unless it is `--stated`.

Waits are in seconds. Runs are in their order, and none is left out. A ratio is the newer build's median over the older one's, and is bold where it is over 3% worse. No proof failed.

## One borrower at a time

| Case | 60188bb2 | b85f32d5 | Ratio |
|---|--:|--:|--:|
| Cold, median of 9 | 1.333, 1.340, 1.359 | 1.342, 1.356, 1.359 | 1.012 |
| The slowest | 1.346, 1.377, 1.430 | 1.355, 1.374, 1.385 | 0.998 |
| Cold on the kernel's TCP, median of 5 | 1.658, 1.686, 1.688 | 1.646, 1.701, 1.675 | 0.993 |
| The slowest | 1.696, 1.687, 1.726 | 1.668, 1.705, 1.721 | 1.005 |
| A cold POST, median of 7 | 1.479, 1.503, 1.502 | 1.496, 1.511, 1.501 | 0.999 |
| The slowest | 1.490, 1.509, 1.530 | 1.504, 1.570, 1.524 | 1.010 |
| Prepared, median of 9 | 0.906, 0.922, 0.927 | 0.911, 0.925, 0.923 | 1.001 |
| The slowest | 0.994, 1.008, 1.000 | 0.988, 1.008, 1.014 | 1.008 |
| Prepared, with the handshake during the login, median of 7 | 0.240, 0.247, 0.252 | 0.239, 0.251, 0.252 | 1.016 |
| The slowest | 0.247, 0.256, 0.260 | 0.246, 0.258, 0.255 | 0.996 |

Every median of the newer build lies within the older one's range. A proof downloads about 600 bytes more, of 11.4 MB.

## A saturated notary

| | 60188bb2 | b85f32d5 | Ratio |
|---|--:|--:|--:|
| ms a proof | 92.6, 97.0, 96.3 | 85.0, 107.6, 89.8 | 0.933 |
| Proofs a second | 10.72, 10.45, 10.76 | 11.72, 9.15, 11.20 | 1.045 |
| MiB at most | 371, 446, 452 | 436, 355, 394 | 0.883 |

The newer build's worst run is the one from which the host withheld 33.8 s. Its runs differ by more than the builds do, so we claim no gain.

## A burst on a wide link

In one second, 42 borrowers reach a notary that has four threads and 10 Gbit/s, and has served nobody yet. None was refused.

| | 60188bb2 | b85f32d5 | Ratio |
|---|--:|--:|--:|
| No stated rate, median | 1.854, 1.678, 1.711 | 1.994, 1.989, 2.008 | **1.165** |
| p95 | 2.069, 1.824, 1.856 | 2.117, 2.109, 2.129 | **1.141** |
| The slowest | 2.145, 1.868, 1.888 | 2.147, 2.148, 2.158 | **1.138** |
| Goodput, Mbit/s | 1,308, 1,493, 1,483 | 1,315, 1,328, 1,307 | **0.887** |
| The true rate stated, median | 1.525, 1.449, 1.480 | 1.399, 1.478, 1.429 | 0.966 |
| p95 | 1.716, 1.507, 1.507 | 1.443, 1.525, 1.470 | 0.975 |
| The slowest | 1.724, 1.545, 1.539 | 1.445, 1.542, 1.489 | 0.964 |
| Goodput, Mbit/s | 1,509, 1,612, 1,631 | 1,682, 1,639, 1,664 | 1.033 |

With no stated rate, the median was longer in every round, and 7.6% above the older build's worst run. Leaving the rate out now costs this burst 0.57 s, where it cost 0.23. We didn't trace the cause. It is probably the search for the link's rate, since a stated rate removes the cost, and [its design](link-pauses.md#what-is-still-missed) estimated half a second for a first burst.

## A burst on a full link

In four seconds, 27 borrowers reach a new notary with 100 Mbit/s, packets of 1,500 bytes and no stated rate. Neither build lost a session.

| | 60188bb2 | b85f32d5 | Ratio |
|---|--:|--:|--:|
| Median | 23.37, 23.45, 23.10 | 13.39, 13.77, 13.48 | 0.577 |
| p95 | 24.12, 24.56, 24.48 | 22.90, 22.01, 22.41 | 0.916 |
| The slowest | 24.13, 24.60, 24.84 | 23.03, 22.85, 22.81 | 0.929 |
| Goodput, Mbit/s | 94.2, 93.9, 94.0 | 94.1, 93.5, 93.5 | 0.995 |
| Refusals, which the waits include | 0, 0, 2 | 22, 24, 24 | **More** |

## Not measured

We didn't time a second burst at the same notary, TLS 1.2, far or slow links, templates, browsers, or a session that stays prepared for over a second. No case was built to make the survey of a bank wait, so these runs put no bound on that wait.
