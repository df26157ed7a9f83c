# Review: the manual, read by a newcomer

Model-reviewed, by a model that had seen only README.md and the guides. It explained the system from them, did each guide's job with the real programs, and only then read the specification. The question: can an engineer who has just arrived understand and run the product from the manual alone?

Yes, but slowly. The manual had 30,764 words, and the steps of each job stood among tables of edge cases.

## What the reader understood

- The system lets a borrower convince a lender of what a bank's page said, without the login and without the bank's help.
- A session: borrower and notary are jointly the TLS client, each with a share of the keys. Set-up, handshake, the borrower checks the notary, one request, a hash of the still encrypted response, the log stores it, the notary releases its share, checks the borrower, signs, and logs that too.
- A lender trusts the fleet's operator (no notary colludes), the certificate authorities, the bank's TLS, and its own template.
- Template: the lender's file of exact requests and fields. Hole: a hidden value that the borrower fills in. Link: the hole proved equal in all requests, which ties them to one person. Ready session: set up and handshaken, waiting seconds for the login. Receipt: a majority-signed checkpoint and a path to one entry. Pool: the notaries of one protocol version during an upgrade.

The specification's pages on the protocol, proofs, keys, the notary and the log bore this out. The reader didn't read those on the cryptography. A model keeps the whole text before it, so this shows that the facts are there, and not that a person would remember them.

| Gap | Mended by |
|---|---|
| "Pool", "ask" and "input" weren't in the glossary | Adding them |
| The borrower's guide used "session" and "repeatable" well before it defined them. The templates' guide did so with "bound" and `amount`, the operator's never defined "tenant", and "How it works" used "fleet", "marketplace" and "zero knowledge" undefined | Defining each at its first use, or doing without it |
| No reason was given for the notary's check of the borrower | A sentence |
| Signing a template was described only in the marketplace's guide | A sixth step in the templates' guide |

## What the reader ran

All on loopback, without systemd, a browser or a second host:

- a fleet of five replicas and five notaries in two regions; both kinds of revocation; a region given to an enrolled notary; a replica replaced; all five restored from one backup; `drain` and `keys rotate`;
- `log audit` with its state, before and after the restore; `log check`, `list` and `dump`;
- a fleet of 0.2.0 upgraded in the guide's steps, with an old borrower's proof after each replica;
- `probe`, `prove`, `disclose`, and the three forms of `verify`;
- a template drafted, tried, decided, given a sum and two inputs, signed, filled, proved and verified.

Every job could be done. These went wrong on the way:

| What happened | Cause | Mended by |
|---|---|---|
| The first template's proof couldn't find its server | The guide said to give the test bank's `--resolve`, which is for another host name | Spelling out both flags |
| A revoked notary exited, stayed in new `client.toml` files, and was reported missing | Only "Remove a notary" said to disable it and edit `fleet.toml`; revoking for a stolen key didn't | Saying so under revocation |
| `template try` refused a template with inputs | It needs the filled one, which the guide didn't say | A sentence |
| 0.2.0's `verify` refused a new proof | Upgrading the lenders was mentioned only after the numbered steps | Making it a step |

The specification had two false statements: that notaries attest version 2 of the statement, and that a template's signature covers its whole hash, lender's values included.

## Shortening

Shorter sentences would have cost the manual its reasons, so whole topics moved instead. Each long guide keeps its examples, steps and reasons, and has a reference page in docs/spec with its tables of flags, limits and edge cases, mostly word for word. The cost is that the documents as a whole grew, since a guide now sums up what its reference says in full.

| Words, by `wc -w` | Before | After |
|---|--:|--:|
| The guides, without README.md and performance.md | 28,124 | 15,639 |
