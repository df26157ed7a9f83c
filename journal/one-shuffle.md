# A silent-OT code with one long shuffle

## The problem

Silent OT was 72 of a live notary's 184 ms for a 4 KB request in TLS 1.3, and its encoder was 39 of those. [The old code](silent-ot.md) shuffled a batch's 4 MiB twice, so the batch left the core's 1 MiB of cache twice, and each element was moved to a random place four times. Its trees grew 16 at a time, in 256 KB.

Any new code had to keep the bound: no linear test with a bias above 2⁻⁹⁰, except with chance 2⁻⁴⁷. That is hard. With 256 trees even a random code of rate 1/2 gives only 2⁻⁹¹·⁸, so the code must be within 1% of the best possible.

## The options

Only the last was built. The others' figures are counts.

| Option | Why not |
|---|---|
| Batches that fit the cache: trees of 128 leaves | 12 bits an OT down where we send 2.4, and 2 up |
| The same with stationary noise, which reuses the punctures | 4 bits an OT, and a younger assumption |
| A systematic code that keeps only half of the leaves | A word in one block is then light on both sides, as in a turbo code |
| Shuffle whole cache lines, as four blocks of the outer code side by side | See below |
| The four lanes of a line as four batches | The same code and bound, but 16 MiB at a time |
| A convolutional code over all batches. An ideal one needs only 512 KB of state for a bias of 2⁻¹⁰⁴ | We know no cheap one with a bound, and a batch could no longer be made alone |
| A shift register of 16 to 20 bits as the inner code | The bias needs each tree's weight beside the register's state, which is 2³⁶ steps for each point of the bound |
| **A chain of trees**: each takes on the shuffled running sums of the one before | The state is a whole tree, so it never dies by chance. Its weight is all that the bound needs, and is also what sets the bias |

**Whole lines** were the plan, since they would make a random access serve four elements. The lanes must be mixed, or a word in one lane has a quarter of the weight. An exact bound needs each line multiplied by a random element of GF(16) three times: where the outer word meets the state, before the sums, and before the leaves. A multiplication takes about 12 instructions a line, and moving four elements apart takes 20, so little was left to gain. The outer code would also need a bound on RM(3, 7)'s words over GF(16). In the code that we built, lines are still whole when they leave the cache and when they come back.

## The bound

The first run showed that dense words pass, even at 2⁻⁹¹. Light ones did not: a word of weight 16 may lie wholly in the last few trees, and it takes about 18 to reach 2⁻⁹⁰. So 16 more trees follow, with no input. They cost 6% more trees, which is 20 to 35 KB down and 10 to 20 up.

We had estimated the chance of such a word at 2⁻⁷². The program disagreed three times, and each time the method was loose and the code was fine:

| Method for light words | Chance |
|---|--:|
| Chernoff's bound, as for the old code | 2⁻³¹·⁵ |
| Without the word of zeros | 2⁻³⁹·⁴ |
| Also split by the word's first tree | 2⁻⁴¹·⁵ |
| **Counting the ones exactly, up to 28** | 2⁻⁶²·⁰ |

A generating function includes words of weight 2, which can cancel. The outer code has none, but they dominated the bound on weight 16. The program checks the two methods against each other.

## Speed

The machine was a virtual Zen 4 at a load of 100 to 300. As first written, the new encoder took 9.3 ns an OT with its trees where the old took 13.6 to 15.6, at best and with warm caches. In a live notary it gained only a quarter of the encoder's time. So we tried variants in a model of the two passes in C, which emptied the caches before each batch. These are medians of 61, in ns an OT. AES is 1.75 of the first pass.

| Variant | Trees to pieces | Pieces to outputs | Kept |
|---|--:|--:|---|
| As first written | 10.8 | 5.1 | |
| No prefetching | 10.5 | 6.8 | |
| Prefetching into the second-level cache, not the first | 9.2 | 5.3 | Yes |
| Also the tables | 8.8 | 5.0 | Yes |
| Also eight elements to a piece at a time, past the end | 8.5 | 4.5 | Yes |
| Prefetching from inside the AES loop instead | 8.0 | | Between calls of the cipher |
| Stores that bypass the cache | 0.5 more | | No |
| 16, 64 or 128 pieces in place of 32 | 8.4, 9.3, 9.7 | 6.0, 4.7, 3.9 | No |
| Huge pages | 6.8 | 4.7 | [Yes](notary-time.md#huge-pages) |

The first prefetches followed each piece's end, and left gaps wherever a tree gave it more than the average. They now follow a fixed schedule, and most are made between calls of the cipher. In Rust, with cold caches and huge pages, a batch's keys then took 12.2 to 14.1 ns an OT, against 13.6 to 16.5 without that and 17.5 to 19.4 for the old code. The check's pass stayed at 5.8, with 6% more trees.

**The trees' kernel** had eight registers in flight, and spilled twelve. With four it takes 0.87 ns a block in place of 1.02, where bare AES takes 0.76. Interleaving one batch's stores with the next one's rounds gave 0.89.

**Growing a holder's trees once**, by checking each batch as it is made, would save the notary about 2%. It needs a response for each batch, and multiplies a term of the bound by their number, so we left it.

## In WebAssembly

These are best times for one batch under Node, on the same busy machine, in three pairs of runs.

| | Old, ms | New, ms |
|---|--:|--:|
| The keeper's trees and check | 19.2 to 22.1 | 20.9 to 24.3 |
| Its keys | 19.4 to 21.1 | 17.6 to 19.7 |
| The holder's check and MACs | 16.8 to 24.9 | 18.7 to 27.2 |
| The borrower's base OTs, once a session | 25.5 to 28.1 | 11.4 to 13.6 |

AES is most of the time there, so the 6% more trees show, and so does laying the leaves side by side for the check. By these figures a session at 2 KB comes out about 1% slower for the two changes together. We didn't time arm64.
