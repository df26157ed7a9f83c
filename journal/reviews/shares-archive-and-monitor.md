# Tenants' shares, the archive and the monitor: a model's review

By a model that wrote none of it. It covers [the fleet's shares](../fleet-wide-shares.md), [the archive](../archive.md), [the monitor](../log-monitor.md), and the fault tests that changed since e1962b7b. The findings describe the code at 954a2f7c.

Nothing was built, and none of the product's tests was run. *Confirmed* means that a slightly earlier development build showed it on a local fleet of five replicas. The rest was only read.

## Findings

### Medium: a fork of the whole log reads as one bad replica (confirmed)

`Sources::contradicting` gives the first replica that differs. With all five on another history, the finding was "127.0.0.1:18497 gives another hash". The specification said to replace the replica if the finding names only one, which it always does. That sentence is corrected. The finding should name them all.

### Medium: one notary, or one ticket, can put a tenant behind a whole flood (read)

Being heavy is the first key of the line and of the threads, and the leader adds up reports without weighing them.

- A dishonest notary reports 65,535 newcomers of its victim. It also reports sessions of made-up tenants, which lifts the share above the tenant that really floods. Every honest notary that is full then serves the flood first. The victim is starved, where the specification says delayed.
- `Admission::ask` counts each hello without a place, even one that hangs up, and before addresses and tickets are told apart. So one borrower at a full notary can make its own tenant heavy everywhere, and can feign the flood that this needs.

The smallest fix for both is to add a bounded penalty to a heavy tenant's turn.

### Medium: a few slow readers close a notary to their whole tenant (read)

At the default setting, the plateau trusts 20 downloads. A few more than that, each from its own address and reading 40 KB a second, keep out every other borrower of their tenant. With one tenant that is everyone. No fast download can start and lift the limit, and `load` doesn't count it, so hellos are held for up to 8 s. Admitting one download every few seconds, from an address with nothing under way, would end it.

### Low

- **An audit passes a damaged archive (confirmed).** With a piece removed, so that a restore got 9 of 21 entries, `log audit --archive` said that the log is in order, exited with 0, and didn't mention the archive. `--compare` reported the damage, and `log backup --check` mended it.
- **A tenant can hide a flood (read).** Hellos with a place count only when they are served. If the flooding tenant's all have one, the margin of 1.5 is never reached and tenants only take turns. `divide`'s comment says that this gains nothing.
- **Heavy tenants can starve (read).** The journal says that the others ask for less than is served. They may each ask for a share and a standard deviation, and only 1,024 tenants can be heavy.
- **Replicas learn each tenant's volume in a flood (read).** A tag is an unsalted hash of a name that can be guessed.
- **One replica can stall the archiver (read).** A step that crosses a segment's end has no limit as a whole, and takes any number of short answers. The monitor would report the stall.
- **A store can choose among one epoch's histories (read),** by the unsigned term. That is no more than hiding the later one. It can also change the time that `--describe` prints, so the guide now says to compare the count with the monitor's.

## The changed tests

| Change | Verdict |
|---|---|
| `full_links_stay_full…` | **Eased**, though it hides no regression. With its seed the limit moved from 125 s to about 135, and may move to 165. The old limit was about 3 s *before* the computed clearing. With four seeds, both builds were calm 1 to 5 s before it. Begin 3 s earlier, and bound the clearing |
| A silent region's ten seconds | Stricter. It was an expected failure, and has the same limit and seeds |
| The notary's link tests | Stricter. One expected failure must now pass, and two tests are new |
| `an_audit_that_is_cut_off…` | As strict. The second history is longer, and the assertions are the same |
| `log-sim` | Only a feature of a dependency changed |
| `was_among_the_lost` | **Too wide**, in any run with a disaster. The release has no latest time, so a share that left without a commitment during or after the restore is excused. Only the outage's first 2 to 3 s are noted as having no quorum. Require a release by the disaster's time, and note the whole outage |
| `Disaster::took` | **A little too wide.** It also excuses an entry that the restored log confirmed, for a session from before. Exempt only receipts from before the restore. `kept` is the product's word, but the limit of 5 s holds it |
| A restore and restart as a storm | Sound. It covers only the new fault, until the fleet is healthy. So nothing but the wait for health bounds that time |
| `counts_as` | As strict. A recovered entry counts as a duplicate too, and the confirmed entries that the archive had must keep their places |

## What was mended

By another model, after the review. The changes to the fault tester have had no second reader.

| Finding | Now |
|---|---|
| An audit passes a damaged archive | Both kinds of audit fail and name the object, for damage in any history. The monitor had reported only a stall, and only while the damage left the archive behind the log. It now counts a damaged archive as unread and names the damage, but still holds the replicas to what is left of it |
| A fork reads as one bad replica | The finding names every replica that differs, and counts the seats that don't, since a silent replica is on neither side. The audit's own comparison of heads had the same fault |
| One replica can stall the archiver | Each question for a hash or for 4,096 entries has a limit: 2 s in a short step, even one that ends a segment, and otherwise 60 s |
| `was_among_the_lost` | The commitment must be sent by the disaster's time. The share may leave up to 1 s later, since a receipt can be on its way when the replicas stop. The whole outage, up to the restore, is noted as having no quorum |
| `Disaster::took` | It exempts only receipts from before the restore, in every check that uses it |

With these checks, `lose-every-disk` kept all five promises with seeds 1, 2 and 3, on SeaweedFS. The machine was overloaded, so failover times weren't judged.

What remains of the findings about the archive is among [the open bugs](../bugs/README.md#the-log).

## What held

- **The prepared verifier** accepts what `verify_strict` does. It hashes the same bytes, wants a reduced scalar and a key of large order, and compares the canonical encoding of the same point. Its teeth span 259 bits. A library's batch would not do, for the reason in its comment. `curve25519-dalek`'s `EdwardsBasepointTable` could replace the comb, at 30 KB a key; its speed wasn't measured.
- **`verify_familiar`** hashes a key and a signature of fixed lengths before the message, and remembers only successes.
- **The leader's counts** are bounded at 65,536 tenants and four sorts a second. No report is sent while a replica is of 0.5.0.
- **Pieces** are deleted by one order, and only behind a whole piece that was checked. Two archivers on one folder left a whole archive. No way was found for a store or one key to change an entry.
- **A store that hid a later epoch** was caught by `restore`, and by an audit of the running log.
- **The outside signer** worked through OpenSSL, and a signature by another key was refused.
- **Passing over a dead region** only lowers an address's rank.

## The guide, followed

With an archiver and a monitor running, three proofs were made and every replica's folder was deleted. The log was restored from a copy of the archive that had only the first proof. `log recover` took the second from the archive and the third from its file. All three then passed `log check`, and a new proof and an audit passed too. The monitor followed the new origin.

No step failed. The guide didn't say what to do with the monitor's folder or its finding, and "a folder" in step 2 could mean the archive. Both are corrected. Step 3 can't be repeated as it stands, but its error says what to do.

## Not read or tried

The archive's `store`, `layout` and `prefix`; S3; an archive with a full segment; `--archive-only`; the witnesses and the submitter; the audit's mirror and parallel reading; the chart and the units; and a fleet with real 0.5.0 replicas.

## The second that a share was allowed

A share whose commitment the restored log lacked was excused if it left at most 1 s after the disks were lost. That stood in for "its receipt was on its way", so a starved notary could break it, and a share that was never logged could pass it.

The tester now reads the killed replicas' folders before it deletes them. Such a share is excused only if a quorum of them had its commitment, beyond the archive's end, and it left before the restored log started. The other conditions are as they were.

One case fell under the old check alone: a commitment that reached a quorum but got no receipt, whose share leaves later than 1 s and before the restore. A notary can't tell that from a commitment sent just after the loss, and a share for one of those is caught as a release without a quorum.
