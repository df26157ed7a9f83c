# The registrar gave leases to a revoked credential

**Found by** a model that reviewed the registrar. The log and lenders refused such a lease, but a borrower took its holder for a notary.

**Cause.** The registrar didn't read the log.

**Fix.** Its settings name the replicas, and it asks their leader before each lease. Without an answer it gives none, and isn't ready. A model that tested this
found that a revoked registrar went on, since a workload's chain lacks it. So it asks about itself too.

**Cost.** No lease is given or renewed while the log is down. No node serves then anyway, and each keeps asking. Settings that an earlier release wrote
name no replicas, so the operator must add them. The registrar warns until then.

**Test.** `a_registrar_gives_no_lease_to_a_revoked_credential` in `crates/cli/tests/prove/leases.rs`, which had been expected to fail.
