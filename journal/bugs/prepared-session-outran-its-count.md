# In npm, a prepared session ran before its count was stored

**Found by** a model that tested the clients.

**How it showed.** With `prepare` and a slow store, the POST was served while `onSessionsLost` was pending.

**Cause.** JavaScript held the writes of the sockets that a call had opened, and a prepared session's socket was another call's.

**Fix.** The gate awaits the running call's stores, and sockets are no longer wrapped. A store that fails no longer cuts off a POST in flight, in npm or in the command.

**Test.** `a_prepared_session_waits_for_its_count_to_be_stored`, and npm's test of a store that returns a promise.
