# The queue in three regions, on separate machines

## The question

Every figure for the queue across regions comes from `fleet-sim`, which assumes a notary's capacity and has no TCP. One machine can't check it: its link has no slow start, its borrowers take the notaries' cores, and a frozen process still acknowledges packets, where a region that is cut off doesn't.

With TLS 1.3 banks, what does a one-core notary really carry? Do the simulated waits at 80% and through a region's loss hold over the kernel's TCP? Do the five promises hold when a region is cut off, or loses power, at peak?

The smallest fleet that shows this has five replicas, three notaries in each of three regions, and enough cores in each region to make its borrowers' proofs.

## The answer

A one-core virtual machine carries **4.0 proofs a second at 2 KB, and 3.5 at 2 to 8 KB**, where the simulation assumed 7.2. No repeatable request failed through a region's loss, and no entry was lost. The targets for waits and goodput are missed, mostly by more than the simulation says.

## The method

A model that wrote none of the fleet ran a release build of `59dd90c8`. Five replicas and nine notaries each had a one-core Zen 4 virtual machine, with BBR and 1 Gbit/s, which `bandwidth_mbit` stated. Round trips were 80 ms from a to b, 150 from b to c and 200 from a to c. The replicas were spread 2, 2 and 1, and the leader was in b.

Each region had two generators of eight cores, which ran `bench --from REGION --only tls13 --tenants 70,20,9,1`. Borrowers were cold, on 20/100/40, and every proof was verified. *Mixed* requests have 2, 2, 4 and 8 KB. Each figure is one run of 60 to 90 s, and every run is here. A failure counts as an endless wait.

**These machines were noisy.** Traffic passed through tunnels that used their cores, with packets of up to 60,000 bytes. Hosts withheld about 16% of a busy notary's core, and once 41%. In the runs marked †, they withheld 43 to 58% of one generator's time, which added 0.7 s or more to its borrowers' waits. That generator was slow in the runs for capacity, the flood and idle mixed requests too. After the first such runs we used one generator in each region, but the trouble moved to those.

## Capacity

A closed loop held 216 borrowers, or 192 with mixed requests.

| | The fleet | A notary | Download |
|---|--:|--:|--:|
| 2 KB | 36.1 a second | 4.0, from 2.9 to 4.9 | 11.5 MB |
| Mixed | 31.2 | 3.5 | 12.8 MB |

At 2 KB the cores were never idle. The notary's process had 57%, or 142 ms a proof. The rest of the kernel and the tunnel had 27%, and the host 16%. Links were under half full, and no notary was seen above 472 MiB.

## Waits

Load is a share of that capacity. The simulation has five seeds of `fleet-sim --notaries 9 --tls13 --towers --own-time 270ms --link-mbit 1000 --stated --addresses 2`, with these distances and each notary's measured capacity.

| | Must | Machines | Simulation |
|---|--:|--:|--:|
| Idle, 2 KB: p50; p99 | | 1.79; 2.37 s | 1.96; 2.04 |
| Idle, mixed | | 1.92; 3.02 | 2.12; 2.68 |
| 80%, 2 KB: p50 | | 2.24, and 2.31 † | 2.08 to 2.13 |
| Its p99 | 2.6 s | **3.53, and 3.89 †** | 2.89 to 3.69 |
| That, above an idle fleet's | 0.5 s | **1.2, and 1.5 †** | 0.8 to 1.7 |
| 80%, mixed: p99 | | 5.06 † and 7.14 † | 3.38 to 3.73 |
| Goodput at 300% | 95% | **76%** | 92 to 99% |
| Borrowers who then fail | | 49% | 33 to 34% |

In the mixed runs, the regions with sound generators had p99s of 3.5 to 4.6 s. At 2 KB the best region had 2.64 s.

**The simulation is wrong about a flood.** The fleet made 27.5 proofs a second from the 10th to the 60th second, and 21 to 25 for the next 40 s, while the refused kept coming back. The notaries' cores were full, and they gave 26,460 refusals. So a connection presumably costs several times the model's 1.9 ms, though we didn't profile it. The second tenant lost 107 of 1,332 borrowers, and the third had a p99 of 44 s. The simulation's first seed has none, and 10 s.

