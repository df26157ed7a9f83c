# A monitor, witnesses, and a quicker audit

**The problem.** A rollback of every disk, with no notary left to remember a receipt, showed only at the next daily audit. Nobody outside could tell two histories apart. And a first audit of ten billion entries would have taken 75 hours.

## Noticing

| Option | Why not |
|---|---|
| Run `log audit` in a loop | A first audit takes hours, and knows nothing of the log's end meanwhile. A frozen replica costs each run 10 s |
| Verify a proof of consistency from each replica | The auditor already recomputes the tree. This would only be a second way to the same result |
| A sentry that asks for hashes, beside the looping audit | Chosen. It takes the replicas' word, which is enough to catch an accident at once, and the auditor catches a lie |

Seconds until the metric showed it, on five replicas on one busy machine, three runs each:

| Event | Counted from | Seconds |
|---|---|---|
| All disks rolled back | All replicas being ready | 0.0 to 0.1 |
| A fork behind a frozen monitor, with one replica frozen too | The monitor's waking | 2.0 |
| The archiver killed | The next entry | 6.1 to 6.2 |

- **A finding is a file.** A gauge that fell when the log looked right again would hide a rollback that a restore has covered, and a counter is lost at a restart.
- **A new origin is followed unasked,** though `log audit` refuses that, since replicas could note a loss to cover a rewrite. The monitor can, because it reports what the new tree lacks first, and because witnesses refuse an origin until someone registers it.
- **The loop broke an assumption of the audit.** It took all of its mirror for a quorum's, which holds after a save, but not a second after reading the longest replica. It now counts only confirmed entries.
- **The first version read each replica's own end,** as the audit does. Commitments carry no signature, so one stolen key could have fed it for ever. Found by reading, and not tested.

## Witnesses

Giving witnesses the replicas' keys needs no new key, but a witness accepts any one of them. So the monitor signs. For `log check`, a proof of consistency from the monitor would have let strangers make it fetch old segments. The check instead asks the leader for one audit path in the witnessed tree, which is one new request.

Debian 12 and conda-forge have no `litewitness`. The test uses `aics-witness` 0.1.0, from PyPI, which nobody here wrote. It signed at the first try, and refuses a fork. No public witness was tried.

## The audit's speed

Half of the entries are attestations, and their signatures were four fifths of the audit's samples.

| Change | Its gain |
|---|---|
| Check signatures on every core, not half, and ahead of the judge | Not measured alone. With it a development build did 85,000 entries a second, on six cores that five replicas and compilers shared |
| A table of 20 KiB for each key | 22 to 24 µs of CPU a signature, against 44 to 46, in a release build on a loaded machine |

The whole audit wasn't timed on eight idle cores. A release build took 17 µs of CPU an entry, over a million entries, so eight cores allow 475,000 a second at most. On cores that compilers shared it got half of one, and did 33,000. The judge is serial, and may be the next limit.

Later, `log-load --entries 3000000 --rate 1 --seconds 1 --rounds audit` gave **82,000 entries a second**, in 247 MiB, so the 150,000 that we wanted is still not shown. That was one run of a release build, held to eight cores together with its five replicas. The machine's load was 130 on 32 cores, and compilers and tests used those eight too.

**With cores to itself it does over 200,000.** We filled three replicas with 3 million entries, and held them and a development build of `log audit` to six cores of a machine at a load of 280. Nothing in the audit was changed.

| Priority | Seconds | Entries a second | The audit's CPU seconds | Cores that it got |
|---|--:|--:|--:|--:|
| Usual, so other work took almost half of the six | 24.1 | 125,000 | 65 | 2.7 |
| The same, with its folder in memory | 25.0 | 121,000 | 61 | 2.5 |
| `nice -n -15`, three runs | 14.5, 12.6, 11.5 | 208,000, 239,000, 262,000 | 54 | 3.7, 4.3, 4.7 |

That is 55,000 entries a CPU second. The replicas took 9 more seconds, and the six cores were over 90% busy, so no serial stage was the limit yet. Signatures are 79% of the audit's time. Decoding, judging and sealing together are 4 µs an entry, and only the last two are serial.

A batch check of Ed25519 would be quicker still, and wasn't built: it can pass a signature whose `R` is off by a point of small order, which every lender refuses. The curve library's own precomputation always doubles 256 times, so it saves little. The comb works out the very point that the strict check does, with 111 additions and neither point decompressed. Its tests compare the two verdicts on all pairs of small-order offsets.

Reading eight batches ahead hides a far replica's round trip. One read at a time allowed 4,096 entries a round trip, which is 27,000 a second at 150 ms. That gain is worked out, not measured.

## A root key that stays in its device

| Option | Why not |
|---|---|
| Link PKCS#11 and each cloud's library | Large, and each is one more thing to test |
| A flag `--root-command` | Every command and message that names `--root-key` needs a twin, and `signed/` and `epochs/` lose their place beside the key |
| A file that `--root-key` names | Chosen |

The fleet's folder is carried to the offline machine, so a `root.key` found there must never run anything. Revocations are compared by their bytes, so `init` refuses a device that signs one message in two ways. A key that is imported later isn't tested for that.
