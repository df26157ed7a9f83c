# Publishing passed over a missed key, and accused an honest one

**Found by** models that tested the operator's tools.

**How it showed.** An earlier release had logged a leased name's theft and missed one of its keys. After the upgrade, `revoke --publish` succeeded. Conversely, once both the log and `fleet/` were restored, it advised revoking the honest successor of a revoked name.

**Cause.** For a revocation that the folder had no note of, "the log has it" stood for "it is finished".

**Fix.** A folder examines each such theft once. If the log has an unrevoked key of that name, it reads the log to see which came first. And each finished revocation is noted in the user's `signed/`, which no restore of the folder takes back. On another machine the advice after both restores stays cautious, since there a successor looks just like a key that an offline root has missed.

**Cost.** That one publish may read the whole log, after it has sent every revocation.

**Tests.** `the_first_publish_names_a_key_that_an_earlier_release_missed_and_no_successor` and `publishing_after_both_restores_accuses_no_honest_pod` in `crates/cli/tests/prove/leases.rs`.

**Open.** A model that tested the fix got the same false advice after a restore under an earlier release, which logs the revocation again behind the successor's key. The log can't tell that from a missed key, so the message names both. `known_issue_publishing_after_both_restores_on_another_machine_accuses_an_honest_pod` shows the advice.
