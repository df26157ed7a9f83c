# `log check` and `log recover` refused a proof of two fleets

**Found by** a model that tested the operator's tools.

**How it showed.** `log check` called a valid, logged proof unlogged. `log recover` took nothing from it, and skipped every later source.

**Cause.** Both checked all of a proof's attestations under one root. The first bad source ended the run.

**Fix.** `fleet_attestations` checks this fleet's sessions and returns the others, which both commands list as `unchecked`. `log recover` collects each source's failure and goes on.

**Cost.** None. Both reports have one more field.

**Tests.** `each_request_goes_through_different_fleets`. The tester's script passes.
