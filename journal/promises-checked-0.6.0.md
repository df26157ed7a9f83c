# The promises checked again, for release 0.6.0

A model that wrote none of the product broke fleets under load at `2cd95ff0`, and held the records against [the promises](../docs/spec/promises.md). [Earlier releases' checks](promises-checked.md) have their own page.

**All five promises held in the five records, with 10,145 proofs, and 10,000 new seeds of the log's simulation passed. Two of the five runs still exited with 1,** because 15 borrowers waited 5.0 to 9.0 s where the limit is 5. **An earlier trial also failed a check of promise 5:** a burst met no refusal. [A sixth record](#on-the-last-code), of later code on a busy machine, kept the five promises and missed the limit on waits 237 times. [Each failure](#the-failures) is traced below. No limit, seed or workload was changed after a run, and every run that was started is listed.

## What is promised, and what looked

The list comes from the project's brief, and from `security.md`, `promises.md`, `log.md`, `posts.md` and `log-archive.md`.

The fault tester already had POSTs, templates of version 4 and the archive, but only one tenant. It now has `--tenants`, whose default leaves other runs as they were. With 36, the busiest had 1,533 of the longest run's borrowers, and the quietest 58.

`tools/faults/recheck.py` is a second checker, which shares no code with the tester but reads its record. Each of its 12 checks also ran on a doctored copy of each record, and noticed.

| Promise | The second checker requires | Cases in the longest run |
|---|---|--:|
| 1. A share leaves only after its commitment is logged | The commitment lies in the log before every entry that was sent after the share left. The tester has no such check | 7,689 |
| 1. Withholding gains nothing | No share and no entry, or no attestation | 540 |
| 2. One order on every replica | Equal logs | 5 |
| 2. A returned attestation is saved | It is at its index. If every disk was lost, it may be recovered with that index | 7,498 |
| 2. So is any confirmed entry | The same, unless the archive lacked it | 48,065 |
| 3. One commitment a session | One commitment, at most one attestation, and one digest | 87,888 |
| 3. Nothing is resumed | No id, offer, public share or client random twice | 78,970 |
| 3. A POST is sent once | The bank got it once, and a failure advises `check_outcome` | 1,425 |
| 4. Proofs verify offline, and altered ones don't | `blindnotary verify` shows the bank's balance under the first `trust.json`, and refuses one flipped bit | 7,494 |
| 5. A refusal has a hint | | 13,244 |
| 5. No bank waits 30 s, and no borrower hangs | | 8,965 |
| Usage is counted by tenant | A notary's `attested` line names the ticket's tenant | 7,493 |

Only the tester checks the time limits, the keys' rotation, the loss of at most 5 s from the archive, PINs, and that borrowers obey hints.

## The records

Each is `faults run --tenants 36`, in a release build, with times judged, and with five replicas whose folders were on one disk. Four borrowers came a second, or eight with `--mixed`.

| Run | Further flags | Faults | Borrowers | Proofs | Of version 4 | POSTs | Promises 1 to 5 | Time limits | Exit |
|---|---|--:|--:|--:|--:|--:|---|---|--:|
| Every fault | `--seed 7100001 --slow --mixed` | 88 | 8,965 | 7,494 | 1,475 | 1,425 | Kept | **11 waits** | 1 |
| Every disk | `--seed 7100002 --mixed --s3 --only lose-every-disk --rounds 3` | 3 | 500 | 444 | 101 | 90 | Kept | Kept | 0 |
| Storms | `--seed 7100003 --mixed --only storm --rounds 5` | 5 | 820 | 723 | 152 | 142 | Kept | Kept | 0 |
| Regions | `--seed 7100004 --mixed --notaries 6 --distances a:b=80,b:c=150,a:c=200 --only kill-notary,kill-leader,pause-leader,cut-leader-both,old-disk-minority,lose-region,lose-every-disk` | 7 | 1,513 | 1,398 | 281 | 272 | Kept | **4 waits** | 1 |
| Upgrades | `--seed 7100005 --previous 0.5.0/blindnotary --only upgrade,upgrade-notaries` | 2 | 104 | 86 | 22 | 20 | Kept | Kept | 0 |

The second checker passed all five. In the upgrades, borrowers of 0.5.0 made another 370 proofs, and none failed.

The first run had 20 cores of a 32-core EPYC virtual machine, of which 5 were busy on average and 14 at most. The others ran beside it in turn, on the other 12, with 4 busy on average and 9 at most. For its first three and a half minutes, the simulation filled those 12.

| In the longest run | Limit | Median | p99 | Longest |
|---|--:|--:|--:|--:|
| Wait of 3,210 borrowers whom no fault hit, in s | 5 | 1.22 | 2.52 | **8.96** |
| Of 346 who lost their notary | 5 | 1.57 | 3.69 | 4.87 |
| Of 287 during an election | 5 | 1.44 | 4.30 | **5.37** |
| Pause of the log at 23 changes of leader | 2 | 0.80 | | 1.59 |
| From a lost POST's last step to its error | 10 | 0.08 | | 9.48 |
| From dialling the bank to the request or the hang-up | 30 | | | 28.03 |

Of its borrowers, 507 withheld a message, and 631 of a crowd were refused. Another 333 failed: 329 in or just after an outage or a storm, and three POSTs and a PIN with their notary.

Every disk was lost five times. The archive lacked at most the last 0.5 s, and `log recover` took back all 20 attestations that borrowers held and it lacked. It also lacked 97 commitments, the tester's own among them. Those that no proof had are gone, as [the promise allows](../docs/spec/promises.md#when-every-disk-is-lost).

## The failures

**1. A backlog after all notaries were restarted at once: 10 waits of 5.0 to 9.0 s (open).** After a restore, the tester stops every notary, and starts none until all have drained. One drained for 42 s, since it served two borrowers on 1 Mbit/s. Their sessions predated the restore, so they could only end in `log_unavailable`.
Meanwhile 339 borrowers gathered. The ten came, or ended their logins, within 4.3 s of the notaries' return, and were refused as `over_share` up to ten times while that backlog took the seats. The tester excuses an outage, but only 2 s of its aftermath, and none of a drain's. An operator whose notaries each restart by themselves should have a far smaller backlog.

**2. An election while the quorum needed a slow disk: one wait of 5.4 s ([since fixed](bugs/claims-held-up-heartbeats.md)).** In `slow-disk-follower`, two replicas are killed, and a third takes 200 ms a sync. Just after the two came back, and before they could vote, the slow one applied nothing for 0.8 s. The log paused for that long, and then for 1.6 s, in which the slow replica was elected.
The leader logged neither a hand-over nor a step down, so its lease of 450 ms most likely lapsed. We didn't find what the slow replica did in those 0.8 s. One POST that was left open sat out both pauses, between its proof and its attestation.

**3. A lost region: four waits of 5.0 to 6.6 s (known).** Each borrower spent 1.9 to 3.0 s in the region that was cut off, and then 3.1 to 3.6 s on a session in another. [The known issues](../docs/known-issues.md#lost-proofs-and-long-waits) have it.

**4. A burst met no refusal, in a trial (open).** In `full-links` at `--rate 1`, 60 borrowers came at once to three notaries of 107 Mbit/s each. All were admitted within 3 s, and all had proofs within 24 s. Four other borrowers, of the kinds that the check judges, then waited 11 to 14 s.
Since `86e0466b`, `cluster up` gives its notaries a `bandwidth_mbit` of 1,000,000, where 0.5.0's had none. So this fault now tests a rate that is far too high, with which a notary starts a whole burst before it can see that its link is full. We left the fault as it is.

Three controls ran that fault alone at `2cd95ff0`, side by side on four cores each, with `--seed 7100902 --rate 1 --mixed`. A script around the program changed the setting. All exited with 0, so **the first didn't repeat the failure,** though it too admitted the whole burst at once.

| `bandwidth_mbit` | Of the 60, admitted within 3 s | Refusals | Longest that a bank waited, s | Other borrowers' median and longest wait, s |
|---|--:|--:|--:|--:|
| 1,000,000, in the trial | 60 | **0** | 14.2 | 9.4, 13.9 |
| 1,000,000 | 60 | 31 | 21.7 | 8.4, 20.6 |
| None | 30 | 106 | 20.0 | 10.9, 22.2 |
| 107, the truth | 11 | 141 | 7.3 | 3.0, 10.3 |

The 28.03 s of the longest run came from the same fault, so that promise has little to spare when the setting is wrong.

## On the last code

`ef3d049a` then changed two errors' messages, one of them in the archive's reader. So one more record was made at `27118f60`, with `--seed 7100006 --short --mixed --s3 --tenants 36` on 16 cores: 22 faults, 2,528 borrowers, 1,630 proofs and 290 POSTs.
Both checkers found all five promises kept. **It exited with 1, for 237 waits of up to 15 s.**

We started it beside a build that filled all 32 cores for its first 150 s, at load averages of 46 to 81. That was our mistake, since the limits apply only while cores are idle. Every long wait began in that time. Of the 434 timed borrowers who came afterwards, none waited over 3.2 s. We didn't run it again.

## Also seen

- **`log recover` takes proofs one at a time.** 468 took about 80 s across three regions. At that pace, one minute's proofs of a fleet that makes 1,000 a second would take three hours.
- **A restore costs the POSTs that are under way.** The three restores of one run cost 16, each advised to check its outcome. That follows from the rule that the log takes no id from before a restore, but the known issues didn't name it.

## The log's simulation

These ran at `7ed41d1b`. Its log, log client and simulation are those of `2cd95ff0`. Of the code that they use, only the rationing of log lines in `net` changed afterwards.

| `log-sim run` | Passed | Failed | Exit |
|---|--:|--:|--:|
| `--from 7100000 --seeds 2500 --tangled` | 2,500 | 0 | 0 |
| `--from 7102500 --seeds 6000` | 6,000 | 0 | 0 |
| `--from 7108500 --seeds 1500 --reseats` | 1,500 | 0 | 0 |

## The trials before

All had `--rate 1 --untimed`, at load averages of 30 to 140. The last three had `--tenants 36`, and ran `7ed41d1b` with that option added.

| Seed | Faults | Proofs | Exit | The second checker |
|---|---|--:|--:|---|
| 7100900 | `kill-notary-at-release,lose-every-disk`, on an earlier build | 51 | 0 | Failed, on two fields that this older record lacks. One is the list of commitments on the destroyed disks, without which it blamed a share that left 0.1 s before the loss |
| 7100901 | `kill-notary-at-release,crowd,lose-every-disk,restore,clock-jump` | 171 | 0 | Passed |
| 7100902 | All 88, with `--slow --mixed --calm 500` | 1,431 | **1**, the fourth failure | Passed |
| 7100903 | Both upgrades | 15 | 0 | Passed |

## Not covered

Separate machines, real power cuts, lossy links, browsers, and load near capacity outside the crowds. All borrowers had one address, and nothing judged whether tenants' shares were fair. No POST had `renew` or an approval screen, and none was a template's. The templates of version 4 read JSON only. The one of two requests doesn't call its link `unique`, so its proofs were checked as genuine, and not as valid. No archive's store lied or stalled.
