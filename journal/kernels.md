# Kernels: one source for three register widths, and AES without AES instructions

Times are from `cargo run --release -p blindnotary-mpc --example primitives` on one core of a shared AMD EPYC Zen 5 virtual machine. Other load moved them by up to a fifth between runs, and by more in WebAssembly, so small differences mean nothing.

## The problem

At the time, a session made about a million correlated OTs at 32 AES blocks each. The notary's CPU time is therefore mostly AES throughput. The same code has to run in a browser, which has no AES instructions.

## On x86

The `aes` crate encrypts slices, so each keystream would be written to memory and read back to be summed. We wanted the sum in registers, and carry-less multiplication on wide registers, which no crate in the workspace offers.

Each kernel is written once over a `Vector` trait and compiled for 128, 256 and 512 bits. Memory is reached through checked slices, so the only unsafety is whether an instruction exists.

| Width | Keystream block | Inner-product term | Correlated OT |
|---|---|---|---|
| 128 | 1.46 ns | 1.65 ns | 54 ns |
| 256 | 0.74 ns | 0.85 ns | 31 ns |
| 512 | 0.34 ns | 0.40 ns | 15 ns |

Time halves with each doubling, so the 256-bit version earns its place on processors without AVX-512.

Two guesses were wrong:

- We expected gate latency to suffer from failed store forwarding, since a `u128` is stored as two words and loaded as one register. Loading the halves separately gave 59 to 65 ns a garbled gate, against 57 to 64 before. We dropped it.
- We expected the XOR passes over `u128` to be a good part of an OT's overhead. Rewriting them on words that the compiler vectorises made no difference that we could see through the noise.

## In WebAssembly

The first portable path (commit 3321ec1) used the `aes` crate's constant-time software. Under Node 20 an OT took 2.7 µs, which is 2.7 s of a browser session that may take 5.

| Generator for the leaves | WebAssembly with SIMD, per block | x86 with AVX-512, per block |
|---|---|---|
| AES, `aes` crate's software | 78 ns | |
| AES, 128 blocks bitsliced (kept) | 36 ns, and about 27 inside an OT | 0.34 ns with VAES |
| ChaCha8, an untuned trial loop, not committed | 7.8 ns | 1.03 ns |
| ChaCha12, the same | 10.5 ns | 1.47 ns |

Both parties must use one generator. ChaCha8 would save the browser about 0.6 s and cost the notary about 22 ms (estimates from the table), for every borrower or else behind a negotiated second cipher. We kept AES. If the browser's wait ever matters more than the notary's CPU, this is the next thing to try.

Table-based AES was never an option: the keys are the secrets, and a browser shares its cache with other pages.

The bitslicing runs across keys, not counters. A tree has 256 keys that all encrypt the same counters, so lanes are always full however short the batch is, the key schedule is sliced too, and consecutive counters share 27 of their 160 S-boxes. The steps, per OT:

| Step | Time |
|---|---|
| `aes` crate | 2.7 µs |
| Sliced | 1.2 to 1.4 µs |
| Transposition on explicit SIMD words, no copies of the state | 1.0 µs |
| MixColumns bit by bit, to fit sixteen registers | 0.8 to 1.0 µs |

We had predicted 0.45 µs from counting gates. Without `+simd128` the result is 1.8 µs.

Single blocks went through the `aes` crate, and a half-gate took about 1.1 µs. They now use byte shuffles: see [browser-speed.md](browser-speed.md), which also has ChaCha8 measured in whole sessions.

## Constant time

`Gf128::mask` uses `select_unpredictable`, since the optimiser may turn an AND with a negated bit back into a branch. As a one-off check we ran gates, trees, expansion and field arithmetic under Valgrind's memcheck with the secrets left uninitialised. It reported a branch planted as a control and nothing else, on the x86 kernels that Valgrind can run (no VAES) and on the portable path. It says nothing about what a browser's compiler emits.

The check was repeated on the gates in lanes, the spaced expansion and the masks spread from bits, with the same result. The GFNI kernels are beyond it.

## The session's loops

These figures are the notary's thread in a loop of sessions in one process, with a 2 KB request, from `perf`. Load moved whole profiles by a third, so we compared those in which the AES kernel read alike. They are good to about 0.3 ms.

| Change | Before | After |
|---|---|---|
| The linear test's transfers: keys hashed in place, pads added in registers, eight weights packed at a time | 1.2 ms beside the hash | 0.3 ms |
| QuickSilver's products and sums in one call | 1.1 | 1.0 |
| The conversion's set-up, reading BLAKE3's output in whole blocks (from `primitives`) | 1.25 | 0.78 |
| Lifting S-boxes: contiguous rows, compiled for AVX-512 | 2.3 (scaled from a quieter run) | 2.7 |
| The same with one column to a lane | 2.7 | 2.8 |
| The same, asking for memory 8 KiB ahead | 2.8 | 2.0 |
| The hash in bulk, asking likewise | 2.0 | 1.4 |

We expected a millisecond from QuickSilver. Its time is the carry-less multiplier's, at 11 or 16 products a constraint, and fusing removes none of them. Packing 32 constraints on bits with powers of X under one coefficient would, for an estimated 0.3 ms and a change to the soundness argument, so we left it.

We also took lifting to be arithmetic, and rewrote it twice for nothing before reading the samples: seven in ten were on loads. Prefetching had failed here before ([notary-cpu.md](notary-cpu.md)), and we don't know why it worked this time. Huge pages for the heap gave nothing that we could tell from the noise.

`Zeroizing<Vec<T>>` clears each element and then the whole capacity again. Long secrets now have a type that does only the second.

Over all of this, [ot-speed.md](ot-speed.md), the gates in lanes and the protocol's loss of some local proofs, the loop went from 48 to 57 ms a session (a930ac2) to 29 to 32 (727e633), in four alternating runs. What remains is 4 ms each for the extension's AES and the curve, 3 for copying and clearing, and nothing else over 2.
