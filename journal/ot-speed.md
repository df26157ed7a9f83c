# The OT extension: fewer than ten AES rounds a block, and more trees

Times are the best of many short runs of the `primitives` example, on one core of an AMD EPYC Zen 5 virtual machine at a load of 20 to 40. Means were useless there: one binary read 13 to 20 ns an OT from run to run.

## The problem

The extension was the largest part of the notary's time: 13 ms of AES in a profile of the session, and several more in the check, the transposition and copies.

Was the AES kernel at the machine's limit? A loop of bare instructions ran a 512-bit AES round in 0.128 ns, so ten rounds take 0.32 ns a block, and the kernel took 0.35. It was. The same loop showed that XORs, GFNI and carry-less products run beside AES almost free, and that a 512-bit carry-less product takes four times as long as a round.

## Options

| Option | Result |
|---|---|
| Fewer rounds, or a forked cipher | Not tried: a weaker or less studied generator |
| A fixed-key hash of each seed | Not tried: the same ten rounds, and one guess at a seed is tested against all its blocks |
| **Counters that share two rounds, and the last round by GFNI** | 0.29 to 0.34 ns a block, against 0.35 |
| **Transposition by bytes and GFNI** | 0.37 ns an OT, against 0.99 |
| **One reduction a row in the check; corrections added in the copy** | Not timed alone |
| **More trees** | Below |

### Sharing two rounds

After two rounds, AES's state is a sum of four functions, each of one diagonal of the input. If a block's place in a run of 32 is in byte 0 and the run's number is in bytes 1 to 4, they lie on different diagonals. Then any run's states are the first run's plus one constant. This is still AES on distinct counters, and the test compares every block with the `aes` crate's. A batch has four runs, so a register takes 7.6 AES instructions in place of 10.

**We expected 27% off and got about 12%.** The first version was slower than the one it replaced. Trial loops, in ns a block, not committed:

| Loop | Last round by AES | By GFNI |
|---|---|---|
| Ten rounds | 0.351 | 0.353 |
| Two rounds shared | 0.332 | 0.355 |
| The same on sixteen registers | 0.381 | 0.395 |
| Eight registers, with the sums of one run among the next run's rounds | 0.337 | 0.318 |
| The same, with a key's first rounds a key early | 0.301 | 0.281 |
| Two keys at once, to halve the stores | 0.42 | |

Our reading is that the processor overlaps much less than its window suggests, so each stage's latency shows unless the program interleaves the stages itself. The kernel has the fifth row's shape, less its fine interleaving: LLVM moved the rounds back together across `compiler_fence`, and forcing it would take inline assembly for an estimated 0.3 ms.

Stored proofs fix the lender's counters, so they run through the same kernel one run at a time. That is slower, at 0.39 ns a block, and the transposition pays it back: 15.0 ns a position, against 14.9 before.

The new transposition first measured 1.09 ns, worse than the old. Its loops over sixteen registers had not been unrolled, and went through memory.

### Trees

The holder's time for an OT, in batches of 16,128:

| Trees | Bits sent | Before (a930ac2) | After |
|---|---|---|---|
| 16 | 15 | 14.9 ns | 12.4 ns |
| 17 | 16 | 12.5 | 10.4 |
| 18 | 17 | 10.0 | 8.8 |
| **19** | 18 | 8.9 | 7.8 |
| 20 | 19 | 8.1 | 6.9 |
| 22 | 21 | 6.9 | 5.7 |
| **24** | 23 | 6.0 | 4.9 |
| 26 | 25 | 5.2 | 4.6 |
| 32 | 31 | 4.5 | 3.9 |

Trees were worth more than all the tuning, and fewer local proofs had freed the traffic. With about 350,000 bits of the borrower's and 290,000 of the notary's, going from 16 and 18 trees to 19 and 24 saves a computed 2.7 ms, and a measured 0.8 ms in growing the trees. It costs 0.13 MB up, which is 53 ms of a 20 Mbit/s link where nothing hides it, and 0.22 MB down. The upload's budget of 1.55 MB stops the first number. Past 24, a tree buys under 0.1 ms.

A holder now has to guess 7 bits, not 8, to choose its own bits. Nothing relies on that guess failing. The test that plays such a holder had the 8 built in, and failed in one run of two until it read the depth from the extension.

### One hash a batch

Each batch was hashed for its challenge and again for the session's history. The history now takes a hash of the challenge and the response. With that hash made constant, the test of a borrower that chooses its bits late does forge its proof, so the test covers it.

## Other processors

| Kernels | 16 trees, before | After | 19 trees, after |
|---|---|---|---|
| 256 bits | 28 ns | 28 | 17 |
| AES-NI | 57 | 48 | 28 |
| WebAssembly | 797 to 909 | 817 to 951 | 546 |

At the same depth WebAssembly was 0 to 7% slower in five paired runs. We found part of that, a call for each term of the check, and not the rest.
