# The runs on 200 notaries

What a fleet did on separate machines. Each run was made once, and every proof was verified and its content checked. [scale.md](scale.md) says what we learned.

Unless a row says otherwise, the work is the reference case: a 2 KB request and a 32 KB page, over 20/100 Mbit/s and 40 ms.

## Release 0.3.0

A model that wrote none of the fleet ran these at `2e820b1`. One fix to the log's handling of retired keys, `357471f`, came later.

**The target of 500 proofs a second on 200 notaries was not measured.** Only 75 notaries could be had, so the rate was
scaled to 187, which is the same 2.5 for each. The log therefore had three eighths of the target's load. There were five
replicas of two cores and 16 generators of eight, with no distance between them. Each generator ran its own bank.

The faults were those of 0.2.0, each undone after 15 s: four notaries killed, three frozen, three others frozen, and the
log's leader killed twice. `keys rotate` ran twice. The ready runs used `--prepared --hold 2s --ready 2s`, and count from the login's end.

| Run | Proofs | p50 | p99 | Target | Longest |
|---|--:|--:|--:|--:|--:|
| Cold, 180 s | 33,607 | 1.29 s | 1.53 s | 1.7 s | 3.44 s |
| Ready, 180 s | 33,607 | 0.21 s | 0.41 s | 0.6 s | 2.32 s |
| Cold, the same faults in 90 s | 16,744 | 1.29 s | **1.80 s** | 1.7 s | 3.40 s |
| Ready, likewise | 16,744 | 0.21 s | **0.91 s** | 0.6 s | 2.29 s |

The short runs came first, to leave time for a larger fleet that then couldn't be had. The long ones were started before
the short ones' results had been read. **So the p99 meets its targets with two elections in three minutes, and misses them with two in 90 s:**
it depends on whether those whom a fault delays are more than one in a hundred.

| In the runs of 180 s | Cold: borrowers | p50 | Longest | Ready: borrowers | p50 | Longest |
|---|--:|--:|--:|--:|--:|--:|
| Lost a session | 31 | 2.44 s | 3.44 s | 55 | 1.30 s | 2.32 s |
| Under way in the second after a leader's death | 884 | 1.37 s | 2.52 s | 437 | 0.58 s | 1.13 s |
| All others, whose p99 was 1.42 s and 0.26 s | 32,692 | 1.29 s | 2.51 s | 33,115 | 0.21 s | 1.66 s |

Nobody failed or was refused. At the end `log audit` found five identical histories of 202,705 entries, with one attestation
for each of the 100,702 proofs and no other. No login was abandoned or mistyped, so the ready runs show no wasted download.
The fault tester didn't run beside them; [it ran on three regions](promises-checked.md). Sessions held at once were not measured again.

## Release 0.2.0

