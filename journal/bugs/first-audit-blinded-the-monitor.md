# A first audit on a narrow link kept the monitor from seeing a rollback

**Found by** a model that tested narrow links.

**How it showed.** On 20 Mbit/s the monitor said "no quorum" until its audit ended, and never reported a rollback in between.

**Cause.** Its questions waited behind eight reads of entries on the same connections.

**Fix.** They have connections of their own, and an audit has fewer reads under way while one takes over a second.

**Test.** `a_first_audit_on_a_narrow_link_does_not_keep_a_monitor_from_seeing_the_log`.
