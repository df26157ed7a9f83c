# A replica that missed the upgrade forked from the others

**Found by** a model that tested [signed requests](../signed-requests.md), before they were released.

**How it showed.** An old replica was down while the rest and a notary were upgraded. It returned, led, and took that notary's commitment unsigned. The new replicas refused the same entry, and the old one set its folder aside. No receipt was wrong.

**Cause.** The design assumed that a signed batch stops every old replica, but a snapshot took it past those. And the client dropped its signature for any old leader.

**Fix.** A leader sends an old replica no snapshot while a strict key is in use. A notary that has registered one sends nothing unsigned, and waits for another leader.

**Cost.** That replica stays out until it is upgraded.

**A gap in the first fix.** A restarted leader missed the strict keys of leased notaries that had all been idle since the last sealed file, so an old replica could return. The leader now reads the last 1,024 registrations wherever they lie, before it sends an old replica a snapshot. `an_idle_leased_notarys_strict_key_is_found_after_a_restart` shows that. An idle notary is still missed if notaries of the earlier release have made all of those registrations.

**Tests.** `a_strict_notary_sends_a_leader_of_an_earlier_release_no_commitment` in `crates/log/tests/cluster/liars.rs`. The withheld snapshot was checked only with the earlier release's own program.

**Since 0.6.0** no replica or client talks to a replica of release 0.4.0, so the guards for that mix and their tests are gone.
