# Review of the security argument

Model-reviewed, by a model that wrote none of it: [the argument](../../docs/spec/argument.md) and [security.md](../../docs/security.md), against the code at 99a5742. It was read once as a borrower who wants a forged page, and once as a notary who wants the login. **It is reading and arithmetic only: nothing was built or run.** It is no outside audit.

**Verdict.** No practical attack was found, and no change to the product is needed. Two searches are cheaper than the argument said, one guess lay outside its model, and some sentences were stronger than the code. The four totals stand for honest notaries and one session.

## Checked

| Question | Answer |
|---|---|
| Does a staged seed ever precede a wire that it tests? | No. The seed of round r tests round r − 2, whose next inputs and round key were heard in round r − 1. That holds for AES-256, whose first two round keys are given |
| Do the constraints fix every output? | Yes. A column's four inverses are a bijection of its next inputs, and round 1 and the key schedule name the existing wires. A plan's shape doesn't depend on the nonces, so a fold made ahead fits TLS 1.3's eight blocks too |
| Is the fold's seed late enough? | Yes, it follows the outputs' commitments and the offsets. The second stock has its own base batch and check, and no local proof uses its bits, so the hashed challenge needn't cover it |
| Does anything that depends on a MAC precede the check of the trees? | No. The notary's early offers use its keys and bits, in both stocks |
| Can a notary that fails read the ciphertext? | Only by solving Diffie-Hellman, then or later. vP comes in the clear, but after the commitment |
| Does a base OT's reply of 2A break the batch's shared inversion? | No. It makes one point the identity, and both locked versions of the library skip a zero |
| Is the gate private? | On paper, yes: each row is under a hash that the evaluator lacks, and the control bits are uniform. Evaluation has no branch on a table |
| K2: can an announced hash be, or extend to, a hidden one? | No, for either hash, with or without the extended master secret. The lengths differ, or P compares, or the handshake's hash would have to spell a label |
| K3 and TLS 1.3's flight | All ten inner hashes are proved. Both hellos of a retry are checked, and no extension admits a pre-shared key or early data |
| K1's formula | Derived again from the code, for either cheater |
| Can the early byte of keystream be probed without spending a session? | No. A session goes uncounted only once the tags have passed and data has begun, and then the bytes are no longer used |
| Templates | Each relation pins its own keys. A field can't equal a fresh hole, notaries are told apart by their identity keys, and the window covers every pair of requests |
| The lender's proof | Each challenge follows the messages that it tests, and the scan's and AES's closing values all enter constraints, as specified |
| The counts | At most 18 local proofs (14, 17 and 18 by suite), 32 sessions, and B(n) as given |
| The figure 2¹⁰⁸ | The most targets under one key are the masks' 2²⁰·⁶ transfers, for AES-256 at the greatest capacity. With false matches that gives about 2¹⁰⁸·⁵ |

## Found

| | What | Done |
|---|---|---|
| 1 | "A8 need hold for only one notary" ignored that a dishonest one chooses its fingerprints. Two keys for one fingerprint, in two relations, break the link's chain of equalities in 2^(64 + 4L) AES calls for L hidden bytes | Stated, with a row in the table. Comparing each place with the first place of every fetch would remove it |
| 2 | P's scalar in the base OTs comes from an unsalted seed of 128 bits, and its point is public. One search serves all the sessions that a notary has kept, and a hit gives that session's request | Stated. Drawing the scalar from the operating system would remove it |
| 3 | A share plus the prime spoils the keys or not by one bit of the shared secret, with no constraint violated. The functionality had no such guess, and A3 no such hint | Added to both, and to K1 |
| 4 | The code's row had Q·2⁻¹⁶⁰, which its page doesn't give. Hiding needs a bound on telling apart, which grows as the root of the number of tests | Now √Q·2⁻⁹⁰. No total's example moves |
| 5 | F7 gave P one try at Finished. It has four unproved hashes as well, and can falsify the IVs | Mended, with why false IVs gain nothing |
| 6 | N1 and security.md said that nothing of the request leaves before the check. Its ciphertext does, under a Diffie-Hellman key | Mended |
| 7 | E1 was marked as cited with a hashed challenge and a reversal that no page argues, and gave a cheater one lever. E4 left out the conversion and the announced hashes. E7 didn't say that its simulator must extract shares | Mended, and E1 and E7 marked down |
| 8 | The leakage didn't say that where P stops depends on the page. The gap at 256 KiB of JSON is closed, since a long rest is walked, and others were missing | Mended |

## Not checked

- E7 is still a sketch and A3 an assumption. Neither was reduced to anything.
- The silent code, its bound of 2⁻⁹⁰, and the estimate for false trees, which were taken from their page.
- In `crates/zk`, only the verifier's side was read, without its layout, plan, circuits and automata. Those and the prover rest on [their own review](zero-knowledge.md).
- Of the page readers, only the tape, HTTP and the search of JSON. Not HTML, escapes in nested text, amounts or the search for credentials.
- The SHA-2 circuits, the kernels, the packing of tables, the channel's parcels, certificate paths, the notary's service, the log, and side channels.
