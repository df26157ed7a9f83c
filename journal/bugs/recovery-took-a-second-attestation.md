# `log recover` took an attestation that the log had refused

**Found by** the model that [kept a second commitment out](recovery-took-a-second-commitment.md), which judged that this had no fix.

**How it showed.** A notary gave a proof, and then sent the log another digest for that session, with its signature. The log refused both, but they stayed in a batch. Damage wiped out the first two entries. After a restore the command logged the second two, and the true proof could never be recovered.

**Cause.** Behind a gap, a signature was taken as a sign that the log had accepted the entry. A notary can sign anything. There were two more ways to the same end: a second attestation with the same digest and another key digest, and a second commitment that lay in the damaged batch itself.

**Fix.** Behind a gap, an entry of a session that the gap may have held counts only if the replica saw the log take it. As it applies batches, a replica notes in the file `unrefused` the latest run of them in which the log refused nothing. Any other such entry is left to a proof or to a sound copy, and the command exits with 1. An honest commitment without an attestation now comes back too.

**Wrong guesses, and what was rejected.** The refused pair is byte for byte an honest one, so the journal alone can't tell. But the replica knew the verdict, and had only failed to write it down. Leaving out every doubtful entry would have cost each damaged folder the sessions that were under way. The file `seen` lags by half a second, and the newest entries are those that get lost.

**Cost.** One unsynced write of under 50 bytes for each batch with entries. Behind damage that can't be made out, a session that had begun by then needs its proof or another copy in three cases: the folder is of an earlier release, a power cut took the file's last writes, or the log refused any entry in that batch or a later one.

**What is left.** A folder's last batches may be a deposed leader's, to which a cheating notary sent another digest than to the next. Nothing in that folder tells them from confirmed ones. So [they are taken last](recovery-preferred-a-deposed-leaders-digest.md).

**Tests.** `a_damaged_folder_gives_no_refused_attestation_and_still_gives_an_honest_one`, on real processes. `no_damage_to_a_sessions_entries_lets_their_refused_rivals_through` has the other ways.
