# Notaries sign their requests to the log

**The problem.** A commitment and a retirement bore no signature of their notary. The leader took a follower's word for who had sent one, and followers took the leader's. So [one stolen replica key](bugs/replica-key-spoke-for-notaries.md) could log either in any notary's name.

## The design

A notary signs each commitment and retirement with its identity key. An operator signs the retirements that it asks for. The signature travels in Raft's batch, and every replica checks it when it judges the entry.

Old notaries run for days beside new ones, so the judge must know who has to sign. That is *the notaries whose latest registered key is strict*. A strict key's certificate has the same bytes as any other, but is signed under the label `signing key v2`.

| Concern | Answer |
|---|---|
| A thief strips or adds the mark | It is inside the notary's signature |
| Replays | The log holds one entry for a session or key. A replayed lax registration is a repeat, and doesn't become the latest |
| Stored logs | They have no strict key, so their batches get the verdicts that they got. No leaf, index or snapshot changes its format |
| Mixed replicas | A batch with signatures is a new kind, which an old replica can't read, so it stalls and never judges otherwise. The leader takes no first strict key while an old replica serves, and leaves out signatures that no rule needs until every seat is new |
| Leased notaries | They are found by node id, which a renewal keeps |
| `log recover` | Recovered entries have the root's signature. Salvaged batches are judged with their signatures, unless damage hides the notary's key |

## What else was considered

- **Signing only forwarded requests** stops a follower, and not a thief who leads.
- **A new entry by which a notary vows to sign for good.** This was the first plan. But the fault `upgrade-notaries` takes notaries back to the previous release, as an operator would after a bad upgrade, and each would have been locked out. With the mark on the key, going back is the notary's own signed act.
- **A mark in the session id** needs no state, but covers no retirement.
- **A row in the index for each notary's latest key.** The catalog records each sealed file's length, so an old segment could no longer have been mended. The lookup searches the existing counts instead, and is cached.
- **The signature in the leaf.** Only this would let a replica or an auditor check entries that it copies. It adds 64 bytes to a session's 300 for good, and a catch-up, which copies over half a million entries a second, would have to verify them. It wasn't built.

## Snapshots

A follower doesn't judge the entries under a snapshot, so a thief who leads could have gone round the rule. A replica now refuses a snapshot if a majority of seats have caught up since their start and lack its tree, and none but the sender has it. Asking for a second holder outright would halt an honest log whose only intact disk is the leader's. The first version waited for a dead seat's answer, and the simulation's case `far-straggler` missed its time limit, so only live seats are asked. [A gap remains](bugs/stolen-replica-key.md) while too few seats can answer.

## Cost

- A session takes one more signature on its notary and one more check on each replica, which doubles the log's signature work. Its batch grows by about 100 bytes, until Raft purges it. Throughput wasn't measured.
- A new notary admits nobody until the replicas are upgraded, and these can't go back.
- Earlier programs take a strict key's signature for invalid. Lenders upgrade first anyway. Auditors must too, and an earlier `keys rotate` can't retire a new notary's key.
- After a restore from a backup without a notary's strict key, that notary is lax until it notices the loss, within seconds. A thief who holds a lax registration that the log lacks can lift the rule until the next rotation, which raises the notary's alarm.
