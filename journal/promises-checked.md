# The promises checked again, for release 0.3.0

A model that wrote none of the product broke a fleet on separate machines, recorded what its borrowers sent and got, and
held that record against [each promise](../docs/spec/promises.md). There were six rounds with the same faults and
limits, each run once. Between the second and the third, [backlogs](backlogs.md), [elections](log-elections.md) and [spares](sick-notaries.md) were reworked.
Before the fifth, sessions became shorter, [early starts](starting-early.md) and [admission](spare-room.md) changed, and the tester became stricter.

**In the last round, at `f2b9ac8`, all five promises held in all four testers' records.** None of `bench`'s 11,063 borrowers failed. Two POSTs did, whose
notary was lost after they had left, as the guides allow. **The limits on waits still don't hold at 80% of capacity:**
a borrower who lost its notary waited 8.4 s, where the limit is 5, and one whom another region served 27.5 s, where it is 10.

## What ran

Five replicas and nine notaries, each a one-core virtual machine, stood in three regions that were 80, 150 and 200 ms
apart. Six relays shared machines with the replicas and one notary. Borrowers had 20/100 Mbit/s and 40 ms on top.
Such machines vary by a factor of two, and their network is a tunnel that uses their own cores.

The load was 80% of what the fleet made with 168 borrowers at once. That was measured before each round but the second, and
rounds 1, 3, 5 and 6 each had new machines. In each region, `faults load --rate 2 --mixed --from REGION` sent 4 borrowers a second, counted as 5.4 because their TLS modes
cost more, and `bench` sent the rest. The testers' borrowers included templates of two requests in one session, ready
sessions, POSTs to a bank that stays open, relays and mobile links. None had a link of 1 Mbit/s, and none was a browser.

| Second | What happened |
|---|---|
| 0 | All nodes run 0.2.0, under load from 0.2.0's `bench` and fault tester |
| 8 to 50 | The replicas are upgraded in turn. The leader is killed while two are new |
| 60 to 88 | Six notaries are upgraded, new borrowers begin, and then the last three follow. The load dips by up to half |
| 95, 106, 117 | A notary is killed, one is frozen, and one is cut off, each for 4 s |
| 128, 139 | The leader is killed, and the next one frozen |
| 150, 161 | A notary loses power, and then a replica with its relay |
| 172 | Two replicas and their relays are cut off for 4 s |
| 185 | A replica comes back with its backup from 0.2.0 |
| 197 | A replica comes back empty, and loses power 2 s later |
| 215 | All five replicas lose power for 3 s |
| 245 | `keys rotate` |
| 252 | The middle region's nodes are cut off for 8 s, also from its borrowers |

A power loss here drops every write that was not synced. 0.2.0's tester ended early, so its record was held against
the logs as they were after the last fault, without its complaint that they were still growing.

Rounds 3 and 4 added a `log audit` at 55 s and another at the end, which went on from the first's state. Both passed.
Their plan was rebuilt from round 2's scripts and logs, with the same victims, and its steps ran up to 2 s late.

The scripts of rounds 5 and 6 were written anew from this page, so they share victims and seeds only with each other. In round 6, everything from the last three
notaries' upgrade on came 16 s later than the table says, [for 0.2.0's tester's sake](#020s-tester-in-round-5).

## The last two rounds

