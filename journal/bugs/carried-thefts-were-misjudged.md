# Publishing passed over a missed key, and accused an honest one

**Found by** models that tested the operator's tools.

**How it showed.** An earlier release had logged a leased name's theft and missed one of its keys. After the upgrade, `revoke --publish` succeeded. Conversely, once both the log and `fleet/` were restored, it advised revoking the honest successor of a revoked name.

**Cause.** For a revocation that the folder had no note of, "the log has it" stood for "it is finished".

**Fix.** A folder examines each such theft once. If the log has an unrevoked key of that name, it reads the log to see which came first. And each finished revocation is noted in the user's `signed/`, which no restore of the folder takes back. On another machine the advice after both restores stays cautious, since there a successor looks just like a key that an offline root has missed.

**Cost.** That one publish may read the whole log, after it has sent every revocation.

**Tests.** `the_first_publish_names_a_key_that_an_earlier_release_missed_and_no_successor` and `publishing_after_both_restores_accuses_no_honest_pod` in `crates/cli/tests/prove/leases.rs`.

**A gap in the first fix.** A model that tested it got the same false advice from a restored `fleet/`. That had lost its note of the thefts that were examined, and the examination didn't ask `signed/`. The test had left that note in place. Now a finished theft isn't examined again, and the note that it is finished also lies beside the root key, so `--root-key` brings it to another machine.

**Open.** No such note exists on another machine without the root key, or for a revocation by an earlier release. If a restore has then put the revocation behind the successor's key, the log and `trust.json` are just what a missed key would leave. Passing over both would leave a stolen key valid, so the message names both. `known_issue_publishing_after_both_restores_on_another_machine_accuses_an_honest_pod` shows the advice.
