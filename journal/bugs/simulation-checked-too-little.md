# The log's tests left three rules unchecked

**Found by** models that reviewed the recovery rule and the change of seats.

**How it showed.** By reading. The simulation looked for an entry's last copy only after a staged rollback, and any power cut excused a loss. A restore needs every seat at rest, so it seldom met damage or a change of seats. No test showed that a leaving seat is asked to keep its vote.

**Fix.** The simulation watches the bytes of every entry with a receipt, in every run. Only the very change that a fault makes to a disk excuses a loss. `--tangled` waits for the gaps in which a restore fits.

**Tests.** `no_promise_breaks_under_damage_restores_and_changes_of_seats_together` and `a_running_replica_refuses_the_batch_that_ends_its_vote`.