| | Round 5 | Round 6 |
|---|--:|--:|
| Commit | `37644f0` | `f2b9ac8` |
| Capacity, and load, in proofs a second | 65, 52 | 69, 55 |
| Promises kept, in each of the three new testers' records | All five | All five |
| In 0.2.0's tester's | **Four**; [see below](#020s-tester-in-round-5) | All five |
| The testers' proofs, each verified and altered in five ways | 2,546 | 2,751 |
| `bench`'s proofs, each found once in the five equal logs | 9,858 | 11,063 |
| 0.2.0's `bench` borrowers who failed in the upgrade | 0 of 2,882 | 0 of 3,098 |
| New `bench` borrowers who failed | 0 of 6,976 | 0 of 7,965 |
| The new testers' borrowers who failed | 0 | 2 POSTs, both advised to check the outcome |
| From such a POST's last step to its error (limit 10 s) | | 9.6 s, which was 10.3 s after it left |
| Nodes not ready 60 s after the load | None | None |
| Longest pause of the log with a quorum (limit 2 s) | 1.34 s | 1.80 s |
| Pause when all replicas lost power for 3 s | 5.5 s | 5.6 s |
| Longest wait of a tester's borrower who lost its notary (limit 5 s) | **6.1 s** | **8.4 s** |
| Of one whom no fault hit (limit 5 s) | **21.5 s** | **19.4 s** |
| Of a POST that kept its session (limit 5 s and its notary's pause) | **13.6 s** | **16.4 s** |
| Of one whom another region served (limit 10 s) | **25.7 s** | **27.5 s** |
| Went to another region with no fault in force (limit 1%) | **4.9%** | **3.9%** |
| `bench` in the two minutes of single faults: waits over 5 s | **130** of 4,264 | **88** of 4,660 |
| Their p99, and the longest | 6.0, 32.4 s | 7.5, 22.2 s |

The waits of `bench`'s new borrowers in round 6, for all who were under way during each fault:

| Fault | Borrowers | p50, s | p99 | Over 5 s | Round 5's p99 |
|---|--:|--:|--:|--:|--:|
| Notary killed | 235 | 2.14 | 5.1 | 4 | 4.8 |
| Notary frozen | 206 | 2.15 | 3.5 | 0 | 4.7 |
| Notary cut off | 285 | 2.78 | 12.0 | 81 | 10.1 |
| Leader killed, while that backlog lasted | 302 | 2.94 | 11.6 | 27 | 10.1 |
| Leader frozen | 265 | 2.37 | 3.9 | 1 | 4.3 |
| Notary loses power | 245 | 2.80 | 4.3 | 0 | 6.2 |
| Replica loses power | 250 | 1.83 | 2.5 | 0 | 2.8 |
| Two replicas cut off | 246 | 2.25 | 4.4 | 0 | 3.5 |
| Old disk | 196 | 1.89 | 2.7 | 0 | 6.6 |
| Empty disk, and power loss | 323 | 1.68 | 2.5 | 0 | 5.1 |
| All replicas lose power | 208 | 5.77 | 7.6 | 159 | 9.4 |
| Region lost | 408 | 4.32 | 13.9 | 154 | 31.5 |

**Round 5 found that leftovers starved (fixed).** A *leftover* is a borrower who was refused in a crowd, and then asks only for spare room. One was refused 40 times in
32 s, while its region's median was back at 2.3 s. [The cause](spare-room.md#the-truer-measure-starved-leftovers-where-cores-are-the-limit) was a new rule.
In round 6, six borrowers were refused six times or more, against 168.

**One event made 81 of round 6's 88 long waits (open).** Every region got a third of the load, 18.4 a second, but the cores of region c had made only 19.1 at saturation.
It then lost its busiest notary. Of c's 83 waits over 5 s, 47 ended in another region, where a session
yields to near ones and took about 10 s in all. Regions a and b had a p99 of 4.5 and 3.9 s in those two minutes.

**The testers' longest waits came in the upgrade, from our schedule.** It stopped the second three notaries 4 s after the first three, without waiting for those to
be back, and an old notary took up to 15 s to finish its sessions. So for the first 6 s of the new borrowers' load, which was sized for six notaries, two or three served.
The tester counts that as no fault. We left the measure as it was. The 8.4 s was during the region's loss; otherwise the longest was 5.6 s.

**A session that is prepared during a login no longer ends later than a cold one.** These are the testers' borrowers, without mobile links and the two outages.
The tails are mostly the aftermath of the region's loss in round 5, and the upgrade in round 6.

| Began | Round | Borrowers | Were refused | Admitted far | p50, s | p99 |
|---|--:|--:|--:|--:|--:|--:|
| During the login | 5 | 510 | 280 | 9 | 1.6 | 8.7 |
| Cold | 5 | 1,344 | 63 | 61 | 2.6 | 13.0 |
| During the login | 6 | 581 | 175 | 11 | 1.4 | 11.0 |
| Cold | 6 | 1,462 | 55 | 46 | 2.5 | 13.4 |

### 0.2.0's tester in round 5

It reported promise 2 as broken, with three complaints that our schedule had caused. Its last borrower ended 2.6 s after we began to upgrade the only notaries on its list, so its closing
proof found none that spoke its protocol. That delayed its `log audit` and one `log dump` until we had killed a replica. It found no attestation missing.

For round 6 we moved that upgrade, and all after it, by 16 s. We also paused the tester after its load, while it waited for the logs to stop growing, until the faults were over.
No limit changed. It then got its closing proof, and its audit and dumps passed.

## The first four rounds

| | Round 1 | Round 2 | Round 3 | Round 4 |
|---|--:|--:|--:|--:|
| Commit | `3431890` | `2e820b1` | `c3a2c30` | `523bf1a` |
| Capacity, and load, in proofs a second | 68, 54 | Not measured, 54 | 54, 43 | 54, 43 |
| Promises kept, in each of the four testers' records | All five | All five | All five | All five |
| The testers' proofs, each verified and altered in five ways | 2,438 | 2,448 | 2,448 | 2,449 |
| `bench`'s proofs, each found once in the final log | 10,876 | 10,985 | 8,043 | 7,942 |
| 0.2.0's `bench` borrowers who failed in the upgrade | 0 of 3,386 | 0 of 3,386 | 0 of 2,667 | 0 of 2,648 |
| New `bench` borrowers who failed | **181** of 7,671 | **72** of 7,671 | 0 of 5,376 | 0 of 5,294 |
| The new testers' borrowers who failed | **11** | 1 † | 1 † | 0 |
| Longest pause of the log with a quorum (limit 2 s) | **2.22 s** | 1.95 s | 1.62 s | 1.53 s |
| Pause when all replicas lost power for 3 s | 5.6 s | 5.6 s | 5.6 to 6.6 s | 5.8 s |
| Longest wait of a tester's borrower who lost its notary (limit 5 s) | **5.8 s** | **7.3 s** | **5.8 s** | **6.2 s** |
| Of one whom no fault hit (limit 5 s) | | **5.1 s** or more | 4.9 s | **6.8 s** |
| Of one whom another region served (limit 10 s) | **20.6 s** | **13.3 s** | 9.3 s | **17.0 s** |
| Went to another region with no fault in force (limit 1%) | **6.9%** | **7.5%** | **2.0%, 3.1%** and under 1% by region | **3.8%** |
| `bench` under single faults, from second 90 to 210: waits over 5 s | **72** | **273** of 4,494 | 0 of 3,162 | **3** of 3,117 |
| Their p99, and the longest | 5.7, 10.5 s | 8.9, 21.3 s | 3.8, 4.9 s | 4.3, 5.5 s |

† A POST whose notary was lost after it had left, which is not promised to succeed.

A refused borrower now waits for 60 s, where it gave up after 15. That alone doesn't explain why `bench` had no failure: its longest wait was 14.8 s.

The waits of `bench`'s new borrowers in round 4, for all who were under way during each fault:

| Fault | Borrowers | p50, s | p99 | Over 5 s | Round 3's p99 | Round 2's |
|---|--:|--:|--:|--:|--:|--:|
| Notary killed | 210 | 2.21 | 4.9 | 2 | 2.9 | 16.6 |
| Notary frozen, 11 s later | 229 | 2.39 | 4.5 | 1 | 4.3 | 16.6 |
| Notary cut off | 178 | 2.21 | 3.8 | 0 | 3.9 | 10.1 |
| Leader killed | 179 | 2.22 | 2.9 | 0 | 2.9 | 9.1 |
| Leader frozen | 221 | 2.04 | 2.9 | 0 | 3.2 | 5.2 |
| Notary loses power | 152 | 2.07 | 4.6 | 0 | 4.8 | 5.3 |
| Replica loses power | 152 | 2.08 | 3.1 | 0 | 2.9 | 4.7 |
| Two replicas cut off | 189 | 2.27 | 4.8 | 0 | 3.8 | 6.2 |
| Old disk | 197 | 2.27 | 3.7 | 0 | 3.1 | 5.8 |
| Empty disk, and power loss | 285 | 2.08 | 3.3 | 0 | 3.2 | 11.0 |
| All replicas lose power | 168 | 6.52 | 8.2 | 160 | 8.4 | 5 failed |
| Region lost | 303 | 4.56 | 13.9 | 141 | 9.7 | 53 failed |

### What went wrong in them

**A session that is prepared during a login can end later than a cold one ([since mended](starting-early.md)).** It has low priority, so a busy region refuses it
until the login is nearly over, and it then often goes far. One was refused 13 times, and waited 17.0 s from its login's end.
This table has the testers' borrowers in round 4, without mobile links and the two outages. Round 3's p99s were 6.7 and 4.4 s.

| Began | Borrowers | Were refused | Admitted far | p50, s | p99 |
|---|--:|--:|--:|--:|--:|
| During the login | 506 | 177 | 33 | 1.6 | 9.9 |
| Cold | 1,311 | 14 | 12 | 2.7 | 5.4 |

**Losing a notary still costs over 5 s at 80% (open).** One notary is a third of a region, so the second session queues at the other two.
The operator's guide allows only 64% for riding out one notary of five.

**Round 4 was worse than round 3, probably because of its hosts.** The first 55 s have only 0.2.0's notaries and borrowers, and their p99 rose too,
from 3.1 to 5.0 s. But the capacity that we measured a minute earlier was the same, so one run each can't rule out the commits in between.

**The tester's "no fault" includes aftermaths,** such as the backlog after an outage, and the upgrade's last 20 s, when a region has only two new notaries.
Much of the share that went far is from those. We left the measure as it was.

**A rename had made the tester refuse 0.2.0's records (before round 3, fixed).** Three keys of `history.json` had changed with the types' names, under the same version.

**Borrowers failed after a fault had ended, and one notary's fault gave waits of 21 s (rounds 1 and 2, fixed).** [The cause](backlogs.md) was the rule for refusals.

**A region stayed shut after its cut had healed (round 1, fixed).** In the 3 s periods after the heal, its notaries made
0, 4, 10, 18, 25, 31 and 37 of `bench`'s proofs, where about 40 is usual, and gave hints of up to 18 s. They had
[taken the cut for a full link](full-links.md#a-cut-link-is-not-a-full-one). In round 2 the same periods had about 4, 24, 35 and 48.

**A POST still waits 10 s if only its own route stays open.** The tester's first bank did that, and its median was 10.7 s.
The borrower's guide says so. The rounds used a bank that always stays open.

**One start of round 1 was abandoned, through the checker's mistake.** It wiped the replicas and founded the log anew with
the same keys, while the log from the capacity run was still up. Four replicas of 0.2.0 later found that their first 3,413
entries were not the ones that a quorum had signed, and stopped, as they should.

[The runs at scale](fleet-runs.md#release-030) are on their own page, and so is [the review of replaced tests](reviews/replaced-tests.md).

## On one machine, for release 0.4.0

Another model that wrote none of the product followed the table of faults above at `b5169b9a`, with five replicas and nine notaries on ext4 images, upgraded from 0.3.0.
Its own checker found every promise that it judged kept, with 532 proofs. That ran at 2 borrowers a second, with no delays between regions and no relays, so it says nothing of waits near capacity.
Four more runs added restores, moves and power cuts just after them. In all, 148 faults lost none of 1,785 proofs. The build from before
[copies were synced](bugs/copied-folder-is-never-synced.md) halted under the same harness.

## After the log began to wait for every seat

A model that wrote none of the product ran its own recorder and checker at `c1bf5f18`: five fleets on one machine, each with five replicas on ext4 images, four notaries and two relays, and 2 to 2.5 borrowers a second.
**Every promise of safety held. One sentence of the manual about progress didn't.** Of 2,798 borrowers, 2,608 got a proof: 1,715 over TLS 1.2 and 893 over TLS 1.3. The other 190 failed in outages or overlapping faults, or with a request that can't be repeated.

The 157 faults were kills, pauses, cuts, crowds and rotations, power cuts that dropped unsynced writes on all replicas, and one or two disks wiped or rolled back, block by block or from a backup.
Twice the only intact holder was declared gone, and five restores were signed, each followed by `log recover`. One fleet began on 0.4.0 and was upgraded node by node, with faults in between.

| Promise | Cases | Verdict |
|---|--:|---|
| A released share has its commitment in the log | 3,860 | Kept |
| A returned attestation is in the log, with the proof's own signature | 2,608 | Kept |
| The replicas end equal, and each checkpoint fits their log, unless it was of entries that the operator gave up | 25 and 10,070 | Kept |
| A session has one commitment and one attestation at most, recovered ones included | 7,432 | Kept |
| A proof verifies with the first day's `trust.json`, shows what the bank sent, and fails with a flipped bit | 2,608 | Kept |
| No borrower hangs, and no bank waits 30 s | 2,798 and 11,118 | Kept |
| A refusal gives a hint | 0 | Not judged: no borrower ended refused |
| After an outage the log waits for a missing seat, confirms nothing, and names the seat | 20 | Kept |
| A word works once, and not for a seat that answers | 4 and 4 | Kept |
| Only what the surviving copy lacked is lost, and a disk that returns keeps it and raises the alarm | 7 losses, 5 returns | Kept |
| `log recover` takes every lost proof back, also if the power fails while it runs, and is safe to repeat | 121 proofs | Kept |
| No older session is logged after a `loss`, and each epoch has its own origin | 4,100 entries, 5 epochs | Kept |
| A POST is sent once at most, and so is a guessable secret | 925 and 110 | Kept |
| A login loses three sessions at most, or one if guessable: in one run, and across runs that fail, are killed or start together | 16 logins | Kept |
| The fleet is ready within 60 s of each fault's end, given the word where it asks for one | 157 | Kept |
| With no seat missing, restarts and rollbacks need no operator | 157 | **Broken once** |

**A backup can be too old to answer for its seat.** Start a seat from a backup while the log serves, and it takes a new Raft id. Then cut the power, and start that seat from the same backup.
The folder is now an earlier holder's, so the log waits for `log declare-gone` though all five run. Nothing is lost. Those steps show it by themselves, and without the first the log resumed in 0.6 s.
The recovery rule's table has this case, but its summary and the guide's "backups of any age" left it out. The checker first excused any changed disk, and found this only once that was narrowed.

The checker caught all 44 breaches that were planted in the records. The load average was 32 to 260 on 32 cores, so waits weren't judged: 1 of 751 under a single fault was over 5 s, at 5.4 s, and the longest through an outage was 31 s.
The checker compares the final log with what was released, so it sees a share that leaves too early only if a fault falls between the two. Not tried: borrowers who withhold a commitment, wrong clocks, damaged files,
a disk that goes forward, a majority of hosts from before a restore, the word beside a replica of 0.4.0, and budgets in any client but the command.

## For release 0.5.0

A model that wrote none of the product listed the promises of the brief and the manual, extended an earlier model's recorder, and held each record against 77 checks.
**It found no lost entry and no wrong answer. It found three faults in the project's own tester.** The load average was 105 to 513 on 32 cores, so waits are reported and not judged.

Each node ran `f39dc2b0` in its own network namespace, and each replica had an ext4 image, on which a power cut dropped unsynced writes. Two borrowers a second ran the real command against a bank that gave each answer its own nonce.
For most faults the bank held four pages back, so that two borrowers committed within 20 ms of the fault and two just after it.

| Scenario | What happened | Faults and steps | Borrowers | Proofs |
|---|---|--:|--:|--:|
| Single faults | Kills, pauses, cuts, wipes, rollbacks, drains and a rotation | 32 | 568 | 567 |
| Outages | Power cuts of all, up to four disks rolled back, `declare-gone`, storms | 19 | 509 | 451 |
| Overload | Crowds of 70 at 18 places, two with a crash | 4 | 464 | 369 |
| Regions | Each of three cut off for 42 s, and the leader's without power | 4 | 355 | 354 |
| Restores | Two from `log backup`, and the only holder declared gone. `log recover` took proofs, `forked/` and `lost/` | 9 | 266 | 247 |
| Every disk goes back | The notaries' memory stopped the log, which was restored | 3 | 104 | 97 |
| Seats | 3, 5, 7 and 3 seats, with a power cut in each change. Three disks went back to before the first | 23 | 372 | 341 |
| Leases | Notaries and relays came and went, leases ran out, and a registrar was retired | 24 | 411 | 387 |
| Upgrade | From 0.4.0, one node at a time, with faults at every mix | 29 | 379 | 349 |

Of the 3,162 proofs, 2,002 used TLS 1.3, 387 a relay and 238 the command of 0.4.0. The other 266 borrowers failed in outages or crowds, with a request that can't be repeated, or with their relay, since the command takes our stand-in for a browser for the bank. Every check was kept. The main ones:

| Promise | Cases |
|---|--:|
| 1. A released share has its commitment logged, unless every disk was wiped and neither a backup nor a proof held it | 3,629 |
| 1. A session that never committed has no entry | 1,097 |
| 1. A page that came while the log had to halt gives no proof until it resumes | 108 |
| 2. A returned attestation is logged with the proof's own signature, at its index or as recovered | 3,162 |
| 2. The final logs are equal, and each checkpoint that wasn't given up fits them, by the checker's own hashing | 41 and 18,876 |
| 2. A restarted replica shows all that was confirmed, or nothing | 274 |
| 3. One commitment and one attestation a session, and no client random twice | 14,697 and 18,029 |
| 3. A POST is sent once at most, and a guessable secret loses one session | 952 and 129 |
| 4. A proof verifies with the first `trust.json`, shows what the bank sent, and fails when altered in three ways | 3,162 |
| 5. A borrower who ends refused has a hint, and no bank waits 30 s | 95 and 18,112 |
| Nobody else fails under one fault | 985 |

The slowest recovery took 6.2 s. Under one fault, 183 of 822 waits were over 5 s, and so were 73 of 749 with none. **Each of the 77 checks failed on a record that was doctored for it.**

### The lost region again

[One record on separate machines](regions-on-machines.md#the-promises) had called promise 2 broken. We repeated it with five replicas, nine notaries, the same round trips between nodes, and one cut at a time. Borrowers were equally near all regions, and the load was lighter.
Both the tester and our checker found all five promises kept. The replicas had all that was confirmed 7.3, 1.4 and 4.4 s after the three cuts healed.

A control then let the tester's last minute fall wholly in other load and a cut. That gave the same complaint, and the following record kept every promise.
Under that load, with no fault, the five checkpoints had one length in none of 60 looks, since far replicas learn of each entry later. So the earlier verdict came from the schedule.

### The project's tester

| Run | Promises | Why |
|---|---|---|
| `--slow --mixed`: 86 faults, 10,668 proofs | **5 broken:** four jobs never ended | The first fault below. The starved fleet also failed 3,401 of 15,740 borrowers, and one bank waited 29.1 s |
| `lose-region` three times | Kept | |
| `upgrade-notaries,upgrade` | **2 broken:** a replica never recovered | The second |
| `upgrade,upgrade-notaries`, afterwards | Kept | |
| `kill-relay,lost-file,flipped-bit` four times, in a debug build | **1 broken:** "a commitment that it never made" | The third |
| The same, afterwards, with one such session | Kept | |

Every one of those runs missed the limits on waits.

1. **The tester's stand-in for a browser's socket panicked** at the second write to a dead relay. There were four panics, and all four jobs were relayed. Its writes now never fail, like a browser's.
2. **The fault `upgrade` first took replicas back to 0.4.0,** which the changelog rules out. It now begins on 0.4.0. A second model read both changes. It found this one as strict for the supported path, and weaker in two ways: the old borrowers' proofs aren't looked for in the log, and no empty replica joins a mixed fleet. Both are [now mended](reviews/strictness-0.5.0.md#a-third-reading), and a run of the two upgrades then kept every promise.
3. **The tester missed a real commitment.** A client whose relay dies before the request leaves still commits, to check the notary, and reported no step for that. It now does.

### Our own failed runs

Six trials ran on a debug build. We stopped one for lack of cores, and the other five failed the checker:

- It looked for a TLS 1.3 signature without the bit that announces a key digest.
- It ran `log recover` as soon as a returning replica was ready, 0.3 s before that had written `lost/`. It now waits for `status` to name the seat.
- Ten connections kept the bank for 39 to 77 s. Our stand-in for a browser didn't close its WebSocket after a reset. None recurred once it did, but those records don't say whether the ten were relayed.
- At a load average of 450, 37 borrowers failed with one fault or none. Those that we read were refused by notaries that couldn't reach the log in time.

Two scenarios ran again on a debug build of `577f4436`. Overload passed. With every disk rolled back, five earlier checkpoints didn't fit the restored log, because the stopped log had taken three more commitments.
It had signed none of them and released no share, as the rule says. The checker had taken the copy for a prefix of the lost history. It now excuses exactly what was signed between the snapshots and the rollback, and both records pass. [A second model](reviews/strictness-0.5.0.md#the-independent-checker) found that change sound.

Not covered: real browsers, lossy links and separate machines. Only the project's tester withholds single messages, skews clocks and damages files.

## On the final code of 0.5.0

The log and admission changed after that check, and its harness was lost. A model that wrote none of the product extended the older recorder anew, and ran it once at `bf4d4660`, built with `--profile quick`.
**All five promises held, in our ten records and the tester's five. One limit on waits was missed:** a borrower whom another region served waited 5.5 s, where the manual says 5 and the tester fails only at 10. That is a known issue.

Nodes had network namespaces and ext4 images as above. Each fleet got one borrower a second, and for most faults three more whose pages the bank held back until then.

| Scenario | What happened | Faults and steps | Borrowers | Proofs |
|---|---|--:|--:|--:|
| Single faults | Kills, power cuts, pauses, cuts, wipes, rollbacks, a drain and a rotation | 30 | 270 | 270 |
| Outages | Power cuts of all, up to four disks rolled back, `declare-gone`, storms | 11 | 147 | 132 |
| Overload | Crowds of 60 at 18 places, two with a crash | 4 | 370 | 334 |
| Regions | Each of three cut off for about 23 s, and the leader's without power | 5 | 151 | 149 |
| Restores | Two from a backup, and the only holder declared gone. `log recover` took proofs and returning disks' folders, and met a power cut | 7 | 93 | 79 |
| Damage | Flipped bits in labels and batches, of replicas and of `log recover`'s sources | 7 | 121 | 119 |
| Every disk goes back | The notaries' memory stopped the log, which was restored | 2 | 58 | 54 |
| Seats | 3, 5, 7 and 3 seats, with a power cut in the last two changes. Three disks went back to before the first | 10 | 121 | 112 |
| Leases | Notaries and relays came and went, leases ran out, and a registrar was retired | 19 | 154 | 149 |
| Upgrade | From 0.4.0, with faults at every mix of replicas, and then a restore | 21 | 143 | 141 |

Of the 1,539 proofs, 1,029 used TLS 1.3, 206 a relay and 107 the command of 0.4.0. Each verified with the first `trust.json`, showed what the bank had sent, failed when altered in three ways, and had its own signature in the final log.
All 1,761 released shares had their commitments there. `log recover` took back 69 attestations. The other 89 borrowers failed in outages or overlapping faults, in a crowd, with a request that can't be repeated, or with their relay.
**Each of the 65 checks failed on a record that was doctored for it.** Four of them check the harness itself.

**`log recover` on damaged folders** had not been run as a command. With a damaged batch it took what lay before that, named the folder, exited with 1, and still read the next source. With a damaged or missing label it took everything.
A damaged disk that alone held some entries kept them through two more rebuilds, and raised the alarm.

The project's tester did every fault that it has, dealt to five fleets, with `--rate 1 --calm 1500`, and `--mixed` but for the upgrades. That made 91 faults and 1,232 proofs.
About half of the cores or more were idle throughout, so waits were judged. Ours leave out the bank's own delays.

| The longest, in seconds | Limit | Our records | The tester's |
|---|--:|--:|--:|
| Wait of a borrower whom no fault hit | 5 | 2.8 | 3.3 |
| Under one fault | 5 | 3.0 | 3.9 |
| Of a request that is sent once, while a notary was hit | 15 | 3.5 | Kept |
| While a region was lost | 5 | 1.5, with no distances | **5.5** |
| Pause of the log with a quorum | 2 | Not measured | 1.3 |
| From a fault's end until all were ready | 60 | 6.8 | Kept |

### The runs that failed before it

All were at `97b073c2`.

| Run | What failed | Why |
|---|---|---|
| A trial of six scenarios | Three checks | Our errors. We started leased nodes twice, so a registrar outlived its kill, and we looked for "restore" where the message has "Restore" |
| All fifteen fleets at once | Waits, in five fleets: up to 7.0 s, and 13.1 s with a region lost. The five promises held | The load average reached 138. The tester's fleets have since run after ours, with the same limits, load and seeds |
| The same in two waves | The tester's `lose-region`: a POST waited 11.3 s, and "with no fault, 2 of 4 borrowers went to another region". The five promises held | The POST's commitment waited out a cut of 9 s. The other two had chosen their notary during a cut, but the tester counts from the login's end, so that complaint is its error, and is not mended. The run before had it too |

Nothing that bears on regions changed before the last run, so **its better result there is chance:** the cut came 1.7 s later, after that POST had ended.

Not covered: real browsers, lossy links, separate machines, and load near capacity outside the crowds. Our images lay in memory, so their syncs were fast. Nor did we damage a batch just after a power cut, or a kept snapshot, which are known issues.

## The log's simulation

The release's log ran on new seeds, from 700000. The cases `rollbacks` and `restores` passed 1,500 each. **With `--reseats`, 6 of 5,500 failed.** None is traced, so we don't know whether the log or the simulation's checks are at fault. Each run reports its first breach, and none of those was a missing confirmed entry. `log-sim replay SEED --reseats` repeats one.

| Seeds | Complaint |
|---|---|
| 700170, 702832, 703340, 703342 | In the first 1.4 s, a replica's folder is refused: "its log has no voter in this seat" |
| 700291 | One of seven seats stays a learner, while the others serve |
| 701705 | A replica keeps three entries in `lost/`, as ones that may have been confirmed |
