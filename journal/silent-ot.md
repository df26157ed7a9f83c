# Silent OT, and which code

Times are from the `primitives` example, on one core of a busy AMD EPYC Zen 5 virtual machine whose keystream ran at 0.70 ns a block, half its quiet speed.

## The problem

The slowest borrowers were bound by their upload, and 0.91 MB of its 1.55 was the OT extension: 18 bits for each committed bit. The notary's bits cost another 0.87 MB down. Deeper trees only trade a few bits for exponentially more AES ([softspoken.md](softspoken.md)).

## The options

Only the third was built. The others' figures are counts.

| | Bits an OT | Memory | Why not |
|---|---|---|---|
| Ferret: a sparse primal code | about 3 for a million, with its base | streams | Its published parameters have been lowered by up to 67 bits, and we can't bound the next attack on local codes |
| Expand-accumulate, or expand-convolute | about 2 | 32 bytes an OT | 21 to 40 random reads an OT at conservative settings, and a distance that is only estimated |
| **Block-accumulate-accumulate** | 2.25 down, and 0.35 up for its base | 4 MiB at a time | Four random accesses an OT, and a bias that we can bound ourselves |

## Choices inside it

**The bound is on the bias, not the distance.** Regular noise has one hole in each tree, so a codeword that is all ones on a tree has no noise there. After an accumulator, codewords are long runs, which is just that case, and a minimum distance says nothing about it. Restarting the last accumulator in each tree makes the trees independent, and then the bias has an exact generating function. [The specification](../docs/spec/silent-ot.md) has the rest.

**RM(3, 7) as the outer code.** What fails first is a light outer word whose ones fall in close pairs. By a rough count, that has chance 2⁻¹⁷ with RM(2, 5), 2⁻³⁷ with a code of distance 12, and 2⁻⁵⁰ with distance 16. The program gives 2⁻⁴⁷·⁷. It costs about a nanosecond.

**256 trees of 1,024 leaves.** 384 trees would bring the bias from 2⁻⁹⁰ to below 2⁻¹²⁸, for 2 MiB more and coarser batches. We didn't take it: telling a bias ε takes ε⁻² tests, and decoding takes 2²⁵⁵. Trees of 2,048 would halve the bytes and double the memory.

**The check's inner weights are hashed, tree by tree.** Ferret's come from the holder after all the trees. The keeper would then have to keep 32 bytes for each OT, or grow every tree a third time. Here it keeps one sum a tree.

**Batches are grown twice.** Once for the check, and again when their bits are drawn. Keeping them would take 19 MB at 2 KB. Only a borrower in WebAssembly keeps its own, where a pass is dear.

## What it costs

| For each OT | First version | Now |
|---|--:|--:|
| Trees and check | 8.7 ns | 3.7 ns |
| Trees again, and the code | 24.9 ns | 7.6 ns |

The extension took 8 and 5 ns on a quiet core. With the masks' extra OTs, a session makes 1.18 million where it made 0.68, so **silent OT costs the notary time**: see [slow-links.md](slow-links.md).

## Wrong guesses

- We estimated 8 ns in all on a quiet core, from counting accesses. The count left out the five passes over each group's leaves, and clearing 4 MiB twice for each draw.
- We left the row additions to the compiler. It turned them into gathers and byte extractions, which was the 24.9.
- We took the shuffles for the whole cost, and planned to do them in buckets that fit the second-level cache. They are under half of it, and by our count buckets would add as many moves as they save misses. Aligning the leaves to cache lines and keeping sums in registers gave 1.3 ns.
- Our first bound on grinding the check proved only 2⁻³⁰, and then argued the rest from a cost that was false. [The review](reviews/engine.md) gave the direct one.

## Memory

A profile of the heap showed the same thing at every peak of both parties: a batch's 4 MiB of shuffled leaves, alive beside up to 2 MiB of its outputs that wait for a later draw. But the leaves are read at twice the rate at which outputs appear, so they could be freed first. The variants ran in turn in one process, with the caches flushed between batches, on the busy Zen 5.

| The leaves are freed | A batch's time | Saved at the peak, by count |
|---|--:|--:|
| At the end, as before | 1.3 to 1.4 ms | |
| Group by group, in a new layout (`61b01ee`) | 14 to 18% more | 1.9 MB |
| By quarters of each piece (not committed) | about 12% more | 1.5 MB |
| **By halves** (`142b658`) | 3 to 10% more | 1 MB |

We blamed the new layout's gathers, and wrote it three more ways for nothing. Most of the cost was the wiping among the reads: the same layout, freed at the end, was nearly as fast as before.

With `c6e1373`, which also frees the OT extension and the sent part of a parcel, a notary's heap peaks at 17.5 MB where it had 20.3. Of that, 3.6 MB are tables that all sessions share. The process gained only half as much, because the heap has more gaps. These are three alternating runs of `bench --notaries 1 --proofs 10` on a quiet Zen 3, and five pairs side by side on the Zen 5 at a load of 55 to 105.

| | Zen 3: 2d25561 | Now | Zen 5: 2d25561 | Now |
|---|--:|--:|--:|--:|
| Notary's MiB a session | 20.9–21.8 | 23.3–23.7 | 21.5–22.6 | 22.9–23.7 |
| The same, 12 at once | 14.5–14.7 | 13.6–13.9 | | |
| Borrower's MiB | 37.3–38.7 | 41.7–41.9 | 41.4–45.1 | 45.6–46.3 |
| Notary's ms a proof | 68–80 | 91–101 | 58–79 | 65–91 |

So a lone session still misses 2d25561's memory, by 1 to 2 MiB at the notary and up to 4 at the borrower. The borrower's figure includes the program's own pages, which moved by 4 MiB with how the file had been written. On Zen 5 the notary takes 11 to 18% more time than 2d25561 in the same pair. No quiet Zen 5 was to be had, so the limit of 60 ms is not shown to hold.

| Also tried | Result |
|---|---|
| glibc without its per-thread cache | 1.2 MiB less, but only the environment can set it |
| Blocks up to 1 KiB always from mimalloc, to the same end | 1.6 MiB more |
| A borrower that maps blocks from 4 MiB, not 1 | The same, and 14 MiB more for a page of 1 MB |
| One that maps them from 128 KiB | 1.6 MiB less, for 50 ms more CPU |
