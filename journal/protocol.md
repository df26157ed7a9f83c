# Which protocol splits the keys

## The problem

A borrower who holds the keys before committing can forge pages, so the keys must stay split until then. The systems that do this are slow in one direction. Measured from their public sources on an AMD EPYC (Zen 5) virtual machine, 4 cores a party, for a 2 KB request and a 64 KB response:

| System | Up | Down | Wait at 20/100 Mbit/s, 40 ms | Notary CPU | Notary memory |
|---|--:|--:|--:|--:|--:|
| TLSNotary 0.1.0-alpha.15, nothing proved about the content | 41.7 MB | 3.8 MB | 18.7 s | 0.74 s | 181 MiB |
| TLSNotary, some bytes hidden | 45.5 MB | 5.5 MB | 25.2 s | 8.4 s | 1,707 MiB |
| Primus otls | 37.6 MB | 8.7 MB | not measured | 3.8 s | 210 MiB |

41.7 MB at 20 Mbit/s is 16.7 of those 18.7 seconds. The wait is the borrower's upload, and no tuning of arithmetic changes that.

## The options

| Option | For | Against |
|---|---|---|
| The borrower garbles everything, and the notary checks afterwards (TLSNotary, Primus) | published, and simple to argue | 13 to 20 MB up for the handshake, and 10 MB more for each KB of request |
| The notary is a proxy, and the borrower holds the keys (TLSNotary's proxy mode) | 1.6 s, published | the borrower has the keys from the start, so soundness rests on the network path; it breaks our one rule |
| Split each HMAC, and don't prove the local hashing (PageSigner) | few garbled compressions | nothing shows that the local hashing was honest; that system was withdrawn as forgeable |
| Authenticated garbling of everything | one published proof covers it | about 25 garbled compressions and 130 AES blocks, estimated above 40 MB down |
| **Execute, then check**: each step by the cheapest method that is merely private, every value committed, both parties check the whole | the bulk moves to the download; local hashing costs 2 bytes a gate | the composition has no published proof; a cheater can test guesses at the price of the session |

## What we built

Execute, then check. With AES in a garbled circuit (commit `8e66ca6`) it took 2.50 MB up, 36.95 MB down and 4.8 s. That already beat the peers' wait fourfold, because the same bytes go five times faster downwards. [table-sbox.md](table-sbox.md), [linear-test.md](linear-test.md) and [overlap.md](overlap.md) record the rest.

## Choices inside it

**Who proves local hashing, and when.** The first plan put both parties' local hashes in the final list, and added an immediate proof for the borrower's. But if each is proved at once, the list doesn't need it, and its MACs can be dropped on the spot. That takes about 410,000 of a million committed bits out of both checks and out of the release. One function serves both parties.

The price was a second line of defence. Our first hashed challenge didn't cover the OT batches, and with these hashes off the list, the final check couldn't catch a borrower who exploited that. [review-borrower.md](reviews/borrower.md) has the forgery and its fix.

Most of those proofs later turned out to be unnecessary: see [local-hashes.md](local-hashes.md).

**Opening a garbled output early.** The ordering rule makes the notary wait for the borrower's colours before it opens anything, which costs a round trip for each of the two HMAC keys. The rule exists because a cheater can bend the honest party's share, see the result, and repair its own commitment. In a garbled circuit the notary's shares are its own permute bits, which the borrower can't bend. So those openings go with the labels. A test pins that they are the only exception.

**Words, not bits.** Circuits are tapes of 32-lane operations, and a sum's carries are committed directly, so every pass but garbling is word-parallel. Our first circuits had 135,904 garbled ANDs. Having the borrower compute the two outer hashes' message schedules alone, and skipping each sum's unused top carry, left 121,212, and took the download from 7.79 to 7.37 MB. The 56 extra input words cost labels, which ate about a third of that first saving.

**Powers of g in one flight.** With g shared additively, g³, g⁵ and so on need a chain of products, several flights deep. With g as a product of two factors, every power is one independent product. The catch, which we saw while writing the constraints: a zero factor satisfies the whole chain and makes H public. Each factor is therefore committed with its inverse.

**The engine was private to the session crate.** We first put it in `mpc`, below the key schedule. Cheater tests need to falsify a value inside the engine and carry on honestly, and across a crate boundary that takes a build flag, which is an insecure mode by another name. Inside one crate it is `cfg(test)`. It has since become a crate after all, whose `testing` feature only dev-dependencies may enable. CI checks that no product build has it.
