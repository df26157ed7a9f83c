# One tenant's lookups could keep out everyone else's

**Found by** a model that tested the notary, as a lead from the code.

**How it showed.** With the log paused, 80 lookups under one ticket took a notary's 64 places, and another tenant's
lookup was refused as `busy`. A lookup is how a POST gets its proof when the notary's last reply was lost. A place is
held for one answer from the log, so the farther the log is, the fewer lookups it takes.

**Cause.** Places went to whoever came first.

**Fix.** The last 16 go only to a borrower, by tenant and address, who holds none. One tenant gets at most 56.
Two tenants with many addresses could still take them all, so each tenant can now always have four, beyond the 64 if
need be.

**Cost.** One address has 48 places, where it had 64.

**Test.** `one_tenants_lookups_leave_room_for_anothers` in `crates/cli/tests/notary/release.rs` is the case above, and
`neither_an_address_nor_a_tenant_takes_every_place` in `crates/notary/src/lookups.rs` counts the shares. Both fail
without the fix.
