# From afar, `status` said nothing of a replica that kept lost entries

**Found by** a model that tested the operator's tools.

**How it showed.** Over a round trip of 350 ms the report was clean, and a waiting log named no seat.

**Cause.** Each replica had one second for three round trips, and one that was late was dropped.

**Fix.** One that the leader hears is asked again for 5 s, and so are all if there is no leader. A seat that still hasn't answered is reported as unknown.

**Test.** `status_hears_far_replicas_and_says_which_it_has_not_heard`.
