# A test of a frozen relay saw no second attempt

**Found by** a run of CI beside other work, at five times the machine's cores. It failed once, in `web/test/modes.test.ts`.

**Likely cause.** It froze the relay that had last carried a new connection. A trace under load shows the probe's connections going to both relays, so that need not be the session's. The failure itself wasn't reproduced.

**Fix.** It freezes the relay that carries the request. Its assertions are the same.
