# After a restore on slow clocks, `log recover` called honest proofs forged

**Found by** a model that tested the operator's tools.

**How it showed.** The new hosts' clocks were 2 minutes slow at their first start, so the lost interval ended before the last lost proofs.

**Cause.** Only those clocks dated its end.

**Fix.** The command also takes sessions up to the time in the root's record of the latest restore.

**Rejected.** Putting that time into the `loss` entry. It is the log's floor too, so an operator's clock that is ahead would have every new session refused.

**Still open.** That floor is early on slow clocks, so a cheating notary could log a lost session again before it is recovered.

**Test.** `only_the_restores_own_loss_is_stretched_and_only_to_the_roots_signature`.
