# A notary or a relay stayed `starting` beside a healthy log

**Found by** us, in two of three runs of `faults run --short --mixed` with a release build. Both of those had an idle machine.

**How it showed.** A node wasn't ready within 60 s of a fault's end: once a relay, once a notary. Five replicas had a leader. The notary went on
rotating its keys, so it could still append to the log.

**Cause.** A node polls every address that a replica names, and drops those that the next leader doesn't. It aborted such an address's task, and
then doubted its leader. But an abort takes effect only at the task's next wait. A task that had the leader's answer in hand went on, took its
own route for the leader's, and ended the doubt. That very answer is what makes the address be dropped, so the two often ran together. Appends
then worked on a route that nobody polled, and the log counted as unreachable until the next election.

We found this by reading, from the odd pair of symptoms, and never caught a real node in that state. The test forces it, and shows the same symptom. A model that then tested it saw no node stick in 66 changes of leader, with the fix or without.

**Wrong guess.** That the tester's proxies were left broken when it [ran out of files](fault-tester-runs-out-of-files.md).

**Fix.** The doubt comes after the task has ended. No other abort in the product is followed by a step that depends on it.

**Cost.** None.

**Test.** `a_leader_that_answers_at_an_address_which_is_just_being_dropped_is_sought_anew` in `crates/log/src/client/tracker.rs`, seen to fail before the fix.
