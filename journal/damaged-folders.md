# Fuzzing a replica's data folder

**Replaced in part.** The store no longer [uses fjall](sealed-segments.md), so the fuzzer now opens folders in its own process.

**Problem.** A replica reads its folder at every start, and disks rot. Nothing had tried damaged files. The rule to
check: a replica may stop, or may have lost its newest entries as an old disk has, but must never give other entries.

**Input.** Raw bytes as a whole folder would die at the first magic number. So an input is a list of up to four damages
to the stored sample folder: a flipped byte, 512 overwritten bytes, a cut, or a deleted file.

| Way to run it | Inputs | Result |
|---|--:|---|
| In the fuzzer's process, with debug assertions everywhere | 801 | Stopped at a `debug_assert` in fjall's journal reader, which a release build doesn't have |
| The same, with assertions off in fjall and lsm-tree only, going on after each crash | over 16,000 in 150 s on two cores | 6 crashes, all in lsm-tree while opening or writing: 5 panics and a failed allocation of 283 GB. No wrong entry |
| Each folder in a child process | 12,219 in 300 s on one core | No wrong entry, and no panic in our code |

lsm-tree 3.1.10 doesn't check its manifests against a checksum, and fjall 3.1.13's checksum of a journal batch leaves
out the sequence number. Five of the crashes were in reading a manifest, and one ran out of sequence numbers.

**Wrong guess.** I expected to catch the library's panics in the fuzzer's process and keep its coverage. A failed
allocation aborts and can't be caught, and by the library's source a table file's contents also start with an unchecked
count, so leaving the manifests out would not have been enough.

**Choice.** The child process. It loses coverage guidance, which buys little against checksums, and a run that fails
now means a wrong entry or a panic of ours. A target that is known to go red would soon be ignored.

**Not shown.** The check compares entries. It doesn't look at the index rows or at the vote, where silent damage could
make one replica judge or vote differently from the others.

That gap was real: [store-integrity.md](store-integrity.md) has the fork that it hid.
