# In npm, many small pages cost another call its POST

**Found by** a model that tested the clients.

**How it showed.** Beside 22 pages of 250 KB, a POST was served and got no proof, and its notary was blamed.

**Cause.** Each page was too small to wait for other calls. Their proofs ran back to back, since Node runs every timer that is due before it reads a socket. The notary heard nothing for 15 s.

**Fix.** [Workers make the proofs](../npm-workers.md) whenever another call is under way. What is left on the calling thread runs one piece at a time, with a pause in which sockets are served.

**Tests.** "while a POST waits, workers make other calls' proofs, small and large", and "without workers, sockets are read between one small proof and the next", in `web/package/test/package.test.ts`.