**One borrower of 31,553 failed with no fault or overload.** It was asked to consent to showing the query's `size`. Presumably its random page held `32768` by chance, but we didn't keep the page.

## A region is lost

The region's replicas and notaries were cut off for 42 s, and its borrowers kept coming. Two borrowers a second of the load were the fault tester's. Cells give the p99 of all who came in the next 30 s, which must be 6 s at 50%. **None of the generators' 12,224 borrowers failed.**

| | With the test link's narrow window | Without | Simulation |
|---|--:|--:|--:|
| a at 50% | 15.2 s | **16.2 †** | 5.7 to 7.3 |
| b and the leader at 50% | 11.9 | **10.4 †** | 7.5 to 7.7 |
| c at 50% | 18.0 | **14.0**, at 45% | 9.5 to 10.0 |
| b and the leader at 60% | 15.5 | 11.3 | 8.1 to 9.8 |
| c at 60% | 18.3 | Not run | 9.8 to 10.9 |
| b and the leader lose power for 30 s at 80% | 32.0 | Not run | 19 to 23 |

**We first blamed the fleet for a fault of the benchmark.** Its link [capped TCP's window](bugs/test-link-capped-the-window.md), which only a real distance shows. Without the cap, the median from c at b fell from 13.8 to 8.8 s, and at a from 17.2 to 10.4 s. So 100 ms cost about 4 s, where the operator's guide said 2. The earlier sections have the cap too. It hardly matters nearby, but in the flood 23% of the proofs came from afar, so it may explain a part of that miss.

At 50%, the other regions' own borrowers had p99s of 2.4 to 4.7 s. A third to a half of b's and c's borrowers went to the farther of the two regions left. After the power came back, the p99 was usual within 35 s.

## The promises

`faults load --rate 1 --mixed` ran in region b beside nine of those ten runs. `faults check` held its 1,233 proofs and 32,427 receipts against [the promises](../docs/spec/promises.md), which include the five that the marketplace asked for.

| Promise | Verdict |
|---|---|
| 1. A share leaves only after its commitment is logged | Kept in nine |
| 2. An attestation is saved, in one order everywhere | Kept in eight. **One was called broken**; see below |
| 3. One commitment for a session, and nothing reused | Kept in nine |
| 4. Proofs verify, and altered ones don't | Kept in nine |
| 5. Refusals have hints, and no bank waits 30 s | Kept in nine. The tester didn't run during the flood, whose failures were all `busy` |
| The log pauses for under 2 s | Kept: 1.33 to 1.58 s, for five lost leaders |
| No borrower fails | Kept, except for a POST whose notary lost power. That is allowed, and it was told in 9.5 s |
| A borrower waits at most 5 s, or 10 s from afar | **Broken in all five runs that lost the tester's own region.** Far borrowers waited up to 13.5 s at 50%. Around the power cut they waited 15.1 s, and near ones 6.4 s |
| With no fault, one in a hundred goes far | **Broken** by two or three borrowers in each cut of b. We didn't find out whether they came at the cut's edges |

The verdict on promise 2 was "the replicas didn't come to one length in 60s". Our script had left too little time between runs, so that minute fell in the next run's load, with c cut off for 42 s of it. The five logs were identical in their 81,916 common entries, and the next record found all five equal. [A clean repeat on one machine](promises-checked.md#the-lost-region-again) kept the promise.

Last, `log seats 3` took the log from five seats to three at 60% load, with three restarts. None of 1,290 borrowers failed, and the longest wait was 3.98 s. No record of the tester's covers that. `log audit` then found three identical histories of 93,984 entries.

## What that means for 200 notaries

This is nine notaries' capacity multiplied, and was not run. The log carried only 4% of the target's load.

| | Target | 2 KB | Mixed |
|---|--:|--:|--:|
| 200 notaries | 1,000 a second | **800** | **690** |
| The 133 left without a region | 600 | **530** | **460** |

So 1,000 mixed proofs a second need 290 such notaries at full load, or 360 at 80%. A core that spent nothing on a tunnel or a host would make at most 7 a second at 2 KB. The target needs 5, so dedicated cores may reach it.
