# Notaries remember what the disks forget

**The problem.** If every holder of an entry goes back to a snapshot, the replicas agree on a shorter log and go on. The tree forks under its
origin, and a session can get a second commitment. That was listed as having no fix. [A review](reviews/clocks-and-origins.md) pointed out that a
notary which ran on still holds a quorum's signatures on the lost tree.

| Option | Cost | Verdict |
|---|---|---|
| A lock outside the replicas, as Sunlight has | A round trip for each receipt, and one more service | No |
| The tree's size and hash in every append | 40 bytes an append | An idle notary shows nothing, and a follower could still hand out the receipt |
| The signed checkpoint on each new connection | About 700 bytes a connection | My first plan. But two of five that held nothing can run on, connections and all, and one of them can be elected |
| The signed checkpoint in each term and after each failed call, to any replica that has led | The same bytes, once an election | Chosen |
| Also keep it on the notary's disk | A write for each receipt, or a stale file | Not built. It would cover a power cut that takes the notaries too. Notaries have no state today |

None of the costs was measured; they follow from the messages.

## What it took

- **No false alarm.** A size or a hash alone can't tell a loss from lag. A replica judges only after it has applied a batch that was begun after it
  saw the checkpoint. A deposed leader can't commit one, and gets it from its successor.
- **No round trip.** After an ordinary election every notary is ahead of the new leader's ledger. To hold its appends until the verdict would cost a
  commit. So the appends go on, and only the leader's *signature* waits. The verdict's batch is no later than theirs.
- **No verdict travels.** Replicas pass on the checkpoint, and the file keeps only that. So the halt ends by itself if the later disks come back.
- **Retries go to the last leader** without a new poll. A first version forgot, at a failed poll, that the replica had led. Had the same one won again,
  a waiting append could have overtaken the checkpoint. Found by reading.
- **Raft goes on** in a halted log, so that followers can judge. Log time then moves past the lost entries, which is why the remedy has `--since`.

## Hosts that have heard nothing of a restore

This memory doesn't narrow that limit. A caller with a checkpoint of the new epoch already has that epoch's proof, which stops old hosts. A caller
without one holds only checkpoints that they contain.
