# Checking that no secret steers a notary

Reading the source says little, since the optimiser turns masks into jumps. We wanted a check of the shipped binary.

| Option | |
|---|---|
| Mark secrets in the source with memcheck's client requests | Precise, but it needs `unsafe` or a feature in product code, and checks only what someone remembered to mark |
| Measure times, as dudect does | A session is too long and too noisy for it |
| **Preload a `getrandom` that marks whatever a compute thread draws** | No change to the product, and no secret can be forgotten, since all come from there |

The price is that opened values stay marked, so the reports need sorting by a reader. There were 27 places in all, on the vector and the portable kernels: announced S-box inputs, opened IVs and hashes, checks' verdicts, rejected random candidates, and records' tags. None needed a fix.

A place is named by file and function and not by line, so that the list outlives edits. That is also its weakness: a new leak inside a listed function passes.

## Sessions that were too slow for the check

On the portable kernels the session with SHA-384 never finished, so the script never reached the two cases after it. We had blamed `bench`'s timeout of five minutes. The notary's log showed otherwise: it aborted each attempt at its own limit of 25 s for a handshake, and the borrower tried again until the five minutes were over.

| Option | |
|---|---|
| A longer timeout in `bench` | It only allows more attempts |
| Complete the set-up ahead, and keep no stacks for `malloc` | The handshake still missed its limit. At a load of 250, the borrowers of the two long requests also gave up in the set-up |
| A longer limit, in a build for the check | The check would no longer run the released program, and the borrower has limits too |
| **Preload a clock that runs at a tenth of its speed, into every process** | No change to the product. Those three sessions took 128 to 163 s at a load of 300, and showed no new place |

Each session now has its own fleet, so they run side by side. With the arithmetic of b0d291d9, all twelve passed in 279 s on 32 busy cores, after the two builds.

## An iterator that branched on the stack's leftovers

`branch mpc/ot/base.rs pads` had been accepted by reading its line. The machine code shows three tests for zero at the top of `next`, on fields of a nested `flat_map`. The optimiser had moved them ahead of the test of whether those fields exist. Every path gives the same result, but a field that was never written holds what the stack held before, just after arithmetic on secret scalars. So the jumps could tell whether a stale word was zero. We found no secret that reached them, and couldn't show that none does.

The pads now come from a plain range of numbers, and the place has left the list.
