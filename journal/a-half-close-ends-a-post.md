# A half-close ends a POST

A borrower commits to a response before it can read it. At a server that ignores `Connection: close`, it guessed the end from silence and from the sizes of records. Four tests that were expected to fail showed a wrong guess ending a POST early, which loses its proof.

| Option | Outcome |
|---|---|
| Delete the guess, and wait for 60 s of silence | This was the first plan, and wasn't built. Every POST at such a server would take 60 s in place of one. The fault tests hold those POSTs to the usual wait. And a proof's sessions must lie within a minute, so it would lose proofs of several pages that succeed today |
| Half-close straight after the request | Not built. Proxies such as Caddy give a response up at a half-close, so every slow page would be lost there |
| Keep the guess, but let it only half-close, and wait for the server's close | Chosen. A right guess costs one round trip. A wrong one costs nothing at a server that finishes its response, and no more than before at one that doesn't |

A loss now needs three things together: a server that stays open, a pause at a misleading place, and a server that gives up at a half-close. Only a protocol that lets a borrower look before it commits would remove that, and the whole design rests on forbidding it.

The relay needed no new version. An empty binary message, which older relays ignore, now shuts the writing half.
