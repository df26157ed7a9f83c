# The root signs each restore

A restore forks the log, so replicas must tell the histories apart, and everyone must know which is the log.

## What 0.4.0 did

`--adopt` once kept the copy's Raft term, and Raft ranked a folder from before the restore above the restored ones. These were compared by argument:

| Option | Why not, or why |
|---|---|
| Raise the term by a fixed step | A second restore from the same backup gets the same term. One mistaken `--adopt` unseats the leader |
| Take the term from the clock | A clock that was ahead at the first restore outranks the second. The old folder still takes part in Raft, with committed entries that clash |
| Name the history by a hash of the copy | Separate runs agree, but so do two restores from one backup, and an operator who botched the first does just that |
| Adopt once, and copy the result | Breaks the released procedure, in silence |
| Let the lowest seat draw a name | Two seats that start a moment apart can each be the lowest, and split the five |
| Each `--adopt` draws a token, and the history is the tokens of a majority | Built. Any two majorities share a seat, so replicas need not agree on one list |

Tokens tell histories apart, but give no order, and [returning disks undid a restore](bugs/returning-disks-undid-a-restore.md). So tokens got a time, hosts [a note](bugs/earlier-hosts-never-hear-of-a-restore.md), and
folders the files `adoption` and `superseded`. That took 590 lines and 19 bugs, and three stayed open: old hosts served after 2.4 s and gave index 6 out twice; one host of an abandoned restore with a fast
clock stopped a healthy log for good; and a stolen key could make a restore up. The mistake was to infer an order that the operator could state. The root key was never considered.

## What replaced it

The root signs a number and a copy. Four choices followed, each settled by argument and then tested.

**When does an epoch end the earlier ones?**

| Option | Why not, or why |
|---|---|
| When it is signed | One mistaken `--adopt`, or a file left on a laptop, stops a healthy log |
| When one replica says that it has begun | A stolen key and a dropped record do the same |
| When a checkpoint is cosigned under its origin | Checkpoints aren't stored, so a restarted replica couldn't show one. And the first receipt would precede the proof |
| **When a majority has signed pledges** | The proof exists before Raft starts, and anyone can check it. It takes under a kilobyte for five seats |

**How does a caller learn a reply's epoch?** A field in the status costs bytes at every poll, and misses a connection that is dialled anew between the status and the append. Wrapping each request breaks
0.4.0 in epoch 0. One unasked frame at the start of a connection costs no round trip, covers every reply, and is left out in epoch 0. A replica reopens when its knowledge changes, so no greeting goes stale.

**Where is it remembered?** The shipped systemd unit makes the key's folder read-only, and a notary has no data folder, so there are several places. One file that is overwritten would let a notary and a replica on one host undo each
other's writes. Each record has a file of its own.

**Do two records with one number halt the log if one never began?** It could have confirmed nothing, so the halt isn't needed for safety. It is kept, because it shows that the count of numbers is broken, before the next
slip forks the log under one number.

**New replica keys for each epoch, or leases,** would also stop old hosts that hear nobody. Keys cost a new enrollment of every seat in an emergency, and lenders would still accept the old ones. Leases need the root online. Neither was built.

**How does a record work only once?** Hosts remember the numbers that they have seen, but new hosts and read-only key folders don't, and the log [went back to the epoch's start](bugs/epoch-adopted-twice.md).

| Option | Why not, or why |
|---|---|
| An expiry | It rests on clocks, and a script is most likely run twice within minutes |
| A nonce in each pledge | It tells two starts apart, but only for a caller that saw the first. New hosts would serve |
| Fresh keys for each epoch | Keys are copied to new hosts along with the file |
| The nonces of running replicas, as in the word | Every replica would have to run while the root signs, and one restart would void the record |
| A nonce from the one host that describes the copy | It keeps the steps. But the others could adopt again, and the refused seat would count as a disk that went back |
| **A nonce from each folder, tied to its file's inode** | Built. It needs only the data folder to be writable. `--describe` now runs on every host, and a seat that wasn't described joins empty |

What is left is to put back, on every seat, a disk's snapshot from after `--describe` or a backup from after `--adopt`. Then all holders have gone back, which no rule can notice. The tree does get [a new origin](origins.md).

## Wrong guesses

- A replica that had adopted a rival record set its folder aside. It had met its own record before the other had begun, when it was no rival yet, and never looked again.
- An adopted folder told the operator's survey its epoch's number before that had begun. The survey took the others for an earlier epoch, so after a mistaken `--adopt` and a power cut no word could be given.
- In 0.4.0, a replica without a leader sent greetings of its own to look for other histories. Those shared Raft's connections and had a shorter time limit, so it reads the answers to the usual ones.

## Costs and checks

A restore needs the root key, and three commands in place of one. Nodes of 0.4.0 can't talk to a restored log.
Dropping that release's notes and order altogether was a mistake, which [the review](reviews/epochs.md) undid.
The code is no shorter: ranking went, and memory, pledges and the operator's checks came.

Five replicas and two notaries of 0.4.0 were upgraded one at a time under a borrower of 0.4.0, once plain and once after 0.4.0 had restored them: 75 and 67 proofs, none failed, all found afterwards and after a signed restore. That log served 0.9 s after its start.
