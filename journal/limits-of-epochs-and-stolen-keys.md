# What epochs and revocations leave open

Each case has a `known_issue_` test. The first group has no fix, by the argument that two runs look the same to everyone who is asked, and call for different answers.

## No fix

**Hosts that never heard of a restore, a change of seats or their retirement.** They hold the same bytes as in a run where none of it happened, and so does a caller who hasn't heard either. There they must serve. Waiting longer for silent addresses only moves the limit, and treating silence as an error would fail every command while one replica is down. Only a permit that expires would tell the runs apart, and the offline root would have to renew it for the log to run at all. The first witness of the later history stops those hosts.

**A rehearsal with the real root key.** It yields the very record and pledges of a true restore onto new hosts, whose purpose is to end the old ones. Only the operator knows which was meant, and `replica --compare` tests a backup without signing anything.

**An unused record with the number of an epoch that began.** A command that signed a record doesn't see it begin. So to its holder an unused one looks like one whose hosts now serve a fork. Ignoring it would let that fork run in silence. The halt deletes nothing.

**A proof that was forged inside the lost interval.** It has the signatures of an honest lost proof, and the log that could tell them apart is what was lost. Revoking the key as compromised refuses both.

**A lender with an old trust file.** Verifying needs no network, so the same file and proof give the same verdict. The hour in which retired keys still count is the allowance for clocks, and a thief chooses the session's date.

**A thief who signs while the notary is down.** To a notary without a disk, the thief's key looks like one of its own earlier process. We worked through keeping a count in a file. A folder that is deployed anew from an image, or comes back from a backup, would then raise the same alarm, and its advice voids honest proofs. So an ordinary fault and a theft still look the same.

**A stolen registrar's key or workload credential.** Its holder does just what an honest new process does.

## Left as they are, since the fix costs more

**Pledges don't expire.** An expiry needs a clock, and a proof that an epoch began must count years later. A seat could instead sign a second time once it has seen a majority, but those signatures can be kept and joined in the same way.

**Shrinking away from two dead seats of five.** Each restart is a third seat down, after which the log waits for all five sooner than risk an entry. `safe-to-stop` refuses it. Loading the new key without a restart would avoid it. `known_issue_one_dead_replica_and_one_restart_halt_a_log_of_three` shows the wait.

## Possible, and not done

Only the designs were thought through. All but the second were built later: see [signed requests](signed-requests.md).

- **A stolen replica key logs commitments in a notary's name.** Having the notary sign forwarded requests stops a follower, but a thief who leads writes batches directly. Each commitment and retirement would need the notary's signature in its batch, checked by every replica. That is a new format of batches, and one more signature a session.
- **A stolen replica key halts the log.** Raft believes a leader. Ending that takes Byzantine agreement, which with five seats bears one fault instead of two.
- **A late registration passes for a thief's.** A registration would have to name the count of keys before it.
- **`log list` takes no registrar's name.** The index has only hashes of whole names.
