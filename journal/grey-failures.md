# Replicas that are alive and of no use

## Before and after

Each fault was done by `faults run --only FAULT --rate 3` to five replicas of 0.1.0 and then of this release, with the same new
notaries and borrowers. One run each, on a shared 32-core machine at a load average of 46 to 88, so the waits are noisy.

| Fault | Longest stall, before | After | Longest wait for a proof, before | After |
|---|---|---|---|---|
| `unheard-leader` | 6.6 s: the whole fault | 0.49 s | 8.3 s | 2.7 s |
| `unsigned-leader` | 6.6 s: the whole fault | 0.80 s | 7.7 s | 1.8 s |
| `far-follower`, after a flood of 8 s | 3.4 s | 0.32 s | 5.3 s | 2.7 s |
| `slow-disk-follower`, the same | 6.4 s | 0.57 s | 7.3 s | 2.8 s |
| `far-leader` | It still led after 30 s | Gone within 18 s, for a stall of 0.81 s | 3.6 s | 3.4 s |
| `idle-connections` | `log audit` reached no replica | It passes | | |

## A follower that falls behind

openraft's default sends one append a round trip, and we had capped that at 64 batches. Batches are small on a fast
leader, so a follower 150 ms away got 430 a second, and one whose syncs take 200 ms got 320.

| Option | Rate | Latency if the quorum needs that follower | Leader's cores at 5,000 a second, nearby |
|---|---|---|---|
| 64 batches, one append at a time | Too low | Grows without end | 1.73 |
| All that has gathered, one at a time | Enough | Each step waits for the last append | |
| The same, 16 at a time, to everyone (`32a4f48`) | Enough | Least | 1.89 |
| 16 at a time to followers over 8 ms away | Enough | A slow disk nearby costs another sync, and once caused an election | 1.80 |
| **The same, or whose last append took over 50 ms** | Enough | Least where it matters | Not measured again |

Those cores are from `log-load --replicas 3 --rate 5000`, alternating development builds on a quiet 8-core machine. Pipelining to
everyone also took a receipt from 2.9 to 2.5 ms, which no borrower notices.

Pipelined appends must reach Raft in order, and our server ran each request as a task of its own. It now runs each up to its
first wait before reading the next. A release that doesn't gets one at a time.

With that alone, on three sites (`32a4f48`, 2,000 attestations a second), a receipt took 89 ms where the quorum was 30 ms
away, and 420 to 450 ms where it was 150: three round trips. Cosigning ran one round at a time. Overlapping rounds gave 66 and
305 ms (at 250 a second). The longest wait on losing the leader's site went from 2.4–2.6 s to about 1.9, also because a new
leader no longer waits for its blank entry before its first batch.

When two replicas were dead and the third of the quorum had syncs of 200 ms, the log stopped for 2.02 s once in each of two
runs of eight such faults, both times at about 66,000 entries. fjall holds a keyspace's writers while it syncs a manifest, which takes five
syncs. It does so to add a flushed table, and at once again if it can move that table down a level, as it always can the first.

| Option | Why not, or why |
|---|---|
| A plain append-only file for Raft's log | Would end the hold, and is a new format that 0.1.0 can't go back to. Not built |
| Flush early, while the log has a margin | Only puts the stall off |
| **Make all tables overlap, by removing one unused key with each append** (`cf8b642`) | Chosen. They are then merged and never moved, and writers get through during a merge |

A third run of the eight faults met no flush, so we measured without luck: `log-load --replicas 1 --rate 1000 --seconds 10 --repeat 8`
under the same `strace`, once each on a quiet 8-core machine. The longest receipt was 2.4 to 2.8 s in most rounds. The others,
which we take to have had a flush, gave 3.89 and 4.04 s before, and 3.22 to 3.24 s after. One hold of five syncs remains, so syncs of 350 ms would still miss.

Lag is the age of the oldest commit that a replica has heard of and not applied. A difference of log times would read zero
while log time stands still, and a count of entries means nothing without the rate.

## A leader that notaries can't hear

A hand-over helps only if most notaries are affected, and the leader doesn't know: their requests still arrive. So followers
forward, and each client decides for itself. The cost is that the leader believes a follower about the caller. Signing each
request would avoid that, for a signature on every append; any replica can become leader anyway. The same reports make the
leader count such a notary as 500 ms away, so it does hand over in the end: after 8 s in the trial.

The first test of this passed without any forwarding. Replicas tell clients the addresses that they dial, and in a test
those are other proxies, so the client went round the cut. Routes between replicas can now turn everyone else away.

## No cosignatures

My first rule was "unsigned for 0.7 s". In the trial it also fired on a leader whose site was cut off. That handed over to its
neighbour, whose futile campaign raised the term and cost another election when the link healed. The rule now needs commits.

## Distance

