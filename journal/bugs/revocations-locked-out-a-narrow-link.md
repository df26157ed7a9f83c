# With 10,000 revocations, nothing on a narrow link reached the log

**Found by** a model that tested the stated limits.

**How it showed.** On 5 Mbit/s a notary stayed `log_unavailable`, and `status` and `revoke --publish` said that the log had no leader.

**Cause.** Every status had the whole list. A client asked all replicas at once, gave each 2 s, and began anew.

**Fix.** A status names each full page of 512 revocations by a hash, and a process fetches each page once, whichever replicas it asks. It keeps what has come. A deadline is put off while genuine pages with new keys arrive, so a stolen replica can't stall a command with junk.

**Mixed releases.** A client's first question comes before it knows the replica's level. So it asks in a form that earlier releases answer with their whole list, and sends the two new requests only to a replica that has named pages. A list of under 512 travels as before.

**Measured** with a development build on that link: the notary is ready after 3.2 s and 1.4 MB, and `status` takes 5.0 s. `revoke --publish` reaches the log, but had not finished after 45 s, since it gets a new receipt for every revocation.

**Cost.** A process keeps the pages, which is about 15 MB for 90,000.

**Second fix.** A restore point had the whole list, and every status up to 511 revocations, so an archiver fetched them at each step. A status now says how far its process has the list, and a restore point can come without it. A node whose poll takes too long asks for pages next, where it used to ask for the same long reply for ever. `revoke` skips the receipts of what a quorum of replicas lists, and looks up 256 names at once where it took 16.

**Third fix.** A model that tested the operator's tools found that with 15,000 revocations a replica on 5 Mbit/s never rejoined. It asked its peers for whole statuses within 2 s, only to read their states. It now takes them without the pages. `log reset-time` gave its append a deadline that the pages had used up, and now gives it its own. `a_replica_rejoins_though_the_whole_list_could_not_reach_it_in_time` tests the first.

**Rejected.** A replica could answer a poll with one page at a time, which even 0.6.0 would read. But a node would then count as up to date while it lacked revocations.

**Still open.** A status by a detour has the whole list. A node is without the log from its late poll until it has the pages. The second fix hasn't been timed on a narrow link.

**Tests.** `a_long_list_of_revocations_is_fetched_once_for_all_replicas_and_questions`, `only_genuine_pages_that_are_new_put_a_deadline_off`, `an_archiver_fetches_no_revocation_twice_and_still_hears_of_new_ones`, `a_running_node_gets_more_new_revocations_than_one_reply_could_bring_in_time` and `revocations_are_agreed_on_only_by_a_quorum`.
