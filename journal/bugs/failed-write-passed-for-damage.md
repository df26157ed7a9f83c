# A thin volume that was briefly full made replicas set sound folders aside

**Found by** a model that tested the fleet on real processes, with ext4 on sparse images.

**How it showed.** The pool filled up and the replicas exited. Once there was room they restarted, moved everything to `damaged/`, and the log stayed halted.

**Cause.** After the failed write, the kernel gave an I/O error for the journal's last block. A file was read whole or not at all, and any such error counted as damage, though nothing in that block had been acknowledged.

**Fix.** A block that can't be read comes as zeros. The checksums and [the mark](damage-passed-for-a-torn-end.md) then tell a torn end from damage, as for any other bytes. `log recover` thereby reads past a bad sector too.

**Cost.** None while a disk is sound.

**Test.** `a_bad_sector_hides_no_other_block_of_its_file` has a stand-in for the disk, since a real one takes root. The tester's script, on real volumes, passes.
