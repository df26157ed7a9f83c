# `log recover` read nothing behind damage, and could take what the log had refused

**Found by** reading, and then shown by a model that tested the log on real processes.

**How it showed.** With one flipped bit in a kept folder's journal, three sound attestations behind it didn't come back. A damaged snapshot, catalog or list hid the whole source. And a replica whose ledger was damaged put its last batches into `lost/` unjudged, with refused commitments and attestations by retired keys.

**Cause.** The command opened a folder as a replica does, which stops at the first flaw. `salvage::accepted` took every entry once it couldn't read the ledger.

**Fix.** `store/remains.rs` puts each part through a start's checks, notes what fails, and reads on, as [the specification](../../docs/spec/log-losses.md#from-a-damaged-folder) says. It judges batches in memory, so reading no longer seals anything. Any noted damage ends the source with an error. A replica now waits for its ledger to be mended before it keeps its batches, so `lost/` holds only judged entries.

**What seemed to have no fix,** and [got one later](recovery-took-a-second-commitment.md). If damage wipes out a whole commitment, a second one for that session behind it looks like a first, byte for byte. That takes a cheating notary too. Refusing every commitment behind a hole would lose the honest ones. The command exits with 1, and the real proof would show a conflict.

**Cost.** A replica that has missed an outage and has a damaged segment takes no batches until that is mended. The entries that the log doesn't share are read twice.

**Tests.** `whatever_is_harmed_a_recovery_invents_nothing_and_succeeds_only_with_every_entry` harms each file of a stored sample in five ways. Also `a_recovery_reads_the_last_batch_whichever_other_part_is_damaged`, `a_recovery_takes_no_commitment_whose_rival_lies_in_the_damage` and `a_damaged_ledger_keeps_no_refused_commitment_for_recovery`. In the tester's case all three attestations now come back, and the command exits with 1.
