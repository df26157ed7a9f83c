# One call's large page cost another call its POST

**Found by** a model that tested the packages.

**How it showed.** Beside the proof of a 4 MB page, a POST failed for good, and the notary was blamed.

**Cause.** The proof is one long computation on the only thread. No other session sent its sign of life meanwhile, so
its notary ended it.

**Fix.** Work on more than 256 KiB waits until no other call has a login or a connection to a server, and calls that
have yet to fetch wait for it (`web/package/src/turns.ts`). That covers `verify` and `disclose` too.

**Rejected.** A worker: the computation is a closure over the module's memory, and some hosts allow no worker. Making
every proof wait: one slow bank would then hold up all borrowers. **Cost.** A large page waits for the slowest call
under way, and delays new ones. A session that only waits for its login can still be lost to the pause, and is replaced.

**Test.** "without workers, a large page's proof waits until another call's POST is attested" in `web/package/test/package.test.ts`.

**Since then.** [Workers do this arithmetic](../npm-workers.md) after all, which ends those costs. The waiting is left for hosts that allow no worker.
