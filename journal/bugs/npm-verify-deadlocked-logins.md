# In npm, one `verify` stopped every login

**Found by** a model that tested the clients.

**How it showed.** A Node program served a borrower every 5 s, and called `verify` once. Nothing ended until the borrowers stopped coming.

**Cause.** Long arithmetic waited for each call with a socket open to its bank, as a ready session has. That call's login waited for the arithmetic. When the session lapsed, the next borrower had opened a socket.

**Fix.** [Workers do the arithmetic](../npm-workers.md), so nothing waits. Without workers, the calls that are fetching when the arithmetic begins to wait get their logins at once, and it waits for no others.

**Test.** "a verify keeps no ready session from its login", with and without workers, in `web/package/test/package.test.ts`.
