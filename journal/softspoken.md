# Correlated OT: tree depth, the check, and base OTs

Times are from the `primitives` example, on one core of a shared AMD EPYC Zen 5 virtual machine.

## Tree depth

Each committed bit is a correlated OT, and the borrower's travel on its slow uplink. SoftSpokenOT trades bytes for AES blocks through the depth of its trees. These are the holder's times in batches of 65,536, with the consistency check and the transposition:

| Depth | Trees | Bits per OT | AES blocks per OT | x86 | WebAssembly, `aes` crate | Upload at 20 Mbit/s (computed) |
|---|---|---|---|---|---|---|
| 4 | 32 | 31 | 4 | 4.8 ns | 431 ns | 1,550 ns |
| 5 | 26 | 25 | 6.25 | 5.8 ns | | 1,250 ns |
| 6 | 22 | 21 | 10 | 6.9 ns | 909 ns | 1,050 ns |
| 7 | 19 | 18 | 16.5 | 9.4 ns | 1,440 ns | 900 ns |
| **8** | 16 | 15 | 32 | 14.9 ns | 2,712 ns | 750 ns |
| 9 | 15 | 14 | 46 | 19.7 ns | | 700 ns |
| 10 | 13 | 12 | 96 | 38.4 ns | | 600 ns |

Per million OTs, depth 7 saves the notary 5.5 ms and costs the borrower 150 ms. Depth 10 saves the borrower 150 ms and costs the notary 23 ms. Depth 8 divides 128 and sits at the knee. The notary's own OTs travel on the download, and later moved to 18 trees: see [notary-cpu.md](notary-cpu.md). Today's numbers, 19 and 24, are explained in [ot-speed.md](ot-speed.md).

With bitsliced AES, WebAssembly takes about 620 ns at depth 7 and 1,000 ns at depth 8 in one run. Compute plus upload is then 1,520 against 1,750 ns if they don't overlap at all. That was too little for a second, negotiated depth.

**We aimed for 12 ns an OT and missed.** AES alone is 32 × 0.34 = 10.9 ns. The check's inner products add 1.0, the transposition 0.9, and hashing and copies the rest.

## Summing the leaves

The direct sums take k/2 additions a leaf, and the usual halving recursion takes two but needs a stack of partial rows. We keep one running sum in registers, and add it to the row numbered by the trailing ones of the leaf's index. Row j is then a suffix sum of those rows. That is two additions a leaf, in one flat loop for any depth.

The keeper stores leaf x at position `x ^ hole`. It then runs the holder's loop unchanged, and no address depends on Δ.

Each leaf is its own AES key, which costs 720 KB of round keys for each extension. A fixed-key hash of the seed would need none, but then one guess at a seed is tested against every block that the seed produced.

## The consistency check

The challenge is hashed, to save a round trip, so a cheater can try many. A 128-bit row hash fails with probability 2^-128 for each of 120 pairs of trees, about 2^-121 a try. We use two independent hashes, for 0.5 ns an OT and 240 bytes a batch.

The hash is over rows, before transposition. It needs the corrections first, so the rows must be kept; they sit in the output buffer as 64 KiB tiles and are transposed in place. No second copy of the batch exists.

## Base OTs

We had thought of these as negligible. Run in both directions they took 8.8 ms a party, more than half as much as a million OTs.

| Option | Notary's time |
|---|---|
| Chou-Orlandi in both directions, with tables and batched encoding (commit `67f7766`) | 8.8 ms |
| Masny-Rindal, which has a simulation proof but doubles the sender's multiplications | about 13 ms or more (estimate) |
| Chou-Orlandi once, and the second direction from 128 OTs of the first (commit `8901605`) | 4.9 ms |

The last takes the same number of flights, and 3.3 KB less. A kernel of our own for the curve is in [base-ots.md](base-ots.md). We accept Chou-Orlandi's lack of a composable proof because the extension needs only that the keeper can't learn both pads and that the holder learns no choice.
