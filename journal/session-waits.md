# The shorter session's waits, against its targets

**The slowest borrowers wait about half as long. The fastest wait as long as before, and TLS 1.2 is 5% slower.** What the session saved near a notary went to [the late proof](cost-of-the-late-proof.md).

## On a quiet machine

Release builds of 0.5.0 and 71e38fcd ran in turn on a 32-core Zen 3, on `bench`'s link of bytes. Each figure is one run's median, in seconds. Up to four cases ran at once. That commit lacks the last change to the notary's pace, which also gave requests of 3 to 5 KB two rounds of towers.

| Case | 0.5.0 | Now | Target | |
|---|---|---|--:|---|
| 2 KB on 20/100/40 | 1.380, 1.369, 1.396 | 1.365, 1.365, 1.388 | 1.35 | **Missed** |
| 8 KB | 1.979, 1.966, 1.990 | 1.996, 1.984, 2.005 | 1.8 | **Missed** |
| 6 KB on 8/30/70 | 4.454, 4.444, 4.462 | 4.218, 4.215, 4.221 | 4.25 | Met |
| A POST | 2.474, 2.468, 2.487 | 1.536, 1.512, 1.509 | 1.6 | Met |
| At a bank that stays open | 3.400, 3.386, 3.399 | 2.047, 2.054, 2.056 | 2.0 | **Missed** |
| Three regions, the slowest of 36 | 2.566, 2.552, 2.613 | 2.435, 2.848, 2.439 | 2.25 | **Missed** |
| Their median | 2.122, 2.114, 2.129 | 1.997, 2.002, 1.984 | | |
| TLS 1.2 | 1.161, 1.155, 1.176 | 1.214, 1.218, 1.216 | 3% slower | **Missed** |
| A template of two requests | 1.988, 1.969, 1.986 | 1.853, 1.845, 1.871 | 3% slower | Met |

We haven't explained the 2.848 s.

## On a busy one

These ran on six cores of a machine with a load of 60 to 170, with files in memory. The new build had no link-time optimisation, and 0.5.0 had. They alternated, except in the two far rows, where 0.5.0 ran ten minutes earlier.

| Case | 0.5.0 | Now | Target | |
|---|---|---|--:|---|
| 2 KB on 20/100/40, on TCP | 1.72, 1.79, 1.75 | 1.70, 1.67, 1.73 | 1.6 | **Missed** |
| 2 KB at 240 ms, on TCP | 8.88, 8.87, 8.84 | 6.88, 6.83, 6.91 | 5.9 | **Missed** |
| With `initcwnd 100` | 6.94, 6.92, 6.94 | 6.02, 5.99, 6.01 | 5.9 | **Missed** |
| 6 KB at 240 ms, on TCP | 12.48, 12.43, 12.25 | 7.05, 6.81, 7.13 | 6.2 | **Missed** |
| With `initcwnd 100` | 9.48, 9.69, 9.50 | 6.25, 6.16, 6.21 | 6.2 | On the line |
| [With pauses](pausing-links.md), the slowest of four | 25.6 | 20.7 | 22 | Met |
| The same on TCP | 30.3 | 20.1 | 22 | Met |
| Round trips to a far notary | 22.8, 21.8 | 18.2, 17.3 | 18 | Met |
| 0.5% loss, medians of nine | 2.19, 2.20 | 2.14, 2.16 | 3% slower | Met |
| 2 KB on 2/10/150 | 10.5 | 10.5 | 3% slower | Met |
| 6 KB on 2/10/150; on TCP | 15.4; 17.9 | 12.0; 16.7 | 3% slower | Met |
| 4 KB on 20/100/40 | 1.54, 1.55 | 1.58, 1.60 | 3% slower | On the line |
| 1,400 bytes on 12/45/25, TCP, 150 KB page | 2.51, 2.56 | 2.59, 2.64 | 3% slower | On the line |
| 10,500 bytes on 35/150/90, TCP | 4.00, 4.04 | 3.86, 3.87 | 3% slower | Met |
| 60 phones: median; slowest | 5.7; 86 | 5.5; 37 | | |

The phones are `table.py`'s mix, at 1.5 borrowers a second. Four of 0.5.0's needed a second session, and none does now. The slowest has 8 KB on a lossy 1.5/6/120 that pauses, where its 14.7 MB alone take 25 s. The rest is [a handshake after the download](far-paths.md#what-is-left).

## Where 2 KB at 240 ms went

A trace of 7.2 s, before messages overtook the bulk:

| Ends at, s | |
|--:|---|
| 0.78 | TCP, TLS and the admission |
| 2.50 | The first 1.8 MB, in slow start |
| 3.87 | The keys |
| 5.90 | AES, the check and the tag |
| 6.46 | The page, which takes two round trips because the bank has slow start too |
| 7.15 | The release, the attestation and the lender's proof |

A notary could double its window before the admission, by sending 13 KB behind its greeting. That should save a round trip, and isn't built.
