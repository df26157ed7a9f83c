# What no replica can know

Some losses and halts have no fix. Each argument here has one form: two runs look the same to every process that is running, and the right action differs between them.

## Every holder is rolled back, and no notary ran on

In run A the log confirms an entry, everything stops, and every disk goes back to a snapshot from before the entry. In run B everything stops at that snapshot, and stays off for as long. Every byte and every clock is then the same. The log must resume in B, which is a power cut, so it resumes in A.

Noting a `loss` at every outage would keep a lost session from a second commitment. But it would rename the log for every monitor at each power cut, and would save no entry. Only memory elsewhere shows the loss, and each kind stops the log or raises the alarm when it arrives: a notary's checkpoint, a roster's proof, a later disk, an unfinished catch-up, [an archiver](bugs/archiver-let-a-rolled-back-log-go-on.md), a backup, an audit's folder, and `log check` of a proof.

The same holds for a notary that ran on but reaches no replica, or that runs 0.4.0 and keeps no checkpoint: to the replicas that is run B. If all of a checkpoint's signers have left, it looks just like one forged with their discarded keys.

## A restore from a backup, or a declaration for the only holder

No disk that answers has the entry's bytes. The only other choice is to wait for ever, and the log does wait until the root key says otherwise. The loss isn't silent: it gets an entry and a new origin, its sessions get no second commitment, and `log recover` takes entries back from any proof or folder.

## A new log waits for every founder

Four founders with fresh folders and a silent fifth look just like a log that ran, in which two of the four held entries with the fifth and were then rolled back or created anew. Going on would lose entries that an intact disk holds. A founder that never got a batch looks like that too. `declare-gone` is how the operator says which run it is.

## A virtual machine is rolled back or cloned with its memory

The process has the same memory, keys, claims and random state as before, so nothing in it differs from a process that was paused. Its peers see a follower that has gone back, and a leader that ran on sends it the entries again. But a follower that forgets and then meets only voters without the entry is, to all of them, a slow follower that never had it. To be safe against that, every election would have to wait for every seat, and the log would survive no dead leader. A notary that ran on still stops such a log, and a holder that returns knowing the entry to be committed sets its folder aside.

## Replicas of 0.4.0

They recover by the rule in their own program, and a quorum of them needs no answer from an upgraded replica. Refusing to work beside them would rule out the upgrade node by node. They can't read a `loss` entry, so a declaration beside them would let a lost session commit twice. It ends when the last is upgraded.

## A seat that has left holds the only copy

The seat erased its key when it left, which is what makes the old roster harmless. So it can't testify, and waiting for it would never end. The roster's proof stops the log, nothing is erased, and the seat's folder is one of the copies for the restore.

## A backup with entries that were never confirmed raises the alarm

A follower's disk holds a batch. In one run the leader heard a quorum and gave receipts, and in the other it died first. The disk is the same. If the log resumed without that disk and lacks the batch, keeping it is the only safe choice.

An audit after a declaration that lost entries is like that too. Replicas that rewrite history could note a loss to cover it, so the audit fails until the operator moves its folder aside, and its error says so.
