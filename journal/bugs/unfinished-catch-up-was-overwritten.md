# The last copy of an entry was overwritten if it lay in an unfinished catch-up

**Found by** reading, and then shown by a model that tested the log on real processes.

**How it showed.** A seat had copied and sealed one segment when all were killed, and the other disks went back. The log resumed, and later overwrote that file.

**Cause.** A catch-up seals segments ahead of the ledger's head. Nothing counted those, and sealing replaced any other file of the same number.

**Fix.** Such a file is moved to `entries/dropped/`, whether the catalog lists it or not. A replica whose sealed segments are still ahead after a newly committed batch drops them at once. It then compares each with the log, deletes it if the log has its entries, and otherwise moves it to `lost/`, which raises the alarm. A backup does the same. `log recover` reads segments beyond the head, and `damaged/` isn't deleted while it has any that the log lacks.

The same kind: a learner testifies, but no recovery counts its log, so a leader could overwrite its last batches. It now keeps them, as a disk that missed the outage does.

**Wrong guesses, and what was rejected.** Setting the whole folder aside would have been less code, but one lying peer could then have emptied any replica that copies from it. The first fix kept only a list of the entries, and the tester's script, which looks for the leaf, still failed. The segment is now kept beside the list, and shows where the entries stood.

**Cost.** Segments from a replica that lied are kept too, and raise the alarm. So do entries that a learner alone had at an outage and that were never confirmed. Nothing tells either from lost ones.

**Tests.** `a_copied_segment_that_the_log_has_lost_goes_to_lost_and_one_that_it_holds_does_not`, `a_recovery_reads_the_segments_of_an_unfinished_catch_up`, `a_witness_without_a_vote_is_passed_over_and_so_keeps_its_last_batches`, and the simulation's case `cut-catch-up`. The simulation now allows the alarm on any learner, and not only on an added seat.
