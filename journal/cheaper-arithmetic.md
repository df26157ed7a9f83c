# Cheaper arithmetic, with the same bytes on the wire

## The problem

A fleet's capacity rests on the notary's time for a proof in TLS 1.3, and a phone's wait on the borrower's time in WebAssembly. We wanted 0.67 and 0.75 of release 0.4.0's. **The borrower's joint computation got there. The notary stands at 0.79.**

## Results

These are with fourteen garbled compressions and [towers](tower-sbox.md) too. Each pair ran at the same time, from `--profile quick` builds, on a shared EPYC (Zen 5): `bench --notaries 1 --only tls13 --link 20/100/40 --proofs 14 --request R`.

| Request | Notary's ms, 0.4.0 | Now | Ratio | Its MiB a session, 0.4.0 | Now |
|---|--:|--:|--:|--:|--:|
| 2 KB | 122 | 101 | 0.83 | 32 | 30 |
| 4 KB | 151 | 128 | 0.85 | 38 | 37 |
| 6 KB | 178 | 136 | 0.76 | 47 | 43 |
| 8 KB | 204 | 151 | 0.74 | 55 | 52 |

Under Node 20, the borrower's side of a warm session went from 1,030 to 700 ms at 2 KB, and from 2,210 to 1,200 at 8 KB. That leaves out the link and the lender's proof. We didn't time a browser.

## How we measured

The machine's load was 20 to 230, it has no hardware counters, and one binary read 85 to 137 ms. So a scratch program ran both parties on one thread, and two builds of it shared one core, which gave ratios within about 2%. Single kernels' times come from two profiles, and are good to about half a millisecond.

## The floor

At 4 KB, 0.4.0's notary had 102 ms of arithmetic. The floors are counted from 0.32 ns for an AES block and 0.5 ns for a carry-less instruction ([ot-speed.md](ot-speed.md)), but for the encoder's, which is the best loop that we could write.

| Part | ms | Floor |
|---|--:|--:|
| Silent OT's encoder, 5.5 million leaves | 23 | 9 |
| Its trees, grown twice | 9 | 3.5 |
| Their check | 5 | 2.1 |
| Garbling | 9 | 1.5 |
| Transfers' hashes | 5.5 | 2.7 |
| QuickSilver, and lifting S-boxes | 10 | 3 |
| Base OTs | 5 | |
| Circuits' passes, copies, hashes and the rest | 35 | |

Nothing else is above 3%. A live notary adds about a fifth for the kernel and TLS.

## What each change gains

| Change | Notary | WebAssembly, of 1,360 ms at 4 KB |
|---|---|---|
| QuickSilver sums 128 constraints at a time, and only the linear test's prover computes weights | 1 ms | Products: 300 to 180 ms |
| A browser keeps its first 12 batches from the check's pass. It kept none if there were more | | About 120 ms (counted) |
| The check's buckets are summed in registers | 0.8 ms, from sharing each weight | 84 to 63 ms |
| A tree's level grows in one pass | 1 ms | None |
| AES rounds stay interleaved. LLVM had put each register's ten rounds in a row | About 2 ms | |
| Tables packed in registers; rotations as runs of lanes; the powers' products by whole bytes | About 1 ms each | |
| All of those together | 7% | About 30% |
| S-boxes lifted 128 at a time, with BLAKE3's vector code | | 7% |
| Winograd's 12 products for 16, and hints to the cache in AES's constraints | 5% at 8 KB | Not timed |
| Hints to the cache in the encoder | 5% at 8 KB | |

## What failed

- **Other layouts of the encoder.** A trial in C took 2.0 ns a leaf for today's 16 pieces, and 1.65 to 2.7 for fourteen variants with up to 256 pieces or absolute indices. The best needs its 4 MiB zeroed and held to the end, which takes the gain back.
- **A second buffer for the accumulator.** Its copy cost what its simpler loop saved.
- **Wide instructions for the table's offer:** slower. **Huge pages:** 1 to 8%, too unsteady to believe.
- We guessed that growing the trees twice was a large cost. The second time is 3% of the notary's.

Encoding two batches side by side would halve the encoder's instructions, for an estimated 8%. It takes at least 4 MiB more, so we didn't build it. Fewer, larger writes might save up to 5% in wake-ups.

## Can the linear test be smaller?

It takes 42 bits for each committed bit of the borrower's: 3.4 MB for AES at 8 KB. We found no sound way that pays. These figures are counted.

| Idea | Result |
|---|---|
| Fewer bits | Lowers the soundness |
| One transfer for several bits, by an all-but-one OT | Each further bit costs a tree's correction of 128 bits, against 42 |
| The [fold](../docs/spec/aes.md#the-folded-test) from cold, with 24 one-bit terms for each product of bytes | 26 bytes down and 8 up for each S-box, against 42 down. Phones' uploads are four times slower, and it takes 40 more committed bits and three round trips |
| No transfer for wires that are always zero | 3% of the garbled circuits' test, or 0.05 MB |
