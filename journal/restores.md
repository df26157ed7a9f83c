# A restore begins a new history

`--adopt` used to keep the copy's Raft term and ids. Raft then ranked a folder from before the restore above the restored
ones, since its term was higher. The replicas must tell the two apart, although each runs `--adopt` alone.

| Option | Why not, or why |
|---|---|
| Raise the term by a fixed step | A second restore from the same backup gets the same term. One mistaken `--adopt` unseats the leader |
| Take the term from the clock | A clock that was ahead at the first restore outranks the second. The old folder still takes part in Raft, with committed entries that clash |
| Name the history by a hash of the copy | Separate runs agree, but so do two restores from one backup, and an operator who botched the first does just that |
| Adopt once, and copy the result | Breaks the released procedure, in silence |
| Let the lowest seat draw a name | Two seats that start a moment apart can each be the lowest, and split the five. Mending that needs a consensus of its own |
| **Each `--adopt` draws a token, and the history is the tokens of a majority** | Chosen. Any two majorities share a seat, so replicas compare their lists and need not agree on one |

These were compared by argument, and only the last was built. No order lets a history displace another, though [the earlier one waits](bugs/returning-disks-undid-a-restore.md). Whichever has a serving quorum
wins, and the others' folders are set aside. That one rule covers a straggler, an old backup and a mistaken `--adopt`.
One serving replica's word is not enough, since it may have been paused through the restore.

Each host also [notes its last `--adopt`](bugs/earlier-hosts-never-hear-of-a-restore.md) outside the data folder.

A replica's history is fixed while it runs. To take another, it closes its folder, writes the label and opens it again.

**Costs.** Every seat must adopt the same copy; 0.3.0 let each adopt its own. A backup from before a restore is worth no
more than an empty disk. A restored log refuses replicas of 0.3.0, and its requests carry about 60 bytes more. A restore
waits 2 s for a seat that doesn't answer. Logs that 0.3.0 restored have no mark of that, so discard their earlier backups.

**A wrong turn.** At first a replica without a leader sent greetings of its own to look for other histories. Those share
Raft's connections and had a shorter time limit, so it now reads the answers to the usual greetings.
