# A slow disk made the extension say that the relay was down

**Found by** a model that ran the browser tests with random delays in the extension's calls to the browser.

**How it showed.** A healthy relay "stopped answering", and the borrower read "Ledgerlight's connection to banks is down".

**Cause.** The extension holds back every message until the login's count is stored. A relay's heartbeats begin with the first bytes for the bank, and the package
expected them from the moment that it wrote those bytes. So a count that took over 1.25 s to store looked like a silent relay.

**Fix.** Held messages count in the socket's `bufferedAmount`, and the package listens for heartbeats once that has been zero. Nothing leaves sooner than before.

**Wrong guess.** That the busy machine was starving the relay.

**Test.** "a count that is slow to store isn't taken for a silent relay" in `web/test/ready.test.ts`. Seen to fail in both browsers before the fix. The tests of a relay that freezes at
its first bytes are its twins.

**Cost.** None. The handshake's own time limit still ends a wait for a disk that never answers.
