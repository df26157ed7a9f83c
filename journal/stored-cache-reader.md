# Storing the reader of caches' reports

**The problem.** Every proof of format 5 runs a reader of about 3,950 states over each head. Each process built it first. The first proof of a 34 KB page took 410 ms, and later ones 125, in one run on a busy machine.

| Option | Cost |
|---|---|
| Build it beside the session | Not built. It would take a browser's one thread from the session, and not help a lender |
| Store its edges, gzipped | 298 KB for its two variants, in every download of the WebAssembly |
| **Store each state as its difference from the nearest earlier one, gzipped** | 102 KB. The guess was 50 |

A test builds both from the rules and compares their digests, so the tables also pin what stored proofs rely on.

## Measured

`RAYON_NUM_THREADS=1 cargo run --profile quick -p blindnotary-proof --example shape_costs`, with a 2 KB request. The machine's load was about 140 on 32 cores, so for this table the example read its thread's CPU time and not the clock. Times are medians of five processes, with their ranges. WebAssembly wasn't timed.

| Page | Proof | First proof of the page | Later proofs | Target |
|---|--:|--:|--:|--:|
| 34 KB of JSON, which loads the reader | 633 KB | 154 ms (142–234) | 137 ms (124–208) | 650 KB, 200 ms |
| 200 KB of HTML | 1,061 KB | 352 ms (289–470) | 424 ms (288–455) | 1,200 KB, 600 ms |

Compiling the templates takes 11 and 43 ms more. By the clock, with all threads and a load near 190, three first proofs of the JSON took 211 to 292 ms, and later ones 171 to 222.
