# In npm, a session ran before an async store had kept its count

**Found by** a model that tested the packages.

**How it showed.** With an `async` `onSessionsLost`, the request left while the count was still being written. A crash then gave a notary a guess that nobody had counted. Two stores could also end in the wrong order, and a rejection went unheard.

**Cause.** The package ignored what the listener returned.

**Fix.** One borrower's stores and the writes to its notaries take turns. A call ends only after its last store. A `LoginSignal` shares that order with its proofs, since a count moves from one to the other.

**Cost.** A slow store delays the sessions, and a notary gives up after about ten seconds. A promise that never settles holds the call until it is aborted.

**Test.** "a store that returns a promise is awaited…" in `web/package/test/package.test.ts`, which was seen to fail.
