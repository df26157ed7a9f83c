# The folder of an abandoned restore halted a healthy log

What this page leaves open ended when each restore became a numbered epoch that the root signs. The test is now `a_host_from_an_abandoned_restore_is_turned_away_by_the_one_that_followed`.

**Found by** a model that tested [the last fix for returning disks](returning-disks-undid-a-restore.md), which caused it. Two runs of two showed it.

**How it showed.** The operator restores with clocks that are two hours ahead, sets them right, and restores the same backup again on four hosts. When
the fifth returned with the first restore's folder, all five stopped serving.

**Cause.** Two restores of one copy were ordered by their wall clocks alone.

**Fix.** A host [notes its last `--adopt`](earlier-hosts-never-hear-of-a-restore.md), and its next token is at least a millisecond later. Any two restores
share a seat, and two tokens of a seat that are so close decide the order. The medians would not do: a second restore on the three seats with the
earliest tokens has the earlier median.

**What is left.** If the second restore runs on other hosts, the clocks still decide. Four replicas then serve one history, and a fifth holds a restore
from the same copy with a later date. That is just what they would see if theirs were the abandoned one, and had come back. To serve on would then lose
confirmed entries, so they wait, and the guide has the way out.

| Considered | Why not |
|---|---|
| One seat's word never stops a serving quorum | Four old folders that start seconds before the fifth are such a quorum |
| Disbelieve a date in the future | It helps only until that date, and hosts that return from snapshots may have clocks that are behind |
| Disbelieve a date through which this history served | A majority that was only cut off has served through it too |

One mistaken `--adopt` stops nobody, since a history begins only with a majority of them.

**Tests,** in `crates/log/tests/cluster/histories.rs`. `the_folder_of_an_abandoned_restore_halts_nothing_though_its_clocks_were_ahead` fails without the fix.
What is left is `known_issue_an_abandoned_restore_whose_clocks_were_ahead_halts_a_log_on_other_hosts`.
