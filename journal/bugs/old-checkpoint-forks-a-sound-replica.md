# After the operator's word, an old checkpoint made a sound replica set its folder aside

**Found by** seed 2638 of the log's simulation.

**How it showed.** A replica that lagged had heard of a signed checkpoint, and waited to compare it with its own tree. Two holders of those entries were
then rolled back and the third was declared gone. The log went on without them, reached that size with another root, and the replica halted as forked.
Nothing was erased, but the log lost a replica when it had none to spare.

**Cause.** A checkpoint from before the word was ignored when it arrived, but not if it was already waiting.

**Fix.** The same test is made again when the trees differ. A later checkpoint still finds a real fork.

**Test.** `a_checkpoint_from_before_the_word_does_not_halt_a_replica_that_was_waiting_to_compare_it`, which stages those steps. It first replayed that seed, whose trace any change to the log alters.
