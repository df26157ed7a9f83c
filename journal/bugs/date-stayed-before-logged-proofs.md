# A retired replica's date refused logged proofs for good

**Found by** a model that tested the operator's tools.

**How it showed.** A site went back to snapshots from before a replica's retirement, and that replica signed honest proofs. After a restore, or a `revoke --publish` that was killed and repeated, every command succeeded and the newest `trust.json` refused those proofs.

**Cause.** A date was dropped only by a run that itself found the log without the revocation. Here the replicas, or the killed run, had logged it first. It mattered only once [one former signer voided a receipt](retired-key-adds-up-with-a-stolen-one.md).

**Fix.** Publishing asks the log. It reads the entries just before each former replica's revocation, confirms their latest session by a receipt, and moves the date if that would refuse it.

**Cost.** One read and one lookup for each former replica, at each publish.

**Test.** `publishing_moves_a_date_past_the_proofs_that_were_logged_before_the_retirement` in `crates/cli/tests/revoke.rs`.
