# The targets of 0.6.0, and which were missed

**The main target is missed.** It was 1,000 proofs a second from 200 one-core notaries in three regions, with a p99 of 2 s. On shared virtual cores they made 740 and 678, and the p99 at 80% was 3.5 s. Far borrowers, long requests, POSTs and browsers wait much less than under 0.5.0. A short request near its notary waits as long as before.

This page lists each *must*, with the median and the worst run. Unless a row links elsewhere, [the final timing](timing-0.6.0.md) has its three runs, which alternated with 0.5.0's wherever that has a figure. Links are Mbit/s up and down, then the round trip in ms.

## One proof

| Cold, in TLS 1.3 | 0.5.0 | Must | 0.6.0 | Worst | |
|---|--:|--:|--:|--:|---|
| 2 KB on 20/100/40, s | 1.37 | 1.35 | 1.36 | 1.37 | **Missed** |
| The same on TCP | 1.69 | 1.6 | 1.69 | 1.69 | **Missed** |
| 8 KB | 1.95 | 1.8 | 1.66 | 1.68 | Met |
| 6 KB on 8/30/70 | 4.44 | 4.25 | 4.26 | 4.27 | **Missed** |
| A short request on a link that pauses, with one set-up | 27.7 | 22 | 20.5 | 21.2 | Met |
| 2 KB at 240 ms, on TCP | 8.76 | 5.9 | 6.09 | 6.10 | **Missed** |
| 6 KB at 240 ms, on TCP | 12.16 | 6.2 | 6.29 | 6.30 | **Missed** |
| A POST | 2.45 | 1.6 | 1.52 | 1.52 | Met |
| At a bank that stays open | 3.37 | 2.0 | 2.06 | 2.09 | **Missed** |
| Dependent round trips | 22 | 18 | 18 | 18 | Met |
| The slowest of 36, with the log in three regions | 2.55 | 2.25 | 2.14 | 2.17 | Met |
| The notary's CPU, by two tools | 1 | 0.7 | 0.81; 0.74 | 0.85 | **Missed** |
| No native case over 3% slower: TLS 1.2 is the closest | 1.14 | 1.174 | 1.17 | 1.17 | Met |

## Browsers and phones

Targets in a browser are judged by their ratio to 0.5.0. Most worst runs come from one round on a busy host.

| Seconds | 0.5.0 | Must | 0.6.0 | Worst | |
|---|--:|--:|--:|--:|---|
| Cold in Chromium: the extension | 3.62 | 0.75 of it | 2.55 | 2.65 | Met |
| The package | 3.70 | 0.75 of it | 3.11 | 3.21 | **Missed** |
| Slowed four times: the extension | 15.9 | 0.65 of it | 10.6 | 21.1 | **Missed** |
| The package | 16.8 | 0.65 of it | 18.1 | 26.3 | **Missed, and perhaps slower** |
| Slowed, with the native prover | | 3.5 | 3.81 | 3.86 | **Missed** |
| From the login's end: 32 KB of JSON | 1.28 | 0.9 of it | 0.97 | 1.47 | Met |
| 200 KB of HTML | 7.97 | 0.35 of it | 2.22 | 3.11 | Met |
| A 3 MB document; with its key hidden | | 5; 14 | 1.70; 10.7 | 1.88; 10.8 | Met |
| 2,000 transactions | | 15 | 8.74 | 8.80 | Met |
| The slow phone to the review: native | | 1.0 | 1.10 | 1.13 | **Missed** |
| In a WebView | 5.23 | 1.0 | 6.83 | 13.5 | **Missed, and perhaps slower** |
| Firefox from cold | 4.21 | No slower | 3.13 | 3.92 | Met |
| The app's module, MB | 2.83 | 2.5 | 2.505 | | **[Missed by 0.2%](bugs/module-outgrew-its-target.md)** |
| The extension's MiB: pages | 266–307 | 350 | 280–337 | 338 | Met |
| Documents and transactions | | 350 | 363–456 | 457 | **Missed** |
| The native prover's MiB, above an idle JVM | | 100 | 90 | 95 | Met |

## Fleets

