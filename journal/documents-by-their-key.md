# Proving a document by its server's key

## The problem

A document is shown whole, yet its proof ran AES in zero knowledge for every 16 bytes. One of 3 MB took 13 s and 590 MiB in Chromium's extension, against targets of 5 s and 350 MiB. The server's key would prove it at once, but opens all that the server sent on that connection. [The specification](../docs/spec/shaped-proofs.md#documents-by-their-key) has the rule, and [the table of waits](browser-finish.md#results) the figures.

## Options

| Option | Verdict |
|---|---|
| Check a sample of blocks | Nothing spreads an error over AES's blocks, so one changed amount would pass |
| Disclose the key, and withhold the ciphertext of the records that hold heads | It would work beside any cookie. But a relay has that ciphertext, and the marketplace runs the relay |
| Let the template say that its heads are harmless | The author is the one who gains by a lie |
| Search the heads for secrets, and hide the key if one is found | It misses a fresh token. And the kind of proof would silently confirm a guess that the bank had echoed |
| **A closed list of headers' names, with a refusal if a value has a secret** | Chosen. The list is the one that proofs without a template already show, with `Content-Disposition` and `ETag` |

A file's name can echo the request, so we first meant to leave `Content-Disposition` out. But nearly every download has one, and a refusal that confirms an echoed guess is [a limit that every shown text has](../docs/spec/threats.md#the-search-for-logins). So it is searched like the document, and needs consent.

The verifier checks the same rule, with the same function. A prover's own reading of its claim therefore fails closed. The key's fingerprint stays in the relation, which costs one block and keeps the order of keys the same for every session. [A model's review](reviews/two-records-and-short-towers.md) found no attack on the rule.

## What we had guessed wrong

We expected the zero-knowledge part to be all of the wait and the memory. With it gone, the extension still took 3.3 s and 445 MiB on a busy machine.

| Cause | Change | Its own gain |
|---|---|---|
| The search for the login makes 21 passes, for two layers of four kinds of escape. Each ran twice, with a branch for each byte, over a lossy text of twice the size | One pass without a branch, over the file's own bytes | Natively 0.8 to 2.4 s became 0.6, with the lossy text still there. The rest wasn't timed apart |
| Each screen held the document twice, as JSON that JavaScript keeps in two bytes a character, and the review is sent three times | The details leave it out, and actions are ASCII | By a profile of page faults, the three sends had touched 215 MiB. Not timed apart |
| A plaintext byte of a relation took 8 bytes | It is packed into 5 | 9 MB, by count |

## When the key stays hidden

A cookie or a request's id in any head, even the marker's answer, still means a proof of every byte. **We expect that of most real banks,** and have measured none. That proof's two largest tables took 96 MB each at 3 MB. The AES sumcheck now recomputes its first rows, and the output layer keeps its column as bytes until one variable is bound, so each takes 48. No message changes.