| Option | Why not, or why |
|---|---|
| A priority in the configuration | An operator must keep it true, and it ignores a link that turns slow |
| The leader's own receipt times | Says nothing about the others, and rises with load |
| **Notaries report their round trip to every seat** | Chosen. They poll each replica anyway |

The least of 12 s is used because a leader's queue would otherwise make every other replica look nearer, for ever.

## A log time that jumped

| Option | Why not, or why |
|---|---|
| Refuse big jumps | Looks the same as a long outage |
| Let log time follow the clocks back | Two wrong clocks could then backdate proofs, and an audit could no longer bound anything |
| **An operator's entry, which lets it drop to the clocks** | Chosen: it takes both the operator and a majority of clocks, and stays on record |

Two things had relied on time never going back. The ledger took "later than log time" to mean "not on disk" after a start, and now
asks its index for the latest id. The audit forgets old sessions, and now reads the log again at a reset.

## An hour on three sites

Five replicas at sites a, a, b, b and c, and notaries at a, a and b, each on a virtual machine of its own. Site b was 30 ms from a
and from the borrowers, and c 140 to 150 ms from everyone. The load was 3 borrowers a second, all on TLS 1.2, and 250 attestations
a second from `log-load`. Development builds; after 38 minutes the replicas were upgraded under load to the code of `26f1bfc`.

There were 122 faults, 120 of them drawn at random, about 16 s apart: the leader killed, paused or unheard; a lost file; a flipped bit; a
power cut; a disk at 50 operations a second; 140 ms more delay; site a or b cut off. Lost cosignatures, idle connections and
jumping clocks were tried only on one machine.

| | |
|---|---|
| Lost or wrong | Nothing: 180,496 recorded receipts, 9,422 proofs, five equal logs of about 2 million entries |
| Repairs | 23, none with an operator |
| Pauses between receipts | Under 2 s, the longest 1.92 s, except for three halts of 6.2, 15.5 and 15.7 s |
| Longest wait, not hit and during an election | 3.81 and 3.30 s |
| After losing the notary | 2 of 14 missed 5 s: 5.05 and 5.62 s |
| Failed | 6 POSTs, which can't be sent twice; no GET |

In each halt site a was cut off while the replica at c was being rebuilt, so three of five were out. The first was our doing: its
scrubber left during the partition, which the upgrade ended. The other two found it still copying, which took 100 s at one chunk a
round trip. It now reads eight ahead, and took 20 to 23 s for a larger log. There was no halt in the 22 minutes after the upgrade.

The checker isn't told of faults on separate machines, and took 15 more pauses, with a median of 1.8 s, for halts. So the pauses
above are worked out from the receipts' times, and the waits leave out 354 borrowers near a halt or one of those pauses.

## A mixed load on three sites

A model that wrote none of the code repeated this with real power loss and `faults load --rate 2 --slow --mixed`: four borrowers a
second, beside 250 attestations a second from `log-load`. Release builds, on twelve AMD EPYC virtual machines with AVX-512.

| Site | Hosts | Round trip |
|---|---|---|
| a, b | Each two replicas, two notaries and a relay | 30 ms between them |
| c | One replica | 140 to 150 ms to everyone |
| The borrowers | The tester and its banks, on 8 cores | Only their own link to a and b |

So every borrower had the reference link. **In the hour above, site b was 30 ms further,** and its waits can't be compared with these.

The first run (`2362e1b`) had 33 chosen faults in ten minutes, and 2,365 proofs. The second had the first fixes, and lost a site's
replicas 18 times in eight minutes. Both kept promises 1 to 4. They found:

| Finding | Cause | What we did |
|---|---|---|
| 95 hellos came before a hint had passed | Each session of a template kept its own hints | `feffc63`: they share them |
| A POST failed though its attestation was logged, and two GETs took 6.3 and 7.5 s | The notary's site was cut off, so the lookup waited for an election. The client then gave up that notary and began a second lookup. The first, no longer polled, kept its turn at the notary that both asked | `3f220fe`: one lookup, seen through |
| Losing the leader's site stalled the log for 1.65 to 1.90 s | Silence for 0.8 s, and seven round trips to c | `1bdf070`, below |
| A bank seemed to wait 51 s on a link of 1 Mbit/s | **The tester was wrong.** It timed from the first dial, and a slow client hangs up and dials again | `ed3c3b2` times every connection, also those of surveys and templates: 18.0 s at most |
| A cut-off site could pass for a halt | The tester gave a replica 500 ms, and a new connection to c takes more | `e67d88c`: 1 s, and with `--faults` only declared halts excuse a stall. Borrowers who keep their session are now judged too |

Clients used to wait for a new leader's first commit, and only then sent their appends. Now they send them from its election on. The
second run's stalls were 1.46 to 1.81 s, with a median of 1.69 against 1.71, which four earlier cases can't tell apart. So we
alternated the two on three replicas 150 ms apart, twelve times each. From the election to the first receipt took 768 to 812 ms before. After, it took
603 to 609 ms ten times, and 760 twice. The price is that a new leader may log a commitment of a notary whose revocation it has
yet to apply. That gets no receipt.

