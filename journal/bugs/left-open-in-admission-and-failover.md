# Faults of admission and failover that we weighed and left (open)

**Found by** models that reviewed or tested the fleet. We weighed each option by reading, and built none.

## Saved places keep a tenant's other borrowers out

Whoever holds many tickets and addresses looks just like a crowd that has waited. If newcomers got some of the turns, that holder would send newcomers too, and an honest backlog would no longer go oldest first. A shorter life for places would expire those of the longest waiters. Only the issuer of tickets can tell borrowers apart.

Test: `known_issue_saved_places_at_many_addresses_keep_their_own_tenant_out`.

## A notary that dies before its challenge costs a session

From cold, the key exchange begins before the notary's challenge has come, and the count begins with it. It now also precedes the notary's response about its own trees, which widens that window by a round trip. Waiting for the challenge puts a flight back into every cold proof, whose time limits are already missed. Counting later needs a new argument that nothing sent by then can test a guess, and a mistake in that is a leak.

Test: `known_issue_from_cold_a_notary_that_fails_at_its_challenge_costs_the_login_a_session`.

## A lone notary's pause costs a session

The client could wait 9.5 s where it knows no other notary. But one address may be a load balancer's, and a connection may be dead because the phone changed networks. Those borrowers now recover after a second, and would then miss the limit of 5 s. A login's last session already waits 9.5 s, so one pause fails nobody.

Test: `known_issue_a_lone_notary_that_stalls_for_seconds_costs_a_session`.

## Borrowers go to another region after a fault

On machines, [4 to 5% went far](../promises-checked.md) at 80% load, between faults. With no fault at all, five simulated runs of 3,400 borrowers each kept 100.00% near. A fault leaves a backlog, though, and a borrower then goes where it expects to finish soonest. Keeping it near would trade that limit for the one on waits.

Test: `known_issue_the_backlog_of_an_outage_sends_later_borrowers_to_another_region`.

## A borrower's list names a node that has just stopped

`ticket -o` lists the nodes whose reports the log has lately heard. Dialling each would need a way from the marketplace's host to every node, and one could still die a moment later. A borrower dials the next address.

Test: `known_issue_a_borrowers_list_names_a_notary_that_has_just_stopped`.
