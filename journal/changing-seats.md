# Changing the log's seats

**The problem.** Every certificate repeated the number of seats, so a log of three could never have five. Of three, one dead host and one restart halt the log.
A change had to work under load, keep the first day's `trust.json`, and keep the recovery rule even if the old seats' disks go back to before it.

## Options

Only the last was built. The others were weighed by reading the code, and have no figures.

| Option | For | Against |
|---|---|---|
| A change is an epoch, as a restore is | Its proof already spreads to every caller | A replica restarts when it enters an epoch, all at once, and two epochs share no Raft. That is an outage with a full recovery |
| A roster is all new processes, and joint consensus passes between two disjoint sets | One key for a process's life. The new seats are a quorum whatever the old disks do | Five new hosts and five copies of the log, to add two. A notary that was down knows no new address, and the old hosts have no key with which to tell it. Seat numbers collide in claims, words and status |
| Seats stay in place and hold two keys | Addresses, folders and Raft ids stay. Two hosts and two copies | The old seats can be a majority of the new, so their rollback needs rules of its own |

Keys are read only at a start. The operator is on each host anyway to put the file there, and a restart that hands over was already tested. Swapping the TLS identity
of a running replica would have touched every connection.

The roster is in Raft's list of members, and not looked up in the tree. A testimony must say whether a log has the change even among batches that it hasn't applied, and
it carries that list already. The member's optional address became an enum with a third tag, so all earlier bytes stay.

Keys change before voters do. The first checkpoint of the new roster is then a proof that needs no new signed type, every notary gets it with a receipt, and it exists before
any entry depends on an added seat.

## Wrong guesses, and what failed

- *The new key on the host could be the sign that a change may have happened.* A power cut before the added hosts existed would then wait for seats that never ran.
- *Prefer the log with the later roster.* An uncommitted first step on a deposed leader would beat a longer log. Only the second step, which shows that the first was committed, may rank logs.
- *An old roster that went on unaware can just set its folders aside.* Three empty folders of five leave no quorum, so that needed a restore. They now keep their Raft ids.
- *A leader that hears of a roster can simply make the change again.* The simulation lost entries so, within 30 seeds of `reseat-rollbacks`: a leader of the rolled-back seats did it in the 100 ms before it stopped.
  Now it needs the testimonies of that roster's seats.
- A seat that held its own removal couldn't be elected, though it may be the last holder of an entry, so it refuses that batch. openraft closes its stream when it logs the removal, and with the refusal taken out
  70 seeds still passed. It stays, since that stream runs on another thread.
- *A leaving seat can go by the status that shows its revocation.* That list of seats lags by up to 250 ms, so on real processes two leavers exited as merely revoked. They now go by the roster's proof too.
- The record's index term reused the number of the losses' terms. A restarted replica then refused every session and forked, in 24 of 24 seeds.
