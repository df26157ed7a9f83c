# A prepared POST was sent through a notary that had lost the log

**Found by** a model that tested borrowers under load and faults.

**How it showed.** The notary had said so in every heartbeat for 10 s, while two others served.

**Cause.** A session that waited for its login was watched only for silence, and a running one left the notary too late.

**Fix.** A kept session gets a spare like a running one. The gate refuses a notary without the log, and that news no longer waits for a pause in the bulk.

**Test.** `a_kept_session_is_left_only_for_a_spare_that_is_ready`, `a_prepared_post_is_not_sent_through_a_notary_that_has_lost_the_log_since`.