### A restore across hosts

This followed [the guide](../docs/log.md#back-up-and-restore) on the first run's fleet, at 330,379 entries. The leader was stopped for
4.4 s to make a backup of 79 MB. A notary then made one more proof, and was revoked. All five replicas lost power.

| Step | What happened |
|---|---|
| Four start empty, and one with its disk | None served |
| The backup is unpacked on all five, with `--adopt` | 2.4 to 4.1 s |
| They start | All were ready 7.6 s after the unpacking began |
| `revoke --publish`, and the notaries restart | Three served. The revoked one was refused, and exited |
| `verify`, with the first `trust.json` | Proofs from before the backup, after it, and after the restore all pass |
| `log check` | The first and the last pass. The lost one is reported as lost |
| `log audit` | Five equal logs |

## The hour again, at release 0.2.0

The same hosts and load, at `540e630`, with `--seed 43`. A seeded shuffle dealt 170 faults, one at a time, with 6 to 45 s of rest after each.

| Fault | How often |
|---|---|
| Power loss | A notary 17, a site 9, a replica 8, a majority 6, a replica during its catch-up 6, all replicas 5, a relay 5 |
| Signals | The leader killed 12, paused 9 and stopped 4; a notary paused 11, a relay 5 |
| Partitions | A site 9; a replica 16, 12 of them one way; a site's replicas unheard by notaries and borrowers 10 |
| Sick replicas | 140 ms more delay 11; a disk at 50 operations a second 10 |
| Disks | A flipped bit 6, empty 5, as it was before the run 5, a lost file 1 |

**All five promises were kept,** over 13,521 proofs, 186,852 receipts and 106 restarts of a replica, with five equal logs of 1,978,191
entries. Six folders were repaired with no operator. Three POSTs failed, all in halts, and no GET. **The limits on time were not all kept.**

| The log | Cases | Length |
|---|--:|---|
| Stalls with a quorum | 38 | 1.75 s at most; about 1.0 s unless the leader's site was lost |
| Power loss on a majority or on all, for 3 to 4 s | 11 | 6.3 to 11.7 s. A start checks up to a million entries, which takes seconds |
| **A site lost power while the replica at c was under repair** | 1 | **8.8 s.** The scrubber had found a flipped bit 22 s before, and the new holder had no vote yet |

That last is two faults at once, with three of five out, but the checker counts it as a miss and so do we.

| Waits away from halts | Cases | Median, s: light, heavy | Longest, s | Over 5 s |
|---|--:|---|--:|--:|
| One GET, cold, prepared or of a template | 6,360 | 1.46, 2.12 | **6.38** | 1 |
| A POST | 1,368 | 1.47, 2.19 | **5.04** | 1 |
| A template of two requests | 1,647 | 2.71, 3.97 | **6.88** | 15 |
| Through a relay | 1,728 | 1.52, 3.03 | **16.6** | 8 |
| On weak links, which have no limit | 1,710 | 6.44, 7.46 | 39.9 | |

*Heavy* is TLS 1.3 or AES-256, and the medians are of the commonest case in each row. So 25 of 11,103 borrowers on the reference link waited over 5 s:

- **Heavy sessions have too little margin.** The GET lost its notary and the leader together just after its commitment, and paid for two
  sessions. The POST had not left when its notary was lost. Two heavy requests take 4 s undisturbed, so a lost notary or a far leader is enough.
  Only 2 of the 15 templates were light. A spare for a session that is still being prepared would save about 0.7 s, and wasn't built.
- **A relay that falls silent isn't left in time.** The tester's dialler waits for it, so the longest waits are as long as their faults. A browser
  gives it 11 s, and would miss too. A heavy bank behind a relay also costs a first session in the wrong mode, which the checker counts as a lost notary.

For its first twelve minutes the hour shared its network with [the 200 notaries](fleet-runs.md), and a partition then took up to 5 s to make or
to heal, which lengthened the fault behind the 16.6 s. Two minutes near the end had no fault. Lost cosignatures, idle connections and jumping clocks were
again tried only on one machine.

Fixes to the client and to a replica's report of lag came after that build. So 4.5 minutes more were run at `73c2940`, with 17 faults of nearly every
sort above and no `--slow`. By a slip the replicas began on `540e630`, and took the new build at their next restart, between 68 and 193 s. All five
promises were kept over 1,010 proofs, nobody failed, and the longest stall with a quorum was 1.85 s. Five borrowers waited over 5 s: two templates
of two requests and two GETs on TLS 1.3, for 5.27 to 5.63 s, and a POST for 10.3 s, which sat out the 7 s for which its notary's site was cut off.
