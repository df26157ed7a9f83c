# Wrong clocks made a replica's date too early, or too late for good

`log recover` now mends what this page says has no fix. The test is `recovering_a_proof_that_the_log_lost_unseen_moves_the_dates_of_former_replicas`.

**Found by** a model that tested [the dated retirements](../dated-retirements.md), before any release had them.

**How it showed.** A proof was made while the fleet's clocks were two hours ahead. After `log reset-time` its signers were retired, and the new
`trust.json` refused it. The other way round, one `revoke` under a clock that was a year ahead let retired keys sign for that year, and `--publish` never mended it.

**Cause.** The date was the present time, though log time can go back. And a key's first date was kept.

**Fix.** `revoke` asks the log for proofs that are dated in the future, and takes the latest. Each run lowers a date that is later than its own.

**Wrong guess.** The design knew of the first case, and took such a proof for worthless. It is valid once its date has come.

**Two more models** restored backups, and `--publish` lowered the dates below the proof again. In one case `fleet/` lacked the proof's notary, which had
stopped: we asked the log about each notary in the folder, or with an active key. In the other, the restored log had lost the proof, and the dates that
it had justified looked like those of an operator's fast clock.

**Second fix.** The log now answers one request, for the attestation with the latest date, whoever signed it. That replaced the queries by name. `trust.json`
keeps the date as `latest_session`, which never falls, and no key's date is set below it. Because it never falls, it rests on a quorum's receipt and not on
the leader's word.

**Rejected.** Taking dates from the log alone and never lowering them. Log time can be a year ahead too, without any proof being made, and one `revoke` at
that moment would let old keys sign for the year. So would one lie by a stolen leader. And a restored log that lets old keys in again makes `revoke` drop their
dates, so the dates themselves can't be the memory.

**Cost.** One more field in version 3 of `trust.json`, and one more kind of request at level 4. No release had either.

**What has no fix.** A restore may lose the proof before any `revoke` has dated a key. Take a fleet whose backup is from before its clocks jumped. After the
restore, its log and its operator's folder have the same bytes as those of a fleet whose clocks never jumped. In that second fleet, a thief with the retired keys can sign for the very date
of the first one's honest proof. `revoke` must write one file for both, so it either refuses the honest proof or lets old keys sign for any date. We refuse: the
borrower can prove again. `known_issue_former_replicas_are_dated_before_a_proof_that_the_log_has_lost` shows it. The same holds if `trust.json` is lost together
with the proof.

**Tests.** In `crates/cli/tests/notary/clocks.rs`: `former_replicas_are_dated_by_the_latest_proof_whatever_the_clocks_once_said`,
`…_by_the_proof_of_a_notary_that_the_folder_lacks`, `…_of_a_stopped_notary_that_the_folder_lacks` and
`former_replicas_stay_dated_by_a_proof_that_the_log_has_lost_since`. Each was seen to fail before its fix.
