# `enroll` dropped the region of leased relays

**Found by** a model that tested the operator's tools.

**Cause.** A relay's region is kept under its address, and a workload has none.

**Fix.** The flag is refused there, and the error says where to name the regions.

**Test.** `a_region_for_leased_relays_is_refused_and_not_dropped` in `crates/cli/tests/prove/leases.rs`.
