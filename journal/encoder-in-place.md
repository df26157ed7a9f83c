# Silent OT's encoder in place

## The problem

A saturated notary's time for a proof had to fall to 0.8 of 0.6.0's. Silent OT was 30% of it, [after two rounds of tuning](cheaper-proofs.md), and we aimed to halve that. The 256-bit kernels had never been profiled, though a fleet may well have no others.

## How we measured

The machine was a virtual Zen 4 at a load of 20 to 40, and a core's other thread was mostly busy. The builds are `quick` ones of 56b658b2, with and without only the changes below. They took turns of 50 ms on the same cores. "256 bits" means those kernels, forced on that processor. **We had no Zen 3**, whose second-level cache is half the size.

## The result

**Silent OT takes about 0.7 of its time, so the aim was missed.**

| Of the time before, in three runs | 256 bits | 512 bits |
|---|---|---|
| A live notary, saturated, by `notary_cpu.py --together` with 12 proofs at a time | Not run | 0.89, 0.91, 0.89 |
| The notary's arithmetic, by `session-cost` | 0.84, 0.86, 0.89 | 0.89, 0.87, 0.90 |
| A native borrower's arithmetic | 0.87, 0.83, 0.87 | 0.91, 0.89, 0.88 |

The last two rows are from before 8305f1d5. No message changed its length. The live notary had 214 to 216 MiB, against 203 to 228.

Under Node, a batch's keys or MACs take 3 to 4% less time, and the keeper's check is unchanged. The bits take 5 to 13% more, which is 0.1 ms. A module of silent OT alone is 24 KB smaller. We didn't time arm64.

## Where the time goes

This is the notary in `session-cost` on 256 bits, for the mix of 2, 2, 4 and 8 KB. Each column is one profile, and the second is scaled by 1.19, so that the rest of the session reads the same in both. A session has 14 batches, or 4 million leaves, and encodes one of them twice.

| | Before, ms | After, ms | Floor, ms | What binds |
|---|--:|--:|--:|---|
| Trees, for the check | 8.7 | 6.2 | 2.7 | Instructions: 19 a register, of which AES is 10 |
| Trees again, running sums, and filling the pieces | 16.0 | 11.3 | 5.1 | The same, and 7 instructions a leaf |
| Reed-Muller codes | 6.9 | 4.0 | 1.1 | 5 instructions a leaf, and 4 MiB from beyond the cache |
| Copies and wipes | 5.2 | 4.2 | | Memory. Most of the copies now go to callers that want a whole array |
| The bits | 0.6 | 0.6 | | |
| **All** | **37** | **26** | **9** | |

The floors count 0.68 ns an AES block, and three accesses to memory a cycle. With its other thread busy, the core gave these loops little more than two instructions a cycle. **So each instruction costs about the same, whatever unit runs it, and overlapping AES with the scattered accesses gains almost nothing.**

## The changes

| Change | Gain by itself |
|---|---|
| 5e731a98, below | The notary's arithmetic fell to 0.86 to 0.90 on 256 bits, and 0.87 to 0.91 on 512 |
| A last round of AES adds what would follow it. The trees' hash leaves out its first and last round keys (bb91f641) | The check went from 2.51 to 2.28 ns an OT, keys from 5.84 to 5.53, and a transfer's hash from 1.52 to 1.41 ns. In sessions that is 0 to 4% |
| No hints between the cipher's calls (83d95b72) | None, and less code |
| No padding in the pieces (8305f1d5) | Keys went from 5.45 to 5.32 ns an OT, and the encoder holds 8% less |

The first has five parts, which we didn't time apart in sessions:

| Part | Evidence |
|---|---|
| Each element overwrites the last term of its running sum, and the cipher's last level adds the leaves there. One tree is then in the first-level cache, and not two | In a model in C, 2.15 ns a leaf became 1.85 to 2.0 |
| Elements join their pieces in the order in which they will be read, so a line's four are wanted close together | Not timed alone. In the model, pieces a quarter the size took 1.09 ns a leaf in place of 1.44, and this order imitates those for nothing |
| A holder keeps its repairs from the check, and applies them as it hashes. The check neither stores nor repairs the leaves | Repairs were 2.9% of a live notary. A holder's check went from 3.87 to 3.08 ns an OT, and its MACs from 8.75 to 6.18 |
| Outputs are written into a piece that has just been read, and a shelf takes that memory | Its copy was 1.4% of a live notary |
| Only the pieces that have wanted outputs are filled | 13.5 batches' worth of 15.25 |

The old copy to the pieces also moved 16 bytes at a time, on the widest registers too. We take that to be because its type has a `Clone` of its own, which `extend_from_slice` calls for each element.

Two of these change the protocol, and neither changes a bound. The code and its shuffles are the same, and only the order of each tree's leaves differs. The hash's permutation is the old one with public constants added before and after. [The specification](../docs/spec/silent-ot.md) has both.

## What failed

| Attempt | Result |
|---|---|
| The next tree's AES between this one's sums, a row at a time or a round at a time, in the model | 1.05 to 1.13 ns a leaf in place of 1.34 at best. The medians, which have the other thread busy, were 1.48 to 1.69 in place of 1.70. On 256 bits it was slower |
| Two gathers in place of a gather and a scatter, in the model | 2.22 ns against 2.21 |
| Stores that bypass the cache, in the model | The first pass gained 0.5 to 1.2 ns a leaf, and the second lost 0.3 to 2.1 |
| Wiping a piece among the next one's reads, in the model | Slower or the same |
| Hints in finer steps, or further ahead, chosen at random for each batch of real sessions | 2.61 to 2.73 ns a leaf, against 2.58 to 2.64. With none it was 3.43 |
| Reading each piece once in order before its codes | 1.13 ns a leaf in place of 0.97. A browser has no hints, and there it took two fifths off that pass, so it does this |
| Padding each tree's share of a piece to whole lines (5e731a98) | No quicker than unaligned stores |
| Summing the checked nodes 32 rows at a time (694612b2) | 2.38 ns an OT against 2.27 |
| Two groups of registers half a cipher apart, in a model on 256 bits | 0.98 ns a block against 0.94 |

**Our first model showed no overlap at all, and AES at 1.2 ns.** It spread the round keys over the lanes again for each row. With them in registers it took 0.76.

**The first version was 8% slower in a browser.** Its blocks moved as two words there, and its short copies were calls. It also found the hash's last round key by a table. That key is public, but derives from a random salt, and the check for secret addresses would have reported it. We saw both only after the code had been merged.

## What stands in the way

Growing the trees is now nearly half of the time, since every leaf costs two AES blocks. These are counts, and none was built:

| Change | Gain, of a live notary | Why not |
|---|--:|---|
| Keep every batch's outputs from the check | 2% | 20 MB more for each session |
| Check a notary's own batches as it makes them | 1.5% | A response for each batch multiplies the term of 2⁻⁶⁴ |
| A code of rate 5/8, on RM(4, 8) | 4% | 40% more bytes of trees, which are most of a borrower's upload, and a new bound |
| One AES call for a transfer whose key comes straight from the supply | 1.2% | It needs an argument that no two such MACs are equal, and a review |
| A smaller code for the last batch | Under 1% | A second bound, and second tables |
| Tags of 64 bits | | Products and hashes take all 128 before anything is cut |
| A comb for the base OTs | 0.3% | [A table of our own](base-ots.md#options) took 21 µs a product even over 128 of them, against 28 |
