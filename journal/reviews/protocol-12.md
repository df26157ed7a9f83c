# Protocol 12, and the speed work around it

Model-reviewed, by a model that wrote none of this code, from 56b658b2 to fe96895a. It is a reading with some experiments, and no audit or proof. P is the borrower and N the notary.

**I found no forgery, no wider leak and no weaker bound.** One sentence of the specification was out of date, and is mended: on a slow link P may keep its Finished until the request.

## Changes of the protocol

| Change | Verdict | Why |
|---|---|---|
| 315511d0: 128 constraints on bits share a coefficient | Sound | The 128 powers of X are distinct bits, so a bundle's error is zero only if all hold, and its coefficient is uniform in GF(2¹²⁸). A wire can't be other than a bit without the other party's Δ. A short last bundle is folded too. The 2⁻⁴¹ needs only E ≠ 0 |
| 315511d0: one constraint for an S-box | Sound | Both errors lie in GF(2⁸), and X doesn't. A test tries all 65,536 pairs. Hashed seeds still give coefficients of 128 bits |
| 96c0a813: the powers' chain as one constraint | Sound, for 2⁻¹²⁸ more | The inner coefficients are stream 2 of a fresh seed, which P draws after it has collected N's commitment. P's sum is under 128 committed bits with no other use. A false sum is one guess at 42 bits. N's own check keeps every constraint, and both inverses stay in the test |
| 96c0a813: products by bytes | Sound | Each of the 648 transfers has a tweak and a byte of pad to itself. The key now serves 2¹⁸·³ pads and shows 8 bits of each, where [it was](bounds.md) 2²⁰·¹ and 1. That gains a search about 2⁸, against 2²⁰·⁶ for the worst key |
| 5e731a98, 8305f1d5: another order of the leaves | Sound | Each λ is a fixed permutation within one tree, and a puncture is uniform in its tree. The shuffles' hash is unchanged, and a test runs the code forwards, so `bias.rs` still models it |
| bb91f641, 2d184387: the trees' cipher without its outer round keys | Sound under A1 | The key is public, so a call of either permutation is one call of the other. `Tccr` is only reassociated |
| 13b9be9d: gates' numbers and control bits | Sound | Each gate has its own three tweaks and its own two bits of the generator, also across batches. A gate's control block holds later gates' bits, but only the lowest of each half is packed. Spare lanes are overwritten, or cleared before the last group leaves |
| 3d8c37aa: the weights' layout, and the garbler's formulas | Sound | All 42 bits of a weight and of both pads are kept. I expanded both rows' formulas, and they equal the old ones |

## Other changes

| Change | Verdict | Why |
|---|---|---|
| 0e4d15e6: weights go straight into their pads | Sound | The same numbers are sent and compared. Every use of an S-box is in one stage. Only the exchange makes a `FreshSeed` |
| 5e731a98: the holder keeps its repairs | Sound | Its MACs grow from the repairs that were checked. `Secret` wipes spare capacity, so what a piece retracts is wiped too |
| 4f46bc9d: S-boxes have their masks' positions | Sound | No constraint, choice or message names a gap. In a fold, up to 7 spare masks of each round lie bare in a vector that isn't wiped. They hide nothing |
| ca33ddf6: the deferred circuit's keys stream | Sound | The challenge still covers the commitment. The mask's keys are the last 128, and a run that misses a gate panics |
| 420feba2, bd23e55e: runs and flights | Sound | The ordering rule rests on what a receiver has collected, and that is unchanged |
| b34ce18e, f4d10ef4, a6501489, fe96895a, 06e5d1b8: the first connection waits | Sound | It carries only a hello, and its dP is dropped unused. Every redial precedes the question. N can make a server seem patient, which only ends a session that it could have cut |
| 7f84a609, 14cdaabb: marks, and lapsed sessions | Add only reasons not to release | I didn't review whether marks catch every copy |
| e3153b9b: a notary's steps panic in WebAssembly | Sound | Only a party's own role leads to them, and no message does |
| 9d5df48d: one load is never inlined | Sound | Its index is a public constant or an opened offset |
| a2b6af70: arrays on cache lines | The `unsafe` is sound | The layout alone decides the padding. `realloc` moves the bytes before it writes the new lead |

The kernels' new `unsafe` has only AES rounds and loads from slices. `prefetch_lines` takes any address, and reads none. I saw no branch or address that depends on a secret. No changed test lost strictness that another doesn't supply.

## Experiments

These ran at 75d94429, and the second run of the first at a403326f. Later commits to those crates were only read.

**The kernels give the same bytes.** An honest session can't show that, since both parties use one kernel. So in a scratch build, every call of `vectorized` drew one of the portable, 128-, 256- and 512-bit lanes at random, and every key and product one of the last three. All 262 tests of `mpc`, `engine` and `session` passed. Those of the first two passed again with WebAssembly's constants and branches switched on.

**The tests notice a weaker check.** Each of these made a test fail, with both parties changed alike:

| Fault | Caught by |
|---|---|
| The powers' inner coefficients are equal | A cheating N, and the test of the coefficients |
| The last one is zero | The same two kinds |
| They don't depend on the seed | The test of the coefficients alone |
| P's sum has no mask | `the_borrowers_sum_is_masked` |
| A short bundle is left out | `the_fold_of_a_circuit_has_every_lane…` |
| The deferred proof's verdict is ignored | A cheating P |
| A batch's gates share control bits | `chains_side_by_side…` |
| One of a tree's 45 sums is dropped | The trees' tests |

## Not checked

- I ran no Arm or WebAssembly build. I read Arm's shifts and AES rounds.
- I didn't run `.ci/timing`, or read machine code. That check sees neither a borrower nor the 512-bit kernels.
- I didn't run `bias.rs`, whose inputs are unchanged, or the client's tests.
- Wiping was read, and not looked for in memory. As before, copies on the stack and in registers remain.
