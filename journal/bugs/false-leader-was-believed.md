# One replica's word failed sessions, and outlasted its revocation

**Found by** models that reviewed the log. The model that fixed the first row found the others by reading.

| A stolen replica key could | Cause | Fix |
|---|---|---|
| Refuse, stall or mislead any caller, beside an honest leader | The latest term that anyone claimed won | [The other seats are asked](../second-opinions.md) |
| Keep its own revocation out, by leading or unseating every leader | Replicas learned of revocations only from the log | If `revoke` fails, it shows the revocation to each replica, which stops hearing that key for 15 s, and tries again |
| Leave log time in the far future | A batch's time is its leader's word | While `trust.json` has a stolen replica key, publishing resets log time that is over a minute ahead of both the replicas' clocks and the operator's |
| Leave a batch that no later one can follow, or lead in another's name | Only the sender's own term was checked | Ids must be in order and no later than their sender, which must be the caller's seat |
| Revoke any key, or undo a revocation | A snapshot's list of revocations isn't under its hash | The list must continue the replica's own, with the root's signatures |
| Make every seat look dead for good | Members with the latest id went from greeting to greeting | A replica that serves takes those of its leader's term, or a later one, only from its own log |

**Wrong guesses.** At first a serving replica ignored all members in greetings. The simulation's case `overwritten-roster` then left an heir without its seat, since a leader must see an overwritten change to log the true one again. Followers were to refuse a batch whose time is beyond most clocks. But honest logs hold such batches after clocks were wrong and have been mended, and a follower that refused one could never catch up.

**Cost.** A `revoke` that meets such a thief takes one time-out longer.

**Tests.** `crates/log/tests/cluster/liars.rs`; in `thieves.rs` beside it, `no_batch_id_of_a_thiefs_keeps_later_leaders_from_following_it` and `members_that_a_thiefs_greeting_made_up_do_not_outlast_it`; in `crates/cli/tests/revoke.rs`, `a_stolen_replica_key_that_claims_to_lead_fails_no_request` and `revoking_a_thief_that_leads_ends_its_halt_and_takes_back_its_time`.

[What is left](stolen-replica-key.md).
