# Hosts that served ignored a restore by release 0.4.0

**Found by** [the review of epochs](../reviews/epochs.md).

**Cause.** Nobody signed such a restore, so we let it stop no replica that serves. That kept a stolen key from halting the log, and let true old hosts deny confirmed entries.

**Fix.** As in 0.4.0, a replica that hears one of a later history writes `superseded` and stops. The weaker rule for a replica that starts is deleted.

| Considered | Why not |
|---|---|
| Stop only while that replica is heard | [The old hosts resume when it goes down](earlier-history-forgets-the-restore.md) |
| Stop only for two such replicas | One restored folder may be all that is left |
| Pass the news on, as 0.4.0 did | Any replica that hears it stops anyway, and a rumour names no folder that holds the history |

**Cost.** A thief and a true restored replica send the same bytes. So a stolen key can again halt a log in epoch 0 until the operator restores it, which loses nothing. It can't in a later epoch.
The test of made-up restores was split accordingly.

**Tests.** `earlier_hosts_that_serve_stop_for_good_when_they_hear_of_an_unsigned_restore`, and its twin `a_host_from_before_an_unsigned_restore_stops_none_of_its_replicas`.
