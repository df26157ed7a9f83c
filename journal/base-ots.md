# Base OTs: a curve kernel of our own, and eight choices

Times are from one core of a busy AMD EPYC Zen 5 virtual machine, best of many runs.

## The problem

The notary's reply takes 3.6 ms: 128 multiples of the generator, a table for the borrower's point, and 128 multiples of that. Once the rest of the session had shrunk, that was an eighth of it.

## Options

The first four rows are the ways to get the second 128 multiples from curve25519-dalek. They ran together at a moment when the first 128 took 1.7 ms.

| Option | Time |
|---|---|
| **Its table for the point**, of which building is 1.0 ms | 2.7 ms |
| A table of our own with no inversions, on its additions; not committed | 2.7 ms |
| Its variable-base multiplication, AVX2 | 3.6 ms |
| The same with its AVX-512 backend, which needs a build flag | 2.0 ms |
| Our kernel, for the whole reply (commit 7b948af) | 0.6 ms in place of 3.6 |
| 64 OTs of one in four | About 1.3 ms less, for 2 KB more and a new protocol (estimate) |

Its tables use only scalar code, whatever the backend. The AVX-512 row would gain 0.7 ms where those instructions exist and lose 0.9 ms where they don't.

Our kernel put eight multiplications in the lanes of AVX-512's 52-bit multiplier. A table of eight multiples filled one register for each limb, so a secret digit was a permutation of lanes. It gave the library's bytes in every test.

## The choice

We took it out, and the code is as it was. It was 400 lines of field arithmetic and point encoding under the notary's secret offset, for 3 ms on some processors, when the session was already well inside its limit. Valgrind can't run those instructions either, so our check for branches on secrets didn't reach it.

## Eight choices

When the notary's time came to set the fleet's size, we built the last row of the table, with eight choices in place of four. These are best times on a busy Zen 4, from the `primitives` example.

| | 128 OTs of two choices | 43 of eight |
|---|--:|--:|
| The notary's reply | 2.6 ms | 0.8 ms |
| Its pads, and the trees' check | 5.0 ms | 1.9 ms |
| The borrower's pads and trees | 6.5 to 7.4 ms | 3.4 ms |
| Bytes down and up | 4,096 and 4,736 | 1,376 and 17,024 |

With 43 points, the library's table for the borrower's point no longer pays for itself. A prototype sent pads for 128 ordinary OTs under the wide ones, and the trees' sums under those. Sending the sums directly saves 4 KB, and makes the reversed extension the same code with choices of one bit. Sixteen choices would save an estimated 0.5 ms more, for another 16 KB on the slower side of the link.
