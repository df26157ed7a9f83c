# Leaner arithmetic around silent OT

**A notary's arithmetic apart from silent OT fell to 0.73 and 0.74 of 0.6.0's, in two runs. We aimed at 0.65, and missed.** The protocol's version became 12. P is the borrower and N the notary.

## The problem

Notaries' cores bound [the fleet](fleet-at-full-size.md). Silent OT was two fifths of a session's arithmetic. The rest had no function above a tenth of it.

## How we measured

`tools/session-cost` runs cold sessions of 2, 2, 4 and 8 KB in turn on one thread for each party, with no sockets. The builds had no link-time optimisation, and `BLINDNOTARY_KERNEL_LEVELS=4` kept them to 256-bit registers, as on a Zen 3. The machine was a virtual Zen 4 whose other cores were busy.

Builds took turns of 50 ms under one `perf record`, and we sorted the samples by their callers. Turns didn't make them agree within 1% here: code that we hadn't changed varied by up to 8% between builds in one run. So a single change's gain is that of the rows that it touched. We timed neither a live notary, a Zen 3, an Arm core nor a browser.

## Where the time goes

N's ms a session. The floor counts AES blocks at 0.73 ns and carry-less products of 64 bits at 0.16 ns, which are this core's rates with nothing else to do.

| Part | 0.6.0 | Now | Floor | What binds it now |
|---|--:|--:|--:|---|
| Garbling, with the gates' pads | 12.2, 11.7 | 9.8, 9.6 | 3.3 | Two other instructions for each round of AES |
| The circuits' linear test | 7.3, 6.1 | 3.6, 3.4 | 0.6 | 13 products a gate, and cold MACs |
| AES's linear test, and all sealing | 10.0, 9.3 | 7.5, 6.9 | 1.9 | 176 products an S-box, and the transfers' hashes |
| N's check of AES | 3.5, 3.4 | 3.2, 3.0 | 0.5 | 91 products an S-box, and cold keys |
| Tables and towers | 7.0, 6.9 | 6.6, 6.6 | 2.2 | Hashes, then scalar code for each S-box |
| Local and deferred proofs | 5.2, 4.8 | 3.0, 2.8 | 0.3 | The circuits' runs |
| Labels, rounds and records | 5.4, 4.9 | 3.4, 3.2 | | Copies of cold tags, and wipes |
| Powers | 2.4, 2.5 | 0.9, 0.9 | 0.2 | |
| The conversion, openings' hashes and the allocator | 6.7, 6.5 | 5.6, 5.1 | | |
| **All** | **59.7, 56.0** | **43.6, 41.4** | | |

Two earlier runs, which lacked the last row of the next table, gave 0.72 and 0.73.

Together with the changes to silent OT so far, P's whole session took 0.72 and 0.68 of its time. On the portable kernels, which a browser uses, P took 0.86 and 0.84 of its time at 0dae926f, which already had the largest of those. A proof downloads 37 KB less on this mix.

## The changes

| Change | Commit | N's gain, ms, in the same two runs |
|---|---|--:|
| Weights go straight into the parcel, and AES holds two rounds of them. SHA-256's rotations are one operation. Operations and wirings are small | 0e4d15e6 | 9.2, 6.7 |
| 128 constraints on bits share a coefficient, and so do an S-box's two | 315511d0 | 2.1, 1.0 |
| The powers are one constraint in the linear test, and their products stop at bytes | 96c0a813 | 1.5, 1.5 |
| Batches are filled to four chains, with twelve registers of AES in flight | 13b9be9d | 0.3, 0.7 |
| The deferred circuit is checked as its keys are made | ca33ddf6 | None that we could see. It holds 2.9 MB less |
| Explicit registers for packing, summing and pulling back | 3d8c37aa | 2.5, 1.5 |
| S-boxes are numbered by their masks, and four loops are mended | 4f46bc9d | 0.8, 0.6, and about 7 for P |

**Coefficients.** Random coefficients keep errors from cancelling. But a bit's error is 1, and an S-box's lies in GF(2⁸), so powers of X keep them apart for certain. No bound changes.

**One sum for both parties.** N used to replay its shares through every circuit for its own term. That term is the sum of the sent weights where its share is 1, which is what P computes anyway. Both now call one function on the packed parcel.

**Seeds.** A fold's 64-bit coefficients must never come from a hashed seed, and an `if` in the rounds saw to that. They now take a `FreshSeed`, which only the exchange of a fresh seed makes. The hashed path takes a trait that has no seed at all.

**WebAssembly.** The new kernels added 10 KB to the compressed engine, since a module also carried the notary's side. Its five long steps are now left out, and the engine is 7 KB smaller than before.

## What failed, and our wrong guesses

| Attempt | Result |
|---|---|
| A table's pads stored straight in their places (66f40a3d, undone by f3b2cd1b) | 0.7 ms slower. A wide load waited for 22 narrow stores |
| Plain loops for the compiler to vectorise (0e4d15e6, replaced by 3d8c37aa) | It left the packing half scalar, and vectorised a sum of shifts across the wrong index |
| Twelve registers of AES in flight | **We expected 2 ms and got about 0.5.** We had blamed AES's latency. The samples put two thirds of the loop in its other instructions. A core that has no busy twin may gain more |

## Not built

These are counts and estimates.

| Idea | Would save | Why not |
|---|--:|---|
| [The server vouches for the first circuit](fewer-bytes.md#s-vouches-for-the-first-circuit) | 0.46 MB, and about 6% of N | The client must read the server's socket in the middle of a step, and a type must carry that fact through three crates. It also assumes that the compression function has no preimage from a chosen state. It is the largest saving left |
| Finish opened states alone | 0.18 MB, and 0.4 ms | It changes every circuit |
| Take the linear test's pads from spare bits of the garbler's and the S-boxes' hashes | 2 ms | Each hash would show more bits, so the bound on a search for Δ needs a new argument |
| S-boxes' constraints by GFNI | 3 ms | Zen 3, Arm and browsers lack it, and would be slower |
| Circuits' linear test in GF(2⁶⁴) | 1.7 ms | It adds 2⁻⁶⁴ to the test's bound, and a second compared number |
| Compare the high half of each weight, which needs no reduction | 0.6 ms | A new kernel for each processor |
| Tables and towers across many S-boxes at once | 1.3 ms | It rewrites both set-ups and their tests |

## What stands in the way

By the floors, 9 of the 42 ms are the AES and the products themselves. The rest is spread over the instructions that feed them and the cold memory that they read, and we know no single change that saves more than 2 ms of it. Larger gains need fewer gates, transfers or bytes.
