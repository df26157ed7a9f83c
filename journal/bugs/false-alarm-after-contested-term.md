# Healthy replicas reported lost entries

**Found by** a model that tested the log on real processes. The simulation's seed 701705 with `--reseats` had shown it too.

**How it showed.** A follower restarted with a flipped bit in `starts`, and the others wrote `lost/`. In the seed, a learner was cut off during an outage.

**Cause.** A disk *contests* its last term if it hears of a resumption that it didn't witness and that has a lower term. With `starts` unreadable, the log's old resumption looked like that. In the seed, the new leader's first batches reached the learner before the news of the resumption did. Either way the current term was contested, every replica kept its batches in flight, and compared them with a ledger that hadn't applied them.

**Fix.** Kept batches are compared only after a newly committed batch has been applied. A disk contests the term that it had when it first heard of the start which resumed the log. One without claims contests only if it has to testify before it has caught up. An unreadable `starts` is logged as an error, and written anew.

**Wrong guesses, and what was rejected.** We first blamed two resumptions with one term. Reading each replica's `starts` while the seed ran showed only one. Setting the folder aside for this file would have made its seat no answer in an outage.

**Cost.** One empty batch for each check.

**Tests.** `a_damaged_record_of_starts_raises_no_alarm_on_a_busy_log`. The seed's order of events is `a_disk_that_missed_an_outage_contests_no_term_of_the_leader_that_followed_it`. The tester's script passes.
