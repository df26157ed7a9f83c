# Wrong clocks made a replica's date too early, or too late for good

**Found by** a model that tested [the dated retirements](../dated-retirements.md), before any release had them.

**How it showed.** A proof was made while the fleet's clocks were two hours ahead. After `log reset-time` its signers were retired, and the new
`trust.json` refused it. The other way round, one `revoke` under a clock that was a year ahead let retired keys sign for that year, and `--publish` never mended it.

**Cause.** The date was the present time, though log time can go back. And a key's first date was kept.

**Fix.** `revoke` asks the log for proofs that are dated in the future, and takes the latest. Each run lowers a date that is later than its own.

**Wrong guess.** The design knew of the first case, and took such a proof for worthless. It is valid once its date has come.

**Cost.** With a majority's worth of old keys, `revoke` makes one more query for each notary in `certificates/`. It misses the proofs of a notary that the folder doesn't know and that has no active key.

**A second model** restored `fleet/` from a backup that lacked the notary, and `--publish` lowered the dates below its proof. The folder now regains the running notaries'
certificates first: `former_replicas_are_dated_by_the_proof_of_a_notary_that_the_folder_lacks`, seen to fail before.

**Still open.** If a restore of the log has lost that proof, the dates are lowered all the same. To `revoke`, they look like those of an operator's fast clock. We haven't tried
to take dates from the log alone and never lower them. `known_issue_former_replicas_are_dated_before_a_proof_that_the_log_has_lost` shows it.

**Test.** `former_replicas_are_dated_by_the_latest_proof_whatever_the_clocks_once_said` in `crates/cli/tests/notary/clocks.rs`.
