# In npm, a session ran though its count couldn't be stored

**Found by** a model that tested the packages. If `onSessionsLost` threw, as at a full disk, a notary had guesses that a restart forgot. The command stops.

**Cause.** We had treated it like the listener for progress, whose failure shouldn't cost a session.

**Fix.** If it throws on a count that has risen, the call ends with that error, and no further byte goes to a notary. Aborting alone would come too late,
since the module writes before it next looks. A count that can't be lowered costs nothing.

**Test.** "no session runs whose count can't be stored…" in `web/package/test/package.test.ts`.

**Beside it.** The flow gave any exception before a job the kind `ask`, so its own fault read as "This request can't be trusted". Only the package's own
errors have that kind now. That has no test.
