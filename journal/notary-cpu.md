# The notary's processor time

## The problem

A proof may cost a notary 75 ms. With table S-boxes and three halves in place, `bench` reported about 94 ms for the real node at 8 proofs a second on one pinned core, of which a warm loop of the session alone took 60.

A profile of the live node had no single culprit:

| Part | ms a proof |
|---|---|
| The OT extension's AES kernel | 16 |
| Garbling | 9 |
| The operating system | 20 |
| Inner products in GF(2^128) | 5 |
| Copying and clearing memory | 5 |
| Base OTs | 4.5 |
| One-hot vectors | 3.5 |
| BLAKE3 | 2 |

## How we measured

The machine (AMD EPYC Zen 5 virtual machine, 32 cores) ran at a load of 60 to 120, and one binary read anywhere from 85 to 100 ms. So we ran old and new at the same moment, or compared a function's `perf` samples with those of the AES kernel in the same profile. Gains for single changes below come from such profiles, and are good to about half a millisecond.

## The first round

Commit 58ff268 against 7393937, which also has a security fix that hashes every batch of OTs once more. The load is `bench --notaries 1 --notary-setting threads=1 --rate 8 --borrower library`, with 200 proofs on the shared machine and 160 on the other. Ranges are of three runs, after their median.

| | Before | After |
|---|---|---|
| Shared machine, under load, notary pinned to a core | 83.0 ms (76.2 to 97.8) | 69.8 ms (67.0 to 70.5) |
| Shared machine, one run of 7 proofs in turn | 100 ms | 86 ms |
| A freshly booted machine, under load, not pinned | 129.9 ms (110.3 to 136.8) | 102.6 ms (101.6 to 117.1) |
| The same machine, 5 proofs in turn | 140 ms (126 to 144) | 128 ms (116 to 136) |
| Median wait of those 7 proofs | 1.706 s | 1.694 s |
| Traffic, up and down | 1.83 and 6.49 MB | 1.83 and 6.60 MB |

So the limit of 75 ms holds for a busy, pinned notary on the shared machine, and in none of the other cases. Most of the runs under load saturated the notary's one thread at times, and their figures include the connections that it refused. We guessed that the fresh machine was slow to touch new pages. A later profile showed that it had no AVX-512.

## What worked

**Before the profile above.** The session's own time was 76 ms, and three halves added 3. Word operations in place and transfers on slices brought it to about 68. With glibc's allocator a session took 3,000 page faults and the node 115 ms; with mimalloc, 100 and 97 ms. Waking the compute thread that went idle last cut a lone session's resident memory from 65 to 29 MiB.

**Gates side by side: about 4.5 ms.** In a ripple-carry adder each gate waited for two AES calls in a row, 60 ns a gate. Circuits now order their word gates by the longest path to an output, and those at one distance go lane by lane together. Four chains take 26 ns a gate to garble, and 17 in place of 40 to evaluate. SHA-256's sums were reordered so that the term that is ready last is added last. We had guessed 20 ns: what remains is the scalar arithmetic of three halves, and eight chains are hardly faster than four. Scheduling single bits would give wider batches, which for that reason we didn't build.

**18 trees for the notary's OTs: about 3 ms, for 0.11 MB.** Sixteen trees have 4,096 leaves and eighteen have 2,560. The upload, on the slower side of the link, keeps sixteen. Nineteen trees (2,112 leaves) would save an estimated 0.8 ms more and leave about 0.01 MB under the limit of 8.5 MB.

**Batches that fill the tiles: about 1 ms.** A batch of 16,384 OTs and its 256 masks ended in a tile two blocks wide, which took 6% of the kernel's time for 1.5% of its work. We had guessed 15%. Batches now have 16,128.

**One-hot pads in one pass: about 1.3 ms.** Each of seven steps read one MAC and one key from every 128 bytes of two 2.7 MB arrays. Now all pads are hashed in order at the start, and each waits in the bits of the vector that its product will take. It costs 0.7 MB until the last step is posted.