The rows at full size are single runs of earlier builds, on machines that left a notary 55 to 58% of its core. [Their page](fleet-at-full-size.md#what-stands-in-the-way) says what stands in the way.

| | Must | 0.6.0 | |
|---|--:|--:|---|
| At full size: proofs a second | 1,000 | 740; 678 | **Missed** |
| Without a region | 600 | About two thirds of that | **Missed** |
| p99 at 80% in three regions, s | 2.6 | 5.1; 3.5 | **Missed** |
| p99 after the farthest region is lost, at 50% | 6.5 | 6.4, with a setting of buffers that gains about 0.8 | **Missed** |
| Goodput at 300%, with 24 tenants | 90% | 87% | **Missed** |
| p99 of a tenant within its share | 5 | 7.7 | **Missed** |
| Repeatable requests that fail below capacity | 0 | 0 of 38,450 | Met |
| On one machine: proofs a second for each core | 9 | 8.65, and at worst 7.88 | **Missed** |
| p99 after a notary freezes, at 80% | 3.5 | 2.87, and at worst 3.49 | Met |
| Goodput at 300%, with 24 tenants | 90% | 95 to 108% in eight floods | Met |
| [With 4 and 1,000 tenants](fleet-on-one-machine.md), on an earlier build | 90% | 95 and 100%, and 89.8 with 24 even ones | Met, but for that run |
| p99 of a tenant within its share, among 24 | 5 | 3.4 to 4.2 in five floods, and 5.4 to 7.1 in three | **Missed** |
| [Among 1,000](fleet-wide-shares.md), simulated | 5 | 11 with 54 notaries, and 32 with 18 | **Missed** |
| A cheap refusal | | Still a TLS handshake: 0.55 ms, or 3 to 4% of a core in a flood | **Missed** |
| A full link loses no admitted session, with no rate stated | 0 | [39 of 180, where 0.5.0 lost 30 of 179](link-discovery-restored.md) | **Missed,** so the discovery of a link's rate stays |
| The simulation is within 20% of real processes | | [But for small tenants' waits](../docs/spec/fleet.md#simulating-a-fleet) | **Partly** |

## The log

| | Must | 0.6.0 | |
|---|--:|--:|---|
| [Entries lost with every replica](archive.md) | 5 s of them | At most 0.62 s | Met |
| Work to keep the copy current | Only what is new | That | Met |
| [A fork or a rollback is reported](log-monitor.md) | 10 s | At most 2.0, and 6.2 for a stalled archive | Met |
| [A restart with ten billion entries' files](log-restart.md) | 2 s | 1.1 to 1.4 | Met |
| A first audit, entries a second | 150,000 | 263,000, and at worst 249,000 | Met |
| The leader's cores for 5,000 idle notaries | 0.3 | 0.96, and at worst 1.01 | **Missed, with no gain shown** |

## Verdicts and templates

These weren't measured again for the release. [The drafter's page](drafting-outlines.md) has the runs.

| | Must | 0.6.0 | |
|---|--:|--:|---|
| Known false verdicts and losses in 0.5.0 | None left with a fix to try | [Some have no fix](verdicts-without-a-fix.md), and the manual lists them | Met |
| False `valid` in generated layouts with an insertion | 0 of 10,000 | 0 of 11,000 | Met |
| Honest customers who get a proof, after ten samples | 98% | 97.8%, and 99.4% after tuning on the same pages | Met only after tuning |
| Of those, `changed` | 25% | 8%, and at worst 23% | Met |
| Amendments for the last 50 of 100 | 3 | 1 | Met |
| A 175 KB page | 1 MB; 0.5 s | 975 KB; 0.7 s, or 0.44 without compiling | **Time missed** |
| Lines of `draft` | 5,000 | 7,700 | **Missed** |
| Tests of an edition outside frozen code | None | Dozens | **Missed** |
| Words in the guide to templates | 1,500 | 1,482 when outlines came, and now 1,592 | **Missed** |

## The release

| Must | 0.6.0 | |
|---|---|---|
| No more lines than 0.5.0, but for frozen readers | 159,900 against 145,700, in `crates/` without test files | **Missed** |
| `client` is split, and secrets are classified once | It has 6,600 lines, from 16,000. [One class](one-class-of-secrets.md) | Met |
| The README in 800 words, and the guides in 14,000 | 756 and 13,627 | Met |
| About 25 known issues | 25 rows, and a list for open templates | Met |
| The demo on one screen | 30 lines, from 181 | Met |
| [The record of promises](promises-checked-0.6.0.md) passes, or each failure is traced | The five promises held in six records. Three exited with 1 for waits over 5 s, and a trial met no refusal in a burst. One stall's cause wasn't found | **Not a clean pass.** Each is listed |
| 10,000 new seeds of the log | All passed | Met |
| [The new parsers are fuzzed](fuzzing-0.6.0.md), and [read against their specifications](reviews/paging-holes-and-formats.md) | For about ten minutes each | Met |
| Stored files of every release open | The samples are unchanged, and pass | Met |
| [A fleet of 0.5.0 upgrades under load](reviews/upgrade-0.6.0.md) | None of its borrowers' 456 proofs failed, nor of 370 in the fault tester | Met |
| A fresh clone, a git URL, and the packages outside the checkout | A model tried each | Met |
| Against the baseline, in TLS 1.2 | 1.18 s, from 4.69 | |

**The lines.** The old drafter of HTML, XML and CSV went, with its guesses about titles, totals and signs. So did the log's old protocol levels, the test of layers in `client`, the backup's own layout and the reader of 0.4.0's counts. The frozen readers grew from 15,300 lines to 24,000. Outlines, tables, the archive, the monitor and the browser's hello added more than all that. A search for unused public items and repeated code found almost nothing left to delete, so the rest would have to be features.
