# With 10,000 revocations, nothing on a narrow link reached the log

**Found by** a model that tested the stated limits.

**How it showed.** On 5 Mbit/s a notary stayed `log_unavailable`, and `status` and `revoke --publish` said that the log had no leader.

**Cause.** Every status had the whole list. A client asked all replicas at once, gave each 2 s, and began anew.

**Fix.** A status names each full page of 512 revocations by a hash, and a process fetches each page once, whichever replicas it asks. It keeps what has come. A deadline is put off while genuine pages with new keys arrive, so a stolen replica can't stall a command with junk.

**Mixed releases.** A client's first question comes before it knows the replica's level. So it asks in a form that earlier releases answer with their whole list, and sends the two new requests only to a replica that has named pages. A list of under 512 travels as before.

**Measured** with a development build on that link: the notary is ready after 3.2 s and 1.4 MB, and `status` takes 5.0 s. `revoke --publish` reaches the log, but had not finished after 45 s, since it gets a new receipt for every revocation.

**Cost.** A process keeps the pages, which is about 15 MB for 90,000.

**Still open.** A restore point has the whole list, so an archiver fetches it at each step. So does a status by a detour, and a running node gets all new revocations in one reply.

**Tests.** `a_long_list_of_revocations_is_fetched_once_for_all_replicas_and_questions`, `only_genuine_pages_that_are_new_put_a_deadline_off`, and for the rest `known_issue_each_step_of_an_archiver_fetches_every_revocation_again`.