**S-boxes lifted by columns: 1.6 ms.** Lifting took 170,000 inner products of eight terms, each with its own call and its own sum across lanes. Now 64 S-boxes are laid out bit by bit, and each lane of a register has its own S-box. The inverse of the affine map is folded into the basis. Two earlier versions, which gathered the bytes first but kept the short inner products, gained nothing that we could measure.

**Fewer system calls.** `strace` showed a 26-byte write after every full frame: with its header, a frame was four bytes longer than the TLS library's buffer. Frames are now four bytes shorter. The socket's low-water mark now covers the rest of a frame, where it covered the rest of a TLS record. Under load we couldn't separate either gain from the noise.

**Freed pages kept for 15 s.** mimalloc returns pages after a second, and page faults were 4% of the profile at 3 proofs a second. With purging off, 8 s of load took 12 faults in place of 17,000, and 77.6 ms a proof against 78.9, for a peak of 403 MiB against 364. We keep a delay of 15 s, which we didn't measure alone, so that an idle node still gives its memory back.

## What failed

| Attempt | Result |
|---|---|
| Fat link-time optimisation | Nothing |
| `-C target-cpu=native`, to see what wider loops outside the kernels could give | 66.9 ms against 63.5: nothing |
| Software prefetch in lifting, the linear test and circuit passes | Lifting went from 2.8% to 3.4% of the profile, the linear test from 1.6% to 1.9%, and circuits gained under 0.5 ms. The hot instructions were loads, so we had expected 3 ms |
| Passing the running sum as AES's last round key, which saves eight XORs a key | 14.55 ns an OT against 14.73 |

## The second round

We had concluded that only fewer committed bits would get much lower, so we counted them by use, and went on from there. On Zen 5, one proof at a time went from 89 ms (one run at `c317c2a`) to between 52 and 67.

| Change | Gain | Where |
|---|--:|---|
| 350,000 of a million committed bits were proofs that nothing needed | 7 ms | [local-hashes.md](local-hashes.md) |
| Shallower OT trees, paid for with the bytes that freed; garbling and lifting in vector registers; one wipe in place of two | about 15 ms | [ot-speed.md](ot-speed.md), [garbling.md](garbling.md), [kernels.md](kernels.md) |
| Compute threads wait on their own sockets | 4 ms | [notary-threads.md](notary-threads.md) |
| The notary folds each group's keys when it is challenged, and drops the group | not timed alone | `release.rs` |

The first two gains are for the session alone in a warm loop, which now takes 29 to 32 ms. The rest of a live node's time is TLS, the kernel, cold caches, and idle work that few proofs share.

## Why not 40 ms, 10 MiB and 6.5 MB

Those were the aims beyond the limits, and two of them pull against each other.

- **Bytes.** Of 8.07 MB, the garbled tables are 3.0, the linear test 1.6, the OT extensions 1.7 and the one-hot strings 1.2. With 16 and 18 trees the total was 7.67 MB, and the notary took an estimated 4 ms more. Only silent OT would remove enough, and one public implementation is reported to take 0.5 s for a million.
- **Time.** A saturated one-core notary takes 47 ms. The largest item left that we know how to cut is the base OTs, at 3.6 ms, and we [took our kernel for them out again](base-ots.md). Batches cut to fit each draw would save an estimated 1 ms of copying.
- **Memory.** A lone session has about 14 MiB live, at the end of the set-up: all the notary's MACs (4.7 MB), the S-boxes' keys and vectors (3.5 MB), and tables and batches not yet sent (3.7 MB). Garbling each circuit later would save under 1 MB by our count, since the download needs a steady supply. Sessions that overlap don't peak together, and average 9 to 15 MiB.

## Looking for copies

With silent OT, copying and clearing memory are 9.5% of a live notary's samples, the kernel 9% and TLS's encryption about 1%. We hoped
for one or two large copies. By caller, the largest is 0.9%, in the encoder of silent OT, and the next five are 0.4 to 0.7% each.
Removing all six would gain under 4%, so we removed none. The profile is of a development build on the shared Zen 5.
