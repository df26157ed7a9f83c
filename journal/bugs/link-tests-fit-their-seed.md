# The link's window worked only on its tests' seed

The window was deleted, and [is back](../link-discovery-restored.md) with these faults.

**Found by** a model that reran the link's tests on other seeds. [link-window.md](../link-window.md) lists the symptoms.

**How it showed.** Without `bandwidth_mbit`, seeds 1 to 40 gave 37 failures, and in 12 of them a dozen slow borrowers passed for a full link. Borrowers who gave up slow downloads kept most of their tenant out. A flood on 5 Mbit/s finished no session.

**The attempt below was undone.** A model that tested it on real processes found that 16 borrowers at 0.35 Mbit/s then closed an idle notary to their
tenant: 7 of 8 fast ones failed, who had taken a second each. That is plain use, and worse than what it mended. Commits 3652c16c and 2d67c4c0 have its
code and its tests. The suspect is the least pace of 0.4 Mbit/s, since a notary keeps downloads down to 0.26.

## Causes, and what we tried

| Cause | Fix |
|---|---|
| A crowd's pace was compared only with an earlier crowd's, whose borrowers may have been faster | The oldest downloads must also have fallen from their own pace. If they have fallen far, the verdict comes sooner |
| A slow download's pace came from one acknowledgement of 128 KiB | It spans four, or a second. A drained link is measured over ten |
| Any download that was given up counted as a loss | Only one that had stalled does |
| A probe started every 8 s, but a session takes 10 s of 5 Mbit/s | The gap doubles, up to 32 s, while the link can't afford it |
| If nobody had acknowledged anything for 1 s, six more started. On 5 Mbit/s the first acknowledgement takes longer | One more starts each second |
| Real TCP shares a full link unevenly, so most downloads were outrun and passed for slow borrowers. Only real processes showed this | Beyond seven, the delivered rate must give every download 0.4 Mbit/s. Small tenants are exempt, so that trickling downloads can't shut them out |
| A link that had slowed kept its old rate for many seconds, and got a window of 95 at 20 Mbit/s | While the window is filled, the rate is at most twice the last sample |
| A sick link's seconds without an acknowledgement didn't count, and a bunch of them cleared it | They count, and slow acknowledgements are discounted |

## Wrong guesses

- Measuring a drained link by the bytes that arrived, and not by paces. Goodput fell to between 8 and 80%.
- Capping the rate by the sum of the paces while they are low. Borrowers of mixed speeds then filled 85% of the link.
- That a download's own slowdown could replace the earlier crowd. On a fast link a download ends before the crowd has grown much, so no mechanism was deleted.

## What it left

- On seeds 101 to 140, which we didn't tune on, 11 runs still failed, most by a few percent. That was before the last change for uneven sharing. After it, seeds 201 to 220 gave 4, leaving out the slowest tests.
- On real processes, 24 borrowers within 20 s still stall a link of 5 Mbit/s. After 220 s, 17 sessions had missed the handshake's deadline and one borrower had a proof. A session seems to need more than 0.4 Mbit/s, since borrowers at 0.6 miss that deadline too.
- A flood's first sessions take about 31 s on 20 Mbit/s, where they took 48. The limit is 25.
- Borrowers who stop reading and then leave still narrow their tenant's window, and the notary's load says so to all.

An earlier state of these changes ran on real processes, beside the old program on a machine whose load was 100 to 200, and whose log often stalled. A burst of 30 on 20 Mbit/s failed nobody, against 9 of 37. Of 96 borrowers at 1 Mbit/s, 5 failed, against 22. At 100 Mbit/s the stalls hid any difference.

**Cost.** On a link that has been found full and delivers under 19 Mbit/s, a probe can wait 32 s and not 8.

**Tests.** `crates/notary/src/admission/link_tests.rs` now runs nine seeds, or two where hundreds of downloads make it slow. `LINK_SEEDS=100..200` names others. Three of its expected failures are plain tests now. The two tests of recovery from a burst stop judging if chance arrivals fill the link again, as they do at second 55 of seed 5.
