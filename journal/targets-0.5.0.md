# The targets of 0.5.0, and which were missed

Each target had a *must* and most had an *aim*. The musts for native waits and bytes in TLS 1.3, proofs under a template and the verifying service were met. Those for the notary's CPU, a slowed browser, a fleet near capacity and first drafts of templates were missed. TLS 1.2 and the phone are on the line. **No aim was met reliably.**

[Every run](#every-run) is at the end. Native ranges are of three runs' medians. Browsers have the median and the range of six proofs. Links are Mbit/s up and down, then the round trip in ms.

## One proof

Proofs are cold, in TLS 1.3, of a 32 KB page on 20/100/40, unless a row says otherwise.

| | 0.4.0 | Must | Aim | 0.5.0 | The must |
|---|--:|--:|--:|--:|---|
| 2 KB: wait, s | 2.10–2.15 | 1.65 | 1.3 | 1.37–1.39 | Met |
| Its MB, both ways | 15.7 | 12.1 | 9.5 | 11.86 | Met |
| Its round trips | 26 | 26 | 21 | 26 | Met |
| 6 KB on 8/30/70: wait, s | 6.15–6.18 | 5.0 | 3.8 | 4.44–4.45 | Met |
| 8 KB: MB, both ways | 22.4 | 15.5 | 13 | 14.95 | Met |
| The notary's CPU, summed over 2, 4, 6 and 8 KB | 1 | 0.67 | 0.4 | 0.72, 0.77, 0.84 | **Missed** |
| The wait in Chromium | 1 | 0.75 | 0.5 | 0.71 | Met |
| Slowed four times | 1 | 0.75 | 0.5 | 0.83 | **Missed** |
| 2 KB in TLS 1.2: wait, s | 1.34–1.36 | 1.15 | 1.0 | 1.142–1.163 | **Missed in three runs of six** |
| From the login's end, s | 0.208–0.215 | No worse | | 0.210–0.218 | Level |
| The borrower's MiB at 2; 8 KB | 59–60; 83–84 | No worse | | 54; 79 | Met |
| The notary's MiB a session | 32–33; 57–58 | No worse | | 30; 51–53 | Met |
| Its whole process at 2 KB; in TLS 1.2 | 52–53; 43–45 | No worse | | 53–54; 47–48 | **Missed** |
| A POST on 2/10/100 at a bank that stays open, s | 73.7 | 2.3 above a closing bank's 9.4 | | 10.0 | Met |
| Six pages that look alike, in TLS 1.2: MB down; s | 24.8; 4.1 | Share where order can't matter | | 24.8; 3.8–4.0 | **These still don't share** |

- **The notary's CPU.** It is spread over many parts, and the largest, silent OT's encoder, [got no faster in fourteen other layouts](cheaper-arithmetic.md#what-failed) once their memory was counted.
- **The slowed browser** is bound by one thread, and the arithmetic that we made cheaper is [under half of its work](browser-compilers.md#the-profile).
- **TLS 1.2, and the aims for waits and round trips.** We [removed none of the dependent round trips](cold-timeline.md), which take 0.92 s there.
- **The aims for bytes.** We found [no sound way to shrink the linear test](cheaper-arithmetic.md#can-the-linear-test-be-smaller) that pays.
- **The notary's process** is 3 MiB larger before its first session. We didn't find out why.
- **Look-alike pages.** Each of the benchmark's shows a field of its own, so their order matters. A list's numbered pages [do share](paging.md#figures): five took 16.7 MB in place of 25.7, which wasn't rerun.

Three things that had no target **got worse**:

- A request of 10,500 bytes on 35/150/90 takes 3.35 to 3.41 s, against 3.19 to 3.25. [The tower S-box](tower-sbox.md#could-a-client-choose) is chosen by size alone, and its round trips lose on a fast link with a long delay.
- The borrower's CPU for a 150 KB page is 1.15 to 1.26 s, against 0.82 to 0.95. We didn't profile it.
- The notary's peak under the six pages is 62 to 69 MiB, against 49 to 51.

## A fleet

**None of these was rerun on the release.** They come from [nine notaries on separate machines](regions-on-machines.md), [the simulation](queue-floors.md) (the median and worst of five seeds) and [processes on one machine](queue.md#before-the-review). *Disorder* is the p99 over that of the same proofs served oldest first.

| | Must | Aim | Real processes | Simulated | The must |
|---|--:|--:|--:|--:|---|
| Proofs a second from 200 notaries, at 2 to 8 KB | 1,000 | | 690, extrapolated | | **Missed** |
| Without a region | 600 | | 460, extrapolated | | **Missed** |
| p99 at 80%, above an idle fleet's, s | 0.5 | 0.3 | 1.2 and 1.5 | 0.53; 0.71 | **Missed** |
| p99 at 80% in three regions, s | 2.6 | 2.0 | 3.53 and 3.89 | 2.34; 2.37 | **Missed** |
| Disorder at 110% | 1.25 | 1.1 | 1.09, in one early run | 1.32; 1.41 | **Missed** in simulation |
| Disorder at 80%, with one notary of three lost | 1.25 | 1.1 | Not run | 1.23; 1.36 | **Only by the median** |
| Goodput at 300% | 95% | | 76%; 97% where the link binds | 91; 86 | **Missed** |
| p99 for 30 s after a region is lost at 50%, s | 6 | 4.5 | 10.4 to 16.2 | 6.45 to 9.24 | **Missed** |
| Repeatable requests that fail when it is lost at 60% | 0 | | 0 | 0 | Met |
| Failures in a burst of 80 behind 100 Mbit/s | 0 | | 0 of 236 | | Met |
| Borrowers on 2/8/120 who finish | 99% | | 141 of 141 | | Met |
| [A lost leader among 5,000 stand-in notaries](leader-search.md): elections; s | 1; 2 | | 1; 0.4 | | Met, in one run |
| [What a retirement costs a notary](finds-0.5.0.md) | A few kB | | Under 1 kB | | Met |
| Failures as [a fleet grows from 3 to 20 and back](registrar.md) | 0 | | 0 of 267 | | Met |

- **Capacity.** A notary made 3.5 proofs a second where 5 were needed. It [got 57% of its core](regions-on-machines.md#capacity), and the target for its CPU was missed.
- **The p99 at 80%, and disorder.** An ideal queue [misses the first in 24% of runs, and the second in 42%](queue-floors.md#disorder-and-the-p99-at-80). We kept the tenants' turns, which cause the disorder. The machines were also noisy.
- **Goodput.** A refusal costs a TLS handshake, and a borrower [makes three before it knows that the fleet is full](queue-floors.md#goodput-at-300).
- **A lost region.** A session in the next one [takes 4.7 to 7.2 s even when idle](queue-floors.md#a-lost-region).

## Templates

Three models each drafted templates by the guide for four real applications, with 20 honest customers each. A count after fixes has the same customers, so it is no fresh measure. A change that gives `changed` isn't counted as refused, but needs an amendment.

| Trial | Honest customers who prove: first attempt | After fixes | Cosmetic changes refused: first attempt | After fixes |
|---|--:|--:|--:|--:|
| Must; aim | 95%; all | | 0 | |
| 0.4.0 | 3 of 7 | | 8 of 10 | |
| [First](reviews/templates-trial.md) | 76 of 80 (95%) | Not repeated | **1 of 40**, and 6 `changed` | Not repeated |
| [Second](reviews/templates-trial-0.5.0.md) | **118 of 160 (74%)** | 156 of 160 | **2 of 70**, and 3 `changed` | 0 of 80, and 2 |
| [Third](reviews/templates-third-trial.md) | **160 of 200 (80%)** | 200 of 200 | 0 of 80, and 5 `changed` | 0 of 100, and 5 |

**Both musts are missed on first attempts:** 354 of 440 (80%), and 3 of 190. Each trial met something new: a class that depends on the value, a name in every JSON row, rows of 7 KB, or unpaired end tags. Expect another application to do the same.

| | 0.4.0, earlier | Must | Aim | 0.5.0 | The must |
|---|--:|--:|--:|--:|---|
| 34 KB of JSON: proof, KB | 474 | 650 | 450 | 633 | Met |
| Proving natively, s | 0.09 | 0.2 | 0.1 | 0.15–0.17 | Met |
| 32 KB in Chromium, from the login's end, s | 0.9 | 1.5 | 0.8 | 1.07 (1.01–1.20) | Met |
| 200 KB of HTML: proof, KB | 729 | 1,200 | 800 | 1,061 | Met |
| Proving natively, s | 0.3 | 0.6 | 0.3 | 0.29–0.34 | Met |
| In Chromium, from the login's end, s | | 4 | 2 | 3.57 (3.35–3.93) | Met |

The aims were about 0.4.0's costs, but [format 5](format-5.md) reads the whole response in zero knowledge. A 3 MB document's [37 s in a browser](shapes-in-browsers.md#whole-documents) is still one run on an overloaded machine, since no benchmark has that case.

## Phones and the service

| | Must | Aim | 0.5.0 | The must |
|---|--:|--:|--:|---|
| From the login's end to the review, s | 2.5 | 1 | 2.41 (2.21–2.91) | By the median. **Missed in two of six** |
| The prover's MiB | 250 | 128 | 250 (245–251) | By the median. **Missed in one of six** |
| The module by `gzip -9`, bytes | 2,500,000 | 1,500,000 | 2,377,843 | Met |
| As the app carries it, packed by Node's zlib | 2,500,000 | | About 2,399,500 | Met |
| The service's share of the library's verifications for each CPU second | 80% | | 94–99% | Met |

The wait is mostly [the part of the handshake that the bank's check doesn't cover](slow-phones.md#the-rest-of-the-wait). An empty page with a worker [already takes 121 MiB](slow-phones.md#memory). A smaller module [made proofs slower](slow-phones.md#the-module). We had always measured it by `gzip -9`, and first compared the app's copy now. That had 2,517,630 bytes, so we [sorted the functions](slow-phones.md#the-module). The waits and memory above are from before that. The service's benchmark verifies proofs of format 4.

## Every run

Each series had a fresh 32-core EPYC virtual machine, whose host had other tenants. Release builds ran alternately, three times each, with each commit's own `bench --notaries 1`. Cells give the three runs in order, and waits are each run's median. In every result that we have, all proofs verified, and no native one was more than 0.11 s above its run's median.

### First series: df660358 against 0.4.0 (74d81718)

**We lost six of 0.5.0's rows unseen,** because the service's log overflowed the output that was kept. The third series repeats only those. The two POSTs ran beside the cases from 6 KB on.

| Case (proofs a run) | Wait, s: 0.4.0 | 0.5.0 | Notary's ms: 0.4.0 | 0.5.0 |
|---|--:|--:|--:|--:|
| 2 KB (8) | 2.088, 2.155, 2.140 | Lost | 151, 201, 188 | |
| 4 KB (8) | 2.088, 2.167, 2.146 | Lost | 186, 250, 231 | |
| 8 KB (8) | 2.446, 2.535, 2.505 | Lost | 262, 335, 319 | |
| 6 KB on 8/30/70 (3) | 6.147, 6.167, 6.178 | Lost | 260, 283, 277 | |
| TLS 1.2 (5) | 1.338, 1.311, 1.333 | Lost | 104, 100, 108 | |
| `--link 2/10/100/1000 --method post --request 900 --end ignore` (1) | 73.66, 73.68, 73.66 | Lost | 300, 320, 300 | |
| With `--end notify` (1) | 13.15, 13.15, 13.17 | 9.43, 9.42, 9.41 | 180, 150, 200 | 160, 160, 150 |
| `--prepared --ready 1s` (5) | 0.215, 0.208, 0.214 | 0.218, 0.210, 0.212 | 180, 176, 186 | 204, 172, 152 |
| `--page 65536` (3) | 2.145, 2.132, 2.154 | 1.447, 1.429, 1.391 | 177, 167, 183 | 183, 163, 130 |
| `--request 1400 --link 12/45/25 --page 150000 --format html` (3) | 3.246, 3.202, 3.253 | 2.376, 2.334, 2.331 | 193, 153, 187 | 157, 143, 150 |
| `--request 10500 --link 35/150/90 --page 9000` (3) | 3.215, 3.190, 3.249 | 3.408, 3.355, 3.348 | 397, 350, 353 | 277, 287, 263 |
| `--template 6 --dependent --request 600`, in TLS 1.2 (1) | 4.132, 4.130, 4.139 | 3.993, 3.849, 3.918 | 390, 410, 420 | 450, 440, 350 |

| `shape_costs` | Proof, KB | Making, first time, ms | Making, ms | Verifying, ms |
|---|--:|--:|--:|--:|
| 5 KB of JSON | 428 | 76, 91, 70 | 99, 95, 98 | 31, 24, 28 |
| 34 KB of JSON | 633 | 173, 184, 160 | 155, 169, 151 | 39, 29, 32 |
| 201 KB of JSON | 1,132 | 470, 374, 395 | 447, 358, 345 | 50, 50, 47 |
| 200 KB of HTML | 1,061 | 350, 278, 285 | 339, 292, 308 | 71, 43, 49 |

| `bench`'s example `verifier`, for each CPU second | Library | Service |
|---|--:|--:|
| A sum in JSON | 36.2, 40.7, 40.2 | 35.7, 39.0, 38.7 |
| Two linked pages | 39.3, 40.3, 43.0 | 36.8, 38.4, 41.2 |
| HTML | 11.4, 11.0, 11.9 | 11.0, 10.9, 11.7 |

### Second series: 75254a3b against the baseline (8e66ca66)

| 2 KB in TLS 1.2 (3) | Baseline | 0.5.0 |
|---|--:|--:|
| Wait, s | 4.618, 4.649, 4.682 | 1.142, 1.159, 1.143 |
| MB up; down | 2.50; 36.95 | 0.26; 6.33 |
| Notary's ms | 503, 507, 530 | 80, 87, 83 |
| Its MiB a session | 264, 292, 330 | 24, 23, 23 |

### Third series: a0663f20 against 0.4.0

| Case (proofs a run) | Wait, s: 0.4.0 | 0.5.0 | Notary's ms: 0.4.0 | 0.5.0 |
|---|--:|--:|--:|--:|
| 2 KB (8) | 2.121, 2.104, 2.149 | 1.365, 1.370, 1.388 | 168, 174, 195 | 138, 141, 158 |
| 4 KB (8) | 2.102, 2.126, 2.125 | 1.524, 1.534, 1.537 | 208, 222, 224 | 182, 189, 205 |
| 8 KB (8) | 2.486, 2.488, 2.472 | 1.961, 1.967, 1.979 | 306, 308, 286 | 204, 224, 248 |
| 6 KB on 8/30/70 (3) | 6.183, 6.148, 6.151 | 4.437, 4.439, 4.450 | 313, 253, 270 | 193, 183, 207 |
| TLS 1.2 (5) | 1.360, 1.342, 1.349 | 1.147, 1.151, 1.163 | 120, 108, 114 | 92, 92, 100 |
| The POST with `--end ignore`, beside the 6 KB case (1) | Not run | 9.99, 9.98, 10.00 | | 140, 150, 150 |

Browsers made two proofs a run, by the commands in [performance.md](../docs/performance.md#browsers). 0.4.0 was given today's `cold.ts` and `other-bank.ts`. This machine's processors waited 5 to 49 s in all for the host in each run, against about 1 s or less in the other series.

| | 0.4.0 | 0.5.0 |
|---|--:|--:|
| Cold, s | 5.99, 5.52; 4.96, 5.13; 4.98, 5.17 | 3.61, 3.62; 3.61, 3.73; 3.67, 3.76 |
| Slowed, s | 14.33, 14.48; 13.35, 13.79; 13.79, 14.36 | 11.44, 11.67; 11.89, 11.73; 11.59, 11.24 |
| The extension, JSON, s | No result within our limit of 90 s, three times. We didn't find out why | 1.01, 1.09; 1.07, 1.20; 1.03, 1.07 |
| HTML, s | | 3.39, 3.93; 3.35, 3.60; 3.54, 3.59 |
| The phone, s | | 2.21, 2.38; 2.40, 2.41; 2.54, 2.91 |
| Its prover, MiB | | 249, 250; 250, 251; 247, 245 |
| The npm package's module by `gzip -9`, MB | 2.91 | 3.89 |

Neither TLSNotary nor [the kernel's TCP with loss](dialling-at-admission.md#what-each-change-gains) was run again.
