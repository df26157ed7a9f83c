# Garbling: three halves in place of half-gates

## The problem

The key schedule has about 120,000 garbled ANDs. Their tables are the largest part of the borrower's download, and nearly all the gates sit in ripple adders, so each waits for the one before.

## Options

Times are per gate in a carry chain, from the `primitives` example on one core of a shared AMD EPYC Zen 5 virtual machine. The session's figures are computed from them.

| Scheme | Table | Garbling | Evaluating | Session's tables | Notary's time |
|---|---|---|---|---|---|
| Half-gates (commit 67f7766) | 256 bits | 35 ns | 30 ns | 3.83 MB | 4.2 ms |
| **Three halves** | 197 bits | 60 ns | 40 ns | 2.95 MB | 7.2 ms |

Three halves saves 0.88 MB, which is 70 ms at 100 Mbit/s and 350 ms at 20, for 3 ms of the notary's time. We kept it.

We expected garbling to slow down less, since six hashes fit in the latency of four. About two thirds of the time is in the hashes, and the rest in scalar work on halves and bits. Loading labels as two words, to avoid a suspected store-forwarding stall, changed nothing.

A hash with one AES call, keyed by the tweak, would take about 11 ns off each gate (estimate). Three halves needs the hash to hide linear functions of the offset, though, and we didn't want to argue that for a second construction to gain 1.3 ms.

## How it was derived and checked

We could not get the paper's text, so the scheme was rebuilt from its known structure. With the two control matrices fixed, we searched all 256 assignments of control bits to the four colour pairs, under the three linear conditions that let three rows suffice. Each of the four truth tables had exactly four solutions, which differ by a constant. So a random constant makes the pair that the evaluator sees uniform. The differences between colour pairs turn out to be the permute bits and their sum, which is what bit 64 of the rows encrypts. The size matches the paper's 1.5κ + 5 bits, but the layout is ours.

The tests check:

- correctness on every pair of affine functions of two wires, which includes constants and equal inputs;
- that for every colour pair and every pair of values, the four random choices decode to the four control values;
- that with the evaluator's labels fixed, tables span all 197 bits for each pair of values, so no sum of table bits gives the values away.

These would catch a wrong matrix or a missing pad. They are not a proof of the hash's security.

The two mask bits could go, by letting the hashes choose the control bits. That would save 30 KB a session, but a row's content would then depend on its own pad, so we left them.

## One chain to a lane

With gates batched, most of a gate's 26 ns was scalar work on halves and bits. Now a register holds the same gate of four adders, conditions are masks, and the tables are packed after each batch. The tables' format is unchanged, and a test evaluates them with a plain copy of the specification.

| Garbling / evaluating, ns a gate | Before (a930ac2) | After |
|---|---|---|
| 512 bits, one chain | 58 / 39 | 49 / 35 |
| 512 bits, four chains | 27 / 18 | 14 / 11 |
| 512 bits, eight chains | 25 / 16 | 10 / 8 |
| 256 bits, four chains | 33 / 22 | 23 / 16 |
| AES-NI, four chains | 47 / 35 | 35 / 20 |
| WebAssembly, four chains | – / 339 | – / 333 |

We had predicted 8 ns for four chains. A step there takes 57 ns, nearly what one chain takes, so latency is what is left. In the session's profile the gates and their packing take about 2 ms, where the gates and their gathering took 4.2 beside their hashes, in a profile under more load. Scheduling single bits would widen the batches, for an estimated 0.5 ms.

Hashing register by register doubled the evaluator's time on the portable path with the `aes` crate, from 45 to 90 ns, because each call has a cost of its own. Hashing a whole step in one call cured that (39 ns), but took the 512-bit evaluator from 11 to 16 ns. So registers of one lane share a call, and wider ones don't.

Each gate now draws a whole random block for its two control bits, which spares spreading bits over lanes.