A model that wrote none of the fleet ran these at `540e630`, with the commands and the faults [of 0.1.0](#load-on-200-notaries).

| | Target | 0.1.0 | Now |
|---|---|---|---|
| 500 proofs a second for three minutes, with faults | None fails | All 90,162 | All 89,237, with no refusal |
| | p50 | 1.63 s | 1.33 s |
| | p99 at most 2.5 s | 2.51 s | **1.71 s** |
| | Nobody waits over 5 s | 4.83 s | 3.54 s |
| | The history keeps every promise | Kept | Kept |
| Sessions held at once | 5,000 running and 15,000 prepared | 5,995 running | 5,960 and 15,200 |

| Fault, undone after 15 s | Borrowers hit | Their p50 | Their longest |
|---|---|---|---|
| 10 notaries killed | 20 | 1.97 s | 2.65 s |
| 10 notaries frozen | 33 | 2.93 s | 3.54 s |
| 10 others frozen | 30 | 2.94 s | 3.46 s |
| The log's leader killed, for a stall of about 0.9 s | 1,112 in progress | 1.52 s | 2.53 s |
| The next leader killed, likewise | 1,108 in progress | 1.48 s | 2.62 s |

`keys rotate` ran twice, in 0.35 and 0.43 s. `faults load --seed 13 --rate 2 --mixed` ran beside the generators, and its 694 proofs
and 10,202 receipts kept all five promises and both limits.

Then four streams ran together on the same fleet. At 88 s the notaries counted 21,451 sessions, from 75 to 151 each. The median
notary had 211 MiB, and the largest 280. No prepared session was replaced, and nobody was refused or failed.

| From | Options, for the whole fleet | Proofs | p50 | p99 | Longest |
|---|---|---|---|---|---|
| 0 s | `--prepared --hold 100s --rate 253 --proofs 15200`, timed from the login's end | 15,200 | 1.06 s | 1.23 s | 1.48 s |
| 1 s | `--rate 250 --duration 60s` | 14,843 | 1.34 s | 1.55 s | 1.91 s |
| 68 s | `--rate 500 --duration 12s --bank-delay 25s` | 5,960 | 1.43 s | 1.71 s | 1.95 s |
| 82 s | `--rate 250 --duration 70s` | 17,601 | 1.34 s | 1.55 s | 2.17 s |

At the end `log audit` found five identical histories of 297,747 entries. They held one attestation for each of the generators'
142,841 proofs, 818 for the tester's sessions, and no other.

| Role | Count | Cores each | AES in GB/s: least, median, most | Busy at 500 a second: median, most |
|---|---|---|---|---|
| Notaries | 200 | 1 | 5.8, 9.9, 14.1 | 35%, 47% |
| Replicas | 5 | 2 | 6.4, 9.0, 11.6 | 38%, 53% |
| Load generators | 38 | 8 | 6.4, 9.6, 11.7 | 43%, 57% |

All were Zen 5 virtual machines like those below, and one more ran the bank and the fault tester. Part of the gain in p99 is luck with
hosts: in 0.1.0's run [one slow generator set it](scale.md#one-slow-generator-sets-a-fleets-p99), and here the slowest had a median of 1.42 s.
Capacity, scaling and the other rows below were not measured again.

## Release 0.1.0

The rest of this page is from `fb288c5`, before [silent OT](silent-ot.md).

| | Target | Measured |
|---|---|---|
| 300 sessions at once | p99 at most 3 s | 1.90 s |
| 500 proofs a second for three minutes, with faults | 99.9% succeed | All 90,162 |
| | p99 at most 3 s | 2.51 s |
| | A borrower hit by a fault waits at most 6 s | 4.83 s |
| | The history keeps every promise | Kept |
| Sessions held at once | 5,000 | 5,995 |
| Throughput from 10 to 200 notaries | 85% of linear | 91% |
| Notaries at 70% of capacity | p99 at most 3 s | 1.99 to 2.77 s in five runs, and **3.19 s in one**; [see below](#near-capacity) |
| A quarter of the notaries slowed | They don't set the p99 | 1.99 s |
| A rolling restart under load | No proof lost | None of 28,701 |

## The machines

| Role | Count | Cores each | AES in GB/s: least, median, most |
|---|---|---|---|
| Notaries | 200 | 1 | 6.6, 10.7, 12.4 |
| Replicas | 5 | 2 | 10.0, 11.1, 11.7 |
| Load generators | 48 | 8 | 7.4, 10.7, 11.5 |
| The test bank | 1 | 8 | 11.0 |

All were AMD EPYC Zen 5 (family 26, model 2) virtual machines with AVX-512, VAES and 4 GiB a core. The last column is
`openssl speed -bytes 16384 -evp aes-128-ecb`. Hosts differ by a factor of two, so measure your own. The network is a
tunnel that runs on the nodes' own cores, with packets of up to 60,000 bytes.

Each generator ran this command with its share of the rate or the concurrency in the tables:

```sh
bench --borrower library --warmup 0 --timeout 30s --config t0.toml --config t1.toml --config t2.toml --tenants 80,15,5 \
    --bank BANK:PORT --cacert ca.pem --seed N --start-at TIME --samples run.jsonl
```

## Load on 200 notaries

No borrower failed. 500 a second is about a quarter of this fleet's capacity.

| Run | Options | Proofs | p50 | p99 | Longest |
|---|---|---|---|---|---|
| 300 at once | `--concurrency 300 --ramp 2s --duration 30s` | 5,549 | 1.59 s | 1.90 s | 2.24 s |
| With the faults below | `--rate 500 --duration 180s` | 90,162 | 1.63 s | 2.51 s | 4.83 s |
| All held at once by a slow bank | `--rate 500 --duration 12s --bank-delay 25s` | 5,995 | 1.63 s | 2.00 s | 2.29 s |
| 50 notaries each share their core with three busy loops | `--rate 500 --duration 30s` | 15,028 | 1.63 s | 1.99 s | 2.62 s |
| SIGTERM and a restart for 20 notaries every 5 s and a replica every 10 s | `--rate 500 --duration 58s` | 28,701 | 1.63 s | 2.00 s | 3.08 s |
| Three links in one run | `--rate 500 --duration 20s --link 20/100/40@70` | 6,991 | 1.63 s | 2.88 s | 3.29 s |
| | `--link 8/50/60@25` | 2,464 | 2.87 s | 3.87 s | 4.18 s |
| | `--link 2/10/100@5` | 481 | 9.07 s | 11.7 s | 12.1 s |

While the slow bank held about 30 sessions on each, the median notary grew from 60 to 84 MiB, and the largest had 104.
That is 0.82 MiB a session, counting the pages that the allocator kept from their set-up.

| Fault, undone after 15 s | Borrowers hit | Their p50 | Their longest |
|---|---|---|---|
| 10 notaries killed | 40 | 2.58 s | 4.83 s |
| 10 notaries frozen | 43 | 3.04 s | 3.92 s |
| 10 others frozen | 35 | 3.13 s | 3.84 s |
| The log's leader killed | 1,036 in progress | 1.71 s | 3.27 s |
| The next leader killed | 1,011 in progress | 1.75 s | 3.36 s |

`keys rotate` ran twice among the faults, and gave 200 notaries new keys in 0.2 and 0.5 s. The [fault tester](../docs/spec/promises.md)
checked that run's history from one more machine. Once the generators had made 229,772 proofs, `log audit` found
five identical histories of 472,275 entries, and `log dump` showed one attestation for each of those proofs.

## Throughput

Capacity is the notaries' steady rate with `--link none` and seven borrowers for each, in a run of 20 or 24 s.

| Notaries | Generators | Proofs a second | Slowest and fastest notary | A notary's CPU a proof | With the kernel and the tunnel |
|---|---|---|---|---|---|
| 10 | 8 | 105 | 7.1, 12.8 | 47 ms | 73 ms |
| 200 | 48 | 1,906 | 5.5, 13.5 | 47 ms | 79 ms |

The notaries' cores are the limit, and the hypervisor withheld about a fifth of their time. At 1,906 a second the log's
leader used 0.54 of a core and 135 MiB. No notary passed 209 MiB.

## Near capacity

Ten one-core notaries took open-loop arrivals on the reference link. Sessions on that link cost their machines more, in
the kernel and the tunnel, so there are two capacities: with `--link none` as above, and saturated on the reference
link. The first two rows are the notaries above. The others are ten more of the same kind, at `8040c2b`, which
saturated at 117 a second with no link and 90 on the reference link.

| Load | Options | Runs | p50 | p99 | Machines idle |
|---|---|---|---|---|---|
| 50% of 105 a second, no link's capacity | `--rate 52.4 --duration 30s` | 1 | 1.69 s | 2.12 s | |
| 70% of the same | `--rate 73.6 --duration 60s` | 1 | 2.35 s | **3.19 s** | 4% |
| 70% of 117, no link's capacity | `--rate 81.9 --duration 30s` | 2 | 2.02 to 2.03 s | 2.55 and 2.77 s | 6% |
| 70% of 90, the reference link's capacity | `--rate 63.1 --duration 30s` | 3 | 1.71 to 1.74 s | 1.99, 2.05 and 2.19 s | 23 to 27% |

Every proof verified. 70% of the first capacity is about 90% of the second, and p99 can pass 3 s there. So size one-core
notaries for half of what they do with no link.

## Real TCP

Six borrowers each ran `blindnotary prove` on their own 4-core machine, against one 4-core notary and three replicas on
the same kind of host. There was no proxy: packets had 1,500 bytes, and the link was 20 Mbit/s up and 100 down including
headers, with 40 ms. The command was `bench --link none` with `--config` and `--bank`. The notary sent with BBR.

| Loss each way | Borrower sends with | Proofs | p50 | Longest |
|---|---|---|---|---|
| None | BBR | 36 | 1.70 s | 1.72 s |
| None | CUBIC | 36 | 1.71 s | 1.77 s |
| 1% | BBR | 62 | 2.17 s | 3.23 s |
| 1% | CUBIC | 40 | **3.39 s** | 6.92 s |

On Linux, notaries and the native client ask for BBR, and get it where the system allows. A browser, and a borrower on
another system, send with that system's default. On a lossy link, expect the last row for them, which misses the
median of 2.2 s that the others meet.

## A thousand notaries

These shared 18 cores of one Zen 5 virtual machine with the generator, so they show membership and spread, and not throughput:

```sh
blindnotary cluster up --dir fleet --notaries 1000 --replicas 5 --notary-setting threads=1
bench --borrower library --warmup 0 --config t0.toml --config t1.toml --config t2.toml --tenants 80,15,5 --rate 25 --duration 30s
```

All served after 6 s. Just after that, the idle notaries used 0.87 of a core together, and the log's leader 0.5.

| `client.toml` lists | Proofs | Proofs a notary: mean, deviation, most | Notaries used | p50 | p99 |
|---|---|---|---|---|---|
| All 1,000, as `ticket -o` writes it | 744 | 0.74, 0.88, 5 | 523 | 1.56 s | 1.60 s |
| The same 200 for everyone | 744 | 0.74, 1.66, 8 | 199 | 1.56 s | 1.63 s |
| One notary, for 20 s | 508 | 0.51, 7.51, 237 | 169 | 1.61 s | 1.66 s |
| All; 50 are killed, 50 frozen and 50 added | 744 | 0.77, 0.90, 5 | 504 | 1.55 s | 1.62 s |
| All again, the new and the dead too, for 15 s, during `keys rotate` | 388 | 0.41, 0.63, 3 | 321 | 1.59 s | 1.65 s |

No borrower failed or was refused, and the longest wait was 3.27 s. A uniform random choice would give a deviation of
0.86 in the first row. `status` dropped the killed and frozen notaries after 3.2 s, and showed the new ones 0.3 s after
the last had started. Those got no session until they were listed, since the others stayed light. `keys rotate` took
0.6 s, and `log audit` found five identical histories.
